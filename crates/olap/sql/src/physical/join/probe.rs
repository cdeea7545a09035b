//! Looks one batch up in a join's table, and gives the results a batch at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, DynComparator, RecordBatch, RecordBatchOptions, UInt32Array,
    make_comparator, new_null_array,
};
use datafusion::arrow::compute::{filter, take};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;

use super::keys::Coding;
use super::table::Table;
use super::{Join, Lone, Origin, evaluate};

pub struct Probe {
    join: Arc<Join>,
    table: Arc<Table>,
    batch: RecordBatch,
    codes: Vec<u64>,
    /// For each row, what is left of its chain.
    chains: Vec<u32>,
    /// For keys that equal codes do not prove equal.
    comparators: Vec<DynComparator>,
    next_row: usize,
    /// Empty if that does not matter, or has been dealt with.
    is_matched: Vec<bool>,
    pairs_max: usize,
}

/// Some rows of one side. `None` stands for rows of nulls.
type Picked<'a> = Option<(&'a RecordBatch, &'a UInt32Array)>;

impl Probe {
    pub fn new(
        join: Arc<Join>,
        table: Arc<Table>,
        batch: RecordBatch,
        pairs_max: usize,
    ) -> Result<Probe> {
        let (keys, rows) = (evaluate(&join.streamed_keys, &batch)?, batch.num_rows());
        let codes = table.coding.codes(&keys, &join.matches_nulls, rows)?;
        let compared =
            keys.iter().zip(&table.keys).filter(|_| matches!(table.coding, Coding::Hashed));
        let comparators =
            compared.map(|(own, held)| make_comparator(own, held, Default::default()));
        Ok(Probe {
            comparators: comparators.collect::<Result<_, _>>()?,
            chains: table.chains(&codes),
            is_matched: vec![false; if join.lone_streamed == Lone::Never { 0 } else { rows }],
            next_row: 0,
            join,
            table,
            batch,
            codes,
            pairs_max,
        })
    }

    /// The next pairs with equal keys: their held rows, and their streamed ones.
    fn pairs(&mut self) -> [Vec<u32>; 2] {
        let Probe { join, table, codes, chains, comparators, .. } = self;
        if table.codes.is_empty() && !table.has_chains.load(Relaxed) {
            let (mut held, mut count) = (std::mem::take(chains), 0);
            let mut streamed = vec![0; held.len()];
            for row in 0..held.len() {
                let found = held[row];
                (held[count], streamed[count]) = (found.wrapping_sub(1), row as u32);
                count += usize::from(found != 0);
            }
            held.truncate(count);
            streamed.truncate(count);
            return [held, streamed];
        }
        // Where it only matters whether a row has a match, the first will do.
        let only_marks = !join.gives_pairs && join.filter.is_none();
        let marks_held = only_marks && join.lone_held != Lone::Never;
        let [mut held, mut streamed] = [0; 2].map(|_| Vec::with_capacity(chains.len()));
        let mut row = self.next_row;
        'rows: while row < chains.len() {
            let mut at = chains[row] as usize;
            while at != 0 {
                if held.len() == self.pairs_max {
                    chains[row] = at as u32;
                    break 'rows;
                }
                if table.codes.get(at).is_none_or(|code| code.load(Relaxed) == codes[row])
                    && comparators.iter().all(|compare| compare(row, at - 1).is_eq())
                {
                    if marks_held && table.is_matched[at - 1].load(Relaxed) {
                        break;
                    } else if marks_held {
                        table.is_matched[at - 1].store(true, Relaxed);
                    } else {
                        held.push(at as u32 - 1);
                        streamed.push(row as u32);
                        if only_marks {
                            break;
                        }
                    }
                }
                at = table.next[at].load(Relaxed) as usize;
            }
            row += 1;
        }
        self.next_row = row;
        [held, streamed]
    }

    fn next_matches(&mut self) -> Result<Option<RecordBatch>> {
        let [mut held, mut streamed] = self.pairs().map(UInt32Array::from);
        let Probe { join, table, batch, is_matched, .. } = self;
        let batch = &*batch;
        if let Some(test) = join.filter.as_ref().filter(|_| !held.is_empty()) {
            let sides = [Some((&table.rows, &held)), Some((batch, &streamed))];
            let pairs = assemble(&test.schema, &test.columns, sides, None)?;
            let holds = test.condition.evaluate(&pairs)?.into_array(held.len())?;
            for rows in [&mut held, &mut streamed] {
                *rows = filter(rows, holds.as_boolean())?.as_primitive().clone();
            }
        }
        if join.lone_held != Lone::Never {
            let marks = held.values().iter().map(|row| &table.is_matched[*row as usize]);
            marks.filter(|mark| !mark.load(Relaxed)).for_each(|mark| mark.store(true, Relaxed));
        }
        if join.lone_streamed != Lone::Never {
            streamed.values().iter().for_each(|row| is_matched[*row as usize] = true);
        }
        let sides = [Some((&table.rows, &held)), Some((batch, &streamed))];
        let has_rows = join.gives_pairs && !held.is_empty();
        has_rows.then(|| assemble(&join.schema, &join.columns, sides, None)).transpose()
    }
}

/// An item may have no rows, so that a long search gives up its thread.
impl Iterator for Probe {
    type Item = Result<Option<RecordBatch>>;

    fn next(&mut self) -> Option<Self::Item> {
        quota::checkpoint();
        if self.next_row < self.chains.len() {
            return Some(self.next_matches());
        }
        let is_matched = Some(std::mem::take(&mut self.is_matched)).filter(|it| !it.is_empty())?;
        Some(lone_rows(&self.join, false, &self.batch, is_matched))
    }
}

/// Those of one side's rows that the join gives without a row of the other.
pub fn lone_rows(
    join: &Join,
    is_held: bool,
    side: &RecordBatch,
    is_matched: Vec<bool>,
) -> Result<Option<RecordBatch>> {
    let marks = BooleanArray::from(is_matched);
    let rows = match if is_held { join.lone_held } else { join.lone_streamed } {
        Lone::Never => return Ok(None),
        Lone::Matched => UInt32Array::from_iter_values(marks.values().set_indices_u32()),
        Lone::Unmatched => UInt32Array::from_iter_values((!marks.values()).set_indices_u32()),
        Lone::Always => UInt32Array::from_iter_values(0..marks.len() as u32),
    };
    let sides = [is_held, !is_held].map(|is_this| is_this.then_some((side, &rows)));
    let marks = Some(Arc::new(marks) as _);
    (!rows.is_empty()).then(|| assemble(&join.schema, &join.columns, sides, marks)).transpose()
}

fn assemble(
    schema: &SchemaRef,
    columns: &[Origin],
    [held, streamed]: [Picked; 2],
    marks: Option<ArrayRef>,
) -> Result<RecordBatch> {
    let count = held.or(streamed).map_or(0, |(_, rows)| rows.len());
    // Often each streamed row has one match, and need not be copied.
    let whole = streamed.filter(|(batch, rows)| {
        let is_in_place = |all, (place, row): (u32, &u32)| all & (place == *row);
        batch.num_rows() == count && (0..).zip(rows.values()).fold(true, is_in_place)
    });
    let mut arrays = vec![];
    for (origin, field) in columns.iter().zip(schema.fields()) {
        let pick = |side: Picked, at| side.map(|(all, rows)| take(all.column(at), rows, None));
        let array = match (*origin, whole) {
            (Origin::Streamed(at), Some((batch, _))) => Some(batch.column(at).clone()),
            (Origin::Streamed(at), None) => pick(streamed, at).transpose()?,
            (Origin::Held(at), _) => pick(held, at).transpose()?,
            (Origin::Mark, _) => marks.clone(),
        };
        arrays.push(array.unwrap_or_else(|| new_null_array(field.data_type(), count)));
    }
    let options = RecordBatchOptions::new().with_row_count(Some(count));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}
