//! Work that can wait: imaging, merging, uploading, fetching what another replica has made, and a cut's large differences.
//!
//! It comes in bursts of dozens of layers. Beside those, a step would outlast its patience, and leave its table behind.
//! So it blocks on threads of its own, which yield to the others. See journal 171.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{JoinError, spawn_blocking};

/// Nine such threads weigh as much as one other.
const NICENESS: i32 = 10;
const THREADS_MAX: usize = 512;
/// While transactions keep the machine busy. The kernel may share the cores among nodes first, whatever their
/// threads' priorities, and each thread that maps memory stops all others of its process.
const BUSY_THREADS_MAX: usize = 3;

tokio::task_local! {
    static IS_CHORE: ();
}

pub async fn run<T>(chore: impl Future<Output = T>) -> T {
    IS_CHORE.scope((), chore).await
}

/// As `spawn_blocking`, on the threads where the caller's work belongs.
pub async fn block<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    static MANY: LazyLock<Runtime> = LazyLock::new(|| yielding_threads(THREADS_MAX));
    static FEW: LazyLock<Runtime> = LazyLock::new(|| yielding_threads(BUSY_THREADS_MAX));

    if IS_CHORE.try_with(|()| ()).is_err() {
        return spawn_blocking(work).await;
    }
    let runtime = Handle::current();
    let work = move || {
        let _runtime = runtime.enter();
        work()
    };
    if node::cores::are_divided() { &FEW } else { &MANY }.spawn_blocking(work).await
}

/// A thread can lower its priority, and never raise it again.
fn yielding_threads(count_max: usize) -> Runtime {
    Builder::new_current_thread()
        .thread_name("chores")
        .max_blocking_threads(count_max)
        .on_thread_start(|| node::cores::be_nice(NICENESS))
        .build()
        .expect("it has no driver that could fail")
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn niceness() -> i32 {
        let read = || std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let stat = block(read).await.unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn only_a_chore_yields() {
        let usual = niceness().await;
        assert_eq!(run(niceness()).await, (usual + NICENESS).min(19));
        assert_eq!(niceness().await, usual);
    }
}
