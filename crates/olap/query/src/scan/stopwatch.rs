//! Times one partition of a scan, for `EXPLAIN ANALYZE`.

use std::task::Poll;
use std::time::Instant;

use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, Time};

pub struct Stopwatch {
    working: Time,
    /// For the store, or for a thread.
    waiting: Time,
    pending_since: Option<Instant>,
}

impl Stopwatch {
    pub fn new(metrics: &ExecutionPlanMetricsSet, partition: usize) -> Stopwatch {
        Stopwatch {
            working: MetricBuilder::new(metrics).elapsed_compute(partition),
            waiting: MetricBuilder::new(metrics).subset_time("elapsed_wait", partition),
            pending_since: None,
        }
    }

    pub fn time<T>(&mut self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        self.pending_since.take().into_iter().for_each(|since| self.waiting.add_elapsed(since));
        let (began, outcome) = (Instant::now(), poll());
        self.working.add_elapsed(began);
        self.pending_since = outcome.is_pending().then(Instant::now);
        outcome
    }
}
