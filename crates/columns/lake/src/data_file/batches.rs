//! Reads data files back as the batches that they were written from, addresses and all.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::UInt64Array;
use base::Lsn;
use futures::{StreamExt, TryStreamExt};
use rows::{Batch, Column, HeapAddress};

use crate::cut::DataFile;
use crate::reader::Lake;

const BATCH_ROWS: usize = 8192;
const OPENS_AT_ONCE: usize = 64;

impl Lake {
    /// Gives the files' live rows, in no order, each with the position at
    /// which it was read from the pages. It decodes on this thread.
    pub(crate) async fn read_batches(
        self: &Arc<Self>,
        files: &[DataFile],
        columns: &Arc<[Column]>,
        mut take: impl FnMut(Batch, &[Lsn]) -> Result<()>,
    ) -> Result<()> {
        let open = |file: DataFile| async move {
            let reader = self.open_whole_file(&file).await?;
            let (index, deleted) = (self.index_of(&file).await?, self.deleted_rows(&file).await?);
            anyhow::Ok((reader, index, deleted, file.position))
        };
        let mut opened =
            futures::stream::iter(files.to_vec()).map(open).buffer_unordered(OPENS_AT_ONCE);
        while let Some((reader, index, deleted, latest)) = opened.try_next().await? {
            let mut end = 0;
            for (row_group, statistics) in index.row_groups.iter().enumerate() {
                let start = end;
                end += statistics.rows as u32;
                let live = index.addresses.of_rows(start..end);
                let live = live.filter(|(row, _)| !deleted.contains(*row));
                let (addresses, positions): (Vec<_>, Vec<_>) =
                    live.map(|(row, it)| (it.to_bits(), index.position_of(row, latest))).unzip();
                let (mut addresses, mut positions) = (UInt64Array::from(addresses), &positions[..]);
                if addresses.is_empty() {
                    continue;
                }
                let none_ended: &[[HeapAddress; 0]] = &[];
                for values in reader.read(row_group, columns, none_ended, BATCH_ROWS).await? {
                    let values = values?;
                    let count = values.rows.min(addresses.len());
                    let arrays = values.arrays.iter().map(|array| array.slice(0, count)).collect();
                    take(
                        Batch::new(columns.clone(), arrays, addresses.slice(0, count))?,
                        &positions[..count],
                    )?;
                    positions = &positions[count..];
                    addresses = addresses.slice(count, addresses.len() - count);
                    if addresses.is_empty() {
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}
