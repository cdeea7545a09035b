//! A waiting primary learns which pages the leader uses, and makes room for them in memory.
//!
//! Only the pages' names pass. Their contents are fetched after the election, like any other page's.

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
use shim::{Channel, HotPages, ReadyMemory};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::metrics;

/// The number is the version of the answer's form.
const HOT_PAGES_PATH: &str = "/hot-pages/1";
const ASK_INTERVAL: Duration = Duration::from_secs(5);

/// Fewer come in a fraction of a second as they are needed, which is not worth processes and memory.
const HOT_PAGES_MIN: u64 = 8192;

#[derive(Clone)]
pub struct Warmth(Arc<Mutex<Shared>>);

struct Shared {
    own: Weak<Channel>,
    leaders_pages: HotPages,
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
    pub fn begin(&self, mut channel: Channel) -> Result<Arc<Channel>> {
        let mut shared = self.0.lock();
        let Shared { leaders_pages, memory, .. } = std::mem::replace(&mut *shared, Shared::new()?);
        metrics::HOT_PAGES.set(0);
        channel.inherit(&leaders_pages, memory)?;
        let channel = Arc::new(channel);
        shared.own = Arc::downgrade(&channel);
        Ok(channel)
    }

    /// For a primary that waits.
    pub async fn keep_ready(&self, cluster: &ClusterConfig) -> Infallible {
        loop {
            let questions = cluster.with_role(Role::Primary).map(|it| Box::pin(ask(cluster, it)));
            if let Ok(pages) = select_ok(questions).await.map(|(pages, _)| pages) {
                let pages = if pages.count() < HOT_PAGES_MIN { HotPages::default() } else { pages };
                let count = pages.count();
                self.0.lock().leaders_pages = pages;
                metrics::HOT_PAGES.set(count as i64);
                if let Err(error) = self.make_room(count * PAGE_BYTES as u64).await {
                    tracing::debug!("cannot make memory ready: {error:#}");
                }
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    async fn make_room(&self, bytes: u64) -> Result<()> {
        let bytes = bytes.min(crate::settings::shared_buffers_bytes_max()?);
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
        let (own, leaders_pages) = Default::default();
        Ok(Shared { own, leaders_pages, memory: ReadyMemory::new()? })
    }
}

async fn ask(cluster: &ClusterConfig, primary: &Member) -> Result<HotPages> {
    let request = node::admin::request(cluster, primary, Default::default(), HOT_PAGES_PATH);
    let answer = request.timeout(ASK_INTERVAL).send().await?.error_for_status()?;
    Ok(HotPages(answer.bytes().await?.into()))
}
