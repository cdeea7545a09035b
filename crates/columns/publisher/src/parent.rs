//! The pageserver's side: starts the publisher, keeps it informed, and starts it again if it dies.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::time::Duration;

use anyhow::{Context, Result};
use lake::metrics::{Counts, METRICS};
use node::NodeConfig;
use rows::TableId;
use tokio::time::{Instant, sleep, timeout};

use crate::messages::{Link, Orders, Report, Start};
use crate::{TICK, blame};

/// The subcommand of this same program that calls [`crate::run`].
pub const COMMAND: &str = "publisher";

const RESTART_PAUSE: Duration = Duration::from_millis(500);

/// A table that is suspected again rests four times as long, since each death costs the others a cut.
pub(crate) const SUSPECT_REST_MIN: Duration = Duration::from_secs(2);
const SUSPECT_REST_MAX: Duration = Duration::from_secs(3600);

/// Returns once another pageserver has claimed the lake. Dropping it kills the publisher.
pub async fn supervise(
    config: &NodeConfig,
    generation: u64,
    orders: impl Fn() -> Orders,
    mut hear: impl FnMut(Report),
) {
    let mut suspects = BTreeMap::<TableId, (Duration, Instant)>::new();
    blame::take(&config.dir);
    loop {
        let rests = suspects.iter().map(|(table, (_, until))| (*table, *until - Instant::now()));
        let rests = rests.filter(|(_, rest)| !rest.is_zero()).collect();
        let listen = |report: Report| {
            if report.published.is_some_and(|cut| cut.took.is_some()) {
                suspects.retain(|table, _| report.held_back.contains(table));
            }
            hear(report)
        };
        let later = config.cluster.until_layout_after(config.cluster.latest_layout_number());
        let outcome = tokio::select! {
            outcome = attend(config, generation, rests, &orders, listen) => outcome,
            // It knows the pageservers as they were when it began.
            _ = later => {
                blame::take(&config.dir);
                continue;
            }
        };
        let Err(error) = outcome else { return };
        hear(Report { problem: Some(format!("{error:#}")), ..Report::default() });
        for table in blame::take(&config.dir) {
            let last = suspects.get(&table).map_or(Duration::ZERO, |(rest, _)| *rest);
            let rest = (last * 4).clamp(SUSPECT_REST_MIN, SUSPECT_REST_MAX);
            suspects.insert(table, (rest, Instant::now() + rest));
        }
        sleep(RESTART_PAUSE).await;
    }
}

/// One life of the process.
async fn attend(
    config: &NodeConfig,
    generation: u64,
    suspects: BTreeMap<TableId, Duration>,
    orders: impl Fn() -> Orders,
    mut hear: impl FnMut(Report),
) -> Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    // Not by its path, where an upgrade may have put another version.
    let mut command = std::process::Command::new("/proc/self/exe");
    command.arg0("tidemark").arg(COMMAND).stdin(OwnedFd::from(theirs));
    let child = tokio::process::Command::from(command).kill_on_drop(true).spawn();
    let mut child = child.context("cannot start the publisher")?;

    let converse = async {
        let (mut link, mut counts) = (Link::new(ours)?, Counts::default());
        let layout = config.cluster.latest_layout();
        let (config, mut newest) = (toml::to_string(config)?, orders());
        link.send(&Start { config, layout, generation, suspects, retries: newest.retries }).await?;
        loop {
            link.send(&newest).await?;
            let report: Report = link.receive().await?;
            if report.counts != counts {
                METRICS.add(&report.counts, &std::mem::replace(&mut counts, report.counts.clone()));
            }
            if report.is_deposed {
                return anyhow::Ok(());
            }
            hear(report);
            sleep(TICK / 2).await;
            newest = orders();
        }
    };
    let Err(error) = converse.await else { return Ok(()) };
    match timeout(RESTART_PAUSE, child.wait()).await {
        Ok(Ok(status)) => {
            Err(anyhow::anyhow!("the publisher has ended ({status}), and is started again"))
        }
        _ => Err(error.context("the publisher is started again")),
    }
}
