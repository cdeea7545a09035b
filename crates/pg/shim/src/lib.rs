//! The library that is loaded into stock PostgreSQL (`c/`), and the supervisor's end of it.
//!
//! README.md argues why the gate and the cache are right.

#![allow(unsafe_code)]

mod channel;
mod culprits;
mod imports;
mod launch;
mod layout;
mod lines;
mod replica;
mod request;
mod sums;
mod warmth;

pub use channel::{CacheUse, Channel, Doorbell};
pub use culprits::Culprits;
pub use imports::check_imports;
pub use launch::ShimDirectory;
pub use layout::offload;
pub use layout::{LEFT_OUT_FILE, OPERATOR_APPLICATION, REQUESTS_IN_FLIGHT_MAX, UNLOGGED_XIDS_MAX};
pub use layout::{LOG_SOCKET, SLOTS_FILE};
pub use layout::{door, pooling};
pub use request::PageRequest;
pub use sums::BootFiles;
pub use warmth::{HotPages, Inheritance, PageFile, ReadyMemory};
