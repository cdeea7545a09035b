//! Takes a B-tree change to its page.

use super::tuple::{self, Entry};
use super::{Change, Links, NO_SIBLING, SplitLeft};
use crate::page::{self, Page, PageBytes, PageMut};
use crate::record::Reader;
use crate::redo::{Problem, Result};

// Offsets in the special area. Its last field, the number of the vacuum during which the page
// split, is not logged. It matters only to that vacuum, and the primary keeps its own copy of the
// page until that has ended.
const LEFT: usize = 0;
const RIGHT: usize = 4;
const LEVEL: usize = 8;
const FLAGS: usize = 12;
const SPECIAL_BYTES: usize = 16;

const LEAF: u16 = 0x0001;
const ROOT: u16 = 0x0002;
const DELETED: u16 = 0x0004;
const META: u16 = 0x0008;
const HALF_DEAD: u16 = 0x0010;
const HAS_GARBAGE: u16 = 0x0040;
const INCOMPLETE_SPLIT: u16 = 0x0080;
const HAS_FULL_XID: u16 = 0x0100;

const META_MAGIC: u32 = 0x0005_3162;

/// A page with a right sibling keeps its upper bound in this slot.
const HIGH_KEY: u16 = 1;

impl Change<'_> {
    pub fn apply(&self, page: &mut PageBytes) -> Result {
        match *self {
            Self::Insert { slot, tuple } => open(page)?.insert(slot, tuple)?,
            Self::InsertIntoPosting { slot, position_and_tuple } => {
                insert_into_posting(open(page)?, slot, Reader::new(position_and_tuple))?;
            }
            Self::SplitLeft(ref split) => split.apply(page)?,
            Self::Build { links, root, tuples } => {
                build(init(page, links, if root { ROOT } else { 0 }), Reader::new(tuples))?;
            }
            Self::FinishSplit => clear_flag(&mut open(page)?, INCOMPLETE_SPLIT),
            Self::SetLeft(block) => page::put_u32(open(page)?.special_mut(), LEFT, block),
            Self::SetRight(block) => page::put_u32(open(page)?.special_mut(), RIGHT, block),
            Self::Deduplicate { intervals } => deduplicate(page, Reader::new(intervals))?,
            Self::Remove { removed, shortened, data } => {
                remove(open(page)?, removed, shortened, Reader::new(data))?;
            }
            Self::RemoveDownlink { slot } => remove_downlink(open(page)?, slot)?,
            Self::HalfDead { left, right, top_parent } => {
                init(page, Links { left, right, level: 0 }, HALF_DEAD)
                    .push(&tuple::pointer_to(top_parent))?;
            }
            Self::Deleted { links, safe_xid } => {
                init(page, links, DELETED | HAS_FULL_XID).set_contents(&safe_xid.to_le_bytes())?;
            }
            Self::Meta { metadata } => build_meta(page, Reader::new(metadata))?,
        }
        Ok(())
    }
}

impl SplitLeft<'_> {
    fn apply(&self, page: &mut PageBytes) -> Result {
        let old = copy(page)?;
        let mut tuples = Reader::new(self.tuples);
        let mut new = Vec::new();
        if self.new_is_left || self.posting_position != 0 {
            new = tuple::read(&mut tuples)?.to_vec();
        }
        let high_key = tuple::read(&mut tuples)?;

        let mut posting = None;
        if self.posting_position != 0 {
            let slot = self.new_slot.wrapping_sub(1);
            let list;
            (list, new) = tuple::swap_posting(old.item(slot)?, &new, self.posting_position)?;
            posting = Some((slot, list));
        }

        let links = Links { right: self.right, ..links(&old) };
        let mut page = init(page, links, INCOMPLETE_SPLIT);
        page.push(high_key)?;
        for slot in first_data_slot(&old)..=self.first_right_slot {
            if self.new_is_left && slot == self.new_slot {
                page.push(&new)?;
            }
            match &posting {
                _ if slot == self.first_right_slot => {}
                Some((posting_slot, list)) if *posting_slot == slot => page.push(list)?,
                _ => page.push(old.item(slot)?)?,
            }
        }
        Ok(())
    }
}

fn insert_into_posting(mut page: PageMut<'_>, slot: u16, mut data: Reader<'_>) -> Result {
    let (list_slot, position) = (slot.wrapping_sub(1), data.u16()?);
    let (list, new) = tuple::swap_posting(page.item(list_slot)?, data.rest(), position)?;
    page.replace(list_slot, &list)?;
    Ok(page.insert(slot, &new)?)
}

fn build(mut page: PageMut<'_>, mut tuples: Reader<'_>) -> Result {
    let mut last_first = Vec::new();
    while !tuples.is_empty() {
        last_first.push(tuple::read(&mut tuples)?);
    }
    Ok(last_first.iter().rev().try_for_each(|tuple| page.push(tuple))?)
}

/// Each interval is a first slot and a number of tuples, which become one posting list.
fn deduplicate(page: &mut PageBytes, mut intervals: Reader<'_>) -> Result {
    let old = copy(page)?;
    let mut page = Page::init(page, old.special());
    let mut next_slot = 1;
    while !intervals.is_empty() {
        let (first, count) = (intervals.u16()?, intervals.u16()?);
        if first < next_slot || count == 0 {
            return Err(Problem::Mismatch("the tuples to merge are out of order"));
        }
        for slot in next_slot..first {
            page.push(old.item(slot)?)?;
        }
        next_slot = first.saturating_add(count);
        let mut merged = Entry::parse(old.item(first)?)?;
        for slot in first + 1..next_slot {
            merged.addresses.extend(Entry::parse(old.item(slot)?)?.addresses);
        }
        page.push(&merged.to_tuple()?)?;
    }
    for slot in next_slot..=old.slots() {
        page.push(old.item(slot)?)?;
    }
    clear_flag(&mut page, HAS_GARBAGE);
    Ok(())
}

/// The data is the slots to remove, the slots to shorten, and for each of those a counted list of
/// the positions that go.
fn remove(mut page: PageMut<'_>, removed: u16, shortened: u16, mut data: Reader<'_>) -> Result {
    let removed = read_list(&mut data, removed)?;
    for slot in read_list(&mut data, shortened)? {
        let mut entry = Entry::parse(page.item(slot)?)?;
        let count = data.u16()?;
        for position in read_list(&mut data, count)?.into_iter().rev().map(usize::from) {
            if position >= entry.addresses.len() {
                return Err(Problem::Mismatch("a posting list is shorter than the record says"));
            }
            entry.addresses.remove(position);
        }
        let tuple = entry.to_tuple()?;
        page.replace(slot, &tuple)?;
    }
    page.remove_all(&removed)?;
    clear_flag(&mut page, HAS_GARBAGE);
    Ok(())
}

fn remove_downlink(mut page: PageMut<'_>, slot: u16) -> Result {
    let next_slot = slot.saturating_add(1);
    let right_sibling = *tuple::downlink(page.item_mut(next_slot)?)?;
    *tuple::downlink(page.item_mut(slot)?)? = right_sibling;
    Ok(page.remove(next_slot)?)
}

fn build_meta(page: &mut PageBytes, mut metadata: Reader<'_>) -> Result {
    // The version, the root and the fast root with their levels, and a count of deleted pages.
    let numbers = metadata.take(24)?;
    let retired_tuple_count = -1.0_f64;
    let can_deduplicate = u64::from(metadata.u8()?);
    let contents = [
        &META_MAGIC.to_le_bytes()[..],
        numbers,
        &[0; 4],
        &retired_tuple_count.to_le_bytes(),
        &can_deduplicate.to_le_bytes(),
    ];
    let mut special = [0; SPECIAL_BYTES];
    page::put_u16(&mut special, FLAGS, META);
    Ok(Page::init(page, &special).set_contents(&contents.concat())?)
}

fn read_list(data: &mut Reader<'_>, count: u16) -> Result<Vec<u16>> {
    (0..count).map(|_| Ok(data.u16()?)).collect()
}

/// An empty page of the tree.
fn init(page: &mut PageBytes, links: Links, flags: u16) -> PageMut<'_> {
    let mut special = [0; SPECIAL_BYTES];
    page::put_u32(&mut special, LEFT, links.left);
    page::put_u32(&mut special, RIGHT, links.right);
    page::put_u32(&mut special, LEVEL, links.level);
    page::put_u16(&mut special, FLAGS, if links.level == 0 { flags | LEAF } else { flags });
    Page::init(page, &special)
}

/// A page whose special area has a B-tree's size, which the functions here rely on.
fn open(page: &mut PageBytes) -> Result<PageMut<'_>> {
    Some(Page::new(page)?)
        .filter(|page| page.special().len() == SPECIAL_BYTES)
        .ok_or(Problem::Mismatch("the page is not a B-tree page"))
}

/// The page as it was, for changes that rebuild it.
fn copy(page: &mut PageBytes) -> Result<Page<PageBytes>> {
    Ok(Page::new(*open(page)?.bytes())?)
}

fn links(page: &Page<PageBytes>) -> Links {
    let field = |at| page::get_u32(page.special(), at);
    Links { left: field(LEFT), right: field(RIGHT), level: field(LEVEL) }
}

fn first_data_slot(page: &Page<PageBytes>) -> u16 {
    if links(page).right == NO_SIBLING { HIGH_KEY } else { HIGH_KEY + 1 }
}

fn clear_flag(page: &mut PageMut<'_>, flag: u16) {
    let flags = page::get_u16(page.special(), FLAGS);
    page::put_u16(page.special_mut(), FLAGS, flags & !flag);
}
