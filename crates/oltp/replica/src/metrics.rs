//! What a read replica tells Prometheus.

use std::sync::LazyLock;

use prometheus::*;

const UNIQUE: &str = "each metric has a name of its own";

pub static BOOTS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("tidemark_replica_boots_total", "Starts of PostgreSQL").expect(UNIQUE)
});
pub static BOOT_SECONDS: LazyLock<Gauge> = LazyLock::new(|| {
    let help = "From the last choice of a position until PostgreSQL took logins";
    register_gauge!("tidemark_replica_boot_seconds", help).expect(UNIQUE)
});
pub static ROUNDS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Times that reads have asked the safekeepers how far the log is committed";
    register_int_counter!("tidemark_replica_rounds_total", help).expect(UNIQUE)
});
pub static FRESHNESS_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    let help = "How long a probe has waited for the latest commits, to the next 2 ms";
    let buckets = exponential_buckets(1e-3, 2.0, 12).expect("the buckets grow");
    register_histogram!("tidemark_replica_freshness_seconds", help, buckets).expect(UNIQUE)
});
pub static CACHE_BYTES: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("tidemark_replica_cache_bytes", "Pages in the local cache").expect(UNIQUE)
});

/// So that they are there before the first boot.
pub fn register() {
    let _ = (&*BOOTS, &*BOOT_SECONDS, &*ROUNDS, &*FRESHNESS_SECONDS, &*CACHE_BYTES);
}
