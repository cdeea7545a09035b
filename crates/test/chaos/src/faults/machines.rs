//! The cluster as so many machines: their processes, their disks, and the network between them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::future::join_all;
use nix::sys::signal::Signal;
use node::processes::{Process, Processes};
use node::{ClusterConfig, Member, NodeConfig, Role, State};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use testkit::{Cluster, wait_until};
use tokio::process::Command;

use super::hardware::Hardware;
use super::network::{Link, Network};
use crate::clients::Endpoints;

const OPERATORS_FILE: &str = "operator.toml";
const STATUS_WITHIN: Duration = Duration::from_millis(500);
/// Of the cluster's hundred ports, `up` takes the first.
const FIRST_SPARE_PORT: u16 = 70;
const FIRST_NEW_PAGESERVER_PORT: u16 = 40;

pub struct Machines {
    pub cluster: Cluster,
    /// With the nodes' own addresses, which no fault affects. It has spare and retired safekeepers too.
    pub config: ClusterConfig,
    pub network: Network,
    pub hardware: Hardware,
    /// Safekeepers that have never run. The next is last.
    spares: Mutex<Vec<String>>,
    retired: Mutex<BTreeSet<String>>,
    /// The nodes whose disks have had no space in this episode.
    pub filled: Mutex<BTreeSet<String>>,
}

impl Machines {
    /// Creates a cluster, and starts it again with each node dialling through the proxies.
    pub async fn start(options: &[&str], spare_count: u16, shards_max: u32) -> Result<Machines> {
        let cluster = Cluster::start_with(options).await;
        cluster.down().await;
        let mut config = cluster.config();
        let ports = (cluster.port() + FIRST_NEW_PAGESERVER_PORT..).step_by(2);
        for (index, port) in (2 * config.shards..2 * shards_max).zip(ports) {
            let (name, role, shard) =
                (format!("pageserver-{}", index + 1), Role::Pageserver, index / 2);
            let [address, admin_address] = [port, port + 1].map(|it| format!("127.0.0.1:{it}"));
            config.members.push(Member { name, role, address, admin_address, shard });
        }
        let mut operators = NodeConfig {
            cluster: config.clone(),
            ..NodeConfig::load(&cluster.config_file("gateway-1"))?
        };
        // A split tells every node of these addresses.
        let mut network = Network::default();
        for new in operators.cluster.members.iter_mut().filter(|it| it.shard >= config.shards) {
            for address in [&mut new.address, &mut new.admin_address] {
                *address = network.route(Link::new(Link::ANYONE, &new.name), address).await?;
            }
        }
        fs::write(cluster.dir().join(OPERATORS_FILE), toml::to_string(&operators)?)?;
        let mut spares = Vec::new();
        for number in (0..spare_count).rev() {
            let name = format!("safekeeper-{}", 11 + number);
            let port = cluster.port() + FIRST_SPARE_PORT + 2 * number;
            let [address, admin_address] = [port, port + 1].map(|it| format!("127.0.0.1:{it}"));
            config.members.push(Member::safekeeper(&name, &address, &admin_address));
            spares.push(name);
        }
        let mut machines = Machines {
            config,
            cluster,
            network,
            hardware: Hardware::new()?,
            spares: Mutex::new(spares),
            retired: Mutex::default(),
            filled: Mutex::default(),
        };
        for member in machines.config.members.clone() {
            machines.reroute(&member.name).await?;
        }
        for member in machines.members() {
            machines.start_node(member)?;
        }
        Ok(machines)
    }

    async fn reroute(&mut self, name: &str) -> Result<()> {
        let mut cluster = self.config.clone();
        for peer in cluster.members.iter_mut().filter(|peer| peer.name != name) {
            for address in [&mut peer.address, &mut peer.admin_address] {
                *address = self.network.route(Link::new(name, &peer.name), address).await?;
            }
            if peer.role == Role::Store {
                cluster.store.endpoint = Some(format!("http://{}", peer.address));
            }
        }
        let config = NodeConfig { name: name.into(), dir: self.cluster.node_dir(name), cluster };
        Ok(fs::write(self.cluster.config_file(name), toml::to_string(&config)?)?)
    }

    /// The nodes that are meant to be running.
    pub fn members(&self) -> Vec<&Member> {
        let (spares, retired) = (self.spares.lock(), self.retired.lock());
        let is_in_service =
            |it: &&Member| !spares.contains(&it.name) && !retired.contains(&it.name);
        self.config.members.iter().filter(is_in_service).collect()
    }

    /// Starts new safekeepers on empty disks, if so many are left.
    pub fn start_spares<const N: usize>(&self) -> Result<Option<[&Member; N]>> {
        let mut spares = self.spares.lock();
        let Some(kept) = spares.len().checked_sub(N) else { return Ok(None) };
        let new = spares.drain(kept..).map(|name| self.config.member(&name));
        let new = new.collect::<Result<Vec<_>>>()?;
        new.iter().try_for_each(|member| self.start_node(member))?;
        Ok(new.try_into().ok())
    }

    pub fn retire(&self, member: &Member) {
        self.retired.lock().insert(member.name.clone());
    }

    pub async fn scrap_retired(&self) {
        let retired = self.retired.lock().clone();
        let members = self.config.members.iter().filter(|it| retired.contains(&it.name));
        self.kill(&members.collect::<Vec<_>>()).await;
        retired.iter().for_each(|name| drop(fs::remove_dir_all(self.cluster.node_dir(name))));
    }

    /// Runs a command as on an operator's own machine, which has only a configuration file.
    pub async fn operate(&self, arguments: &[&str]) -> Result<()> {
        let mut command = self.cluster.command(arguments);
        command.arg("--config").arg(self.cluster.dir().join(OPERATORS_FILE));
        testkit::try_run(&mut command).await.map(drop).map_err(anyhow::Error::msg)
    }

    pub fn endpoints(&self) -> Endpoints {
        let urls = |role| {
            let members = self.config.with_role(role);
            members.map(|member| self.config.postgres.url(&member.address)).collect::<Vec<_>>()
        };
        let mut replicas = urls(Role::ReadReplica);
        let gateway = self.config.with_role(Role::Gateway).next().filter(|_| !replicas.is_empty());
        let address = gateway.and_then(|it| self.config.readers_address(it, Role::ReadReplica));
        replicas.extend(address.map(|it| self.config.postgres.url(&it)));
        Endpoints {
            replicas,
            oltp: urls(Role::Gateway).remove(0),
            primaries: urls(Role::Primary),
            olap: urls(Role::Query),
        }
    }

    /// The node's child processes that run this subcommand.
    pub fn children(&self, name: &str, subcommand: &str) -> Vec<Process> {
        let runs_it = |process: &Process| {
            let line = fs::read(format!("/proc/{}/cmdline", process.pid)).unwrap_or_default();
            line.split(|byte| *byte == 0).nth(1) == Some(subcommand.as_bytes())
        };
        self.cluster.processes(name).into_iter().filter(runs_it).collect()
    }

    /// The position at which an outside reader gets this table.
    pub async fn published_position(&self, table: &str) -> Result<Lsn> {
        let summary = self.cluster.snapshot_summary(table).await.map_err(anyhow::Error::msg)?;
        let position = summary["tidemark.lsn"].as_str().and_then(|text| text.parse().ok());
        position.with_context(|| format!("{summary} names no position"))
    }

    pub fn is_running(&self, member: &Member) -> bool {
        let config_file = self.cluster.config_file(&member.name);
        Processes::scan().started_with(&config_file).is_some()
    }

    /// As a service manager would: `tidemark node start` would write the configuration again.
    pub fn start_node(&self, member: &Member) -> Result<()> {
        let log = self.cluster.dir().join(format!("logs/{}.log", member.name));
        let log = File::options().create(true).append(true).open(log)?;
        fs::create_dir_all(self.cluster.node_dir(&member.name))?;
        let mut command = Command::new(Cluster::binary());
        self.hardware.install(&mut command, &member.name, self.cluster.dir())?;
        command
            .args([&member.role.to_string(), "--config"])
            .arg(self.cluster.config_file(&member.name))
            .arg("--own-session")
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        Ok(())
    }

    /// All of them in one sweep, and again until none is left.
    pub async fn kill(&self, members: &[&Member]) {
        let home = |member: &&Member| {
            [self.cluster.config_file(&member.name), self.cluster.node_dir(&member.name)]
        };
        let homes: Vec<_> = members.iter().flat_map(home).collect();
        let sweep = async || {
            let processes = Processes::scan().belonging_to(&homes);
            processes.iter().for_each(|process| process.signal(Signal::SIGKILL));
            processes.is_empty()
        };
        wait_until("nodes to die", sweep).await;
        // A dying process loses the command line that it is found by before it lets go of its ports.
        for address in members.iter().flat_map(|member| [&member.address, &member.admin_address]) {
            wait_until("a port to be free", async || TcpListener::bind(address).is_ok()).await;
        }
    }

    pub async fn pause(&self, members: &[&Member]) {
        join_all(members.iter().map(|member| self.cluster.pause(&member.name))).await;
    }

    pub async fn resume(&self, members: &[&Member]) {
        join_all(members.iter().map(|member| self.cluster.resume(&member.name))).await;
    }

    pub async fn status(&self, member: &Member) -> node::Status {
        node::admin::status_of(&self.config, member, STATUS_WITHIN).await.unwrap_or_default()
    }

    pub async fn statuses(&self) -> Vec<(&Member, node::Status)> {
        join_all(self.members().into_iter().map(async |it| (it, self.status(it).await))).await
    }

    /// The primary that says that it leads, in the highest term.
    pub async fn leader(&self) -> Option<&Member> {
        let primaries = self.config.with_role(Role::Primary);
        let statuses = join_all(primaries.map(async |it| (it, self.status(it).await))).await;
        let leading = statuses.into_iter().filter(|(_, status)| status.state == State::Leading);
        leading.max_by_key(|(_, status)| status.term).map(|(member, _)| member)
    }

    pub async fn commit_position(&self) -> Option<Lsn> {
        self.statuses().await.into_iter().filter_map(|(_, status)| status.commit).max()
    }

    /// Fails unless a primary leads, and every node is up and has the log up to `position`.
    pub async fn ensure_whole(&self, position: Option<Lsn>) -> Result<()> {
        let statuses = self.statuses().await;
        let is_behind = |status: &node::Status| {
            matches!(status.state, State::Down | State::CatchingUp)
                || status.flushed.or(status.consumed).is_some_and(|has| Some(has) < position)
        };
        let behind = statuses.iter().filter(|(_, status)| is_behind(status));
        let describe = |(it, status): &(&Member, node::Status)| {
            let (name, state, has) = (&it.name, status.state, status.flushed.or(status.consumed));
            format!("{name} is {state:?} at {has:?}, with the problem {:?}", status.problem)
        };
        let behind: Vec<_> = behind.map(describe).collect();
        ensure!(behind.is_empty(), "{}", behind.join("; "));
        ensure!(statuses.iter().any(|(_, it)| it.state == State::Leading), "no primary leads");
        Ok(())
    }

    /// Copies the disk as a snapshot of its volume would: with nothing moving.
    pub async fn copy_disk(&self, member: &Member) -> Result<PathBuf> {
        let copy = self.cluster.dir().join(format!("copy-of-{}", member.name));
        self.cluster.pause(&member.name).await;
        let copied = copy_tree(&self.cluster.node_dir(&member.name), &copy).await;
        self.cluster.resume(&member.name).await;
        copied.map(|()| copy)
    }

    /// Gives a node that is down another disk, or an empty one.
    pub fn replace_disk(&self, member: &Member, copy: Option<&Path>) -> Result<()> {
        let dir = self.cluster.node_dir(&member.name);
        fs::remove_dir_all(&dir)?;
        Ok(copy.map_or(Ok(()), |copy| fs::rename(copy, dir))?)
    }

    /// Makes every write beyond so many bytes of a file fail.
    pub async fn limit_files(&self, member: &Member, bytes: &str) -> Result<()> {
        for process in self.cluster.processes(&member.name) {
            let options = [format!("--pid={}", process.pid), format!("--fsize={bytes}:")];
            if let Err(error) = testkit::try_run(Command::new("prlimit").args(options)).await {
                ensure!(!process.is_alive(), "{error}");
            }
        }
        Ok(())
    }

    /// The files in the node's directory.
    pub fn files(&self, member: &Member) -> Vec<PathBuf> {
        let mut files = Vec::new();
        list_files(&self.cluster.node_dir(&member.name), &mut files);
        files
    }

    /// Those that were there, and that the node still has open or mapped, as far as `/proc` shows.
    pub fn unnamed_files(&self, member: &Member) -> Vec<PathBuf> {
        let dir = self.cluster.node_dir(&member.name);
        let is_unnamed = |target: PathBuf| {
            target.starts_with(&dir) && target.to_string_lossy().ends_with(" (deleted)")
        };
        let processes = self.cluster.processes(&member.name).into_iter();
        let tables = processes
            .flat_map(|it| ["fd", "map_files"].map(|table| format!("/proc/{}/{table}", it.pid)));
        let links = tables.flat_map(fs::read_dir).flatten().flatten().map(|link| link.path());
        links.filter(|link| fs::read_link(link).is_ok_and(is_unnamed)).collect()
    }
}

pub fn flip_bits(files: &[PathBuf], rng: &mut StdRng) -> Result<()> {
    for path in files {
        let Ok(file) = File::options().read(true).write(true).open(path) else { continue };
        let length = file.metadata()?.len();
        // Damage to a small file tends to stop the node, and then the rest goes untested.
        if length == 0 || (length < 4096 && !rng.random_ratio(1, 8)) {
            continue;
        }
        for _ in 0..rng.random_range(1..=16) {
            let (offset, mut byte) = (rng.random_range(0..length), [0]);
            if file.read_exact_at(&mut byte, offset).is_ok() {
                file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
            }
        }
    }
    Ok(())
}

pub async fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    let copied = testkit::try_run(copy.args(["-a", "--sparse=always"]).args([from, to])).await;
    copied.map(drop).map_err(anyhow::Error::msg).context("cannot copy a directory")
}

/// A running node deletes files, so those that vanish are passed over.
fn list_files(dir: &Path, files: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => list_files(&entry.path(), files),
            Ok(kind) if kind.is_file() => files.push(entry.path()),
            _ => {}
        }
    }
}
