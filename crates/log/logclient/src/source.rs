//! The committed log from any position that is retained: from the safekeepers, or else from the bucket.

use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use node::{ClusterConfig, NodeConfig};

use crate::LogReader;

/// Gives the archived log from a position on, as far as it can just now. An error says that some is lost.
pub type Archive = fn(ClusterConfig, Lsn) -> BoxStream<'static, Result<Vec<u8>>>;

const ARCHIVE_RETRY: Duration = Duration::from_secs(1);

/// A safekeeper that has the log may only have been slow to answer.
const ARCHIVE_ATTEMPTS: usize = 3;

pub struct LogSource {
    config: NodeConfig,
    archive: Archive,
    at: Lsn,
    place: Place,
    failures: usize,
}

enum Place {
    Safekeepers(LogReader),
    Bucket { pieces: BoxStream<'static, Result<Vec<u8>>>, from: Lsn },
}

impl LogSource {
    /// `from` is the end of a record. A hold or a slot must keep it.
    pub fn new(config: &NodeConfig, archive: Archive, from: Lsn) -> LogSource {
        let place = Place::Safekeepers(LogReader::new(config, from));
        LogSource { config: config.clone(), archive, at: from, place, failures: 0 }
    }

    /// The next bytes, however long that takes. An error says that they are lost.
    pub async fn next(&mut self) -> Result<Bytes> {
        loop {
            if let Some(bytes) = self.next_or_move().await? {
                self.at = self.at + bytes.len() as u64;
                return Ok(bytes);
            }
        }
    }

    async fn next_or_move(&mut self) -> Result<Option<Bytes>> {
        self.place = match &mut self.place {
            Place::Safekeepers(reader) => match reader.next().await {
                Ok(chunk) => return Ok(Some(chunk.bytes)),
                Err(_trimmed) => {
                    let pieces = (self.archive)(self.config.cluster.clone(), self.at);
                    Place::Bucket { pieces, from: self.at }
                }
            },
            Place::Bucket { pieces, from } => {
                self.failures = match pieces.try_next().await {
                    Ok(Some(piece)) => return Ok(Some(piece.into())),
                    Ok(None) => 0,
                    Err(error) if self.failures + 1 >= ARCHIVE_ATTEMPTS => return Err(error),
                    Err(_) => self.failures + 1,
                };
                if self.at == *from {
                    tokio::time::sleep(ARCHIVE_RETRY).await;
                }
                Place::Safekeepers(LogReader::new(&self.config, self.at))
            }
        };
        Ok(None)
    }
}
