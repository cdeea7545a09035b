//! Random queries from `grammar.txt`, and a tally of how their answers compare.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use super::{Answer, Endpoint, difference};

const ZONES: [&str; 3] = ["UTC", "America/New_York", "Asia/Kathmandu"];
const QUERIES_PER_ZONE: u64 = 50;

struct Grammar(HashMap<&'static str, Vec<&'static str>>);

impl Grammar {
    fn new() -> Grammar {
        let mut rules: HashMap<_, Vec<_>> = HashMap::new();
        let lines = include_str!("grammar.txt").lines().filter(|line| !line.starts_with('#'));
        for (name, alternatives) in lines.filter_map(|line| line.split_once(" = ")) {
            rules.entry(name).or_default().extend(alternatives.split(" | "));
        }
        Grammar(rules)
    }

    /// `depth` is how many more expressions may nest.
    fn expand(&self, rule: &str, depth: u32, random: &mut StdRng, out: &mut String) {
        let (alternatives, depth) = match self.0.get(format!("{rule}.leaf").as_str()) {
            Some(leaves) if depth == 0 => (leaves, 0),
            Some(_) => (&self.0[rule], depth - 1),
            None => (&self.0[rule], depth),
        };
        let mut pieces = alternatives.choose(random).expect("a rule has alternatives").split('<');
        out.extend(pieces.next());
        for piece in pieces {
            match piece.split_once('>').filter(|(name, _)| self.0.contains_key(name)) {
                Some((name, rest)) => {
                    self.expand(name, depth, random, out);
                    out.push_str(rest);
                }
                None => out.extend(["<", piece]),
            }
        }
    }
}

#[derive(Default)]
pub struct Tally {
    pub queries: usize,
    /// Both gave the same rows.
    pub same_rows: usize,
    /// Both failed. Where a query has several errors in it, which comes first is not defined.
    pub both_failed: usize,
    /// PostgreSQL failed on a value that our plan never needed to compute.
    pub error_avoided: Vec<String>,
    /// PostgreSQL answered and we did not, by our error, with an example of each.
    pub refused: BTreeMap<String, (usize, String)>,
    /// What must never happen.
    pub differences: Vec<String>,
}

impl Tally {
    /// Runs the queries with these seeds.
    pub async fn run(
        &mut self,
        seeds: Range<u64>,
        mut reference: &Client,
        ours: &mut impl Endpoint,
    ) {
        let grammar = Grammar::new();
        ours.catch_up(reference).await;
        for seed in seeds.clone() {
            let zone = ZONES[(seed / QUERIES_PER_ZONE) as usize % ZONES.len()];
            if seed == seeds.start || seed % QUERIES_PER_ZONE == 0 {
                let set = format!("SET timezone = '{zone}'");
                assert_eq!(reference.ask(&set).await, ours.ask(&set).await);
            }
            let (mut random, mut sql) = (StdRng::seed_from_u64(seed), String::new());
            grammar.expand("query", random.random_range(0..=3), &mut random, &mut sql);
            let (expected, actual) =
                (reference.ask(&sql).await, crate::patiently(&sql, ours.ask(&sql)).await);
            self.add(&format!("{sql} -- seed {seed}, in {zone}"), &expected, &actual);
        }
    }

    fn add(&mut self, sql: &str, expected: &Answer, actual: &Answer) {
        let is_of_data = |code: &str| code.starts_with("22") || code == "0A000";
        self.queries += 1;
        let Some(found) = difference(sql, expected, actual) else {
            *(if expected.code().is_some() {
                &mut self.both_failed
            } else {
                &mut self.same_rows
            }) += 1;
            return;
        };
        match (expected.code(), actual) {
            (Some(theirs), Answer::Error { code, .. })
                if is_of_data(code) && is_of_data(theirs) || code == "0A000" =>
            {
                self.both_failed += 1
            }
            (Some(theirs), Answer::Rows { .. }) if is_of_data(theirs) => {
                self.error_avoided.push(found)
            }
            (None, Answer::Error { code, message }) if is_of_data(code) => {
                let cause = format!("{code} {}", message.split('"').step_by(2).collect::<String>());
                let (count, example) = self.refused.entry(cause).or_insert((0, sql.to_owned()));
                *count += 1;
                if sql.len() < example.len() {
                    sql.clone_into(example);
                }
            }
            _ => self.differences.push(found),
        }
    }

    pub fn refusals(&self) -> usize {
        self.refused.values().map(|(count, _)| count).sum()
    }

    /// Prints the tally, and panics on a different answer or too many refusals.
    pub fn conclude(mut self) {
        self.differences.sort_by_key(String::len);
        self.error_avoided.sort_by_key(String::len);
        println!("{self}");
        assert!(
            self.differences.is_empty(),
            "{}",
            self.differences[..self.differences.len().min(15)].join("\n")
        );
        assert!(self.refusals() * 50 <= self.queries, "more than 2% were refused");
        assert!(self.same_rows * 2 >= self.queries, "most queries fail, and so test little");
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tally { queries, same_rows, both_failed, .. } = self;
        writeln!(
            f,
            "{queries} queries: {same_rows} with the same rows, {both_failed} failed on both, {} different",
            self.differences.len()
        )?;
        writeln!(f, "{} failed only on PostgreSQL, such as:", self.error_avoided.len())?;
        self.error_avoided.iter().take(5).try_for_each(|example| writeln!(f, "  {example}"))?;
        writeln!(f, "{} failed only here:", self.refusals())?;
        let mut causes: Vec<_> = self.refused.iter().collect();
        causes.sort_by_key(|(_, (count, _))| std::cmp::Reverse(*count));
        causes.iter().take(10).try_for_each(|(cause, (count, example))| {
            writeln!(f, "{count:6} {cause}\n       {example}")
        })
    }
}

/// The seeds `$TIDEMARK_SQL_SEEDS`, such as `0..100000`, or the first `default`.
pub fn seeds(default: u64) -> Range<u64> {
    let Ok(given) = std::env::var("TIDEMARK_SQL_SEEDS") else { return 0..default };
    let range =
        given.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.expect("TIDEMARK_SQL_SEEDS is like 0..1000")
}
