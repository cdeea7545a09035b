//! Random concurrent transactions, drawn from a grammar, that carry on through failovers.
//!
//! A grammar is a setup script, a line of dashes, and rules of the form `symbol: text`. In a text,
//! `$symbol` stands for one of that symbol's rules, and `$100` for a number below 100. A session
//! draws from `step` inside transactions, `ending` to end them, and `alone` between them. Statements
//! may fail, as one that drops a missing column does, but each rule must succeed some of the time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::Lsn;
use bytes::Bytes;
use futures::SinkExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::{Cluster, PATIENCE, try_connect};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, Error};

pub const ROWS: &str = include_str!("rows.grammar");
pub const SCHEMAS: &str = include_str!("schemas.grammar");

const SESSION_SETTINGS: &str = "SET lock_timeout = '300ms'; SET deadlock_timeout = '20ms'";
const STATEMENT_SYMBOLS: [&str; 3] = ["step", "ending", "alone"];

/// Dropping it cuts its sessions off.
pub struct Churn {
    shared: Arc<Shared>,
    sessions: JoinSet<()>,
}

struct Shared {
    rules: BTreeMap<&'static str, Vec<&'static str>>,
    successes: Mutex<BTreeMap<&'static str, usize>>,
    last_errors: Mutex<BTreeMap<&'static str, String>>,
    inside_transactions: Mutex<Vec<Lsn>>,
}

impl Churn {
    pub async fn start(cluster: &Cluster, grammar: &'static str, sessions: usize) -> Churn {
        let (setup, lines) = grammar.split_once("\n----\n").expect("a line of dashes");
        cluster.psql(setup).await;
        let mut rules = BTreeMap::<_, Vec<_>>::new();
        for line in lines.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
            let (symbol, text) = line.split_once(": ").expect("a rule");
            rules.entry(symbol).or_default().push(text);
        }
        let (successes, last_errors, inside_transactions) = Default::default();
        let shared = Arc::new(Shared { rules, successes, last_errors, inside_transactions });
        let session = |_| run_session(cluster.url(), shared.clone());
        Churn { sessions: (0..sessions).map(session).collect(), shared }
    }

    /// Waits until every statement's rule has succeeded this many more times.
    pub async fn wait_for_rounds(&self, rounds: usize) {
        let rules = STATEMENT_SYMBOLS.iter().flat_map(|symbol| &self.shared.rules[symbol]);
        let count = |rule| self.shared.successes.lock().unwrap().get(rule).copied().unwrap_or(0);
        let goals: Vec<_> = rules.map(|rule| (rule, count(rule) + rounds)).collect();
        for (rule, goal) in goals {
            let deadline = Instant::now() + PATIENCE;
            while count(rule) < goal {
                let error = self.shared.last_errors.lock().unwrap().get(rule).cloned();
                assert!(Instant::now() < deadline, "this does not succeed: {rule}: {error:?}");
                sleep(Duration::from_millis(25)).await;
            }
        }
    }

    /// Gives positions at which a transaction had written and was still open.
    pub async fn stop(mut self) -> Vec<Lsn> {
        self.sessions.shutdown().await;
        std::mem::take(&mut self.shared.inside_transactions.lock().unwrap())
    }
}

async fn run_session(url: String, shared: Arc<Shared>) {
    loop {
        if let Ok(client) = try_connect(&url).await {
            let mut session = Session { client, shared: &shared, random: StdRng::from_os_rng() };
            let _ = session.client.batch_execute(SESSION_SETTINGS).await;
            while session.round().await.is_ok() {}
        }
        sleep(Duration::from_millis(50)).await;
    }
}

struct Session<'a> {
    client: Client,
    shared: &'a Shared,
    random: StdRng,
}

impl Session<'_> {
    async fn round(&mut self) -> Result<(), Error> {
        if self.random.random_bool(0.3) {
            return self.attempt("alone").await.map(drop);
        }
        self.client.batch_execute("BEGIN").await?;
        for _ in 0..self.random.random_range(1..=5) {
            if self.random.random_bool(0.4) {
                self.client.batch_execute("SAVEPOINT s").await?;
                let is_kept = self.attempt("step").await? && self.random.random_bool(0.6);
                let end = if is_kept { "RELEASE s" } else { "ROLLBACK TO s" };
                self.client.batch_execute(end).await?;
            } else if !self.attempt("step").await? {
                return self.client.batch_execute("ROLLBACK").await;
            }
        }
        let row = self.client.query_one("SELECT pg_current_wal_insert_lsn()::text", &[]).await?;
        let position = row.get::<_, &str>(0).parse().expect("a position");
        self.shared.inside_transactions.lock().unwrap().push(position);
        let pause_ms = if self.random.random_bool(0.02) { 300 } else { 3 };
        sleep(Duration::from_millis(self.random.random_range(0..pause_ms))).await;
        self.attempt("ending").await.map(drop)
    }

    /// Says whether the statement succeeded. An error means that the connection is lost.
    async fn attempt(&mut self, symbol: &str) -> Result<bool, Error> {
        let rule = self.choose(symbol);
        let statement = self.expand(rule);
        match self.execute(&statement).await {
            Ok(()) => *self.shared.successes.lock().unwrap().entry(rule).or_default() += 1,
            Err(error) => {
                let Some(refusal) = error.as_db_error() else { return Err(error) };
                self.shared.last_errors.lock().unwrap().insert(rule, refusal.to_string());
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `COPY … FROM STDIN <<< a;b` copies two lines. `query \gexec` runs what the query gives.
    async fn execute(&self, statement: &str) -> Result<(), Error> {
        if let Some((statements, lines)) = statement.split_once(" <<< ") {
            let (before, copy) = statements.rsplit_once(';').unwrap_or(("", statements));
            self.client.batch_execute(before).await?;
            let mut sink = std::pin::pin!(self.client.copy_in(copy).await?);
            sink.send(Bytes::from(lines.replace(';', "\n"))).await?;
            return sink.finish().await.map(drop);
        }
        let Some(query) = statement.strip_suffix(r"\gexec") else {
            return self.client.batch_execute(statement).await;
        };
        self.client.batch_execute(self.client.query_one(query, &[]).await?.get(0)).await
    }

    fn choose(&mut self, symbol: &str) -> &'static str {
        self.shared.rules[symbol].choose(&mut self.random).expect("a symbol has a rule")
    }

    fn expand(&mut self, text: &str) -> String {
        let mut parts = text.split('$');
        let mut expanded = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let end = part.find(|next: char| !next.is_alphanumeric()).unwrap_or(part.len());
            let (name, rest) = part.split_at(end);
            expanded += &match name.parse::<u32>() {
                Ok(bound) => self.random.random_range(0..bound).to_string(),
                Err(_) => {
                    let rule = self.choose(name);
                    self.expand(rule)
                }
            };
            expanded += rest;
        }
        expanded
    }
}
