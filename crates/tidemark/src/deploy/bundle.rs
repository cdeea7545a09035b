//! What one machine is given: its nodes' configuration and units, and a script that installs them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::Result;
use node::{ClusterConfig, NodeConfig, Role};
use serde_json::json;

use super::layout::Layout;
use crate::cluster_dir::{ClusterDir, PRIVATE, ensure_dir, remove_dir, write_private};

const UNIT: &str = include_str!("node.service");
const INSTALL: &str = include_str!("install.sh");

pub fn write(
    dir: &ClusterDir,
    layout: &Layout,
    cluster: &ClusterConfig,
    host: &str,
) -> Result<PathBuf> {
    let (bundle, data) = (dir.machines().join(host), layout.data.to_string_lossy());
    remove_dir(&bundle)?;
    ensure_dir(&bundle, PRIVATE)?;
    let mut cluster = cluster.clone();
    if let Some(local) = &mut cluster.store.local {
        local.dir = layout.data.join("bucket");
    }
    for name in &layout.nodes_of(host) {
        let mut cluster = cluster.clone();
        cluster.members.extend(cluster.spares.members.iter().find(|it| it.name == *name).cloned());
        let role = cluster.member(name)?.role;
        let unit = UNIT
            .replace("@NAME@", name)
            .replace("@ROLE@", &role.to_string())
            .replace("@BUCKET@", if role == Role::Store { " @DATA@/bucket" } else { "" })
            .replace("@DATA@", &data);
        write_private(&bundle.join(format!("tidemark-{name}.service")), unit.as_bytes())?;
        let dir = layout.data.join(name);
        let config = NodeConfig { name: name.clone(), dir, cluster };
        write_private(&bundle.join(format!("{name}.toml")), toml::to_string(&config)?.as_bytes())?;
    }
    let script =
        INSTALL.replace("@NAMES@", &layout.nodes_of(host).join(" ")).replace("@DATA@", &data);
    write_private(&bundle.join("install"), script.as_bytes())?;
    fs::set_permissions(bundle.join("install"), Permissions::from_mode(PRIVATE))?;
    Ok(bundle)
}

/// Targets for Prometheus's discovery by file, with the labels that `deploy/alerts.yml` expects.
pub fn write_for_prometheus(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<()> {
    let targets = cluster.members.iter().map(|member| {
        let shard = (member.role == Role::Pageserver).then(|| member.shard.to_string());
        let labels =
            json!({"node": member.name, "role": member.role, "shard": shard.unwrap_or_default()});
        json!({"targets": [member.admin_address], "labels": labels})
    });
    let spares = cluster.spares.members.iter().map(|spare| {
        json!({"targets": [spare.admin_address], "labels": {"node": spare.name, "role": "spare"}})
    });
    let targets = serde_json::to_vec_pretty(&Vec::from_iter(targets.chain(spares)))?;
    write_private(&dir.root().join("prometheus-targets.json"), &targets)
}
