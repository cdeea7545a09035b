//! What a statement or a transaction holds on to: all tables at its position.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::{FeedClient, ReadAt};
use parking_lot::Mutex;
use rows::{Catalog, TableId};

use crate::positions::Positions;
use crate::snapshot::Snapshot;

#[derive(Clone)]
pub enum Reading {
    /// One of the node's own steps.
    Whole(Arc<Snapshot>),
    Past(Arc<Past>),
}

/// Any other position. A table is brought there by a difference of its own when it is first read.
pub struct Past {
    pub position: Lsn,
    catalog: Arc<Catalog>,
    start: Arc<Snapshot>,
    loaded: Mutex<BTreeMap<TableId, Arc<Snapshot>>>,
}

impl Past {
    pub async fn open(feed: &FeedClient, start: Arc<Snapshot>, position: Lsn) -> Result<Past> {
        let mut diff = feed.diff(request(&start, position, BTreeSet::new())).await?;
        while diff.next().await?.is_some() {}
        Ok(Past { position, catalog: diff.catalog, start, loaded: Mutex::default() })
    }
}

impl Reading {
    pub fn position(&self) -> Lsn {
        match self {
            Reading::Whole(snapshot) => snapshot.position,
            Reading::Past(past) => past.position,
        }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        match self {
            Reading::Whole(snapshot) => &snapshot.catalog,
            Reading::Past(past) => &past.catalog,
        }
    }

    /// A snapshot that is good for this table, unless it has yet to be loaded.
    pub fn snapshot_for(&self, table: TableId) -> Option<Arc<Snapshot>> {
        match self {
            Reading::Whole(snapshot) => Some(snapshot.clone()),
            Reading::Past(past) => past.loaded.lock().get(&table).cloned(),
        }
    }

    pub async fn load(&self, tables: BTreeSet<TableId>, positions: &Positions) -> Result<()> {
        let Reading::Past(past) = self else { return Ok(()) };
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
