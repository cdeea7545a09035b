//! The query nodes' leases on their roles and privileges, and when a withdrawal of a right may be acknowledged.
//!
//! A query node that cannot tell whether it is current honours what it has only while it has a lease
//! from here. So a withdrawal holds everywhere once each node has either confirmed it or lost its lease.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use base::Lsn;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use logclient::Progress;
use node::clock::BootTime;
use node::roles_lease::{
    Grant, HOLDERS_PATH, Holder, LAPSE, RENEW_PATH, RENEW_PATH_2, RETURN_PATH, Renewal, WATCH_PATH,
    WATCH_TIME,
};
use node::service::Process;
use node::{ClusterConfig, Member, State};
use parking_lot::Mutex;
use shim::Channel;
use tokio::net::TcpSocket;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_WAIT_MAX: Duration = Duration::from_secs(2);
const DISPLACED_WAIT_MAX: Duration = Duration::from_millis(500);

/// No process has this address, so none can speak for all that have a name.
const SEVERAL: &str = "several";

/// Those of the term that this primary leads, if any.
#[derive(Clone, Default)]
pub struct Leases(Arc<Mutex<std::sync::Weak<OfTerm>>>);

struct OfTerm {
    cluster: ClusterConfig,
    channel: Arc<Channel>,
    progress: watch::Receiver<Progress>,
    /// Where the last withdrawal's commit record ends.
    withdrawn: watch::Sender<Lsn>,
    nodes: Mutex<BTreeMap<String, Lease>>,
    met: Mutex<Vec<Member>>,
    /// Where each node first asked from. A process at another address has a lease of its own.
    addresses: Mutex<BTreeMap<String, String>>,
    /// Those that a majority of the safekeepers has saved, and has not been told to forget.
    saved: Mutex<Vec<Holder>>,
    /// The end of this primary's own lease, when it last looked.
    led_until: Mutex<BootTime>,
}

#[derive(Clone, Copy, PartialEq)]
struct Lease {
    /// Zero until the node has been heard from in this term.
    confirmed: Lsn,
    until: BootTime,
    /// Who has renewed it last.
    process: Option<Process>,
}

impl Leases {
    pub fn routes(&self) -> Router {
        let [renewed, renewed_2, returned, listed, watched] = std::array::from_fn(|_| self.clone());
        let renew =
            async move |Json(renewal): Json<Renewal>| renewed.renew(&renewal).await.map(Json);
        let renew_2 = async move |Json(renewal): Json<Renewal>| {
            renewed_2.renew(&renewal).await.map(|grant| Json(grant.length))
        };
        let take_back = async move |Json(process): Json<Process>| {
            returned.of_term().map(|term| term.take_back(process))
        };
        let holders = async move || {
            let term = listed.of_term()?;
            // Whoever asks forgets all others, which may be a successor's.
            term.leads().then(|| Json(term.holders())).ok_or(StatusCode::GONE)
        };
        let watch = async move |Json(position): Json<Lsn>| {
            timeout(WATCH_TIME, watched.of_term()?.until_withdrawn_beyond(position)).await.ok();
            Ok::<_, StatusCode>(())
        };
        Router::new()
            .route(RENEW_PATH, post(renew))
            .route(RENEW_PATH_2, post(renew_2))
            .route(RETURN_PATH, post(take_back))
            .route(HOLDERS_PATH, get(holders))
            .route(WATCH_PATH, post(watch))
    }

    async fn renew(&self, renewal: &Renewal) -> Result<Grant, StatusCode> {
        let term = self.of_term()?;
        let grant = term.renew(renewal).ok_or(StatusCode::CONFLICT)?;
        let is_safe = grant.length.is_zero() || term.has_saved(&renewal.name).await;
        is_safe.then_some(grant).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }

    fn of_term(&self) -> Result<Arc<OfTerm>, StatusCode> {
        self.0.lock().upgrade().ok_or(StatusCode::GONE)
    }

    /// Grants leases and lets withdrawals end, for as long as this is polled.
    pub async fn keep(
        self,
        cluster: ClusterConfig,
        channel: Arc<Channel>,
        progress: watch::Receiver<Progress>,
        inherited_end: Lsn,
        earlier: impl Future<Output = Vec<Holder>>,
    ) {
        channel.set_withdrawals_known(inherited_end);
        let earlier = one_for_each_name(without_the_gone(&cluster, earlier.await).await);
        let led_until = Mutex::new(progress.borrow().lease_until);
        let (nodes, withdrawn, met, saved) = Default::default();
        let addresses =
            earlier.iter().filter_map(|it| Some((it.node.name.clone(), it.asked_from.clone()?)));
        let addresses = Mutex::new(addresses.collect());
        let term = Arc::new(OfTerm {
            cluster,
            channel,
            progress,
            withdrawn,
            nodes,
            met,
            addresses,
            saved,
            led_until,
        });
        let meet = |nodes| term.meet(nodes).into_iter().map(|it| term.look_after(it));
        let newcomers = || meet(node::roster::readers(&term.cluster));
        let mut looked_after = FuturesUnordered::from_iter(newcomers());
        looked_after.extend(meet(earlier.into_iter().map(|it| it.node).collect()));
        *self.0.lock() = Arc::downgrade(&term);
        let look_after_all = async {
            loop {
                tokio::select! {
                    Some(()) = looked_after.next() => {}
                    () = sleep(LOOK_INTERVAL) => looked_after.extend(newcomers()),
                }
            }
        };
        tokio::join!(term.follow_shim(), look_after_all);
    }
}

impl OfTerm {
    /// An earlier primary may have granted any of them a lease, but only before this term was won. Gives those that are new.
    fn meet(&self, mut all: Vec<Member>) -> Vec<Member> {
        let mut nodes = self.nodes.lock();
        all.retain(|member| !nodes.contains_key(&member.name));
        let until = end_of(self.cluster.query.roles_age_max);
        nodes.extend(
            all.iter()
                .map(|it| (it.name.clone(), Lease { confirmed: Lsn::ZERO, until, process: None })),
        );
        self.met.lock().extend_from_slice(&all);
        all
    }

    fn holders(&self) -> Vec<Holder> {
        let nodes = self.nodes.lock();
        let holder = |node: &Member| {
            let asked_from = match Vec::from_iter(running_under(&nodes, &node.name))[..] {
                [] => return None,
                [(key, _)] => match key.split_once(" at ") {
                    Some((_, address)) => Some(address.to_owned()),
                    None => self.addresses.lock().get(key).cloned(),
                },
                _ => Some(SEVERAL.to_owned()),
            };
            Some(Holder { node: node.clone(), asked_from })
        };
        let holders = Vec::from_iter(self.met.lock().iter().filter_map(holder));
        self.saved.lock().retain(|it| holders.contains(it));
        holders
    }

    /// Only the first grant to a process in this term waits for the safekeepers.
    async fn has_saved(&self, name: &str) -> bool {
        let Some(holder) = self.holders().into_iter().find(|it| it.node.name == name) else {
            return false;
        };
        if self.saved.lock().contains(&holder) {
            return true;
        }
        // A successor that was elected meanwhile may have asked them too early.
        let is_saved = crate::holders::save(&self.cluster, &holder).await && self.leads();
        self.saved.lock().extend(is_saved.then_some(holder));
        is_saved
    }

    fn leads(&self) -> bool {
        let Progress { lease_until, deposed, .. } = *self.progress.borrow();
        !deposed && BootTime::now() < lease_until && !self.channel.is_fenced()
    }

    fn renew(&self, renewal: &Renewal) -> Option<Grant> {
        let Renewal { name, address, .. } = renewal;
        let is_listed = node::roster::readers(&self.cluster).iter().any(|it| it.name == *name);
        let mut nodes = self.nodes.lock();
        if !self.leads()
            || renewal.epoch != self.cluster.epoch
            || renewal.position < self.channel.withdrawals_known()
        {
            return None;
        }
        // A mere refusal would leave it free to take leases while no primary leads.
        if !is_listed {
            return Some(Grant::default());
        }
        let known = *nodes.get(name)?;
        let length = renewal.length.min(self.cluster.query.roles_age_max);
        let (mut addresses, apart) = (self.addresses.lock(), format!("{name} at {address}"));
        if !renewal.shares_name && !nodes.contains_key(&apart) {
            addresses.entry(name.clone()).or_insert(address.clone());
        }
        let is_apart =
            nodes.contains_key(&apart) || renewal.shares_name && known.confirmed == Lsn::ZERO;
        let holder =
            if addresses.get(name) == Some(address) && !is_apart { name.clone() } else { apart };
        drop(addresses);
        let shares_name = running_under(&nodes, name).any(|(other, _)| *other != holder);
        let lease = nodes.entry(holder).or_insert(known);
        // The node may never hear of this one, and keep a longer one.
        *lease = Lease {
            confirmed: renewal.position,
            until: lease.until.max(end_of(length)),
            process: renewal.process,
        };
        self.release(&mut nodes);
        Some(Grant { length, shares_name })
    }

    /// A word that comes late must not end the lease of the node's next process.
    fn take_back(&self, process: Process) {
        let mut nodes = self.nodes.lock();
        for lease in nodes.values_mut().filter(|it| it.process == Some(process)) {
            lease.until = BootTime::default();
        }
        self.release(&mut nodes);
    }

    /// Under the lock, so that no lease is granted to a node that lacks what is being acknowledged.
    fn release(&self, nodes: &mut BTreeMap<String, Lease>) {
        // Read first, so that it has nothing from after a lapse that is not seen below.
        let Progress { commit, lease_until, .. } = *self.progress.borrow();
        // One that no majority has yet may be missing from a node that takes its own lease later.
        let withdrawn = commit.min(*self.withdrawn.borrow());
        let led_until = std::mem::replace(&mut *self.led_until.lock(), lease_until);
        let now = BootTime::now();
        // Any of them may have found that no primary led, and taken one.
        if now.since(led_until) > LAPSE {
            nodes.values_mut().for_each(|it| it.until = end_of(self.cluster.query.roles_age_max));
        }
        let confirmed = nodes.values().filter(|it| it.until > now).map(|it| it.confirmed);
        self.channel.set_withdrawals_known(confirmed.fold(withdrawn, Lsn::min));
    }

    async fn until_withdrawn_beyond(&self, position: Lsn) {
        let mut withdrawn = self.withdrawn.subscribe();
        if let Ok(withdrawn) = withdrawn.wait_for(|it| *it > position).await.map(|it| *it) {
            self.progress.clone().wait_for(|it| it.commit >= withdrawn).await.ok();
        }
    }

    async fn follow_shim(&self) {
        loop {
            let (channel, seen) = (self.channel.clone(), *self.withdrawn.borrow());
            let wait = move || channel.wait_for_withdrawal(seen, LOOK_INTERVAL);
            let Ok(withdrawn) = tokio::task::spawn_blocking(wait).await else { return };
            self.withdrawn.send_if_modified(|it| std::mem::replace(it, withdrawn) != withdrawn);
            let mut progress = self.progress.clone();
            timeout(LOOK_INTERVAL, progress.wait_for(|it| it.commit >= withdrawn)).await.ok();
            self.release(&mut self.nodes.lock());
        }
    }

    /// Ends the lease of a node that holds up a withdrawal, if the process that had it is surely gone.
    async fn look_after(&self, node: Member) {
        let mut complained_of = None;
        loop {
            let withdrawn = *self.withdrawn.borrow();
            sleep(LOOK_INTERVAL).await;
            let lease = self.nodes.lock()[&node.name];
            let left = lease.until.since(BootTime::now());
            if lease.confirmed >= withdrawn || left.is_zero() {
                continue;
            }
            // A process that is catching up has never asked for a lease.
            let status = node::admin::status_of(&self.cluster, &node, STATUS_WAIT_MAX);
            let has_none = is_gone(&self.cluster, &node).await
                || status.await.is_ok_and(|it| it.state == State::CatchingUp);
            // It may have been removed, and added again elsewhere.
            let has_moved =
                self.addresses.lock().get(&node.name).is_some_and(|it| *it != node.address);
            if has_none && !has_moved {
                let mut nodes = self.nodes.lock();
                // Unless a new process has been granted one meanwhile.
                if let Some(same) = nodes.get_mut(&node.name).filter(|it| **it == lease) {
                    same.until = BootTime::default();
                }
                self.release(&mut nodes);
            } else if complained_of.replace(lease.until) != Some(lease.until) {
                tracing::info!(
                    "a withdrawal of rights waits for {}, or for its lease to end in {left:.0?}",
                    node.name
                );
            }
        }
    }
}

/// The leases of all processes with this name that have yet to end.
fn running_under<'a>(
    nodes: &'a BTreeMap<String, Lease>,
    name: &str,
) -> impl Iterator<Item = (&'a String, &'a Lease)> {
    let now = BootTime::now();
    nodes.iter().filter(move |(key, it)| key.split(' ').next() == Some(name) && it.until > now)
}

/// The holder's clock may be a tenth slower.
fn end_of(length: Duration) -> BootTime {
    BootTime::now() + length.saturating_add(length / 10)
}

/// A node that the file now has elsewhere, or lacks, may have been stopped since the last leader named it.
async fn without_the_gone(cluster: &ClusterConfig, earlier: Vec<Holder>) -> Vec<Holder> {
    let listed = node::roster::readers(cluster);
    let unless_gone = async |holder: Holder| {
        let Holder { node, asked_from } = &holder;
        let has_moved = asked_from.as_ref().is_some_and(|it| *it != node.address);
        (listed.contains(node) || has_moved || !is_gone(cluster, node).await).then_some(holder)
    };
    join_all(earlier.into_iter().map(unless_gone)).await.into_iter().flatten().collect()
}

fn one_for_each_name(all: Vec<Holder>) -> Vec<Holder> {
    let mut by_name = BTreeMap::<String, Holder>::new();
    for holder in all {
        let first = by_name.entry(holder.node.name.clone()).or_insert(holder.clone());
        first.asked_from = match (first.asked_from.take(), holder.asked_from) {
            (Some(one), Some(other)) if one != other => Some(SEVERAL.to_owned()),
            (one, other) => one.or(other),
        };
    }
    by_name.into_values().collect()
}

/// Whether its ports on this machine are free, or another node has the one that it would keep to its end.
async fn is_gone(cluster: &ClusterConfig, node: &Member) -> bool {
    let is_here = node.admin_address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    is_vacant(&node.address) && is_vacant(&node.admin_address)
        || is_here && node::admin::is_displaced(cluster, node, DISPLACED_WAIT_MAX).await
}

/// Whether it is an address of this machine at which nothing listens. A refused connection would not
/// prove that, since a firewall can refuse too. A node that is starting can bind it all the same.
fn is_vacant(address: &str) -> bool {
    let Ok(address) = address.parse::<SocketAddr>() else { return false };
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)
    };
    address.ip().is_loopback() && bind().is_ok()
}
