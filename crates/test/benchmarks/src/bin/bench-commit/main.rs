//! The commit path's benchmarks, on Kestrel's workload. `make bench-commit` runs them.
//!
//! A wrong answer fails the run. A missed goal is only reported, since that depends on the machine.

mod closed_loop;
mod differences;
mod failover;
mod hot_row;
mod images;
mod job;
mod pages;
mod pauses;
mod pgbench;
mod skeletons;
mod tables;
mod throughput;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use benchmarks::{MEMORY, peer::Peer};
use clap::{Parser, ValueEnum};
use testkit::Cluster;

#[derive(Parser)]
#[command(about = "Benchmarks of Tidemark's commit path")]
struct Options {
    /// Which parts to run [default: all]
    parts: Vec<Part>,
    /// The length of each measured run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How often each comparison is repeated
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// Bookings at the start. Failover is timed with a tenth as many, and with 2.5 times as many
    #[arg(long, default_value_t = 2_000_000)]
    bookings: u64,
    /// Transactions a second in the parts that are not closed loop [default: 300 a core]
    #[arg(long)]
    rate: Option<usize>,
    /// How many tables are many
    #[arg(long, default_value_t = 20_000)]
    tables: usize,
    /// The cluster's retention while images are measured
    #[arg(long, default_value = "24h")]
    retention: String,
    /// The directory of Kestrel's schema and scripts
    #[arg(long, default_value = "bench/kestrel")]
    workload: PathBuf,
    #[command(flatten)]
    closed_loop: closed_loop::Choices,
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// Against PostgreSQL with two standbys
    Throughput,
    /// The same through `tidemark bench`, with any connections, delay and placement on cores
    ClosedLoop,
    /// One row, with 1 ms added to acknowledgements
    HotRow,
    /// Each safekeeper in turn paused for 800 ms every 3 s
    Pauses,
    /// From killing the primary to the next commit
    Failover,
    /// One pageserver's ingest rate, and the time to read a page from it
    Pages,
    /// The differences that feed the columnar view: whole tables, a backlog, and small steps
    Differences,
    /// The size of tables as Parquet and skeletons, and the rate of rebuilding their pages
    Skeletons,
    /// The whole job, analysts included, against PostgreSQL with two standbys
    Job,
    /// Files and bytes that go to the bucket and stay there, and the wait for a cold page
    Images,
    /// Steps, queries and cuts beside many tables, and beside temporary ones
    Tables,
}

const CONNECTIONS_MAX: usize = 500;

impl Options {
    fn rate(&self) -> usize {
        self.rate.unwrap_or(300 * cores())
    }

    fn run_time(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let parts = if options.parts.is_empty() { Part::value_variants() } else { &options.parts };
    let mut tables = Vec::new();
    for part in parts {
        tables.push(match part {
            Part::Throughput => throughput::measure(&options).await?,
            Part::ClosedLoop => closed_loop::measure(&options).await?,
            Part::HotRow => hot_row::measure(&options).await?,
            Part::Pauses => pauses::measure(&options).await?,
            Part::Differences => differences::measure(&options).await?,
            Part::Skeletons => skeletons::measure(&options).await?,
            Part::Job => job::measure(&options).await?,
            Part::Images => images::measure(&options).await?,
            Part::Tables => tables::measure(&options).await?,
            Part::Pages => pages::measure(&options).await?,
            Part::Failover => failover::measure(&options).await?,
        });
    }
    println!("\n{} cores, {} s runs. Every answer was checked.", cores(), options.seconds);
    for table in tables {
        println!("\n{}", table.join("\n"));
    }
    Ok(())
}

async fn start_cluster(options: &[&str]) -> Cluster {
    let connections = format!("max_connections={CONNECTIONS_MAX}");
    let settings = MEMORY.into_iter().chain([&*connections]).flat_map(|setting| ["--set", setting]);
    Cluster::start_with(&settings.chain(options.iter().copied()).collect::<Vec<_>>()).await
}

async fn start_peer() -> Result<Peer> {
    Peer::start(CONNECTIONS_MAX, Duration::ZERO).await
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get())
}

fn median(values: &[f64]) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    (sorted[(sorted.len() - 1) / 2] + sorted[sorted.len() / 2]) / 2.0
}

/// The median, then the range in brackets.
fn spread(values: &[f64], decimals: usize) -> String {
    let least = values.iter().copied().fold(f64::INFINITY, f64::min);
    let most = values.iter().copied().fold(0.0, f64::max);
    format!("{:.decimals$} ({least:.decimals$}-{most:.decimals$})", median(values))
}

fn verdict(goal_met: bool) -> &'static str {
    if goal_met { "met" } else { "MISSED" }
}
