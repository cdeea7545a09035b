//! Fetches values that are kept out of line.
//!
//! A value's chunks are written before the row that points to them and deleted with it, so wherever
//! the row is visible they are too. An update that leaves the value alone copies only the pointer.
//! Only `pg_surgery` brings a row back without them, and PostgreSQL then reads the dead ones.

use base::Lsn;
use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapAddress, HeapPage, Malformed};
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Fork, PageId, RelFile};
use pgformat::state::ClusterState;
use pgformat::toast::{Chunk, IndexSearch, Pointer, Progress};
use serde::{Deserialize, Serialize};

use crate::{Error, Pages};

/// Enough for the way down the index and the chunks' page, which neighbouring rows share.
const RECENT_PAGES_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToastFiles {
    pub chunks: RelFile,
    pub index: RelFile,
}

pub struct ToastReader<'a> {
    files: Option<ToastFiles>,
    at: Lsn,
    state: &'a ClusterState,
    /// The one that was used last is last.
    recent: Vec<(PageId, Box<PageBytes>)>,
}

impl<'a> ToastReader<'a> {
    pub fn new(files: Option<ToastFiles>, at: Lsn, state: &'a ClusterState) -> ToastReader<'a> {
        ToastReader { files, at, state, recent: Vec::new() }
    }

    /// The value's contents.
    pub fn fetch(&mut self, pointer: Pointer, pages: &mut dyn Pages) -> Result<Vec<u8>, Error> {
        let mut chunks = Vec::new();
        self.append_chunks(pointer, pages, &mut chunks)?;
        Ok(pointer.datum(&chunks)?.inline()?.into_owned())
    }

    /// Appends the value as it is stored, which may be compressed.
    pub fn append_chunks(
        &mut self,
        pointer: Pointer,
        pages: &mut dyn Pages,
        joined: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let files =
            self.files.ok_or(Malformed("a value is out of line, with no TOAST relation"))?;
        let state = self.state;
        let start = joined.len();
        joined.reserve(pointer.stored_bytes);
        let (addresses, mut next_number) = (self.find(files.index, pointer, pages)?, 0);
        for takes_dead_ones in [false, true] {
            if next_number > 0 {
                break;
            }
            for &HeapAddress { block, slot } in &addresses {
                let page = HeapPage::new(self.page(files.chunks, block, pages)?)?;
                if let Some(tuple) = page.tuple(slot)?
                    && (takes_dead_ones || tuple.visibility(state)?.is_visible)
                {
                    let chunk = Chunk::of(tuple)?;
                    if (chunk.value, chunk.number) != (pointer.value, next_number) {
                        return Err(Malformed("a value's chunks are not as its index says").into());
                    }
                    joined.extend_from_slice(chunk.bytes);
                    next_number += 1;
                }
            }
        }
        Ok(pointer.datum(&joined[start..]).map(drop)?)
    }

    fn find(
        &mut self,
        index: RelFile,
        pointer: Pointer,
        pages: &mut dyn Pages,
    ) -> Result<Vec<HeapAddress>, Error> {
        let mut search = IndexSearch::new(pointer.value);
        loop {
            let page = self.page(index, search.block(), pages)?;
            match search.step(page)? {
                Progress::Searching(further) => search = further,
                Progress::Found(addresses) => return Ok(addresses),
            }
        }
    }

    fn page(
        &mut self,
        file: RelFile,
        block: BlockNumber,
        pages: &mut dyn Pages,
    ) -> Result<&PageBytes, Error> {
        let id = file.fork(Fork::Main).page(block);
        let bytes = match self.recent.iter().rposition(|(recent, _)| *recent == id) {
            Some(index) => self.recent.remove(index).1,
            None => {
                let is_full = self.recent.len() == RECENT_PAGES_MAX;
                let mut bytes =
                    if is_full { self.recent.remove(0).1 } else { Box::new([0; PAGE_BYTES]) };
                pages.read(id, self.at, &mut bytes)?;
                bytes
            }
        };
        Ok(&self.recent.push_mut((id, bytes)).1)
    }
}
