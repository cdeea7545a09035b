//! The analysts' statements that have taken the most time, from each query node's own list.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const LISTED: usize = 10;

/// A row of `pg_stat_statements`, whose text has no constants. Times are in milliseconds.
#[derive(Serialize, Deserialize)]
pub struct Statement {
    who: Who,
    query: String,
    calls: u64,
    time: f64,
    time_max: f64,
    cpu: f64,
    errors: u64,
    fallbacks: u64,
}

#[derive(Serialize, Deserialize)]
struct Who {
    user_name: String,
    database_name: String,
}

/// Each answer has a node's statements, with a key that is the same on all.
pub fn costliest(answers: impl Iterator<Item = String>) -> Vec<Statement> {
    let mut all = BTreeMap::<(u32, u32, i64), Statement>::new();
    for (key, one) in
        answers.flat_map(|it| serde_json::from_str::<Vec<(_, Statement)>>(&it)).flatten()
    {
        all.entry(key)
            .and_modify(|sum| {
                sum.calls += one.calls;
                sum.time += one.time;
                sum.time_max = sum.time_max.max(one.time_max);
                sum.cpu += one.cpu;
                sum.errors += one.errors;
                sum.fallbacks += one.fallbacks;
            })
            .or_insert(one);
    }
    let mut all = Vec::from_iter(all.into_values());
    all.sort_by(|left, right| right.time.total_cmp(&left.time));
    all.truncate(LISTED);
    all
}
