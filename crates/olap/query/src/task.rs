//! Work in the background that any number of readers may wait for.

use std::sync::Arc;

use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

/// It is given up when its last clone is dropped.
#[derive(Clone)]
pub struct Task<T> {
    outcome: watch::Receiver<Option<T>>,
    _work: Arc<AbortOnDropHandle<()>>,
}

impl<T: Clone + Send + Sync + 'static> Task<T> {
    /// `done` is notified once the outcome can be had.
    pub fn spawn(done: Arc<Notify>, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (sender, outcome) = watch::channel(None);
        let work = tokio::spawn(async move {
            sender.send_replace(Some(work.await));
            done.notify_one();
        });
        Task { outcome, _work: AbortOnDropHandle::new(work).into() }
    }

    pub fn outcome(&self) -> Option<T> {
        self.outcome.borrow().clone()
    }

    pub async fn wait(&self) -> T {
        let _ = self.outcome.clone().wait_for(Option::is_some).await;
        // Its work ends without an outcome only as the process does.
        let Some(outcome) = self.outcome() else { return std::future::pending().await };
        outcome
    }
}
