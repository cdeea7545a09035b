//! The options that the last `prepare` applied, so that one which is deleted from the layout goes back to its default.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Serialize};

use crate::cluster_dir::{ClusterDir, write_private};
use crate::options::UpOptions;

#[derive(Serialize, Deserialize)]
struct Applied {
    options: Vec<String>,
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

pub fn read(dir: &ClusterDir) -> Result<UpOptions> {
    let read = || match std::fs::read(file(dir)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(UpOptions::default()),
        bytes => parse(&serde_json::from_slice::<Applied>(&bytes?)?.options),
    };
    read().with_context(|| format!("cannot read {}", file(dir).display()))
}

pub fn write(dir: &ClusterDir, options: &[String]) -> Result<()> {
    write_private(&file(dir), &serde_json::to_vec(&Applied { options: options.to_vec() })?)
}
