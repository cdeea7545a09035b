//! Winning the right to write the log, and using it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{LogEnd, Lsn, Term};
use bytes::Bytes;
use node::clock::BootTime;
use node::{ClusterConfig, NodeConfig};
use pgformat::wal::Encoder;
use quorum::{Roster, Standing, Time, Tip};
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::proposer::Proposer;
use crate::protocol::timing;
use crate::witnesses::{Hearing, ROSTER_WAIT_MAX, Witnesses};
use crate::{Census, Directory, signpost};

/// Time to send the resignation. If it is lost, the successor only waits for the lease to end.
const RESIGNATION_WAIT: Duration = Duration::from_millis(20);

const LISTING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The log up to here is on a majority, and will never be lost.
    pub commit: Lsn,
    /// Until then no other primary can win a term. A lease that has lapsed may be renewed.
    pub lease_until: BootTime,
    /// See [`Leader::begin_round`].
    pub answered_round: Time,
    /// The term is over: nothing more will be committed.
    pub deposed: bool,
}

/// The one writer of the log. It runs on the runtime that it was won on, until it is dropped.
pub struct Leader {
    proposer: Arc<Proposer>,
    term: Term,
    inherited: LogEnd,
    _tasks: JoinSet<()>,
}

/// Waits as long as another primary leads, wins a term, and commits the log that it inherits.
///
/// Cancelling this is safe.
pub async fn campaign_with(config: &NodeConfig, witnesses: Witnesses) -> Result<Leader> {
    let cluster = &config.cluster;
    let directory = Directory::of(cluster);
    loop {
        let mut tasks = JoinSet::new();
        let proposer = Proposer::start(&directory, timing(cluster), &mut tasks);
        let hearing = Hearing::new(cluster, &witnesses, &proposer);
        let mut progress = proposer.progress.subscribe();

        // The no-op is this term's first record, and commits all that is before it.
        let append_noop = |leader: &mut quorum::Leader| {
            if matches!(witnesses, Witnesses::Awaited(_)) {
                leader.note_listed(Roster::default());
            }
            let mut encoder = Encoder::new(cluster.id, leader.inherited());
            leader.append(encoder.begin_term(&config.name, leader.term()).into());
            (leader.term(), encoder.log_end())
        };
        let (term, inherited) = loop {
            if let Some(begun) = proposer.with_leader(append_noop) {
                break begun;
            }
            tokio::select! {
                _ = progress.changed() => {}
                () = hearing.go_on() => {}
            }
        };
        hearing.announce(None);

        let outcome = *progress.wait_for(|now| now.deposed || now.commit >= inherited.end).await?;
        tasks.spawn(follow_listing(cluster.clone(), proposer.clone()));
        let leader = Leader { proposer, term, inherited, _tasks: tasks };
        if !outcome.deposed {
            tracing::info!("won term {term}, and the log is committed up to {}", inherited.end);
            return Ok(leader);
        }
        tracing::info!("won term {term}, but could not commit in it");
        leader.resign().await;
    }
}

async fn follow_listing(cluster: ClusterConfig, proposer: Arc<Proposer>) {
    loop {
        sleep(LISTING_INTERVAL).await;
        if proposer.with_leader(|it| it.awaits_listing()) == Some(true)
            && let Ok(Ok(listed)) = timeout(ROSTER_WAIT_MAX, signpost::roster(&cluster)).await
        {
            proposer.with_leader(|it| it.note_listed(listed));
        }
    }
}

/// As [`campaign_with`], for a writer that boots nothing and can do without witnesses.
pub async fn campaign(config: &NodeConfig) -> Result<Leader> {
    campaign_with(config, Witnesses::Asked(Lsn::ZERO)).await
}

impl Leader {
    pub fn term(&self) -> Term {
        self.term
    }

    /// The end of the log, all of it committed, when the campaign returned.
    pub fn inherited(&self) -> LogEnd {
        self.inherited
    }

    /// Continues the log with bytes that end where a record ends. It does not wait, so the caller
    /// must bound how far it runs ahead of the commit position.
    pub fn append(&self, bytes: Bytes) {
        self.proposer.with_leader(|leader| leader.append(bytes));
    }

    /// If [`Progress::answered_round`] reaches the result, no other primary had won a term by now.
    pub fn begin_round(&self) -> Time {
        self.proposer.with_leader(quorum::Leader::begin_round).expect("it has won its term")
    }

    /// Whether a record of `term` that ends at `end` is known to be no part of this leader's log.
    pub fn lacks(&self, term: Term, end: Lsn) -> bool {
        self.proposer.with_leader(|own| own.history().excludes(Tip { term, end })) == Some(true)
    }

    /// A voter that knows log to be committed which this leader lacks, and that no operator has given up.
    pub fn contradicted_by(&self, census: &Census) -> Option<String> {
        let marks = census.known().marks;
        let knows_better = |voter: &_| {
            let report = census.reports.get(voter).filter(|it| it.standing != Standing::Rejoining);
            !marks.is_written_off(*voter)
                && report.is_some_and(|it| self.lacks(it.commit.term, it.commit.end))
        };
        Some(census.roster.seat(census.roster.voters().find(knows_better)?)?.name.clone())
    }

    /// `tell` gets each commit position before any safekeeper does, which [`Leader::progress`] cannot promise.
    pub fn before_announcing(&self, tell: impl Fn(Lsn) + Send + Sync + 'static) {
        assert!(self.proposer.on_announcing.set(Box::new(tell)).is_ok(), "a term boots once");
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.proposer.progress.subscribe()
    }

    /// What is sent from now on by [`crate::Messenger`]s, as [`crate::Note::ForPrimary`].
    pub fn notes(&self) -> broadcast::Receiver<Bytes> {
        self.proposer.notes.subscribe()
    }

    /// Frees the lease, so that a successor need not wait. Nothing may rely on it any more.
    pub async fn resign(&self) {
        self.proposer.with_leader(quorum::Leader::resign);
        sleep(RESIGNATION_WAIT).await;
    }
}
