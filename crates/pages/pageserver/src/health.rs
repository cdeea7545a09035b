//! What a pageserver says of itself.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lake::Lake;
use node::bucket::{Unprotected, retry};
use node::{State, Status};
use parking_lot::Mutex;

use crate::metrics::METRICS;
use crate::repair::Losses;

/// The store's client repeats a request for minutes before it gives an error.
const STORE_SILENCE_MAX: Duration = Duration::from_secs(30);

/// A store that has given no answer for so long is away, and one that has given no quick one is slow.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
const QUICK_ANSWER: Duration = Duration::from_millis(500);

/// The most serious comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    Ingest,
    History,
    Moved,
    RefusedImage,
    Rebuild,
    LastCopy,
    FullDisk,
    Backlog,
    Upload,
    Store,
    Safekeepers,
    Split,
    Transcoding,
    Imaging,
    ImagingTables,
    LostLog,
    Twin,
    Loans,
}

pub struct Health {
    pub losses: Losses,
    status: Mutex<Status>,
    problems: Mutex<BTreeMap<Concern, String>>,
    /// Why nothing is deleted. It lasts, so it must hide no other problem.
    unprotected: Mutex<Option<String>>,
    lake: Mutex<Weak<Lake>>,
    /// Those to the store that are under way, oldest first.
    requests: Mutex<Vec<Weak<Request>>>,
    answered: Mutex<Instant>,
    answered_quickly: Mutex<Instant>,
}

pub struct Request {
    began: Instant,
    /// Of its last attempt. Another request's answer does not take it back.
    pub failure: Mutex<Option<String>>,
}

impl Health {
    pub fn new() -> Health {
        let process = Some(rand::random());
        let status = Status { state: State::CatchingUp, process, ..Status::default() };
        let (losses, problems, unprotected, lake, requests) = Default::default();
        let [answered, answered_quickly] = [Instant::now(); 2].map(Mutex::new);
        Health {
            losses,
            status: Mutex::new(status),
            problems,
            unprotected,
            lake,
            requests,
            answered,
            answered_quickly,
        }
    }

    pub fn status(&self) -> Status {
        let first = self.problems.lock().first_key_value().map(|(it, why)| (*it, why.clone()));
        let problem = first.map(|(concern, problem)| match (concern, self.losses.problem()) {
            // That may be why the layer cannot be made again.
            (Concern::LostLog, Some(loss)) => format!("{loss}; {problem}"),
            _ => problem,
        });
        let problem = problem.or_else(|| self.silence_of_store(Instant::now()));
        let problem = problem.or_else(lake::stuck_request);
        let problem = problem.or_else(|| self.losses.problem());
        let problem = problem.or_else(|| self.unprotected.lock().clone());
        let mut status = Status { problem, ..self.status.lock().clone() };
        status.is_store_away = self.is_store_away();
        status.lost_objects.extend(self.lake.lock().upgrade().iter().flat_map(|lake| lake.lost()));
        status.lost_objects.extend(self.losses.keys());
        status.lost_objects.sort();
        status.lost_objects.dedup();
        status
    }

    /// A request to the store is under way until this is dropped.
    pub fn begin_request(&self) -> Arc<Request> {
        let request = Arc::new(Request { began: Instant::now(), failure: Mutex::default() });
        let mut requests = self.requests.lock();
        requests.retain(|request| request.strong_count() > 0);
        requests.push(Arc::downgrade(&request));
        request
    }

    /// Repeats a request until the store answers it. After so many failures, each is a problem.
    pub async fn until_answered<T, F>(&self, quiet_failures: usize, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (request, mut failures) = (self.begin_request(), 0);
        let failed = |error: &object_store::Error| {
            failures += 1;
            if failures > quiet_failures {
                self.note_failure(&request, error);
            }
        };
        let answer = retry::persist(attempt, failed).await;
        self.note_answer(&request);
        answer
    }

    pub fn note_failure(&self, request: &Request, error: &object_store::Error) {
        METRICS.store_errors.inc();
        let problem = format!("the object store is failing: {error}");
        *request.failure.lock() = Some(problem.clone());
        self.report(Concern::Store, problem);
    }

    pub fn note_protection(&self, lack: Option<&Unprotected>) {
        let problem = lack.map(|why| format!("nothing is deleted from the bucket: {why}"));
        if std::mem::replace(&mut *self.unprotected.lock(), problem.clone()) != problem {
            problem.inspect(|problem| tracing::warn!("{problem}"));
        }
    }

    /// By the store's last answer.
    pub fn may_delete(&self) -> bool {
        self.unprotected.lock().is_none()
    }

    /// Repeats a task of many requests until it succeeds. If that takes too long, its error is a problem.
    pub async fn persevere<T, F>(&self, pause: Duration, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let request = self.begin_request();
        loop {
            let failure = match attempt().await {
                Ok(answer) => return answer,
                Err(error) => format!("{error:#}"),
            };
            tracing::warn!("{failure}");
            if request.began.elapsed() > STORE_SILENCE_MAX {
                *request.failure.lock() = Some(failure);
            }
            tokio::time::sleep(pause).await;
        }
    }

    fn note_answer(&self, request: &Request) {
        *self.answered.lock() = Instant::now();
        if request.began.elapsed() < QUICK_ANSWER {
            *self.answered_quickly.lock() = Instant::now();
        }
        self.clear(Concern::Store);
    }

    pub fn is_store_away(&self) -> bool {
        let oldest = self.requests.lock().iter().find_map(Weak::upgrade);
        oldest.is_some_and(|it| it.began.max(*self.answered.lock()).elapsed() > STORE_PATIENCE)
    }

    /// Every replica makes a small request every few seconds.
    pub fn is_store_slow(&self) -> bool {
        self.answered_quickly.lock().elapsed() > STORE_PATIENCE
    }

    pub fn silence_of_store(&self, now: Instant) -> Option<String> {
        let requests = Vec::from_iter(self.requests.lock().iter().filter_map(Weak::upgrade));
        if let Some(failure) = requests.iter().find_map(|it| it.failure.lock().clone()) {
            return Some(failure);
        }
        let waited = now - requests.first()?.began;
        (waited > STORE_SILENCE_MAX).then(|| {
            format!("the object store is failing: a request has waited for {} s", waited.as_secs())
        })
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

    /// Shows the problem for as long as this is polled.
    pub async fn keep_reporting(&self, concern: Concern, problem: String) -> Infallible {
        struct Shown<'a>(&'a Health, Concern);
        impl Drop for Shown<'_> {
            fn drop(&mut self) {
                self.0.clear(self.1);
            }
        }
        self.report(concern, problem);
        let _shown = Shown(self, concern);
        std::future::pending().await
    }

    pub fn has(&self, concern: Concern) -> bool {
        self.problems.lock().contains_key(&concern)
    }

    pub fn clear(&self, concern: Concern) {
        self.problems.lock().remove(&concern);
    }
}
