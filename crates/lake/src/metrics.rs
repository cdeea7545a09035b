//! A metric for every bound, and for the work that is done.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts};

pub struct Metrics {
    pub cuts: IntCounter,
    pub cut_seconds: Histogram,
    pub files_written: IntCounterVec,
    pub bytes_written: IntCounterVec,
    pub live_files: IntGauge,
    pub deleted_rows: IntGauge,
    pub rewritten_tables: IntCounter,
    pub mismatches: IntCounter,
    pub entered_images: IntCounter,
    pub merged_files: IntCounter,

    pub fetches: IntCounter,
    pub lost_files: IntCounter,
    pub cache_bytes: IntGauge,
    pub cache_damaged: IntCounter,
    pub memory_bytes: IntGauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    cuts: counter("cuts_total", "Cuts published"),
    cut_seconds: register(Histogram::with_opts(
        HistogramOpts::from(options("cut_seconds", "From a cut's start until it is published"))
            .buckets(vec![0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0]),
    )),
    files_written: by_kind("files_written_total", "Objects uploaded"),
    bytes_written: by_kind("bytes_written_total", "Bytes uploaded"),
    live_files: gauge("live_files", "Data files in the newest cut"),
    deleted_rows: gauge("deleted_rows", "Rows masked by the newest cut's deletion vectors"),
    rewritten_tables: counter("rewritten_tables_total", "Tables whose files were all replaced"),
    mismatches: counter("mismatches_total", "Times that an ended row was not in the lake once"),
    entered_images: counter("entered_images_total", "Stripe images that entered a cut"),
    merged_files: counter("merged_files_total", "Small data files merged into larger ones"),

    fetches: counter("fetches_total", "Reads of unchanging objects from the bucket"),
    lost_files: counter("lost_files_total", "Reads that found an object missing or damaged"),
    cache_bytes: gauge("cache_bytes", "Files cached on local disk"),
    cache_damaged: counter("cache_damaged_total", "Cached files that had to be fetched again"),
    memory_bytes: gauge("memory_bytes", "Parsed listings, footers, indexes and deletion vectors"),
});

fn options(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("tidemark").subsystem("lake")
}

fn counter(name: &str, help: &str) -> IntCounter {
    register(IntCounter::with_opts(options(name, help)))
}

fn by_kind(name: &str, help: &str) -> IntCounterVec {
    register(IntCounterVec::new(options(name, help), &["kind"]))
}

fn gauge(name: &str, help: &str) -> IntGauge {
    register(IntGauge::with_opts(options(name, help)))
}

fn register<M: Collector + Clone + 'static>(metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("the name is valid");
    prometheus::register(Box::new(metric.clone())).expect("each metric is registered once");
    metric
}
