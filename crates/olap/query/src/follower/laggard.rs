//! A table that the steps have left behind, and that moves by leaps of its own until it is level.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use feed::Target;
use rows::TableId;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::positions::Positions;
use crate::snapshot::Snapshot;
use crate::task::Task;

/// After a failure it rests for four times as long as that took, and twice as long as the last time.
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(30);

/// Each has a few pieces in flight.
static LEAPS: Semaphore = Semaphore::const_new(32);

/// A load into many partitions queues for all of those. So tables with the same columns also share one of these.
static SPARE_LEAPS: [Semaphore; 64] = [const { Semaphore::const_new(1) }; 64];

async fn turn(table: TableId, target: &Target) -> impl Send + use<> {
    let columns = target.catalog.table(table).into_iter().flat_map(|it| it.columns.iter());
    let mut hasher = DefaultHasher::new();
    columns.for_each(|column| column.name.hash(&mut hasher));
    tokio::select! {
        biased;
        turn = LEAPS.acquire() => turn,
        turn = SPARE_LEAPS[hasher.finish() as usize % SPARE_LEAPS.len()].acquire() => turn,
    }
}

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

    /// Begins a leap, unless one is under way or needless, or it rests. Says whether it did.
    pub fn leap(
        &mut self,
        table: TableId,
        to: &Target,
        positions: &Arc<Positions>,
        done: &Arc<Notify>,
    ) -> bool {
        if self.leap.is_none() && self.rows.bloated(&positions.space).any(|it| it == table) {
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
            return true;
        }
        let rests = self.setback.as_ref().is_some_and(|it| Instant::now() < it.until);
        // It is not taken back into the steps until all is foreseen, and no more log may come.
        let has_work = self.rows.position < to.position
            || self.rows.position == to.position
                && self.rows.cursor.has_more_to_foresee(positions.large_blocks);
        if self.leap.is_some() || rests || !has_work {
            return false;
        }
        let (from, target, positions) = (self.rows.clone(), to.clone(), positions.clone());
        let task = Task::spawn(done.clone(), async move {
            let _turn = turn(table, &target).await;
            let landed =
                from.leap([table].into(), &target, Some(positions.large_blocks), &positions);
            let landed = landed.await.map_err(|error| format!("{error:#}"))?;
            match landed.cursor.failure(table) {
                Some(why) => Err(why.to_owned()),
                None => Ok(landed.into()),
            }
        });
        self.leap = Some(Leap { to: to.position, condenses: false, began: Instant::now(), task });
        true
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
