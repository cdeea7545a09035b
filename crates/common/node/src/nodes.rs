//! The nodes as they run: the one answer to "whom do I ask?", for every role and command.
//!
//! A file's own list lacks the spares, the pageservers of later splits, and whatever a later [layout](crate::layout) has changed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;

use crate::admin::{shard_and_status_of, status_of};
use crate::layout::Layout;
use crate::spares::{NO_SHARD, Spares};
use crate::{ClusterConfig, Member, Role, Shards, Status};

pub struct Nodes {
    members: Vec<Member>,
    spares: Spares,
    /// How many shards the file counts, and how many are known to be in service.
    shards_in_file: u32,
    shards: u32,
}

impl ClusterConfig {
    /// With the pageservers that wait for a split. Ask again rather than keep it, since it changes.
    pub fn nodes(&self) -> Nodes {
        let Layout { members, spares, .. } = self.latest_layout();
        let mut nodes =
            Nodes { members, spares, shards_in_file: self.shards, shards: self.shard_count() };
        self.heard_beyond(self.shards).iter().for_each(|split| nodes.add(split));
        nodes
    }

    /// Begins `work` again whenever a split or a later layout changes the nodes.
    pub async fn with_nodes<F: Future>(&self, work: impl Fn() -> F) -> F::Output {
        loop {
            let later = self.until_layout_after(self.latest_layout_number());
            tokio::select! {
                done = self.with_shard_count(|_| work()) => return done,
                _ = later => {}
            }
        }
    }
}

impl Nodes {
    /// Without the pageservers that wait for a split.
    pub fn in_service(mut self) -> Nodes {
        self.members.retain(|it| it.shard < self.shards);
        self
    }

    /// As they are once that split has taken effect.
    pub fn after(mut self, split: &Shards) -> Nodes {
        self.add(split);
        Nodes { shards: split.count, ..self }.in_service()
    }

    fn add(&mut self, split: &Shards) {
        self.members.extend(split.news_to(&self.members, self.shards_in_file));
    }

    /// Every node that may be at work, the spares last.
    ///
    /// A spare pageserver is there as a replica of each shard. It refuses those who take it for one of
    /// a shard that it has not taken, so to them it is a replica that is down.
    pub fn all(&self) -> Vec<Member> {
        let pageservers = self.members.iter().filter(|it| it.role == Role::Pageserver);
        let shards = BTreeSet::from_iter(pageservers.map(|it| it.shard));
        let mut all = self.members.clone();
        for spare in &self.spares.members {
            match spare.shard {
                NO_SHARD => {
                    all.extend(shards.iter().map(|&shard| Member { shard, ..spare.clone() }))
                }
                _ => all.push(spare.clone()),
            }
        }
        all
    }

    pub fn with_role(&self, role: Role) -> Vec<Member> {
        self.all().into_iter().filter(|it| it.role == role).collect()
    }

    pub fn replicas(&self, shard: u32) -> Vec<Member> {
        self.with_role(Role::Pageserver).into_iter().filter(|it| it.shard == shard).collect()
    }

    /// Those that are meant to be at work, and so are missed when they are silent.
    pub fn without_spares(&self) -> &[Member] {
        &self.members
    }

    /// How many replicas the shard is meant to have.
    pub fn replicas_wanted(&self, shard: u32) -> usize {
        self.members.iter().filter(|it| (it.role, it.shard) == (Role::Pageserver, shard)).count()
    }

    pub fn spares(&self) -> &Spares {
        &self.spares
    }

    /// Each node once, with its status if it answers. A spare pageserver has the shard that it says.
    pub async fn ask(&self, cluster: &ClusterConfig, wait: Duration) -> Vec<(Member, Status)> {
        let ask = async |it: &Member| {
            (it.clone(), status_of(cluster, it, wait).await.unwrap_or_default())
        };
        let (mut answers, spares) =
            tokio::join!(join_all(self.members.iter().map(ask)), self.ask_spares(cluster, wait));
        answers.extend(spares);
        answers
    }

    pub async fn ask_spares(
        &self,
        cluster: &ClusterConfig,
        wait: Duration,
    ) -> Vec<(Member, Status)> {
        let ask = async |spare: &Member| match shard_and_status_of(cluster, spare, wait).await {
            Ok((shard, status)) => (Member { shard, ..spare.clone() }, status),
            Err(_) => (spare.clone(), Status::default()),
        };
        join_all(self.spares.members.iter().map(ask)).await
    }
}
