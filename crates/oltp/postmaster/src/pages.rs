//! Answers the shim's cache misses from the pageservers.

use std::os::unix::net::UnixStream as StdUnixStream;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use base::Lsn;
use bytes::Bytes;
use futures::{StreamExt, stream};
use pageclient::{Error, PageClient, ReadAt};
use prometheus::{Histogram, IntCounter};
use shim::{PageRequest, REQUESTS_IN_FLIGHT_MAX};
use tokio::io::BufReader;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

/// After this a statement gets an error, and no longer waits for a pageserver to come back.
const READ_WAIT_MAX: Duration = Duration::from_secs(60);

const ACCEPT_RETRY: Duration = Duration::from_millis(50);

const CORES_PER_LANE: usize = 4;

static FETCHED_PAGES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Pages read from the pageservers for statements";
    prometheus::register_int_counter!("tidemark_primary_fetched_pages_total", help)
        .expect("its name is its own")
});
pub static FETCH_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    let help = "Time for one request to the pageservers";
    let buckets = prometheus::exponential_buckets(62.5e-6, 2.0, 18).expect("the buckets grow");
    prometheus::register_histogram!("tidemark_primary_fetch_seconds", help, buckets)
        .expect("its name is its own")
});

/// Each takes its backends' requests to the pageservers and back on one thread, with connections of its own. On
/// shared threads, waking one another would cost more than the rest. See journal 317.
static LANES: LazyLock<Vec<Handle>> = LazyLock::new(|| {
    let start = |_| {
        let runtime = Builder::new_current_thread().enable_all().build().ok()?;
        let handle = runtime.handle().clone();
        let run = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("pages".into()).spawn(run).ok().map(|_| handle)
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let lanes = 0..cores.div_ceil(CORES_PER_LANE).min(pageclient::LANES);
    lanes.map(|lane| start(lane).unwrap_or_else(Handle::current)).collect()
});

/// From the position through which the cache has evicted, the positions that a page may be read at.
pub trait Positions: Fn(Lsn) -> ReadAt + Send + Sync + 'static {}
impl<F: Fn(Lsn) -> ReadAt + Send + Sync + 'static> Positions for F {}

pub struct PageService<P> {
    pub pages: PageClient,
    pub positions: P,
}

impl<P: Positions> PageService<P> {
    pub async fn serve(self, listener: UnixListener) {
        let service = Arc::new(self);
        let mut backends = JoinSet::new();
        for (lane, runtime) in LANES.iter().enumerate().cycle() {
            match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => {
                    backends.spawn_on(service.clone().serve_backend(socket, lane), runtime);
                }
                Err(error) => {
                    tracing::warn!("cannot accept a backend's connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            }
            while backends.try_join_next().is_some() {}
        }
    }

    async fn serve_backend(self: Arc<Self>, socket: StdUnixStream, lane: usize) {
        let Ok(socket) = UnixStream::from_std(socket) else { return };
        let pages = self.pages.in_lane(lane);
        let (reader, mut writer) = socket.into_split();
        let requests = stream::unfold(BufReader::new(reader), |mut reader| async {
            Some((PageRequest::read(&mut reader).await.ok()?, reader))
        });
        let mut answers = requests
            .map(|request| self.answer(&pages, request))
            .buffered(REQUESTS_IN_FLIGHT_MAX)
            .boxed();
        while let Some(answer) = answers.next().await {
            if PageRequest::answer(&mut writer, answer).await.is_err() {
                return;
            }
        }
    }

    async fn answer(&self, pages: &PageClient, request: PageRequest) -> Result<Vec<Bytes>, String> {
        let started = Instant::now();
        let outcome = match tokio::time::timeout(READ_WAIT_MAX, self.fetch(pages, request)).await {
            Ok(outcome) => outcome.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no pageserver has answered for {READ_WAIT_MAX:?}")),
        };
        FETCH_SECONDS.observe(started.elapsed().as_secs_f64());
        FETCHED_PAGES.inc_by(outcome.as_ref().map_or(0, Vec::len) as u64);
        outcome.map_err(|why| {
            format!("could not fetch {}: {why}", request.relation.page(request.first_block))
        })
    }

    async fn fetch(&self, pages: &PageClient, request: PageRequest) -> Result<Vec<Bytes>, Error> {
        let fetch_at = |at| pages.pages(request.relation, request.first_block, request.count, at);
        let at = (self.positions)(request.not_before);
        match fetch_at(at).await {
            // A new hash index has blocks that were never written, and so never evicted either.
            Err(Error::NoSuchRelation { .. }) if at.not_before < at.not_after => {
                fetch_at(ReadAt::exactly(at.not_after)).await
            }
            outcome => outcome,
        }
    }
}
