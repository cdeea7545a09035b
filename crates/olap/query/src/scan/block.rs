//! Reads a row group, some of its strays or a part of the tail: first the columns that filters need, and then, if any
//! row is left, the others. Each value is copied at most once.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, UInt32Array,
};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{FilterBuilder, FilterPredicate};
use itertools::Itertools;
use lake::{FileReader, Section, Values};
use rows::{Batch, Column};
use types::disk::Withheld;

use super::filter::RowFilter;
use super::packed::Packed;
use super::withheld::Whole;
use super::{BATCH_ROWS, Selection, TableScan};
use crate::tail::Part;

/// With more, a whole row group is too much for each thread to hold.
const WHOLE_ROW_BYTES_MAX: usize = 384;
/// A filter tests about so many rows in place, in the time that it takes to pick one out.
const ROWS_TESTED_FOR_ONE_PICKED: usize = 32;

#[derive(Clone)]
pub enum Block {
    Stored(Arc<FileReader>, Section),
    Tail(Part),
    /// Rows that were born or have ended, in no order.
    Changed(Batch),
}

pub type BlockValues = Box<dyn Iterator<Item = Result<Values>> + Send>;

/// Some of a table's columns, for all the rows of a block.
struct Loaded {
    own: Arc<[Column]>,
    wanted: Arc<[Column]>,
    /// For each wanted column that the block has, its place in `own` and its values.
    values: Vec<Option<(usize, Arc<Packed>)>>,
}

impl Block {
    pub fn live(&self, table: &TableScan) -> BooleanBuffer {
        let own = |live: BooleanBuffer, chosen: &dyn Fn(&Selection) -> BooleanBuffer| {
            table.only.iter().fold(live, |live, own| &live & &chosen(own))
        };
        match self {
            Block::Stored(file, section) => {
                let Range { start, end } = file.rows_of(section.row_group);
                let live = file.live_rows(section.row_group, &table.ended);
                let live =
                    own(live, &|it| it.among(file.addresses(), start as usize..end as usize));
                file.index().own_bits(*section, live)
            }
            Block::Tail(part) => own(part.live(), &|it| it.at(part.addresses())),
            Block::Changed(rows) => {
                own(BooleanBuffer::new_set(rows.len()), &|it| it.at(rows.addresses.values()))
            }
        }
    }

    /// Drops rows that the joins above would, by the finest sieve first.
    pub async fn sift(
        &self,
        mut selected: BooleanBuffer,
        table: &TableScan,
    ) -> Result<BooleanBuffer> {
        let useful = table.sieves.iter().filter_map(|it| Some((it.1.passing_share()?, it)));
        let useful = useful.sorted_by(|a, b| a.0.total_cmp(&b.0));
        for (_, (column, sieve)) in useful {
            if selected.count_set_bits() == 0 {
                break;
            }
            let loaded = self.load(column, table).await?;
            let mut narrowed = BooleanBufferBuilder::new(selected.len());
            for (batch, selected) in in_batches(selected) {
                let values = loaded.arrays(batch, selected.len(), None)?.remove(0);
                narrowed.append_buffer(&match Withheld::rows(&values).is_empty() {
                    true => sieve.narrow(&values, &selected)?,
                    false => selected,
                });
            }
            selected = narrowed.finish();
        }
        Ok(selected)
    }

    /// Those of the rows that pass the filters.
    pub async fn narrow(
        &self,
        mut selected: BooleanBuffer,
        table: &TableScan,
        filters: &[RowFilter],
        row_bytes_max: usize,
    ) -> Result<BooleanBuffer> {
        for filter in filters {
            let may_fail = match self {
                Block::Stored(file, section) => {
                    file.index().may_meet(*section, &filter.failing.files)
                }
                Block::Tail(part) => part.statistics().may_meet(&filter.failing.tail),
                Block::Changed(_) => true,
            };
            if may_fail && selected.count_set_bits() > 0 {
                let loaded = self.load(&filter.columns, table).await?;
                selected = loaded.narrow(&selected, filter, row_bytes_max).await?;
            }
        }
        Ok(selected)
    }

    pub async fn read(
        self,
        selected: BooleanBuffer,
        table: &TableScan,
        row_bytes_max: usize,
    ) -> Result<BlockValues> {
        let batches: BlockValues = match &self {
            _ if selected.count_set_bits() == 0 => Box::new(std::iter::empty()),
            Block::Stored(file, section) if row_bytes(&table.columns) > WHOLE_ROW_BYTES_MAX => {
                Box::new(
                    quota::shared(file.read_selected(
                        *section,
                        &table.columns,
                        selected,
                        BATCH_ROWS,
                    ))
                    .await?,
                )
            }
            _ => {
                let loaded = self.load(&table.columns, table).await?;
                if is_sparse(&selected) {
                    Box::new(std::iter::once(loaded.gather(&selected)))
                } else {
                    let batches = in_batches(selected).filter(|(_, it)| it.count_set_bits() > 0);
                    Box::new(batches.map(move |(batch, selected)| loaded.select(batch, selected)))
                }
            }
        };
        let columns = table.columns.clone();
        let whole = move |values: Result<Values>| -> Result<Whole> {
            Ok(Whole::new(values?, &columns, row_bytes_max))
        };
        Ok(Box::new(batches.map(whole).flatten_ok().map(|values| values?)))
    }

    async fn load(&self, wanted: &Arc<[Column]>, table: &TableScan) -> Result<Loaded> {
        let own = match self {
            Block::Stored(file, _) => file.columns().clone(),
            Block::Tail(part) => part.columns().clone(),
            Block::Changed(rows) => rows.columns.clone(),
        };
        let mut values = Vec::new();
        for column in wanted.iter() {
            let place = own.iter().position(|own| own.number == column.number);
            values.push(match (place, self) {
                (None, _) => None,
                (Some(place), Block::Stored(file, section)) => {
                    Some((place, table.files_from.decoded.column(file, *section, place).await?))
                }
                (Some(place), Block::Tail(part)) => Some((place, plain(&part.array(place)?))),
                (Some(place), Block::Changed(rows)) => {
                    Some((place, plain(rows.values.column(place))))
                }
            });
        }
        Ok(Loaded { own, wanted: wanted.clone(), values })
    }
}

/// As they are likely to be held. A short decimal's codes take at most four bytes, unless its values lie far apart.
fn row_bytes(columns: &[Column]) -> usize {
    let bytes = |column: &Column| match column.pg_type.decimal() {
        Some((..=18, _)) => 8,
        _ => column.pg_type.arrow().primitive_width().unwrap_or(16),
    };
    columns.iter().map(bytes).sum()
}

fn plain(whole: &ArrayRef) -> Arc<Packed> {
    let slice = |at| whole.slice(at, BATCH_ROWS.min(whole.len() - at));
    Packed::Plain((0..whole.len()).step_by(BATCH_ROWS).map(slice).collect()).into()
}

/// Every filter and every operator above has a cost for each batch, however few its rows. So a few
/// rows are picked out of all the batches at once.
fn is_sparse(selected: &BooleanBuffer) -> bool {
    selected.count_set_bits() <= BATCH_ROWS.min(selected.len() / 8)
}

fn in_batches(rows: BooleanBuffer) -> impl Iterator<Item = (usize, BooleanBuffer)> {
    let starts = (0..rows.len()).step_by(BATCH_ROWS);
    starts.map(move |at| rows.slice(at, BATCH_ROWS.min(rows.len() - at))).enumerate()
}

fn passing(filter: &RowFilter, arrays: Vec<ArrayRef>) -> Result<BooleanBuffer> {
    let rows = RecordBatch::try_new(filter.schema.clone(), arrays)?;
    let passes = filter.test.evaluate(&rows).map_err(sql::from_datafusion)?;
    let passes = passes.into_array(rows.num_rows())?;
    let holds = passes.as_boolean().values();
    Ok(passes.nulls().map_or_else(|| holds.clone(), |known| holds & known.inner()))
}

impl Loaded {
    async fn narrow(
        &self,
        selected: &BooleanBuffer,
        filter: &RowFilter,
        row_bytes_max: usize,
    ) -> Result<BooleanBuffer> {
        if let [Some((_, column))] = &self.values[..]
            && let Some(coded) = column.with_few_values(selected.count_set_bits())
        {
            let values = coded.values()?;
            let values = self.conformed(values.len(), |_| Ok(values.clone()))?;
            // A function may refuse a value that only dead rows have.
            if let Ok(passing) = passing(filter, values) {
                return Ok(coded.narrow(selected, &passing));
            }
        }
        let mut narrowed = BooleanBufferBuilder::new(selected.len());
        if selected.count_set_bits() <= selected.len() / ROWS_TESTED_FOR_ONE_PICKED {
            let picked = self.gather(selected)?;
            self.test_picked(picked, selected, filter, row_bytes_max, &mut narrowed).await?;
            return Ok(narrowed.finish());
        }
        for (batch, selected) in in_batches(selected.clone()) {
            if selected.count_set_bits() == 0 {
                narrowed.append_buffer(&selected);
                continue;
            }
            if (!filter.is_slow || selected.count_set_bits() == selected.len())
                && let arrays = self.arrays(batch, selected.len(), None)?
                && arrays.iter().all(|array| Withheld::rows(array).is_empty())
            {
                narrowed.append_buffer(&(&selected & &passing(filter, arrays)?));
                continue;
            }
            // Decoding can fail, so it is not tried on rows that are dead or ruled out.
            let picked = self.select(batch, selected.clone())?;
            self.test_picked(picked, &selected, filter, row_bytes_max, &mut narrowed).await?;
        }
        Ok(narrowed.finish())
    }

    /// Appends a bit for each of `selected`, whose set ones are the `picked` rows.
    async fn test_picked(
        &self,
        picked: Values,
        selected: &BooleanBuffer,
        filter: &RowFilter,
        row_bytes_max: usize,
        narrowed: &mut BooleanBufferBuilder,
    ) -> Result<()> {
        let (first, mut rows) = (narrowed.len(), selected.set_indices());
        narrowed.append_n(selected.len(), false);
        let has_withheld = picked.arrays.iter().any(|array| !Withheld::rows(array).is_empty());
        for values in Whole::new(picked, &self.wanted, row_bytes_max) {
            for (passes, row) in passing(filter, values?.arrays)?.iter().zip(&mut rows) {
                narrowed.set_bit(first + row, passes);
            }
            if has_withheld {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Of the whole block.
    fn gather(&self, selected: &BooleanBuffer) -> Result<Values> {
        let rows = UInt32Array::from_iter_values(selected.set_indices_u32());
        Ok(Values {
            rows: rows.len(),
            arrays: self.conformed(rows.len(), |all| all.gather(&rows))?,
        })
    }

    fn select(&self, batch: usize, selected: BooleanBuffer) -> Result<Values> {
        let selection = FilterBuilder::new(&BooleanArray::new(selected, None)).optimize().build();
        let rows = selection.count();
        Ok(Values { rows, arrays: self.arrays(batch, rows, Some(&selection))? })
    }

    fn arrays(
        &self,
        batch: usize,
        rows: usize,
        selection: Option<&FilterPredicate>,
    ) -> Result<Vec<ArrayRef>> {
        self.conformed(rows, |all| all.batch(batch, selection))
    }

    /// The same rows of each column, in the type that it has now.
    fn conformed(
        &self,
        rows: usize,
        pick: impl Fn(&Packed) -> Result<ArrayRef>,
    ) -> Result<Vec<ArrayRef>> {
        let array = |(wanted, values): (&Column, &Option<(usize, Arc<Packed>)>)| {
            let Some((own, all)) = values else {
                return Ok(rows::conform(None, wanted, rows)?);
            };
            Ok(rows::conform(Some((&self.own[*own], &pick(all)?)), wanted, rows)?)
        };
        self.wanted.iter().zip(&self.values).map(array).collect()
    }
}
