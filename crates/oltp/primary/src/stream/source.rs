//! Sends each decoder the committed log, from the safekeepers or else from the bucket.
//!
//! A decoder connects, and sends the end of a record in 64 bits. It gets the log from there, as fast as it reads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use logclient::{Archive, LogSource, Progress};
use node::NodeConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::WriteHalf;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

const ACCEPT_RETRY: Duration = Duration::from_millis(50);
const COMMIT_LOOK_EVERY: Duration = Duration::from_millis(1);

/// After a small read. A call to a safekeeper for each group of commits would cost more than decoding them.
const READ_PAUSE: Duration = Duration::from_millis(5);
const SMALL_READ_BYTES: usize = 128 << 10;

pub struct Source {
    pub config: NodeConfig,
    pub archive: Archive,
    pub progress: watch::Receiver<Progress>,
}

impl Source {
    pub async fn serve(self, listener: UnixListener) -> Infallible {
        let (source, mut decoders) = (Arc::new(self), JoinSet::new());
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(decoders.spawn(source.clone().serve_decoder(socket))),
                Err(error) => {
                    tracing::warn!("cannot accept a decoder's connection: {error}");
                    sleep(ACCEPT_RETRY).await;
                }
            }
            while decoders.try_join_next().is_some() {}
        }
    }

    async fn serve_decoder(self: Arc<Self>, mut socket: UnixStream) {
        let Ok(from) = socket.read_u64_le().await else { return };
        let (mut reader, writer) = socket.split();
        let mut decoder = Decoder { source: &self, writer, at: Lsn(from) };
        tokio::select! {
            _gone = reader.read_u8() => {}
            Err(error) = decoder.follow() => if !error.is::<Gone>() {
                tracing::warn!("cannot read the log for a replication slot: {error:#}");
            }
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the decoder has ended")]
struct Gone;

struct Decoder<'a> {
    source: &'a Source,
    writer: WriteHalf<'a>,
    at: Lsn,
}

impl Decoder<'_> {
    async fn follow(&mut self) -> Result<Infallible> {
        let mut log = LogSource::new(&self.source.config, self.source.archive, self.at);
        loop {
            let bytes = log.next().await?;
            self.send(&bytes).await?;
            if bytes.len() < SMALL_READ_BYTES {
                sleep(READ_PAUSE).await;
            }
        }
    }

    /// Only what this term has committed. A deposed primary would read its successor's log by its own catalogs.
    async fn send(&mut self, mut bytes: &[u8]) -> Result<(), Gone> {
        while !bytes.is_empty() {
            let committed = self.source.progress.borrow().commit.bytes_since(self.at);
            let (piece, rest) = bytes.split_at(bytes.len().min(committed as usize));
            if piece.is_empty() {
                sleep(COMMIT_LOOK_EVERY).await;
            }
            self.writer.write_all(piece).await.map_err(|_| Gone)?;
            (self.at, bytes) = (self.at + piece.len() as u64, rest);
        }
        Ok(())
    }
}
