//! Moves tables to newer cuts, which lets go of the older part of their tails.
//!
//! A cut falls inside a step. The *bridge* is the short difference from the cut to that step's end.
//! Most tables cross one bridge together. One that was behind, here or in the cut, gets its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::{Known, ReadAt, Request, Target};
use lake::Cut;
use rows::TableId;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Laggard, RETRY_PAUSE};
use crate::positions::Positions;
use crate::snapshot::Snapshot;
use crate::task::Task;

const REMEMBERED_STEPS_MAX: usize = 4096;
const OWN_BRIDGES_MAX: usize = 16;

/// `None` if it has failed. The steps need no bridge, and do not stop for want of one.
type Bridge = Task<Option<Arc<Snapshot>>>;

pub struct Bridges {
    positions: Arc<Positions>,
    done: Arc<Notify>,
    /// The ends of steps since the cut. The current one is the last.
    steps: VecDeque<Target>,
    common: Option<Bridge>,
    own: BTreeMap<TableId, Bridge>,
}

impl Bridges {
    pub fn new(positions: Arc<Positions>, done: Arc<Notify>) -> Bridges {
        Bridges { positions, done, steps: VecDeque::new(), common: None, own: BTreeMap::new() }
    }

    pub fn start_from(&mut self, cut: Target) {
        (self.steps, self.common, self.own) = ([cut].into(), None, BTreeMap::new());
    }

    /// With fewer steps to choose from, a bridge is a little longer.
    pub fn note_step(&mut self, end: Target) {
        if self.steps.len() >= REMEMBERED_STEPS_MAX {
            self.steps = self.steps.iter().step_by(2).cloned().collect();
        }
        self.steps.push_back(end);
    }

    /// Crosses the bridges that are ready, and begins those that are missing. Says whether any
    /// table has moved.
    pub fn tend(
        &mut self,
        newest: &Arc<Cut>,
        current: &mut Arc<Snapshot>,
        laggards: &mut BTreeMap<TableId, Laggard>,
    ) -> bool {
        let (positions, mut has_moved) = (self.positions.clone(), false);
        if let Some(outcome) = self.common.as_ref().and_then(Task::outcome) {
            self.common = None;
            if let Some(bridge) = outcome {
                (*current, has_moved) = (current.rebased(&bridge, &positions.space).into(), true);
                self.steps.retain(|step| step.position >= bridge.position);
            }
        }
        if self.common.is_none() && newest.stamp > current.cut.stamp {
            self.common =
                self.step_from(newest.position).map(|to| self.build(newest, None, to.position));
        }

        let (cut, stragglers) = (current.cut.clone(), Vec::from_iter(current.on_older_cuts()));
        self.own.retain(|table, _| laggards.contains_key(table) || stragglers.contains(table));
        for table in stragglers {
            if let Some(bridge) = self.own_bridge(table, current, &cut) {
                has_moved |= Arc::make_mut(current).cross(table, &bridge, &positions.space);
            }
        }
        for (&table, laggard) in laggards.iter_mut().filter(|it| it.1.rows.cut.stamp < cut.stamp) {
            let reached = cut.cursor.position_of(table).unwrap_or_default();
            if reached >= laggard.heading().unwrap_or(laggard.rows.position) {
                laggard.restart(Snapshot::of_one(cut.clone(), table));
                has_moved = true;
            } else if laggard.heading().is_none()
                && let Some(bridge) = self.own_bridge(table, &laggard.rows, &cut)
            {
                let mut rows = Snapshot::clone(&laggard.rows);
                if rows.cross(table, &bridge, &positions.space) {
                    (laggard.rows, has_moved) = (rows.alone(table).into(), true);
                }
            }
        }
        has_moved
    }

    fn step_from(&self, position: Lsn) -> Option<&Target> {
        self.steps.get(self.steps.partition_point(|step| step.position < position))
    }

    /// The table's bridge to `cut` or to one before it, once that is ready.
    fn own_bridge(
        &mut self,
        table: TableId,
        rows: &Snapshot,
        cut: &Arc<Cut>,
    ) -> Option<Arc<Snapshot>> {
        if let Some(bridge) = self.own.get(&table) {
            let outcome = bridge.outcome()?;
            self.own.remove(&table);
            return outcome.filter(|bridge| bridge.cut.stamp > rows.cut_of(table).stamp);
        }
        let reached = cut.cursor.position_of(table);
        if reached == rows.cut_of(table).cursor.position_of(table) {
            // Both cuts have the same rows of it, so this bridge has no length.
            return Some(Snapshot::of_one(cut.clone(), table).into());
        }
        let to = rows.step_of(table, self.step_from(reached?)?.position).min(rows.position);
        if reached <= Some(to) && self.own.len() < OWN_BRIDGES_MAX {
            self.own.insert(table, self.build(cut, Some(table), to));
        }
        None
    }

    fn build(&self, cut: &Arc<Cut>, only: Option<TableId>, to: Lsn) -> Bridge {
        let (cut, positions) = (cut.clone(), self.positions.clone());
        let known = match self.step_from(to).filter(|step| step.position == to) {
            Some(step) => Known::AtEnd(step.catalog.clone()),
            None => Known::Nothing,
        };
        Task::spawn(self.done.clone(), async move {
            match read_bridge(cut, only, to, known, &positions).await {
                Ok(bridge) => return Some(bridge.into()),
                Err(error) => tracing::warn!("cannot move to a newer cut: {error:#}"),
            }
            sleep(RETRY_PAUSE).await;
            None
        })
    }
}

async fn read_bridge(
    cut: Arc<Cut>,
    only: Option<TableId>,
    to: Lsn,
    known: Known,
    positions: &Positions,
) -> Result<Snapshot> {
    let start = match only {
        Some(table) => Snapshot::of_one(cut, table),
        None => Snapshot::of(cut),
    };
    if start.position == to {
        if start.cursor.fingerprint.is_some() {
            positions.feed.confirm(start.cursor.clone(), &start.target()).await?;
        }
        return Ok(start);
    }
    let mut request = Request { known, ..Request::new(start.cursor.clone(), ReadAt::exactly(to)) };
    match only {
        Some(table) => request.scope.only = Some([table].into()),
        None => request.scope.patience = Some(positions.patience),
    }
    let bridge =
        start.advanced(positions.feed.diff(request).await?, &positions.space, None).await?.snapshot;
    match only.and_then(|table| bridge.cursor.failure(table)) {
        Some(why) => anyhow::bail!("{why}"),
        None => Ok(bridge),
    }
}
