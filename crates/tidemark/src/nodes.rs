//! Starts and stops nodes as processes of their own. Nothing restarts one that ends.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::net::TcpListener;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use node::processes::{self, Processes};
use node::{ClusterConfig, Member, Role};

use crate::cluster_dir::{ClusterDir, PASSABLE, PRIVATE, ensure_dir, remove_dir, write_private};
use crate::restore::clean_stop;
use crate::{ERROR_PREFIX, progress, status};

pub const POLL_EVERY: Duration = Duration::from_millis(20);
const ANSWER_WITHIN: Duration = Duration::from_secs(60);
/// A process that was killed a moment ago may still hold its ports.
const PORT_FREE_WITHIN: Duration = Duration::from_secs(3);

/// A node that this command started.
pub struct Started {
    pub member: Member,
    child: Child,
    log_file: PathBuf,
    log_start: u64,
}

impl Started {
    /// The caller holds the cluster's lock, and has seen that the node is not running.
    pub async fn spawn(
        dir: &ClusterDir,
        cluster: &ClusterConfig,
        member: &Member,
    ) -> Result<Started> {
        let name = &member.name;
        if member.role.has_postmaster() {
            // A PostgreSQL may have outlived its node, and be holding the port.
            processes::end(&dir.homes_of(name)).await?;
        }
        await_free_ports(member).await?;
        if member.role == Role::Safekeeper {
            clean_stop::withdraw(dir)?;
        }
        Started::launch(dir, cluster, member, &[])
    }

    fn launch(
        dir: &ClusterDir,
        cluster: &ClusterConfig,
        member: &Member,
        options: &[&str],
    ) -> Result<Started> {
        let name = &member.name;
        ensure_dir(&dir.configs(), PRIVATE)?;
        ensure_dir(&dir.logs(), PRIVATE)?;
        ensure_node_dir(dir, member)?;
        let config_file = dir.config_file(name);
        write_private(&config_file, toml::to_string(&dir.node_config(cluster, name))?.as_bytes())?;

        let log_file = dir.log_file(name);
        let log = File::options().create(true).append(true).mode(0o600).open(&log_file);
        let log = log.with_context(|| format!("cannot open {}", log_file.display()))?;
        let log_start = log.metadata()?.len();
        let child = Command::new(std::env::current_exe()?)
            .args([&member.role.to_string(), "--config"])
            .arg(config_file)
            .arg("--own-session")
            .args(options)
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        Ok(Started { member: member.clone(), child, log_file, log_start })
    }

    /// Fails with the node's own reason if it has ended.
    pub fn check(&mut self) -> Result<()> {
        let Some(exit) = self.child.try_wait()? else { return Ok(()) };
        let reason = self.last_error().unwrap_or_else(|| exit.to_string());
        bail!("{} stopped: {reason} (see {})", self.member.name, self.log_file.display())
    }

    fn last_error(&self) -> Option<String> {
        const TAIL_BYTES: u64 = 16 * 1024;
        let mut log = File::open(&self.log_file).ok()?;
        let start = log.metadata().ok()?.len().saturating_sub(TAIL_BYTES).max(self.log_start);
        let mut tail = Vec::new();
        log.seek(SeekFrom::Start(start)).and_then(|_| log.read_to_end(&mut tail)).ok()?;
        let tail = String::from_utf8_lossy(&tail);
        tail.lines().rev().find_map(|line| line.strip_prefix(ERROR_PREFIX)).map(str::to_owned)
    }

    pub async fn await_answer(&mut self, cluster: &ClusterConfig) -> Result<()> {
        let deadline = Instant::now() + ANSWER_WITHIN;
        while status::ask(cluster, &self.member).await.is_none() {
            self.check()?;
            ensure!(
                Instant::now() < deadline,
                "{} does not answer (see {})",
                self.member.name,
                self.log_file.display()
            );
            tokio::time::sleep(POLL_EVERY).await;
        }
        Ok(())
    }
}

/// Starts those of `members` that are not running. The caller holds the cluster's lock.
pub async fn start_missing(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    members: impl Iterator<Item = &Member>,
    started: &mut Vec<Started>,
) -> Result<()> {
    let running = Processes::scan();
    let is_missing = |it: &&Member| running.started_with(&dir.config_file(&it.name)).is_none();
    let mut members: Vec<_> = members.filter(is_missing).collect();
    // Roles are ordered so that each comes after those that it needs.
    members.sort_by_key(|member| member.role);
    for member in members {
        started.push(Started::spawn(dir, cluster, member).await?);
    }
    Ok(())
}

/// Ends these nodes, and whatever they started.
pub async fn abandon(dir: &ClusterDir, nodes: &mut Vec<Started>) -> Result<()> {
    let homes: Vec<_> = nodes.iter().flat_map(|node| dir.homes_of(&node.member.name)).collect();
    processes::end(&homes).await?;
    for mut node in nodes.drain(..) {
        // One that has only just been executed may have had no command line to be found by.
        node.child.kill()?;
        node.child.wait()?;
    }
    Ok(())
}

pub fn ensure_node_dir(dir: &ClusterDir, member: &Member) -> Result<()> {
    ensure_dir(&dir.nodes(), PASSABLE)?;
    let mode = if member.role.has_postmaster() { PASSABLE } else { PRIVATE };
    ensure_dir(&dir.node_dir(&member.name), mode)
}

pub async fn await_free_ports(member: &Member) -> Result<()> {
    let deadline = Instant::now() + PORT_FREE_WITHIN;
    for address in [&member.address, &member.admin_address] {
        while let Err(error) = TcpListener::bind(address) {
            if error.kind() != ErrorKind::AddrInUse || Instant::now() > deadline {
                bail!(
                    "{} cannot listen on {address}: {error}; --port chooses other ports",
                    member.name
                );
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
    Ok(())
}

/// `tidemark node start`. Returns once the node answers, which may be before it has caught up.
pub async fn start(dir: &ClusterDir, name: &str) -> Result<()> {
    dir.load()?.member(name)?;
    let _lock = dir.lock().await?;
    // Whoever had the lock may have deleted this node.
    let cluster = dir.load()?;
    let member = cluster.member(name)?;

    // A process that does not answer may be dying of a signal that was sent just now.
    let deadline = Instant::now() + PORT_FREE_WITHIN;
    while let Some(process) = Processes::scan().started_with(&dir.config_file(name)) {
        if status::ask(&cluster, member).await.is_some() {
            progress(format_args!("{name} is already running."));
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{name} runs as process {} but does not answer; \"tidemark node stop {name}\" ends it",
            process.pid
        );
        tokio::time::sleep(POLL_EVERY).await;
    }

    let mut node = Started::spawn(dir, &cluster, member).await?;
    if let Err(error) = node.await_answer(&cluster).await {
        abandon(dir, &mut vec![node]).await?;
        return Err(error);
    }
    progress(format_args!("Started {name}."));
    Ok(())
}

/// Has a new process take over a gateway's port and sessions. False if this is no gateway that can give them.
pub async fn renew_gateway(dir: &ClusterDir, name: &str) -> Result<bool> {
    let (_lock, cluster) = (dir.lock().await?, dir.load()?);
    if gateway::Predecessor::find(&dir.node_config(&cluster, name)).is_none() {
        return Ok(false);
    }
    let mut heir = Started::launch(dir, &cluster, cluster.member(name)?, &["--take-over"])?;
    let own = || Processes::scan().started_with(&dir.config_file(name)).map(|it| it.pid);
    let deadline = Instant::now() + ANSWER_WITHIN;
    while own() != Some(heir.child.id()) {
        heir.check()?;
        ensure!(Instant::now() < deadline, "{name} does not make way for its new process");
        tokio::time::sleep(POLL_EVERY).await;
    }
    heir.await_answer(&cluster).await?;
    progress(format_args!("Restarted {name}, with its sessions."));
    Ok(true)
}

/// Says whether anything of the node still ran.
pub async fn end(dir: &ClusterDir, name: &str) -> Result<bool> {
    dir.load()?.member(name)?;
    let _lock = dir.lock().await?;
    processes::end(&dir.homes_of(name)).await
}

/// `tidemark node stop`.
pub async fn stop(dir: &ClusterDir, name: &str) -> Result<()> {
    match end(dir, name).await? {
        true => progress(format_args!("Stopped {name}.")),
        false => progress(format_args!("{name} was not running.")),
    }
    Ok(())
}

/// `tidemark down`. It stops a cluster that is half made, damaged or deleted too. Unless `now` is
/// given, it succeeds only if the bucket is known to have the whole log, whichever command put it there.
pub async fn down(dir: &ClusterDir, now: bool) -> Result<()> {
    let _lock = if dir.root().is_dir() { Some(dir.lock().await?) } else { None };
    let was_running = !Processes::scan().belonging_to(&dir.homes()).is_empty();
    let archive = async { clean_stop::archive_last_log(dir, &dir.load_as_running()?).await };
    let archived = if was_running && !now { Some(archive.await) } else { None };
    processes::end(&dir.homes()).await?;
    let why_unsaved = match archived {
        Some(archived) => archived.and_then(|position| clean_stop::note(dir, position)).err(),
        None => None,
    };
    if fs::exists(dir.cluster_file())? {
        // A rows-at that has just lost its PostgreSQL may be deleting its part at the same time.
        let _ = remove_dir(&dir.scratch());
    }
    match was_running {
        true => progress("Stopped the cluster."),
        false => progress(format_args!("Nothing was running in {}.", dir.root().display())),
    }
    let has_log = fs::exists(dir.cluster_file())? || fs::exists(dir.nodes())?;
    ensure!(
        now || !has_log || clean_stop::position(dir)?.is_some(),
        "the last of the log could not be put in the bucket: {:#}. Keep the safekeepers' disks; \
         \"tidemark up\" and then \"tidemark down\" try again",
        why_unsaved.unwrap_or_else(|| anyhow!("the cluster had stopped without that"))
    );
    Ok(())
}
