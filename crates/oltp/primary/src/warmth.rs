//! A waiting primary learns which pages the leader uses.
//!
//! Only the pages' names pass. The [`Follower`] gets their contents from the pageservers and the log.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::select_ok;
use node::{ClusterConfig, Member, Role};
use parking_lot::Mutex;
use shim::{Channel, HotPages, Inheritance, ReadyMemory};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::follower::Follower;
use crate::metrics;

/// The number is the version of the answer's form.
const HOT_PAGES_PATH: &str = "/hot-pages/1";
/// How many more pages a waiting primary needs to be warm, if it knows.
const LACKING_PATH: &str = "/lacking-pages";
/// The list never stands still, so it is warm with so many in a hundred.
const WARM_PERCENT: u64 = 90;
const WARMING_STALL_MAX: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const ASK_INTERVAL: Duration = Duration::from_secs(5);

/// Fewer come in a fraction of a second as they are needed, which is not worth following the log for.
const HOT_PAGES_MIN: u64 = 8192;

#[derive(Clone)]
pub struct Warmth(Arc<Mutex<Shared>>);

struct Shared {
    own: Weak<Channel>,
    wanted_pages: Option<u64>,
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
        let warmth = self.clone();
        let lacking = move || async move {
            let (wanted, held) = (warmth.0.lock().wanted_pages, metrics::HELD_PAGES.get() as u64);
            Json(wanted.map(|wanted| (wanted * WARM_PERCENT / 100).saturating_sub(held)))
        };
        Router::new().route(HOT_PAGES_PATH, get(answer)).route(LACKING_PATH, get(lacking))
    }

    pub fn memory(&self) -> ReadyMemory {
        self.0.lock().memory.clone()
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
                self.0.lock().wanted_pages = Some(count as u64);
                metrics::HOT_PAGES.set(count as i64);
            }
            sleep(ASK_INTERVAL).await;
        }
    }
}

impl Shared {
    fn new() -> Result<Shared> {
        Ok(Shared { own: Weak::new(), wanted_pages: None, memory: ReadyMemory::new()? })
    }
}

/// Returns once this waiting primary holds the leader's hot pages, or gets no further. `tell` is called if that takes a while.
pub async fn until_warm(cluster: &ClusterConfig, primary: &Member, tell: impl FnOnce()) {
    let ask = async || {
        let request = node::admin::request(cluster, primary, Default::default(), LACKING_PATH);
        request.timeout(WARMING_STALL_MAX).send().await?.json::<Option<u64>>().await
    };
    let (mut least, mut moved_at, mut tell) = (u64::MAX, Instant::now(), Some(tell));
    while moved_at.elapsed() < WARMING_STALL_MAX {
        match ask().await {
            Ok(Some(0)) | Err(_) => return,
            Ok(Some(lacking)) if lacking < least => {
                (least, moved_at) = (lacking, Instant::now());
                tell.take().into_iter().for_each(|tell| tell());
            }
            Ok(_) => {}
        }
        sleep(LOOK_INTERVAL).await;
    }
}

async fn ask(cluster: &ClusterConfig, primary: &Member) -> Result<HotPages> {
    let request = node::admin::request(cluster, primary, Default::default(), HOT_PAGES_PATH);
    let answer = request.timeout(ASK_INTERVAL).send().await?.error_for_status()?;
    Ok(HotPages(answer.bytes().await?.into()))
}
