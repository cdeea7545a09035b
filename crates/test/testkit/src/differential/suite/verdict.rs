//! Whether the analytic endpoint's answer to a query is one that PostgreSQL could give.

use std::collections::BTreeMap;

use tokio_postgres::Client;

use super::freedom;
use crate::differential::{Answer, Endpoint, Row, difference_in};

/// Enough to see both orders of two rows, but for once in 30,000 times.
const SHUFFLES: usize = 16;

/// A query is about the server itself if it has one of these in it.
const OF_THE_SERVER: [&str; 5] =
    ["version()", "pg_backend_pid", "pg_stat_activity", "pg_settings", "pg_temp"];

/// Each is a rule. Only the last is a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    SameRows,
    SameError,
    /// With 0A000.
    Refused,
    /// With 25006, as a standby would: it locks rows, takes a number from a sequence, or the like.
    RefusedAsAWrite,
    /// The script held a lock on what the query reads, so PostgreSQL gave no answer to compare with.
    ExcusedAsLocked,
    /// The two endpoints are two servers.
    ExcusedAsAboutTheServer,
    /// Asked again, PostgreSQL gives another answer.
    ExcusedAsVolatile,
    /// PostgreSQL gives another answer if the tables' rows come in another order, or if the ties of
    /// the `ORDER BY` before a `LIMIT` are broken another way.
    ExcusedAsLeftOpen,
    Different,
}

#[derive(Default)]
pub struct Verdicts {
    counts: BTreeMap<Verdict, usize>,
}

impl Verdicts {
    pub(super) async fn judge(&mut self, script: &str, sql: &str, rows: &Client, columns: &Client) {
        let ours = ask(columns, sql).await;
        let verdict = if ours.code() == Some("0A000") {
            Verdict::Refused
        } else if ours.code() == Some("25006") {
            Verdict::RefusedAsAWrite
        } else {
            let theirs = ask(rows, sql).await;
            match disagreement(sql, &theirs, &ours, rows).await {
                None if ours.code().is_none() => Verdict::SameRows,
                None => Verdict::SameError,
                Some(found) => excuse(sql, [&theirs, &ours], rows).await.unwrap_or_else(|| {
                    println!("{script}: {found}");
                    Verdict::Different
                }),
            }
        };
        *self.counts.entry(verdict).or_default() += 1;
    }

    pub(super) fn extend(&mut self, other: Verdicts) {
        other
            .counts
            .into_iter()
            .for_each(|(it, count)| *self.counts.entry(it).or_default() += count);
    }

    pub(super) fn summary(&self) -> String {
        format!("{} queries, {:?}", self.counts.values().sum::<usize>(), self.counts)
    }

    /// Prints the counts, and panics if any answer differs.
    pub fn conclude(&self) {
        println!("In all: {}", self.summary());
        assert!(self.counts.contains_key(&Verdict::SameRows), "no query was answered");
        assert_eq!(self.counts.get(&Verdict::Different), None, "some answers differ");
    }
}

/// It leaves no trace in the session.
async fn ask(mut endpoint: &Client, sql: &str) -> Answer {
    endpoint.batch_execute("BEGIN").await.unwrap();
    let answer = endpoint.ask(sql).await;
    endpoint.batch_execute("ROLLBACK").await.unwrap();
    answer
}

async fn disagreement(sql: &str, theirs: &Answer, ours: &Answer, rows: &Client) -> Option<String> {
    let in_order = difference_in(sql, freedom::is_sorted(sql), theirs, ours)?;
    if let Some(found) = difference_in(sql, false, theirs, ours) {
        return Some(found);
    }
    // The same rows in another order. Where the first so many are the same however the ties are
    // broken, they must be the same here.
    let [up, down] = with_ties_broken(sql, theirs, rows).await;
    let is_fixed =
        |count: &usize| [&up, &down].iter().all(|it| first(it, *count) == first(theirs, *count));
    let mut fixed = (1..rows_of(theirs).len()).filter(is_fixed);
    fixed.any(|count| first(ours, count) != first(theirs, count)).then_some(in_order)
}

async fn excuse(sql: &str, [theirs, ours]: [&Answer; 2], rows: &Client) -> Option<Verdict> {
    let differs = |other: &Answer| difference_in(sql, false, theirs, other).is_some();
    if ours.code() == Some("XX000") {
        return None;
    }
    if theirs.code() == Some("55P03") {
        return Some(Verdict::ExcusedAsLocked);
    }
    if OF_THE_SERVER.iter().any(|mark| sql.to_lowercase().contains(mark)) {
        return Some(Verdict::ExcusedAsAboutTheServer);
    }
    // Only rows can be left open, and not whether there is an answer, or its columns.
    let (Answer::Rows { columns: expected, .. }, Answer::Rows { columns, .. }) = (theirs, ours)
    else {
        return None;
    };
    if expected != columns {
        return None;
    }
    for _ in 0..SHUFFLES {
        if ask(rows, sql).await != *theirs {
            return Some(Verdict::ExcusedAsVolatile);
        }
    }
    if with_ties_broken(sql, theirs, rows).await.iter().any(differs) {
        return Some(Verdict::ExcusedAsLeftOpen);
    }
    let shuffled = freedom::shuffled(sql)?;
    for _ in 0..SHUFFLES {
        let other = ask(rows, &shuffled).await;
        if other.code().is_none() && differs(&other) {
            return Some(Verdict::ExcusedAsLeftOpen);
        }
    }
    None
}

/// PostgreSQL's answers with ties broken upward and downward, by those columns that can be sorted.
async fn with_ties_broken(sql: &str, theirs: &Answer, rows: &Client) -> [Answer; 2] {
    let broken = async |columns: &[usize], is_descending| {
        let answer = ask(rows, &freedom::ties_broken(sql, columns, is_descending)?).await;
        answer.code().is_none().then_some(answer)
    };
    let mut sortable = vec![];
    for column in 0..rows_of(theirs).first().map_or(0, Vec::len) {
        sortable.extend(broken(&[column], false).await.map(|_| column));
    }
    let both = [broken(&sortable, false).await, broken(&sortable, true).await];
    both.map(|answer| answer.unwrap_or_else(|| theirs.clone()))
}

fn rows_of(answer: &Answer) -> &[Row] {
    match answer {
        Answer::Rows { rows, .. } => rows,
        Answer::Error { .. } => &[],
    }
}

/// The first so many rows, whatever their order.
fn first(answer: &Answer, count: usize) -> Vec<&Row> {
    let mut rows: Vec<_> = rows_of(answer).iter().take(count).collect();
    rows.sort();
    rows
}
