//! Takes a heap change to its page.

use super::tuple::{FreezePlan, LOGGED_HEADER_BYTES, Tuple};
use super::{
    Change, DELETE_PARTITION_MOVE, DELETE_SPECULATIVE, INSERT_FROZEN_SET, NewVersion,
    UPDATE_PREFIX_FROM_OLD, UPDATE_SUFFIX_FROM_OLD, VISIBLE_CLEARED, Xmax,
};
use crate::page::{ALL_VISIBLE, LinePointer, Page, PageBytes, PageMut};
use crate::record::Reader;
use crate::redo::{Descent, Problem, Result};

/// The "next version" of a row that an update moved to another partition.
const MOVED_PARTITIONS: (u32, u16) = (u32::MAX, 0xFFFD);

// In the flags of a `PruneAndFreeze`.
const HAD_CLEANUP_LOCK: u8 = 1 << 2;
const HAS_FREEZE_PLANS: u8 = 1 << 4;
const HAS_REDIRECTED: u8 = 1 << 5;
const HAS_DEAD: u8 = 1 << 6;
const HAS_UNUSED: u8 = 1 << 7;

/// The prefix and suffix of a tuple that is logged whole.
const NOTHING_BORROWED: (&[u8], &[u8]) = (&[], &[]);

impl Change<'_> {
    pub fn apply(&self, block: u32, descent: Descent, page: &mut PageBytes) -> Result {
        let page = if self.initialises() { Page::init(page, &[]) } else { Page::new(page)? };
        let mut heap = HeapPage { page, block, descent, buffer: Vec::new() };
        match *self {
            Self::Insert { ref new, .. } => {
                let tuple = Tuple::assemble(&mut heap.buffer, new.logged, NOTHING_BORROWED)?;
                add(&mut heap.page, block, descent, tuple, new)
            }
            Self::MultiInsert { xid, flags, count, slots, tuples } => {
                heap.multi_insert(xid, flags, count, slots, tuples)
            }
            Self::Delete { xid, flags, old } => heap.delete(xid, flags, old),
            Self::Update { hot, flags, old, ref new } => heap.update(hot, flags, old, new),
            Self::UpdateAway { xid, flags, old, new_block, new_slot } => {
                heap.end_version(xid, flags, old, (new_block, new_slot))?.set_xmax(old.id);
                Ok(())
            }
            Self::Confirm { slot } => {
                Tuple::at(&mut heap.page, slot)?.set_next_version(block, slot);
                Ok(())
            }
            Self::Lock(locker) => heap.lock(locker),
            Self::LockUpdated(locker) => {
                let mut tuple = Tuple::at(&mut heap.page, locker.slot)?;
                tuple.set_xmax_flags(locker);
                tuple.set_xmax(locker.id);
                Ok(())
            }
            Self::Inplace { slot, columns } => heap.overwrite(slot, columns),
            Self::Prune { redirected, dead, slots } => {
                let mut slots = Reader::new(slots);
                let redirected = slots.take(4 * usize::from(redirected))?;
                heap.prune(redirected, slots.take(2 * usize::from(dead))?, slots.rest())
            }
            Self::Vacuum { slots } => heap.vacuum(slots),
            Self::PruneAndFreeze { flags, data } => heap.prune_and_freeze(flags, Reader::new(data)),
            Self::Freeze { plans } => heap.freeze(plans),
            Self::AllVisible => {
                heap.page.set_flag(ALL_VISIBLE, true);
                Ok(())
            }
        }
    }
}

struct HeapPage<'a> {
    page: PageMut<'a>,
    block: u32,
    descent: Descent,
    /// Where a new tuple is put together.
    buffer: Vec<u8>,
}

impl HeapPage<'_> {
    fn multi_insert(
        &mut self,
        xid: u32,
        flags: u8,
        count: u16,
        slots: Option<&[u8]>,
        tuples: &[u8],
    ) -> Result {
        let mut slots = slots.map(Reader::new);
        let mut rest = Reader::new(tuples);
        for number in 1..=count {
            // Each tuple begins at an even offset, with the length of what follows its header.
            rest.skip((tuples.len() - rest.remaining()) % 2)?;
            let length = usize::from(rest.u16()?);
            let new = NewVersion {
                xmin: xid,
                xmax: 0,
                slot: slots.as_mut().map_or(Ok(number), Reader::u16)?,
                clears_visible: flags & VISIBLE_CLEARED != 0,
                logged: rest.take(LOGGED_HEADER_BYTES + length)?,
            };
            let tuple = Tuple::assemble(&mut self.buffer, new.logged, NOTHING_BORROWED)?;
            add(&mut self.page, self.block, self.descent, tuple, &new)?;
        }
        if !rest.is_empty() {
            return Err(Problem::Mismatch("there are more tuples than the record counts"));
        }
        if flags & INSERT_FROZEN_SET != 0 {
            self.page.set_flag(ALL_VISIBLE, true);
        }
        Ok(())
    }

    fn delete(&mut self, xid: u32, flags: u8, old: Xmax) -> Result {
        let moved = flags & DELETE_PARTITION_MOVE != 0;
        let next_version = if moved { MOVED_PARTITIONS } else { (self.block, old.slot) };
        let mut tuple = self.end_version(xid, flags, old, next_version)?;
        if flags & DELETE_SPECULATIVE == 0 {
            tuple.set_xmax(old.id);
        } else {
            // The insert lost a race for its key. The tuple is dead at once, even to its writer.
            tuple.set_xmin(0);
        }
        Ok(())
    }

    fn update(&mut self, hot: bool, flags: u8, old: Xmax, new: &NewVersion<'_>) -> Result {
        let mut old_tuple = self.end_version(new.xmin, flags, old, (self.block, new.slot))?;
        old_tuple.set_xmax(old.id);
        old_tuple.set_hot_updated(hot);

        let mut logged = Reader::new(new.logged);
        let mut length_if = |flag| if flags & flag == 0 { Ok(0) } else { logged.u16() };
        let prefix_bytes = usize::from(length_if(UPDATE_PREFIX_FROM_OLD)?);
        let suffix_bytes = usize::from(length_if(UPDATE_SUFFIX_FROM_OLD)?);
        let columns = Tuple::at(&mut self.page, old.slot)?.into_columns();
        if prefix_bytes.max(suffix_bytes) > columns.len() {
            return Err(Problem::Mismatch("an update borrows more than the old version has"));
        }
        let borrowed = (&columns[..prefix_bytes], &columns[columns.len() - suffix_bytes..]);
        let tuple = Tuple::assemble(&mut self.buffer, logged.rest(), borrowed)?;
        add(&mut self.page, self.block, self.descent, tuple, new)
    }

    /// What deletes and updates have in common. The caller sets xmax.
    fn end_version(
        &mut self,
        xid: u32,
        flags: u8,
        old: Xmax,
        (next_block, next_slot): (u32, u16),
    ) -> Result<Tuple<'_>> {
        self.page.set_prunable(xid);
        if flags & VISIBLE_CLEARED != 0 {
            self.page.set_flag(ALL_VISIBLE, false);
        }
        let mut tuple = Tuple::at(&mut self.page, old.slot)?;
        tuple.set_xmax_flags(old);
        tuple.set_hot_updated(false);
        tuple.forget_command();
        tuple.set_next_version(next_block, next_slot);
        Ok(tuple)
    }

    fn lock(&mut self, locker: Xmax) -> Result {
        let mut tuple = Tuple::at(&mut self.page, locker.slot)?;
        tuple.set_xmax_flags(locker);
        tuple.set_xmax(locker.id);
        tuple.forget_command();
        // An aborted update may have left a link. One still in the multixact keeps its link.
        if tuple.is_only_locked() {
            tuple.set_hot_updated(false);
            tuple.set_next_version(self.block, locker.slot);
        }
        Ok(())
    }

    fn overwrite(&mut self, slot: u16, new_columns: &[u8]) -> Result {
        let columns = Tuple::at(&mut self.page, slot)?.into_columns();
        if columns.len() != new_columns.len() {
            return Err(Problem::Mismatch("an update in place changes the tuple's length"));
        }
        columns.copy_from_slice(new_columns);
        Ok(())
    }

    /// The data is the freeze plans, three counted lists of slots, and then the slots that each plan is for.
    fn prune_and_freeze(&mut self, flags: u8, mut data: Reader<'_>) -> Result {
        let mut plans = Vec::new();
        if flags & HAS_FREEZE_PLANS != 0 {
            let (count, _padding) = (data.u16()?, data.u16()?);
            for _ in 0..count {
                plans.push(FreezePlan::read_with_count(&mut data)?);
            }
        }
        let mut list = |flag: u8, item_bytes: usize| {
            let count = if flags & flag == 0 { 0 } else { data.u16()? };
            data.take(usize::from(count) * item_bytes)
        };
        match (list(HAS_REDIRECTED, 4)?, list(HAS_DEAD, 2)?, list(HAS_UNUSED, 2)?) {
            ([], [], []) => {}
            (redirected, dead, unused) if flags & HAD_CLEANUP_LOCK != 0 => {
                self.prune(redirected, dead, unused)?;
            }
            ([], [], unused) => self.vacuum(unused)?,
            _ => return Err(Problem::Mismatch("tuples were pruned without a cleanup lock")),
        }
        for (plan, count) in plans {
            for _ in 0..count {
                Tuple::at(&mut self.page, data.u16()?)?.freeze(&plan);
            }
        }
        if !data.is_empty() {
            return Err(Problem::Mismatch("there are more slots than the record counts"));
        }
        Ok(())
    }

    fn prune(&mut self, redirected: &[u8], dead: &[u8], unused: &[u8]) -> Result {
        let mut pairs = Reader::new(redirected);
        while !pairs.is_empty() {
            let (from, to) = (pairs.u16()?, pairs.u16()?);
            self.page.set_line(from, LinePointer::redirect(to))?;
        }
        self.set_lines(dead, LinePointer::DEAD)?;
        self.set_lines(unused, LinePointer::UNUSED)?;
        self.page.compact()?;
        Ok(self.page.trim_unused(0)?)
    }

    /// Frees slots that have no tuple, so nothing moves.
    fn vacuum(&mut self, slots: &[u8]) -> Result {
        self.set_lines(slots, LinePointer::UNUSED)?;
        Ok(self.page.trim_unused(1)?)
    }

    fn set_lines(&mut self, slots: &[u8], line: LinePointer) -> Result {
        let mut slots = Reader::new(slots);
        while !slots.is_empty() {
            let slot = slots.u16()?;
            if self.descent == Descent::Copied && line == LinePointer::UNUSED {
                self.page.pad_with_unused(slot)?;
            }
            self.page.set_line(slot, line)?;
        }
        Ok(())
    }

    fn freeze(&mut self, plans: &[u8]) -> Result {
        let mut plans = Reader::new(plans);
        while !plans.is_empty() {
            let (plan, slot) = FreezePlan::read_with_slot(&mut plans)?;
            Tuple::at(&mut self.page, slot)?.freeze(&plan);
        }
        Ok(())
    }
}

/// Completes a new tuple's header and puts it on the page.
fn add(
    page: &mut PageMut<'_>,
    block: u32,
    descent: Descent,
    mut tuple: Tuple<'_>,
    new: &NewVersion<'_>,
) -> Result {
    tuple.set_xmin(new.xmin);
    tuple.set_xmax(new.xmax);
    tuple.forget_command();
    tuple.set_next_version(block, new.slot);
    if new.clears_visible {
        page.set_flag(ALL_VISIBLE, false);
    }
    if descent == Descent::Copied {
        page.pad_with_unused(new.slot)?;
    }
    Ok(page.place(new.slot, tuple.bytes())?)
}
