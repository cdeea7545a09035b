//! The last check of an election, for when most safekeepers' disks have gone back together, or a machine
//! has with its memory: no less is adopted than the pageservers, query nodes and gateways that answer have
//! seen. The bucket is read only if no majority is beyond doubt, so a failover makes no request to the store.
//! A candidate that has been out of touch also waits a while for the safekeepers that are silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Lsn, Term};
use futures::future::{join_all, select_ok};
use node::testimony::Testimony;
use node::{ClusterConfig, Member};
use parking_lot::Mutex;
use quorum::{Candidate, Gossip, Mark, MemberId, Obstacle, Roster, Seat};
use tokio::time::{Instant, sleep, timeout};

use crate::contact::WAIT_OUT_OF_TOUCH;
use crate::proposer::{Proposer, Role};
use crate::protocol::{configured_seats, now};
use crate::{Directory, Link, signpost};

/// How often each witness is asked, and how long one that is silent holds up a new candidate.
const INTERVAL: Duration = Duration::from_millis(400);

/// How often they are asked while the election waits for them.
const EAGER_INTERVAL: Duration = Duration::from_millis(20);

/// One that is slow is still heard, and one that has gone does not count for ever.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(4);
const ANSWER_AGE_MAX: Duration = Duration::from_secs(5);

/// A reading of the bucket takes a few requests to a store that may be slow.
const BUCKET_WAIT_MAX: Duration = Duration::from_secs(60);
pub(crate) const ROSTER_WAIT_MAX: Duration = Duration::from_secs(20);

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

/// A spare is asked once for each shard.
fn key(witness: &Member) -> (String, u32) {
    (witness.name.clone(), witness.shard)
}

/// One candidate's asking.
pub(crate) struct Hearing<'a> {
    cluster: &'a ClusterConfig,
    witnesses: &'a Witnesses,
    proposer: &'a Proposer,
    /// Of each witness's last question that is over: when it was put, and whether the answer had a past,
    /// the bucket's or a leader's commits.
    asked: Mutex<BTreeMap<(String, u32), (Instant, bool)>>,
    /// The strangers that have answered, and know of no later roster.
    met: Mutex<BTreeSet<MemberId>>,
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
        proposer: &'a Proposer,
    ) -> Hearing<'a> {
        let (asked, met, shards, later_roster, announced) = Default::default();
        Hearing { cluster, witnesses, proposer, asked, met, shards, later_roster, announced }
    }

    /// Never completes.
    pub async fn go_on(&self) {
        self.cluster.with_nodes(|| self.go_on_with_these_nodes()).await
    }

    async fn go_on_with_these_nodes(&self) {
        // Pageservers that are not in service yet follow the log too.
        let nodes = self.cluster.nodes().all();
        let witnesses = || nodes.iter().filter(|it| it.role.is_witness());
        let ask = |witness| self.ask(witness);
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
                    if tokio::join!(self.read_bucket(), self.knows_listed_roster(), hear_all).1 {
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
        let keep_calling = async {
            loop {
                join_all(self.strangers().iter().map(|it| self.call(it))).await;
                sleep(INTERVAL).await;
            }
        };
        let keep_asking = join_all(witnesses().map(keep_asking));
        tokio::join!(keep_asking, keep_calling, keep_checking, keep_announcing);
    }

    async fn ask(&self, witness: &Member) {
        let asked = Instant::now();
        let answer = Testimony::of(self.cluster, witness, ANSWER_WAIT_MAX).await;
        let is_informed = answer.as_ref().is_ok_and(|it| match witness.role {
            node::Role::Pageserver => it.has_read_bucket,
            _ => it.seen > Lsn::ZERO,
        });
        self.hear(answer).ok();
        self.asked.lock().insert(key(witness), (asked, is_informed));
    }

    /// The safekeepers of this node's file that the voters have never heard of, and that have yet to answer.
    fn strangers(&self) -> Vec<Seat> {
        let known = self.with_candidate(|it| it.known().clone()).unwrap_or_default();
        let mut seats = configured_seats(self.cluster);
        seats.retain(|it| known.roster.duty(it.id).is_none());
        seats.retain(|it| known.marks.of(it.id) == Mark::default());
        seats.retain(|it| !self.met.lock().contains(&it.id));
        seats
    }

    async fn call(&self, stranger: &Seat) {
        let answer = Link::to(self.cluster, stranger).poll(0, Gossip::default()).await;
        let Ok(roster) = answer.map(|it| it.known.roster) else { return };
        if self.is_later(&roster) {
            Directory::of(self.cluster).learn(&roster);
        } else {
            self.met.lock().insert(stranger.id);
        }
    }

    fn is_later(&self, roster: &Roster) -> bool {
        Some(roster.edition().number) > self.with_candidate(|it| it.known().roster.edition().number)
    }

    /// Who may know better than the voters that answer, if the candidate has been out of touch.
    fn missed(&self) -> Vec<String> {
        let heard = self.with_candidate(|it| (it.known().roster.clone(), it.heard(now())));
        let Some((roster, heard)) = heard else { return Vec::new() };
        let asked = |witness: &Member| self.asked.lock().get(&key(witness)).copied();
        let is_informed = |witness: &Member| {
            asked(witness)
                .is_some_and(|(at, is_informed)| is_informed && at.elapsed() < INTERVAL * 2)
        };
        // Between them they have passed on every acknowledgement.
        let nodes = self.cluster.nodes();
        let gateways = nodes.with_role(node::Role::Gateway);
        let gateways_vouch = !gateways.is_empty() && gateways.iter().all(is_informed);
        // An election in doubt hears them all anyway.
        if gateways_vouch
            || heard.rests_on_doubt()
            || self.proposer.contact.has_seen_leader(&roster)
        {
            return Vec::new();
        }
        let mut missed = Vec::from_iter(self.strangers().into_iter().map(|it| it.name));
        missed.extend(roster.names_of(heard.unheard()).into_iter().map(str::to_owned));
        // These get only the time for one question, since no majority needs them.
        let renewed_at = self.proposer.contact.renewed_at();
        let is_slow =
            |it: &&Member| it.role.is_witness() && asked(it).map(|(at, _)| at) < renewed_at;
        missed.extend(nodes.without_spares().iter().filter(is_slow).map(|it| it.name.clone()));
        if !nodes.in_service().with_role(node::Role::Pageserver).iter().any(is_informed) {
            missed.push("a pageserver that has read the bucket".to_owned());
        }
        missed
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
            Obstacle::Unchecked(_) if self.has_few_voters() && let [stranger, ..] = &*self.strangers() => format!(
                "the safekeepers that answer have never heard of {}, so a disk may have been rolled back; \
                 start it, or take it out of the primaries' configuration if it was never a member",
                stranger.name
            ),
            Obstacle::Unchecked(_) if self.has_few_voters() && let silent @ [_, ..] = &*self.silent_joiners() => {
                self.with_candidate(|it| waiting_for(&it.known().roster, silent))?
            }
            Obstacle::HeldBack if !self.is_silent(0) => format!(
                "the election waits up to {WAIT_OUT_OF_TOUCH:?} for {}, in case a machine has been rolled back",
                self.missed().join(" and ")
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

    fn has_few_voters(&self) -> bool {
        self.with_candidate(|it| it.known().roster.has_few_voters()) != Some(false)
    }

    /// Those who were being added, and do not say that they still are. They may have become the majority.
    fn silent_joiners(&self) -> Vec<MemberId> {
        let known = self.with_candidate(|it| it.known().clone()).unwrap_or_default();
        let reports = Directory::of(self.cluster).census().reports;
        let agrees = |it| reports.get(&it).is_some_and(|it| !self.is_later(&it.known.roster));
        known
            .roster
            .joiners()
            .filter(|it| !known.marks.is_written_off(*it) && !agrees(*it))
            .collect()
    }

    /// An old disk may be from when its member was the only voter. Silence does not show that it is not.
    async fn knows_listed_roster(&self) -> bool {
        if !self.has_few_voters() {
            self.later_roster.lock().take();
            return true;
        }
        let Ok(Ok(listed)) = timeout(ROSTER_WAIT_MAX, signpost::roster(self.cluster)).await else {
            return false;
        };
        let later = Some(listed).filter(|it| self.is_later(it));
        later.iter().for_each(|roster| Directory::of(self.cluster).learn(roster));
        self.later_roster.lock().clone_from(&later);
        // The store may have been away since the change.
        later.is_none() && self.strangers().is_empty() && self.silent_joiners().is_empty()
    }

    /// Returns once a pageserver of each shard has, since each may have come further than the others.
    async fn read_bucket(&self) {
        let Witnesses::Awaited(_) = self.witnesses else { return };
        let (shards, nodes) = (self.cluster.shard_count(), self.cluster.nodes().in_service());
        let with_spares = nodes.with_role(node::Role::Pageserver);
        let has_spare = nodes.spares().with_role(node::Role::Pageserver).next().is_some();
        let pageservers = || with_spares.iter();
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
        // That does not hold beside a spare, which cannot say what it did before its disk was emptied.
        let recall = async |pageserver| {
            sleep(ANSWER_WAIT_MAX).await;
            let ask = || Testimony::of(self.cluster, pageserver, ANSWER_WAIT_MAX);
            while !self.hear(ask().await).is_ok_and(|it| it.has_read_bucket) {
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            _ = join_all((0..shards).map(of_shard)) => {}
            _ = join_all(pageservers().map(recall)), if !has_spare => {}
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
        let misses_some = !self.missed().is_empty();
        self.with_candidate(|candidate| {
            match self.witnesses {
                Witnesses::Awaited(_) => {
                    let has_waited = self.proposer.contact.has_waited(&candidate.known().roster);
                    candidate.hold_back(self.is_silent(0) || misses_some && !has_waited);
                    candidate.skip_terms(misses_some);
                }
                Witnesses::Asked(seen) => {
                    candidate.witness_consumed(Term(0), *seen);
                    candidate.hold_back(false);
                }
            }
            candidate.obstacle(now())
        })?
    }

    fn with_candidate<T>(&self, change: impl FnOnce(&mut Candidate) -> T) -> Option<T> {
        let Role::Candidate(candidate) = &mut *self.proposer.role.lock() else { return None };
        Some(change(candidate))
    }

    fn is_silent(&self, shard: u32) -> bool {
        self.shards.lock().get(&shard).is_none_or(|told| told.elapsed() > ANSWER_AGE_MAX)
    }
}
