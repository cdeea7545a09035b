//! The safekeepers that do not answer a restore.
//!
//! Silence proves nothing: a majority that comes back would commit with any primary that has not read the
//! bucket. So a restore goes on only if most voters are accounted for. Each of those answers and is written off,
//! or has a directory on this machine that is empty, or is destroyed by the operator's word.
//! A blank disk answers for a voter only at the address where the bucket lists that one.
//! A majority of this roster also meets every majority of the next, should a change have been under way.

use std::fs::File;

use anyhow::{Result, ensure};
use logclient::protocol::{configured_seats, member_id};
use logclient::{Census, signpost};
use node::{ClusterConfig, Member, processes};
use quorum::{Roster, Seat};
use safekeeper::Memory;

use super::voters::{self, Disks};
use crate::cluster_dir::ClusterDir;
use crate::nodes::Started;
use crate::progress;

pub struct Silent<'a> {
    dir: &'a ClusterDir,
    /// The cluster, if `dir` runs its nodes.
    local: Option<ClusterConfig>,
    destroyed: &'a [String],
    /// As the bucket has them.
    pub listed: Roster,
}

impl<'a> Silent<'a> {
    pub async fn of(
        cluster: &ClusterConfig,
        dir: &'a ClusterDir,
        destroyed: &'a [String],
    ) -> Result<Self> {
        let local =
            dir.load().ok().filter(|it| it.owner() == cluster.owner() && !dir.is_deployed());
        let local = local.map(|it| ClusterConfig { epoch: cluster.epoch, ..it });
        Ok(Silent { dir, local, destroyed, listed: signpost::roster(cluster).await? })
    }

    /// The newest that a disk on this machine has.
    pub fn roster(&self) -> Roster {
        self.local.as_ref().map(|it| Disks::read(self.dir, it).roster).unwrap_or_default()
    }

    /// Before anything is changed. Those with a disk here count, since they will be started.
    pub fn foresee(&self, cluster: &ClusterConfig, census: &Census) -> Result<()> {
        let roster = roster_of(cluster, census);
        for name in self.destroyed {
            ensure!(
                roster.duty(member_id(name)).is_some(),
                "there is no safekeeper named {name}; they are {roster}"
            );
        }
        self.require_majority(cluster, census, |seat| self.here(seat).is_some())
    }

    /// Starts those that have a disk here, so that they give their log and are written off.
    /// No other command starts a node until the lock that it returns is dropped.
    pub async fn wake(&self, census: &Census, started: &mut Vec<Started>) -> Result<Option<File>> {
        let Some(local) = &self.local else { return Ok(None) };
        let lock = self.dir.lock().await?;
        for seat in voters::unheard(local, census) {
            let Some(member) = self.here(&seat) else { continue };
            // One that is paused has its files open, though its directory may be gone.
            processes::end(&self.dir.homes_of(&seat.name)).await?;
            if !self.is_lost_here(&seat) {
                started.push(Started::spawn(self.dir, local, member).await?);
            }
        }
        for node in started {
            if let Err(error) = node.await_answer(local).await {
                progress(format_args!("{error:#}."));
            }
        }
        Ok(Some(lock))
    }

    /// After [`Silent::wake`], and once those in `census` have been written off.
    pub fn confirm(&self, cluster: &ClusterConfig, census: &Census) -> Result<()> {
        self.require_majority(cluster, census, |seat| self.is_lost_here(seat))
    }

    fn require_majority(
        &self,
        cluster: &ClusterConfig,
        census: &Census,
        is_in_hand: impl Fn(&Seat) -> bool,
    ) -> Result<()> {
        let mut at_large = voters::unheard(cluster, census);
        at_large.retain(|seat| !is_in_hand(seat) && !self.destroyed.contains(&seat.name));
        let names = Vec::from_iter(at_large.iter().map(|seat| &*seat.name));
        ensure!(
            roster_of(cluster, census).has_majority(|it| at_large.iter().all(|seat| seat.id != it)),
            "{} may come back, and acknowledge commits that the restored cluster lacks; start them, \
             with empty directories if need be, or, if their disks will never run again, give \
             \"tidemark restore\" --destroyed {}",
            names.join(", "),
            names.join(",")
        );
        let is_stranger = |seat: &&Seat| {
            census.reports.get(&seat.id).is_some_and(voters::is_blank)
                && self.listed.seat(seat.id).is_none()
                && self.here(seat).is_none()
                && !self.destroyed.contains(&seat.name)
        };
        let roster = roster_of(cluster, census);
        at_large.extend(roster.seats().iter().map(|(seat, _)| seat).filter(is_stranger).cloned());
        let names = Vec::from_iter(at_large.iter().map(|seat| &*seat.name));
        ensure!(
            roster.has_majority(|it| at_large.iter().all(|seat| seat.id != it)),
            "the bucket does not say where the safekeepers ran, so those that answer with empty \
             directories may not be the old ones; if the old \
             disks will never run again, give \"tidemark restore\" --destroyed {}",
            names.join(",")
        );
        Ok(())
    }

    fn here(&self, seat: &Seat) -> Option<&Member> {
        self.local.as_ref()?.member(&seat.name).ok()
    }

    fn is_lost_here(&self, seat: &Seat) -> bool {
        let memory = |local| safekeeper::memory(&self.dir.node_config(local, &seat.name));
        self.here(seat).is_some()
            && matches!(self.local.as_ref().map(memory), Some(Ok(Memory::None)))
    }
}

fn roster_of(cluster: &ClusterConfig, census: &Census) -> Roster {
    match census.roster.seats() {
        [] => Roster::of_founders(configured_seats(cluster)),
        _ => census.roster.clone(),
    }
}
