//! The local store of a stopped cluster, for commands that read the bucket without the directory's lock.
//! The first starts it, and the last ends it.

use std::fs::{self, File};

use anyhow::Result;
use node::processes::{self, Processes};
use node::{ClusterConfig, Role};

use super::start_store;
use crate::cluster_dir::ClusterDir;
use crate::nodes;

/// Each command holds a shared lock on a file, which names the process that one of them has started.
pub struct BorrowedStore {
    name: String,
    users: File,
}

impl BorrowedStore {
    /// The caller holds the directory's lock. None if the store is not local.
    pub async fn take(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<Option<BorrowedStore>> {
        let Some(store) = cluster.with_role(Role::Store).next() else { return Ok(None) };
        let users = File::options().create(true).append(true).open(dir.store_users_file())?;
        users.lock_shared()?;
        let (borrowed, mut started) =
            (BorrowedStore { name: store.name.clone(), users }, Vec::new());
        let mut outcome = start_store(dir, cluster, &mut started).await;
        if outcome.is_ok() && !started.is_empty() {
            outcome = fs::write(dir.store_users_file(), borrowed.process(dir)).map_err(Into::into);
        }
        if outcome.is_err() {
            nodes::abandon(dir, &mut started).await?;
        }
        outcome.map(|()| Some(borrowed))
    }

    /// Leaves it running if the cluster has come up around it.
    pub async fn give_back(self, dir: &ClusterDir) -> Result<()> {
        if fs::read_to_string(dir.store_users_file())? != self.process(dir) {
            return Ok(());
        }
        let (_lock, running, homes) =
            (dir.lock().await?, Processes::scan(), dir.homes_of(&self.name));
        self.users.unlock()?;
        if self.users.try_lock().is_ok() {
            self.users.set_len(0)?;
            self.users.unlock()?;
            if running.belonging_to(&dir.homes()).len() <= running.belonging_to(&homes).len() {
                processes::end(&homes).await?;
            }
        }
        Ok(())
    }

    fn process(&self, dir: &ClusterDir) -> String {
        let pid = Processes::scan().started_with(&dir.config_file(&self.name)).map(|it| it.pid);
        pid.unwrap_or_default().to_string()
    }
}
