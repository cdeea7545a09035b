//! How the answers to many queries compare.

use std::collections::BTreeMap;
use std::fmt;

use super::{Answer, difference};

const CAUSES_SHOWN: usize = 25;
const DIFFERENCES_SHOWN: usize = 15;

#[derive(Default)]
pub struct Tally {
    queries: usize,
    same_rows: usize,
    /// Where a query has several errors in it, which comes first is not defined.
    both_failed: usize,
    /// PostgreSQL failed on a value that our plan never needed to compute.
    only_theirs_failed: Causes,
    /// We refused, or failed on a value that PostgreSQL's plan never needed to compute.
    only_ours_failed: Causes,
    /// What must never happen.
    differences: Vec<String>,
}

/// The queries that failed, by their error.
#[derive(Default)]
struct Causes(BTreeMap<String, Vec<String>>);

impl Tally {
    pub(super) fn add(&mut self, sql: &str, expected: &Answer, actual: &Answer) {
        let is_of_data = |code: &str| code.starts_with("22") || code == "0A000";
        self.queries += 1;
        match (difference(sql, expected, actual), expected, actual) {
            (None, Answer::Rows { .. }, _) => self.same_rows += 1,
            (None, ..) => self.both_failed += 1,
            (_, Answer::Error { code: theirs, .. }, Answer::Error { code, .. })
                if is_of_data(code) && is_of_data(theirs) || code == "0A000" =>
            {
                self.both_failed += 1
            }
            (_, Answer::Error { code, message }, Answer::Rows { .. }) if is_of_data(code) => {
                self.only_theirs_failed.add(code, message, sql)
            }
            (_, Answer::Rows { .. }, Answer::Error { code, message }) if is_of_data(code) => {
                self.only_ours_failed.add(code, message, sql)
            }
            (Some(found), ..) => self.differences.push(found),
        }
    }

    /// Prints the sum of the tallies, and panics on a different answer or too many refusals.
    pub fn conclude(tallies: Vec<Tally>) {
        let mut all = Tally::default();
        for one in tallies {
            all.queries += one.queries;
            all.same_rows += one.same_rows;
            all.both_failed += one.both_failed;
            all.only_theirs_failed.extend(one.only_theirs_failed);
            all.only_ours_failed.extend(one.only_ours_failed);
            all.differences.extend(one.differences);
        }
        let Tally { queries, same_rows, both_failed, mut differences, .. } = all;
        println!(
            "{queries} queries: {same_rows} with the same rows, {both_failed} failed on both, {} different",
            differences.len()
        );
        println!("Failed only on PostgreSQL: {}", all.only_theirs_failed);
        println!("Failed only here: {}", all.only_ours_failed);
        differences.sort_by_key(String::len);
        differences.truncate(DIFFERENCES_SHOWN);
        assert!(differences.is_empty(), "{}", differences.join("\n"));
        assert!(all.only_ours_failed.count() * 50 <= queries, "more than 2% failed only here");
        assert!(same_rows * 2 >= queries, "most queries fail, and so test little");
    }
}

impl Causes {
    fn add(&mut self, code: &str, message: &str, sql: &str) {
        let cause = format!("{code} {}", message.split('"').step_by(2).collect::<String>());
        self.0.entry(cause).or_default().push(sql.to_owned());
    }

    fn extend(&mut self, other: Causes) {
        other.0.into_iter().for_each(|(cause, all)| self.0.entry(cause).or_default().extend(all));
    }

    fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }
}

/// The commonest, each with its shortest query.
impl fmt::Display for Causes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut causes: Vec<_> = self.0.iter().collect();
        causes.sort_by_key(|(_, queries)| std::cmp::Reverse(queries.len()));
        writeln!(f, "{}", self.count())?;
        causes.into_iter().take(CAUSES_SHOWN).try_for_each(|(cause, queries)| {
            let shortest = queries.iter().min_by_key(|sql| sql.len()).map_or("", String::as_str);
            writeln!(f, "{:6} {cause}\n       {shortest}", queries.len())
        })
    }
}
