//! A spare pageserver waits until a shard has lacked a replica for long, and then becomes one.
//!
//! It decides alone, since a replica too many does no harm: any replica's pages are right, and the
//! manifest's conditional write chooses the uploader. Its directory remembers the shard. See journal/371.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use logclient::Directory;
use node::spares::{NO_SHARD, Spares};
use node::{Member, NodeConfig, Role, State, Status};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Of a longer time between two looks nothing is known: this node may have been the one away.
const STEP_MAX: Duration = Duration::from_secs(4);
/// A spare leaves this long to each that is better placed.
const HEAD_START: Duration = Duration::from_secs(8);

/// Gives the configuration of a replica. Any other pageserver's is one already.
pub async fn await_shard(mut config: NodeConfig) -> Result<NodeConfig> {
    if config.me()?.shard != NO_SHARD {
        return Ok(config);
    }
    let shard = match taken_earlier(&config) {
        Some(shard) => shard,
        None => stand_by(&config).await?,
    };
    config.dir = directory_for(&config, shard);
    std::fs::create_dir_all(&config.dir)
        .with_context(|| format!("cannot create {}", config.dir.display()))?;
    config
        .cluster
        .members
        .iter_mut()
        .filter(|it| it.name == config.name)
        .for_each(|it| it.shard = shard);
    Ok(config)
}

fn name_before_shard(config: &NodeConfig) -> String {
    format!("epoch-{}-shard-", config.cluster.epoch.0)
}

fn directory_for(config: &NodeConfig, shard: u32) -> PathBuf {
    config.dir.join(format!("{}{shard}", name_before_shard(config)))
}

fn taken_earlier(config: &NodeConfig) -> Option<u32> {
    let mut names = config.dir.read_dir().ok()?.flatten().map(|entry| entry.file_name());
    names.find_map(|name| name.to_str()?.strip_prefix(&name_before_shard(config))?.parse().ok())
}

async fn stand_by(config: &NodeConfig) -> Result<u32> {
    // On a runtime of its own, with which the port and its connections end.
    let ((stop, stopped), idle) = (oneshot::channel::<()>(), config.clone());
    let mut answering = spawn_blocking(move || {
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            node::admin::serve(&idle, || Status { state: State::Waiting, ..Status::default() })
                .await?;
            stopped.await.ok();
            anyhow::Ok(())
        })
    });
    let shard = tokio::select! {
        ended = &mut answering => return Err(ended?.err().context("the status has stopped")?),
        shard = until_needed(config) => shard,
    };
    drop(stop);
    answering.await??;
    tracing::warn!("shard {shard} has lacked a replica for too long, so this spare becomes one");
    Ok(shard)
}

/// A pageserver or another spare, as it last answered.
struct Seen {
    shard: u32,
    is_spare: bool,
    /// While a majority of the safekeepers answered.
    away: Duration,
}

async fn until_needed(config: &NodeConfig) -> u32 {
    let (cluster, safekeepers) = (&config.cluster, Directory::of(&config.cluster));
    let (mut seen, mut looked_at) = (BTreeMap::<String, Seen>::new(), Instant::now());
    loop {
        tokio::time::sleep(LOOK_INTERVAL).await;
        let (shards, nodes) = (cluster.shard_count(), cluster.nodes().in_service());
        let pageservers = nodes.without_spares().iter().chain(&nodes.spares().members);
        let others = pageservers.filter(|it| it.role == Role::Pageserver && it.name != config.name);
        let ask = async |it: &'_ Member| {
            (it.clone(), node::admin::shard_and_status_of(cluster, it, ANSWER_WITHIN).await.ok())
        };
        let answers = join_all(others.map(ask)).await;
        seen.retain(|name, _| answers.iter().any(|it| it.0.name == *name));
        let step = std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(STEP_MAX);
        let is_in_touch = safekeepers.census().is_confirmed();
        // After a split one name may be listed at two addresses, so those that answer come last.
        let (answered, silent): (Vec<_>, Vec<_>) =
            answers.into_iter().partition(|it| it.1.is_some());
        for (Member { name, shard, .. }, answer) in silent.into_iter().chain(answered) {
            let new = Seen { shard, is_spare: shard == NO_SHARD, away: Duration::ZERO };
            let it = seen.entry(name).or_insert(new);
            match answer {
                Some((shard, status)) => {
                    (it.shard, it.away) = (shard, Duration::ZERO);
                    status.in_service.into_iter().for_each(|shards| cluster.hear_of(shards));
                }
                None if is_in_touch => it.away += step,
                None => {}
            }
        }
        let is_needed = |shard: &u32| is_needed(config, nodes.spares(), &seen, *shard);
        if let Some(shard) = (0..shards).find(is_needed)
            && cluster.as_stray().is_none()
        {
            return shard;
        }
    }
}

fn is_needed(
    config: &NodeConfig,
    spares: &Spares,
    seen: &BTreeMap<String, Seen>,
    shard: u32,
) -> bool {
    let present = |shard, patience| {
        seen.iter().filter(move |(_, it)| it.shard == shard && it.away < patience)
    };
    let rank = |name: &str| {
        let near =
            present(shard, spares.replace_after).filter(|it| spares.share_a_zone(it.0, name));
        (near.count(), name.to_owned())
    };
    let better =
        present(NO_SHARD, spares.replace_after).filter(|it| rank(it.0) < rank(&config.name));
    let patience = spares.replace_after + HEAD_START * better.count() as u32;
    let wanted = seen.values().filter(|it| it.shard == shard && !it.is_spare).count();
    present(shard, patience).count() < wanted
}
