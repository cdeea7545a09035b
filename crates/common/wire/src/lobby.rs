//! Where connections wait until they have proved who they are.
//!
//! The lobby is bounded, and when it is full the one that has waited longest is thrown out. So
//! strangers who connect and say nothing can neither use up descriptors nor keep others out.
//! A crowd of honest clients queues in it, before the work of their logins begins.

mod places;

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounter, IntGauge, IntGaugeVec, register_int_counter, register_int_gauge_vec};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use self::places::{Places, Signals};

const VISITORS_MAX: usize = 1024;
const STAY_MIN: Duration = Duration::from_secs(1);
/// How long a queue waits for somebody to be admitted, where that takes a handshake and where it takes a login by password.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(1);
const LOGIN_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_FOR_TURN_EVERY: Duration = Duration::from_millis(200);
const RETRY_EVERY: Duration = Duration::from_millis(10);
/// So that a flood cannot fill the disk with the log of it.
const REFUSALS_LOGGED_PER_MINUTE: u32 = 60;

static WAITING: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "Connections yet to prove who they are";
    register_int_gauge_vec!("tidemark_lobby_connections", help, &["lobby"])
        .expect("the name is unique")
});
static REFUSED: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("tidemark_lobby_refused_total", "Connections that never proved it")
        .expect("the name is unique")
});

tokio::task_local! {
    static SERVED: Visitor;
}

pub struct Lobby {
    waiting: IntGauge,
    places: Mutex<Places>,
}

/// A place in a lobby, until it is admitted or its last clone is dropped.
#[derive(Clone)]
pub struct Visitor(Arc<Place>);

struct Place {
    lobby: Arc<Lobby>,
    number: u64,
    address: SocketAddr,
    signals: Arc<Signals>,
}

impl Lobby {
    /// Nobody is thrown out before `stay_min`. All may begin at once, so the caller must queue whatever is costly.
    pub fn new(name: &str, visitors_max: usize, stay_min: Duration) -> Arc<Lobby> {
        Lobby::of(name, Places::new(visitors_max, stay_min, None))
    }

    fn of(name: &str, places: Places) -> Arc<Lobby> {
        LazyLock::force(&REFUSED);
        Arc::new(Lobby { waiting: WAITING.with_label_values(&[name]), places: Mutex::new(places) })
    }

    pub async fn accept(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Visitor) {
        loop {
            match listener.accept().await {
                Ok((stream, address)) => return (stream, self.enter(address).await),
                Err(error) => {
                    complain(format_args!("cannot accept a connection: {error}"));
                    sleep(RETRY_EVERY).await;
                }
            }
        }
    }

    pub async fn enter(self: &Arc<Self>, address: SocketAddr) -> Visitor {
        let signals = Arc::default();
        loop {
            if let Some(entry) = self.change(|places, now| places.enter(&signals, now)) {
                REFUSED.inc_by(entry.has_thrown_out.into());
                let (lobby, number) = (self.clone(), entry.number);
                return Visitor(Arc::new(Place { lobby, number, address, signals }));
            }
            sleep(RETRY_EVERY).await;
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Places, Instant) -> T) -> T {
        let mut places = self.places.lock();
        let outcome = change(&mut places, Instant::now());
        self.waiting.set(places.count() as i64);
        outcome
    }
}

impl Visitor {
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    pub fn is_local(&self) -> bool {
        self.0.address.ip().to_canonical().is_loopback()
    }

    /// From now on it is not thrown out, and makes room for another.
    pub fn admit(&self) {
        self.0.leave(true);
    }

    pub fn refuse(&self, why: impl Display) {
        REFUSED.inc();
        complain(format_args!("refused a connection from {}: {why}", self.address()));
    }

    /// Does `work`, unless this visitor is thrown out first.
    pub async fn unless_thrown_out<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.0.signals.thrown_out.notified() => None,
        }
    }

    async fn until_its_turn(&self) {
        while timeout(LOOK_FOR_TURN_EVERY, self.0.signals.has_turn.notified()).await.is_err() {
            self.0.lobby.change(Places::give_turns);
        }
    }
}

impl Place {
    fn leave(&self, is_admitted: bool) {
        self.lobby.change(|places, now| places.leave(self.number, is_admitted, now));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave(false);
    }
}

/// Runs `handle` in a task of its own for each connection, once it has its turn. Never returns.
pub async fn serve<F>(listener: TcpListener, handle: impl Fn(TcpStream, Visitor) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    serve_with(HANDSHAKE_PATIENCE, listener, handle).await
}

/// As [`serve`], for PostgreSQL's clients, whose logins take longer.
pub async fn serve_logins<F>(listener: TcpListener, handle: impl Fn(TcpStream, Visitor) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    serve_with(LOGIN_PATIENCE, listener, handle).await
}

async fn serve_with<F: Future<Output = ()> + Send + 'static>(
    patience: Duration,
    listener: TcpListener,
    handle: impl Fn(TcpStream, Visitor) -> F,
) {
    let port = listener.local_addr().expect("it is bound").port();
    let lobby = Lobby::of(&port.to_string(), Places::new(VISITORS_MAX, STAY_MIN, Some(patience)));
    loop {
        let (stream, visitor) = lobby.accept(&listener).await;
        let work = Box::pin(handle(stream, visitor.clone()));
        tokio::spawn(async move {
            visitor.until_its_turn().await;
            SERVED.scope(visitor.clone(), visitor.unless_thrown_out(work)).await
        });
    }
}

/// For a task of [`serve`] whose connection is kept waiting on purpose. That stays in the lobby, and its turn goes to the next.
pub fn step_aside() {
    let _ =
        SERVED.try_with(|it| it.0.lobby.change(|places, now| places.step_aside(it.0.number, now)));
}

fn complain(complaint: impl Display) {
    static MINUTE: Mutex<Option<(Instant, u32)>> = Mutex::new(None);
    let mut minute = MINUTE.lock();
    minute.take_if(|(start, _)| start.elapsed() > Duration::from_secs(60));
    let (_, logged) = minute.get_or_insert_with(|| (Instant::now(), 0));
    if *logged < REFUSALS_LOGGED_PER_MINUTE {
        *logged += 1;
        tracing::warn!("{complaint}");
    }
}
