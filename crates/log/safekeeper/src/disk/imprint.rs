//! The imprint's place in the machine's memory: a file on tmpfs, which outlives the process and not a reboot.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base::Epoch;
use nix::fcntl::OFlag;
use nix::unistd::geteuid;
use node::NodeConfig;
use quorum::Imprint;
use serde::{Deserialize, Serialize};

use super::files;

const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// An imprint says nothing of another directory or epoch, nor after a reboot, should the file outlive one.
#[derive(PartialEq, Serialize, Deserialize)]
struct Subject {
    boot_id: String,
    epoch: Epoch,
    dir: PathBuf,
}

pub struct ImprintFile {
    file: File,
    path: PathBuf,
    subject: Subject,
}

impl ImprintFile {
    /// The directory is no part of the name. A member that is moved must replace the imprint of the
    /// directory that it leaves, or that would vouch for the old copy.
    pub fn path(config: &NodeConfig) -> Result<PathBuf> {
        let member = crc32c::crc32c(format!("{} {}", config.name, config.me()?.address).as_bytes());
        Ok(Path::new(MEMORY).join(format!("{}{}-{member:08x}", prefix(), config.cluster.id)))
    }

    /// The caller holds the directory's lock.
    pub fn open(config: &NodeConfig) -> Result<(ImprintFile, Option<Imprint>)> {
        let path = ImprintFile::path(config)?;
        let boot_id =
            fs::read_to_string(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}"))?;
        let (epoch, dir) = (config.cluster.epoch, std::path::absolute(&config.dir)?);
        let subject = Subject { boot_id, epoch, dir };
        remove_orphans();
        let file = open_own(&path, true).with_context(|| {
            format!("cannot open {}, by which a crash is told from a rollback", path.display())
        })?;
        let found = read(&file).filter(|(of, _)| *of == subject).and_then(|(_, imprint)| imprint);
        let file = ImprintFile { file, path, subject };
        file.write(found)?;
        Ok((file, found))
    }

    /// A failure must end the process, since the old imprint would vouch for an old disk.
    pub fn write(&self, imprint: Option<Imprint>) -> Result<()> {
        let written = self.file.write_all_at(&files::seal(&(&self.subject, imprint)), 0);
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// It has the format's version.
fn prefix() -> String {
    format!("tidemark-imprint-1-{}-", geteuid())
}

/// Anyone can make files in that folder.
fn open_own(path: &Path, creates: bool) -> Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(creates).mode(0o600);
    let file = options.custom_flags(OFlag::O_NOFOLLOW.bits()).open(path)?;
    ensure!(file.metadata()?.uid() == geteuid().as_raw(), "it is another user's; remove it");
    Ok(file)
}

fn read(file: &File) -> Option<(Subject, Option<Imprint>)> {
    let mut bytes = [0; 8192];
    let length = file.read_at(&mut bytes, 0).ok()?;
    files::unseal(&bytes[..length]).ok()?
}

/// Those of clusters that have been deleted. To remove one too many only raises a doubt.
fn remove_orphans() {
    let entries = fs::read_dir(MEMORY).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix())) {
        if let Some((subject, _)) = open_own(&entry.path(), false).ok().as_ref().and_then(read)
            && subject.dir.parent().is_some_and(|it| it.try_exists().is_ok_and(|exists| !exists))
        {
            fs::remove_file(entry.path()).ok();
        }
    }
}
