//! `tidemark import`: copies a database in, then compares its two views as `verify` does.

use anyhow::Result;
use clap::{Args, value_parser};
use futures::FutureExt;
pub use import::Step;
use import::{Import, Imported, Outcome};
use node::Role;

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir};
use crate::{interruption, operator, output, progress, verify};

#[derive(Args)]
pub struct ImportOptions {
    /// The database to copy, on the cluster's version of PostgreSQL or an older one. PGPASSWORD or ~/.pgpass may give the password
    url: String,
    /// An empty database of the cluster for the copy to replace [default: the one with the source's name]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// How many connections to use on each side
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..=64))]
    jobs: u16,
}

pub async fn import(dir: &ClusterDir, options: ImportOptions, step: Step) -> Result<()> {
    let cluster = dir.load()?;
    ensure_dir(&dir.scratch(), PASSABLE)?;
    let leader = || {
        let cluster = cluster.clone();
        async move { Ok(operator::url(&operator::on_leader(&cluster).await?)) }.boxed_local()
    };
    let import = Import {
        source_url: &options.url,
        cluster_url: &leader().await?,
        leader: &leader,
        mark: cluster.owner().mark,
        version: pgformat::Version::of(cluster.id)?,
        database: options.database.as_deref(),
        jobs: options.jobs.into(),
        scratch: &dir.scratch(),
        tell: &|news| progress(news),
    };
    let interrupted = match step {
        Step::Copy | Step::Follow => interruption()?.boxed_local(),
        Step::CutOver | Step::Abandon => std::future::pending().boxed_local(),
    };
    let Imported { database, tables, rows } = match import.run(step, interrupted).await? {
        Outcome::Equal(imported) => imported,
        Outcome::CutOverByAnother => return output("The copy has been cut over."),
        Outcome::Interrupted => {
            return output(
                "The source keeps its WAL until you follow it again, cut over, or run \"tidemark import --abandon\".",
            );
        }
        Outcome::Abandoned(copy) => {
            let rest = copy
                .map(|it| format!(" {it} stays read-only until you drop it."))
                .unwrap_or_default();
            return output(format_args!("The source's slot and publication are removed.{rest}"));
        }
    };
    output(format_args!(
        "The database {database} equals its source: {rows} rows in {tables} tables."
    ))?;
    if cluster.with_role(Role::Query).next().is_some() {
        verify::verify(dir, None, Some(&database)).await?;
    }
    Ok(())
}
