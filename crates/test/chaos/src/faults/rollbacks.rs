//! A safekeeper's disk is rolled back while nearly all that could tell are away.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use node::{Member, Role};
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};

use super::Strike;
use super::network::{Link, Trouble};
use super::scenarios::SETTLE;
use crate::clients::session::Session;
use crate::clients::{commit_prepared, persist};
use crate::history::{Source, Time};

/// How the query nodes come to be behind.
#[derive(Clone, Copy, Debug)]
enum Absence {
    CutOff,
    Paused,
    Killed,
}

const COMMIT_WITHIN: Duration = Duration::from_secs(5);
const ABSENCES: [Absence; 3] = [Absence::CutOff, Absence::Paused, Absence::Killed];

impl Strike<'_> {
    /// B is down while A and C acknowledge commits. The primaries and C go down, and A returns with
    /// an older disk, along with B. They are a majority, and only the pageservers know better.
    pub(super) async fn hidden_rollback(&mut self) -> Result<()> {
        let machines = self.machines;
        let safekeepers = self.shuffled(|member| member.role == Role::Safekeeper);
        let primaries = self.shuffled(|member| member.role == Role::Primary);
        let (a, others) = safekeepers.split_at(1);
        let (b, c) = others.split_at(others.len() / 2);

        machines.kill(b).await;
        let copy = machines.copy_disk(a[0]).await?;
        self.await_commit().await?;
        sleep(self.fault.lasts.min(Duration::from_secs(2))).await;
        self.await_commit().await?;
        self.await_reader(|member| member.role == Role::Pageserver).await?;

        // The pageservers have read more than the copy holds, but not the last commits.
        let pageservers = self.shuffled(|member| member.role == Role::Pageserver);
        let feeds = links(&safekeepers, &pageservers);
        let last_commits = async {
            sleep(Duration::from_millis(100)).await;
            machines.kill(&[&primaries, a, c].concat()).await;
        };
        machines.network.trouble(feeds, Trouble::Reset, last_commits).await;
        let lost = self.clients.recorder.now();
        machines.replace_disk(a[0], Some(&copy))?;
        self.start_all(&[&primaries, a, b].concat())?;
        self.ensure_it_waits_for(c, lost).await
    }

    /// The same, with nothing left to chance. The copy is of a log that is all committed, so that
    /// A and B agree on where it ends, and so do the query nodes and all pageservers but one.
    ///
    /// Consecutive seeds give each absence of the query nodes, with each pageserver as the witness.
    ///
    /// It needs commits while a shard does not follow the log, and on a small cache every writer may
    /// by then be waiting for a page. All is then put back, and it begins again.
    pub(super) async fn lone_witness(&mut self) -> Result<()> {
        let began = Instant::now();
        let machines = self.machines;
        let with_role = |role| Vec::from_iter(machines.config.with_role(role));
        // A gateway would be a second witness. Primaries dial it for nothing else.
        let asking = || links(&with_role(Role::Primary), &with_role(Role::Gateway));
        while !machines.network.trouble(asking(), Trouble::Reset, self.try_lone_witness()).await? {
            ensure!(began.elapsed() < testkit::PATIENCE, "no commit without the pageservers");
            self.await_commit().await?;
            persist(async || self.machines.ensure_whole(None).await).await?;
            // They may have waited for a prepared transaction, which nobody finishes without the gateway.
            self.clients.hush_writers(&[Source::Gateway, Source::Primary]);
            let url = machines.endpoints().oltp;
            let mut session = Session::new(self.clients.clone(), &url, Source::Gateway);
            persist(async || commit_prepared(&mut session, Duration::ZERO).await).await?;
        }
        Ok(())
    }

    async fn try_lone_witness(&mut self) -> Result<bool> {
        let machines = self.machines;
        let safekeepers = self.shuffled(|member| member.role == Role::Safekeeper);
        let primaries = self.shuffled(|member| member.role == Role::Primary);
        let queries =
            self.shuffled(|member| matches!(member.role, Role::Query | Role::ReadReplica));
        let (a, others) = safekeepers.split_at(1);
        let (b, c) = others.split_at(others.len() / 2);
        let mut ignorant: Vec<_> = machines.config.with_role(Role::Pageserver).collect();
        let variant = self.fault.seed as usize;
        let absence = ABSENCES[variant % ABSENCES.len()];
        let witness = ignorant.remove(variant / ABSENCES.len() % ignorant.len());
        eprintln!("  only {} will know, and the query nodes are {absence:?}", witness.name);

        self.clients.hush_writers(&[Source::Gateway, Source::Primary]);
        sleep(SETTLE / 4).await;
        machines.kill(b).await;
        let copy = self.copy_while_idle(a[0]).await?;
        match absence {
            Absence::CutOff => {}
            Absence::Paused => machines.pause(&queries).await,
            Absence::Killed => machines.kill(&queries).await,
        }
        let mut news = links(&safekeepers, &ignorant);
        news.extend(links(&[witness], &queries));
        let commit =
            async || timeout(COMMIT_WITHIN, self.await_commit()).await.context("no commit")?;
        let commits = async {
            self.clients.hush_writers(&[]);
            commit().await?;
            self.await_reader(|member| member.name == witness.name).await?;
            // Or a query node that catches up with the witness would be right by luck.
            let last_commits = async {
                sleep(SETTLE / 2).await;
                commit().await?;
                machines.kill(&[&primaries, a, c].concat()).await;
                anyhow::Ok(())
            };
            let feed = links(&safekeepers, &[witness]);
            machines.network.trouble(feed, Trouble::Reset, last_commits).await
        };
        let outcome = machines.network.trouble(news, Trouble::Reset, commits).await;
        let is_set = match outcome {
            Err(error) if error.is::<Elapsed>() => false,
            outcome => outcome.map(|()| true)?,
        };

        let lost = self.clients.recorder.now();
        if is_set {
            machines.replace_disk(a[0], Some(&copy))?;
            self.start_all(&[&primaries, a, b].concat())?;
        } else {
            eprintln!("  the writers wait for pages, so it begins again");
            fs::remove_dir_all(&copy)?;
            self.start_all(b)?;
        }
        match absence {
            Absence::CutOff => {}
            Absence::Paused => machines.resume(&queries).await,
            Absence::Killed => self.start_all(&queries)?,
        }
        if is_set {
            self.ensure_it_waits_for(c, lost).await?;
        }
        Ok(is_set)
    }

    /// Vacuum and PostgreSQL's own processes write now and then, whatever the writers do.
    async fn copy_while_idle(&self, safekeeper: &Member) -> Result<PathBuf> {
        let mut copy = PathBuf::new();
        persist(async || {
            let _ = fs::remove_dir_all(&copy);
            let end = self.machines.status(safekeeper).await.flushed;
            let ensure_idle = async || {
                let status = self.machines.status(safekeeper).await;
                (status.flushed == end && status.commit == end)
                    .then_some(())
                    .context("the log moves")
            };
            sleep(SETTLE).await;
            // The copy pauses one of a bare majority. Copying in vain could hold off an election for ever.
            ensure_idle().await?;
            copy = self.machines.copy_disk(safekeeper).await?;
            ensure_idle().await
        })
        .await?;
        Ok(copy)
    }

    async fn ensure_it_waits_for(&self, absent: &[&Member], lost: Time) -> Result<()> {
        // An election takes one lease, and a starting safekeeper waits for one more at most.
        sleep(4 * self.machines.config.lease).await;
        let went_on = self.has_committed(lost);
        self.start_all(absent)?;
        ensure!(!went_on, "the cluster did not wait for the safekeeper that has the commits");
        Ok(())
    }

    /// No safekeeper knows better, so only what the readers have consumed keeps a term from being won.
    pub(super) async fn common_rollback(&mut self) -> Result<()> {
        let machines = self.machines;
        let safekeepers = self.shuffled(|member| member.role == Role::Safekeeper);
        let quorum =
            self.shuffled(|member| matches!(member.role, Role::Safekeeper | Role::Primary));
        let mut copies = Vec::new();
        machines.kill(&safekeepers).await;
        for safekeeper in &safekeepers {
            let copy = machines.cluster.dir().join(format!("old-{}", safekeeper.name));
            let disk = machines.cluster.node_dir(&safekeeper.name);
            super::machines::copy_tree(&disk, &copy).await?;
            copies.push((disk, copy));
        }
        self.start_all(&safekeepers)?;
        let copied = self.clients.recorder.now();
        persist(async || self.has_committed(copied).then_some(()).context("no commit")).await?;
        self.await_reader(|member| member.role == Role::Pageserver).await?;

        machines.kill(&quorum).await;
        for (disk, copy) in &copies {
            fs::rename(disk, copy.with_extension("own"))?;
            fs::rename(copy, disk)?;
        }
        self.start_all(&quorum)?;
        let waits = persist(async || {
            let statuses = machines.statuses().await;
            let mut problems = statuses.iter().filter_map(|(_, status)| status.problem.as_ref());
            let has_noticed =
                problems.any(|it| it.contains("which the safekeepers that answer lack"));
            has_noticed
                .then_some(())
                .context("the election did not wait for the log that was consumed")
        })
        .await;

        machines.kill(&quorum).await;
        for (safekeeper, (_, copy)) in safekeepers.iter().zip(&copies) {
            machines.replace_disk(safekeeper, Some(&copy.with_extension("own")))?;
        }
        self.start_all(&quorum)?;
        waits
    }

    /// Until one of these nodes has read all that is committed now.
    async fn await_reader(&self, counts: impl Fn(&Member) -> bool) -> Result<()> {
        let committed = self.machines.commit_position().await;
        persist(async || {
            let mut statuses = self.machines.statuses().await.into_iter();
            let has_read = statuses.any(|(it, status)| counts(it) && status.consumed >= committed);
            has_read.then_some(()).context("no pageserver has read the log")
        })
        .await
    }
}

fn links(from: &[&Member], to: &[&Member]) -> BTreeSet<Link> {
    from.iter().flat_map(|from| to.iter().map(|to| Link::new(&from.name, &to.name))).collect()
}
