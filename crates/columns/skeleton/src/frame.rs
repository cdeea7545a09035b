//! A page's *frame*: its header, its line pointers, the headers of its tuples, and the bodies of
//! those tuples that are not rows. The attributes of the rows are cut out, and come back as [`Cells`].

use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapAddress, Layout, Malformed, PageHeader, Tuple, TupleHeader};
use pgformat::page::{self, LinePointer, LineState, Page, PageBytes};
use pgformat::record::Reader;
use pgformat::relation::BlockNumber;
use rustc_hash::FxHashMap;

use crate::attribute::Cells;
use crate::stream::{
    BonesReader, BonesWriter, IMPOSSIBLE, Result, Stream, read_bytes, write_bytes,
};

/// No page has more line pointers.
const SLOTS_MAX: u16 = (PAGE_BYTES / 4) as u16;

#[derive(Default)]
struct Frame {
    header: PageHeader,
    /// Those of tuples have no place and no length here: both follow from `tuples`.
    lines: Vec<LinePointer>,
    /// From the end of the page down, which is mostly the order in which they were written.
    tuples: Vec<TupleFrame>,
}

#[derive(Clone, Copy, Default)]
struct TupleFrame {
    slot: u16,
    /// The free bytes between it and the tuple above.
    gap: u16,
    is_row: bool,
    header: TupleHeader,
}

const UNPLACED: LinePointer = LinePointer { state: LineState::Normal, offset: 0, length: 0 };

impl Frame {
    /// `None` for a page that is new, or that PostgreSQL's heap would not have written.
    fn of(bytes: &PageBytes) -> Option<(Frame, Vec<Tuple<'_>>)> {
        let page = Page::new(bytes).ok()?;
        let header = PageHeader::of(bytes);
        let lines = (1..=page.slots()).map(|slot| page.line(slot));
        let mut lines = lines.collect::<std::result::Result<Vec<_>, _>>().ok()?;
        let mut front = [0; PAGE_BYTES];
        header.write(&lines, &mut front).ok()?;
        let front_bytes = page.free_space().start;
        (front[..front_bytes] == bytes[..front_bytes]).then_some(())?;

        let mut items = Vec::new();
        for (slot, line) in (1..).zip(&mut lines) {
            match line.state {
                LineState::Normal => {
                    items.push((page.item_range(slot).ok()?, slot));
                    *line = UNPLACED;
                }
                LineState::Redirect if line.length == 0 => {}
                _ => [LinePointer::UNUSED, LinePointer::DEAD].contains(line).then_some(())?,
            }
        }
        items.sort_unstable_by_key(|(item, _)| std::cmp::Reverse(item.start));

        let (mut frames, mut tuples, mut above) = (Vec::new(), Vec::new(), PAGE_BYTES);
        for (item, slot) in items {
            let gap = above.checked_sub(item.start + page::align(item.len()))? as u16;
            above = item.start;
            let tuple = *tuples.push_mut(Tuple::new(&bytes[item]).ok()?);
            frames.push(TupleFrame { slot, gap, is_row: false, header: tuple.header() });
        }
        Some((Frame { header, lines, tuples: frames }, tuples))
    }
}

/// What a tuple has in common with many others. It says which of its other fields are stored.
#[derive(Clone, Copy)]
struct Shape(u64);

impl Shape {
    const IS_ROW: u64 = 1 << 40;
    const HAS_XMAX: u64 = 1 << 41;
    const HAS_COMMAND: u64 = 1 << 42;
    const HAS_NEXT_VERSION: u64 = 1 << 43;
    const HAS_GAP: u64 = 1 << 44;

    fn of(tuple: &TupleFrame, address: HeapAddress) -> Shape {
        let TupleHeader { xmax, command, next_version, .. } = tuple.header;
        let TupleHeader { infomask, infomask2, columns_offset, .. } = tuple.header;
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        Shape(
            u64::from(infomask)
                | u64::from(infomask2) << 16
                | u64::from(columns_offset) << 32
                | flag(Self::IS_ROW, tuple.is_row)
                | flag(Self::HAS_XMAX, xmax != 0)
                | flag(Self::HAS_COMMAND, command != 0)
                | flag(Self::HAS_NEXT_VERSION, next_version != address)
                | flag(Self::HAS_GAP, tuple.gap != 0),
        )
    }

    fn has(self, flag: u64) -> bool {
        self.0 & flag != 0
    }
}

const STREAMS: usize = 12;

/// The format of frames, for both directions, with what it has learnt from the frames so far.
struct Format<S> {
    streams: [S; STREAMS],
    shapes: Vec<Shape>,
    shape_codes: FxHashMap<u64, u32>,
    last_page: PageHeader,
    last_tuple: TupleHeader,
}

impl<S: Stream> Format<S> {
    fn new(streams: [S; STREAMS]) -> Format<S> {
        let (last_page, last_tuple) = Default::default();
        Format {
            streams,
            shapes: Vec::new(),
            shape_codes: Default::default(),
            last_page,
            last_tuple,
        }
    }

    fn frame(&mut self, block: BlockNumber, frame: &mut Frame) -> Result<()> {
        let [pages, positions, states, redirects, slots, ..] = &mut self.streams;
        let (header, last) = (&mut frame.header, &mut self.last_page);
        header.lsn.0 = positions.after(&mut last.lsn.0, header.lsn.0)?;
        header.checksum = positions.small(header.checksum)?;
        header.flags = pages.small(header.flags)?;
        header.upper = pages.after(&mut last.upper, header.upper)?;
        if pages.choice(&[false, true], header.prune_xid != 0)? {
            header.prune_xid = positions.after(&mut last.prune_xid, header.prune_xid)?;
        }

        let count = pages.small(frame.lines.len() as u16)?.min(SLOTS_MAX);
        frame.lines.resize(count.into(), LinePointer::UNUSED);
        let mut tuple_slots = Vec::with_capacity(count.into());
        for (slot, line) in (1u16..).zip(&mut frame.lines) {
            use LineState::{Dead, Normal, Redirect, Unused};
            line.state = states.choice(&[Normal, Unused, Dead, Redirect], line.state)?;
            match line.state {
                Normal => tuple_slots.push(slot),
                Redirect => line.offset = redirects.small(line.offset)?,
                Unused | Dead => {}
            }
        }

        frame.tuples.resize(tuple_slots.len(), TupleFrame::default());
        let mut expected = 0;
        for tuple in &mut frame.tuples {
            let rank = match tuple_slots.get(expected) == Some(&tuple.slot) || tuple.slot == 0 {
                true => expected,
                false => tuple_slots.partition_point(|&slot| slot < tuple.slot),
            };
            let rank = slots.near(expected as u16, rank as u16)?.into();
            tuple.slot = *tuple_slots.get::<usize>(rank).ok_or(IMPOSSIBLE)?;
            expected = rank + 1;
        }
        frame.tuples.iter_mut().try_for_each(|tuple| self.tuple(block, tuple))
    }

    #[inline]
    fn tuple(&mut self, block: BlockNumber, tuple: &mut TupleFrame) -> Result<()> {
        let address = HeapAddress { block, slot: tuple.slot };
        let shape = self.shape(Shape::of(tuple, address))?;
        let [.., xmins, xmaxes, commands, next_versions, gaps] = &mut self.streams;
        let (header, last) = (&mut tuple.header, &mut self.last_tuple);
        tuple.is_row = shape.has(Shape::IS_ROW);
        header.infomask = shape.0 as u16;
        header.infomask2 = (shape.0 >> 16) as u16;
        header.columns_offset = (shape.0 >> 32) as u8;
        header.xmin = xmins.after(&mut last.xmin, header.xmin)?;
        if shape.has(Shape::HAS_XMAX) {
            header.xmax = xmaxes.after(&mut last.xmax, header.xmax)?;
        }
        if shape.has(Shape::HAS_COMMAND) {
            header.command = commands.after(&mut last.command, header.command)?;
        }
        header.next_version = match shape.has(Shape::HAS_NEXT_VERSION) {
            false => address,
            true => HeapAddress {
                block: next_versions
                    .after(&mut last.next_version.block, header.next_version.block)?,
                slot: next_versions.after(&mut last.next_version.slot, header.next_version.slot)?,
            },
        };
        if shape.has(Shape::HAS_GAP) {
            tuple.gap = gaps.small(tuple.gap)?;
        }
        Ok(())
    }

    /// A shape is spelt out once, and from then on named by its number.
    #[inline]
    fn shape(&mut self, shape: Shape) -> Result<Shape> {
        let [.., codes, spellings, _, _, _, _, _] = &mut self.streams;
        let next_code = self.shapes.len() as u32;
        let code = codes.small(self.shape_codes.get(&shape.0).copied().unwrap_or(next_code))?;
        if let Some(known) = self.shapes.get(code as usize) {
            return Ok(*known);
        }
        let shape = *self.shapes.push_mut(Shape(spellings.number(shape.0)?));
        self.shape_codes.insert(shape.0, next_code);
        Ok(shape)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum PageKind {
    Framed,
    /// Kept as it is. Mostly these are pages of zeros, which compress to nothing.
    Whole,
}

const PAGE_KINDS: [PageKind; 2] = [PageKind::Framed, PageKind::Whole];

/// Writes all of the pages but the attributes of `rows`, which are in heap order.
/// A page with a row that would not come back from its attributes is kept whole.
pub fn write(
    first_block: BlockNumber,
    pages: &[PageBytes],
    rows: &[HeapAddress],
    attributes: &[(Layout, Cells)],
    bones: &mut BonesWriter,
) -> Result<()> {
    let mut format = Format::<Vec<u8>>::new(Default::default());
    let [mut kinds, mut checksums, mut bodies]: [Vec<u8>; 3] = Default::default();
    let mut formed = Vec::new();
    for (block, page) in (first_block..).zip(pages) {
        let mut page = *page;
        pgformat::heap::clear_free_space(&mut page);
        checksums.extend(crc32c::crc32c(&page).to_le_bytes());
        let first_row = rows.partition_point(|row| row.block < block);
        let own_rows = &rows[first_row..rows.partition_point(|row| row.block <= block)];

        let mut is_formed = |(frame, tuples): &mut (Frame, Vec<Tuple>)| {
            frame.tuples.iter_mut().zip(tuples).all(|(frame, tuple)| {
                let row = own_rows.binary_search_by_key(&frame.slot, |row| row.slot);
                frame.is_row = row.is_ok();
                let Ok(row) = row else { return true };
                frame.header.form(cells_of(attributes, first_row + row), &mut formed).is_ok()
                    && formed == tuple.bytes()
            })
        };
        match Frame::of(&page).and_then(|mut parts| is_formed(&mut parts).then_some(parts)) {
            Some((mut frame, tuples)) => {
                kinds.choice(&PAGE_KINDS, PageKind::Framed)?;
                format.frame(block, &mut frame)?;
                for (_, tuple) in frame.tuples.iter().zip(tuples).filter(|it| !it.0.is_row) {
                    write_bytes(&mut bodies, tuple.body())?;
                }
            }
            None => {
                kinds.choice(&PAGE_KINDS, PageKind::Whole)?;
                kinds.number(own_rows.len() as u64)?;
                bodies.extend_from_slice(&page);
            }
        }
    }
    bones.add(format.streams);
    bones.add([kinds, checksums, bodies]);
    Ok(())
}

/// Puts the pages together, and checks each.
pub fn read(
    blocks: std::ops::Range<BlockNumber>,
    attributes: &[(Layout, Cells)],
    bones: &mut BonesReader,
) -> Result<Vec<PageBytes>> {
    let mut format = Format::new(bones.take()?);
    let [mut kinds, mut checksums, bodies] = bones.take()?;
    let mut assembler = Assembler { attributes, bodies, next_row: 0, tuple: Vec::new() };
    let mut pages = vec![[0; PAGE_BYTES]; blocks.len()];
    let mut frame = Frame::default();
    for (block, page) in blocks.zip(&mut pages) {
        match kinds.choice(&PAGE_KINDS, PageKind::Whole)? {
            PageKind::Framed => {
                frame.header = PageHeader::default();
                frame.lines.clear();
                frame.tuples.clear();
                format.frame(block, &mut frame)?;
                assembler.fill(&mut frame, page)?;
            }
            PageKind::Whole => {
                assembler.next_row += usize::from(kinds.small(0u16)?);
                *page = assembler.bodies.array()?;
            }
        }
        if crc32c::crc32c(page) != checksums.u32()? {
            return Err(Malformed("a page that is rebuilt from it has a wrong checksum"));
        }
    }
    Ok(pages)
}

/// Whether these are the pages that were written, by their checksums. Their free space must be zeros.
pub fn are_written(pages: &[PageBytes], bones: BonesReader) -> Result<bool> {
    let [_kinds, mut checksums, _bodies] = bones.take_last()?;
    let is_same = |page: &PageBytes| checksums.u32().is_ok_and(|it| it == crc32c::crc32c(page));
    Ok(pages.iter().all(is_same))
}

struct Assembler<'a> {
    attributes: &'a [(Layout, Cells)],
    bodies: Reader<'a>,
    next_row: usize,
    tuple: Vec<u8>,
}

impl Assembler<'_> {
    fn fill(&mut self, frame: &mut Frame, page: &mut PageBytes) -> Result<()> {
        // Rows are numbered in the order of their slots.
        let mut rows = vec![None; frame.lines.len()];
        for tuple in frame.tuples.iter().filter(|tuple| tuple.is_row) {
            rows[usize::from(tuple.slot - 1)] = Some(0);
        }
        for row in rows.iter_mut().flatten() {
            (*row, self.next_row) = (self.next_row, self.next_row + 1);
        }

        let mut start = PAGE_BYTES;
        for TupleFrame { slot, gap, header, .. } in &frame.tuples {
            let index = usize::from(slot - 1);
            if let Some(row) = rows[index] {
                header.form(cells_of(self.attributes, row), &mut self.tuple)?;
            } else {
                self.tuple.clear();
                header.write(&mut self.tuple);
                self.tuple.extend_from_slice(read_bytes(&mut self.bodies)?);
            }
            let length = self.tuple.len();
            start = start.checked_sub(usize::from(*gap) + page::align(length)).ok_or(IMPOSSIBLE)?;
            page[start..][..length].copy_from_slice(&self.tuple);
            frame.lines[index] =
                LinePointer { offset: start as u16, length: length as u16, ..UNPLACED };
        }
        frame.header.write(&frame.lines, page)
    }
}

#[inline]
fn cells_of(attributes: &[(Layout, Cells)], row: usize) -> impl Iterator<Item = (Layout, &[u8])> {
    attributes.iter().map(move |(layout, cells)| (*layout, cells.get(row)))
}
