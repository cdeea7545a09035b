//! What the benchmarks share.

mod delay;
pub mod peer;

/// What Tidemark and the peer have in common when they are compared.
pub const MEMORY: [&str; 3] =
    ["shared_buffers=2GB", "wal_buffers=64MB", "maintenance_work_mem=512MB"];
