//! Ends the old epoch before a restore takes its position, so that nothing is committed beyond that.
//!
//! The first census only says whether to restore: safekeepers may come back after it. So:
//!
//! 1. `epochs/closed/N` goes into the bucket, and each primary that reads it stops.
//! 2. The safekeepers are counted again. If most are back, a term is won, which commits all that was acknowledged.
//! 3. Those that answer write off every member. They tell any that returns, which then neither votes nor counts.
//!    Those that do not answer must be too few to commit: see `silent.rs`.
//!
//! None of that can be undone, so it comes after all that can refuse the restore.

use anyhow::{Context, Result};
use base::Lsn;
use futures::future::try_join_all;
use logclient::{Census, Directory, Leader, Link, Witnesses};
use node::ClusterConfig;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use pageserver::restore::Survey;
use quorum::{Roster, Seat};
use tokio::time::{Instant, sleep, timeout};

use super::epoch::WATCH_INTERVAL;
use super::{ANSWER_WITHIN, as_client, voters};
use crate::progress;

fn path(cluster: &ClusterConfig) -> Path {
    format!("epochs/closed/{}", cluster.epoch).into()
}

pub async fn is_closed(store: &dyn ObjectStore, cluster: &ClusterConfig) -> Result<bool> {
    let path = path(cluster);
    match store.head(&path).await {
        Err(Error::NotFound { .. }) => Ok(false),
        found => found.map(|_| true).with_context(|| format!("cannot read {path} in the bucket")),
    }
}

/// Whether a restore has begun to end the epoch of `cluster`, which then cannot go on.
pub async fn has_begun(survey: &Survey, cluster: &ClusterConfig) -> Result<bool> {
    Ok(survey.newest_epoch() > cluster.epoch
        || is_closed(&*node::bucket::open(&cluster.store)?, cluster).await?)
}

/// Step 1.
pub async fn close(cluster: &ClusterConfig) -> Result<()> {
    let (store, path) = (node::bucket::open(&cluster.store)?, path(cluster));
    let written = store.put(&path, "a restore has ended this epoch\n".into()).await;
    written.map(drop).with_context(|| format!("cannot write {path} in the bucket"))
}

/// For primaries on other machines. One may have begun its last look at the bucket just before [`close`].
pub async fn let_primaries_notice(cluster: &ClusterConfig) -> Result<()> {
    progress("Waiting for the primaries to stop.");
    let began = Instant::now();
    is_closed(&*node::bucket::open(&cluster.store)?, cluster).await?;
    sleep(WATCH_INTERVAL + began.elapsed()).await;
    Ok(())
}

/// Steps 2 and 3. Gives how far the safekeepers have the committed log, and who was written off.
/// Log up to `seen` is known to have been committed.
pub async fn stop_safekeepers(
    cluster: &ClusterConfig,
    roster: Roster,
    seen: Lsn,
) -> Result<(Lsn, Census)> {
    let census = voters::census(cluster, roster).await?;
    let can_elect = voters::can_commit(&census)
        && !voters::lack(&census, seen)
        && census.attendance().awaited().is_empty();
    let _leader = match can_elect {
        true => Some(timeout(ANSWER_WITHIN, settle(cluster, &census, seen)).await.context(
            "most safekeepers are up, and a primary may still lead them; stop all primaries, and \
             run the restore again",
        )??),
        false => None,
    };

    let mut known = census.known();
    census.roster.members().for_each(|member| known.marks.write_off(member));
    let seats = census.roster.seats().iter().map(|(seat, _)| seat);
    // Each saves it before it answers.
    let tell = async |seat: &Seat| Link::to(cluster, seat).poll(0, known.clone()).await;
    let told = seats.filter(|seat| census.reports.contains_key(&seat.id)).map(tell);
    let reports = try_join_all(told).await.context("run the restore again")?;
    Ok((reports.iter().map(|it| it.commit.end).max().unwrap_or_default(), census))
}

/// A safekeeper learns of a commit after the client does, and gives out only what it knows to be committed.
async fn settle(cluster: &ClusterConfig, census: &Census, seen: Lsn) -> Result<Leader> {
    let directory = Directory::of(cluster);
    directory.learn(&census.roster);
    let leader = logclient::campaign_with(&as_client(cluster), Witnesses::Asked(seen)).await?;
    let end = leader.inherited().end;
    let is_known = |now: &Census| {
        now.reports.iter().any(|(id, it)| census.reports.contains_key(id) && it.commit.end >= end)
    };
    directory.census_when(is_known).await;
    Ok(leader)
}
