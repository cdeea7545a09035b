//! A metric for every bound, and for the work that is done.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts,
};

pub struct Metrics {
    pub ingested_bytes: IntCounter,
    pub lag_bytes: IntGauge,
    pub table_bytes: IntGauge,
    pub ledger_bytes: IntGauge,
    pub xid_age: IntGauge,
    pub multixact_bytes: IntGauge,
    pub folds: IntCounter,
    pub folds_skipped: IntCounter,
    pub folds_queued: IntGauge,

    pub requests_in_flight: IntGauge,
    pub read_seconds: Histogram,
    pub chain_length: Histogram,

    pub differences_in_flight: IntGauge,
    pub difference_seconds: Histogram,
    pub compared_pages: IntCounter,
    pub recent_pages: IntGauge,
    pub unreadable_tables: IntCounter,
    pub large_changes: IntCounter,
    pub late_tables: IntCounter,

    pub layers: IntGaugeVec,
    pub index_bytes: IntGauge,
    pub outline_bytes: IntGauge,
    pub layer_reads: IntCounter,
    pub vain_searches: IntCounter,
    pub disk_bytes: IntGauge,
    pub unpublished_bytes: IntGauge,
    pub imaged_stripes: IntCounter,
    pub table_images: IntCounter,
    pub image_seconds: Histogram,
    pub image_mismatches: IntCounter,
    pub refused_images: IntGauge,
    pub rebuilt_pages: IntCounter,
    pub warming_layers: IntGauge,
    pub evictions: IntCounter,
    pub fetches: IntCounter,
    pub layers_from_peers: IntCounter,
    pub slices: IntCounter,
    pub merged_bytes: IntCounter,
    pub fetches_in_flight: IntGauge,
    pub damaged_layers: IntCounter,
    pub rebuilds: IntCounter,

    pub memory_refusals: IntCounter,

    pub transcoder_held: IntGauge,

    pub generation: IntGauge,
    pub oldest_position: IntGauge,
    pub holders: IntGauge,
    pub held_bytes: IntGauge,
    pub rounds: IntCounterVec,
    pub sweeps: IntCounter,
    pub uploaded_bytes: IntCounter,
    pub deleted_objects: IntCounter,
    pub store_errors: IntCounter,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    ingested_bytes: counter("ingested_bytes_total", "Log applied"),
    lag_bytes: gauge("lag_bytes", "Committed log not yet applied"),
    table_bytes: gauge("table_bytes", "Changes in memory tables"),
    ledger_bytes: gauge("ledger_bytes", "Commit status and multixacts in memory"),
    xid_age: gauge("xid_age", "Transaction ids used since the oldest that is not frozen"),
    multixact_bytes: gauge("multixact_bytes", "Multixacts that are not frozen"),
    folds: counter("folds_total", "Redo chains that were cut short with a whole page"),
    folds_skipped: counter("folds_skipped_total", "Redo chains left long for want of a layer"),
    folds_queued: gauge("folds_queued", "Pages waiting to be folded"),

    requests_in_flight: gauge("requests_in_flight", "Requests being answered"),
    read_seconds: histogram("read_seconds", "Time to answer a request for pages", 16e-6, 20),
    chain_length: histogram("chain_length", "Versions that a served page was made from", 1.0, 16),

    differences_in_flight: gauge("differences_in_flight", "Differences being streamed"),
    difference_seconds: histogram("difference_seconds", "Time to stream a difference", 1e-4, 22),
    compared_pages: counter("compared_pages_total", "Pages read for differences"),
    recent_pages: gauge("recent_pages", "Pages kept in memory for the next difference"),
    unreadable_tables: counter("unreadable_tables_total", "Times that a table could not be read"),
    large_changes: counter("large_changes_total", "Times that a step left a table for its size"),
    late_tables: counter("late_tables_total", "Times that a step left a table for its slowness"),

    layers: register(IntGaugeVec::new(options("layers", "Layers retained"), &["kind"])),
    index_bytes: gauge("index_bytes", "Indexes of open layers in memory"),
    outline_bytes: gauge("outline_bytes", "Memory that tells which layer has a page, and where"),
    layer_reads: counter("layer_reads_total", "Blocks read from layers on local disk"),
    vain_searches: counter(
        "vain_searches_total",
        "Times that a layer was searched for a page it lacks",
    ),
    disk_bytes: gauge("disk_bytes", "Layers on local disk"),
    unpublished_bytes: gauge("unpublished_bytes", "Layers that cannot be evicted yet"),
    imaged_stripes: counter("imaged_stripes_total", "Stripe images made"),
    table_images: counter("table_images_total", "Those of them that are rows and a skeleton"),
    image_seconds: histogram("image_seconds", "Time to image a table's stripe", 0.01, 16),
    image_mismatches: counter(
        "image_mismatches_total",
        "Images that differed from the lake's rows",
    ),
    refused_images: gauge("refused_images", "Stripes of tables that had to be kept as pages"),
    rebuilt_pages: counter("rebuilt_pages_total", "Pages made from Parquet and a skeleton"),
    warming_layers: gauge("warming_layers", "Layers still to be fetched before anyone asks"),
    evictions: counter("evictions_total", "Layers removed from local disk to make room"),
    layers_from_peers: counter("layers_from_peers_total", "Layers copied from other pageservers"),
    fetches: counter("fetches_total", "Layers fetched from the bucket"),
    slices: counter(
        "slices_total",
        "Times that one page's changes were fetched from a layer by range",
    ),
    merged_bytes: counter("merged_bytes_total", "Layers written by merging changes by key"),
    fetches_in_flight: gauge("fetches_in_flight", "Layers on their way from the bucket"),
    damaged_layers: counter("damaged_layers_total", "Local layers found damaged"),
    rebuilds: counter("rebuilds_total", "Fresh starts from the bucket"),

    memory_refusals: counter("memory_refusals_total", "Times that work gave up for want of memory"),

    transcoder_held: gauge("transcoder_held", "1 while its hold file stops the transcoder"),

    generation: gauge("generation", "This replica's generation as the uploader, or 0"),
    oldest_position: gauge("oldest_position", "The oldest readable position"),
    holders: gauge("holders", "Processes that hold positions against retention"),
    held_bytes: gauge("held_bytes", "Log that is older than the retention, and kept for a holder"),
    rounds: register(IntCounterVec::new(
        options("rounds_total", "Rounds of background work that have ended"),
        &["job"],
    )),
    sweeps: counter("sweeps_total", "Times that the bucket was listed for what to delete"),
    uploaded_bytes: counter("uploaded_bytes_total", "Layers and log put in the bucket"),
    deleted_objects: counter("deleted_objects_total", "Objects deleted from the bucket"),
    store_errors: counter("store_errors_total", "Requests to the object store that failed"),
});

pub fn count_round(job: &str) {
    METRICS.rounds.with_label_values(&[job]).inc();
}

/// Adds one to a gauge for as long as it lives.
pub struct Counted(&'static IntGauge);

impl Counted {
    pub fn new(gauge: &'static IntGauge) -> Counted {
        gauge.inc();
        Counted(gauge)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

fn options(name: &str, help: &str) -> Opts {
    Opts::new(format!("tidemark_pageserver_{name}"), help)
}

fn counter(name: &str, help: &str) -> IntCounter {
    register(IntCounter::with_opts(options(name, help)))
}

fn gauge(name: &str, help: &str) -> IntGauge {
    register(IntGauge::with_opts(options(name, help)))
}

fn histogram(name: &str, help: &str, first_bucket: f64, buckets: i32) -> Histogram {
    let buckets = (0..buckets).map(|doublings| first_bucket * 2f64.powi(doublings)).collect();
    register(Histogram::with_opts(HistogramOpts::from(options(name, help)).buckets(buckets)))
}

fn register<M: Collector + Clone + 'static>(metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("the metric's name is valid");
    prometheus::register(Box::new(metric.clone())).expect("each metric is registered once");
    metric
}
