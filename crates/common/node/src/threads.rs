//! Lets a node go on while the machine has no thread to give.

use std::time::Duration;

use tokio::runtime::Handle;

/// Well within the 10 s after which tokio ends an idle thread.
const USED_EVERY: Duration = Duration::from_secs(1);

/// Keeps one thread for `spawn_blocking` on that runtime, which panics if it has none and can start none.
/// With one, the work queues, and each further use asks the machine again.
pub async fn keep_one(runtime: Handle) {
    loop {
        runtime.spawn_blocking(|| {});
        tokio::time::sleep(USED_EVERY).await;
    }
}
