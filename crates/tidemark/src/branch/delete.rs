//! `tidemark branch delete`. The loans are returned last, so it may be killed anywhere and run again.
//!
//! A directory or a prefix is emptied only while it has the branch's own mark.

use std::collections::HashSet;

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream};
use loans::{Loan, Register};
use node::bucket::{BORROWED, CONDITIONS, DIRECTORIES, GENESIS, SAFEKEEPERS, delete_all};
use node::config::StoreConfig;
use node::lending::{Lender, REGISTER};
use node::{deed, processes};
use object_store::path::Path;

use super::{Parent, is_gone};
use crate::cluster_dir::{ClusterDir, Job, remove_dir, remove_file};
use crate::{create, progress};

pub async fn run(parent: &Parent<'_>, name: &str) -> Result<()> {
    let loan = parent.branch(name).await?;
    let dir = ClusterDir::at(loan.dir.as_ref())?;
    let _lock = if dir.root().is_dir() { Some(dir.lock().await?) } else { None };
    let cluster = dir.load_if_created()?.filter(|it| it.owner().mark == loan.mark);
    if cluster.as_ref().is_some_and(|it| !it.store.is_branch) {
        parent.take_back(&loan).await?;
        progress(format_args!("{name} had been detached, so the cluster in {} stays.", loan.dir));
        return Ok(());
    }
    let is_here = cluster.is_some()
        || !dir.cluster_file().exists() && create::saved_mark(&dir)? == Some(loan.mark);

    erase(parent, &loan, Some(&dir).filter(|_| is_here)).await?;
    if is_here {
        remove_dir(&dir.creating())?;
        // The user may have put something there.
        drop(std::fs::remove_dir(dir.root()));
    }
    parent.take_back(&loan).await?;
    match is_here || loan.place.is_some() {
        true => progress(format_args!("Deleted the branch {name}.")),
        false => progress(format_args!("{name} is not in {}, and is only unlisted.", loan.dir)),
    }
    Ok(())
}

/// Ends the branch and deletes its data. `dir` has its mark, and is locked.
pub async fn erase(parent: &Parent<'_>, loan: &Loan, dir: Option<&ClusterDir>) -> Result<()> {
    let refused = || format!("cannot delete {}", loan.name);
    parent.lender.register().await?.check_return(loan.mark).with_context(refused)?;
    let store = loan.place.as_ref().map(|place| parent.cluster.store.at(place));
    if let Some(store) = &store {
        match Lender::open(store)?.change(Register::close).await {
            Err(error) if is_gone(&error) => {}
            closed => drop(closed.with_context(refused)?),
        }
    }
    if let Some(dir) = dir {
        empty_directory(dir, loan).await?;
    }
    if let Some(store) = &store {
        empty_bucket(store).await.context("cannot delete the branch's objects")?;
    }
    Ok(())
}

/// Leaves `creating/`, by which the next attempt knows the directory, and `up` refuses it.
async fn empty_directory(dir: &ClusterDir, loan: &Loan) -> Result<()> {
    create::mark_unfinished(dir, loan.mark)?;
    remove_file(&dir.cluster_file())?;
    processes::end(&dir.homes()).await?;
    // Either may be a link to another disk, or its mount point.
    for directory in [dir.nodes(), dir.bucket()] {
        for path in create::names_in(&directory).iter().map(|name| directory.join(name)) {
            if path.is_dir() { remove_dir(&path) } else { remove_file(&path) }?;
        }
        drop(remove_dir(&directory));
    }
    [dir.configs(), dir.logs(), dir.scratch()].iter().try_for_each(|it| remove_dir(it))?;
    let files = [
        dir.authority_file(),
        dir.stopped_file(),
        dir.store_users_file(),
        dir.lock_file(Job::Reshard),
        dir.lock_file(Job::Safekeepers),
        dir.new_password_file(),
        dir.home_file(),
        dir.restarting_file(),
        dir.detaching_file(),
        dir.unsealed_file(),
    ];
    files.iter().try_for_each(|it| remove_file(it))
}

/// The deed is revoked first, which stops the branch's nodes wherever they run, and is deleted last.
async fn empty_bucket(config: &StoreConfig) -> Result<()> {
    let store = node::bucket::open_unguarded(config)?;
    if !deed::revoke(&*store, config.owner.context("it has no owner")?).await? {
        // `create` tries the store's conditions while it writes the deed, and may have got no further.
        if node::bucket::get(&*store, &deed::KEY.into()).await?.is_none() {
            delete_all(&*store, [CONDITIONS.into()].into()).await?;
        }
        return Ok(());
    }
    // A listing may be incomplete, and an upload under way.
    loop {
        let listings = stream::select_all(DIRECTORIES.map(|it| store.list(Some(&it.into()))));
        let left: HashSet<_> = listings.map_ok(|it| it.location).try_collect().await?;
        if left.is_empty() {
            break;
        }
        delete_all(&*store, left).await?;
    }
    delete_all(
        &*store,
        [GENESIS, SAFEKEEPERS, BORROWED, CONDITIONS, REGISTER].map(Path::from).into(),
    )
    .await?;
    Ok(delete_all(&*store, [deed::KEY.into()].into()).await?)
}
