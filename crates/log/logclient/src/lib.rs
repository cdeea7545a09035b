//! The safekeepers' log as other nodes use it: [`campaign`] to write it, [`LogReader`] to follow
//! it, and [`committed_position`] to learn how far it has come. All find the safekeepers
//! through the [`Directory`], and a [`Change`] makes them others.

mod change;
mod contact;
mod directory;
mod latest;
pub mod layouts;
mod leader;
mod link;
mod messenger;
mod proposer;
pub mod protocol;
mod reader;
mod replacing;
mod roles;
mod roll_calls;
pub mod share;
pub mod signpost;
mod source;
mod witnesses;

pub use change::Change;
pub use directory::{Census, Directory};
pub use latest::{BoundRounds, CommitRounds, committed_position};
pub use leader::{Leader, Progress, campaign, campaign_with};
pub use link::Link;
pub use messenger::Messenger;
pub use quorum::{Note, Time};
pub use reader::{ArchiveReporter, Chunk, LogReader, Trimmed};
pub use replacing::replace_absent;
pub use roles::RolesLease;
pub use roll_calls::RollCalls;
pub use source::{Archive, LogSource};
pub use witnesses::{Witnesses, rollback_found, waiting_for};
