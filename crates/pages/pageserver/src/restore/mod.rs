//! Begins a new epoch from what the bucket holds, for when the safekeepers' log is lost.
//!
//! The new epoch's log goes on from the end of the archived log. Whatever is ahead of that, in a
//! manifest or a cut, is given up by the same conditional write that fences its writer. The record
//! of the restore is written last, and no node can start in the new epoch before it. So a restore
//! that is cut short anywhere can simply be run again.

mod backup;
mod branch;
mod checks;
mod contents;
mod copy;
mod hidden_log;
mod image;
mod receipts;
mod record;
pub(crate) mod replica_dir;
mod room;
mod shorten;
mod spares;
mod target;
mod undelete;
mod unpublished;
mod view;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base::{Epoch, Identity, LogEnd, Lsn};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use node::lending::Lender;
use node::{ClusterConfig, Role};
use object_store::{ObjectStore, PutMode};
use pgformat::genesis::Genesis;

use crate::disk::{Disk, Owner};
use crate::health::Health;
use crate::ingest::Replay;
use crate::layer::{Layer, LayerKind};
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Generation, Manifest};
use crate::read::{ReadError, Reader, View};
use crate::remote::{Bucket, Deposed, Root, Stored, manifest_path};
use crate::sealed::seal_manifest;
use crate::{archive, witness};
pub use backup::{BACKUP_INDEX, Backup};
pub use branch::Offshoot;
pub use checks::Missing;
pub use contents::{Content, Lost};
pub use copy::Copier;
pub use image::Image;
pub use receipts::Receipts;
pub use record::{Restore, Restores, get as get_versioned, put as put_if, take_founders_ticket};
pub(crate) use record::{expiries, note_expiry};
pub use replica_dir::ReplicaDir;
pub use room::{COPIES_MAX, room_for};
pub use target::Target;
pub use unpublished::Unpublished;

/// Of objects whose sizes are not counted, though each is held in memory on its way.
pub const TRANSFERS_MAX: usize = 16;

/// What was in the bucket a moment ago. Taking it changes nothing.
#[derive(Clone)]
pub struct Survey {
    /// With the bucket's epoch and shards, whatever the configuration said.
    pub cluster: ClusterConfig,
    /// The end of the archived log.
    pub reach: Lsn,
    store: Arc<dyn ObjectStore>,
    restores: Restores,
    /// Zero if the genesis is lost. Every shard then has layers.
    genesis: LogEnd,
    shards: Vec<(Bucket, Stored)>,
    runs: Vec<archive::Run>,
    /// There if `store` is a view, in which the objects that are needed have been undeleted.
    undeleted: Option<Arc<undelete::Undeleted>>,
    /// There if the bucket is a backup, from which no cluster has gone on yet.
    backup: Option<Backup>,
    /// The shards whose manifests are lost, and which `store` shows with their spares.
    vacancies: Vec<(u32, Stored)>,
}

/// All that a restore writes.
struct Plan {
    manifests: Vec<Manifest>,
    restore: Restore,
}

impl Survey {
    pub async fn take(cluster: &ClusterConfig) -> Result<Survey> {
        Survey::of(cluster, node::bucket::open(&cluster.store)?).await
    }

    async fn of(cluster: &ClusterConfig, store: Arc<dyn ObjectStore>) -> Result<Survey> {
        let shards = Bucket::all(&store, cluster);
        let genesis = record::get(&*store, node::bucket::GENESIS);
        let (restores, genesis, shards) =
            tokio::try_join!(Restores::read(&*store), genesis, shards)?;
        shards.iter().try_for_each(|(_, stored)| stored.manifest.check_cluster(cluster))?;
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
        let cluster = ClusterConfig {
            epoch: restores.epoch(),
            shards: shards.len() as u32,
            ..cluster.clone()
        };
        Ok(Survey {
            cluster,
            reach,
            store,
            restores,
            genesis,
            shards,
            runs,
            undeleted: None,
            backup: None,
            vacancies: Vec::new(),
        })
    }

    /// How many objects a restore will undelete. It looks for the files that only cuts need when it begins.
    pub fn deleted_objects(&self) -> usize {
        self.undeleted.as_ref().map_or(0, |it| it.count())
    }

    /// Of any shard. The log is retained from there.
    fn oldest(&self) -> Lsn {
        let oldest = self.shards.iter().map(|(_, stored)| stored.manifest.oldest()).min();
        oldest.unwrap_or_default().max(self.genesis.end)
    }

    /// Where a shard's manifest ends. One that is not in service has nothing to add to the bucket.
    pub fn published(&self, shard: u32) -> Lsn {
        self.shards.get(shard as usize).map_or(Lsn::MAX, |(_, stored)| stored.manifest.position)
    }

    /// Where the bucket's epoch began, if by a restore.
    pub fn restored_to(&self) -> Option<Lsn> {
        self.restores.last().map(|last| last.position)
    }

    /// Whether any safekeeper may have voted in the bucket's epoch.
    pub async fn is_founded(&self) -> Result<bool> {
        let Some(last) = self.restores.last().filter(|_| !self.is_backup()) else {
            return Ok(true);
        };
        let tickets = last.tickets();
        let taken = try_join_all(tickets.iter().map(|key| record::get(&*self.store, key))).await?;
        Ok(tickets.is_empty()
            || taken.iter().any(Option::is_some)
            || self.runs.iter().any(|run| run.epoch == last.epoch))
    }

    /// Where the backup that has just taken the bucket's place says that it ends.
    pub fn backup_end(&self) -> Option<Lsn> {
        self.backup.as_ref()?.position()
    }

    pub fn last_restore(&self) -> Option<&Restore> {
        self.restores.last()
    }

    /// Whether a backup has just taken the bucket's place.
    pub fn is_backup(&self) -> bool {
        self.backup.is_some()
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

    /// Fails as a restore would, once the archived log has been brought up to `reach`.
    pub async fn rehearse(&self, reach: Lsn) -> Result<()> {
        let mut then = Survey { reach, ..self.clone() };
        // An empty run would hide that the bucket has no log.
        if reach > self.reach {
            ensure!(
                self.cluster.epoch == self.restores.epoch(),
                "the backup is from before the last restore, so a safekeeper's log cannot be added \
                 to it; to give that log up, move the safekeepers' directories away"
            );
            then.runs.push(archive::Run::new(self.cluster.epoch, self.reach..reach));
        }
        then.plan(self.reach).await.map(drop)
    }

    /// Fences the history so far, and begins a new one at the end of the archived log. That may be
    /// further than this survey found, if a pageserver is still uploading.
    pub async fn restore(self) -> Result<Restore> {
        let mut survey = self.carry_out().await?;
        loop {
            match survey.try_to_restore().await {
                Err(error) if error.is::<Deposed>() => survey = survey.again().await?,
                outcome => return outcome,
            }
        }
    }

    /// Makes the bucket what this survey has seen. Only the one that it gives can write.
    async fn carry_out(mut self) -> Result<Survey> {
        self.need_cuts().await;
        if self.deleted_objects() == 0 && self.backup.is_none() && self.vacancies.is_empty() {
            if let Some(undeleted) = self.undeleted.take() {
                self.store = undeleted.store.clone();
                self.shards.iter_mut().for_each(|(it, _)| *it = it.in_store(self.store.clone()));
            }
            return Ok(self);
        }
        self.plan(self.reach).await?;
        self.write_lost_records().await?;
        let after = self.again().await?;
        ensure!(after.reach >= self.reach, "the store has not undeleted the log; try again");
        Ok(after)
    }

    /// Gives the bucket what this survey has from its versions, a backup's index, or the manifests' spares.
    pub async fn write_lost_records(&self) -> Result<()> {
        if let Some(undeleted) = &self.undeleted {
            undeleted.bring_back().await?;
        }
        if let Some(backup) = &self.backup {
            backup.write_records(&*node::bucket::open(&self.cluster.store)?).await?;
            if self.undeleted.is_some() {
                Lender::open(&self.cluster.store)?.mend_deed().await?;
            }
        }
        self.write_spares().await
    }

    /// A later look at the bucket, by the same restore.
    pub async fn renew(&self) -> Result<Survey> {
        self.followed_by(Survey::take_with_deleted(&self.cluster).await?)
    }

    /// Only the safekeepers of the epoch that a restore first found are counted and stopped, so it may end no other.
    fn followed_by(&self, later: Survey) -> Result<Survey> {
        let epoch = later.restores.epoch();
        ensure!(
            epoch <= self.restores.epoch(),
            "another restore has begun epoch {epoch} meanwhile; go on as that one has said"
        );
        Ok(later)
    }

    async fn again(&self) -> Result<Survey> {
        let recorded = ClusterConfig { epoch: self.restores.epoch(), ..self.cluster.clone() };
        let mut survey = self.followed_by(Survey::take(&recorded).await?)?;
        survey.cluster.epoch = survey.cluster.epoch.max(self.cluster.epoch);
        Ok(survey)
    }

    /// Makes every check, so that a restore that is refused has changed nothing. It reads the log that
    /// the safekeepers will begin with, up to `archived`.
    async fn plan(&self, archived: Lsn) -> Result<Plan> {
        // Each takes several requests in a row, of seconds each.
        let (are_last, plan) =
            tokio::join!(self.check_manifests_are_last(), self.draw_up(archived));
        are_last.and(plan)
    }

    async fn draw_up(&self, archived: Lsn) -> Result<Plan> {
        // An attempt that was cut short, or another that is under way, may have written some.
        let epoch = record::draw_epoch_after(self.newest_epoch());
        let rewound = |number| self.rewound(number, epoch, self.reach);
        let manifests: Vec<_> = (0..self.shards.len()).map(rewound).collect::<Result<_>>()?;

        let (number, last) = (manifests.iter().enumerate().min_by_key(|(_, it)| it.position))
            .context("there is no shard")?;
        let read_log = async {
            let log_start = match last.layers.is_empty() {
                true => self.genesis,
                // Where its last record begins is known only to the ledger.
                false => self.read(number, last, |it| it.ledger(last.position)).await?.log_end,
            };
            archive::covering(self.runs.clone(), &(log_start.end..self.reach))?;

            let range = log_start.end.min(archived)..archived;
            let log = archive::read_among(&*self.store, self.runs.clone(), range)?;
            log.try_for_each(|_| std::future::ready(Ok(()))).await.map(|()| log_start)
        };
        let (owner, readable) = (self.cluster.owner(), manifests[0].oldest()..=self.reach);
        let (log_start, ()) =
            tokio::try_join!(read_log, lake::check_rewind(&*self.store, owner, readable))?;
        let founders = self.cluster.with_role(Role::Safekeeper).map(|it| it.name.clone()).collect();
        Ok(Plan {
            manifests,
            restore: Restore { epoch, position: self.reach, log_start, founders },
        })
    }

    async fn try_to_restore(&self) -> Result<Restore> {
        let Plan { manifests, restore } = self.plan(self.reach).await?;
        let (generation, oldest) = (manifests[0].generation.0, manifests[0].oldest());
        let first = manifests[0].clone();
        let writes = self.shards.iter().zip(manifests);
        try_join_all(writes.map(|((bucket, stored), next)| bucket.publish(stored, next))).await?;
        let identity = Identity { epoch: restore.epoch, ..self.cluster.identity() };
        tokio::try_join!(
            lake::rewind(&*self.store, identity, generation, oldest..=self.reach),
            Receipts::strike_out_after(&*self.store, self.reach)
        )?;
        let is_ours = async { Ok(*first_manifest(self.store.clone()).await? == first) };
        self.restores.add(&*self.store, restore.clone(), is_ours).await?;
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
        next.rewind(position);
        next.give_up_plan();
        // The new epoch's log is made from the bucket, so there is nothing to compare.
        next.origin.fingerprint = None;
        let (revision, generation) = (next.revision + 1, Generation(next.generation.0 + 1));
        Ok(Manifest { epoch, revision, generation, shards: next.shards_in(&self.cluster), ..next })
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
        let fetch = async |layer: Arc<Layer>| {
            let _room = room_for(layer.bytes).await;
            let path =
                bucket.layer_path(&view.layers.published(&layer).context("it is published")?);
            let bytes = bucket.get(&path).await.filter(|bytes| layer.is_intact(bytes));
            match bytes {
                Some(bytes) => Ok(disk.store_fetched(&layer, &bytes).map(|()| Vec::new())?),
                None if layer.kind == LayerKind::Changes => Ok(vec![(layer, path)]),
                None => Err(anyhow::Error::from(contents::Lost(path))),
            }
        };
        let mut lost: Vec<(Arc<Layer>, _)> = Vec::new();
        loop {
            let first = lost.iter().min_by_key(|(layer, _)| layer.span.start).cloned();
            let absent = match first {
                None => match read(&Reader::new(&view, &disk)) {
                    Err(ReadError::Absent(layers)) => layers,
                    outcome => return Ok(outcome?),
                },
                Some((layer, path)) => match self.replay(&view, &disk, layer).await {
                    Ok(()) => Vec::new(),
                    Err(ReadError::Absent(layers)) => layers,
                    Err(_) => return Err(contents::Lost(path).into()),
                },
            };
            lost.retain(|(layer, _)| !disk.has(layer));
            let fetches = stream::iter(absent).map(&fetch).buffer_unordered(COPIES_MAX);
            lost.extend(fetches.try_concat().await?);
        }
    }

    /// Makes lost changes again from the archived log, as a pageserver will after the restore.
    async fn replay(&self, view: &View, disk: &Disk, layer: Arc<Layer>) -> Result<(), ReadError> {
        let range = layer.span.start..layer.span.end;
        let ledger = Reader::new(view, disk).ledger(range.start)?;
        let mut replay = Replay::new(self.cluster.id, layer, ledger)?;
        let mut log = archive::read(&*self.store, range).await?.boxed();
        while let Some(bytes) = log.try_next().await? {
            replay.feed(disk, |_| true, &bytes)?;
        }
        Ok(replay.finish(disk)?)
    }
}

/// How far the first shard's manifest says that the log is archived.
pub async fn published(cluster: &ClusterConfig) -> Result<Lsn> {
    Ok(first_manifest(node::bucket::open(&cluster.store)?).await?.position)
}

pub(crate) async fn first_manifest(store: Arc<dyn ObjectStore>) -> Result<Arc<Manifest>> {
    let bucket = Bucket::new(store, 0, Arc::new(Health::new()));
    Ok(bucket.manifest(0).await?.manifest)
}

/// For a new cluster. From then on, a manifest that is not found has been lost.
pub async fn write_first_manifests(cluster: &ClusterConfig) -> Result<()> {
    let store = node::bucket::open(&cluster.store)?;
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
