//! Takes a TOAST relation's pages apart. Their chunks are cut from values that the table's data
//! files already hold, so these pages have no data file of their own.
//!
//! A chunk is cut out only if it has been made from those files and compared. The others are kept:
//! those of dead rows, and of rows that are newer than the table's images.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use lake::{ColumnChunk, Extent};
use pgformat::heap::{HeapAddress, HeapPage, Layout};
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Oid};
use pgformat::toast::{CHUNK_BYTES, Chunk, Compression, Datum};
use rows::{Column, Error};
use serde::{Deserialize, Serialize};
use types::disk::Encoder;

use crate::attribute::{COMPRESSIONS, Cells};
use crate::heap::{self, Home, unreadable};
use crate::index::{Failure, Fetched, NewSection, Relation, SkeletonWriter, bounds};
use crate::stream::{self, BonesReader, BonesWriter, IMPOSSIBLE, Stream};
use crate::{Damaged, Image, SECTION_PAGES_MAX, Skeleton, frame};

/// A section relies on a column chunk only if that is at most so many times the size of the values
/// that it takes from it. Otherwise one page could need gigabytes.
const READ_FACTOR_MAX: u64 = 32;
/// So many sections' bones are fetched side by side.
const BONES_PER_FETCH: usize = 64;
/// Chunks can be small, but each needs a header and a line pointer.
const SECTION_CHUNKS_MAX: usize = SECTION_PAGES_MAX * 256;

/// Returns the bytes of each extent. They need not have been checked.
pub type Fetch<'a> = dyn FnMut(&[Extent]) -> anyhow::Result<Vec<Bytes>> + 'a;

/// Makes an image of all the pages. `heaps` are images of their table, at any positions. The new
/// image will need some of their data files: see [`Skeleton::data_files`].
pub fn take_apart_toast(
    first_block: BlockNumber,
    pages: &[PageBytes],
    heaps: &[&Skeleton],
    fetch: &mut Fetch,
    key: String,
) -> Result<Image, Error> {
    let values = chunks(first_block, pages).into_iter().map(|it| it.piece.value).collect();
    let homes = find_homes(&values, heaps, fetch)?;
    let mut columns = Vec::new();
    for Home { column, .. } in homes.values() {
        if !columns.contains(*column) {
            columns.push((*column).clone());
        }
    }

    let mut skeleton = SkeletonWriter::new(key, Relation::Toast(columns.clone()));
    let firsts = (first_block..).step_by(SECTION_PAGES_MAX);
    for (first_block, pages) in firsts.zip(pages.chunks(SECTION_PAGES_MAX)) {
        let found = chunks(first_block, pages);
        let mut plan = Plan::new(&found, &homes, &columns);
        let extents: Vec<_> = plan.sources.iter().map(|it| it.chunk.extent.clone()).collect();
        let bytes = fetch(&extents).map_err(Error::Source)?;
        let fetched = Fetched::new(&extents, &bytes).map_err(damaged)?;
        let mut add = || {
            let rows = plan.keep_matching(&found, &columns, &fetched)?;
            let mut bones = BonesWriter::default();
            let attributes = plan.write(&rows, &mut bones)?;
            let addresses: Vec<_> = rows.iter().map(|row| row.address).collect();
            frame::write(first_block, pages, &addresses, &attributes, &mut bones)?;
            let used: BTreeSet<_> = plan.places.values().map(|it| it.source as usize).collect();
            let extents =
                used.into_iter().map(|it| (extents[it].clone(), bytes[it].clone())).unzip();
            skeleton.add(NewSection {
                first_block,
                pages,
                bones,
                extents,
                out_of_line: values_on(pages),
            })
        };
        add().map_err(unreadable)?;
    }
    Ok(skeleton.finish(None))
}

/// Bounds the values that these pages of a TOAST relation have chunks of.
pub fn values_on(pages: &[PageBytes]) -> Option<RangeInclusive<Oid>> {
    bounds(chunks(0, pages).iter().map(|it| it.piece.value))
}

/// Nothing is wrong with the pages, and another fetch may give other bytes.
fn damaged(damaged: Damaged) -> Error {
    Error::Source(damaged.into())
}

/// Names a chunk.
#[derive(Clone, Copy, Default)]
struct Piece {
    value: Oid,
    number: u32,
}

/// A chunk on a page, whether or not it is visible.
struct Found<'a> {
    address: HeapAddress,
    piece: Piece,
    bytes: &'a [u8],
}

fn chunks(first_block: BlockNumber, pages: &[PageBytes]) -> Vec<Found<'_>> {
    let mut found = Vec::new();
    for (block, page) in (first_block..).zip(pages) {
        let Ok(page) = HeapPage::new(page) else { continue };
        for slot in 1..=page.slots() {
            if let Ok(Some(tuple)) = page.tuple(slot)
                && let Ok(Chunk { value, number, bytes }) = Chunk::of(tuple)
            {
                let (address, piece) = (HeapAddress { block, slot }, Piece { value, number });
                found.push(Found { address, piece, bytes });
            }
        }
    }
    found
}

fn find_homes<'a>(
    values: &BTreeSet<Oid>,
    heaps: &[&'a Skeleton],
    fetch: &mut Fetch,
) -> Result<BTreeMap<Oid, Home<'a>>, Error> {
    let mut sections = Vec::new();
    for heap in heaps {
        let Relation::Heap(descriptor) = &heap.relation else { continue };
        for section in heap.sections() {
            let bounds = section.out_of_line.clone().filter(|bounds| !bounds.is_empty());
            if bounds.is_some_and(|bounds| values.range(bounds).next().is_some()) {
                sections.push((heap, descriptor, section.bones()));
            }
        }
    }
    let mut homes = BTreeMap::new();
    for sections in sections.chunks(BONES_PER_FETCH) {
        let extents: Vec<_> = sections.iter().map(|(.., bones)| (*bones).clone()).collect();
        let bytes = fetch(&extents).map_err(Error::Source)?;
        Fetched::new(&extents, &bytes).map_err(damaged)?;
        for ((heap, descriptor, bones), bytes) in sections.iter().zip(&bytes) {
            let all = heap.reading_bones(|| heap::homes(descriptor, bytes));
            let all = all.map_err(|it| damaged(Damaged::at(bones, it)))?;
            let wanted = all.into_iter().filter(|home| values.contains(&home.pointer.value));
            homes.extend(wanted.map(|home| (home.pointer.value, home)));
        }
    }
    Ok(homes)
}

/// A column chunk that has some of a section's values.
#[derive(Serialize, Deserialize)]
struct Source {
    chunk: ColumnChunk,
    /// Among the skeleton's columns.
    column: usize,
}

/// Where a value is, and what was done to it before it was cut into chunks.
#[derive(Clone, Copy, Default)]
struct Place {
    source: u32,
    row: u32,
    compression: Option<Compression>,
}

/// How the chunks of one section are made.
#[derive(Default)]
struct Plan {
    sources: Vec<Source>,
    places: HashMap<Oid, Place>,
}

impl Plan {
    fn new(found: &[Found], homes: &BTreeMap<Oid, Home>, columns: &[Column]) -> Plan {
        let values: BTreeSet<_> = found.iter().map(|it| it.piece.value).collect();
        let mut by_chunk = BTreeMap::<_, Vec<&Home>>::new();
        for home in values.iter().filter_map(|value| homes.get(value)) {
            let Extent { key, offset, .. } = &home.chunk.extent;
            by_chunk.entry((key, offset)).or_default().push(home);
        }
        let mut plan = Plan::default();
        for homes in by_chunk.into_values() {
            let Home { chunk, column, .. } = homes[0];
            let taken_bytes: u64 = homes.iter().map(|it| it.pointer.stored_bytes as u64).sum();
            if taken_bytes * READ_FACTOR_MAX < chunk.extent.bytes {
                continue;
            }
            let source = plan.sources.len() as u32;
            let column = columns.iter().take_while(|it| it != column).count();
            plan.sources.push(Source { chunk: chunk.clone(), column });
            plan.places.extend(homes.iter().map(|Home { pointer, row, .. }| {
                (pointer.value, Place { source, row: *row, compression: pointer.compression })
            }));
        }
        plan
    }

    /// The bytes of each piece, or none if its value does not have it.
    fn make(
        &self,
        pieces: &[Piece],
        columns: &[Column],
        fetched: &Fetched,
    ) -> Result<Vec<Vec<u8>>, Failure> {
        let mut wanted = BTreeMap::<u32, BTreeMap<Oid, Vec<usize>>>::new();
        for (index, Piece { value, .. }) in pieces.iter().enumerate() {
            if let Some(place) = self.places.get(value) {
                wanted.entry(place.source).or_default().entry(*value).or_default().push(index);
            }
        }
        let mut made = vec![Vec::new(); pieces.len()];
        let mut room = SECTION_PAGES_MAX * pgformat::PAGE_BYTES;
        for (source, values) in wanted {
            let source = self.sources.get(source as usize).ok_or(IMPOSSIBLE)?;
            let column = columns.get(source.column).ok_or(IMPOSSIBLE)?;
            let array = fetched.decode(&source.chunk, column)?;
            let mut encoder = Encoder::new(column.stored(), &array);
            for (value, indexes) in values {
                let Place { row, compression, .. } = self.places[&value];
                let Some(contents) = encoder.contents(row as usize) else { continue };
                let compressed = compression.map(|method| method.compress(contents));
                let stored = compressed.as_deref().unwrap_or(contents);
                for index in indexes {
                    let bytes = stored.chunks(CHUNK_BYTES).nth(pieces[index].number as usize);
                    let Some(bytes) = bytes.filter(|bytes| bytes.len() <= room) else { continue };
                    room -= bytes.len();
                    made[index] = bytes.to_vec();
                }
            }
        }
        Ok(made)
    }

    /// The chunks that the plan makes as they are. It forgets the values that have none.
    fn keep_matching<'a>(
        &mut self,
        found: &'a [Found<'a>],
        columns: &[Column],
        fetched: &Fetched,
    ) -> Result<Vec<&'a Found<'a>>, Failure> {
        let pieces: Vec<_> = found.iter().map(|it| it.piece).collect();
        let made = self.make(&pieces, columns, fetched)?;
        let is_made = |(found, made): &(&Found, Vec<u8>)| !made.is_empty() && found.bytes == made;
        let rows: Vec<_> = found.iter().zip(made).filter(is_made).map(|(found, _)| found).collect();
        let values: BTreeSet<_> = rows.iter().map(|row| row.piece.value).collect();
        self.places.retain(|value, _| values.contains(value));
        Ok(rows)
    }

    /// Returns the rows' attributes.
    fn write(
        &mut self,
        rows: &[&Found],
        bones: &mut BonesWriter,
    ) -> stream::Result<[(Layout, Cells); 3]> {
        let mut pieces = rows.iter().map(|row| row.piece).collect();
        let mut streams: [Vec<u8>; 3] = Default::default();
        self.pieces(&mut pieces, &mut streams)?;
        bones.add_value(&self.sources);
        bones.add(streams);
        Ok(attributes(rows.iter().map(|row| (row.piece, row.bytes))))
    }

    /// The format of the pieces, for both directions. A value's place comes with its first piece.
    fn pieces(
        &mut self,
        pieces: &mut Vec<Piece>,
        streams: &mut [impl Stream; 3],
    ) -> stream::Result<()> {
        let [values, numbers, places] = streams;
        let count = values.number(pieces.len() as u64)? as usize;
        pieces.resize(count.min(SECTION_CHUNKS_MAX), Piece::default());
        let (mut last, mut last_place, mut seen) =
            (Piece::default(), Place::default(), BTreeSet::new());
        for piece in pieces {
            piece.value = values.near(last.value, piece.value)?;
            let expected = if piece.value == last.value { last.number.wrapping_add(1) } else { 0 };
            piece.number = numbers.near(expected, piece.number)?;
            last = *piece;
            if seen.insert(piece.value) {
                let place = self.places.entry(piece.value).or_default();
                place.source = places.after(&mut last_place.source, place.source)?;
                place.row = places.after(&mut last_place.row, place.row)?;
                place.compression = places.choice(&COMPRESSIONS, place.compression)?;
            }
        }
        Ok(())
    }
}

fn attributes<'a>(chunks: impl Iterator<Item = (Piece, &'a [u8])>) -> [(Layout, Cells); 3] {
    let mut attributes = Chunk::LAYOUTS.map(|layout| (layout, Cells::default()));
    let [(_, values), (_, numbers), (_, data)] = &mut attributes;
    for (piece, bytes) in chunks {
        values.push(|out| out.extend(piece.value.to_le_bytes()));
        numbers.push(|out| out.extend(piece.number.to_le_bytes()));
        data.push(|out| Datum::Plain(bytes).write_long(out));
    }
    attributes
}

pub(crate) fn rebuild(
    columns: &[Column],
    blocks: Range<BlockNumber>,
    bones: &mut BonesReader,
    fetched: &Fetched,
) -> Result<Vec<PageBytes>, Failure> {
    let (mut plan, mut pieces) =
        (Plan { sources: bones.take_value()?, ..Plan::default() }, Vec::new());
    plan.pieces(&mut pieces, &mut bones.take()?)?;
    let made = plan.make(&pieces, columns, fetched)?;
    let attributes = attributes(pieces.into_iter().zip(made.iter().map(Vec::as_slice)));
    Ok(frame::read(blocks, &attributes, bones)?)
}
