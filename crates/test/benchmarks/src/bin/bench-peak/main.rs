//! Kestrel's job at its peak, alone and through each failure of scale. `make bench-peak` runs it.
//!
//! Every run leaves its report, each second's figures and the cluster's gauges in one JSON file.

mod batch;
mod failover;
mod gauges;
mod trouble;

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::Value;
use testkit::Cluster;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::oneshot;

use trouble::Trouble;

#[derive(Parser)]
#[command(about = "Kestrel's job at its peak, through the failures of scale")]
struct Options {
    /// One run for each, in turn, on the same cluster
    #[arg(default_value = "none")]
    troubles: Vec<Trouble>,
    /// Write transactions a second
    #[arg(long, default_value_t = 40_000)]
    rate: u32,
    /// Bookings at the start
    #[arg(long, default_value_t = 20_000_000)]
    bookings: u64,
    /// The length of each run
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Where the reports go
    #[arg(long, default_value = "target/peak")]
    output: PathBuf,
    /// More options for `tidemark up`
    #[arg(last = true)]
    up: Vec<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    std::fs::create_dir_all(&options.output)?;
    let more = options.up.iter().map(String::as_str);
    let cluster =
        Cluster::start_with(&Vec::from_iter(["--store-latency", "2s..5s"].into_iter().chain(more)))
            .await;
    let load = ["bench", "--time", "0", "--bookings", &options.bookings.to_string()];
    ensure!(cluster.command(&load).stdout(Stdio::null()).status().await?.success(), "cannot load");
    cluster.psql(batch::SETUP).await;

    for (number, trouble) in (1..).zip(&options.troubles) {
        // No run pays for the arrears of the one before.
        ensure!(cluster.command(&["checkpoint"]).status().await?.success(), "cannot checkpoint");
        println!("\n== {trouble}");
        let report = run(&cluster, &options, *trouble).await?;
        trouble.mend(&cluster).await;
        println!("{}", gauges::summary(&report["gauges"]));
        std::fs::write(
            options.output.join(format!("{number}-{trouble}.json")),
            report.to_string(),
        )?;
    }
    ensure!(cluster.command(&["verify"]).status().await?.success(), "the two views differ");
    Ok(())
}

async fn run(cluster: &Cluster, options: &Options, trouble: Trouble) -> Result<Value> {
    let mut bench = cluster.command(&["bench", "--json", "--rate", &options.rate.to_string()]);
    bench.args(["--time", &options.seconds.to_string()]).args(trouble.bench_options());
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(bench.stderr.take().context("it is piped")?).lines();
    let (began, has_begun) = oneshot::channel();
    tokio::spawn(async move {
        let mut began = Some(began);
        while let Ok(Some(line)) = lines.next_line().await {
            eprintln!("{line}");
            began.take_if(|_| line.trim_start().starts_with("1s ")).map(|began| began.send(()));
        }
    });

    has_begun.await.context("the job did not begin")?;
    let (length, mut samples) = (Duration::from_secs(options.seconds), Vec::new());
    let mut waits_ms = Vec::new();
    let meanwhile = async {
        let (gauges, probe) =
            (gauges::watch(cluster, &mut samples), batch::probe(cluster, &mut waits_ms));
        tokio::join!(trouble.make(cluster, length), gauges, probe)
    };
    let job = async {
        let batch = trouble.batch()?;
        tokio::time::sleep(length / 10).await;
        Some(batch.run(cluster).await)
    };
    let (_, job, output) =
        tokio::join!(tokio::time::timeout(length, meanwhile), job, bench.wait_with_output());
    let findings = batch::Findings::new(waits_ms, job);
    let output = output?;
    let printed = String::from_utf8(output.stdout)?;
    let (summary, json) = printed.trim().rsplit_once('\n').context("there is no report")?;
    println!("{summary}\n{}", findings.summary());
    ensure!(output.status.success(), "an answer was wrong");
    let mut report: Value = serde_json::from_str(json)?;
    report["gauges"] = samples.into();
    report["beside"] = serde_json::to_value(findings)?;
    if let (Trouble::KilledPrimary, Some(failover)) = (trouble, failover::Failover::of(&report)) {
        println!("{}", failover.summary());
        report["failover"] = serde_json::to_value(failover)?;
    }
    Ok(report)
}
