//! `tidemark reshard`: asks for a split, and shows how it goes. The pageservers do the splitting.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, value_parser};
use futures::future::{join_all, try_join_all};
use node::testimony::Testimony;
use node::{ClusterConfig, Member, Role, Shards, State, Status, processes};
use pageclient::PageClient;
use tokio::time::{sleep, timeout};

use crate::cluster_dir::{ClusterDir, remove_dir, remove_file};
use crate::{nodes, options, output, progress, status};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// The uploader first ends its round, which may be a long one on a slow store.
const PLANNED_WITHIN: Duration = Duration::from_secs(300);

/// A replica with an old disk knows nothing of the plan until it has read the bucket.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(30);

/// A replica hears of a plan, or of its end, a little after the uploader.
const AGREED_WITHIN: Duration = Duration::from_secs(10);

/// Between two lines of progress.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Args)]
#[command(after_help = "\
Examples:
  tidemark reshard 4
  tidemark reshard 8 --config pageserver-16.toml

A split goes on if this command dies, and running it again is safe. Asking for the count of now gives
up a split that has not taken effect. On other machines, first add the new pageservers with
\"tidemark deploy prepare\", and start them.")]
pub struct Options {
    /// How many shards there are to be: a multiple of the count of now
    #[arg(value_parser = value_parser!(u32).range(1..=1024))]
    shards: u32,
    /// The configuration file of a new pageserver, in place of --dir
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub async fn run(dir: &ClusterDir, Options { shards: count, config }: Options) -> Result<()> {
    let mut cluster = dir.load_unless(config.as_deref())?;
    let is_local = config.is_none() && !dir.is_deployed();
    let _lock = is_local.then(|| lock(dir)).transpose()?;
    let (now, planned) = ask_first_shard(&cluster).await.context(
        "no pageserver of the first shard is up, and only a running cluster can be split; see \
         \"tidemark status\"",
    )?;
    Shards { count, ..Shards::default() }.check_after(now, planned).map_err(|why| anyhow!(why))?;
    if is_local {
        cluster.members = start_pageservers(dir, now, count).await?;
    }
    let added = cluster.in_service().with_role(Role::Pageserver).cloned().collect();
    let after = cluster.with_shards(&Shards { count, pageservers: added });
    if planned.is_none() {
        check_newcomers(&after, now).await?;
    }

    let pageservers = after.with_role(Role::Pageserver).cloned().collect();
    let client = PageClient::new(&cluster);
    timeout(PLANNED_WITHIN, client.split(Shards { count, pageservers }))
        .await
        .context("the first shard does not write its manifest; see \"tidemark status\"")??;
    match planned {
        _ if count > now => progress(format_args!("Going from {now} to {count} shards.")),
        Some(planned) => progress(format_args!("Gave up the split into {planned} shards.")),
        None => {}
    }
    follow(&after, now).await?;
    if config.is_none() {
        record(dir, count).await?;
    }
    output(count)
}

/// Or one command would delete the pageservers that another is about to use.
fn lock(dir: &ClusterDir) -> Result<File> {
    let lock = File::create(dir.lock_file(crate::cluster_dir::Job::Reshard))?;
    lock.try_lock().context("another command is splitting the shards; wait, or interrupt it")?;
    Ok(lock)
}

/// How many shards are in service, and how many are planned.
async fn ask_first_shard(cluster: &ClusterConfig) -> Option<(u32, Option<u32>)> {
    let deadline = Instant::now() + AGREED_WITHIN;
    loop {
        let replicas = cluster.nodes().replicas(0);
        let ask = |member| node::admin::status_of(cluster, member, ANSWER_WITHIN);
        let statuses =
            Vec::from_iter(join_all(replicas.iter().map(ask)).await.into_iter().flatten());
        statuses.iter().filter_map(|it| it.in_service.clone()).for_each(|it| cluster.hear_of(it));
        let now = statuses.iter().filter_map(|it| it.shards).max()?;
        let plans = statuses.iter().filter(|it| it.shards == Some(now)).map(|it| it.splitting_into);
        let least = plans.clone().min()?;
        // Where the replicas still differ, the uploader will decide.
        if plans.max() == Some(least) || Instant::now() > deadline {
            return Some((now, least));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Those of the shards from `now` on, also the ones that an earlier command has made. Gives all members.
async fn start_pageservers(dir: &ClusterDir, now: u32, count: u32) -> Result<Vec<Member>> {
    let lock = dir.lock().await?;
    let mut cluster = dir.load()?;
    let replicas = options::replicas_in(&cluster);
    for index in cluster.with_role(Role::Pageserver).count() as u32..count * replicas {
        let (address, admin_address) = options::free_addresses(&cluster)?;
        let (name, shard) = (format!("pageserver-{}", index + 1), index / replicas);
        cluster.members.push(Member {
            name,
            role: Role::Pageserver,
            address,
            admin_address,
            shard,
        });
    }
    dir.save(&cluster)?;
    let new = cluster.with_role(Role::Pageserver).filter(|it| (now..count).contains(&it.shard));
    let mut started = Vec::new();
    nodes::start_missing(dir, &cluster, new, &mut started).await?;
    drop(lock);
    for node in &mut started {
        node.await_answer(&cluster).await?;
    }
    Ok(cluster.members)
}

/// A split that waits for a pageserver keeps the safekeepers from trimming their log.
async fn check_newcomers(after: &ClusterConfig, now: u32) -> Result<()> {
    let new = || after.with_role(Role::Pageserver).filter(|member| member.shard >= now);
    if let Some(shard) = (now..after.shards).find(|shard| new().all(|it| it.shard != *shard)) {
        bail!(
            "shard {shard} would have no pageserver; add pageserver-{} to pageserver-{} with \
             \"tidemark deploy prepare\", and start them",
            shard * options::REPLICAS + 1,
            after.shards * options::REPLICAS
        );
    }
    let deadline = Instant::now() + ANSWER_WITHIN;
    let check = async |member: &Member| {
        while let Err(error) = Testimony::of(after, member, ANSWER_WITHIN).await {
            ensure!(Instant::now() < deadline, "start {} before the split: {error:#}", member.name);
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    try_join_all(new().map(check)).await.map(drop)
}

/// Until each shard holds just its own stripes.
async fn follow(after: &ClusterConfig, before: u32) -> Result<()> {
    let pageservers = after.nodes().with_role(Role::Pageserver);
    let (count, mut shown, mut shown_at) = (Some(after.shards), String::new(), None::<Instant>);
    let mut planned_at = Instant::now();
    loop {
        let ask = async |it: &Member| status::ask(after, it).await.unwrap_or_default();
        let statuses = join_all(pageservers.iter().map(ask)).await;
        let mut nodes = Vec::from_iter(pageservers.iter().zip(statuses));
        // A spare is no replica of the shards for which it does not answer.
        nodes.retain(|(it, status)| status.state != State::Down || !after.spares.has(it));
        let of = |shard| nodes.iter().filter(move |it| it.0.shard == shard).map(|it| &it.1);
        let is_done = |shard: &u32| of(*shard).any(|status| status.shards >= count);
        let Some(unfinished) = (0..before).find(|shard| !is_done(shard)) else { return Ok(()) };
        if is_done(&0) || of(0).any(|it| it.shards.is_none() || it.splitting_into == count) {
            planned_at = Instant::now();
        }
        ensure!(planned_at.elapsed() < GIVEN_UP_AFTER, "the split was given up by another command");
        let line = match unfinished {
            0 => describe(nodes.iter().filter(|(member, _)| member.shard >= before)),
            _ => format!(
                "The new shards serve. Shard {unfinished} has yet to let go of their stripes."
            ),
        };
        if line != shown && shown_at.is_none_or(|at| at.elapsed() > LINE_INTERVAL) {
            progress(&line);
            (shown, shown_at) = (line, Some(Instant::now()));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// What the new pageservers have yet to do.
fn describe<'a>(new: impl Iterator<Item = &'a (&'a Member, Status)> + Clone) -> String {
    let sum = |of: fn(&Status) -> Option<usize>| new.clone().filter_map(|it| of(&it.1)).sum();
    let trouble = new.clone().find_map(|(member, status)| match (&status.problem, status.state) {
        (Some(problem), _) => Some(format!(" {} says: {problem}.", member.name)),
        (None, State::Down) => {
            Some(format!(" {} is down, and the split waits for it.", member.name))
        }
        (None, _) => None,
    });
    let work = match (sum(|it| it.objects_to_copy), sum(|it| it.layers_to_fetch)) {
        (0usize, 0usize) => "Waiting for the new pageservers to catch up.".to_owned(),
        (0, layers) => format!("Warming up the new pageservers: {layers} layers are left."),
        (objects, _) => format!("Copying within the store: {objects} objects are left."),
    };
    work + &trouble.unwrap_or_default()
}

/// Notes the count in the cluster's file. On this machine, the pageservers that are left over are deleted.
async fn record(dir: &ClusterDir, count: u32) -> Result<()> {
    let lock = if dir.is_deployed() { None } else { Some(dir.lock().await?) };
    let mut cluster = dir.load()?;
    cluster.shards = cluster.shards.max(count);
    let is_left_over = |it: &mut Member| lock.is_some() && it.shard >= cluster.shards;
    for Member { name, .. } in Vec::from_iter(cluster.members.extract_if(.., is_left_over)) {
        processes::end(&dir.homes_of(&name)).await?;
        remove_dir(&dir.node_dir(&name))?;
        remove_file(&dir.config_file(&name))?;
        progress(format_args!("Deleted {name}."));
    }
    dir.save(&cluster)
}
