//! Temporary files in memory. A cramped engine makes too many for a disk.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};

pub struct Files;

#[derive(Clone, Default)]
struct File(Arc<Mutex<Vec<u8>>>);

impl TempFileFactory for Files {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File::default()))
    }
}

impl SpillFile for File {
    fn size(&self) -> Option<u64> {
        Some(self.0.lock().unwrap().len() as u64)
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let (file, mut read) = (self.clone(), 0);
        Ok(Box::pin(stream::iter(std::iter::from_fn(move || {
            let new = Bytes::copy_from_slice(&file.0.lock().unwrap()[read..]);
            read += new.len();
            (!new.is_empty()).then_some(Ok(new))
        }))))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(self.clone()))
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillWriter for File {
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}
