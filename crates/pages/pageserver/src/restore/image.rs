//! What a backup holds: as much of a bucket as a restore needs, under the same names.
//!
//! It has no cuts, since Iceberg's metadata names its bucket. A restored cluster's first writes them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use bytes::Bytes;
use futures::TryStreamExt;
use node::ClusterConfig;
use node::bucket::{GENESIS, SAFEKEEPERS};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt};

use super::contents::{self, Content, Contents};
use super::view::{Objects, View};
use super::{Receipts, Survey};
use crate::archive::Run;

pub struct Image {
    /// The manifests and the other small objects that a cluster replaces, as of one moment.
    pub records: BTreeMap<Path, Bytes>,
    /// Those that never change, which are to be read from the surveyed bucket.
    pub contents: Contents,
}

impl Survey {
    /// With every position that is retained. Runs of log that an earlier image `has` stay in it for as
    /// long as that, since the bucket may have lost them.
    pub async fn image(&self, has: impl Iterator<Item = Path>) -> Result<Image> {
        let (mut contents, mut records) =
            (Contents::new(), BTreeMap::from_iter(self.restores.object()));
        for (number, (bucket, stored)) in (0..).zip(&self.shards) {
            contents.extend(contents::of_layers(bucket, &stored.manifest));
            records.extend(stored.objects(number));
        }
        let runs =
            has.filter_map(|path| Run::parse(&path, &self.restores)).chain(self.runs.clone());
        let retained = self.oldest() + 1..=self.reach;
        let runs = runs.filter(|run| !run.range.is_empty() && retained.contains(&run.range.end));
        contents.extend(runs.map(|run| (run.path.clone(), Content::Run(run))));
        contents.extend((self.genesis.end > Lsn::ZERO).then(|| (GENESIS.into(), Content::Genesis)));

        let [deed, seats] = [node::deed::KEY, SAFEKEEPERS].map(Path::from);
        let get = |path| node::bucket::get(&*self.store, path);
        let found = tokio::try_join!(get(&deed), get(&seats))?;
        let plain = found.0.map(node::deed::without_loans);
        records.extend(Some(deed).zip(plain).into_iter().chain(Some(seats).zip(found.1)));
        Ok(Image { records, contents })
    }

    /// Of an image in `store`, whose other objects are left out of account. `sizes` are its contents'.
    pub async fn of_image(
        cluster: &ClusterConfig,
        store: Arc<dyn ObjectStore>,
        records: BTreeMap<Path, Bytes>,
        mut sizes: BTreeMap<Path, u64>,
    ) -> Result<Survey> {
        let memory = InMemory::new();
        for (path, bytes) in &records {
            memory.put(path, bytes.clone().into()).await?;
            sizes.remove(path);
        }
        Survey::of(cluster, Arc::new(View(Arc::new(Frozen { store, memory, sizes })))).await
    }

    pub fn store(&self) -> &dyn ObjectStore {
        &*self.store
    }

    /// Whether the bucket is proved to have gone on from where `earlier` ends. Two histories may have the
    /// same epochs and positions, so the proof is the same log or, once that has expired, a receipt.
    pub async fn follows(&self, earlier: &Survey) -> Result<bool> {
        let (epoch, end) = (earlier.cluster.epoch, earlier.reach);
        if epoch > self.cluster.epoch || end > self.restores.end_of(epoch).min(self.reach) {
            return Ok(false);
        }
        let has_end = |run: &&Run| run.range.start < end && end <= run.range.end;
        let last = |survey: &Survey| survey.runs.iter().find(has_end).cloned();
        let by_receipt = async {
            let (ours, theirs) = (Receipts::read(self.store()), Receipts::read(earlier.store()));
            let ((ours, _), (theirs, _)) = tokio::try_join!(ours, theirs)?;
            Ok(ours.has_that_of(&theirs))
        };
        let Some((ours, theirs)) = last(self).zip(last(earlier)) else { return by_receipt.await };
        let start = ours.range.start.max(theirs.range.start);
        let part = async |run: &Run, survey: &Survey| {
            let mut log = run.read(survey.store()).await?;
            log.truncate(end.bytes_since(run.range.start) as usize);
            anyhow::Ok(log.split_off(start.bytes_since(run.range.start) as usize))
        };
        match tokio::try_join!(part(&ours, self), part(&theirs, earlier)) {
            Ok((ours, theirs)) => Ok(ours == theirs),
            Err(_) => by_receipt.await,
        }
    }
}

struct Frozen {
    store: Arc<dyn ObjectStore>,
    memory: InMemory,
    sizes: BTreeMap<Path, u64>,
}

#[async_trait::async_trait]
impl Objects for Frozen {
    async fn get(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        match self.sizes.contains_key(path) {
            true => self.store.get_opts(path, options).await,
            false => self.memory.get_opts(path, options).await,
        }
    }

    async fn list(&self, directory: &Path) -> object_store::Result<Vec<(Path, u64)>> {
        let records = self.memory.list(Some(directory)).map_ok(|it| (it.location, it.size));
        let mut all: Vec<_> = records.try_collect().await?;
        let contents = self.sizes.iter().filter(|(path, _)| path.prefix_matches(directory));
        all.extend(contents.map(|(path, size)| (path.clone(), *size)));
        Ok(all)
    }
}
