//! Looks for losses that no read has met, and mends all that are known.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use futures::StreamExt;
use object_store::path::Path;
use tokio::time::{sleep, timeout};

use super::{CHECKS_MAX, aside, confirm, log, paths, remake, unconfirmed, upload};
use crate::layer::{Layer, LayerId, LayerKind};
use crate::manifest::Published;
use crate::shard::Shard;
use crate::{cache, imaging};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// For another replica to hear of a loss and put the object back, and for this one to see that.
const POLLS_TO_MEND: usize = 3;

const STAND_INS_WAIT_MAX: Duration = Duration::from_secs(120);

/// Each may have the pages of a layer in memory.
const MENDED_AT_ONCE: usize = 8;

/// A listing takes one request for so many objects, and is followed by this pause for each request.
const LISTED_PER_REQUEST: usize = 1000;
const LISTING_PAUSE: Duration = Duration::from_secs(10);

/// The safekeepers may not answer for log that is old.
const LOG_WAIT_MAX: Duration = Duration::from_secs(120);

/// Every replica mends, since any may have the last copy. Only the uploader searches.
pub async fn run(shard: &Arc<Shard>, is_uploader: impl Fn() -> bool) {
    let is_uploader = &is_uploader;
    tokio::join!(
        keep_mending(shard),
        aside::run(shard),
        keep_listing(is_uploader, || list_layers(shard)),
        keep_listing(is_uploader, || list_images(shard)),
        keep_listing(is_uploader, || list_log(shard)),
        scrub(shard, is_uploader),
    );
}

/// Does at once what the listings and the scrub would do by themselves.
pub async fn look_for_losses(shard: &Arc<Shard>) {
    let layers = shard.layers().catalog.manifest.layers.clone();
    tokio::join!(mend_all(shard, layers.clone()), shard.bucket.put_back_lists(), list_log(shard));
    // Pages do without some of a data file, and analysts do not. The lake remembers what is lost.
    let read = |it: Published| async move {
        if let Some(file) = it.layer.table_part().and_then(|part| part.data_file.as_ref()) {
            let _room = cache::room_to_check(shard, &it.layer).await;
            drop(shard.lake.fetch_uncached(&file.contents).await);
        }
    };
    futures::stream::iter(layers).for_each_concurrent(CHECKS_MAX, read).await
}

/// A loss that the newest pages depend on, and that nobody is about to mend.
pub async fn vital_loss(shard: &Arc<Shard>) -> Option<String> {
    let find = |shard: &Shard| {
        let view = shard.view();
        let (current, losses) =
            (view.layers.current(&view.lifetimes), shard.health.losses.own.lock());
        // A snapshot that was made again with other bytes cannot be put back, and can be made once more.
        let is_spare =
            |it: &Layer| it.kind == LayerKind::Snapshot && it.span.end > view.layers.oldest();
        let vital =
            losses.iter().find(|(id, it)| current.contains(id) && !is_spare(&it.published.layer));
        vital.map(|(_, loss)| loss.fault.problem.clone())
    };
    let stood_in = async {
        while !makeshifts(shard, Duration::ZERO).is_empty() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let _ = timeout(STAND_INS_WAIT_MAX, stood_in).await;
    for _ in 0..POLLS_TO_MEND {
        shard.blocking(find).await?;
        sleep(POLL_INTERVAL).await;
    }
    shard.blocking(find).await
}

/// Waits for lost layers that have makeshifts here, and that no other replica has put back.
pub async fn until_makeshifts(shard: &Shard) -> Vec<Published> {
    loop {
        sleep(POLL_INTERVAL).await;
        let lost = makeshifts(shard, POLL_INTERVAL * POLLS_TO_MEND as u32);
        if !lost.is_empty() {
            return lost;
        }
    }
}

fn makeshifts(shard: &Shard, age: Duration) -> Vec<Published> {
    let (layers, losses) = (shard.layers(), shard.health.losses.own.lock());
    let lost = losses.values().filter(|it| it.found.elapsed() >= age).map(|it| &it.published);
    let has_one =
        |it: &&Published| layers.contains(it.layer.id) && shard.disk.has_makeshift(&it.layer);
    lost.filter(has_one).cloned().collect()
}

async fn keep_listing<F: Future<Output = usize>>(
    is_uploader: impl Fn() -> bool,
    list: impl Fn() -> F,
) {
    let mut listed: usize = 0;
    loop {
        sleep(LISTING_PAUSE * listed.div_ceil(LISTED_PER_REQUEST).max(1) as u32).await;
        listed = if is_uploader() { list().await } else { 0 };
    }
}

async fn list_layers(shard: &Arc<Shard>) -> usize {
    let directory = format!("pages/{}", shard.number);
    let (listed, ()) = tokio::join!(list(shard, &directory), shard.bucket.put_back_lists());
    listed.len()
}

async fn list_images(shard: &Arc<Shard>) -> usize {
    // Taken before the listing, as the manifest is. The first shard's uploader runs the publisher.
    let served =
        async { shard.lake.served_metadata(&*shard.lake.cut_at_or_before(Lsn::MAX).await?).await };
    let served = if shard.number == 0 { served.await.ok() } else { None };
    let listed = list(shard, lake::DIRECTORY).await;
    let count = listed.len();
    if let Some(served) = served {
        let is_lost = move |key: &str| !listed.contains(&Path::from(key));
        shard.blocking(move |shard| shard.lake.note_lost_metadata(served, is_lost)).await;
    }
    count
}

async fn list_log(shard: &Arc<Shard>) -> usize {
    let listed = timeout(LOG_WAIT_MAX, log::look_for_gaps(shard)).await;
    let listed = listed.unwrap_or_else(|elapsed| Err(elapsed.into()));
    listed.inspect_err(|it| tracing::warn!("cannot check the archived log: {it:#}")).unwrap_or(0)
}

/// Mends the layers that should have an object in the directory, and have none. Gives the listing.
async fn list(shard: &Arc<Shard>, directory: &str) -> HashSet<Path> {
    // Taken before the listing, so that all of its objects had been written by then.
    let manifest = shard.layers().catalog.manifest.clone();
    let listed: HashSet<_> = shard.bucket.list(directory).await.into_iter().collect();
    let directory = Path::from(directory);
    let find = move |shard: &Shard| {
        let is_absent = |path: &Path| path.prefix_matches(&directory) && !listed.contains(path);
        let suspects =
            manifest.layers.iter().filter(|it| paths(&shard.bucket, it).iter().any(is_absent));
        (suspects.cloned().collect(), listed)
    };
    let (suspects, listed) = shard.blocking(find).await;
    mend_all(shard, suspects).await;
    listed
}

/// A listing does not show damage. This reads one layer in each interval between cuts, and leaves
/// the images of tables to [`imaging::losses::scrub`].
async fn scrub(shard: &Arc<Shard>, is_uploader: impl Fn() -> bool) {
    // Ids are random, so every life of a replica begins somewhere else.
    let mut last = LayerId::generate();
    loop {
        sleep(shard.config.cluster.pageserver.cut_interval).await;
        let manifest = shard.layers().catalog.manifest.clone();
        let files = manifest.layers.iter().filter(|it| it.layer.table_part().is_none());
        let next = files.min_by_key(|it| (it.layer.id <= last, it.layer.id));
        if let Some(next) = next.filter(|_| is_uploader()) {
            last = next.layer.id;
            confirm(shard, next).await;
        }
    }
}

async fn keep_mending(shard: &Arc<Shard>) {
    let (losses, mut heard) = (&shard.health.losses, HashSet::new());
    loop {
        sleep(POLL_INTERVAL).await;
        let mut news = imaging::losses::reported(shard).await;
        // A node goes on naming an object of the lake when it is no longer lost, or needed.
        let old = std::mem::replace(&mut heard, news.clone());
        news.retain(|key| !(key.starts_with(lake::DIRECTORY) && old.contains(key)));
        let mut suspects = losses.take_due();
        if suspects.is_empty() && news.is_empty() {
            continue;
        }
        let find = move |shard: &Shard| {
            let (view, losses) = (shard.view(), &shard.health.losses);
            let current = view.layers.current(&view.lifetimes);
            for (id, loss) in losses.own.lock().iter_mut() {
                loss.is_replaced = loss.published.layer.table_part().is_some()
                    && view.layers.contains(*id)
                    && !current.contains(id);
            }
            let is_news = |it: &&Published| {
                paths(&shard.bucket, it).iter().any(|path| news.contains(path.as_ref()))
                    && !losses.contains(it.layer.id)
            };
            Vec::from_iter(view.layers.catalog.manifest.layers.iter().filter(is_news).cloned())
        };
        suspects.extend(shard.blocking(find).await);
        mend_all(shard, suspects).await;
    }
}

async fn mend_all(shard: &Arc<Shard>, suspects: Vec<Published>) {
    let mut lost = unconfirmed(shard, suspects).await;
    lost.retain(|it| shard.health.losses.contains(it.layer.id));
    let mend = |published: Published| async move {
        if let Err(error) = mend(shard, &published).await {
            tracing::warn!("cannot put {} back: {error:#}", published.layer.file_name());
        }
    };
    futures::stream::iter(lost).for_each_concurrent(MENDED_AT_ONCE, mend).await
}

/// A table's image cannot have its name again. With its pages here, the stripe is imaged anew.
/// Nor can a makeshift, for which the uploader publishes a stand-in.
async fn mend(shard: &Arc<Shard>, published: &Published) -> Result<()> {
    let layer = &published.layer;
    let is_here = shard.disk.has(layer) || remake(shard, layer).await?;
    if !is_here || layer.table_part().is_some() || shard.disk.has_makeshift(layer) {
        return Ok(());
    }
    {
        let _room = cache::room_to_check(shard, layer).await;
        upload(shard, published).await?;
    }
    if confirm(shard, published).await {
        tracing::info!("{} is in the bucket again", shard.bucket.layer_path(published));
    }
    Ok(())
}
