//! PostgreSQL's bytes. This crate does no I/O, and is the only Rust that knows PostgreSQL's version.

pub mod boot;
pub mod catalog;
pub mod control;
pub mod directory;
pub mod genesis;
pub mod heap;
pub mod page;
pub mod record;
pub mod redo;
pub mod relation;
mod sealed;
pub mod state;
pub mod stripe;
pub mod toast;
mod version;
pub mod view;
pub mod wal;

pub use sealed::DecodeError;
pub use version::{Formats, UnknownVersion, Version};

/// The size of a relation's page.
pub const PAGE_BYTES: usize = 8192;
