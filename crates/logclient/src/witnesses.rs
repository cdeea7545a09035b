//! Asks, for a candidate, how far the log was committed, in case the safekeepers that had it were
//! rolled back. Query nodes answer for themselves, and pageservers also for the bucket, which they
//! read when they start. So a failover makes no request to the store.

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

/// The pageservers and query nodes that answer are asked in either case.
pub enum Witnesses {
    /// No ballot is opened until one of shard 0 has answered, without which nothing could boot. The
    /// function is told why the election waits, and when it no longer does.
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
    /// When a pageserver of shard 0 last told its position, and the bucket's too.
    reader: Mutex<Option<Instant>>,
    archive: Mutex<Option<Instant>>,
    announced: Mutex<Option<Obstacle>>,
}

impl<'a> Hearing<'a> {
    pub fn new(cluster: &'a ClusterConfig, witnesses: &'a Witnesses) -> Hearing<'a> {
        let (reader, archive, announced) = Default::default();
        Hearing { cluster, witnesses, reader, archive, announced }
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
            loop {
                let is_awaited =
                    matches!(self.update(role), Some(Obstacle::NoReader | Obstacle::NoArchive));
                let pause = if is_awaited { EAGER_INTERVAL } else { INTERVAL };
                tokio::join!(sleep(pause), self.ask(reader, role));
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
        if std::mem::replace(&mut *self.announced.lock(), obstacle) == obstacle {
            return;
        }
        let problem = obstacle.map(|obstacle| match obstacle {
            Obstacle::NoReader => {
                "no primary is elected until a pageserver of shard 0 answers; start one".to_owned()
            }
            Obstacle::NoArchive => "most safekeepers have restarted, so no primary is elected until \
                a pageserver has read in the bucket that their disks are not old ones; mend the store"
                .to_owned(),
            Obstacle::MissingLog(seen) => rollback_found(seen),
        });
        problem.iter().for_each(|problem| tracing::warn!("{problem}"));
        if let Witnesses::Awaited(tell) = self.witnesses {
            tell(problem);
        }
    }

    fn readers(&self) -> impl Iterator<Item = &'a Member> {
        self.cluster.members.iter().filter(|member| member.role.is_witness())
    }

    async fn ask(&self, reader: &Member, role: &Mutex<Role>) {
        let answer = node::admin::status_of(self.cluster, reader, ANSWER_WAIT_MAX).await;
        let Ok(status) = answer else { return };
        if let (Some(seen), Role::Candidate(candidate)) = (status.seen(), &mut *role.lock()) {
            candidate.witness_consumed(status.term.unwrap_or_default(), seen);
        }
        if (reader.role, reader.shard) == (node::Role::Pageserver, 0) && status.consumed.is_some() {
            *self.reader.lock() = Some(Instant::now());
            if status.bucket.is_some() {
                *self.archive.lock() = Some(Instant::now());
            }
        }
        self.update(role);
    }

    /// Tells the candidate who has been heard.
    fn update(&self, role: &Mutex<Role>) -> Option<Obstacle> {
        let is_fresh = |told: &Mutex<Option<Instant>>| {
            told.lock().is_some_and(|at| at.elapsed() < ANSWER_AGE_MAX)
        };
        let Role::Candidate(candidate) = &mut *role.lock() else { return None };
        match self.witnesses {
            Witnesses::Asked(seen) => candidate.witness_consumed(Term(0), *seen),
            Witnesses::Awaited(_) if is_fresh(&self.archive) => {
                candidate.set_heard(Heard::ReaderAndArchive)
            }
            Witnesses::Awaited(_) if is_fresh(&self.reader) => candidate.set_heard(Heard::Reader),
            Witnesses::Awaited(_) => candidate.set_heard(Heard::Nobody),
        }
        candidate.obstacle(now())
    }
}
