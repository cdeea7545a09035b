//! Reads data files back as the batches that they were written from, addresses and all.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::UInt64Array;
use futures::{StreamExt, TryStreamExt};
use rows::{Batch, Column, HeapAddress};

use crate::cut::DataFile;
use crate::extent::Blob;
use crate::reader::Lake;

const BATCH_ROWS: usize = 8192;
const OPENS_AT_ONCE: usize = 64;

impl Lake {
    /// Gives the files' live rows, of one stripe or of all, in no order. It decodes on this thread.
    pub(crate) async fn read_batches(
        self: &Arc<Self>,
        files: &[DataFile],
        stripe: Option<u32>,
        columns: &Arc<[Column]>,
        mut take: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let open = |file: DataFile| async move {
            let reader = self.open_file(&file).await?;
            let index = Blob { extent: file.contents.clone(), range: file.index.range() };
            anyhow::Ok((reader, self.file_index(&index).await?, self.deleted_rows(&file).await?))
        };
        let mut opened =
            futures::stream::iter(files.to_vec()).map(open).buffer_unordered(OPENS_AT_ONCE);
        while let Some((reader, index, deleted)) = opened.try_next().await? {
            let wanted = stripe.map_or(0..u32::MAX, |stripe| index.addresses.rows_of(stripe));
            let mut end = 0;
            for (row_group, statistics) in index.row_groups.iter().enumerate() {
                let start = end;
                end += statistics.rows as u32;
                let rows = wanted.start.max(start)..wanted.end.min(end);
                let live = index.addresses.of_rows(rows.clone());
                let live = live.filter(|(row, _)| !deleted.contains(*row));
                let mut addresses: UInt64Array = live.map(|(_, it)| it.to_bits()).collect();
                if addresses.is_empty() {
                    continue;
                }
                let before = index.addresses.of_rows(start..rows.start);
                let before: Vec<HeapAddress> = before.map(|(_, address)| address).collect();
                for values in reader.read(row_group, columns, &[before], BATCH_ROWS).await? {
                    let values = values?;
                    let count = values.rows.min(addresses.len());
                    let arrays = values.arrays.iter().map(|array| array.slice(0, count)).collect();
                    take(Batch::new(columns.clone(), arrays, addresses.slice(0, count))?)?;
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
