//! `tidemark branch detach`. The loans are returned last, so it may be killed anywhere and run again.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use loans::Loan;
use node::ClusterConfig;
use node::bucket::{BORROWED, delete_all, put_and_check};
use node::processes::Processes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pageserver::restore::{COPIES_MAX, Content, Survey, room_for};

use super::Parent;
use crate::cluster_dir::{ClusterDir, remove_file, write_private};
use crate::meter::Meter;
use crate::options::UpOptions;
use crate::unlogged::Unlogged;
use crate::{nodes, progress, up};

pub async fn run(parent: &Parent<'_>, name: &str) -> Result<()> {
    let loan = parent.branch(name).await?;
    let refused = || format!("cannot detach {name}");
    ensure!(
        loan.position.is_some(),
        "the branch {name} is unfinished; create it again, or delete it"
    );
    parent.lender.register().await?.check_return(loan.mark).with_context(refused)?;
    let dir = ClusterDir::at(loan.dir.as_ref())?;
    load(&dir, &loan)?;

    let mut outcome = make_independent(&dir, &loan).await;
    // Whatever has failed, and whichever attempt has stopped it.
    if dir.detaching_file().exists() {
        let started = Box::pin(up::up(&dir, &UpOptions::for_branch(None))).await;
        outcome = outcome.and(started.and_then(|()| remove_file(&dir.detaching_file())));
    }
    outcome?;
    parent.take_back(&loan).await.with_context(refused)?;
    progress(format_args!("The cluster in {} is no longer a branch.", loan.dir));
    Ok(())
}

fn load(dir: &ClusterDir, loan: &Loan) -> Result<ClusterConfig> {
    let cluster = dir.load_if_created()?.filter(|it| it.owner().mark == loan.mark);
    cluster.with_context(|| format!("the branch {} is not in {}", loan.name, loan.dir))
}

async fn make_independent(dir: &ClusterDir, loan: &Loan) -> Result<()> {
    let is_running = || !Processes::scan().belonging_to(&dir.homes()).is_empty();
    let (cluster, mut copied) = (load(dir, loan)?, HashSet::new());
    let borrows = cluster.store.is_branch && cluster.store.local.is_none();
    if borrows && is_running() {
        copy(&cluster, &mut copied).await?;
        let _bars = Unlogged::default().check_stop(dir, None).await.with_context(|| {
            format!("cannot stop the branch, as \"tidemark down --dir {}\" would", loan.dir)
        })?;
        write_private(&dir.detaching_file(), b"")?;
        nodes::down(dir, false).await?;
    }

    let (_lock, mut cluster) = (dir.lock().await?, load(dir, loan)?);
    if borrows {
        ensure!(!is_running(), "the branch has been started meanwhile; run this again");
        copy(&cluster, &mut copied).await?;
        // Iceberg's metadata names the parent's files. Without a head, every table is written anew.
        let store = node::bucket::open(&cluster.store)?;
        for key in [lake::HEAD_KEY, BORROWED] {
            delete_all(&*store, [key.into()].into()).await?;
        }
    }
    cluster.store.is_branch = false;
    dir.save(&cluster)
}

/// The borrowed objects that any retained position needs. Later manifests name no others.
async fn copy(cluster: &ClusterConfig, copied: &mut HashSet<Path>) -> Result<()> {
    let survey = Survey::take(cluster).await?;
    ensure!(
        !survey.is_being_split(),
        "the branch is being split; finish \"tidemark reshard\" first"
    );
    let mut wanted = survey.image(std::iter::empty()).await?.contents;
    if cluster.store.borrowed.lenders().next().is_none() {
        return require_own(&survey, wanted.into_keys()).await;
    }
    let is_borrowed = |path: &Path| cluster.store.borrowed.lender_of(path.as_ref()).is_some();
    wanted.retain(|path, _| is_borrowed(path) && !copied.contains(path));
    let copy = async |(path, content): (&Path, &Content)| {
        let _room = room_for(content.bytes()).await;
        let bytes = content.read(survey.store(), path).await?;
        // From now on this process reads that name from the branch's own prefix.
        put_and_check(survey.store(), path, bytes).await.map(|()| (path.clone(), content.bytes()))
    };
    let (mut meter, mut done, all) = (Meter::start(), 0, wanted.values().map(Content::bytes).sum());
    let mut copies = stream::iter(&wanted).map(copy).buffer_unordered(COPIES_MAX);
    while let Some((path, bytes)) = copies.try_next().await? {
        copied.insert(path);
        done += bytes;
        meter.show_bytes(done, all);
    }
    Ok(())
}

/// For a branch without its list: an earlier attempt has deleted that, a backup has taken the bucket's place, or it is lost.
async fn require_own(survey: &Survey, paths: impl Iterator<Item = Path>) -> Result<()> {
    let require = async |path: Path| match survey.store().head(&path).await {
        Err(object_store::Error::NotFound { .. }) => bail!(
            "the branch's bucket has neither {path} nor {BORROWED}, which says who lends it; put the last version of that list back"
        ),
        found => found.map(drop).with_context(|| format!("cannot read {path}")),
    };
    let lendable = paths.filter(|it| loans::may_be_lent(it.as_ref()));
    stream::iter(lendable).map(Ok).try_for_each_concurrent(COPIES_MAX, require).await
}
