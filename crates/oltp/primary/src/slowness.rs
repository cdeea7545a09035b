//! Whether the leader should give way because it is slow and another primary is not.
//!
//! Work of its own also makes a leader wait, and would follow it to its successor. So one that gets
//! a fifth of what the other's machine could give is overloaded, and stays. See journal/368.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use node::processes::Processes;
use parking_lot::Mutex;
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::pace::{Delays, Lack, Pace, SLOWER_BY};
use crate::succession::Spell;

/// Longer than one pause stays in a primary's figures once it is over.
const CONFIRMED_AFTER: Duration = Duration::from_secs(3);
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// A fifth of what the smallest disk and network of a cloud can do.
const BUSY_DISK_BYTES_PER_SECOND: f64 = 10e6;
const BUSY_NETWORK_BYTES_PER_SECOND: f64 = 25e6;

/// A primary that was well as soon as it had given way may have been slowed by leading, and claims
/// to be faster only after this. Its figures are all from afterwards once the second has passed.
const NO_CLAIM_FOR: Duration = Duration::from_secs(300);
const FIGURES_RENEWED_AFTER: Duration = Duration::from_secs(5);

/// What a waiting primary adds to its offer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    delays: Delays,
    cores: f64,
}

#[derive(Clone)]
pub struct Slowness {
    pub pace: Pace,
    cores: f64,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    outpaced: Spell,
    /// In the last offer that did, with the cores of its sender.
    suspicion: Option<(Lack, f64)>,
    verdict: Option<Lack>,
    gave_way_at: Option<Instant>,
}

impl Slowness {
    pub fn new(pace: Pace) -> Slowness {
        Slowness { pace, cores: node::container::cores(), shared: Arc::default() }
    }

    /// For a primary that waits.
    pub fn claim(&self) -> Option<Claim> {
        let (delays, mut shared) = (self.pace.delays(), self.shared.lock());
        shared.gave_way_at.take_if(|at| {
            at.elapsed() > NO_CLAIM_FOR || at.elapsed() > FIGURES_RENEWED_AFTER && delays.are_long()
        });
        shared.gave_way_at.is_none().then_some(Claim { delays, cores: self.cores })
    }

    /// For the leader.
    pub fn hear(&self, rival: &Claim) {
        if let Some(lack) = self.pace.delays().outpaced_by(&rival.delays) {
            let mut shared = self.shared.lock();
            if shared.outpaced.extend().is_zero() {
                shared.verdict = None;
            }
            shared.suspicion = Some((lack, rival.cores));
        }
    }

    /// Why it should give way now.
    pub fn verdict(&self) -> Option<String> {
        let shared = self.shared.lock();
        let lack =
            shared.verdict.filter(|it| shared.outpaced.goes_on() && !self.pace.is_over(*it))?;
        Some(format!("{}, and another primary is {SLOWER_BY} times faster", lack.describe()))
    }

    pub fn note_giving_way(&self) {
        self.shared.lock().gave_way_at = Some(Instant::now());
    }

    /// Looks at the leader's own work only while it is outpaced, since that reads of every process.
    pub async fn keep_judging(&self) -> Infallible {
        loop {
            if !self.shared.lock().outpaced.goes_on() {
                sleep(LOOK_INTERVAL).await;
                continue;
            }
            let (before, began) = (Work::so_far().await, Instant::now());
            sleep(CONFIRMED_AFTER).await;
            let (seconds, after) = (began.elapsed().as_secs_f64(), Work::so_far().await);
            let mut shared = self.shared.lock();
            let has_lasted = shared.outpaced.length() >= CONFIRMED_AFTER - LOOK_INTERVAL * 2;
            let is_idle = |(lack, cores): &(Lack, f64)| {
                before
                    .zip(after)
                    .is_some_and(|(old, new)| !new.is_busy(old, seconds, *lack, *cores))
            };
            shared.verdict = shared.suspicion.filter(|it| has_lasted && is_idle(it)).map(|it| it.0);
        }
    }
}

/// Of the supervisor and its PostgreSQL. The network's bytes are the machine's, without loopback.
#[derive(Clone, Copy, Default)]
struct Work {
    cpu_seconds: f64,
    disk_bytes: f64,
    network_bytes: f64,
}

impl Work {
    async fn so_far() -> Option<Work> {
        let read = || {
            let mut work = Work::default();
            for member in Processes::scan().family_of(std::process::id()) {
                // One that has ended is counted with its parent.
                let Ok(process) = Process::new(member.pid.cast_signed()) else { continue };
                let Ok(stat) = process.stat() else { continue };
                let ticks = (stat.utime + stat.stime) as f64 + (stat.cutime + stat.cstime) as f64;
                work.cpu_seconds += ticks / procfs::ticks_per_second() as f64;
                work.disk_bytes +=
                    process.io().map_or(0, |it| it.read_bytes + it.write_bytes) as f64;
            }
            let devices =
                procfs::net::dev_status().ok()?.into_values().filter(|it| it.name != "lo");
            work.network_bytes = devices.map(|it| (it.recv_bytes + it.sent_bytes) as f64).sum();
            Some(work)
        };
        spawn_blocking(read).await.ok()?
    }

    fn is_busy(self, before: Work, seconds: f64, lack: Lack, rivals_cores: f64) -> bool {
        let rate = |part: fn(Work) -> f64| (part(self) - part(before)) / seconds;
        rate(|it| it.cpu_seconds) * f64::from(SLOWER_BY) > rivals_cores
            || rate(|it| it.disk_bytes) > BUSY_DISK_BYTES_PER_SECOND
            || matches!(lack, Lack::Packets | Lack::RoundTrips)
                && rate(|it| it.network_bytes) > BUSY_NETWORK_BYTES_PER_SECOND
    }
}
