//! For how long this node may go by the roles and privileges that it has, without knowing that they are the latest.
//!
//! The leading primary grants that time, and until it is over acknowledges no withdrawal of a right that
//! this node has not confirmed. While none leads, the node takes it: whoever leads next assumes that it has.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use futures::future::select_ok;
use logclient::Directory;
use node::clock::BootTime;
use node::roles_lease::{self, Grant, LAPSE, Renewal, WATCH_TIME};
use node::{ClusterConfig, NodeConfig, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::positions::Positions;

const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// It ends by either clock. A machine that was paused may have only its wall clock put right.
#[derive(Default)]
pub struct Lease(Mutex<Option<(BootTime, SystemTime)>>);

impl Lease {
    /// If so, a catalog that is taken after this call lacks no withdrawal that was acknowledged before it.
    pub fn is_held(&self) -> bool {
        self.0.lock().is_some_and(|(end, date)| BootTime::now() < end && SystemTime::now() < date)
    }

    pub async fn keep(&self, config: &NodeConfig, positions: &Positions) -> Infallible {
        // A leader assumes no more than it would grant, and nothing of a node that it does not know.
        let last_granted = &Mutex::new(Grant::default());
        loop {
            let renewed = async {
                while self.renew(config, positions, last_granted).await.is_err() {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let meanwhile = async {
                sleep(WATCH_TIME).await;
                loop {
                    sleep(WATCH_TIME).await;
                    let length = last_granted.lock().length;
                    self.take_if_leaderless(&config.cluster, positions, length).await;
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
        positions: &Positions,
        length: Duration,
    ) {
        // The leader's clock may be a tenth slower.
        let lapse = LAPSE + LAPSE / 8;
        let length = cluster.lease + lapse + length;
        let end = (BootTime::now() + length, SystemTime::now() + length);
        if Directory::of(cluster).stays_leaderless(lapse).await
            && positions.latest(Instant::now() + LAPSE).await.is_ok()
        {
            *self.0.lock() = Some(end);
        }
    }

    /// Returns when the next renewal is due.
    async fn renew(
        &self,
        config: &NodeConfig,
        positions: &Positions,
        last_granted: &Mutex<Grant>,
    ) -> anyhow::Result<()> {
        let (cluster, current_at) = (&config.cluster, BootTime::now());
        let position = positions.latest(Instant::now() + CATCH_UP_WAIT_MAX).await?.position;
        // Counted from when it was current, so a node that is behind cannot keep a withdrawal waiting.
        let (asked_at, date) = (BootTime::now(), SystemTime::now());
        let length = cluster.query.roles_age_max.saturating_sub(asked_at.since(current_at));
        let (name, address) = (config.name.clone(), cluster.member(&config.name)?.address.clone());
        let shares_name = last_granted.lock().shares_name;
        let renewal =
            &Renewal { epoch: cluster.epoch, name, address, position, length, shares_name };
        let asking = Vec::from_iter(cluster.with_role(Role::Primary).map(|primary| {
            Box::pin(async move {
                anyhow::Ok((primary, roles_lease::renew(cluster, primary, renewal).await?))
            })
        }));
        anyhow::ensure!(!asking.is_empty(), "there is no primary");
        let ((leader, grant), _) = select_ok(asking).await?;
        *self.0.lock() = Some((asked_at + grant.length, date + grant.length));
        *last_granted.lock() = grant;
        roles_lease::watch(cluster, leader, position).await
    }
}
