//! The user's certificate and `pg_hba.conf`: reading them, and giving them to the nodes that run on this machine.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use node::access::Access;
use node::hba::Hba;
use node::tls::{Identity, TlsConfig};
use node::{ClusterConfig, Member, Secret};

use crate::cluster_dir::{ClusterDir, write_private};
use crate::nodes::POLL_EVERY;
use crate::{progress, status};

const TAKEN_WITHIN: Duration = Duration::from_secs(30);

fn read(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}

pub fn read_identity(certificate: &Path, key: &Path) -> Result<Identity> {
    let text = |file| anyhow::Ok(String::from_utf8_lossy(&read(file)?).replace('\u{FEFF}', ""));
    Ok(Identity { certificate: text(certificate)?, key: Secret::new(text(key)?) })
}

pub fn read_rules(file: &Path) -> Result<Hba> {
    let hba = Hba::read(&read(file)?).with_context(|| format!("cannot use {}", file.display()))?;
    for line in hba.trusting_lines() {
        progress(format_args!(
            "Line {line} of {} says trust. Those logins are asked for their password all the same.",
            file.display()
        ));
    }
    Ok(hba)
}

pub fn set(cluster: &mut ClusterConfig, endpoint: Option<Identity>, hba: Hba) -> Result<()> {
    let tls = cluster.tls.config().map(|tls| TlsConfig { endpoint, ..tls.clone() });
    cluster.use_tls(tls.try_into()?);
    cluster.hba = hba;
    Ok(())
}

/// Changes only those two in the nodes' files, and gives the nodes that had others.
pub fn tell_nodes(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<Vec<Member>> {
    let mut told = Vec::new();
    for mut node in dir.started_configs() {
        if Access::of(&node.cluster) != Access::of(cluster) {
            let endpoint = cluster.tls.own().map(|own| own.identity.clone());
            set(&mut node.cluster, endpoint, cluster.hba.clone())?;
            write_private(&dir.config_file(&node.name), toml::to_string(&node)?.as_bytes())?;
            told.extend(cluster.member(&node.name).cloned());
        }
    }
    Ok(told)
}

/// One that does not answer takes them when it goes on.
pub async fn until_taken(cluster: &ClusterConfig, told: &[Member]) -> Result<()> {
    let (wanted, deadline) = (Access::of(cluster), Instant::now() + TAKEN_WITHIN);
    for member @ Member { name, .. } in told {
        while let Some(status) = status::ask(cluster, member).await {
            let access = status.access.with_context(|| {
                format!(
                    "{name} is of a release that takes the change only at a \"tidemark restart\""
                )
            })?;
            if access == wanted {
                break;
            }
            let why = access.refusal.unwrap_or_else(|| "see its log".to_owned());
            ensure!(Instant::now() < deadline, "{name} has not taken the change: {why}");
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
    Ok(())
}
