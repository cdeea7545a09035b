//! Asks, for a candidate, how far the log was committed, in case the safekeepers that had it were
//! rolled back. Query nodes and gateways answer for themselves, and pageservers also for the bucket,
//! which they read only if most safekeepers have restarted. So a failover makes no request to the store.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Lsn, Term};
use futures::future::join_all;
use node::{ClusterConfig, Member};
use parking_lot::Mutex;
use quorum::{Heard, Obstacle};
use tokio::time::{Instant, sleep, timeout};

use crate::proposer::Role;
use crate::protocol::now;

/// How long a node that does not answer can hold up an election, and how often each is asked.
const INTERVAL: Duration = Duration::from_millis(400);

/// How often they are asked while the election waits for them.
const EAGER_INTERVAL: Duration = Duration::from_millis(50);

/// One that is slow is still heard, and one that has gone does not count for ever.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(4);
const ANSWER_AGE_MAX: Duration = Duration::from_secs(5);

/// Nodes that start together do not answer at the same moment, and that is worth no complaint.
const QUIET_FOR: Duration = Duration::from_secs(2);

/// The pageservers, query nodes and gateways that answer are asked in either case.
pub enum Witnesses {
    /// No ballot is opened until shard 0 has answered, without which nothing could boot, and after a
    /// restart of most safekeepers until all have. The function is told why the election waits, and when it no longer does.
    Awaited(Box<dyn Fn(Option<String>) + Send + Sync>),
    /// The caller has read the bucket, and knows the log to have come this far.
    Asked(Lsn),
}

/// What an operator is told when the safekeepers lack the log up to `seen`.
pub fn rollback_found(seen: Lsn) -> String {
    format!(
        "the bucket or a node has the log up to {seen}, which the safekeepers that answer \
         lack, so a disk has been rolled back; start the other safekeepers, and if there are none, \
         run \"tidemark restore\""
    )
}

/// One candidate's asking.
pub(crate) struct Hearing<'a> {
    cluster: &'a ClusterConfig,
    witnesses: &'a Witnesses,
    /// When a pageserver of each shard last told its position.
    shards: Mutex<BTreeMap<u32, Instant>>,
    /// When one last told the bucket's, having looked again.
    archive: Mutex<Option<Instant>>,
    /// When each last told the bucket's as it saw it earlier, because the store does not answer.
    earlier_looks: Mutex<BTreeMap<&'a str, Instant>>,
    announced: Mutex<Option<String>>,
}

impl<'a> Hearing<'a> {
    pub fn new(cluster: &'a ClusterConfig, witnesses: &'a Witnesses) -> Hearing<'a> {
        let (shards, archive, earlier_looks, announced) = Default::default();
        Hearing { cluster, witnesses, shards, archive, earlier_looks, announced }
    }

    /// Must come before the candidate is connected.
    pub async fn open(&self, role: &Mutex<Role>) {
        let asking = join_all(self.readers().map(|reader| self.ask(reader, role)));
        timeout(INTERVAL, asking).await.ok();
        self.update(role);
    }

    /// Never completes.
    pub async fn go_on(&self, role: &Mutex<Role>) {
        let keep_asking = |reader| async move {
            let mut next = Instant::now();
            loop {
                let is_awaited =
                    matches!(self.update(role), Some(Obstacle::NoReader | Obstacle::NoArchive));
                if is_awaited || Instant::now() >= next {
                    next = Instant::now() + INTERVAL;
                    self.ask(reader, role).await;
                }
                sleep(EAGER_INTERVAL).await;
            }
        };
        let keep_announcing = async {
            let mut unhindered_at = Instant::now();
            loop {
                sleep(INTERVAL).await;
                let obstacle = self.update(role);
                if obstacle.is_none() {
                    unhindered_at = Instant::now();
                }
                self.announce(obstacle.filter(|_| unhindered_at.elapsed() > QUIET_FOR));
            }
        };
        tokio::join!(join_all(self.readers().map(keep_asking)), keep_announcing);
    }

    pub fn announce(&self, obstacle: Option<Obstacle>) {
        let problem = obstacle.map(|obstacle| match obstacle {
            Obstacle::NoArchive if self.silent_shard().is_none() => "most safekeepers have restarted, so no primary is elected until \
                a pageserver has read in the bucket that their disks are not old ones; mend the store"
                .to_owned(),
            Obstacle::NoReader | Obstacle::NoArchive => format!(
                "no primary is elected until a pageserver of shard {} answers; start one",
                self.silent_shard().unwrap_or_default()
            ),
            Obstacle::MissingLog(seen) => rollback_found(seen),
        });
        if std::mem::replace(&mut *self.announced.lock(), problem.clone()) == problem {
            return;
        }
        problem.iter().for_each(|problem| tracing::warn!("{problem}"));
        if let Witnesses::Awaited(tell) = self.witnesses {
            tell(problem);
        }
    }

    fn readers(&self) -> impl Iterator<Item = &'a Member> {
        self.cluster.members.iter().filter(|member| member.role.is_witness())
    }

    fn silent_shard(&self) -> Option<u32> {
        let told = self.shards.lock();
        (0..self.cluster.shards).find(|shard| !is_fresh(told.get(shard).copied()))
    }

    /// An earlier look may be from before its pageserver was cut off. But only pageservers add to the
    /// bucket, so between all of them they know: each has looked since its start, and has read what it wrote since.
    fn has_heard_bucket(&self) -> bool {
        let looks = self.earlier_looks.lock();
        let mut pageservers = self.cluster.with_role(node::Role::Pageserver);
        is_fresh(*self.archive.lock())
            || pageservers.all(|it| is_fresh(looks.get(it.name.as_str()).copied()))
    }

    async fn ask(&self, reader: &'a Member, role: &Mutex<Role>) {
        let is_pageserver = reader.role == node::Role::Pageserver;
        let looks = is_pageserver
            && self.update(role) == Some(Obstacle::NoArchive)
            && self.silent_shard().is_none();
        let has_looked = looks
            && node::admin::ask_to_look_at_bucket(self.cluster, reader, ANSWER_WAIT_MAX).await;
        let answer = node::admin::status_of(self.cluster, reader, ANSWER_WAIT_MAX).await;
        let Ok(status) = answer else { return };
        if let (Some(seen), Role::Candidate(candidate)) = (status.seen(), &mut *role.lock()) {
            // A gateway's is the term that it follows, which may have committed nothing.
            let term = status.term.filter(|_| reader.role != node::Role::Gateway);
            candidate.witness_consumed(term.unwrap_or_default(), seen);
        }
        if is_pageserver && status.consumed.is_some() {
            self.shards.lock().insert(reader.shard, Instant::now());
            if has_looked && status.bucket.is_some() {
                *self.archive.lock() = Some(Instant::now());
            } else if looks && status.bucket.is_some() {
                self.earlier_looks.lock().insert(&reader.name, Instant::now());
            }
        }
        self.update(role);
    }

    /// Tells the candidate who has been heard.
    fn update(&self, role: &Mutex<Role>) -> Option<Obstacle> {
        let Role::Candidate(candidate) = &mut *role.lock() else { return None };
        match self.witnesses {
            Witnesses::Asked(seen) => candidate.witness_consumed(Term(0), *seen),
            Witnesses::Awaited(_) if self.silent_shard() == Some(0) => {
                candidate.set_heard(Heard::Nobody)
            }
            Witnesses::Awaited(_) if self.silent_shard().is_none() && self.has_heard_bucket() => {
                candidate.set_heard(Heard::ReaderAndArchive)
            }
            Witnesses::Awaited(_) => candidate.set_heard(Heard::Reader),
        }
        candidate.obstacle(now())
    }
}

fn is_fresh(told: Option<Instant>) -> bool {
    told.is_some_and(|at| at.elapsed() < ANSWER_AGE_MAX)
}
