//! The way to the tables: the difference between two positions, from all shards as one stream.
//!
//! Every call waits for as long as no replica of some shard can answer, and may be cancelled by
//! dropping it. Pageservers keep nothing for a reader, so a stream can rest for as long as its
//! positions are retained, and goes on with whichever replica answers.

pub mod born;
pub mod protocol;
mod replicas;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use futures::future::try_join_all;
use node::ClusterConfig;
pub use pageclient::{Error, ReadAt};
use parking_lot::Mutex;
use rows::{Catalog, Changes, Cursor, Scope, TableId};

use protocol::{EncodedPiece, Opening, Question, Reply};
use replicas::{Link, Replicas};

/// How long one replica has before the other is asked as well.
const OPENING_HEAD_START: Duration = Duration::from_millis(100);
/// Longer, because the other replica must first find again what has changed.
const PIECE_HEAD_START: Duration = Duration::from_millis(500);

/// One for each reader that shares the client and follows the log.
const CATALOGS_MAX: usize = 8;

#[derive(Clone, Debug)]
pub struct Request {
    pub from: Cursor,
    /// The difference ends at the newest position in this range that a pageserver has applied. To
    /// wait for news, begin the range just after the cursor.
    pub to: ReadAt,
    pub scope: Scope,
}

impl Request {
    /// For all tables.
    pub fn new(from: Cursor, to: ReadAt) -> Request {
        Request { from, to, scope: Scope::default() }
    }
}

type CatalogAt = (Lsn, Arc<Catalog>);

#[derive(Clone)]
pub struct FeedClient {
    shards: Arc<[Arc<Replicas>]>,
    /// At the ends of the latest differences, newest first, so that only changes need to be sent.
    catalogs: Arc<Mutex<VecDeque<CatalogAt>>>,
}

impl FeedClient {
    pub fn new(cluster: &ClusterConfig) -> FeedClient {
        let shards = (0..cluster.shards.max(1)).map(|shard| Replicas::new(cluster, shard).into());
        FeedClient { shards: shards.collect(), catalogs: Arc::default() }
    }

    /// The catalog alone, and its position.
    pub async fn catalog(&self, at: ReadAt) -> Result<(Lsn, Arc<Catalog>), Error> {
        let scope = Scope { only: Some([].into()), ..Scope::default() };
        let mut diff = self.diff(Request { from: Cursor::default(), to: at, scope }).await?;
        while diff.next().await?.is_some() {}
        Ok((diff.position, diff.catalog))
    }

    pub async fn diff(&self, Request { from, mut to, scope }: Request) -> Result<Diff, Error> {
        let start = from.position().unwrap_or(Lsn::ZERO);
        to.not_before = to.not_before.max(start);
        if to.not_after < to.not_before {
            let problem =
                format!("a difference cannot go from {} back to {}", to.not_before, to.not_after);
            return Err(Error::Failed(problem));
        }
        let known = self.catalogs.lock().iter().find(|(at, _)| *at == start).map(|it| it.1.clone());
        let mut question = Question {
            from: from.into(),
            to,
            scope: scope.into(),
            opening: if known.is_some() { Opening::CatalogChanges } else { Opening::WholeCatalog },
            first: Default::default(),
        };

        // The first shard chooses the position, and the others must follow.
        let (link, reply) = self.shards[0].ask(None, &question, OPENING_HEAD_START).await?;
        let Reply::Opening { outline, catalog } = reply else { return Err(out_of_turn()) };
        let catalog = self.remember(outline.position, catalog.apply(known)?);
        (question.to, question.opening) = (ReadAt::exactly(outline.position), Opening::None);

        let mut link = Some(link);
        let stream = |replicas: &Arc<Replicas>| ShardStream {
            replicas: replicas.clone(),
            question: question.clone(),
            link: link.take(),
            head: None,
            is_done: false,
        };
        let streams = self.shards.iter().map(stream).collect();
        let mut cursor = Cursor::clone(&question.from);
        cursor.begin(&outline);
        Ok(Diff { position: outline.position, catalog, reset: outline.reset, cursor, streams })
    }

    fn remember(&self, position: Lsn, mut catalog: Arc<Catalog>) -> Arc<Catalog> {
        let mut catalogs = self.catalogs.lock();
        if let Some((_, newest)) = catalogs.front() {
            if catalog != *newest {
                Arc::make_mut(&mut catalog).share_with(newest);
            } else {
                catalog = newest.clone();
            }
        }
        catalogs.push_front((position, catalog.clone()));
        catalogs.truncate(CATALOGS_MAX);
        catalog
    }
}

/// A difference that is being read.
pub struct Diff {
    /// Where it ends.
    pub position: Lsn,
    /// At that position. A table that it lacks has been dropped.
    pub catalog: Arc<Catalog>,
    /// The reader must forget all that it has of these tables. All their rows follow, if any.
    pub reset: BTreeSet<TableId>,
    cursor: Cursor,
    streams: Vec<ShardStream>,
}

impl Diff {
    /// Tables come one after another in the order of their ids. Within a table, each shard's
    /// changes come together, in the order of their addresses. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Option<Changes>, Error> {
        loop {
            try_join_all(self.streams.iter_mut().map(ShardStream::fill)).await?;
            let heads = self.streams.iter_mut().map(|stream| &mut stream.head);
            let first = heads.filter(|head| head.is_some()).min_by_key(|head| table_of(head));
            let Some(head) = first else { return Ok(None) };

            let changes = head.as_ref().map(|piece| piece.changes(&self.catalog)).transpose()?;
            head.take().into_iter().for_each(|piece| self.cursor.record(piece.progress));
            let is_readable = |it: &Changes| !self.cursor.failures().contains_key(&it.table);
            if let Some(changes) = changes.flatten().filter(is_readable) {
                return Ok(Some(changes));
            }
        }
    }

    /// Where to go on from. Its failures name the tables whose changes were incomplete.
    ///
    /// # Panics
    /// Unless [`Diff::next`] has returned `None`.
    pub fn into_cursor(self) -> Cursor {
        assert!(self.streams.iter().all(|stream| stream.is_done), "the difference is not all read");
        self.cursor
    }
}

fn table_of(head: &Option<EncodedPiece>) -> Option<TableId> {
    head.as_ref().map(|piece| piece.progress.next.table)
}

struct ShardStream {
    replicas: Arc<Replicas>,
    /// Asks for all that has not yet been received.
    question: Question,
    link: Option<Link>,
    head: Option<EncodedPiece>,
    is_done: bool,
}

impl ShardStream {
    async fn fill(&mut self) -> Result<(), Error> {
        if self.head.is_some() || self.is_done {
            return Ok(());
        }
        match self.replicas.ask(self.link.take(), &self.question, PIECE_HEAD_START).await? {
            (link, Reply::Piece(piece)) => {
                self.question.first = piece.progress.next;
                (self.link, self.head) = (Some(link), Some(piece));
            }
            (link, Reply::End) => {
                self.replicas.keep(link);
                self.is_done = true;
            }
            _ => return Err(out_of_turn()),
        }
        Ok(())
    }
}

fn out_of_turn() -> Error {
    Error::Failed("a pageserver's reply came out of turn".into())
}
