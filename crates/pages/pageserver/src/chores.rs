//! Work that can wait: imaging, merging, uploading, fetching what another replica has made, and a cut's differences.
//!
//! It comes in bursts of dozens of layers, and steps and page reads must not wait behind those.
//! So it gets only some of the cores, on threads that yield to the others. See journals 171 and 310.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinError;

/// Nine such threads weigh as much as one other.
const NICENESS: i32 = 10;
/// With one, a long merge would hold up all the rest.
const AT_ONCE_MIN: usize = 2;
/// A turn takes its part of this, which lets the number of turns follow the cores.
const ALL_TURNS: u32 = 1 << 20;

// A thread can lower its priority, and never raise it again.
static YIELDING: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("chores")
        .on_thread_start(|| node::cores::be_nice(NICENESS))
        .build()
        .expect("it has no driver that could fail")
});

pub fn keep_a_thread() {
    tokio::spawn(node::threads::keep_one(YIELDING.handle().clone()));
}

#[derive(Clone, Copy, PartialEq)]
enum Chore {
    Queues,
    HasTurn,
}

tokio::task_local! {
    static CHORE: Chore;
}

/// Lets so many chores run at once as the cores allow just now, in the order of their coming.
pub struct Turns(Semaphore);

impl Turns {
    pub const fn new() -> Turns {
        Turns(Semaphore::const_new(ALL_TURNS as usize))
    }

    pub async fn take(&self) -> SemaphorePermit<'_> {
        let part = ALL_TURNS / at_once() as u32;
        self.0.acquire_many(part).await.expect("it is never closed")
    }
}

/// A low priority is not enough: the kernel may share the cores among nodes first, and each
/// thread that maps memory stops all others of its process.
fn at_once() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // Other nodes then have the same few cores.
    let eighths = if node::cores::are_divided() { 3 } else { 6 };
    (cores * eighths).div_ceil(8).max(AT_ONCE_MIN)
}

pub async fn run<T>(chore: impl Future<Output = T>) -> T {
    CHORE.scope(Chore::Queues, chore).await
}

pub fn is_chore() -> bool {
    CHORE.try_get().is_ok()
}

/// For work that holds something which others wait for. If it is a chore, it queues behind no other.
pub async fn with_own_turn<T>(work: impl Future<Output = T>) -> T {
    if is_chore() { CHORE.scope(Chore::HasTurn, work).await } else { work.await }
}

/// As `spawn_blocking`, on the threads where the caller's work belongs.
pub async fn block<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    static TURNS: Turns = Turns::new();
    let runtime = Handle::current();
    let Ok(chore) = CHORE.try_get() else { return runtime.spawn_blocking(work).await };
    let work = move || {
        let _runtime = runtime.enter();
        work()
    };
    // A task of its own, or a caller that is not polled for a while would sit on a turn.
    let in_turn = async move {
        let _turn = if chore == Chore::Queues { Some(TURNS.take().await) } else { None };
        YIELDING.spawn_blocking(work).await
    };
    tokio::spawn(in_turn).await?
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::sync::RwLock;
    use tokio::sync::watch;

    use super::*;

    async fn niceness() -> i32 {
        let stat = block(|| std::fs::read_to_string("/proc/thread-self/stat").unwrap()).await;
        stat.unwrap().rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn a_burst_of_chores_takes_some_cores_and_yields_those() {
        let (door, begun) = (Arc::new(RwLock::new(())), watch::Sender::new(0));
        let chore = || {
            let (door, begun) = (door.clone(), begun.clone());
            run(block(move || {
                begun.send_modify(|count| *count += 1);
                drop(door.blocking_read());
            }))
        };
        let closed = door.write().await;
        let mut burst = join_all((0..3 * at_once()).map(|_| chore()));
        assert!((&mut burst).now_or_never().is_none());
        begun.subscribe().wait_for(|count| *count >= at_once()).await.unwrap();

        let usual = niceness().await;
        assert_eq!(run(with_own_turn(niceness())).await, (usual + NICENESS).min(19));
        assert_eq!(with_own_turn(niceness()).await, usual);
        assert_eq!(*begun.borrow(), at_once());
        drop(closed);
        assert!(burst.await.iter().all(Result::is_ok));
    }
}
