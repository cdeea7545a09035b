//! Ingests the log of one change layer again, after that layer was lost.

use std::sync::Arc;

use anyhow::{Result, ensure};
use base::ClusterId;
use pageclient::Stripe;
use pgformat::wal::Scanner;

use super::apply::Batch;
use crate::disk::Disk;
use crate::layer::{self, Layer, LayerReader};
use crate::ledger::Ledger;
use crate::memtable::MemTable;

/// A table is written out at this size, since ingest has the memory for large ones.
const TABLE_BYTES: u64 = 32 << 20;
const BATCH_BYTES: usize = 256 << 10;

pub struct Replay {
    lost: Arc<Layer>,
    ledger: Ledger,
    scanner: Scanner,
    batch: Batch,
    pieces: Vec<Arc<LayerReader>>,
}

impl Replay {
    /// The ledger is that at the layer's start.
    pub fn new(cluster: ClusterId, lost: Arc<Layer>, ledger: Ledger) -> Result<Replay> {
        let start = lost.span.start;
        ensure!(ledger.position() == start, "no record ends at {start}");
        let (scanner, batch) =
            (Scanner::new(cluster, ledger.log_end), Batch::new(MemTable::new(start).into()));
        Ok(Replay { lost, ledger, scanner, batch, pieces: Vec::new() })
    }

    /// The log must not go beyond the layer's end.
    pub fn feed(&mut self, disk: &Disk, holds: impl Fn(Stripe) -> bool, log: &[u8]) -> Result<()> {
        for mut bytes in log.chunks(BATCH_BYTES) {
            while let Some(record) = self.scanner.next(&mut bytes)? {
                self.batch.add(&holds, None, &mut self.ledger, &record)?;
            }
            self.batch.end(&self.ledger);
            if self.batch.table.memory_bytes() >= TABLE_BYTES {
                self.write_table(disk)?;
            }
        }
        Ok(())
    }

    fn write_table(&mut self, disk: &Disk) -> Result<()> {
        let mut writer = disk.create_layer()?;
        self.batch.table.write_to(&mut writer)?;
        self.pieces.push(writer.finish_unnamed(&self.lost)?);
        self.batch = Batch::new(MemTable::new(self.ledger.position()).into());
        Ok(())
    }

    /// Gives the disk a makeshift for the layer.
    pub fn finish(mut self, disk: &Disk) -> Result<()> {
        let end = self.lost.span.end;
        ensure!(self.ledger.position() == end, "no record of the archived log ends at {end}");
        self.write_table(disk)?;
        let mut writer = disk.create_layer()?;
        layer::merge::<anyhow::Error>(&self.pieces, &mut writer)?;
        ensure!(
            self.lost.ends_as(writer.stripes()),
            "the archived log has other changes than the layer had"
        );
        disk.store_makeshift(&self.lost, writer)
    }
}
