//! All that a running PostgreSQL needs: the log, word of how far that is committed, a hold, and a lease on rights.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use base::Lsn;
use logclient::{BoundRounds, LogSource, RolesLease};
use node::{ClusterConfig, State, Status};
use pageclient::{Hold, PageClient};
use shim::Channel;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::boot::Incarnation;
use crate::{Replica, feedback, metrics};

const LOOK_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// From then on it has a problem, and the gateway prefers the others.
const LAG_MAX: Duration = Duration::from_secs(2);

/// From then on a boot is the sooner way to the end of the log, though it ends the sessions.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

impl Replica {
    /// Returns once that PostgreSQL has stopped, with the reason.
    pub async fn follow(&self, incarnation: Incarnation) -> anyhow::Error {
        let Incarnation { mut server, channel, hold, position, .. } = incarnation;
        let log = (self.config.clone(), self.archive, channel.clone());
        let feeding = async move { feed(LogSource::new(&log.0, log.1, position), &log.2).await };
        let feeding = AbortOnDropHandle::new(self.log_thread.spawn(feeding));
        let postmaster_pid = Some(server.pid());
        let base = Status { postmaster_pid, problem: incarnation.complaint, ..Status::default() };
        let serving = async {
            if incarnation.may_lack_locks {
                self.await_locks(&channel).await;
            }
            tracing::info!("serving from {position}, after {:?}", incarnation.began_at.elapsed());
            metrics::BOOTS.inc();
            metrics::BOOT_SECONDS.set(incarnation.began_at.elapsed().as_secs_f64());
            self.serve(&channel, base).await
        };
        let Err(reason) = tokio::select! {
            reason = server.until_gone() => Err(reason),
            outcome = feeding => outcome.unwrap_or_else(|error| Err(error.into())),
            outcome = serving => outcome,
            outcome = self.watch_for_stall(&channel) => outcome,
            never = self.move_hold(hold, &channel) => match never {},
            never = feedback::keep_telling(&self.config, &channel) => match never {},
        };
        channel.fence();
        server.stop().await;
        reason
    }

    /// Without them, a table could be dropped or rewritten under a query.
    async fn await_locks(&self, channel: &Channel) {
        let position = loop {
            match node::feedback::ask_for_locks(&self.config.cluster).await {
                Ok(position) => break position,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
            let problem = "it waits for a leading primary to say which tables are locked";
            self.status.send_replace(crate::starting(Some(problem.to_owned())));
        };
        until_replayed(channel, position).await;
    }

    /// Nobody can log in before this.
    async fn serve(&self, channel: &Arc<Channel>, base: Status) -> Result<Infallible> {
        let (lag, trouble) = watch::channel(None);
        let report = || {
            let problem = trouble.borrow().clone().or(base.problem.clone());
            let consumed = Some(channel.replayed());
            self.status.send_replace(Status {
                state: State::Up,
                consumed,
                problem,
                ..base.clone()
            });
            metrics::CACHE_BYTES.set(channel.cache_use().bytes as i64);
        };
        report();
        let reporting = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                report();
            }
        };
        let answering = answer_rounds(self.config.cluster.clone(), channel.clone());
        let answering = AbortOnDropHandle::new(self.log_thread.spawn(answering));
        let told = channel.clone();
        let lease = RolesLease::telling(move |end, date| told.set_rights_until(end, date));
        let latest = async |deadline| timeout_at(deadline, self.catch_up(channel)).await?;
        tokio::select! {
            outcome = answering => outcome?,
            outcome = self.probe(channel, lag) => outcome,
            () = lease.keep_until(&self.config, latest, self.stop.cancelled()) => bail!("it is stopped"),
            never = reporting => never,
        }
    }

    /// Returns once the replay has all that was acknowledged before this call.
    async fn catch_up(&self, channel: &Channel) -> Result<Lsn> {
        let position = beyond_replay(self.rounds.committed_position(), channel).await?;
        until_replayed(channel, position).await;
        Ok(position)
    }

    async fn probe(
        &self,
        channel: &Channel,
        trouble: watch::Sender<Option<String>>,
    ) -> Result<Infallible> {
        loop {
            let began_at = Instant::now();
            let is_level =
                timeout(LAG_MAX, self.catch_up(channel)).await.ok().transpose()?.is_some();
            metrics::FRESHNESS_SECONDS.observe(began_at.elapsed().as_secs_f64());
            trouble.send_replace((!is_level).then(|| {
                format!("it is over {LAG_MAX:?} behind, or no majority of the safekeepers answers")
            }));
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// While no boot could do better, the sessions that read what is `available` are left alone.
    async fn watch_for_stall(&self, channel: &Channel) -> Result<Infallible> {
        let pages = PageClient::new(&self.config.cluster);
        loop {
            let position = self.rounds.committed_position().await;
            sleep(GIVE_UP_AFTER).await;
            if channel.replayed() < position {
                pages.until_applied(position).await;
                sleep(LAG_MAX).await;
                if channel.replayed() < position {
                    bail!("its replay was over {GIVE_UP_AFTER:?} behind");
                }
            }
        }
    }

    /// A fetch that is under way may be at the position of a moment ago.
    async fn move_hold(&self, hold: Hold, channel: &Channel) -> Infallible {
        let mut holds = [hold.clone(), hold];
        loop {
            sleep(PROBE_INTERVAL).await;
            holds.swap(0, 1);
            holds[1] = self.holder.following(channel.replayed());
        }
    }
}

async fn feed(mut log: LogSource, channel: &Channel) -> Result<Infallible> {
    loop {
        let bytes = log.next().await?;
        let mut rest = channel.feed(&bytes);
        while !rest.is_empty() {
            sleep(LOOK_INTERVAL).await;
            rest = channel.feed(rest);
        }
    }
}

/// All requests that have come since the last round began share the next.
async fn answer_rounds(cluster: ClusterConfig, channel: Arc<Channel>) -> Result<Infallible> {
    let (doorbell, rounds) = (channel.doorbell()?, BoundRounds::start(&cluster));
    loop {
        doorbell.rung(false).await?;
        channel.take_round().ok_or_else(|| anyhow!("a round was rung for, and is not wanted"))?;
        channel.finish_round(beyond_replay(rounds.bound(), &channel).await?);
        metrics::ROUNDS.inc();
    }
}

async fn beyond_replay(round: impl Future<Output = Lsn>, channel: &Channel) -> Result<Lsn> {
    let replayed = channel.replayed();
    let committed = round.await;
    ensure!(
        committed >= replayed,
        "it has replayed up to {replayed}, which the safekeepers' log lacks"
    );
    Ok(committed)
}

async fn until_replayed(channel: &Channel, position: Lsn) {
    while channel.replayed() < position {
        sleep(LOOK_INTERVAL).await;
    }
}
