//! A bucket as a tree of plain files, changed atomically and durably. README.md has the argument.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime};

use tempfile::NamedTempFile;

use crate::cooling::{self, Cooling};
use crate::listing::{self, Listing, Query};
use crate::reserve::{self, Reserve};

/// Why a request on the bucket failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no such object")]
    NotFound,
    #[error("the object is not in the state that the request requires")]
    ConditionFailed,
    #[error("the key cannot be stored as a file: {0}")]
    UnusableKey(&'static str),
    #[error(transparent)]
    NotOurs(#[from] node::deed::NotOurs),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What must be true of a key for a write to go ahead.
#[derive(Debug, Clone)]
pub enum Condition {
    None,
    Absent,
    Present,
    HasTag(String),
}

/// What ties a deletion to the bucket in which it was decided.
#[derive(Debug, Clone)]
pub struct Tie {
    /// An object that must be there. Nothing is deleted that has been written since it was.
    pub witness: String,
    /// An object that must be there too, and that only this store may have written since.
    pub untouched: Option<String>,
}

/// One version of an object.
#[derive(Debug, Clone, Copy)]
pub struct Version {
    pub size_bytes: u64,
    pub modified: SystemTime,
    inode: u64,
}

impl Version {
    pub fn of(metadata: &Metadata) -> io::Result<Self> {
        Ok(Self {
            size_bytes: metadata.len(),
            modified: metadata.modified()?,
            inode: metadata.ino(),
        })
    }

    /// The ETag. It is part of the file itself, so no crash can separate it from the content.
    pub fn tag(&self) -> String {
        let modified = self.modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        format!("{:x}-{:x}-{:x}", modified.as_nanos(), self.inode, self.size_bytes)
    }
}

/// All methods block on the disk.
#[derive(Clone)]
pub struct Bucket {
    objects: PathBuf,
    staging: PathBuf,
    /// Held exclusively from a write's check until its directory is synced, so that checks and
    /// writes are atomic and no reader sees what a power cut could take back.
    names: Arc<RwLock<Written>>,
    reserve: Arc<Reserve>,
    cooling: Arc<Cooling>,
}

struct Written {
    /// The newest modification time that was given out.
    newest: SystemTime,
    /// The change time that this store gave to each object that it replaced on a condition. There are few.
    replaced: HashMap<String, SystemTime>,
}

impl Bucket {
    /// Opens the objects under `objects`. The store's own files are under `own`, on the same file system.
    pub fn open(objects: &Path, own: &Path) -> io::Result<Self> {
        let (staging, reserve) = (own.join("staging"), own.join("reserve"));
        for directory in [&staging, &reserve] {
            match fs::remove_dir_all(directory) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => fs::create_dir_all(directory)?,
            }
        }
        DirBuilder::new().recursive(true).mode(0o700).create(objects)?;
        // The kernel compares the mounts before it looks for the file.
        if fs::rename(staging.join("absent"), objects.join("absent"))
            .is_err_and(|it| it.kind() == ErrorKind::CrossesDevices)
        {
            let (objects, own) = (objects.display(), own.display());
            return Err(io::Error::other(format!(
                "{objects} and {own} must be on one mount; make each a link to a directory there"
            )));
        }
        sync_directory(&objects.join(".."))?;
        Ok(Self {
            objects: objects.to_owned(),
            staging,
            names: Arc::new(RwLock::new(Written {
                newest: SystemTime::UNIX_EPOCH,
                replaced: HashMap::new(),
            })),
            reserve: Arc::new(Reserve::new(&reserve)),
            cooling: Cooling::start(objects.to_owned())?,
        })
    }

    /// A file to fill and then [`publish`](Self::publish). Dropping it deletes it.
    pub fn stage(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::new_in(&self.staging)
    }

    /// Makes `staged` the object at `key`, if `condition` holds. Durable on return.
    pub fn publish(
        &self,
        key: &str,
        staged: NamedTempFile,
        condition: &Condition,
    ) -> Result<Version, Error> {
        let path = self.path_of(key)?;
        staged.as_file().set_modified(self.next_modification_time())?;
        node::disk::sync_in_pieces(staged.as_file())?;
        let version = Version::of(&staged.as_file().metadata()?)?;

        let mut written = self.names.write().expect("a writer never panics");
        let current = open_object(&path)?.map(|(_, version)| version);
        match (condition, current) {
            (Condition::Present | Condition::HasTag(_), None) => return Err(Error::NotFound),
            (Condition::Absent, Some(_)) => return Err(Error::ConditionFailed),
            (Condition::HasTag(tag), Some(current)) if *tag != current.tag() => {
                return Err(Error::ConditionFailed);
            }
            _ => {}
        }
        let directory = path.parent().expect("a key is below the bucket");
        self.create_directories(directory).map_err(explain_collision)?;
        let file = staged.persist(&path).map_err(|failure| explain_collision(failure.error))?;
        sync_directory_or_stop(directory);
        if let Condition::HasTag(_) = condition {
            written.replaced.insert(key.to_owned(), change_time(&file)?);
        }
        self.cooling.note_use(key, version.size_bytes);
        Ok(version)
    }

    /// For an object that may use the reserve, if the disk is full.
    pub fn publish_small(
        &self,
        key: &str,
        bytes: &[u8],
        condition: &Condition,
    ) -> Result<Version, Error> {
        let attempt = || {
            let mut staged = self.stage()?;
            staged.write_all(bytes)?;
            self.publish(key, staged, condition)
        };
        loop {
            match attempt() {
                Err(Error::Io(error))
                    if error.kind() == ErrorKind::StorageFull && self.reserve.release() => {}
                outcome => return outcome,
            }
        }
    }

    pub fn copy(&self, from: &str, to: &str) -> Result<Version, Error> {
        let (mut source, version) = self.read(from)?;
        if version.size_bytes <= reserve::OBJECT_BYTES_MAX {
            let mut bytes = Vec::new();
            source.read_to_end(&mut bytes)?;
            return self.publish_small(to, &bytes, &Condition::None);
        }
        let mut staged = self.stage()?;
        io::copy(&mut source, staged.as_file_mut())?;
        self.publish(to, staged, &Condition::None)
    }

    /// The same bucket, reached by another path.
    pub fn in_directory(&self, objects: &Path) -> Bucket {
        Bucket { objects: objects.to_owned(), ..self.clone() }
    }

    /// Opens the current version, which stays readable whatever later happens to the key.
    pub fn read(&self, key: &str) -> Result<(File, Version), Error> {
        let path = self.path_of(key)?;
        let _names = self.names.read().expect("a writer never panics");
        let (file, version) = open_object(&path)?.ok_or(Error::NotFound)?;
        self.cooling.note_use(key, version.size_bytes);
        cooling::read_only_what_is_asked(&file);
        Ok((file, version))
    }

    /// Deletes the object, if there is one. Durable on return. Fails if `tie` does not hold.
    pub fn delete(&self, key: &str, tie: Option<&Tie>) -> Result<(), Error> {
        let path = self.path_of(key)?;
        let written = self.names.write().expect("a writer never panics");
        let witnessed = tie.map(|tie| self.check(tie, &written)).transpose()?;
        // Kept open so that the blocks are freed after the directory is synced, not before.
        let Some((object, _)) = open_object(&path)? else { return Ok(()) };
        // A time in the future is from before the clock was set back.
        let changed = change_time(&object)?;
        if witnessed.is_some_and(|since| since < changed && changed <= SystemTime::now()) {
            tracing::warn!("{key} stays, since it has been written after its deletion was decided");
            return Ok(());
        }
        fs::remove_file(&path)?;
        let mut directory = path.parent().expect("a key is below the bucket");
        while directory != self.objects && fs::remove_dir(directory).is_ok() {
            directory = directory.parent().expect("the loop ends at the bucket");
        }
        sync_directory_or_stop(directory);
        drop(object);
        self.reserve.refill();
        Ok(())
    }

    /// Gives the time at which the witness was written.
    fn check(&self, tie: &Tie, written: &Written) -> Result<SystemTime, Error> {
        let changed = |key: &str| -> Result<SystemTime, Error> {
            let (file, _) = open_object(&self.path_of(key)?)?.ok_or(Error::ConditionFailed)?;
            Ok(change_time(&file)?)
        };
        let witnessed = changed(&tie.witness)?;
        if let Some(key) = &tie.untouched {
            let changed = changed(key)?;
            let is_own = written.replaced.get(key) == Some(&changed);
            if !is_own && (witnessed..=SystemTime::now()).contains(&changed) {
                return Err(Error::ConditionFailed);
            }
        }
        Ok(witnessed)
    }

    pub fn list(&self, query: &Query) -> Result<Listing, Error> {
        let _names = self.names.read().expect("a writer never panics");
        Ok(listing::list(&self.objects, query)?)
    }

    /// Strictly increasing, because the kernel's own timestamps repeat within a tick and inodes
    /// are reused, which together could give two versions one tag.
    fn next_modification_time(&self) -> SystemTime {
        let newest = &mut self.names.write().expect("a writer never panics").newest;
        *newest = SystemTime::now().max(*newest + Duration::from_nanos(1));
        *newest
    }

    fn path_of(&self, key: &str) -> Result<PathBuf, Error> {
        const NAME_BYTES_MAX: usize = 255;
        for name in key.split('/') {
            if matches!(name, "" | "." | "..") || name.contains('\0') {
                return Err(Error::UnusableKey(
                    "a part of it is empty, '.' or '..', or has a zero byte",
                ));
            }
            if name.len() > NAME_BYTES_MAX {
                return Err(Error::UnusableKey("a part of it is longer than 255 bytes"));
            }
        }
        Ok(self.objects.join(key))
    }

    fn create_directories(&self, directory: &Path) -> io::Result<()> {
        if directory == self.objects || directory.is_dir() {
            return Ok(());
        }
        let parent = directory.parent().expect("the recursion ends at the bucket");
        self.create_directories(parent)?;
        fs::create_dir(directory)?;
        sync_directory_or_stop(parent);
        Ok(())
    }
}

fn open_object(path: &Path) -> io::Result<Option<(File, Version)>> {
    let file = match File::open(path) {
        Ok(file) => file,
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        Err(error) => return Err(error),
    };
    let metadata = file.metadata()?;
    let version = Version::of(&metadata)?;
    Ok(metadata.is_file().then_some((file, version)))
}

/// The kernel sets it at every write and rename. A copy can keep a modification time, but not this.
fn change_time(file: &File) -> io::Result<SystemTime> {
    let metadata = file.metadata()?;
    Ok(SystemTime::UNIX_EPOCH
        + Duration::new(metadata.ctime().cast_unsigned(), metadata.ctime_nsec() as u32))
}

fn explain_collision(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::AlreadyExists | ErrorKind::IsADirectory | ErrorKind::NotADirectory => {
            Error::UnusableKey("one name would be both an object and a directory of objects")
        }
        _ => Error::Io(error),
    }
}

pub fn sync_tree(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            sync_tree(&entry.path())?;
        }
    }
    sync_directory(directory)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// The change is already visible and may not be durable. Only stopping keeps readers from it.
fn sync_directory_or_stop(directory: &Path) {
    if let Err(error) = sync_directory(directory) {
        tracing::error!("cannot sync {}, so the store stops: {error}", directory.display());
        std::process::exit(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_leads_out_of_the_bucket() {
        let dir = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(&dir.path().join("bucket"), dir.path()).unwrap();
        for key in ["../outside", "a/../../outside", "/etc/passwd", "", "a//b", "a/", ".", "a\0"] {
            assert!(matches!(bucket.read(key), Err(Error::UnusableKey(_))), "{key}");
        }
    }

    #[test]
    fn objects_on_another_mount_are_refused() {
        let (objects, own) =
            (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir_in("/var/tmp").unwrap());
        let refusal = Bucket::open(objects.path(), own.path()).err().unwrap();
        assert!(refusal.to_string().contains("must be on one mount"));
    }
}
