//! An operator changes the safekeepers or the shards, with a command that may die halfway.

use std::time::Duration;

use anyhow::{Context, Result};
use node::{Member, Role};
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::Strike;
use super::kinds::Kind;
use crate::clients::persist;

/// A change takes about this long when nothing hinders it.
const CHANGE_TAKES: Duration = Duration::from_millis(1200);

impl Strike<'_> {
    /// The victim may be dead for good. If it is not, it runs on after its removal.
    pub(super) async fn replace_safekeeper(&mut self) -> Result<()> {
        let Some([new]) = self.machines.start_spares()? else { return Ok(()) };
        if self.rng.random() {
            self.machines.kill(&[self.victim]).await;
        }
        self.change(&["replace", &self.victim.name, "--with", &seat(new)], Some(new)).await?;
        self.machines.retire(self.victim);
        sleep(self.fault.lasts.min(CHANGE_TAKES)).await;
        Ok(())
    }

    /// From three to five, or from five to three.
    pub(super) async fn resize(&mut self) -> Result<()> {
        if let [first, second, _, _, _] = self.shuffled(|it| it.role == Role::Safekeeper)[..] {
            self.change(&["remove", &first.name, &second.name], None).await?;
            self.machines.retire(first);
            self.machines.retire(second);
        } else if let Some([first, second]) = self.machines.start_spares()? {
            self.change(&["add", &seat(first), &seat(second)], Some(first)).await?;
        }
        Ok(())
    }

    /// The first command is killed once the fault's time is over.
    pub(super) async fn reshard(&mut self) -> Result<()> {
        let machines = self.machines;
        let count = async || {
            let of_first = machines.statuses().await.into_iter().filter(|it| it.0.shard == 0);
            of_first.filter_map(|(_, status)| status.shards).max().context("shard 0 is down")
        };
        let reshard = async |count: u32| machines.operate(&["reshard", &count.to_string()]).await;
        let mut before = 0;
        persist(async || count().await.map(|count| before = count)).await?;
        if machines.config.members.iter().all(|member| member.shard < before) {
            return Ok(());
        }
        let _ = timeout(self.fault.lasts, reshard(2 * before)).await;
        match self.fault.kind {
            Kind::Reshard => persist(async || reshard(2 * before).await).await?,
            _ => persist(async || reshard(count().await?).await).await?,
        }
        eprintln!(
            "  {}: {before} shards have become {:?}",
            self.clients.recorder.now(),
            count().await
        );
        Ok(())
    }

    /// Kills the command up to twice, at times with the newcomer, and then runs it until it succeeds.
    async fn change(&mut self, arguments: &[&str], newcomer: Option<&Member>) -> Result<()> {
        let machines = self.machines;
        let arguments = [&["safekeepers"], arguments].concat();
        eprintln!("  {}", arguments.join(" "));
        for _ in 0..self.rng.random_range(0..=2) {
            let _ = timeout(self.up_to(CHANGE_TAKES), machines.operate(&arguments)).await;
            let newcomer = newcomer.filter(|_| self.rng.random());
            machines.kill(newcomer.as_slice()).await;
            sleep(self.up_to(CHANGE_TAKES / 4)).await;
            newcomer.iter().try_for_each(|member| machines.start_node(member))?;
        }
        persist(async || machines.operate(&arguments).await).await
    }
}

fn seat(member: &Member) -> String {
    format!("{}={}", member.name, member.address)
}
