//! Knows which aggregates are asked again and again, and keeps their totals.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use quota::Cached;
use rows::TableId;
use sql::Subtotals;

use super::history::{History, Standing, Watch};
use super::route::Question;
use crate::metrics::METRICS;
use crate::scan::{Selection, TableScan};

/// Of the whole, what the signatures may take.
const SIGNATURES_SHARE: u64 = 16;
const TYPICAL_BYTES: u64 = 8 << 10;
/// What a total takes besides its groups: its recipe, and the lists of its table's rows.
const OVERHEAD_BYTES: usize = 16 << 10;
const TOTALS_MAX: usize = 4096;
/// Of one aggregate, for spans of time that are far apart.
const SPANS_MAX: usize = 4;
/// What was not worth doing is tried again after this.
const UNFIT_FOR: Duration = Duration::from_secs(600);
const JUMPY_FOR: Duration = Duration::from_secs(10);

pub struct Kept {
    pub history: Arc<History>,
    aggregates: Cache<Arc<Key>, Arc<Aggregate>, ByMemory>,
    held: Mutex<Held>,
    bytes_max: usize,
}

#[derive(Default)]
struct Held {
    /// No list is empty.
    totals: HashMap<Arc<Key>, Vec<Arc<Total>>>,
    count: usize,
    bytes: usize,
}

#[derive(PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    signature: String,
    /// The signature speaks of the columns by their places, which differ when a partition is read through its parent.
    numbers: Vec<i16>,
    share: Option<sql::Share>,
}

/// One way of totalling one table.
pub struct Aggregate {
    key: Arc<Key>,
    first_statement: u64,
    /// It has about as many groups as rows, or more than there is room for.
    pub unfit: Avoidance,
    /// Its spans of time have little in common.
    pub jumpy: Avoidance,
}

pub struct Avoidance {
    since: Mutex<Option<Instant>>,
    lasts: Duration,
}

/// The aggregate of those of `rows` that are within `span`. It never changes.
pub struct Total {
    pub aggregate: Arc<Aggregate>,
    pub question: Arc<Question>,
    pub span: Arc<[Expr]>,
    pub rows: TableScan,
    pub at: Standing,
    pub sums: Arc<Sums>,
    /// What making it anew would read.
    pub scan_rows: usize,
    pub made: Instant,
    pub line: Arc<Mutex<Line>>,
    pub _watch: Arc<Watch>,
}

pub struct Sums {
    pub by_group: Subtotals,
    /// That went in.
    pub rows: usize,
    bytes: usize,
    _cached: Cached,
}

/// What a total hands down to the one that takes its place.
pub struct Line {
    pub uses: usize,
    pub used_at: Instant,
    /// The rows that advancing it has read since then.
    pub upkeep_rows: usize,
    /// Since when it has had changes that no scan has confirmed.
    pub unchecked_since: Option<Instant>,
    pub is_advancing: bool,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Arc<Key>, Arc<Aggregate>> for ByMemory {
    fn weight(&self, key: &Arc<Key>, _: &Arc<Aggregate>) -> u64 {
        (size_of::<(Key, Aggregate)>() + key.signature.capacity() + size_of_val(&*key.numbers))
            as u64
    }
}

/// A number that no other statement of this process has.
pub fn fresh_id() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

impl Kept {
    pub fn new(history: Arc<History>, bytes_max: u64) -> Result<Kept> {
        let for_signatures = bytes_max / SIGNATURES_SHARE;
        let aggregates = crate::scan::cache(for_signatures, TYPICAL_BYTES, ByMemory)?;
        let bytes_max = (bytes_max - for_signatures) as usize;
        Ok(Kept { history, aggregates, held: Mutex::default(), bytes_max })
    }

    pub fn bytes(&self) -> u64 {
        self.aggregates.weight() + self.held.lock().bytes as u64
    }

    /// `None` unless an earlier statement has asked for it too. One that is asked once pays nothing.
    pub fn aggregate(
        &self,
        rows: &TableScan,
        signature: String,
        statement: u64,
    ) -> Option<Arc<Aggregate>> {
        let share = match &rows.only {
            None => None,
            Some(Selection::Stripes(own)) => Some(own.share.clone()),
            Some(_) => return None,
        };
        let numbers = rows.columns.iter().map(|column| column.number).collect();
        let key = Arc::new(Key { table: rows.standing.as_ref()?.table, signature, numbers, share });
        if let Some(totals) = self.held.lock().totals.get(&key) {
            return Some(totals[0].aggregate.clone());
        }
        if let Some(known) = self.aggregates.get(&key) {
            return (known.first_statement != statement && !known.unfit.holds()).then_some(known);
        }
        let [unfit, jumpy] =
            [UNFIT_FOR, JUMPY_FOR].map(|lasts| Avoidance { since: Mutex::default(), lasts });
        let first = Aggregate { key: key.clone(), first_statement: statement, unfit, jumpy };
        quota::unowned(|| self.aggregates.insert(key, first.into()));
        None
    }

    pub fn totals_of(&self, aggregate: &Aggregate) -> Vec<Arc<Total>> {
        self.held.lock().totals.get(&aggregate.key).cloned().unwrap_or_default()
    }

    pub fn all(&self) -> Vec<Arc<Total>> {
        self.held.lock().totals.values().flatten().cloned().collect()
    }

    /// It takes the place of the one of its line, unless that is further on. What was made from a total
    /// that has been given up meanwhile is not kept, since that one may have been wrong.
    pub fn keep(&self, total: Total, made_from: Option<&Total>) {
        quota::unowned(|| {
            let held = &mut *self.held.lock();
            let others = held.totals.get(&total.aggregate.key).cloned().unwrap_or_default();
            if made_from.is_some_and(|from| !others.iter().any(|it| it.is_in_line_with(from))) {
                return;
            }
            let is_alike =
                |it: &&Arc<Total>| it.span == total.span && it.at.columns == total.at.columns;
            let rival = others.iter().find(|it| it.is_in_line_with(&total));
            match rival.or_else(|| others.iter().find(is_alike)) {
                Some(rival) if rival.at.position > total.at.position => return,
                Some(rival) => held.remove(rival),
                None if others.len() < SPANS_MAX => {}
                None => others
                    .iter()
                    .min_by_key(|it| it.line.lock().used_at)
                    .into_iter()
                    .for_each(|it| held.remove(it)),
            }
            if total.bytes() > self.bytes_max {
                return total.aggregate.unfit.begin();
            }
            held.add(total);
            while held.bytes > self.bytes_max || held.count > TOTALS_MAX {
                let all = held.totals.values().flatten();
                let Some(least) = all.min_by(|a, b| a.worth().total_cmp(&b.worth())).cloned()
                else {
                    return;
                };
                held.give_up(&least, true);
            }
        })
    }

    /// Whichever of its line is kept by now. If it `costs_too_much` and was never used, the next would fare no better.
    pub fn give_up(&self, total: &Total, costs_too_much: bool) {
        quota::unowned(|| self.held.lock().give_up(total, costs_too_much))
    }

    /// With all that may have been made from it, or that it was made from.
    pub fn disown(&self, total: &Total) {
        let held = &mut *self.held.lock();
        let all = held.totals.get(&total.aggregate.key).cloned();
        all.iter().flatten().for_each(|it| held.remove(it));
    }
}

impl Held {
    fn add(&mut self, total: Total) {
        (self.count, self.bytes) = (self.count + 1, self.bytes + total.bytes());
        self.totals.entry(total.aggregate.key.clone()).or_default().push(total.into());
    }

    fn remove(&mut self, total: &Total) {
        let Some(list) = self.totals.get_mut(&total.aggregate.key) else { return };
        for gone in list.extract_if(.., |it| it.is_in_line_with(total)) {
            (self.count, self.bytes) = (self.count - 1, self.bytes - gone.bytes());
        }
        if list.is_empty() {
            self.totals.remove(&total.aggregate.key);
        }
    }

    fn give_up(&mut self, total: &Total, costs_too_much: bool) {
        METRICS.totals.with_label_values(&["given_up"]).inc();
        self.remove(total);
        if costs_too_much
            && total.line.lock().uses == 0
            && !self.totals.contains_key(&total.aggregate.key)
        {
            total.aggregate.unfit.begin();
        }
    }
}

impl Total {
    fn is_in_line_with(&self, other: &Total) -> bool {
        Arc::ptr_eq(&self.line, &other.line)
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.aggregate.key.signature.len() + self.sums.bytes
    }

    /// The rows that it spares each second, for each of its bytes.
    fn worth(&self) -> f64 {
        let idle_seconds = self.line.lock().used_at.elapsed().as_secs_f64();
        self.scan_rows as f64 / (1.0 + idle_seconds) / self.bytes() as f64
    }
}

impl Sums {
    pub fn new(by_group: Subtotals) -> Sums {
        let (rows, bytes) = (by_group.rows() as usize, by_group.bytes());
        Sums { by_group, rows, bytes, _cached: Cached::new(bytes) }
    }
}

impl Line {
    pub fn new() -> Arc<Mutex<Line>> {
        let (uses, upkeep_rows, unchecked_since, is_advancing) = Default::default();
        Mutex::new(Line {
            uses,
            used_at: Instant::now(),
            upkeep_rows,
            unchecked_since,
            is_advancing,
        })
        .into()
    }
}

impl Avoidance {
    pub fn begin(&self) {
        *self.since.lock() = Some(Instant::now());
    }

    pub fn holds(&self) -> bool {
        self.since.lock().is_some_and(|since| since.elapsed() < self.lasts)
    }
}
