//! What has become of a layout's spares.

use std::time::Duration;

use futures::future::join_all;
use logclient::Census;
use logclient::protocol::member_id;
use node::spares::NO_SHARD;
use node::{ClusterConfig, Member, Role, Status};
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
    Down,
}

/// Each spare, with the shard that it has taken, and its status if it answers.
pub(crate) async fn ask(cluster: &ClusterConfig, wait: Duration) -> Vec<(Member, Option<Status>)> {
    let ask =
        async |spare: &Member| match node::admin::shard_and_status_of(cluster, spare, wait).await {
            Ok((shard, status)) => (Member { shard, ..spare.clone() }, Some(status)),
            Err(_) => (spare.clone(), None),
        };
    join_all(cluster.spares.members.iter().map(ask)).await
}

pub(crate) fn has_a_shard(spare: &Member) -> bool {
    spare.role == Role::Pageserver && spare.shard != NO_SHARD
}

impl Spare {
    pub(crate) fn of(spare: &Member, status: Option<&Status>, census: &Census) -> Spare {
        let state = match status {
            _ if has_a_shard(spare) || census.roster.duty(member_id(&spare.name)).is_some() => {
                SpareState::Serving
            }
            Some(status) if status.flushed > Some(base::Lsn::ZERO) => SpareState::Spent,
            Some(_) => SpareState::Ready,
            None => SpareState::Down,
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
