//! The last check of an election, for when most safekeepers' disks have gone back together, or a machine
//! has with its memory: no less is adopted than the pageservers, query nodes and gateways that answer have
//! seen. The bucket is read only if no majority is beyond doubt, so a failover makes no request to the store.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Lsn, Term};
use futures::future::{join_all, select_ok};
use node::ClusterConfig;
use node::testimony::Testimony;
use parking_lot::Mutex;
use quorum::{Candidate, MemberId, Obstacle, Roster};
use tokio::time::{Instant, sleep, timeout};

use crate::proposer::Role;
use crate::protocol::now;
use crate::{Directory, signpost};

/// How often each witness is asked, and how long one that is silent holds up a new candidate.
const INTERVAL: Duration = Duration::from_millis(400);

/// How often they are asked while the election waits for them.
const EAGER_INTERVAL: Duration = Duration::from_millis(20);

/// One that is slow is still heard, and one that has gone does not count for ever.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(4);
const ANSWER_AGE_MAX: Duration = Duration::from_secs(5);

/// A reading of the bucket takes a few requests to a store that may be slow.
const BUCKET_WAIT_MAX: Duration = Duration::from_secs(60);
const ROSTER_WAIT_MAX: Duration = Duration::from_secs(6);

/// Nodes that start together do not answer at the same moment, and that is worth no complaint.
const QUIET_FOR: Duration = Duration::from_secs(2);

pub enum Witnesses {
    /// No ballot is opened while shard 0 is silent, without which nothing
    /// could boot. The function is told why the election waits, and when it no longer does.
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

/// What an operator is told when the safekeepers that answer are a majority, but not beyond doubt.
pub fn waiting_for(roster: &Roster, awaited: &[MemberId]) -> String {
    let names = roster.names_of(awaited);
    format!(
        "waiting for {}, because after a reboot or a rollback too few safekeepers can vouch for their \
         disks; bring it back, or run \"tidemark safekeepers go-on-without {}\"",
        names.join(" and "),
        names.join(" ")
    )
}

/// One candidate's asking.
pub(crate) struct Hearing<'a> {
    cluster: &'a ClusterConfig,
    witnesses: &'a Witnesses,
    role: &'a Mutex<Role>,
    /// When a pageserver of each shard last told its position.
    shards: Mutex<BTreeMap<u32, Instant>>,
    /// The members that the bucket names, if the candidate has heard only of earlier ones.
    later_roster: Mutex<Option<Roster>>,
    announced: Mutex<Option<String>>,
}

impl<'a> Hearing<'a> {
    /// The candidate has been held back since it was made.
    pub fn new(
        cluster: &'a ClusterConfig,
        witnesses: &'a Witnesses,
        role: &'a Mutex<Role>,
    ) -> Hearing<'a> {
        let (shards, later_roster, announced) = Default::default();
        Hearing { cluster, witnesses, role, shards, later_roster, announced }
    }

    /// Never completes.
    pub async fn go_on(&self) {
        self.cluster.with_shard_count(|_| self.go_on_until_split()).await
    }

    async fn go_on_until_split(&self) {
        let cluster = &*self.cluster.in_service();
        // The file may have pageservers that are not in service yet, and they follow the log too.
        let heard_of = || cluster.members.iter().filter(|it| !self.cluster.members.contains(it));
        let witnesses =
            || self.cluster.members.iter().chain(heard_of()).filter(|it| it.role.is_witness());
        let ask = async |witness| {
            self.hear(Testimony::of(self.cluster, witness, ANSWER_WAIT_MAX).await).ok();
        };
        timeout(INTERVAL, join_all(witnesses().map(ask))).await.ok();

        let keep_asking = |witness| async move {
            let mut next = Instant::now();
            loop {
                if self.obstacle() == Some(Obstacle::HeldBack) || Instant::now() >= next {
                    next = Instant::now() + INTERVAL;
                    ask(witness).await;
                }
                sleep(EAGER_INTERVAL).await;
            }
        };
        let keep_checking = async {
            loop {
                if let Some(Obstacle::Unchecked(inquiry)) = self.obstacle() {
                    // The only one that has seen more may be slow just now.
                    let hear_all = join_all(witnesses().map(ask));
                    if tokio::join!(self.read_bucket(cluster), self.knows_listed_roster(), hear_all)
                        .1
                    {
                        self.with_candidate(|candidate| candidate.note_checked(inquiry));
                    } else {
                        sleep(INTERVAL).await;
                    }
                }
                sleep(EAGER_INTERVAL).await;
            }
        };
        let keep_announcing = async {
            let mut unhindered_at = Instant::now();
            loop {
                sleep(INTERVAL).await;
                let problem = self.problem();
                if problem.is_none() {
                    unhindered_at = Instant::now();
                }
                self.announce(problem.filter(|_| unhindered_at.elapsed() > QUIET_FOR));
            }
        };
        tokio::join!(join_all(witnesses().map(keep_asking)), keep_checking, keep_announcing);
    }

    pub fn announce(&self, problem: Option<String>) {
        if std::mem::replace(&mut *self.announced.lock(), problem.clone()) == problem {
            return;
        }
        problem.iter().for_each(|problem| tracing::warn!("{problem}"));
        if let Witnesses::Awaited(tell) = self.witnesses {
            tell(problem);
        }
    }

    fn problem(&self) -> Option<String> {
        let silent_shard = (0..self.cluster.shard_count()).find(|shard| self.is_silent(*shard));
        Some(match self.obstacle()? {
            Obstacle::Unheard(awaited) => {
                self.with_candidate(|it| waiting_for(&it.known().roster, &awaited))?
            }
            Obstacle::Unchecked(_) if let Some(roster) = &*self.later_roster.lock() => format!(
                "the bucket names {roster} as the safekeepers, and those that answer are from before \
                 that, so a disk has been rolled back; start the others"
            ),
            Obstacle::Unchecked(_) if silent_shard.is_none() => "most safekeepers cannot vouch for their disks, so no primary is \
                elected until a pageserver has read in the bucket that they are not old ones; mend the store"
                .to_owned(),
            Obstacle::Unchecked(_) | Obstacle::HeldBack => format!(
                "no primary is elected until a pageserver of shard {} answers; start one",
                silent_shard.unwrap_or_default()
            ),
            Obstacle::MissingLog(seen) => rollback_found(seen),
        })
    }

    /// An old disk may be from when its member was the only voter. A store that is away says nothing.
    async fn knows_listed_roster(&self) -> bool {
        // Of three or more, some other voter knows of each change.
        if self.with_candidate(|it| it.known().roster.voters().count()) > Some(2) {
            self.later_roster.lock().take();
            return true;
        }
        let mut later = self.later_roster.lock().clone();
        if let Ok(Ok(listed)) = timeout(ROSTER_WAIT_MAX, signpost::roster(self.cluster)).await {
            later = Some(listed);
        }
        let known = self.with_candidate(|it| it.known().roster.edition().number);
        later.take_if(|listed| Some(listed.edition().number) <= known);
        later.iter().for_each(|roster| Directory::of(self.cluster).learn(roster));
        self.later_roster.lock().clone_from(&later);
        later.is_none()
    }

    /// Returns once a pageserver of each shard has, since each may have come further than the others.
    async fn read_bucket(&self, cluster: &ClusterConfig) {
        let Witnesses::Awaited(_) = self.witnesses else { return };
        let pageservers = || cluster.with_role(node::Role::Pageserver);
        let insist = async |pageserver| {
            let ask = || Testimony::with_bucket(self.cluster, pageserver, BUCKET_WAIT_MAX);
            while self.hear(ask().await).is_err() {
                sleep(EAGER_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        let of_shard = |shard| {
            let replicas = pageservers().filter(move |it| it.shard == shard);
            select_ok(replicas.map(|it| Box::pin(insist(it))))
        };
        // Only pageservers add to the bucket, so while the store is away, they know between them all.
        let recall = async |pageserver| {
            sleep(ANSWER_WAIT_MAX).await;
            let ask = || Testimony::of(self.cluster, pageserver, ANSWER_WAIT_MAX);
            while !self.hear(ask().await).is_ok_and(|it| it.has_read_bucket) {
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            _ = join_all((0..cluster.shards).map(of_shard)) => {}
            _ = join_all(pageservers().map(recall)) => {}
        }
    }

    fn hear(&self, answer: anyhow::Result<Testimony>) -> anyhow::Result<Testimony> {
        let testimony = answer?;
        self.with_candidate(|candidate| candidate.witness_consumed(testimony.term, testimony.seen));
        anyhow::ensure!(testimony.has_read_disk, "it speaks for no shard yet");
        self.shards.lock().insert(testimony.shard, Instant::now());
        Ok(testimony)
    }

    /// Brings the candidate up to date first.
    fn obstacle(&self) -> Option<Obstacle> {
        self.with_candidate(|candidate| {
            match self.witnesses {
                Witnesses::Awaited(_) => candidate.hold_back(self.is_silent(0)),
                Witnesses::Asked(seen) => {
                    candidate.witness_consumed(Term(0), *seen);
                    candidate.hold_back(false);
                }
            }
            candidate.obstacle(now())
        })?
    }

    fn with_candidate<T>(&self, change: impl FnOnce(&mut Candidate) -> T) -> Option<T> {
        let Role::Candidate(candidate) = &mut *self.role.lock() else { return None };
        Some(change(candidate))
    }

    fn is_silent(&self, shard: u32) -> bool {
        self.shards.lock().get(&shard).is_none_or(|told| told.elapsed() > ANSWER_AGE_MAX)
    }
}
