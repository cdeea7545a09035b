//! The safekeepers that do not answer a restore.
//!
//! Silence proves nothing: a majority that comes back would commit with any primary that has not read the
//! bucket. So a restore goes on only if most voters are accounted for. Each of those answers and is written off,
//! or has an empty directory in the cluster's [home], or is destroyed by the operator's word.
//! A blank disk answers for a voter only at the address where the bucket lists that one.
//! A majority of this roster also meets every majority of the next, should a change have been under way.
//! A silent spare counts as a voter that is at large.

use std::fs::File;

use anyhow::{Result, ensure};
use logclient::protocol::{configured_seats, known_seats, member_id};
use logclient::{Census, signpost};
use node::{ClusterConfig, Member, processes};
use pageserver::restore::Survey;
use quorum::{MemberId, Roster, Seat};
use safekeeper::Memory;

use super::home;
use super::voters::{self, Disks};
use crate::cluster_dir::ClusterDir;
use crate::nodes::Started;
use crate::progress;

pub struct Silent<'a> {
    dir: &'a ClusterDir,
    /// The cluster, if `dir` runs its nodes.
    local: Option<ClusterConfig>,
    /// Whether they have been running there, and not on another machine.
    pub is_home: bool,
    destroyed: &'a [String],
    /// As the bucket has them.
    pub listed: Roster,
}

impl<'a> Silent<'a> {
    pub async fn of(survey: &Survey, dir: &'a ClusterDir, destroyed: &'a [String]) -> Result<Self> {
        Silent::with(signpost::roster(&survey.cluster).await?, survey, dir, destroyed).await
    }

    pub async fn with(
        listed: Roster,
        survey: &Survey,
        dir: &'a ClusterDir,
        destroyed: &'a [String],
    ) -> Result<Self> {
        let cluster = &survey.cluster;
        let local =
            dir.load().ok().filter(|it| it.owner() == cluster.owner() && !dir.is_deployed());
        let local = local.map(|it| ClusterConfig { epoch: cluster.epoch, ..it });
        let is_home = local.is_some() && home::is_here(dir, survey).await?;
        Ok(Silent { dir, local, is_home, destroyed, listed })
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
                roster.duty(member_id(name)).is_some()
                    || known_seats(cluster).iter().any(|it| it.name == *name),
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
            if !self.is_empty_here(&seat) {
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
        self.require_majority(cluster, census, |seat| self.is_empty_here(seat))
    }

    fn require_majority(
        &self,
        cluster: &ClusterConfig,
        census: &Census,
        is_in_hand: impl Fn(&Seat) -> bool,
    ) -> Result<()> {
        let is_at_large = |seat: &Seat| {
            // What is in another directory than the home may be a copy of its disk.
            let may_be_copy = !self.is_home && self.here(seat).is_some();
            (may_be_copy || !census.reports.contains_key(&seat.id) && !is_in_hand(seat))
                && !self.destroyed.contains(&seat.name)
        };
        let (roster, configured) = (roster_of(cluster, census), configured_seats(cluster));
        // The file may know of a change that the bucket has missed, as a backup in its place has.
        let is_in_doubt = configured.iter().any(|seat| roster.seat(seat.id).is_none());
        let by_file = is_in_doubt.then(|| Roster::of_founders(configured));
        // Unless most remember this roster, a spare may have taken any seat in it since.
        let mut spares = voters::unheard_spares(cluster, census);
        spares.retain(|it| !census.is_confirmed() && is_at_large(it));
        for roster in [&roster].into_iter().chain(&by_file) {
            let seats = roster.seats().iter().map(|(seat, _)| seat).filter(|it| is_at_large(it));
            let names = Vec::from_iter(seats.chain(&spares).map(|it| &*it.name));
            let is_harmless = |it: &MemberId| roster.seat(*it).is_some_and(|it| !is_at_large(it));
            ensure!(
                roster.voters().filter(is_harmless).count() >= roster.majority() + spares.len(),
                "{} may come back, and acknowledge commits that the restored cluster lacks; start them \
                 where they ran, with empty directories if need be, or, if their disks will never run \
                 again, give \"tidemark restore\" --destroyed {}",
                names.join(", "),
                Vec::from_iter(self.destroyed.iter().map(|it| &**it).chain(names.clone()))
                    .join(",")
            );
        }
        let mut at_large = voters::unheard(cluster, census);
        at_large.retain(is_at_large);
        let is_any_machines =
            |seat: &Seat| cluster.store.local.is_none() && seat.address.starts_with("127.0.0.1:");
        let is_stranger = |seat: &&Seat| {
            census.reports.get(&seat.id).is_some_and(voters::is_blank)
                && self.listed.seat(seat.id).is_none_or(is_any_machines)
                && self.here(seat).is_none()
                && !self.destroyed.contains(&seat.name)
        };
        at_large.extend(roster.seats().iter().map(|(seat, _)| seat).filter(is_stranger).cloned());
        let names = Vec::from_iter(at_large.iter().map(|seat| &*seat.name));
        ensure!(
            roster.has_majority(|it| at_large.iter().all(|seat| seat.id != it)),
            "the bucket does not say on which machines the safekeepers ran, so those that answer with empty \
             directories may not be the old ones; if the old \
             disks will never run again, give \"tidemark restore\" --destroyed {}",
            names.join(",")
        );
        Ok(())
    }

    fn here(&self, seat: &Seat) -> Option<&Member> {
        self.local.as_ref()?.member(&seat.name).ok()
    }

    fn is_empty_here(&self, seat: &Seat) -> bool {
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
