//! `tidemark bench`: Kestrel's job, against this cluster or any PostgreSQL.

use anyhow::{Context, Result, bail};
use clap::Args;
use kestrel::{Job, LocalCluster, Target};
use node::Role;

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir};
use crate::{interruption, output, progress, start_logging};

#[derive(Args)]
pub struct BenchOptions {
    #[command(flatten)]
    job: Job,
    /// Send the transactions to this PostgreSQL instead of the cluster
    #[arg(long, value_name = "URL")]
    oltp: Option<String>,
    /// Send the analysts to this one [default: the same as --oltp]
    #[arg(long, value_name = "URL", requires = "oltp")]
    olap: Option<String>,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
}

pub async fn bench(dir: &ClusterDir, options: BenchOptions) -> Result<()> {
    start_logging("error");
    crate::role::raise_file_limit()?;
    let mut scratch = None;
    let target = match options.oltp {
        Some(url) => {
            Target { olap_url: options.olap.unwrap_or(url.clone()), oltp_url: url, cluster: None }
        }
        None => {
            let config = dir.load()?;
            ensure_dir(&dir.scratch(), PASSABLE)?;
            let scratch_dir =
                scratch.insert(tempfile::tempdir_in(dir.scratch())?).path().to_owned();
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
                cluster: Some(LocalCluster { config, scratch_dir, homes }),
            }
        }
    };
    let report = tokio::select! {
        report = kestrel::run(&options.job, target, |line| progress(line)) => report?,
        () = interruption()? => bail!("the run was interrupted"),
    };
    output(format_args!("\n{report}"))?;
    if options.json {
        output(serde_json::to_string(&report)?)?;
    }
    report.first_wrong_answer().map_or(Ok(()), |wrong| bail!("{wrong}"))
}
