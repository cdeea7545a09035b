//! One life of a replica: from opening its layers until it must be built again from the bucket.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use futures::future::OptionFuture;
use lake::{CacheLimits, Lake};
use node::{NodeConfig, State};
use pageclient::Stripe;
use pageclient::protocol::Refusal;
use pgformat::DecodeError;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::disk::{Disk, Owner};
use crate::feed::Feed;
use crate::health::{Concern, Health};
use crate::imaging::Imager;
use crate::ingest::Ingest;
use crate::layer::LayerKind;
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Manifest, Published};
use crate::memory::Shares;
use crate::metrics::METRICS;
use crate::peers::Peers;
use crate::remote::{self, Bucket, Remote, Unreadable, lineage};
use crate::repair::aside::{self, Leftover};
use crate::restore::Restores;
use crate::shard::Shard;
use crate::transcoder::Transcoder;
use crate::{cache, capacity, chores, eviction, genesis, repair, split};

const TICK: Duration = Duration::from_millis(200);

/// A client that still wants its answer asks again, so requests that were given up do not pile up.
const POSITION_WAIT_MAX: Duration = Duration::from_secs(2);

/// Before a bucket of another history is read again, in case it has been exchanged.
const OTHER_HISTORY_PAUSE: Duration = Duration::from_secs(3);

/// A full disk takes no more layers.
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(30);

/// The parts that requests are answered with.
pub struct Replica {
    pub shard: Arc<Shard>,
    pub ingest: Arc<Ingest>,
    pub imager: Imager,
    pub remote: Remote,
    pub feed: Arc<Feed>,
    pub transcoder: Arc<Transcoder>,
}

impl Replica {
    /// Waits a while for the position to be applied.
    pub async fn reach(&self, position: Lsn) -> Result<(), Refusal> {
        let shard = &self.shard;
        tokio::time::timeout(POSITION_WAIT_MAX, shard.until_applied(position)).await.map_err(|_| {
            let behind = || format!("it has applied {}, not yet {position}", shard.applied());
            Refusal::Unavailable(shard.health.status().problem.unwrap_or_else(behind))
        })
    }
}

/// Holds the replica while it may answer.
pub type Serving = watch::Sender<Option<Arc<Replica>>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// The local catalog, if there is one. The bucket is then not waited for.
    Disk,
    /// Unless it has lost a layer which the local catalog may stand in for.
    Bucket,
    /// That was tried, and led nowhere.
    BucketAlone,
}

/// Returns when the replica must be rebuilt, once all of its work has ended, and says from what.
pub async fn live(
    config: &NodeConfig,
    bucket: &Bucket,
    health: &Arc<Health>,
    serving: &Serving,
    mut source: Source,
) -> Result<Source> {
    METRICS.generation.set(0);
    health.update(|status| {
        (status.state, status.consumed, status.term) = (State::CatchingUp, None, None)
    });
    let number = config.me()?.shard;
    let owner = Owner { cluster: config.cluster.id, shard: number, shards: config.cluster.shards };
    let shares = Shares::of(&config.cluster);
    let cache_bytes = shares.cache;
    // They may be from a time when the bound was higher.
    eviction::empty_caches(config, 100);
    let disk = Disk::open(&config.dir, owner, cache_bytes)?.with_outlines(shares.outlines);
    let mut catalog = disk.catalog.load()?;
    // Layers from before a restore may hold changes that the cluster has given up.
    let is_current = |it: &Catalog| it.manifest.epoch == config.cluster.epoch;
    if source == Source::Disk && !catalog.as_ref().is_some_and(is_current) {
        source = Source::Bucket;
    }
    if catalog.is_none() {
        catalog = disk.catalog.load_spare()?;
    }
    if let Some(catalog) = catalog.as_ref().filter(|it| is_current(it)) {
        catalog.manifest.origin.check_owner("this node's directory", config.cluster.owner())?;
    }
    let store = node::bucket::open(&config.cluster.store)?;
    let disk_bytes = config.cluster.pageserver.lake_cache_bytes();
    let limits = CacheLimits { disk_bytes, memory_bytes: cache_bytes };
    let lake = Lake::open(
        store,
        config.cluster.identity(),
        &config.dir.join(eviction::LAKE_CACHE),
        limits,
    )?;
    health.watch(&lake);
    let (catalog, source, lost) = match catalog {
        Some(catalog) if source == Source::Disk => (catalog, Source::Disk, Vec::new()),
        old => match rebuilt_catalog(config, bucket, &lake, &disk, health, old, source).await {
            Err(error) if error.is::<Unreadable>() || error.is::<DecodeError>() => {
                health.report(Concern::Rebuild, format!("{error:#}"));
                return Ok(Source::Bucket);
            }
            rebuilt => rebuilt?,
        },
    };
    let layers = LayerMap::new(catalog);
    disk.take_stock(&layers).context("cannot list the local layers")?;
    // Without it, a last copy is only put back less often. So a full disk need not stop the start.
    if let Err(error) = disk.catalog.note_epoch(layers.catalog.manifest.epoch) {
        tracing::warn!("cannot note the directory's epoch: {error}");
    }
    let is_whole = layers.catalog.own.iter().all(|layer| disk.has(layer));
    let (bucket, health) = (bucket.clone(), health.clone());
    let shard = Arc::new(Shard::new(config.clone(), number, disk, bucket, lake, health, layers));
    if !is_whole {
        shard.rebuild("a layer that is not in the bucket yet is missing");
    }

    // The threads must end even if this future is dropped.
    let close = shard.closing.clone().drop_guard();
    let outcome = shard.closing.run_until_cancelled(work(&shard, serving, source, lost)).await;
    serving.send_replace(None);
    drop(close);
    shard.work.close();
    shard.work.wait().await;
    outcome.unwrap_or(Ok(Source::Bucket))
}

/// The bucket's catalog, unless that names lost layers which the old one may stand in for. Then it is
/// the old one, with those layers.
async fn rebuilt_catalog(
    config: &NodeConfig,
    bucket: &Bucket,
    lake: &Lake,
    disk: &Disk,
    health: &Health,
    old: Option<Catalog>,
    source: Source,
) -> Result<(Catalog, Source, Vec<Published>)> {
    let shard = config.me()?.shard;
    split::await_turn(config, bucket, health).await?;
    let genesis_path = node::bucket::GENESIS.into();
    let (stored, genesis) = tokio::join!(bucket.manifest(shard), bucket.get(&genesis_path));
    let manifest = stored?.manifest;
    remote::check_fit(&manifest, &config.cluster)?;
    if let Some(old) = old.as_ref().filter(|it| it.manifest.epoch == manifest.epoch)
        && manifest.position < old.manifest.position
        && !disk.catalog.is_unchecked()
        && !lineage::is_log_kept_from(config, manifest.position).await
    {
        let problem = "the bucket is an older copy, and this directory may have the last copy, so \
                       it is not rebuilt";
        health.report(Concern::LastCopy, problem.into());
        let mut old = old.clone();
        if !old.own.iter().all(|layer| disk.has_file(layer)) {
            old.own.clear();
        }
        return Ok((old, Source::Disk, Vec::new()));
    }
    let old = LayerMap::new(old.unwrap_or_default());
    let before = old.catalog.manifest.clone();
    let leftovers = Leftover::all(disk, &old, &manifest).context("cannot list the local layers")?;
    let lost = repair::lost_heirs(bucket, shard, lake, disk, &old, &leftovers, &manifest).await;
    let (lost, faults): (Vec<_>, Vec<_>) = lost.into_iter().unzip();
    if let Some(fault) = faults.first() {
        aside::keep(disk, &config.dir, &old, &leftovers, &manifest, &lost)
            .context("cannot set layers aside")?;
        if source != Source::BucketAlone
            && let Some(old) = to_go_on_from(config, bucket, disk, old, &manifest).await?
        {
            let problem = format!(
                "{}, and this directory may have the last copy, so it is not rebuilt",
                fault.problem
            );
            health.report(Concern::LastCopy, problem);
            // The bucket was not asked for these, and the old catalog may not name them.
            let fetched = manifest.layers.iter().filter(|it| disk.has_file(&it.layer));
            fetched.for_each(|it| disk.admit(&it.layer));
            return Ok((old, Source::Disk, lost));
        }
    }
    split::handover::keep(disk, &config.dir, &before, &manifest)
        .context("cannot keep the layers of stripes that have moved")?;
    health.clear(Concern::LastCopy);
    METRICS.rebuilds.inc();
    let mut own = Vec::new();
    if manifest.layers.is_empty() {
        let genesis = genesis.context("the bucket holds no database; check the configuration")?;
        let holds = |stripe: Stripe| stripe.shard(manifest.shards_in(&config.cluster)) == shard;
        own = genesis::write_layers(&genesis, &config.cluster, holds, disk)?;
    }
    let catalog = Catalog { manifest, own };
    let saved = disk.catalog.set_unchecked(true).and_then(|()| disk.catalog.save(&catalog));
    saved.context("cannot write the catalog")?;
    Ok((catalog, Source::Bucket, Vec::new()))
}

/// As much of an old catalog as is whole, and on the way to the bucket's manifest.
async fn to_go_on_from(
    config: &NodeConfig,
    bucket: &Bucket,
    disk: &Disk,
    old: LayerMap,
    newest: &Manifest,
) -> Result<Option<Catalog>> {
    let Catalog { mut manifest, mut own } = old.catalog;
    if manifest.epoch != newest.epoch {
        let restores = Restores::read(bucket.store()).await.map_err(|error| Unreadable {
            path: "epochs".into(),
            problem: format!("{error:#}"),
            vacancy: None,
        })?;
        if manifest.epoch > restores.epoch().min(newest.epoch)
            || manifest.position > restores.shared_with(manifest.epoch)
            || manifest.check_cluster(&config.cluster).is_err()
            || restores.epoch() != newest.epoch
        {
            return Ok(None);
        }
        // Only what was published is known to be of the history that was restored.
        own.clear();
        Arc::make_mut(&mut manifest).epoch = newest.epoch;
    }
    if !own.iter().all(|layer| disk.has_file(layer)) {
        own.clear();
    }
    // There is no going on without the first layers, nor from beyond a manifest that was put back.
    let has_layers = !manifest.layers.is_empty() || !own.is_empty();
    let is_behind = manifest.position <= newest.position && manifest.revision <= newest.revision;
    Ok((has_layers && is_behind).then_some(Catalog { manifest, own }))
}

async fn work(
    shard: &Arc<Shard>,
    serving: &Serving,
    source: Source,
    lost: Vec<Published>,
) -> Result<Source> {
    if source != Source::Disk {
        let this = shard.clone();
        shard.work.spawn(shard.closing.clone().run_until_cancelled_owned(async move {
            if Peers::of(&this).await.is_empty() {
                cache::warm_up(&this, cache::likely_in_use(&this), None, |_| {}).await;
            }
        }));
    }
    let ledger = match shard.read(|_, reader| reader.ledger(reader.view.applied)).await {
        Ok(ledger) => ledger,
        Err(why) => {
            shard.health.report(Concern::Rebuild, format!("cannot load the ledger: {why}"));
            return Ok(if lost.is_empty() { Source::Bucket } else { give_up(shard, &lost).await });
        }
    };
    shard.health.clear(Concern::Rebuild);
    tracing::info!("following the log from {}", ledger.position());
    let (ingest, ingest_failure) = Ingest::start(shard, ledger);
    let (ingest, feed) = (Arc::new(ingest), Arc::new(Feed::new(shard)));
    let imager = Imager::new(shard.clone(), ingest.clone(), feed.clone());
    let remote = Remote::new(shard.clone(), ingest.clone());
    let transcoder = Transcoder::new(shard.clone(), remote.tenure());
    let replica =
        Arc::new(Replica { shard: shard.clone(), ingest, imager, remote, feed, transcoder });

    let warm = CancellationToken::new();
    let cold = cache::cold_at_start(shard);
    let show = |left| shard.health.update(|it| it.layers_to_fetch = (left > 0).then_some(left));
    show(cold.len());
    let mut warm_up = pin!(async {
        let peers = OptionFuture::from((!cold.is_empty()).then(|| Peers::of(shard))).await;
        cache::warm_up(shard, cold, peers.as_ref(), show).await;
        warm.cancel();
        std::future::pending().await
    });
    // Nothing is served from another history's layers, added to them, or trimmed on their word.
    if shard.disk.catalog.is_unchecked() {
        let manifest = shard.layers().catalog.manifest.clone();
        // With no safekeeper there is no log to differ from, and the bucket's pages are all there is.
        let serve_while_alone = async {
            loop {
                let census = logclient::Census::take(&shard.config.cluster, Default::default());
                serving.send_replace(census.await.reports.is_empty().then(|| replica.clone()));
                tokio::time::sleep(TICK).await;
            }
        };
        let verdict = tokio::select! {
            () = serve_while_alone, if source == Source::Disk => return Ok(Source::Bucket),
            verdict = lineage::check_loaded(shard, &manifest) => verdict,
            () = &mut warm_up => return Ok(Source::Bucket),
        };
        serving.send_replace(None);
        match verdict {
            Ok(true) => {
                shard.disk.catalog.set_unchecked(false).context("cannot write the catalog")?
            }
            Ok(false) if !lost.is_empty() => {}
            Ok(false) => {
                shard.rebuild("the safekeepers have trimmed the log that follows the manifest");
                return Ok(Source::Bucket);
            }
            Err(_) => {
                shard.disk.catalog.remove().context("cannot remove the catalog")?;
                tokio::time::sleep(OTHER_HISTORY_PAUSE).await;
                return Ok(Source::Bucket);
            }
        }
    }
    split::announce(shard, &shard.layers().catalog.manifest);
    let serve = async {
        // Every read names the position that it needs, so old layers can answer at once. A replica
        // that has none would only keep its clients from the one that has, if there is one.
        match source {
            Source::Disk => drop(serving.send_replace(Some(replica.clone()))),
            Source::Bucket | Source::BucketAlone => tokio::select! {
                () = warm.cancelled() => {}
                () = until_alone(shard) => {}
            },
        }
        catch_up(shard).await;
        shard.health.update(|status| status.state = State::Up);
        serving.send_replace(Some(replica.clone()));
        tracing::info!("caught up at {}", shard.applied());
        loop {
            tokio::time::sleep(TICK).await;
            // Holders call only the shards that are in service.
            if shard.number < shard.config.cluster.shard_count() {
                shard.retention.tick(shard.applied());
            }
        }
    };
    let reach = shard.layers().position();
    let follow_log = async {
        // Should the archive not reach back to here, these files are what the next rebuild keeps.
        for Published { layer, .. } in lost.iter().filter(|it| it.layer.span.end <= shard.applied())
        {
            drop(repair::remake(shard, layer).await);
        }
        shard.stranded.run_until_cancelled(replica.ingest.follow_log(!lost.is_empty())).await;
        if !shard.stranded.is_cancelled() {
            return Source::Bucket;
        }
        let _ = tokio::time::timeout(FLUSH_WAIT_MAX, replica.ingest.flush(shard.applied())).await;
        // More layers are within its reach now, and the next rebuild finds those that are lost.
        if shard.layers().position() > reach {
            return Source::Bucket;
        }
        for published @ Published { layer, .. } in &lost {
            // Known to be lost, its file is not evicted, and is put back.
            if layer.kind != LayerKind::Changes && !repair::confirm(shard, published).await {
                let made = match layer.kind {
                    _ if layer.span.end <= shard.applied() => repair::remake(shard, layer).await,
                    LayerKind::Images => repair::remake_unchanged(shard, layer).await,
                    _ => Ok(false),
                };
                tracing::info!("making {} again: {made:?}", layer.file_name());
            }
        }
        give_up(shard, &lost).await
    };
    tokio::select! {
        failed = ingest_failure => failed?,
        next = follow_log => return Ok(next),
        () = replica.ingest.flush_by_age() => {}
        () = replica.ingest.watch_freezing() => {}
        () = chores::run(replica.imager.run(|| replica.remote.is_uploader())) => {}
        () = chores::run(replica.remote.run()) => {}
        () = replica.transcoder.run() => {}
        () = eviction::run(shard) => {}
        () = crate::outlining::run(shard) => {}
        () = crate::layout::follow(shard) => {}
        () = capacity::watch(shard) => {}
        () = split::run(&replica) => {}
        () = chores::run(split::handover::run(shard)) => {}
        () = chores::run(repair::run(shard, || replica.remote.is_uploader())) => {}
        () = warm_up => {}
        () = serve => {}
    }
    Ok(Source::Bucket)
}

/// Ends the attempt to go on from an old catalog. What that cannot mend has been set aside.
async fn give_up(shard: &Arc<Shard>, lost: &[Published]) -> Source {
    if let Err(error) = remote::leave_stand_ins(shard, lost).await {
        tracing::warn!("cannot stand in for the lost changes: {error:#}");
        return Source::Bucket;
    }
    tracing::warn!("rebuilding from the bucket, since the old catalog cannot catch up");
    Source::BucketAlone
}

async fn until_alone(shard: &Shard) {
    while remote::is_another_replica_up(shard).await {
        tokio::time::sleep(TICK).await;
    }
}

/// Waits until all that is committed now has been applied.
async fn catch_up(shard: &Shard) {
    let asked = async {
        loop {
            match logclient::committed_position(&shard.config.cluster).await {
                Ok(committed) => return committed,
                Err(_) => tokio::time::sleep(TICK).await,
            }
        }
    };
    // That takes a majority, but any one safekeeper that sends log says how much there is.
    let first = shard.applied();
    let told = async {
        shard.until_applied(first + 1).await;
        shard.health.status().commit.unwrap_or(Lsn::ZERO)
    };
    let committed = tokio::select! {
        committed = asked => committed,
        committed = told => committed,
    };
    shard.until_applied(committed).await;
}
