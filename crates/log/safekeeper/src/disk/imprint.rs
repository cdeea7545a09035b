//! The imprint's place in the machine's memory: a file on tmpfs, which outlives the process and not a reboot.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base::Epoch;
use nix::fcntl::OFlag;
use nix::unistd::geteuid;
use node::NodeConfig;
use node::pinned::PinnedPath;
use quorum::Imprint;
use serde::{Deserialize, Serialize};

use super::{files, lock};

const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const NETWORK: &str = "/proc/self/ns/net";

#[derive(Serialize, Deserialize)]
struct Subject {
    /// An imprint says nothing after a reboot, should the file outlive one.
    boot_id: String,
    epoch: Epoch,
    dir: PathBuf,
    /// Also in the directory's lock file. A run that cannot keep this imprint up to date, as on another
    /// machine or as another user, replaces it there, and earlier versions empty that file.
    token: Vec<u8>,
    /// Where the member listens. Copies of a cluster that run side by side differ in it.
    place: String,
}

impl Subject {
    fn of(config: &NodeConfig, dir: &PinnedPath) -> Result<Subject> {
        let lock = dir.join(lock::NAME);
        let token = fs::read(&lock).with_context(|| format!("cannot read {}", lock.display()))?;
        let cannot_read = |path| format!("cannot read {path}");
        let network = fs::read_link(NETWORK).with_context(|| cannot_read(NETWORK))?;
        Ok(Subject {
            boot_id: fs::read_to_string(BOOT_ID).with_context(|| cannot_read(BOOT_ID))?,
            epoch: config.cluster.epoch,
            dir: std::path::absolute(&config.dir)?,
            token,
            place: format!("{} {} {}", config.cluster.id, config.me()?.address, network.display()),
        })
    }

    fn imprint_in(&self, file: &File) -> Option<Imprint> {
        read(file).filter(|(of, _)| of.has_disk_of(self))?.1
    }

    fn has_disk_of(&self, other: &Subject) -> bool {
        (&self.boot_id, self.epoch, &self.dir, &self.token)
            == (&other.boot_id, other.epoch, &other.dir, &other.token)
    }
}

pub struct ImprintFile {
    file: File,
    path: PathBuf,
    subject: Subject,
}

impl ImprintFile {
    pub fn path(config: &NodeConfig) -> Result<PathBuf> {
        let dir = crc32c::crc32c(std::path::absolute(&config.dir)?.as_os_str().as_encoded_bytes());
        Ok(Path::new(MEMORY).join(format!("{}{}-{dir:08x}", prefix(), config.cluster.id)))
    }

    /// What [`ImprintFile::open`] would find.
    pub fn peek(config: &NodeConfig, dir: &PinnedPath) -> Result<Option<Imprint>> {
        let subject = Subject::of(config, dir)?;
        Ok(open_own(&ImprintFile::path(config)?, false).ok().and_then(|it| subject.imprint_in(&it)))
    }

    /// The caller holds the directory's lock.
    pub fn open(config: &NodeConfig, dir: &PinnedPath) -> Result<(ImprintFile, Option<Imprint>)> {
        let lock = dir.join(lock::NAME);
        let (path, mut subject) = (ImprintFile::path(config)?, Subject::of(config, dir)?);
        remove_outdated(&subject)?;
        let file = open_own(&path, true).with_context(|| {
            format!("cannot open {}, by which a crash is told from a rollback", path.display())
        })?;
        let found = subject.imprint_in(&file);
        if found.is_none() {
            subject.token = rand::random::<[u8; 16]>().to_vec();
            // In place, since a full disk would give no new block.
            let file = File::options().write(true).open(&lock);
            let length = subject.token.len() as u64;
            file.and_then(|it| {
                it.write_all_at(&subject.token, 0).and_then(|()| it.set_len(length))
            })
            .with_context(|| format!("cannot write {}", lock.display()))?;
        }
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

/// That of a directory which this member has left would vouch for the old copy, should it be moved back.
/// Those of deleted clusters go too. To remove one too many only raises a doubt.
fn remove_outdated(new: &Subject) -> Result<()> {
    let entries = fs::read_dir(MEMORY).with_context(|| format!("cannot list {MEMORY}"))?.flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix())) {
        let Some((old, _)) = open_own(&entry.path(), false).ok().as_ref().and_then(read) else {
            continue;
        };
        let is_left = old.place == new.place && old.dir != new.dir;
        let is_deleted = old.dir.parent().is_some_and(|it| matches!(it.try_exists(), Ok(false)));
        if is_left || is_deleted {
            // Another safekeeper may be doing the same.
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}
