//! The names of relation files and their pages.
//!
//! User tablespaces are refused, so a database and a file number say where a relation is.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Oid = u32;
pub type BlockNumber = u32;

pub const DEFAULT_TABLESPACE: Oid = 1663;
pub const GLOBAL_TABLESPACE: Oid = 1664;

/// PostgreSQL cuts a relation into files of 1 GB.
pub const BLOCKS_PER_FILE: BlockNumber = 131_072;

/// A relation's storage. Rewriting a table gives it a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelFile {
    /// 0 for the catalogs that all databases share.
    pub database: Oid,
    pub number: Oid,
}

impl RelFile {
    pub fn fork(self, fork: Fork) -> RelFork {
        RelFork { file: self, fork }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fork {
    Main = 0,
    FreeSpace = 1,
    Visibility = 2,
    /// What an unlogged relation is reset to after a crash.
    Init = 3,
}

impl Fork {
    pub const ALL: [Fork; 4] = [Fork::Main, Fork::FreeSpace, Fork::Visibility, Fork::Init];

    pub fn from_number(number: u8) -> Option<Fork> {
        Fork::ALL.get(usize::from(number)).copied()
    }

    pub fn file_suffix(self) -> &'static str {
        ["", "_fsm", "_vm", "_init"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelFork {
    pub file: RelFile,
    pub fork: Fork,
}

impl RelFork {
    pub fn page(self, block: BlockNumber) -> PageId {
        PageId { relation: self, block }
    }

    /// The path, within the data directory, of the fork's file number `segment`.
    pub fn path(self, segment: u32) -> String {
        if segment == 0 { self.to_string() } else { format!("{self}.{segment}") }
    }
}

impl fmt::Display for RelFork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RelFile { database, number } = self.file;
        let suffix = self.fork.file_suffix();
        match database {
            0 => write!(f, "global/{number}{suffix}"),
            _ => write!(f, "base/{database}/{number}{suffix}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub relation: RelFork,
    pub block: BlockNumber,
}

impl fmt::Display for PageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block {} of {}", self.block, self.relation)
    }
}
