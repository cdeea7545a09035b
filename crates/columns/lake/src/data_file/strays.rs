//! Strays: the few rows of a row group whose times lie far from the others'.
//!
//! PostgreSQL puts new rows wherever a vacuum has made room, so every old row group comes to have some of
//! today's. A file has a second copy of those, in a few small *bundles* by time. A scan that wants none of
//! the other rows reads bundles in place of the row group.
//!
//! No row is moved. A copy has no life of its own: it counts just when its row in the row group does.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::{Int32Type, Int64Type};
use arrow_array::{Array, ArrayRef, RecordBatch};
use arrow_buffer::BooleanBuffer;
use roaring::RoaringBitmap;
use rows::Column;
use serde::{Deserialize, Serialize};
use types::PgType;
use types::time::MICROS_PER_DAY;

use super::FileIndex;
use super::chunk::ChunkPlace;
use crate::statistics::{Condition, Span, Statistics};

/// A smaller row group is read about as fast as a bundle is.
const ROW_GROUP_ROWS_MIN: usize = 4096;
/// At most one row in so many is copied.
const ROWS_FOR_EACH_STRAY_MIN: usize = 4;
/// Strays must add so much of the other rows' range to it, and more for each of them, or they do little harm.
const WIDENING_MIN: f64 = 0.1;
const WIDENING_FOR_ALL_ROWS: f64 = 10.0;
/// Each has an entry for each column in the file's index.
const BUNDLES_MAX: usize = 8;
const BUNDLE_ROWS_MIN: usize = 1024;
const SAMPLE_ROWS: usize = 512;
const NEIGHBOURS: usize = 32;
/// Of a wide table, only the first columns that can have strays are looked at.
const COLUMNS_MAX: usize = 16;

/// What a scan reads at a time: a row group, or one of its bundles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Section {
    pub row_group: usize,
    pub bundle: Option<usize>,
}

impl From<usize> for Section {
    fn from(row_group: usize) -> Section {
        Section { row_group, bundle: None }
    }
}

impl FileIndex {
    /// Those that have, once each, the rows of `whole` that may meet the condition.
    pub fn sections(&self, whole: Section, condition: &Condition) -> Vec<Section> {
        if !self.may_meet(whole, condition) {
            return vec![];
        }
        let Section { row_group, bundle } = whole;
        match self.strays.get(&row_group).filter(|_| bundle.is_none()) {
            Some(own) if !self.row_groups[row_group].may_meet_within(condition, &own.settled) => {
                let all = (0..own.bundles.len()).map(|it| Section { row_group, bundle: Some(it) });
                all.filter(|it| self.may_meet(*it, condition)).collect()
            }
            _ => vec![whole],
        }
    }

    /// False only if none of its rows does.
    pub fn may_meet(&self, section: Section, condition: &Condition) -> bool {
        let known = &self.row_groups[section.row_group];
        match self.bundle(section) {
            Some(own) => known.may_meet_within(condition, &own.spans),
            None => known.may_meet(condition),
        }
    }

    /// Deleted ones count.
    pub fn rows_in(&self, section: Section) -> usize {
        let own = self.bundle(section).map(|it| it.rows.len());
        own.unwrap_or(self.row_groups[section.row_group].rows) as usize
    }

    /// Of a bit for each row of its row group, those of the section's own rows.
    pub fn own_bits(&self, section: Section, all: BooleanBuffer) -> BooleanBuffer {
        match self.bundle(section) {
            Some(own) => own.rows.iter().map(|row| all.value(row as usize)).collect(),
            None => all,
        }
    }

    pub(super) fn bundle(&self, section: Section) -> Option<&Bundle> {
        section.bundle.map(|it| &self.strays[&section.row_group].bundles[it])
    }
}

/// Of one row group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Strays {
    /// What its other rows lie within.
    pub settled: Vec<Span>,
    pub bundles: Vec<Bundle>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// Counted from the row group's first. The copies are in this order.
    pub rows: RoaringBitmap,
    pub spans: Vec<Span>,
    /// For each column. They are filled in once the file's row groups have all been written.
    pub(super) chunks: Vec<ChunkPlace>,
}

/// A column of times or whole numbers, in all the batches of a row group.
struct Numbers<'a> {
    column: &'a Column,
    batches: Vec<&'a ArrayRef>,
}

impl Numbers<'_> {
    /// Each value that is not null, with its row.
    fn for_each(&self, mut take: impl FnMut(usize, i64)) {
        let mut first = 0;
        for batch in &self.batches {
            let (short, long) =
                (batch.as_primitive_opt::<Int32Type>(), batch.as_primitive_opt::<Int64Type>());
            let all = short.into_iter().flatten().map(|it| it.map(i64::from));
            let all = all.chain(long.into_iter().flatten()).enumerate();
            all.for_each(|(row, it)| it.into_iter().for_each(|it| take(first + row, it)));
            first += batch.len();
        }
    }

    /// Some values, in the order of their rows.
    fn sample(&self, rows: usize) -> Vec<i64> {
        let stride = rows / SAMPLE_ROWS;
        // Holes are often evenly spaced, so the sample must not be.
        let mut wanted =
            (0..SAMPLE_ROWS).map(|at| at * stride + at * at * 7919 % stride).peekable();
        let (mut sample, mut first) = (vec![], 0);
        for batch in &self.batches {
            while let Some(row) = wanted.next_if(|row| *row < first + batch.len()) {
                let short = || batch.as_primitive::<Int32Type>().value(row - first).into();
                let long = batch.as_primitive_opt::<Int64Type>().map(|it| it.value(row - first));
                sample.extend(batch.is_valid(row - first).then(|| long.unwrap_or_else(short)));
            }
            first += batch.len();
        }
        sample
    }

    /// The bounds beyond which a value strays.
    fn fences(&self, rows: usize) -> Option<(i64, i64)> {
        let mut sample = Some(self.sample(rows)).filter(|it| it.len() >= 2 * NEIGHBOURS)?;
        let slack = match self.column.pg_type {
            PgType::Date => 1,
            PgType::Timestamp(_) | PgType::Timestamptz(_) => MICROS_PER_DAY / 24 / 60,
            // Only a number that counts up, as a serial does, tells when its row was made.
            _ if sample.windows(2).filter(|it| it[0] < it[1]).count() * 3 >= sample.len() * 2 => 1,
            _ => return None,
        };
        // Scattered strays hardly move the median of some neighbours.
        let median = |own: &mut [i64]| *own.select_nth_unstable(own.len() / 2).1;
        let mut medians = Vec::from_iter(sample.chunks_mut(NEIGHBOURS).map(median));
        // Those that fill whole pages do. But they are far from the narrowest range that has half of all values.
        sample.sort_unstable();
        let halves = sample.iter().zip(&sample[sample.len() / 2..]);
        let (&low, &high) = halves.min_by_key(|(low, high)| low.abs_diff(**high))?;
        let reach = low.abs_diff(high).saturating_mul(2);
        medians.retain(|it| it.abs_diff((*it).clamp(low, high)) <= reach);
        let (low, high) = (*medians.iter().min()?, *medians.iter().max()?);
        let margin = ((low.abs_diff(high) / 8) as i64).max(slack);
        Some((low.saturating_sub(margin), high.saturating_add(margin)))
    }

    /// Its rows that stray, if they widen its range by enough to pay for their copies.
    fn strays(&self, known: &Statistics) -> Option<RoaringBitmap> {
        let (least, greatest) = known.ends(self.column.number)?;
        let (low, high) = self.fences(known.rows as usize)?;
        let beyond = (greatest - i128::from(high)).max(0) + (i128::from(low) - least).max(0);
        let widening = beyond as f64 / low.abs_diff(high) as f64;
        let mut found = (widening >= WIDENING_MIN).then(Vec::new)?;
        self.for_each(|row, it| found.extend((it < low || it > high).then_some(row as u32)));
        let share = found.len() as f64 / known.rows as f64;
        (widening >= share * WIDENING_FOR_ALL_ROWS).then(|| found.into_iter().collect())
    }
}

impl Strays {
    /// `batches` are a row group's values, of which `known` speaks. It learns the ranges that they cluster in.
    pub(super) fn find(
        columns: &Arc<[Column]>,
        batches: &[RecordBatch],
        known: &mut Statistics,
    ) -> Option<Strays> {
        let rows = Some(known.rows as usize).filter(|rows| *rows >= ROW_GROUP_ROWS_MIN)?;
        let places = |is_wanted: fn(&PgType) -> bool| {
            (0..columns.len()).filter(move |place| is_wanted(&columns[*place].pg_type))
        };
        use PgType::{Date, Int4, Int8, Timestamp, Timestamptz};
        let places = places(|ty| matches!(ty, Date | Timestamp(_) | Timestamptz(_)))
            .chain(places(|ty| matches!(ty, Int4 | Int8)));
        let numbers = |place: usize| Numbers {
            column: &columns[place],
            batches: batches.iter().map(|batch| batch.column(place)).collect(),
        };

        // The first column that has strays orders them. A later one counts only if there is room for its own too.
        let (mut leading, mut strays) = (vec![], RoaringBitmap::new());
        for own in places.take(COLUMNS_MAX).map(numbers) {
            let Some(all) = own.strays(known).map(|it| it | &strays) else { continue };
            if !all.is_empty() && all.len() as usize <= rows / ROWS_FOR_EACH_STRAY_MIN {
                strays = all;
                leading.push(own);
            }
        }
        let mut by_time = vec![];
        let mut places = vec![SETTLED; rows];
        strays.iter().for_each(|row| places[row as usize] = 1);
        leading
            .first()?
            .for_each(|row, it| by_time.extend((places[row] != SETTLED).then_some((it, row))));
        by_time.sort_unstable();
        let size = by_time.len().div_ceil(BUNDLES_MAX).max(BUNDLE_ROWS_MIN);
        for (bundle, own) in (1..).zip(by_time.chunks(size)) {
            own.iter().for_each(|(_, row)| places[*row] = bundle);
        }

        let empty = Bundle { rows: RoaringBitmap::new(), spans: vec![], chunks: vec![] };
        let mut all = vec![empty; 1 + by_time.len().div_ceil(size).max(1)];
        strays.iter().for_each(|row| _ = all[usize::from(places[row as usize])].rows.insert(row));
        for own in leading {
            let (column, mut astray) = (own.column.number, vec![]);
            let mut ends = vec![(i64::MAX, i64::MIN); all.len()];
            own.for_each(|row, value| {
                let (low, high) = &mut ends[usize::from(places[row])];
                (*low, *high) = (value.min(*low), value.max(*high));
                astray.extend((places[row] != SETTLED).then_some((value, value)));
            });
            astray.extend(Some(ends[usize::from(SETTLED)]).filter(|(low, high)| low <= high));
            known.set_clusters(column, astray);
            for (bundle, (low, high)) in all.iter_mut().zip(ends) {
                bundle.spans.extend((low <= high).then_some(Span { column, low, high }));
            }
        }
        Some(Strays { settled: all.remove(SETTLED.into()).spans, bundles: all })
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let of_one = |it: &Bundle| {
            it.rows.serialized_size() + size_of_val(&it.spans[..]) + size_of_val(&it.chunks[..])
        };
        self.bundles.iter().map(|it| size_of::<Bundle>() + of_one(it)).sum()
    }
}

/// In place of a bundle's number, which counts from 1.
const SETTLED: u8 = 0;

impl Bundle {
    /// Its rows of each field, from a row group's batches.
    pub(super) fn copies(&self, batches: &[RecordBatch]) -> Result<Vec<ArrayRef>> {
        let (mut places, mut first) = (vec![], 0);
        for (number, batch) in batches.iter().enumerate() {
            let end = first + batch.num_rows() as u32;
            places.extend(self.rows.range(first..end).map(|row| (number, (row - first) as usize)));
            first = end;
        }
        let of_field = |field| {
            let all = Vec::from_iter(batches.iter().map(|batch| &**batch.column(field)));
            Ok(arrow_select::interleave::interleave(&all, &places)?)
        };
        (0..batches.first().context("a row group has no rows")?.num_columns())
            .map(of_field)
            .collect()
    }
}
