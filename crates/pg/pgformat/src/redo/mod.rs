//! Redo, one page at a time.
//!
//! PostgreSQL replays a record against all of its pages at once. A pageserver wants one page at
//! one position, so a [`Splitter`] cuts each record into changes that stand alone, and [`apply`]
//! takes one of them to its page. The README beside this file argues why the pages are right.

mod btree;
mod generic;
mod heap;
mod image;
mod sequence;
mod visibility;

use std::ops::Range;

use base::Lsn;
use serde::{Deserialize, Serialize};

pub use self::heap::written_heap;
pub use self::visibility::visibility_map_blocks;
use crate::page::{self, PageBytes, PageError};
use crate::record::{BadImage, BlockRef, Record, Rmgr, Truncated};
use crate::relation::{Fork, PageId};

/// The value that `wal_consistency_checking` must include: the resource managers that have no
/// native redo, so that PostgreSQL logs an image of every page that they change.
pub const IMAGE_LOGGED: &str = "hash,gin,gist,spgist,brin";

/// The version of the bytes of a [`PageChange`]. Whatever stores them must store this too.
pub const CHANGE_FORMAT: u16 = 1;

const XLOG_FPI_FOR_HINT: u8 = 0xA0;
const XLOG_FPI: u8 = 0xB0;
const STORAGE_TRUNCATE: u8 = 0x20;

/// What one record does to one page. A record has at most one change for each page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageChange<'a> {
    /// The page that changes.
    pub page: PageId,
    /// How the change relates to the page's past.
    pub effect: Effect,
    /// All that [`apply`] needs, besides the block number and the record's end.
    pub bytes: &'a [u8],
}

/// How a change relates to its page's past. A block that was never logged is all zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Earlier changes no longer matter. Creates the fork and extends it, if need be.
    Replace,
    /// Needs the page as it was. Creates the fork and extends it, if need be.
    Modify,
    /// Needs the page as it was, and leaves zeros as they are. It neither creates nor extends a
    /// fork, and may be dropped if the block is past the end.
    ModifyIfPresent,
}

/// A record that cannot be redone. Ingest must stop: to skip it would lose data.
#[derive(Debug, thiserror::Error)]
#[error("cannot redo the {rmgr} record with info {info:#04x} at {start}: {problem}")]
pub struct SplitError {
    /// Where the record begins.
    pub start: Lsn,
    /// Who wrote it.
    pub rmgr: Rmgr,
    /// Its operation.
    pub info: u8,
    /// What is wrong.
    pub problem: Problem,
}

/// A change that does not fit its page. The page's bytes must be thrown away.
#[derive(Debug, thiserror::Error)]
#[error("cannot apply the record that ends at {lsn} to block {block}: {problem}")]
pub struct ApplyError {
    /// The record's end.
    pub lsn: Lsn,
    /// The page's block number.
    pub block: u32,
    /// What is wrong.
    pub problem: Problem,
}

/// What can go wrong in redo.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    /// The cluster's version of PostgreSQL has no such operation.
    #[error("the operation is unknown")]
    UnknownOperation,
    /// The record's pages are not those that the operation has.
    #[error("its page {0} is missing, or is not what this operation should have")]
    UnexpectedBlock(u8),
    /// An index without native redo was changed while its images were not logged.
    #[error("it has no page image; wal_consistency_checking must include {IMAGE_LOGGED}")]
    MissingImage,
    /// The change and the page disagree.
    #[error("{0}")]
    Mismatch(&'static str),
    /// See [`Truncated`].
    #[error(transparent)]
    Truncated(#[from] Truncated),
    /// See [`PageError`].
    #[error(transparent)]
    Page(#[from] PageError),
    /// See [`BadImage`].
    #[error(transparent)]
    Image(#[from] BadImage),
    /// The stored bytes are not a change of [`CHANGE_FORMAT`].
    #[error("the change cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
}

type Result<T = (), E = Problem> = std::result::Result<T, E>;

/// The stored form of a change, as postcard. The order of variants and fields, here and in the
/// types within, is [`CHANGE_FORMAT`].
#[derive(Debug, Serialize, Deserialize, derive_more::From)]
enum Change<'a> {
    Image(#[serde(borrow)] image::Change<'a>),
    Heap(#[serde(borrow)] heap::Change<'a>),
    Btree(#[serde(borrow)] btree::Change<'a>),
    VisibilityMap(visibility::Change),
    Sequence(#[serde(borrow)] sequence::Change<'a>),
    Generic(#[serde(borrow)] generic::Change<'a>),
}

impl Change<'_> {
    fn effect(&self) -> Effect {
        match self {
            Self::Image(_) | Self::Sequence(_) => Effect::Replace,
            Self::Heap(change) if change.initialises() => Effect::Replace,
            Self::Btree(change) if change.initialises() => Effect::Replace,
            Self::VisibilityMap(change) if change.is_implied() => Effect::ModifyIfPresent,
            _ => Effect::Modify,
        }
    }

    /// Whether PostgreSQL moves the page's LSN. It leaves it where a torn write could do no harm.
    fn stamps_lsn(&self) -> bool {
        !matches!(self, Self::Heap(heap::Change::AllVisible))
            && self.effect() != Effect::ModifyIfPresent
    }
}

/// Applies one change to the page at `block`. `lsn` is the end of the change's record.
///
/// A page's changes must be applied in order and once each. Its LSN cannot tell which are done,
/// because some changes do not move it.
pub fn apply(change: &[u8], block: u32, lsn: Lsn, page: &mut PageBytes) -> Result<(), ApplyError> {
    apply_to(Descent::Own, change, block, lsn, page)
}

/// How a page's history begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Descent {
    /// All of it is in the log.
    Own,
    /// As a page of a database's template. It may lack dead tuples that the writer of the log still had, and
    /// their slots: see `README.md`.
    Copied,
}

/// As [`apply`], for a page of any descent.
pub fn apply_to(
    descent: Descent,
    change: &[u8],
    block: u32,
    lsn: Lsn,
    page: &mut PageBytes,
) -> Result<(), ApplyError> {
    postcard::from_bytes(change)
        .map_err(Problem::from)
        .and_then(|change| apply_decoded(descent, &change, block, lsn, page))
        .map_err(|problem| ApplyError { lsn, block, problem })
}

fn apply_decoded(
    descent: Descent,
    change: &Change<'_>,
    block: u32,
    lsn: Lsn,
    page: &mut PageBytes,
) -> Result {
    match change {
        Change::Image(change) => change.apply(lsn, page)?,
        Change::Heap(change) => change.apply(block, descent, page)?,
        Change::Btree(change) => change.apply(page)?,
        Change::VisibilityMap(change) => change.apply(page),
        Change::Sequence(change) => change.apply(page)?,
        Change::Generic(change) => change.apply(page)?,
    }
    // PostgreSQL accepts a page without a header only if all of it is zeros.
    if change.stamps_lsn() && !page::is_new(page) {
        page::set_lsn(page, lsn);
    }
    Ok(())
}

/// Whether a stored change has [`Effect::Replace`]. Bytes that are no change do not.
pub fn replaces_page(change: &[u8]) -> bool {
    postcard::from_bytes(change).is_ok_and(|change: Change<'_>| change.effect() == Effect::Replace)
}

/// Whether a stored change prunes, freezes or marks a heap page. It then has the same visible rows as before.
pub fn only_tidies(change: &[u8]) -> bool {
    matches!(postcard::from_bytes(change), Ok(Change::Heap(change)) if change.only_tidies())
}

/// Of the bytes that a record has for one page, the long ones that a [`Splitter`] only copies into that page's change.
/// Whoever does not keep the page finds the same other changes, and the same effect, whatever these are.
pub fn cargo<'a>(record: &Record<'_>, block: &BlockRef<'a>) -> [&'a [u8]; 2] {
    let is_heap = matches!(record.rmgr, Rmgr::Heap | Rmgr::Heap2);
    [block.image.map_or(&[], |image| image.bytes), if is_heap { block.data } else { &[] }]
}

/// Cuts records into changes. It reuses its buffers, so keep one for the whole log.
#[derive(Debug, Default)]
pub struct Splitter {
    bytes: Vec<u8>,
    changes: Vec<(PageId, Effect, Range<usize>)>,
}

impl Splitter {
    /// Every change that the record makes to a page, whether it names the page or only implies
    /// it. The free-space map is left out: it is the primary's own.
    pub fn split<'s>(
        &'s mut self,
        record: &Record<'_>,
    ) -> Result<impl ExactSizeIterator<Item = PageChange<'s>> + use<'s>, SplitError> {
        self.bytes.clear();
        self.changes.clear();
        Split { record, output: self, handled: 0 }.run().map_err(|problem| SplitError {
            start: record.start,
            rmgr: record.rmgr,
            info: record.info,
            problem,
        })?;
        Ok(self.changes.iter().map(|(page, effect, range)| PageChange {
            page: *page,
            effect: *effect,
            bytes: &self.bytes[range.clone()],
        }))
    }
}

/// The splitting of one record.
struct Split<'r, 'a> {
    record: &'r Record<'a>,
    output: &'r mut Splitter,
    /// One bit for each block id that has been accounted for.
    handled: u64,
}

impl<'r, 'a> Split<'r, 'a> {
    fn run(mut self) -> Result {
        let record = self.record;
        record.name().ok_or(Problem::UnknownOperation)?;
        match (record.rmgr, record.info) {
            (Rmgr::Heap | Rmgr::Heap2, _) => heap::split(&mut self)?,
            (Rmgr::Btree, _) => btree::split(&mut self)?,
            (Rmgr::Sequence, _) => sequence::split(&mut self)?,
            (Rmgr::Generic, _) => generic::split(&mut self)?,
            (Rmgr::Hash | Rmgr::Gin | Rmgr::Gist | Rmgr::SpGist | Rmgr::Brin, _)
            | (Rmgr::Xlog, XLOG_FPI) => image::split(&mut self)?,
            (Rmgr::Xlog, XLOG_FPI_FOR_HINT) => image::split_hint(&mut self)?,
            (Rmgr::Storage, STORAGE_TRUNCATE) => visibility::split_truncate(&mut self)?,
            _ => {}
        }
        // Should a later PostgreSQL add a page to an operation, that page must not be lost quietly.
        match record.blocks().iter().find(|block| self.handled & 1 << block.id == 0) {
            Some(block) => Err(Problem::UnexpectedBlock(block.id)),
            None => Ok(()),
        }
    }

    /// A page that the operation always has.
    fn block(&self, id: u8) -> Result<&'r BlockRef<'a>> {
        self.record.block(id).ok_or(Problem::UnexpectedBlock(id))
    }

    /// Emits the native change for one of the record's pages, unless its image must be used, as
    /// it must during a base backup. The change may then have been built from absent data.
    fn change(&mut self, block: &BlockRef<'a>, change: impl Into<Change<'a>>) -> Result {
        let change = change.into();
        if block.image_required {
            self.image(block, image::Finish::Nothing)
        } else if block.will_init == (change.effect() == Effect::Replace) {
            self.leave(block);
            self.emit(block.page, &change)
        } else {
            Err(Problem::UnexpectedBlock(block.id))
        }
    }

    /// Emits the image of one of the record's pages.
    fn image(&mut self, block: &BlockRef<'a>, finish: image::Finish) -> Result {
        let image = block.image.ok_or(Problem::MissingImage)?;
        self.leave(block);
        self.emit(block.page, &image::Change { finish, image }.into())
    }

    /// Accounts for one of the record's pages without changing it.
    fn leave(&mut self, block: &BlockRef<'a>) {
        self.handled |= 1 << block.id;
    }

    fn emit(&mut self, page: PageId, change: &Change<'_>) -> Result {
        if page.relation.fork != Fork::FreeSpace {
            let Splitter { bytes, changes } = self.output;
            let start = bytes.len();
            postcard::to_io(change, &mut *bytes)?;
            changes.push((page, change.effect(), start..bytes.len()));
        }
        Ok(())
    }
}
