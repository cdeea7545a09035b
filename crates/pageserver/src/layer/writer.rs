//! Writes a layer in one pass. It has its name only once it is whole and on disk.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use base::Lsn;
use pageclient::Stripe;
use tempfile::NamedTempFile;

use super::*;
use crate::sealed::seal;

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

    /// Counts the stripe as part of the layer, even if no entry follows.
    pub fn begin_stripe(&mut self, stripe: Stripe) -> &mut StripeShare {
        if self.stripes.last().is_none_or(|share| share.stripe != stripe) {
            self.stripes.push(StripeShare { stripe, bytes: 0, blocks_end: 0 });
        }
        self.stripes.last_mut().expect("there is one by now")
    }

    pub fn add(&mut self, entry: Entry) -> io::Result<()> {
        assert!(self.last < Some(entry.key), "{:?} is out of order", entry.key);
        self.last = Some(entry.key);
        let share = self.begin_stripe(Stripe::of(entry.key.page));
        share.bytes += entry.encoded_bytes() as u64;
        share.blocks_end = entry.key.page.block.saturating_add(1);

        self.first_in_block.get_or_insert(entry.key);
        entry.encode(&mut self.block);
        if self.block.len() >= BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    pub fn add_note(&mut self, start: Lsn, end: Lsn, bytes: &[u8]) -> io::Result<()> {
        let extent = self.write(&lz4_flex::compress_prepend_size(bytes))?;
        self.index.notes.push(Note { start, end, extent });
        Ok(())
    }

    pub fn finish(mut self, kind: LayerKind, span: Span) -> io::Result<Layer> {
        self.end_block()?;
        let index = self.write(&seal(&self.index))?;
        let layer = Layer {
            id: LayerId::generate(),
            kind,
            span,
            stripes: self.stripes,
            bytes: self.written,
            checksum: self.checksum,
            index,
        };
        crate::disk::persist(self.file.into_inner()?, &self.dir.join(layer.file_name()))?;
        Ok(layer)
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
