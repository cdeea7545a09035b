//! Whether a pageserver has found the bucket to be of another history than the log, or a node has
//! commits that the log lacks. A new commit would then be given up with the log, so none is taken.

use std::time::Duration;

use futures::future::join_all;
use logclient::{Directory, Leader};
use node::testimony::{self, Commits, Testimony};
use node::{ClusterConfig, Member, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// While some pageserver does not say, an earlier finding counts for this long.
const FINDING_AGE_MAX: Duration = Duration::from_secs(60);

pub const COMPLAINT: &str = "writes are refused because the bucket is of another history";

/// Finds a safekeeper or a pageserver that has commits which the leader lacks.
pub struct Dissent {
    safekeepers: Directory,
    found: Option<(String, Instant)>,
}

impl Dissent {
    pub fn new(cluster: &ClusterConfig) -> Dissent {
        Dissent { safekeepers: Directory::of(cluster), found: None }
    }

    pub fn complaint(&mut self, leader: &Leader, findings: &Findings) -> Option<String> {
        let census = self.safekeepers.census();
        let earlier = self.found.take().filter(|(name, at)| {
            let member = logclient::protocol::member_id(name);
            let is_silent =
                census.roster.duty(member).is_some() && !census.reports.contains_key(&member);
            is_silent && at.elapsed() < FINDING_AGE_MAX
        });
        self.found = leader.contradicted_by(&census).map(|it| (it, Instant::now())).or(earlier);
        let knows_better =
            |it: &Testimony| it.consumed.is_some_and(|end| leader.lacks(it.term, end));
        let pageserver = findings.testimonies.iter().find(|(_, it)| knows_better(it));
        let name = self.found.as_ref().map(|it| &it.0).or(pageserver.map(|it| &it.0));
        let has_passed_on = |it: &Commits| it.iter().any(|(term, end)| leader.lacks(*term, *end));
        let gateway = findings.passed_on.iter().find(|(_, it)| has_passed_on(it));
        let (name, remedy) = (name.map(|name| (name, "empty its directory")))
            .or(gateway.map(|(name, _)| (name, "stop and start it")))?;
        Some(format!(
            "writes are refused because {name} has commits that most safekeepers have lost; \
             to give those up, {remedy}"
        ))
    }
}

#[derive(Default)]
pub struct Findings {
    pub is_forked: bool,
    /// Of the pageservers that answer, by name.
    testimonies: Vec<(String, Testimony)>,
    /// Likewise of the gateways.
    passed_on: Vec<(String, Commits)>,
}

pub fn watch(cluster: ClusterConfig) -> watch::Receiver<Findings> {
    let (sender, findings) = watch::channel(Findings::default());
    tokio::spawn(async move {
        let mut found_at = None;
        while !sender.is_closed() {
            let nodes = cluster.nodes().in_service();
            let (pageservers, gateways) =
                (nodes.with_role(Role::Pageserver), nodes.with_role(Role::Gateway));
            let ask = async |it| Testimony::of(&cluster, it, ANSWER_WAIT_MAX).await.ok();
            let ask_gateway = async |it: &Member| {
                let commits = testimony::commits_of(&cluster, it, ANSWER_WAIT_MAX).await.ok()?;
                Some((it.name.clone(), commits))
            };
            let (answers, passed_on) = tokio::join!(
                join_all(pageservers.iter().map(ask)),
                join_all(gateways.iter().map(ask_gateway))
            );
            let passed_on = passed_on.into_iter().flatten().collect();
            if answers.iter().flatten().any(|it| it.has_found_fork) {
                found_at = Some(Instant::now());
            } else if answers.iter().all(Option::is_some) {
                found_at = None;
            }
            let is_forked = found_at.is_some_and(|at| at.elapsed() < FINDING_AGE_MAX);
            let named = pageservers.iter().zip(answers);
            let testimonies =
                named.filter_map(|(it, answer)| Some((it.name.clone(), answer?))).collect();
            sender.send_replace(Findings { is_forked, testimonies, passed_on });
            sleep(POLL_INTERVAL).await;
        }
    });
    findings
}
