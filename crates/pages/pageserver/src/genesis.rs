//! A shard's first layers, from the database as it was created.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use node::ClusterConfig;
use pageclient::{PAGE_BYTES, Stripe};
use pgformat::genesis::Genesis;

use crate::disk::Disk;
use crate::layer::{Layer, LayerKind, Span};
use crate::ledger::Ledger;
use crate::relations::{RelationChange, Relations};

pub fn check_owner(genesis: &Genesis, cluster: &ClusterConfig) -> Result<()> {
    ensure!(
        genesis.cluster_id() == cluster.id,
        "the bucket belongs to cluster {}, not {}; check the configuration",
        genesis.cluster_id(),
        cluster.id
    );
    Ok(())
}

pub fn write_layers(
    encoded: &[u8],
    cluster: &ClusterConfig,
    holds: impl Fn(Stripe) -> bool,
    disk: &Disk,
) -> Result<Vec<Arc<Layer>>> {
    let genesis = Genesis::decode(encoded)?;
    check_owner(&genesis, cluster)?;
    let log_end = genesis.log_end();
    let span = Span { start: log_end.end, end: log_end.end, ended_by: SystemTime::now() };

    let mut forks: Vec<_> = genesis.relations().collect();
    forks.sort_by_key(|(fork, _)| *fork);
    let mut relations = Relations::default();
    let mut images = disk.create_layer()?;
    for (fork, contents) in forks {
        let blocks = (contents.len() / PAGE_BYTES).try_into()?;
        relations.apply(&RelationChange::Extend { fork, blocks }, span.end);
        for (block, bytes) in (0..).zip(contents.as_chunks::<PAGE_BYTES>().0) {
            let page = fork.page(block);
            if holds(Stripe::of(page)) {
                images.add_images(page, span.end, std::slice::from_ref(bytes))?;
            }
        }
    }
    let state = genesis.state();
    let created = Duration::from_secs(state.created_unix_seconds());
    let last_commit = (SystemTime::UNIX_EPOCH + created).into();
    let tail = Some(Default::default());
    let (landmarks, setbacks, marking, unmarked_until) = Default::default();
    let ledger = Ledger {
        log_end,
        last_commit,
        state,
        relations,
        tail,
        landmarks,
        setbacks,
        marking,
        unmarked_until,
        is_contested: false,
    };
    Ok(vec![Arc::new(images.finish(LayerKind::Images, span)?), ledger.write_snapshot(disk, span)?])
}
