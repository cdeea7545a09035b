//! Merges small data files.
//!
//! Images would absorb them, but a few scattered changes do not pay for imaging a large table. Files
//! are merged with others of about their size, so a row is written only a few times.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::{Array, UInt64Array};
use base::Lsn;
use rows::{Batch, Column};

use crate::cut::DataFile;
use crate::data_file::{FileWriter, Forms, value_bytes};
use crate::metrics::METRICS;
use crate::reader::Lake;
use crate::tiers::{ROW_OVERHEAD_BYTES, due};

const FILES_MAX: usize = 64;

/// The rows are held in memory, and the cut waits for them.
const BYTES_PER_CUT_MAX: u64 = 128 << 20;

const BATCH_ROWS: usize = 8192;

/// What one cut may still merge.
pub struct Merging {
    bytes_left: u64,
}

impl Merging {
    pub fn new() -> Merging {
        Merging { bytes_left: BYTES_PER_CUT_MAX }
    }

    /// The merged file will have `columns`.
    pub fn choose<'a>(
        &mut self,
        files: impl Iterator<Item = &'a DataFile>,
        columns: &[Column],
    ) -> Vec<DataFile> {
        let due = due(files);
        let fits = |file: &&DataFile| {
            let left = self.bytes_left.checked_sub(bytes_made(file, columns));
            left.inspect(|left| self.bytes_left = *left).is_some()
        };
        let chosen: Vec<_> = due.into_iter().filter(fits).take(FILES_MAX).cloned().collect();
        let gains = chosen.len() > 1 || chosen.iter().any(|file| file.live_rows() < file.rows());
        if gains { chosen } else { Vec::new() }
    }
}

/// What merging the file makes at most. Its dead rows are decoded too, and may be the small ones,
/// and each live row is given the columns that were added since.
fn bytes_made(file: &DataFile, columns: &[Column]) -> u64 {
    let added = columns.iter().filter(|column| file.statistics.column(column.number).is_none());
    let added: Vec<_> = added.filter_map(|column| column.missing_values(1).ok()).collect();
    file.value_bytes + (value_bytes(&added) as u64 + ROW_OVERHEAD_BYTES) * file.live_rows()
}

/// The files' live rows, in heap order. `None` if there are none.
pub async fn rewrite(
    lake: &Arc<Lake>,
    files: &[DataFile],
    columns: &Arc<[Column]>,
    forms: Forms,
) -> Result<Option<FileWriter>> {
    let (mut batches, mut order) = (Vec::new(), Vec::new());
    let keep = |batch: Batch, positions: &[Lsn]| {
        let rows = batch.addresses.values().iter().zip(positions).enumerate();
        order.extend(rows.map(|(row, (address, at))| (*address, *at, (batches.len(), row))));
        batches.push(batch);
        Ok(())
    };
    lake.read_batches(files, columns, keep).await?;
    order.sort_unstable();
    if order.is_empty() {
        return Ok(None);
    }

    let mut writer = FileWriter::new(columns.clone(), forms)?;
    writer.set_positions(order.iter().map(|(_, position, _)| *position).collect());
    for rows in order.chunks(BATCH_ROWS) {
        let addresses: UInt64Array = rows.iter().map(|(address, ..)| *address).collect();
        let places: Vec<_> = rows.iter().map(|(.., place)| *place).collect();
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
