//! Chooses the position that a statement reads at, and says why when there is none.

mod past;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base::{Lsn, OtherHistory};
use feed::FeedClient;
use futures::TryFutureExt;
use lake::{Cut, Lake, Prover};
use logclient::CommitRounds;
use node::{ClusterConfig, State, Status};
use pageclient::{Holder, PageClient};
use parking_lot::Mutex;
use pgformat::state::Timestamp;
use rows::{Patience, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use types::{Error, Result, SqlState};

use crate::choice::Choice;
use crate::metrics::METRICS;
use crate::proofs::Proofs;
use crate::reading::{Reading, View};
use crate::scan::totals::History;
use crate::snapshot::Snapshot;
use crate::tail::Space;
use crate::vouched::Vouched;
use past::in_the_past;

/// How often the node checks, for its status, that it is current.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_WAIT: Duration = Duration::from_secs(3);

/// How long the cluster's own superuser waits for the latest roles before it goes by the newest that
/// the node has. In an outage that is already known, the wait is shorter.
const ROLES_WAIT: Duration = Duration::from_secs(2);
const ROLES_WAIT_IN_OUTAGE: Duration = Duration::from_millis(250);
/// A node that has only just started has none at all.
const FIRST_ROLES_WAIT: Duration = Duration::from_secs(5);

/// Snapshots are kept this far apart, so that a recent position is a short way from one.
const LANDMARK_INTERVAL: Duration = Duration::from_secs(1);
const LANDMARKS_MAX: usize = 8;
/// Nodes mostly take the same steps, so one of the last is likely to be where another's statement reads.
const RECENT_KEPT: Duration = Duration::from_millis(500);
const RECENT_MAX: usize = 32;
const ASKED_LATELY: Duration = Duration::from_secs(600);

/// A position in the past is kept for the next statements that ask for it. After that the
/// pageservers decide again whether it is retained.
const PAST_KEPT: Duration = Duration::from_secs(5);

const STEP_TIME_MAX: Duration = Duration::from_millis(200);

pub struct Positions {
    pub lake: Arc<Lake>,
    pub space: Space,
    pub feed: FeedClient,
    pub history: Arc<History>,
    pub holder: Holder,
    pub lease: logclient::RolesLease,
    /// The most that one table can cost the others in a step.
    pub patience: Patience,
    /// See [`rows::Scope::foresees`].
    pub large_blocks: u64,
    pages: PageClient,
    /// What is earlier is the history of the cluster that this one was restored from.
    earliest: Lsn,
    rounds: Arc<CommitRounds>,
    /// It never goes back. `None` until the node has a catalog.
    newest: watch::Sender<Option<Arc<View>>>,
    /// The greatest committed position that anything has waited for.
    wanted: watch::Sender<Lsn>,
    landmarks: Mutex<VecDeque<(Instant, Arc<View>)>>,
    recent: Mutex<VecDeque<(Instant, Arc<View>)>>,
    /// Those are kept only while other nodes ask.
    asked_at: Mutex<Option<Instant>>,
    pasts: Mutex<VecDeque<(Instant, Arc<View>)>>,
    /// The last that were asked for. Finding one takes as long as opening a past position.
    times: Mutex<VecDeque<(Timestamp, Lsn)>>,
    health: Mutex<Health>,
    pub vouched: Vouched,
    pub proofs: Proofs,
}

#[derive(Default)]
struct Health {
    /// The node has all that was acknowledged before this.
    current_at: Option<Instant>,
    /// Why the last probe failed.
    staleness: Option<String>,
    /// Why the last step failed.
    problem: Option<String>,
    /// Why the bucket's newest cut is not followed.
    doubt: Option<String>,
}

impl Positions {
    pub fn new(cluster: &ClusterConfig, lake: Arc<Lake>, space: Space, dir: &Path) -> Positions {
        let (feed, rounds) = (FeedClient::new(cluster), Arc::new(CommitRounds::start(cluster)));
        let vouched = Vouched::open(dir, feed.clone(), rounds.clone());
        Positions {
            proofs: Proofs::new(Prover::new(lake.clone(), feed.clone())),
            lake,
            space,
            feed,
            history: History::new(cluster.query.totals_bytes()).into(),
            holder: Holder::start(cluster),
            lease: logclient::RolesLease::default(),
            patience: Patience { blocks: cluster.query.step_blocks, time: STEP_TIME_MAX },
            large_blocks: cluster.query.step_blocks.div_ceil(4),
            pages: PageClient::new(cluster),
            earliest: cluster.query.earliest_position.unwrap_or_default(),
            rounds,
            newest: Default::default(),
            wanted: Default::default(),
            landmarks: Default::default(),
            recent: Default::default(),
            asked_at: Default::default(),
            pasts: Default::default(),
            times: Default::default(),
            health: Default::default(),
            vouched,
        }
    }

    pub async fn read(&self, choice: Choice, deadline: Instant) -> Result<Reading> {
        let view = match choice {
            Choice::Latest => self.latest(deadline).await?,
            Choice::Available => self.available()?,
            Choice::AtTime(time) => {
                let view =
                    async { self.exactly(self.position_at(time, deadline).await?, deadline).await };
                in_the_past(choice, Instant::now(), deadline, view).await?
            }
            Choice::Exactly(position) => self.exactly(position, deadline).await?,
        };
        self.check_vouched(&view, deadline).await?;
        Ok(Reading::new(view, &self.holder))
    }

    /// The position at which another node's statement reads.
    pub async fn anothers(&self, position: Lsn, deadline: Instant) -> Result<Reading> {
        *self.asked_at.lock() = Some(Instant::now());
        if self.available()?.position < position {
            // The next step is then taken at once.
            self.latest(deadline).await?;
        }
        self.read(Choice::Exactly(position), deadline).await
    }

    /// A pageserver has compared the cut of any view that it has taken a step to.
    async fn check_vouched(&self, view: &View, deadline: Instant) -> Result<()> {
        if view.position > view.start.cut.position {
            return Ok(());
        }
        let checked = self.vouched.check_until(&view.start.cut, deadline).await;
        checked.map_err(|error| not_now(format!("{error:#}")))
    }

    /// For a statement that has found some of its tables behind, and is not yet bound to `first`.
    /// It does not go back beyond `floor`.
    pub async fn read_again(
        &self,
        choice: Choice,
        first: &Reading,
        tables: &BTreeSet<TableId>,
        floor: Lsn,
        deadline: Instant,
    ) -> Result<Reading> {
        let view = match choice {
            // All that wait for the same leap then read at one position, and share the way there.
            Choice::Latest => {
                let is_near = |view: &View| {
                    let mut leaps = tables.iter().filter_map(|it| view.laggards.get(it)?.heading());
                    leaps.all(|to| to >= first.position())
                };
                let mut newest = self.newest.subscribe();
                let near = newest.wait_for(|view| view.as_deref().is_some_and(is_near));
                let near = timeout_at(deadline, near).await.ok().and_then(|it| it.ok()?.clone());
                near.ok_or_else(|| self.tables_behind(&first.view, tables, None))?
            }
            Choice::Available => self.newest_with(&first.view, tables, floor, deadline).await,
            Choice::AtTime(_) | Choice::Exactly(_) => first.view.clone(),
        };
        Ok(Reading::new(view, &self.holder))
    }

    /// The newest position at which these tables need not be waited for, or else `newest` itself.
    async fn newest_with(
        &self,
        newest: &Arc<View>,
        tables: &BTreeSet<TableId>,
        floor: Lsn,
        deadline: Instant,
    ) -> Arc<View> {
        let has_them = |view: &Arc<View>| {
            let has_it = |id| view.catalog.table(id).is_none() || view.snapshot_for(id).is_some();
            view.position > Lsn::ZERO
                && view.catalog.is_whole()
                && view.position >= floor
                && tables.iter().copied().all(has_it)
        };
        let mut at_hand = Vec::from_iter(self.landmarks.lock().iter().map(|it| it.1.clone()));
        at_hand.push(self.view_of(newest.start.cut.clone()));
        if let Some(view) = at_hand.into_iter().find(has_them) {
            return view;
        }
        let reached = tables.iter().filter_map(|table| newest.laggards.get(table));
        let reached = reached.map(|laggard| laggard.rows.position).min().unwrap_or(newest.position);
        if reached < floor {
            return newest.clone();
        }
        let past = timeout_at(deadline, self.exactly(reached, deadline)).await;
        past.ok().and_then(Result::ok).unwrap_or_else(|| newest.clone())
    }

    /// Brings tables to the reading's position, for a statement that `began` then.
    pub async fn load(
        &self,
        choice: Choice,
        reading: &Reading,
        tables: &BTreeSet<TableId>,
        began: Instant,
        deadline: Instant,
    ) -> Result<()> {
        let attempt = || reading.view.load(tables, self);
        let load = async {
            match attempt().await {
                // What is kept only for later statements gives way.
                Err(error) if error.is::<crate::spill::Full>() => {
                    self.forget_landmarks();
                    attempt().await
                }
                outcome => outcome,
            }
        };
        if !matches!(choice, Choice::Latest | Choice::Available) {
            let load = load.map_err(|error| self.explain(reading.position(), error));
            return in_the_past(choice, began, deadline, load).await;
        }
        let outcome = timeout_at(deadline, load).await.map_err(|_| None);
        let outcome = outcome.and_then(|it| it.map_err(Some));
        outcome.map_err(|error| self.tables_behind(&reading.view, tables, error))
    }

    fn tables_behind(
        &self,
        view: &View,
        tables: &BTreeSet<TableId>,
        error: Option<anyhow::Error>,
    ) -> Error {
        let late = tables.iter().find(|table| view.snapshot_for(**table).is_none());
        let name = late.or(tables.first()).map(|id| view.catalog.name_of(*id)).unwrap_or_default();
        let why = match error {
            Some(error) => format!("{error:#}"),
            None if late.is_some_and(|table| view.awaits_proof(*table)) => {
                "its rows from before the upgrade are still being checked".into()
            }
            None => "it is still taking in a large change".into(),
        };
        not_now(format!(
            "cannot read {name} at {} yet: {why}; other tables are not affected",
            view.position
        ))
    }

    fn view_of(&self, cut: Arc<Cut>) -> Arc<View> {
        View::new(Snapshot::of(cut).into(), BTreeMap::new(), &self.holder).into()
    }

    pub fn available(&self) -> Result<Arc<View>> {
        let starting = || not_now("this query node is starting, and has no position yet".into());
        self.newest.borrow().clone().ok_or_else(starting)
    }

    /// A snapshot that includes every commit that was acknowledged before this call.
    pub async fn latest(&self, deadline: Instant) -> Result<Arc<View>> {
        let asked_at = Instant::now();
        let held = self.available().map_or(Lsn::ZERO, |view| view.position);
        let committed = self.committed_beyond(held, deadline).await?;
        self.wanted.send_if_modified(|wanted| {
            std::mem::replace(wanted, committed.max(*wanted)) < committed
        });
        let snapshot = self.reach(committed, deadline).await;
        let snapshot = snapshot.ok_or_else(|| self.behind(Some(committed)))?;
        // The pageservers have vouched for any other, by taking a step to it.
        if snapshot.position > committed && snapshot.position == snapshot.start.cut.position {
            self.committed_beyond(snapshot.position, deadline).await?;
        }
        let mut health = self.health.lock();
        (health.current_at, health.staleness) = (health.current_at.max(Some(asked_at)), None);
        Ok(snapshot)
    }

    /// How far the log is committed. It must include a position that this node had before it asked.
    async fn committed_beyond(&self, held: Lsn, deadline: Instant) -> Result<Lsn> {
        match timeout_at(deadline, self.rounds.committed_position()).await {
            Ok(committed) if committed >= held => Ok(committed),
            Ok(_) => {
                Err(not_now(OtherHistory { what: "the columnar view", position: held }.to_string()))
            }
            Err(_) => Err(self.behind(None)),
        }
    }

    /// For roles and privileges. It comes with the reason if it is not known to be the latest.
    pub async fn latest_if_possible(&self) -> Result<(Arc<View>, Option<Error>)> {
        let wait = match self.available() {
            Err(_) => FIRST_ROLES_WAIT,
            Ok(_) if self.health.lock().staleness.is_some() => ROLES_WAIT_IN_OUTAGE,
            Ok(_) => ROLES_WAIT,
        };
        match self.latest(Instant::now() + wait).await {
            Ok(snapshot) => Ok((snapshot, None)),
            Err(error) => Ok((self.available()?, Some(error))),
        }
    }

    /// Fails unless the node's newest catalog has every withdrawal of a right that has been acknowledged.
    pub async fn check_rights(&self, deadline: Instant) -> Result<()> {
        if self.lease.is_held() {
            return Ok(());
        }
        let is_outage = self.health.lock().staleness.is_some();
        let soon = Instant::now() + ROLES_WAIT_IN_OUTAGE;
        let latest = self.latest(if is_outage { deadline.min(soon) } else { deadline }).await;
        latest.map(drop).map_err(|why| {
            not_now(format!(
                "this node has been behind for too long, so privileges may have been revoked that it does not know of: {}",
                why.message
            ))
        })
    }

    async fn reach(&self, position: Lsn, deadline: Instant) -> Option<Arc<View>> {
        let mut newest = self.newest.subscribe();
        let reached = newest.wait_for(|it| it.as_ref().is_some_and(|it| it.position >= position));
        timeout_at(deadline, reached).await.ok()?.ok()?.clone()
    }

    fn behind(&self, committed: Option<Lsn>) -> Error {
        let own = self.available().map_or(Lsn::ZERO, |snapshot| snapshot.position);
        let distance = match committed {
            Some(committed) => format!(
                "this node is at {own}, {} bytes of log behind the committed position {committed}",
                committed.bytes_since(own)
            ),
            None => format!(
                "the safekeepers cannot say how far the log is committed, which takes a majority \
                 of them and a primary; this node is at {own}"
            ),
        };
        let health = self.health.lock();
        let age = match health.current_at {
            Some(at) => format!("is at most {:.1} s behind", at.elapsed().as_secs_f64()),
            None => "has not caught up since it started".to_owned(),
        };
        let cause = health.problem.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        not_now(format!("cannot read at the latest position: {distance}, and {age}{cause}"))
    }

    pub fn wanted(&self) -> watch::Receiver<Lsn> {
        self.wanted.subscribe()
    }

    pub fn publish(&self, view: Arc<View>) {
        // Before the first cut comes one at 0, which has not even the roles.
        let least = self.available().map_or(Lsn(1), |newest| newest.position);
        // An earlier release's catalog can lack rights, and have SQL that means something else.
        if view.position < least || !view.catalog.is_whole() {
            return;
        }
        let before = self.newest.send_replace(Some(view.clone()));
        let laggards = view.laggards.values().map(|laggard| laggard.furthest());
        let snapshots = Vec::from_iter(laggards.chain([view.start.clone()]));
        METRICS.tail_rows.set(snapshots.iter().map(|it| it.tail_rows() as i64).sum());
        METRICS.foreseen_rows.set(snapshots.iter().map(|it| it.foreseen_rows() as i64).sum());
        METRICS.tables_behind.set(view.laggards.len() as i64);

        if self.asked_at.lock().is_some_and(|at| at.elapsed() < ASKED_LATELY) {
            let mut recent = self.recent.lock();
            before.iter().for_each(|it| recent.push_front((Instant::now(), it.clone())));
            recent.truncate(RECENT_MAX);
        }
        let mut landmarks = self.landmarks.lock();
        match before {
            Some(before) if before.start.cut.stamp != view.start.cut.stamp => landmarks.clear(),
            // `available` goes back to it for the tables that are now behind.
            Some(before) if before.laggards.len() < view.laggards.len() => {
                landmarks.push_front((Instant::now(), before))
            }
            _ => {}
        }
        if landmarks.front().is_none_or(|(at, _)| at.elapsed() >= LANDMARK_INTERVAL) {
            landmarks.push_front((Instant::now(), view));
        }
        landmarks.truncate(LANDMARKS_MAX);
    }

    pub fn forget_landmarks(&self) {
        self.landmarks.lock().clear();
        self.recent.lock().clear();
        self.pasts.lock().clear();
    }

    pub fn set_problem(&self, problem: String) {
        if self.health.lock().problem.replace(problem.clone()).as_ref() != Some(&problem) {
            tracing::warn!("cannot follow the log: {problem}");
        }
    }

    pub fn set_doubt(&self, doubt: Option<String>) {
        self.health.lock().doubt = doubt;
    }

    pub fn clear_problem(&self) {
        self.health.lock().problem = None;
    }

    /// Called again and again, it keeps the status true while no query asks.
    pub async fn probe(&self) {
        if let Err(error) = self.latest(Instant::now() + PROBE_WAIT).await {
            self.health.lock().staleness = Some(error.message);
        }
        self.pasts.lock().retain(|(at, _)| at.elapsed() < PAST_KEPT);
        self.recent.lock().retain(|(at, _)| at.elapsed() < RECENT_KEPT);
        sleep(PROBE_INTERVAL).await;
    }

    pub fn status(&self) -> Status {
        let (newest, health) = (self.available().ok(), self.health.lock());
        let failing = newest.as_ref().and_then(|view| {
            let mut laggards = view.laggards.iter();
            let (table, why) = laggards.find_map(|(id, it)| Some((*id, it.failure()?)))?;
            Some(format!("{} cannot be read fresh: {why}", view.catalog.name_of(table)))
        });
        let problems = [&health.staleness, &health.problem, &health.doubt, &failing];
        Status {
            state: if health.current_at.is_some() { State::Up } else { State::CatchingUp },
            consumed: newest.as_ref().map(|snapshot| snapshot.position),
            columnar: newest
                .map(|view| view.start.cut.complete_through)
                .filter(|it| *it > Lsn::ZERO),
            lost_objects: self.lake.lost(),
            problem: problems.into_iter().flatten().next().cloned(),
            ..Status::default()
        }
    }
}

fn not_now(message: String) -> Error {
    SqlState::CANNOT_CONNECT_NOW.error(message)
}
