//! Nodes that run beside the cluster, and take the place of one that stays away.
//!
//! They are among its [nodes](crate::Nodes), but not among a file's members. See journal/371.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Member, Role};

/// That of a spare pageserver until it takes one.
pub const NO_SHARD: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

    /// Whatever shard it has taken.
    pub fn has(&self, node: &Member) -> bool {
        self.members.iter().any(|it| it.name == node.name && it.address == node.address)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn share_a_zone(&self, one: &str, other: &str) -> bool {
        self.zones.get(one).is_some_and(|zone| self.zones.get(other) == Some(zone))
    }
}
