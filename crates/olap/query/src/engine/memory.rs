//! Tells joins, sorts, windows and aggregates when to spill.
//!
//! The bound on a query's memory is the allocator's, which counts what no operator declares. This
//! only makes those that can spill do so well before they come to it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytesize::ByteSize;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use quota::Holder;

use crate::metrics::METRICS;

/// Spilling sorts and copies what it is about to write, so it needs room of its own.
const FREE_FOR_EACH_SPILLABLE_BYTE: usize = 2;
const SPILLED_BYTES_MIN: usize = 4 << 20;

#[derive(Debug)]
pub struct QueryMemory {
    session: Arc<Holder>,
    declared: AtomicUsize,
    spillable: AtomicUsize,
    /// Of operators that declare what they are about to need, and no more. They can spill too.
    exact: AtomicUsize,
}

impl QueryMemory {
    pub fn new(session: Arc<Holder>) -> QueryMemory {
        let (declared, spillable, exact) = Default::default();
        QueryMemory { session, declared, spillable, exact }
    }

    fn kind_of(&self, reservation: &MemoryReservation) -> &AtomicUsize {
        let is_exact = reservation.consumer().name() == sql::EXACT_CONSUMER;
        if is_exact { &self.exact } else { &self.spillable }
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "a query's share"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.declared.fetch_add(bytes, Relaxed);
        METRICS.memory_bytes.add(bytes as i64);
        if reservation.consumer().can_spill() {
            self.kind_of(reservation).fetch_add(bytes, Relaxed);
        }
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.declared.fetch_sub(bytes, Relaxed);
        METRICS.memory_bytes.sub(bytes as i64);
        if reservation.consumer().can_spill() {
            self.kind_of(reservation).fetch_sub(bytes, Relaxed);
        }
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        // An operator that is refused and has nothing to spill fails, where the allocator might allow it.
        let can_spill =
            reservation.consumer().can_spill() && reservation.size() >= SPILLED_BYTES_MIN;
        let after = |kind: &AtomicUsize| {
            let is_own = std::ptr::eq(kind, self.kind_of(reservation));
            kind.load(Relaxed).saturating_add(if is_own { bytes } else { 0 })
        };
        // Batches that share their buffers each declare all of them, which may be far too much.
        let held = after(&self.spillable).min(self.session.bytes()) + after(&self.exact);
        // They may also keep far more than they declare, as a few texts do the buffers that they were taken from.
        let needed = held.saturating_mul(FREE_FOR_EACH_SPILLABLE_BYTE).max(self.session.bytes());
        let needed = if can_spill { needed } else { 0 };
        let free = quota::free_bytes(needed);
        if free < needed {
            let [needed, free] = [needed, free].map(|it| ByteSize(it as u64));
            return resources_err!(
                "out of memory: this query needs {needed} to sort or group, and the node has {free} free"
            );
        }
        self.grow(reservation, bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.declared.load(Relaxed)
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
