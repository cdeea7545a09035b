//! Finds the session that a cancel request, `pg_cancel_backend` or `pg_terminate_backend` is for.
//! It also counts the sessions for connection limits, and lists them for `pg_stat_activity`.
//!
//! The session itself deals with the request, and keeps its backend until that is done. So a signal
//! cannot reach a backend that has gone on to another session.

use std::collections::hash_map;
use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shim::pooling::POOLED_ID_MIN;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::luggage::{Identity, Origin};
use crate::protocol::{CancelKey, DatabaseId, ProcessId, RoleId};

/// Each gateway has so many ids to itself, so that an id names one session in the whole cluster.
const IDS_PER_GATEWAY: i32 = 1 << 23;

pub enum Request {
    /// The sender is dropped when the signal has been sent.
    Cancel(oneshot::Sender<()>),
    /// The session ends once it is in no backend. If it is in one, it names that.
    Terminate(oneshot::Sender<ProcessId>),
    /// Only so that an idle session notices the gateway's heir.
    Wake,
}

/// What a connection limit can be set on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Limited {
    Role(RoleId),
    Database(DatabaseId),
}

pub struct Directory {
    ids: Range<i32>,
    sessions: Mutex<Sessions>,
}

#[derive(Default)]
struct Sessions {
    by_key: FxHashMap<CancelKey, mpsc::Sender<Request>>,
    /// With the role and the key of each session that the primary can ask about.
    by_id: FxHashMap<ProcessId, Option<(RoleId, CancelKey)>>,
    /// Those that are pooled, until they are told to end.
    listed: FxHashMap<ProcessId, Arc<Mutex<Listing>>>,
    /// Those that have left for the heir, which may not have them yet.
    departed: FxHashMap<ProcessId, Arc<Mutex<Listing>>>,
    counts: FxHashMap<Limited, u32>,
}

/// What `pg_stat_activity` says of a session that is in no backend.
struct Listing {
    role: RoleId,
    database: DatabaseId,
    origin: Origin,
    application: Vec<u8>,
    idle_since: Instant,
}

/// A session's name in the cluster, from before its login.
pub struct Name<'a> {
    directory: &'a Directory,
    pub id: ProcessId,
}

pub struct Entry<'a> {
    name: Name<'a>,
    pub key: CancelKey,
    pub requests: mpsc::Receiver<Request>,
    counted: Option<[Limited; 2]>,
    listing: Option<Arc<Mutex<Listing>>>,
}

impl Entry<'_> {
    pub fn id(&self) -> ProcessId {
        self.name.id
    }

    /// For a session that is pooled from now on. Gives the id that it goes by.
    pub fn list(&mut self, identity: &Identity, origin: Origin) -> ProcessId {
        let (role, database, idle_since) = (identity.role(), identity.database(), Instant::now());
        let listing = Listing { role, database, origin, application: Vec::new(), idle_since };
        let listing = self.listing.insert(Arc::new(Mutex::new(listing)));
        self.name.directory.sessions.lock().listed.insert(self.name.id, listing.clone());
        self.name.id
    }

    /// It stays listed, and can be found, for as long as this process answers.
    pub fn note_departure(&self) {
        let mut sessions = self.name.directory.sessions.lock();
        let listing = sessions.listed.remove_entry(&self.name.id);
        sessions.departed.extend(listing);
    }

    /// Called before the session leaves a backend.
    pub fn note_idle(&self, application: &[u8]) {
        if let Some(mut listing) = self.listing.as_ref().map(|it| it.lock()) {
            application.clone_into(&mut listing.application);
            listing.idle_since = Instant::now();
        }
    }
}

impl<'a> Name<'a> {
    /// The client is `told` this name's id, or that of a backend which is its own. A session has an
    /// `identity` if its replies are in frames. Otherwise the primary needs no help with it.
    pub fn enter(self, told: ProcessId, identity: Option<&Identity>) -> Entry<'a> {
        let mut key: CancelKey = rand::random();
        key[..4].copy_from_slice(&told.0.to_be_bytes());
        self.enter_with(key, identity)
    }

    /// With this key, unless another session has it.
    pub fn enter_with(self, mut key: CancelKey, identity: Option<&Identity>) -> Entry<'a> {
        let mut sessions = self.directory.sessions.lock();
        while sessions.by_key.contains_key(&key) {
            rand::fill(&mut key[4..]);
        }
        let (sender, requests) = mpsc::channel(1);
        sessions.by_key.insert(key, sender);
        sessions.by_id.insert(self.id, identity.map(|it| (it.role(), key)));
        let counted =
            identity.map(|it| [Limited::Role(it.role()), Limited::Database(it.database())]);
        for limited in counted.into_iter().flatten() {
            *sessions.counts.entry(limited).or_default() += 1;
        }
        Entry { name: self, key, requests, counted, listing: None }
    }
}

impl Directory {
    /// For the gateway that has this number in its name.
    pub fn new(number: u16) -> Directory {
        let first =
            POOLED_ID_MIN + i32::from(number) % (POOLED_ID_MIN / IDS_PER_GATEWAY) * IDS_PER_GATEWAY;
        Directory { ids: first..first.saturating_add(IDS_PER_GATEWAY), sessions: Mutex::default() }
    }

    pub fn new_name(&self) -> Name<'_> {
        loop {
            if let Some(name) = self.claim(ProcessId(rand::random_range(self.ids.clone()))) {
                return name;
            }
        }
    }

    pub fn claim(&self, id: ProcessId) -> Option<Name<'_>> {
        let mut sessions = self.sessions.lock();
        let hash_map::Entry::Vacant(place) = sessions.by_id.entry(id) else { return None };
        place.insert(None);
        Some(Name { directory: self, id })
    }

    pub fn find(&self, id: ProcessId) -> Option<(RoleId, CancelKey)> {
        *self.sessions.lock().by_id.get(&id)?
    }

    pub fn role_of_departed(&self, id: ProcessId) -> Option<RoleId> {
        Some(self.sessions.lock().departed.get(&id)?.lock().role)
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.sessions.lock().by_key.get(key).is_some_and(|session| !session.is_closed())
    }

    pub fn has_pooled(&self) -> bool {
        !self.sessions.lock().listed.is_empty()
    }

    /// Appends the pooled sessions, in the form that the shim reads.
    pub fn list(&self, output: &mut BytesMut) {
        let sessions = self.sessions.lock();
        for (id, listing) in sessions.listed.iter().chain(&sessions.departed) {
            let listing = listing.lock();
            output.put_i32(id.0);
            output.put_u32(listing.role.0);
            output.put_u32(listing.database.0);
            output.put_u64(listing.idle_since.elapsed().as_micros() as u64);
            output.put_slice(&listing.origin);
            output.put_slice(&listing.application);
            output.put_u8(0);
        }
    }

    pub fn count(&self, limited: Limited) -> u32 {
        self.sessions.lock().counts.get(&limited).copied().unwrap_or(0)
    }

    /// Clients take our return as word that the signal was sent, and go on to their next query.
    pub async fn cancel(&self, key: &[u8]) {
        self.request(key, Request::Cancel).await;
    }

    /// Returns the backend that the session is in. No other session will have it.
    pub async fn terminate(&self, id: ProcessId, key: CancelKey) -> Option<ProcessId> {
        let backend = self.request(&key, Request::Terminate).await;
        self.sessions.lock().listed.remove(&id);
        backend
    }

    /// It misses a session that has yet to deal with another request.
    pub fn tell_all(&self, request: impl Fn() -> Request) {
        for session in self.sessions.lock().by_key.values() {
            let _ = session.try_send(request());
        }
    }

    async fn request<T>(&self, key: &[u8], kind: fn(oneshot::Sender<T>) -> Request) -> Option<T> {
        let session = self.sessions.lock().by_key.get(key)?.clone();
        let (request, done) = oneshot::channel();
        session.send(kind(request)).await.ok()?;
        done.await.ok()
    }
}

impl Drop for Name<'_> {
    fn drop(&mut self) {
        self.directory.sessions.lock().by_id.remove(&self.id);
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut sessions = self.name.directory.sessions.lock();
        sessions.by_key.remove(&self.key);
        sessions.listed.remove(&self.name.id);
        for limited in self.counted.into_iter().flatten() {
            match sessions.counts.get_mut(&limited) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(sessions.counts.remove(&limited)),
            }
        }
    }
}
