//! What the heap's records mean for each page that they touch.

mod apply;
mod tuple;

use serde::{Deserialize, Serialize};

use super::visibility::{self, ALL_FROZEN, BOTH_BITS};
use super::{Problem, Result, Split};
use crate::record::{Reader, Record, Rmgr};
use crate::relation::RelFile;

const INSERT: u8 = 0x00;
const DELETE: u8 = 0x10;
const UPDATE: u8 = 0x20;
const TRUNCATE: u8 = 0x30;
const HOT_UPDATE: u8 = 0x40;
const CONFIRM: u8 = 0x50;
const LOCK: u8 = 0x60;
const INPLACE: u8 = 0x70;

// The heap has more operations than one resource manager can number. These are Heap2's.
const REWRITE: u8 = 0x00;
const PRUNE: u8 = 0x10;
const VACUUM: u8 = 0x20;
const FREEZE_PAGE: u8 = 0x30;
const VISIBLE: u8 = 0x40;
const MULTI_INSERT: u8 = 0x50;
const LOCK_UPDATED: u8 = 0x60;
const NEW_CID: u8 = 0x70;

/// Beside the map's bits, in 18 with the change stream. It is for a standby's slots.
const VISIBLE_IN_CATALOG: u8 = 0x04;

/// Beside the operation: the new tuples are the first on their page.
const INIT_PAGE: u8 = 0x80;

// The operations' own flags.
const VISIBLE_CLEARED: u8 = 0x01;
const INSERT_FROZEN_SET: u8 = 0x20;
const DELETE_SPECULATIVE: u8 = 0x08;
const DELETE_PARTITION_MOVE: u8 = 0x10;
const UPDATE_NEW_VISIBLE_CLEARED: u8 = 0x02;
const UPDATE_PREFIX_FROM_OLD: u8 = 0x20;
const UPDATE_SUFFIX_FROM_OLD: u8 = 0x40;
const LOCK_FROZEN_CLEARED: u8 = 0x01;

/// Byte slices are the record's own, in PostgreSQL's layout, and are read only when applied.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Change<'a> {
    /// An insert, or the new version of an update that moved to another page.
    Insert {
        init: bool,
        #[serde(borrow)]
        new: NewVersion<'a>,
    },
    MultiInsert {
        xid: u32,
        flags: u8,
        count: u16,
        /// `None` if the page is initialised, and the tuples take the first slots.
        #[serde(with = "serde_bytes")]
        slots: Option<&'a [u8]>,
        #[serde(with = "serde_bytes")]
        tuples: &'a [u8],
    },
    Delete {
        xid: u32,
        flags: u8,
        old: Xmax,
    },
    /// An update within one page, whose new version may borrow bytes of the old one.
    Update {
        hot: bool,
        flags: u8,
        old: Xmax,
        #[serde(borrow)]
        new: NewVersion<'a>,
    },
    /// The old version of an update that moved to another page.
    UpdateAway {
        xid: u32,
        flags: u8,
        old: Xmax,
        new_block: u32,
        new_slot: u16,
    },
    /// An `INSERT ... ON CONFLICT` met no conflict.
    Confirm {
        slot: u16,
    },
    Lock(Xmax),
    /// A lock that follows a chain of updates to a later version.
    LockUpdated(Xmax),
    Inplace {
        slot: u16,
        #[serde(with = "serde_bytes")]
        columns: &'a [u8],
    },
    Prune {
        redirected: u16,
        dead: u16,
        /// Pairs for the redirected slots, then the dead slots, then the unused ones.
        #[serde(with = "serde_bytes")]
        slots: &'a [u8],
    },
    Vacuum {
        #[serde(with = "serde_bytes")]
        slots: &'a [u8],
    },
    Freeze {
        #[serde(with = "serde_bytes")]
        plans: &'a [u8],
    },
    AllVisible,
    /// In PostgreSQL 18, takes the place of `Prune`, `Vacuum` and `Freeze`. The flags say which lists the data has.
    PruneAndFreeze {
        flags: u8,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
}

/// Who now deletes, updates or locks the tuple in a slot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Xmax {
    /// A transaction or a multixact.
    id: u32,
    slot: u16,
    /// The log's short form of the tuple's lock flags.
    bits: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct NewVersion<'a> {
    xmin: u32,
    /// An update hands on the key-share locks of the old version.
    xmax: u32,
    slot: u16,
    clears_visible: bool,
    #[serde(with = "serde_bytes")]
    logged: &'a [u8],
}

impl Change<'_> {
    pub fn only_tidies(&self) -> bool {
        matches!(
            self,
            Self::Prune { .. }
                | Self::Vacuum { .. }
                | Self::Freeze { .. }
                | Self::AllVisible
                | Self::PruneAndFreeze { .. }
        )
    }

    pub fn initialises(&self) -> bool {
        matches!(self, Self::Insert { init: true, .. } | Self::MultiInsert { slots: None, .. })
    }
}

impl Xmax {
    /// Deletes, updates and locks all begin with these fields, and a byte of flags.
    fn read(main: &mut Reader<'_>) -> Result<(Self, u8)> {
        Ok((Self { id: main.u32()?, slot: main.u16()?, bits: main.u8()? }, main.u8()?))
    }
}

/// The file in which the record's transaction adds or ends a row version. A lock does neither.
pub fn written_heap(record: &Record) -> Option<RelFile> {
    match (record.rmgr, record.rmgr.operation(record.info)) {
        (Rmgr::Heap, INSERT | DELETE | UPDATE | HOT_UPDATE) | (Rmgr::Heap2, MULTI_INSERT) => {
            Some(record.block(0)?.page.relation.file)
        }
        _ => None,
    }
}

pub(super) fn split(split: &mut Split<'_, '_>) -> Result {
    let record = split.record;
    let operation = (record.rmgr, record.rmgr.operation(record.info));
    match operation {
        // These only inform logical decoding.
        (Rmgr::Heap, TRUNCATE) | (Rmgr::Heap2, REWRITE | NEW_CID) => return Ok(()),
        (Rmgr::Heap, UPDATE) => return split_update(split, false),
        (Rmgr::Heap, HOT_UPDATE) => return split_update(split, true),
        (Rmgr::Heap2, VISIBLE) => return split_visible(split),
        _ => {}
    }

    let block = split.block(0)?;
    let (xid, init) = (record.xid, record.info & INIT_PAGE != 0);
    let mut main = Reader::new(record.main_data);
    let both_bits_if = |flags: u8| (flags & VISIBLE_CLEARED != 0).then_some(BOTH_BITS);
    let frozen_bit_if = |flags: u8| (flags & LOCK_FROZEN_CLEARED != 0).then_some(ALL_FROZEN);
    let (change, cleared_in_map) = match operation {
        (Rmgr::Heap, INSERT) => {
            let (slot, flags) = (main.u16()?, main.u8()?);
            let clears_visible = flags & VISIBLE_CLEARED != 0;
            let new = NewVersion { xmin: xid, xmax: 0, slot, clears_visible, logged: block.data };
            (Change::Insert { init, new }, both_bits_if(flags))
        }
        (Rmgr::Heap2, MULTI_INSERT) => {
            let (flags, _padding, count) = (main.u8()?, main.u8()?, main.u16()?);
            let slots = (!init).then(|| main.rest());
            let change = Change::MultiInsert { xid, flags, count, slots, tuples: block.data };
            (change, both_bits_if(flags))
        }
        (Rmgr::Heap, DELETE) => {
            let (old, flags) = Xmax::read(&mut main)?;
            (Change::Delete { xid, flags, old }, both_bits_if(flags))
        }
        (Rmgr::Heap, LOCK) => {
            let (locker, flags) = Xmax::read(&mut main)?;
            (Change::Lock(locker), frozen_bit_if(flags))
        }
        (Rmgr::Heap2, LOCK_UPDATED) => {
            let (locker, flags) = Xmax::read(&mut main)?;
            (Change::LockUpdated(locker), frozen_bit_if(flags))
        }
        (Rmgr::Heap, CONFIRM) => (Change::Confirm { slot: main.u16()? }, None),
        (Rmgr::Heap, INPLACE) => (Change::Inplace { slot: main.u16()?, columns: block.data }, None),
        (Rmgr::Heap2, PRUNE | VACUUM | FREEZE_PAGE)
            if record.version.formats().has_one_prune_record =>
        {
            let (_reason, flags) = (main.u8()?, main.u8()?);
            (Change::PruneAndFreeze { flags, data: block.data }, None)
        }
        (Rmgr::Heap2, PRUNE) => {
            let (_latest_removed_xid, redirected, dead) = (main.u32()?, main.u16()?, main.u16()?);
            (Change::Prune { redirected, dead, slots: block.data }, None)
        }
        (Rmgr::Heap2, VACUUM) => (Change::Vacuum { slots: block.data }, None),
        (Rmgr::Heap2, FREEZE_PAGE) => (Change::Freeze { plans: block.data }, None),
        _ => return Err(Problem::UnknownOperation),
    };
    split.change(block, change)?;
    cleared_in_map.map_or(Ok(()), |bits| visibility::clear(split, block.page, bits))
}

/// Block 0 has the new version. Block 1 has the old one, if that is on another page.
fn split_update(split: &mut Split<'_, '_>, hot: bool) -> Result {
    let record = split.record;
    let mut main = Reader::new(record.main_data);
    let (old, flags) = Xmax::read(&mut main)?;
    let clears_old = flags & VISIBLE_CLEARED != 0;
    let clears_new = flags & UPDATE_NEW_VISIBLE_CLEARED != 0;
    let new_block = split.block(0)?;
    let new = NewVersion {
        xmin: record.xid,
        xmax: main.u32()?,
        slot: main.u16()?,
        clears_visible: clears_new,
        logged: new_block.data,
    };

    let old_block = record.block(1).unwrap_or(new_block);
    if old_block.page == new_block.page {
        split.change(new_block, Change::Update { hot, flags, old, new })?;
    } else if hot || flags & (UPDATE_PREFIX_FROM_OLD | UPDATE_SUFFIX_FROM_OLD) != 0 {
        return Err(Problem::Mismatch("an update that needs one page has two"));
    } else {
        let away = Change::UpdateAway {
            xid: record.xid,
            flags,
            old,
            new_block: new_block.page.block,
            new_slot: new.slot,
        };
        split.change(old_block, away)?;
        split.change(new_block, Change::Insert { init: record.info & INIT_PAGE != 0, new })?;
    }

    match (clears_old, clears_new) {
        (true, true) => visibility::clear_two(split, [old_block.page, new_block.page]),
        (true, false) => visibility::clear(split, old_block.page, BOTH_BITS),
        (false, true) => visibility::clear(split, new_block.page, BOTH_BITS),
        (false, false) => Ok(()),
    }
}

/// Block 0 is the map's page, and block 1 the heap's.
fn split_visible(split: &mut Split<'_, '_>) -> Result {
    let mut main = Reader::new(split.record.main_data);
    let (_cutoff_xid, bits) = (main.u32()?, main.u8()?);
    let (map, heap) = (split.block(0)?, split.block(1)?);
    split.change(heap, Change::AllVisible)?;
    visibility::set(split, map, heap.page, bits & !VISIBLE_IN_CATALOG)
}
