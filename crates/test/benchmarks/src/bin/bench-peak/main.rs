//! Kestrel's job at its peak, alone and through each failure of scale. `make bench-peak` runs it.
//!
//! Every run leaves its report, each second's figures and the cluster's gauges in one JSON file.

mod batch;
mod gauges;
mod stages;
mod trouble;
mod verdict;

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::Value;
use testkit::Cluster;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use stages::Stages;

#[derive(Parser)]
#[command(about = "Kestrel's job at its peak, through the failures of scale", after_help = trouble::list())]
struct Options {
    /// One run for each, in turn, on the same cluster. With commas, troubles follow each other in one
    /// run, each for so many seconds: none:30,pauses:20,killed-primary:60
    #[arg(default_value = "none", value_name = "TROUBLES", value_parser = Stages::parse)]
    runs: Vec<Stages>,
    /// Write transactions a second
    #[arg(long, default_value_t = 40_000)]
    rate: u32,
    /// Bookings at the start
    #[arg(long, default_value_t = 20_000_000)]
    bookings: u64,
    /// The length of a trouble that is given none
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Where the reports go
    #[arg(long, default_value = "target/peak")]
    output: PathBuf,
    /// Compare the views only by the job's own sums and samples, and not row by row too
    #[arg(long)]
    no_verify: bool,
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

    for (number, stages) in (1..).zip(&options.runs) {
        // No run pays for the arrears of the one before.
        ensure!(cluster.command(&["checkpoint"]).status().await?.success(), "cannot checkpoint");
        println!("\n== {stages}");
        let report = run(&cluster, &options, stages).await?;
        std::fs::write(options.output.join(format!("{number}-{stages}.json")), report.to_string())?;
        println!("{}", gauges::summary(&report["gauges"]));
        println!("\n{}", verdict::table(&report, stages.spans(options.seconds))?);
    }
    let verify = async || anyhow::Ok(cluster.command(&["verify"]).status().await?.success());
    ensure!(options.no_verify || verify().await?, "the two views differ");
    Ok(())
}

async fn run(cluster: &Cluster, options: &Options, stages: &Stages) -> Result<Value> {
    let spans = stages.spans(options.seconds);
    let seconds = spans.last().map_or(0, |(_, span)| span.end);
    let mut bench = cluster.command(&["bench", "--json", "--rate", &options.rate.to_string()]);
    bench.args(["--time", &seconds.to_string()]).args(spans[0].0.bench_options());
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
    let start = Instant::now() - Duration::from_secs(1);
    let at = |second| start + Duration::from_secs(second);
    let (mut samples, mut waits_ms) = (Vec::new(), Vec::new());
    let watching = async {
        tokio::join!(gauges::watch(cluster, &mut samples), batch::probe(cluster, &mut waits_ms))
    };
    let troubles = async {
        let mut job = None;
        for (trouble, span) in &spans {
            let length = Duration::from_secs(span.end - span.start);
            if let Some(batch) = trouble.batch() {
                sleep(length / 10).await;
                job = Some(batch.run(cluster).await);
            }
            timeout_at(at(span.end), trouble.make(cluster, length)).await.ok();
            sleep_until(at(span.end)).await;
            trouble.mend(cluster).await;
        }
        job
    };
    let (_, job, output) =
        tokio::join!(timeout_at(at(seconds), watching), troubles, bench.wait_with_output());
    let findings = batch::Findings::new(waits_ms, job);
    let output = output?;
    let printed = String::from_utf8(output.stdout)?;
    let (summary, json) = printed.trim().rsplit_once('\n').context("there is no report")?;
    println!("{summary}\n{}", findings.summary());
    ensure!(output.status.success(), "an answer was wrong");
    let mut report: Value = serde_json::from_str(json)?;
    report["gauges"] = samples.into();
    report["beside"] = serde_json::to_value(findings)?;
    Ok(report)
}
