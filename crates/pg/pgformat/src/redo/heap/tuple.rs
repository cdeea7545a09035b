//! The header of a heap tuple, as far as redo changes it.

use super::Xmax;
use crate::heap::{
    self, COLUMNS_OFFSET, COMMAND, FIXED_BYTES, INFOMASK, INFOMASK2, NEXT_VERSION, XMAX, XMIN,
};
use crate::page::{self, LineState, PageError, PageMut};
use crate::record::Reader;
use crate::redo::{Problem, Result};

/// The log keeps the last three fields. The others follow from the record.
pub(super) const LOGGED_HEADER_BYTES: usize = FIXED_BYTES - INFOMASK2;

// In the infomask.
const KEY_SHARE_LOCK: u16 = 0x0010;
const COMBO_COMMAND: u16 = 0x0020;
const EXCLUSIVE_LOCK: u16 = 0x0040;
const LOCK_ONLY: u16 = 0x0080;
const XMAX_HINTS: u16 = 0x0C00;
const XMAX_IS_MULTI: u16 = 0x1000;
const MOVED: u16 = 0xC000;

// In the second infomask.
const KEYS_UPDATED: u16 = 0x2000;
const HOT_UPDATED: u16 = 0x4000;

/// The log's bit for each flag of the infomask.
const LOGGED_LOCK_BITS: [(u8, u16); 4] =
    [(0x01, XMAX_IS_MULTI), (0x02, LOCK_ONLY), (0x04, EXCLUSIVE_LOCK), (0x08, KEY_SHARE_LOCK)];
const LOGGED_KEYS_UPDATED: u8 = 0x10;

const SHORT: Problem = Problem::Mismatch("a heap tuple is shorter than its header");

/// A tuple that is at least as long as its header.
pub(super) struct Tuple<'a>(&'a mut [u8]);

impl<'a> Tuple<'a> {
    /// The tuple in a slot that is in use.
    pub fn at(page: &'a mut PageMut<'_>, slot: u16) -> Result<Self> {
        if page.line(slot)?.state != LineState::Normal {
            return Err(PageError::NoItem(slot).into());
        }
        Self::new(page.item_mut(slot)?)
    }

    /// Puts a tuple together in `buffer` from its logged form.
    ///
    /// An update may leave out the columns' first and last bytes, if they are the old version's.
    pub fn assemble(
        buffer: &'a mut Vec<u8>,
        logged: &[u8],
        (prefix, suffix): (&[u8], &[u8]),
    ) -> Result<Self> {
        let columns_offset = *logged.get(LOGGED_HEADER_BYTES - 1).ok_or(SHORT)?;
        let header_bytes = usize::from(columns_offset).checked_sub(INFOMASK2).ok_or(SHORT)?;
        let (header, columns) = logged.split_at_checked(header_bytes).ok_or(SHORT)?;
        buffer.clear();
        buffer.reserve(INFOMASK2 + logged.len() + prefix.len() + suffix.len());
        for part in [&[0; INFOMASK2], header, prefix, columns, suffix] {
            buffer.extend_from_slice(part);
        }
        Self::new(buffer)
    }

    fn new(bytes: &'a mut [u8]) -> Result<Self> {
        let columns_offset = usize::from(*bytes.get(COLUMNS_OFFSET).ok_or(SHORT)?);
        (FIXED_BYTES..=bytes.len()).contains(&columns_offset).then_some(Self(bytes)).ok_or(SHORT)
    }

    pub fn bytes(&self) -> &[u8] {
        self.0
    }

    /// All that follows the header and the null bitmap.
    pub fn into_columns(self) -> &'a mut [u8] {
        let start = usize::from(self.0[COLUMNS_OFFSET]);
        &mut self.0[start..]
    }

    pub fn set_xmin(&mut self, xid: u32) {
        page::put_u32(self.0, XMIN, xid);
    }

    pub fn set_xmax(&mut self, id: u32) {
        page::put_u32(self.0, XMAX, id);
    }

    /// Points to the next version, or to the tuple itself if it is the last.
    pub fn set_next_version(&mut self, block: u32, slot: u16) {
        page::put_address(self.0, NEXT_VERSION, block, slot);
    }

    /// The log has no command ids. They matter only to the writing transaction, and the primary
    /// keeps its own copy of the page until that has ended, or puts them back.
    pub fn forget_command(&mut self) {
        page::put_u32(self.0, COMMAND, 0);
        self.set_flags(INFOMASK, COMBO_COMMAND, false);
    }

    pub fn set_hot_updated(&mut self, hot: bool) {
        self.set_flags(INFOMASK2, HOT_UPDATED, hot);
    }

    /// Replaces all flags that describe xmax, but not xmax itself.
    pub fn set_xmax_flags(&mut self, xmax: Xmax) {
        self.set_flags(INFOMASK, XMAX_HINTS | MOVED, false);
        for (logged, flag) in LOGGED_LOCK_BITS {
            self.set_flags(INFOMASK, flag, xmax.bits & logged != 0);
        }
        self.set_flags(INFOMASK2, KEYS_UPDATED, xmax.bits & LOGGED_KEYS_UPDATED != 0);
    }

    /// Whether xmax holds locks and has neither updated nor deleted the tuple.
    pub fn is_only_locked(&self) -> bool {
        heap::is_only_locked(page::get_u16(self.0, INFOMASK))
    }

    pub fn freeze(&mut self, plan: &FreezePlan) {
        self.set_xmax(plan.xmax);
        page::put_u16(self.0, INFOMASK2, plan.infomask2);
        page::put_u16(self.0, INFOMASK, plan.infomask);
    }

    fn set_flags(&mut self, field: usize, flags: u16, on: bool) {
        let old = page::get_u16(self.0, field);
        page::put_u16(self.0, field, if on { old | flags } else { old & !flags });
    }
}

/// The header fields that vacuum gave a tuple.
pub(super) struct FreezePlan {
    xmax: u32,
    infomask2: u16,
    infomask: u16,
}

impl FreezePlan {
    /// PostgreSQL 15's, which is for the tuple in one slot.
    pub fn read_with_slot(plans: &mut Reader<'_>) -> Result<(Self, u16)> {
        let (xmax, slot) = (plans.u32()?, plans.u16()?);
        Ok((Self::read_after(xmax, plans)?, slot))
    }

    /// PostgreSQL 18's, which is for a number of tuples whose slots are listed elsewhere.
    pub fn read_with_count(plans: &mut Reader<'_>) -> Result<(Self, u16)> {
        Ok((Self::read_after(plans.u32()?, plans)?, plans.u16()?))
    }

    fn read_after(xmax: u32, plans: &mut Reader<'_>) -> Result<Self> {
        let (infomask2, infomask) = (plans.u16()?, plans.u16()?);
        let (moved_flags, _padding) = (plans.u8()?, plans.u8()?);
        if moved_flags != 0 {
            return Err(Problem::Mismatch("a tuple was moved by a PostgreSQL older than 9.0"));
        }
        Ok(Self { xmax, infomask2, infomask })
    }
}
