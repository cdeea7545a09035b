//! What a primary tells Prometheus.

use std::sync::LazyLock;

use prometheus::*;

macro_rules! metric {
    ($name:ident: $kind:ty = $register:ident($($argument:expr),*)) => {
        pub static $name: LazyLock<$kind> =
            LazyLock::new(|| $register!($($argument),*).expect("each metric has a name of its own"));
    };
}

metric!(TERMS: IntCounter = register_int_counter("tidemark_primary_terms_total", "Elections won"));
metric!(BOOT_SECONDS: Gauge = register_gauge(
    "tidemark_primary_boot_seconds",
    "From the last election won until PostgreSQL accepted connections"
));
metric!(LOG_BYTES: IntCounter = register_int_counter("tidemark_primary_log_bytes_total", "Log sent to the safekeepers"));
metric!(COMMITS: IntCounter = register_int_counter("tidemark_primary_commits_total", "Transactions that a majority has saved"));
metric!(COMMIT_SECONDS: Histogram = register_histogram(
    "tidemark_primary_commit_seconds",
    "From sending a group of commits until a majority has saved it",
    exponential_buckets(125e-6, 2f64.sqrt(), 32).expect("the buckets grow")
));
metric!(UNCOMMITTED_BYTES: IntGauge = register_int_gauge(
    "tidemark_primary_uncommitted_bytes",
    "Log that is sent and not yet on a majority"
));
metric!(PAGESERVER_LAG_BYTES: IntGauge = register_int_gauge(
    "tidemark_primary_pageserver_lag_bytes",
    "Committed log that the pageservers had not applied at the last write"
));
metric!(PACED_SECONDS: Counter = register_counter(
    "tidemark_primary_paced_seconds_total",
    "Time that bulk writers have waited for the pageservers, or for room on the safekeepers"
));
metric!(THROTTLED_SECONDS: Counter = register_counter(
    "tidemark_primary_throttled_seconds_total",
    "Delay put on the log because the pageservers were behind"
));
metric!(WRITES_REFUSED: IntGauge = register_int_gauge(
    "tidemark_primary_writes_refused",
    "1 while this leader refuses writes because the safekeepers' disks are full"
));
metric!(CACHE_BYTES: IntGauge = register_int_gauge("tidemark_primary_cache_bytes", "Pages in the local cache"));
metric!(CACHE_PINNED_BYTES: IntGauge = register_int_gauge(
    "tidemark_primary_cache_pinned_bytes",
    "Pages in the local cache that cannot be evicted, and may exceed its bound"
));
metric!(HOT_PAGES: IntGauge = register_int_gauge(
    "tidemark_primary_hot_pages",
    "The leader's pages that this waiting primary wants to hold"
));
metric!(HELD_PAGES: IntGauge = register_int_gauge(
    "tidemark_primary_held_pages",
    "The pages that this waiting primary would begin with if it were elected"
));
metric!(SLOTS_AT_RISK: IntGauge = register_int_gauge(
    "tidemark_primary_slots_at_risk",
    "Replication slots that are far behind, and will be invalidated"
));
metric!(SLOTS_INVALID: IntGauge = register_int_gauge("tidemark_primary_slots_invalid", "Replication slots that have been invalidated"));
metric!(SLOT_LAG_BYTES: IntGaugeVec = register_int_gauge_vec(
    "tidemark_primary_slot_lag_bytes",
    "Log that a slot's consumer has yet to confirm",
    &["slot"]
));
