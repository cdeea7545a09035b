//! What a pageserver says of itself.

use std::collections::BTreeMap;

use node::{State, Status};
use parking_lot::Mutex;

/// The most serious comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    Ingest,
    Rebuild,
    Backlog,
    Upload,
    Store,
    Transcoding,
    Imaging,
}

pub struct Health {
    status: Mutex<Status>,
    problems: Mutex<BTreeMap<Concern, String>>,
}

impl Health {
    pub fn new() -> Health {
        let status = Status { state: State::CatchingUp, ..Status::default() };
        Health { status: Mutex::new(status), problems: Mutex::default() }
    }

    pub fn status(&self) -> Status {
        let problem = self.problems.lock().values().next().cloned();
        Status { problem, ..self.status.lock().clone() }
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
