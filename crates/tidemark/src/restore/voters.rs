//! Whether the log is lost. That is asked of the newest roster's voters, and never of those that a
//! configuration file names: the file may be from before a restore, a change of members or a new secret.

use std::time::Duration;

use anyhow::{Result, bail};
use base::{Epoch, Lsn};
use futures::future::try_join_all;
use logclient::protocol::{configured_seats, member_id, seat};
use logclient::{Census, Link, signpost};
use node::{ClusterConfig, Member, NodeConfig, Role};
use quorum::{Duty, Report, Roster, Seat, Standing};
use safekeeper::Memory;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster_dir::ClusterDir;
use crate::{options, progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LIST_WITHIN: Duration = Duration::from_secs(20);

/// What the safekeepers' directories on this machine say, whether or not the configuration has them.
pub struct Disks {
    pub roster: Roster,
    /// The longest log reaches at least this far.
    pub flushed: Lsn,
}

impl Disks {
    pub fn read(dir: &ClusterDir, cluster: &ClusterConfig) -> Disks {
        let mut disks = Disks { roster: Roster::default(), flushed: Lsn::ZERO };
        for config in directories(dir, cluster) {
            if let Ok(Some((roster, flushed))) = safekeeper::last_known(&config) {
                disks.roster = std::cmp::max_by_key(disks.roster, roster, Roster::edition);
                disks.flushed = disks.flushed.max(flushed);
            }
        }
        disks
    }

    /// As [`Disks::read`], and brings an older `cluster.toml` up to date with what the disks say.
    pub fn correct(dir: &ClusterDir, cluster: &mut ClusterConfig) -> Result<Disks> {
        let epochs = directories(dir, cluster).filter_map(|it| safekeeper::epoch(&it).ok()?);
        if let Some(epoch) = epochs.max().filter(|epoch| *epoch > cluster.epoch) {
            progress(format_args!(
                "{} is from before a restore. The epoch is now {epoch}.",
                dir.cluster_file().display()
            ));
            cluster.epoch = epoch;
            dir.save(cluster)?;
        }
        let disks = Disks::read(dir, cluster);
        disks.enter_members(dir, cluster)?;
        Ok(disks)
    }

    /// Most safekeepers may have been moved elsewhere, and the disks that knew of it be lost. A store
    /// that is silent adds nothing, and fails what follows.
    pub async fn add_listed(&mut self, cluster: &ClusterConfig) {
        if let Ok(Ok(listed)) = timeout(LIST_WITHIN, signpost::roster(cluster)).await
            && listed.edition() > self.roster.edition()
        {
            self.roster = listed;
        }
    }

    /// Whether most voters have their memory here, or may have it on other machines.
    pub fn may_have_majority(&self, dir: &ClusterDir, cluster: &ClusterConfig) -> bool {
        // A damaged one is left to say so itself.
        let remembers = |name: &str| {
            let memory = safekeeper::memory(&dir.node_config(cluster, name));
            !matches!(memory, Ok(Memory::None | Memory::Rejoining))
        };
        if self.roster.seats().is_empty() {
            let configured = || cluster.with_role(Role::Safekeeper);
            return configured().filter(|it| remembers(&it.name)).count()
                > configured().count() / 2;
        }
        let voters = self.roster.seats().iter().filter(|(_, duty)| *duty != Duty::Joining);
        let counts = |Seat { name, .. }: &Seat| cluster.member(name).is_err() || remembers(name);
        voters.filter(|(seat, _)| counts(seat)).count() >= self.roster.majority()
    }

    /// Brings a file from before a change of members up to date, so that they are all started.
    fn enter_members(&self, dir: &ClusterDir, cluster: &mut ClusterConfig) -> Result<()> {
        // One that was added by its address has a configuration of its own, wherever its disk is.
        let is_forgotten = |Seat { name, address, .. }: &&Seat| {
            cluster.member(name).is_err()
                && dir.node_dir(name).is_dir()
                && (dir.config_file(name).exists() || options::is_own_address(cluster, address))
        };
        let seats = self.roster.seats().iter().map(|(seat, _)| seat);
        let forgotten = Vec::from_iter(seats.filter(is_forgotten));
        if forgotten.is_empty() {
            return Ok(());
        }
        // The addresses of those who were removed may be the newcomers' by now.
        cluster.members.retain(|member| {
            member.role != Role::Safekeeper || self.roster.duty(member_id(&member.name)).is_some()
        });
        for Seat { name, address, .. } in forgotten {
            let own = NodeConfig::load(&dir.config_file(name)).and_then(|it| it.me().cloned());
            let new =
                || options::admin_address(address).map(|it| Member::safekeeper(name, address, &it));
            cluster.members.push(own.or_else(|_| new())?);
        }
        progress(format_args!(
            "{} is from before a change of safekeepers. They are now {}.",
            dir.cluster_file().display(),
            self.roster
        ));
        dir.save(cluster)
    }
}

fn directories(dir: &ClusterDir, cluster: &ClusterConfig) -> impl Iterator<Item = NodeConfig> {
    let entries = std::fs::read_dir(dir.nodes()).into_iter().flatten().flatten();
    entries.map(|entry| dir.node_config(cluster, &entry.file_name().to_string_lossy()))
}

/// The members by the bucket's list, or else the cluster's founders, whom the file may have nowhere.
pub fn on_record(cluster: &ClusterConfig, listed: &Roster) -> Roster {
    if !listed.seats().is_empty()
        || cluster.founders.is_empty()
        || cluster.epoch != Epoch::default()
    {
        return listed.clone();
    }
    let address = |name| cluster.member(name).map_or("", |member| &*member.address);
    Roster::of_founders(cluster.founders.iter().map(|name| seat(name, address(name))))
}

/// Has each member asked where the bucket lists it, unless its log has moved to where the file says.
/// The file may already have the empty machines to go on with.
pub async fn locate(cluster: &mut ClusterConfig, listed: &Roster) {
    let mut as_listed = cluster.clone();
    for member in &mut as_listed.members {
        if let Some(seat) = listed.seat(member_id(&member.name)) {
            member.address.clone_from(&seat.address);
        }
    }
    if configured_seats(&as_listed) == configured_seats(cluster) {
        return;
    }
    let (by_list, by_file) = tokio::join!(
        Census::take(&as_listed, listed.clone()),
        Census::take(cluster, listed.clone())
    );
    for (member, listed) in cluster.members.iter_mut().zip(as_listed.members) {
        let has_log = |census: &Census| {
            census.reports.get(&member_id(&listed.name)).is_some_and(|it| !is_blank(it))
        };
        if has_log(&by_list) || !has_log(&by_file) {
            *member = listed;
        }
    }
}

pub fn is_blank(report: &Report) -> bool {
    report.standing == Standing::Rejoining
}

/// Fails if a safekeeper turns this command away: only one that is silent may count as gone.
///
/// A safekeeper that starts in doubt takes a moment to learn from its peers whether its disk is an old one.
pub async fn census(cluster: &ClusterConfig, roster: Roster) -> Result<Census> {
    let deadline = Instant::now() + cluster.lease * 2;
    let mut census = Census::take(cluster, roster).await;
    while census.reports.values().any(|it| it.standing == Standing::Starting)
        && Instant::now() < deadline
    {
        sleep(POLL_INTERVAL).await;
        census = Census::take(cluster, census.roster).await;
    }
    let require_silence = async |seat: Seat| {
        let link = Link::to(cluster, &seat);
        let Some(refusal) = link.refusal().await else { return Ok(()) };
        bail!(
            "{} may be up, since {} takes connections, but {refusal}; use the configuration that the \
             nodes have now, or stop what listens there",
            seat.name,
            link.seat().address
        )
    };
    try_join_all(unheard(cluster, &census).into_iter().map(require_silence)).await?;
    Ok(census)
}

/// The members that have not answered, or the configured safekeepers if nobody has told of the members.
pub fn unheard(cluster: &ClusterConfig, census: &Census) -> Vec<Seat> {
    let mut seats = match census.roster.seats() {
        [] => configured_seats(cluster),
        members => members.iter().map(|(seat, _)| seat.clone()).collect(),
    };
    seats.retain(|seat| !census.reports.contains_key(&seat.id));
    seats
}

/// The silent spares that have no seat in the roster. They may have one in a later roster that nobody has told of.
pub fn unheard_spares(cluster: &ClusterConfig, census: &Census) -> Vec<Seat> {
    let nodes = cluster.nodes();
    let spares = nodes.spares().with_role(Role::Safekeeper).map(|it| seat(&it.name, &it.address));
    let is_unheard =
        |it: &Seat| census.roster.seat(it.id).is_none() && !census.reports.contains_key(&it.id);
    spares.filter(is_unheard).collect()
}

pub fn can_commit(census: &Census) -> bool {
    let votes = |it: &Report| matches!(it.standing, Standing::Voting | Standing::Starting);
    census.roster.has_majority(|voter| census.reports.get(&voter).is_some_and(votes))
}

/// Whether none of those that have answered has the log up to `seen`, where a witness saw it before.
pub fn lack(census: &Census, seen: Lsn) -> bool {
    census.reports.values().all(|report| report.flushed.end < seen)
}
