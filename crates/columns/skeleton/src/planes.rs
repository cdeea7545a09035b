//! Packs pages that have no rows in Parquet: those of indexes and catalogs.
//!
//! Neighbouring entries of a btree differ in few bytes, but a compressor sees each difference as a
//! new literal. So entries of one length are laid side by side, and each *plane* holds one byte of
//! each, less that byte of the entry before. Any other page is only compressed.

use pgformat::PAGE_BYTES;
use pgformat::heap::Malformed;
use pgformat::page::{self, HEADER_BYTES, LinePointer, LineState, Page, PageBytes};
use pgformat::record::Reader;
use pgformat::toast::posting_list;

use crate::SECTION_PAGES_MAX;
use crate::stream::{self, BonesReader, BonesWriter, IMPOSSIBLE, Result, Stream};

/// Longer entries are mostly text, which has more to gain from staying whole.
const WIDTH_MAX: usize = 64;
const ADDRESS_BYTES: usize = 6;
/// So many entries stay in the nearest cache while each plane takes its turn.
const RUN_ENTRIES: usize = 256;

/// Lossless, free space included. There must be no more than [`SECTION_PAGES_MAX`] pages.
pub fn pack_pages(pages: &[PageBytes]) -> anyhow::Result<Vec<u8>> {
    anyhow::ensure!(pages.len() <= SECTION_PAGES_MAX, "too many pages to pack at once");
    let [mut shapes, mut heads, mut ranks, mut lengths, mut whole]: [Vec<u8>; 5] =
        Default::default();
    let mut by_width = vec![Vec::new(); WIDTH_MAX + 1];
    shapes.number(pages.len() as u64)?;
    for bytes in pages {
        let Some(Entries { page, in_place_order }) = Entries::of(bytes) else {
            shapes.number(0)?;
            whole.extend_from_slice(bytes);
            continue;
        };
        shapes.small(page.slots())?;
        heads.extend_from_slice(&bytes[..HEADER_BYTES]);
        stream::write_bytes(&mut heads, page.special())?;
        let mut last = 0;
        in_place_order.into_iter().try_for_each(|slot| ranks.after(&mut last, slot).map(drop))?;
        for slot in 1..=page.slots() {
            let entry = page.item(slot)?;
            let (key, list) = entry.split_at(posting_list(entry).unwrap_or(entry.len()));
            let (addresses, padding) = list.as_chunks::<ADDRESS_BYTES>();
            lengths.number(key.len() as u64 * 2 + u64::from(!list.is_empty()))?;
            by_width.get_mut(key.len()).unwrap_or(&mut whole).extend_from_slice(key);
            if !list.is_empty() {
                lengths.number(list.len() as u64)?;
                by_width[ADDRESS_BYTES].extend_from_slice(addresses.as_flattened());
                whole.extend_from_slice(padding);
            }
        }
    }
    let mut bones = BonesWriter::default();
    bones.add([shapes, heads, ranks, lengths, whole]);
    for (width, entries) in by_width.iter().enumerate() {
        bones.add(split_planes(width, entries));
    }
    let packed = bones.pack()?;
    anyhow::ensure!(unpack_pages(&packed)? == pages, "the pages would not come back as they are");
    Ok(packed)
}

/// The bytes must have been checked: this does not notice all damage.
pub fn unpack_pages(packed: &[u8]) -> Result<Vec<PageBytes>> {
    let plain = stream::unpack(packed)?;
    let mut bones = BonesReader::new(&plain);
    let [mut shapes, mut heads, mut ranks, mut lengths, mut whole] = bones.take()?;
    let by_width = (0..=WIDTH_MAX).map(|width| join_planes(width, &mut bones));
    let by_width = by_width.collect::<Result<Vec<_>>>()?;
    let mut by_width: Vec<_> = by_width.iter().map(|entries| Reader::new(entries)).collect();

    let count = shapes.small(0u16)?.into();
    let mut pages = vec![[0; PAGE_BYTES]; SECTION_PAGES_MAX.min(count)];
    for bytes in &mut pages {
        let slots = shapes.small(0u16)?;
        if slots == 0 {
            *bytes = whole.array()?;
            continue;
        }
        let mut entries = Vec::new();
        for _ in 0..slots {
            let length = lengths.number(0)? as usize;
            let key = by_width.get_mut(length / 2).unwrap_or(&mut whole).take(length / 2)?;
            let list_bytes = if length % 2 == 1 { lengths.number(0)? as usize } else { 0 };
            let padding_bytes = list_bytes % ADDRESS_BYTES;
            let addresses = by_width[ADDRESS_BYTES].take(list_bytes - padding_bytes)?;
            entries.push([key, addresses, whole.take(padding_bytes)?]);
        }
        bytes[..HEADER_BYTES].copy_from_slice(heads.take(HEADER_BYTES)?);
        let special = stream::read_bytes(&mut heads)?;
        let (mut start, mut slot) = (PAGE_BYTES, 0u16);
        let mut prepend = |bytes: &mut PageBytes, part: &[u8]| {
            start = start.checked_sub(part.len()).ok_or(IMPOSSIBLE)?;
            bytes[start..][..part.len()].copy_from_slice(part);
            Ok::<_, Malformed>(start as u16)
        };
        let mut above = prepend(bytes, special)?;
        for _ in 0..slots {
            let index = usize::from(ranks.after(&mut slot, 0)?).wrapping_sub(1);
            let mut offset = above;
            for part in entries.get(index).ok_or(IMPOSSIBLE)?.iter().rev() {
                offset = prepend(bytes, part)?;
            }
            let length = std::mem::replace(&mut above, offset) - offset;
            let line = LinePointer { state: LineState::Normal, offset, length };
            Page::new(&mut *bytes)?.set_line(slot, line)?;
        }
    }
    Ok(pages)
}

fn split_planes(width: usize, entries: &[u8]) -> Vec<Vec<u8>> {
    let mut planes = Vec::from_iter((0..width).map(|_| Vec::with_capacity(entries.len() / width)));
    let mut lasts = [0; WIDTH_MAX];
    for run in entries.chunks(RUN_ENTRIES * width.max(1)) {
        for (offset, (plane, last)) in planes.iter_mut().zip(&mut lasts).enumerate() {
            let step = |it: &[u8]| it[offset].wrapping_sub(std::mem::replace(last, it[offset]));
            plane.extend(run.chunks_exact(width).map(step));
        }
    }
    planes
}

fn join_planes(width: usize, bones: &mut BonesReader) -> Result<Vec<u8>> {
    let planes = (0..width).map(|_| bones.take().map(|[plane]| plane.rest()));
    let planes = planes.collect::<Result<Vec<_>>>()?;
    let count = planes.first().map_or(0, |plane| plane.len());
    if planes.iter().any(|plane| plane.len() != count) {
        return Err(IMPOSSIBLE);
    }
    let (mut entries, mut lasts) = (vec![0; count * width], [0u8; WIDTH_MAX]);
    for (number, run) in entries.chunks_mut(RUN_ENTRIES * width.max(1)).enumerate() {
        for (offset, (plane, last)) in planes.iter().zip(&mut lasts).enumerate() {
            let mut sum = *last;
            for (entry, step) in run.chunks_exact_mut(width).zip(&plane[number * RUN_ENTRIES..]) {
                sum = sum.wrapping_add(*step);
                entry[offset] = sum;
            }
            *last = sum;
        }
    }
    Ok(entries)
}

/// A page that is nothing but its header, its special area, and entries that lie back to back.
struct Entries<'a> {
    page: Page<&'a PageBytes>,
    /// The slots, from the end of the page down.
    in_place_order: Vec<u16>,
}

impl<'a> Entries<'a> {
    fn of(bytes: &'a PageBytes) -> Option<Entries<'a>> {
        let page = Page::new(bytes).ok().filter(|page| page.slots() > 0)?;
        let item = |slot| {
            let is_normal = page.line(slot).ok()?.state == LineState::Normal;
            page.item_range(slot).ok().filter(|_| is_normal).map(|range| (range, slot))
        };
        let mut items = (1..=page.slots()).map(item).collect::<Option<Vec<_>>>()?;
        items.sort_unstable_by_key(|(range, _)| std::cmp::Reverse(range.start));
        let mut above = PAGE_BYTES - page.special().len();
        for (range, _) in &items {
            (std::mem::replace(&mut above, range.start) == range.end).then_some(())?;
        }
        let lines_end = HEADER_BYTES + usize::from(page.slots()) * page::LINE_POINTER_BYTES;
        let in_place_order = items.into_iter().map(|(_, slot)| slot).collect();
        bytes[lines_end..above]
            .iter()
            .all(|&byte| byte == 0)
            .then_some(Entries { page, in_place_order })
    }
}
