//! `tidemark restore --to` and `--from`: a new cluster with the database as it was. The old one is left as it is.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::{Lsn, Owner};
use clap::{ArgGroup, Args, value_parser};
use node::{ClusterConfig, Secret};
use pageclient::Holder;
use pageserver::restore::{Copier, Lost, Survey, Target};
use pgformat::state::Timestamp;
use types::time::Zone;
use types::{PgType, Value};

use super::borrowed::BorrowedStore;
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

/// Either may be written meanwhile, and then deletes the objects that it has replaced.
struct Source {
    cluster: ClusterConfig,
    /// With none, it is the cluster's bucket.
    backup: Option<Place>,
    /// A backup's first survey, whose objects the next backup leaves to its reader.
    first: Option<Survey>,
}

impl Source {
    async fn survey(&self) -> Result<Survey> {
        match &self.backup {
            None => Survey::take_to_read(&self.cluster).await,
            Some(place) => backup::survey(place).await,
        }
    }

    /// Tries again with a new survey if the last one was out of date. So an object counts as lost only
    /// if a survey from after it was missed still names it.
    async fn read<T>(&self, mut attempt: impl AsyncFnMut(&Survey) -> Result<T>) -> Result<T> {
        let mut missed = HashSet::new();
        let mut survey = match &self.first {
            Some(first) => first.clone(),
            None => self.survey().await?,
        };
        loop {
            ensure!(
                survey.cluster.identity() == self.cluster.identity(),
                "the source has been restored or exchanged while it was read; run this again"
            );
            let error = match attempt(&survey).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            };
            let last = std::mem::replace(&mut survey, self.survey().await?);
            let is_news =
                error.downcast_ref().is_some_and(|Lost(path)| missed.insert(path.clone()));
            let is_next_backup = self.backup.is_some() && survey.reach != last.reach;
            if !is_news && !is_next_backup {
                return Err(error);
            }
        }
    }
}

/// Beside a cluster that has the default ports.
pub const PORT_BASE: u16 = 7500;

pub fn parse_target(text: &str) -> Result<Target> {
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
    let (mut old_store, mut new_store) = (None, Vec::new());
    // Without a position to keep, it can go on from the next backup.
    let (from, is_leased) = (options.from.clone(), options.to.is_some() && !manner.dry_run);
    let copy = async {
        let survey = match (&options.from, old) {
            (Some(place), old) => {
                let mut survey = backup::survey(place).await?;
                let old = old.or_else(|| dir.load().ok()).filter(|it| it.id == survey.cluster.id);
                // If the two differ, either may be the one that was withdrawn, so the copy gets neither.
                if let Some(old) = old
                    && !backup::had_another_password(&*place.open()?, &old.postgres.password)
                        .await?
                {
                    survey.cluster.postgres.password = old.postgres.password;
                }
                survey
            }
            (None, Some(old)) => Survey::take_to_read(&old).await?,
            (None, None) => {
                let (old, _lock) = (dir.load()?, dir.lock().await?);
                old_store = BorrowedStore::take(dir, &old).await?;
                Survey::take_to_read(&old).await?
            }
        };
        survey.check_format().await?;
        let (cluster, backup) = (survey.cluster.clone(), options.from.clone());
        let source = Source { cluster, first: backup.is_some().then_some(survey), backup };
        let position = match options.to {
            Some(target) => Some(source.read(async |it| it.position_of(target).await).await?),
            None => None,
        };
        make_cluster(&into, &source, position, options, manner, &mut new_store).await
    };
    let outcome = match from {
        Some(place) => backup::readers::keep_during(&place, is_leased, copy).await,
        None => copy.await,
    };
    if let Some(store) = old_store {
        store.give_back(dir).await?;
    }
    nodes::abandon(&into, &mut new_store).await?;
    outcome
}

/// Without a `position`, it is where the source ends.
async fn make_cluster(
    dir: &ClusterDir,
    source: &Source,
    position: Option<Lsn>,
    options: CopyOptions,
    manner: Manner,
    started: &mut Vec<Started>,
) -> Result<Lsn> {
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
                create::saved_mark(dir)?.map(|mark| Owner { cluster: source.cluster.id, mark });
            node::deed::check_claim(&url.into(), owner).await?;
        }
        return match position {
            None if !manner.accept_losses => {
                source.read(async |it| backup::check(it).await.map(|()| it.reach)).await
            }
            _ => Ok(copy(source, position, None, manner).await?.0),
        };
    }
    ensure_dir(dir.root(), PASSABLE)?;
    let _lock = dir.lock().await?;
    check_vacancy()?;
    create::begin_copy(dir, options.store.is_none().then_some(source.cluster.id)).await?;
    let port = options.port.or(Some(PORT_BASE));
    let mut cluster = UpOptions::cluster_like(&source.cluster, dir, port, options.store.clone())?;
    // A backup has none.
    if cluster.postgres.password.reveal().is_empty() {
        cluster.postgres.password = Secret::generate();
        write_private(&dir.new_password_file(), b"")?;
        progress("The superuser gets a new password, which \"tidemark status --secrets\" shows.");
    }
    start_store(dir, &cluster, started).await?;
    let (position, shards) = copy(source, position, Some(&cluster), manner).await?;
    if shards != cluster.shards {
        // The source has been split meanwhile.
        nodes::abandon(dir, started).await?;
        cluster.shards = shards;
        cluster = UpOptions::cluster_like(&cluster, dir, port, options.store)?;
        start_store(dir, &cluster, started).await?;
    }

    cluster.query.earliest_position = Some(position);
    let survey = Survey::take(&cluster).await?;
    begin_epoch(dir, &mut cluster, survey).await?;
    remove_dir(&dir.creating())?;
    progress(format_args!(
        "Restored to {position}. \"tidemark up --dir {name}\" starts the new cluster."
    ));
    Ok(position)
}

/// Gives the position and the count of shards of what it has copied.
async fn copy(
    source: &Source,
    asked_for: Option<Lsn>,
    to: Option<&ClusterConfig>,
    manner: Manner,
) -> Result<(Lsn, u32)> {
    let holder = Holder::start(&source.cluster);
    let _hold = asked_for.map(|position| holder.lasting(position));
    holder.confirm().await;
    let verb = if to.is_some() { "Copying" } else { "Reading" };
    let (mut copier, mut meter) = (Copier::begin(to).await?, Meter::start());
    let (mut last, mut missed) = (None, HashSet::new());
    let attempt = async |survey: &Survey| {
        let position = asked_for.or(last.filter(|it| survey.retains(*it))).unwrap_or(survey.reach);
        ensure!(
            survey.retains(position),
            "{position} has expired while it was read; give a later one"
        );
        if last.replace(position) != Some(position) {
            progress(format_args!("{verb} the database at {position}."));
        }
        let (original, mut lost) = (survey.at(position).await?, Vec::new());
        let note = |it: Lost| {
            lost.push(it.0.clone());
            manner.accept_losses.then_some(()).ok_or(it.into())
        };
        match copier
            .copy_objects(&original, note, |copied, all| meter.show_bytes(copied, all))
            .await
        {
            Err(error) if !error.is::<Lost>() => return Err(error),
            _ => {}
        }
        // These may only have been replaced.
        if let Some(path) = lost.iter().find(|it| !missed.contains(*it)).cloned() {
            missed.extend(lost);
            return Err(Lost(path).into());
        }
        lost.into_iter().try_for_each(|it| checks::decide(Lost(it), manner.accept_losses))?;
        copier.finish(original).await.map(|()| (position, survey.cluster.shards))
    };
    let copied = source.read(attempt).await?;
    holder.release().await;
    Ok(copied)
}
