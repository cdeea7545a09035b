//! Work that can wait: imaging, merging, uploading, fetching what another replica has made, and a cut's large differences.
//!
//! It comes in bursts of dozens of layers. Beside those, a step would outlast its patience, and leave its table behind.
//! So it blocks on threads of its own, which yield to the others. See journal 171.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// Nine such threads weigh as much as one other.
const NICENESS: i32 = 10;

tokio::task_local! {
    static IS_CHORE: ();
}

pub async fn run<T>(chore: impl Future<Output = T>) -> T {
    IS_CHORE.scope((), chore).await
}

/// Where the caller's blocking work belongs.
pub fn threads() -> Handle {
    // A thread can lower its priority, and never raise it again.
    static YIELDING: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder.thread_name("chores").on_thread_start(|| node::cores::be_nice(NICENESS));
        builder.build().expect("it has no driver that could fail")
    });
    IS_CHORE.try_with(|()| YIELDING.handle().clone()).unwrap_or_else(|_| Handle::current())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn niceness() -> i32 {
        let read = || std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let stat = threads().spawn_blocking(read).await.unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn only_a_chore_yields() {
        let usual = niceness().await;
        assert_eq!(run(niceness()).await, (usual + NICENESS).min(19));
        assert_eq!(niceness().await, usual);
    }
}
