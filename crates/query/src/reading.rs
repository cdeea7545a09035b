//! What a statement or a transaction holds on to: all tables at its position.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::ReadAt;
use futures::{Stream, TryStreamExt};
use pageclient::{Hold, Holder};
use parking_lot::Mutex;
use rows::{Catalog, TableId};
use types::{Error, SqlState};

use crate::positions::Positions;
use crate::snapshot::Snapshot;

/// With a hold on the cut and the pages that it reads.
#[derive(Clone)]
pub enum Reading {
    /// One of the node's own steps.
    Whole(Arc<Snapshot>, Hold),
    Past(Arc<Past>, Hold),
}

/// Any other position. A table is brought there by a difference of its own when it is first read.
pub struct Past {
    pub position: Lsn,
    catalog: Arc<Catalog>,
    start: Arc<Snapshot>,
    /// For as long as it is kept for the next statement.
    hold: Hold,
    loaded: Mutex<BTreeMap<TableId, Arc<Snapshot>>>,
}

impl Past {
    pub async fn open(positions: &Positions, start: Arc<Snapshot>, position: Lsn) -> Result<Past> {
        let hold = positions.holder.passing(start.needed_for(position));
        let mut diff = positions.feed.diff(request(&start, position, BTreeSet::new())).await?;
        while diff.next().await?.is_some() {}
        Ok(Past { position, catalog: diff.catalog, start, hold, loaded: Mutex::default() })
    }
}

impl Reading {
    pub fn whole(snapshot: Arc<Snapshot>, holder: &Holder) -> Reading {
        let hold = holder.lasting(snapshot.needed_for(snapshot.position));
        Reading::Whole(snapshot, hold)
    }

    pub fn past(past: Arc<Past>, holder: &Holder) -> Reading {
        let hold = holder.lasting(past.hold.position());
        Reading::Past(past, hold)
    }

    /// Keeps the position readable, and its tails counted, until the stream is dropped.
    pub fn hold_during<T>(
        self,
        batches: impl Stream<Item = Result<T, Error>>,
        positions: Arc<Positions>,
    ) -> impl Stream<Item = Result<T, Error>> {
        batches.or_else(move |error| {
            let (reading, positions) = (self.clone(), positions.clone());
            async move { Err(reading.explain(error, &positions.holder).await) }
        })
    }

    /// Says why a file could not be read, if that is because the hold has lapsed.
    async fn explain(&self, error: Error, holder: &Holder) -> Error {
        let (Reading::Whole(_, hold) | Reading::Past(_, hold)) = self;
        if error.code != SqlState::IO_ERROR || holder.confirm().await <= hold.position() {
            return error;
        }
        SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "position {} is not retained any more: this query node was frozen or cut off for too \
             long to hold it",
            self.position()
        ))
    }

    pub fn position(&self) -> Lsn {
        match self {
            Reading::Whole(snapshot, _) => snapshot.position,
            Reading::Past(past, _) => past.position,
        }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        match self {
            Reading::Whole(snapshot, _) => &snapshot.catalog,
            Reading::Past(past, _) => &past.catalog,
        }
    }

    /// A snapshot that is good for this table, unless it has yet to be loaded.
    pub fn snapshot_for(&self, table: TableId) -> Option<Arc<Snapshot>> {
        match self {
            Reading::Whole(snapshot, _) => Some(snapshot.clone()),
            Reading::Past(past, _) => past.loaded.lock().get(&table).cloned(),
        }
    }

    pub async fn load(&self, tables: BTreeSet<TableId>, positions: &Positions) -> Result<()> {
        let Reading::Past(past, _) = self else { return Ok(()) };
        let diff = positions.feed.diff(request(&past.start, past.position, tables.clone())).await?;
        let snapshot = Arc::new(past.start.advanced(diff, &positions.space).await?);
        let mut loaded = past.loaded.lock();
        for table in tables {
            loaded.entry(table).or_insert_with(|| snapshot.clone());
        }
        Ok(())
    }
}

fn request(start: &Snapshot, position: Lsn, tables: BTreeSet<TableId>) -> feed::Request {
    let mut request = start.request(ReadAt::exactly(position));
    request.scope.only = Some(tables);
    request
}
