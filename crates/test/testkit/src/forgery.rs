//! Cuts that are wrong on purpose, for the checks that must find them.

use std::collections::BTreeMap;

use base::Lsn;
use feed::{FeedClient, ReadAt, Request};
use lake::{CacheLimits, Lake, Lane, Publisher, Warehouse};
use rows::{Changes, Cursor, Table};

use crate::Cluster;

impl Cluster {
    /// Publishes, in this generation, every table anew with what `falsify` makes of its rows.
    ///
    /// Query nodes take the cut later, and the position that is given may be that of a true cut too.
    pub async fn forge_cut(
        &self,
        generation: u64,
        falsify: impl FnMut(&Table, Changes) -> Vec<Changes>,
    ) -> Lsn {
        self.forge(generation, &[], falsify).await
    }

    /// Takes the publisher's place for good, with a cut that holds these tables back.
    pub async fn forge_cut_without(&self, held_back: &[&str]) -> Lsn {
        self.forge(u64::MAX, held_back, |_, changes| vec![changes]).await
    }

    /// How far the newest cut says that all is published, which is what a checkpoint waits for.
    pub async fn complete_through(&self) -> Lsn {
        let (lake, _cache) = self.lake();
        lake.refresh().await.unwrap();
        lake.complete_through().unwrap()
    }

    fn lake(&self) -> (std::sync::Arc<Lake>, tempfile::TempDir) {
        let (config, cache) = (self.config(), tempfile::tempdir().unwrap());
        let limits = CacheLimits { disk_bytes: 1 << 30, memory_bytes: 1 << 26 };
        let store = node::bucket::open(&config.store).unwrap();
        (Lake::open(store, config.identity(), cache.path(), limits).unwrap(), cache)
    }

    async fn forge(
        &self,
        generation: u64,
        held_back: &[&str],
        mut falsify: impl FnMut(&Table, Changes) -> Vec<Changes>,
    ) -> Lsn {
        let (config, (lake, _cache)) = (self.config(), self.lake());
        let _vouching = tokio::task::JoinSet::from_iter([lake.clone().vouch_for_any_bucket()]);
        let mut forger =
            Publisher::claim(lake, Warehouse::new(&config.store), generation).await.unwrap();

        let everything = Request::new(Cursor::default(), ReadAt::at_least(self.position().await));
        let mut diff = FeedClient::new(&config).diff(everything).await.unwrap();
        let (position, catalog) = (diff.position, diff.catalog.clone());
        let mut draft = forger.draft(position, catalog.clone()).unwrap();
        let mut writers = BTreeMap::new();
        for &table in &diff.reset {
            let base = forger.newest().tables.get(&table).cloned();
            let mut writer = draft.writer(table, base, Vec::new(), Lane::Small).unwrap();
            writer.begin(true).await.unwrap();
            writers.insert(table, writer);
        }
        while let Some(changes) = diff.next().await.unwrap() {
            let writer = writers.get_mut(&changes.table).unwrap();
            for changes in falsify(catalog.table(changes.table).unwrap(), changes) {
                writer.apply(changes).await.unwrap();
            }
        }
        let (mut written, mut cursor) = (Vec::new(), diff.into_cursor());
        for (table, writer) in writers {
            match held_back.contains(&&*catalog.table(table).unwrap().name) {
                true => cursor.leave(table, &forger.newest().cursor, None),
                false => written.push(writer.finish().await.unwrap()),
            }
        }
        draft.set_shown(Default::default());
        let uploaded = draft.finish(cursor, &mut written, None, Lsn::ZERO).await.unwrap();
        forger.publish(uploaded).await.unwrap();
        position
    }
}
