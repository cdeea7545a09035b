//! Which of a bucket's objects are lent to branches, and which are garbage. Nothing here does I/O.
//!
//! The README beside this crate argues why neither a parent nor a branch can destroy the other's data.

mod garbage;
mod register;
mod stored;

pub use garbage::{Lent, Standing, may_be_lent, unsecured};
pub use register::{Loan, Place, Refusal, Register};
pub use stored::{Unusable, decode, encode};

/// The names of objects, relative to their owner's prefix.
pub type Names = std::collections::BTreeSet<String>;
