//! Reads the rows that are newer than the cut.

use anyhow::Result;
use datafusion::arrow::array::BooleanArray;
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::FilterBuilder;
use lake::Values;
use rows::{Batch, Column};

#[derive(Clone)]
pub struct TailBatch {
    pub batch: Batch,
    /// Which of its rows have not ended. `None` if all are live.
    pub live: Option<BooleanBuffer>,
}

impl TailBatch {
    pub(super) fn live_rows(&self) -> usize {
        self.live.as_ref().map_or(self.batch.len(), BooleanBuffer::count_set_bits)
    }

    /// The live ones among `rows` rows from `first`. Columns that are not wanted are not touched.
    pub(super) fn read(&self, first: usize, rows: usize, wanted: &[Column]) -> Result<Values> {
        let live = self.live.as_ref().map(|live| live.slice(first, rows));
        let live = BooleanArray::new(live.unwrap_or_else(|| BooleanBuffer::new_set(rows)), None);
        let live = FilterBuilder::new(&live).optimize().build();
        let array = |wanted: &Column| {
            let mut own = self.batch.columns.iter().zip(self.batch.values.columns());
            let Some((own, values)) = own.find(|(own, _)| own.number == wanted.number) else {
                return Ok(rows::conform(None, wanted, live.count())?);
            };
            let values = live.filter(&values.slice(first, rows))?;
            Ok(rows::conform(Some((own, &values)), wanted, live.count())?)
        };
        Ok(Values { rows: live.count(), arrays: wanted.iter().map(array).collect::<Result<_>>()? })
    }
}
