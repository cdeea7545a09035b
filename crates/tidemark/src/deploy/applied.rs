//! What `prepare` remembers: the options that it applied, so that one which is deleted from the layout goes
//! back to its default, the safekeepers that have left the layout, and the last restore's count of shards.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::Epoch;
use clap::{Args, FromArgMatches};
use node::{ClusterConfig, Member, Role};
use serde::{Deserialize, Serialize};

use crate::cluster_dir::{ClusterDir, write_private};
use crate::options::UpOptions;

#[derive(Default, Serialize, Deserialize)]
pub struct Applied {
    pub options: Vec<String>,
    /// The address of each, by its name.
    #[serde(default)]
    retired: BTreeMap<String, String>,
    #[serde(default)]
    pub restored: Option<(Epoch, u32)>,
}

fn file(dir: &ClusterDir) -> PathBuf {
    dir.root().join("applied.json")
}

pub fn parse(options: &[String]) -> Result<UpOptions> {
    let command = UpOptions::augment_args(clap::Command::new("options").no_binary_name(true));
    let matches = command.try_get_matches_from(options);
    let options = matches.and_then(|matches| UpOptions::from_arg_matches(&matches));
    options.map_err(crate::one_sentence).context("the options are wrong")
}

pub fn read(dir: &ClusterDir) -> Result<Applied> {
    let read = || match std::fs::read(file(dir)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Applied::default()),
        bytes => anyhow::Ok(serde_json::from_slice(&bytes?)?),
    };
    read().with_context(|| format!("cannot read {}", file(dir).display()))
}

impl Applied {
    /// Notes the safekeepers that have left, and refuses another under such a name.
    pub fn retire(&mut self, before: &[Member], cluster: &ClusterConfig) -> Result<()> {
        let safekeepers = || {
            cluster.with_role(Role::Safekeeper).chain(cluster.spares.with_role(Role::Safekeeper))
        };
        for Member { name, address, .. } in safekeepers() {
            let Some(old) = self.retired.remove(name) else { continue };
            ensure!(
                old == *address,
                "this cluster has had a {name}, and running nodes would look for it at {old}; use a new name"
            );
        }
        let has_left = |it: &&Member| {
            it.role == Role::Safekeeper && safekeepers().all(|now| now.name != it.name)
        };
        self.retired
            .extend(before.iter().filter(has_left).map(|it| (it.name.clone(), it.address.clone())));
        Ok(())
    }

    pub fn write(&self, dir: &ClusterDir) -> Result<()> {
        write_private(&file(dir), &serde_json::to_vec(self)?)
    }
}
