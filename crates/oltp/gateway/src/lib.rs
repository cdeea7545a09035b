//! One address for applications, which follows failover and shares a few backends among many sessions.
//!
//! It only passes on what a primary sent, and holds that until the same primary's log is on a majority
//! as far as the bytes are marked. A wrong idea of who leads costs time, never a right answer. The
//! README beside this crate has that argument, and why sharing cannot be noticed.

mod analysts;
mod backend;
mod batch;
mod cancel;
mod control;
mod distance;
mod drain;
#[doc(hidden)]
pub mod fuzz;
mod gate;
mod heir;
mod latecomers;
mod leader;
mod link;
mod login;
mod luggage;
mod metrics;
mod parties;
mod pool;
mod protocol;
mod relay;
mod runner;
mod session;
mod shape;
mod shortcut;
mod silence;
mod sleepers;
mod turns;
mod waiting;
mod workers;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use nix::sys::resource::{Resource, getrlimit};
use node::lobby::Lobby;
use node::{NodeConfig, Role, State, Status};
use shim::pooling::{DRAIN_TIME_MAX, GATEWAY_SESSIONS_MAX};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::backend::Dialer;
use crate::cancel::Request;
use crate::control::Control;
use crate::heir::Heir;
pub use crate::heir::{Predecessor, linger};
use crate::leader::LeaderWatch;
use crate::turns::CrowdTurns;
use crate::workers::Workers;

/// Connections beyond the sessions: those still to say what they want, and those being refused.
const NEWCOMERS: RangeInclusive<u64> = 128..=4096;
const NEWCOMER_STAY_MIN: Duration = Duration::from_secs(3);
const LOGINS_MAX: usize = 256;
/// Logins that PostgreSQL has yet to answer. More would only queue there, until their time is up.
const GREETINGS_MAX: usize = 32;
/// For a login that PostgreSQL is slow with. One that waits for its client gives its place up sooner.
const LOGIN_STAY_MIN: Duration = Duration::from_secs(5);
/// Every application server reconnects at once after a failover. The kernel may cap this.
const LISTEN_BACKLOG: u32 = 16_384;
const PREDECESSOR_GONE_WITHIN: Duration = Duration::from_secs(30);
/// For sessions that keep leaving for an heir. Logins wait meanwhile.
const MOVING_TIME_MAX: Duration = Duration::from_secs(30);
/// For an heir to reach the primary. Until then its predecessor answers for the sessions that have moved.
const REACHING_TIME_MAX: Duration = Duration::from_secs(2);
/// For a question that the primary has put to the heir, and has yet to put to its predecessor.
const LAST_QUESTION_WITHIN: Duration = Duration::from_millis(200);
const STOP_LOOK_EVERY: Duration = Duration::from_millis(10);

/// What all sessions share.
struct Gateway {
    leaders: LeaderWatch,
    workers: Arc<Workers>,
    dialer: Arc<Dialer>,
    sessions: Semaphore,
    own_backends: Semaphore,
    crowd_turns: CrowdTurns,
    crowds: shape::Crowds,
    lengths: shape::Lengths,
    logins: Arc<Lobby>,
    greetings: Semaphore,
    /// Those who wait for a place in `logins`, by their numbers.
    login_queue: parking_lot::Mutex<BTreeSet<u64>>,
    /// Logins that wait for their clients without a backend, oldest first. Each ends when its entry is dropped.
    silent_logins: parking_lot::Mutex<VecDeque<oneshot::Sender<()>>>,
    cancels: cancel::Directory,
    /// The addresses of the cluster's other gateways.
    others: Vec<String>,
    control: Control,
    has_reached_primary: CancellationToken,
    sessions_numbered: AtomicU64,
    heir: OnceLock<Heir>,
    /// Until it has sent its last session.
    predecessor: Weak<Predecessor>,
    /// It is cancelled then. Before, a login could take the id or the place of a session that is on its way.
    takes_logins: CancellationToken,
}

impl Gateway {
    fn next_session_number(&self) -> u64 {
        self.sessions_numbered.fetch_add(1, Ordering::Relaxed)
    }
}

/// Runs the gateway role until `stop`. `pages` are served beside its status, to whomever they admit.
pub async fn run(
    config: NodeConfig,
    pages: axum::Router,
    mut predecessor: Option<Predecessor>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let address = &config.me()?.address;
    let listeners = match &mut predecessor {
        Some(predecessor) => predecessor.take_ports(),
        None => async { Ok((listen(address).await?, analysts::listen(&config).await)) }.await,
    };
    let (listener, for_analysts) =
        listeners.with_context(|| format!("cannot listen on {address}"))?;
    let limits = &config.cluster.gateway;
    let no_threads = "cannot start the gateway's threads";
    let dialer = Arc::new(Dialer::new(&config.cluster));
    let workers = Workers::start(&config, &dialer).context(no_threads)?;
    let gate_thread = workers::start_thread("gate").context(no_threads)?;
    let leader = leader::follow(config.cluster.clone(), gate_thread);
    if let Some(listener) = &for_analysts {
        let serving = analysts::serve(
            listener.try_clone()?,
            config.cluster.clone(),
            Role::Query,
            dialer.clone(),
        );
        workers::start_thread("analysts").context(no_threads)?.spawn(serving);
    }
    tokio::spawn(analysts::serve_replicas(config.clone(), dialer.clone()));

    let known = leader.clone();
    let status = move || {
        let primaries = Some(leader::primaries());
        let term = known.borrow().as_ref().map(|leader| leader.term);
        let problem = term.is_none().then(|| "no primary leads".to_owned());
        let acknowledged = Some(leader::furthest_commit());
        Status { state: State::Up, term, problem, acknowledged, primaries, ..Status::default() }
    };
    let routes = node::testimony::routes(config.cluster.epoch, leader::furthest_commit)
        .merge(node::testimony::commit_routes(config.cluster.epoch, leader::commits));

    // A session takes two descriptors.
    let (files_max, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let newcomers_max = (files_max / 32).clamp(*NEWCOMERS.start(), *NEWCOMERS.end());
    let sessions_max =
        (files_max.saturating_sub(3 * newcomers_max) / 2).clamp(1, GATEWAY_SESSIONS_MAX);
    metrics::register();
    metrics::SESSIONS_MAX.set(sessions_max as i64);
    let (control, questions) = Control::new();
    // Not its place among the gateways, which differs between configurations while one is added or removed.
    let number = config.name.rsplit('-').next().and_then(|it| it.parse().ok());
    let others = config.cluster.with_role(Role::Gateway).filter(|it| it.name != config.name);
    let predecessor = predecessor.map(Arc::new);
    let gateway = Arc::new(Gateway {
        leaders: leader,
        workers: workers.clone(),
        dialer,
        sessions: Semaphore::new(sessions_max as usize),
        own_backends: Semaphore::new(limits.own_backends as usize),
        crowd_turns: CrowdTurns::new(workers.turns),
        crowds: Default::default(),
        lengths: Default::default(),
        logins: Lobby::new("logins", LOGINS_MAX, LOGIN_STAY_MIN),
        greetings: Semaphore::new(GREETINGS_MAX),
        login_queue: Default::default(),
        silent_logins: Default::default(),
        cancels: cancel::Directory::new(number.unwrap_or_default()),
        others: others.map(|it| it.address.clone()).collect(),
        control,
        has_reached_primary: CancellationToken::new(),
        sessions_numbered: AtomicU64::new(0),
        heir: OnceLock::new(),
        predecessor: predecessor.as_ref().map(Arc::downgrade).unwrap_or_default(),
        takes_logins: CancellationToken::new(),
    });
    tokio::spawn(control::keep_connected(gateway.clone(), questions));

    let newcomers = Lobby::new("newcomers", newcomers_max as usize, NEWCOMER_STAY_MIN);
    let connections = Arc::new(());
    // The process may outlive the gateway, and its sessions must not.
    let cut_off = CancellationToken::new();
    let spawn = |number, serving: BoxFuture<'static, Option<()>>| {
        let (open, cut_off) = (connections.clone(), cut_off.child_token());
        let serving = cut_off.run_until_cancelled_owned(serving);
        workers
            .clone()
            .spawn(number, serving.map(Option::flatten).inspect(move |_| drop(open)).boxed());
    };
    let mut in_turn = workers.all.iter().enumerate().cycle();
    let accepting = async {
        for (number, worker) in workers.all.iter().enumerate().cycle() {
            let (client, visitor) = newcomers.accept(&listener).await;
            if let Ok(client) = client.into_std() {
                let serving = login::serve(client, visitor, gateway.clone(), worker.pool.clone());
                spawn(number, serving.boxed());
            }
        }
    };
    let until_succeeded = async {
        if let Some(predecessor) = predecessor {
            let mut count = 0;
            while let Some(((client, papers), (number, worker))) =
                predecessor.clone().next_session().await.zip(in_turn.next())
            {
                let serving =
                    login::take_over(client, papers, gateway.clone(), worker.pool.clone());
                let line = predecessor.clone();
                let serving = async move {
                    // By its first wait it is in the directory. The predecessor stays until then.
                    let mut serving = std::pin::pin!(serving);
                    let ended = serving.as_mut().now_or_never();
                    drop(line);
                    if let Some(outcome) = ended { outcome } else { serving.await }
                };
                spawn(number, serving.boxed());
                count += 1;
            }
            timeout(REACHING_TIME_MAX, gateway.has_reached_primary.cancelled()).await.ok();
            drop(predecessor);
            let (since, admin_address) = (Instant::now(), &config.me()?.admin_address);
            while listen(admin_address).await.is_err() && since.elapsed() < PREDECESSOR_GONE_WITHIN
            {
                sleep(STOP_LOOK_EVERY).await;
            }
            tracing::info!("has taken over {count} sessions");
        }
        node::admin::serve_with_outsiders(&config, status, routes, pages).await?;
        gateway.takes_logins.cancel();
        let succeeded = Heir::await_one(&config, &listener, for_analysts.as_ref());
        let succeeded = succeeded.inspect_err(|error| {
            tracing::warn!("a restart will end this gateway's sessions: {error:#}")
        });
        tokio::select! {
            () = stop => {}
            Ok(heir) = succeeded => drop(gateway.heir.set(heir)),
        }
        anyhow::Ok(())
    };
    tokio::select! {
        () = accepting => {}
        outcome = until_succeeded => outcome?,
    }
    drop(listener);
    let seeing_off = see_sessions_off(&gateway, &connections, &cut_off);
    let Some(heir) = gateway.heir.get() else {
        seeing_off.await;
        return Ok(());
    };
    let until_heir_has_all = async {
        tokio::select! {
            () = heir.take_cancels(&gateway.cancels) => {}
            () = cut_off.cancelled().then(|()| sleep(REACHING_TIME_MAX)) => heir.hang_up(),
        }
    };
    tokio::join!(seeing_off, until_heir_has_all);
    sleep(LAST_QUESTION_WITHIN).await;
    Ok(())
}

/// Each session ends or leaves between two transactions, so that no commit is left in doubt.
async fn see_sessions_off(gateway: &Gateway, connections: &Arc<()>, cut_off: &CancellationToken) {
    let (stopped_at, heir) = (Instant::now(), gateway.heir.get());
    let time_max =
        || if heir.is_some_and(Heir::is_taking) { MOVING_TIME_MAX } else { DRAIN_TIME_MAX };
    while Arc::strong_count(connections) > 1 && stopped_at.elapsed() < time_max() {
        gateway.cancels.tell_all(|| match heir {
            Some(_) => Request::Wake,
            None => Request::Terminate(oneshot::channel().0),
        });
        sleep(STOP_LOOK_EVERY).await;
    }
    heir.inspect(|heir| heir.say_that_is_all());
    cut_off.cancel();
}

async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
