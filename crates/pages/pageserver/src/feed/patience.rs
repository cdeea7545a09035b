//! Which tables a difference leaves behind, so that the others need not wait for them.
//!
//! Leaving a table helps only if that table is what takes long. After a stall, or on full cores, the busiest tables
//! merely have more small commits to show, and would only be slower by themselves. So as many blocks as small commits
//! explain are *ordinary*. They are let in, and given more time, unless they take a [detour](Detours). See journal 311.

use std::collections::BTreeSet;
use std::time::Duration;

use rows::diff::Plan;
use rows::{Patience, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const ORDINARY_BLOCKS_PER_TRANSACTION: u64 = 4;
/// Of the reader's patience. Other tables wait no longer than this, even for a table that has more small commits than
/// steps can keep up with.
const ORDINARY_BLOCKS_FACTOR: u64 = 4;
const ORDINARY_TIME_FACTOR: u32 = 10;

#[derive(Default)]
pub struct Limits {
    pub too_large: BTreeSet<TableId>,
    /// Up to this many are not a large difference.
    pub ordinary_blocks: u64,
    ordinary: BTreeSet<TableId>,
    /// When the difference began, and how long it may take.
    time: Option<(Instant, Duration)>,
}

impl Limits {
    /// For a difference in which so many transactions began.
    pub fn new(plan: &Plan, patience: Patience, transactions: u64) -> Limits {
        let ordinary_blocks = (transactions.saturating_mul(ORDINARY_BLOCKS_PER_TRANSACTION))
            .min(patience.blocks.saturating_mul(ORDINARY_BLOCKS_FACTOR));
        let (tables, unusual) = (plan.tables.iter(), plan.tables_beyond(ordinary_blocks));
        Limits {
            too_large: plan.tables_beyond(patience.blocks.max(ordinary_blocks)),
            ordinary_blocks,
            ordinary: tables.map(|it| it.table).filter(|it| !unusual.contains(it)).collect(),
            time: Some((Instant::now(), patience.time)),
        }
    }

    pub fn has_deadline(&self) -> bool {
        self.time.is_some()
    }

    /// For a table whose rows turn out to be large.
    pub fn note_unusual(&mut self, table: TableId) {
        self.ordinary.remove(&table);
    }

    fn deadline(&self, is_ordinary: bool) -> Option<Instant> {
        let factor = if is_ordinary { ORDINARY_TIME_FACTOR } else { 1 };
        self.time.map(|(began, time)| began + time * factor)
    }

    pub fn is_in_time(&self, table: TableId) -> bool {
        self.deadline(self.ordinary.contains(&table)).is_none_or(|it| Instant::now() < it)
    }

    pub async fn until_late(&self, table: TableId, detours: &Detours) {
        let (Some(soon), Some(last)) =
            (self.deadline(false), self.deadline(self.ordinary.contains(&table)))
        else {
            return std::future::pending().await;
        };
        sleep_until(soon).await;
        let mut detours = detours.0.subscribe();
        let _ = tokio::time::timeout_at(last, detours.wait_for(|all| all.contains(&table))).await;
    }
}

/// The tables for which a piece just now waits for the store or for another shard, or has large values to decode.
#[derive(Default)]
pub struct Detours(watch::Sender<Vec<TableId>>);

/// It lasts until this is dropped.
pub struct Detour<'a>(&'a Detours, TableId);

impl Detours {
    pub fn begin(&self, table: TableId) -> Detour<'_> {
        self.0.send_modify(|all| all.push(table));
        Detour(self, table)
    }
}

impl Drop for Detour<'_> {
    fn drop(&mut self) {
        let Detour(detours, table) = self;
        detours.0.send_modify(|all| _ = all.extract_if(.., |it| it == table).next());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_slow_step_leaves_an_ordinary_table_only_while_it_takes_a_detour() {
        let [ordinary, unusual] = [1, 2].map(|oid| TableId { database: 1, oid });
        let (time, detours) = (Duration::from_secs(20), Detours::default());
        let time = Some((Instant::now() - time, time));
        let limits = Limits { ordinary: [ordinary].into(), time, ..Limits::default() };
        limits.until_late(unusual, &detours).await;
        assert!(limits.is_in_time(ordinary) && !limits.is_in_time(unusual));

        let (_others, own) = (detours.begin(unusual), [(); 2].map(|()| detours.begin(ordinary)));
        let [first, second] = own;
        drop(first);
        limits.until_late(ordinary, &detours).await;
        assert!(limits.is_in_time(ordinary));
        drop(second);
        assert!(limits.until_late(ordinary, &detours).now_or_never().is_none());
    }
}
