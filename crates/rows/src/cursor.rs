//! A reader's place in the log, with all that the next difference needs to know of the past.

use std::collections::BTreeMap;

use base::Lsn;
use pgformat::relation::BlockNumber;
use pgformat::state::Xid;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::TableId;
use crate::diff::{Outline, Progress};

/// The default lies before everything: the difference from it is every row of every table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    position: Option<Lsn>,
    pub(crate) unsettled: Unsettled,
    failures: BTreeMap<TableId, String>,
}

/// For each open transaction, the blocks whose visible rows its commit would change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsettled(pub(crate) BTreeMap<(Xid, TableId), RoaringBitmap>);

impl Unsettled {
    pub(crate) fn add(&mut self, xid: Xid, table: TableId, block: BlockNumber) {
        self.0.entry((xid, table)).or_default().insert(block);
    }
}

impl Cursor {
    /// `None` for the default.
    pub fn position(&self) -> Option<Lsn> {
        self.position
    }

    /// The tables whose rows are not known at this position, and why. Whatever a reader has of
    /// them is incomplete. They stay so until a difference resets them.
    pub fn failures(&self) -> &BTreeMap<TableId, String> {
        &self.failures
    }

    /// How many pairs of an open transaction and a table it remembers.
    pub fn unsettled_count(&self) -> usize {
        self.unsettled.0.len()
    }

    /// Begins to move to the far end of a difference. It is there once every piece is recorded.
    pub fn begin(&mut self, outline: &Outline) {
        self.position = Some(outline.position);
        let is_kept =
            |table: &TableId| !outline.reset.contains(table) && !outline.gone.contains(table);
        self.failures.retain(|table, _| is_kept(table));
        self.unsettled.0.retain(|(xid, table), _| !outline.settled.contains(xid) && is_kept(table));
    }

    pub fn record(&mut self, progress: Progress) {
        for (key, blocks) in progress.unsettled.0 {
            *self.unsettled.0.entry(key).or_default() |= blocks;
        }
        if let Some(why) = progress.failure {
            self.failures.entry(progress.next.table).or_insert(why);
        }
    }
}
