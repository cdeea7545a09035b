//! A pageserver: one replica of one shard. It follows the committed log, serves any page at any
//! retained position, and puts its layers and the log in the bucket.
//!
//! The README beside this crate has the map, and argues why the answers are right.

pub mod archive;
mod cache;
mod capacity;
mod catalog_files;
mod chores;
mod disk;
mod eviction;
mod excerpt;
mod feed;
#[doc(hidden)]
pub mod fuzz;
mod genesis;
mod health;
mod hindsight;
mod imaging;
mod ingest;
mod layer;
mod layer_map;
mod layout;
mod ledger;
mod manifest;
mod memory;
mod memtable;
mod merging;
mod metrics;
mod open_layers;
mod outlining;
mod peers;
mod read;
mod read_ahead;
mod reclaim;
mod relations;
mod remote;
mod repair;
mod replica;
pub mod restore;
mod retention;
mod safe;
mod sealed;
mod service;
mod shard;
mod slices;
mod split;
mod superseded;
mod transcoder;
mod unmarked;
pub mod usage;
mod witness;
mod workers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use node::NodeConfig;
use pageclient::protocol::{EARLIER_PROTOCOLS, PROTOCOL};

use health::{Concern, Health};
use remote::Bucket;
pub use repair::{BucketLoss, Headway, lost_object};
use replica::{Serving, Source};
pub use {read::Reader, replica::Replica, workers::jobs};

/// Between two rebuilds, should the first not have helped.
const REBUILD_PAUSE: Duration = Duration::from_millis(500);

pub async fn run(mut config: NodeConfig) -> Result<()> {
    capacity::find_bound(&mut config)?;
    let me = config.me()?;
    memory::Shares::of(&config.cluster).enforce()?;
    chores::keep_a_thread();
    // A replica that has never published reports these too, as zeros.
    std::sync::LazyLock::force(&lake::metrics::METRICS);
    let health = Arc::new(Health::new());
    let bucket = Bucket::open(&config.cluster.store, me.shard, health.clone())?;
    // Listening first keeps a second process for this node away from its directory.
    let listener = node::config::listen(&me.address).await?;
    let reported = health.clone();
    let routes =
        witness::start(config.cluster.clone(), config.me()?.shard, bucket.clone(), health.clone());
    let routes = routes.merge(peers::routes(config.dir.clone()));
    let routes = routes.merge(restore::replica_dir::routes(&config, me.shard));
    node::admin::serve_with(&config, move || reported.status(), routes).await?;

    let serving = Serving::default();
    let (served, cluster) = (serving.subscribe(), Arc::new(config.cluster.clone()));
    let converse = move |sender: wire::Sender, receiver| match sender.protocol() {
        ::feed::protocol::PROTOCOL => {
            feed::converse(served.clone(), sender, receiver).left_future()
        }
        _ => service::converse(cluster.clone(), served.clone(), sender, receiver).right_future(),
    };
    let protocols = [PROTOCOL, ::feed::protocol::PROTOCOL];
    let credentials = config.cluster.credentials_at(me);
    tokio::spawn(wire::serve_any(listener, credentials, protocols, &EARLIER_PROTOCOLS, converse));

    let mut source = Source::Disk;
    loop {
        match replica::live(&config, &bucket, &health, &serving, source).await {
            Ok(next) => source = next,
            // Its files are as a kill would have left them, and the limit may be lifted.
            Err(error) if is_past_file_size_limit(&error) => {
                health.report(
                    Concern::Rebuild,
                    format!("{error:#}; lift the limit on the size of files"),
                );
            }
            Err(error) if eviction::is_for_want_of_space(&error) => {
                health.report(Concern::Rebuild, format!("its disk is full: {error:#}"));
                eviction::empty_caches(&config, 0);
            }
            Err(error) => return Err(error),
        }
        tokio::time::sleep(REBUILD_PAUSE).await;
    }
}

fn is_past_file_size_limit(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(io::Error::kind));
    kinds.any(|kind| kind == io::ErrorKind::FileTooLarge)
}

#[cfg(test)]
mod model_test;
