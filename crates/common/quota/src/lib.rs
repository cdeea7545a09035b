//! One limit on a process's memory, and work that can be stopped whatever it is doing.
//!
//! The [`Allocator`] charges every allocation to the [`Holder`] whose [`Work`] the thread is doing.
//! Work that takes more than its share is stopped, and so is work that its owner has given up.
//! Stopped work unwinds. The README beside this crate says from where, and why that is safe.

// `scripts/rustc` sets this one.
#![allow(unexpected_cfgs)]
#![cfg_attr(unwinding_allocation, feature(alloc_error_hook))]

mod allocator;
mod holder;
mod process;
mod work;

pub use allocator::{Allocator, allocated_bytes};
pub use holder::Holder;
pub use process::{free_bytes, limit_child, limit_memory, release_stack};
pub use work::{Cached, Stop, Work, checkpoint, foreign, shared, unowned};

/// Whether stopped work also unwinds from where it allocates, and not only at a [`checkpoint`].
pub const UNWINDS_FROM_ALLOCATIONS: bool = cfg!(unwinding_allocation);
