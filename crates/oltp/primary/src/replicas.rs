//! What the leader does for read replicas: it keeps the rows that their queries need, and logs its locks for one that starts.
//!
//! Only time rests on the first. A replica cancels a query before it removes a row that the query could see.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use base::Lsn;
use logclient::Progress;
use node::feedback::{LOCKS_PATH, NEED_PATH, NEED_TIME, Need};
use parking_lot::Mutex;
use shim::Channel;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const LOOK_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct Replicas(Arc<Mutex<Weak<OfTerm>>>);

/// They are served until this is dropped.
pub struct OfTerm {
    channel: Arc<Channel>,
    progress: watch::Receiver<Progress>,
    needs: Mutex<Needs>,
}

#[derive(Default)]
struct Needs {
    xmins: BTreeMap<String, (u32, Instant)>,
    /// How far the log was committed at the last few needs, oldest first.
    commits: VecDeque<(Instant, Lsn)>,
    /// A replica that lacks this is too far behind for its need to count.
    overdue: Lsn,
}

impl Replicas {
    pub fn routes(&self) -> Router {
        let [told, asked] = std::array::from_fn(|_| self.clone());
        let need = async move |Json(need): Json<Need>| told.of_term().map(|term| term.heed(need));
        let locks = async move || asked.of_term()?.log_locks().await.map(Json);
        Router::new().route(NEED_PATH, post(need)).route(LOCKS_PATH, post(locks))
    }

    pub fn begin(&self, channel: Arc<Channel>, progress: watch::Receiver<Progress>) -> Arc<OfTerm> {
        let term = Arc::new(OfTerm { channel, progress, needs: Mutex::default() });
        *self.0.lock() = Arc::downgrade(&term);
        term
    }

    fn of_term(&self) -> Result<Arc<OfTerm>, StatusCode> {
        self.0.lock().upgrade().filter(|it| !it.channel.is_fenced()).ok_or(StatusCode::GONE)
    }
}

impl OfTerm {
    fn heed(self: Arc<Self>, need: Need) {
        self.needs.lock().add(need, self.progress.borrow().commit, Instant::now());
        self.hold_oldest();
        tokio::spawn(async move {
            sleep(NEED_TIME).await;
            self.hold_oldest();
        });
    }

    fn hold_oldest(&self) {
        let mut needs = self.needs.lock();
        self.channel.hold_xmin(needs.oldest_xmin(Instant::now()));
    }

    /// A record that no majority has could be lost with this term.
    async fn log_locks(&self) -> Result<Lsn, StatusCode> {
        let (logged, mut end) = (self.channel.ask_for_locks(), None);
        while !self.channel.is_fenced() {
            end = end.or_else(&logged);
            let commit = self.progress.borrow().commit;
            if end.is_some_and(|end| end <= commit) {
                return Ok(commit);
            }
            sleep(LOOK_INTERVAL).await;
        }
        Err(StatusCode::GONE)
    }
}

impl Needs {
    fn add(&mut self, need: Need, commit: Lsn, now: Instant) {
        while let Some((_, old)) = self.commits.pop_front_if(|(at, _)| now - *at >= NEED_TIME) {
            self.overdue = old;
        }
        self.commits.push_back((now, commit));
        match need.position >= self.overdue {
            true => self.xmins.insert(need.name, (need.xmin, now)),
            false => self.xmins.remove(&need.name),
        };
    }

    fn oldest_xmin(&mut self, now: Instant) -> Option<u32> {
        self.xmins.retain(|_, (_, told_at)| now - *told_at < NEED_TIME);
        let xmins = self.xmins.values().map(|(xmin, _)| *xmin);
        xmins.min_by(|one, other| one.wrapping_sub(*other).cast_signed().cmp(&0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_is_silent_or_behind_holds_nothing() {
        let need =
            |name: &str, xmin, position| Need { name: name.into(), xmin, position: Lsn(position) };
        let (mut needs, start) = (Needs::default(), Instant::now());
        needs.add(need("stuck", u32::MAX, 90), Lsn(100), start);
        needs.add(need("silent", 5, 100), Lsn(100), start + NEED_TIME / 2);
        assert_eq!(needs.oldest_xmin(start + NEED_TIME / 2), Some(u32::MAX));
        needs.add(need("stuck", u32::MAX, 90), Lsn(200), start + NEED_TIME);
        assert_eq!(needs.oldest_xmin(start + NEED_TIME), Some(5));
        assert_eq!(needs.oldest_xmin(start + NEED_TIME * 2), None);
    }
}
