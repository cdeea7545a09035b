//! The supervisor's end of `c/culprits.c`.

use std::time::Duration;

use node::waits::Holder;

use crate::Channel;
use crate::layout::{HOLDER_ACTIVE, HOLDER_IDLE, HOLDER_PREPARED, HOLDER_SHIFT};

pub struct Culprits {
    /// Of the session that has waited longest.
    pub lock_wait: Duration,
    /// At the end of the chain of those that it waits for.
    pub lock_holder: Option<Holder>,
    /// The oldest transaction id that a snapshot or transaction needs, and how many have followed it.
    pub oldest_xid: u32,
    pub later_xids: u64,
    pub oldest_holder: Option<Holder>,
}

impl Channel {
    pub fn culprits(&self) -> Culprits {
        let (words, oldest) = (self.words(), self.words().oldest_xid.get());
        Culprits {
            lock_wait: Duration::from_micros(words.lock_wait_us.get()),
            lock_holder: holder(words.lock_holder.get()),
            oldest_xid: oldest as u32,
            later_xids: oldest >> 32,
            oldest_holder: holder(words.oldest_holder.get()),
        }
    }
}

fn holder(word: u64) -> Option<Holder> {
    let id = (word >> HOLDER_SHIFT) as u32;
    match word % (1 << HOLDER_SHIFT) {
        HOLDER_ACTIVE => Some(Holder::Session { pid: id, is_idle: false }),
        HOLDER_IDLE => Some(Holder::Session { pid: id, is_idle: true }),
        HOLDER_PREPARED => Some(Holder::Prepared { transaction: id }),
        _ => None,
    }
}
