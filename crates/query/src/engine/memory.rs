//! Tells sorts and aggregates when to spill.
//!
//! The bound on a query's memory is the allocator's, which counts what no operator declares. This
//! only makes those that can spill do so well before they come to it.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytesize::ByteSize;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};

use crate::metrics::METRICS;

/// Spilling sorts and copies what it is about to write, so it needs room of its own.
const FREE_FOR_EACH_SPILLABLE_BYTE: usize = 2;

#[derive(Debug, Default)]
pub struct QueryMemory {
    declared: AtomicUsize,
    spillable: AtomicUsize,
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "a query's share"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.declared.fetch_add(bytes, Relaxed);
        METRICS.memory_bytes.add(bytes as i64);
        if reservation.consumer().can_spill() {
            self.spillable.fetch_add(bytes, Relaxed);
        }
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.declared.fetch_sub(bytes, Relaxed);
        METRICS.memory_bytes.sub(bytes as i64);
        if reservation.consumer().can_spill() {
            self.spillable.fetch_sub(bytes, Relaxed);
        }
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        // A merge asks for buffers until it is refused, and then merges fewer files at a time.
        let is_merge = reservation.consumer().name().contains("Merge");
        let held = match reservation.consumer().can_spill() {
            true => Some(self.spillable.load(Relaxed)),
            false => is_merge.then(|| reservation.size()),
        };
        let needed =
            held.map_or(0, |held| (held + bytes).saturating_mul(FREE_FOR_EACH_SPILLABLE_BYTE));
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
