//! A table's pages as one copy of its rows, in Parquet, and a small skeleton of all else.
//!
//! [`take_apart`] and [`take_apart_toast`] make an [`Image`]. A [`Skeleton`] says which bytes of the
//! bucket a page needs, and rebuilds it from them. This crate does no I/O. The README beside it
//! argues why a rebuilt page is right.

mod attribute;
mod frame;
#[doc(hidden)]
pub mod fuzz;
mod heap;
mod index;
mod planes;
mod stream;
mod toast;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lake::{DataFile, Extent};
use pgformat::relation::BlockNumber;
use serde::{Deserialize, Serialize};

pub use heap::{Keys, Limits, Rows, Stripe, take_apart};
pub use index::{Section, Skeleton};
pub use planes::{pack_pages, unpack_pages};
pub use toast::{Fetch, take_apart_toast, values_on};

/// 16 MB of pages: the most that is rebuilt for the sake of one.
pub const SECTION_PAGES_MAX: usize = 2048;

/// The objects that stand for some consecutive pages. Every page has been rebuilt from them once.
#[derive(Serialize, Deserialize)]
pub struct Image {
    pub blocks: Range<BlockNumber>,
    /// `None` if no row is visible, or the pages are a TOAST relation's.
    pub data_file: Option<(DataFile, Bytes)>,
    pub skeleton: Bytes,
    /// The part of the skeleton that [`Skeleton::parse`] takes.
    pub index: Extent,
}

/// An object is not as it was written.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{key} is damaged: {problem}")]
pub struct Damaged {
    pub key: Arc<str>,
    pub problem: String,
}

impl Damaged {
    fn at(extent: &Extent, problem: impl std::fmt::Display) -> Damaged {
        Damaged { key: extent.key.clone(), problem: format!("{problem:#}") }
    }

    fn check(extent: &Extent, bytes: &[u8]) -> Result<(), Damaged> {
        let Extent { offset, bytes: count, .. } = extent;
        let problem = || format!("the {count} bytes at {offset} have a wrong checksum");
        extent.matches(bytes).then_some(()).ok_or_else(|| Damaged::at(extent, problem()))
    }
}
