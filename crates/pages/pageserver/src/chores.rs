//! Work that can wait: imaging, merging, uploading, fetching what another replica has made, and a cut's large differences.
//!
//! It comes in bursts of dozens of layers. Beside those, a step would outlast its patience, and leave its table behind.
//! So while transactions keep the machine busy, it gets a few threads, which yield to the others. See journal 171.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinError;

/// Nine such threads weigh as much as one other.
const NICENESS: i32 = 10;
/// The kernel may share the cores among nodes first, whatever their
/// threads' priorities, and each thread that maps memory stops all others of its process.
const THREADS_MAX: usize = 3;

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
    let runtime = Handle::current();
    let work = move || {
        let _runtime = runtime.enter();
        work()
    };
    threads(node::cores::are_divided()).spawn_blocking(work).await
}

fn threads(is_busy: bool) -> Handle {
    // A thread can lower its priority, and never raise it again.
    static YIELDING: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_current_thread()
            .thread_name("chores")
            .max_blocking_threads(THREADS_MAX)
            .on_thread_start(|| node::cores::be_nice(NICENESS))
            .build()
            .expect("it has no driver that could fail")
    });
    let yields = is_busy && IS_CHORE.try_with(|()| ()).is_ok();
    if yields { YIELDING.handle().clone() } else { Handle::current() }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn niceness(is_busy: bool) -> i32 {
        let read = || std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let stat = threads(is_busy).spawn_blocking(read).await.unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn only_a_chore_on_a_busy_machine_yields() {
        let usual = niceness(false).await;
        assert_eq!(run(niceness(true)).await, (usual + NICENESS).min(19));
        assert_eq!([niceness(true).await, run(niceness(false)).await], [usual; 2]);
    }
}
