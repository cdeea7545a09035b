//! Finds the files of Iceberg's metadata that the bucket has lost. Only other engines read those, so
//! no node would miss one. All that they say follows from the cut, and the next cut writes them anew.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use node::bucket::retry;
use object_store::ObjectStoreExt;
use rows::TableId;
use tokio::time::sleep;

use crate::bucket::{FETCH_ATTEMPTS, Request};
use crate::cut::{Cut, DataFile, Group, Table};
use crate::head;
use crate::iceberg::Snapshot;
use crate::reader::Lake;

const READS_MAX: usize = 64;

/// A file is unreadable once the store, after so long, has answered so many other requests in a row.
const READ_PATIENCE: Duration = Duration::from_secs(10);
const OTHER_ANSWERS: usize = 10;

/// Keys. Some may be of earlier cuts.
pub type LostMetadata = Arc<HashSet<String>>;

/// Iceberg's references have no room for a checksum, so the name has it.
pub(crate) fn checked_extension(contents: &[u8], extension: &str) -> String {
    format!("crc{:08x}.{extension}", crc32c::crc32c(contents))
}

/// The names that an older version gave have no checksum.
fn is_intact(key: &str, contents: &[u8]) -> bool {
    let name = key.rsplit('/').next().unwrap_or(key);
    !name.contains(".crc") || name.contains(&checked_extension(contents, ""))
}

impl Snapshot {
    pub(crate) fn keys(&self) -> impl Iterator<Item = &str> {
        self.files.iter().flat_map(|files| [&*files.manifest_list, &*files.metadata])
    }
}

impl DataFile {
    /// Of its Puffin file, if we read a copy of the vector.
    pub(crate) fn metadata_key(&self) -> Option<&str> {
        Some(&self.deleted.as_ref()?.apart.as_ref()?.extent.key)
    }
}

impl Group {
    pub(crate) fn metadata_keys(&self) -> impl Iterator<Item = &str> {
        let manifests = self.delete_manifest.iter().chain(&self.data_manifest);
        manifests.map(|it| &*it.key).chain(self.files.iter().filter_map(DataFile::metadata_key))
    }
}

impl Table {
    pub(crate) fn metadata_keys(&self) -> impl Iterator<Item = &str> {
        self.groups.iter().flat_map(Group::metadata_keys).chain(self.snapshot.keys())
    }
}

impl Cut {
    /// Each file of a table that is exported and not held back, with its table.
    pub fn metadata(&self) -> impl Iterator<Item = (TableId, &str)> {
        let own = self.current_tables().filter(|(_, table)| table.is_exported());
        let own = own.flat_map(|(id, it)| it.metadata_keys().map(|it| (*id, it)));
        let families = self.families.iter().filter(|(_, family)| family.whole_at.is_none());
        own.chain(families.flat_map(|(id, it)| it.snapshot.keys().map(|key| (*id, key))))
    }

    /// One that is held back is written again anyway, and does without what is lost by then.
    pub fn tables_that_lack(&self, lost: &LostMetadata) -> BTreeSet<TableId> {
        if lost.is_empty() {
            return BTreeSet::new();
        }
        self.metadata().filter(|(_, key)| lost.contains(*key)).map(|(id, _)| id).collect()
    }
}

impl Lake {
    /// All files to which the catalog may lead another engine while this cut is the newest.
    pub async fn served_metadata(&self, cut: &Cut) -> Result<HashSet<String>> {
        let mut keys = self.metadata_of(cut).await?;
        if let Some(lag) = &cut.export_lag {
            keys.extend(self.metadata_of(&*self.cut(&lag.served).await?).await?);
        }
        Ok(keys)
    }

    async fn metadata_of(&self, cut: &Cut) -> Result<HashSet<String>> {
        let is_served = |id: &TableId| cut.cursor.failure(*id).is_none();
        let tables = cut.tables.iter().filter(|(id, _)| is_served(id));
        let own = tables.flat_map(|(_, table)| table.metadata_keys());
        let mut keys = HashSet::from_iter(own.map(str::to_owned));
        for family in cut.families.values().filter(|it| it.members.iter().all(is_served)) {
            // Its list names the manifests that its members had in that cut.
            if let Some(stamp) = family.whole_at.filter(|stamp| *stamp != cut.stamp) {
                let entry = self.find(|entry| entry.stamp <= stamp).await?;
                let Some(entry) = entry.filter(|it| it.stamp == stamp) else { continue };
                let then = self.cut(&entry.extent).await?;
                let members = family.members.iter().filter_map(|id| then.tables.get(id));
                let groups = members.flat_map(|member| &member.groups);
                keys.extend(groups.flat_map(Group::metadata_keys).map(str::to_owned));
            }
            keys.extend(family.snapshot.keys().map(str::to_owned));
        }
        Ok(keys)
    }

    /// What this node has found.
    pub fn lost_metadata(&self) -> LostMetadata {
        self.lost_metadata.lock().clone()
    }

    /// Also forgets the losses that are not served any more.
    pub fn note_lost_metadata(&self, mut served: HashSet<String>, is_lost: impl Fn(&str) -> bool) {
        let known = self.lost_metadata();
        served.retain(|key| known.contains(key) || is_lost(key));
        *self.lost_metadata.lock() = Arc::new(served);
    }

    /// Reads them all, and gives the keys of those that are missing, damaged or unreadable.
    pub async fn read_metadata(
        &self,
        keys: HashSet<String>,
        progress: impl Fn(),
    ) -> HashSet<String> {
        let progress = &progress;
        let check = |key: String| async move {
            let is_whole = tokio::select! {
                biased;
                is_whole = self.has_metadata(&key) => is_whole,
                () = self.until_others_are_answered() => false,
            };
            progress();
            (!is_whole).then_some(key)
        };
        let checks = futures::stream::iter(keys).map(check).buffer_unordered(READS_MAX);
        checks.filter_map(std::future::ready).collect().await
    }

    /// Tells a file that cannot be read from a store that is slow or away.
    async fn until_others_are_answered(&self) {
        sleep(READ_PATIENCE).await;
        let mut answered = 0;
        while answered < OTHER_ANSWERS {
            answered = self.store.head(&head::KEY.into()).await.map_or(0, |_| answered + 1);
            retry::pause().await;
        }
    }

    /// Tries until the store gives an answer.
    async fn has_metadata(&self, key: &str) -> bool {
        let (_under_way, path) = (Request::begin(key), key.into());
        for _ in 0..FETCH_ATTEMPTS {
            let read = || node::bucket::get(&*self.store, &path);
            match retry::persist(read, |it| tracing::warn!("cannot read {key} yet: {it}")).await {
                Some(contents) if is_intact(key, &contents) => return true,
                Some(_) => {}
                None => break,
            }
        }
        false
    }
}
