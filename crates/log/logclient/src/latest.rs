//! Asks the safekeepers, and not the primary, how far the log is committed.

use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use node::ClusterConfig;
use quorum::{Gossip, LatestPosition, MemberId, Report};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::{Directory, Link};

const QUEUED_REPORTS_MAX: usize = 8;

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Within a round, a safekeeper is asked again after this share of the round's age.
const POLL_BACKOFF: u32 = 8;
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(20);

/// A committed position no earlier than any commit that was acknowledged before this call.
pub async fn committed_position(cluster: &ClusterConfig) -> Result<Lsn> {
    timeout(GIVE_UP_AFTER, CommitRounds::start(cluster).committed_position()).await.context(
        "cannot tell how far the log is committed: that takes a majority of the safekeepers, \
         and after a crash a primary",
    )
}

/// For a node that asks often. Callers share rounds, and the rounds share connections.
pub struct CommitRounds {
    rounds: watch::Sender<Rounds>,
    _tasks: JoinSet<()>,
}

/// Rounds are numbered from 1, and run one at a time.
#[derive(Clone, Copy, Default)]
struct Rounds {
    requested: u64,
    begun: u64,
    finished: u64,
    /// The answer of the last that finished.
    position: Lsn,
}

/// For a node that follows the committed log, and so sees for itself when a position has been committed.
pub struct BoundRounds(CommitRounds);

impl BoundRounds {
    pub fn start(cluster: &ClusterConfig) -> BoundRounds {
        BoundRounds(CommitRounds::answering(cluster, |latest, _| latest.bound()))
    }

    /// No commit that was acknowledged before this call ends later. After a failover the log may stay short of it.
    pub async fn bound(&self) -> Lsn {
        self.0.committed_position().await
    }
}

/// Ends a round, given what is known and the committed position if that is.
type Verdict = fn(&LatestPosition, Option<Lsn>) -> Option<Lsn>;

impl CommitRounds {
    pub fn start(cluster: &ClusterConfig) -> CommitRounds {
        CommitRounds::answering(cluster, |_, committed| committed)
    }

    fn answering(cluster: &ClusterConfig, verdict: Verdict) -> CommitRounds {
        let (rounds, open) = (watch::Sender::default(), watch::Sender::new(None));
        let (reporter, reports) = mpsc::channel(QUEUED_REPORTS_MAX);
        let (directory, opened, mut tasks) =
            (Directory::of(cluster), open.subscribe(), JoinSet::new());
        tasks.spawn(directory.clone().with_each(move |link| {
            poll(directory.clone(), link, opened.clone(), reporter.clone())
        }));
        tasks.spawn(run_rounds(rounds.clone(), open, reports, verdict));
        CommitRounds { rounds, _tasks: tasks }
    }

    /// As [`committed_position`], but it waits for as long as it must. It may be cancelled.
    pub async fn committed_position(&self) -> Lsn {
        // A round that has begun may have been told of less than this caller has seen acknowledged.
        let mut round = 0;
        self.rounds.send_if_modified(|rounds| {
            round = rounds.begun + 1;
            std::mem::replace(&mut rounds.requested, round) != round
        });
        let mut rounds = self.rounds.subscribe();
        let finished = rounds.wait_for(|rounds| rounds.finished >= round).await;
        finished.expect("this holds a sender").position
    }
}

async fn run_rounds(
    rounds: watch::Sender<Rounds>,
    open: watch::Sender<Option<u64>>,
    mut reports: mpsc::Receiver<(MemberId, Report)>,
    verdict: Verdict,
) {
    let mut requests = rounds.subscribe();
    for round in 1.. {
        let _ = requests.wait_for(|rounds| rounds.requested >= round).await;
        rounds.send_modify(|rounds| rounds.begun = round);
        open.send_replace(Some(round));
        let mut latest = LatestPosition::default();
        let position = loop {
            let Some((member, report)) = reports.recv().await else { return };
            // A safekeeper that was paused answers a round that is long over.
            if report.token != round {
                continue;
            }
            let committed = latest.add(member, report);
            if let Some(position) = verdict(&latest, committed) {
                break position;
            }
        };
        open.send_replace(None);
        rounds.send_modify(|rounds| (rounds.finished, rounds.position) = (round, position));
    }
}

/// Asks one safekeeper again and again while a round is open.
async fn poll(
    directory: Directory,
    mut link: Link,
    mut open: watch::Receiver<Option<u64>>,
    reporter: mpsc::Sender<(MemberId, Report)>,
) {
    while let Ok(Some(round)) = open.wait_for(Option::is_some).await.map(|open| *open) {
        let began = Instant::now();
        loop {
            if let Ok(report) = link.poll(round, Gossip::default()).await {
                directory.learn(&report.known.roster);
                let _ = reporter.send((link.seat().id, report)).await;
            }
            let pause = (began.elapsed() / POLL_BACKOFF).min(POLL_INTERVAL_MAX);
            if timeout(pause, open.wait_for(|open| *open != Some(round))).await.is_ok() {
                break;
            }
        }
    }
}
