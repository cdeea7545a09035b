//! How the answers to many queries compare.

use std::collections::BTreeMap;
use std::fmt;

use super::{Answer, difference};

const CAUSES_SHOWN: usize = 25;
const DIFFERENCES_SHOWN: usize = 15;

/// A way in which two answers may differ, if it is rare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Excuse {
    /// With 0A000, whatever PostgreSQL gave.
    Refused,
    /// We failed on a value that PostgreSQL's plan never needed to compute.
    OnlyOursFailed,
    /// PostgreSQL failed on a value that our plan never needed to compute.
    OnlyTheirsFailed,
    /// Where a query has several bad values in it, which comes first is not defined.
    FailedDifferently,
}

impl Excuse {
    /// About how many in 100,000 queries need it.
    fn rate(self) -> f64 {
        match self {
            Excuse::Refused => 420.0,
            Excuse::OnlyOursFailed => 450.0,
            Excuse::OnlyTheirsFailed => 90.0,
            Excuse::FailedDifferently => 60.0,
        }
    }

    /// That rate, and four standard deviations for the choice of seeds.
    fn count_max(self, queries: usize) -> usize {
        let expected = self.rate() * queries as f64 / 1e5;
        (expected + 4.0 * expected.sqrt()).ceil() as usize
    }
}

#[derive(Default)]
pub struct Tally {
    queries: usize,
    same_rows: usize,
    same_error: usize,
    excused: BTreeMap<Excuse, Causes>,
    /// What must never happen.
    differences: Vec<String>,
}

/// The queries that failed, by their error.
#[derive(Default)]
struct Causes(BTreeMap<String, Vec<String>>);

impl Tally {
    pub(super) fn add(&mut self, sql: &str, expected: &Answer, actual: &Answer) {
        let is_of_data = |code: &str| code.starts_with("22");
        self.queries += 1;
        let Some(found) = difference(sql, expected, actual) else {
            *if expected.code().is_none() { &mut self.same_rows } else { &mut self.same_error } +=
                1;
            return;
        };
        let (excuse, error) = match (expected.code(), actual.code()) {
            (_, Some("0A000")) => (Excuse::Refused, actual),
            (None, Some(ours)) if is_of_data(ours) => (Excuse::OnlyOursFailed, actual),
            (Some(theirs), None) if is_of_data(theirs) => (Excuse::OnlyTheirsFailed, expected),
            (Some(theirs), Some(ours)) if is_of_data(theirs) && is_of_data(ours) => {
                (Excuse::FailedDifferently, actual)
            }
            _ => return self.differences.push(found),
        };
        self.excused.entry(excuse).or_default().add(&error.summary(), sql);
    }

    /// Prints the sum of the tallies, and panics on a different answer or too many excuses.
    pub fn conclude(tallies: Vec<Tally>) {
        let mut all = Tally::default();
        for one in tallies {
            all.queries += one.queries;
            all.same_rows += one.same_rows;
            all.same_error += one.same_error;
            for (excuse, causes) in one.excused {
                all.excused.entry(excuse).or_default().extend(causes);
            }
            all.differences.extend(one.differences);
        }
        let Tally { queries, same_rows, same_error, excused, mut differences } = all;
        println!(
            "{queries} queries: {same_rows} with the same rows, {same_error} with the same error, {} different",
            differences.len()
        );
        excused.iter().for_each(|(excuse, causes)| println!("{excuse:?}: {causes}"));
        differences.sort_by_key(String::len);
        differences.truncate(DIFFERENCES_SHOWN);
        assert!(differences.is_empty(), "{}", differences.join("\n"));
        let ours = [Excuse::Refused, Excuse::OnlyOursFailed].map(|it| excused.get(&it));
        let ours: usize = ours.into_iter().flatten().map(Causes::count).sum();
        assert!(ours * 50 <= queries, "more than 2% failed only here");
        for (excuse, causes) in excused {
            let most = excuse.count_max(queries);
            assert!(causes.count() <= most, "more than {most} are excused as {excuse:?}");
        }
        assert!(same_rows * 5 >= queries * 4, "many queries fail, and so test little");
    }
}

impl Causes {
    fn add(&mut self, error: &str, sql: &str) {
        let cause = error.split('"').step_by(2).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 queries, ten get these answers, by their codes, and the rest agree.
    fn passes(theirs: Option<&str>, ours: Option<&str>) -> bool {
        let answer = |code: Option<&str>| match code {
            Some(code) => Answer::Error { code: code.to_owned(), message: String::new() },
            None => Answer::Rows { columns: vec![], rows: vec![] },
        };
        let mut tally = Tally::default();
        (0..10).for_each(|_| tally.add("", &answer(theirs), &answer(ours)));
        (10..1000).for_each(|_| tally.add("", &answer(None), &answer(None)));
        std::panic::catch_unwind(|| Tally::conclude(vec![tally])).is_ok()
    }

    #[test]
    fn errors_that_we_miss_or_get_wrong_must_be_rare() {
        assert!(passes(Some("22012"), Some("22012")));
        assert!(!passes(Some("22012"), None) && !passes(Some("22012"), Some("22003")));
        assert!(!passes(Some("0A000"), None));
    }
}
