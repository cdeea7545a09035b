//! `tidemark restore --to` and `--from`: a new cluster with the database as it was. The old one is left as it is.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::{Lsn, Owner};
use clap::{ArgGroup, Args, value_parser};
use node::{ClusterConfig, Secret};
use pageclient::Holder;
use pageserver::restore::{Survey, Target};
use pgformat::state::Timestamp;
use types::time::Zone;
use types::{PgType, Value};

use super::{Manner, begin_epoch, checks, start_store};
use crate::backup::{self, Place};
use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir, remove_dir, write_private};
use crate::meter::Meter;
use crate::nodes::{self, Started};
use crate::options::{BucketUrl, UpOptions};
use crate::{create, progress};

#[derive(Args)]
#[command(group = ArgGroup::new("new").multiple(true))]
pub struct CopyOptions {
    /// Make a new cluster from a backup, in a directory or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "BACKUP", group = "new")]
    from: Option<Place>,
    /// Make a new cluster, with the database as it was at a position or a time (UTC unless it says)
    #[arg(long, value_name = "LSN|TIME", value_parser = parse_target, group = "new")]
    to: Option<Target>,
    /// The new cluster's directory [default for a backup: --dir]
    #[arg(long, value_name = "DIR", requires = "new")]
    into: Option<PathBuf>,
    /// The new cluster uses the ports BASE to BASE+99 [default: 7500]
    #[arg(long, value_name = "BASE", value_parser = value_parser!(u16).range(1..=65436), requires = "new")]
    port: Option<u16>,
    /// The new cluster's bucket [default: a local store]
    #[arg(long, value_name = "s3://BUCKET/PREFIX", requires = "new")]
    store: Option<BucketUrl>,
}

impl CopyOptions {
    pub fn is_asked_for(&self) -> bool {
        self.from.is_some() || self.to.is_some()
    }
}

enum Source {
    /// It may be running, and deleting what has expired.
    Cluster(ClusterConfig),
    Backup(Survey),
}

impl Source {
    async fn survey(&self) -> Result<Survey> {
        match self {
            Source::Cluster(cluster) => Survey::take_with_deleted(cluster).await,
            Source::Backup(survey) => Ok(survey.clone()),
        }
    }

    fn cluster(&self) -> &ClusterConfig {
        match self {
            Source::Cluster(cluster) | Source::Backup(Survey { cluster, .. }) => cluster,
        }
    }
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

/// The old cluster is the one in `dir`, unless one is given. A backup does without it.
pub(super) async fn run(
    dir: &ClusterDir,
    old: Option<ClusterConfig>,
    options: CopyOptions,
    manner: Manner,
) -> Result<Lsn> {
    let default = options.from.as_ref().map(|_| dir.root());
    let into = ClusterDir::at(options.into.as_deref().or(default).context("--to needs --into")?)?;
    let (mut old_store, mut new_store) = (Vec::new(), Vec::new());
    let copy = async {
        let source = match (&options.from, old) {
            (Some(place), old) => {
                let mut survey = backup::survey(place).await?;
                let old = old.or_else(|| dir.load().ok()).filter(|it| it.id == survey.cluster.id);
                if let Some(old) = old {
                    survey.cluster.postgres.password = old.postgres.password;
                }
                Source::Backup(survey)
            }
            (None, Some(old)) => Source::Cluster(old),
            (None, None) => {
                let (old, _lock) = (dir.load()?, dir.lock().await?);
                start_store(dir, &old, &mut old_store).await?;
                Source::Cluster(old)
            }
        };
        let survey = source.survey().await?;
        let position = match options.to {
            Some(target) => survey.position_of(target).await?,
            None => survey.reach,
        };
        make_cluster(&into, &source, position, options, manner, &mut new_store).await?;
        Ok(position)
    };
    let outcome = copy.await;
    nodes::give_back(dir, &mut old_store).await?;
    nodes::abandon(&into, &mut new_store).await?;
    outcome
}

async fn make_cluster(
    dir: &ClusterDir,
    source: &Source,
    position: Lsn,
    options: CopyOptions,
    manner: Manner,
    started: &mut Vec<Started>,
) -> Result<()> {
    let name = dir.root().display();
    let check_vacancy = || {
        ensure!(
            dir.load_if_created()?.is_none(),
            "there is a cluster in {name} already; give --into another directory"
        );
        create::check_vacancy(dir)
    };
    if manner.dry_run {
        check_vacancy()?;
        if let Some(url) = options.store {
            let owner =
                create::saved_mark(dir)?.map(|mark| Owner { cluster: source.cluster().id, mark });
            node::deed::check_claim(&url.into(), owner).await?;
        }
        return match source {
            Source::Backup(survey) if options.to.is_none() && !manner.accept_losses => {
                backup::check(survey).await
            }
            _ => copy(source, position, None, manner).await,
        };
    }
    ensure_dir(dir.root(), PASSABLE)?;
    let _lock = dir.lock().await?;
    check_vacancy()?;
    create::begin(dir).await?;
    let port = options.port.or(Some(PORT_BASE));
    let mut cluster =
        UpOptions::cluster_like(&source.survey().await?.cluster, dir, port, options.store)?;
    // A backup has none.
    if cluster.postgres.password.reveal().is_empty() {
        cluster.postgres.password = Secret::generate();
        write_private(&dir.new_password_file(), b"")?;
        progress("The superuser gets a new password, which \"tidemark status\" shows.");
    }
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
    source: &Source,
    position: Lsn,
    to: Option<&ClusterConfig>,
    manner: Manner,
) -> Result<()> {
    let holder = Holder::start(source.cluster());
    let _hold = holder.lasting(position);
    holder.confirm().await;
    let verb = if to.is_some() { "Copying" } else { "Reading" };
    progress(format_args!("{verb} the database at {position}."));
    let mut meter = Meter::start();
    let report = |copied, all| meter.show(copied, all);
    let lost = |lost| checks::decide(lost, manner.accept_losses);
    source.survey().await?.copy(position, to, lost, report).await?;
    holder.release().await;
    Ok(())
}
