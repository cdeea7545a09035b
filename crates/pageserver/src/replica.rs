//! One life of a replica: from opening its layers until it must be built again from the bucket.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use lake::{CacheLimits, Lake};
use node::{NodeConfig, State};
use pageclient::protocol::Refusal;
use pgformat::DecodeError;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::disk::{Disk, Owner};
use crate::feed::Feed;
use crate::health::{Concern, Health};
use crate::imaging::Imager;
use crate::ingest::Ingest;
use crate::layer::Layer;
use crate::layer_map::{Catalog, LayerMap};
use crate::memory::Shares;
use crate::metrics::METRICS;
use crate::remote::{self, Bucket, Remote, Unreadable, lineage};
use crate::shard::Shard;
use crate::transcoder::Transcoder;
use crate::{cache, eviction, genesis, repair};

const TICK: Duration = Duration::from_millis(200);

/// A client that still wants its answer asks again, so requests that were given up do not pile up.
const POSITION_WAIT_MAX: Duration = Duration::from_secs(2);

/// Before a bucket of another history is read again, in case it has been exchanged.
const OTHER_HISTORY_PAUSE: Duration = Duration::from_secs(3);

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
    Bucket,
}

/// Returns when the replica must be rebuilt, once all of its work has ended.
pub async fn live(
    config: &NodeConfig,
    bucket: &Bucket,
    health: &Arc<Health>,
    serving: &Serving,
    source: Source,
) -> Result<()> {
    METRICS.generation.set(0);
    health.update(|status| {
        (status.state, status.consumed, status.term) = (State::CatchingUp, None, None)
    });
    let number = config.me()?.shard;
    let owner = Owner { cluster: config.cluster.id, shard: number, shards: config.cluster.shards };
    let cache_bytes = Shares::of(&config.cluster).cache;
    // They may be from a time when the bound was higher.
    eviction::empty_caches(config, 100);
    let disk = Disk::open(&config.dir, owner, cache_bytes)?;
    // Layers from before a restore may hold changes that the cluster has given up.
    let catalog = disk.load_catalog()?.filter(|it| it.manifest.epoch == config.cluster.epoch);
    if let Some(catalog) = &catalog {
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
        old => match rebuilt_catalog(config, bucket, &lake, &disk, health, old).await {
            Err(error) if error.is::<Unreadable>() || error.is::<DecodeError>() => {
                health.report(Concern::Rebuild, format!("{error:#}"));
                return Ok(());
            }
            rebuilt => rebuilt?,
        },
    };
    let layers = LayerMap::new(catalog);
    disk.take_stock(&layers).context("cannot list the local layers")?;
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
    outcome.unwrap_or(Ok(()))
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
) -> Result<(Catalog, Source, Vec<Arc<Layer>>)> {
    let shard = config.me()?.shard;
    let genesis_path = node::bucket::GENESIS.into();
    let (stored, genesis) = tokio::join!(bucket.manifest(shard), bucket.get(&genesis_path));
    let manifest = stored?.manifest;
    remote::check_fit(&manifest, &config.cluster)?;
    if let Some(mut old) = old {
        let (lost, faults): (Vec<_>, Vec<_>) =
            repair::lost_heirs(bucket, shard, lake, disk, &old, &manifest)
                .await
                .into_iter()
                .unzip();
        let is_older_copy = manifest.position < old.manifest.position
            && !disk.is_unchecked()
            && !lineage::is_log_kept_from(config, manifest.position).await;
        let fault = faults.first().map(|fault| &*fault.problem);
        if let Some(fault) = fault.or(is_older_copy.then_some("the bucket is an older copy")) {
            let problem =
                format!("{fault}, and this directory may have the last copy, so it is not rebuilt");
            health.report(Concern::LastCopy, problem);
            if !old.own.iter().all(|layer| disk.has_file(layer)) {
                old.own.clear();
            }
            return Ok((old, Source::Disk, lost));
        }
    }
    health.clear(Concern::LastCopy);
    METRICS.rebuilds.inc();
    let mut own = Vec::new();
    if manifest.layers.is_empty() {
        let genesis = genesis.context("the bucket holds no database; check the configuration")?;
        own = genesis::write_layers(&genesis, &config.cluster, shard, disk)?;
    }
    let catalog = Catalog { manifest, own };
    let saved = disk.set_unchecked(true).and_then(|()| disk.save_catalog(&catalog));
    saved.context("cannot write the catalog")?;
    Ok((catalog, Source::Bucket, Vec::new()))
}

async fn work(
    shard: &Arc<Shard>,
    serving: &Serving,
    source: Source,
    lost: Vec<Arc<Layer>>,
) -> Result<()> {
    let ledger = match shard.read(|_, reader| reader.ledger(reader.view.applied)).await {
        Ok(ledger) => ledger,
        Err(why) => {
            shard.health.report(Concern::Rebuild, format!("cannot load the ledger: {why}"));
            return Ok(());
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
    let mut warm_up = pin!(async {
        cache::warm_up(shard, cache::cold_layers(shard, &shard.layers())).await;
        warm.cancel();
        std::future::pending().await
    });
    // Nothing is served from another history's layers, added to them, or trimmed on their word.
    if shard.disk.is_unchecked() {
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
            () = serve_while_alone, if source == Source::Disk => return Ok(()),
            verdict = lineage::check_loaded(shard, &manifest) => verdict,
            () = &mut warm_up => return Ok(()),
        };
        serving.send_replace(None);
        match verdict {
            Ok(true) => shard.disk.set_unchecked(false).context("cannot write the catalog")?,
            Ok(false) if !lost.is_empty() => {}
            Ok(false) => {
                shard.rebuild("the safekeepers have trimmed the log that follows the manifest");
                return Ok(());
            }
            Err(_) => {
                shard.disk.remove_catalog().context("cannot remove the catalog")?;
                tokio::time::sleep(OTHER_HISTORY_PAUSE).await;
                return Ok(());
            }
        }
    }
    let serve = async {
        // Every read names the position that it needs, so old layers can answer at once. A replica
        // that has none would only keep its clients from the one that has, if there is one.
        match source {
            Source::Disk => drop(serving.send_replace(Some(replica.clone()))),
            Source::Bucket => tokio::select! {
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
            shard.retention.tick(shard.applied());
        }
    };
    let follow_log = async {
        // Should the archive not reach back to here, these files are what the next rebuild keeps.
        for layer in lost.iter().filter(|it| it.span.end <= shard.applied()) {
            drop(repair::remake(shard, layer).await);
        }
        replica.ingest.follow_log(!lost.is_empty()).await
    };
    tokio::select! {
        failed = ingest_failure => failed,
        () = follow_log => Ok(()),
        () = replica.ingest.flush_by_age() => Ok(()),
        () = replica.imager.run(|| replica.remote.is_uploader()) => Ok(()),
        () = replica.remote.run() => Ok(()),
        () = replica.transcoder.run() => Ok(()),
        () = eviction::run(shard) => Ok(()),
        () = repair::run(shard, || replica.remote.is_uploader()) => Ok(()),
        () = warm_up => Ok(()),
        () = serve => Ok(()),
    }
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
