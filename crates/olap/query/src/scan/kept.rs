//! Keeps each file's totals for the aggregates that are asked again and again.
//!
//! A file never changes, and its totals come with the exact set of its rows that they count. So
//! they never go stale: a statement at any position adds the rows that it has beyond those, and takes
//! back the ones that it lacks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use datafusion::arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use quota::Cached;
use rows::{Column, TableId};
use sql::Subtotals;

/// Of the whole, what the signatures may take.
const SIGNATURES_SHARE: u64 = 16;
const TYPICAL_BYTES: u64 = 8 << 10;
/// An aggregate whose totals were not worth making is tried again after this.
const AVOIDED_FOR: Duration = Duration::from_secs(600);

pub struct Kept {
    aggregates: Cache<(TableId, String), Arc<Aggregate>, ByMemory>,
    /// By the aggregate's id and the file's key. Those of files that are gone just age out.
    files: Cache<(u64, Arc<str>), Arc<FileTotals>, ByMemory>,
}

/// One way of totalling one table.
#[derive(Debug)]
pub struct Aggregate {
    id: u64,
    /// The signature speaks of them by their places.
    columns: Arc<[Column]>,
    first_statement: u64,
    avoided_since: Mutex<Option<Instant>>,
}

pub struct FileTotals {
    pub totals: Subtotals,
    /// For each row group, the rows that went in.
    pub counted: Vec<BooleanBuffer>,
    /// How many rows statements have had to add or take back since it was made.
    pub corrected_rows: AtomicUsize,
    _cached: Cached,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(TableId, String), Arc<Aggregate>> for ByMemory {
    fn weight(&self, (_, signature): &(TableId, String), _: &Arc<Aggregate>) -> u64 {
        (size_of::<Aggregate>() + signature.capacity()) as u64
    }
}

impl Weighter<(u64, Arc<str>), Arc<FileTotals>> for ByMemory {
    fn weight(&self, (_, file): &(u64, Arc<str>), kept: &Arc<FileTotals>) -> u64 {
        (size_of::<FileTotals>() + file.len() + bytes_of(&kept.totals, &kept.counted)) as u64
    }
}

fn bytes_of(totals: &Subtotals, counted: &[BooleanBuffer]) -> usize {
    totals.bytes() + counted.iter().map(|rows| rows.inner().capacity()).sum::<usize>()
}

/// A number that no other statement or aggregate of this process has.
pub fn fresh_id() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

impl Kept {
    pub fn new(bytes_max: u64) -> Result<Kept> {
        let for_signatures = bytes_max / SIGNATURES_SHARE;
        Ok(Kept {
            aggregates: super::cache(for_signatures, TYPICAL_BYTES, ByMemory)?,
            files: super::cache(bytes_max - for_signatures, TYPICAL_BYTES, ByMemory)?,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.aggregates.weight() + self.files.weight()
    }

    /// `None` unless an earlier statement has asked for it too. One that is asked once pays nothing.
    pub fn aggregate(
        &self,
        table: TableId,
        columns: &Arc<[Column]>,
        signature: String,
        statement: u64,
    ) -> Option<Arc<Aggregate>> {
        let key = (table, signature);
        if let Some(known) = self.aggregates.get(&key).filter(|it| it.columns == *columns) {
            return (known.first_statement != statement && !known.is_avoided()).then_some(known);
        }
        let (id, columns, avoided_since) = (fresh_id(), columns.clone(), Mutex::default());
        let first = Aggregate { id, columns, first_statement: statement, avoided_since };
        quota::unowned(|| self.aggregates.insert(key.clone(), first.into()));
        None
    }

    pub fn of_file(&self, aggregate: &Aggregate, file: &Arc<str>) -> Option<Arc<FileTotals>> {
        self.files.get(&(aggregate.id, file.clone()))
    }

    pub fn keep(
        &self,
        aggregate: &Aggregate,
        file: &Arc<str>,
        totals: Subtotals,
        counted: Vec<BooleanBuffer>,
    ) {
        let _cached = Cached::new(bytes_of(&totals, &counted));
        let kept = Arc::new(FileTotals { totals, counted, corrected_rows: 0.into(), _cached });
        quota::unowned(|| self.files.insert((aggregate.id, file.clone()), kept));
    }
}

impl Aggregate {
    /// It has about as many groups as rows, or more than there is room for.
    pub fn avoid(&self) {
        *self.avoided_since.lock() = Some(Instant::now());
    }

    pub fn is_avoided(&self) -> bool {
        self.avoided_since.lock().is_some_and(|since| since.elapsed() < AVOIDED_FOR)
    }
}
