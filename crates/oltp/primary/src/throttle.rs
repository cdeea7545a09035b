//! Slows writers, smoothly, when they outrun the pageservers.
//!
//! A successor cannot boot, and an evicted page cannot be read, until a pageserver has caught up. So
//! their lag is what a failover will cost. Pageservers that do not answer at all are not waited for.
//!
//! Long before that, the shim slows just the transactions that write in bulk, by what it is told here.
//! So it does while they outrun the bucket, since a pageserver whose disk is full stops for all tables.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use futures::future::join_all;
use node::ClusterConfig;
use pageclient::PageClient;
use shim::Channel;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::metrics;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While the log moves this fast, bulk writers must soon know that they may go on.
const BUSY_BYTES_PER_POLL: u64 = 256 << 10;
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(10);
const BUSY_POLLS: u32 = 50;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);
/// Longer than a start, or the move to another replica.
const SILENCE_UNREPORTED: Duration = Duration::from_secs(10);

/// The price of a byte of log rises in a straight line between these two lags.
const LAG_BYTES_FREE: u64 = 128 << 20;
const LAG_BYTES_SLOWEST: u64 = 1024 << 20;
const BYTES_PER_SECOND_SLOWEST: f64 = 8e6;

/// Timers cannot keep a shorter delay, so small debts are let run up to this.
const DEBT_UNCOLLECTED: Duration = Duration::from_millis(2);

/// Bulk writers may be ahead by what the pageservers apply in this time, which is what `latest` then waits. See journal 352.
const WINDOW_TIME: Duration = Duration::from_millis(60);
const WINDOW_BYTES: RangeInclusive<u64> = 4 << 20..=32 << 20;
const RATE_TIME: Duration = Duration::from_millis(480);

/// Where the pageservers have been within [`RATE_TIME`].
#[derive(Default)]
struct Window(VecDeque<(Instant, Lsn)>);

impl Window {
    fn end(&mut self, now: Instant, applied: Lsn) -> Lsn {
        self.0.retain(|(at, _)| now - *at <= RATE_TIME);
        self.0.push_back((now, applied));
        let bytes =
            applied.bytes_since(self.0[0].1) as f64 * WINDOW_TIME.div_duration_f64(RATE_TIME);
        applied + (bytes as u64).clamp(*WINDOW_BYTES.start(), *WINDOW_BYTES.end())
    }
}

#[derive(Clone)]
pub struct Throttle {
    applied: watch::Receiver<Option<Lsn>>,
    answered_at: watch::Receiver<Instant>,
    paid_at: Option<Instant>,
}

impl Throttle {
    pub fn start(pages: PageClient) -> Throttle {
        // An alert on its rate must see it at zero first.
        metrics::THROTTLED_SECONDS.inc_by(0.0);
        let (sender, applied) = watch::channel(None);
        let (answers, answered_at) = watch::channel(Instant::now());
        tokio::spawn(async move {
            let mut busy_polls = 0;
            while !sender.is_closed() {
                let now = timeout(ANSWER_WAIT_MAX, pages.applied()).await.ok().and_then(Result::ok);
                if now.is_some() {
                    answers.send_replace(Instant::now());
                }
                let moved = now
                    .zip(sender.send_replace(now))
                    .map_or(0, |(now, last)| now.bytes_since(last));
                let is_busy = moved >= BUSY_BYTES_PER_POLL;
                busy_polls = if is_busy { BUSY_POLLS } else { busy_polls.saturating_sub(1) };
                sleep(if busy_polls > 0 { BUSY_POLL_INTERVAL } else { POLL_INTERVAL }).await;
            }
        });
        Throttle { applied, answered_at, paid_at: None }
    }

    /// Keeps the shim informed, for as long as this is polled.
    pub async fn pace_bulk_writers(mut self, channel: Arc<Channel>, cluster: ClusterConfig) {
        let follow_lag = async {
            let mut window = Window::default();
            while self.applied.changed().await.is_ok() {
                let applied = *self.applied.borrow_and_update();
                channel.set_bulk_limit(applied.map(|it| window.end(Instant::now(), it)));
                metrics::PACED_SECONDS.inc_by(channel.take_paced().as_secs_f64());
            }
        };
        let follow_backlog = async {
            loop {
                let shards = (0..cluster.shard_count()).map(|shard| has_backlog(&cluster, shard));
                channel.set_backlog(join_all(shards).await.contains(&true));
                sleep(BACKLOG_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = follow_lag => {}
            () = follow_backlog => {}
        }
    }

    pub fn charge(&mut self, bytes: usize, commit: Lsn) {
        let lag_bytes = self.lag_bytes(commit);
        metrics::PAGESERVER_LAG_BYTES.set(lag_bytes as i64);
        self.paid_at = (lag_bytes > LAG_BYTES_FREE).then(|| {
            let (now, delay) = (Instant::now(), delay(bytes, lag_bytes));
            metrics::THROTTLED_SECONDS.inc_by(delay.as_secs_f64());
            self.paid_at.map_or(now, |paid_at| paid_at.max(now)) + delay
        });
    }

    pub async fn wait(&self) {
        if let Some(paid_at) =
            self.paid_at.filter(|&paid_at| paid_at > Instant::now() + DEBT_UNCOLLECTED)
        {
            sleep_until(paid_at).await;
        }
    }

    /// Why writers are being slowed, or may have to wait.
    pub fn complaint(&self, commit: Lsn) -> Option<String> {
        if !self.reaches_pageservers() {
            return Some(
                "no pageserver of a shard answers, so pages that are not cached cannot be read"
                    .to_owned(),
            );
        }
        let lag_bytes = self.lag_bytes(commit);
        (lag_bytes > LAG_BYTES_FREE).then(|| {
            format!("writers are slowed because the pageservers are {} MB behind", lag_bytes >> 20)
        })
    }

    /// For a primary that waits, and would otherwise be found out only when it is needed.
    pub fn waiters_complaint(&self) -> Option<String> {
        let complaint = "no pageserver of a shard answers it, so it could not take over. If they have moved, restart it";
        (self.answered_at.borrow().elapsed() > SILENCE_UNREPORTED).then(|| complaint.to_owned())
    }

    /// Gives how far the pageservers have come, once that is beyond `position`.
    pub async fn until_applied_beyond(&mut self, position: Lsn) -> Lsn {
        let applied = self.applied.wait_for(|applied| *applied > Some(position)).await;
        applied.ok().and_then(|applied| *applied).unwrap_or(position)
    }

    pub fn reaches_pageservers(&self) -> bool {
        self.applied.borrow().is_some()
    }

    pub fn lag_bytes(&self, commit: Lsn) -> u64 {
        self.applied.borrow().map_or(0, |applied| commit.bytes_since(applied))
    }
}

/// One replica with room is enough, so one that is stuck slows nobody.
async fn has_backlog(cluster: &ClusterConfig, shard: u32) -> bool {
    let replicas = cluster.nodes().replicas(shard);
    let ask = |member| node::admin::status_of(cluster, member, ANSWER_WAIT_MAX);
    let statuses = join_all(replicas.iter().map(ask)).await;
    let serving = statuses.iter().flatten().filter(|status| status.is_serving());
    serving.map(|status| status.has_backlog).min().unwrap_or(false)
}

fn delay(bytes: usize, lag_bytes: u64) -> Duration {
    let severity = lag_bytes.saturating_sub(LAG_BYTES_FREE) as f64
        / (LAG_BYTES_SLOWEST - LAG_BYTES_FREE) as f64;
    // One huge record has already been sent when it is charged, and must not stop all others for long.
    Duration::from_secs_f64((severity.min(1.0) * bytes as f64 / BYTES_PER_SECOND_SLOWEST).min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_follows_the_rate_up_and_down() {
        let (mut window, mut now, mut applied) = (Window::default(), Instant::now(), Lsn(0));
        let mut after_a_second_at = |megabytes: u64| {
            let poll = |_| {
                (now, applied) = (now + BUSY_POLL_INTERVAL, applied + megabytes * 10_000);
                window.end(now, applied).bytes_since(applied)
            };
            Vec::from_iter((0..100).map(poll))[99] / 1_000_000
        };
        assert_eq!([10, 200, 5000, 100, 0].map(&mut after_a_second_at), [4, 12, 33, 6, 4]);
    }

    #[test]
    fn the_delay_grows_with_the_lag_and_has_a_limit() {
        let delay_ms = |lag_bytes| delay(800_000, lag_bytes).as_millis();
        assert_eq!(delay_ms(LAG_BYTES_FREE), 0);
        assert_eq!(delay_ms((LAG_BYTES_FREE + LAG_BYTES_SLOWEST) / 2), 50);
        assert_eq!(delay_ms(u64::MAX), 100);
    }
}
