//! Commits that only pageservers' disks still have, in layers that were never published.
//!
//! A pageserver keeps no log, so its layers go into the bucket in place of that. No shard can then
//! catch up with another, so all are cut where the shortest ends. The new epoch begins there.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::{LogEnd, Lsn};
use futures::TryStreamExt;
use node::ClusterConfig;
use pgformat::record::Record;
use pgformat::wal::Scanner;

use super::Survey;
use crate::archive;
use crate::disk::{Disk, Owner};
use crate::layer::{Layer, LayerKind};
use crate::layer_map::LayerMap;
use crate::ledger::{JournalEntry, Mark};
use crate::manifest::Published;

/// A pageserver's directory on this machine. It is only read.
pub struct ReplicaDir {
    shard: u32,
    disk: Disk,
    layers: LayerMap,
}

impl ReplicaDir {
    /// None unless it has a catalog of this cluster and shard.
    pub fn open(cluster: &ClusterConfig, shard: u32, path: PathBuf) -> Option<ReplicaDir> {
        let owner = Owner { cluster: cluster.id, shard, shards: cluster.shards };
        let disk = path.join("layers").is_dir().then(|| Disk::open(&path, owner, 0))?.ok()?;
        let catalog = disk.catalog.load().ok()?.or_else(|| disk.catalog.load_spare().ok()?)?;
        catalog.manifest.origin.check_owner("the directory", cluster.owner()).ok()?;
        Some(ReplicaDir { shard, disk, layers: LayerMap::new(catalog) })
    }

    /// Where its layers end.
    pub fn position(&self) -> Lsn {
        self.layers.position()
    }

    /// The whole change layers that lead on from `start` with no gap, and where they end.
    fn leading_on(&self, start: Lsn, limit: Lsn) -> (Vec<Arc<Layer>>, Lsn) {
        let (mut found, mut end) = (Vec::new(), start);
        let all = self.layers.layers().filter(|it| it.kind == LayerKind::Changes);
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|it| it.span.start);
        for layer in all {
            let span = layer.span.start..layer.span.end;
            if end < limit && span.contains(&end) && self.disk.object(layer).is_ok() {
                self.disk.admit(layer);
                found.push(layer.clone());
                end = span.end;
            }
        }
        (found, end)
    }

    /// Of the records that end in (start, end].
    fn digest(&self, start: Lsn, end: Lsn) -> Result<Digest> {
        let mut digest = Digest { end: start, checksum: 0 };
        for layer in self.leading_on(start, end).0 {
            let Some(reader) = self.disk.reader(&layer)? else { break };
            for note in reader.notes() {
                let journal = reader.read_note(note)?;
                let (mut at, mut rest) = (note.start, &journal[..]);
                while !rest.is_empty() {
                    let entry: JournalEntry;
                    (entry, rest) = postcard::take_from_bytes(rest)?;
                    at = at + entry.log_bytes;
                    if digest.end < at && at <= end {
                        digest.add(at, entry.mark)?;
                    }
                }
            }
        }
        Ok(digest)
    }
}

/// Tells a stretch of the log from another history's.
#[derive(PartialEq)]
struct Digest {
    end: Lsn,
    checksum: u32,
}

impl Digest {
    fn add(&mut self, end: Lsn, mark: Mark) -> Result<()> {
        let mut buffer = [0; 32];
        let bytes = postcard::to_slice(&(end.0, mark), &mut buffer)?;
        *self = Digest { end, checksum: crc32c::crc32c_append(self.checksum, bytes) };
        Ok(())
    }
}

pub struct Unpublished {
    /// Every shard has layers up to here.
    pub position: Lsn,
    /// One for each shard.
    replicas: Vec<ReplicaDir>,
}

impl Survey {
    /// None unless each shard has a directory that goes on from its manifest, and from the archived log,
    /// to beyond `reach`. Whoever puts a backup in the bucket's place gives that up.
    pub async fn unpublished(
        &self,
        mut all: Vec<ReplicaDir>,
        reach: Lsn,
    ) -> Result<Option<Unpublished>> {
        all.retain(|it| it.position() > reach && !self.is_backup());
        let mut found = Unpublished { position: Lsn::MAX, replicas: Vec::new() };
        for (shard, (_, stored)) in (0..).zip(&self.shards) {
            let (manifest, mut best) = (&stored.manifest, None);
            for replica in Vec::from_iter(all.extract_if(.., |it| it.shard == shard)) {
                let known = &replica.layers.catalog.manifest;
                let end = replica.leading_on(manifest.position, Lsn::MAX).1;
                // It may have missed the last rounds, and the log then vouches for its own layers.
                let start = known.position.min(manifest.position);
                if [known.epoch, manifest.epoch] == [self.cluster.epoch; 2]
                    && [known.shards, manifest.shards] == [self.cluster.shards; 2]
                    && !known.layers.is_empty()
                    && end > best.as_ref().map_or(reach, |(end, _)| *end)
                    && match start < self.reach {
                        true => {
                            self.digest(start).await? == Some(replica.digest(start, self.reach)?)
                        }
                        // A restore that was cut short has published with no fingerprint.
                        false => {
                            manifest.origin.fingerprint.is_none() || known.origin == manifest.origin
                        }
                    }
                {
                    best = Some((end, replica));
                }
            }
            let Some((end, replica)) = best else { return Ok(None) };
            found.position = found.position.min(end);
            found.replicas.push(replica);
        }
        Ok(Some(found))
    }

    /// Of the archived log from `start` on, if the bucket has it.
    async fn digest(&self, start: Lsn) -> Result<Option<Digest>> {
        if archive::covering(self.runs.clone(), &(start..self.reach)).is_err() {
            return Ok(None);
        }
        let mut digest = Digest { end: start, checksum: 0 };
        let mut scanner =
            Scanner::new(self.cluster.id, LogEnd { end: start, last_record: Lsn::ZERO });
        let mut pieces = Box::pin(archive::read(&*self.store, start..self.reach).await?);
        while let Some(piece) = pieces.try_next().await? {
            let mut bytes = &piece[..];
            while let Some(raw) = scanner.next(&mut bytes)? {
                let mark = Mark::of_commit(&Record::parse(&raw)?);
                digest.add(raw.end, mark.unwrap_or(Mark::Checksum(raw.checksum())))?;
            }
        }
        Ok(Some(digest))
    }

    /// The epoch must have been ended, and its pageservers stopped.
    ///
    /// The first shard says how far the bucket reaches, so it comes last.
    pub async fn publish(self, Unpublished { position, replicas }: Unpublished) -> Result<Survey> {
        let survey = self.carry_out().await?;
        let epoch = survey.cluster.epoch;
        for (replica, (bucket, stored)) in replicas.iter().zip(&survey.shards).rev() {
            let shard = replica.shard;
            let mut next = survey.rewound(shard as usize, epoch, position)?;
            let (layers, end) = replica.leading_on(next.position, position);
            ensure!(
                end >= position,
                "the pageservers of shard {shard} lack the changes from {end}; to do without what \
                 only they have, move their directories away"
            );
            for layer in layers {
                let (layer, bytes) = match replica.disk.object(&layer)? {
                    object if layer.span.end <= position => (layer, object),
                    object => survey.shortened(shard, &layer, &object, position)?,
                };
                let published = Published { generation: next.generation, layer };
                let path = bucket.layer_path(&published);
                node::bucket::put_and_check(&*survey.store, &path, bytes.into()).await?;
                next.layers.push(published);
            }
            next.position = position;
            bucket.publish(stored, next).await?;
        }
        survey.again().await
    }
}
