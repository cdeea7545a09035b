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
use futures::future::join_all;
use node::{ClusterConfig, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const INVITATION_PATH: &str = "/take-over";
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const INVITATION_AGE_MAX: Duration = Duration::from_secs(1);

/// When a handover last asked for offers.
#[derive(Clone, Default)]
pub struct Upgrade(Arc<Mutex<Option<Instant>>>);

impl Upgrade {
    pub fn routes(&self) -> Router {
        let invited = self.0.clone();
        let invite = async move || *invited.lock() = Some(Instant::now());
        Router::new().route(INVITATION_PATH, post(invite))
    }

    pub fn is_invited(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < INVITATION_AGE_MAX)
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
