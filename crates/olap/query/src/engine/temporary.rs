//! What sorts and aggregates spill goes to our checked files. DataFusion's own have no checksums.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::spill_file::{self, SpillWriter, TempFileFactory};
use futures::{Stream, stream};

use super::storage_failure;
use crate::spill::{Spill, SpillFile};

const PIECE_BYTES: usize = 128 << 10;

struct Temporary(Arc<SpillFile>);

struct Writer {
    file: Arc<SpillFile>,
    piece: Vec<u8>,
}

impl TempFileFactory for Spill {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn spill_file::SpillFile>> {
        Ok(Arc::new(Temporary(self.create().map_err(storage_failure)?.into())))
    }
}

impl spill_file::SpillFile for Temporary {
    fn size(&self) -> Option<u64> {
        Some(self.0.bytes())
    }

    /// The file may still be growing.
    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let (file, mut next) = (self.0.clone(), 0);
        Ok(Box::pin(stream::poll_fn(move |_| {
            let piece = (next < file.pieces()).then(|| file.read(next).map_err(storage_failure));
            next += usize::from(piece.is_some());
            Poll::Ready(piece)
        })))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: self.0.clone(), piece: Vec::new() }))
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.piece.is_empty() {
            let appended = self.file.append(&self.piece);
            appended.map_err(|error| io::Error::other(storage_failure(error)))?;
            self.piece.clear();
        }
        Ok(())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}
