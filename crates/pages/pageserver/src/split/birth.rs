//! A pageserver of a shard that is not in service: it waits for a split, and then makes the shard's first
//! manifest from its parent's.

use std::collections::HashSet;

use anyhow::{Result, bail};
use futures::StreamExt;
use node::{NodeConfig, Role, State};
use object_store::path::Path;
use pageclient::PageClient;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use crate::health::{Concern, Health};
use crate::manifest::{Manifest, Published};
use crate::memory::Shares;
use crate::remote::{Bucket, Deposed, check_fit};
use crate::repair::{self, READ_ATTEMPTS};

const COPIES_MAX: usize = 256;

struct Birth<'a> {
    config: &'a NodeConfig,
    number: u32,
    bucket: &'a Bucket,
    health: &'a Health,
    /// The copies that have been read back.
    checked: HashSet<Path>,
}

/// Returns once the shard is in service, or has a manifest of the split that is planned.
pub async fn await_turn(config: &NodeConfig, bucket: &Bucket, health: &Health) -> Result<()> {
    let number = config.me()?.shard;
    let mut birth = Birth { config, number, bucket, health, checked: HashSet::new() };
    while number >= config.cluster.shard_count() {
        let outcome = birth.step().await;
        health.update(|status| status.objects_to_copy = None);
        match outcome {
            Ok(true) => break,
            Err(error) if !error.is::<Deposed>() => {
                health.report(Concern::Split, format!("cannot make shard {number}: {error:#}"))
            }
            _ => health.clear(Concern::Split),
        }
        sleep(POLL_INTERVAL).await;
    }
    health.clear(Concern::Split);
    health.update(|status| status.state = State::CatchingUp);
    Ok(())
}

impl Birth<'_> {
    /// Says whether the wait is over.
    async fn step(&mut self) -> Result<bool> {
        let Birth { config, number, bucket, health, .. } = *self;
        // In this order, so that the conditional write cannot replace the manifest of a later plan.
        let own = bucket.manifest_if_any(number).await?;
        let first = bucket.manifest(0).await?.manifest;
        check_fit(&first, &config.cluster)?;
        if number < first.shards || own.manifest.is_planned_by(&first) {
            return Ok(true);
        }
        let split = first.planned().filter(|split| number < split.into.count);
        let state = if split.is_some() { State::CatchingUp } else { State::Waiting };
        health.update(|status| (status.state, status.shards) = (state, None));
        let Some(split) = split else { return Ok(false) };
        if self.is_left_to_peer().await {
            return Ok(false);
        }
        health.update(|status| status.objects_to_copy = Some(0));

        let of_parent = number % split.from;
        let parents = bucket.of_shard(of_parent);
        let parent = parents.manifest(of_parent).await?.manifest;
        check_fit(&parent, &config.cluster)?;
        let Some(child) = parent.for_child(split, number, &own.manifest) else {
            // It would get there by itself within a minute.
            let client = PageClient::new(&config.cluster);
            let _ = timeout(POLL_INTERVAL, client.checkpoint(split.since, false)).await;
            return Ok(false);
        };
        if let Some(lost) = self.copy(&parents, &parent, &child).await {
            if parents.manifest(of_parent).await?.manifest.names(&lost) {
                bail!("{} is missing or damaged", parents.layer_path(&lost));
            }
            // It has expired meanwhile. The next step copies only what the parent has added since.
            return Ok(false);
        }
        bucket.publish(&own, Manifest { uploader: config.name.clone(), ..child }).await?;
        tracing::info!("made shard {number} from shard {of_parent} at {}", parent.position);
        Ok(true)
    }

    /// Two that copy at once do no harm.
    async fn is_left_to_peer(&self) -> bool {
        let cluster = &self.config.cluster;
        let replicas = cluster.with_role(Role::Pageserver).filter(|it| it.shard == self.number);
        for earlier in replicas.take_while(|it| it.name != self.config.name) {
            let status = node::admin::status_of(cluster, earlier, POLL_INTERVAL).await;
            if status.is_ok_and(|it| it.problem.is_none()) {
                return true;
            }
        }
        false
    }

    /// Gives one of the parent's layers that could not be copied. Tables' images are in the lake, for both.
    async fn copy(
        &mut self,
        parents: &Bucket,
        parent: &Manifest,
        child: &Manifest,
    ) -> Option<Published> {
        let bucket = self.bucket;
        let wanted = HashSet::<_>::from_iter(child.layers.iter().map(|it| it.layer.id));
        let files = parent.layers.iter().filter(|it| it.layer.table_part().is_none());
        let copies = files.filter(|it| wanted.contains(&it.layer.id)).map(|original| {
            let copy = Published { generation: child.generation, ..original.clone() };
            (original.clone(), bucket.layer_path(&copy))
        });
        let copies = Vec::from_iter(copies.filter(|(_, path)| !self.checked.contains(path)));
        let (mut left, mut lost) = (copies.len(), None);
        self.health.update(|status| status.objects_to_copy = Some(left));

        let bytes_max = Shares::of(&self.config.cluster).transfers;
        let room = &Semaphore::new(bytes_max as usize);
        let copy = |(original, path): (Published, Path)| async move {
            if bucket.copy(&parents.layer_path(&original), &path).await {
                // The parent will delete its own, so the store's word is not enough.
                let _room =
                    room.acquire_many(original.layer.bytes.min(bytes_max.into()) as u32).await;
                for _ in 0..READ_ATTEMPTS {
                    let (object, layer) = (bucket.get(&path).await, original.layer.clone());
                    let check = move || object.is_some_and(|it| repair::is_object_of(&layer, &it));
                    if tokio::task::spawn_blocking(check).await.unwrap_or(false) {
                        return Ok(path);
                    }
                }
            }
            Err(original)
        };
        let mut outcomes = futures::stream::iter(copies).map(copy).buffer_unordered(COPIES_MAX);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(path) => drop(self.checked.insert(path)),
                Err(original) => lost = Some(original),
            }
            left -= 1;
            self.health.update(|status| status.objects_to_copy = Some(left));
        }
        lost
    }
}
