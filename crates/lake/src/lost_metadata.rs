//! Finds the files of Iceberg's metadata that the bucket has lost. Only other engines read those, so
//! no node would miss one. All that they say follows from the cut, and the next cut writes them anew.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures::StreamExt;
use object_store::{Error, ObjectStoreExt};
use rows::TableId;

use crate::bucket::{FETCH_ATTEMPTS, RETRY_PAUSE, Request};
use crate::cut::{Cut, Group, Table};
use crate::iceberg::Snapshot;
use crate::reader::Lake;

const READS_MAX: usize = 64;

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
    pub(crate) fn keys(&self) -> [&str; 2] {
        [&self.manifest_list_key, &self.metadata_key]
    }
}

impl Group {
    pub(crate) fn manifest_keys(&self) -> impl Iterator<Item = &str> {
        self.delete_manifest.iter().chain([&self.data_manifest]).map(|manifest| &*manifest.key)
    }
}

impl Table {
    pub(crate) fn metadata_keys(&self) -> impl Iterator<Item = &str> {
        self.groups.iter().flat_map(Group::manifest_keys).chain(self.snapshot.keys())
    }
}

impl Cut {
    /// Each file with its table. One that is held back has its turn once it has caught up.
    pub fn metadata(&self) -> impl Iterator<Item = (TableId, &str)> {
        let own = self.current_tables().flat_map(|(id, it)| it.metadata_keys().map(|it| (*id, it)));
        let families = self.families.iter().filter(|(_, family)| family.whole_at.is_none());
        own.chain(families.flat_map(|(id, it)| it.snapshot.keys().map(|key| (*id, key))))
    }

    pub fn tables_that_lack(&self, lost: &LostMetadata) -> BTreeSet<TableId> {
        if lost.is_empty() {
            return BTreeSet::new();
        }
        self.metadata().filter(|(_, key)| lost.contains(*key)).map(|(id, _)| id).collect()
    }
}

impl Lake {
    /// What this node has found.
    pub fn lost_metadata(&self) -> LostMetadata {
        self.lost_metadata.lock().clone()
    }

    /// Also forgets the losses that this cut does without.
    pub fn note_lost_metadata(&self, cut: &Cut, is_lost: impl Fn(&str) -> bool) {
        let known = self.lost_metadata();
        let keys = cut.metadata().map(|(_, key)| key);
        let lost = keys.filter(|key| known.contains(*key) || is_lost(key)).map(str::to_owned);
        *self.lost_metadata.lock() = Arc::new(lost.collect());
    }

    /// Reads all of the cut's, and gives the keys of those that are missing or damaged.
    pub async fn read_metadata(&self, cut: &Cut, progress: impl Fn()) -> HashSet<String> {
        let progress = &progress;
        let check = |key: String| async move {
            let is_whole = self.has_metadata(&key).await;
            progress();
            (!is_whole).then_some(key)
        };
        let keys = Vec::from_iter(cut.metadata().map(|(_, key)| key.to_owned()));
        let checks = futures::stream::iter(keys).map(check).buffer_unordered(READS_MAX);
        checks.filter_map(std::future::ready).collect().await
    }

    /// Tries until the store gives an answer.
    async fn has_metadata(&self, key: &str) -> bool {
        let (_under_way, mut wrong) = (Request::begin(key), 0);
        while wrong < FETCH_ATTEMPTS {
            match async { self.store.get(&key.into()).await?.bytes().await }.await {
                Ok(contents) if is_intact(key, &contents) => return true,
                Ok(_) => wrong += 1,
                Err(Error::NotFound { .. }) => break,
                Err(error) => {
                    tracing::warn!("cannot read {key} yet: {error}");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
        false
    }
}
