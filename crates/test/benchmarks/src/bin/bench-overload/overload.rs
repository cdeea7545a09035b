//! One workload in a database of its own: closed loop at each count of connections, then open loop
//! through an overload, then its checks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::load::{Load, Phase};
use crate::record::Record;
use crate::script::Value;
use crate::workloads::Workload;
use crate::{Options, Server};

/// The start of each run is not measured.
const RAMP: Duration = Duration::from_secs(1);

/// Shares of the best rate.
const CALM: f64 = 0.7;
const OVERLOAD: f64 = 2.0;

/// Latency has recovered when its p99 is within this, or twice what it was before the overload.
const RECOVERED_MS: f64 = 25.0;

pub async fn measure(server: &Server, workload: Workload, options: &Options) -> Result<()> {
    let database = format!("overload_{}", workload.name);
    let drop_it = format!("DROP DATABASE IF EXISTS {database} WITH (FORCE)");
    let admin = server.connect().await?;
    admin.batch_execute(&drop_it).await?;
    admin.batch_execute(&format!("CREATE DATABASE {database}")).await?;
    let mut server = server.clone();
    server.config.dbname(&database);
    // After a failure it stays, to be looked into.
    measure_in(server, Arc::new(workload), options).await.context(database)?;
    Ok(admin.batch_execute(&drop_it).await?)
}

async fn measure_in(server: Server, workload: Arc<Workload>, options: &Options) -> Result<()> {
    let client = server.connect().await?;
    let sizes = [("bookings", options.bookings), ("warehouses", options.warehouses)];
    let schema = sizes.iter().fold(workload.schema.to_owned(), |schema, (name, size)| {
        schema.replace(&format!(":{name}"), &size.to_string())
    });
    // One at a time, because VACUUM cannot share a transaction.
    for statement in schema.split(";\n") {
        client.batch_execute(statement).await.context("cannot load the tables")?;
    }
    let count =
        async || anyhow::Ok(client.query_one(workload.counter, &[]).await?.get::<_, i64>(0));
    let count_before = count().await?;

    let variables = sizes.map(|(name, size)| (name.to_owned(), Value::Number(size.into())));
    let mut runs = Runs {
        load: Load::new(server, workload.clone(), variables.into()),
        holder: &client,
        hold: Duration::from_secs(if workload.holds_a_snapshot { options.hold } else { 0 }),
        time: Duration::from_secs(options.seconds),
    };
    println!("\n{}, in transactions a second", workload.name);
    let best = runs.closed_loops(&options.connections).await?;
    if !options.closed_only {
        runs.open_loop(options.best.unwrap_or(best)).await?;
    }

    let (grown, Load { acknowledged, in_doubt, .. }) = (count().await? - count_before, runs.load);
    ensure!(
        (acknowledged..=acknowledged + in_doubt).contains(&grown),
        "{acknowledged} transactions were acknowledged, and \"{}\" grew by {grown}",
        workload.counter
    );
    let wrong = client.query(workload.audit, &[]).await?;
    ensure!(wrong.is_empty(), "the audit gives {} rows", wrong.len());
    Ok(())
}

struct Runs<'a> {
    load: Load,
    holder: &'a Client,
    hold: Duration,
    time: Duration,
}

impl Runs<'_> {
    /// Gives the best rate. A snapshot is held first, and `time` follows.
    async fn closed_loops(&mut self, counts: &[usize]) -> Result<f64> {
        let (released, end) = (RAMP + self.hold, RAMP + self.hold + self.time);
        let mut rows = Vec::new();
        for &connections in counts {
            self.load.grow_to(connections).await?;
            let record = self.run(&[(0.0, end)], RAMP).await?;
            let mut rest = format!("p99 {:.1} ms", record.p99_ms(RAMP..end));
            if !self.hold.is_zero() {
                let (held, after) = (record.rate(RAMP..released), record.rate(released..end));
                rest += &format!("; {held:.0} while the snapshot was held, {after:.0} afterwards");
            }
            rows.push((connections, record.rate(RAMP..end), rest + &record.failures()));
        }
        let best = rows.iter().map(|(_, rate, _)| *rate).fold(0.0, f64::max);
        for (connections, rate, rest) in rows {
            println!(
                "  {connections:>5} connections{rate:>8.0}{:>5.0}%  {rest}",
                100.0 * rate / best
            );
        }
        Ok(best)
    }

    /// A snapshot is held from the start of the overload, which lasts at least as long.
    async fn open_loop(&mut self, best: f64) -> Result<()> {
        ensure!(best > 0.0, "no transaction succeeded");
        let began = RAMP + self.time / 2;
        let ended = began + self.time.max(self.hold);
        let end = ended + self.time;
        let phases = [(CALM, began), (OVERLOAD, ended - began), (CALM, self.time)];
        let record = self.run(&phases.map(|(share, length)| (share * best, length)), began).await?;

        let calm = |during: std::ops::Range<Duration>| {
            let rate = record.rate(during.clone());
            format!("{rate:>8.0}{:>5.0}%  p99 {:.1} ms", 100.0 * rate / best, record.p99_ms(during))
        };
        let kept = record.rate(began..ended);
        println!("  open loop at  70%{}", calm(RAMP..began));
        println!("       then at 200%{kept:>8.0}{:>5.0}%", 100.0 * kept / best);
        // Latency that was already out of hand is no measure of recovery.
        let limit_ms = (2.0 * record.p99_ms(RAMP..began)).clamp(RECOVERED_MS, 1000.0);
        let (since, verdict) = match record.recovery(ended..end, limit_ms) {
            Some(after) => (
                ended + after,
                format!("once it was within {limit_ms:.0} ms, after {:.1} s", after.as_secs_f64()),
            ),
            None => (ended, format!("and NOT within {limit_ms:.0} ms in {:?}", self.time)),
        };
        println!("       then at  70%{} {verdict}{}", calm(since..end), record.failures());
        Ok(())
    }

    async fn run(&mut self, phases: &[Phase], hold_from: Duration) -> Result<Record> {
        let holding = async {
            if !self.hold.is_zero() {
                sleep(hold_from).await;
                let seconds = self.hold.as_secs();
                let sql = format!(
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT txid_current(); SELECT pg_sleep({seconds}); COMMIT"
                );
                self.holder.batch_execute(&sql).await.context("cannot hold a snapshot")?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(self.load.run(phases), holding)?.0)
    }
}
