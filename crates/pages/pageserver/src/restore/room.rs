//! How much a command moves at once. The store takes seconds for a request, so that alone sets the pace.

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};

/// With a connection to each of two stores, this stays within the usual 1,024 open files.
pub const COPIES_MAX: usize = 256;

/// An object that is written is read back, and so is in memory twice for a moment.
static KIB_MAX: LazyLock<u32> = LazyLock::new(|| {
    let (memory_bytes, _) = node::container::memory().expect("the kernel knows its memory");
    ((memory_bytes / 16).clamp(256 << 20, 8 << 30) >> 10) as u32
});

static ROOM: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*KIB_MAX as usize));

/// Waits until an object of this size fits in memory beside the others. One that never would goes alone.
pub async fn room_for(bytes: u64) -> SemaphorePermit<'static> {
    let kib = bytes.div_ceil(1 << 10).min((*KIB_MAX).into());
    ROOM.acquire_many(kib as u32).await.expect("it is never closed")
}
