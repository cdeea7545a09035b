//! Carries out a [`plan`]. Each fault heals what it broke before it returns.

mod hardware;
mod hostile;
mod jobs;
pub mod kinds;
mod lasting;
mod machines;
mod membership;
mod network;
pub mod plan;
mod rollbacks;
mod scenarios;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use nix::sys::signal::Signal;
use node::processes::{Process, Processes};
use node::{Member, Role, State};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::clients::{Shared, persist};
use hardware::Dial;
pub use jobs::await_bystander;
use kinds::{Fault, Kind, Victim};
pub use machines::{Machines, copy_tree};
use network::{Link, Trouble};

/// A few seconds, more than S3 allows a signature, more than the retention, and years.
const CLOCK_JUMPS_SECONDS: [i64; 4] = [5, 20 * 60, 2 * 86_400, 3650 * 86_400];
/// Long enough to meet an upload, or a layer that is written.
const BETWEEN_WRITES: Duration = Duration::from_secs(2);

/// Injects these faults, and gives the names of those that found a victim, even if one fails.
pub async fn inject(
    machines: &Machines,
    clients: &Arc<Shared>,
    faults: &[Fault],
) -> (Vec<String>, Result<()>) {
    let leader = machines.leader().await;
    let mut taken: Vec<&str> = Vec::new();
    let mut strikes = Vec::new();
    for fault in faults {
        let mut rng = StdRng::seed_from_u64(fault.seed);
        let candidates = machines.members().into_iter().filter(|member| {
            let is_taken = fault.needs_node() && taken.contains(&member.name.as_str());
            !is_taken && fault.victim == victim_kind(member, leader)
        });
        let Some(victim) = candidates.choose(&mut rng) else { continue };
        taken.extend(fault.needs_node().then_some(victim.name.as_str()));
        strikes.push(Strike {
            machines,
            clients,
            fault,
            victim,
            rng,
            is_contained: are_contained(faults),
        });
    }
    let names = strikes.iter().map(|strike| strike.fault.to_string()).collect();
    let outcomes = join_all(strikes.into_iter().map(async |mut strike| {
        let Strike { fault, victim, .. } = strike;
        sleep(fault.after).await;
        eprintln!("  {}: {fault}, {}, {:?}", clients.recorder.now(), victim.name, fault.lasts);
        strike.perform().await.with_context(|| fault.to_string())
    }));
    let outcomes = outcomes.await;
    machines.scrap_retired().await;
    (names, outcomes.into_iter().collect())
}

/// Whether these are only jobs, so that every node is up and all others must be served.
pub fn are_contained(faults: &[Fault]) -> bool {
    faults.iter().all(Fault::is_job)
}

fn victim_kind(member: &Member, leader: Option<&Member>) -> Victim {
    match member.role {
        Role::Primary if leader.is_some_and(|leader| leader.name == member.name) => Victim::Leader,
        Role::Primary => Victim::WaitingPrimary,
        Role::Safekeeper => Victim::Safekeeper,
        Role::Pageserver => Victim::Pageserver,
        Role::Gateway => Victim::Gateway,
        Role::Store => Victim::Store,
        Role::Query => Victim::Query,
        Role::ReadReplica => Victim::Replica,
    }
}

/// One fault on its way.
struct Strike<'a> {
    machines: &'a Machines,
    clients: &'a Arc<Shared>,
    fault: &'a Fault,
    victim: &'a Member,
    rng: StdRng,
    /// See [`are_contained`].
    is_contained: bool,
}

impl Strike<'_> {
    async fn perform(&mut self) -> Result<()> {
        let Strike { machines, victim, .. } = *self;
        let lasts = self.fault.lasts;
        match self.fault.kind {
            Kind::Kill => self.down_for(lasts, || Ok(())).await?,
            Kind::Restart => {
                for _ in 0..3 {
                    self.down_for(Duration::ZERO, || Ok(())).await?;
                    sleep(self.up_to(lasts / 2).max(Duration::from_millis(20))).await;
                }
            }
            Kind::Pause => {
                machines.cluster.pause(&victim.name).await;
                sleep(lasts).await;
                machines.cluster.resume(&victim.name).await;
            }
            Kind::KillProcess => {
                self.some_process()?.signal(Signal::SIGKILL);
                sleep(lasts).await;
                self.restart_if_stopped().await?;
            }
            Kind::PauseProcess => {
                let process = self.some_process()?;
                process.signal(Signal::SIGSTOP);
                sleep(lasts).await;
                process.signal(Signal::SIGCONT);
            }
            Kind::EmptyDisk => self.down_for(lasts, || machines.replace_disk(victim, None)).await?,
            Kind::OldDisk => {
                let copy = machines.copy_disk(victim).await?;
                // Longer than its peers need to witness that it has gone further.
                sleep(lasts + Duration::from_secs(1)).await;
                let down = self.up_to(lasts);
                self.down_for(down, || machines.replace_disk(victim, Some(&copy))).await?;
            }
            Kind::FullDisk => {
                let bytes = ["0", "5000", "1000000"].choose(&mut self.rng).expect("some");
                machines.limit_files(victim, bytes).await?;
                sleep(lasts + BETWEEN_WRITES).await;
                machines.limit_files(victim, "unlimited").await?;
                self.restart_if_stopping().await?;
            }
            Kind::NoSpace => {
                machines.filled.lock().insert(victim.name.clone());
                machines.hardware.set(
                    &victim.name,
                    Dial::NoOverwrites,
                    self.rng.random_range(0..2),
                )?;
                self.turn(Dial::NoSpace, 1, lasts + BETWEEN_WRITES).await?;
                self.restart_if_stopping().await?;
            }
            Kind::FailedSync => {
                self.turn(Dial::SyncsFail, 1, lasts + BETWEEN_WRITES).await?;
                self.restart_if_stopping().await?;
            }
            Kind::HungDisk => self.turn(Dial::DiskHangs, 1, lasts).await?,
            Kind::ClockJump => {
                let seconds = CLOCK_JUMPS_SECONDS.choose(&mut self.rng).expect("some");
                let seconds = if self.rng.random() { *seconds } else { -seconds };
                eprintln!("  the clock of {} jumps by {seconds} s", victim.name);
                self.turn(Dial::ClockAheadSeconds, seconds, lasts + BETWEEN_WRITES).await?;
            }
            Kind::FlippedBits | Kind::FlippedBitsAnywhere => self.flip_bits().await?,
            Kind::Isolation
            | Kind::OneWayPartition
            | Kind::PartialPartition
            | Kind::Split
            | Kind::Delay
            | Kind::Loss
            | Kind::Resets
            | Kind::BlackHole
            | Kind::LostReplies => {
                let (links, trouble) = self.network_trouble();
                machines.network.trouble(links, trouble, sleep(lasts)).await;
            }
            Kind::SlowStore => self.trouble_store(&["--latency", "2s..5s"]).await?,
            Kind::FailingStore => self.trouble_store(&["--errors", "50%"]).await?,
            Kind::StalledStore => self.trouble_store(&["--stall"]).await?,
            Kind::LyingStore => self.turn(Dial::ReadsLie, 1, lasts + BETWEEN_WRITES).await?,
            Kind::Compaction => self.compact_for(lasts).await,
            Kind::Replacement => self.replace_safekeeper().await?,
            Kind::Resize => self.resize().await?,
            Kind::Reshard | Kind::AbandonedReshard => self.reshard().await?,
            Kind::Handover => {
                // Another fault may leave nobody to take over.
                let _ = timeout(lasts, machines.operate(&["handover"])).await;
            }
            Kind::StrandedLeader => self.stranded_leader().await?,
            Kind::FailoverInFailover => self.failover_in_failover().await?,
            Kind::QuietDeposal => self.quiet_deposal().await?,
            Kind::OvertakenCommit => self.overtaken_commit().await?,
            Kind::KillEverything => self.kill_everything().await?,
            Kind::ColdStart => self.cold_start().await?,
            Kind::MajorityCrash => self.majority_crash().await?,
            Kind::HiddenRollback => self.hidden_rollback().await?,
            Kind::CommonRollback => self.common_rollback().await?,
            Kind::LoneWitness => self.lone_witness().await?,
            Kind::MajorityCannotSync => self.majority_cannot_sync().await?,
            Kind::SlowNode => self.slow_node().await?,
            Kind::VanishedClient => self.vanished_client().await?,
            Kind::LostZone => self.lost_zone().await?,
            Kind::KillPublisher
            | Kind::KillWorkers
            | Kind::BulkLoad
            | Kind::BulkUpdate
            | Kind::BulkUpdateOfReceipts
            | Kind::CreateTableAs
            | Kind::CreateIndexConcurrently
            | Kind::VacuumFull
            | Kind::Subtransactions
            | Kind::HeldDump
            | Kind::TemporaryTables
            | Kind::HostileValue
            | Kind::HostileStatement => self.job().await?,
        }
        Ok(())
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.random())
    }

    async fn down_for(&self, time: Duration, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        self.machines.kill(&[self.victim]).await;
        meanwhile()?;
        sleep(time).await;
        self.machines.start_node(self.victim)
    }

    async fn restart_if_stopped(&self) -> Result<()> {
        match self.machines.is_running(self.victim) {
            true => Ok(()),
            false => self.down_for(Duration::ZERO, || Ok(())).await,
        }
    }

    /// A node that has just met a failure may be on its way out.
    async fn restart_if_stopping(&self) -> Result<()> {
        sleep(Duration::from_millis(500)).await;
        self.restart_if_stopped().await
    }

    /// The command is killed if it takes longer.
    async fn compact_for(&self, time: Duration) {
        let mut command = self.machines.cluster.command(&["checkpoint", "--compact"]);
        let _ = timeout(time, testkit::try_run(&mut command)).await;
    }

    async fn turn(&self, dial: Dial, value: i64, time: Duration) -> Result<()> {
        self.machines.hardware.set(&self.victim.name, dial, value)?;
        sleep(time).await;
        self.machines.hardware.set(&self.victim.name, dial, 0)
    }

    fn some_process(&mut self) -> Result<Process> {
        let (cluster, name) = (&self.machines.cluster, &self.victim.name);
        let (scan, all) = (Processes::scan(), cluster.processes(name));
        let supervisor = scan.started_with(&cluster.config_file(name)).context("it is down")?;
        let choices = [Some(supervisor), scan.postmaster_of(supervisor), all.choose(&mut self.rng)];
        Ok(choices.into_iter().flatten().choose(&mut self.rng).unwrap_or(supervisor).clone())
    }

    /// Under the running node, which then restarts, so that it reads what it had in memory.
    async fn flip_bits(&mut self) -> Result<()> {
        let Strike { machines, victim, .. } = *self;
        let mut files = machines.files(victim);
        if self.fault.kind == Kind::FlippedBitsAnywhere {
            // Not in a program: that would be damage to memory.
            files.retain(|file| file.extension().is_none_or(|extension| extension != "so"));
            files.extend(machines.unnamed_files(victim));
        } else if victim.role == Role::Primary {
            files.retain(|file| file.ends_with("tidemark.cache"));
        }
        machines::flip_bits(&files, &mut self.rng)?;
        sleep(self.fault.lasts).await;
        self.down_for(Duration::ZERO, || Ok(())).await?;
        // A node may refuse a damaged disk. Its operator then gives it an empty one.
        persist(async || {
            sleep(Duration::from_millis(100)).await;
            if !machines.is_running(victim) {
                eprintln!("  {} refuses its disk, and gets an empty one", victim.name);
                machines.replace_disk(victim, None)?;
                return machines.start_node(victim);
            }
            (machines.status(victim).await.state != State::Down).then_some(()).context("no answer")
        })
        .await
    }

    fn network_trouble(&mut self) -> (BTreeSet<Link>, Trouble) {
        let (victim, rng) = (self.victim.name.as_str(), &mut self.rng);
        // Spares too, since one may join meanwhile.
        let names = || self.machines.config.members.iter().map(|member| member.name.as_str());
        let every_link = || names().flat_map(|from| names().map(move |to| Link::new(from, to)));
        let of_victim = |link: &Link| link.from == victim || link.to == victim;
        let links = match self.fault.kind {
            Kind::OneWayPartition => {
                let is_deaf = rng.random();
                let end = |link: &Link| victim == if is_deaf { &link.to } else { &link.from };
                every_link().filter(end).collect()
            }
            Kind::PartialPartition => {
                let odds = |link: &Link| if of_victim(link) { 0.35 } else { 0.05 };
                let cut = every_link().filter(|link| rng.random_bool(odds(link)));
                cut.flat_map(|link| [link.reversed(), link]).collect()
            }
            Kind::Split => {
                let side: Vec<_> = names().filter(|name| *name == victim || rng.random()).collect();
                let is_inside = |name: &String| side.contains(&name.as_str());
                every_link().filter(|link| is_inside(&link.from) != is_inside(&link.to)).collect()
            }
            Kind::LostReplies => every_link().filter(|link| link.from == victim).collect(),
            _ => every_link().filter(of_victim).collect(),
        };
        let trouble = match self.fault.kind {
            Kind::Delay => Trouble::Delay(self.up_to(Duration::from_millis(600))),
            Kind::Loss => Trouble::Loss(self.rng.random_range(0.01..0.4)),
            Kind::Resets => Trouble::Reset,
            Kind::BlackHole => Trouble::BlackHole,
            Kind::LostReplies => Trouble::LostReplies,
            _ => Trouble::Cut,
        };
        (links, trouble)
    }

    async fn trouble_store(&self, options: &[&str]) -> Result<()> {
        let set = async |options: &[&str]| {
            let arguments = [&["store-faults"], options].concat();
            self.machines
                .cluster
                .try_tidemark(&arguments)
                .await
                .map(drop)
                .map_err(anyhow::Error::msg)
        };
        // Another fault may have the store down just now.
        persist(async || set(options).await).await?;
        sleep(self.fault.lasts + BETWEEN_WRITES).await;
        persist(async || set(&["--clear"]).await).await
    }
}
