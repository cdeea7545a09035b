//! Moves many tables that are behind to one position, in few differences.
//!
//! A difference has a cost of its own, which follows the size of the catalog and of the log in memory. So one for each of
//! a table's partitions would cost their square. Tables with the same columns that stand at one position go as a
//! *company*. It has a step's patience: a table that is large or slow is left, and goes alone afterwards.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use anyhow::Result;
use feed::Target;
use futures::FutureExt;
use itertools::Itertools;
use rows::{Patience, TableId};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::metrics::METRICS;
use crate::positions::Positions;
use crate::snapshot::Snapshot;

const TABLES_MIN: usize = 4;
const TABLES_MAX: usize = 256;

/// Of a step's time. Only tables of its own family wait for it.
const TIME_FACTOR: u32 = 10;

/// Each has a few pieces in flight.
static LEAPS: Semaphore = Semaphore::const_new(32);

/// A load into many partitions queues for all of those. So tables with the same columns also share one of these.
static SPARE_LEAPS: [Semaphore; 64] = [const { Semaphore::const_new(1) }; 64];

/// Who a leap is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Errand {
    /// It waits for a turn, and is sent the rows of large open transactions too.
    Following,
    Statement,
}

/// A table, and a snapshot of it alone.
pub type Start = (TableId, Arc<Snapshot>);

/// Each table's leap, a company's one after another. Nothing happens until one is polled.
pub fn leaps<P: Deref<Target = Positions> + Clone + Send + Sync>(
    starts: Vec<Start>,
    to: &Target,
    errand: Errand,
    positions: P,
) -> Vec<(TableId, impl Future<Output = Result<Snapshot>> + Send + use<P>)> {
    let families = starts.into_iter().into_group_map_by(|(table, from)| {
        (family(*table, to), from.cursor.position(), Arc::as_ptr(&from.catalog))
    });
    let mut all = Vec::new();
    for ((family, position, _), members) in families {
        for members in members.chunks(TABLES_MAX) {
            let way = Way { to: to.clone(), family, errand, positions: positions.clone() };
            let goes_together = members.len() >= TABLES_MIN && position.is_some();
            let company = goes_together.then(|| way.clone().together(members.to_vec()).shared());
            for (table, from) in members.iter().cloned() {
                let (way, company) = (way.clone(), company.clone());
                all.push((table, async move {
                    if let Some(company) = company
                        && let Some(landed) = company.await.filter(|it| !it.is_behind(table))
                    {
                        METRICS.shared_leaps.inc();
                        return Ok(landed.alone(table));
                    }
                    way.go(&from, vec![table], None).await
                }));
            }
        }
    }
    all
}

fn family(table: TableId, at: &Target) -> usize {
    let columns = at.catalog.table(table).into_iter().flat_map(|it| it.columns.iter());
    let mut hasher = DefaultHasher::new();
    columns.for_each(|column| column.name.hash(&mut hasher));
    hasher.finish() as usize
}

#[derive(Clone)]
struct Way<P> {
    to: Target,
    family: usize,
    errand: Errand,
    positions: P,
}

impl<P: Deref<Target = Positions>> Way<P> {
    /// `None` if it has failed. Each table's own leap will then say why.
    async fn together(self, members: Vec<Start>) -> Option<Arc<Snapshot>> {
        let mut from = Snapshot::clone(&members[0].1);
        members[1..].iter().for_each(|(table, alone)| from.adopt(*table, alone));
        let Patience { blocks, time } = self.positions.patience;
        let patience = Some(Patience { blocks, time: time * TIME_FACTOR });
        let tables = members.iter().map(|(table, _)| *table).collect();
        self.go(&from, tables, patience).await.ok().map(Arc::new)
    }

    async fn go(
        &self,
        from: &Snapshot,
        tables: Vec<TableId>,
        patience: Option<Patience>,
    ) -> Result<Snapshot> {
        let is_following = self.errand == Errand::Following;
        let _turn = if is_following { self.turn().await } else { None };
        let foresees = is_following.then_some(self.positions.large_blocks);
        from.leap(tables.into_iter().collect(), &self.to, foresees, patience, &self.positions).await
    }

    async fn turn(&self) -> Option<SemaphorePermit<'static>> {
        tokio::select! {
            biased;
            turn = LEAPS.acquire() => turn.ok(),
            turn = SPARE_LEAPS[self.family % SPARE_LEAPS.len()].acquire() => turn.ok(),
        }
    }
}
