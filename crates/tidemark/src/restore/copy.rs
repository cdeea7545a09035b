//! `tidemark restore --to`: a new cluster with the database as it was. The old one is left as it is.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::{Lsn, Owner};
use clap::{Args, value_parser};
use node::ClusterConfig;
use pageclient::Holder;
use pageserver::restore::{Survey, Target};
use pgformat::state::Timestamp;
use types::time::Zone;
use types::{PgType, Value};

use super::{Manner, begin_epoch, checks, start_store};
use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir, remove_dir};
use crate::nodes::{self, Started};
use crate::options::{BucketUrl, UpOptions};
use crate::{create, progress};

#[derive(Args)]
pub struct CopyOptions {
    /// Make a new cluster, with the database as it was at a position or a time (UTC unless it says)
    #[arg(long, value_name = "LSN|TIME", value_parser = parse_target, requires = "into")]
    pub to: Option<Target>,
    /// The new cluster's directory
    #[arg(long, value_name = "DIR", requires = "to")]
    into: Option<PathBuf>,
    /// The new cluster uses the ports BASE to BASE+99 [default: 7500]
    #[arg(long, value_name = "BASE", value_parser = value_parser!(u16).range(1..=65436), requires = "to")]
    port: Option<u16>,
    /// The new cluster's bucket [default: a local store]
    #[arg(long, value_name = "s3://BUCKET/PREFIX", requires = "to")]
    store: Option<BucketUrl>,
}

/// Beside a cluster that has the default ports.
const PORT_BASE: u16 = 7500;

fn parse_target(text: &str) -> Result<Target> {
    match (text.parse(), types::text::parse(text, &PgType::TIMESTAMPTZ, &Zone::utc())) {
        (Ok(position), _) => Ok(Target::Position(position)),
        (_, Ok(Value::Int8(micros))) => Ok(Target::Time(Timestamp(micros))),
        _ => anyhow::bail!("it must look like 0/5A3C1D8 or like \"2027-01-04 14:30:00+01\""),
    }
}

/// The source is the cluster in `dir`, unless one is given.
pub(super) async fn run(
    dir: &ClusterDir,
    source: Option<ClusterConfig>,
    target: Target,
    options: CopyOptions,
    manner: Manner,
) -> Result<Lsn> {
    let into = ClusterDir::at(options.into.as_ref().context("--to needs --into")?)?;
    let (mut old_store, mut new_store) = (Vec::new(), Vec::new());
    let copy = async {
        let source = match source {
            Some(source) => source,
            None => {
                let (source, _lock) = (dir.load()?, dir.lock().await?);
                start_store(dir, &source, &mut old_store).await?;
                source
            }
        };
        let position = Survey::take_with_deleted(&source).await?.position_of(target).await?;
        make_cluster(&into, &source, position, options, manner, &mut new_store).await?;
        Ok(position)
    };
    let outcome = copy.await;
    nodes::abandon(dir, &mut old_store).await?;
    nodes::abandon(&into, &mut new_store).await?;
    outcome
}

async fn make_cluster(
    dir: &ClusterDir,
    source: &ClusterConfig,
    position: Lsn,
    options: CopyOptions,
    manner: Manner,
    started: &mut Vec<Started>,
) -> Result<()> {
    let name = dir.root().display();
    let check_vacancy = || {
        ensure!(dir.load_if_created()?.is_none(), "there is a cluster in {name} already");
        create::check_vacancy(dir)
    };
    if manner.dry_run {
        check_vacancy()?;
        if let Some(url) = options.store {
            let owner = create::saved_mark(dir)?.map(|mark| Owner { cluster: source.id, mark });
            node::deed::check_claim(&url.into(), owner).await?;
        }
        return copy(source, position, None, manner).await;
    }
    ensure_dir(dir.root(), PASSABLE)?;
    let _lock = dir.lock().await?;
    check_vacancy()?;
    create::begin(dir).await?;
    let port = options.port.or(Some(PORT_BASE));
    let mut cluster = UpOptions::cluster_like(source, dir, port, options.store)?;
    start_store(dir, &cluster, started).await?;
    copy(source, position, Some(&cluster), manner).await?;

    let survey = Survey::take(&cluster).await?;
    begin_epoch(dir, &mut cluster, survey).await?;
    remove_dir(&dir.creating())?;
    progress(format_args!(
        "Restored to {position}. \"tidemark up --dir {name}\" starts the new cluster."
    ));
    Ok(())
}

async fn copy(
    source: &ClusterConfig,
    position: Lsn,
    to: Option<&ClusterConfig>,
    manner: Manner,
) -> Result<()> {
    // The source may be running, and deleting what has expired.
    let holder = Holder::start(source);
    let _hold = holder.lasting(position);
    holder.confirm().await;
    let verb = if to.is_some() { "Copying" } else { "Reading" };
    progress(format_args!("{verb} the database at {position}."));
    let report = |copied, all| {
        if std::io::stderr().is_terminal() {
            progress(format_args!("{copied} of {all} objects\x1b[F"));
        }
    };
    let lost = |lost| checks::decide(lost, manner.accept_losses);
    Survey::take_with_deleted(source).await?.copy(position, to, lost, report).await?;
    holder.release().await;
    Ok(())
}
