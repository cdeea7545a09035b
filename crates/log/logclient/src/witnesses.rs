//! Asks, for a candidate, how far the log was committed, in case the safekeepers that had it were
//! rolled back. Query nodes and gateways answer for themselves, and pageservers also for the bucket,
//! which they read only if most safekeepers have restarted. So a failover makes no request to the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Lsn, Term};
use futures::future::join_all;
use node::{ClusterConfig, Member, Status};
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
    doubt: Mutex<Option<Doubt<'a>>>,
    announced: Mutex<Option<String>>,
}

/// A time in which a majority would vote, and most of it has restarted. Whatever old disks lack was
/// committed before it began, so only what a witness has said since then counts.
struct Doubt<'a> {
    began: Instant,
    lasts_until: Instant,
    /// They have answered, or are not there.
    settled: BTreeSet<&'a str>,
    is_bucket_read: bool,
    /// They have told the bucket's position as they saw it earlier, because the store does not answer.
    earlier_looks: BTreeSet<&'a str>,
}

impl<'a> Hearing<'a> {
    pub fn new(cluster: &'a ClusterConfig, witnesses: &'a Witnesses) -> Hearing<'a> {
        let (shards, doubt, announced) = Default::default();
        Hearing { cluster, witnesses, shards, doubt, announced }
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
        let keep_looking = |pageserver| async move {
            loop {
                self.look(pageserver, role).await;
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
        let looking = join_all(self.cluster.with_role(node::Role::Pageserver).map(keep_looking));
        tokio::join!(join_all(self.readers().map(keep_asking)), looking, keep_announcing);
    }

    pub fn announce(&self, obstacle: Option<Obstacle>) {
        let problem = obstacle.map(|obstacle| match obstacle {
            Obstacle::NoArchive if self.silent_shard().is_none() && self.has_heard_bucket() => format!(
                "most safekeepers have restarted, so {} is given a moment to say that their disks are not old ones",
                self.slow_witness().unwrap_or("a node")
            ),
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
        let mut pageservers = self.cluster.with_role(node::Role::Pageserver);
        self.doubt.lock().as_ref().is_some_and(|doubt| {
            doubt.is_bucket_read || pageservers.all(|it| doubt.earlier_looks.contains(&*it.name))
        })
    }

    /// After [`ANSWER_WAIT_MAX`] it is taken for dead.
    fn slow_witness(&self) -> Option<&'a str> {
        let doubt = self.doubt.lock();
        let doubt = doubt.as_ref().filter(|it| it.began.elapsed() < ANSWER_WAIT_MAX)?;
        self.readers().map(|it| &*it.name).find(|name| !doubt.settled.contains(name))
    }

    /// Unless the doubt began after the question was put.
    fn note(&self, asked: Instant, change: impl FnOnce(&mut Doubt<'a>)) {
        self.doubt.lock().as_mut().filter(|doubt| doubt.began <= asked).map(change);
    }

    async fn look(&self, pageserver: &'a Member, role: &Mutex<Role>) {
        let is_awaited = self.update(role) == Some(Obstacle::NoArchive)
            && self.silent_shard().is_none()
            && !self.has_heard_bucket();
        let began = self.doubt.lock().as_ref().map(|doubt| doubt.began);
        let Some(began) = began.filter(|_| is_awaited) else { return };
        let (cluster, age_max) = (self.cluster, began.elapsed());
        let has_looked =
            node::admin::ask_to_look_at_bucket(cluster, pageserver, age_max, ANSWER_WAIT_MAX).await;
        let status = self.ask(pageserver, role).await;
        if status.is_some_and(|it| it.consumed.is_some() && it.bucket.is_some()) {
            self.note(began, |doubt| {
                doubt.is_bucket_read |= has_looked;
                doubt.earlier_looks.insert(&pageserver.name);
            });
            self.update(role);
        }
    }

    async fn ask(&self, reader: &'a Member, role: &Mutex<Role>) -> Option<Status> {
        let asked = Instant::now();
        let status = node::admin::status_of(self.cluster, reader, ANSWER_WAIT_MAX).await.ok();
        let is_pageserver = reader.role == node::Role::Pageserver;
        if let Some(status) = &status {
            if let (Some(seen), Role::Candidate(candidate)) = (status.seen(), &mut *role.lock()) {
                // A gateway's is the term that it follows, which may have committed nothing.
                let term = status.term.filter(|_| reader.role != node::Role::Gateway);
                candidate.witness_consumed(term.unwrap_or_default(), seen);
            }
            if is_pageserver && status.consumed.is_some() {
                self.shards.lock().insert(reader.shard, Instant::now());
            }
        }
        // A pageserver answers before it has read its disk.
        if status.as_ref().is_none_or(|it| !is_pageserver || it.consumed.is_some()) {
            self.note(asked, |doubt| doubt.settled.extend([&*reader.name]));
        }
        self.update(role);
        status
    }

    /// Tells the candidate who has been heard.
    fn update(&self, role: &Mutex<Role>) -> Option<Obstacle> {
        let Role::Candidate(candidate) = &mut *role.lock() else { return None };
        if let Witnesses::Asked(seen) = self.witnesses {
            candidate.witness_consumed(Term(0), *seen);
            return candidate.obstacle(now());
        }
        candidate.set_heard(Heard::Reader);
        self.follow_doubt(candidate.obstacle(now()) == Some(Obstacle::NoArchive));
        match self.silent_shard() {
            Some(0) => candidate.set_heard(Heard::Nobody),
            None if self.has_heard_bucket() && self.slow_witness().is_none() => {
                candidate.set_heard(Heard::ReaderAndArchive)
            }
            _ => {}
        }
        candidate.obstacle(now())
    }

    /// It outlasts a late report, but not another primary's term.
    fn follow_doubt(&self, holds: bool) {
        let (mut doubt, now) = (self.doubt.lock(), Instant::now());
        doubt.take_if(|doubt| doubt.lasts_until < now);
        if holds {
            let (settled, is_bucket_read, earlier_looks) = Default::default();
            let new =
                Doubt { began: now, lasts_until: now, settled, is_bucket_read, earlier_looks };
            doubt.get_or_insert(new).lasts_until = now + self.cluster.lease + INTERVAL;
        }
    }
}

fn is_fresh(told: Option<Instant>) -> bool {
    told.is_some_and(|at| at.elapsed() < ANSWER_AGE_MAX)
}
