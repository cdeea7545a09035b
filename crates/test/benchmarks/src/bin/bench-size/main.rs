//! What grows with the size of a database. `make bench-size` runs it.
//!
//! Each database gets a cluster of its own, is loaded and imaged with a quick store, and then takes
//! writes with a slow one. Every figure is printed with its database's kind, since the kinds test
//! different things.

mod costs;
mod cuts;
mod kinds;
mod rounds;
mod updates;

use std::time::Instant;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use testkit::{Cluster, run};

use costs::Counters;
use kinds::{Database, Kind};

#[derive(Parser)]
#[command(about = "What grows with the size of a database")]
struct Options {
    /// Each is real=SIZE (Kestrel's rows and job), thin=SIZE (one row on each page) or
    /// sparse=SIZE[xROWS] (one row, or so many, in each 64 MiB)
    #[arg(default_values = ["real=1GB", "thin=2GB", "sparse=64GB"])]
    databases: Vec<Database>,
    /// Write transactions a second. In a thin or sparse table each updates a row at random
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long the writes go on
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Before the timed writes, so many rounds of ten seconds' updates, as fast as they go, on a
    /// thin or sparse table that is not imaged first. A day has 8640
    #[arg(long)]
    rounds: Option<u32>,
    /// Split the shards into so many as the timed writes begin. Counts of layers leave the new ones out
    #[arg(long)]
    reshard: Option<u32>,
    /// Of the store, after the load
    #[arg(long, default_value = "2s..5s")]
    latency: String,
    /// More options for `tidemark up`. Each shard has one replica
    #[arg(last = true)]
    up: Vec<String>,
}

/// Prints each figure as it comes, since a run can take hours.
struct Report(String);

impl Report {
    fn add(&self, what: &str, figure: f64) {
        println!("{:<20}{what:<62}{figure:>14.2}", self.0);
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let has_real = options.databases.iter().any(|it| it.kind == Kind::Real);
    ensure!(options.rounds.is_none() || !has_real, "--rounds is for thin and sparse tables");
    for database in &options.databases {
        measure(*database, &options).await?;
    }
    Ok(())
}

async fn reshard(cluster: &Cluster, options: &Options, report: &Report) {
    let (Some(count), began) = (options.reshard, Instant::now()) else { return };
    run(&mut cluster.command(&["reshard", &count.to_string()])).await;
    report.add(&format!("seconds to split into {count} shards"), began.elapsed().as_secs_f64());
}

async fn measure(database: Database, options: &Options) -> Result<()> {
    let more = options.up.iter().map(String::as_str);
    let up = Vec::from_iter(["--replicas", "1"].into_iter().chain(more));
    let (cluster, began) = (Cluster::start_with(&up).await, Instant::now());
    database.load(&cluster).await?;
    let bytes = cluster.psql("SELECT pg_database_size(current_database())").await.parse()?;
    let report = Report(format!("{}, {}", database.kind.name(), ByteSize(bytes).display().si()));
    let mut updated = updates::Updated::new();
    if let Some(rounds) = options.rounds {
        updated = rounds::pass(&cluster, database.rows(), rounds, options, &report).await?;
    } else {
        run(&mut cluster.command(&["checkpoint", "--compact"])).await;
        report.add("seconds to load and image", began.elapsed().as_secs_f64());
    }

    cluster.tidemark(&["store-faults", "--latency", &options.latency]).await;
    let before = Counters::read(&cluster).await;
    let mut cuts = cuts::Watch::begin(&cluster).await;
    let write = async {
        tokio::join!(
            database.write(&cluster, options, &report),
            reshard(&cluster, options, &report)
        )
    };
    tokio::select! {
        (more, ()) = write => more?.into_iter().for_each(|(id, n)| *updated.entry(id).or_default() += n),
        Err(error) = cuts.sample(&cluster, database.recent_data_query()) => return Err(error),
    };
    cuts.report(&cluster, &report).await;
    Counters::read(&cluster).await.report_since(&before, &report);

    let began = Instant::now();
    database.check_analytic(&cluster, &updated).await?;
    report.add("seconds until both views are shown to agree", began.elapsed().as_secs_f64());

    cluster.psql("CREATE TABLE after_failover (n int)").await;
    let began = Instant::now();
    cluster.cold_failover().await;
    cluster.psql("INSERT INTO after_failover VALUES (1)").await;
    report.add("seconds for a failover, a restart and a commit", began.elapsed().as_secs_f64());

    // The new primary has no page, so these come from pageservers.
    cluster.tidemark(&["store-faults", "--clear"]).await;
    database.check_primary(&cluster, &updated).await?;
    ensure!(cluster.psql("TABLE after_failover").await == "1", "a commit is missing");
    costs::of_a_cold_page(&cluster, database.table(), options, &report).await?;
    println!();
    Ok(())
}
