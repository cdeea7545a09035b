//! Every node's status at one moment, and how far each is behind the committed log.

use std::fmt;
use std::time::Duration;

use base::{Lsn, Term};
use bytesize::ByteSize;
use futures::future::join_all;
use logclient::Directory;
use logclient::protocol::member_id;
use node::vitals::Timeline;
use node::{ClusterConfig, Member, Role, State, Status};
use serde::Serialize;
use tokio::time::Instant;

use crate::Slot;
use crate::diagnosis::{Problem, diagnose};
use crate::spares::{self, Spare};

/// Scripts rely on these names, in `tidemark status --json`.
#[derive(Clone, Serialize)]
pub struct Survey {
    pub term: Option<Term>,
    pub commit_lsn: Option<Lsn>,
    pub archived_lsn: Option<Lsn>,
    pub archived_lag: Option<Lag>,
    pub columnar_lsn: Option<Lsn>,
    pub columnar_lag: Option<Lag>,
    pub shards: Option<u32>,
    pub splitting_into: Option<u32>,
    /// The leader's replication slots.
    pub slots: Vec<Slot>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Spare>,
    /// The most serious comes first.
    pub problems: Vec<Problem>,
    #[serde(skip)]
    pub nodes: Vec<Sighting>,
    /// The nodes are services, and the remedies say so.
    #[serde(skip)]
    pub is_deployed: bool,
}

#[derive(Clone, Serialize)]
pub struct Sighting {
    pub name: String,
    pub role: Role,
    pub shard: Option<u32>,
    pub address: String,
    #[serde(flatten)]
    pub status: Status,
    pub lag: Option<Lag>,
    /// False for a safekeeper that the roster gives no vote, and a pageserver whose shard is not in service.
    #[serde(skip)]
    pub counts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Lag {
    pub bytes: u64,
    /// Since the first of those bytes was committed, as far back as a running safekeeper remembers.
    pub seconds: f64,
}

impl Survey {
    /// Asks all the nodes at once. One that does not answer in time is down.
    ///
    /// The safekeepers are those of their own roster, which the configuration may be older than.
    pub async fn take(cluster: &ClusterConfig, directory: &Directory, wait: Duration) -> Survey {
        let ask = async |member| {
            (member, node::admin::status_of(cluster, member, wait).await.unwrap_or_default())
        };
        let deadline = Instant::now() + wait;
        let layout = cluster.latest_layout();
        let nodes = cluster.nodes();
        let (mut answers, spares) =
            tokio::join!(join_all(layout.members.iter().map(ask)), nodes.ask_spares(cluster, wait));
        let replicas = spares.iter().filter(|(spare, _)| spares::has_a_shard(spare));
        answers.extend(replicas.map(|(spare, status)| (spare, status.clone())));
        if answers.iter().all(|(_, status)| status.state == State::Down) {
            return Survey::with_voters(answers, cluster.is_deployed(), |_| true);
        }
        answers.iter().filter_map(|it| it.1.in_service.clone()).for_each(|it| cluster.hear_of(it));
        let after_splits = cluster.nodes().in_service();
        let split_off = after_splits.without_spares().iter();
        let split_off = split_off.filter(|it| !layout.members.contains(it));
        for answer in join_all(split_off.map(ask)).await {
            match answers.iter_mut().find(|it| it.0.name == answer.0.name) {
                Some(listed) if listed.1.state == State::Down => *listed = answer,
                Some(_) => {}
                None => answers.push(answer),
            }
        }
        let is_added = |name: &str| layout.members.iter().all(|it| it.name != name);
        let census = directory.census_of(|seat| is_added(&seat.name), deadline).await;
        let seats = census.roster.seats().iter().map(|(seat, _)| seat);
        let added: Vec<_> = seats
            .filter(|seat| is_added(&seat.name))
            .map(|seat| {
                let spare =
                    spares.iter().find(|it| it.0.name == seat.name && it.1.state != State::Down);
                let status = spare.map_or_else(|| census.status_of(seat), |it| it.1.clone());
                (Member::safekeeper(&seat.name, &seat.address, ""), status)
            })
            .collect();
        answers.retain(|(member, status)| {
            let is_removed = member.role == Role::Safekeeper
                && census.roster.has_ever_changed()
                && census.roster.duty(member_id(&member.name)).is_none();
            !is_removed || status.state != State::Down
        });
        answers.extend(added.iter().map(|(member, status)| (member, status.clone())));
        // If no roster is known, every safekeeper is taken for a voter.
        let voters = Vec::from_iter(census.roster.voters());
        let mut survey = Survey::with_voters(answers, cluster.is_deployed(), |name| {
            voters.is_empty() || voters.contains(&member_id(name))
        });
        survey.spares = spares.iter().map(|(it, status)| Spare::of(it, status, &census)).collect();
        survey.problems.extend(survey.spares.iter().filter_map(Spare::problem));
        let statuses = survey.nodes.iter().map(|it| &it.status);
        survey.problems.extend(crate::strays::problems(statuses, &census));
        survey.problems.extend(spares::crowded_zone(cluster, &census));
        survey.problems.extend(crate::access::problems(cluster, &survey.nodes));
        survey.problems.sort_by_key(|problem| problem.severity);
        survey
    }

    #[cfg(test)]
    pub(crate) fn of(answers: Vec<(&Member, Status)>) -> Survey {
        Survey::with_voters(answers, false, |_| true)
    }

    fn with_voters(
        mut answers: Vec<(&Member, Status)>,
        is_deployed: bool,
        votes: impl Fn(&str) -> bool,
    ) -> Survey {
        let timelines: Vec<Timeline> =
            answers.iter_mut().filter_map(|(_, status)| status.timeline.take()).collect();
        answers.iter_mut().for_each(|(_, status)| status.in_service = None);
        let of_first = || answers.iter().filter(|it| it.0.shard == 0).map(|(_, status)| status);
        let shards = of_first().filter_map(|status| status.shards).max();
        let splitting_into = of_first().filter_map(|status| status.splitting_into).max();
        let statuses = || answers.iter().map(|(_, status)| status);
        let commit_lsn = statuses().filter_map(|status| status.commit).max();
        let lag = |position: Option<Lsn>| {
            let (position, commit) = position.zip(commit_lsn)?;
            let ages = timelines.iter().map(|timeline| timeline.time_since_passing(position));
            let seconds = ages.max().unwrap_or_default().as_secs_f64();
            Some(Lag { bytes: commit.bytes_since(position), seconds })
        };
        let sight = |(member, status): &(&Member, Status)| Sighting {
            name: member.name.clone(),
            role: member.role,
            shard: (member.role == Role::Pageserver).then_some(member.shard),
            address: member.address.clone(),
            lag: lag(status.position()).filter(|_| member.role != Role::Primary),
            counts: (member.role != Role::Safekeeper || votes(&member.name))
                && shards.is_none_or(|shards| member.shard < shards),
            // Nodes answer at slightly different times, and all that is committed was written.
            status: Status {
                written: status.written.and(status.written.max(commit_lsn)),
                ..status.clone()
            },
        };
        // The other shards' manifests say nothing of the log.
        let archived_lsn = of_first().filter_map(|status| status.archived).max();
        let columnar_lsn = statuses().filter_map(|status| status.columnar).max();
        let mut survey = Survey {
            term: statuses().filter_map(|status| status.term).max(),
            commit_lsn,
            archived_lsn,
            archived_lag: lag(archived_lsn),
            columnar_lsn,
            columnar_lag: lag(columnar_lsn),
            shards,
            splitting_into: splitting_into.filter(|count| Some(*count) > shards),
            slots: Vec::new(),
            spares: Vec::new(),
            problems: Vec::new(),
            is_deployed,
            nodes: answers.iter().map(sight).collect(),
        };
        let slots = survey.leader().into_iter().flat_map(|leader| leader.status.slots.clone());
        survey.slots =
            slots.map(|status| Slot { lag: lag(status.confirmed_lsn), status }).collect();
        survey.problems = diagnose(&survey);
        survey
    }

    /// A deposed primary may still think that it leads.
    pub fn leader(&self) -> Option<&Sighting> {
        let leading = self.nodes.iter().filter(|node| node.status.state == State::Leading);
        leading.max_by_key(|node| node.status.term)
    }
}

impl fmt::Display for Lag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}, {:.1} s", ByteSize(self.bytes).display().si(), self.seconds))
    }
}
