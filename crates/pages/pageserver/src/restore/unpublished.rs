//! Commits that only pageservers' disks still have, in layers that were never published.
//!
//! A pageserver keeps no log, so its layers go into the bucket in place of that. No shard can then
//! catch up with another, so all are cut where the shortest ends. The new epoch begins there.

use std::ops::Range;

use anyhow::{Result, ensure};
use base::{LogEnd, Lsn, OtherHistory};
use futures::{Stream, TryStreamExt, stream};
use logclient::LogReader;
use node::NodeConfig;
use pgformat::record::Record;
use pgformat::wal::Scanner;

use super::Survey;
use super::replica_dir::{Digest, ReplicaDir};
use crate::archive;
use crate::ledger::Mark;
use crate::manifest::{Manifest, Published};
use crate::remote::Deposed;

pub struct Unpublished<'a> {
    /// Every shard has layers up to here.
    pub position: Lsn,
    /// For each shard, the one that has most beyond its manifest.
    replicas: Vec<Option<&'a ReplicaDir>>,
}

impl Survey {
    /// None unless each shard has layers beyond `reach`, in the bucket or in one of these directories.
    /// Whoever puts a backup in the bucket's place gives those up.
    pub async fn unpublished<'a>(
        &self,
        all: &'a [ReplicaDir],
        reach: Lsn,
    ) -> Result<Option<Unpublished<'a>>> {
        let mut found = Unpublished { position: Lsn::MAX, replicas: Vec::new() };
        for (shard, (_, stored)) in (0..).zip(&self.shards) {
            let (manifest, mut best) = (&stored.manifest, None);
            let mut furthest = manifest.position.max(reach);
            for replica in all.iter().filter(|it| it.shard == shard && it.position() > reach) {
                let (_, end) = replica.leading_on(manifest.position, Lsn::MAX);
                if end > furthest && self.goes_on_in(replica, manifest).await? {
                    (furthest, best) = (end, Some(replica));
                }
            }
            found.position = found.position.min(furthest);
            found.replicas.push(best);
        }
        Ok(Some(found).filter(|it| it.position > reach && !self.is_backup()))
    }

    /// Whether the directory is of the bucket's history.
    async fn goes_on_in(&self, replica: &ReplicaDir, manifest: &Manifest) -> Result<bool> {
        let known = &replica.layers.catalog.manifest;
        // It may have missed the last rounds.
        let start = known.position.min(manifest.position);
        let is_shared_end =
            |it: &Published| it.layer.span.end == known.position && manifest.names(it);
        Ok([known.epoch, manifest.epoch] == [self.cluster.epoch; 2]
            && [known.shards, manifest.shards] == [self.cluster.shards; 2]
            && start > Lsn::ZERO
            && match start < self.reach {
                true => self.digest(start).await? == Some(replica.digest(start, self.reach)?),
                // A restore publishes with no fingerprint.
                false => {
                    manifest.origin.fingerprint.is_none()
                        || known.origin == manifest.origin
                        || known.layers.iter().any(is_shared_end)
                }
            })
    }

    /// Of the archived log from `start` on, if the bucket has it.
    async fn digest(&self, start: Lsn) -> Result<Option<Digest>> {
        if archive::covering(self.runs.clone(), &(start..self.reach)).is_err() {
            return Ok(None);
        }
        let pieces = archive::read(&*self.store, start..self.reach).await?;
        self.digest_of(start..self.reach, pieces).await.map(Some)
    }

    /// Fails unless the safekeepers' log up to `end` has the records that the directories have beyond the bucket.
    pub async fn check_layers(
        &self,
        all: &[ReplicaDir],
        client: &NodeConfig,
        end: Lsn,
    ) -> Result<()> {
        for replica in all.iter().filter(|it| it.is_of(&self.cluster)) {
            let range = self.reach..end.min(replica.position());
            if range.is_empty() {
                continue;
            }
            let next = async |mut reader: LogReader| {
                anyhow::Ok(Some((reader.next().await?.bytes, reader)))
            };
            let pieces = stream::try_unfold(LogReader::new(client, range.start), next);
            ensure!(
                self.digest_of(range.clone(), pieces).await?
                    == replica.digest(range.start, range.end)?,
                OtherHistory { what: "a pageserver's directory", position: range.end }
            );
        }
        Ok(())
    }

    /// Of the records that end in `range`. The pieces begin at its start.
    async fn digest_of(
        &self,
        range: Range<Lsn>,
        pieces: impl Stream<Item = Result<impl AsRef<[u8]>>>,
    ) -> Result<Digest> {
        let (mut digest, mut read) = (Digest { end: range.start, checksum: 0 }, range.start);
        let mut scanner =
            Scanner::new(self.cluster.id, LogEnd { end: range.start, last_record: Lsn::ZERO });
        let mut pieces = Box::pin(pieces);
        while read < range.end
            && let Some(piece) = pieces.try_next().await?
        {
            let mut bytes = piece.as_ref();
            read = read + bytes.len() as u64;
            while let Some(raw) = scanner.next(&mut bytes)?.filter(|it| it.end <= range.end) {
                let mark = Mark::of_commit(&Record::parse(&raw)?);
                digest.add(raw.end, mark.unwrap_or(Mark::Checksum(raw.checksum())))?;
            }
        }
        Ok(digest)
    }

    /// Adds what is [unpublished](Survey::unpublished) to the bucket. The epoch must have been ended.
    pub async fn publish_from(mut self, all: &[ReplicaDir]) -> Result<Survey> {
        while let Some(unpublished) = self.unpublished(all, self.reach).await? {
            let survey = self.carry_out().await?;
            match survey.publish(unpublished).await {
                Err(error) if !error.is::<Deposed>() => return Err(error),
                _ => self = survey.again().await?,
            }
        }
        Ok(self)
    }

    /// The first shard says how far the bucket reaches, so it comes last.
    async fn publish(&self, Unpublished { position, replicas }: Unpublished<'_>) -> Result<()> {
        for (shard, (replica, (bucket, stored))) in
            replicas.iter().zip(&self.shards).enumerate().rev()
        {
            let mut next = self.rewound(shard, self.cluster.epoch, position)?;
            // A claim comes first, as for any uploader. Layers of a later generation would show the manifest to be an old one.
            let claim = Manifest {
                generation: next.generation,
                revision: next.revision,
                ..Manifest::clone(&stored.manifest)
            };
            let stored = &bucket.publish(stored, claim).await?;
            next.revision += 1;
            if let Some((path, object)) = self.extend_by_layer(shard, &mut next, position).await? {
                node::bucket::put_and_check(&*self.store, &path, object.into()).await?;
            }
            if let Some(replica) = replica {
                for layer in replica.leading_on(next.position, position).0 {
                    let (layer, object) = match replica.disk.object(&layer)? {
                        object if layer.span.end <= position => (layer, object),
                        object => self.shortened(shard as u32, &layer, &object, position)?,
                    };
                    next.position = layer.span.end;
                    let published = Published { generation: next.generation, layer };
                    let path = bucket.layer_path(&published);
                    node::bucket::put_and_check(&*self.store, &path, object.into()).await?;
                    next.layers.push(published);
                }
            }
            ensure!(
                next.position == position,
                "shard {shard} lacks the changes from {}",
                next.position
            );
            bucket.publish(stored, next).await?;
        }
        Ok(())
    }
}
