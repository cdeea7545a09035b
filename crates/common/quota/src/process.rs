//! The process's limit, and how much of it is free by the kernel's own measure.
//!
//! Counting allocations is not enough: the C library keeps what is freed, and stacks, code and C's
//! own allocations are resident too. Nothing here allocates, since the allocator calls it.

#![expect(unsafe_code)]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use crate::allocator::allocated_bytes;

/// This part of the limit is left for what is never refused, and for stopped work on its way out.
const MARGIN: usize = 8;
/// A holder of no more than this part of the limit may use half of the margin.
const SMALL_HOLDING: usize = 128;
/// One of no more than this part has larger ones give way to it.
const MODEST_HOLDING: usize = 12;
/// The kernel is asked again whenever this part of the limit has been allocated.
const MEASURING_STEP: usize = 64;
/// Giving memory back to the kernel takes locks that allocations wait for. Unless a step more has been
/// freed since, it gets at most this part of the time.
const TRIMMING_SHARE: u32 = 8;

struct Limit {
    bytes: usize,
    statm: File,
    page_bytes: usize,
    /// When the next is due, and what the last left resident that was not allocated.
    trim: Mutex<(Instant, usize)>,
}

static LIMIT: OnceLock<Limit> = OnceLock::new();
static RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The part of that which is code.
static OF_FILES_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Since the last measure. What has been freed since may still be resident, so it is not taken off.
static GROWN_BYTES: AtomicUsize = AtomicUsize::new(0);

/// From now on, work is stopped before the process's resident memory would pass this.
pub fn limit_memory(bytes: usize) -> std::io::Result<()> {
    // Left to itself, the C library keeps up to 64 MB for each thread that it never gives back.
    let kept = (bytes / 1024).clamp(128 << 10, 32 << 20) as i32;
    // SAFETY: these take no pointers.
    let page_bytes = unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, kept);
        libc::mallopt(libc::M_TRIM_THRESHOLD, kept);
        // Small blocks that wait in its "fast bins" would hide from it how much is free.
        libc::mallopt(libc::M_MXFAST, 0);
        libc::sysconf(libc::_SC_PAGESIZE) as usize
    };
    let (statm, trim) = (File::open("/proc/self/statm")?, Mutex::new((Instant::now(), 0)));
    LIMIT.get_or_init(|| Limit { bytes, statm, page_bytes, trim }).measure();
    #[cfg(unwinding_allocation)]
    std::alloc::set_alloc_error_hook(|layout| {
        crate::checkpoint();
        use std::io::Write;
        let bytes = layout.size();
        let _ = writeln!(std::io::stderr(), "the system has no memory left for {bytes} bytes");
    });
    Ok(())
}

/// Limits the private memory of the program, and of each process that it starts.
pub fn limit_child(command: &mut Command, bytes: u64) {
    let limit = libc::rlimit { rlim_cur: bytes, rlim_max: bytes };
    // SAFETY: the closure makes one system call, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(move || match libc::setrlimit(libc::RLIMIT_DATA, &limit) {
            0 => Ok(()),
            _ => Err(std::io::Error::last_os_error()),
        })
    };
}

/// How much work could still take. It is exact only where it is less than `wanted_bytes`.
pub fn free_bytes(wanted_bytes: usize) -> usize {
    let Some(limit) = LIMIT.get() else { return usize::MAX };
    let ceiling = limit.bytes - limit.bytes / MARGIN;
    let free = || ceiling.saturating_sub(used_bytes());
    if free() < wanted_bytes || GROWN_BYTES.load(Relaxed) > limit.bytes / MEASURING_STEP {
        limit.measure();
    }
    if free() < wanted_bytes && allocated_bytes().saturating_add(wanted_bytes) < ceiling {
        limit.trim();
    }
    free()
}

/// Whether a holder that is refused its share is small enough to go on in the margin.
pub(crate) fn has_margin_for(held_bytes: usize) -> bool {
    LIMIT.get().is_some_and(|Limit { bytes, .. }| {
        held_bytes <= bytes / SMALL_HOLDING
            && used_bytes() + held_bytes <= bytes - bytes / MARGIN / 2
    })
}

pub(crate) fn is_modest(held_bytes: usize) -> bool {
    LIMIT.get().is_some_and(|limit| held_bytes <= limit.bytes / MODEST_HOLDING)
}

fn used_bytes() -> usize {
    // What has been allocated and not yet written to will be resident without further notice.
    let promised = OF_FILES_BYTES.load(Relaxed) + allocated_bytes();
    promised.max(RESIDENT_BYTES.load(Relaxed) + GROWN_BYTES.load(Relaxed))
}

pub(crate) fn note_growth(bytes: usize) {
    if LIMIT.get().is_some() {
        GROWN_BYTES.fetch_add(bytes, Relaxed);
    }
}

impl Limit {
    fn measure(&self) {
        GROWN_BYTES.store(0, Relaxed);
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).unwrap_or(0);
        let fields = str::from_utf8(&text[..length]).unwrap_or_default().split(' ');
        let mut sizes = fields.skip(1).map(|pages| pages.parse().unwrap_or(0) * self.page_bytes);
        RESIDENT_BYTES.store(sizes.next().unwrap_or(0), Relaxed);
        OF_FILES_BYTES.store(sizes.next().unwrap_or(0), Relaxed);
    }

    fn trim(&self) {
        let Ok(mut last) = self.trim.lock() else { return };
        let spare_bytes = || {
            self.measure();
            used_bytes().saturating_sub(allocated_bytes())
        };
        let ((due, spare_then), began) = (*last, Instant::now());
        if spare_bytes() > spare_then + self.bytes / MEASURING_STEP || began >= due {
            // SAFETY: it takes no pointer, and touches only memory that is free.
            unsafe { libc::malloc_trim(0) };
            *last = (began + began.elapsed() * TRIMMING_SHARE, spare_bytes());
        }
    }
}

/// Gives back what a deep recursion has left resident of this thread's stack, if one has.
/// The caller must be within the first megabyte of a stack of `stack_bytes`.
pub fn release_stack(stack_bytes: usize) {
    let Some(limit) = LIMIT.get() else { return };
    // More than a call of the C library needs. Where memory allows, it is also more than polling an
    // ordinary query does, which would otherwise fault all its pages in again each time.
    let kept_bytes = (limit.bytes / 4096).clamp(128 << 10, stack_bytes / 4);
    let here = std::ptr::from_ref(&limit).addr();
    let end = (here - kept_bytes) / limit.page_bytes * limit.page_bytes;
    let length = stack_bytes - kept_bytes - (2 << 20);
    let at = std::ptr::without_provenance_mut::<libc::c_void>;
    let mut is_resident = [0u8; 16];
    let probed_bytes = is_resident.len() * limit.page_bytes;
    // SAFETY: both ranges are in this thread's stack, below all its frames, where nothing lives.
    unsafe {
        libc::mincore(at(end - probed_bytes), probed_bytes, is_resident.as_mut_ptr());
        if is_resident.iter().any(|page| page & 1 == 1) {
            libc::madvise(at(end - length), length, libc::MADV_DONTNEED);
        }
    }
}
