//! What the loss of each of a layout's zones would cost.

use std::collections::{BTreeMap, BTreeSet};

use node::{Member, Role};

#[derive(Debug, Default, PartialEq)]
pub struct Weaknesses {
    /// Each is a zone whose loss stops the cluster.
    pub fatal: Vec<String>,
    pub lesser: Vec<String>,
}

/// `zones` has each node's, by its name.
pub fn weaknesses(members: &[Member], zones: &BTreeMap<String, String>) -> Weaknesses {
    let mut found = Weaknesses::default();
    for zone in BTreeSet::from_iter(zones.values()) {
        let count = |role, shard| {
            let team = members.iter().filter(|it| it.role == role && it.shard == shard);
            (team.clone().count(), team.filter(|it| zones.get(&it.name) != Some(zone)).count())
        };
        let has_all = |role, shard| matches!(count(role, shard), (1.., 0));
        let (safekeepers, left) = count(Role::Safekeeper, 0);
        let mut vital = Vec::from_iter(
            (left <= safekeepers / 2)
                .then(|| format!("{} of the {safekeepers} safekeepers", safekeepers - left)),
        );
        let roles = [Role::Primary, Role::Gateway].into_iter();
        vital.extend(roles.filter(|role| has_all(*role, 0)).map(|role| format!("every {role}")));
        let shards = BTreeSet::from_iter(members.iter().map(|it| it.shard)).into_iter();
        let shards = shards.filter(|shard| has_all(Role::Pageserver, *shard));
        vital.extend(shards.map(|shard| format!("every pageserver of shard {shard}")));

        let mut lesser = |what| found.lesser.push(format!("without zone {zone}, {what}"));
        if count(Role::Primary, 0).1 == 1 {
            lesser("one primary is left, whose restart may then take 30 s; put one in each zone");
        }
        if has_all(Role::Query, 0) {
            lesser("analysts have no query node");
        }
        if has_all(Role::ReadReplica, 0) {
            lesser("there is no read replica");
        }
        if has_all(Role::Store, 0) {
            lesser("the bucket is gone; give the option --store");
        }
        if !vital.is_empty() {
            let vital = vital.join(", and ");
            found
                .fatal
                .push(format!("losing zone {zone} would stop the cluster, since it has {vital}"));
        }
    }
    found
}
