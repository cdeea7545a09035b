//! What each kind of record does to the state.

use std::ops::RangeInclusive;

use base::Lsn;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::multixacts::{Member, RowLock};
use super::records::{self, DatabaseRecord, Problem, StateError, XactRecord};
use super::slots::{DROPPED_TAG, SAVED_TAG, SlotChange};
use super::transactions::{Outcome, Transactions, Xid};
use crate::control::{Checkpoint, Limits, WAL_LEVEL_REPLICA};
use crate::record::{Reader, Record, Rmgr};
use crate::relation::Oid;

/// A no-op record whose data starts with this carries the whole of `postgresql.auto.conf` after it.
pub const AUTO_CONF_TAG: &[u8] = b"tidemark.auto.conf\0";
/// A `DROP DATABASE` has failed, and may have overwritten its row with no commit.
pub(crate) const OVERWRITTEN_TAG: &[u8] = b"tidemark.overwritten\0";
const CONTESTED_TAG: &[u8] = b"tidemark.contested\0";
pub(crate) const SAFE_TAG: &[u8] = b"tidemark.safe\0";

pub(crate) const XLOG_CHECKPOINT_SHUTDOWN: u8 = 0x00;
pub(crate) const XLOG_CHECKPOINT_ONLINE: u8 = 0x10;
const XLOG_NOOP: u8 = 0x20;
const XLOG_NEXT_OID: u8 = 0x30;
const XLOG_SWITCH: u8 = 0x40;
const XLOG_BACKUP_END: u8 = 0x50;
const XLOG_PARAMETER_CHANGE: u8 = 0x60;
const XLOG_RESTORE_POINT: u8 = 0x70;
const XLOG_FULL_PAGE_WRITES_CHANGE: u8 = 0x80;
const XLOG_IMAGE_FOR_HINT: u8 = 0xA0;
const XLOG_IMAGE: u8 = 0xB0;
const XLOG_CHECKPOINT_REDO: u8 = 0xE0;

pub(crate) const CLOG_ZERO_PAGE: u8 = 0x00;
const CLOG_TRUNCATE: u8 = 0x10;

const MULTIXACT_ZERO_OFFSETS_PAGE: u8 = 0x00;
const MULTIXACT_ZERO_MEMBERS_PAGE: u8 = 0x10;
const MULTIXACT_CREATE: u8 = 0x20;
const MULTIXACT_TRUNCATE: u8 = 0x30;

const STANDBY_LOCKS: u8 = 0x00;
pub(crate) const STANDBY_RUNNING_XACTS: u8 = 0x10;
const STANDBY_INVALIDATIONS: u8 = 0x20;

const HEAP2_REWRITE: u8 = 0x00;
const RELMAP_UPDATE: u8 = 0x00;
const LOGICAL_MESSAGE: u8 = 0x00;

/// What one record did to the state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateChange {
    /// After the record.
    pub next_xid: Xid,
    pub effect: Option<Effect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// Of a transaction, prepared or not, or of a subtransaction that is rolled back.
    End {
        xid: Xid,
        subxids: Vec<Xid>,
        outcome: Outcome,
        /// The transaction's database, if it commits changes to any catalog.
        changed_catalogs_of: Option<Oid>,
    },
    Prepare {
        xid: Xid,
        body: Bytes,
    },
    ForgetXids {
        oldest: u32,
        database: Oid,
    },
    CreateMultiXact {
        id: u32,
        offset: u32,
        members: Vec<Member>,
    },
    ForgetMultiXacts {
        oldest: u32,
        database: Oid,
    },
    NextOid(Oid),
    OnlineCheckpoint(Checkpoint),
    ShutdownCheckpoint(Checkpoint),
    Limits(Limits),
    RelationMap {
        database: Oid,
        contents: Bytes,
    },
    CreateDatabase {
        database: Oid,
        copy_of: Option<Oid>,
    },
    DropDatabase(Oid),
    AutoConf(Bytes),
    /// From here on, a position is safe for a serializable reader only if a later record says so.
    Contested,
    /// If they end at [`Lsn::MAX`], all are safe until they are contested again.
    Safe(RangeInclusive<Lsn>),
    Slot(Box<SlotChange>),
}

impl StateChange {
    pub(super) fn of(
        record: &Record,
        transactions: &Transactions,
        auto_conf: &Bytes,
    ) -> Result<Option<StateChange>, StateError> {
        let mut xids = Mentions { transactions, next: transactions.next };
        xids.mention(record.xid);
        let mut effect = effect(record, &mut xids).map_err(|problem| problem.in_record(record))?;
        if record.rmgr == Rmgr::Xlog && record.main_data == OVERWRITTEN_TAG {
            // That changes nothing but the version of the shared catalogs.
            effect = effect.or(Some(Effect::AutoConf(auto_conf.clone())));
        }
        let changes = effect.is_some() || xids.next != transactions.next;
        Ok(changes.then_some(StateChange { next_xid: xids.next, effect }))
    }
}

/// Keeps the next transaction id beyond all that a record names. A subtransaction that wrote nothing
/// appears only in its parent's commit record, and if its id were given out again, the new owner's
/// writes would count as committed at once.
struct Mentions<'a> {
    transactions: &'a Transactions,
    next: Xid,
}

impl Mentions<'_> {
    fn mention(&mut self, narrow: u32) -> Option<Xid> {
        let xid = self.transactions.widen(narrow)?;
        self.next = self.next.max(xid.next());
        Some(xid)
    }

    fn transaction(&mut self, narrow: u32) -> Result<Xid, Problem> {
        self.mention(narrow).ok_or(Problem::Impossible("a transaction id"))
    }

    fn transactions(&mut self, narrow: &[[u8; 4]]) -> Result<Vec<Xid>, Problem> {
        narrow.iter().map(|xid| self.transaction(u32::from_le_bytes(*xid))).collect()
    }

    fn next_is_at_least(&mut self, narrow: u32) -> Result<Xid, Problem> {
        let next = self.transactions.widen(narrow).ok_or(Problem::Impossible("the next id"))?;
        self.next = self.next.max(next);
        Ok(next)
    }
}

fn effect(record: &Record, xids: &mut Mentions) -> Result<Option<Effect>, Problem> {
    let data = &mut Reader::new(record.main_data);
    match record.rmgr {
        Rmgr::Heap2 if record.info == HEAP2_REWRITE => {
            Ok(Some(Effect::Slot(SlotChange::mapped(record)?.into())))
        }
        // Their records change pages only, and `redo` refuses those that it does not know.
        Rmgr::Heap
        | Rmgr::Heap2
        | Rmgr::Btree
        | Rmgr::Sequence
        | Rmgr::Hash
        | Rmgr::Gin
        | Rmgr::Gist
        | Rmgr::SpGist
        | Rmgr::Brin
        | Rmgr::Generic => Ok(None),
        Rmgr::Xlog
            if record.info == XLOG_CHECKPOINT_REDO
                && record.version.formats().has_checkpoint_redo =>
        {
            Ok(None)
        }
        Rmgr::Xlog => xlog_effect(record, data, xids),
        Rmgr::Transaction => xact_effect(record, xids),
        Rmgr::Clog => clog_effect(record, data),
        Rmgr::MultiXact => multixact_effect(record.info, data, xids),
        Rmgr::Standby => mention_standby_xids(record.info, data, xids).map(|()| None),
        Rmgr::Storage => records::storage(record).map(|_| None),
        Rmgr::Database => Ok(Some(match records::database(record)? {
            DatabaseRecord::Create { database, copy_of } => {
                Effect::CreateDatabase { database, copy_of }
            }
            DatabaseRecord::Drop(database) => Effect::DropDatabase(database),
        })),
        Rmgr::RelMap if record.info == RELMAP_UPDATE => {
            let database = data.u32()?;
            records::own_tablespace(data)?;
            let length = data.u32()? as usize;
            let contents = Bytes::copy_from_slice(data.take(length)?);
            Ok(Some(Effect::RelationMap { database, contents }))
        }
        Rmgr::LogicalMessage if record.info == LOGICAL_MESSAGE => Ok(None),
        Rmgr::RelMap | Rmgr::LogicalMessage => Err(Problem::UnknownKind),
        Rmgr::Tablespace => Err(Problem::Refused("tablespaces")),
        Rmgr::CommitTs => Err(Problem::Refused("commit timestamps")),
        Rmgr::ReplicationOrigin => Err(Problem::Refused("replication origins")),
    }
}

fn xlog_effect(
    record: &Record,
    data: &mut Reader,
    xids: &mut Mentions,
) -> Result<Option<Effect>, Problem> {
    Ok(match record.info {
        XLOG_CHECKPOINT_SHUTDOWN => Some(Effect::ShutdownCheckpoint(checkpoint(data, xids)?)),
        XLOG_CHECKPOINT_ONLINE => Some(Effect::OnlineCheckpoint(checkpoint(data, xids)?)),
        XLOG_NEXT_OID => Some(Effect::NextOid(data.u32()?)),
        XLOG_NOOP => shim_effect(record.start, data.rest())?,
        XLOG_PARAMETER_CHANGE => {
            let limits = Limits::read(data)?;
            if data.u32()? < WAL_LEVEL_REPLICA {
                return Err(Problem::Refused("logs written with wal_level = minimal"));
            }
            Some(Effect::Limits(limits))
        }
        XLOG_SWITCH
        | XLOG_BACKUP_END
        | XLOG_RESTORE_POINT
        | XLOG_FULL_PAGE_WRITES_CHANGE
        | XLOG_IMAGE_FOR_HINT
        | XLOG_IMAGE => None,
        // The two other kinds are written at the end of recovery, which no primary goes through.
        _ => return Err(Problem::UnknownKind),
    })
}

fn shim_effect(at: Lsn, data: &[u8]) -> Result<Option<Effect>, Problem> {
    let tag = data.split_inclusive(|byte| *byte == 0).next().unwrap_or_default();
    let rest = &mut Reader::new(&data[tag.len()..]);
    Ok(match tag {
        AUTO_CONF_TAG => Some(Effect::AutoConf(Bytes::copy_from_slice(rest.rest()))),
        CONTESTED_TAG => Some(Effect::Contested),
        SAVED_TAG => Some(Effect::Slot(SlotChange::saved(at, rest)?.into())),
        DROPPED_TAG => Some(Effect::Slot(SlotChange::dropped(rest.rest())?.into())),
        // It precedes each new slot, since a release that would pass over slots takes it for damaged.
        SAFE_TAG if rest.is_empty() => None,
        SAFE_TAG => Some(Effect::Safe(Lsn(rest.u64()?)..=Lsn(rest.u64()?))),
        _ => None,
    })
}

fn checkpoint(data: &mut Reader, xids: &mut Mentions) -> Result<Checkpoint, Problem> {
    let checkpoint = Checkpoint::read(data)?;
    // PostgreSQL counts the laps too, and a checkpoint is where the two counts can be compared.
    if xids.next_is_at_least(checkpoint.next_xid as u32)? != Xid(checkpoint.next_xid) {
        return Err(Problem::Impossible("the epoch of transaction ids"));
    }
    Ok(checkpoint)
}

fn xact_effect(record: &Record, xids: &mut Mentions) -> Result<Option<Effect>, Problem> {
    Ok(match records::xact(record)? {
        XactRecord::End { xid, subxids, outcome, changed_catalogs_of, .. } => {
            let (xid, subxids) = (xids.transaction(xid)?, xids.transactions(subxids)?);
            Some(Effect::End { xid, subxids, outcome, changed_catalogs_of })
        }
        XactRecord::Prepare { xid, subxids } => {
            xids.transactions(subxids)?;
            let body = Bytes::copy_from_slice(record.main_data);
            Some(Effect::Prepare { xid: xids.transaction(xid)?, body })
        }
        XactRecord::Assignment { subxids } => xids.transactions(subxids).map(|_| None)?,
        XactRecord::Invalidations => None,
    })
}

fn clog_effect(record: &Record, data: &mut Reader) -> Result<Option<Effect>, Problem> {
    match record.info {
        // Here no page is used twice, so a new one is zeros already.
        CLOG_ZERO_PAGE => Ok(None),
        CLOG_TRUNCATE => {
            data.skip(record.version.formats().clog_page_number_bytes)?;
            Ok(Some(Effect::ForgetXids { oldest: data.u32()?, database: data.u32()? }))
        }
        _ => Err(Problem::UnknownKind),
    }
}

fn multixact_effect(
    info: u8,
    data: &mut Reader,
    xids: &mut Mentions,
) -> Result<Option<Effect>, Problem> {
    match info {
        // Minor versions differ in whether this comes before or after a page's first offset is
        // known. Zeroing the page would lose that offset, and it is zeros otherwise.
        MULTIXACT_ZERO_OFFSETS_PAGE | MULTIXACT_ZERO_MEMBERS_PAGE => Ok(None),
        MULTIXACT_CREATE => {
            let (id, offset, count) = (data.u32()?, data.u32()?, data.u32()?);
            let member = |_| {
                let xid = xids.transaction(data.u32()?)?.narrow();
                let lock =
                    RowLock::from_number(data.u32()?).ok_or(Problem::Impossible("a lock"))?;
                Ok(Member { xid, lock })
            };
            let members = (0..count).map(member).collect::<Result<_, Problem>>()?;
            Ok(Some(Effect::CreateMultiXact { id, offset, members }))
        }
        MULTIXACT_TRUNCATE => {
            let (database, _previous_oldest, oldest) = (data.u32()?, data.u32()?, data.u32()?);
            Ok(Some(Effect::ForgetMultiXacts { oldest, database }))
        }
        _ => Err(Problem::UnknownKind),
    }
}

/// A stock standby that has seen an id in one of these must not see it given out again.
fn mention_standby_xids(info: u8, data: &mut Reader, xids: &mut Mentions) -> Result<(), Problem> {
    match info {
        STANDBY_LOCKS => {
            for _ in 0..data.u32()? {
                xids.mention(data.u32()?);
                data.skip(8)?; // The database and the relation.
            }
        }
        STANDBY_RUNNING_XACTS => {
            data.skip(12)?; // How many transactions and subtransactions are listed.
            xids.next_is_at_least(data.u32()?)?;
        }
        STANDBY_INVALIDATIONS => {}
        _ => return Err(Problem::UnknownKind),
    }
    Ok(())
}
