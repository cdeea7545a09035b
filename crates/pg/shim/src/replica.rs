//! The channel of a read replica, whose ring runs the other way, and what a primary's does for replicas.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

use base::Lsn;
use node::clock::BootTime;

use crate::Channel;
use crate::channel::ALL_WAITERS;
use crate::layout::{RING_BYTES, RING_OFFSET};

impl Channel {
    /// For a replica that has all up to `position`. Its ring must then be fed from the start of that page.
    pub fn for_replica(position: Lsn, page: Lsn, cache_bytes: u64) -> io::Result<Channel> {
        let channel = Channel::read_only(cache_bytes)?;
        channel.words().replica.set(1);
        channel.words().replayed.set(position.0);
        channel.words().written.set(page.0);
        channel.words().consumed.set(page.0);
        Ok(channel)
    }

    /// Adds as much of the log to the ring as there is room for, and returns the rest.
    ///
    /// Only one task may feed a channel.
    pub fn feed<'a>(&self, log: &'a [u8]) -> &'a [u8] {
        let words = self.words();
        let written = words.written.get();
        let room = (words.consumed.get() + RING_BYTES as u64 - written) as usize;
        let offset = written as usize % RING_BYTES;
        let (piece, rest) = log.split_at(log.len().min(room).min(RING_BYTES - offset));
        // SAFETY: the range is within the mapping, and the shim uses no byte that is beyond `written`
        // or before `consumed`.
        unsafe {
            let place = self.memory.as_mut_ptr().add(RING_OFFSET + offset);
            std::ptr::copy_nonoverlapping(piece.as_ptr(), place, piece.len());
        }
        words.written.set(written + piece.len() as u64);
        if words.replay_is_idle.get() != 0 {
            words.written.wake(ALL_WAITERS, 1);
        }
        if piece.is_empty() || rest.is_empty() { rest } else { self.feed(rest) }
    }

    /// The end of the last record that the replay has finished.
    pub fn replayed(&self) -> Lsn {
        Lsn(self.words().replayed.get())
    }

    /// Ends the round that was last taken. Its requests go on once the replay has reached `latest`.
    pub fn finish_round(&self, latest: Lsn) {
        let words = self.words();
        words.latest.set(latest.0);
        words.rounds_over.set(words.rounds_begun.get());
        words.rounds_over.wake(ALL_WAITERS, i32::MAX);
    }

    /// Until either of these, no right has been withdrawn that the replay still honours.
    pub fn set_rights_until(&self, end: BootTime, date: SystemTime) {
        let date = date.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.words().rights_until_ns.set(end.0.as_nanos() as u64);
        self.words().rights_until_date_ns.set(date.as_nanos() as u64);
    }

    /// The oldest transaction whose deletions a replica's queries may not see, and how far it had replayed by then.
    pub fn needed_xmin(&self) -> (u32, Lsn) {
        let position = Lsn(self.words().replicas_xmin_at.get());
        (self.words().replicas_xmin.get() as u32, position)
    }

    /// On a primary: rows are kept for snapshots as old as this.
    pub fn hold_xmin(&self, xmin: Option<u32>) {
        self.words().replicas_xmin.set(xmin.unwrap_or(0).into());
    }

    /// Has a primary log its exclusive locks. The function gives a position beyond their record, once there is one.
    pub fn ask_for_locks(&self) -> impl Fn() -> Option<Lsn> {
        let request = self.words().lock_lists_wanted.0.fetch_add(1, SeqCst) + 1;
        move || (self.words().lock_lists_logged.get() >= request).then(|| self.written())
    }
}
