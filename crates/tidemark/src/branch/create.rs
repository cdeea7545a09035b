//! `tidemark branch create`. It may be killed anywhere: the same command goes on, and `delete` clears up.
//!
//! 1. The branch is entered in the registers, so that all that follows can be found.
//! 2. It borrows the objects, and looks again that the parent still needs them.
//! 3. Its bucket gets the last of the log, manifests and a cut, and begins an epoch. `cluster.toml` is written.
//! 4. It is started, and [sealed](super::seal) before anybody else may log in.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use base::{Lsn, Mark};
use clap::{Args, value_parser};
use loans::{Loan, Names, Place};
use node::bucket::{BORROWED, Debts, put_and_check};
use node::config::StoreConfig;
use node::deed::Directory;
use node::lending::Lender;
use node::{ClusterConfig, Role, Secret, State};
use pageclient::Holder;
use pageserver::restore::{Copier, Lost, Offshoot, Survey, Target};
use serde_json::json;

use super::seal::Kept;
use super::{Parent, links, parse_name};
use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir, remove_dir, write_private};
use crate::nodes::{self, Started};
use crate::options::{BucketUrl, UpOptions};
use crate::restore::copy::{PORT_BASE, parse_target};
use crate::restore::{begin_epoch, clean_stop, start_store};
use crate::{backup, create, operator, progress, status, up};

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

impl Options {
    /// All that says what the branch holds, and where.
    fn request(&self) -> String {
        let Options { at, store, kept, name: _, into: _, port: _ } = self;
        let at = at.map(|at| match at {
            Target::Position(position) => json!(position.to_string()),
            Target::Time(time) => json!(time.0),
        });
        let store = store.clone().map(StoreConfig::from).map(|it| [it.bucket, it.prefix]);
        json!([at, store, kept]).to_string()
    }
}

pub async fn run(parent: &Parent<'_>, options: Options) -> Result<()> {
    let dir = ClusterDir::at(&options.into)?;
    check_parent(parent, &dir, &options).await?;
    let earlier = parent.lender.register().await?.named(&options.name).cloned();
    if let Some(other) = &earlier {
        let mark = dir.load_if_created()?.map(|it| it.owner().mark).or(create::saved_mark(&dir)?);
        let taken = loans::Refusal::Taken(other.name.clone(), other.dir.clone());
        ensure!(other.position.is_none() && mark == Some(other.mark), taken);
        ensure!(
            other.request == options.request(),
            "the unfinished branch {0} was begun with other options; give those, or run \"tidemark branch delete {0}\" first",
            other.name
        );
    }
    let is_new = !dir.root().exists();
    ensure_dir(dir.root(), PASSABLE)?;
    let lock = dir.lock().await?;
    if earlier.is_none() || dir.load_if_created()?.is_none() {
        let mut started = Vec::new();
        let made = make(parent, &dir, &options, earlier.is_some(), &mut started).await;
        if made.is_err() {
            nodes::abandon(&dir, &mut started).await?;
            // Only if it is empty.
            drop(is_new.then(|| std::fs::remove_dir(dir.root())));
        }
        made?;
    }
    let branch = dir.load()?;
    drop(lock);
    let position = branch.query.earliest_position.context("it has no first position")?;
    Box::pin(up::up(&dir, &UpOptions::for_branch(options.port))).await?;
    parent.lender.change(|it| it.complete(branch.owner().mark, position)).await?;
    progress(format_args!("The branch {} begins at {position}.", options.name));
    Ok(())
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
    let mut nodes = cluster.members.iter().zip(status::ask_all(cluster).await);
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
    goes_on: bool,
    started: &mut Vec<Started>,
) -> Result<()> {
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
    if !goes_on {
        create::forget_mark(dir)?;
    }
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
    write_private(&dir.unsealed_file(), toml::to_string(&options.kept)?.as_bytes())?;
    let survey = Survey::take(&cluster).await?;
    ensure!(survey.reach == position, "the store does not list the branch's log; run this again");
    begin_epoch(dir, &mut cluster, survey).await?;
    remove_dir(&dir.creating())
}

/// Brings the parent's bucket up to the target, as far as that can be done.
async fn settle(parent: &Parent<'_>, at: Option<Target>) -> Result<Target> {
    let cluster = &parent.cluster;
    if let Some(end) = parent.dir.map(clean_stop::position).transpose()?.flatten() {
        return Ok(at.unwrap_or(Target::Position(end)));
    }
    let mut nodes = cluster.members.iter().zip(status::ask_all(cluster).await);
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
    let Mark(mark) = create::make_or_reuse_mark(dir)?;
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
        request: options.request(),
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
    let owner_of = |name: &str| parent.store.borrowed.lender_of(name).map_or(own, |it| it.owner);
    for place @ Place { owner, .. } in &loan.lenders {
        let lent = Names::from_iter(names.iter().filter(|it| owner_of(it) == *owner).cloned());
        let through = (*owner != own).then_some(own.mark);
        Lender::open(&branch.store.at(place))?.lend(loan.mark, &lent, through).await?;
        debts.push((place.clone(), lent));
    }
    Ok(debts)
}
