//! The system's allocator, which also counts, and which refuses stopped work.

#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use crate::holder::Tag;
use crate::{process, work};

/// A thread adds its own counts to the shared ones, and looks at its work, after so many bytes.
pub(crate) const STEP_BYTES: usize = 64 << 10;
/// What the smallest allocation counts as towards a step.
const COUNTED_BYTES_MIN: usize = 64;
/// Arrow aligns its buffers to this, and nothing smaller than a cache line asks for as much.
const BUFFER_ALIGNMENT: usize = 64;

/// Allocations of this size are admitted one at a time, or two could be given the same room.
const ALONE_BYTES: usize = 1 << 20;

static ADMITTING: Mutex<()> = Mutex::new(());
static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);

/// What a thread has counted since its last step.
struct Counts {
    tag: Cell<Tag>,
    own_bytes: Cell<isize>,
    all_bytes: Cell<isize>,
    until_step: Cell<usize>,
}

struct SettleAtExit;

thread_local! {
    static COUNTS: Counts = const {
        Counts { tag: Cell::new(Tag::NOBODY), own_bytes: Cell::new(0), all_bytes: Cell::new(0), until_step: Cell::new(0) }
    };
    static SETTLE_AT_EXIT: SettleAtExit = const { SettleAtExit };
}

impl Drop for SettleAtExit {
    fn drop(&mut self) {
        COUNTS.with(Counts::settle);
    }
}

/// By the whole process, and not yet freed. It may be behind by a step for each thread.
pub fn allocated_bytes() -> usize {
    ALLOCATED_BYTES.load(Relaxed).max(0).cast_unsigned()
}

/// Charges what this thread allocates from now on to `tag`.
pub(crate) fn charge_to(tag: Tag) {
    COUNTS.with(|counts| counts.tag.replace(tag).charge(counts.own_bytes.take()));
}

/// Stands for all that its thread allocates while it lives, here or in C.
pub(crate) struct Estimate(Tag, isize);

impl Estimate {
    pub fn charge_if(bytes: usize, has_room: impl FnOnce() -> bool) -> Option<Estimate> {
        let _alone = ADMITTING.lock();
        has_room().then(|| {
            COUNTS.with(|counts| {
                counts.add(counts.tag.get(), bytes.cast_signed());
                counts.settle();
                counts.until_step.set(usize::MAX);
                Estimate(counts.tag.get(), bytes.cast_signed())
            })
        })
    }
}

impl Drop for Estimate {
    fn drop(&mut self) {
        COUNTS.with(|counts| {
            counts.add(self.0, -self.1);
            counts.settle();
            counts.until_step.set(STEP_BYTES);
        })
    }
}

impl Counts {
    #[inline]
    fn add(&self, tag: Tag, bytes: isize) {
        self.all_bytes.update(|all| all + bytes);
        match tag == self.tag.get() {
            true => self.own_bytes.update(|own| own + bytes),
            false => tag.charge(bytes),
        }
    }

    /// Whether this many bytes complete a step.
    #[inline]
    fn is_step(&self, bytes: usize) -> bool {
        self.until_step.update(|left| left.saturating_sub(bytes.max(COUNTED_BYTES_MIN)));
        self.until_step.get() == 0
    }

    #[cold]
    fn settle(&self) {
        self.tag.get().charge(self.own_bytes.take());
        let bytes = self.all_bytes.take();
        ALLOCATED_BYTES.fetch_add(bytes, Relaxed);
        process::note_growth(bytes.max(0).cast_unsigned());
    }

    /// Charges an allocation that is about to be made, unless it is refused.
    #[inline]
    fn admit(&self, bytes: usize, is_buffer: bool) -> Option<Tag> {
        self.add(self.tag.get(), bytes.cast_signed());
        (!self.is_step(bytes) || self.step(bytes, is_buffer)).then(|| self.tag.get())
    }

    #[cold]
    fn step(&self, bytes: usize, is_buffer: bool) -> bool {
        self.until_step.set(STEP_BYTES);
        let _ = SETTLE_AT_EXIT.try_with(|_| ());
        // A request that is absurd must not be seen by other threads, which it would stop.
        self.add(self.tag.get(), -bytes.cast_signed());
        self.settle();
        work::make_room(bytes);
        let _alone =
            (bytes >= ALONE_BYTES && self.tag.get() != Tag::NOBODY).then(|| ADMITTING.lock());
        match work::review(bytes) {
            work::Review::Refuse if is_buffer || bytes >= STEP_BYTES => return false,
            work::Review::Refuse => self.until_step.set(0),
            work::Review::Allow => {}
        }
        self.add(self.tag.get(), bytes.cast_signed());
        self.settle();
        true
    }

    #[inline]
    fn release(&self, tag: Tag, bytes: usize) {
        self.add(tag, -bytes.cast_signed());
        if self.all_bytes.get() < -STEP_BYTES.cast_signed() {
            self.settle();
        }
    }
}

/// To be made the `#[global_allocator]`.
pub struct Allocator;

/// With room for a tag behind it.
#[inline]
fn tagged(size: usize, align: usize) -> Option<Layout> {
    Layout::from_size_align(size + size_of::<Tag>(), align).ok()
}

/// The compiler takes a block to end where its caller asked, and a read of the tag behind it for one
/// that cannot happen. So the way back to the whole block is by its address, out of the compiler's sight.
#[inline]
fn with_tag(block: *mut u8) -> *mut u8 {
    std::ptr::with_exposed_provenance_mut(std::hint::black_box(block.addr()))
}

impl Allocator {
    /// `make` must give null, or a block of the layout that it is given.
    #[inline]
    unsafe fn allocate(layout: Layout, make: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
        let is_buffer = layout.align() == 1 || layout.align() >= BUFFER_ALIGNMENT;
        let Some(whole) = tagged(layout.size(), layout.align()) else {
            return std::ptr::null_mut();
        };
        let Some(tag) = COUNTS.with(|it| it.admit(layout.size(), is_buffer)) else {
            return std::ptr::null_mut();
        };
        let block = make(whole);
        match block.is_null() {
            true => COUNTS.with(|it| it.release(tag, layout.size())),
            // SAFETY: the block has room for the tag.
            false => unsafe { block.add(layout.size()).cast::<Tag>().write_unaligned(tag) },
        }
        block.expose_provenance();
        block
    }
}

// SAFETY: every block is the system's, of the caller's alignment and more than the caller's size, and
// goes back to it with the layout that it was made with. Nothing here unwinds: a refusal is a null.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty.
        unsafe { Allocator::allocate(layout, |whole| System.alloc(whole)) }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty.
        unsafe { Allocator::allocate(layout, |whole| System.alloc_zeroed(whole)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let block = with_tag(block);
        // SAFETY: we made the block, with a tag behind it and so with a layout that is valid.
        unsafe {
            let tag = block.add(layout.size()).cast::<Tag>().read_unaligned();
            COUNTS.with(|it| it.release(tag, layout.size()));
            System.dealloc(block, tagged(layout.size(), layout.align()).unwrap_unchecked());
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (block, growth) = (with_tag(block), size.saturating_sub(layout.size()));
        let Some(whole) = tagged(size, layout.align()) else { return std::ptr::null_mut() };
        let Some(tag) = COUNTS.with(|it| it.admit(growth, growth > 0)) else {
            return std::ptr::null_mut();
        };
        // SAFETY: as in `dealloc`, and the new block has room for the tag.
        unsafe {
            let old_tag = block.add(layout.size()).cast::<Tag>().read_unaligned();
            let old = tagged(layout.size(), layout.align()).unwrap_unchecked();
            let moved = System.realloc(block, old, whole.size());
            if moved.is_null() {
                COUNTS.with(|it| it.release(tag, growth));
                return moved;
            }
            moved.add(size).cast::<Tag>().write_unaligned(tag);
            COUNTS.with(|it| {
                it.add(tag, (size - growth).cast_signed());
                it.release(old_tag, layout.size());
            });
            moved.expose_provenance();
            moved
        }
    }
}
