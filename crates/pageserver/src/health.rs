//! What a pageserver says of itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lake::Lake;
use node::{State, Status};
use parking_lot::Mutex;

/// The most serious comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    Ingest,
    History,
    RefusedImage,
    Rebuild,
    Backlog,
    Upload,
    Store,
    Transcoding,
    Imaging,
    ImagingTables,
}

pub struct Health {
    status: Mutex<Status>,
    problems: Mutex<BTreeMap<Concern, String>>,
    lake: Mutex<Weak<Lake>>,
}

impl Health {
    pub fn new() -> Health {
        let status = Status { state: State::CatchingUp, ..Status::default() };
        Health { status: Mutex::new(status), problems: Mutex::default(), lake: Mutex::default() }
    }

    pub fn status(&self) -> Status {
        let problem = self.problems.lock().values().next().cloned();
        let mut status = Status { problem, ..self.status.lock().clone() };
        status.lost_objects.extend(self.lake.lock().upgrade().iter().flat_map(|lake| lake.lost()));
        status
    }

    /// The status names what this lake finds lost.
    pub fn watch(&self, lake: &Arc<Lake>) {
        *self.lake.lock() = Arc::downgrade(lake);
    }

    pub fn update(&self, change: impl FnOnce(&mut Status)) {
        change(&mut self.status.lock());
    }

    /// Shows the problem in the status, and in the log if it is news.
    pub fn report(&self, concern: Concern, problem: String) {
        if self.problems.lock().insert(concern, problem.clone()).as_ref() == Some(&problem) {
            return;
        }
        match concern {
            Concern::Ingest => tracing::error!("{problem}"),
            _ => tracing::warn!("{problem}"),
        }
    }

    pub fn clear(&self, concern: Concern) {
        self.problems.lock().remove(&concern);
    }
}
