//! Requests for the lake's unchanging objects, to a store that may be slow, failing or stalled.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use node::bucket::retry;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinSet;

use crate::extent::Extent;
use crate::metrics::METRICS;

/// Bytes may be damaged on the way, so one wrong checksum does not condemn an object.
pub const FETCH_ATTEMPTS: usize = 3;

const REQUEST_WAIT_MAX: Duration = Duration::from_secs(30);

/// An object is unreadable once it has been refused between so many of the store's other answers,
/// of which there have been so many in a row.
const REFUSALS_MAX: usize = 3;
const OTHER_ANSWERS: usize = 20;

/// This process's that are under way, oldest first.
static REQUESTS: Mutex<Vec<Weak<Request>>> = Mutex::new(Vec::new());

/// This process's uploads. Each channel closes when its upload is done or abandoned.
static UPLOADS: Mutex<Vec<(Path, watch::Sender<()>)>> = Mutex::new(Vec::new());

/// One is repeated until it succeeds, so only [`stuck_request`] tells that it does not.
pub struct Request {
    key: String,
    began: Instant,
    refusals: AtomicU64,
}

impl Request {
    /// It is under way until this is dropped.
    pub fn begin(key: &str) -> Arc<Request> {
        let request =
            Arc::new(Request { key: key.into(), began: Instant::now(), refusals: 0.into() });
        let mut requests = REQUESTS.lock();
        requests.retain(|it| it.strong_count() > 0);
        requests.push(Arc::downgrade(&request));
        request
    }

    /// One attempt at reading. An error that takes long may be a timeout, and is no refusal.
    pub async fn read<T, E>(&self, attempt: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let began = Instant::now();
        let outcome = attempt.await;
        if outcome.is_err() && began.elapsed() < REQUEST_WAIT_MAX {
            self.refusals.fetch_add(1, Ordering::Relaxed);
        }
        outcome
    }

    fn refusals(&self) -> u64 {
        self.refusals.load(Ordering::Relaxed)
    }
}

/// Waits until one of this process's reads is refused again and again by a store that answers other
/// requests, and gives its key. A store that is slow or away never ends this wait.
pub async fn unreadable_object(store: &dyn ObjectStore) -> String {
    loop {
        retry::pause().await;
        let refused = REQUESTS.lock().iter().filter_map(Weak::upgrade).find(|it| it.refusals() > 0);
        let Some((mut seen, request)) = refused.map(|it| (it.refusals(), Arc::downgrade(&it)))
        else {
            continue;
        };
        let (mut answers, mut refusals) = (0, 0);
        while let Ok(_) | Err(object_store::Error::NotFound { .. }) =
            store.head(&crate::head::KEY.into()).await
        {
            retry::pause().await;
            let Some(request) = request.upgrade() else { break };
            let before = std::mem::replace(&mut seen, request.refusals());
            (answers, refusals) = (answers + 1, refusals + usize::from(seen > before));
            if answers >= OTHER_ANSWERS && refusals >= REFUSALS_MAX {
                return request.key.clone();
            }
        }
    }
}

/// A problem for the status, if one of this process's requests has waited for too long.
pub fn stuck_request() -> Option<String> {
    let oldest = REQUESTS.lock().iter().find_map(Weak::upgrade)?;
    (oldest.began.elapsed() > REQUEST_WAIT_MAX)
        .then(|| format!("the object store is failing: a request for {} gets nowhere", oldest.key))
}

/// Bounds the bytes and the number of requests in flight. Each is slow, so many go at once.
#[derive(Clone)]
pub struct InFlight {
    room: Arc<Semaphore>,
    bytes_max: u32,
}

impl InFlight {
    const BYTES: RangeInclusive<u64> = 32 << 20..=256 << 20;
    /// About what a connection takes. So there are between 256 and 2,048 requests.
    const REQUEST_BYTES: u64 = 128 << 10;

    /// With about so many bytes.
    pub fn new(bytes: u64) -> InFlight {
        let bytes_max = bytes.clamp(*InFlight::BYTES.start(), *InFlight::BYTES.end()) as u32;
        InFlight { room: Arc::new(Semaphore::new(bytes_max as usize)), bytes_max }
    }

    pub async fn admit(&self, bytes: u64) -> OwnedSemaphorePermit {
        let weight = bytes.clamp(InFlight::REQUEST_BYTES, self.bytes_max.into()) as u32;
        self.room.clone().acquire_many_owned(weight).await.expect("it is never closed")
    }
}

/// The bucket no longer has the bytes that were put there. Asking again will not help.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{key} in the bucket is {problem}")]
pub struct Lost {
    pub key: Arc<str>,
    problem: &'static str,
}

/// Each answer was wrong in another way.
const ERRATIC: &str = "damaged: its checksum is wrong, and it reads differently each time";

impl Lost {
    /// False if the bytes may only have been damaged on the way.
    pub fn is_certain(&self) -> bool {
        self.problem != ERRATIC
    }
}

/// The store did not answer this time. Nothing is known to be wrong with the object.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub(crate) String);

/// A writer goes on from its objects while they are on their way, and its cache need not keep them.
/// Until they have arrived, the bucket's "not found" is no loss.
pub async fn until_uploaded(key: &str) {
    let path = Path::from(key);
    let upload = UPLOADS.lock().iter().rfind(|it| it.0 == path).map(|it| it.1.clone());
    if let Some(upload) = upload {
        upload.closed().await;
    }
}

pub async fn fetch(store: &dyn ObjectStore, extent: &Extent) -> Result<Bytes> {
    until_uploaded(&extent.key).await;
    let (path, lost) =
        (Path::from(&*extent.key), |problem| Lost { key: extent.key.clone(), problem });
    let mut wrong = Vec::new();
    for _ in 0..FETCH_ATTEMPTS {
        METRICS.note_fetch(extent.bytes);
        match store.get_range(&path, extent.range()).await {
            Ok(contents) if extent.matches(&contents) => return Ok(contents),
            Ok(contents) => wrong.push(crc32c::crc32c(&contents)),
            Err(object_store::Error::NotFound { .. }) => bail!(lost("missing")),
            Err(error) => {
                let size = store.head(&path).await.map_or(u64::MAX, |object| object.size);
                ensure!(size >= extent.range().end, lost("damaged: it is cut short"));
                return Err(error).with_context(|| format!("cannot read {extent} in the bucket"));
            }
        }
    }
    wrong.dedup();
    bail!(lost(if wrong.len() == 1 { "damaged: its checksum is wrong" } else { ERRATIC }))
}

/// Objects on their way to the bucket. Dropping it abandons them.
pub struct Uploads {
    store: Arc<dyn ObjectStore>,
    in_flight: InFlight,
    tasks: JoinSet<()>,
    taken_over: Vec<JoinSet<()>>,
    started: u32,
}

impl Uploads {
    pub fn new(store: Arc<dyn ObjectStore>) -> Uploads {
        Uploads::within(InFlight::new(u64::MAX), store)
    }

    pub(crate) fn within(in_flight: InFlight, store: Arc<dyn ObjectStore>) -> Uploads {
        Uploads { store, in_flight, tasks: JoinSet::new(), taken_over: Vec::new(), started: 0 }
    }

    /// Others, in the same room.
    pub(crate) fn beside(&self) -> Uploads {
        Uploads::within(self.in_flight.clone(), self.store.clone())
    }

    pub(crate) fn take_over(&mut self, other: Uploads) {
        self.taken_over.extend(other.taken_over.into_iter().chain([other.tasks]));
        self.started += other.started;
    }

    /// Waits only for room. No key is ever used for other bytes, so a request whose fate is unknown
    /// is simply repeated, until it succeeds.
    pub async fn start(&mut self, key: &str, contents: Bytes) {
        let room = self.in_flight.admit(contents.len() as u64).await;
        let (store, path) = (self.store.clone(), Path::from(key));
        self.started += 1;
        let (upload, awaited) = watch::channel(());
        {
            let mut uploads = UPLOADS.lock();
            uploads.retain(|(_, upload)| !upload.is_closed());
            uploads.push((path.clone(), upload));
        }
        self.tasks.spawn(async move {
            let _under_way = (Request::begin(path.as_ref()), awaited);
            let put = || store.put(&path, contents.clone().into());
            retry::persist(put, |error| tracing::warn!("cannot upload {path} yet: {error}")).await;
            let kind = path.extension().unwrap_or_default();
            METRICS.files_written.with_label_values(&[kind]).inc();
            METRICS.bytes_written.with_label_values(&[kind]).inc_by(contents.len() as u64);
            drop(room);
        });
    }

    /// Returns once everything started so far is in the bucket, and says how many objects that is.
    pub async fn finish(&mut self) -> Result<u32> {
        for tasks in self.taken_over.iter_mut().chain([&mut self.tasks]) {
            while let Some(outcome) = tasks.join_next().await {
                outcome.context("an upload was interrupted")?;
            }
        }
        Ok(self.started)
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test]
    async fn an_object_is_missing_only_once_its_upload_is_abandoned() {
        let never =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), never));
        let (extent, mut uploads) = (Extent::whole("abandoned", b"x"), Uploads::new(store.clone()));
        uploads.start(&extent.key, Bytes::from_static(b"x")).await;
        let mut read = std::pin::pin!(fetch(&*store, &extent));
        assert!(futures::poll!(&mut read).is_pending());
        drop(uploads);
        assert!(read.await.unwrap_err().is::<Lost>());
    }
}
