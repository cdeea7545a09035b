//! The way to the tables: the difference between two positions, from all shards as one stream.
//!
//! Every call waits for as long as no replica of some shard can answer, and may be cancelled by
//! dropping it. Pageservers keep nothing for a reader, so a stream can rest for as long as its
//! positions are retained, and goes on with whichever replica answers.

pub mod born;
mod part;
pub mod protocol;
mod replicas;
mod streams;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use node::ClusterConfig;
use pageclient::Routes;
pub use pageclient::{Error, ReadAt};
use rows::diff::{Outline, Place};
use rows::{Batch, Catalog, Changes, Cursor, HeapAddress, Scope, TableId, Xid};

pub use part::Part;
use protocol::{Opening, Question, Reply};
use replicas::Replicas;
use streams::Streams;

/// How long one replica has before the other is asked as well.
const OPENING_HEAD_START: Duration = Duration::from_millis(100);
/// A reader that yields is slow when the cores are full, and asking twice would only fill them further.
const YIELDING_HEAD_START: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Request {
    pub from: Cursor,
    /// The difference ends at the newest position in this range that a pageserver has applied. To
    /// wait for news, begin the range just after the cursor.
    pub to: ReadAt,
    /// It may end before that range, if another reader's step has just ended there. Readers that
    /// follow the log then take the same steps, and each is computed once.
    pub is_step: bool,
    pub scope: Scope,
    pub known: Known,
}

/// A catalog that the reader has, so that it need not be sent.
#[derive(Clone, Debug)]
pub enum Known {
    Nothing,
    AtStart(Arc<Catalog>),
    /// For a difference to exactly its position.
    AtEnd(Arc<Catalog>),
}

impl Request {
    /// For all tables that are not behind.
    pub fn new(from: Cursor, to: ReadAt) -> Request {
        Request { from, to, is_step: false, scope: Scope::default(), known: Known::Nothing }
    }

    /// For some tables, to a position whose catalog the reader has.
    pub fn only(tables: BTreeSet<TableId>, from: Cursor, to: &Target) -> Request {
        let scope = Scope { only: Some(tables), ..Scope::default() };
        let known = Known::AtEnd(to.catalog.clone());
        Request { scope, known, ..Request::new(from, ReadAt::exactly(to.position)) }
    }
}

/// A position and its catalog.
#[derive(Clone)]
pub struct Target {
    pub position: Lsn,
    pub catalog: Arc<Catalog>,
}

#[derive(Clone)]
pub struct FeedClient {
    shards: Arc<Routes<Replicas>>,
    can_wait: bool,
}

impl FeedClient {
    pub fn new(cluster: &ClusterConfig) -> FeedClient {
        FeedClient { shards: Routes::new(cluster, Replicas::new), can_wait: false }
    }

    /// For a reader that no statement waits for. Its differences yield the cores to those of others.
    pub fn yielding(cluster: &ClusterConfig) -> FeedClient {
        FeedClient { can_wait: true, ..FeedClient::new(cluster) }
    }

    /// The catalog alone, and its position.
    pub async fn catalog(&self, at: ReadAt) -> Result<(Lsn, Arc<Catalog>), Error> {
        let scope = Scope { only: Some([].into()), ..Scope::default() };
        let mut diff = self.diff(Request { scope, ..Request::new(Cursor::default(), at) }).await?;
        while diff.next().await?.is_some() {}
        Ok((diff.position, diff.catalog))
    }

    /// Fails if the cursor is of another history than the log.
    pub async fn confirm(&self, cursor: Cursor, at: &Target) -> Result<(), Error> {
        let mut diff = self.diff(Request::only(BTreeSet::new(), cursor, at)).await?;
        while diff.next().await?.is_some() {}
        Ok(())
    }

    /// Sends the tables whole if where they stand is no longer retained.
    pub async fn diff_or_whole(&self, request: Request) -> Result<Diff, Error> {
        match self.diff(request.clone()).await {
            Err(Error::OutsideRetention { at, .. }) if Some(at) == request.from.position() => {
                self.diff(Request { from: Cursor::default(), ..request }).await
            }
            outcome => outcome,
        }
    }

    pub async fn diff(&self, request: Request) -> Result<Diff, Error> {
        let Request { from, mut to, is_step, scope, known } = request;
        to.not_before = to.not_before.max(from.position().unwrap_or(Lsn::ZERO));
        if to.not_after < to.not_before {
            let problem =
                format!("a difference cannot go from {} back to {}", to.not_before, to.not_after);
            return Err(Error::Failed(problem));
        }
        let (opening, known) = match known {
            // Changes alone would never bring what an older cut's catalog lacks.
            Known::AtStart(catalog) if from.position().is_some() && catalog.is_whole() => {
                (Opening::CatalogChanges, Some(catalog))
            }
            Known::AtEnd(catalog) => (Opening::NoCatalog, Some(catalog)),
            _ => (Opening::WholeCatalog, None),
        };
        let fingerprint = from.fingerprint;
        let (from, scope, first) = (from.into(), scope.into(), Default::default());
        let (shards, can_wait) = (self.shards.cluster.shard_count(), self.can_wait);
        let question =
            Question { from, fingerprint, to, is_step, can_wait, scope, opening, first, shards };

        // The first shard chooses the position, and the others must follow.
        let head_start = if can_wait { YIELDING_HEAD_START } else { OPENING_HEAD_START };
        let open = |shards| {
            let question = Question { shards, ..question.clone() };
            async move { (self.shards.to(0).ask(None, &question, head_start).await, question) }
        };
        let (opened, mut question) = self.shards.cluster.with_shard_count(open).await;
        let (link, reply) = opened?;
        let Reply::Opening { outline, catalog, fingerprint, is_known_safe, catalog_changes, age } =
            reply
        else {
            return Err(out_of_turn());
        };
        let catalog = catalog.apply(known.unwrap_or_default());
        question.to = ReadAt::exactly(outline.position);
        (question.is_step, question.opening) = (false, Opening::None);

        let streams = Streams::new(self.shards.clone(), &question, link);
        let mut cursor = Cursor::clone(&question.from);
        cursor.begin(&outline, &catalog);
        (cursor.fingerprint, cursor.is_known_safe) = (Some(fingerprint), is_known_safe);
        cursor.catalog_changes = Some(catalog_changes);
        let Outline { position, reset, fulfilled, .. } = outline;
        let Question { from: start, scope, .. } = question;
        Ok(Diff {
            position,
            age,
            catalog,
            reset,
            fulfilled,
            scope,
            start,
            cursor,
            streams,
            parts: 0,
        })
    }
}

/// A difference that is being read.
///
/// A table can be left behind at any point in it. So whatever this says of a table counts only if
/// the cursor at the end does not have that table behind.
pub struct Diff {
    /// Where it ends.
    pub position: Lsn,
    /// How long ago another reader's step ended there. Zero if none did.
    pub age: Duration,
    /// At that position. A table that it lacks has been dropped.
    pub catalog: Arc<Catalog>,
    /// The reader must forget all that it has of these tables. All their rows follow, if any.
    pub reset: BTreeSet<TableId>,
    /// See [`Outline::fulfilled`].
    pub fulfilled: Vec<(TableId, Xid)>,
    pub scope: Arc<Scope>,
    start: Arc<Cursor>,
    cursor: Cursor,
    streams: Streams,
    /// How many [`Part`]s have yet to come back.
    parts: usize,
}

/// One piece of a difference.
pub enum News {
    /// With the [values of the ended rows](Scope::ended_values), if they are at hand.
    Committed(Changes, Option<Batch>),
    /// Of what an open transaction's commit would do. `changes` are to the rows that it would add.
    Foreseen { table: TableId, xid: Xid, doomed: Vec<HeapAddress>, changes: Option<Changes> },
}

impl News {
    pub fn table(&self) -> TableId {
        match self {
            News::Committed(Changes { table, .. }, _) | News::Foreseen { table, .. } => *table,
        }
    }
}

impl Diff {
    pub fn target(&self) -> Target {
        Target { position: self.position, catalog: self.catalog.clone() }
    }

    /// For a reader that has asked for nothing to be foreseen.
    pub async fn next(&mut self) -> Result<Option<Changes>, Error> {
        match self.news().await? {
            Some(News::Committed(changes, _)) => Ok(Some(changes)),
            Some(News::Foreseen { .. }) => Err(out_of_turn()),
            None => Ok(None),
        }
    }

    /// Tables come one after another in the order of their ids. Within a table, each shard's
    /// changes come together, in the order of their addresses. Cancelling this loses nothing.
    pub async fn news(&mut self) -> Result<Option<News>, Error> {
        loop {
            let Some(mut piece) = self.streams.next().await? else { return Ok(None) };
            let (Place { table, foreseen, .. }, changes) =
                (piece.progress.next, piece.changes(&self.catalog));
            let ended_values = piece.ended_values(&self.catalog, &self.scope);
            let doomed = std::mem::take(&mut piece.progress.doomed);
            self.cursor.record(piece.progress, &self.start);
            match (changes, foreseen) {
                _ if self.is_behind(table) => {}
                (Err(error), _) => self.leave(table, Some(error.to_string())),
                (Ok(Some(changes)), None) => {
                    return Ok(Some(News::Committed(changes, ended_values)));
                }
                (Ok(changes), Some(xid)) if self.cursor.foresees(table, xid) => {
                    return Ok(Some(News::Foreseen { table, xid, doomed, changes }));
                }
                _ => {}
            }
        }
    }

    /// The cursor that it began at.
    pub fn start(&self) -> &Cursor {
        &self.start
    }

    /// As far as it has been read.
    pub fn is_behind(&self, table: TableId) -> bool {
        self.cursor.behind().contains_key(&table)
    }

    /// For a table whose changes the reader cannot take. No more of them are given.
    pub fn leave(&mut self, table: TableId, failure: Option<String>) {
        self.cursor.leave(table, &self.start, failure);
    }

    pub fn stop_foreseeing(&mut self, table: TableId, xid: Xid) {
        self.cursor.stop_foreseeing(table, xid);
    }

    /// Where to go on from.
    ///
    /// # Panics
    /// Unless all has been read.
    pub fn into_cursor(self) -> Cursor {
        assert!(self.streams.are_done() && self.parts == 0, "the difference is not all read");
        self.cursor
    }
}

fn out_of_turn() -> Error {
    Error::Failed("a pageserver's reply came out of turn".into())
}
