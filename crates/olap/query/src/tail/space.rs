//! Where tails are kept: in memory up to a bound, and beyond that in checked files.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::arrow::ipc::writer::StreamWriter;
use node::config::QueryConfig;
use tokio::sync::Notify;

use crate::account::{Account, Charge};
use crate::spill::{Full, Spill, SpillFile};

/// A smaller piece is not worth a file. It is soon merged into one that is.
const SPILLED_BYTES_MIN: usize = 64 << 10;

#[derive(Clone)]
pub struct Space {
    pub(super) memory: Account,
    pub(super) disk: Spill,
    pub(super) addresses: Account,
    /// Notified when committed rows find no room.
    pub shortage: Arc<Notify>,
}

/// Some arrays, wherever there was room for them.
pub struct Kept {
    place: Place,
    pub bytes: usize,
}

enum Place {
    Memory {
        arrays: Vec<ArrayRef>,
        _charge: Charge,
    },
    /// A piece for each array, so that a query reads only its own columns.
    Disk(SpillFile),
}

impl Space {
    pub fn new(dir: PathBuf, config: &QueryConfig) -> Space {
        let disk = Account::new("tail_disk", "Rows of tails on local disk", config.spill_bytes);
        Space {
            memory: Account::new(
                "tail_memory",
                "Rows of tails in memory",
                config.tail_memory_bytes,
            ),
            disk: Spill::new(dir, disk),
            addresses: Account::new(
                "tail_address",
                "Addresses of tails' rows",
                config.address_bytes(),
            ),
            shortage: Arc::default(),
        }
    }

    /// For large changes to single tables. They leave a quarter of it to the steps of all others.
    pub fn for_leaps(&self) -> Space {
        let mut less = self.clone();
        for account in [&mut less.memory, &mut less.disk.account, &mut less.addresses] {
            account.bytes_max -= account.bytes_max / 4;
        }
        less
    }

    pub fn register_metrics(&self) -> prometheus::Result<()> {
        let accounts = [&self.memory, &self.disk.account, &self.addresses];
        accounts.into_iter().try_for_each(Account::register_metric)
    }

    /// Completes once for each file that is found to be damaged.
    pub async fn damaged(&self) {
        self.disk.damage.notified().await
    }

    /// Whether a piece of this size had better stay as it is. Older snapshots keep what a merge has replaced.
    pub(super) fn is_too_tight_to_merge(&self, bytes: usize) -> bool {
        let account = &self.disk.account;
        bytes >= SPILLED_BYTES_MIN && account.bytes() > account.bytes_max / 8
    }

    pub(super) fn charge_addresses(&self, bytes: usize) -> Result<Charge, Full> {
        self.addresses.try_charge(bytes).ok_or(Full("memory for the addresses of changed rows"))
    }

    pub(super) fn keep(&self, arrays: Vec<ArrayRef>) -> Result<Kept> {
        let bytes = arrays.iter().map(rows::bytes_of).sum();
        let anyway = || (bytes < SPILLED_BYTES_MIN).then(|| self.memory.charge(bytes));
        if let Some(_charge) = self.memory.try_charge(bytes).or_else(anyway) {
            return Ok(Kept { place: Place::Memory { arrays, _charge }, bytes });
        }
        match self.spill(&arrays) {
            Ok(file) => Ok(Kept { place: Place::Disk(file), bytes }),
            // A disk that is full or failing costs no freshness, while there is other room.
            Err(error) if !error.is::<Full>() => {
                let _charge = self.addresses.try_charge(bytes).ok_or(error)?;
                Ok(Kept { place: Place::Memory { arrays, _charge }, bytes })
            }
            Err(full) => Err(full),
        }
    }

    fn spill(&self, arrays: &[ArrayRef]) -> Result<SpillFile> {
        let file = self.disk.create()?;
        for array in arrays {
            let batch = RecordBatch::try_from_iter([("", array.clone())])?;
            let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
            writer.write(&batch)?;
            file.append(&writer.into_inner()?)?;
        }
        Ok(file)
    }
}

impl Kept {
    pub fn array(&self, index: usize) -> Result<ArrayRef> {
        match &self.place {
            Place::Memory { arrays, .. } => Ok(arrays[index].clone()),
            Place::Disk(file) => {
                let batch = StreamDecoder::new().decode(&mut Buffer::from(file.read(index)?))?;
                Ok(batch.context("a spilled column has no rows")?.column(0).clone())
            }
        }
    }
}
