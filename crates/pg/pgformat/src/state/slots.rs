//! Logical replication slots, and the files that their decoders need besides the log.
//!
//! The shim logs a slot whenever PostgreSQL saves it. Its `STREAM.md` argues why a boot from these is exact.

use std::collections::BTreeMap;

use base::{Epoch, Lsn};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::records::Problem;
use crate::Version;
use crate::directory::{DataDirectory, File};
use crate::record::{Reader, Record};

pub(super) const SAVED_TAG: &[u8] = b"tidemark.slot.1\0";
pub(super) const DROPPED_TAG: &[u8] = b"tidemark.slot.dropped\0";

const FILE_MAGIC: u32 = 0x0105_1CA1;

/// Each boot copies them. A rewrite of a catalog takes 36 bytes for each row that is newer than the oldest slot.
const MAPPING_BYTES_MAX: usize = 64 << 20;

/// `ReplicationSlotPersistentData`, which has these fields in the same places in every version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SlotData([[u8; 8]; SlotData::BYTES / 8]);

impl SlotData {
    const BYTES: usize = 184;
    const NAME_BYTES: usize = 64;
    /// In the upper half of this word, after the database.
    const PERSISTENCY: usize = 8;
    const RESTART: usize = 10;
    /// A position in 15 and a cause in 18. In both, 1 says that its log is gone.
    const INVALIDATED: usize = 11;
    const CONFIRMED: usize = 12;

    fn word(&self, number: usize) -> u64 {
        u64::from_le_bytes(self.0[number])
    }

    fn restart(&self) -> Lsn {
        Lsn(self.word(SlotData::RESTART))
    }

    /// A temporary slot, or one that is still being made, ends with its primary.
    fn is_persistent(&self) -> bool {
        self.word(SlotData::PERSISTENCY) >> 32 == 0
    }

    fn is_valid(&self) -> bool {
        self.word(SlotData::INVALIDATED) == 0
    }

    fn invalidate(&mut self) {
        if self.is_valid() {
            self.0[SlotData::RESTART] = [0; 8];
            self.0[SlotData::INVALIDATED] = 1u64.to_le_bytes();
        }
    }

    fn file(&self, version: Version) -> Vec<u8> {
        let head = [version.formats().slot_version, SlotData::BYTES as u32].map(u32::to_le_bytes);
        let checked = [head.as_flattened(), self.0.as_flattened()].concat();
        let seal = [FILE_MAGIC, crc32c::crc32c(&checked)].map(u32::to_le_bytes);
        [seal.as_flattened(), &checked].concat()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    epoch: Epoch,
    logged_at: Lsn,
    data: SlotData,
    /// The decoder's, at the restart position. Empty if the slot has not moved since it was made.
    snapshot: Bytes,
}

impl Slot {
    /// `None` if it is invalid. One that is being made has no restart position yet, and will get a later one.
    fn needs_log_from(&self) -> Option<Lsn> {
        let restart = Some(self.data.restart()).filter(|it| *it != Lsn::ZERO);
        self.data.is_valid().then(|| restart.unwrap_or(self.logged_at))
    }
}

/// Says where a rewrite has moved a catalog's rows to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapping {
    rewrite_began_at: Lsn,
    pieces: Vec<Bytes>,
}

/// Each has the name of its slot or file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotChange {
    Saved(String, Slot),
    Dropped(String),
    Mapped(String, Mapping),
}

impl SlotChange {
    pub(super) fn saved(at: Lsn, data: &mut Reader) -> Result<SlotChange, Problem> {
        let epoch = Epoch(data.u64()?);
        let snapshot = data.take(data.remaining().saturating_sub(SlotData::BYTES))?;
        let fields = data.take(SlotData::BYTES)?;
        let name = name_in(&fields[..SlotData::NAME_BYTES])?;
        let data = SlotData(fields.as_chunks().0.try_into().expect("they are as many"));
        let snapshot = Bytes::copy_from_slice(snapshot);
        Ok(SlotChange::Saved(name, Slot { epoch, logged_at: at, data, snapshot }))
    }

    pub(super) fn dropped(data: &[u8]) -> Result<SlotChange, Problem> {
        name_in(data).map(SlotChange::Dropped)
    }

    pub(super) fn mapped(record: &Record) -> Result<SlotChange, Problem> {
        let data = &mut Reader::new(record.main_data);
        let (for_xid, database, relation) = (data.u32()?, data.u32()?, data.u32()?);
        data.skip(20)?; // The offset in the file, which each record adds to, and the count.
        let began_at = data.u64()?;
        let (high, low, by_xid) = (began_at >> 32, began_at as u32, record.xid);
        let name = format!("map-{database:x}-{relation:x}-{high:X}_{low:X}-{for_xid:x}-{by_xid:x}");
        let pieces = vec![Bytes::copy_from_slice(data.rest())];
        Ok(SlotChange::Mapped(name, Mapping { rewrite_began_at: Lsn(began_at), pieces }))
    }
}

/// It becomes a directory's.
fn name_in(field: &[u8]) -> Result<String, Problem> {
    let name = field.split(|byte| *byte == 0).next().unwrap_or_default();
    let is_allowed = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    match !name.is_empty() && name.iter().all(is_allowed) {
        true => Ok(String::from_utf8_lossy(name).into()),
        false => Err(Problem::Impossible("a slot's name")),
    }
}

/// What one valid slot needs of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotNeed<'a> {
    pub name: &'a str,
    pub from: Lsn,
    pub confirmed: Lsn,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    slots: BTreeMap<String, Slot>,
    mappings: BTreeMap<String, Mapping>,
    mapping_bytes: usize,
    /// There was no room for the mappings of a rewrite that began here, or earlier.
    unmapped_through: Lsn,
    #[serde(skip)]
    is_unknown: bool,
}

impl Slots {
    /// As a pageserver has them that is too old to keep any. It stops where the first is made.
    pub(crate) fn unknown() -> Slots {
        Slots { is_unknown: true, ..Slots::default() }
    }

    pub fn are_known(&self) -> bool {
        !self.is_unknown
    }

    /// Of those that a boot gets, valid or not.
    pub fn lasting_count(&self) -> usize {
        self.slots.values().filter(|slot| slot.data.is_persistent()).count()
    }

    pub fn needs(&self, epoch: Epoch) -> impl Iterator<Item = SlotNeed<'_>> {
        self.slots.iter().filter(move |(_, slot)| slot.epoch == epoch).filter_map(|(name, slot)| {
            let confirmed = Lsn(slot.data.word(SlotData::CONFIRMED));
            Some(SlotNeed { name, from: slot.needs_log_from()?, confirmed })
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub(super) fn apply(&mut self, change: &SlotChange) {
        match change {
            SlotChange::Saved(name, slot) => {
                let mut slot = slot.clone();
                // The shim logs a snapshot once.
                if let Some(before) = self.slots.get(name)
                    && before.data.restart() == slot.data.restart()
                    && slot.snapshot.is_empty()
                {
                    slot.snapshot = before.snapshot.clone();
                }
                self.slots.insert(name.clone(), slot);
                self.forget_needless_mappings();
            }
            SlotChange::Dropped(name) => {
                self.slots.remove(name);
                self.forget_needless_mappings();
            }
            SlotChange::Mapped(name, Mapping { rewrite_began_at, pieces }) => {
                if *rewrite_began_at <= self.unmapped_through {
                    return;
                }
                let empty = Mapping { rewrite_began_at: *rewrite_began_at, pieces: Vec::new() };
                self.mappings.entry(name.clone()).or_insert(empty).pieces.extend(pieces.clone());
                self.mapping_bytes += name.len() + pieces.iter().map(Bytes::len).sum::<usize>();
                if self.mapping_bytes > MAPPING_BYTES_MAX {
                    self.unmapped_through = *rewrite_began_at;
                    self.forget_needless_mappings();
                }
            }
        }
    }

    pub(super) fn forget_temporary(&mut self) {
        self.slots.retain(|_, slot| slot.data.is_persistent());
        self.forget_needless_mappings();
    }

    /// For log that cannot be decoded.
    pub(super) fn invalidate_all(&mut self) {
        self.slots.values_mut().for_each(|slot| slot.data.invalidate());
        self.forget_needless_mappings();
    }

    fn forget_needless_mappings(&mut self) {
        let needed = self.slots.values().filter_map(Slot::needs_log_from).fold(Lsn::MAX, Lsn::min);
        let needed = needed.max(self.unmapped_through + 1);
        self.mappings.retain(|_, mapping| mapping.rewrite_began_at >= needed);
        let bytes = |(name, it): (&String, &Mapping)| {
            it.pieces.iter().map(|piece| name.len() + piece.len()).sum::<usize>()
        };
        self.mapping_bytes = self.mappings.iter().map(bytes).sum();
    }

    /// For a primary of this epoch. A slot of another is invalid: its consumer may have seen commits that are given up,
    /// and PostgreSQL would pass over the new ones at those positions.
    pub fn add_to(&self, directory: &mut DataDirectory, version: Version, epoch: Epoch) {
        let mut files = BTreeMap::new();
        for (name, slot) in self.slots.iter().filter(|(_, slot)| slot.data.is_persistent()) {
            let (mut data, restart) = (slot.data.clone(), slot.data.restart());
            if slot.epoch != epoch || restart <= self.unmapped_through {
                data.invalidate();
            }
            if data.is_valid() && !slot.snapshot.is_empty() {
                let (high, low) = (restart.0 >> 32, restart.0 as u32);
                let path = format!("pg_logical/snapshots/{high:X}-{low:X}.snap");
                files.insert(path, slot.snapshot.clone());
            }
            directory.directories.push(format!("pg_replslot/{name}"));
            files.insert(format!("pg_replslot/{name}/state"), data.file(version).into());
        }
        for (name, mapping) in &self.mappings {
            files.insert(format!("pg_logical/mappings/{name}"), mapping.pieces.concat().into());
        }
        directory.files.extend(files.into_iter().map(|(path, bytes)| File::new(path, bytes)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch(7);

    fn saved(name: &str, restart: u64, snapshot: &[u8]) -> SlotChange {
        let mut data = [0; SlotData::BYTES];
        data[..name.len()].copy_from_slice(name.as_bytes());
        data[80..88].copy_from_slice(&restart.to_le_bytes());
        let record = [&EPOCH.0.to_le_bytes(), snapshot, &data].concat();
        SlotChange::saved(Lsn(5000), &mut Reader::new(&record)).ok().unwrap()
    }

    fn mapped(began_at: u64, bytes: usize) -> SlotChange {
        let (rewrite_began_at, pieces) = (Lsn(began_at), vec![vec![0; bytes].into()]);
        SlotChange::Mapped(format!("map-{began_at}"), Mapping { rewrite_began_at, pieces })
    }

    fn after(changes: &[SlotChange]) -> Slots {
        let mut slots = Slots::default();
        changes.iter().for_each(|change| slots.apply(change));
        slots
    }

    /// Each file's name and length. An invalid slot has none.
    fn boot(slots: &Slots, epoch: Epoch) -> Vec<String> {
        let mut directory = DataDirectory::default();
        slots.add_to(&mut directory, Version::V15, epoch);
        let is_invalid = |it: &File| it.path.ends_with("state") && it.contents[16 + 88] != 0;
        let describe =
            |it: &File| format!("{} {}", it.path.split_once('/').unwrap().1, it.contents.len());
        directory.files.iter().filter(|it| !is_invalid(it)).map(describe).collect()
    }

    #[test]
    fn a_snapshot_stays_for_as_long_as_its_slot_restarts_there() {
        let changes = [saved("a", 0x10, b"one"), saved("a", 0x10, b""), saved("a", 0x20, b"")];
        assert_eq!(boot(&after(&changes[..2]), EPOCH), ["snapshots/0-10.snap 3", "a/state 200"]);
        assert_eq!(boot(&after(&changes), EPOCH), ["a/state 200"]);
    }

    #[test]
    fn a_slot_of_another_epoch_is_invalid_and_holds_nothing() {
        let slots = after(&[saved("a", 0x10, b"one"), saved("new", 0, b"")]);
        assert_eq!(Vec::from_iter(slots.needs(EPOCH).map(|it| it.from.0)), [0x10, 5000]);
        assert_eq!((slots.needs(Epoch(8)).count(), boot(&slots, Epoch(8))), (0, vec![]));
        assert_eq!(slots.lasting_count(), 2);
    }

    #[test]
    fn mappings_are_kept_back_to_the_oldest_slot() {
        let mut slots = after(&[saved("a", 10, b""), mapped(20, 1), mapped(20, 2), mapped(40, 4)]);
        assert_eq!(boot(&slots, EPOCH), ["mappings/map-20 3", "mappings/map-40 4", "a/state 200"]);
        slots.apply(&saved("a", 30, b""));
        assert_eq!(boot(&slots, EPOCH), ["mappings/map-40 4", "a/state 200"]);
        slots.apply(&SlotChange::Dropped("a".into()));
        assert_eq!(slots, Slots::default());
    }

    #[test]
    fn a_slot_whose_mappings_had_no_room_is_invalid_at_a_boot_until_it_has_passed_them() {
        let mut slots = after(&[saved("a", 10, b""), mapped(20, MAPPING_BYTES_MAX), mapped(20, 1)]);
        assert_eq!((boot(&slots, EPOCH), slots.mapping_bytes), (vec![], 0));
        slots.apply(&saved("a", 30, b""));
        assert_eq!(boot(&slots, EPOCH), ["a/state 200"]);
    }

    #[test]
    fn a_name_that_could_leave_the_directory_is_refused() {
        assert!([&b"../a"[..], b"", b"a/b"].iter().all(|it| SlotChange::dropped(it).is_err()));
    }
}
