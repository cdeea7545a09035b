//! Keeps an upgrade from turning into a failover.
//!
//! A leader that speaks another version of the pageservers' protocol loses them as they are upgraded, and
//! would give way to the first offer, whatever its unlogged tables hold. So it gets offers only during a handover.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Method;
use axum::routing::post;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use node::{ClusterConfig, Role, State};
use pageclient::protocol::PROTOCOL;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const INVITATION_PATH: &str = "/take-over";
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const INVITATION_AGE_MAX: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Upgrade(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    /// Of the last primary that was seen to lead. `None` until all have been asked.
    is_leader_alike: Option<bool>,
    invited: Option<Instant>,
}

impl Upgrade {
    pub fn routes(&self) -> Router {
        let known = self.0.clone();
        let invite = async move || known.lock().invited = Some(Instant::now());
        Router::new().route(INVITATION_PATH, post(invite))
    }

    pub fn allows_offers(&self) -> bool {
        let known = self.0.lock();
        known.is_leader_alike == Some(true)
            || known.invited.is_some_and(|at| at.elapsed() < INVITATION_AGE_MAX)
    }

    pub async fn watch_leader(&self, cluster: &ClusterConfig) -> Infallible {
        loop {
            let ask = |member| node::admin::status_of(cluster, member, ANSWER_WITHIN);
            let mut answers =
                FuturesUnordered::from_iter(cluster.with_role(Role::Primary).map(ask));
            let mut is_alike = None;
            while is_alike.is_none()
                && let Some(answer) = answers.next().await
            {
                let leader = answer.ok().filter(|it| it.state == State::Leading);
                is_alike = leader.map(|it| it.page_protocol == Some(PROTOCOL.version.into()));
            }
            {
                // A leader that has never answered is cut off, which is what offers are for.
                let known = &mut self.0.lock().is_leader_alike;
                *known = is_alike.or(*known).or(Some(true));
            }
            sleep(REPEAT_INTERVAL).await;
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
