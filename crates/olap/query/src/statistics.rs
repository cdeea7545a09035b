//! What this node's statements have cost since it started, by role, database and text without its constants.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::sessions::shortened;
use crate::tables::Identity;

/// PostgreSQL's default for `pg_stat_statements.max`.
const ENTRIES_MAX: usize = 5000;
/// Statements that differ only after so many bytes count as one.
const COMPARED_BYTES: usize = 16 << 10;

/// The role, the database and the text's hash.
pub type Key = (u32, u32, i64);

#[derive(Default)]
pub struct Statistics(Mutex<HashMap<Key, Entry>>);

/// Of one run of a statement.
#[derive(Clone, Default)]
pub struct Cost {
    pub time: Duration,
    pub cpu: Duration,
    /// For its position. It is part of `time`.
    pub wait: Duration,
    pub rows: u64,
    pub bytes: u64,
    pub position: Option<base::Lsn>,
    pub has_failed: bool,
    /// Why the row store was asked.
    pub fallback: Option<String>,
}

/// Times are in milliseconds. Runs that failed count too, since a query that timed out is what one looks for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub who: Identity,
    pub query: String,
    pub calls: u64,
    pub time: f64,
    pub squares: f64,
    pub time_min: f64,
    pub time_max: f64,
    pub cpu: f64,
    pub wait: f64,
    pub rows: u64,
    pub bytes: u64,
    pub errors: u64,
    pub fallbacks: u64,
}

impl Entry {
    pub fn add(&mut self, other: &Entry) {
        self.calls += other.calls;
        self.time += other.time;
        self.squares += other.squares;
        self.time_min = self.time_min.min(other.time_min);
        self.time_max = self.time_max.max(other.time_max);
        self.cpu += other.cpu;
        self.wait += other.wait;
        self.rows += other.rows;
        self.bytes += other.bytes;
        self.errors += other.errors;
        self.fallbacks += other.fallbacks;
    }
}

impl Statistics {
    pub fn note(&self, who: &Identity, text: &str, cost: &Cost) {
        let shape = sql::without_constants(text, COMPARED_BYTES);
        let mut hasher = DefaultHasher::new();
        shape.hash(&mut hasher);
        let milliseconds = |it: Duration| it.as_secs_f64() * 1000.0;
        let time = milliseconds(cost.time);
        quota::unowned(|| {
            let run = Entry {
                who: who.clone(),
                query: shortened(&shape).to_string(),
                calls: 1,
                time,
                squares: time * time,
                time_min: time,
                time_max: time,
                cpu: milliseconds(cost.cpu),
                wait: milliseconds(cost.wait),
                rows: cost.rows,
                bytes: cost.bytes,
                errors: cost.has_failed.into(),
                fallbacks: cost.fallback.is_some().into(),
            };
            let (mut all, key) =
                (self.0.lock(), (who.role, who.database, hasher.finish().cast_signed()));
            if all.len() >= ENTRIES_MAX && !all.contains_key(&key) {
                forget_cheapest(&mut all);
            }
            all.entry(key).and_modify(|it| it.add(&run)).or_insert(run);
        })
    }

    pub fn costliest(&self, count: usize) -> Vec<(Key, Entry)> {
        let all = self.0.lock();
        let mut by_time = Vec::from_iter(all.iter());
        by_time.sort_unstable_by(|left, right| right.1.time.total_cmp(&left.1.time));
        by_time.into_iter().take(count).map(|(key, entry)| (*key, entry.clone())).collect()
    }

    pub fn all(&self) -> Vec<(Key, Entry)> {
        self.0.lock().iter().map(|(key, entry)| (*key, entry.clone())).collect()
    }
}

/// A tenth at a time. So a flood of different quick statements does not push a slow one out.
fn forget_cheapest(all: &mut HashMap<Key, Entry>) {
    let mut by_time = Vec::from_iter(all.iter().map(|(key, entry)| (entry.time, *key)));
    let (cheapest, ..) = by_time.select_nth_unstable_by(all.len() / 10, |a, b| a.0.total_cmp(&b.0));
    cheapest.iter().for_each(|(_, key)| drop(all.remove(key)));
}
