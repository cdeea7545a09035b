//! A data directory as a value, for someone else to write to disk. Paths are relative to it.

use bytes::Bytes;

use crate::relation::{BlockNumber, Oid, RelFork};

pub const AUTO_CONF_PATH: &str = "postgresql.auto.conf";

#[derive(Clone, Debug, Default)]
pub struct DataDirectory {
    /// Each after its parent.
    pub directories: Vec<String>,
    pub files: Vec<File>,
    pub placeholders: Vec<Placeholder>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    pub path: String,
    pub contents: Bytes,
}

impl File {
    pub(crate) fn new(path: impl Into<String>, contents: impl Into<Bytes>) -> File {
        File { path: path.into(), contents: contents.into() }
    }
}

/// A relation's file, whose pages are to be fetched when they are read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placeholder {
    pub path: String,
    /// In bytes.
    pub length: u64,
    /// Whose pages it holds: for the main fork of an unlogged relation, the init fork's.
    pub source: RelFork,
    pub first_block: BlockNumber,
}

/// Database 0 stands for the catalogs that all databases share.
pub(crate) fn database_path(database: Oid) -> String {
    if database == 0 { "global".to_owned() } else { format!("base/{database}") }
}

pub(crate) fn relation_map_path(database: Oid) -> String {
    format!("{}/pg_filenode.map", database_path(database))
}
