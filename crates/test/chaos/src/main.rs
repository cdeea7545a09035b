//! The `chaos` command. It fails if it finds a violation.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use chaos::clients::{Clients, Endpoints, Load};
use chaos::faults::plan::Plan;
use chaos::history::History;
use chaos::report::{self, Report};
use chaos::{checker, trial};
use clap::Parser;
use futures::{StreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

/// A history is held in memory, so a long run takes a new cluster, and the next seed, this often.
const TRIAL_MAX: Duration = Duration::from_secs(180);
/// More than fit in that time.
const EPISODES_MAX: u32 = 5000;
const CHECKS_AT_ONCE: usize = 4;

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
        /// Run just these episodes of the seed, such as 7,8
        #[arg(long, value_delimiter = ',', conflicts_with = "minutes")]
        episodes: Vec<u32>,
        /// Add large jobs and hostile clients to the episodes that the seed draws
        #[arg(long)]
        jobs: bool,
        /// Add read replicas, their readers and their faults
        #[arg(long)]
        replicas: bool,
        /// Skip the episodes that lack this fault, such as "OldDisk" or "Pause of Leader"
        #[arg(long, value_name = "FAULT")]
        with: Option<String>,
        /// Skip the episodes that have this fault; may be repeated
        #[arg(long, value_name = "FAULT")]
        without: Vec<String>,
        /// Options for `tidemark up`, in place of those that the seed draws
        #[arg(long, value_name = "OPTIONS", allow_hyphen_values = true)]
        shape: Option<String>,
        #[command(flatten)]
        trial: TrialOptions,
    },
    /// Follow a saved plan: that of a run that failed, or one of those in `crates/test/chaos/plans`
    Replay {
        #[arg(value_name = "FILE")]
        plan: PathBuf,
        #[command(flatten)]
        trial: TrialOptions,
    },
    /// Load a cluster whose faults come from elsewhere, until interrupted, and check the history
    Record {
        #[command(flatten)]
        endpoints: Endpoints,
        /// Stop after this long. The cluster then has two minutes to answer the last reads
        #[arg(long, default_value_t = 10.0)]
        minutes: f64,
        /// The cluster's retention, to check that no position expires sooner
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        retention: Option<Duration>,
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

#[derive(clap::Args)]
struct TrialOptions {
    /// Where histories go, and the plan and the files of a cluster that broke a promise
    #[arg(long, value_name = "DIR", default_value = "target/chaos")]
    evidence: PathBuf,
    #[command(flatten)]
    load: Load,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let mut report = Report::default();
    let mut is_clean = true;
    let mut judge = |name: &str, history: &History, findings: checker::Findings| {
        print!("{name}: {findings}");
        report.add(name, history);
        is_clean &= findings.is_empty();
        findings.is_empty()
    };
    match Command::parse() {
        Command::Run {
            mut seed,
            minutes,
            episodes,
            jobs,
            replicas,
            with,
            without,
            shape,
            trial: TrialOptions { evidence, load },
        } => {
            let end = Instant::now() + Duration::from_secs_f64(minutes * 60.0);
            loop {
                let (mut plan, deadline) = match episodes.is_empty() {
                    true => {
                        let deadline = end.min(Instant::now() + TRIAL_MAX);
                        (Plan::draw(seed, 0..EPISODES_MAX), Some(deadline))
                    }
                    false => (Plan::draw(seed, episodes.iter().copied()), None),
                };
                plan.shape = shape.clone().unwrap_or(plan.shape);
                if jobs {
                    plan.add_jobs();
                }
                if replicas {
                    plan.add_replicas();
                }
                let wanted = with.as_deref().unwrap_or_default();
                plan.episodes.retain(|_, faults| {
                    let has = |name: &str| faults.iter().any(|it| it.to_string().starts_with(name));
                    has(wanted) && !without.iter().any(|name| has(name))
                });
                let (history, findings) = trial::run(&plan, deadline, load, &evidence).await?;
                let has_passed = judge(&format!("Seed {seed}"), &history, findings);
                if !has_passed || !episodes.is_empty() || Instant::now() > end {
                    break;
                }
                seed += 1;
            }
        }
        Command::Replay { plan, trial: TrialOptions { evidence, load } } => {
            let (history, findings) =
                trial::run(&Plan::load(&plan)?, None, load, &evidence).await?;
            judge(&plan.display().to_string(), &history, findings);
        }
        Command::Record { endpoints, minutes, retention, history: file, load } => {
            let time = Duration::from_secs_f64(minutes * 60.0);
            let history = record(endpoints, load, retention, time, &file).await?;
            report::timeline(&history).iter().for_each(|line| println!("{line}"));
            judge(&file.display().to_string(), &history, checker::check(&history));
        }
        Command::Check { histories } => {
            let check = |file: PathBuf| {
                spawn_blocking(move || {
                    let history = History::load(&file)?;
                    anyhow::Ok((file, checker::check(&history), history))
                })
            };
            let mut checks = stream::iter(histories.clone()).map(check).buffered(CHECKS_AT_ONCE);
            while let Some(checked) = checks.next().await {
                let (file, findings, history) = checked??;
                if histories.len() == 1 {
                    report::timeline(&history).iter().for_each(|line| println!("{line}"));
                }
                judge(&file.display().to_string(), &history, findings);
            }
        }
    }
    print!("\n{report}");
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn record(
    endpoints: Endpoints,
    load: Load,
    retention: Option<Duration>,
    time: Duration,
    file: &Path,
) -> Result<History> {
    // Better to learn now than in the end that it cannot be written.
    History::default().save(file)?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut clients = Clients::start(endpoints, load, rand::random()).await?;
    clients.probe(retention).await?;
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
