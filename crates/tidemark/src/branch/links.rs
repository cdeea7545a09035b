//! Gives a local store's files a second name in a branch's. The file system then counts the loans.
//!
//! The store never writes into a file that has a name, so neither cluster can change the other's.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use loans::Names;

use crate::cluster_dir::PRIVATE;
use crate::progress;

/// Durable on return. Gives the names that `from` lacks.
pub fn share(from: &Path, to: &Path, names: &Names) -> Result<Names> {
    let (mut absent, mut directories) = (Names::new(), BTreeSet::new());
    for name in names {
        let (source, target) = (from.join(name), to.join(name));
        let directory = target.parent().context("it is below the bucket")?;
        if !directories.contains(directory) {
            let made = DirBuilder::new().recursive(true).mode(PRIVATE).create(directory);
            made.with_context(|| format!("cannot create {}", directory.display()))?;
            let own = directory.ancestors().take_while(|it| it.starts_with(to));
            directories.extend(own.map(Path::to_owned));
        }
        match link(&source, &target) {
            Err(error) if error.kind() == ErrorKind::NotFound => drop(absent.insert(name.clone())),
            outcome => outcome.with_context(|| format!("cannot create {}", target.display()))?,
        }
    }
    for directory in directories {
        let synced = File::open(&directory).and_then(|it| it.sync_all());
        synced.with_context(|| format!("cannot sync {}", directory.display()))?;
    }
    Ok(absent)
}

fn link(source: &Path, target: &Path) -> io::Result<()> {
    static SAID: std::sync::Once = std::sync::Once::new();
    match fs::hard_link(source, target) {
        _ if target.exists() => Ok(()),
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            SAID.call_once(|| progress("The branch is on another mount, so the data is copied."));
            fs::copy(source, target).and_then(|_| File::open(target)?.sync_all())
        }
        outcome => outcome,
    }
}
