//! Tables from pages: the [`Catalog`] at a position, and the rows that differ between two positions.
//!
//! This crate does no I/O of its own: it is given [`Pages`] and a [`Ledger`]. The README beside it
//! argues why a difference is exact.

mod batch;
pub mod catalog;
mod conform;
mod cursor;
pub mod diff;
mod source;
mod toast;
mod tuples;
mod unsettled;

pub use batch::{Batch, BatchBuilder, bytes_of};
pub use catalog::{Catalog, Column, Database, Table, TableId, TableKind};
pub use conform::{Unconvertible, conform};
pub use cursor::{Cursor, Lag};
pub use diff::{Changes, ColumnNumbers, Patience, Scope};
pub use pgformat::heap::HeapAddress;
pub use pgformat::state::Xid;
pub use source::{Error, Ledger, Pages, Snapshot};
pub use tuples::{Gatherer, Portion, Row, Tuples};
