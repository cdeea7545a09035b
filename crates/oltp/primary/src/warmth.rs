//! A waiting primary learns which pages the leader uses, and makes room for them in memory.
//!
//! Only the pages' names pass. The [`Follower`] gets their contents from the pageservers and the log.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::select_ok;
use node::{ClusterConfig, Member, Role};
use parking_lot::Mutex;
use pgformat::PAGE_BYTES;
use shim::{Channel, HotPages, Inheritance, ReadyMemory};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::follower::Follower;
use crate::metrics;

/// The number is the version of the answer's form.
const HOT_PAGES_PATH: &str = "/hot-pages/1";
const ASK_INTERVAL: Duration = Duration::from_secs(5);

/// Fewer come in a fraction of a second as they are needed, which is not worth following the log for.
const HOT_PAGES_MIN: u64 = 8192;

#[derive(Clone)]
pub struct Warmth(Arc<Mutex<Shared>>);

struct Shared {
    own: Weak<Channel>,
    memory: ReadyMemory,
}

impl Warmth {
    pub fn new() -> Result<Warmth> {
        Ok(Warmth(Arc::new(Mutex::new(Shared::new()?))))
    }

    pub fn routes(&self) -> Router {
        let warmth = self.clone();
        let answer = move || async move {
            let channel = warmth.0.lock().own.upgrade().filter(|channel| !channel.is_fenced());
            let list = spawn_blocking(move || channel?.hot_pages().ok()).await;
            list.ok().flatten().map(|HotPages(bytes)| bytes).ok_or(StatusCode::GONE)
        };
        Router::new().route(HOT_PAGES_PATH, get(answer))
    }

    /// Hands all that has been made ready to a new incarnation.
    pub fn begin(&self, mut channel: Channel, held: Option<Inheritance>) -> Result<Arc<Channel>> {
        let mut shared = self.0.lock();
        let Shared { memory, .. } = std::mem::replace(&mut *shared, Shared::new()?);
        metrics::HOT_PAGES.set(0);
        channel.inherit(held, memory)?;
        let channel = Arc::new(channel);
        shared.own = Arc::downgrade(&channel);
        Ok(channel)
    }

    /// For a primary that waits.
    pub async fn keep_ready(&self, cluster: &ClusterConfig, follower: &Follower) -> Infallible {
        loop {
            let questions = cluster.with_role(Role::Primary).map(|it| Box::pin(ask(cluster, it)));
            if let Ok(pages) = select_ok(questions).await.map(|(pages, _)| pages) {
                let pages = if pages.count() < HOT_PAGES_MIN { HotPages::default() } else { pages };
                let count = follower.want(pages);
                metrics::HOT_PAGES.set(count as i64);
                if let Err(error) = self.make_room((count * PAGE_BYTES) as u64).await {
                    tracing::debug!("cannot make memory ready: {error:#}");
                }
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    async fn make_room(&self, bytes: u64) -> Result<()> {
        let memory = self.0.lock().memory.clone();
        while memory.bytes()? < bytes {
            let (memory, began) = (memory.clone(), Instant::now());
            spawn_blocking(move || memory.grow()).await??;
            // Making a huge page may move others' pages, and the leader may be on this machine.
            sleep(began.elapsed()).await;
        }
        Ok(())
    }
}

impl Shared {
    fn new() -> Result<Shared> {
        Ok(Shared { own: Weak::new(), memory: ReadyMemory::new()? })
    }
}

async fn ask(cluster: &ClusterConfig, primary: &Member) -> Result<HotPages> {
    let request = node::admin::request(cluster, primary, Default::default(), HOT_PAGES_PATH);
    let answer = request.timeout(ASK_INTERVAL).send().await?.error_for_status()?;
    Ok(HotPages(answer.bytes().await?.into()))
}
