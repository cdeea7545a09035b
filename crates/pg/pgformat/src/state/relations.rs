//! What a record does to whole relation files, as opposed to their pages.

use serde::{Deserialize, Serialize};

use super::records::{self, DatabaseRecord, Problem, StateError, StorageRecord, XactRecord};
use crate::record::{Reader, Record, Rmgr};
use crate::redo::visibility_map_blocks;
use crate::relation::{BlockNumber, Fork, Oid, RelFile, RelFork};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelationEvent {
    /// The fork exists from here on. If it did already, it keeps its pages.
    Create(RelFork),
    /// The fork has at most this many blocks. It may be shorter already, or not exist.
    Truncate {
        fork: RelFork,
        blocks: BlockNumber,
    },
    /// All of its forks go. It may have none that the log has mentioned.
    Drop(RelFile),
    DropDatabase(Oid),
    /// `to` gets a copy of every fork of `from`, as it is at this record, and nothing else.
    CopyDatabase {
        from: Oid,
        to: Oid,
    },
}

/// The events of a record of whatever kind. None concerns a free space map.
pub fn relation_events(record: &Record) -> Result<Vec<RelationEvent>, StateError> {
    events(record).map_err(|problem| problem.in_record(record))
}

fn events(record: &Record) -> Result<Vec<RelationEvent>, Problem> {
    Ok(match record.rmgr {
        Rmgr::Transaction => match records::xact(record)? {
            XactRecord::End { dropped_files, .. } => dropped_files
                .iter()
                .map(|file| records::relation_file(&mut Reader::new(file)).map(RelationEvent::Drop))
                .collect::<Result<_, _>>()?,
            _ => Vec::new(),
        },
        Rmgr::Storage => match records::storage(record)? {
            StorageRecord::Create(RelFork { fork: Fork::FreeSpace, .. }) => Vec::new(),
            StorageRecord::Create(fork) => vec![RelationEvent::Create(fork)],
            StorageRecord::Truncate { file, main_blocks, main, visibility } => {
                let cut = |fork, blocks| RelationEvent::Truncate { fork: file.fork(fork), blocks };
                let map =
                    visibility.then(|| cut(Fork::Visibility, visibility_map_blocks(main_blocks)));
                main.then(|| cut(Fork::Main, main_blocks)).into_iter().chain(map).collect()
            }
        },
        Rmgr::Database => match records::database(record)? {
            DatabaseRecord::Create { copy_of: None, .. } => Vec::new(),
            DatabaseRecord::Create { database: to, copy_of: Some(from) } => {
                vec![RelationEvent::CopyDatabase { from, to }]
            }
            DatabaseRecord::Drop(database) => vec![RelationEvent::DropDatabase(database)],
        },
        _ => Vec::new(),
    })
}
