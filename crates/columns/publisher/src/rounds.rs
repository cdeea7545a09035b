//! Keeps the partitions or heirs of one parent in step, as long as none takes long.
//!
//! A parent can be published only with all its members at one position. So their jobs for one position
//! are a *round*: a cut takes all of them or none, and no member begins another job meanwhile.
//! Tables that [a transaction ties together](crate::ties) count as one family too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Lsn;
use rows::{Catalog, TableId};
use tokio::time::Instant;

use crate::commits::Groups;

/// How long a round is waited for, from when it began or one of its jobs last ended.
const PATIENCE: Duration = Duration::from_secs(20);
/// For a member that was slow the last time too, whose parent would otherwise never move.
const PATIENCE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Rounds {
    families: Groups<TableId>,
    /// By family and position.
    awaited: BTreeSet<(TableId, Lsn)>,
}

pub enum Progress {
    Running { since: Instant, was_slow: bool },
    Ended(Instant),
}

impl Rounds {
    /// The rounds must then be reviewed.
    pub fn note_families<'a>(
        &mut self,
        catalog: &Catalog,
        tied: impl Iterator<Item = &'a BTreeSet<TableId>>,
    ) {
        self.families = Groups::default();
        for parent in catalog.all_tables() {
            let children = parent.children.iter().map(|&oid| TableId { oid, ..parent.id });
            children.for_each(|child| self.families.join(child, parent.id));
        }
        tied.for_each(|tables| self.families.join_all(tables));
    }

    pub fn family(&self, table: TableId) -> TableId {
        self.families.least(table)
    }

    /// Given each job's table, the position that it is for, and how far it is.
    pub fn review(&mut self, now: Instant, jobs: impl Iterator<Item = (TableId, Lsn, Progress)>) {
        let mut rounds = BTreeMap::<_, (Instant, Duration)>::new();
        for (table, target, progress) in jobs {
            let (at, patience) = match progress {
                Progress::Running { since, was_slow: false } => (since, PATIENCE),
                Progress::Running { since, was_slow: true } => (since, PATIENCE_MAX),
                Progress::Ended(at) => (at, Duration::ZERO),
            };
            let round = rounds.entry((self.family(table), target)).or_insert((at, patience));
            *round = (round.0.max(at), round.1.max(patience));
        }
        rounds.retain(|_, (at, patience)| now.saturating_duration_since(*at) < *patience);
        self.awaited = rounds.into_keys().collect();
    }

    pub fn may_start(&self, table: TableId) -> bool {
        let family = self.family(table);
        self.awaited.range((family, Lsn::ZERO)..=(family, Lsn::MAX)).next().is_none()
    }

    pub fn may_take(&self, table: TableId, target: Lsn) -> bool {
        !self.awaited.contains(&(self.family(table), target))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_move_together_unless_one_takes_long() {
        let [top, middle, quick, slow, idle, other] =
            [1, 2, 3, 4, 5, 6].map(|oid| TableId { database: 5, oid });
        let (mut rounds, since) = (Rounds::default(), Instant::now());
        for (child, parent) in [(middle, top), (quick, middle), (slow, top), (idle, top)] {
            rounds.families.join(child, parent);
        }
        let at = |seconds| since + Duration::from_secs(seconds);
        let running = |was_slow| Progress::Running { since, was_slow };
        for (now, progress, is_over) in [
            (25, running(false), false),
            (25, Progress::Ended(at(24)), true),
            (35, running(false), true),
            (35, running(true), false),
            (75, running(true), true),
        ] {
            let ended = [quick, other].map(|table| (table, Lsn(1), Progress::Ended(at(10))));
            rounds.review(at(now), ended.into_iter().chain([(slow, Lsn(1), progress)]));
            assert_eq!([rounds.may_take(quick, Lsn(1)), rounds.may_start(idle)], [is_over; 2]);
            assert!(rounds.may_take(other, Lsn(1)) && rounds.may_start(other));
        }
    }
}
