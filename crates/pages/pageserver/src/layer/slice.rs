//! Some pages' part of a layer, from ranges of its object. Every byte is checked as a file's would be.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use pgformat::relation::PageId;

use super::reader::Contents;
use super::*;

impl Index {
    /// From where on the object probably has all of its index.
    pub fn likely_start(layer: &Layer) -> u64 {
        let entry_bytes: u64 = layer.stripes.iter().map(|share| share.bytes).sum();
        layer.bytes.saturating_sub(entry_bytes / 256 + 4096)
    }

    /// Where it does begin, given the object's last bytes.
    pub fn start(tail: &[u8]) -> Option<u64> {
        Some(Extent::from_trailer(*tail.last_chunk()?).offset)
    }

    pub fn from_tail(layer: &Arc<Layer>, tail: Vec<u8>) -> Option<Index> {
        let index = Extent::from_trailer(*tail.last_chunk()?);
        let contents = Contents::Slice(layer.bytes.checked_sub(tail.len() as u64)?, tail);
        let end = layer.bytes - Extent::TRAILER_BYTES as u64;
        Some(LayerReader::with_index(layer, contents, index, end).ok()?.index)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.blocks[..]) + size_of_val(&self.notes[..])
    }

    /// The numbers of those that may have entries of the pages.
    pub(super) fn blocks_with(&self, pages: &RangeInclusive<PageId>) -> Range<usize> {
        let end = self.blocks.partition_point(|(first, _)| first.page <= *pages.end());
        let before = self.blocks[..end].partition_point(|(first, _)| first.page < *pages.start());
        before.saturating_sub(1)..end
    }

    /// The bytes that [`Index::slice`] needs.
    pub fn range_of(&self, pages: &RangeInclusive<PageId>) -> Range<u64> {
        let blocks = &self.blocks[self.blocks_with(pages)];
        blocks.first().zip(blocks.last()).map_or(0..0, |(first, last)| first.1.offset..last.1.end())
    }

    /// A reader that is right for these pages alone. `None` if the bytes are damaged.
    pub fn slice(
        &self,
        layer: &Arc<Layer>,
        pages: &RangeInclusive<PageId>,
        bytes: Vec<u8>,
    ) -> Option<LayerReader> {
        let blocks = self.blocks[self.blocks_with(pages)].to_vec();
        let reader = LayerReader {
            layer: layer.clone(),
            contents: Contents::Slice(self.range_of(pages).start, bytes),
            index: Index { layer: self.layer, blocks, notes: Vec::new() },
        };
        reader.index.blocks.iter().all(|(_, extent)| reader.read(*extent).is_ok()).then_some(reader)
    }
}
