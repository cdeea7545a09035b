//! PostgreSQL's resource managers, and the operations that each can log.

use strum::{Display, EnumIter, FromRepr};

use crate::Version;

/// The part of PostgreSQL that wrote a record. It displays as `pg_waldump` names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, EnumIter, FromRepr)]
#[repr(u8)]
pub enum Rmgr {
    #[strum(to_string = "XLOG")]
    Xlog,
    Transaction,
    Storage,
    #[strum(to_string = "CLOG")]
    Clog,
    Database,
    Tablespace,
    MultiXact,
    RelMap,
    Standby,
    Heap2,
    Heap,
    Btree,
    Hash,
    Gin,
    Gist,
    Sequence,
    #[strum(to_string = "SPGist")]
    SpGist,
    #[strum(to_string = "BRIN")]
    Brin,
    CommitTs,
    ReplicationOrigin,
    Generic,
    LogicalMessage,
}

impl Rmgr {
    /// The resource manager with this number, unless it is an extension's.
    pub fn from_id(id: u8) -> Option<Self> {
        Self::from_repr(id)
    }

    /// The operation in a record's info bits, without the flag that some keep in the top bit.
    pub fn operation(self, info: u8) -> u8 {
        match self {
            Self::Transaction | Self::Heap | Self::Heap2 | Self::Brin => info & 0x70,
            _ => info & 0xF0,
        }
    }

    /// The operation's name, or `None` if that version has no such operation.
    pub fn operation_name(self, version: Version, info: u8) -> Option<&'static str> {
        let name = self.names(version).get(usize::from(self.operation(info) >> 4))?;
        Some(*name).filter(|name| !name.is_empty())
    }

    /// The names of all its operations.
    pub fn operation_names(self, version: Version) -> impl Iterator<Item = &'static str> {
        self.names(version).iter().copied().filter(|name| !name.is_empty())
    }

    /// Indexed by operation. Retired numbers have an empty name.
    #[rustfmt::skip]
    fn names(self, version: Version) -> &'static [&'static str] {
        match self {
            Self::Xlog => &[
                "CHECKPOINT_SHUTDOWN", "CHECKPOINT_ONLINE", "NOOP", "NEXTOID", "SWITCH",
                "BACKUP_END", "PARAMETER_CHANGE", "RESTORE_POINT", "FPW_CHANGE", "END_OF_RECOVERY",
                "FPI_FOR_HINT", "FPI", "", "OVERWRITE_CONTRECORD", "CHECKPOINT_REDO",
            ][..14 + usize::from(version.formats().has_checkpoint_redo)],
            Self::Transaction => &[
                "COMMIT", "PREPARE", "ABORT", "COMMIT_PREPARED", "ABORT_PREPARED", "ASSIGNMENT",
                "INVALIDATION",
            ],
            Self::Storage => &["", "CREATE", "TRUNCATE"],
            Self::Clog | Self::CommitTs => &["ZEROPAGE", "TRUNCATE"],
            Self::Database => &["CREATE_FILE_COPY", "CREATE_WAL_LOG", "DROP"],
            Self::Tablespace => &["CREATE", "DROP"],
            Self::MultiXact => &["ZERO_OFF_PAGE", "ZERO_MEM_PAGE", "CREATE_ID", "TRUNCATE_ID"],
            Self::RelMap => &["UPDATE"],
            Self::Standby => &["LOCK", "RUNNING_XACTS", "INVALIDATIONS"],
            Self::Heap2 if version.formats().has_one_prune_record => &[
                "REWRITE", "PRUNE_ON_ACCESS", "PRUNE_VACUUM_SCAN", "PRUNE_VACUUM_CLEANUP",
                "VISIBLE", "MULTI_INSERT", "LOCK_UPDATED", "NEW_CID",
            ],
            Self::Heap2 => &[
                "REWRITE", "PRUNE", "VACUUM", "FREEZE_PAGE", "VISIBLE", "MULTI_INSERT",
                "LOCK_UPDATED", "NEW_CID",
            ],
            Self::Heap => &[
                "INSERT", "DELETE", "UPDATE", "TRUNCATE", "HOT_UPDATE", "HEAP_CONFIRM", "LOCK",
                "INPLACE",
            ],
            Self::Btree => &[
                "INSERT_LEAF", "INSERT_UPPER", "INSERT_META", "SPLIT_L", "SPLIT_R", "INSERT_POST",
                "DEDUP", "DELETE", "UNLINK_PAGE", "UNLINK_PAGE_META", "NEWROOT",
                "MARK_PAGE_HALFDEAD", "VACUUM", "REUSE_PAGE", "META_CLEANUP",
            ],
            Self::Hash => &[
                "INIT_META_PAGE", "INIT_BITMAP_PAGE", "INSERT", "ADD_OVFL_PAGE",
                "SPLIT_ALLOCATE_PAGE", "SPLIT_PAGE", "SPLIT_COMPLETE", "MOVE_PAGE_CONTENTS",
                "SQUEEZE_PAGE", "DELETE", "SPLIT_CLEANUP", "UPDATE_META_PAGE", "VACUUM_ONE_PAGE",
            ],
            Self::Gin => &[
                "", "CREATE_PTREE", "INSERT", "SPLIT", "VACUUM_PAGE", "DELETE_PAGE",
                "UPDATE_META_PAGE", "INSERT_LISTPAGE", "DELETE_LISTPAGE", "VACUUM_DATA_LEAF_PAGE",
            ],
            Self::Gist => &[
                "PAGE_UPDATE", "DELETE", "PAGE_REUSE", "PAGE_SPLIT", "", "", "PAGE_DELETE",
                "ASSIGN_LSN",
            ],
            Self::Sequence => &["LOG"],
            Self::SpGist => &[
                "", "ADD_LEAF", "MOVE_LEAFS", "ADD_NODE", "SPLIT_TUPLE", "PICKSPLIT", "VACUUM_LEAF",
                "VACUUM_ROOT", "VACUUM_REDIRECT",
            ],
            Self::Brin => &[
                "CREATE_INDEX", "INSERT", "UPDATE", "SAMEPAGE_UPDATE", "REVMAP_EXTEND",
                "DESUMMARIZE",
            ],
            Self::ReplicationOrigin => &["SET", "DROP"],
            Self::Generic => &["Generic"],
            Self::LogicalMessage => &["MESSAGE"],
        }
    }
}
