//! The publisher's process: takes its orders, and ends as soon as its pageserver does.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use lake::metrics::METRICS;
use lake::{CacheLimits, Lake};
use node::NodeConfig;
use prometheus::IntGauge;
use tokio::sync::watch;

use crate::cuts::{Cuts, Surroundings};
use crate::messages::{Link, Offer, Orders, Report, Start};
use crate::ties::Inbox;
use crate::{Hold, Shares, blame};

/// The threads that write tables. They change nothing that others share, so a panic on one need cost
/// no more than its table's place in a cut.
pub const THREAD: &str = "tables";

/// Beyond those of large tables, so that small ones always find one.
const SPARE_THREADS: usize = 4;

const CHECK_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// Standard input is the socket to the pageserver.
pub async fn run() -> Result<()> {
    let mut link = Link::new(std::io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let Start { config, layout, generation, suspects, retries } = link.receive().await?;
    let config = NodeConfig::parse(&config)?;
    config.cluster.hear_of_layout(layout);
    let shares = Shares::of(&config.cluster);
    node::memory::limit(config.cluster.pageserver.publisher_bytes())?;
    blame::start(&config.dir);

    let (store, cache) =
        (node::bucket::open(&config.cluster.store)?, config.dir.join(crate::CACHE));
    let lake = Lake::open(
        store,
        config.cluster.identity(),
        &cache,
        CacheLimits {
            disk_bytes: config.cluster.pageserver.publisher_cache_bytes(),
            memory_bytes: shares.buffer_bytes,
        },
    )?;
    let mut threads = tokio::runtime::Builder::new_multi_thread();
    // It is never shut down: the process ends with its work half done.
    let threads = Box::leak(Box::new(
        threads
            .worker_threads(shares.streams + SPARE_THREADS)
            .thread_name(THREAD)
            .enable_all()
            .build()?,
    ));

    let (orders, offer, report) =
        (watch::Sender::default(), watch::Sender::default(), watch::Sender::default());
    let inbox = watch::Sender::<Inbox>::default();
    let interval = config.cluster.pageserver.cut_interval.max(CHECK_INTERVAL_MIN);
    let mending = tokio::spawn(lake.clone().mend_cuts(interval));
    let held = IntGauge::new("held", "held")?;
    let surroundings = Surroundings {
        hold: Hold::new(&config.dir, &held),
        config: config.cluster,
        lake: lake.clone(),
        threads: threads.handle().clone(),
        orders: orders.subscribe(),
        offer: offer.subscribe(),
        report: report.clone(),
        retries,
        inbox: inbox.clone(),
    };
    tokio::spawn(prepare_offers(lake.clone(), orders.subscribe(), offer));
    let publishing = tokio::spawn(Cuts::publish_until_deposed(surroundings, generation, suspects));

    while let Ok(mut new) = link.receive::<Orders>().await {
        if mending.is_finished() {
            // The next publisher has no such cut in memory, and so writes every table anew.
            return Err(mending.await?.into());
        }
        inbox.send_modify(|inbox| inbox.add(std::mem::take(&mut new.commits)));
        new.vouched.into_iter().for_each(|doubt| lake.vouch(doubt));
        orders.send_replace(new);
        let last = Report::clone(&report.borrow());
        let now = Report {
            problem: last.problem.or_else(lake::stuck_request),
            lost_objects: lake.lost(),
            doubt: lake.doubt(),
            is_held: held.get() > 0,
            is_deposed: publishing.is_finished(),
            counts: METRICS.counts(),
            ..last
        };
        if link.send(&now).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Fetches what a cut needs of the images beforehand, so that none waits for it.
async fn prepare_offers(
    lake: Arc<Lake>,
    mut orders: watch::Receiver<Orders>,
    prepared: watch::Sender<Arc<Offer>>,
) -> Result<()> {
    let mut last = 0;
    loop {
        let offer = orders.wait_for(|it| it.offer.serial != last).await?.offer.clone();
        let loaded = join_all(offer.images.iter().map(|image| image.load(&lake))).await;
        // One that is lost is imaged again by its shard. Any other is tried again by its table.
        let is_lost = |loaded: &Result<_>| loaded.as_ref().is_err_and(|it| it.is::<lake::Lost>());
        let images = offer.images.iter().zip(loaded).filter(|(_, loaded)| !is_lost(loaded));
        let images = images.map(|(image, _)| image.clone()).collect();
        last = offer.serial;
        prepared.send_replace(Offer { images, ..*offer }.into());
    }
}
