//! What is done to the cluster during a run.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use node::Role;
use testkit::Cluster;
use tokio::time::{interval, sleep};

use crate::batch::{self, Batch};

const PAUSE: Duration = Duration::from_millis(800);
const PAUSE_EVERY: Duration = Duration::from_secs(5);
const RESTART_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, ValueEnum)]
pub enum Trouble {
    /// The job as it is. Over 30 minutes, its gauges show whether the hot rows' cost levels off
    None,
    /// The writers alone, to see what the analysts cost them
    NoAnalysts,
    /// Each safekeeper in turn stops for 800 ms every 5 s
    Pauses,
    /// The store answers nothing, for the first three quarters of the run
    StalledStore,
    /// No cut is made, for the first three quarters of the run
    StoppedTranscoder,
    /// After a tenth of the run, and likewise the next five. It is started again after 10 s
    KilledPrimary,
    KilledSafekeeper,
    KilledPageserver,
    KilledQueryNode,
    Handover,
    /// Of every node in turn
    Restart,
    /// 20 million rows go into another table in one transaction. The next three need them
    Load,
    /// 5 million of them are updated
    Update,
    /// CREATE INDEX CONCURRENTLY on them
    Index,
    VacuumFull,
    /// 20 million rows go into a table that the same transaction makes
    LoadNew,
    /// 5 million bookings are updated
    UpdateBookings,
    /// One transaction has 3 million
    Subtransactions,
    /// A pg_dump stays open for the whole run. Give `up` a --primary-cache of a tenth of the data
    Dump,
    /// 100 a second
    TemporaryTables,
}

impl Trouble {
    pub fn bench_options(self) -> &'static [&'static str] {
        if matches!(self, Trouble::NoAnalysts) { &["--analysts", "0"] } else { &[] }
    }

    /// It begins after a tenth of the run, and is finished even if the run ends first.
    pub fn batch(self) -> Option<Batch> {
        match self {
            Trouble::Load => Some(batch::LOAD),
            Trouble::Update => Some(batch::UPDATE),
            Trouble::Index => Some(batch::INDEX),
            Trouble::VacuumFull => Some(batch::VACUUM_FULL),
            Trouble::LoadNew => Some(batch::LOAD_NEW),
            Trouble::UpdateBookings => Some(batch::UPDATE_BOOKINGS),
            Trouble::Subtransactions => Some(batch::SUBTRANSACTIONS),
            _ => None,
        }
    }

    pub async fn make(self, cluster: &Cluster, length: Duration) {
        let kill = async |name: &str| {
            sleep(length / 10).await;
            cluster.kill(name).await;
            sleep(RESTART_AFTER).await;
            cluster.start_node(name).await;
        };
        match self {
            Trouble::Pauses => {
                let mut ticks = interval(PAUSE_EVERY);
                for name in safekeepers(cluster).iter().cycle() {
                    ticks.tick().await;
                    cluster.pause(name).await;
                    sleep(PAUSE).await;
                    cluster.resume(name).await;
                }
            }
            Trouble::StalledStore | Trouble::StoppedTranscoder => {
                match self {
                    Trouble::StalledStore => {
                        drop(cluster.tidemark(&["store-faults", "--stall"]).await)
                    }
                    _ => cluster.hold_transcoder(),
                }
                sleep(length * 3 / 4).await;
                self.mend(cluster).await;
            }
            Trouble::KilledPrimary => kill(&cluster.leader().await.name).await,
            Trouble::KilledPageserver => kill(&uploader(cluster).await).await,
            Trouble::KilledQueryNode => kill("query-1").await,
            Trouble::KilledSafekeeper => kill("safekeeper-1").await,
            Trouble::Handover | Trouble::Restart => {
                sleep(length / 10).await;
                cluster.tidemark(&[&self.to_string()]).await;
            }
            Trouble::Dump => batch::hold_a_dump(cluster).await,
            Trouble::TemporaryTables => batch::make_temporary_tables(cluster).await,
            _ => {}
        }
    }

    /// The run may have ended in the middle of [`Trouble::make`].
    pub async fn mend(self, cluster: &Cluster) {
        match self {
            Trouble::Pauses => {
                for name in safekeepers(cluster) {
                    cluster.resume(&name).await;
                }
            }
            Trouble::StalledStore => {
                cluster.tidemark(&["store-faults", "--clear", "--latency", "2s..5s"]).await;
            }
            Trouble::StoppedTranscoder => cluster.release_transcoder(),
            Trouble::KilledPrimary
            | Trouble::KilledSafekeeper
            | Trouble::KilledPageserver
            | Trouble::KilledQueryNode => {
                for node in cluster.status().await.nodes.iter().filter(|it| it.pids.is_empty()) {
                    cluster.start_node(&node.name).await;
                }
            }
            _ => {}
        }
    }
}

/// For the help.
pub fn list() -> String {
    let values = Trouble::value_variants().iter().filter_map(Trouble::to_possible_value);
    let lines = values.map(|it| {
        format!("\n  {:<20}{}", it.get_name(), it.get_help().cloned().unwrap_or_default())
    });
    format!("Troubles:{}", String::from_iter(lines))
}

fn safekeepers(cluster: &Cluster) -> Vec<String> {
    cluster.config().with_role(Role::Safekeeper).map(|member| member.name.clone()).collect()
}

/// The replica whose loss costs more.
async fn uploader(cluster: &Cluster) -> String {
    let is_first = cluster.metric("pageserver-1", "tidemark_pageserver_generation").await > 0.0;
    format!("pageserver-{}", if is_first { 1 } else { 2 })
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}
