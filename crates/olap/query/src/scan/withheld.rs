//! Decodes the values that were withheld, for the one query that has asked for them.
//!
//! Each can be enormous, so rows go on in batches that are bounded by what has been made.

use anyhow::Result;
use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::compute::interleave;
use lake::Values;
use rows::Column;
use std::collections::BTreeSet;
use std::sync::Arc;
use types::SqlState;
use types::disk::{Budget, TOO_LARGE, Withheld};

/// A batch ends with the row that takes it, or the work for it, past this.
const BATCH_BYTES_MAX: usize = 8 << 20;

/// Some rows as they are in PostgreSQL, in one batch unless they have values that were withheld.
pub struct Whole {
    columns: Arc<[Column]>,
    values: Option<Values>,
    next_row: usize,
    /// The row and column of each value that is still to be decoded.
    withheld: BTreeSet<(usize, usize)>,
    /// For each column, its missing value once that has been decoded. All rows share it.
    missing: Vec<Option<ArrayRef>>,
    row_bytes_max: usize,
}

impl Whole {
    pub fn new(values: Values, columns: &Arc<[Column]>, row_bytes_max: usize) -> Whole {
        let of_column = |(column, array): (usize, &ArrayRef)| {
            Withheld::rows(array).into_iter().map(move |row| (row, column))
        };
        let withheld = values.arrays.iter().enumerate().flat_map(of_column).collect();
        let (columns, values) = (columns.clone(), Some(values));
        Whole { columns, values, next_row: 0, withheld, missing: Vec::new(), row_bytes_max }
    }

    fn batch(&mut self, values: &Values) -> Result<Values> {
        self.missing.resize(self.columns.len(), None);
        let mut decoded = vec![Vec::new(); self.columns.len()];
        let (mut bytes, mut end, mut budget) = (0, self.next_row, Budget::new(0));
        while let Some(&(row, column)) = self.withheld.first() {
            if row >= end {
                if bytes > BATCH_BYTES_MAX {
                    break;
                }
                (end, budget) = (row + 1, Budget::new(self.row_bytes_max));
            }
            let left = budget.left();
            let value = self.decode(&values.arrays[column], row, column, &mut budget)?;
            bytes += value.get_buffer_memory_size().max(left - budget.left());
            decoded[column].push((row, value));
            self.withheld.pop_first();
        }
        let rows = self.next_row..if self.withheld.is_empty() { values.rows } else { end };
        self.next_row = rows.end;

        let array = |(all, decoded): (&ArrayRef, &Vec<(usize, ArrayRef)>)| {
            let mut sources: Vec<&dyn Array> = vec![all];
            let mut places: Vec<_> = rows.clone().map(|row| (0, row)).collect();
            for (row, value) in decoded {
                places[row - rows.start] = (sources.len(), 0);
                sources.push(value);
            }
            interleave(&sources, &places)
        };
        let arrays = values.arrays.iter().zip(&decoded).map(array).collect::<Result<_, _>>()?;
        Ok(Values { rows: rows.len(), arrays })
    }

    fn decode(
        &mut self,
        array: &ArrayRef,
        row: usize,
        place: usize,
        budget: &mut Budget,
    ) -> Result<ArrayRef, types::Error> {
        let (column, shared) = (&self.columns[place], &mut self.missing[place]);
        let withheld = Withheld::at(array, row).expect("it was found there");
        if let Some(value) = shared.as_ref().filter(|_| withheld.is_missing_value()) {
            return Ok(value.clone());
        }
        let value = column.whole_value(withheld, budget).map_err(|why| match why == TOO_LARGE {
            true => SqlState::PROGRAM_LIMIT_EXCEEDED.error(format!(
                "a value of column \"{}\" is too large to be decoded here: the limit for a row is \
                 {} MB; leave the column or the row out, or use the transaction endpoint",
                column.name,
                self.row_bytes_max >> 20,
            )),
            false => SqlState::DATA_CORRUPTED
                .error(format!("a value of column \"{}\" cannot be read: {why}", column.name)),
        })?;
        if withheld.is_missing_value() {
            *shared = Some(value.clone());
        }
        Ok(value)
    }
}

impl Iterator for Whole {
    type Item = Result<Values>;

    fn next(&mut self) -> Option<Result<Values>> {
        let values = self.values.take()?;
        if self.withheld.is_empty() {
            return Some(Ok(values));
        }
        let batch = self.batch(&values);
        self.values = (batch.is_ok() && !self.withheld.is_empty()).then_some(values);
        Some(batch)
    }
}
