//! The whole cluster as an operator sees it, put together from what each node says of itself.
//!
//! `tidemark status` prints one [`Survey`], and the [`dashboard`] takes one every second. Nothing
//! here takes part in a decision: a wrong survey misleads a person, and no node.

mod access;
mod causes;
pub mod dashboard;
mod diagnosis;
mod slots;
mod spares;
mod strays;
mod survey;

pub use diagnosis::{Problem, Severity};
pub use slots::Slot;
pub use spares::{Spare, SpareState};
pub use survey::{Lag, Sighting, Survey};
