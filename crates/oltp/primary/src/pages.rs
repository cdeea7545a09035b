//! Answers the shim's cache misses from the pageservers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Lsn;
use bytes::Bytes;
use futures::{StreamExt, stream};
use pageclient::{Error, PageClient, ReadAt};
use shim::{PageRequest, REQUESTS_IN_FLIGHT_MAX};
use tokio::io::BufReader;
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;

use crate::metrics;

/// After this a statement gets an error, and no longer waits for a pageserver to come back.
const READ_WAIT_MAX: Duration = Duration::from_secs(60);

const ACCEPT_RETRY: Duration = Duration::from_millis(50);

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
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(backends.spawn(service.clone().serve_backend(socket))),
                Err(error) => {
                    tracing::warn!("cannot accept a backend's connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            }
            while backends.try_join_next().is_some() {}
        }
    }

    async fn serve_backend(self: Arc<Self>, socket: UnixStream) {
        let (reader, mut writer) = socket.into_split();
        let requests = stream::unfold(BufReader::new(reader), |mut reader| async {
            Some((PageRequest::read(&mut reader).await.ok()?, reader))
        });
        let mut answers =
            requests.map(|request| self.answer(request)).buffered(REQUESTS_IN_FLIGHT_MAX).boxed();
        while let Some(answer) = answers.next().await {
            if PageRequest::answer(&mut writer, answer).await.is_err() {
                return;
            }
        }
    }

    async fn answer(&self, request: PageRequest) -> Result<Vec<Bytes>, String> {
        let started = Instant::now();
        let outcome = match tokio::time::timeout(READ_WAIT_MAX, self.fetch(request)).await {
            Ok(outcome) => outcome.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no pageserver has answered for {READ_WAIT_MAX:?}")),
        };
        metrics::FETCH_SECONDS.observe(started.elapsed().as_secs_f64());
        metrics::FETCHED_PAGES.inc_by(outcome.as_ref().map_or(0, Vec::len) as u64);
        outcome.map_err(|why| {
            format!("could not fetch {}: {why}", request.relation.page(request.first_block))
        })
    }

    async fn fetch(&self, request: PageRequest) -> Result<Vec<Bytes>, Error> {
        let fetch_at =
            |at| self.pages.pages(request.relation, request.first_block, request.count, at);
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
