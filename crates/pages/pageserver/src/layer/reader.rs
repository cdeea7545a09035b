//! Reads a layer's local file, checking every byte.

use std::fs::File;
use std::io::Read;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use pgformat::relation::{PageId, RelFork};

use super::*;
use crate::sealed::{decompress, unseal_index};

/// The local file cannot be trusted. A disk that fails a read counts the same as one that lies.
#[derive(Debug, thiserror::Error)]
#[error("layer {} is damaged: {problem}", layer.file_name())]
pub struct Damage {
    pub layer: Arc<Layer>,
    pub problem: String,
}

impl Damage {
    pub fn new(layer: &Arc<Layer>, problem: impl ToString) -> Damage {
        Damage { layer: layer.clone(), problem: problem.to_string() }
    }
}

pub struct LayerReader {
    pub(super) layer: Arc<Layer>,
    pub(super) contents: Contents,
    pub(super) index: Index,
}

pub(super) enum Contents {
    File(File),
    /// The file's bytes from this offset on, as far as the index needs them.
    Slice(u64, Vec<u8>),
}

impl LayerReader {
    pub fn open(layer: &Arc<Layer>, file: File) -> Result<LayerReader, Damage> {
        let mut trailer = [0; Extent::TRAILER_BYTES];
        let end = file.metadata().map(|it| it.len().saturating_sub(trailer.len() as u64));
        let end = end.and_then(|end| file::read_at(&file, &mut trailer, end).map(|()| end));
        let end = end.map_err(|error| Damage::new(layer, error))?;
        LayerReader::with_index(layer, Contents::File(file), Extent::from_trailer(trailer), end)
    }

    /// `end` is where the trailer begins.
    pub(super) fn with_index(
        layer: &Arc<Layer>,
        contents: Contents,
        index: Extent,
        end: u64,
    ) -> Result<LayerReader, Damage> {
        let mut reader = LayerReader { layer: layer.clone(), contents, index: Index::default() };
        if index.end() != end {
            return Err(reader.damage("its trailer is wrong"));
        }
        reader.index = unseal_index(&reader.read(index)?).map_err(|error| reader.damage(error))?;
        if reader.index.layer != layer.id {
            return Err(reader.damage("it holds another layer"));
        }
        Ok(reader)
    }

    pub fn memory_bytes(&self) -> usize {
        let held = if let Contents::Slice(_, bytes) = &self.contents { bytes.len() } else { 0 };
        held + self.index.memory_bytes()
    }

    pub fn notes(&self) -> &[Note] {
        &self.index.notes
    }

    pub fn read_note(&self, note: &Note) -> Result<Vec<u8>, Damage> {
        self.decompress(note.extent)
    }

    /// All notes as one.
    pub fn read_whole(&self) -> Result<Vec<u8>, Damage> {
        let mut pieces = self.notes().iter().map(|note| self.read_note(note));
        let mut whole = pieces.next().transpose()?.unwrap_or_default();
        for piece in pieces {
            whole.extend(piece?);
        }
        Ok(whole)
    }

    fn decompress(&self, extent: Extent) -> Result<Vec<u8>, Damage> {
        decompress(&self.read(extent)?).map_err(|error| self.damage(error))
    }

    pub(super) fn read(&self, extent: Extent) -> Result<Vec<u8>, Damage> {
        let mut bytes = vec![0; extent.bytes as usize];
        let read = match &self.contents {
            Contents::File(file) => file::read_at(file, &mut bytes, extent.offset),
            Contents::Slice(start, held) => {
                let rest = extent.offset.checked_sub(*start).and_then(|at| held.get(at as usize..));
                rest.unwrap_or_default().read_exact(&mut bytes)
            }
        };
        read.map_err(|error| self.damage(error))?;
        if crc32c::crc32c(&bytes) != extent.checksum {
            return Err(self.damage(format!("the checksum at offset {} is wrong", extent.offset)));
        }
        Ok(bytes)
    }

    fn damage(&self, problem: impl ToString) -> Damage {
        Damage::new(&self.layer, problem)
    }
}

/// A reader that keeps the block it read last, which neighbouring pages often share.
pub struct Cursor {
    reader: Arc<LayerReader>,
    loaded: Option<usize>,
    block: Vec<u8>,
    /// Where each entry of the loaded block begins.
    offsets: Vec<usize>,
}

impl Cursor {
    pub fn new(reader: Arc<LayerReader>) -> Cursor {
        Cursor { reader, loaded: None, block: Vec::new(), offsets: Vec::new() }
    }

    /// Visits the entries of `newest.page`, from `newest.lsn` back in time.
    pub fn walk_back(
        &mut self,
        newest: Key,
        mut visit: impl FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<(), Damage> {
        let blocks = self.reader.index.blocks.partition_point(|(first, _)| *first <= newest);
        for number in (0..blocks).rev() {
            self.load(number)?;
            let older = self.offsets.partition_point(|&at| self.entry_at(at).key <= newest);
            for &at in self.offsets[..older].iter().rev() {
                let entry = self.entry_at(at);
                if entry.key.page != newest.page || visit(entry).is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Visits one fork's entries.
    pub fn all_of(
        &mut self,
        relation: RelFork,
        mut visit: impl FnMut(Entry),
    ) -> Result<(), Damage> {
        self.entries_in(relation.page(0)..=relation.page(BlockNumber::MAX), |entry| {
            visit(entry);
            Ok(())
        })
    }

    /// Visits one stripe's entries, in order.
    pub fn entries_of<E: From<Damage>>(
        &mut self,
        stripe: Stripe,
        visit: impl FnMut(Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        self.entries_in(stripe.pages(), visit)
    }

    fn entries_in<E: From<Damage>>(
        &mut self,
        pages: RangeInclusive<PageId>,
        mut visit: impl FnMut(Entry) -> Result<(), E>,
    ) -> Result<(), E> {
        for number in self.reader.index.blocks_with(&pages) {
            self.load(number)?;
            let before =
                self.offsets.partition_point(|&at| self.entry_at(at).key.page < *pages.start());
            let entries = self.offsets[before..].iter().map(|&at| self.entry_at(at));
            entries.take_while(|it| pages.contains(&it.key.page)).try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Makes the block current, and says whether there is one of that number.
    fn load(&mut self, number: usize) -> Result<bool, Damage> {
        let Some(&(_, extent)) = self.reader.index.blocks.get(number) else { return Ok(false) };
        if self.loaded != Some(number) {
            self.loaded = None;
            self.block = self.reader.decompress(extent)?;
            self.offsets.clear();
            let mut at = 0;
            while at < self.block.len() {
                let entry = Entry::decode(&self.block[at..]);
                let entry = entry.ok_or_else(|| self.reader.damage("an entry is malformed"))?;
                self.offsets.push(at);
                at += entry.encoded_bytes();
            }
            self.loaded = Some(number);
        }
        Ok(true)
    }

    fn entry_at(&self, offset: usize) -> Entry<'_> {
        Entry::decode(&self.block[offset..]).expect("it was decoded when its block was loaded")
    }
}

/// Goes through all of a layer's entries in order.
pub struct Scan {
    cursor: Cursor,
    block: usize,
    entry: usize,
}

impl Scan {
    pub fn new(reader: Arc<LayerReader>) -> Scan {
        Scan { cursor: Cursor::new(reader), block: 0, entry: 0 }
    }

    pub fn peek(&mut self) -> Result<Option<Entry<'_>>, Damage> {
        while self.cursor.load(self.block)? {
            if let Some(&offset) = self.cursor.offsets.get(self.entry) {
                return Ok(Some(self.cursor.entry_at(offset)));
            }
            (self.block, self.entry) = (self.block + 1, 0);
        }
        Ok(None)
    }

    pub fn advance(&mut self) {
        self.entry += 1;
    }
}
