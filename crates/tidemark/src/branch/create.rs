//! `tidemark branch create`. It may be killed anywhere. The same command then discards what it left, as `delete` does, and begins anew.
//!
//! 1. The branch is entered in the registers, so that all that follows can be found.
//! 2. It borrows the objects, and looks again that the parent still needs them.
//! 3. Its bucket gets the last of the log, manifests and a cut, and begins an epoch. `cluster.toml` is written.
//! 4. It is started, and [sealed](super::seal) before anybody else may log in.
//! 5. The register gets its position, and only then does it admit anybody.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base::{Lsn, Mark};
use clap::{Args, value_parser};
use futures::TryStreamExt;
use loans::{Loan, Names, Place};
use node::bucket::{BORROWED, Debts, put_and_check};
use node::deed::Directory;
use node::lending::Lender;
use node::{ClusterConfig, Role, Secret, State};
use pageclient::Holder;
use pageserver::restore::{Copier, Lost, Offshoot, Survey, Target};

use super::seal::{self, Kept};
use super::{Parent, delete, links, parse_name};
use crate::cluster_dir::{
    ClusterDir, PASSABLE, ensure_dir, remove_dir, remove_file, write_private,
};
use crate::nodes::{self, Started};
use crate::options::{BucketUrl, UpOptions};
use crate::restore::copy::{PORT_BASE, parse_target};
use crate::restore::{begin_epoch, clean_stop, start_store};
use crate::{backup, create, interruption, operator, progress, status, up};

/// Each that fails has lost an object to a merge or to retention, within seconds.
const ATTEMPTS_MAX: usize = 20;

#[derive(Args)]
pub struct Options {
    #[arg(value_parser = parse_name)]
    name: String,
    /// A position, or a time (UTC unless it says) [default: now]
    #[arg(long, value_name = "LSN|TIME", value_parser = parse_target)]
    at: Option<Target>,
    /// The branch's directory, which must be new or empty
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// The branch uses the ports BASE to BASE+99 [default: 7500]
    #[arg(long, value_name = "BASE", value_parser = value_parser!(u16).range(1..=65436))]
    port: Option<u16>,
    /// Where it writes, in the parent's store [default: beside the parent]
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    store: Option<BucketUrl>,
    #[command(flatten)]
    kept: Kept,
}

pub async fn run(parent: &Parent<'_>, options: Options) -> Result<()> {
    let dir = ClusterDir::at(&options.into)?;
    check_parent(parent, &dir, &options).await?;
    let is_new = !dir.root().exists();
    ensure_dir(dir.root(), PASSABLE)?;
    let lock = dir.lock().await?;
    let mut started = Vec::new();
    let steps = async {
        discard_earlier(parent, &dir, &options.name).await?;
        let cluster = make(parent, &dir, &options, &mut started).await?;
        finish(parent, &dir, cluster, &options.kept, &mut started).await
    };
    let made = tokio::select! {
        made = Box::pin(steps) => made,
        () = interruption()? => Err(anyhow!("interrupted before the branch was finished")),
    };
    if made.is_err() {
        nodes::abandon(&dir, &mut started).await?;
        // Only if it is empty.
        drop(is_new.then(|| std::fs::remove_dir(dir.root())));
    }
    let position = made?;
    drop(lock);
    Box::pin(up::up(&dir, &UpOptions::for_branch(options.port))).await.with_context(|| {
        format!("the branch is made, and \"tidemark up --dir {}\" starts it", dir.root().display())
    })?;
    progress(format_args!("The branch {} begins at {position}.", options.name));
    Ok(())
}

/// The caller holds the directory's lock, so no other command is at work on what is there.
async fn discard_earlier(parent: &Parent<'_>, dir: &ClusterDir, name: &str) -> Result<()> {
    let branches = parent.branches().await?;
    let Some(earlier) = branches.iter().find(|it| it.name == name) else { return Ok(()) };
    let mark = dir.load_if_created()?.map(|it| it.owner().mark).or(create::saved_mark(dir)?);
    ensure!(
        earlier.position.is_none()
            && Path::new(&earlier.dir) == dir.root()
            && mark == Some(earlier.mark),
        loans::Refusal::Taken(earlier.name.clone(), earlier.dir.clone())
    );
    progress(format_args!("Discarding the unfinished branch {name}."));
    delete::erase(parent, earlier, Some(dir)).await?;
    parent.take_back(earlier).await
}

/// Only reads.
async fn check_parent(parent: &Parent<'_>, into: &ClusterDir, options: &Options) -> Result<()> {
    let cluster = &parent.cluster;
    if let Some(dir) = parent.dir {
        let mut own = dir.homes().into_iter().chain([dir.bucket(), dir.logs(), dir.creating()]);
        let is_own = own.any(|it| into.root().starts_with(it.canonicalize().unwrap_or(it)));
        ensure!(!is_own, "{} is the cluster's own", into.root().display());
    }
    if let Some(directory) = Directory::of(&cluster.store) {
        ensure!(
            options.store.is_none(),
            "a branch stays in its parent's store; \"tidemark restore --to\" copies to another"
        );
        return directory.check().context(
            "a branch of a local store is made on the store's machine, with its --config",
        );
    }
    // The first loan shuts them out of the bucket.
    let mut nodes = status::ask_nodes(cluster).await.into_iter();
    match nodes.find(|(_, it)| it.state != State::Down && !it.knows_loans) {
        Some((old, _)) => bail!(
            "{} is of a release that knows no branches; \"tidemark restart\" upgrades it",
            old.name
        ),
        None => Ok(()),
    }
}

/// Steps 1 to 3. The caller holds the directory's lock.
async fn make(
    parent: &Parent<'_>,
    dir: &ClusterDir,
    options: &Options,
    started: &mut Vec<Started>,
) -> Result<ClusterConfig> {
    // So `delete` takes nothing of the user's.
    ensure!(
        dir.load_if_created()?.is_none()
            && (dir.creating().is_dir() || create::names_in(dir.root()).is_empty()),
        "{} is not empty; give --into another directory",
        dir.root().display()
    );
    create::check_vacancy(dir)?;

    let holder = Holder::start(&parent.cluster);
    // The oldest position may move before this takes effect. It then holds all that is left.
    let _hold = holder.following(holder.confirm().await);
    holder.confirm().await;
    let target = settle(parent, options.at).await?;
    let survey = Survey::take(&parent.cluster).await?;
    let ((), position) = tokio::try_join!(survey.check_format(), survey.position_of(target))?;

    create::begin_copy(dir, None).await?;
    create::forget_mark(dir)?;
    let mut cluster = configure(&survey.cluster, dir, options)?;
    for member in &cluster.members {
        nodes::await_free_ports(member).await?;
    }
    let loan = describe(&parent.cluster, &cluster, dir, options);
    if loan.place.is_some() {
        node::deed::check_claim(&cluster.store, Some(cluster.owner())).await?;
    }
    parent.lender.change(|it| it.reserve(&loan)).await?;
    for place in loan.lenders.iter().skip(1) {
        Lender::open(&cluster.store.at(place))?.change(|it| it.reserve(&loan)).await?;
    }

    start_store(dir, &cluster, started).await?;
    fill(parent, survey, position, &cluster, &loan).await?;
    holder.release().await;

    cluster.store.is_branch = true;
    cluster.query.earliest_position = Some(position);
    write_private(&dir.unsealed_file(), b"")?;
    let survey = Survey::take(&cluster).await?;
    ensure!(survey.reach == position, "the store does not list the branch's log; run this again");
    begin_epoch(dir, &mut cluster, survey).await?;
    remove_dir(&dir.creating())?;
    Ok(cluster)
}

/// Steps 4 and 5. Gives the branch's first position.
async fn finish(
    parent: &Parent<'_>,
    dir: &ClusterDir,
    mut cluster: ClusterConfig,
    kept: &Kept,
    started: &mut Vec<Started>,
) -> Result<Lsn> {
    let position = cluster.query.earliest_position.context("it has no first position")?;
    nodes::start_missing(dir, &cluster, cluster.members.iter(), started).await?;
    up::await_leader(&cluster, started).await?;
    cluster.query.sealed_position = Some(seal::run(&cluster, kept).await?);
    dir.save(&cluster)?;
    // A command may be given any of them by --config.
    for mut node in dir.started_configs() {
        node.cluster.query.sealed_position = cluster.query.sealed_position;
        write_private(&dir.config_file(&node.name), toml::to_string(&node)?.as_bytes())?;
    }
    parent.lender.change(|it| it.complete(cluster.owner().mark, position)).await?;
    remove_file(&dir.unsealed_file())?;
    Ok(position)
}

/// Brings the parent's bucket up to the target, as far as that can be done.
async fn settle(parent: &Parent<'_>, at: Option<Target>) -> Result<Target> {
    let cluster = &parent.cluster;
    if let Some(end) = parent.dir.map(clean_stop::position).transpose()?.flatten() {
        if at.is_none() {
            clean_stop::require_still_at(cluster, end).await?;
        }
        return Ok(at.unwrap_or(Target::Position(end)));
    }
    let mut nodes = status::ask_nodes(cluster).await.into_iter();
    if !nodes.any(|(member, it)| member.role != Role::Store && it.state != State::Down) {
        return at.context(
            "the cluster does not answer, and its bucket may lack the last commits; start it, or give --at",
        );
    }
    let is_stored = async |at| Survey::take(cluster).await?.position_of(at).await;
    match at {
        Some(at) if is_stored(at).await.is_ok() => return Ok(at),
        // Only a later commit shows which was the last before a time.
        Some(Target::Time(_)) => {
            let leader = operator::on_leader(cluster).await?;
            let client = operator::connect(&leader, &cluster.tls).await?;
            client.batch_execute("SELECT pg_current_xact_id()").await?;
        }
        _ => {}
    }
    let committed = backup::until_stored(cluster).await?;
    Ok(at.unwrap_or(Target::Position(committed)))
}

/// With secrets of its own. It is not marked as a branch until its bucket is whole.
fn configure(parent: &ClusterConfig, dir: &ClusterDir, options: &Options) -> Result<ClusterConfig> {
    let Mark(mark) = first_mark(dir)?;
    let beside = || {
        let (bucket, prefix) = (&parent.store.bucket, &parent.store.prefix);
        let dash = if prefix.is_empty() { "" } else { "-" };
        format!("s3://{bucket}/{prefix}{dash}branches/{}-{mark:x}", options.name).parse()
    };
    let url = match parent.store.local {
        Some(_) => None,
        None => Some(options.store.clone().map_or_else(beside, Ok)?),
    };
    let mut cluster = UpOptions::cluster_like(parent, dir, options.port.or(Some(PORT_BASE)), url)?;
    cluster.postgres.password = Secret::generate();
    if cluster.store.local.is_none() {
        cluster.store = parent.store.at(&place_of(&cluster));
        cluster.inform_store();
    }
    Ok(cluster)
}

/// It names the prefix of every attempt. A killed one's write may land after its discarding, and is then deleted with the branch.
fn first_mark(dir: &ClusterDir) -> Result<Mark> {
    let (mark, file) = (create::make_or_reuse_mark(dir)?, dir.creating().join("first-mark"));
    if !file.exists() {
        write_private(&file, mark.0.to_string().as_bytes())?;
    }
    Ok(Mark(std::fs::read_to_string(file)?.parse()?))
}

fn place_of(cluster: &ClusterConfig) -> Place {
    let store = &cluster.store;
    Place { bucket: store.bucket.clone(), prefix: store.prefix.clone(), owner: cluster.owner() }
}

/// The parent's bucket has been surveyed, so what it has borrowed itself is known.
fn describe(
    parent: &ClusterConfig,
    branch: &ClusterConfig,
    dir: &ClusterDir,
    options: &Options,
) -> Loan {
    let lenders = [place_of(parent)].into_iter().chain(parent.store.borrowed.lenders().cloned());
    Loan {
        name: options.name.clone(),
        mark: branch.owner().mark,
        dir: dir.root().to_string_lossy().into(),
        place: branch.store.local.is_none().then(|| place_of(branch)),
        lenders: lenders.collect(),
        ..Loan::default()
    }
}

async fn fill(
    parent: &Parent<'_>,
    mut survey: Survey,
    position: Lsn,
    branch: &ClusterConfig,
    loan: &Loan,
) -> Result<()> {
    let (mut copier, mut missed) = (Copier::begin(Some(branch)).await?, HashSet::new());
    let first = survey.cluster.clone();
    let look_again = async || {
        let survey = Survey::take(&first).await?;
        ensure!(
            (survey.cluster.identity(), survey.cluster.shards) == (first.identity(), first.shards),
            "the parent has been restored or split meanwhile; run this again"
        );
        Ok(survey)
    };
    for _ in 0..ATTEMPTS_MAX {
        ensure!(survey.retains(position), "{position} has expired meanwhile; give a later one");
        let offshoot = match survey.offshoot(position).await {
            // It may only have been replaced.
            Err(error) if is_lost(&error) && missed.insert(error.to_string()) => None,
            offshoot => Some(offshoot?),
        };
        if let Some(offshoot) = offshoot {
            copier.begin_branch(&offshoot).await?;
            let is_safe = match Directory::of(&parent.cluster.store)
                .zip(Directory::of(&branch.store))
            {
                Some((from, to)) => link(&from, &to, &offshoot, &mut missed)?,
                None => {
                    let debts = borrow(&parent.cluster, branch, loan, &offshoot.borrowed).await?;
                    let (store, path) = (node::bucket::open(&branch.store)?, BORROWED.into());
                    put_and_check(&*store, &path, loans::encode(&debts).into()).await?;
                    look_again().await?.needs_all_of(&offshoot).await?
                }
            };
            if is_safe {
                return copier.finish_branch(offshoot, branch).await;
            }
        }
        survey = look_again().await?;
    }
    bail!("the parent replaces its objects faster than they can be borrowed; run this again")
}

fn is_lost(error: &anyhow::Error) -> bool {
    error.is::<Lost>() || error.is::<lake::Lost>()
}

/// Says whether the branch has all that the parent has. A file is lost if a later survey names it too.
fn link(
    from: &Directory,
    to: &Directory,
    offshoot: &Offshoot<'_>,
    missed: &mut HashSet<String>,
) -> Result<bool> {
    let share = || links::share(from.path(), to.path(), &offshoot.borrowed);
    let absent = tokio::task::block_in_place(share)?;
    from.check()?;
    let is_news = absent.iter().any(|name| !missed.contains(name));
    // The branch writes a cut's file again, as its parent would.
    if let Some(name) = absent.intersection(&offshoot.for_pages).next().filter(|_| !is_news) {
        bail!("{name} is missing from the bucket; \"tidemark checkpoint --compact\" may mend it");
    }
    missed.extend(absent);
    Ok(!is_news)
}

/// From each object's owner, so that no branch depends on another's loan.
async fn borrow(
    parent: &ClusterConfig,
    branch: &ClusterConfig,
    loan: &Loan,
    names: &Names,
) -> Result<Debts> {
    let (mut debts, own) = (Debts::new(), parent.owner());
    let borrowed = &parent.store.borrowed;
    if borrowed.lenders().next().is_some() {
        // A listing shows which of them the parent has mended, and so has a better copy of than its lender.
        let store = node::bucket::open(&parent.store)?;
        for directory in ["pages", "lake"] {
            store.list(Some(&directory.into())).try_for_each(async |_| Ok(())).await?;
        }
    }
    let owner_of = |name: &str| {
        let lender = borrowed.lender_of(name).filter(|_| borrowed.is_only_lent(&name.into()));
        lender.map_or(own, |it| it.owner)
    };
    for place @ Place { owner, .. } in &loan.lenders {
        let lent = Names::from_iter(names.iter().filter(|it| owner_of(it) == *owner).cloned());
        let through = (*owner != own).then_some(own.mark);
        Lender::open(&branch.store.at(place))?.lend(loan.mark, &lent, through).await?;
        debts.push((place.clone(), lent));
    }
    Ok(debts)
}
