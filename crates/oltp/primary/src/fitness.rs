//! Whether a primary could work, beyond who answers it. Its lease needs neither pages nor a disk.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use base::Lsn;
use logclient::{Census, Directory};
use pageclient::PageClient;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::pace::Waits;
use crate::throttle::Throttle;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const DISK_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Far longer than a busy machine takes.
const STALL_MAX: Duration = Duration::from_secs(10);

/// Well below that, so that a fault which all primaries share makes none look better than the leader.
const PROOF_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Attempts {
    /// Of the one that is under way.
    began: Option<Instant>,
    succeeded: Option<Instant>,
}

type Probe = Mutex<Attempts>;

#[derive(Clone, Default)]
pub struct Fitness {
    disk: Arc<Probe>,
    ingest: Arc<Probe>,
}

impl Fitness {
    pub fn watch(
        dir: PathBuf,
        disk_waits: Arc<Mutex<Waits>>,
        safekeepers: Directory,
        pages: PageClient,
        throttle: Throttle,
    ) -> Fitness {
        let fitness = Fitness::default();
        let disk = Arc::downgrade(&fitness.disk);
        // A thread of its own, which nothing waits for if it hangs.
        std::thread::spawn(move || probe_disk(&disk, &disk_waits, &dir));
        tokio::spawn(probe_ingest(Arc::downgrade(&fitness.ingest), safekeepers, pages, throttle));
        fitness
    }

    pub fn disk_hangs(&self) -> bool {
        has_stalled(&self.disk)
    }

    /// Whether the replicas of some shard that it reaches are all behind the log, and stand still.
    pub fn pageservers_stand_still(&self) -> bool {
        has_stalled(&self.ingest)
    }

    /// To take over, it is not enough that nothing has been found wrong yet.
    pub fn is_proven(&self) -> bool {
        let is_recent = |at: Instant| at.elapsed() < PROOF_AGE_MAX;
        [&self.disk, &self.ingest].iter().all(|it| it.lock().succeeded.is_some_and(is_recent))
    }

    pub fn complaint(&self) -> Option<String> {
        match (self.disk_hangs(), self.pageservers_stand_still()) {
            (true, _) => Some("its disk hangs".to_owned()),
            (_, true) => Some("the pageservers that it reaches do not follow the log".to_owned()),
            _ => None,
        }
    }
}

fn has_stalled(probe: &Probe) -> bool {
    probe.lock().began.is_some_and(|began| began.elapsed() > STALL_MAX)
}

/// It does not sync, since PostgreSQL does not. An error is no stall, and is met by whoever writes.
/// A success counts from when it began, or two primaries with slow disks would depose each other.
fn probe_disk(probe: &Weak<Probe>, waits: &Mutex<Waits>, dir: &Path) {
    while let Some(probe) = probe.upgrade() {
        let began = Instant::now();
        probe.lock().began = Some(began);
        waits.lock().begin();
        let written = tempfile::tempfile_in(dir).and_then(|mut file| file.write_all(b"\n"));
        // The first boot makes the directory.
        let has_failed = written.is_err_and(|error| error.kind() != ErrorKind::NotFound);
        *probe.lock() = Attempts { began: None, succeeded: (!has_failed).then_some(began) };
        if !waits.lock().end() {
            std::thread::sleep(DISK_PROBE_INTERVAL);
        }
    }
}

async fn probe_ingest(
    probe: Weak<Probe>,
    safekeepers: Directory,
    pages: PageClient,
    mut throttle: Throttle,
) {
    let mut furthest = throttle.until_applied_beyond(Lsn::ZERO).await;
    while let Some(probe) = probe.upgrade() {
        let census = safekeepers.census_when(Census::is_confirmed).await;
        let commit = census.reports.values().map(|it| it.commit.end).max();
        probe.lock().began = Some(Instant::now());
        tokio::select! {
            biased;
            applied = throttle.until_applied_beyond(furthest) => furthest = applied,
            () = pages.until_applied(commit.unwrap_or_default()) => {}
        }
        *probe.lock() = Attempts { began: None, succeeded: Some(Instant::now()) };
        sleep(PROBE_INTERVAL).await;
    }
}
