//! Finds the session that a cancel request is for.
//!
//! The session itself passes the request on, and keeps its backend until that is done. So a cancel
//! cannot reach a backend that has gone on to another session.

use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use crate::protocol::CancelKey;

/// Above any that Linux gives out, so that such an id is never another session's backend.
const INVENTED_PROCESS_IDS: std::ops::Range<i32> = (1 << 30)..i32::MAX;

/// Dropped when the request has been dealt with.
pub type Request = oneshot::Sender<()>;

#[derive(Default)]
pub struct Directory(Mutex<FxHashMap<CancelKey, mpsc::Sender<Request>>>);

pub struct Entry<'a> {
    directory: &'a Directory,
    pub key: CancelKey,
    pub requests: mpsc::Receiver<Request>,
}

impl Directory {
    /// A session that has a backend of its own goes by that one's process id.
    pub fn enter(&self, own_backend: Option<CancelKey>) -> Entry<'_> {
        let (mut sessions, mut rng) = (self.0.lock(), rand::rng());
        let key = loop {
            let mut key: CancelKey = rng.random();
            let invented = rng.random_range(INVENTED_PROCESS_IDS).to_be_bytes();
            key[..4].copy_from_slice(own_backend.as_ref().map_or(&invented, |own| &own[..4]));
            if !sessions.contains_key(&key) {
                break key;
            }
        };
        let (sender, requests) = mpsc::channel(1);
        sessions.insert(key, sender);
        Entry { directory: self, key, requests }
    }

    /// Clients take our return as word that the signal was sent, and go on to their next query.
    pub async fn cancel(&self, key: &[u8]) {
        let session =
            CancelKey::try_from(key).ok().and_then(|key| self.0.lock().get(&key).cloned());
        let (request, done) = oneshot::channel();
        if let Some(session) = session
            && session.send(request).await.is_ok()
        {
            let _ = done.await;
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.directory.0.lock().remove(&self.key);
    }
}
