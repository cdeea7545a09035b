//! The one limit on a node's memory. The `quota` crate counts it, and stops work that would pass it.

use anyhow::{Context, Result};
use prometheus::PullingGauge;

pub use quota::{Allocator, Holder, Stop, Work, allocated_bytes, free_bytes, limit_child};

/// For a process whose global allocator is [`Allocator`].
pub fn limit(bytes: u64) -> Result<()> {
    if !quota::UNWINDS_FROM_ALLOCATIONS {
        tracing::warn!(
            "built without scripts/rustc, so one large allocation can pass the limit on memory"
        );
    }
    let gauge = |name: &str, help: &str, read: Box<dyn Fn() -> f64 + Send + Sync>| {
        prometheus::register(Box::new(PullingGauge::new(name, help, read)?))
    };
    gauge(
        "tidemark_memory_limit_bytes",
        "The limit on resident memory",
        Box::new(move || bytes as f64),
    )?;
    gauge(
        "tidemark_memory_allocated_bytes",
        "Allocated and not freed",
        Box::new(|| allocated_bytes() as f64),
    )?;
    quota::limit_memory(bytes as usize).context("cannot measure this process's memory")
}
