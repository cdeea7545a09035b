//! What has become of a layout's spares.

use logclient::Census;
use logclient::protocol::member_id;
use node::spares::NO_SHARD;
use node::{ClusterConfig, Member, Role, State, Status};
use serde::Serialize;

use crate::diagnosis::{Problem, warning};

const RUNBOOK: &str = "A spare has been used";

#[derive(Clone, Serialize)]
pub struct Spare {
    pub name: String,
    pub state: SpareState,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SpareState {
    Ready,
    /// It is then among the nodes too.
    Serving,
    /// A safekeeper that has been a member.
    Spent,
    /// A safekeeper whose disk has no room for any log.
    Full,
    Down,
}

pub(crate) fn has_a_shard(spare: &Member) -> bool {
    spare.role == Role::Pageserver && spare.shard != NO_SHARD
}

impl Spare {
    pub(crate) fn of(spare: &Member, status: &Status, census: &Census) -> Spare {
        let state = match status.state {
            _ if has_a_shard(spare) || census.roster.duty(member_id(&spare.name)).is_some() => {
                SpareState::Serving
            }
            State::Down => SpareState::Down,
            _ if status.flushed > Some(base::Lsn::ZERO) => SpareState::Spent,
            _ if status.is_full => SpareState::Full,
            _ => SpareState::Ready,
        };
        Spare { name: spare.name.clone(), state }
    }

    pub(crate) fn problem(&self) -> Option<Problem> {
        let (what, remedy) = match self.state {
            SpareState::Ready => return None,
            SpareState::Serving => ("has taken another's place", "Bring the layout up to date."),
            SpareState::Spent => {
                ("has been a member, and is not used again", "Give it a new name.")
            }
            SpareState::Full => ("has a full disk, and is not used", "Make room on it."),
            SpareState::Down => ("is down", "Start its service."),
        };
        Some(warning(format!("The spare {} {what}.", self.name), remedy, RUNBOOK))
    }
}

/// As after a replacement in another zone than the lost safekeeper's.
pub(crate) fn crowded_zone(cluster: &ClusterConfig, census: &Census) -> Option<Problem> {
    let (roster, zones) = (&census.roster, &cluster.spares.zones);
    let zone_of = |voter| zones.get(&roster.seat(voter)?.name);
    let is_vital = |zone: &&String| !roster.has_majority(|voter| zone_of(voter) != Some(zone));
    let zone =
        roster.voters().filter_map(zone_of).find(is_vital).filter(|_| roster.is_settled())?;
    let what = format!("Without zone {zone}, no majority of the safekeepers would be left.");
    Some(warning(what, "Move one: \"tidemark safekeepers replace\".", RUNBOOK))
}
