//! Random queries from `grammar.txt`, over random tables from `data.txt`.
//!
//! A seed decides all: its query, its time zone, and its *world*, which is the tables' rows and the
//! database's collation.

use std::collections::HashMap;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use super::Endpoint;
pub use super::tally::Tally;

const ZONES: [&str; 4] = ["UTC", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"];
const QUERIES_PER_ZONE: u64 = 50;
const QUERIES_PER_WORLD: u64 = 250;

/// Worlds take turns in this many databases, which can be run side by side.
pub const LANES: u64 = 6;

/// The statement that makes the database `lane_N`.
pub fn create_database(lane: u64) -> String {
    let collation = if lane % 3 == 1 { "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'" } else { "" };
    format!("CREATE DATABASE lane_{lane} TEMPLATE template0 {collation}")
}

/// Runs those of the seeds that belong to this lane. `cut` moves all rows so far into the lake.
pub async fn run_lane(
    lane: u64,
    seeds: Range<u64>,
    mut reference: &Client,
    ours: &mut impl Endpoint,
    cut: impl AsyncFn(),
) -> Tally {
    let types = "CREATE TYPE mood AS ENUM ('sad', 'happy'); ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy';
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)";
    reference.batch_execute(types).await.unwrap();
    let (grammar, mut tally) = (Grammar::new(include_str!("grammar.txt")), Tally::default());
    let is_own = |seed: &u64| seed / QUERIES_PER_WORLD % LANES == lane;
    for seed in seeds.clone().filter(is_own) {
        if seed == seeds.start || seed % QUERIES_PER_WORLD == 0 {
            let [older, newer] = world(seed / QUERIES_PER_WORLD);
            reference.batch_execute(&older).await.unwrap();
            cut().await;
            reference.batch_execute(&newer).await.unwrap();
            ours.catch_up(reference).await;
        }
        let zone = ZONES[(seed / QUERIES_PER_ZONE) as usize % ZONES.len()];
        if seed == seeds.start || seed % QUERIES_PER_ZONE == 0 {
            let set = format!("SET timezone = '{zone}'");
            assert_eq!(reference.ask(&set).await, ours.ask(&set).await);
        }
        let random = &mut StdRng::seed_from_u64(seed);
        let sql = grammar.draw("query", random.random_range(0..=3), random);
        let (expected, actual) =
            tokio::join!(reference.ask(&sql), crate::patiently(&sql, ours.ask(&sql)));
        tally.add(&format!("{sql} -- seed {seed}, in {zone}"), &expected, &actual);
    }
    tally
}

/// The statements that make a world's tables, and those that then change them.
fn world(number: u64) -> [String; 2] {
    let (grammar, random) =
        (Grammar::new(include_str!("data.txt")), &mut StdRng::seed_from_u64(number));
    let columns = grammar.draw("columns", 0, random);
    let (mut older, mut newer) = ("SET timezone = 'UTC';".to_owned(), String::new());
    for (table, rows) in [("edge", 60), ("ordinary", 250)] {
        older += &format!("DROP TABLE IF EXISTS {table}; CREATE TABLE {table} ({columns});");
        let (old_rows, [changed, gone]) =
            (random.random_range(0..=rows), [7, 13].map(|n| random.random_range(0..n)));
        for id in 1..=rows {
            let insert =
                format!("INSERT INTO {table} VALUES ({id}, {});", grammar.draw(table, 0, random));
            *(if id <= old_rows { &mut older } else { &mut newer }) += &insert;
        }
        newer += &format!(
            "UPDATE {table} SET b = NOT b, t = v WHERE id % 7 = {changed};
            DELETE FROM {table} WHERE id % 13 = {gone}; ANALYZE {table};"
        );
    }
    [older, newer]
}

/// Rules as `grammar.txt` describes them.
pub struct Grammar(HashMap<&'static str, Vec<&'static str>>);

impl Grammar {
    pub fn new(text: &'static str) -> Grammar {
        let mut rules: HashMap<_, Vec<_>> = HashMap::new();
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        for (name, alternatives) in lines.filter_map(|line| line.split_once(" = ")) {
            rules.entry(name).or_default().extend(alternatives.split(" | "));
        }
        Grammar(rules)
    }

    pub fn draw(&self, rule: &str, depth: u32, random: &mut StdRng) -> String {
        let mut text = String::new();
        self.expand(rule, depth, random, &mut text);
        text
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

/// The seeds `$TIDEMARK_SQL_SEEDS`, such as `0..100000`, or the first `default`.
pub fn seeds(default: u64) -> Range<u64> {
    let Ok(given) = std::env::var("TIDEMARK_SQL_SEEDS") else { return 0..default };
    let range =
        given.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.expect("TIDEMARK_SQL_SEEDS is like 0..1000")
}
