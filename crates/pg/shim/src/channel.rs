//! The memory shared with one incarnation of PostgreSQL: the log ring and the reply gate.

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;

use base::{Epoch, Lsn, Term};
use memmap2::MmapRaw;
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::memfd::{MFdFlags, memfd_create};
use node::clock::BootTime;
use pgformat::directory::Placeholder;
use pgformat::state::Xid;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::layout::{
    DOORBELL_FOR_LOG, DOORBELL_FOR_ROUND, GATE_BIT_SHIFT, LISTED_FIELDS, LISTED_PATH_BYTES,
    RING_BYTES, RING_OFFSET, Word, Words,
};
use crate::lines::Lines;
use crate::warmth::{HotPages, Inheritance, ReadyMemory, Warmth};

/// It names the version of the words that another process reads.
const MEMORY_NAME: &str = "tidemark-channel-2";

pub(crate) const ALL_WAITERS: u32 = u32::MAX;
const FIRST_WOKEN: i32 = 3;

pub struct Channel {
    pub(crate) memory: MmapRaw,
    file: File,
    doorbell: OwnedFd,
    pub(crate) warmth: Warmth,
    pub(crate) lines: Lines,
}

#[derive(Clone, Copy, Debug)]
pub struct CacheUse {
    pub bytes: u64,
    pub pinned_bytes: u64,
}

impl Channel {
    /// For a primary whose log goes on from `log_end`. The gate starts shut.
    pub fn for_primary(
        epoch: Epoch,
        term: Term,
        log_end: Lsn,
        next_xid: Xid,
        cache_bytes: u64,
    ) -> io::Result<Channel> {
        let channel = Channel::create(cache_bytes)?;
        channel.words().epoch.set(epoch.0);
        channel.words().term.set(term.0);
        channel.words().written.set(log_end.0);
        channel.words().consumed.set(log_end.0);
        channel.words().first_xid.set(next_xid.0);
        channel.words().logged_next_xid.set(next_xid.0);
        Ok(channel)
    }

    pub fn read_only(cache_bytes: u64) -> io::Result<Channel> {
        let channel = Channel::create(cache_bytes)?;
        channel.words().read_only.set(1);
        Ok(channel)
    }

    fn create(cache_bytes: u64) -> io::Result<Channel> {
        let file = File::from(memfd_create(MEMORY_NAME, MFdFlags::MFD_CLOEXEC)?);
        file.set_len((RING_OFFSET + RING_BYTES) as u64)?;
        let doorbell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?.into();
        let (warmth, lines) = (Warmth::none()?, Lines::new()?);
        let channel = Channel { memory: MmapRaw::map_raw(&file)?, file, doorbell, warmth, lines };
        channel.words().cache_pages_max.set(cache_bytes / pgformat::PAGE_BYTES as u64);
        Ok(channel)
    }

    /// Tells the shim, before it starts, which placeholders to make when they are first used.
    pub fn list_placeholders(&self, placeholders: &[Placeholder]) -> io::Result<()> {
        let mut sorted = Vec::from_iter(placeholders);
        sorted.sort_by_key(|it| (it.source.file.database, it.source.file.number));
        let mut list = Vec::new();
        for Placeholder { path, length, source, .. } in sorted {
            let blocks = (length / pgformat::PAGE_BYTES as u64) as u32;
            let fields: [u32; LISTED_FIELDS.len()] =
                [source.file.database, source.file.number, blocks, 0];
            assert!(path.len() < LISTED_PATH_BYTES, "{path} is too long for a relation's file");
            list.extend(fields.map(u32::to_le_bytes).as_flattened());
            list.extend(path.as_bytes());
            list.resize(list.len() + LISTED_PATH_BYTES - path.len(), 0);
        }
        self.file.write_all_at(&list, (RING_OFFSET + RING_BYTES) as u64)
    }

    /// Gives the shim, before it starts, the pages and the memory to begin with.
    pub fn inherit(&mut self, pages: Option<Inheritance>, memory: ReadyMemory) -> io::Result<()> {
        let count = self.warmth.inherit(pages, memory)?;
        self.words().held_pages.set(count);
        Ok(())
    }

    /// Must come before the shim starts.
    pub fn expect_slots(&self, count: usize) {
        self.words().slots_at_boot.set(count as u64);
    }

    /// Those in shared buffers, as far as they leave a quarter of a cache like this one free.
    pub fn hot_pages(&self) -> io::Result<HotPages> {
        let words = self.words();
        self.warmth.hot_pages(words.held_pages.get(), words.cache_pages_max.get() / 4 * 3)
    }

    /// How far PostgreSQL has written its log.
    pub fn written(&self) -> Lsn {
        Lsn(self.words().written.get())
    }

    /// Moves the ring's new bytes to the end of `out`, and returns the position that they reach.
    ///
    /// Only one task may drain a channel.
    pub fn drain(&self, out: &mut Vec<u8>) -> Lsn {
        let words = self.words();
        let mut at = words.consumed.get();
        let end = words.written.get().min(at + RING_BYTES as u64);
        while at < end {
            let offset = at as usize % RING_BYTES;
            let length = (RING_BYTES - offset).min((end - at) as usize);
            // SAFETY: the range is within the mapping, and the shim does not change the bytes
            // between `consumed` and `written`.
            out.extend(unsafe {
                std::slice::from_raw_parts(self.memory.as_ptr().add(RING_OFFSET + offset), length)
            });
            at += length as u64;
        }
        words.consumed.set(at);
        if words.ring_full.0.swap(0, SeqCst) != 0 {
            words.consumed.wake(ALL_WAITERS, i32::MAX);
        }
        Lsn(at)
    }

    /// If a reply wants a new round of heartbeats, counts one as begun, and gives the log that the
    /// replies which it serves can reflect. The caller must then begin it.
    pub fn take_round(&self) -> Option<Lsn> {
        self.wants_round().then(|| {
            self.words().rounds_begun.0.fetch_add(1, SeqCst);
            self.written()
        })
    }

    fn wants_round(&self) -> bool {
        self.words().rounds_wanted.get() > self.words().rounds_begun.get()
    }

    /// Lets out the replies that are marked with at most `position`, until `lease_until`.
    pub fn open_gate(&self, position: Lsn, lease_until: BootTime) {
        let words = self.words();
        let old_position = words.open_to.0.fetch_max(position.0, SeqCst);
        let old_lease_ns = words.lease_until_ns.0.swap(lease_until.0.as_nanos() as u64, SeqCst);
        let had_lapsed = u128::from(old_lease_ns) <= BootTime::now().0.as_nanos();
        self.wake_gate(if had_lapsed {
            ALL_WAITERS
        } else {
            waiters_between(old_position, position.0)
        });
    }

    /// Lines of the server's log wait for this.
    pub fn set_safe_log(&self, position: Lsn) {
        self.words().safe_log.set(position.0);
    }

    /// Must come before any other node is told that the log is committed up to `position`.
    pub fn announce(&self, position: Lsn) {
        self.words().announced.0.fetch_max(position.0, SeqCst);
    }

    /// Bulk writers wait while the log is beyond this.
    pub fn set_bulk_limit(&self, limit: Option<Lsn>) {
        self.words().bulk_limit.set(limit.map_or(0, |limit| limit.0));
    }

    /// They also wait while this holds.
    pub fn set_backlog(&self, has_backlog: bool) {
        self.words().backlog.set(has_backlog.into());
    }

    /// For full safekeepers. Any wait also slows the bulk writers.
    pub fn set_room(&self, wait: std::time::Duration, is_refused: bool) {
        self.words().room_wait_us.set(wait.as_micros() as u64);
        self.words().no_room.set(is_refused.into());
    }

    /// While it holds, no transaction that has written can commit, and no command runs that could act without that.
    pub fn set_forked(&self, is_forked: bool) {
        self.words().forked.set(is_forked.into());
    }

    /// For how long they have waited since the last call.
    pub fn take_paced(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.words().paced_ms.0.swap(0, SeqCst))
    }

    /// Where the last withdrawal of a right ends. It blocks for a while if that is still `seen`.
    pub fn wait_for_withdrawal(&self, seen: Lsn, time_max: std::time::Duration) -> Lsn {
        let word = &self.words().withdrawn;
        let time = nix::sys::time::TimeSpec::from_duration(time_max);
        let (address, time) = (word.0.as_ptr(), std::ptr::from_ref(time.as_ref()));
        // SAFETY: both pointers are valid, and waiting only reads them.
        unsafe { libc::syscall(libc::SYS_futex, address, libc::FUTEX_WAIT, seen.0 as u32, time) };
        Lsn(word.get())
    }

    pub fn withdrawals_known(&self) -> Lsn {
        Lsn(self.words().withdrawals_known.get())
    }

    /// Lets the transactions end that withdrew a right up to `position`.
    pub fn set_withdrawals_known(&self, position: Lsn) {
        let word = &self.words().withdrawals_known;
        if word.0.fetch_max(position.0, SeqCst) < position.0 {
            word.wake(ALL_WAITERS, i32::MAX);
        }
    }

    pub fn is_fenced(&self) -> bool {
        self.words().fenced.get() != 0
    }

    /// While this holds, nothing that is written to an unlogged relation commits or is shown.
    pub fn bar_unlogged(&self, is_barred: bool) {
        self.words().unlogged_barred.set(is_barred.into());
    }

    /// Whether ending this incarnation would lose anything. Rows that were deleted count until a vacuum.
    pub fn has_unlogged_rows(&self) -> bool {
        !self.is_fenced() && self.words().unlogged_in_use.get() != 0
    }

    /// The same of a supervisor on this machine, which need not run. `None` if it has no such channel.
    pub fn has_unlogged_rows_in(pid: u32) -> io::Result<Option<bool>> {
        let mut found = None;
        for entry in std::fs::read_dir(format!("/proc/{pid}/fd"))? {
            let path = entry?.path();
            let read = || {
                if path.read_link()?.as_os_str() != &*format!("/memfd:{MEMORY_NAME} (deleted)") {
                    return io::Result::Ok(None);
                }
                let file = File::open(&path)?;
                let is_set = |offset: usize| {
                    let mut word = [0; 8];
                    file.read_exact_at(&mut word, offset as u64).map(|()| word != [0; 8])
                };
                let is_fenced = is_set(offset_of!(Words, fenced))?;
                Ok(Some(!is_fenced && is_set(offset_of!(Words, unlogged_in_use))?))
            };
            match read() {
                Err(closed) if closed.kind() == io::ErrorKind::NotFound => {}
                outcome => found = found.max(outcome?),
            }
        }
        Ok(found)
    }

    pub fn is_asked_to_stop(&self) -> bool {
        self.words().stop_asked.get() != 0
    }

    /// Shuts the gate for good. Whoever reaches it tells its client so, and exits.
    pub fn fence(&self) {
        self.words().fenced.set(1);
        self.wake_gate(ALL_WAITERS);
        self.words().withdrawals_known.wake(ALL_WAITERS, i32::MAX);
        self.words().consumed.wake(ALL_WAITERS, i32::MAX);
    }

    pub fn cache_use(&self) -> CacheUse {
        let bytes = |pages: &Word| pages.get() * pgformat::PAGE_BYTES as u64;
        CacheUse {
            bytes: bytes(&self.words().cache_pages),
            pinned_bytes: bytes(&self.words().cache_pages_pinned),
        }
    }

    /// Must be called on the runtime that is to wait for it.
    pub fn doorbell(&self) -> io::Result<Doorbell<'_>> {
        // SAFETY: the descriptor is borrowed, so it stays open and the same for as long as this does.
        let fd =
            unsafe { AsyncFd::register_with_interest(self.doorbell.as_fd(), Interest::READABLE) }?;
        Ok(Doorbell { channel: self, fd })
    }

    pub(crate) fn descriptors(&self) -> (BorrowedFd<'_>, BorrowedFd<'_>) {
        (self.file.as_fd(), self.doorbell.as_fd())
    }

    /// Waking a process on another core takes microseconds, in which this thread would send and
    /// receive nothing. So it wakes only a few, and those wake the rest.
    fn wake_gate(&self, waiters: u32) {
        let words = self.words();
        let waiters = words.gate_bits_to_wake.0.fetch_or(waiters.into(), SeqCst) as u32 | waiters;
        if waiters != 0 {
            words.gate_changes.0.fetch_add(1, SeqCst);
            if words.gate_changes.wake(waiters, FIRST_WOKEN) < FIRST_WOKEN {
                words.gate_bits_to_wake.0.fetch_and(!u64::from(waiters), SeqCst);
            }
        }
    }

    pub(crate) fn words(&self) -> &Words {
        // SAFETY: the mapping is page-aligned, large enough and lives as long as `self`. `Words`
        // is all atomics, for which any bytes are valid and other processes' writes are expected.
        unsafe { &*self.memory.as_ptr().cast() }
    }
}

/// Tells the supervisor that there is something to drain, or that a round is wanted.
pub struct Doorbell<'a> {
    channel: &'a Channel,
    fd: AsyncFd<BorrowedFd<'a>>,
}

impl Doorbell<'_> {
    /// Returns once one of the two is there, and says whether it is log. Only one call may wait.
    pub async fn rung(&self, for_log: bool) -> io::Result<bool> {
        let words = self.channel.words();
        let reasons = u64::from(for_log) * DOORBELL_FOR_LOG + DOORBELL_FOR_ROUND;
        loop {
            // Armed before the look, so that a writer either is seen or rings.
            words.doorbell_armed.set(reasons);
            let has_log = for_log && words.written.get() > words.consumed.get();
            if has_log || self.channel.wants_round() {
                words.doorbell_armed.set(0);
                return Ok(has_log);
            }
            // Each ring is a new edge, so the counter behind the descriptor never needs reading.
            self.fd.readable().await?.clear_ready();
        }
    }
}

/// The futex bits of the replies that wait for a position in `(after, up_to]`.
fn waiters_between(after: u64, up_to: u64) -> u32 {
    if up_to <= after {
        return 0;
    }
    ((after + 1) >> GATE_BIT_SHIFT..=up_to >> GATE_BIT_SHIFT)
        .take(32)
        .fold(0, |bits, step| bits | 1 << (step % 32))
}

impl Word {
    pub(crate) fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, SeqCst);
    }

    /// Returns how many were woken.
    pub(crate) fn wake(&self, waiters: u32, at_most: i32) -> i32 {
        let (address, operation) = (self.0.as_ptr(), libc::FUTEX_WAKE_BITSET);
        // SAFETY: the address is valid, and waking reads and writes no memory.
        unsafe { libc::syscall(libc::SYS_futex, address, operation, at_most, 0, 0, waiters) as i32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_replies_that_may_leave_are_woken() {
        let step = 1 << GATE_BIT_SHIFT;
        assert_eq!(waiters_between(step, step), 0);
        assert_eq!(waiters_between(step - 1, step), 0b10);
        assert_eq!(waiters_between(31 * step, 33 * step), 1 << 31 | 0b11);
        assert_eq!(waiters_between(0, u64::MAX), ALL_WAITERS);
    }
}
