//! Shares the node's memory among queries, so that no few of them can take it all.
//!
//! A query may hold a few times what it leaves free. One alone gets most of it, several large ones
//! tend to equal shares, and there is always some left for a small one that comes later.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytesize::ByteSize;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};

const HELD_FOR_EACH_FREE_BYTE: usize = 3;

#[derive(Debug)]
pub struct NodeMemory {
    pub held: AtomicUsize,
    pub bytes_max: usize,
}

#[derive(Debug)]
pub struct QueryMemory {
    node: Arc<NodeMemory>,
    held: AtomicUsize,
}

impl QueryMemory {
    pub fn new(node: Arc<NodeMemory>) -> QueryMemory {
        QueryMemory { node, held: AtomicUsize::new(0) }
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "a query's share"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.held.fetch_add(bytes, Relaxed);
        self.node.held.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.held.fetch_sub(bytes, Relaxed);
        self.node.held.fetch_sub(bytes, Relaxed);
    }

    fn try_grow(&self, _: &MemoryReservation, bytes: usize) -> Result<()> {
        let wanted = self.reserved().saturating_add(bytes);
        let granted = self.node.held.fetch_update(Relaxed, Relaxed, |by_all| {
            let free = self.node.bytes_max.checked_sub(by_all.checked_add(bytes)?)?;
            (wanted / HELD_FOR_EACH_FREE_BYTE <= free).then_some(by_all + bytes)
        });
        if let Err(by_all) = granted {
            let [wanted, by_all, most] =
                [wanted, by_all, self.node.bytes_max].map(|it| ByteSize(it as u64));
            return resources_err!(
                "this query needs {wanted}, which is more than its share: the node's queries hold {by_all} of {most}"
            );
        }
        self.held.fetch_add(bytes, Relaxed);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.held.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.node.bytes_max)
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::MemoryConsumer;

    use super::*;

    #[test]
    fn greedy_queries_leave_room_for_a_small_one() {
        let node = Arc::new(NodeMemory { held: AtomicUsize::new(0), bytes_max: 100_000 });
        let query = || {
            let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(node.clone()));
            MemoryConsumer::new("test").register(&pool)
        };
        let greedy: Vec<_> = (0..8).map(|_| query()).collect();
        while greedy.iter().filter(|it| it.try_grow(100).is_ok()).count() > 0 {}
        assert!(greedy.iter().all(|it| (11_000..13_000).contains(&it.size())));
        query().try_grow(2000).unwrap();
        drop(greedy);
        query().try_grow(75_000).unwrap();
        query().try_grow(76_000).unwrap_err();
        assert_eq!(node.held.load(Relaxed), 0);
    }
}
