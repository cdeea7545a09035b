//! Nodes that run beside the cluster, and take the place of one that stays away.
//!
//! They are not among its members, so only the code that asks for them sees them. See journal/371.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, Member, Role};

/// That of a spare pageserver until it takes one.
pub const NO_SHARD: u32 = u32::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Spares {
    #[serde(with = "humantime_serde")]
    pub replace_after: Duration,
    /// A spare's own file has it among the cluster's members too.
    pub members: Vec<Member>,
    /// The zone of each node, by its name, if the layout has zones.
    pub zones: BTreeMap<String, String>,
}

impl Default for Spares {
    fn default() -> Spares {
        let (members, zones) = Default::default();
        Spares { replace_after: Duration::from_secs(300), members, zones }
    }
}

impl Spares {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn share_a_zone(&self, one: &str, other: &str) -> bool {
        self.zones.get(one).is_some_and(|zone| self.zones.get(other) == Some(zone))
    }
}

impl ClusterConfig {
    /// Each spare pageserver as a replica of each shard. It refuses those who take it for one of
    /// a shard that it has not taken, so to them it is a replica that is down.
    pub fn possible_replicas(&self) -> Vec<Member> {
        let shards = BTreeSet::from_iter(self.with_role(Role::Pageserver).map(|it| it.shard));
        let spares = self.spares.with_role(Role::Pageserver);
        let others = spares.filter(|spare| self.member(&spare.name).is_err());
        others
            .flat_map(|spare| shards.iter().map(|&shard| Member { shard, ..spare.clone() }))
            .collect()
    }

    /// The members come first.
    pub fn pageservers_and_spares(&self) -> Vec<Member> {
        self.with_role(Role::Pageserver).cloned().chain(self.possible_replicas()).collect()
    }
}
