//! The last cut that this node knows to be of the cluster's history. After a restart it may read that one unasked.

use std::path::{Path, PathBuf};

use lake::Cut;
use parking_lot::Mutex;

pub struct Vouched {
    file: PathBuf,
    before_start: String,
    since_start: Mutex<Option<String>>,
}

impl Vouched {
    pub fn open(dir: &Path) -> Vouched {
        let file = dir.join("vouched-cut");
        let before_start = std::fs::read_to_string(&file).unwrap_or_default();
        Vouched { file, before_start, since_start: Mutex::default() }
    }

    /// Once it has had one, a running node follows the bucket.
    pub fn covers(&self, cut: &Cut) -> bool {
        self.since_start.lock().is_some() || self.before_start == mark_of(cut)
    }

    /// A file that is lost, old or torn matches no cut, and so only costs a wait.
    pub async fn note(&self, cut: &Cut) {
        let mark = mark_of(cut);
        if self.since_start.lock().replace(mark.clone()).as_ref() != Some(&mark) {
            tokio::fs::write(&self.file, mark).await.ok();
        }
    }
}

fn mark_of(cut: &Cut) -> String {
    format!("{} {:?}", cut.position, cut.cursor.fingerprint)
}
