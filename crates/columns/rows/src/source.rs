//! What this crate reads from.

use std::fmt;
use std::sync::Arc;

use base::Lsn;
use pgformat::heap::Malformed;
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, PageId, RelFile};
use pgformat::state::ClusterState;

use crate::Catalog;
use crate::diff::ChangedBlocks;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The source could not answer this time. Nothing is wrong with the data.
    #[error("{0:#}")]
    Source(anyhow::Error),
    /// Trying again will not help. Only the table or database that was being read is affected.
    #[error("{0}")]
    Unreadable(String),
}

impl Error {
    /// Says where the unreadable thing is.
    pub fn within(self, place: impl fmt::Display) -> Error {
        match self {
            Error::Unreadable(why) => Error::Unreadable(format!("{place}: {why}")),
            other => other,
        }
    }
}

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Error {
        Error::Unreadable(malformed.to_string())
    }
}

/// Any page of the cluster, at any retained position.
pub trait Pages {
    /// A block past the relation's end is zeros.
    fn read(&mut self, page: PageId, at: Lsn, out: &mut PageBytes) -> Result<(), Error>;

    /// Does what [`Pages::read`] does, given that `out` holds the page as it was at an earlier position.
    fn advance(
        &mut self,
        page: PageId,
        _earlier: Lsn,
        at: Lsn,
        out: &mut PageBytes,
    ) -> Result<(), Error> {
        self.read(page, at, out)
    }

    /// The blocks of these files' main forks that a record in (after, up_to] changed, if that is known.
    fn changed(
        &mut self,
        _files: &[RelFile],
        _after: Lsn,
        _up_to: Lsn,
    ) -> Result<Option<ChangedBlocks>, Error> {
        Ok(None)
    }
}

/// All at one position that is not a page.
pub trait Ledger: Send + Sync {
    fn state(&self) -> &ClusterState;

    /// The size of a relation's main fork, if it exists.
    fn blocks(&self, file: RelFile) -> Option<BlockNumber>;

    /// The files that have the number of one that was dropped after this position.
    fn files_reused_since(&self, position: Lsn) -> Vec<RelFile>;
}

/// One end of a difference.
#[derive(Clone)]
pub struct Snapshot {
    pub position: Lsn,
    pub ledger: Arc<dyn Ledger>,
    pub catalog: Arc<Catalog>,
}
