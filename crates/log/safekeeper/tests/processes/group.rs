//! Safekeepers as real processes, and a writer that remembers every byte that it gave them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use base::{ClusterId, LogEnd, Lsn};
use logclient::protocol::seat;
use logclient::{Leader, Link, LogReader, campaign};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use node::{Member, NodeConfig, State, Status};
use pgformat::wal::{Encoder, SEGMENT_BYTES, segment_name};
use rand::RngCore;
use tempfile::TempDir;
use testkit::{Ports, patiently, wait_for, wait_until};

pub const CLUSTER: ClusterId = ClusterId(7_000_000_000_000_000_001);
pub const START: Lsn = Lsn(SEGMENT_BYTES);

pub struct Group {
    pub config: NodeConfig,
    processes: Vec<Option<Child>>,
    root: TempDir,
    _ports: Ports,
}

impl Group {
    pub async fn start(size: usize) -> Group {
        Group::start_with(size, |_| {}).await
    }

    pub async fn start_with(size: usize, adjust: impl FnOnce(&mut NodeConfig)) -> Group {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve());
        let mut config = configuration(size, ports.base);
        adjust(&mut config);
        let processes = (0..size).map(|_| None).collect();
        let mut group = Group { config, processes, root, _ports: ports };
        group.build_failing_disk();
        let first_record =
            Encoder::new(CLUSTER, LogEnd { end: START, ..LogEnd::default() }).noop(b"");
        for member in 0..size {
            safekeeper::format(&group.config_of(member), START, &first_record).unwrap();
            group.run(member);
        }
        group.wait_until_all_are_level().await;
        group
    }

    pub fn config_of(&self, member: usize) -> NodeConfig {
        let name = self.member(member).name.clone();
        NodeConfig { name, dir: self.dir(member), ..self.config.clone() }
    }

    pub fn member(&self, member: usize) -> &Member {
        &self.config.cluster.members[member]
    }

    pub fn link(&self, member: usize) -> Link {
        let Member { name, address, .. } = self.member(member);
        Link::to(&self.config.cluster, &seat(name, address))
    }

    pub fn dir(&self, member: usize) -> PathBuf {
        self.home(member).join("data")
    }

    fn home(&self, member: usize) -> PathBuf {
        self.root.path().join(&self.member(member).name)
    }

    fn build_failing_disk(&self) {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/failing_disk.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "failing_disk.so"]).arg(source);
        assert!(compiler.current_dir(&self.root).status().unwrap().success());
    }

    pub fn run(&mut self, member: usize) {
        self.run_as(member, &self.config_of(member));
    }

    pub fn run_as(&mut self, member: usize, config: &NodeConfig) {
        let home = self.home(member);
        fs::write(home.join("node.toml"), toml::to_string(config).unwrap()).unwrap();
        let process = Command::new(env!("CARGO_BIN_EXE_safekeeper-under-test"))
            .arg("node.toml")
            .env("LD_PRELOAD", self.root.path().join("failing_disk.so"))
            .stdin(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(home.join("log")).unwrap())
            .current_dir(home)
            .spawn();
        assert!(self.processes[member].replace(process.unwrap()).is_none());
    }

    pub fn kill(&mut self, member: usize) {
        if let Some(mut process) = self.processes[member].take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        let pid = Pid::from_raw(self.processes[member].as_ref().unwrap().id() as i32);
        kill(pid, signal).unwrap();
        // Its other threads run on, and acknowledge, until one of them has taken the signal.
        if signal == Signal::SIGSTOP {
            waitpid(pid, Some(WaitPidFlag::WUNTRACED)).unwrap();
        }
    }

    /// Ends the member, and takes what its machine remembers of it.
    pub fn shut_down(&mut self, member: usize) {
        self.kill(member);
        fs::remove_file(safekeeper::imprint_path(&self.config_of(member)).unwrap()).unwrap();
    }

    pub fn wipe(&mut self, member: usize) {
        self.kill(member);
        fs::remove_dir_all(self.dir(member)).unwrap();
    }

    /// Stops the member for a moment to copy its disk.
    pub fn back_up(&mut self, member: usize) {
        self.kill(member);
        let mut copy = Command::new("cp");
        copy.args(["-a", "data", "backup"]).current_dir(self.home(member));
        assert!(copy.status().unwrap().success());
        let imprint = safekeeper::imprint_path(&self.config_of(member)).unwrap();
        fs::copy(imprint, self.home(member).join("memory")).unwrap();
        self.run(member);
    }

    pub fn roll_back_with_memory(&mut self, member: usize) {
        self.roll_back(member);
        let imprint = safekeeper::imprint_path(&self.config_of(member)).unwrap();
        fs::copy(self.home(member).join("memory"), imprint).unwrap();
    }

    pub fn roll_back(&mut self, member: usize) {
        self.wipe(member);
        fs::rename(self.home(member).join("backup"), self.dir(member)).unwrap();
    }

    /// The names are those of `failing_disk.c`.
    pub fn set_disk_fault(&self, member: usize, fault: &str, is_on: bool) {
        let path = self.home(member).join(fault);
        if is_on { fs::write(path, "") } else { fs::remove_file(path) }.unwrap();
    }

    /// Ends a member that has had the fault "power-will-fail". Its log was synced, as always.
    pub fn lose_power(&mut self, member: usize) {
        self.kill(member);
        let synced = self.home(member).join("progress.synced");
        fs::rename(synced, self.dir(member).join("progress")).unwrap();
    }

    pub fn segment(&self, member: usize, at: Lsn) -> PathBuf {
        self.dir(member).join("wal").join(segment_name(at))
    }

    pub fn overwrite(&self, member: usize, at: Lsn, bytes: &[u8]) {
        let file = File::options().write(true).open(self.segment(member, at)).unwrap();
        file.write_all_at(bytes, at.0 % SEGMENT_BYTES).unwrap();
    }

    pub fn flip_bit(&self, member: usize, at: Lsn) {
        self.overwrite(member, at, &[self.stored(member, at, at + 1)[0] ^ 0x10]);
    }

    /// The bytes in the member's files, read without its help.
    pub fn stored(&self, member: usize, from: Lsn, until: Lsn) -> Vec<u8> {
        let segments = (from.0 / SEGMENT_BYTES..until.0.div_ceil(SEGMENT_BYTES))
            .map(|number| fs::read(self.segment(member, Lsn(number * SEGMENT_BYTES))))
            .map(|read| {
                let mut bytes = read.unwrap_or_default();
                bytes.resize(SEGMENT_BYTES as usize, 0);
                bytes
            });
        let bytes = segments.collect::<Vec<_>>().concat();
        bytes[(from.0 % SEGMENT_BYTES) as usize..][..until.bytes_since(from) as usize].to_vec()
    }

    pub fn log(&self, member: usize) -> String {
        fs::read_to_string(self.home(member).join("log")).unwrap_or_default()
    }

    pub async fn wait_for_log(&self, member: usize, text: &str) {
        wait_until(text, async || self.log(member).contains(text)).await;
    }

    /// Waits until the member has ended by itself, with an error that holds `text`.
    pub async fn wait_for_failure(&mut self, member: usize, text: &str) {
        let process = self.processes[member].as_mut().unwrap();
        let exit = wait_for("the safekeeper stops", async || process.try_wait().unwrap()).await;
        self.processes[member] = None;
        assert_eq!(exit.code(), Some(1));
        assert!(self.log(member).contains(text), "the error does not say \"{text}\"");
    }

    pub async fn status(&self, member: usize) -> Status {
        let (cluster, wait) = (&self.config.cluster, Duration::from_secs(1));
        node::admin::status_of(cluster, self.member(member), wait).await.unwrap_or_default()
    }

    /// Waits until each member that runs is a voter, and all have the same committed log.
    /// That takes a leader: without one, a member that lags stays where it is.
    pub async fn wait_until_all_are_level(&self) {
        wait_until("all safekeepers vote and have the same log", async || {
            let mut ends = Vec::new();
            for member in (0..self.processes.len()).filter(|it| self.processes[*it].is_some()) {
                let status = self.status(member).await;
                ends.push(status.flushed.filter(|_| status.state == State::Up));
                ends.push(status.commit);
            }
            ends.iter().all(|end| end.is_some() && *end == ends[0])
        })
        .await;
    }

    pub async fn lead(&self) -> Writer {
        Writer::of(patiently("a term is won", campaign(&self.config)).await.unwrap())
    }

    pub async fn read(&self, from: Lsn, until: Lsn) -> Vec<u8> {
        let (mut reader, mut bytes) = (LogReader::new(&self.config, from), Vec::new());
        while from + (bytes.len() as u64) < until {
            let chunk = patiently("the log is read", reader.next()).await.unwrap();
            assert_eq!(chunk.start, from + bytes.len() as u64);
            bytes.extend(chunk.bytes);
        }
        bytes.truncate(until.bytes_since(from) as usize);
        bytes
    }

    /// Checks that a reader gets all that `written` holds, and that every member's files hold it.
    pub async fn assert_all_have(&self, written: &Written) {
        assert!(self.read(written.start, written.end()).await == written.bytes);
        self.wait_until_all_are_level().await;
        for member in (0..self.processes.len()).filter(|it| self.processes[*it].is_some()) {
            let stored = self.stored(member, written.start, written.end());
            assert!(stored == written.bytes, "member {member} has another log");
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for member in 0..self.processes.len() {
            self.kill(member);
            if std::thread::panicking() {
                eprintln!("--- {}\n{}", self.member(member).name, self.log(member));
            }
        }
    }
}

/// The safekeepers, then a pageserver that a test may play itself.
fn configuration(size: usize, base_port: u16) -> NodeConfig {
    let mut text = format!(
        r#"name = "primary"
           dir = "unused"
           [cluster]
           id = {CLUSTER}
           secret = "open sesame"
           lease = "1s"
           retention = "1h"
           shards = 1
           postgres = {{ superuser = "unused", password = "unused", cache_bytes = 0 }}
           store = {{ bucket = "unused", endpoint = "http://127.0.0.1:1", access_key = "", secret_key = "" }}"#
    );
    for (index, port) in (0..=size).zip((base_port..).step_by(2)) {
        let role = if index < size { "safekeeper" } else { "pageserver" };
        text += &format!(
            r#"
            [[cluster.members]]
            name = "{role}-{index}"
            role = "{role}"
            address = "127.0.0.1:{port}"
            admin_address = "127.0.0.1:{}""#,
            port + 1
        );
    }
    toml::from_str(&text).unwrap()
}

pub struct Written {
    pub start: Lsn,
    pub bytes: Vec<u8>,
}

impl Written {
    pub fn end(&self) -> Lsn {
        self.start + self.bytes.len() as u64
    }
}

pub struct Writer {
    pub leader: Leader,
    pub encoder: Encoder,
    bytes: Vec<u8>,
}

impl Writer {
    pub fn of(leader: Leader) -> Writer {
        Writer { encoder: Encoder::new(CLUSTER, leader.inherited()), leader, bytes: Vec::new() }
    }

    pub fn end(&self) -> Lsn {
        self.encoder.log_end().end
    }

    /// Appends records of random bytes, and does not wait.
    pub fn append(&mut self, records: usize, record_bytes: usize) {
        let mut payload = vec![0; record_bytes];
        for _ in 0..records {
            rand::rng().fill_bytes(&mut payload);
            let record = self.encoder.noop(&payload);
            self.bytes.extend(&record);
            self.leader.append(record.into());
        }
    }

    pub async fn commit(&mut self, records: usize, record_bytes: usize) {
        self.append(records, record_bytes);
        let (mut progress, end) = (self.leader.progress(), self.end());
        let reached = progress.wait_for(|progress| progress.commit >= end || progress.deposed);
        assert!(!patiently("the log is committed", reached).await.unwrap().deposed);
    }

    pub fn committed(&self) -> Lsn {
        self.leader.progress().borrow().commit
    }

    /// All that has been committed since the election.
    pub fn written(&self) -> Written {
        let start = self.leader.inherited().end;
        Written {
            start,
            bytes: self.bytes[..self.committed().bytes_since(start) as usize].to_vec(),
        }
    }

    /// By then a majority has been silent for longer than any commit takes.
    pub async fn wait_until_lease_lapses(&self) {
        let progress = self.leader.progress();
        let has_lapsed = async || progress.borrow().lease_until < node::clock::BootTime::now();
        wait_until("the lease lapses", has_lapsed).await;
    }
}
