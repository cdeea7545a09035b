//! Splits shards while they serve. The README beside this module has the argument.

mod birth;
pub mod handover;
mod rules;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::FutureExt;
use futures::future::{join_all, select_ok, try_join_all};
use node::{ClusterConfig, Member, Shards, State};
use pageclient::protocol::Refusal;
use pageclient::{Error, PageClient};
use tokio::time::{sleep, timeout};

pub use birth::await_turn;
pub use rules::{Split, as_json};

use crate::health::Concern;
use crate::manifest::Manifest;
use crate::remote::{all_manifests, manifest_of, not_the_uploader, status_of};
use crate::replica::Replica;
use crate::shard::Shard;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A new shard takes over only while it is no further behind than this, since reads will wait for it.
const LAG_MAX: Duration = Duration::from_millis(250);

/// What `read` gives of each shard that is in service: the first, and all that one of those counts.
pub async fn read_all<T, F: Future<Output = Result<T>>>(
    cluster: &ClusterConfig,
    read: impl Fn(u32) -> F,
    manifest: impl Fn(&T) -> &Manifest,
) -> Result<Vec<T>> {
    let mut expected = join_all((0..cluster.shard_count()).map(&read)).await.into_iter();
    let (mut all, mut count) = (Vec::new(), 1);
    while all.len() < count as usize {
        let Some(next) = expected.next().transpose()? else {
            expected = join_all((all.len() as u32..count).map(&read)).await.into_iter();
            continue;
        };
        count = count.max(manifest(&next).shards_in(cluster));
        all.push(next);
    }
    Ok(all)
}

/// For the shards that are being made. `in_service` are the others' manifests.
pub async fn log_needed_from(shard: &Shard, in_service: &[Arc<Manifest>]) -> Lsn {
    let Some(split) = in_service[0].planned() else { return Lsn::MAX };
    let children = children(shard, &in_service[0], split).await;
    let positions = children.iter().map(|it| it.as_ref().map_or(split.since, |it| it.position));
    positions.fold(Lsn::MAX, Lsn::min)
}

/// The manifest of each new shard, if it has one yet.
async fn children(shard: &Shard, first: &Manifest, split: &Split) -> Vec<Option<Arc<Manifest>>> {
    let read = async |number| {
        let manifest = shard.bucket.manifest_if_any(number).await.ok()?.manifest;
        manifest.is_planned_by(first).then_some(manifest)
    };
    join_all((split.from..split.into.count).map(read)).await
}

/// It writes the manifest even if nothing changes, so that no deposed uploader answers.
pub async fn plan(replica: &Replica, into: Shards) -> Result<(), Refusal> {
    let shard = &replica.shard;
    if shard.number != 0 || !replica.remote.is_uploader() {
        return Err(not_the_uploader());
    }
    let has_none = |number: &u32| into.pageservers.iter().all(|it| it.shard != *number);
    if let Some(number) = (0..into.count).find(has_none) {
        return Err(Error::Failed(format!("shard {number} would have no pageserver")).into());
    }
    let in_service = all_manifests(shard).await;
    let in_service = in_service.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?.len();
    let edit = move |first: &Manifest| {
        // A manifest that was lost and put back may be from before the last split.
        if in_service != first.shards as usize {
            return Err(Refusal::Unavailable("the last split is not over".into()));
        }
        first.with_plan(into, rand::random()).map_err(|why| Error::Failed(why).into())
    };
    replica.remote.amend(edit).await
}

/// Does a replica's part in every split. Ends if its own shard is given up.
pub async fn run(replica: &Replica) {
    let shard = &replica.shard;
    let keep_hearing = async {
        let first = PageClient::new(&shard.config.cluster);
        loop {
            let _ = timeout(POLL_INTERVAL, first.shard_count()).await;
            sleep(POLL_INTERVAL).await;
        }
    };
    let keep_warm = async {
        while shard.number >= shard.config.cluster.shard_count() {
            // If it fails, the first difference only takes longer.
            let _ = replica.feed.warm_up(shard).await;
            sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    };
    let keep_stepping = async {
        let mut awaited = String::new();
        while !shard.closing.is_cancelled() {
            match step(replica, &mut awaited).await {
                Ok(()) => shard.health.clear(Concern::Split),
                Err(error) => shard.health.report(Concern::Split, format!("{error:#}")),
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        () = keep_hearing, if shard.number != 0 => {}
        () = keep_warm => {}
        () = keep_stepping => {}
    }
}

/// `awaited` is the last reason that was logged.
async fn step(replica: &Replica, awaited: &mut String) -> Result<()> {
    let (shard, cluster) = (&replica.shard, &replica.shard.config.cluster);
    let (own, number) = (shard.layers().catalog.manifest.clone(), shard.number);
    if number >= cluster.shard_count() {
        let first = manifest_of(shard, 0).await?;
        first.in_service().into_iter().for_each(|shards| cluster.hear_of(shards));
        if number >= first.shards && !own.is_planned_by(&first) {
            shard.rebuild("the split was given up");
        }
        return Ok(());
    } else if !replica.remote.is_uploader() {
        return Ok(());
    }
    let heard = cluster.shard_count();
    let (split, is_in_effect) = match own.planned() {
        Some(split) => match check_ready(shard, &own, split).await {
            Ok(()) => (split.clone(), false),
            Err(why) => {
                let why = why.to_string();
                if std::mem::replace(awaited, why.clone()) != why {
                    tracing::info!("the split waits, since {why}");
                }
                return Ok(());
            }
        },
        // Only the bucket can say that stripes may be given up.
        None if heard > own.shards => {
            let all = all_manifests(shard).await?;
            let count = all.len() as u32;
            ensure!(
                count > own.shards,
                "the bucket holds {count} shards, and the configuration says {heard}"
            );
            let last = all.iter().find(|it| it.shards == count).and_then(|it| it.split.clone());
            let mut split = last.context("a manifest has more shards, and no split")?;
            // The next may be planned already.
            (split.from, split.into.count) = (own.shards, count);
            (split, true)
        }
        _ => return Ok(()),
    };
    let count = split.into.count;
    let narrow = move |last: &Manifest| {
        let is_due = is_in_effect || last.planned() == Some(&split);
        match is_due && last.shards == split.from {
            true => Ok(last.narrowed(&split, number)),
            false => Err(Refusal::Unavailable("the plan has changed".into())),
        }
    };
    match replica.remote.amend(narrow).await {
        Ok(()) => tracing::info!("shard {number} is now one of {count}"),
        Err(why) => tracing::info!("shard {number} keeps its stripes for now: {why}"),
    }
    Ok(())
}

/// Fails unless each new shard has its manifest, and all its replicas are warm and keep up.
async fn check_ready(shard: &Shard, first: &Manifest, split: &Split) -> Result<()> {
    ensure!(!children(shard, first, split).await.contains(&None), "a shard is being copied");
    let (cluster, applied) = (shard.config.cluster.with_shards(&split.into), shard.applied());
    sleep(LAG_MAX).await;
    let check = |member @ Member { name, .. }: &Member| {
        let (member, name) = (member.clone(), name.clone());
        async move {
            let status = status_of(shard, &member).await.unwrap_or_default();
            ensure!(status.state == State::Up, "{name} is {}", status.state);
            ensure!(status.shards == Some(split.into.count), "{name} is of another split");
            ensure!(status.layers_to_fetch.is_none(), "{name} is warming up");
            // The lake's are the parent's too, and a node goes on naming one that it once misread.
            let is_whole = status.lost_objects.iter().all(|key| key.starts_with(lake::DIRECTORY));
            ensure!(is_whole, "{name} lacks an object");
            ensure!(status.consumed >= Some(applied), "{name} is behind");
            Ok(())
        }
    };
    let at_any_address = |new: &Member| {
        let listed = cluster.members.iter().filter(|it| it.as_server() == new.as_server());
        select_ok(Vec::from_iter(listed.map(|it| check(it).boxed())))
    };
    let new = split
        .into
        .pageservers
        .iter()
        .filter(|it| (split.from..split.into.count).contains(&it.shard));
    try_join_all(new.map(at_any_address)).await.map(drop)
}

/// Tells this process, and so its clients, what a manifest says of the shards.
pub fn announce(shard: &Shard, manifest: &Manifest) {
    let in_service = manifest.in_service();
    in_service.iter().for_each(|shards| shard.config.cluster.hear_of(shards.clone()));
    shard.health.update(|status| {
        status.shards = Some(manifest.shards_in(&shard.config.cluster));
        status.splitting_into = manifest.planned().map(|split| split.into.count);
        status.in_service = in_service.filter(|_| shard.number == 0);
    });
}
