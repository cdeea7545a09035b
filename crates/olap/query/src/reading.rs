//! What a statement or a transaction holds on to: a position, and the way to every table there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::{Known, ReadAt, Request, Target};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use pageclient::{Held, Hold, Holder};
use parking_lot::Mutex;
use rows::{Catalog, TableId};
use tokio::sync::OnceCell;
use types::{Error, SqlState};

use crate::company::{self, Errand};
use crate::follower::Laggard;
use crate::positions::Positions;
use crate::snapshot::Snapshot;

const LOADS_AT_ONCE: usize = 8;

/// All tables at one position. For one of the node's own steps, most are at hand. Any other is
/// brought there when it is first read.
pub struct View {
    pub position: Lsn,
    pub catalog: Arc<Catalog>,
    /// For a serializable transaction. If not, the pageservers can tell.
    pub is_known_safe: bool,
    /// See [`rows::Cursor::catalog_changes`].
    pub catalog_changes: Option<u64>,
    /// At the position or before it.
    pub start: Arc<Snapshot>,
    /// Those that `start` has behind. If one is not here, it is as the cut has it.
    pub laggards: BTreeMap<TableId, Laggard>,
    loaded: Mutex<BTreeMap<TableId, Arc<OnceCell<Arc<Snapshot>>>>>,
    /// What stands for each table whose snapshot is [unproven](Snapshot::is_unproven), once that is known.
    proven: Mutex<BTreeMap<TableId, Arc<OnceCell<Arc<Snapshot>>>>>,
    /// For as long as it is kept for the next statement.
    hold: Hold,
}

/// With a hold on the cuts and the pages that it reads.
#[derive(Clone)]
pub struct Reading {
    pub view: Arc<View>,
    hold: Hold,
}

impl View {
    pub fn new(
        start: Arc<Snapshot>,
        laggards: BTreeMap<TableId, Laggard>,
        holder: &Holder,
    ) -> View {
        let known = (start.cursor.is_known_safe, start.cursor.catalog_changes);
        View::at(start.target(), known, start, laggards, holder)
    }

    fn at(
        Target { position, catalog }: Target,
        (is_known_safe, catalog_changes): (bool, Option<u64>),
        start: Arc<Snapshot>,
        laggards: BTreeMap<TableId, Laggard>,
        holder: &Holder,
    ) -> View {
        let snapshots = laggards.values().map(|laggard| &laggard.rows).chain([&start]);
        let oldest = snapshots.filter_map(|snapshot| snapshot.oldest_cut()).min();
        let hold = holder.passing(oldest.unwrap_or(position));
        let (loaded, proven) = Default::default();
        View {
            position,
            catalog,
            is_known_safe,
            catalog_changes,
            start,
            laggards,
            loaded,
            proven,
            hold,
        }
    }

    /// A later position, reached from where this one's tables are.
    pub async fn later(&self, position: Lsn, positions: &Positions) -> Result<View> {
        let start = &self.start;
        let mut request = Request::new(start.cursor.clone(), ReadAt::exactly(position));
        (request.scope.only, request.known) =
            (Some([].into()), Known::AtStart(start.catalog.clone()));
        let mut diff = positions.feed.diff(request).await?;
        while diff.next().await?.is_some() {}
        let (target, cursor) = (diff.target(), diff.into_cursor());
        let known = (cursor.is_known_safe, cursor.catalog_changes);
        Ok(View::at(target, known, start.clone(), self.laggards.clone(), &positions.holder))
    }

    /// The same, but that tables whose files are lost, or disowned by the `newest` cut, are read from their
    /// pages. `None` if there is none.
    pub fn around(
        &self,
        lost: &[(TableId, String)],
        newest: &lake::Cut,
        holder: &Holder,
    ) -> Option<View> {
        let in_cut = |table: &TableId| {
            let nearest = self.laggards.get(table).map_or(&self.start, |laggard| &laggard.rows);
            nearest.cut_of(*table).tables.get(table)
        };
        let is_needed = |(table, key): &&(TableId, String)| {
            let mut files = in_cut(table).into_iter().flat_map(|it| it.files());
            files.any(|file| {
                let vector = file.deleted.as_ref().map(|it| &it.blob.extent);
                vector.into_iter().chain([&file.contents]).any(|it| *it.key == **key)
            })
        };
        let disowned =
            newest.tables.iter().filter(|(id, now)| in_cut(id).is_some_and(|it| now.disowns(it)));
        let lost = lost.iter().filter(is_needed).map(|(table, _)| table);
        let mut hit = lost.chain(disowned.map(|(table, _)| table)).peekable();
        hit.peek()?;
        let from_nothing = |table| (table, Laggard::new(Snapshot::of_one(Arc::default(), table)));
        let mut laggards = self.laggards.clone();
        laggards.extend(hit.copied().map(from_nothing));
        let known = (self.is_known_safe, self.catalog_changes);
        Some(View::at(self.target(), known, self.start.clone(), laggards, holder))
    }

    /// The oldest position that must be retained to read from here.
    pub fn needed(&self) -> Lsn {
        self.hold.position()
    }

    /// A snapshot that is good for this table, unless it has yet to be loaded.
    pub fn snapshot_for(&self, table: TableId) -> Option<Arc<Snapshot>> {
        let reached = self.reached(table)?;
        match reached.is_unproven(table) {
            true => self.proven.lock().get(&table)?.get().cloned(),
            false => Some(reached),
        }
    }

    /// Whether only the comparison of an earlier release's rows is lacking.
    pub fn awaits_proof(&self, table: TableId) -> bool {
        self.reached(table).is_some() && self.snapshot_for(table).is_none()
    }

    /// As far as the table can be had without waiting. It may be [unproven](Snapshot::is_unproven).
    pub fn nearest(&self, table: TableId) -> Option<Arc<Snapshot>> {
        match self.laggards.get(&table) {
            Some(laggard) => Some(laggard.furthest()),
            None => (!self.start.is_behind(table)).then(|| self.start.clone()),
        }
    }

    fn reached(&self, table: TableId) -> Option<Arc<Snapshot>> {
        let loaded = || self.loaded.lock().get(&table)?.get().cloned();
        self.nearest(table).filter(|nearest| nearest.position == self.position).or_else(loaded)
    }

    /// Brings the tables to the position, each once however many statements ask.
    pub async fn load(&self, tables: &BTreeSet<TableId>, positions: &Positions) -> Result<()> {
        let missing = tables.iter().copied().filter(|table| self.reached(*table).is_none());
        let (behind, level): (BTreeSet<_>, BTreeSet<_>) =
            missing.partition(|it| self.start.is_behind(*it) || self.laggards.contains_key(it));
        let together = async {
            if !level.is_empty() {
                let snapshot = self.bring(&self.start, level.clone(), positions).await?;
                for table in level {
                    let _ = self.cell(table).set(snapshot.clone());
                }
            }
            Ok(())
        };
        tokio::try_join!(together, self.load_laggards(behind, positions))?;
        let proofs = futures::stream::iter(tables.clone()).map(|it| self.prove(it, positions));
        proofs.buffer_unordered(LOADS_AT_ONCE).try_collect().await
    }

    /// A table whose files turn out to be wrong is read from its pages.
    async fn prove(&self, table: TableId, positions: &Positions) -> Result<()> {
        let Some(reached) = self.reached(table).filter(|it| it.is_unproven(table)) else {
            return Ok(());
        };
        let Positions { proofs, holder, .. } = positions;
        let find = async {
            if proofs.is_sound(reached.cut_of(table), table, holder).await? {
                return Ok(reached.clone());
            }
            let nothing = Snapshot::of_one(Arc::default(), table).into();
            self.bring(&nothing, [table].into(), positions).await
        };
        let cell = self.proven.lock().entry(table).or_default().clone();
        cell.get_or_try_init(|| find).await.map(drop)
    }

    async fn load_laggards(&self, tables: BTreeSet<TableId>, positions: &Positions) -> Result<()> {
        let mut starts = Vec::new();
        for table in tables {
            let nearest = match self.laggards.get(&table) {
                Some(laggard) => laggard.after_its_leap().await,
                None => Snapshot::of_one(self.start.cut.clone(), table).into(),
            };
            match nearest.position == self.position {
                true => drop(self.cell(table).set(nearest)),
                false => starts.push((table, nearest)),
            }
        }
        let mut loads = Vec::new();
        for (table, leap) in company::leaps(starts, &self.target(), Errand::Statement, positions) {
            let cell = self.cell(table);
            loads.push(
                async move { cell.get_or_try_init(|| leap.map_ok(Arc::new)).await.map(drop) },
            );
        }
        futures::stream::iter(loads).buffer_unordered(LOADS_AT_ONCE).try_collect().await
    }

    fn target(&self) -> Target {
        Target { position: self.position, catalog: self.catalog.clone() }
    }

    async fn bring(
        &self,
        from: &Arc<Snapshot>,
        tables: BTreeSet<TableId>,
        positions: &Positions,
    ) -> Result<Arc<Snapshot>> {
        if from.position == self.position {
            return Ok(from.clone());
        }
        Ok(from.leap(tables, &self.target(), None, None, positions).await?.into())
    }

    fn cell(&self, table: TableId) -> Arc<OnceCell<Arc<Snapshot>>> {
        self.loaded.lock().entry(table).or_default().clone()
    }
}

impl Reading {
    pub fn new(view: Arc<View>, holder: &Holder) -> Reading {
        Reading { hold: holder.lasting(view.needed()), view }
    }

    pub fn held(&self) -> Held<'_> {
        self.hold.covering(self.position())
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
        if error.code != SqlState::IO_ERROR || holder.confirm().await <= self.hold.position() {
            return error;
        }
        SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "position {} is not retained any more: this query node was frozen or cut off for too \
             long to hold it",
            self.position()
        ))
    }

    pub fn position(&self) -> Lsn {
        self.view.position
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.view.catalog
    }

    pub fn snapshot_for(&self, table: TableId) -> Option<Arc<Snapshot>> {
        self.view.snapshot_for(table)
    }
}
