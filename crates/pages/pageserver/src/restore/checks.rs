//! Whether a bucket holds what a restore from it would rely on. Nothing here writes.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use base::Lsn;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use skeleton::Skeleton;

use super::backup::leftovers;
use super::{COPIES_MAX, Content, Lost, ReplicaDir, Survey, contents, expiries, room_for};
use crate::layer::{Layer, LayerId};
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Generation, Manifest, Published};
use crate::remote::{Swept, manifest_path};
use crate::{repair, witness};

/// An object that a manifest names, and the bucket lacks or has damaged.
pub struct Missing {
    pub path: Path,
    /// A pageserver may put it back.
    pub is_on_a_disk: bool,
    /// The newest pages need it, and it cannot be made again from the rest of the bucket.
    pub is_vital: bool,
}

impl Survey {
    /// Fails if this version could not read the tables. A backup has no head, so an image tells too.
    pub async fn check_format(&self) -> Result<()> {
        let unreadable = "this version cannot read the database; use the one that made it";
        let get = async |key: &str| node::bucket::get(&*self.store, &key.into()).await;
        lake::check_format(&get(lake::HEAD_KEY).await?.unwrap_or_default()).context(unreadable)?;
        let layers = self.shards.iter().flat_map(|(_, stored)| &stored.manifest.layers);
        let parts = layers.filter_map(|it| Some((it.layer.span.end, it.layer.table_part()?)));
        if let Some(index) = parts.min_by_key(|(end, _)| *end).map(|(_, part)| part.index())
            && let Some(object) = get(&index.key).await?
            && let Some(bytes) =
                object.get(index.range().start as usize..index.range().end as usize)
            && index.matches(bytes)
        {
            Skeleton::parse(index, bytes).context(unreadable)?;
        }
        Ok(())
    }

    /// Fails unless its log is the safekeepers', as far as `end`.
    pub async fn check_history(&self, client: &node::NodeConfig, end: Lsn) -> Result<()> {
        crate::archive::check_history(&self.store, client, self.runs.clone(), end).await
    }

    /// The vital ones come first. If it `is_read`, so are those that none of `replicas` has. The rest is only listed.
    pub async fn missing(&self, replicas: &[ReplicaDir], is_read: bool) -> Result<Vec<Missing>> {
        let of_shard = |it: u32| self.missing_of(it as usize, replicas, is_read);
        let missing = try_join_all((0..self.cluster.shards).map(of_shard)).await?;
        let mut missing = Vec::from_iter(missing.into_iter().flatten());
        missing.sort_by_key(|it| (!it.is_vital, it.is_on_a_disk, it.path.clone()));
        missing.dedup_by(|one, other| one.path == other.path);
        Ok(missing)
    }

    async fn missing_of(
        &self,
        number: usize,
        replicas: &[ReplicaDir],
        is_read: bool,
    ) -> Result<Vec<Missing>> {
        let (bucket, stored) = &self.shards[number];
        let (layers, lake) = tokio::join!(bucket.list_layers(), bucket.list(lake::DIRECTORY));
        let there = HashSet::<_>::from_iter(layers.into_iter().map(|(path, ..)| path).chain(lake));
        let lacks =
            |it: &Published| repair::paths(bucket, it).into_iter().find(|it| !there.contains(it));
        if !is_read && !stored.manifest.layers.iter().any(|it| lacks(it).is_some()) {
            return Ok(Vec::new());
        }
        let manifest = self.rewound(number, self.cluster.epoch, self.reach)?;
        let ledger = self.read(number, &manifest, |it| it.ledger(manifest.position)).await;
        let map = LayerMap::new(Catalog { manifest: manifest.clone().into(), own: Vec::new() });
        let current = ledger.map(|it| map.current(&it.relations.lifetimes)).ok();
        let is_vital = |layer: &Layer| {
            current.as_ref().is_none_or(|current| current.contains(&layer.id))
                && (layer.kind.has_changes() || layer.span.end <= map.oldest())
        };
        let is_on_a_disk = |layer: &Layer| {
            replicas.iter().any(|it| it.shard as usize == number && it.may_put_back(layer))
        };
        let mut vital = manifest.clone();
        vital.layers.retain(|it| is_read && is_vital(&it.layer) && !is_on_a_disk(&it.layer));
        let read = async |(path, content): (Path, Content)| {
            let _room = room_for(content.bytes()).await;
            match content.read(&*self.store, &path).await {
                Err(error) if error.is::<Lost>() => Ok(vec![path]),
                outcome => outcome.map(|_| Vec::new()),
            }
        };
        let reads = stream::iter(contents::of_layers(bucket, &vital)).map(read);
        let damaged = reads.buffer_unordered(COPIES_MAX).try_concat().await?;
        let spoils = |it| repair::paths(bucket, it).into_iter().find(|it| damaged.contains(it));
        // Its uploader may still be at work, and have let go of them.
        let latest = bucket.manifest(number as u32).await?.manifest;
        let named = HashSet::<_>::from_iter(latest.layers.iter().map(|it| it.layer.id));
        let layers = manifest.layers.iter().filter(|it| named.contains(&it.layer.id));
        let missing = |it| {
            let path = lacks(it).or_else(|| spoils(it))?;
            Some(Missing {
                path,
                is_on_a_disk: is_on_a_disk(&it.layer),
                is_vital: is_vital(&it.layer),
            })
        };
        Ok(layers.filter_map(missing).collect())
    }

    /// An early manifest that was put back would give up all that came since, and the next sweep would
    /// delete it. An upload that was cut short leaves later layers and log too, and must be restored.
    pub(super) async fn check_manifests_are_last(&self) -> Result<()> {
        let listings = join_all(self.shards.iter().map(|(bucket, _)| bucket.list_layers()));
        let checks = try_join_all((0..self.cluster.shards).map(|it| self.check_not_swept(it)));
        let (notes, leftovers, mut listings, checks) =
            tokio::join!(expiries(&*self.store), leftovers(&*self.store), listings, checks);
        checks?;
        let (notes, leftovers) = (notes?, leftovers?);
        for listed in &mut listings {
            listed.retain(|(path, ..)| !leftovers.contains(path.as_ref()));
        }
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
        if swept.check(&self.shards[number as usize].1.manifest).is_ok() {
            return Ok(());
        }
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
}
