//! Keeps an upgrade from turning into a failover.
//!
//! A leader that speaks another version of the pageservers' protocol loses them as they are upgraded, and
//! would give way to the first offer, whatever its unlogged tables hold. So an offer names its protocol,
//! and one that any leader takes is made only during a handover.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Method;
use axum::routing::post;
use futures::future::{join_all, select_ok};
use node::{ClusterConfig, Role, State};
use pageclient::protocol::PROTOCOL;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::UNLOGGED_BAR_PATH;

const INVITATION_PATH: &str = "/take-over";
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const INVITATION_AGE_MAX: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// By then a leader has dropped a safekeeper's connection that is silent.
const OFFER_DELAY_MAX: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Upgrade {
    cluster: Arc<ClusterConfig>,
    /// When a handover last asked for offers.
    invited: Arc<Mutex<Option<Instant>>>,
}

impl Upgrade {
    pub fn new(cluster: &ClusterConfig) -> Upgrade {
        Upgrade { cluster: Arc::new(cluster.clone()), invited: Arc::default() }
    }

    pub fn routes(&self) -> Router {
        let invited = self.invited.clone();
        let invite = async move || *invited.lock() = Some(Instant::now());
        Router::new().route(INVITATION_PATH, post(invite))
    }

    /// The command's bar ends with the command, and an offer may outlive it. So this holds one of its own.
    pub async fn offer_when_invited(&self, offer: impl Fn()) -> Infallible {
        let invited_within = |age| self.invited.lock().filter(|at| at.elapsed() < age);
        loop {
            if invited_within(INVITATION_AGE_MAX).is_some()
                && let Ok(Ok(_bar)) = timeout(ANSWER_WITHIN, self.bar_leader()).await
            {
                let barred_at = Instant::now();
                while invited_within(INVITATION_AGE_MAX + OFFER_DELAY_MAX).is_some() {
                    if invited_within(INVITATION_AGE_MAX) > Some(barred_at) {
                        offer();
                    }
                    sleep(REPEAT_INTERVAL).await;
                }
            }
            sleep(REPEAT_INTERVAL).await;
        }
    }

    /// Gives none for a leader that keeps its pageservers, or is too old to have bars.
    async fn bar_leader(&self) -> anyhow::Result<Option<impl Send>> {
        let ask = |member| {
            Box::pin(async move {
                let status = node::admin::status_of(&self.cluster, member, ANSWER_WITHIN).await?;
                anyhow::ensure!(status.state == State::Leading, "it does not lead");
                Ok((member, status.page_protocol))
            })
        };
        let asks = Vec::from_iter(self.cluster.with_role(Role::Primary).map(ask));
        let ((leader, protocol), _) = select_ok(asks).await?;
        if protocol == Some(PROTOCOL.version.into()) {
            return Ok(None);
        }
        match node::admin::open_stream(&self.cluster, leader, UNLOGGED_BAR_PATH).await {
            Err(error) if node::admin::lacks_route(&error) => Ok(None),
            bar => bar.map(Some),
        }
    }
}

/// Lets the waiting primaries offer themselves to any leader, for as long as this is polled.
pub async fn invite(cluster: &ClusterConfig) -> Infallible {
    let keep_inviting = async |member| loop {
        let request = node::admin::request(cluster, member, Method::POST, INVITATION_PATH);
        request.timeout(INVITATION_AGE_MAX).send().await.ok();
        sleep(REPEAT_INTERVAL).await;
    };
    let _: Vec<Infallible> = join_all(cluster.with_role(Role::Primary).map(keep_inviting)).await;
    std::future::pending().await
}
