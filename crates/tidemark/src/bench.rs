//! `tidemark bench`: Kestrel's job, against this cluster or any PostgreSQL.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use kestrel::{Job, LocalCluster, Target};
use node::Role;
use pageclient::PageClient;
use serde::Serialize;

use crate::cluster_dir::ClusterDir;
use crate::{interruption, output, progress, start_logging, status};

#[derive(Args)]
pub struct BenchOptions {
    #[command(flatten)]
    job: Job,
    /// Send the transactions to this PostgreSQL instead of the cluster. A superuser only makes a role for the job
    #[arg(long, value_name = "URL")]
    oltp: Option<String>,
    /// Send the analysts to this one, as the same role [default: the same as --oltp]
    #[arg(long, value_name = "URL", requires = "oltp")]
    olap: Option<String>,
    /// Find the highest rate that keeps every limit: trials that start from --rate, then a run of the whole --time
    #[arg(long)]
    search: bool,
    /// The length of each trial
    #[arg(long, requires = "search", default_value = "20s", value_parser = kestrel::parse_time)]
    trial: Duration,
    /// Load Kestrel's tables, or finish a load that was interrupted, and run nothing
    #[arg(long, conflicts_with_all = ["search", "json"])]
    load_only: bool,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
}

pub async fn bench(dir: &ClusterDir, options: BenchOptions) -> Result<()> {
    start_logging("error");
    crate::role::raise_file_limit()?;
    let target = match options.oltp {
        Some(url) => {
            Target { olap_url: options.olap.unwrap_or(url.clone()), oltp_url: url, cluster: None }
        }
        None => {
            let config = dir.load()?;
            let (program, root) = (std::env::current_exe()?, dir.root().to_owned());
            let url_of = |role| {
                let member = config
                    .with_role(role)
                    .next()
                    .with_context(|| format!("the cluster has no {role} node"));
                member.map(|member| config.postgres.url(&member.address))
            };
            let homes = config
                .members
                .iter()
                .map(|member| (member.role, dir.homes_of(&member.name).into()))
                .collect();
            Target {
                oltp_url: url_of(Role::Gateway)?,
                olap_url: url_of(Role::Query)?,
                cluster: Some(LocalCluster { config, program, dir: root, homes }),
            }
        }
    };
    let run = async |job: &Job| kestrel::run(job, target.clone(), |line| progress(line)).await;
    let run_afresh = async |job: &Job| {
        if let Some(LocalCluster { config, .. }) = &target.cluster {
            progress("Waiting for the object store to hold all that has been committed.");
            let position = status::committed_position(config).await?;
            // Somebody else's table that cannot be published takes nothing from a trial.
            if let Err(error) = PageClient::new(config).checkpoint(position, false).await {
                progress(format_args!("Note: {error}."));
            }
        }
        run(job).await
    };
    let measuring = async {
        if options.load_only {
            kestrel::load(&options.job, &target, |line| progress(line)).await
        } else if options.search {
            let search =
                kestrel::search(&options.job, options.trial, run_afresh, |line| progress(line))
                    .await?;
            conclude(&search, search.first_wrong_answer(), options.json)
        } else {
            let report = run(&options.job).await?;
            conclude(&report, report.first_wrong_answer(), options.json)
        }
    };
    tokio::select! {
        outcome = measuring => outcome,
        () = interruption()? => bail!("the run was interrupted"),
    }
}

fn conclude(report: &(impl Display + Serialize), wrong: Option<&str>, json: bool) -> Result<()> {
    output(format_args!("\n{report}"))?;
    if json {
        output(serde_json::to_string(report)?)?;
    }
    wrong.map_or(Ok(()), |wrong| bail!("{wrong}"))
}
