//! The cores and memory that each role uses, and the load itself.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use node::Role;
use node::processes::Processes;
use serde::Serialize;

/// Linux reports CPU time in these on every architecture.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy, Default, Serialize)]
pub struct RoleUsage {
    /// The mean over the run, for all the role's nodes together.
    pub cores: f64,
    /// At the end, with shared memory counted once.
    pub memory_mb: u64,
}

/// Sampled throughout, because a process that ends takes its account with it.
pub struct Usage {
    homes: Vec<(Role, Vec<PathBuf>)>,
    started: Instant,
    ticks_by_pid: HashMap<u32, u64>,
    ticks_by_role: BTreeMap<String, u64>,
}

impl Usage {
    pub fn start(homes: Vec<(Role, Vec<PathBuf>)>) -> Usage {
        let mut usage = Usage {
            homes,
            started: Instant::now(),
            ticks_by_pid: HashMap::new(),
            ticks_by_role: BTreeMap::new(),
        };
        usage.sample();
        usage.ticks_by_role.clear();
        usage
    }

    pub fn sample(&mut self) -> Vec<(String, u32)> {
        let processes = tokio::task::block_in_place(|| self.processes());
        let ticks: HashMap<_, _> =
            processes.iter().filter_map(|(_, pid)| Some((*pid, cpu_ticks(*pid)?))).collect();
        for (role, pid) in &processes {
            let of = |ticks: &HashMap<u32, u64>| ticks.get(pid).copied().unwrap_or(0);
            *self.ticks_by_role.entry(role.clone()).or_default() +=
                of(&ticks).saturating_sub(of(&self.ticks_by_pid));
        }
        self.ticks_by_pid = ticks;
        processes
    }

    pub fn finish(mut self) -> BTreeMap<String, RoleUsage> {
        let processes = self.sample();
        let seconds = self.started.elapsed().as_secs_f64();
        let usage = |(role, ticks): (String, u64)| {
            let of_role = processes.iter().filter(|(other, _)| *other == role);
            let memory_mb = of_role.filter_map(|(_, pid)| memory_kb(*pid)).sum::<u64>() >> 10;
            (role, RoleUsage { cores: ticks as f64 / TICKS_PER_SECOND / seconds, memory_mb })
        };
        tokio::task::block_in_place(|| self.ticks_by_role.into_iter().map(usage).collect())
    }

    fn processes(&self) -> Vec<(String, u32)> {
        let all = Processes::scan();
        let of_role = |(role, homes): &(Role, Vec<PathBuf>)| {
            let role = role.to_string();
            all.belonging_to(homes).into_iter().map(move |process| (role.clone(), process.pid))
        };
        self.homes
            .iter()
            .flat_map(of_role)
            .chain([("load".to_owned(), std::process::id())])
            .collect()
    }
}

/// The time for which the machine's host has kept its cores waiting, as proc(5) counts it.
pub fn stolen_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = stat.split_whitespace().nth(8).and_then(|field| field.parse::<f64>().ok());
    ticks.unwrap_or_default() / TICKS_PER_SECOND
}

fn cpu_ticks(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User time and system time, which proc(5) numbers 14 and 15.
    stat.rsplit_once(") ")?
        .1
        .split(' ')
        .skip(11)
        .take(2)
        .map(|field| field.parse::<u64>().ok())
        .sum()
}

fn memory_kb(pid: u32) -> Option<u64> {
    let summary = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    summary
        .lines()
        .find_map(|line| line.strip_prefix("Pss:"))?
        .trim()
        .strip_suffix(" kB")?
        .parse()
        .ok()
}
