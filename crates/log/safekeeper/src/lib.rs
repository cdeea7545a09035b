//! A safekeeper: the quorum's acceptor, given a disk and sockets. See `README.md`.

mod disk;
mod engine;
mod janitor;
mod layouts;
mod metrics;
mod peers;
mod roll_calls;
mod serve;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::{LogEnd, Lsn};
use logclient::protocol::{configured_seats, member_id};
use node::holders::Holders;
use node::{NodeConfig, State, Status};
use quorum::{Duty, MemberId, Recall, Seat, Standing};
use tokio::task::{JoinSet, spawn_blocking};

#[doc(hidden)]
pub use crate::disk::fuzz;
use crate::disk::{Disk, ImprintFile, Store};
pub use crate::disk::{Memory, cluster_in, epoch, last_known, memory, set_aside_old_epoch};
use crate::janitor::{Chores, Janitor};
use crate::metrics::METRICS;

/// Makes a voting member of a new cluster, whose log begins with `bytes` at the segment `start`.
pub fn format(config: &NodeConfig, start: Lsn, bytes: impl AsRef<[u8]>) -> Result<()> {
    let start = LogEnd { end: start, last_record: Lsn::ZERO };
    found(config, configured_seats(&config.cluster), start, std::iter::once(Ok(bytes)))
}

/// Makes a voting member that has promised nothing, with this committed log after `start`. That is
/// safe only once for each member in each epoch.
///
/// Nothing else makes one: a safekeeper that finds its directory empty takes itself for wiped.
pub fn found(
    config: &NodeConfig,
    founders: Vec<Seat>,
    start: LogEnd,
    log: impl Iterator<Item = Result<impl AsRef<[u8]>>>,
) -> Result<()> {
    Disk::format(config, founders, start, log)
        .with_context(|| format!("cannot create {} in {}", config.name, config.dir.display()))
}

/// Where this machine remembers how far the safekeeper's disk has come. Without that file, as after a
/// reboot, the safekeeper starts in doubt.
pub fn imprint_path(config: &NodeConfig) -> Result<PathBuf> {
    ImprintFile::path(config)
}

/// Serves until the disk fails.
pub async fn run(config: NodeConfig) -> Result<()> {
    let stopped = format!("{} has stopped", config.name);
    serve_until_failure(config).await.context(stopped)
}

async fn serve_until_failure(config: NodeConfig) -> Result<()> {
    let opening = config.clone();
    let (disk, imprint, recovered) = spawn_blocking(move || Disk::open(&opening)).await??;
    let (store, dir) = (disk.store(), disk.dir().clone());
    layouts::recall(&config.cluster, &dir);
    let listener = node::config::listen(&config.me()?.address).await?;
    let chores = Arc::new(Chores::default());

    let mut tasks = JoinSet::new();
    let events =
        engine::start(&config, disk, imprint, recovered, listener, chores.clone(), &mut tasks)?;
    tasks.spawn(Janitor::new(&config, store.clone(), chores.clone(), events).run());
    tasks.spawn(janitor::prepare_segments(store.clone()));
    tasks.spawn(janitor::measure_room(store.clone(), chores.clone()));
    tasks.spawn(layouts::keep(config.cluster.clone(), dir.clone()));
    let me = member_id(&config.name);
    node::waits::follow_histogram(node::waits::Cause::Disk, METRICS.sync_seconds.clone());
    let holders = Holders::follow_in(&config, dir);
    node::admin::serve_with(&config, move || status(me, &store, &chores), holders.routes()).await?;
    tasks.join_next().await.context("no task was started")??
}

fn status(me: MemberId, store: &Store, chores: &Chores) -> Status {
    let view = store.view();
    let duty = view.roster.duty(me);
    let waiting = logclient::waiting_for(&view.roster, &view.awaited);
    let problem = match view.standing {
        _ if duty.is_none() && !view.roster.seats().is_empty() => Some(Status::NOT_A_MEMBER),
        _ if view.refusal.is_some() => view.refusal.as_deref(),
        _ if duty == Some(Duty::Joining) => {
            Some("it is being added, and votes once it has caught up")
        }
        _ if !view.awaited.is_empty() => Some(&*waiting),
        Standing::Starting | Standing::Voting => None,
        Standing::Rejoining if (1..=2).contains(&view.roster.voters().count()) => Some(
            "its disk was empty, damaged or rolled back, and the others are no majority; run \"tidemark restore\"",
        ),
        Standing::Rejoining => Some(
            "its disk was empty, damaged or rolled back; rejoining takes a primary and a majority without it",
        ),
        Standing::Damaged => Some("part of its log is damaged, and is being fetched from a peer"),
    };
    let retained_mb = view.flushed.end.bytes_since(view.start.end) >> 20;
    let room = chores.room();
    let left_bytes = room.map(|it| it.refuse_from.bytes_since(view.flushed.end));
    left_bytes.inspect(|it| METRICS.room_bytes.set(*it as i64));
    let fullness = match room {
        _ if view.is_full => Some("full, and it takes no WAL"),
        _ if left_bytes == Some(0) => Some("full but for its reserve"),
        room => room.filter(|it| view.flushed.end >= it.slow_from).map(|_| "nearly full"),
    };
    let fullness = fullness.map(|how| {
        format!("its disk is {how}; {retained_mb} MB of it is WAL, which is kept until the bucket has it")
    });
    let is_up = (view.standing, view.recall) == (Standing::Voting, Recall::Sure)
        && !view.is_behind
        && !view.is_full
        && duty != Some(Duty::Joining);
    Status {
        state: if is_up { State::Up } else { State::CatchingUp },
        term: Some(view.promised),
        commit: Some(view.commit),
        flushed: Some(view.flushed.end),
        archived: Some(chores.archived()).filter(|archived| *archived > Lsn::ZERO),
        is_full: view.is_full || left_bytes == Some(0),
        strays: chores.callers.strays.list(),
        outdated_callers: chores.callers.outdated.list(),
        problem: [problem.map(str::to_owned), fullness]
            .into_iter()
            .flatten()
            .reduce(|one, other| format!("{one}; and {other}")),
        ..Status::default()
    }
}
