//! The cluster's *readers*, its query nodes and read replicas, which may come and go while the other nodes run.
//!
//! A node reads them from its configuration file again and again, as it does its [access](crate::access).

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;

use crate::admin::status_of;
use crate::{ClusterConfig, Member, NodeConfig, Role, Status};

const CALL_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Each role's port at a gateway, counted from its own. They are among a local cluster's hundred, and no role's in a deployment.
const READERS: [(Role, u16); 2] = [(Role::Query, 94), (Role::ReadReplica, 96)];

static FOLLOWED: Mutex<Option<Followed>> = Mutex::new(None);

struct Followed {
    file: PathBuf,
    /// As it was last read.
    text: String,
    members: Vec<Member>,
}

/// The readers of one role, and by their places among those, how they answered.
#[derive(Clone, Default)]
pub struct Roll {
    pub members: Vec<Member>,
    pub answering: Vec<usize>,
    /// They serve, and have no problem.
    pub fit: Vec<usize>,
}

/// Names the file that this process's `cluster` was read from.
pub fn follow(file: PathBuf, cluster: &ClusterConfig) {
    let followed = Followed { file, text: String::new(), members: listed_in(cluster) };
    *FOLLOWED.lock().expect("a panic ends the process") = Some(followed);
}

pub fn with_role(cluster: &ClusterConfig, role: Role) -> Vec<Member> {
    readers(cluster).into_iter().filter(|it| it.role == role).collect()
}

/// As the file has them at this moment. One that is missing, damaged or another cluster's changes nothing.
pub fn readers(cluster: &ClusterConfig) -> Vec<Member> {
    let mut followed = FOLLOWED.lock().expect("a panic ends the process");
    let Some(Followed { file, text, members }) = &mut *followed else { return listed_in(cluster) };
    if let Some(changed) = std::fs::read_to_string(file).ok().filter(|now| now != text) {
        *text = changed;
        if let Ok(NodeConfig { cluster: now, .. }) = NodeConfig::parse(text)
            && now.identity() == cluster.identity()
        {
            *members = listed_in(&now);
        }
    }
    members.clone()
}

/// Calls the roll again and again.
pub async fn watch(cluster: &ClusterConfig, role: Role, mut tell: impl FnMut(Roll)) -> Infallible {
    loop {
        let members = with_role(cluster, role);
        let all = join_all(members.iter().map(|it| status_of(cluster, it, ANSWER_WAIT_MAX))).await;
        let those = |test: fn(&Status) -> bool| {
            (0..all.len()).filter(|place| all[*place].as_ref().is_ok_and(test)).collect()
        };
        let fit = those(|status| status.is_serving() && status.problem.is_none());
        tell(Roll { answering: those(|_| true), fit, members });
        tokio::time::sleep(CALL_INTERVAL).await;
    }
}

impl ClusterConfig {
    pub fn analysts_address(&self, gateway: &Member) -> Option<String> {
        self.readers_address(gateway, Role::Query)
    }

    /// Where a gateway passes clients on to the nodes of that role. Only a machine's first does, unless a node has that port.
    pub fn readers_address(&self, gateway: &Member, role: Role) -> Option<String> {
        let (_, offset) = READERS.into_iter().find(|it| it.0 == role)?;
        let (host, port) = gateway.address.rsplit_once(':')?;
        let address = format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(offset)?);
        let is_here = |it: &&Member| it.address.starts_with(&format!("{host}:"));
        let is_first = self.with_role(Role::Gateway).find(is_here)?.name == gateway.name;
        (is_first && self.members.iter().all(|it| it.address != address)).then_some(address)
    }
}

/// With `query-10` after `query-9`, so that a new node is the last.
fn listed_in(cluster: &ClusterConfig) -> Vec<Member> {
    let readers = READERS.iter().flat_map(|(role, _)| cluster.with_role(*role));
    let mut members = Vec::from_iter(readers.cloned());
    members.sort_by_key(|member| (member.name.len(), member.name.clone()));
    members
}
