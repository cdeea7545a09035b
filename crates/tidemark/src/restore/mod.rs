//! `tidemark restore`, and what `up` does when most safekeepers' disks are gone.
//!
//! `docs/restore.md` says when to use it, and why two histories never mix.

pub mod borrowed;
mod checks;
pub mod clean_stop;
pub mod copy;
pub mod epoch;
mod fence;
pub mod home;
mod members;
mod others;
mod replicas;
mod silent;
mod tail;
pub mod voters;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::{Lsn, OtherHistory};
use clap::Args;
use futures::future::{join_all, try_join_all};
use logclient::protocol::configured_seats;
use logclient::{Census, Directory, LogReader, signpost};
use node::{ClusterConfig, Member, NodeConfig, Role, Status, processes};
use pageserver::archive::{self, Run};
use pageserver::restore::{ReplicaDir, Restore, Survey, published};
use quorum::{Roster, Seat};
use safekeeper::Memory;
use tokio::time::timeout;

use crate::cluster_dir::ClusterDir;
use crate::nodes::{self, Started};
use crate::{backup, output, progress, start_logging, status};
use checks::Losses;
use silent::Silent;
use tail::Tail;
use voters::Disks;

/// For all that a surviving safekeeper has beyond the bucket.
const SALVAGE_WITHIN: Duration = Duration::from_secs(600);
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct RestoreOptions {
    #[command(flatten)]
    manner: Manner,
    /// Restore a cluster on other machines, given any of its nodes' configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Safekeepers that do not answer, and whose disks will never run again. If most did, they could acknowledge commits that are lost
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with_all = ["to", "from"])]
    destroyed: Vec<String>,
    #[command(flatten)]
    copy: copy::CopyOptions,
}

#[derive(Args, Clone, Copy, Default)]
struct Manner {
    /// Make every check and say which position can be reached, but change nothing
    #[arg(long)]
    dry_run: bool,
    /// Go on although objects are lost. The pages that need them cannot be read
    // It gains a database where there would be none, and is off so that nobody takes that for whole. It is
    // for an object that is gone for good, or is on a pageserver elsewhere. See journal/bugs/W56.
    #[arg(long)]
    accept_losses: bool,
}

pub fn outlast_throttling() {
    node::bucket::retry::outlast_throttling(|| progress("The store asks to slow down. Waiting."));
}

pub async fn restore(dir: &ClusterDir, options: RestoreOptions) -> Result<()> {
    start_logging("error");
    outlast_throttling();
    let elsewhere = options.config.map(|file| NodeConfig::load(&file)).transpose()?;
    let position = match (elsewhere.map(NodeConfig::into_cluster), options.copy.is_asked_for()) {
        (source, true) => copy::run(dir, source, options.copy, options.manner).await?,
        (elsewhere, false) => {
            let (manner, destroyed, mut started) = (options.manner, &options.destroyed, Vec::new());
            let lock = match elsewhere {
                Some(_) => None,
                None => Some(dir.load().and(dir.lock().await)?),
            };
            let stopped_at = if lock.is_some() { clean_stop::position(dir)? } else { None };
            let outcome = match &elsewhere {
                Some(it) => restore_elsewhere(it, dir, manner, destroyed, &mut started).await,
                None => restore_here(dir, manner, destroyed, &mut started).await,
            };
            nodes::abandon(dir, &mut started).await?;
            // Starting a safekeeper withdraws the note, though a dry run adds nothing to the log.
            if let Some(position) = stopped_at.filter(|_| manner.dry_run) {
                clean_stop::note(dir, position)?;
            }
            outcome?
        }
    };
    output(position)
}

async fn restore_elsewhere(
    cluster: &ClusterConfig,
    dir: &ClusterDir,
    manner: Manner,
    destroyed: &[String],
    started: &mut Vec<Started>,
) -> Result<Lsn> {
    let mut survey = Survey::take_with_deleted(cluster).await?;
    // The last restore may have been interrupted before it could name its epoch.
    let names = cluster.with_role(Role::Safekeeper).map(|it| &it.name);
    if let Some(last) = survey.last_restore().filter(|it| it.epoch > cluster.epoch)
        && (last.epoch, last.position) == (survey.newest_epoch(), survey.reach)
        && names.eq(&last.founders)
        && !survey.is_founded().await?
        && !fence::has_begun(&survey, &survey.cluster).await?
    {
        return match manner.dry_run {
            true => Ok(last.position),
            false => name_epoch(cluster, last, survey.cluster.shards).await,
        };
    }
    let is_latest = others::add_to(&mut survey.cluster).await?;
    let silent = Silent::of(&survey, dir, destroyed).await?;
    voters::locate(&mut survey.cluster, &silent.listed).await;
    let survivors = count_survivors(&survey, &silent.listed, silent.roster(), Lsn::ZERO).await?;
    let (reach, roster) = (survivors.reach, &survivors.census.roster);
    let founders = Roster::of_founders(configured_seats(cluster));
    let members = founders.members().filter(|it| roster.duty(*it).is_some());
    // A restore begins the editions again. A backup's list may be older than the file.
    let is_of_now = !survey.is_backup() || roster.edition() > silent.listed.edition();
    let may_have_changed =
        is_of_now && (roster.has_ever_changed() || survey.restored_to().is_some());
    let is_settled = |it: &Seat| founders.seat(it.id).is_some() || destroyed.contains(&it.name);
    let replaces_the_lost = is_latest && roster.goal().all(is_settled);
    ensure!(
        !may_have_changed
            || roster.seats().is_empty()
            || members.count() >= founders.majority()
            || replaces_the_lost,
        "this file is from before most safekeepers were replaced; use one that names those of now, \
         at whatever addresses: {roster}. If the layout has since replaced some, give its latest file, \
         and name those with --destroyed"
    );
    let losses = Losses { are_accepted: manner.accept_losses, replicas: &[], are_sought: true };
    checks::all(&survey, reach, roster, losses).await?;
    silent.foresee(&survey.cluster, &survivors.census)?;
    let replicas = replicas::elsewhere(&survey, survivors.reach).await;
    if !replicas.is_empty() {
        // They may have published since.
        survey = survey.renew().await?;
    }
    let reach = announce(&survey, &survivors, &replicas).await?;
    if manner.dry_run {
        return Ok(reach);
    }
    mention_other_password(&survey).await?;
    fence::close(&survey.cluster).await?;
    fence::let_primaries_notice(&survey.cluster).await?;
    let census = voters::census(&survey.cluster, roster.clone()).await?;
    let _lock = silent.wake(&census, started).await?;
    let survey = salvage(survey, survivors, &silent, &replicas, losses).await?;
    let shards = survey.cluster.shards;
    name_epoch(cluster, &survey.restore().await?, shards).await
}

/// The last step of a restore of other machines.
async fn name_epoch(cluster: &ClusterConfig, restore: &Restore, shards: u32) -> Result<Lsn> {
    let Restore { epoch, position, .. } = *restore;
    let founders = Roster::of_founders(configured_seats(cluster));
    let restored = ClusterConfig { epoch, ..cluster.clone() };
    // Its history is now that of this bucket.
    signpost::write(&restored, &founders, |_| async { Ok(()) }).await?;
    progress(format_args!(
        "Restored to {position}, to go on with {founders}. Set \"epoch = {epoch}\" under [cluster] \
         in every node's configuration, and start them all. Nodes without it stop."
    ));
    // A split leaves the nodes' files as they were, so this one does not show whether the count has changed.
    progress(format_args!(
        "Set \"shards = {shards}\" beside it, since the bucket may be from before a split."
    ));
    Ok(position)
}

/// The caller holds the lock.
async fn restore_here(
    dir: &ClusterDir,
    manner: Manner,
    destroyed: &[String],
    started: &mut Vec<Started>,
) -> Result<Lsn> {
    let (mut cluster, stopped_at) = (dir.load()?, clean_stop::position(dir)?);
    let disks = find_voters(dir, &mut cluster, started).await?;
    let (is_all_here, mut seen) =
        (disks.roster.seats().iter().all(|(it, _)| cluster.member(&it.name).is_ok()), Lsn::ZERO);
    if disks.may_have_majority(dir, &cluster) {
        // Nothing is stopped unless those disks are shown to be old ones, or their owners away.
        start_store(dir, &cluster, started).await?;
        let survey = Survey::take_with_deleted(&cluster).await?;
        // The last restore may have been interrupted before it could say so. Nothing has run since.
        // A directory that was put back from a snapshot says the same, but then the bucket has more.
        let unused = clean_stop::position(dir)?
            .filter(|it| Some(*it) == survey.restored_to() && *it == survey.reach);
        if let Some(position) = unused.filter(|_| survey.cluster.epoch == cluster.epoch) {
            progress(format_args!(
                "Restored to {position} already. \"tidemark up\" starts the cluster."
            ));
            return Ok(position);
        }
        seen = seen_by_witnesses(&survey).await;
        let refusal = "most safekeepers still have their disks, so nothing is lost; \"tidemark up\" resumes the cluster";
        let flushed = Disks::read(dir, &cluster).flushed;
        // A restore that was cut short must be finished. It may have rewound what showed these disks to be old.
        if flushed == Lsn::ZERO || !fence::has_begun(&survey, &cluster).await? {
            let may_be_lost = ((Lsn(1)..seen).contains(&flushed) || !is_all_here) && {
                let census = voters::census(&cluster, disks.roster.clone()).await?;
                !voters::can_commit(&census) || voters::lack(&census, seen)
            };
            if !may_be_lost {
                // A clean stop has compared the two, and starting a safekeeper would withdraw its note.
                if stopped_at.is_none() {
                    start_helpers(dir, &cluster, started).await?;
                }
                require_one_history(&survey, disks.roster).await?;
                bail!(refusal);
            }
        }
        nodes::abandon(dir, started).await?;
    }
    replicas::flush(&cluster).await;
    if !manner.dry_run {
        processes::end(&dir.homes()).await?;
    }
    start_helpers(dir, &cluster, started).await?;
    let survey = Survey::take_with_deleted(&cluster).await?;
    let silent = Silent::of(&survey, dir, destroyed).await?;
    let survivors = count_survivors(&survey, &silent.listed, disks.roster, seen).await?;
    let replicas = replicas::here(dir, &cluster);
    let losses =
        Losses { are_accepted: manner.accept_losses, replicas: &replicas, are_sought: true };
    checks::all(&survey, survivors.reach, &survivors.census.roster, losses).await?;
    silent.foresee(&survey.cluster, &survivors.census)?;
    members::complete(dir, &mut cluster, survey.cluster.shards, &survivors.census.roster)?;
    let reach = announce(&survey, &survivors, &replicas).await?;
    if let Some(stopped_at) = stopped_at.filter(|it| *it > reach) {
        progress(format_args!(
            "The bucket had more when the cluster was stopped, up to {stopped_at}."
        ));
    }
    if manner.dry_run {
        return Ok(reach);
    }
    mention_other_password(&survey).await?;
    fence::close(&survey.cluster).await?;
    if !silent.is_home {
        fence::let_primaries_notice(&survey.cluster).await?;
    }
    let survey = salvage(survey, survivors, &silent, &replicas, losses).await?;
    let position = begin_epoch(dir, &mut cluster, survey).await?;
    progress(format_args!("Restored to {position}. \"tidemark up\" starts the cluster."));
    Ok(position)
}

/// Says how far the restore will reach.
async fn announce(survey: &Survey, survivors: &Survivors, replicas: &[ReplicaDir]) -> Result<Lsn> {
    let tail = Tail::find(survey, &survivors.census, replicas).await;
    let mut reach = tail.map_or(Lsn::ZERO, |it| it.end()).max(survivors.reach).max(survey.reach);
    if reach > survey.reach {
        progress(format_args!("A safekeeper that is left has more, up to {reach}."));
    }
    if let Some(unpublished) = survey.unpublished(replicas, reach).await? {
        reach = unpublished.position;
        progress(format_args!("The pageservers that are left have more, up to {reach}."));
    }
    progress(format_args!("A restore reaches {reach}, and gives up whatever was committed later."));
    Ok(reach)
}

/// By the disks here and, if those are no majority, by the bucket's list.
async fn find_voters(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<Disks> {
    let mut disks = Disks::correct(dir, cluster)?;
    if !disks.may_have_majority(dir, cluster) {
        home::adopt(dir, cluster)?;
        start_store(dir, cluster, started).await?;
        disks.add_listed(cluster).await;
        nodes::abandon(dir, started).await?;
    }
    Ok(disks)
}

/// For `up`, which holds the lock. It restores only what is known to lose nothing.
pub async fn restore_if_lost(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<()> {
    if Disks::correct(dir, cluster)?.may_have_majority(dir, cluster) {
        return Ok(());
    }
    let stopped_at = clean_stop::position(dir)?;
    // With that note no primary has started, so nothing is stopped that commits.
    let (roster, looks) = if stopped_at.is_some() {
        home::adopt(dir, cluster)?;
        processes::end(&dir.homes()).await?;
        start_store(dir, cluster, started).await?;
        let (survey, listed) =
            tokio::join!(Survey::take_with_deleted(cluster), signpost::roster(cluster));
        let (known, listed) = (Disks::read(dir, cluster).roster, listed?);
        (std::cmp::max_by_key(known, listed.clone(), Roster::edition), Some((survey, listed)))
    } else {
        (find_voters(dir, cluster, started).await?.roster, None)
    };
    let census = Census::take(cluster, roster).await;
    if voters::can_commit(&census)
        && census.roster.seats().iter().any(|(it, _)| cluster.member(&it.name).is_err())
    {
        return Ok(());
    }
    let refusal = |why: &str| {
        let mut elsewhere = voters::unheard(cluster, &census);
        elsewhere.retain(|seat| cluster.member(&seat.name).is_err());
        let start = String::from_iter(elsewhere.iter().map(|it| format!("start {}, ", it.name)));
        format!(
            "most safekeepers have lost their disks{} and {why}, so the bucket may lack the last \
             commits; {start}bring the disks back, or run \"tidemark restore\", which says how far it reaches",
            if elsewhere.is_empty() { "" } else { " or do not answer," }
        )
    };
    let (stopped_at, (survey, listed)) =
        stopped_at.zip(looks).with_context(|| refusal("the cluster was not stopped cleanly"))?;
    let survey = survey?;
    if survey.reach != stopped_at {
        bail!(refusal(&format!("the bucket ends at {}, not {stopped_at}", survey.reach)));
    }
    // It writes nobody off, so one that answers from elsewhere is no better than one that is silent.
    let silent = Silent::with(listed, &survey, dir, &[]).await?;
    let census = Census { reports: Default::default(), ..census };
    silent.foresee(&survey.cluster, &census)?;
    progress(format_args!("Restoring from the bucket, to where it stopped, {stopped_at}."));
    let replicas = &replicas::here(dir, cluster);
    let losses = Losses { are_accepted: false, replicas, are_sought: false };
    // The restore makes the other checks itself, and each takes seconds on a slow store.
    if survey.is_backup() || !survey.missing(replicas, false).await.is_ok_and(|it| it.is_empty()) {
        checks::all(&survey, stopped_at, &Roster::default(), losses).await?;
    }
    members::complete(dir, cluster, survey.cluster.shards, &census.roster)?;
    mention_other_password(&survey).await?;
    begin_epoch(dir, cluster, survey).await.map(drop)
}

/// Either may be the one that was withdrawn, since the file may be a copy that was kept.
async fn mention_other_password(survey: &Survey) -> Result<()> {
    let password = &survey.cluster.postgres.password;
    if survey.is_backup() && backup::had_another_password(survey.store(), password).await? {
        progress(
            "The superuser has the backup's password, and the configuration has another. If that \
             is the later one, run \"tidemark reset-password\" once the cluster is up. Otherwise \
             correct the configuration.",
        );
    }
    Ok(())
}

pub async fn start_store(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<()> {
    nodes::start_missing(dir, cluster, cluster.with_role(Role::Store), started).await?;
    for store in started {
        store.await_answer(cluster).await?;
    }
    Ok(())
}

/// The store, and the safekeepers that have their disks.
async fn start_helpers(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<()> {
    let helpers = cluster.with_role(Role::Store).chain(with_disks(dir, cluster));
    nodes::start_missing(dir, cluster, helpers, started).await?;
    for node in started {
        match node.await_answer(cluster).await {
            Err(error) if node.member.role == Role::Safekeeper => {
                progress(format_args!("{error:#}."))
            }
            outcome => outcome?,
        }
    }
    Ok(())
}

pub async fn begin_epoch(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    mut survey: Survey,
) -> Result<Lsn> {
    let shards = survey.cluster.shards;
    if survey.cluster.members != cluster.members {
        dir.save(cluster)?;
        survey.cluster.members.clone_from(&cluster.members);
    }
    let restore = survey.restore().await?;
    (cluster.epoch, cluster.shards) = (restore.epoch, shards);
    home::note(dir, restore.epoch)?;
    // Should this be interrupted, or the disks be lost before they are used, `up` can do it all once more.
    // A copy exists from the moment that its file does, so the note comes first.
    clean_stop::note(dir, restore.position)?;
    dir.save(cluster)?;
    let found = async |member: &Member| {
        processes::end(&dir.homes_of(&member.name)).await?;
        nodes::ensure_node_dir(dir, member)?;
        epoch::found(&dir.node_config(cluster, &member.name), &restore).await
    };
    try_join_all(cluster.with_role(Role::Safekeeper).map(found)).await?;
    Ok(restore.position)
}

/// The safekeepers that may have some log. A damaged one is left to say so itself.
fn with_disks<'a>(dir: &ClusterDir, cluster: &'a ClusterConfig) -> Vec<&'a Member> {
    let is_left = |member: &&Member| {
        !matches!(safekeeper::memory(&dir.node_config(cluster, &member.name)), Ok(Memory::None))
    };
    cluster.with_role(Role::Safekeeper).filter(is_left).collect()
}

/// How far the bucket, and the readers that run, have seen the log committed.
async fn seen_by_witnesses(survey: &Survey) -> Lsn {
    let nodes = status::ask_nodes(&survey.cluster).await;
    let witnesses = nodes.iter().filter(|(it, _)| it.role.is_witness());
    witnesses.filter_map(|(_, status)| status.seen()).fold(survey.furthest().await, Lsn::max)
}

/// The safekeepers that are left, which may have committed log that the bucket lacks.
struct Survivors {
    /// How far they and the bucket have the committed log.
    reach: Lsn,
    /// How far anybody has seen it committed.
    seen: Lsn,
    census: Census,
}

/// Fails if the log is not lost. The caller may know of a `roster`, and of log that was `seen`.
async fn count_survivors(
    survey: &Survey,
    listed: &Roster,
    roster: Roster,
    seen: Lsn,
) -> Result<Survivors> {
    let cluster = &survey.cluster;
    let witnessed = seen_by_witnesses(survey).await;
    let roster = std::cmp::max_by_key(roster, voters::on_record(cluster, listed), Roster::edition);
    let (census, seen) = (voters::census(cluster, roster).await?, seen.max(witnessed));
    if voters::can_commit(&census) && !fence::has_begun(survey, cluster).await? {
        if !voters::lack(&census, seen) {
            require_one_history(survey, census.roster).await?;
            bail!("most safekeepers are up, so nothing is lost and there is nothing to restore");
        }
        progress(format_args!("The safekeepers' disks are old: the log had reached {seen}."));
    }
    for seat in
        [voters::unheard(cluster, &census), voters::unheard_spares(cluster, &census)].concat()
    {
        progress(format_args!("{} does not answer, so its log is not used.", seat.name));
    }
    let reach = census.reports.values().map(|it| it.commit.end).fold(survey.reach, Lsn::max);
    progress(format_args!("The bucket holds the database up to {}.", survey.reach));
    Ok(Survivors { reach, seen, census })
}

/// Comes before saying that nothing is lost. Only safekeepers that run can show otherwise.
/// Each history may have acknowledged commits, and the bucket may be the wrong one, so no command chooses.
async fn require_one_history(survey: &Survey, roster: Roster) -> Result<()> {
    if !voters::can_commit(&Census::take(&survey.cluster, roster).await) {
        return Ok(());
    }
    match timeout(ANSWER_WITHIN, check_surveyed(survey, Lsn::MAX)).await {
        Ok(Err(error)) if error.is::<OtherHistory>() => bail!(
            "the bucket and the safekeepers are of different histories, and each may have commits that \
             the other lacks. If it is the wrong bucket, mount the right one. To go on from this one, \
             dump what you need, stop all nodes, move the directories of all but the store away, and \
             restore again; \"restore --to\" makes a new cluster from it instead"
        ),
        _ => Ok(()),
    }
}

/// Stops the safekeepers, and puts all that they and the pageservers have by then in the bucket. It comes after
/// [`checks::all`] and [`fence::close`].
async fn salvage(
    mut survey: Survey,
    counted: Survivors,
    silent: &Silent<'_>,
    replicas: &[ReplicaDir],
    losses: Losses<'_>,
) -> Result<Survey> {
    let (committed, stopped) =
        fence::stop_safekeepers(&survey.cluster, counted.census.roster, counted.seen).await?;
    silent.confirm(&survey.cluster, &stopped)?;
    let roster = stopped.roster.clone();
    if committed > counted.reach {
        progress(format_args!("The safekeepers that answer now have the log up to {committed}."));
        survey = survey.renew().await?;
        let losses = Losses { are_sought: false, ..losses };
        checks::all(&survey, committed.max(survey.reach), &roster, losses).await?;
    }
    let mut reach = committed.max(counted.reach);
    if let Some(tail) = Tail::find(&survey, &stopped, replicas).await {
        let end = reach.max(tail.commit(&survey.cluster).await.context("run the restore again")?);
        let compare = async {
            check_surveyed(&survey, end).await?;
            let compared = if tail.is_set_aside && reach <= survey.reach { replicas } else { &[] };
            survey.check_layers(compared, &as_client(&survey.cluster), end).await
        };
        match with_survivors(&survey.cluster, &roster, compare).await {
            Err(error)
                if tail.is_set_aside && reach <= survey.reach && error.is::<OtherHistory>() =>
            {
                progress(
                    "The log that a safekeeper had set aside is of another history, and is not used.",
                )
            }
            checked => reach = checked.map(|()| end)?,
        }
    }
    if reach > survey.reach {
        survey.write_lost_records().await?;
        let archive = archive_log(&survey.cluster, survey.reach..reach, reach);
        with_survivors(&survey.cluster, &roster, archive).await?;
        survey = survey.renew().await?;
        ensure!(
            survey.reach >= reach,
            "the store has taken the log up to {reach}, and lists it only up to {}; keep the \
             safekeepers' disks, and run the restore again once it lists all of log/",
            survey.reach
        );
    }
    survey.publish_from(replicas).await
}

async fn with_survivors(
    cluster: &ClusterConfig,
    roster: &Roster,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let directory = Directory::of(cluster);
    directory.learn(roster);
    timeout(SALVAGE_WITHIN, work).await.unwrap_or_else(|elapsed| Err(elapsed.into())).context(
        "cannot save the log of the safekeeper that is left; to do without it, take its disk away",
    )
}

/// Fails unless the bucket's log leads to that of the safekeepers, which must be running.
pub async fn check_bucket(cluster: ClusterConfig) -> Result<()> {
    let silent = "the bucket could not be compared with the safekeepers' log";
    // They trim only what is archived, so this is asked first.
    let mut log = LogReader::new(&as_client(&cluster), Lsn::ZERO);
    let first = timeout(ANSWER_WITHIN, log.next()).await.context(silent)?;
    drop(log);
    let start = first.map_or_else(|trimmed| trimmed.start, |_| Lsn::ZERO);
    let runs = list_log(&cluster).await?;
    let archived = runs.iter().filter(|it| !it.range.is_empty()).map(|it| it.range.end).max();
    let mut reach = archived.unwrap_or_default();
    if reach < start {
        reach = reach.max(timeout(ANSWER_WITHIN, published(&cluster)).await.context(silent)??);
    }
    ensure!(
        reach == Lsn::ZERO || reach >= start,
        "the bucket's log ends before the safekeepers' begins; is this the right bucket?"
    );
    timeout(ANSWER_WITHIN, check_history(&cluster, runs, Lsn::MAX)).await.context(silent)?
}

async fn list_log(cluster: &ClusterConfig) -> Result<Vec<Run>> {
    archive::list_unless_silent(&*node::bucket::open(&cluster.store)?, ANSWER_WITHIN).await
}

/// Comes before [`archive_log`].
async fn check_history(cluster: &ClusterConfig, runs: Vec<Run>, end: Lsn) -> Result<()> {
    let store = node::bucket::open(&cluster.store)?;
    archive::check_history(&store, &as_client(cluster), runs, end).await
}

/// Likewise, of the bucket as a restore will have made it.
async fn check_surveyed(survey: &Survey, end: Lsn) -> Result<()> {
    survey.check_history(&as_client(&survey.cluster), end).await
}

async fn archive_log(cluster: &ClusterConfig, range: std::ops::Range<Lsn>, end: Lsn) -> Result<()> {
    archive::upload(&as_client(cluster), range, end).await
}

/// This command, as the safekeepers' clients want to be told of it.
fn as_client(cluster: &ClusterConfig) -> NodeConfig {
    NodeConfig { name: "tidemark".to_owned(), dir: PathBuf::new(), cluster: cluster.clone() }
}

/// Those that answer.
async fn ask_safekeepers(cluster: &ClusterConfig) -> Vec<Status> {
    let ask = |member| status::ask(cluster, member);
    join_all(cluster.nodes().with_role(Role::Safekeeper).iter().map(ask))
        .await
        .into_iter()
        .flatten()
        .collect()
}
