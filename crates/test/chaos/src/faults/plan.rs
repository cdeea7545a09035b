//! A plan: a cluster's shape, and episodes of faults. It is drawn from a seed, or read from a file.
//!
//! What a seed draws changes with every new kind of fault, so a plan that is to be kept is saved.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::kinds::{Fault, JOBS, KINDS, OF_REPLICAS, Victim};

const SPARES: u16 = 8;
const JOB_LEADS_MAX: Duration = Duration::from_secs(4);

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// For the clients' choices.
    pub seed: u64,
    /// Options for `tidemark up`.
    pub shape: String,
    /// Whether [the probes](crate::clients::Clients::probe) run too.
    pub probes: bool,
    /// Safekeepers that can be added. Once they are used up, faults that need one do nothing.
    #[serde(default)]
    pub spares: u16,
    /// Pageservers for so many shards run from the start, and wait for a split.
    #[serde(default)]
    pub shards_max: u32,
    #[serde(skip)]
    pub episodes: BTreeMap<u32, Vec<Fault>>,
}

/// A plan's file has one line of JSON for the plan itself, and one of these for each fault.
#[derive(Serialize, Deserialize)]
struct Line {
    episode: u32,
    #[serde(flatten)]
    fault: Fault,
}

impl Plan {
    /// Each episode is drawn from the seed and its own number, so any can be run without the others.
    pub fn draw(seed: u64, numbers: impl Iterator<Item = u32>) -> Plan {
        let episodes = numbers.map(|number| (number, episode(seed, number))).collect();
        Plan { seed, shape: shape(seed), probes: true, spares: SPARES, shards_max: 0, episodes }
    }

    /// Gives half of the episodes a job as well, and a quarter a job instead. The rest is as drawn.
    pub fn add_jobs(&mut self) {
        for (number, faults) in &mut self.episodes {
            let rng = &mut StdRng::seed_from_u64(!self.seed.rotate_left(32) ^ u64::from(*number));
            let job = Fault::draw(JOBS.choose_weighted(rng, |it| it.1).expect("weights"), rng);
            match rng.random_range(0..4) {
                0 => *faults = vec![job],
                1 | 2 if faults.iter().all(|fault| fault.tolerates(&job)) => {
                    // So that they strike in the middle of it, or at its commit.
                    let delay = job.lasts.min(JOB_LEADS_MAX).mul_f64(rng.random_range(0.0..1.5));
                    faults.iter_mut().for_each(|fault| fault.after += delay);
                    faults.insert(0, job);
                }
                _ => {}
            }
        }
    }

    /// Adds two read replicas, and to half of the episodes a fault of one. The rest is as drawn.
    pub fn add_replicas(&mut self) {
        self.shape += " --read-replicas 2";
        for (number, faults) in &mut self.episodes {
            let rng = &mut StdRng::seed_from_u64(self.seed.rotate_left(16) ^ u64::from(*number));
            let kind = *OF_REPLICAS.choose(rng).expect("it is not empty");
            let mut fault = Fault::draw(&(kind, 1, &[Victim::Replica]), rng);
            fault.after = faults[0].lasts.mul_f64(rng.random());
            if rng.random() && faults.iter().all(|it| it.tolerates(&fault) && fault.tolerates(it)) {
                faults.push(fault);
            }
        }
    }

    pub fn has_jobs(&self) -> bool {
        self.episodes.values().flatten().any(Fault::is_job)
    }

    pub fn load(path: &Path) -> Result<Plan> {
        let parse = || -> Result<Plan> {
            let text = fs::read_to_string(path)?;
            let mut lines = text.lines();
            let mut plan: Plan = serde_json::from_str(lines.next().unwrap_or_default())?;
            for line in lines {
                let Line { episode, fault } = serde_json::from_str(line)?;
                plan.episodes.entry(episode).or_default().push(fault);
            }
            Ok(plan)
        };
        parse().with_context(|| format!("cannot read a plan from {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut text = serde_json::to_string(self)? + "\n";
        for (&episode, faults) in &self.episodes {
            for fault in faults.iter().cloned() {
                text += &(serde_json::to_string(&Line { episode, fault })? + "\n");
            }
        }
        Ok(fs::write(path, text)?)
    }
}

/// The faults of one episode: one alone, or up to four that overlap.
fn episode(seed: u64, number: u32) -> Vec<Fault> {
    let rng = &mut StdRng::seed_from_u64(seed.rotate_left(32) ^ u64::from(number));
    let mut faults: Vec<Fault> = Vec::new();
    for _ in 0..*[1, 1, 2, 3, 4].choose(rng).expect("it is not empty") {
        let mut fault = Fault::draw(KINDS.choose_weighted(rng, |it| it.1).expect("weights"), rng);
        if let Some(previous) = faults.last() {
            fault.after = previous.after + previous.lasts.mul_f64(rng.random_range(0.0..1.2));
        }
        if faults.iter().all(|other| other.tolerates(&fault) && fault.tolerates(other)) {
            faults.push(fault);
        }
    }
    faults
}

/// Options for `tidemark up`. Caches and memory tables are small, so that pages, layers and
/// objects are always on the move.
fn shape(seed: u64) -> String {
    let rng = &mut StdRng::seed_from_u64(!seed);
    let choices: [(&str, &[&str]); 14] = [
        ("--safekeepers", &["3", "3", "3", "5"]),
        ("--shards", &["1", "1", "2"]),
        ("--store-latency", &["0s", "0s", "20ms..200ms", "20ms..200ms", "2s..5s"]),
        ("--retention", &["24h", "30s", "10s", "2s"]),
        ("--primary-cache", &["8MB", "32MB"]),
        ("--memory-table", &["4MB", "16MB"]),
        ("--set", &["shared_buffers=4MB", "shared_buffers=16MB"]),
        ("--query-nodes", &["1", "2"]),
        ("--cut-interval", &["500ms", "2s", "10s"]),
        ("--tail-memory", &["1MB", "1GB"]),
        ("--pageserver-disk", &["64MB", "16GB"]),
        // The second wraps around within a minute or so.
        ("--first-xid", &["1000000", "4294900000"]),
        ("--own-backends", &["0", "0", "32"]),
        ("--pool-size", &["8", "32"]),
    ];
    let choose = |(option, values): (_, &[_])| [option, *values.choose(rng).expect("some")];
    choices.into_iter().flat_map(choose).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_fault_is_in_a_kept_plan() {
        let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/plans")).unwrap();
        let plans = files.map(|file| Plan::load(&file.unwrap().path()).unwrap());
        let faults: Vec<_> = plans.flat_map(|plan| plan.episodes.into_values().flatten()).collect();
        for (kind, ..) in KINDS.iter().chain(JOBS) {
            assert!(faults.iter().any(|fault| fault.kind == *kind), "no plan has {kind:?}");
        }
    }
}
