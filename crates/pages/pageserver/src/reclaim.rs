//! Deletion on request, for `checkpoint --compact`. It does at once what would happen by itself.

use std::time::Duration;

use base::Lsn;
use pageclient::protocol::Refusal;
use tokio::time::{Instant, sleep};

use crate::remote::{self, Deposed, not_the_uploader, sweep};
use crate::repair;
use crate::replica::Replica;

/// A retention no longer than this is waited out. Only then can changes that were just imaged go.
const SHORT_RETENTION: Duration = Duration::from_secs(60);

/// For holds that pass by themselves, such as an outside reader's grace.
const PASSING_WAIT_MAX: Duration = Duration::from_secs(90);

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Moves the oldest position as near to `at` as it may go. Gives the position of a hold in its way.
pub async fn expire(replica: &Replica, at: Lsn) -> Result<Option<Lsn>, Refusal> {
    let Replica { shard, remote, ingest, transcoder, .. } = replica;
    if !remote.is_uploader() {
        return Err(not_the_uploader());
    }
    let mut goal = shard.retention.limits().expired;
    if shard.config.cluster.retention <= SHORT_RETENTION {
        // The oldest position needs a snapshot, and at or after that a cut that the archive reaches.
        replica.reach(at).await?;
        ingest.flush(at).await;
        remote.checkpoint(at, true).await?;
        transcoder.checkpoint(shard.layers().position()).await?;
        goal = transcoder.newest_cut();
        ingest.flush(goal).await;
        remote.checkpoint(goal, false).await?;
    }
    let deadline = Instant::now() + PASSING_WAIT_MAX;
    let is_ready = async || {
        let limits = shard.retention.limits();
        let goal = goal.min(limits.lasting);
        limits.expired.min(limits.passing) >= goal
            && (shard.number == 0 || remote::archived(shard).await.is_ok_and(|end| end >= goal))
    };
    while !is_ready().await && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    remote.checkpoint(Lsn::ZERO, false).await?;
    Ok(Some(shard.retention.limits().held()).filter(|held| *held < goal))
}

/// Also reads every layer, and says what is wrong with one that the newest pages still need.
pub async fn sweep(replica: &Replica) -> Result<Option<String>, Refusal> {
    let mut tenure = replica.remote.tenure();
    let ours = tenure.borrow_and_update().as_ref().ok_or_else(not_the_uploader)?.generation;
    let shard = &replica.shard;
    let sweep = async {
        let (layers, shared) =
            tokio::try_join!(sweep::layers(shard, ours), replica.transcoder.garbage(ours))?;
        sweep::delete(shard, ours, &[layers, shared].concat()).await
    };
    // What it has found may be named by a manifest that it adopts afterwards.
    let sweep = async {
        tokio::select! {
            biased;
            _ = tenure.changed() => Err(Deposed.into()),
            swept = sweep => swept,
        }
    };
    let (swept, (), mended) =
        tokio::join!(sweep, repair::look_for_losses(shard), replica.transcoder.mend_metadata());
    swept.map_err(|error| Refusal::Unavailable(format!("{error:#}"))).and(mended)?;
    let loss = repair::vital_loss(shard).await;
    // That goes by this replica's layers. The manifest may not name a lost image's successor yet.
    replica.remote.checkpoint(shard.layers().position(), false).await?;
    Ok(loss)
}
