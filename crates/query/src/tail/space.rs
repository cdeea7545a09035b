//! Where tails are kept: in memory up to a bound, and beyond that in files that are mapped into it.
//!
//! The files have no names, so they last exactly as long as something reads them, and a crash leaves
//! nothing behind.

use std::io::BufWriter;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::arrow::ipc::writer::StreamWriter;
use node::config::QueryConfig;
use prometheus::IntGauge;

/// A smaller piece is not worth a file. It is soon merged into one that is.
const SPILLED_BYTES_MIN: usize = 64 << 10;

/// Ended addresses stay in memory. This is room for 130 million.
const ADDRESS_BYTES_MAX: u64 = 2 << 30;

/// The tail cannot grow until a cut takes some of it away.
#[derive(Debug, thiserror::Error)]
#[error("the changes since the last cut exceed the node's {0}")]
pub struct Full(&'static str);

pub struct Space {
    dir: PathBuf,
    memory: Account,
    disk: Account,
    addresses: Account,
}

struct Account {
    bytes: IntGauge,
    bytes_max: u64,
}

/// Counts against a bound for as long as it lives.
pub struct Charge {
    account: IntGauge,
    bytes: usize,
}

impl Space {
    pub fn new(dir: PathBuf, config: &QueryConfig) -> Space {
        let account = |name, help, bytes_max| {
            let name = format!("tidemark_query_tail_{name}_bytes");
            Account { bytes: IntGauge::new(name, help).expect("the name is valid"), bytes_max }
        };
        Space {
            dir,
            memory: account("memory", "Rows of tails in memory", config.tail_memory_bytes),
            disk: account("disk", "Rows of tails on local disk", config.spill_bytes),
            addresses: account("ended", "Ended addresses of tails", ADDRESS_BYTES_MAX),
        }
    }

    pub fn register_metrics(&self) -> prometheus::Result<()> {
        let register = |account: &Account| prometheus::register(Box::new(account.bytes.clone()));
        [&self.memory, &self.disk, &self.addresses].into_iter().try_for_each(register)
    }

    pub(super) fn charge_addresses(&self, bytes: usize) -> Result<Charge, Full> {
        let has_room = self.addresses.has_room(bytes);
        has_room.then(|| self.addresses.charge(bytes)).ok_or(Full("memory for ended rows"))
    }

    /// Gives equal arrays, wherever there is room for them. They must be of one length.
    pub(super) fn keep(&self, arrays: Vec<ArrayRef>) -> Result<(Vec<ArrayRef>, Charge)> {
        let bytes = arrays.iter().map(bytes_of).sum();
        if bytes < SPILLED_BYTES_MIN || self.memory.has_room(bytes) {
            return Ok((arrays, self.memory.charge(bytes)));
        }
        anyhow::ensure!(self.disk.has_room(bytes), Full("room on disk"));
        let mapped = self.spill(arrays);
        let mapped = mapped.with_context(|| format!("cannot spill to {}", self.dir.display()))?;
        Ok((mapped, self.disk.charge(bytes)))
    }

    fn spill(&self, arrays: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        let batch = RecordBatch::try_from_iter(arrays.into_iter().map(|array| ("", array)))?;
        let file = tempfile::tempfile_in(&self.dir)?;
        let mut writer = StreamWriter::try_new(BufWriter::new(file), batch.schema_ref())?;
        writer.write(&batch)?;
        let file = writer.into_inner()?.into_inner()?;
        #[expect(unsafe_code)]
        // SAFETY: the file has no name and its one descriptor is closed below, so it cannot change.
        let map = unsafe { memmap2::Mmap::map(&file) }?;
        let batch = StreamDecoder::new().decode(&mut Buffer::from(Bytes::from_owner(map)))?;
        Ok(batch.context("the file has no rows")?.columns().to_vec())
    }

    #[cfg(test)]
    pub(super) fn bytes_in_memory_and_on_disk(&self) -> (i64, i64) {
        (self.memory.bytes.get() + self.addresses.bytes.get(), self.disk.bytes.get())
    }
}

impl Account {
    fn has_room(&self, bytes: usize) -> bool {
        self.bytes.get() as u64 + bytes as u64 <= self.bytes_max
    }

    fn charge(&self, bytes: usize) -> Charge {
        self.bytes.add(bytes as i64);
        Charge { account: self.bytes.clone(), bytes }
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.sub(self.bytes as i64);
    }
}

/// By length, since the arrays of one message share an allocation, and each has all its capacity.
fn bytes_of(array: &ArrayRef) -> usize {
    let data = array.to_data();
    let nulls = data.nulls().map(|nulls| nulls.buffer());
    data.buffers().iter().chain(nulls).map(|buffer| buffer.len()).sum()
}
