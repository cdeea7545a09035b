//! How safekeepers agree on one log. `README.md` argues why it is right.
//!
//! Everything here is a state machine that is given messages and the time, and gives back what to
//! write and what to send. It does not know what a record is, only where one ends.

mod absence;
mod acceptor;
mod backlog;
mod candidate;
mod doubt;
mod effect;
mod history;
mod latest;
mod leader;
mod marks;
mod message;
mod pace;
mod rejoin;
mod roll_call;
mod roster;
mod rules;
#[cfg(test)]
mod simulation;
mod timing;

pub use absence::Absences;
pub use acceptor::Acceptor;
pub use candidate::{Candidate, Inquiry, Obstacle};
pub use doubt::{Attendance, Imprint, Recall};
pub use effect::{Effect, Recovered, Saved};
pub use history::{TermHistory, Tip};
pub use latest::LatestPosition;
pub use leader::{Leader, Limits};
pub use marks::{Gossip, Incarnation, Mark, Marks};
pub use message::{
    Ack, Address, Append, Fetch, Fetched, Lead, Note, Offer, Poll, Reply, Report, Request, Standing,
};
pub use roll_call::{Allegiance, RollCalls};
pub use roster::{Duty, Edition, MemberId, Roster, Seat, Wish};
pub use timing::{Time, Timing};
