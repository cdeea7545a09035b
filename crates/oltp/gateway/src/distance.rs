//! How far away the leader is, and how many turns that takes up.
//!
//! A turn is held from a request's leaving to its reply's coming. So at a gateway on another machine most turns are on the
//! wire, where they give the primary no work. As many are added. They grow with the answers, and so shrink if the primary slows. See journal 390.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::net::TcpStream;

/// The first few round trips are measured one after another, and count only together.
const FIRST_SAMPLES: u32 = 8;
/// Each needs a backend. This is times the worker's own turns.
const TRAVELLING_MAX: usize = 7;

/// Zero while the leader is on this machine.
#[derive(Default)]
pub struct Distance {
    round_trip_us: AtomicU64,
}

/// The round trips of one control connection. PostgreSQL does next to nothing for them, so the shortest is the network's.
pub struct Survey<'a> {
    distance: &'a Distance,
    is_far: bool,
    samples: u32,
    shortest: Duration,
}

impl Distance {
    pub fn survey(&self, socket: &TcpStream) -> Survey<'_> {
        let ends = socket.local_addr().ok().zip(socket.peer_addr().ok());
        let is_far = ends.is_some_and(|(own, peer)| own.ip() != peer.ip());
        if !is_far {
            self.round_trip_us.store(0, Relaxed);
        }
        Survey { distance: self, is_far, samples: 0, shortest: Duration::MAX }
    }

    pub fn is_far(&self) -> bool {
        self.round_trip_us.load(Relaxed) > 0
    }

    /// For a worker with so many turns, which has had so many requests answered in that time.
    pub fn travelling_turns(&self, turns: usize, requests: usize, time: Duration) -> usize {
        let travelling = requests as u128 * u128::from(self.round_trip_us.load(Relaxed));
        (travelling.div_euclid(time.as_micros().max(1)) as usize).min(TRAVELLING_MAX * turns)
    }
}

impl Survey<'_> {
    /// Returns whether another should be measured at once.
    pub fn note(&mut self, round_trip: Duration) -> bool {
        self.samples = self.samples.saturating_add(1);
        self.shortest = self.shortest.min(round_trip);
        if self.is_far && self.samples >= FIRST_SAMPLES {
            self.distance.round_trip_us.store(self.shortest.as_micros() as u64, Relaxed);
        }
        self.is_far && self.samples < FIRST_SAMPLES
    }
}
