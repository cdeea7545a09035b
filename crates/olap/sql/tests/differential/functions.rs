//! Walks the table of functions, and tries every signature on edge values here and in PostgreSQL.
//!
//! So nothing can be admitted untested: a signature fails unless some call of it gives a value.
//! Each call is tried alone on constants, since it may fail, and those that succeed are tried again
//! together as columns. `TIDEMARK_CALLS` sets how many are drawn, and `TIDEMARK_FUNCTIONS` keeps only
//! the names that contain one of its words.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock, Mutex};

use rand::prelude::*;
use sql::Signature;
use testkit::differential::{Answer, Endpoint, difference};
use tokio_postgres::Client;
use types::Version;

use crate::engine::Engine;

const WORKERS: usize = 8;
const CALLS: usize = 40;
/// A signature that has only given nulls and errors is tried in up to so many rounds.
const ROUNDS_MAX: usize = 100;
/// Differences shown for one signature.
const SHOWN_MAX: usize = 4;
const ZONES: [&str; 4] = ["UTC", "America/Sao_Paulo", "Australia/Lord_Howe", "Europe/London"];
const ELEMENTS: [&str; 4] = ["integer", "text", "numeric", "double precision"];

/// These tell of the session or of chance, so only their types can be compared.
const UNREPEATABLE: &str = "random/0 gen_random_uuid/0 now/0 transaction_timestamp/0 \
    statement_timestamp/0 clock_timestamp/0 version/0 current_database/0 age/1";
/// PostgreSQL has these as syntax or not at all, or they need a user's type or a real session. The
/// scripts and the cluster's tests try them.
const NOT_FUNCTIONS: &str = "enum_first enum_last enum_range tidemark_position current_timestamp localtimestamp localtime \
    current_date current_time current_role user current_catalog \
    pg_advisory_unlock_all pg_backend_pid pg_cancel_backend pg_terminate_backend";

/// By a type's name, which may be followed by ` in function.place`.
static VALUES: LazyLock<BTreeMap<String, Vec<String>>> = LazyLock::new(|| {
    let mut values = BTreeMap::new();
    for section in include_str!("../edge_values.txt").split("\n== ").skip(1) {
        let (heading, body) = section.split_once('\n').unwrap();
        let listed = body.lines().filter(|line| !line.is_empty()).flat_map(|line| line.split('¦'));
        let listed = listed.filter_map(|value| {
            value.strip_prefix('⑱').map_or(Some(value), |new| testkit::is_18().then_some(new))
        });
        let listed: Vec<String> = listed.map(|value| value.replace('⏎', "\n")).collect();
        let keys = match heading.split_once(" in ") {
            Some((ty, places)) => {
                places.split(' ').map(|place| format!("{ty} in {place}")).collect()
            }
            None => vec![heading.to_owned()],
        };
        values.extend(keys.into_iter().map(|key| (key, listed.clone())));
    }
    values
});

fn admitted() -> Vec<Signature> {
    sql::signatures(if testkit::is_18() { Version::V18 } else { Version::V15 })
}

fn setting(name: &str) -> Option<String> {
    std::env::var(name).ok()
}

fn is_listed(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|listed| listed == name)
}

fn is_unrepeatable(signature: &Signature) -> bool {
    is_listed(UNREPEATABLE, &format!("{}/{}", signature.name, signature.parameters.len()))
}

#[test]
fn the_documents_list_every_function() {
    let listed = include_str!("../../../../../docs/functions.md");
    let names = sql::signatures(Version::V18).into_iter().map(|signature| signature.name);
    let missing: BTreeSet<_> =
        names.filter(|name| !listed.contains(&format!("`{name}`"))).collect();
    assert!(missing.is_empty(), "docs/functions.md lacks {missing:?}");
}

#[test]
fn every_function_gets_postgresqls_answers_on_edge_values() {
    crate::run(async || {
        let server = crate::reference().await;
        let admitted = admitted();
        let mut signatures = [
            admitted.clone(),
            namesakes(&server.connect("postgres").await.unwrap(), &admitted).await,
        ]
        .concat();
        signatures.retain(|signature| !is_listed(NOT_FUNCTIONS, signature.name));
        if let Some(words) = setting("TIDEMARK_FUNCTIONS") {
            signatures
                .retain(|signature| words.split(' ').any(|word| signature.name.contains(word)));
        }
        let queue = Arc::new(Mutex::new(signatures));
        let mut workers = vec![];
        for _ in 0..WORKERS {
            let (reference, queue) = (server.connect("postgres").await.unwrap(), queue.clone());
            workers.push(tokio::spawn(async move {
                let mut trial =
                    Trial { reference, ours: Engine::new(), outcome: Outcome::default() };
                let mut outcomes = vec![];
                let next = || queue.lock().unwrap().pop();
                while let Some(signature) = next() {
                    trial.signature(&signature).await;
                    outcomes.push((signature, std::mem::take(&mut trial.outcome)));
                }
                outcomes
            }));
        }
        report(
            &admitted,
            futures::future::try_join_all(workers).await.unwrap().into_iter().flatten().collect(),
        );
    })
}

/// PostgreSQL's other signatures of the same names, for which a call must not resolve to ours.
async fn namesakes(reference: &Client, admitted: &[Signature]) -> Vec<Signature> {
    let all = "SELECT proname::text, proargtypes::regtype[]::text FROM pg_proc WHERE prokind = 'f'
        UNION SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0)::regtype[]::text FROM pg_operator";
    let all =
        format!("SELECT name, ARRAY(SELECT unnest(types::text[])) FROM ({all}) AS t(name, types)");
    let mut others = vec![];
    for row in reference.query(&all, &[]).await.unwrap() {
        let Some(ours) = admitted.iter().find(|ours| ours.name == row.get::<_, &str>(0)) else {
            continue;
        };
        let other = Signature { parameters: row.get(1), is_variadic: false, ..*ours };
        if !admitted.contains(&other) && other.parameters.iter().all(|ty| VALUES.contains_key(ty)) {
            others.push(other);
        }
    }
    others
}

#[derive(Default)]
struct Outcome {
    compared: usize,
    has_value: bool,
    refusals: Vec<String>,
    differences: Vec<String>,
}

fn report(admitted: &[Signature], outcomes: BTreeMap<Signature, Outcome>) {
    let (mut failures, mut refusals) = (vec![], BTreeMap::<_, Vec<_>>::new());
    for (signature, outcome) in &outcomes {
        failures.extend(outcome.differences.iter().take(SHOWN_MAX).cloned());
        failures.extend(
            (!outcome.has_value && admitted.contains(signature))
                .then(|| format!("no call gave a value: {signature:?}")),
        );
        refusals.entry(signature.name).or_default().extend(&outcome.refusals);
    }
    refusals.retain(|_, messages| !messages.is_empty());
    for (name, messages) in &refusals {
        println!("{name}: {} refused, such as: {}", messages.len(), messages[0]);
    }
    let compared: usize = outcomes.values().map(|outcome| outcome.compared).sum();
    let refused: usize = refusals.values().map(Vec::len).sum();
    println!("{} signatures, {compared} queries, {refused} refused", outcomes.len());
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

struct Trial {
    reference: Client,
    ours: Engine,
    outcome: Outcome,
}

impl Trial {
    async fn signature(&mut self, signature: &Signature) {
        let calls = setting("TIDEMARK_CALLS").map_or(CALLS, |calls| calls.parse().unwrap());
        let seed = format!("{signature:?}")
            .bytes()
            .fold(0u64, |sum, byte| sum.rotate_left(7) ^ u64::from(byte));
        let random = &mut StdRng::seed_from_u64(seed);
        let needs_value = admitted().contains(signature);
        for (round, zone) in ZONES.iter().cycle().take(ROUNDS_MAX).enumerate() {
            if round >= ZONES.len() && (self.outcome.has_value || !needs_value) {
                break;
            }
            self.compare(&format!("SET TimeZone = '{zone}'")).await;
            // Types are drawn anew for each batch of calls.
            for _ in 0..(calls / CALLS).max(1) {
                let types = draw_types(signature, random);
                let rows =
                    (0..CALLS / ZONES.len()).map(|_| draw_row(signature.name, &types, random));
                let rows = Vec::from_iter(rows.collect::<BTreeSet<_>>());
                match signature.is_aggregate {
                    true => self.aggregate(signature, rows, random).await,
                    false => self.scalar(signature, rows).await,
                }
                self.resolution(signature, &types, random).await;
            }
        }
    }

    /// Tries arguments of other types and of none, which may select another signature.
    async fn resolution(&mut self, signature: &Signature, types: &[String], random: &mut StdRng) {
        if signature.is_aggregate || is_unrepeatable(signature) {
            return;
        }
        let changed = |ty: &String| {
            if random.random_ratio(1, 3) { any_type(random, true) } else { ty.clone() }
        };
        let types: Vec<_> = types.iter().map(changed).collect();
        let mut row = draw_row(signature.name, &types, random);
        for (argument, ty) in row.iter_mut().zip(&types).filter(|_| random.random_ratio(1, 3)) {
            *argument = argument.trim_end_matches(&format!("::{ty}")).to_owned();
        }
        self.compare(&format!("SELECT {}", call(signature, &row))).await;
    }

    async fn scalar(&mut self, signature: &Signature, rows: Vec<Vec<String>>) {
        if is_unrepeatable(signature) {
            self.outcome.has_value |=
                self.compare(&format!("SELECT {} WHERE false", call(signature, &rows[0]))).await;
            return;
        }
        let mut answered = vec![];
        for row in rows {
            if self.compare(&format!("SELECT {}", call(signature, &row))).await {
                answered.push(row);
            }
        }
        let Some(first) = answered.first().filter(|row| !row.is_empty()) else { return };
        let columns = columns(first.len());
        self.compare(&format!("SELECT n, {} FROM {}", call(signature, &columns), table(&answered)))
            .await;
        for place in 0..first.len() {
            let mut arguments = first.clone();
            arguments[place] = columns[place].clone();
            let twice = table(&[first.clone(), first.clone()]);
            self.compare(&format!("SELECT n, {} FROM {twice}", call(signature, &arguments))).await;
        }
    }

    async fn aggregate(
        &mut self,
        signature: &Signature,
        rows: Vec<Vec<String>>,
        random: &mut StdRng,
    ) {
        for count in [1, 2, 3, 3, rows.len()] {
            let some: Vec<_> = rows.choose_multiple(random, count).cloned().collect();
            let aggregate = match (signature.name, &columns(some[0].len())[..]) {
                (name, []) => format!("{name}(*)"),
                ("mode", [value]) => format!("mode() WITHIN GROUP (ORDER BY {value})"),
                (name, [_, value]) if name.starts_with("percentile") => {
                    format!("{name}({}) WITHIN GROUP (ORDER BY {value})", some[0][0])
                }
                (_, columns) => call(signature, columns),
            };
            self.compare(&format!("SELECT {aggregate} FROM {}", table(&some))).await;
        }
    }

    /// Whether both sides gave the same rows.
    async fn compare(&mut self, sql: &str) -> bool {
        let actual = self.ours.ask(sql).await;
        self.outcome.compared += 1;
        if let Answer::Error { code, message } = &actual
            && code == "0A000"
        {
            self.outcome.refusals.push(message.clone());
            return false;
        }
        if let Some(found) = difference(sql, &(&self.reference).ask(sql).await, &actual) {
            self.outcome.differences.push(format!("in {}: {found}", self.ours.session.zone.name()));
            return false;
        }
        let Answer::Rows { rows, .. } = actual else { return false };
        self.outcome.has_value |= rows.iter().any(|row| matches!(row[..], [Some(_)]));
        true
    }
}

fn any_type(random: &mut StdRng, may_be_array: bool) -> String {
    let fits = |ty: &&String| !ty.contains(" in ") && (may_be_array || !ty.ends_with("[]"));
    VALUES.keys().filter(fits).choose(random).unwrap().clone()
}

fn draw_types(signature: &Signature, random: &mut StdRng) -> Vec<String> {
    let element = ELEMENTS.choose(random).unwrap();
    let more = if signature.is_variadic { random.random_range(0..4) } else { 0 };
    let repeated = signature.parameters.last().into_iter().cycle().take(more);
    let draw = |parameter: &String| match parameter.as_str() {
        "anyelement" if signature.name.contains("json") => any_type(random, true),
        "anyelement" => element.to_string(),
        "anyarray" => format!("{element}[]"),
        "any" | "anynonarray" => any_type(random, parameter == "any"),
        // The second is held as `Decimal128`.
        "numeric" => ["numeric", "numeric(12,3)"].choose(random).unwrap().to_string(),
        "character" => "character(6)".to_owned(),
        exact => exact.to_owned(),
    };
    signature.parameters.iter().chain(repeated).map(draw).collect()
}

fn draw_row(function: &str, types: &[String], random: &mut StdRng) -> Vec<String> {
    let draw = |(ty, place): (&String, usize)| {
        let keys =
            [format!("{ty} in {function}.{place}"), format!("{ty} in {function}"), ty.clone()];
        let values = keys.iter().find_map(|key| VALUES.get(key));
        let values = values.unwrap_or_else(|| panic!("no edge values of {ty}"));
        let value = match VALUES.get(&format!("pieces of {ty} in {function}.{place}")) {
            Some(pieces) if random.random() => {
                (0..random.random_range(1..8)).map(|_| &**pieces.choose(random).unwrap()).collect()
            }
            _ => values.choose(random).unwrap().clone(),
        };
        match random.random_ratio(1, 25) {
            _ if ty == "record" => value,
            true => format!("NULL::{ty}"),
            false => format!("'{}'::{ty}", value.replace('\'', "''")),
        }
    };
    types.iter().zip(1..).map(draw).collect()
}

fn call(signature: &Signature, arguments: &[String]) -> String {
    match (signature.is_operator(), arguments) {
        (true, [operand]) => format!("{} ({operand})", signature.name),
        (true, [left, right]) => format!("({left}) {} ({right})", signature.name),
        _ => format!("pg_catalog.\"{}\"({})", signature.name, arguments.join(", ")),
    }
}

fn columns(count: usize) -> Vec<String> {
    (1..=count).map(|place| format!("a{place}")).collect()
}

fn table(rows: &[Vec<String>]) -> String {
    let after = |first: String, rest: &[String]| [&[first], rest].concat().join(", ");
    let numbered: Vec<_> =
        rows.iter().enumerate().map(|(n, row)| after(n.to_string(), row)).collect();
    format!(
        "(VALUES ({})) AS t({})",
        numbered.join("), ("),
        after("n".to_owned(), &columns(rows[0].len()))
    )
}
