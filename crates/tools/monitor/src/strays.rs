//! The nodes that run on a machine which they have been moved or removed from.

use std::collections::BTreeSet;

use logclient::Census;
use logclient::protocol::member_id;
use node::Status;
use node::layout::Stray;

use crate::diagnosis::{Problem, warning};

const RUNBOOK: &str = "An old machine has come back";

/// As the safekeepers among `statuses` tell of them.
pub(crate) fn problems<'a>(
    statuses: impl Iterator<Item = &'a Status> + Clone,
    census: &Census,
) -> Vec<Problem> {
    let problem = |stray: &Stray| {
        let Stray { name, address, moved_to } = stray;
        let host = address.rsplit_once(':').unwrap_or_default().0;
        let remedy = match moved_to.is_none() && census.roster.duty(member_id(name)).is_some() {
            true => {
                "It is still a member: \"tidemark safekeepers replace\" or \"remove\" comes first."
                    .to_owned()
            }
            false => format!("Run \"systemctl disable --now tidemark-{name}\" on {host}."),
        };
        warning(format!("{stray}, and still runs."), &remedy, RUNBOOK)
    };
    let outdated = |host| {
        let what = format!("A process of an earlier release runs on {host}, and is refused.");
        warning(what, "Disable its service, or upgrade it.", RUNBOOK)
    };
    let hosts = BTreeSet::from_iter(statuses.clone().flat_map(|it| &it.outdated_callers));
    let strays = BTreeSet::from_iter(statuses.flat_map(|it| &it.strays));
    strays.into_iter().map(problem).chain(hosts.into_iter().map(outdated)).collect()
}
