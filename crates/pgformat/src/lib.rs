//! PostgreSQL's bytes. This crate does no I/O, and is the only Rust that knows PostgreSQL's version.

pub mod page;
pub mod record;
pub mod redo;
pub mod relation;
pub mod wal;

pub const MAJOR_VERSION: u32 = 15;

/// The size of a relation's page.
pub const PAGE_BYTES: usize = 8192;
