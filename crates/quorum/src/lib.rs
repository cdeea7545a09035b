//! How safekeepers agree on one log. `README.md` argues why it is right.
//!
//! Everything here is a state machine that is given messages and the time, and gives back what to
//! write and what to send. It does not know what a record is, only where one ends.

mod acceptor;
mod backlog;
mod candidate;
mod group;
mod history;
mod latest;
mod leader;
mod marks;
mod message;
mod pace;
mod rejoin;
mod rules;
#[cfg(test)]
mod simulation;

pub use acceptor::{Acceptor, Effect, Recovered, Saved};
pub use candidate::Candidate;
pub use group::{Group, MemberId, Time};
pub use history::{TermHistory, Tip};
pub use latest::LatestPosition;
pub use leader::{Leader, Limits};
pub use marks::{Incarnation, Mark, Marks};
pub use message::{
    Ack, Address, Append, Fetch, Fetched, Lead, Offer, Poll, Reply, Report, Request, Standing,
};
