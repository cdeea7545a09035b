//! Keeps a panic in reading the catalogs from ending the process.
//!
//! Every replica would meet it, and again after each restart. A reading changes only its own copy, so
//! nothing is left half done. That is not so of the source of its pages, which is left out.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use base::Lsn;
use pgformat::page::PageBytes;
use pgformat::relation::{PageId, RelFile};

use crate::diff::ChangedBlocks;
use crate::{Error, Pages};

pub const MET_A_BUG: &str =
    "reading the catalogs meets a bug in Tidemark, which the pageserver's log shows";

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Whether a panic on this thread now costs no more than a reading of the catalogs.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// `None` if the work panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    with(true, || catch_unwind(AssertUnwindSafe(work)).ok())
}

fn with<T>(is_contained: bool, work: impl FnOnce() -> T) -> T {
    let before = IS_CONTAINED.replace(is_contained);
    let outcome = work();
    IS_CONTAINED.set(before);
    outcome
}

pub struct Uncontained<'a>(pub &'a mut dyn Pages);

impl Pages for Uncontained<'_> {
    fn read(&mut self, page: PageId, at: Lsn, out: &mut PageBytes) -> Result<(), Error> {
        with(false, || self.0.read(page, at, out))
    }

    fn changed(
        &mut self,
        files: &[RelFile],
        after: Lsn,
        up_to: Lsn,
    ) -> Result<Option<ChangedBlocks>, Error> {
        with(false, || self.0.changed(files, after, up_to))
    }
}
