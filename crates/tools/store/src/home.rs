//! The one directory that a store serves: the first at its path that has the cluster's deed.

use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

use node::deed::Directory;
use node::pinned::PinnedPath;
use tokio::sync::watch;

use crate::bucket::{Error, sync_tree};

pub struct Home {
    path: PathBuf,
    pub directory: Option<Directory>,
    locked: Mutex<Option<PinnedPath>>,
    /// Why the store must end.
    left: watch::Sender<Option<String>>,
}

impl Home {
    pub fn new(path: PathBuf, directory: Option<Directory>) -> Home {
        Home { path, directory, locked: Mutex::default(), left: watch::Sender::default() }
    }

    /// Gives the locked directory, if the path leads to it. It comes before and after each request.
    ///
    /// A volume that is away may come back. But a copy in its place may lack what has been answered.
    pub fn enter(&self) -> Result<PinnedPath, Error> {
        self.check_deed()?;
        let mut locked = self.locked.lock().expect("no holder panics");
        let objects = match &*locked {
            Some(objects) => objects.clone(),
            None => locked.insert(self.lock()?).clone(),
        };
        drop(locked);
        objects
            .check()
            .inspect_err(|error| drop(self.left.send_replace(Some(error.to_string()))))?;
        Ok(objects)
    }

    fn check_deed(&self) -> Result<(), Error> {
        Ok(self.directory.iter().try_for_each(Directory::check)?)
    }

    fn lock(&self) -> Result<PinnedPath, Error> {
        let objects = PinnedPath::open(&self.path)?;
        self.check_deed()?;
        objects.try_lock().map_err(|error| {
            io::Error::other(format!("another process is using {}: {error}", objects.display()))
        })?;
        // A predecessor may have been killed between a rename and its sync.
        sync_tree(objects.as_ref())?;
        Ok(objects)
    }

    pub async fn until_left(&self) -> anyhow::Error {
        let mut left = self.left.subscribe();
        let why = left.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        anyhow::Error::msg(why.unwrap_or_default())
    }
}
