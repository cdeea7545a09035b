//! Which cuts this node knows to be of the cluster's history. It answers from no other.
//!
//! A bucket cannot tell of itself that it is not a copy's, which went its own way. So a pageserver must
//! have compared a cut with the log, in this process or in an earlier one on this disk.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use base::{Lsn, OtherHistory};
use feed::{FeedClient, Target};
use lake::Cut;
use logclient::CommitRounds;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// The follower and the Iceberg catalog can be at different cuts.
const MARKS_MAX: usize = 8;

/// How long another engine's request waits for a pageserver to compare a new cut.
pub const CATALOG_WAIT: Duration = Duration::from_secs(20);

pub struct Vouched {
    file: PathBuf,
    /// Newest first.
    marks: Mutex<VecDeque<String>>,
    feed: FeedClient,
    rounds: Arc<CommitRounds>,
}

impl Vouched {
    /// A file that is lost, old or torn matches no cut, and so only costs a wait.
    pub fn open(dir: &Path, feed: FeedClient, rounds: Arc<CommitRounds>) -> Vouched {
        let file = dir.join("vouched-cut");
        let before_start = std::fs::read_to_string(&file).unwrap_or_default();
        let marks = Mutex::new(before_start.lines().map(str::to_owned).collect());
        Vouched { file, marks, feed, rounds }
    }

    pub fn covers(&self, cut: &Cut) -> bool {
        cut.position == Lsn::ZERO || self.marks.lock().contains(&mark_of(cut))
    }

    /// Waits for as long as the pageservers are away, unless the log ends before the cut.
    pub async fn check(&self, cut: &Cut) -> Result<()> {
        if self.covers(cut) {
            return Ok(());
        }
        let target = Target { position: cut.position, catalog: cut.catalog.clone() };
        let ends_before = async { self.rounds.committed_position().await < cut.position };
        tokio::select! {
            true = ends_before => {
                bail!("{}", OtherHistory { what: "the columnar view", position: cut.position })
            }
            outcome = self.feed.confirm(cut.cursor.clone(), &target) => outcome?,
        }
        let lines = {
            let (mut marks, mark) = (self.marks.lock(), mark_of(cut));
            marks.retain(|other| *other != mark);
            marks.push_front(mark);
            marks.truncate(MARKS_MAX);
            marks.make_contiguous().join("\n")
        };
        tokio::fs::write(&self.file, lines).await.ok();
        Ok(())
    }

    pub async fn check_until(&self, cut: &Cut, deadline: Instant) -> Result<()> {
        timeout_at(deadline, self.check(cut)).await.map_err(|_| {
            anyhow!(
                "no pageserver answers, so this node cannot tell whether the bucket's view at {} is \
                 of this cluster's history",
                cut.position
            )
        })?
    }
}

fn mark_of(cut: &Cut) -> String {
    format!("{} {:?}", cut.position, cut.cursor.fingerprint)
}
