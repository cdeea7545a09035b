//! The lock on a safekeeper's directory. Every file is opened below the directory that was locked.

use std::fs::{self, File};
use std::time::Duration;

use anyhow::{Context, Result};
use backon::{BlockingRetryable, ConstantBuilder};
use node::NodeConfig;
use node::pinned::PinnedPath;

use super::files::sync_directory;

pub const NAME: &str = "lock";

pub struct DirectoryLock {
    pub dir: PinnedPath,
    file: File,
    path: PinnedPath,
}

impl DirectoryLock {
    pub fn take(config: &NodeConfig) -> Result<DirectoryLock> {
        let name = std::path::absolute(&config.dir)?;
        let open = || {
            fs::create_dir_all(&name)?;
            let dir = PinnedPath::open(&name)?;
            let path = dir.join(NAME);
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            std::io::Result::Ok(DirectoryLock { dir, file, path })
        };
        let lock = open().with_context(|| format!("cannot write in {}", name.display()))?;
        // One that is just ending can be found by no other means, and has the lock until its last thread has gone.
        let for_ten_seconds =
            ConstantBuilder::new().with_delay(Duration::from_millis(20)).with_max_times(500);
        let locked =
            (|| lock.file.try_lock()).retry(for_ten_seconds).sleep(std::thread::sleep).call();
        locked.with_context(|| format!("another safekeeper is using {}", name.display()))?;
        sync_directory(&PinnedPath::open(name.parent().unwrap_or(&name))?)?;
        Ok(lock)
    }

    /// Fails if the next start would not find what has been written. It comes between a write and its answer.
    pub fn check(&self) -> Result<()> {
        self.dir.check()?;
        // The directory may have been emptied.
        Ok(self.path.check_leads_to(&self.file)?)
    }
}

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread has just forked holds the file too.
    fn drop(&mut self) {
        self.file.unlock().ok();
    }
}
