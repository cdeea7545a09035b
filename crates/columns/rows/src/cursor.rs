//! A reader's place in the log, with all that the next difference needs to know of the past.
//!
//! Most tables are at the cursor's position. One that was too slow or could not be read is *behind*:
//! it stays where it was, and differences from this cursor pass it over. It is moved with a cursor of
//! its own, from [`Cursor::of`], and brought back with [`Cursor::adopt`].

use std::collections::{BTreeMap, BTreeSet};

use base::{Fingerprint, Lsn};
use pgformat::state::Xid;
use serde::{Deserialize, Serialize};

use crate::diff::{Outline, Progress, Stop};
use crate::unsettled::{Foreseen, Unsettled, Xids};
use crate::{Catalog, TableId};

/// Of all tables together, beyond one for each. Every difference copies and sends them all.
const ENTRIES_MAX: usize = 4096;

/// The default lies before everything: the difference from it is every row of every table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    position: Option<Lsn>,
    pub(crate) unsettled: BTreeMap<TableId, Unsettled>,
    behind: BTreeMap<TableId, Lag>,
    /// Of the log at the position, if known. Whoever stores or sends a cursor puts it alongside.
    #[serde(skip)]
    pub fingerprint: Option<Fingerprint>,
    /// Whether the log up to the position is enough to show that it is safe for a serializable reader.
    #[serde(skip)]
    pub is_known_safe: bool,
    /// [Their count](pgformat::state::ClusterState::catalog_changes) at the position, if known.
    #[serde(skip)]
    pub catalog_changes: Option<u64>,
}

/// Where a table was left, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// `None` if none of its rows are known.
    pub position: Option<Lsn>,
    /// `None` if it only takes longer than the others.
    pub failure: Option<String>,
}

impl Cursor {
    /// `None` for the default.
    pub fn position(&self) -> Option<Lsn> {
        self.position
    }

    pub fn position_of(&self, table: TableId) -> Option<Lsn> {
        self.behind.get(&table).map_or(self.position, |lag| lag.position)
    }

    pub fn behind(&self) -> &BTreeMap<TableId, Lag> {
        &self.behind
    }

    /// Why the table could not be moved to this position, if that is why it is behind.
    pub fn failure(&self, table: TableId) -> Option<&str> {
        self.behind.get(&table)?.failure.as_deref()
    }

    /// How many entries it has for open transactions.
    pub fn unsettled_count(&self) -> usize {
        self.unsettled.values().map(|unsettled| unsettled.blocks.len()).sum()
    }

    /// Whether the reader should go on holding what it was sent of this transaction's rows.
    pub fn foresees(&self, table: TableId, xid: Xid) -> bool {
        let foreseen = self.unsettled.get(&table).and_then(|it| it.foreseen.get(&xid));
        matches!(foreseen, Some(Foreseen::Blocks(_)))
    }

    /// Whether a difference would send more of a large transaction's rows, even with no new log.
    pub fn has_more_to_foresee(&self, blocks_min: u64) -> bool {
        let mut tables = self.unsettled.iter().filter(|(id, _)| !self.behind.contains_key(id));
        tables.any(|(_, unsettled)| {
            unsettled
                .worth_foreseeing(blocks_min)
                .iter()
                .any(|prospect| !prospect.backlog.is_empty())
        })
    }

    /// For differences of this table alone, from wherever it is.
    pub fn of(&self, table: TableId) -> Cursor {
        let unsettled = self.unsettled.get(&table).map(|unsettled| (table, unsettled.clone()));
        let (position, unsettled) = (self.position_of(table), unsettled.into_iter().collect());
        let fingerprint = self.fingerprint.filter(|_| position == self.position);
        Cursor { position, unsettled, fingerprint, ..Cursor::default() }
    }

    /// Takes the table from wherever it is in `other`, which must not be past this position.
    pub fn adopt(&mut self, table: TableId, other: &Cursor) {
        let position = other.position_of(table);
        assert!(position <= self.position, "table {table} would be ahead of its cursor");
        let failure = other.failure(table).map(str::to_owned);
        match position == self.position && failure.is_none() {
            true => self.behind.remove(&table),
            false => self.behind.insert(table, Lag { position, failure }),
        };
        match other.unsettled.get(&table) {
            Some(unsettled) => self.unsettled.insert(table, unsettled.clone()),
            None => self.unsettled.remove(&table),
        };
    }

    /// Has differences pass the table over, and says why. It stays where it is.
    pub fn hold_back(&mut self, table: TableId, failure: Option<String>) {
        self.behind.insert(table, Lag { position: self.position_of(table), failure });
    }

    /// Begins to move to the far end of a difference. It is there once every piece is recorded.
    pub fn begin(&mut self, outline: &Outline, catalog: &Catalog) {
        (self.position, self.fingerprint, self.is_known_safe, self.catalog_changes) =
            (Some(outline.position), None, false, None);
        let exists = |id: &TableId| catalog.table(*id).is_some_and(|it| it.file().is_some());
        self.behind.retain(|table, _| exists(table));
        self.unsettled.retain(|table, unsettled| {
            if let Some(settled) = outline.settled.get(table) {
                settled.xids.iter().for_each(|xids| drop(unsettled.blocks.remove(xids)));
                settled.foreseen.iter().for_each(|xid| drop(unsettled.foreseen.remove(xid)));
            }
            exists(table) && !outline.reset.contains(table) && !unsettled.is_empty()
        });
        if self.unsettled_count() > ENTRIES_MAX + self.unsettled.len() {
            self.unsettled.values_mut().for_each(Unsettled::merge_neighbours);
        }
    }

    /// `start` is the cursor that the difference began at.
    pub fn record(&mut self, progress: Progress, start: &Cursor) {
        let table = progress.next.table;
        match (progress.stop, progress.next.foreseen) {
            (Some(Stop::Late), _) => self.leave(table, start, None),
            (Some(Stop::Failed(why)), None) => self.leave(table, start, Some(why)),
            _ if self.behind.contains_key(&table) => {}
            (Some(Stop::Failed(_)), Some(xid)) => self.stop_foreseeing(table, xid),
            (None, _) if progress.unsettled.is_empty() => {}
            (None, _) => self.unsettled.entry(table).or_default().extend(progress.unsettled),
        }
    }

    /// Puts the table back to where it was at `start`. The first failure is the one that is kept.
    pub fn leave(&mut self, table: TableId, start: &Cursor, failure: Option<String>) {
        let failure = self.failure(table).map(str::to_owned).or(failure);
        self.adopt(table, start);
        self.hold_back(table, failure);
    }

    pub fn stop_foreseeing(&mut self, table: TableId, xid: Xid) {
        self.unsettled.entry(table).or_default().foreseen.insert(xid, Foreseen::Never);
    }
}

/// The entries of one table that a difference makes needless.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settled {
    pub xids: Vec<Xids>,
    pub foreseen: BTreeSet<Xid>,
}
