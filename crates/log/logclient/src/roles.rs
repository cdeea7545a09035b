//! For how long this node may go by the roles and privileges that it has, without knowing that they are the latest.
//!
//! The leading primary grants that time, and until it is over acknowledges no withdrawal of a right that
//! this node has not confirmed. While none leads, the node takes it: whoever leads next assumes that it has.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use base::Lsn;
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use node::clock::BootTime;
use node::roles_lease::{self, Grant, LAPSE, Renewal, WATCH_TIME};
use node::service::Process;
use node::{ClusterConfig, NodeConfig, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Directory;

const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(30);
const RETURN_WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// It ends by either clock. A machine that was paused may have only its wall clock put right.
#[derive(Default)]
pub struct RolesLease {
    end: Mutex<Option<(BootTime, SystemTime)>>,
    tell: Option<Box<dyn Fn(BootTime, SystemTime) + Send + Sync>>,
    /// Held while a renewal is on its way.
    renewing: tokio::sync::Mutex<()>,
}

/// Returns, with a position, once the node has every commit that was acknowledged before the call. It fails at the deadline.
pub trait CatchUp: AsyncFn(Instant) -> anyhow::Result<Lsn> {}
impl<F: AsyncFn(Instant) -> anyhow::Result<Lsn>> CatchUp for F {}

impl RolesLease {
    /// For a node whose sessions are in other processes. It is told each new end.
    pub fn telling(tell: impl Fn(BootTime, SystemTime) + Send + Sync + 'static) -> RolesLease {
        RolesLease { tell: Some(Box::new(tell)), ..RolesLease::default() }
    }

    fn set_end(&self, (end, date): (BootTime, SystemTime)) {
        *self.end.lock() = Some((end, date));
        self.tell.iter().for_each(|tell| tell(end, date));
    }

    /// If so, a catalog that is taken after this call lacks no withdrawal that was acknowledged before it.
    pub fn is_held(&self) -> bool {
        self.end.lock().is_some_and(|(end, date)| BootTime::now() < end && SystemTime::now() < date)
    }

    /// Until `stop`. It is then given back, so that no withdrawal waits for a node that has gone.
    pub async fn keep_until(
        &self,
        config: &NodeConfig,
        catch_up: impl CatchUp,
        stop: impl Future<Output = ()>,
    ) {
        let stopped = async {
            stop.await;
            // A renewal that arrived after the return would undo it.
            timeout(RETURN_WAIT_MAX, self.renewing.lock()).await
        };
        tokio::select! {
            _ = stopped => {}
            never = self.keep(config, catch_up) => match never {},
        }
        self.set_end((BootTime::default(), SystemTime::UNIX_EPOCH));
        let cluster = &config.cluster;
        let give_back =
            |primary| Box::pin(roles_lease::give_back(cluster, primary, RETURN_WAIT_MAX));
        let mut answers =
            FuturesUnordered::from_iter(cluster.with_role(Role::Primary).map(give_back));
        while answers.next().await.is_some_and(|it| it.is_err()) {}
    }

    pub async fn keep(&self, config: &NodeConfig, catch_up: impl CatchUp) -> Infallible {
        let catch_up = &catch_up;
        // A leader assumes no more than it would grant, and nothing of a node that it does not know.
        let last_granted = &Mutex::new(Grant::default());
        loop {
            let renewed = async {
                while self.renew(config, catch_up, last_granted).await.is_err() {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let meanwhile = async {
                sleep(WATCH_TIME).await;
                loop {
                    sleep(WATCH_TIME).await;
                    let length = last_granted.lock().length;
                    self.take_if_leaderless(&config.cluster, catch_up, length).await;
                }
            };
            tokio::select! {
                () = renewed => {}
                never = meanwhile => never,
            }
        }
    }

    async fn take_if_leaderless(
        &self,
        cluster: &ClusterConfig,
        catch_up: &impl CatchUp,
        length: Duration,
    ) {
        // The leader's clock may be a tenth slower.
        let lapse = LAPSE + LAPSE / 8;
        let length = cluster.lease + lapse + length;
        let end = (BootTime::now() + length, SystemTime::now() + length);
        if Directory::of(cluster).stays_leaderless(lapse).await
            && catch_up(Instant::now() + LAPSE).await.is_ok()
        {
            self.set_end(end);
        }
    }

    /// Returns when the next renewal is due.
    async fn renew(
        &self,
        config: &NodeConfig,
        catch_up: &impl CatchUp,
        last_granted: &Mutex<Grant>,
    ) -> anyhow::Result<()> {
        let (cluster, current_at) = (&config.cluster, BootTime::now());
        let position = catch_up(Instant::now() + CATCH_UP_WAIT_MAX).await?;
        // Counted from when it was current, so a node that is behind cannot keep a withdrawal waiting.
        let (asked_at, date) = (BootTime::now(), SystemTime::now());
        let length = cluster.query.roles_age_max.saturating_sub(asked_at.since(current_at));
        let (name, address) = (config.name.clone(), cluster.member(&config.name)?.address.clone());
        let shares_name = last_granted.lock().shares_name;
        let renewal = &Renewal {
            epoch: cluster.epoch,
            name,
            address,
            position,
            length,
            shares_name,
            process: Some(Process::own()),
        };
        let asking = Vec::from_iter(cluster.with_role(Role::Primary).map(|primary| {
            Box::pin(async move {
                anyhow::Ok((primary, roles_lease::renew(cluster, primary, renewal).await?))
            })
        }));
        anyhow::ensure!(!asking.is_empty(), "there is no primary");
        let under_way = self.renewing.lock().await;
        let ((leader, grant), _) = select_ok(asking).await?;
        drop(under_way);
        self.set_end((asked_at + grant.length, date + grant.length));
        *last_granted.lock() = grant;
        roles_lease::watch(cluster, leader, position).await
    }
}
