//! Takes a table's pages apart into a data file and a skeleton, and puts them together.
//!
//! The data file is written first. The skeleton is then the difference between the pages and what
//! that file gives back.

use std::ops::Range;

use base::Lsn;
use bytes::Bytes;
use lake::{ColumnChunk, FileWriter, Forms, ROW_GROUP_ROWS};
use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapAddress, HeapPage, Layout};
use pgformat::page::PageBytes;
use pgformat::relation::BlockNumber;
use pgformat::state::ClusterState;
use pgformat::toast::Pointer;
use rows::{BatchBuilder, Column, Error, Gatherer, Pages, Portion, Table, Tuples};
use serde::{Deserialize, Serialize};

use crate::attribute::{self, Cells, Room, Values};
use crate::index::{self, Descriptor, Failure, Fetched, NewSection, Relation, SkeletonWriter};
use crate::stream::{self, BonesReader, BonesWriter, IMPOSSIBLE};
use crate::{Damaged, Image, SECTION_PAGES_MAX, frame};

/// So much work ends a file too, however well its values compress.
const MADE_BYTES_PER_FILE_BYTE: usize = 4;
/// Of the values in a section or a batch, before compression.
const VALUE_BYTES_MAX: usize = 24 << 20;
/// Less, because a page of the TOAST relation is rebuilt from whole column chunks.
const OUT_OF_LINE_BYTES_MAX: usize = 4 << 20;
/// A tuple can be far older than most of its table's columns.
const SECTION_CELLS_MAX: usize = 8 << 20;
const PAGE_ROWS_MAX: usize = PAGE_BYTES / 28;

/// Consecutive pages of a table's main fork. The table and the pages are as at `at`.
#[derive(Clone, Copy)]
pub struct Stripe<'a> {
    pub table: &'a Table,
    pub at: Lsn,
    pub first_block: BlockNumber,
    pub pages: &'a [PageBytes],
}

impl Stripe<'_> {
    /// A portion of the visible rows from `first` on. `toast` is asked for what they have out of line.
    pub fn rows(
        &self,
        first: HeapAddress,
        state: &ClusterState,
        toast: &mut dyn Pages,
        portion: Portion,
    ) -> Result<Tuples, Error> {
        let mut rows = Gatherer::new(self.table, self.at, state, portion);
        for (block, page) in
            (self.first_block..).zip(self.pages).skip_while(|it| it.0 < first.block)
        {
            let mut gather = || {
                let page = HeapPage::new(page)?;
                for slot in 1..=page.slots() {
                    let address = HeapAddress { block, slot };
                    if address >= first
                        && !rows.is_full()
                        && let Some(tuple) = page.tuple(slot)?
                        && tuple.visibility(state)?.is_visible
                    {
                        rows.push(address, tuple, toast)?;
                    }
                }
                Ok::<_, Error>(())
            };
            gather().map_err(|error| error.within(format_args!("block {block}")))?;
            if rows.is_full() {
                break;
            }
        }
        Ok(rows.finish())
    }
}

/// Gives what [`Stripe::rows`] does.
pub type Rows<'a> = dyn FnMut(HeapAddress) -> Result<Tuples, Error> + 'a;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Limits {
    /// A file is written in memory, and ends with the section that takes it past this.
    pub file_bytes: usize,
    /// Of a row once it is decoded.
    pub row_bytes_max: usize,
}

/// Where in the bucket an image will be.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keys {
    pub data_file: String,
    pub skeleton: String,
}

/// Makes an image of the first of the pages: of all, unless their rows are too large for one file.
/// `forms` are those of the table in the lake.
pub fn take_apart(
    stripe: Stripe,
    rows: &mut Rows,
    forms: &Forms,
    keys: Keys,
    limits: Limits,
) -> Result<Image, Error> {
    let Stripe { table, at, first_block, .. } = stripe;
    let mut file = FileWriter::new(table.columns.clone(), forms.clone()).map_err(unreadable)?;
    let mut rows =
        RowStream { portion: rows(HeapAddress { block: first_block, slot: 0 })?, more: rows };
    let (mut drafts, mut rest, mut made_bytes) = (Vec::new(), stripe, 0);
    while !rest.pages.is_empty()
        && file.bytes().max(made_bytes / MADE_BYTES_PER_FILE_BYTE) < limits.file_bytes
    {
        let draft = write_rows(rest, &mut rows, limits, &mut file)?;
        made_bytes += draft.made_bytes;
        rest.first_block += draft.pages.len() as BlockNumber;
        rest.pages = &rest.pages[draft.pages.len()..];
        drafts.push(draft);
    }

    let write_skeleton = || {
        let has_rows = file.row_groups() > 0;
        let data_file = has_rows.then(|| file.finish(keys.data_file, at)).transpose()?;
        let (chunks, contents) = match &data_file {
            Some((file, it)) => (ColumnChunk::all(file, it)?, it.clone()),
            None => Default::default(),
        };
        let descriptor =
            || Descriptor { layouts: table.layouts().to_vec(), columns: table.columns.clone() };
        let mut skeleton = SkeletonWriter::new(keys.skeleton, Relation::Heap(descriptor()));
        for draft in &drafts {
            skeleton.add(draft.section(
                &descriptor(),
                &chunks[draft.row_groups.clone()],
                &contents,
            )?)?;
        }
        Ok(skeleton.finish(data_file))
    };
    write_skeleton().map_err(unreadable)
}

pub(crate) fn unreadable(error: anyhow::Error) -> Error {
    Error::Unreadable(format!("{error:#}"))
}

/// A section whose rows have been written.
struct Draft<'a> {
    first_block: BlockNumber,
    pages: &'a [PageBytes],
    rows: Vec<HeapAddress>,
    /// One, but for a page that points to very large values.
    row_groups: Range<usize>,
    made_bytes: usize,
}

struct RowStream<'a, 'b> {
    /// Empty only after the last row.
    portion: Tuples,
    more: &'a mut Rows<'b>,
}

impl RowStream<'_, '_> {
    fn has_row_on(&self, block: BlockNumber) -> Result<bool, Error> {
        Ok(self.portion.first()?.is_some_and(|row| row.address.block == block))
    }

    /// Gives the row's address, and whether it has values out of line.
    fn move_row(&mut self, batch: &mut BatchBuilder) -> Result<(HeapAddress, bool), Error> {
        let moved = self.portion.pop_with(|row| {
            let known = (row.address, !row.out_of_line.is_empty());
            batch.push(row).map(|()| known)
        });
        let moved @ (address, _) = moved?.ok_or(IMPOSSIBLE)?;
        if self.portion.is_empty() {
            self.portion = (self.more)(HeapAddress { slot: address.slot + 1, ..address })?;
        }
        Ok(moved)
    }
}

/// Writes the visible rows of as many pages as make a section.
fn write_rows<'a>(
    stripe: Stripe<'a>,
    stream: &mut RowStream,
    limits: Limits,
    file: &mut FileWriter,
) -> Result<Draft<'a>, Error> {
    let Stripe { table, first_block, pages, .. } = stripe;
    let rows_max =
        (ROW_GROUP_ROWS - PAGE_ROWS_MAX).min(SECTION_CELLS_MAX / table.layouts().len().max(1));
    let (first_row_group, mut rows) = (file.row_groups(), Vec::new());
    let new_batch = || BatchBuilder::new(&table.columns, table.layouts(), limits.row_bytes_max);
    let mut batch = new_batch();
    let (mut page_count, mut value_bytes, mut out_of_line_bytes) = (0, 0, 0);
    for block in (first_block..).take(pages.len().min(SECTION_PAGES_MAX)) {
        while stream.has_row_on(block)? {
            if batch.bytes() > VALUE_BYTES_MAX {
                let full = std::mem::replace(&mut batch, new_batch());
                file.write(&full.finish()).map_err(unreadable)?;
            }
            let before = batch.bytes();
            let (address, has_pointers) = stream.move_row(&mut batch)?;
            rows.push(address);
            value_bytes += batch.bytes() - before;
            out_of_line_bytes += if has_pointers { batch.bytes() - before } else { 0 };
        }
        page_count += 1;
        if rows.len() >= rows_max
            || value_bytes >= VALUE_BYTES_MAX
            || out_of_line_bytes >= OUT_OF_LINE_BYTES_MAX
        {
            break;
        }
    }
    file.write(&batch.finish()).and_then(|()| file.end_row_group()).map_err(unreadable)?;
    let row_groups = first_row_group..file.row_groups();
    Ok(Draft {
        first_block,
        pages: &pages[..page_count],
        rows,
        row_groups,
        made_bytes: value_bytes,
    })
}

/// Where an attribute's values are. It comes before the attribute's streams.
#[derive(Serialize, Deserialize)]
struct Source {
    /// One for each row group of the section. None if no row needs them, in line or out of it.
    chunks: Vec<ColumnChunk>,
    is_needed_in_line: bool,
}

impl<'a> Draft<'a> {
    fn section(
        &self,
        descriptor: &Descriptor,
        row_groups: &[Vec<ColumnChunk>],
        file: &Bytes,
    ) -> anyhow::Result<NewSection<'a>> {
        let attributes = self.attributes(&descriptor.layouts)?;
        let mut bones = BonesWriter::default();
        let (mut sources, mut values_out_of_line) = (Vec::new(), Vec::new());
        for ((layout, cells), (_, column)) in attributes.iter().zip(descriptor.attributes()) {
            let of_column = |(index, _): (usize, _)| {
                row_groups
                    .iter()
                    .map(move |chunks: &Vec<ColumnChunk>| chunks[index].clone())
                    .collect()
            };
            let mut chunks: Vec<_> = column.map(of_column).unwrap_or_default();
            let decode = |chunk: &ColumnChunk, column: &Column| {
                let Range { start, end } = chunk.extent.range();
                let values = chunk.decode(column, file.slice(start as usize..end as usize));
                Ok(values.map_err(|error| Damaged::at(&chunk.extent, error))?)
            };
            let values = Values::new(column.map(|(_, column)| column), &chunks, &decode);
            let mut streams = BonesWriter::default();
            let findings = attribute::write(*layout, cells, values, &mut streams)?;
            if !findings.needs_values && findings.pointers.is_empty() {
                chunks.clear();
            }
            bones.add_value(
                sources.push_mut(Source { chunks, is_needed_in_line: findings.needs_values }),
            );
            bones.append(streams);
            values_out_of_line.extend(findings.pointers.iter().map(|pointer| pointer.value));
        }
        frame::write(self.first_block, self.pages, &self.rows, &attributes, &mut bones)?;

        let needed = sources.iter().filter(|source| source.is_needed_in_line);
        let mut needed: Vec<_> = needed.flat_map(|it| &it.chunks).map(|it| &it.extent).collect();
        needed.sort_by_key(|extent| extent.offset);
        Ok(NewSection {
            first_block: self.first_block,
            pages: self.pages,
            bones,
            extents: index::join(needed.into_iter(), file),
            out_of_line: index::bounds(values_out_of_line.into_iter()),
        })
    }

    /// The rows' attributes as the pages have them.
    fn attributes(&self, layouts: &[Layout]) -> stream::Result<Vec<(Layout, Cells)>> {
        let mut all: Vec<_> = layouts.iter().map(|layout| (*layout, Cells::default())).collect();
        for HeapAddress { block, slot } in &self.rows {
            let page = HeapPage::new(&self.pages[(block - self.first_block) as usize])?;
            let tuple = page.tuple(*slot)?.ok_or(IMPOSSIBLE)?;
            let mut stored = tuple.attributes();
            for (index, (layout, cells)) in all.iter_mut().enumerate() {
                let cell = if index < tuple.attribute_count() {
                    stored.read_stored(*layout)?
                } else {
                    &[]
                };
                cells.push(|out| out.extend_from_slice(cell));
            }
        }
        Ok(all)
    }
}

impl Descriptor {
    /// Each attribute's layout, and its column with that one's place, unless it is dropped.
    fn attributes(&self) -> impl Iterator<Item = (Layout, Option<(usize, &Column)>)> {
        let mut columns = self.columns.iter().enumerate().peekable();
        let attribute = move |(number, layout): (i64, &Layout)| {
            (*layout, columns.next_if(|(_, column)| i64::from(column.number) == number))
        };
        (1..).zip(&self.layouts).map(attribute)
    }
}

pub(crate) fn rebuild(
    descriptor: &Descriptor,
    blocks: Range<BlockNumber>,
    bones: &mut BonesReader,
    fetched: &Fetched,
) -> Result<Vec<PageBytes>, Failure> {
    let (mut attributes, mut room) = (Vec::new(), Room::default());
    for (layout, column) in descriptor.attributes() {
        let (source, column) = (bones.take_value::<Source>()?, column.map(|(_, column)| column));
        let chunks = if source.is_needed_in_line { &source.chunks[..] } else { &[] };
        let decode = |chunk: &ColumnChunk, column: &Column| fetched.decode(chunk, column);
        let values = Values::new(column, chunks, &decode);
        attributes.push((layout, attribute::read(layout, values, &mut room, bones)?));
    }
    Ok(frame::read(blocks, &attributes, bones)?)
}

/// Where in a data file a value is that its tuple has out of line.
#[derive(Clone)]
pub(crate) struct Home<'a> {
    pub pointer: Pointer,
    pub column: &'a Column,
    pub chunk: ColumnChunk,
    pub row: u32,
}

/// The homes of all such values of a section.
pub(crate) fn homes<'a>(
    descriptor: &'a Descriptor,
    packed: &[u8],
) -> stream::Result<Vec<Home<'a>>> {
    let plain = stream::unpack(packed)?;
    let (mut bones, mut homes) = (BonesReader::new(&plain), Vec::new());
    for (_, column) in descriptor.attributes() {
        let source: Source = bones.take_value()?;
        let mut pointers = attribute::read_pointers(&mut bones)?.into_iter().peekable();
        let Some((_, column)) = column else { continue };
        let mut first_row = 0;
        for chunk in source.chunks {
            let end = first_row + chunk.shape.rows as usize;
            while let Some((row, pointer)) = pointers.next_if(|(row, _)| *row < end) {
                homes.push(Home {
                    pointer,
                    column,
                    chunk: chunk.clone(),
                    row: (row - first_row) as u32,
                });
            }
            first_row = end;
        }
    }
    Ok(homes)
}
