//! Keeps track of which primary leads, by asking each of them over and over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::{Epoch, Lsn, Term};
use futures::StreamExt;
use node::testimony::Commits;
use node::{ClusterConfig, Member, Role, State};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::drain::{self, Pause};
use crate::gate::Gate;
use crate::protocol::{CANNOT_CONNECT_NOW, End};

/// Clients are promised a primary or an error within 10 s.
pub const HOLD_MAX: Duration = Duration::from_secs(8);
/// For a primary that leads and does not take a connection.
pub const RETRY_EVERY: Duration = Duration::from_millis(200);

/// Part of every failover's time.
const ASK_EVERY: Duration = Duration::from_millis(25);
const CALL_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A leader that has not confirmed it for this many rounds of [`ANSWER_WITHIN`] is given up even
/// though none has replaced it. That is long enough for a busy one, and for one that has lost its
/// quorum to tell its clients so itself.
const PATIENCE_ROUNDS: u32 = 7;

/// A leader whose PostgreSQL is out of reach for this long is not called, though its status is not.
const POSTGRES_SILENCE_MAX: Duration = Duration::from_secs(10);
/// A waiting primary's port cannot be tried. Without this, two that are out of reach would take turns.
const NO_CALLS_AFTER_SILENCE: Duration = Duration::from_secs(60);

/// Small transactions do not come so far ahead of the safekeepers, since each waits for its reply.
const BACKLOG_BYTES_MIN: u64 = 1 << 20;

/// One incarnation of a primary, for as long as the gateway follows it without a break.
#[derive(Clone, Default)]
pub struct Leader {
    pub name: String,
    pub address: String,
    pub epoch: Epoch,
    pub term: Term,
    pub gate: Arc<Gate>,
    pub pause: Arc<Pause>,
    /// Since when its PostgreSQL has said nothing to any attempt at a control connection, or taken no new connection.
    pub silent_since: Arc<Mutex<Option<Instant>>>,
    pub slow_to_connect: Arc<tokio::sync::Notify>,
}

impl PartialEq for Leader {
    fn eq(&self, other: &Leader) -> bool {
        Arc::ptr_eq(&self.gate, &other.gate)
    }
}

/// A primary's word that it leads.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Claim {
    name: String,
    term: Term,
}

pub type LeaderWatch = watch::Receiver<Option<Leader>>;

/// The gate's own position is of no use as a witness: it counts rounds as well as log.
static COMMITS: Mutex<Commits> = Mutex::new(Commits::new());
const TERMS_KEPT: usize = 256;

/// When a leader last said that it is well, or that it is giving way.
static HEARD_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// See [`node::Status::primaries`].
static PRIMARIES: Mutex<BTreeMap<String, Option<String>>> = Mutex::new(BTreeMap::new());

pub fn primaries() -> BTreeMap<String, Option<String>> {
    PRIMARIES.lock().clone()
}

fn note_reach(primary: &Member, answers: bool) {
    PRIMARIES.lock().insert(primary.name.clone(), (!answers).then(|| primary.address.clone()));
}

pub fn note_well() {
    *HEARD_AT.lock() = Some(Instant::now());
}

pub fn furthest_commit() -> Lsn {
    COMMITS.lock().values().copied().max().unwrap_or_default()
}

pub fn commits() -> Commits {
    COMMITS.lock().clone()
}

/// Comes before the gate lets go of any reply for that commit.
pub fn note_commit(term: Term, commit: Lsn) {
    let mut commits = COMMITS.lock();
    commits.entry(term).and_modify(|known| *known = commit.max(*known)).or_insert(commit);
    if commits.len() > TERMS_KEPT {
        commits.pop_first();
    }
}

/// Starts following in the background.
pub fn follow(cluster: ClusterConfig, gate_thread: Handle) -> LeaderWatch {
    let (sender, receiver) = watch::channel(None::<Leader>);
    for primary in cluster.with_role(Role::Primary) {
        note_reach(primary, false);
        tokio::spawn(keep_calling(cluster.clone(), primary.clone(), receiver.clone()));
    }
    // The gate's thread outlives the rest in a process that has given way to an heir.
    let mut last = receiver.clone();
    gate_thread.spawn(async move {
        while last.changed().await.is_ok() {}
        last.borrow().iter().for_each(|leader| leader.gate.shut());
    });
    tokio::spawn(async move {
        let primaries = cluster.with_role(Role::Primary);
        let mut claims = futures::stream::select_all(primaries.map(|primary| {
            futures::stream::repeat(()).then(|()| next_claim(&cluster, primary)).boxed()
        }));
        // Counted in ticks, not read from the clock: a gateway that was itself paused must not
        // blame the primary for the silence.
        let mut rounds = tokio::time::interval(ANSWER_WITHIN);
        rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut tracker, mut followed) = (Tracker::default(), None);
        loop {
            tokio::select! {
                Some(claim) = claims.next() => tracker.hear(claim),
                _ = rounds.tick() => {
                    tracker.tick();
                    // If it goes on claiming to lead, it gets a new gate.
                    tracker.leader.take_if(|_| sender.borrow().as_ref().is_some_and(|it| it.gate.is_shut()));
                }
            }
            if followed != tracker.leader {
                followed = tracker.leader.clone();
                let leader = followed.clone().and_then(|it| it.follow(&cluster, &gate_thread));
                match &leader {
                    Some(Leader { name, term, .. }) => {
                        tracing::info!("{name} leads in term {term}")
                    }
                    None => tracing::warn!("no primary leads"),
                }
                if let Some(Leader { gate, .. }) = sender.send_replace(leader) {
                    gate.shut();
                }
            }
        }
    });
    receiver
}

impl Claim {
    fn follow(self, cluster: &ClusterConfig, gate_thread: &Handle) -> Option<Leader> {
        let (primary, gate) = (cluster.member(&self.name).ok()?, Arc::<Gate>::default());
        gate_thread.spawn(gate.clone().follow(cluster.clone(), primary.clone(), self.term));
        gate_thread.spawn(gate.clone().call_rolls(cluster.clone(), self.term));
        let leader = Leader {
            name: self.name,
            address: primary.address.clone(),
            epoch: cluster.epoch,
            term: self.term,
            gate,
            pause: Arc::default(),
            silent_since: Arc::default(),
            slow_to_connect: Arc::default(),
        };
        tokio::spawn(drain::follow(leader.clone(), cluster.clone(), primary.clone()));
        Some(leader)
    }
}

/// A leader that no gateway calls gives way to a primary that one does.
async fn keep_calling(cluster: ClusterConfig, primary: Member, leaders: LeaderWatch) {
    let (mut call_from, mut backlog) = (Instant::now(), Backlog::default());
    loop {
        let leader = leaders.borrow().clone().filter(|leader| leader.name == primary.name);
        match leader.map(|leader| (leader.silent_since.lock().is_some(), leader.clone())) {
            Some((false, _)) => (call_from, backlog) = (Instant::now(), Backlog::default()),
            Some((true, Leader { term, silent_since, .. })) => {
                let status = node::admin::status_of(&cluster, &primary, ANSWER_WITHIN).await;
                // One that has died is called again as soon as it is back.
                if let Ok(status) = status
                    && (status.state, status.term) == (State::Leading, Some(term))
                    && let Some(since) = &mut *silent_since.lock()
                {
                    if backlog.holds_replies(&status) {
                        *since = Instant::now();
                    } else if since.elapsed() > POSTGRES_SILENCE_MAX {
                        call_from = Instant::now() + NO_CALLS_AFTER_SILENCE;
                    }
                }
            }
            None => {}
        }
        if Instant::now() >= call_from {
            node::admin::call_as_gateway(&cluster, &primary, ANSWER_WITHIN).await;
        }
        tokio::time::sleep(CALL_EVERY).await;
    }
}

/// How far a leader had written the log when it was last asked.
#[derive(Default)]
struct Backlog(Lsn);

impl Backlog {
    /// Even the first word of a login waits for the log before it. Behind a bulk writer, that is no sign of being out of reach.
    fn holds_replies(&mut self, status: &node::Status) -> bool {
        let Some((commit, written)) = status.commit.zip(status.written) else { return false };
        commit < std::mem::replace(&mut self.0, written) && commit + BACKLOG_BYTES_MIN <= written
    }
}

pub async fn replaced(leader: &Leader, leaders: &mut LeaderWatch) {
    let _ = leaders.wait_for(|current| current.as_ref() != Some(leader)).await;
}

/// Returns when no primary leads and none has been well for [`HOLD_MAX`], and no sooner than that from now.
pub async fn long_missed(mut leaders: LeaderWatch) -> End {
    let mut deadline = Instant::now() + HOLD_MAX;
    while Instant::now() < deadline {
        tokio::time::sleep_until(deadline).await;
        let _ = leaders.wait_for(Option::is_none).await;
        deadline = HEARD_AT.lock().map_or(deadline, |at| at + HOLD_MAX);
    }
    none_leads()
}

pub fn none_leads() -> End {
    let text = "no primary is accepting connections; \"tidemark status\" shows why";
    End::fatal(CANNOT_CONNECT_NOW, text)
}

/// Waits until this primary says that it leads.
async fn next_claim(cluster: &ClusterConfig, primary: &Member) -> Claim {
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        let status = node::admin::status_of(cluster, primary, ANSWER_WITHIN).await;
        note_reach(primary, status.is_ok());
        if let Ok(status) = status
            && let (State::Leading, Some(term)) = (status.state, status.term)
        {
            note_commit(term, status.commit.unwrap_or_default());
            if status.problem.is_none() {
                note_well();
            }
            return Claim { name: primary.name.clone(), term };
        }
    }
}

#[derive(Default)]
struct Tracker {
    leader: Option<Claim>,
    highest_term: Term,
    silent_rounds: u32,
}

impl Tracker {
    fn hear(&mut self, claim: Claim) {
        // A primary that was frozen may claim to lead until it finds out otherwise.
        if claim.term >= self.highest_term {
            *self = Tracker { highest_term: claim.term, leader: Some(claim), silent_rounds: 0 };
        }
    }

    fn tick(&mut self) {
        self.silent_rounds = self.silent_rounds.saturating_add(1);
        if self.silent_rounds > PATIENCE_ROUNDS {
            self.leader = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(term: u64) -> Claim {
        Claim { name: format!("primary-{term}"), term: Term(term) }
    }

    #[test]
    fn only_much_log_that_stays_unconfirmed_explains_a_leaders_silence() {
        let mut backlog = Backlog::default();
        let mut explains = |(commit, written): (u64, u64)| {
            let [commit, written] = [commit, written].map(|kilobytes| Some(Lsn(kilobytes << 10)));
            backlog.holds_replies(&node::Status { commit, written, ..Default::default() })
        };
        let (stalled, keeping_up) = ([(0, 50), (0, 60)], [(100, 9000), (9000, 18000)]);
        assert_eq!([stalled, keeping_up].map(|it| it.map(&mut explains)), [[false; 2]; 2]);
        assert_eq!([(10000, 50000), (50000, 50000)].map(&mut explains), [true, false]);
    }

    #[test]
    fn a_replaced_primary_is_never_followed_again() {
        let mut tracker = Tracker::default();
        for term in [1, 2, 1] {
            tracker.hear(claim(term));
        }
        assert_eq!(tracker.leader, Some(claim(2)));

        for _ in 0..=PATIENCE_ROUNDS {
            tracker.tick();
            tracker.hear(claim(1));
        }
        assert_eq!(tracker.leader, None);
        tracker.hear(claim(2));
        assert_eq!(tracker.leader, Some(claim(2)));
    }
}
