//! Writes a layer in one pass. It has its name only once it is whole and on disk.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::Lsn;
use pageclient::{PAGE_BYTES, Stripe};
use pgformat::relation::PageId;
use tempfile::NamedTempFile;

use super::*;
use crate::read::Page;
use crate::sealed::seal_index;

/// A read decompresses one block in each layer that it visits, so they are small.
const BLOCK_BYTES: usize = 8 << 10;

const WRITE_BYTES: usize = 1 << 20;

pub struct LayerWriter {
    dir: PathBuf,
    file: BufWriter<NamedTempFile>,
    written: u64,
    checksum: u32,
    index: Index,
    stripes: Vec<StripeShare>,
    block: Vec<u8>,
    first_in_block: Option<Key>,
    last: Option<Key>,
}

impl LayerWriter {
    pub fn create(dir: &Path) -> io::Result<LayerWriter> {
        Ok(LayerWriter {
            dir: dir.to_owned(),
            file: BufWriter::with_capacity(WRITE_BYTES, NamedTempFile::new_in(dir)?),
            written: 0,
            checksum: 0,
            index: Index::default(),
            stripes: Vec::new(),
            block: Vec::new(),
            first_in_block: None,
            last: None,
        })
    }

    /// Consecutive pages of one stripe. It is part of the layer even if there are none.
    pub fn add_images(&mut self, first: PageId, at: Lsn, pages: &[Page]) -> io::Result<()> {
        self.share_from(first);
        for (block, bytes) in (first.block..).zip(pages).filter(|(_, it)| **it != [0; PAGE_BYTES]) {
            let key = Key { page: first.relation.page(block), lsn: at };
            self.add(Entry { key, kind: EntryKind::Page, bytes })?;
        }
        Ok(())
    }

    fn share_from(&mut self, first: PageId) -> &mut StripeShare {
        let (stripe, block) = (Stripe::of(first), first.block);
        if self.stripes.last().is_none_or(|share| share.stripe != stripe) {
            let (blocks_start, blocks_end, newest) = (block, block, Lsn::ZERO);
            self.stripes.push(StripeShare { stripe, bytes: 0, blocks_start, blocks_end, newest });
        }
        self.stripes.last_mut().expect("there is one by now")
    }

    pub fn add(&mut self, entry: Entry) -> io::Result<()> {
        assert!(self.last < Some(entry.key), "{:?} is out of order", entry.key);
        self.last = Some(entry.key);
        let share = self.share_from(entry.key.page);
        share.bytes += entry.encoded_bytes() as u64;
        share.blocks_end = entry.key.page.block.saturating_add(1);
        share.newest = share.newest.max(entry.key.lsn);

        self.first_in_block.get_or_insert(entry.key);
        entry.encode(&mut self.block);
        if self.block.len() >= BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    pub fn add_note(&mut self, start: Lsn, end: Lsn, bytes: &[u8]) -> io::Result<()> {
        let extent = self.write(&lz4_flex::compress_prepend_size(bytes))?;
        self.index.notes.push(Note { start, end, extent });
        Ok(())
    }

    /// A snapshot, in as many notes as it takes. The size of each must fit 32 bits, also if it does not compress.
    pub fn add_whole(&mut self, at: Lsn, bytes: &[u8]) -> io::Result<()> {
        const NOTE_BYTES_MAX: usize = if cfg!(test) { 1000 } else { 4_000_000_000 };
        bytes.chunks(NOTE_BYTES_MAX).try_for_each(|piece| self.add_note(at, at, piece))
    }

    pub fn finish(self, kind: LayerKind, span: Span) -> io::Result<Layer> {
        self.finish_with(LayerId::generate(), kind, span)
    }

    /// Makes it the local file of a layer whose pages were rebuilt.
    pub fn finish_as(self, layer: &Layer) -> io::Result<()> {
        self.finish_with(layer.id, layer.kind, layer.span).map(drop)
    }

    /// Likewise, but only if it has come out as the layer's first file did.
    pub fn finish_if_same(mut self, layer: &Layer) -> io::Result<bool> {
        self.end_file(layer.id)?;
        let source = Source::File { checksum: self.checksum };
        let is_same = (self.written, &source) == (layer.bytes, &layer.source);
        if is_same {
            crate::disk::persist(self.file.into_inner()?, &self.dir.join(layer.file_name()))?;
        }
        Ok(is_same)
    }

    /// Reads as that layer, from a file that is gone once the reader is.
    pub fn finish_unnamed(mut self, layer: &Arc<Layer>) -> anyhow::Result<Arc<LayerReader>> {
        self.end_file(layer.id)?;
        let file = self.file.into_inner().map_err(io::Error::from)?.into_file();
        Ok(LayerReader::open(layer, file)?.into())
    }

    pub fn stripes(&self) -> &[StripeShare] {
        &self.stripes
    }

    fn finish_with(mut self, id: LayerId, kind: LayerKind, span: Span) -> io::Result<Layer> {
        self.end_file(id)?;
        let source = Source::File { checksum: self.checksum };
        let layer = Layer { id, kind, span, stripes: self.stripes, bytes: self.written, source };
        crate::disk::persist(self.file.into_inner()?, &self.dir.join(layer.file_name()))?;
        Ok(layer)
    }

    fn end_file(&mut self, id: LayerId) -> io::Result<()> {
        self.end_block()?;
        self.index.layer = id;
        let index = self.write(&seal_index(&self.index, !self.index.notes.is_empty()))?;
        self.write(&index.to_trailer()).map(drop)
    }

    fn end_block(&mut self) -> io::Result<()> {
        if let Some(first) = self.first_in_block.take() {
            let extent = self.write(&lz4_flex::compress_prepend_size(&self.block))?;
            self.index.blocks.push((first, extent));
            self.block.clear();
        }
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let extent = Extent {
            offset: self.written,
            bytes: bytes.len().try_into().map_err(io::Error::other)?,
            checksum: crc32c::crc32c(bytes),
        };
        self.file.write_all(bytes)?;
        self.written += bytes.len() as u64;
        self.checksum = crc32c::crc32c_append(self.checksum, bytes);
        Ok(extent)
    }
}
