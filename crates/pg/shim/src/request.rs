//! What a backend sends on the page socket when its cache misses.

use std::io;

use base::Lsn;
use pgformat::relation::{BlockNumber, Fork, RelFile, RelFork};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::layout::{REQUEST_FIELDS, REQUEST_PAGES_MAX};

#[derive(Clone, Copy, Debug)]
pub struct PageRequest {
    pub relation: RelFork,
    pub first_block: BlockNumber,
    pub count: u32,
    /// Every change to a page that has left the cache is in the log before this position.
    pub not_before: Lsn,
}

impl PageRequest {
    pub async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<PageRequest> {
        let mut fields = [[0; 8]; REQUEST_FIELDS.len()];
        socket.read_exact(fields.as_flattened_mut()).await?;
        let [database, number, fork, first_block, count, not_before] =
            fields.map(u64::from_le_bytes);
        let fork = Fork::from_number(fork as u8).filter(|_| count <= REQUEST_PAGES_MAX as u64);
        let fork = fork
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "malformed page request"))?;
        Ok(PageRequest {
            relation: RelFile { database: database as u32, number: number as u32 }.fork(fork),
            first_block: first_block as u32,
            count: count as u32,
            not_before: Lsn(not_before),
        })
    }

    /// Answers the oldest request with its pages, or with an error for the backend to raise.
    pub async fn answer(
        socket: &mut (impl AsyncWrite + Unpin),
        answer: Result<Vec<impl AsRef<[u8]>>, String>,
    ) -> io::Result<()> {
        let mut bytes = vec![0; 4];
        match answer {
            Ok(pages) => pages.iter().for_each(|page| bytes.extend(page.as_ref())),
            Err(message) => {
                let message = format!("{message:.1000}\0");
                bytes.copy_from_slice(&(message.len() as u32).to_le_bytes());
                bytes.extend(message.as_bytes());
            }
        }
        socket.write_all(&bytes).await
    }
}
