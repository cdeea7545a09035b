//! What a safekeeper measures.

use std::sync::LazyLock;

use prometheus::{
    Histogram, IntCounter, IntGauge, exponential_buckets, register_histogram, register_int_counter,
    register_int_gauge,
};

pub struct Metrics {
    pub sync_seconds: Histogram,
    pub syncs: IntCounter,
    pub written_bytes: IntCounter,
    pub omitted_bytes: IntCounter,
    pub queued_events: IntGauge,
    pub retained_bytes: IntGauge,
    pub room_bytes: IntGauge,
    pub repairs: IntCounter,
    pub unprepared_segments: IntCounter,
}

pub static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| register().expect("the metrics' names are their own"));

fn register() -> prometheus::Result<Metrics> {
    Ok(Metrics {
        sync_seconds: register_histogram!(
            "tidemark_safekeeper_sync_seconds",
            "Time to write and sync one group of appends",
            exponential_buckets(50e-6, 2.0, 16)?
        )?,
        syncs: register_int_counter!(
            "tidemark_safekeeper_syncs_total",
            "Syncs of the log's files and of its progress"
        )?,
        written_bytes: register_int_counter!(
            "tidemark_safekeeper_written_bytes_total",
            "Log written to disk"
        )?,
        omitted_bytes: register_int_counter!(
            "tidemark_safekeeper_omitted_bytes_total",
            "Log that was not sent, since a shard needs only its share"
        )?,
        queued_events: register_int_gauge!(
            "tidemark_safekeeper_queued_events",
            "Messages that were waiting when the last group was begun"
        )?,
        retained_bytes: register_int_gauge!(
            "tidemark_safekeeper_retained_bytes",
            "Log on disk that has not been trimmed"
        )?,
        room_bytes: register_int_gauge!(
            "tidemark_safekeeper_room_bytes",
            "Log that fits on the disk before its reserve is reached"
        )?,
        repairs: register_int_counter!(
            "tidemark_safekeeper_repairs_total",
            "Damaged stretches of log that were fetched again from a peer"
        )?,
        unprepared_segments: register_int_counter!(
            "tidemark_safekeeper_unprepared_segments_total",
            "Segments that the writer had to open itself, because none was ready"
        )?,
    })
}
