//! Faults with a story, which random overlaps would seldom tell.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use node::{Member, Role};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::Strike;
use super::hardware::Dial;
use super::network::{Link, Trouble};
use crate::clients::{overtaking, persist};
use crate::history::{Source, Time};

pub(super) const SETTLE: Duration = Duration::from_millis(600);
const COMPACTION_TAKES: Duration = Duration::from_secs(3);

impl<'a> Strike<'a> {
    pub(super) fn shuffled(&mut self, keep: impl Fn(&Member) -> bool) -> Vec<&'a Member> {
        let mut members: Vec<_> =
            self.machines.members().into_iter().filter(|it| keep(it)).collect();
        members.shuffle(&mut self.rng);
        members
    }

    pub(super) fn start_all(&self, members: &[&Member]) -> Result<()> {
        members.iter().try_for_each(|member| self.machines.start_node(member))
    }

    pub(super) async fn await_commit(&self) -> Result<()> {
        let since = self.clients.recorder.now();
        persist(async || self.has_committed(since).then_some(()).context("no commit")).await
    }

    pub(super) fn has_committed(&self, since: Time) -> bool {
        [Source::Gateway, Source::Primary].iter().any(|way| self.clients.has_served(*way, since))
    }

    /// Kills the leader, and then each successor somewhere between its election and its first commits.
    pub(super) async fn failover_in_failover(&mut self) -> Result<()> {
        let machines = self.machines;
        let primaries = self.shuffled(|member| member.role == Role::Primary);
        let mut victim = self.victim;
        for _ in 0..self.rng.random_range(2..=4) {
            machines.kill(&[victim]).await;
            let successor = primaries.iter().find(|primary| primary.name != victim.name);
            let into_boot = self.up_to(Duration::from_millis(500));
            sleep(machines.config.lease.mul_f64(0.9) + into_boot).await;
            machines.start_node(victim)?;
            victim = successor.context("there is only one primary")?;
        }
        Ok(())
    }

    /// Without them the victim is deposed, and still has its pages and its own clients.
    fn links_of_leadership(&mut self) -> BTreeSet<Link> {
        let cut_off = self.shuffled(|it| matches!(it.role, Role::Safekeeper | Role::Gateway));
        let links = cut_off.iter().map(|peer| Link::new(&self.victim.name, &peer.name));
        links.flat_map(|link| [link.reversed(), link]).collect()
    }

    /// A busy primary that is cut off soon has a commit that it cannot save, and then answers
    /// nobody whatever its lease says. This one has only readers.
    pub(super) async fn quiet_deposal(&mut self) -> Result<()> {
        let links = self.links_of_leadership();
        self.clients.hush_writers(&[Source::Gateway, Source::Primary]);
        sleep(SETTLE).await;
        let successor_commits = async {
            self.clients.hush_writers(&[Source::Primary]);
            let committed = self.await_commit().await;
            sleep(SETTLE).await;
            committed
        };
        let outcome = self.machines.network.trouble(links, Trouble::Cut, successor_commits).await;
        self.clients.hush_writers(&[]);
        outcome
    }

    pub(super) async fn overtaken_commit(&mut self) -> Result<()> {
        let Strike { machines, clients, victim, .. } = *self;
        let links = self.links_of_leadership();
        clients.hush_writers(&[Source::Gateway, Source::Primary]);
        sleep(SETTLE).await;
        let leader = machines.config.postgres.url(&victim.address);
        let [delayed, mut witness, overtaker] =
            overtaking::appends(clients, &machines.endpoints().oltp, &leader, &mut self.rng);
        let others = async {
            witness.await_one_behind(&overtaker).await?;
            let succession = async {
                witness.commit().await;
                // The gateway cannot reach the victim, so whoever answers is the successor.
                persist(async || self.oltp().run("SELECT").await.map(drop)).await?;
                overtaker.commit().await;
                Ok(())
            };
            machines.network.trouble(links, Trouble::Cut, succession).await
        };
        let ((), outcome) = tokio::join!(delayed.commit(), others);
        clients.hush_writers(&[]);
        outcome
    }

    /// It must give way to one that does better, while the partition lasts.
    pub(super) async fn stranded_leader(&mut self) -> Result<()> {
        let Strike { machines, victim, .. } = *self;
        let role = if self.rng.random() { Role::Pageserver } else { Role::Gateway };
        let links = machines.config.with_role(role).map(|peer| Link::new(&victim.name, &peer.name));
        let links = links.flat_map(|link| [link.reversed(), link]).collect();
        let succession = async {
            let has_given_way = async || {
                let successor = machines.leader().await.filter(|it| it.name != victim.name);
                successor.map(drop).with_context(|| format!("it leads with no {role}"))
            };
            persist(has_given_way).await?;
            self.await_commit().await
        };
        machines.network.trouble(links, Trouble::Cut, succession).await
    }

    /// The nodes come back in any order, those that hold nothing durable perhaps with empty disks.
    pub(super) async fn kill_everything(&mut self) -> Result<()> {
        let members = self.shuffled(|_| true);
        self.machines.kill(&members).await;
        for member in &members {
            if member.role != Role::Safekeeper && self.rng.random_ratio(1, 3) {
                self.machines.replace_disk(member, None)?;
            }
            sleep(self.up_to(self.fault.lasts / members.len() as u32)).await;
            self.machines.start_node(member)?;
        }
        Ok(())
    }

    pub(super) async fn cold_start(&mut self) -> Result<()> {
        self.compact_for(self.fault.lasts + COMPACTION_TAKES).await;
        let caches = self.shuffled(|it| !matches!(it.role, Role::Safekeeper | Role::Store));
        self.machines.kill(&caches).await;
        caches.iter().try_for_each(|member| self.machines.replace_disk(member, None))?;
        self.start_all(&caches)
    }

    pub(super) async fn majority_crash(&mut self) -> Result<()> {
        let safekeepers = self.shuffled(|member| member.role == Role::Safekeeper);
        let majority = &safekeepers[..safekeepers.len() / 2 + 1];
        self.machines.kill(majority).await;
        let lost = self.clients.recorder.now();
        sleep(self.fault.lasts).await;
        ensure!(!self.has_committed(lost), "a commit was acknowledged without a majority");

        self.start_all(&majority[..1])?;
        self.await_commit().await.context("a majority is back, intact")?;
        self.start_all(&majority[1..])
    }

    /// What is written but not synced is not saved.
    pub(super) async fn majority_cannot_sync(&mut self) -> Result<()> {
        let machines = self.machines;
        let safekeepers = self.shuffled(|member| member.role == Role::Safekeeper);
        let majority = &safekeepers[..safekeepers.len() / 2 + 1];
        let set = |value| {
            majority
                .iter()
                .try_for_each(|it| machines.hardware.set(&it.name, Dial::SyncsFail, value))
        };
        set(1)?;
        let lost = self.clients.recorder.now();
        sleep(self.fault.lasts.max(SETTLE)).await;
        ensure!(!self.has_committed(lost), "a commit was acknowledged that no majority had synced");
        machines.kill(majority).await;
        set(0)?;
        self.start_all(majority)
    }
}
