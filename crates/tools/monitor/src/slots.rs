//! Replication slots, as an operator sees them.

use std::fmt;

use bytesize::ByteSize;
use node::slots::{SlotState, SlotStatus};
use serde::Serialize;

use crate::diagnosis::warning;
use crate::{Lag, Problem};

const RUNBOOK: &str = "A replication slot is behind";

#[derive(Clone, Serialize)]
pub struct Slot {
    #[serde(flatten)]
    pub status: SlotStatus,
    pub lag: Option<Lag>,
}

impl Slot {
    pub(crate) fn problem(&self) -> Option<Problem> {
        let SlotStatus { name, state, held_bytes, is_at_risk, .. } = &self.status;
        if *state == SlotState::Invalid {
            let what = format!("The replication slot {name} is invalid.");
            return Some(warning(
                what,
                "Drop it, and let its consumer copy the tables anew.",
                RUNBOOK,
            ));
        }
        let what = format!(
            "The replication slot {name} holds back {} of WAL, and has {} left before it is invalidated.",
            ByteSize(*held_bytes).display().si(),
            self.time_left()
        );
        is_at_risk.then(|| warning(what, "Start its consumer, or drop it.", RUNBOOK))
    }

    fn time_left(&self) -> String {
        match self.status.seconds_left {
            Some(seconds @ ..120) => format!("{seconds} s"),
            Some(seconds @ ..7200) => format!("{} minutes", seconds / 60),
            Some(seconds @ ..172_800) => format!("{} hours", seconds / 3600),
            Some(seconds @ ..31_536_000) => format!("{} days", seconds / 86_400),
            _ => "over a year".to_owned(),
        }
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = &self.status.name;
        let state = match self.status.state {
            SlotState::Invalid => return write!(f, "{name}, invalid"),
            SlotState::Active => "active",
            SlotState::Idle => "idle",
        };
        write!(f, "{name}, {state}")?;
        self.lag.map_or(Ok(()), |lag| write!(f, ", behind by {lag}"))?;
        write!(f, "; {} left if it is not read", self.time_left())
    }
}
