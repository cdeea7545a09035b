//! `tidemark safekeepers`: shows and changes the members. The primary does the changing.

mod local;
mod view;
mod write_off;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, value_parser};
use futures::future::try_join_all;
use logclient::protocol::{member_id, seat};
use logclient::{Census, Change, Directory, Link, signpost};
use node::{ClusterConfig, Member, Role};
use quorum::{Duty, Gossip, Mark, MemberId, Seat};
use tokio::time::timeout;

use crate::cluster_dir::ClusterDir;
use crate::restore::check_bucket;
use crate::{output, progress};
use local::Local;

/// Long enough to ask a slow bucket where the safekeepers have gone.
const FIND_WITHIN: Duration = Duration::from_secs(15);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(after_help = "\
Examples:
  tidemark safekeepers replace safekeeper-2
  tidemark safekeepers resize 5
  tidemark safekeepers go-on-without safekeeper-3 --dry-run
  tidemark safekeepers replace safekeeper-2 --with safekeeper-4=10.0.3.7:7406 --config node.toml

A change goes on if this command dies, and running it again is safe. On another machine, first start
the new safekeeper on an empty directory, under a name that the cluster has never had.")]
pub struct Options {
    /// Any node's configuration file, for a cluster that `up` did not make
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Show the members, and how far each has come
    List {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Put a new safekeeper in the place of another, dead or alive
    Replace {
        name: String,
        /// A safekeeper that is running [default: a new one on this machine]
        #[arg(long, value_name = "NAME=HOST:PORT", value_parser = parse_seat)]
        with: Option<Seat>,
    },
    /// Add safekeepers on this machine, or remove some, the dead ones first
    Resize {
        #[arg(value_parser = value_parser!(u8).range(1..=9))]
        count: u8,
    },
    /// Add safekeepers that are running
    Add {
        #[arg(required = true, value_name = "NAME=HOST:PORT", value_parser = parse_seat)]
        seats: Vec<Seat>,
    },
    /// Remove safekeepers, also ones that are still being added
    Remove {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// After reboots, stop waiting for safekeepers that are away, and give up what only they have
    GoOnWithout {
        #[arg(required = true)]
        names: Vec<String>,
        /// Only say what could be lost
        #[arg(long)]
        dry_run: bool,
    },
}

fn parse_seat(text: &str) -> Result<Seat> {
    let (name, address) = text.split_once('=').context("it takes the form NAME=HOST:PORT")?;
    Ok(seat(name, address))
}

pub async fn run(dir: &ClusterDir, options: Options) -> Result<()> {
    let cluster = dir.load_unless(options.config.as_deref())?;
    let directory = Directory::of(&cluster);
    match &options.action {
        Action::List { json } => return view::list(&directory, *json).await,
        Action::GoOnWithout { names, dry_run } => {
            return write_off::run(&cluster, &directory, names, *dry_run).await;
        }
        _ => {}
    }
    let local = options.config.is_none().then(|| Local::lock(dir)).transpose()?;
    let census = timeout(FIND_WITHIN, directory.census_when(Census::is_confirmed)).await.context(
        "a majority of the safekeepers must answer before any can be added or removed; \
         \"tidemark safekeepers list\" shows which do",
    )?;
    let (mut change, more) = plan(options.action, &census)?;
    let before = BTreeSet::from_iter(census.roster.goal().map(|seat| seat.id));
    let mut after = &before - &BTreeSet::from_iter(change.remove.iter().copied());
    after.extend(change.add.iter().map(|seat| seat.id));
    if after.len() + more != before.len() {
        check_count(after.len() + more)?;
    }
    if let Some(local) = &local {
        change.add.extend(local.start_joiners(more, &census, &change).await?);
    } else {
        ensure!(
            more == 0,
            "with --config, start the new safekeepers and name them as NAME=HOST:PORT"
        );
    }
    for new in change.add.iter().filter(|new| census.roster.duty(new.id).is_none()) {
        check_newcomer(&cluster, new).await?;
    }

    if census.roster.has_few_voters() && !change.add.is_empty() {
        progress("The new safekeepers vote once the bucket lists them, so the store must be up.");
    }
    let roster = change.make(&directory, view::reporter()).await?;
    if roster.has_ever_changed()
        && let Err(error) = signpost::write(&cluster, &roster, check_bucket).await
    {
        progress(format_args!("Warning: {error:#}. The primaries keep trying."));
    }
    match local {
        Some(local) => local.delete_all_but(&roster).await?,
        None => {
            progress("Done. Safekeepers that were removed can be stopped, and their disks erased.")
        }
    }
    output(roster)
}

/// What is left to ask for, and how many safekeepers must be made for it.
fn plan(action: Action, census: &Census) -> Result<(Change, usize)> {
    let known = |name: &String| {
        let id = member_id(name);
        let was_seen = census.reports.values().any(|it| it.known.marks.of(id) != Mark::default());
        ensure!(
            was_seen || census.roster.duty(id).is_some(),
            "there is no safekeeper named {name}"
        );
        Ok(id)
    };
    let mut goal: Vec<MemberId> = census.roster.goal().map(|seat| seat.id).collect();
    let (add, remove, more) = match action {
        Action::List { .. } | Action::GoOnWithout { .. } => Default::default(),
        Action::Replace { name, with } => {
            let old = known(&name)?;
            ensure!(
                with.as_ref().is_none_or(|new| new.id != old),
                "the new safekeeper needs a new name"
            );
            let more = usize::from(with.is_none() && goal.contains(&old));
            (with.into_iter().collect(), vec![old], more)
        }
        Action::Resize { count } => {
            goal.sort_by_key(|member| !census.reports.get(member).is_some_and(|it| it.remembers()));
            let surplus = goal.split_off(goal.len().min(count.into()));
            (Vec::new(), surplus, usize::from(count) - goal.len())
        }
        Action::Add { seats } => (seats, Vec::new(), 0),
        Action::Remove { names } => {
            let remove = names.iter().map(known).collect::<Result<Vec<_>>>()?;
            // To remove a newcomer undoes its replacing of another.
            let with = |wanted, is_named| {
                let seats = census.roster.seats().iter().filter(move |(_, duty)| *duty == wanted);
                let remove = &remove;
                seats.map(|(seat, _)| seat).filter(move |it| remove.contains(&it.id) == is_named)
            };
            let kept = with(Duty::Leaving, false).take(with(Duty::Joining, true).count());
            (kept.cloned().collect(), remove, 0)
        }
    };
    for new in &add {
        if let Some((old, _)) = census.roster.seats().iter().find(|(old, _)| old.id == new.id) {
            ensure!(
                old == new,
                "{} is a member already, at {}; use a new name",
                old.name,
                old.address
            );
        }
    }
    Ok((Change { add, remove }, more))
}

/// A mistyped address would leave the change waiting for ever.
async fn check_newcomer(cluster: &ClusterConfig, new: &Seat) -> Result<()> {
    // A node whose file lacks the newcomer has only the address that was typed.
    let mut cluster = cluster.clone();
    cluster.members.retain(|it| it.name != new.name);
    let answers_at = async |address: &str| {
        Link::to(&cluster, &seat(&new.name, address)).poll(0, Gossip::default()).await
    };
    answers_at(&new.address)
        .await
        .with_context(|| format!("start {} before it is added", new.name))?;
    // One whose file has the name goes to the address there.
    let check_file = async |node: &Member| {
        let members = node::admin::members_known_to(&cluster, node, ANSWER_WITHIN).await;
        for Member { name, address, .. } in
            members.iter().flatten().filter(|it| it.name == new.name)
        {
            ensure!(
                *address == new.address || answers_at(address).await.is_ok(),
                "{} was started with a {name} at {address}, and would look for it there; use a new name",
                node.name
            );
        }
        Ok(())
    };
    let nodes = cluster.nodes().all();
    try_join_all(nodes.iter().filter(|it| it.role != Role::Store).map(check_file)).await.map(drop)
}

/// A majority of two is both, so either's loss stops the cluster, and an emptied one cannot rejoin.
pub fn check_count(count: usize) -> Result<()> {
    ensure!(count != 2, "two safekeepers cannot do without either of them; have three, or one");
    Ok(())
}
