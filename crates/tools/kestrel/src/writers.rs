//! The app servers: the statements of the pgbench scripts, with their weights and distributions.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, timeout_at};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Statement};

use crate::Run;
use crate::schedule::{Schedule, draw_sailing, draw_weighted};
use crate::tally::Kind;

macro_rules! script {
    ($name:literal) => {
        ($name, include_str!(concat!("../../../../bench/kestrel/", $name, ".pgbench")))
    };
}

/// What a booking's client knows of it. The database makes up the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Booking {
    pub sailing: i32,
    pub customer: i32,
    pub equipment: i16,
    pub teu: i16,
}

/// The values of a script's variables.
struct Draw {
    booking: Booking,
    cents: i32,
    age: i64,
    quote: String,
}

const VARIABLES: [(&str, Type); 7] = [
    (":sailing", Type::INT4),
    (":customer", Type::INT4),
    (":equipment", Type::INT2),
    (":teu", Type::INT2),
    (":cents", Type::INT4),
    (":age", Type::INT8),
    (":quote", Type::TEXT),
];

impl Draw {
    fn new(rng: &mut SmallRng, bookings: i64) -> Draw {
        let booking = Booking {
            sailing: draw_sailing(rng),
            customer: rng.random_range(1..=100_000),
            equipment: rng.random_range(1..=4),
            teu: rng.random_range(1..=4),
        };
        let age_limit = if rng.random_ratio(1, 5) { bookings } else { bookings.min(200_000) };
        Draw {
            booking,
            cents: rng.random_range(50_000..=500_000),
            age: rng.random_range(0..age_limit),
            quote: String::new(),
        }
    }

    /// In the order of `VARIABLES`.
    fn values(&self) -> [&(dyn ToSql + Sync); 7] {
        let Booking { sailing, customer, equipment, teu } = &self.booking;
        [sailing, customer, equipment, teu, &self.cents, &self.age, &self.quote]
    }
}

/// One statement of a script, and which of `VARIABLES` its parameters are.
struct Step {
    statement: Statement,
    variables: Vec<usize>,
    gives_quote: bool,
}

struct Script(Vec<Step>);

impl Script {
    async fn prepare(client: &Client, text: &str) -> Result<Script, Error> {
        let is_sql = |line: &&str| !line.starts_with("--") && !line.starts_with("\\set");
        let sql = text.lines().filter(is_sql).collect::<Vec<_>>().join("\n");
        // pgbench keeps a variable as text.
        let sql = sql.replace("amount AS quote", "amount::text AS quote").replace("\\gset", ";");
        let mut steps = Vec::new();
        for statement in sql.split_terminator(';') {
            let variables: Vec<_> =
                (0..VARIABLES.len()).filter(|&at| statement.contains(VARIABLES[at].0)).collect();
            let types: Vec<_> = variables.iter().map(|&at| VARIABLES[at].1.clone()).collect();
            let numbered =
                (1..).zip(&variables).fold(statement.to_owned(), |sql, (number, &at)| {
                    sql.replace(VARIABLES[at].0, &format!("${number}"))
                });
            let statement = client.prepare_typed(&numbered, &types).await?;
            steps.push(Step { gives_quote: numbered.contains("AS quote"), statement, variables });
        }
        Ok(Script(steps))
    }

    async fn run(&self, client: &Client, draw: &mut Draw) -> Result<(), Error> {
        for step in &self.0 {
            let values = draw.values();
            let values: Vec<_> = step.variables.iter().map(|&at| values[at]).collect();
            if step.gives_quote {
                draw.quote = client.query_one(&step.statement, &values).await?.try_get(0)?;
            } else {
                client.execute(&step.statement, &values).await?;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Books,
    Reprices,
    Cancels,
    Reads,
}

/// A weight, and a script's name and text.
type Share = (u32, Effect, (&'static str, &'static str));

const MIX: [Share; 6] = [
    (35, Effect::Books, script!("book")),
    (15, Effect::Books, script!("book_stepwise")),
    (35, Effect::Reprices, script!("reprice")),
    (5, Effect::Reprices, script!("reprice_hot")),
    (10, Effect::Cancels, script!("cancel")),
    (20, Effect::Reads, script!("lookup")),
];

pub fn script_names() -> [&'static str; 6] {
    MIX.map(|(.., (name, _))| name)
}

/// The scripts of one run.
#[derive(Clone)]
pub struct Mix(Vec<Share>);

impl Mix {
    /// All, unless some are named.
    pub fn of(only: &[String]) -> Mix {
        let is_wanted =
            |(.., (name, _)): &Share| only.is_empty() || only.iter().any(|it| it == name);
        Mix(MIX.into_iter().filter(is_wanted).collect())
    }

    /// What the run's rate counts.
    pub fn counted(&self) -> Kind {
        if self.0.iter().all(|(_, effect, _)| *effect == Effect::Reads) {
            Kind::Lookup
        } else {
            Kind::Write
        }
    }

    /// In the whole mix, 100 of 120 transactions write.
    pub fn with_lookups(&self, rate: u32) -> f64 {
        let weight = |(weight, ..): &Share| f64::from(*weight);
        let all: f64 = self.0.iter().map(weight).sum();
        let writes: f64 =
            self.0.iter().filter(|(_, effect, _)| *effect != Effect::Reads).map(weight).sum();
        f64::from(rate) * if writes > 0.0 { all / writes } else { 1.0 }
    }
}

pub struct Writer {
    client: Client,
    scripts: Vec<(u32, Effect, Script)>,
}

impl Writer {
    pub async fn prepare(client: Client, mix: &Mix) -> Result<Writer> {
        let prepare = |(weight, effect, (_, text)): Share| {
            let client = &client;
            async move { Script::prepare(client, text).await.map(|script| (weight, effect, script)) }
        };
        let scripts = futures::future::try_join_all(mix.0.iter().copied().map(prepare)).await?;
        Ok(Writer { client, scripts })
    }

    pub async fn work(mut self, run: Arc<Run>, schedule: Arc<Schedule>, mut rng: SmallRng) {
        loop {
            let free_since = Instant::now();
            let Some(due) = schedule.next().await else { return };
            run.tally.record(Kind::Lateness, due.max(free_since).elapsed());
            let (_, effect, script) =
                draw_weighted(&self.scripts, |(weight, ..)| *weight, &mut rng);
            let mut draw = Draw::new(&mut rng, run.bookings);
            let outcome = script.run(&self.client, &mut draw).await;
            match effect {
                Effect::Books => run.tally.booked(draw.booking, outcome.is_ok()),
                Effect::Reprices => run.tally.repriced(outcome.is_ok()),
                Effect::Cancels | Effect::Reads => {}
            }
            match outcome {
                Ok(()) if *effect == Effect::Reads => run.tally.record(Kind::Lookup, due.elapsed()),
                Ok(()) => run.tally.record(Kind::Write, due.elapsed()),
                Err(error) => {
                    run.tally.error(anyhow::Error::from(error));
                    // Its transaction may be open still, and hold locks.
                    drop(self);
                    let Ok(again) = timeout_at(run.end, Writer::reconnect(&run)).await else {
                        return;
                    };
                    self = again;
                }
            }
        }
    }

    async fn reconnect(run: &Run) -> Writer {
        loop {
            if let Ok(writer) = Writer::prepare(run.oltp.reconnect().await, &run.mix).await {
                return writer;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_counts_writes_if_there_are_any() {
        let arrivals = |only: &[&str]| {
            Mix::of(&Vec::from_iter(only.iter().map(|&name| name.to_owned()))).with_lookups(1000)
        };
        assert_eq!(arrivals(&[]), 1200.0);
        assert_eq!(arrivals(&["cancel", "lookup"]), 3000.0);
        assert_eq!([arrivals(&["book_stepwise"]), arrivals(&["lookup"])], [1000.0; 2]);
    }
}
