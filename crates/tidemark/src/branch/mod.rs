//! `tidemark branch`: a new cluster that begins with its parent's objects, and copies none.
//!
//! The README of the crate `loans` says why neither can destroy the other's data.

mod create;
mod delete;
mod detach;
mod links;
mod seal;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use loans::{Loan, Place, Register};
use node::ClusterConfig;
use node::deed::{Directory, NotOurs};
use node::lending::Lender;
use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::restore::borrowed::BorrowedStore;
use crate::{output, progress, restore, start_logging};

const NAME_BYTES_MAX: usize = 63;

#[derive(Args)]
pub struct Options {
    /// For a parent on other machines: any of its nodes' configuration
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    step: Step,
}

#[derive(Subcommand)]
enum Step {
    /// Start a writable cluster with this one's data, without copying it
    Create(create::Options),
    /// Show this cluster's branches
    List {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
    /// Stop a branch, and delete all its data
    Delete { name: String },
    /// Make a branch a cluster that needs nothing of its parent's
    Detach { name: String },
}

fn parse_name(text: &str) -> Result<String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    ensure!(
        text.starts_with(|it: char| it.is_ascii_alphanumeric())
            && text.chars().all(is_plain)
            && text.len() <= NAME_BYTES_MAX,
        "it must be up to {NAME_BYTES_MAX} ASCII letters, digits and - _ . that begin with a letter or a digit"
    );
    Ok(text.to_owned())
}

/// The cluster that the command was given.
struct Parent<'a> {
    /// `None` if its nodes are on other machines.
    dir: Option<&'a ClusterDir>,
    cluster: ClusterConfig,
    lender: Lender,
}

pub async fn run(dir: &ClusterDir, options: Options) -> Result<()> {
    start_logging("error");
    restore::outlast_throttling();
    let cluster = dir.load_unless(options.config.as_deref())?;
    let here = Some(dir).filter(|_| options.config.is_none() && !dir.is_deployed());
    let mut store = None;
    if let Some(dir) = here.filter(|_| cluster.store.local.is_some()) {
        let directory = Directory::of(&cluster.store).context("the store is local")?;
        directory.check().with_context(|| format!("cannot use {}", directory.path().display()))?;
        let _lock = dir.lock().await?;
        store = BorrowedStore::take(dir, &cluster).await?;
    }
    let parent = Parent { dir: here, lender: Lender::open(&cluster.store)?, cluster };
    let outcome = match options.step {
        Step::Create(options) => Box::pin(create::run(&parent, options)).await,
        Step::List { json } => list(&parent, json).await,
        Step::Delete { name } => Box::pin(delete::run(&parent, &name)).await,
        Step::Detach { name } => Box::pin(detach::run(&parent, &name)).await,
    };
    if let Some(store) = store {
        store.give_back(dir).await?;
    }
    outcome
}

async fn list(parent: &Parent<'_>, is_json: bool) -> Result<()> {
    let (register, branches) = (parent.lender.register().await?, parent.branches().await?);
    for loan in register.loans().iter().filter(|it| !register.is_parent_of(it)) {
        progress(format_args!("Objects are also lent to {}.", describe_anothers(loan)));
    }
    let store = |it: &Loan| it.place.as_ref().map(|it| format!("s3://{}/{}", it.bucket, it.prefix));
    if is_json {
        let describe = |it: &Loan| {
            let position = it.position.map(|it| it.to_string());
            json!({"name": it.name, "lsn": position, "dir": it.dir, "store": store(it)})
        };
        return output(serde_json::Value::from_iter(branches.iter().map(describe)));
    }
    let width = branches.iter().map(|it| it.name.len()).max().unwrap_or_default();
    branches.iter().try_for_each(|loan| {
        let position = loan.position.map_or("unfinished".to_owned(), |it| it.to_string());
        let (name, dir, store) = (&loan.name, &loan.dir, store(loan).unwrap_or_default());
        output(format!("{name:width$}  {position:12}  {dir}  {store}").trim_end())
    })
}

/// Its name, after those of the branches between it and the register's cluster.
fn path_of(register: &Register, loan: &Loan) -> String {
    let name_of = |place: &Place| {
        Some(&*register.loans().iter().find(|it| it.mark == place.owner.mark)?.name)
    };
    Vec::from_iter(loan.lenders.iter().rev().filter_map(name_of).chain([&*loan.name])).join("/")
}

fn describe_anothers(loan: &Loan) -> String {
    let Place { bucket, prefix, .. } = loan.parent().cloned().unwrap_or_default();
    format!("{} in {}, a branch of s3://{bucket}/{prefix}", loan.name, loan.dir)
}

/// A branch without a position is unfinished, which means that it has never admitted anybody.
///
/// The register gets the position just before `unsealed` goes, so a kill between the two leaves it one
/// step ahead. Earlier releases wrote it afterwards, or never. So the branch's directory has the last word.
fn as_it_is(mut loan: Loan) -> Loan {
    let Ok(dir) = ClusterDir::at(loan.dir.as_ref()) else { return loan };
    if let Ok(Some(cluster)) = dir.load_if_created()
        && cluster.owner().mark == loan.mark
    {
        let first = loan.position.or(cluster.query.earliest_position).unwrap_or_default();
        loan.position = (!dir.unsealed_file().exists()).then_some(first);
    }
    loan
}

impl Parent<'_> {
    async fn branches(&self) -> Result<Vec<Loan>> {
        Ok(self.lender.register().await?.branches().cloned().map(as_it_is).collect())
    }

    /// One of this cluster's, or `PARENT/NAME`. A lender takes a bare name only for a parent whose bucket is gone.
    async fn branch(&self, name: &str) -> Result<Loan> {
        let register = self.lender.register().await?;
        if let Some(own) = register.branches().find(|it| it.name == name) {
            return Ok(as_it_is(own.clone()));
        }
        let mut advice = "see \"tidemark branch list\"".to_owned();
        for loan in register.loans().iter().filter(|it| !register.is_parent_of(it)) {
            let (path, place) =
                (path_of(&register, loan), loan.parent().context("it has no parent")?);
            if path == name && path != loan.name {
                return Ok(as_it_is(loan.clone()));
            }
            if loan.name == name {
                match Lender::open(&self.cluster.store.at(place))?.register().await {
                    Err(error) if is_gone(&error) => return Ok(as_it_is(loan.clone())),
                    _ => advice = format!("for {}, ask that cluster", describe_anothers(loan)),
                }
                if path != name {
                    advice += &format!(", or call it {path}");
                }
            }
        }
        bail!("there is no branch named {}; {advice}", name.escape_debug())
    }

    /// This cluster's register comes last, so that an interrupted command finds the branch again.
    async fn take_back(&self, loan: &Loan) -> Result<()> {
        for place in loan.lenders.iter().filter(|it| it.owner != self.cluster.owner()) {
            match Lender::open(&self.cluster.store.at(place))?.give_back(loan.mark).await {
                Err(error) if is_gone(&error) => {}
                outcome => outcome?,
            }
        }
        self.lender.give_back(loan.mark).await
    }
}

/// Whether a request has failed because the bucket is empty, or another cluster's.
fn is_gone(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref());
    causes.any(|it| matches!(it, NotOurs::Empty | NotOurs::Anothers(_)))
}
