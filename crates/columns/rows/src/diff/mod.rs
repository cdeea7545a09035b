//! The difference between the tables at two positions.
//!
//! A [`Plan`] names the blocks that can differ, and cuts them into [`Task`]s that can run side by
//! side. Each gives a [`Piece`] of bounded size. The pieces of a table follow its addresses, and
//! every replica finds the same rows, so a reader can go on from a [`Place`] on another one.

mod plan;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use pgformat::heap::HeapAddress;
use pgformat::relation::BlockNumber;
use pgformat::state::Xid;
use serde::{Deserialize, Serialize};

pub use plan::{ChangedBlocks, Plan, TablePlan};
pub use task::{Task, TaskKey};

use crate::cursor::Settled;
use crate::unsettled::Unsettled;
use crate::{Batch, Column, Table, TableId, Tuples};

/// What a reader wants. The default is every table that is not behind, however long that takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scope {
    /// The cursor that results is good for these tables alone.
    pub only: Option<BTreeSet<TableId>>,
    /// Tables that would take longer are left behind.
    pub patience: Option<Patience>,
    /// A transaction that has written so many blocks of a table has its rows sent while it runs, and
    /// not again when it commits.
    pub foresees: Option<u64>,
    /// The rows that end come with their values of these columns, where that takes no further reading.
    pub ended_values: Arc<ColumnNumbers>,
}

pub type ColumnNumbers = BTreeMap<TableId, BTreeSet<i16>>;

impl Scope {
    /// Those of [`Scope::ended_values`] that the table has.
    pub fn ended_columns(&self, table: &Table) -> Option<Arc<[Column]>> {
        let wanted = self.ended_values.get(&table.id)?;
        Some(table.columns.iter().filter(|it| wanted.contains(&it.number)).cloned().collect())
    }
}

/// For each shard's part of a difference.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Patience {
    /// The tables with the most blocks to compare are left, until the rest have no more than this.
    pub blocks: u64,
    /// Then so is every table that has not been sent in this time.
    pub time: Duration,
}

/// What is known of a difference before any table's page is read. It is the same on every shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub position: Lsn,
    /// For these the reader must forget all that it has. All their rows follow, unless it has them behind.
    pub reset: BTreeSet<TableId>,
    /// Foreseen transactions that have committed. What the reader holds of them takes effect first,
    /// and the pieces go on from there.
    pub fulfilled: Vec<(TableId, Xid)>,
    pub(crate) settled: BTreeMap<TableId, Settled>,
}

/// What happened to a range of one table's addresses.
#[derive(Clone, Debug)]
pub struct Changes {
    pub table: TableId,
    /// The versions that were visible and no longer are, in order. They go before `born` comes:
    /// an address can be in both.
    pub ended: Vec<HeapAddress>,
    pub born: Batch,
}

pub struct Piece {
    /// As in [`Changes`], but not yet decoded. For a foreseen transaction, they are of the rows that
    /// its commit would add.
    pub ended: Vec<HeapAddress>,
    pub born: Tuples,
    /// A row for each of `ended`, or `None`. See [`Scope::ended_values`].
    pub ended_values: Option<Tuples>,
    pub progress: Progress,
}

/// What a piece means for the reader's cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// In the piece's table. This and the earlier pieces have covered all before it.
    pub next: Place,
    /// Visible rows that a foreseen transaction's commit would end, in order.
    pub doomed: Vec<HeapAddress>,
    pub stop: Option<Stop>,
    pub(crate) unsettled: Unsettled,
}

/// Why nothing more comes of a table, or of a foreseen transaction. What has come is of no use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stop {
    /// See [`Patience`].
    Late,
    Failed(String),
}

impl Progress {
    pub fn late(table: TableId) -> Progress {
        Progress::stopped(table, Some(Xid(u64::MAX)), Stop::Late)
    }

    fn stopped(table: TableId, foreseen: Option<Xid>, stop: Stop) -> Progress {
        let address = HeapAddress { block: BlockNumber::MAX, slot: u16::MAX };
        let (doomed, unsettled) = Default::default();
        Progress { next: Place { table, foreseen, address }, doomed, stop: Some(stop), unsettled }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub table: TableId,
    /// A table's own changes come first, and then those of each foreseen transaction.
    pub foreseen: Option<Xid>,
    pub address: HeapAddress,
}
