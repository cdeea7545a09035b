//! Where connections wait until they have proved who they are.
//!
//! The lobby is bounded, and when it is full the one that has waited longest is thrown out. So
//! strangers who connect and say nothing can neither use up descriptors nor keep others out.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounter, IntGauge, IntGaugeVec, register_int_counter, register_int_gauge_vec};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::sleep;

const VISITORS_MAX: usize = 1024;
const STAY_MIN: Duration = Duration::from_secs(1);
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

pub struct Lobby {
    visitors_max: usize,
    /// Nobody is thrown out sooner, so that a crowd of honest clients is only made to queue.
    stay_min: Duration,
    arrivals: AtomicU64,
    waiting: IntGauge,
    visitors: Mutex<BTreeMap<u64, (Instant, Arc<Notify>)>>,
}

/// A place in a lobby, until it is admitted or its last clone is dropped.
#[derive(Clone)]
pub struct Visitor(Arc<Place>);

struct Place {
    lobby: Arc<Lobby>,
    number: u64,
    address: SocketAddr,
    thrown_out: Arc<Notify>,
}

impl Lobby {
    pub fn new(name: &str, visitors_max: usize, stay_min: Duration) -> Arc<Lobby> {
        LazyLock::force(&REFUSED);
        Arc::new(Lobby {
            visitors_max,
            stay_min,
            arrivals: AtomicU64::new(0),
            waiting: WAITING.with_label_values(&[name]),
            visitors: Mutex::default(),
        })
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
        let thrown_out = Arc::new(Notify::new());
        loop {
            if let Some(number) = self.try_enter(&thrown_out) {
                return Visitor(Arc::new(Place {
                    lobby: self.clone(),
                    number,
                    address,
                    thrown_out,
                }));
            }
            sleep(RETRY_EVERY).await;
        }
    }

    fn try_enter(&self, thrown_out: &Arc<Notify>) -> Option<u64> {
        let mut visitors = self.visitors.lock();
        if visitors.len() >= self.visitors_max {
            let oldest =
                visitors.first_entry().filter(|it| it.get().0.elapsed() >= self.stay_min)?;
            oldest.remove().1.notify_one();
            REFUSED.inc();
        }
        let number = self.arrivals.fetch_add(1, Ordering::Relaxed);
        visitors.insert(number, (Instant::now(), thrown_out.clone()));
        self.waiting.set(visitors.len() as i64);
        Some(number)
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
        self.0.leave();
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
            () = self.0.thrown_out.notified() => None,
        }
    }
}

impl Place {
    fn leave(&self) {
        let mut visitors = self.lobby.visitors.lock();
        visitors.remove(&self.number);
        self.lobby.waiting.set(visitors.len() as i64);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Runs `handle` in a task of its own for each connection. Never returns.
pub async fn serve<F>(listener: TcpListener, handle: impl Fn(TcpStream, Visitor) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let port = listener.local_addr().expect("it is bound").port();
    let lobby = Lobby::new(&port.to_string(), VISITORS_MAX, STAY_MIN);
    loop {
        let (stream, visitor) = lobby.accept(&listener).await;
        tokio::spawn(visitor.clone().unless_thrown_out(handle(stream, visitor)));
    }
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
