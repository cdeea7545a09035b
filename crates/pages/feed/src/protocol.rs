//! What readers and pageservers say to each other. A connection carries one difference at a time:
//! a question, an opening if it asked for one, pieces, and an end or a refusal.

use std::sync::Arc;
use std::time::Duration;

use base::Fingerprint;
use bytes::Bytes;
use pageclient::protocol::Refusal;
use pageclient::{Error, ReadAt};
use rows::catalog::CatalogUpdate;
use rows::diff::{Outline, Place, Progress};
use rows::{Batch, Catalog, Changes, Cursor, HeapAddress, Scope};
use serde::{Deserialize, Serialize};

use crate::born;

/// A piece holds at least one row, and a row can have several values of a gigabyte.
pub const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "feed", version: 18, frame_bytes_max: u32::MAX as usize };

/// How often a pageserver shows that it is still at work.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub from: Arc<Cursor>,
    /// The cursor's. The question is refused if the log has another there.
    pub fingerprint: Option<Fingerprint>,
    pub to: ReadAt,
    /// See [`crate::Request::is_step`].
    pub is_step: bool,
    /// No statement waits for it.
    pub can_wait: bool,
    pub scope: Arc<Scope>,
    pub opening: Opening,
    /// All before this is left out.
    pub first: Place,
    /// Just the stripes that are the shard's among so many are sent, though it may hold more.
    pub shards: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    None,
    WholeCatalog,
    /// The reader has the catalog at its cursor.
    CatalogChanges,
    /// The reader has the catalog at the far end.
    NoCatalog,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Heartbeat,
    /// `age` is how long ago the position was chosen, for another reader.
    Opening {
        outline: Outline,
        catalog: CatalogUpdate,
        fingerprint: Fingerprint,
        is_known_safe: bool,
        catalog_changes: u64,
        age: Duration,
    },
    Piece(EncodedPiece),
    End,
    Refused(Refusal),
    /// Ahead of the other replies, if there are more shards than the question says.
    Shards(node::Shards),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedPiece {
    pub progress: Progress,
    ended: Vec<HeapAddress>,
    /// As [`born`] encodes them. Empty if no row began.
    born: Bytes,
    /// Encoded likewise. Empty if they were not asked for, or are not at hand.
    ended_values: Bytes,
}

impl EncodedPiece {
    pub fn new(
        progress: Progress,
        ended: Vec<HeapAddress>,
        born: Bytes,
        ended_values: Bytes,
    ) -> EncodedPiece {
        EncodedPiece { progress, ended, born, ended_values }
    }

    pub fn without_rows(progress: Progress) -> EncodedPiece {
        EncodedPiece::new(progress, Vec::new(), Bytes::new(), Bytes::new())
    }

    pub fn bytes(&self) -> usize {
        let addresses = size_of_val(&*self.ended) + size_of_val(&*self.progress.doomed);
        self.born.len() + self.ended_values.len() + addresses
    }

    /// `None` unless there is a row for each address that has ended.
    pub(crate) fn ended_values(&self, catalog: &Catalog, scope: &Scope) -> Option<Batch> {
        let table =
            catalog.table(self.progress.next.table).filter(|_| !self.ended_values.is_empty())?;
        let rows = born::decode(&self.ended_values, &scope.ended_columns(table)?).ok()?;
        let ended = self.ended.iter().map(|address| address.to_bits());
        ended.eq(rows.addresses.values().iter().copied()).then_some(rows)
    }

    pub(crate) fn changes(&self, catalog: &Catalog) -> Result<Option<Changes>, Error> {
        if self.born.is_empty() && self.ended.is_empty() {
            return Ok(None);
        }
        let table = self.progress.next.table;
        let malformed =
            |why| Error::Failed(format!("a piece of table {table} is malformed: {why}"));
        let columns =
            &catalog.table(table).ok_or_else(|| malformed("no such table".into()))?.columns;
        let born = match self.born.is_empty() {
            true => Batch::empty(columns.clone()),
            false => born::decode(&self.born, columns).map_err(|it| malformed(it.to_string()))?,
        };
        Ok(Some(Changes { table, ended: self.ended.clone(), born }))
    }
}
