//! Merges small data files.
//!
//! Images would absorb them, but a few scattered changes do not pay for imaging a large table. Files
//! are merged with others of about their size, so a row is written only a few times.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::{Array, UInt64Array};
use base::Lsn;
use rows::{Batch, Column};

use crate::cut::{DataFile, Stamp};
use crate::data_file::FileWriter;
use crate::metrics::METRICS;
use crate::reader::Lake;

/// Files are merged within tiers, by what their live rows take in memory. Larger ones stay.
const TIER_BYTES: [u64; 3] = [256 << 10, 2 << 20, 16 << 20];
const FILES_MIN: usize = 8;
const FILES_MAX: usize = 64;

/// The rows are held in memory, and the cut waits for them.
const BYTES_PER_CUT_MAX: u64 = 128 << 20;

/// For each row: its address, and its place in the order.
const ROW_OVERHEAD_BYTES: u64 = 32;

const BATCH_ROWS: usize = 8192;

/// What one cut may still merge. The default is nothing.
#[derive(Default)]
pub struct Merging {
    before: Stamp,
    bytes_left: u64,
}

impl Merging {
    /// Newer files are left alone, because images that are on their way may have to part them.
    pub fn of_files_before(before: Stamp) -> Merging {
        Merging { before, bytes_left: BYTES_PER_CUT_MAX }
    }

    pub fn choose<'a>(&mut self, files: impl Iterator<Item = &'a DataFile>) -> Vec<DataFile> {
        let mut tiers = TIER_BYTES.map(|_| Vec::new());
        for file in files.filter(|file| !file.is_image && file.added < self.before) {
            let tier = TIER_BYTES.iter().position(|bytes| live_bytes(file) < *bytes);
            tier.into_iter().for_each(|tier| tiers[tier].push(file));
        }
        let full = tiers.into_iter().find(|tier| tier.len() >= FILES_MIN).unwrap_or_default();
        let fits = |file: &&DataFile| {
            let left = self.bytes_left.checked_sub(live_bytes(file));
            left.inspect(|left| self.bytes_left = *left).is_some()
        };
        let chosen: Vec<_> = full.into_iter().filter(fits).take(FILES_MAX).cloned().collect();
        if chosen.len() > 1 { chosen } else { Vec::new() }
    }
}

fn live_bytes(file: &DataFile) -> u64 {
    (file.value_bytes / file.rows() + ROW_OVERHEAD_BYTES) * file.live_rows()
}

pub fn positions(files: &[DataFile]) -> RangeInclusive<Lsn> {
    let ends = || files.iter().flat_map(|file| [*file.positions.start(), *file.positions.end()]);
    ends().min().unwrap_or_default()..=ends().max().unwrap_or_default()
}

/// The files' live rows, in heap order. `None` if there are none.
pub async fn rewrite(
    lake: &Arc<Lake>,
    files: &[DataFile],
    columns: &Arc<[Column]>,
) -> Result<Option<FileWriter>> {
    let mut batches = Vec::new();
    let keep = |batch| {
        batches.push(batch);
        Ok(())
    };
    lake.read_batches(files, None, columns, keep).await?;
    let mut order = Vec::new();
    for (number, batch) in batches.iter().enumerate() {
        order.extend(batch.addresses.values().iter().zip(0..).map(|(at, row)| (*at, number, row)));
    }
    order.sort_unstable();
    if order.is_empty() {
        return Ok(None);
    }

    let mut writer = FileWriter::new(columns.clone())?;
    for rows in order.chunks(BATCH_ROWS) {
        let addresses: UInt64Array = rows.iter().map(|(address, ..)| *address).collect();
        let places: Vec<_> = rows.iter().map(|&(_, batch, row)| (batch, row)).collect();
        let gather = |column| {
            let arrays: Vec<&dyn Array> =
                batches.iter().map(|batch| &**batch.values.column(column)).collect();
            arrow_select::interleave::interleave(&arrays, &places)
        };
        let arrays = (0..columns.len()).map(gather).collect::<Result<_, _>>()?;
        writer.write(&Batch::new(columns.clone(), arrays, addresses)?)?;
    }
    METRICS.merged_files.inc_by(files.len() as u64);
    Ok(Some(writer))
}
