//! Finds the session that a cancel request, `pg_cancel_backend` or `pg_terminate_backend` is for.
//!
//! The session itself deals with the request, and keeps its backend until that is done. So a signal
//! cannot reach a backend that has gone on to another session.

use std::ops::Range;

use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;
use shim::pooling::POOLED_ID_MIN;
use tokio::sync::{mpsc, oneshot};

use crate::protocol::{CancelKey, ProcessId, RoleId};

/// Each gateway has so many ids to itself, so that an id names one session in the whole cluster.
const IDS_PER_GATEWAY: i32 = 1 << 23;

pub enum Request {
    /// The sender is dropped when the signal has been sent.
    Cancel(oneshot::Sender<()>),
    /// The session ends once it is in no backend. If it is in one, it names that.
    Terminate(oneshot::Sender<ProcessId>),
}

/// How a session is known.
pub enum Naming {
    /// By the process id of the backend that it has for good.
    Own(ProcessId),
    /// By one that is made up.
    Pooled(RoleId),
}

pub struct Directory {
    ids: Range<i32>,
    sessions: Mutex<Sessions>,
}

#[derive(Default)]
struct Sessions {
    by_key: FxHashMap<CancelKey, mpsc::Sender<Request>>,
    pooled: FxHashMap<ProcessId, (RoleId, CancelKey)>,
}

pub struct Entry<'a> {
    directory: &'a Directory,
    pub key: CancelKey,
    pub requests: mpsc::Receiver<Request>,
}

impl Directory {
    /// For the gateway that has this place among the cluster's.
    pub fn new(place: usize) -> Directory {
        let first =
            POOLED_ID_MIN + place as i32 % (POOLED_ID_MIN / IDS_PER_GATEWAY) * IDS_PER_GATEWAY;
        Directory { ids: first..first.saturating_add(IDS_PER_GATEWAY), sessions: Mutex::default() }
    }

    pub fn enter(&self, naming: Naming) -> Entry<'_> {
        let (mut sessions, mut rng) = (self.sessions.lock(), rand::rng());
        let (id, key) = loop {
            let id = match naming {
                Naming::Own(id) => id,
                Naming::Pooled(_) => ProcessId(rng.random_range(self.ids.clone())),
            };
            let mut key: CancelKey = rng.random();
            key[..4].copy_from_slice(&id.0.to_be_bytes());
            if !sessions.by_key.contains_key(&key) && !sessions.pooled.contains_key(&id) {
                break (id, key);
            }
        };
        let (sender, requests) = mpsc::channel(1);
        sessions.by_key.insert(key, sender);
        if let Naming::Pooled(role) = naming {
            sessions.pooled.insert(id, (role, key));
        }
        Entry { directory: self, key, requests }
    }

    pub fn find_pooled(&self, id: ProcessId) -> Option<(RoleId, CancelKey)> {
        self.sessions.lock().pooled.get(&id).copied()
    }

    /// Clients take our return as word that the signal was sent, and go on to their next query.
    pub async fn cancel(&self, key: &[u8]) {
        self.request(key, Request::Cancel).await;
    }

    /// Returns the backend that the session is in. No other session will have it.
    pub async fn terminate(&self, key: &[u8]) -> Option<ProcessId> {
        self.request(key, Request::Terminate).await
    }

    async fn request<T>(&self, key: &[u8], kind: fn(oneshot::Sender<T>) -> Request) -> Option<T> {
        let session = self.sessions.lock().by_key.get(key)?.clone();
        let (request, done) = oneshot::channel();
        session.send(kind(request)).await.ok()?;
        done.await.ok()
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut sessions = self.directory.sessions.lock();
        sessions.by_key.remove(&self.key);
        sessions.pooled.remove(&ProcessId::of(self.key));
    }
}
