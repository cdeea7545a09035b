//! Who memory is charged to.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicIsize, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

/// A holder may have this many times what it leaves free. One alone gets most of the memory,
/// several large ones tend to equal shares, and some is always left for one that comes later.
const HELD_FOR_EACH_FREE_BYTE: usize = 3;
const HOLDERS_MAX: usize = 1 << 14;

/// Kept behind each allocation, so that whoever frees it credits the holder that it was charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tag(u16);

static BYTES: [AtomicIsize; HOLDERS_MAX] = [const { AtomicIsize::new(0) }; HOLDERS_MAX];
/// How often each has been told to give way.
static EVICTIONS: [AtomicU32; HOLDERS_MAX] = [const { AtomicU32::new(0) }; HOLDERS_MAX];
/// The longest unused first, since a few of its last holder's allocations may live on.
static UNUSED: LazyLock<Mutex<VecDeque<Tag>>> =
    LazyLock::new(|| Mutex::new((1..HOLDERS_MAX as u16).map(Tag).collect()));

impl Tag {
    /// Of the process itself, which has no share to keep to.
    pub const NOBODY: Tag = Tag(0);

    pub fn charge(self, bytes: isize) {
        if self != Tag::NOBODY && bytes != 0 {
            self.bytes().fetch_add(bytes, Relaxed);
        }
    }

    /// Stops all the present work of the largest holder, if that has more than so much.
    pub fn evict_largest(bytes_min: usize) -> bool {
        let sizes = BYTES.iter().map(|bytes| bytes.load(Relaxed)).zip(&EVICTIONS);
        let largest = sizes
            .max_by_key(|(bytes, _)| *bytes)
            .filter(|(bytes, _)| *bytes > bytes_min.cast_signed());
        largest.inspect(|(_, evictions)| _ = evictions.fetch_add(1, Relaxed)).is_some()
    }

    #[inline]
    pub fn evictions(self) -> u32 {
        EVICTIONS[usize::from(self.0)].load(Relaxed)
    }

    fn bytes(self) -> &'static AtomicIsize {
        &BYTES[usize::from(self.0)]
    }
}

/// Such as a session. Its memory is all that its work has allocated and nobody has freed.
#[derive(Debug)]
pub struct Holder {
    pub(crate) tag: Tag,
    inherited_bytes: isize,
    pub(crate) cpu_nanos: AtomicU64,
}

impl Holder {
    /// `None` if there are too many.
    pub fn new() -> Option<Arc<Holder>> {
        let tag = UNUSED.lock().expect("nothing panics under it").pop_front()?;
        Some(Arc::new(Holder {
            tag,
            inherited_bytes: tag.bytes().load(Relaxed),
            cpu_nanos: 0.into(),
        }))
    }

    /// Of all its work so far. A stretch counts once its thread has left it.
    pub fn cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Relaxed))
    }

    pub fn bytes(&self) -> usize {
        (self.tag.bytes().load(Relaxed) - self.inherited_bytes).max(0).cast_unsigned()
    }

    /// How much must be free now for it to take so much more.
    pub(crate) fn needs_free(&self, more_bytes: usize) -> usize {
        more_bytes.saturating_add(self.bytes().saturating_add(more_bytes) / HELD_FOR_EACH_FREE_BYTE)
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        UNUSED.lock().expect("nothing panics under it").push_back(self.tag);
    }
}
