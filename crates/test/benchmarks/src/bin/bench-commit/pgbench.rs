//! Runs pgbench, and reads every transaction's time from its log.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};

/// pgbench's clocks start before it has connected, so a run's beginning is left out.
pub const RAMP: Duration = Duration::from_secs(2);

pub struct Load {
    pub scripts: Vec<Script>,
    pub clients: usize,
    /// Transactions a second, open loop, each timed from its scheduled start. Otherwise flat out.
    pub rate: Option<usize>,
    pub variables: Vec<String>,
    pub time: Duration,
}

pub struct Script {
    pub file: PathBuf,
    pub weight: u32,
    pub writes: bool,
}

pub struct Outcome {
    /// How many transactions of each script were acknowledged, the ramp's included.
    pub acknowledged: Vec<u64>,
    pub writes_per_second: f64,
    /// Of writes, in order.
    latencies_us: Vec<u64>,
}

impl Load {
    /// Fails if any transaction does.
    pub async fn run(&self, url: &str) -> Result<Outcome> {
        let (outcome, ending) = self.run_until_broken(url).await?;
        ending.map(|()| outcome)
    }

    /// Also gives what was acknowledged before pgbench failed, if it did.
    pub async fn run_until_broken(&self, url: &str) -> Result<(Outcome, Result<()>)> {
        let logs = tempfile::tempdir()?;
        let threads = self.clients.min(crate::cores().div_ceil(4));
        let mut pgbench = testkit::postgres_program("pgbench");
        pgbench.args(["--no-vacuum", "--protocol=prepared", "--log"]);
        pgbench.arg(format!("--log-prefix={}/log", logs.path().display()));
        pgbench.args([format!("--client={}", self.clients), format!("--jobs={threads}")]);
        pgbench.arg(format!("--time={}", (RAMP + self.time).as_secs()));
        pgbench.args(self.rate.map(|rate| format!("--rate={rate}")));
        pgbench.args(self.variables.iter().map(|variable| format!("--define={variable}")));
        pgbench.args(
            self.scripts
                .iter()
                .map(|script| format!("--file={}@{}", script.file.display(), script.weight)),
        );
        let ending = testkit::try_run(pgbench.arg(url)).await;

        let mut transactions = Vec::new();
        for file in logs.path().read_dir()? {
            for line in fs::read_to_string(file?.path())?.lines() {
                transactions.push(
                    Transaction::parse(line)
                        .with_context(|| format!("a transaction failed: {line}"))?,
                );
            }
        }
        let ending = ending.map(drop).map_err(|stderr| anyhow!("pgbench failed: {stderr}"));
        ensure!(!transactions.is_empty(), "no transaction ended: {ending:?}");
        Ok((self.summarise(&transactions), ending))
    }

    fn summarise(&self, transactions: &[Transaction]) -> Outcome {
        let ends = || transactions.iter().map(|transaction| transaction.end_us);
        let from_us = ends().min().unwrap_or(0) + RAMP.as_micros() as u64;
        let measured_us = ends().max().unwrap_or(0).saturating_sub(from_us).max(1);
        let mut acknowledged = vec![0; self.scripts.len()];
        let mut latencies_us = Vec::new();
        for transaction in transactions {
            acknowledged[transaction.script] += 1;
            if transaction.end_us >= from_us && self.scripts[transaction.script].writes {
                latencies_us.push(transaction.latency_us);
            }
        }
        latencies_us.sort_unstable();
        Outcome {
            acknowledged,
            writes_per_second: latencies_us.len() as f64 * 1e6 / measured_us as f64,
            latencies_us,
        }
    }
}

impl Outcome {
    /// 0.99 gives the 99th percentile, and 1 the maximum.
    pub fn latency_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.latencies_us.len() as f64).ceil() as usize;
        self.latencies_us.get(rank.saturating_sub(1)).map_or(f64::NAN, |us| *us as f64 / 1000.0)
    }
}

struct Transaction {
    latency_us: u64,
    script: usize,
    end_us: u64,
}

impl Transaction {
    /// A line is: client, number, latency (or "failed"), script, seconds and microseconds at its end.
    fn parse(line: &str) -> Option<Transaction> {
        let mut fields = line.split(' ').skip(2).map(|field| field.parse::<u64>().ok());
        let mut next = || fields.next().flatten();
        Some(Transaction {
            latency_us: next()?,
            script: next()? as usize,
            end_us: next()? * 1_000_000 + next()?,
        })
    }
}
