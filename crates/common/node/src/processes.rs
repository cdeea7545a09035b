//! Finds the processes of the nodes on this machine, and ends them.
//!
//! There are no pid files, which can be stale, or missing for a process that exists. A process
//! belongs to a node if it was started with that node's configuration file, or is a PostgreSQL that
//! works in that node's directory, or descends from one of those.

use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, setfsgid, setfsuid};

use crate::Role;

const ROLES: [Role; 7] = [
    Role::Store,
    Role::Safekeeper,
    Role::Pageserver,
    Role::Primary,
    Role::Gateway,
    Role::Query,
    Role::ReadReplica,
];

/// PostgreSQL gets this long to give back its shared memory, which outlives a killed process.
const QUIT_WITHIN: Duration = Duration::from_secs(2);
/// A killed process still finishes the disk write that it is in.
const DIE_WITHIN: Duration = Duration::from_secs(60);

const RETIRED_NAME: &std::ffi::CStr = c"tidemark (tls)";

/// From now on this process belongs to its node, but is not the node's own. For the main thread.
pub fn retire_this_one() {
    prctl::set_name(RETIRED_NAME).expect("the name is valid");
}

#[derive(Clone)]
pub struct Process {
    pub pid: u32,
    parent: u32,
    /// Tells this process from a later one with the same pid.
    started_at_tick: u64,
    is_postgres: bool,
    is_retired: bool,
    pub is_paused: bool,
}

impl Process {
    /// `None` once it has ended, whether or not its parent has collected it.
    pub fn read(pid: u32) -> Option<Process> {
        let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let (head, tail) = stat.rsplit_once(") ")?;
        // Numbered as in proc(5).
        let field = |number: usize| tail.split(' ').nth(number - 3);
        let (state, threads) = (field(3)?, field(20)?);
        if matches!(state, "Z" | "X") && matches!(threads, "0" | "1") {
            return None;
        }
        Some(Process {
            pid,
            parent: field(4)?.parse().ok()?,
            started_at_tick: field(22)?.parse().ok()?,
            is_postgres: head.ends_with("(postgres"),
            is_retired: head.as_bytes().ends_with(RETIRED_NAME.to_bytes()),
            is_paused: state == "T",
        })
    }

    pub fn is_alive(&self) -> bool {
        Process::read(self.pid).is_some_and(|now| now.started_at_tick == self.started_at_tick)
    }

    pub fn signal(&self, signal: Signal) {
        if self.is_alive() {
            // If this is refused, the process stays, and that is what gets reported.
            let _ = kill(Pid::from_raw(self.pid.cast_signed()), signal);
        }
    }

    /// The configuration file of `tidemark ROLE --config FILE`.
    fn config_file(&self) -> Option<PathBuf> {
        let line = fs::read(format!("/proc/{}/cmdline", self.pid)).ok()?;
        let mut arguments = line.split(|byte| *byte == 0).map(OsStr::from_bytes);
        let (program, role) = (Path::new(arguments.next()?), arguments.next()?);
        let (option, file) = (arguments.next()?, arguments.next()?);
        // The program may have been renamed, but then a command has started it.
        let is_ours = program.file_name()?.as_bytes().starts_with(b"tidemark")
            || arguments.any(|argument| argument == "--own-session");
        let is_role = ROLES.iter().any(|known| role == known.to_string().as_str());
        (is_ours && is_role && option == "--config").then(|| file.into())
    }

    fn working_dir(&self) -> Option<PathBuf> {
        let link = format!("/proc/{}/cwd", self.pid);
        match fs::read_link(&link) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => read_as_its_owner(&link),
            outcome => outcome.ok(),
        }
    }
}

/// Without `CAP_SYS_PTRACE`, as in most containers, root sees where a process works only as its user.
fn read_as_its_owner(link: &str) -> Option<PathBuf> {
    let owner = fs::symlink_metadata(link).ok().filter(|_| Uid::effective().is_root())?;
    let is_dumpable = prctl::get_dumpable().ok()?;
    // These ids are a thread's own, but changing them clears that flag for the whole process.
    let read = || {
        setfsgid(owner.gid().into());
        setfsuid(owner.uid().into());
        fs::read_link(link).ok()
    };
    let target = std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, read).ok()?.join().ok()?
    });
    if is_dumpable {
        let _ = prctl::set_dumpable(true);
    }
    target
}

/// One of the sizes in a process's `status` file, such as `VmRSS`. `None` once it has ended.
pub fn status_bytes(pid: u32, name: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let size = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    Some(size.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// All the machine's processes at about one moment, each with the path that says whose it is.
pub struct Processes(Vec<(Process, Option<PathBuf>)>);

impl Processes {
    pub fn scan() -> Processes {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let processes =
            entries.filter_map(|entry| Process::read(entry.file_name().to_str()?.parse().ok()?));
        let with_path = |process: Process| {
            let path =
                if process.is_postgres { process.working_dir() } else { process.config_file() };
            (process, path)
        };
        Processes(processes.map(with_path).collect())
    }

    /// A node's own process, paused or not.
    pub fn started_with(&self, config_file: &Path) -> Option<&Process> {
        let matching = self.0.iter().filter(|(_, path)| path.as_deref() == Some(config_file));
        // A child looks like its parent between fork and exec.
        matching
            .map(|(process, _)| process)
            .filter(|process| !process.is_retired)
            .min_by_key(|process| process.started_at_tick)
    }

    pub fn postmaster_of(&self, node: &Process) -> Option<&Process> {
        self.0
            .iter()
            .map(|(process, _)| process)
            .find(|child| child.parent == node.pid && child.is_postgres)
    }

    /// Those whose configuration file or working directory is at or below one of `homes`, and
    /// their descendants.
    pub fn belonging_to(&self, homes: &[PathBuf]) -> Vec<Process> {
        let at_home = |path: &PathBuf| homes.iter().any(|home| path.starts_with(home));
        self.with_descendants(|(_, path)| path.as_ref().is_some_and(at_home))
    }

    /// That process and its descendants.
    pub fn family_of(&self, pid: u32) -> Vec<Process> {
        self.with_descendants(|(process, _)| process.pid == pid)
    }

    fn with_descendants(
        &self,
        is_root: impl Fn(&(Process, Option<PathBuf>)) -> bool,
    ) -> Vec<Process> {
        let (mut found, mut others): (Vec<_>, Vec<_>) = self.0.iter().partition(|it| is_root(it));
        let mut visited = 0;
        while let Some((parent, _)) = found.get(visited) {
            found.extend(others.extract_if(.., |(child, _)| child.parent == parent.pid));
            visited += 1;
        }
        found.into_iter().map(|(process, _)| process.clone()).collect()
    }
}

/// Ends all that [belongs to](Processes::belonging_to) `homes`. Says whether there was anything.
pub async fn end(homes: &[PathBuf]) -> Result<bool> {
    let mut found_any = false;
    loop {
        let processes = Processes::scan().belonging_to(homes);
        if processes.is_empty() {
            return Ok(found_any);
        }
        found_any = true;

        // Stopped first, so that no primary starts a new PostgreSQL when its own quits. Nodes need
        // no warning: being killed at any moment is part of their job.
        let (postgres, ours): (Vec<_>, Vec<_>) =
            processes.iter().cloned().partition(|process| process.is_postgres);
        let signal_all = |processes: &[Process], signal| {
            processes.iter().for_each(|process| process.signal(signal))
        };
        signal_all(&ours, Signal::SIGSTOP);
        signal_all(&postgres, Signal::SIGQUIT);
        signal_all(&postgres, Signal::SIGCONT);
        survivor(&postgres, QUIT_WITHIN).await;

        signal_all(&processes, Signal::SIGKILL);
        if let Some(pid) = survivor(&processes, DIE_WITHIN).await {
            anyhow::bail!("process {pid} does not end; it may belong to another user");
        }
    }
}

async fn survivor(processes: &[Process], patience: Duration) -> Option<u32> {
    let deadline = Instant::now() + patience;
    for process in processes {
        while process.is_alive() {
            if Instant::now() > deadline {
                return Some(process.pid);
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
    None
}
