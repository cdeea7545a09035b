//! Where the safekeepers are now, however old this node's configuration is.
//!
//! The configuration and the bucket only say whom to ask. The roster comes from the safekeepers, and
//! the quorum's state machines learn it for themselves, so nothing here can make a wrong majority.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use node::clock::BootTime;
use node::{ClusterConfig, Status};
use parking_lot::Mutex;
use quorum::{Attendance, Gossip, MemberId, Report, Roster, Seat, Standing};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::contact::Contact;
use crate::protocol::{configured_seats, known_seats, timing};
use crate::{Link, signpost};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_AGE_MAX: Duration = Duration::from_secs(1);

/// How often to check that a majority answers, and to look elsewhere if none does.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// It keeps itself up to date in the background, until its last clone is dropped.
#[derive(Clone)]
pub struct Directory {
    state: Arc<State>,
    _tasks: Arc<JoinSet<Infallible>>,
}

struct State {
    cluster: ClusterConfig,
    contacts: watch::Sender<Contacts>,
    contact: Contact,
    reports: watch::Sender<BTreeMap<MemberId, (Instant, Report)>>,
}

#[derive(Clone, PartialEq)]
struct Contacts {
    roster: Roster,
    /// Others that are worth asking while no majority of the roster answers.
    leads: Vec<Seat>,
}

/// The newest roster that is known, and what the safekeepers have said in the last second.
pub struct Census {
    pub roster: Roster,
    pub reports: BTreeMap<MemberId, Report>,
}

impl Census {
    /// Asks the known safekeepers and spares, the members of `roster`, and those of each newer roster
    /// that they tell of. Unlike a [`Directory`], it does not wait for those that are down.
    pub async fn take(cluster: &ClusterConfig, roster: Roster) -> Census {
        let mut census = Census { roster, reports: BTreeMap::new() };
        let mut asked = BTreeSet::new();
        loop {
            let members = census.roster.seats().iter().map(|(seat, _)| seat.clone());
            let unasked = members.chain(known_seats(cluster)).filter(|it| asked.insert(it.id));
            let ask = async |seat: Seat| {
                Some((seat.id, Link::to(cluster, &seat).poll(0, Gossip::default()).await.ok()?))
            };
            let answers = join_all(unasked.map(ask)).await;
            if answers.is_empty() {
                return census;
            }
            for (member, report) in answers.into_iter().flatten() {
                if report.known.roster.edition() > census.roster.edition() {
                    census.roster = report.known.roster.clone();
                }
                census.reports.insert(member, report);
            }
        }
    }

    /// Whether a majority has this roster, and reports what `holds` asks for.
    pub fn majority_has(&self, holds: impl Fn(&Report) -> bool) -> bool {
        self.roster.has_majority(|voter| {
            self.reports.get(&voter).is_some_and(|report| {
                report.remembers()
                    && report.known.roster.edition() == self.roster.edition()
                    && holds(report)
            })
        })
    }

    /// All that the safekeepers have passed on.
    pub fn known(&self) -> Gossip {
        let mut known = Gossip { roster: self.roster.clone(), ..Gossip::default() };
        self.reports.values().for_each(|report| known.merge(&report.known));
        known
    }

    pub fn attendance(&self) -> Attendance {
        Attendance::of(&self.known(), |voter| self.reports.get(&voter).map(Report::recall))
    }

    pub fn is_confirmed(&self) -> bool {
        self.majority_has(|_| true)
    }

    /// Whether the roster is known, and each of its members that `matters` has answered.
    pub fn has_heard_all(&self, matters: impl Fn(&Seat) -> bool) -> bool {
        let is_awaited = |seat: &Seat| matters(seat) && !self.reports.contains_key(&seat.id);
        !self.roster.seats().is_empty()
            && !self.roster.seats().iter().any(|(seat, _)| is_awaited(seat))
    }

    /// A member's status, as far as the quorum's protocol tells it.
    pub fn status_of(&self, seat: &Seat) -> Status {
        let Some(report) = self.reports.get(&seat.id) else { return Status::default() };
        let is_up = report.standing == Standing::Voting && report.is_sure;
        Status {
            state: if is_up { node::State::Up } else { node::State::CatchingUp },
            term: Some(report.promised),
            commit: Some(report.commit.end),
            flushed: Some(report.flushed.end),
            ..Status::default()
        }
    }
}

impl Directory {
    /// A process has one for each cluster, so that a short-lived reader need not search again.
    pub fn of(cluster: &ClusterConfig) -> Directory {
        type WeakDirectory = (Weak<State>, Weak<JoinSet<Infallible>>);
        static OPEN: Mutex<Vec<WeakDirectory>> = Mutex::new(Vec::new());
        let mut open = OPEN.lock();
        open.retain(|(_, tasks)| tasks.strong_count() > 0);
        let identity =
            |cluster: &ClusterConfig| (cluster.id, cluster.epoch, configured_seats(cluster));
        let found = open.iter().find_map(|(state, tasks)| {
            let state = state.upgrade().filter(|it| identity(&it.cluster) == identity(cluster))?;
            Some(Directory { state, _tasks: tasks.upgrade()? })
        });
        found.unwrap_or_else(|| {
            let new = Directory::start(cluster);
            open.push((Arc::downgrade(&new.state), Arc::downgrade(&new._tasks)));
            new
        })
    }

    fn start(cluster: &ClusterConfig) -> Directory {
        let contacts = Contacts { roster: Roster::default(), leads: configured_seats(cluster) };
        let state = Arc::new(State {
            cluster: cluster.clone(),
            contacts: watch::Sender::new(contacts),
            contact: Contact::new(timing(cluster)),
            reports: watch::Sender::default(),
        });
        let (mut tasks, poller) = (JoinSet::new(), state.clone());
        tasks.spawn(state.clone().with_each(move |link| poller.clone().keep_polling(link)));
        tasks.spawn(state.clone().keep_searching());
        Directory { state, _tasks: Arc::new(tasks) }
    }

    /// For a caller that has heard of a roster sooner than the directory would.
    pub fn learn(&self, roster: &Roster) {
        self.state.learn(roster);
    }

    pub fn census(&self) -> Census {
        self.state.census()
    }

    pub(crate) fn contact(&self) -> &Contact {
        &self.state.contact
    }

    /// Waits until a census meets `condition`.
    pub async fn census_when(&self, condition: impl Fn(&Census) -> bool) -> Census {
        let mut reports = self.state.reports.subscribe();
        loop {
            let census = self.census();
            if condition(&census) {
                return census;
            }
            reports.changed().await.expect("this holds the sender");
        }
    }

    /// Gives what there is at the deadline, if not everything.
    pub async fn census_of(&self, matters: impl Fn(&Seat) -> bool, deadline: Instant) -> Census {
        let complete = self.census_when(|census| census.has_heard_all(&matters));
        timeout_at(deadline, complete).await.unwrap_or_else(|_| self.census())
    }

    /// Whether no primary holds a lease during `length`, which begins one lease after this call.
    ///
    /// A member that would vote has granted none for a lease, so answers that are closer than that leave no gap.
    pub async fn stays_leaderless(&self, length: Duration) -> bool {
        let (lease, start) = (self.state.cluster.lease, BootTime::now());
        let watch = async |mut link: Link| {
            let mut last_asked = start;
            loop {
                let asked = BootTime::now();
                let report = timeout(lease, link.poll(0, Gossip::default())).await.ok()?.ok()?;
                if !report.would_vote || BootTime::now().since(last_asked) > lease * 3 / 4 {
                    return None;
                }
                if asked.since(start) > lease + length {
                    return Some((link.seat().id, report));
                }
                last_asked = asked;
                sleep(lease / 8).await;
            }
        };
        let reports = join_all(self.links().into_iter().map(watch)).await;
        let reports = reports.into_iter().flatten().collect();
        Census { reports, ..self.census() }.is_confirmed()
    }

    /// A new link to each safekeeper that is worth asking now.
    pub fn links(&self) -> Vec<Link> {
        self.state.links()
    }

    /// Runs a task for each safekeeper, for as long as that one is worth asking.
    pub async fn with_each<F>(self, task: impl Fn(Link) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.state.clone().with_each(task).await;
    }
}

impl State {
    fn learn(&self, roster: &Roster) {
        self.contacts.send_if_modified(|contacts| {
            let is_newer = roster.edition() > contacts.roster.edition();
            if is_newer {
                contacts.roster = roster.clone();
            }
            is_newer
        });
    }

    fn census(&self) -> Census {
        let roster = self.contacts.borrow().roster.clone();
        let reports = self.reports.borrow();
        let fresh = reports.iter().filter(|(_, (heard, _))| heard.elapsed() < REPORT_AGE_MAX);
        Census { roster, reports: fresh.map(|(id, (_, report))| (*id, report.clone())).collect() }
    }

    fn links(&self) -> Vec<Link> {
        let Contacts { roster, leads } = &*self.contacts.borrow();
        let members = roster.seats().iter().map(|(seat, _)| seat);
        let seats: BTreeMap<_, _> =
            leads.iter().chain(members).map(|seat| (seat.id, seat)).collect();
        seats.into_values().map(|seat| Link::to(&self.cluster, seat)).collect()
    }

    async fn with_each<F>(self: Arc<Self>, task: impl Fn(Link) -> F) -> Infallible
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut contacts = self.contacts.subscribe();
        let mut running: Vec<(Seat, AbortOnDropHandle<()>)> = Vec::new();
        loop {
            let links = self.links();
            running.retain(|(seat, _)| links.iter().any(|link| link.seat() == seat));
            for link in links {
                if running.iter().all(|(seat, _)| seat != link.seat()) {
                    running.push((
                        link.seat().clone(),
                        AbortOnDropHandle::new(tokio::spawn(task(link))),
                    ));
                }
            }
            contacts.changed().await.expect("this holds the sender");
        }
    }

    async fn keep_polling(self: Arc<Self>, mut link: Link) {
        let member = link.seat().id;
        self.contact.note_break(member);
        loop {
            let asked = Instant::now();
            if let Ok(report) = link.poll(0, Gossip::default()).await {
                self.contact.note_report(member, &report, Some(asked));
                self.learn(&report.known.roster);
                self.reports.send_modify(|reports| {
                    reports.insert(member, (Instant::now(), report));
                });
            } else {
                self.contact.note_break(member);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn keep_searching(self: Arc<Self>) -> Infallible {
        loop {
            sleep(SEARCH_INTERVAL).await;
            let mut leads = Vec::new();
            if !self.census().is_confirmed() {
                leads = known_seats(&self.cluster);
                leads.extend(signpost::read(&self.cluster).await);
            }
            self.contacts.send_if_modified(|contacts| {
                std::mem::replace(&mut contacts.leads, leads) != contacts.leads
            });
        }
    }
}
