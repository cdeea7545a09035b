//! Begins a new epoch from what the bucket holds, for when the safekeepers' log is lost.
//!
//! The new epoch's log goes on from the end of the archived log. Whatever is ahead of that, in a
//! manifest or a cut, is given up by the same conditional write that fences its writer. The record
//! of the restore is written last, and no node can start in the new epoch before it. So a restore
//! that is cut short anywhere can simply be run again.

mod copy;
mod record;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use base::{Epoch, Identity, LogEnd, Lsn};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use node::{ClusterConfig, Role};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use pgformat::genesis::Genesis;

use crate::disk::{Disk, Owner};
use crate::health::Health;
use crate::layer::{Layer, LayerId, LayerKind};
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Generation, Manifest};
use crate::read::{ReadError, Reader, View};
use crate::remote::{Bucket, Deposed, Root, Stored, Swept, manifest_path};
use crate::sealed::seal_manifest;
use crate::{archive, repair, witness};
pub use copy::Target;
pub use record::{Restore, Restores, take_founders_ticket};
pub(crate) use record::{expiries, note_expiry};

/// An object is held in memory on its way.
const TRANSFERS_MAX: usize = 16;

/// What was in the bucket a moment ago. Taking it changes nothing.
pub struct Survey {
    /// In the bucket's epoch, whatever the configuration said.
    pub cluster: ClusterConfig,
    /// The end of the archived log.
    pub reach: Lsn,
    store: Arc<dyn ObjectStore>,
    restores: Restores,
    /// Zero if the genesis is lost. Every shard then has layers.
    genesis: LogEnd,
    shards: Vec<(Bucket, Stored)>,
    runs: Vec<archive::Run>,
}

impl Survey {
    pub async fn take(cluster: &ClusterConfig) -> Result<Survey> {
        let (store, health) = (node::bucket::open(&cluster.store)?, Arc::new(Health::new()));
        let read_shard = async |number| {
            let bucket = Bucket::new(store.clone(), number, health.clone());
            let stored = bucket.manifest(number).await?;
            stored.manifest.check_cluster(cluster)?;
            anyhow::Ok((bucket, stored))
        };
        let shards = try_join_all((0..cluster.shards).map(read_shard));
        let genesis = record::get(&*store, node::bucket::GENESIS);
        let (restores, genesis, shards) =
            tokio::try_join!(Restores::read(&*store), genesis, shards)?;
        let is_needed = shards.iter().any(|(_, stored)| stored.manifest.layers.is_empty());
        let genesis = genesis_end(genesis.map(|(bytes, _)| bytes), is_needed, cluster)?;
        restores.require("the configuration", cluster.epoch)?;
        // After the manifests, so that it has all the log that they count on.
        let runs = archive::list(&*store).await?;
        runs.iter().try_for_each(|run| restores.require(run.path.as_ref(), run.epoch))?;
        let published = shards.first().context("there is no shard")?.1.manifest.position;
        let published = published.max(genesis.end);
        let unbroken = archive::unbroken_runs(runs.clone(), published);
        let reach = unbroken.last().map_or(published, |last| last.range.end);
        let cluster = ClusterConfig { epoch: restores.epoch(), ..cluster.clone() };
        Ok(Survey { cluster, reach, store, restores, genesis, shards, runs })
    }

    /// Where the bucket's epoch began, if by a restore.
    pub fn restored_to(&self) -> Option<Lsn> {
        self.restores.last().map(|last| last.position)
    }

    /// Later than the bucket's if a restore was cut short. No earlier epoch can run any more.
    pub fn newest_epoch(&self) -> Epoch {
        let epochs = self.shards.iter().map(|(_, stored)| stored.manifest.epoch);
        epochs.fold(self.cluster.epoch, Epoch::max)
    }

    /// The furthest position of anything in the bucket. It may be beyond what a restore reaches.
    pub async fn furthest(&self) -> Lsn {
        let cut = witness::newest_cut(&*self.store, self.cluster.epoch).await;
        let positions = self.shards.iter().map(|(_, stored)| stored.manifest.position);
        positions.fold(witness::end_of(&self.runs).max(cut), Lsn::max)
    }

    /// Fences the history so far, and begins a new one at the end of the archived log. That may be
    /// further than this survey found, if a pageserver is still uploading.
    pub async fn restore(mut self) -> Result<Restore> {
        loop {
            match self.try_to_restore().await {
                Err(error) if error.is::<Deposed>() => self = Survey::take(&self.cluster).await?,
                outcome => return outcome,
            }
        }
    }

    /// An early manifest that was put back would give up all that came since, and the next sweep would
    /// delete it. An upload that was cut short leaves later layers and log too, and must be restored.
    async fn check_manifests_are_last(&self) -> Result<()> {
        let listings = join_all(self.shards.iter().map(|(bucket, _)| bucket.list_layers()));
        let checks = try_join_all((0..self.cluster.shards).map(|it| self.check_not_swept(it)));
        let (notes, listings, checks) = tokio::join!(expiries(&*self.store), listings, checks);
        checks?;
        let notes = notes?;
        let expiry_beyond = |position| notes.iter().find(|it| it.1 > position).map(|it| &it.0);
        if let Some(path) = expiry_beyond(self.reach) {
            bail!(
                "{} is older than {path}, and the log from {} has expired; put its last version \
                 back, or move that away to give up all that came later",
                manifest_path(0),
                self.reach
            );
        }
        self.check_log_leads_on(&listings[0])?;
        // Whatever took the place of a layer that has been swept is named only by a later manifest.
        for (number, ((bucket, stored), listed)) in self.shards.iter().zip(&listings).enumerate() {
            let Manifest { layers, position, .. } = &*stored.manifest;
            let there = HashSet::<_>::from_iter(listed.iter().map(|(path, ..)| path));
            let files = layers.iter().filter(|it| it.layer.table_part().is_none());
            let missing = files.map(|it| bucket.layer_path(it)).find(|it| !there.contains(it));
            // No log expires before every shard's last manifest has let go of it.
            let expired = expiry_beyond(stored.manifest.oldest());
            let later = self.later_round(listed, *position).or(expired);
            if let Some((missing, later)) = missing.zip(later) {
                bail!(
                    "{} names {missing}, which is missing, and is older than {later}; put back its \
                     last version, or that layer",
                    manifest_path(number as u32)
                );
            }
        }
        Ok(())
    }

    /// An earlier manifest does as well as the last only while all that it names is there.
    async fn check_not_swept(&self, number: u32) -> Result<()> {
        let bucket = &self.shards[number as usize].0;
        let swept = Swept::list(bucket, number).await;
        // Read again, since its uploader may still be at work.
        let manifest = bucket.manifest(number).await?.manifest;
        let Err(refusal) = swept.check(&manifest) else { return Ok(()) };
        let (layers, lake) = tokio::join!(bucket.list_layers(), bucket.list(lake::DIRECTORY));
        let there = HashSet::<_>::from_iter(layers.into_iter().map(|(path, ..)| path).chain(lake));
        let mut named = manifest.layers.iter().flat_map(|it| repair::paths(bucket, it));
        if named.all(|path| there.contains(&path)) { Ok(()) } else { Err(refusal) }
    }

    /// For a log that has a gap, with no note of its expiry.
    fn check_log_leads_on(&self, listed: &[(Path, Generation, LayerId)]) -> Result<()> {
        let (manifest, end) = (&self.shards[0].1.manifest, witness::end_of(&self.runs));
        if end == self.reach {
            return Ok(());
        }
        // Without the genesis, the oldest position may be the first.
        let first = if self.genesis.end > Lsn::ZERO { self.genesis.end } else { manifest.oldest() };
        let gives_up_all = self.reach == first && self.reach < end;
        let later = listed.iter().find(|(_, of, _)| gives_up_all || *of > manifest.generation);
        match later.map(|(path, ..)| path).or_else(|| self.later_round(listed, self.reach)) {
            None => Ok(()),
            Some(path) => bail!(
                "{} is older than {path}, and the log from {} is missing; put its last version \
                 back, or move away the later runs under log/ to give up what they hold",
                manifest_path(0),
                self.reach
            ),
        }
    }

    /// A layer of a manifest beyond `position`. A round's log begins where the last manifest ends, so a
    /// run that begins at the end of a layer shows that this was published.
    fn later_round<'a>(
        &self,
        listed: &'a [(Path, Generation, LayerId)],
        position: Lsn,
    ) -> Option<&'a Path> {
        let runs = self.runs.iter().filter(|run| !run.range.is_empty());
        let starts = HashSet::<_>::from_iter(runs.map(|run| run.range.start));
        let is_later = |end: Lsn| end > position && starts.contains(&end);
        let mut paths = listed.iter().map(|(path, ..)| path);
        paths.find(|path| path.filename().and_then(Layer::end_in_name).is_some_and(is_later))
    }

    async fn try_to_restore(&self) -> Result<Restore> {
        self.check_manifests_are_last().await?;
        // An attempt that was cut short, or another that is under way, may have written some.
        let epoch = Epoch(self.newest_epoch().0 + 1);
        let rewound = |number| self.rewound(number, epoch, self.reach);
        let manifests: Vec<_> = (0..self.shards.len()).map(rewound).collect::<Result<_>>()?;

        let (number, last) = (manifests.iter().enumerate().min_by_key(|(_, it)| it.position))
            .context("there is no shard")?;
        let log_start = match last.layers.is_empty() {
            true => self.genesis,
            // Where its last record begins is known only to the ledger.
            false => self.read(number, last, |it| it.ledger(last.position)).await?.log_end,
        };
        archive::covering(self.runs.clone(), &(log_start.end..self.reach))?;

        let (generation, oldest) = (manifests[0].generation.0, manifests[0].oldest());
        let writes = self.shards.iter().zip(manifests);
        try_join_all(writes.map(|((bucket, stored), next)| bucket.publish(stored, next))).await?;
        let identity = Identity { epoch, ..self.cluster.identity() };
        lake::rewind(&*self.store, identity, generation, oldest..=self.reach).await?;

        let founders = self.cluster.with_role(Role::Safekeeper).map(|it| it.name.clone()).collect();
        let restore = Restore { epoch, position: self.reach, log_start, founders };
        self.restores.add(&*self.store, restore.clone()).await?;
        Ok(restore)
    }

    /// A shard's manifest as it would be had it stopped at the last layer that ends by `position`.
    /// The shard makes the rest again from the log.
    fn rewound(&self, shard: usize, epoch: Epoch, position: Lsn) -> Result<Manifest> {
        let mut next = Manifest::clone(&self.shards[shard].1.manifest);
        // Its last layers may be of the history that was given up.
        ensure!(
            next.epoch >= self.restores.epoch(),
            "{} is from before the last restore; put its last version back",
            manifest_path(shard as u32)
        );
        let oldest = next.oldest();
        ensure!(
            oldest <= position,
            "the bucket's pages begin at {oldest}, and its log ends before"
        );
        next.origin = next.origin.owned_by(self.cluster.owner());
        next.ages.forget_after(position);
        let layers = next.layers.iter().map(|published| &published.layer);
        let ends = layers.filter(|it| it.kind != LayerKind::Images).map(|layer| layer.span.end);
        let position = ends.filter(|end| *end <= position).max().unwrap_or(Lsn::ZERO);
        next.layers.retain(|published| published.layer.span.end <= position);
        // The new epoch's log is made from the bucket, so there is nothing to compare.
        next.origin.fingerprint = None;
        let (revision, generation) = (next.revision + 1, Generation(next.generation.0 + 1));
        Ok(Manifest { epoch, revision, generation, position, shards: self.cluster.shards, ..next })
    }

    /// Reads a shard's ledger from the bucket, with no pageserver.
    async fn read<T>(
        &self,
        shard: usize,
        manifest: &Manifest,
        read: impl Fn(&Reader) -> Result<T, ReadError>,
    ) -> Result<T> {
        let (bucket, scratch) = (&self.shards[shard].0, tempfile::tempdir()?);
        let (cluster, shards) = (self.cluster.id, self.cluster.shards);
        let disk = Disk::open(scratch.path(), Owner { cluster, shard: shard as u32, shards }, 0)?;
        let layers = LayerMap::new(Catalog { manifest: manifest.clone().into(), own: Vec::new() });
        let view = View { applied: manifest.position, layers: layers.into(), ..View::default() };
        let fetch = async |layer| {
            let path =
                bucket.layer_path(&view.layers.published(&layer).context("it is published")?);
            let bytes = bucket.get(&path).await.filter(|bytes| layer.is_intact(bytes));
            let bytes = bytes.with_context(|| format!("{path} is missing or damaged"))?;
            anyhow::Ok(disk.store_fetched(&layer, &bytes)?)
        };
        loop {
            match read(&Reader::new(&view, &disk)) {
                Err(ReadError::Absent(layers)) => {
                    stream::iter(layers)
                        .map(Ok)
                        .try_for_each_concurrent(TRANSFERS_MAX, &fetch)
                        .await?
                }
                outcome => return Ok(outcome?),
            }
        }
    }
}

/// How far the first shard's manifest says that the log is archived.
pub async fn published(cluster: &ClusterConfig) -> Result<Lsn> {
    Ok(first_manifest(cluster).await?.position)
}

pub(crate) async fn first_manifest(cluster: &ClusterConfig) -> Result<Arc<Manifest>> {
    let bucket = Bucket::new(node::bucket::open(&cluster.store)?, 0, Arc::new(Health::new()));
    Ok(bucket.manifest(0).await?.manifest)
}

/// For a new cluster. From then on, a manifest that is not found has been lost.
pub async fn write_first_manifests(cluster: &ClusterConfig) -> Result<()> {
    let store = node::bucket::open(&cluster.store)?;
    // An earlier attempt got to its end, and the cluster may have run since.
    if store.head(&node::bucket::GENESIS.into()).await.is_ok() {
        return Ok(());
    }
    let mut manifest = Manifest { shards: cluster.shards, ..Manifest::default() };
    manifest.origin = manifest.origin.owned_by(cluster.owner());
    let bytes = seal_manifest(&Root::new(&manifest, &[]).0);
    let write = async |shard| {
        record::put(&*store, manifest_path(shard).as_ref(), bytes.clone(), PutMode::Create).await
    };
    try_join_all((0..cluster.shards).map(write)).await.map(drop)
}

/// A shard's first layers hold all that the genesis did.
fn genesis_end(bytes: Option<Bytes>, is_needed: bool, cluster: &ClusterConfig) -> Result<LogEnd> {
    let bytes =
        bytes.context("the bucket holds no database, or has lost its genesis; put that back");
    match bytes.and_then(|bytes| Ok(Genesis::decode(&bytes)?)) {
        Ok(genesis) => crate::genesis::check_owner(&genesis, cluster).map(|()| genesis.log_end()),
        Err(error) if is_needed => Err(error),
        Err(_) => Ok(LogEnd::default()),
    }
}
