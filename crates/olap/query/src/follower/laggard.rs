//! A table that the steps have left behind, and that moves by leaps of its own until it is level.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use feed::Target;
use rows::TableId;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::company::{self, Errand};
use crate::positions::Positions;
use crate::snapshot::Snapshot;
use crate::task::Task;

/// After a failure it rests for four times as long as that took, and twice as long as the last time.
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Laggard {
    /// The table alone, as far as it has got.
    pub rows: Arc<Snapshot>,
    leap: Option<Leap>,
    /// How long the last leap took, if it succeeded.
    pub pace: Option<Duration>,
    setback: Option<Setback>,
}

#[derive(Clone)]
struct Leap {
    to: Lsn,
    /// It goes nowhere, and only condenses the tail.
    condenses: bool,
    began: Instant,
    task: Task<Result<Arc<Snapshot>, String>>,
}

#[derive(Clone)]
struct Setback {
    why: String,
    rest: Duration,
    until: Instant,
}

impl Laggard {
    pub fn new(rows: Snapshot) -> Laggard {
        Laggard { rows: rows.into(), leap: None, pace: None, setback: None }
    }

    /// Where the leap that is under way goes.
    pub fn heading(&self) -> Option<Lsn> {
        self.leap.as_ref().map(|leap| leap.to)
    }

    pub fn is_condensing(&self) -> bool {
        self.leap.as_ref().is_some_and(|leap| leap.condenses)
    }

    pub fn failure(&self) -> Option<&str> {
        self.setback.as_ref().map(|setback| &*setback.why)
    }

    /// As far as it can be had without waiting.
    pub fn furthest(&self) -> Arc<Snapshot> {
        let landed = self.leap.as_ref().and_then(|leap| leap.task.outcome()?.ok());
        landed.unwrap_or_else(|| self.rows.clone())
    }

    pub async fn after_its_leap(&self) -> Arc<Snapshot> {
        if let Some(leap) = &self.leap {
            let _ = leap.task.wait().await;
        }
        self.furthest()
    }

    /// Begins their leaps, but for those that have one under way, need none, or rest. Says whether it began any.
    pub fn send(
        all: &mut BTreeMap<TableId, Laggard>,
        to: &Target,
        positions: &Arc<Positions>,
        done: &Arc<Notify>,
    ) -> bool {
        let (mut has_begun, mut starts) = (false, Vec::new());
        for (&table, it) in all.iter_mut().filter(|(_, it)| it.leap.is_none()) {
            if it.rows.bloated(&positions.space).any(|it| it == table) {
                it.condense(table, positions, done);
                has_begun = true;
            } else if it.is_due(to, positions) {
                starts.push((table, it.rows.clone()));
            }
        }
        for (table, leap) in company::leaps(starts, to, Errand::Following, positions.clone()) {
            let task = Task::spawn(done.clone(), async move {
                let landed = leap.await.map_err(|error| format!("{error:#}"))?;
                match landed.cursor.failure(table) {
                    Some(why) => Err(why.to_owned()),
                    None => Ok(landed.into()),
                }
            });
            let leap = Leap { to: to.position, condenses: false, began: Instant::now(), task };
            all.entry(table).and_modify(|it| it.leap = Some(leap));
            has_begun = true;
        }
        has_begun
    }

    fn is_due(&self, to: &Target, positions: &Positions) -> bool {
        let rests = self.setback.as_ref().is_some_and(|it| Instant::now() < it.until);
        // It is not taken back into the steps until all is foreseen, and no more log may come.
        let has_work = self.rows.position < to.position
            || self.rows.position == to.position
                && self.rows.cursor.has_more_to_foresee(positions.large_blocks);
        has_work && !rests
    }

    fn condense(&mut self, table: TableId, positions: &Arc<Positions>, done: &Arc<Notify>) {
        let (rows, positions) = (self.rows.clone(), positions.clone());
        let task = Task::spawn(done.clone(), async move {
            let condensed = spawn_blocking(move || {
                let condensed = rows.condensed(table, &positions.lake, &positions.space);
                tokio::runtime::Handle::current().block_on(condensed).into()
            });
            condensed.await.map_err(|error| error.to_string())
        });
        let (to, began) = (self.rows.position, Instant::now());
        self.leap = Some(Leap { to, condenses: true, began, task });
    }

    pub fn give_up_leap_past(&mut self, position: Lsn) {
        self.leap.take_if(|leap| leap.to > position);
    }

    /// From a cut that has got further with it.
    pub fn restart(&mut self, rows: Snapshot) {
        if rows.position > self.rows.position {
            self.setback = None;
        }
        (self.rows, self.leap) = (rows.into(), None);
    }

    /// Takes the outcome of its leap, if there is one by now. Says whether there was.
    pub fn land(&mut self, positions: &Positions) -> bool {
        let outcome =
            self.leap.as_ref().and_then(|leap| Some((leap.task.outcome()?, leap.began.elapsed())));
        let Some((outcome, took)) = outcome else { return false };
        // They have the tail as it was.
        if self.is_condensing() {
            positions.forget_landmarks();
        }
        (self.leap, self.pace) = (None, outcome.is_ok().then_some(took));
        match outcome {
            Ok(landed) => (self.rows, self.setback) = (landed, None),
            Err(why) => {
                let last = self.setback.as_ref().map_or(Duration::ZERO, |setback| setback.rest);
                let rest = (last * 2).clamp(REST_MIN, REST_MAX).max(took * 4);
                self.setback = Some(Setback { why, rest, until: Instant::now() + rest });
            }
        }
        true
    }
}
