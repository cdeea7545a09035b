//! The `chaos` command. It fails if it finds a violation.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use chaos::clients::{Clients, Endpoints, Load};
use chaos::faults::plan;
use chaos::history::History;
use chaos::report::{self, Report};
use chaos::{checker, trial};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

/// A history is held in memory, so a long run takes a new cluster, and the next seed, this often.
const TRIAL_MAX: Duration = Duration::from_secs(180);

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Start clusters on this machine, load them, inject faults, and check the histories
    Run {
        /// The first cluster's seed. Each further one takes the next
        #[arg(long)]
        seed: u64,
        #[arg(long, default_value_t = 3.0)]
        minutes: f64,
        /// Run just these episodes of the seed, such as 7,8,8,8
        #[arg(long, value_delimiter = ',', conflicts_with = "minutes")]
        episodes: Vec<u32>,
        /// Skip the episodes that lack this fault, such as "OldDisk" or "Pause of Leader"
        #[arg(long, value_name = "FAULT")]
        with: Option<String>,
        /// Where histories go, and the files of a cluster that broke a promise
        #[arg(long, value_name = "DIR", default_value = "target/chaos")]
        evidence: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Load a cluster whose faults come from elsewhere, until interrupted, and check the history
    Record {
        #[command(flatten)]
        endpoints: Endpoints,
        /// Stop after this long. The cluster then has two minutes to answer the last reads
        #[arg(long, default_value_t = 10.0)]
        minutes: f64,
        #[arg(long, value_name = "FILE", default_value = "history.jsonl.zst")]
        history: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Check saved histories again, and report on them together
    Check {
        #[arg(required = true, value_name = "FILE")]
        histories: Vec<PathBuf>,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let mut report = Report::default();
    let mut is_clean = true;
    let mut judge = |name: &str, history: &History, findings: checker::Findings| {
        print!("{name}: {findings}");
        report.add(history);
        is_clean &= findings.is_empty();
        findings.is_empty()
    };
    match Command::parse() {
        Command::Run { mut seed, minutes, episodes, with, evidence, load } => {
            let end = Instant::now() + Duration::from_secs_f64(minutes * 60.0);
            loop {
                let trial_end = end.min(Instant::now() + TRIAL_MAX);
                let numbers: Box<dyn Iterator<Item = u32>> = match episodes.is_empty() {
                    true => Box::new((0..).take_while(move |_| Instant::now() < trial_end)),
                    false => Box::new(episodes.iter().copied()),
                };
                let faults = numbers.map(|number| (number, plan::episode(seed, number)));
                let wanted = with.as_deref().unwrap_or_default();
                let faults = faults.filter(|(_, faults)| {
                    faults.iter().any(|fault| fault.to_string().starts_with(wanted))
                });
                let (history, findings) = trial::run(seed, faults, load, &evidence).await?;
                let has_passed = judge(&format!("Seed {seed}"), &history, findings);
                if !has_passed || !episodes.is_empty() || Instant::now() > end {
                    break;
                }
                seed += 1;
            }
        }
        Command::Record { endpoints, minutes, history: file, load } => {
            let time = Duration::from_secs_f64(minutes * 60.0);
            let history = record(endpoints, load, time, &file).await?;
            report::timeline(&history).iter().for_each(|line| println!("{line}"));
            judge(&file.display().to_string(), &history, checker::check(&history));
        }
        Command::Check { histories } => {
            for file in &histories {
                let history = History::load(file)?;
                if histories.len() == 1 {
                    report::timeline(&history).iter().for_each(|line| println!("{line}"));
                }
                judge(&file.display().to_string(), &history, checker::check(&history));
            }
        }
    }
    print!("\n{report}");
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn record(endpoints: Endpoints, load: Load, time: Duration, file: &Path) -> Result<History> {
    // Better to learn now than in the end that it cannot be written.
    History::default().save(file)?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut clients = Clients::start(endpoints, load, rand::random()).await?;
    eprintln!("Recording.");
    tokio::select! {
        () = tokio::time::sleep(time) => {}
        _ = tokio::signal::ctrl_c() => {}
        _ = terminate.recv() => {}
    }
    eprintln!("Reading the final state.");
    clients.finish().await;
    let history = clients.shared.recorder.take();
    history.save(file)?;
    Ok(history)
}
