//! Finds the garbage among what all shards share: the lake, and the archived log.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use base::Lsn;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use lake::Inventory;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, Survey, Transcoder};
use crate::manifest::{Generation, Manifest};
use crate::remote::{Deposed, Swept, own_manifest, sweep};
use crate::retention::Place;
use crate::{archive, restore};

/// Each attempt lists the whole log.
const LOG_RETRY_PAUSE: Duration = Duration::from_secs(5);

/// What an inventory misses, such as a deposed publisher's last upload, waits this long.
const INVENTORY_AGE_MAX: Duration = Duration::from_secs(24 * 3600);

/// So many are as quickly listed whole.
const SMALL_LAKE_OBJECTS: usize = 4000;

/// With the time of the whole listing that it began with. Empty, it has the next sweep list all.
type Remembered = Mutex<Option<(Inventory, Instant)>>;

impl Transcoder {
    pub(super) async fn keep_sweeping(&self, ours: Generation) {
        let oldest = || least_oldest(&self.survey.borrow().manifests);
        loop {
            let remembered = Remembered::default();
            let find = || self.garbage_since(ours, &remembered);
            let Err(error) = sweep::run(&self.shard, ours, find, oldest).await;
            tracing::warn!("cannot sweep the lake and the log: {error:#}");
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn garbage(&self, ours: Generation) -> Result<Vec<Path>> {
        self.garbage_since(ours, &Remembered::default()).await
    }

    async fn garbage_since(&self, ours: Generation, remembered: &Remembered) -> Result<Vec<Path>> {
        if self.shard.number != 0 {
            return Ok(Vec::new());
        }
        // Another bucket's manifests and cuts would show other objects to be garbage.
        let own = own_manifest(&self.shard).await?;
        let others = 1..own.shards;
        let swept = join_all(others.map(|it| Swept::list(&self.shard.bucket, it))).await;
        let survey = self.survey().await?;
        // A shard that is being made names what its parent named at some time since the split was planned.
        let is_same = own_manifest(&self.shard).await?.split == own.split;
        if own.planned().is_some() || !is_same || survey.manifests.len() != swept.len() + 1 {
            return Ok(Vec::new());
        }
        // One that was put back does not name all that its shard's last one needs.
        swept.iter().zip(&survey.manifests[1..]).try_for_each(|(swept, it)| swept.check(it))?;
        let oldest = least_oldest(&survey.manifests);
        let in_log = self.shard.health.persevere(LOG_RETRY_PAUSE, || self.in_log(oldest));
        let in_lake = self.in_lake(ours, &survey, oldest, remembered);
        let (lake, log) = tokio::try_join!(in_lake, in_log.map(Ok))?;
        // Now, since by the time of the deletion the bucket may have earlier ones.
        let relied_on = (1..).zip(&survey.manifests[1..]).filter(|_| !lake.is_empty());
        let note = |(number, manifest): (_, &Arc<_>)| {
            let manifest = Arc::clone(manifest);
            async move { Swept::note(&self.shard, number, &manifest).await }
        };
        let needless = try_join_all(relied_on.map(note)).await?.concat();
        Ok([lake, log, needless].concat())
    }

    /// No later manifest names an object that these do not, unless a cut from `oldest` on has it or
    /// it is an image from `oldest` on.
    async fn in_lake(
        &self,
        ours: Generation,
        Survey { manifests, offer }: &Survey,
        oldest: Lsn,
        remembered: &Remembered,
    ) -> Result<Vec<Path>> {
        // The cut under way may have images from older manifests. The cuts after it will not.
        let (mut in_use, mut tenure) = (self.offer_in_use.subscribe(), self.tenure.clone());
        tokio::select! {
            _ = in_use.wait_for(|serial| *serial >= Some(offer.serial)) => {}
            _ = tenure.wait_for(|it| it.as_ref().is_none_or(|it| it.generation != ours)) => bail!(Deposed),
        }
        let known = remembered.lock().take().filter(|it| it.1.elapsed() < INVENTORY_AGE_MAX);
        let list = async {
            if known.is_none() { self.shard.bucket.list(lake::DIRECTORY).await } else { Vec::new() }
        };
        let (kept, objects) = tokio::join!(self.shard.lake.keep_from(oldest, ours.0), list);
        let Some(kept) = kept? else { return Ok(Vec::new()) };
        self.order(|orders| orders.expired = oldest);
        let layers = manifests.iter().flat_map(|manifest| &manifest.layers);
        let under_pages: HashSet<&str> = layers.flat_map(|it| it.layer.lake_keys()).collect();
        let is_needed =
            |path: &Path| kept.includes(path.as_ref()) || under_pages.contains(path.as_ref());
        let is_large = known.is_some() || objects.len() > SMALL_LAKE_OBJECTS;
        let (mut inventory, since) = match known {
            Some((mut inventory, since)) => {
                inventory.extend(self.shard.bucket.store(), &kept).await?;
                (inventory, since)
            }
            None => (Inventory::of(objects, &kept), Instant::now()),
        };
        let garbage = inventory.take_garbage(is_needed);
        *remembered.lock() = is_large.then_some((inventory, since));
        Ok(garbage)
    }

    async fn in_log(&self, oldest: Lsn) -> Result<Vec<Path>> {
        let runs = archive::list(self.shard.bucket.store()).await?.into_iter();
        // The genesis's log may be a run of its own. Stock tools need it, as the first segment's beginning.
        let is_first =
            |run: &archive::Run| run.range == (pgformat::wal::segment_start(oldest)..oldest);
        let epoch = self.shard.config.cluster.epoch;
        let free = self.shard.log_holds.free_before(Place::Bucket, oldest, epoch);
        let is_garbage =
            |run: &archive::Run| run.range.is_empty() || run.range.end <= free && !is_first(run);
        let mut garbage = Vec::from_iter(runs.filter(is_garbage).map(|run| run.path));
        if !garbage.is_empty() {
            garbage.extend(restore::note_expiry(&self.shard, oldest).await?);
        }
        Ok(garbage)
    }
}

fn least_oldest(manifests: &[Arc<Manifest>]) -> Lsn {
    manifests.iter().map(|manifest| manifest.oldest()).min().unwrap_or(Lsn::ZERO)
}
