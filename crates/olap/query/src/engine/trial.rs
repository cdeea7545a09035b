//! Finds out that a query which looked short is not, and moves all its tasks to other threads.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

/// Of all its threads. Elapsed time would make every query long on a busy node.
const CPU_TIME_MAX: Duration = Duration::from_millis(50);

tokio::task_local!(static TRIAL: Arc<Trial>);

#[derive(Default)]
pub struct Trial {
    cpu_nanos: AtomicU64,
    is_long: Notify,
    moved_to: OnceLock<Handle>,
}

impl Trial {
    /// That of the task that is running.
    pub fn current() -> Option<Arc<Trial>> {
        TRIAL.try_with(Arc::clone).ok()
    }

    pub async fn proves_long(&self) {
        self.is_long.notified().await
    }

    /// Each task goes there when it is next woken.
    pub fn move_to(&self, threads: Handle) {
        self.moved_to.get_or_init(|| threads);
    }

    /// Counts the time that `part` takes, and that of the tasks that it starts.
    pub async fn timed<T>(self: Arc<Self>, part: impl Future<Output = T>) -> T {
        let mut part = pin!(TRIAL.scope(self.clone(), part));
        poll_fn(|context| {
            let began = thread_time();
            let progress = part.as_mut().poll(context);
            let nanos = (thread_time() - began).as_nanos() as u64;
            let spent = self.cpu_nanos.fetch_add(nanos, Ordering::Relaxed) + nanos;
            if Duration::from_nanos(spent) > CPU_TIME_MAX {
                self.is_long.notify_one();
            }
            progress
        })
        .await
    }

    /// The same for a task, which also follows the query to its new threads.
    pub async fn follow<T: Send + 'static>(self: Arc<Self>, task: BoxFuture<'static, T>) -> T {
        let mut task = self.clone().timed(task).boxed();
        let here = poll_fn(|context| match self.moved_to.get() {
            Some(threads) => Poll::Ready(Err(threads)),
            None => task.poll_unpin(context).map(Ok),
        });
        match here.await {
            Ok(outcome) => outcome,
            Err(threads) => run_on(threads, task).await,
        }
    }
}

/// As if it ran here: it ends if this is dropped, and its panic is ours.
pub async fn run_on<T: Send + 'static>(
    threads: &Handle,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    let ended = AbortOnDropHandle::new(threads.spawn(task)).await;
    ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn thread_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_that_uses_its_time_up_goes_on_on_other_threads() {
        let mut others = tokio::runtime::Builder::new_multi_thread();
        let others = others.worker_threads(1).thread_name("other").build().unwrap();
        let busy_until_moved = async {
            while std::thread::current().name() != Some("other") {
                tokio::task::yield_now().await;
            }
        };
        let trial = Arc::<Trial>::default();
        let task = tokio::spawn(trial.clone().follow(busy_until_moved.boxed()));
        trial.proves_long().await;
        assert!(!task.is_finished());
        trial.move_to(others.handle().clone());
        task.await.unwrap();
        others.shutdown_background();
    }
}
