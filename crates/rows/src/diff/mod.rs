//! The difference between the tables at two positions.
//!
//! A [`Plan`] names the blocks that can differ, and cuts them into [`Task`]s that can run side by
//! side. Each gives a [`Piece`] of bounded size. The pieces of a table follow its addresses, and
//! every replica finds the same rows, so a reader can go on from a [`Place`] on another one.

mod plan;
mod task;

use std::collections::BTreeSet;

use base::Lsn;
use pgformat::heap::HeapAddress;
use pgformat::state::Xid;
use serde::{Deserialize, Serialize};

pub use plan::{ChangedBlocks, Plan};
pub use task::Task;

use crate::cursor::Unsettled;
use crate::{Batch, TableId, Tuples};

/// Which tables a reader wants. The default is all of them, each with as few rows as possible.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scope {
    /// The cursor that results is good for these tables alone.
    pub only: Option<BTreeSet<TableId>>,
    /// Tables to be sent whole, whether or not they need to be.
    pub reset: BTreeSet<TableId>,
}

/// What is known of a difference before any table's page is read. It is the same on every shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub position: Lsn,
    /// For these the reader must forget all that it has. All their rows follow, if there are any.
    pub reset: BTreeSet<TableId>,
    /// Tables that the cursor knew of and that no longer hold rows.
    pub(crate) gone: BTreeSet<TableId>,
    /// Transactions that the cursor waited for and that have ended.
    pub(crate) settled: BTreeSet<Xid>,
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
    /// As in [`Changes`], but not yet decoded.
    pub ended: Vec<HeapAddress>,
    pub born: Tuples,
    pub progress: Progress,
}

/// What a piece means for the reader's cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// In the piece's table. This and the earlier pieces have covered all before it.
    pub next: Place,
    pub(crate) unsettled: Unsettled,
    pub(crate) failure: Option<String>,
}

impl Progress {
    /// Why the piece's table cannot be read. Its further pieces are of no use.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub table: TableId,
    pub address: HeapAddress,
}
