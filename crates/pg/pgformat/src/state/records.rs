//! The layouts of the records that concern both the state and the relations' files.

use base::Lsn;

use super::transactions::{Outcome, Xid};
use crate::record::{Reader, Record, Rmgr, Truncated};
use crate::relation::{
    BlockNumber, DEFAULT_TABLESPACE, Fork, GLOBAL_TABLESPACE, Oid, RelFile, RelFork,
};

const XACT_HAS_FLAGS: u8 = 0x80;
const XACT_COMMIT: u8 = 0x00;
const XACT_PREPARE: u8 = 0x10;
const XACT_ABORT: u8 = 0x20;
const XACT_COMMIT_PREPARED: u8 = 0x30;
const XACT_ABORT_PREPARED: u8 = 0x40;
const XACT_ASSIGNMENT: u8 = 0x50;
const XACT_INVALIDATIONS: u8 = 0x60;

const END_HAS_DATABASE: u32 = 1 << 0;
const END_HAS_SUBXIDS: u32 = 1 << 1;
const END_HAS_DROPPED_FILES: u32 = 1 << 2;
const END_HAS_INVALIDATIONS: u32 = 1 << 3;
const END_HAS_PREPARED_XID: u32 = 1 << 4;
const END_HAS_ORIGIN: u32 = 1 << 5;
const END_HAS_DROPPED_STATISTICS: u32 = 1 << 8;

const PREPARE_MAGIC: u32 = 0x57F9_4534;

const STORAGE_CREATE: u8 = 0x10;
const STORAGE_TRUNCATE: u8 = 0x20;
const TRUNCATES_MAIN: u32 = 1 << 0;
const TRUNCATES_VISIBILITY: u32 = 1 << 1;

const DATABASE_COPY_FILES: u8 = 0x00;
const DATABASE_CREATE_EMPTY: u8 = 0x10;
const DATABASE_DROP: u8 = 0x20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the record at {start} ({rmgr}, info {info:#04x}) is not understood: {problem}")]
pub struct StateError {
    start: Lsn,
    rmgr: Rmgr,
    info: u8,
    problem: Problem,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Problem {
    #[error("it is too short")]
    TooShort,
    #[error("its kind is unknown")]
    UnknownKind,
    #[error("{0} in it is impossible")]
    Impossible(&'static str),
    #[error("{0} are not supported")]
    Refused(&'static str),
}

impl From<Truncated> for Problem {
    fn from(_: Truncated) -> Problem {
        Problem::TooShort
    }
}

impl Problem {
    pub fn in_record(self, record: &Record) -> StateError {
        StateError { start: record.start, rmgr: record.rmgr, info: record.info, problem: self }
    }
}

pub(super) enum XactRecord<'a> {
    End {
        xid: u32,
        subxids: &'a [[u8; 4]],
        outcome: Outcome,
        dropped_files: &'a [[u8; 12]],
        changed_catalogs_of: Option<Oid>,
    },
    Prepare {
        xid: u32,
        subxids: &'a [[u8; 4]],
    },
    Assignment {
        subxids: &'a [[u8; 4]],
    },
    Invalidations,
}

pub(super) fn xact<'a>(record: &Record<'a>) -> Result<XactRecord<'a>, Problem> {
    let data = &mut Reader::new(record.main_data);
    match record.rmgr.operation(record.info) {
        XACT_COMMIT | XACT_COMMIT_PREPARED => end(record, Outcome::Committed),
        XACT_ABORT | XACT_ABORT_PREPARED => end(record, Outcome::Aborted),
        XACT_PREPARE => prepare(data),
        XACT_ASSIGNMENT => {
            let _top_xid = data.u32()?;
            Ok(XactRecord::Assignment { subxids: counted(data)? })
        }
        XACT_INVALIDATIONS => Ok(XactRecord::Invalidations),
        _ => Err(Problem::UnknownKind),
    }
}

pub(super) fn commit_time(record: &Record) -> Option<i64> {
    let is_commit = record.rmgr == Rmgr::Transaction
        && matches!(record.rmgr.operation(record.info), XACT_COMMIT | XACT_COMMIT_PREPARED);
    record.main_data.first_chunk().filter(|_| is_commit).map(|time| i64::from_le_bytes(*time))
}

/// When a transaction was prepared, or a prepared one rolled back.
pub(super) fn two_phase_time(record: &Record) -> Option<i64> {
    let offset = match (record.rmgr, record.rmgr.operation(record.info)) {
        (Rmgr::Transaction, XACT_PREPARE) => 16, // After the magic number, the length, the id and the database.
        (Rmgr::Transaction, XACT_ABORT_PREPARED) => 0,
        _ => return None,
    };
    record.main_data.get(offset..)?.first_chunk().map(|time| i64::from_le_bytes(*time))
}

pub(super) fn end_has_origin(record: &Record) -> bool {
    let flags = record.main_data.get(size_of::<i64>()..).and_then(<[u8]>::first_chunk);
    record.info & XACT_HAS_FLAGS != 0
        && flags.is_some_and(|flags| u32::from_le_bytes(*flags) & END_HAS_ORIGIN != 0)
}

fn end<'a>(record: &Record<'a>, outcome: Outcome) -> Result<XactRecord<'a>, Problem> {
    let data = &mut Reader::new(record.main_data);
    let _time = data.u64()?;
    let flags = if record.info & XACT_HAS_FLAGS == 0 { 0 } else { data.u32()? };
    let has = |flag| flags & flag != 0;
    let (database, _tablespace) =
        if has(END_HAS_DATABASE) { (data.u32()?, data.u32()?) } else { (0, 0) };
    let subxids = if has(END_HAS_SUBXIDS) { counted(data)? } else { &[] };
    let dropped_files = if has(END_HAS_DROPPED_FILES) { counted(data)? } else { &[] };
    if has(END_HAS_DROPPED_STATISTICS) {
        let count = data.u32()? as usize;
        data.skip(count.saturating_mul(record.version.formats().statistics_item_bytes))?;
    }
    if has(END_HAS_INVALIDATIONS) {
        counted::<16>(data)?;
    }
    let xid = if has(END_HAS_PREPARED_XID) { data.u32()? } else { record.xid };
    let changed_catalogs_of = has(END_HAS_INVALIDATIONS).then_some(database);
    Ok(XactRecord::End { xid, subxids, outcome, dropped_files, changed_catalogs_of })
}

fn prepare<'a>(data: &mut Reader<'a>) -> Result<XactRecord<'a>, Problem> {
    if data.u32()? != PREPARE_MAGIC {
        return Err(Problem::Impossible("the magic number"));
    }
    let (_length, xid) = (data.u32()?, data.u32()?);
    data.skip(16)?; // The database, the time and the owner.
    let subxid_count = data.u32()?;
    data.skip(22)?; // The counts of what follows the subtransactions.
    let name_bytes = usize::from(data.u16()?);
    data.skip(16 + name_bytes.next_multiple_of(8))?; // The replication origin and the name.
    Ok(XactRecord::Prepare { xid, subxids: array(data, subxid_count)? })
}

/// Those in the body of a prepare record.
pub(super) fn prepared_subxids(body: &[u8]) -> &[[u8; 4]] {
    match prepare(&mut Reader::new(body)) {
        Ok(XactRecord::Prepare { subxids, .. }) => subxids,
        _ => unreachable!("it was understood when it entered the state"),
    }
}

/// The info and the data of a record that aborts these together with its own transaction.
pub(crate) fn abort(others: &[Xid], unix_seconds: u64) -> (u8, Vec<u8>) {
    const UNIX_SECONDS_AT_2000: u64 = 946_684_800;
    let time = unix_seconds.saturating_sub(UNIX_SECONDS_AT_2000) * 1_000_000;
    let mut data = time.to_le_bytes().to_vec();
    let words = [END_HAS_SUBXIDS, others.len() as u32].into_iter();
    data.extend(words.chain(others.iter().map(|xid| xid.narrow())).flat_map(u32::to_le_bytes));
    (XACT_ABORT | XACT_HAS_FLAGS, data)
}

pub(super) enum StorageRecord {
    Create(RelFork),
    Truncate { file: RelFile, main_blocks: BlockNumber, main: bool, visibility: bool },
}

pub(super) fn storage(record: &Record) -> Result<StorageRecord, Problem> {
    let data = &mut Reader::new(record.main_data);
    match record.info {
        STORAGE_CREATE => {
            let file = relation_file(data)?;
            let fork = u8::try_from(data.u32()?).ok().and_then(Fork::from_number);
            Ok(StorageRecord::Create(file.fork(fork.ok_or(Problem::Impossible("the fork"))?)))
        }
        STORAGE_TRUNCATE => {
            let (main_blocks, file, flags) = (data.u32()?, relation_file(data)?, data.u32()?);
            let main = flags & TRUNCATES_MAIN != 0;
            let visibility = flags & TRUNCATES_VISIBILITY != 0;
            Ok(StorageRecord::Truncate { file, main_blocks, main, visibility })
        }
        _ => Err(Problem::UnknownKind),
    }
}

pub(super) enum DatabaseRecord {
    /// One that is not a copy is filled by the records that follow.
    Create {
        database: Oid,
        copy_of: Option<Oid>,
    },
    Drop(Oid),
}

pub(super) fn database(record: &Record) -> Result<DatabaseRecord, Problem> {
    let data = &mut Reader::new(record.main_data);
    let database = data.u32()?;
    match record.info {
        DATABASE_COPY_FILES => {
            own_tablespace(data)?;
            Ok(DatabaseRecord::Create { database, copy_of: Some(data.u32()?) })
        }
        DATABASE_CREATE_EMPTY => {
            own_tablespace(data)?;
            Ok(DatabaseRecord::Create { database, copy_of: None })
        }
        DATABASE_DROP => Ok(DatabaseRecord::Drop(database)),
        _ => Err(Problem::UnknownKind),
    }
}

pub(super) fn relation_file(data: &mut Reader) -> Result<RelFile, Problem> {
    own_tablespace(data)?;
    Ok(RelFile { database: data.u32()?, number: data.u32()? })
}

pub(super) fn own_tablespace(data: &mut Reader) -> Result<(), Problem> {
    match data.u32()? {
        DEFAULT_TABLESPACE | GLOBAL_TABLESPACE => Ok(()),
        _ => Err(Problem::Refused("tablespaces")),
    }
}

/// A count, and then as many items of `BYTES` each.
fn counted<'a, const BYTES: usize>(data: &mut Reader<'a>) -> Result<&'a [[u8; BYTES]], Truncated> {
    let count = data.u32()?;
    array(data, count)
}

fn array<'a, const BYTES: usize>(
    data: &mut Reader<'a>,
    count: u32,
) -> Result<&'a [[u8; BYTES]], Truncated> {
    Ok(data.take((count as usize).saturating_mul(BYTES))?.as_chunks().0)
}
