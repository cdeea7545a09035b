//! Paths below a directory that is held open.
//!
//! A plain path leads to another directory once a volume is mounted on it, or it is renamed. A process
//! would then have its open files in the old directory, and make its new ones in the other.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Display, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// It is opened through its directory's descriptor, and shown by the name that it had.
#[derive(Clone)]
pub struct PinnedPath {
    root: Arc<File>,
    through_root: PathBuf,
    name: PathBuf,
}

impl PinnedPath {
    pub fn open(directory: &Path) -> io::Result<PinnedPath> {
        let root = File::open(directory)?;
        // With the dot, it is the directory also to a call that follows no link.
        let through_root = format!("/proc/self/fd/{}/.", root.as_raw_fd()).into();
        Ok(PinnedPath { root: root.into(), through_root, name: directory.to_owned() })
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PinnedPath {
        let (through_root, name) = (self.through_root.join(&name), self.name.join(&name));
        PinnedPath { root: self.root.clone(), through_root, name }
    }

    pub fn display(&self) -> Display<'_> {
        self.name.display()
    }

    pub fn exists(&self) -> bool {
        self.through_root.exists()
    }

    /// The lock lasts as long as any path below the directory.
    pub fn try_lock(&self) -> Result<(), fs::TryLockError> {
        self.root.try_lock()
    }

    /// Fails unless the directory's name still leads to it.
    pub fn check(&self) -> io::Result<()> {
        self.check_leads_to(&self.root)
    }

    /// Fails unless the name, which is what the next start will open, still leads to `file`.
    pub fn check_leads_to(&self, file: &File) -> io::Result<()> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        let found = match fs::metadata(&self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(identity(found?)),
        };
        if found == Some(identity(file.metadata()?)) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} has been moved or deleted, or a volume has been mounted over it; start the node again \
             once its directory is in place",
            self.display()
        )))
    }
}

impl AsRef<Path> for PinnedPath {
    fn as_ref(&self) -> &Path {
        &self.through_root
    }
}

/// Completes once the name leads to another directory than it first did. One that is gone may be made again.
pub async fn until_replaced(directory: PathBuf) -> anyhow::Error {
    let (tell, told) = tokio::sync::oneshot::channel();
    // On a thread of its own, since a disk may hang.
    let watch = move || {
        let mut first = None;
        while !tell.is_closed() {
            first = first.or_else(|| PinnedPath::open(&directory).ok());
            if let Some(Err(error)) = first.as_ref().map(PinnedPath::check)
                && directory.is_dir()
            {
                return drop(tell.send(error));
            }
            std::thread::sleep(WATCH_INTERVAL);
        }
    };
    match std::thread::Builder::new().name("directory".into()).spawn(watch) {
        Ok(_) => told.await.map_or_else(Into::into, Into::into),
        Err(error) => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_made_in_the_directory_that_was_opened() {
        let home = tempfile::tempdir().unwrap();
        let (name, moved) = (home.path().join("node"), home.path().join("moved"));
        fs::create_dir(&name).unwrap();
        let pinned = PinnedPath::open(&name).unwrap();
        pinned.check().unwrap();

        fs::rename(&name, &moved).unwrap();
        assert!(pinned.check().is_err());
        fs::create_dir(&name).unwrap();
        assert!(pinned.check().is_err());
        fs::write(pinned.join("file"), "").unwrap();
        assert!(moved.join("file").exists() && !name.join("file").exists());
        assert_eq!(pinned.join("file").display().to_string(), name.join("file").to_str().unwrap());
    }
}
