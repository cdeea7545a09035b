//! The check by which a planned stop refuses to end the rows of unlogged tables.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use nix::sys::signal::Signal;
use node::processes::{Process, Processes};
use node::{ClusterConfig, Member, Role};
use tokio::time::timeout;

use crate::cluster_dir::ClusterDir;
use crate::maintenance::{ask_primaries, leader, leads_with_other_pages};

const STATUS_WITHIN: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Args, Clone, Copy, Default)]
pub struct Unlogged {
    /// Go on although unlogged tables have rows or unlogged sequences values, which end with the primary that leads
    #[arg(long)]
    pub discard_unlogged: bool,
}

/// Keeps unlogged relations as a check has found them, until it is dropped.
#[derive(Default)]
pub struct Bars {
    /// By the name of the primary that holds its writers back.
    streams: BTreeMap<String, Box<dyn Send>>,
    /// The primaries whose release cannot do that.
    barless: BTreeSet<String>,
    /// The primaries are about to be killed, and so need not answer again.
    may_pause: bool,
    paused: Vec<Paused>,
}

/// A primary that could not be asked to hold its writers back. While it is paused, no commit is acknowledged.
struct Paused(Process);

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.signal(Signal::SIGCONT);
    }
}

impl Unlogged {
    /// Fails if the leader has rows that would end with it. With a `name`, only if that node leads.
    pub async fn check(
        self,
        dir: &ClusterDir,
        cluster: &ClusterConfig,
        name: Option<&str>,
    ) -> Result<Bars> {
        let mut bars = Bars::default();
        // Also those that wait, since one may be elected before the stop.
        for member in cluster.members.iter().filter(|it| self.guards(it, name)) {
            bars.require_empty(dir, cluster, member).await?;
        }
        Ok(bars)
    }

    /// As [`Unlogged::check`], asking each primary by the file that it runs with. The cluster's own may have
    /// been edited since. A cluster whose files cannot be read can still be stopped.
    pub async fn check_stop(self, dir: &ClusterDir, name: Option<&str>) -> Result<Bars> {
        let mut bars = Bars { may_pause: true, ..Bars::default() };
        for node in dir.started_configs() {
            if let Some(member) = node.me().ok().filter(|it| self.guards(it, name)) {
                bars.require_empty(dir, &node.cluster, member).await?;
            }
        }
        Ok(bars)
    }

    /// For the first step of an upgrade by hand. A leader that gets only pages from this release's
    /// pageservers gives way as in a failure, so its rows are best saved first.
    pub async fn check_upgrade(self, dir: &ClusterDir, cluster: &ClusterConfig) -> Result<()> {
        for (member, status) in ask_primaries(cluster).await {
            if leads_with_other_pages(&status) {
                self.check(dir, cluster, Some(&member.name))
                    .await
                    .context("this release is an upgrade, and the leader must hand over")?;
            }
        }
        Ok(())
    }

    fn guards(self, member: &Member, name: Option<&str>) -> bool {
        !self.discard_unlogged
            && member.role == Role::Primary
            && name.is_none_or(|name| name == member.name)
    }
}

impl Bars {
    pub fn is_kept_by(&self, name: &str) -> bool {
        self.streams.contains_key(name)
    }

    pub fn is_barless(&self, name: &str) -> bool {
        self.barless.contains(name)
    }

    /// For a leader that [is barless](Bars::is_barless). Its term ends while it is paused, so the look is the last.
    pub fn pause_if_empty(&mut self, dir: &ClusterDir, name: &str) -> Result<()> {
        self.may_pause = true;
        require_no_rows(name, self.look_from_outside(dir, name))
    }

    async fn require_empty(
        &mut self,
        dir: &ClusterDir,
        cluster: &ClusterConfig,
        member: &Member,
    ) -> Result<()> {
        let name = &member.name;
        let answer = match node::admin::status_of(cluster, member, STATUS_WITHIN).await {
            Ok(_) => Some(self.ask(cluster, member).await),
            Err(_) => None,
        };
        let is_here = Processes::scan().started_with(&dir.config_file(name)).is_some();
        let has_rows = match answer {
            Some(Ok(has_rows)) => Ok(has_rows),
            // Its rows have ended with its term.
            None if is_here && leader(cluster).await.is_ok_and(|it| it.name != *name) => Ok(false),
            _ if is_here => self.look_from_outside(dir, name),
            Some(Err(error)) if node::admin::lacks_route(&error) => {
                bail!(
                    "{name} is of a release that cannot say whether unlogged tables have rows; keep any that \
                 you need with ALTER TABLE ... SET LOGGED, and pass --discard-unlogged"
                )
            }
            Some(unknown) => unknown,
            // No signal reaches it from here, and it checks for itself before it hands over.
            None => Ok(false),
        };
        require_no_rows(name, has_rows)
    }

    /// Whether it has rows, by its own word.
    async fn ask(&mut self, cluster: &ClusterConfig, member: &Member) -> Result<bool> {
        let bar = node::admin::open_stream(cluster, member, primary::UNLOGGED_BAR_PATH);
        match timeout(ANSWER_WITHIN, bar).await? {
            Ok(bar) => drop(self.streams.insert(member.name.clone(), Box::new(bar))),
            Err(error) if node::admin::lacks_route(&error) => {
                self.barless.insert(member.name.clone());
            }
            Err(_) => {}
        }
        let status = node::admin::status_of(cluster, member, STATUS_WITHIN).await?;
        let Some(pid) = status.postmaster_pid else { return Ok(false) };
        let path = format!("{}/{pid}", primary::UNLOGGED_ROWS_PATH);
        let request = node::admin::request(cluster, member, Default::default(), &path);
        Ok(request.timeout(ANSWER_WITHIN).send().await?.error_for_status()?.json().await?)
    }

    /// Whether a primary on this machine has rows.
    fn look_from_outside(&mut self, dir: &ClusterDir, name: &str) -> Result<bool> {
        let processes = Processes::scan();
        let Some(node) = processes.started_with(&dir.config_file(name)) else { return Ok(false) };
        let Some(postmaster) = processes.postmaster_of(node) else { return Ok(false) };
        let has_rows =
            || match primary::has_unlogged_rows(&dir.node_dir(name), node.pid, postmaster.pid) {
                Err(_) if !node.is_alive() => Ok(false),
                outcome => outcome,
            };
        if self.may_pause && !node.is_paused && !has_rows()? {
            node.signal(Signal::SIGSTOP);
            self.paused.push(Paused(node.clone()));
        }
        Ok(has_rows()?)
    }
}

fn require_no_rows(name: &str, has_rows: Result<bool>) -> Result<()> {
    let has_rows = has_rows.with_context(|| {
        format!(
            "{name} does not say whether unlogged tables have rows; try again, or pass --discard-unlogged"
        )
    })?;
    ensure!(
        !has_rows,
        "unlogged tables have rows or unlogged sequences have been used, and that would end \
         with {name}; keep them with ALTER TABLE or ALTER SEQUENCE ... SET LOGGED, empty them with \
         TRUNCATE ... RESTART IDENTITY or ALTER SEQUENCE ... RESTART, or pass --discard-unlogged"
    );
    Ok(())
}
