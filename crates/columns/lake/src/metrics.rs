//! A metric for every bound, and for the work that is done.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts,
};
use serde::{Deserialize, Serialize};

pub struct Metrics {
    pub cuts: IntCounter,
    pub cut_seconds: Histogram,
    pub files_written: IntCounterVec,
    pub bytes_written: IntCounterVec,
    pub live_files: IntGauge,
    pub deleted_rows: IntGauge,
    pub export_age_seconds: IntGauge,
    pub held_back_tables: IntGaugeVec,
    pub rewritten_tables: IntCounter,
    pub written_parts: IntCounter,
    pub mismatches: IntCounter,
    pub entered_images: IntCounter,
    pub merged_files: IntCounter,

    fetches: IntCounter,
    fetched_bytes: IntCounter,
    pub lost_files: IntCounter,
    pub cache_bytes: IntGauge,
    pub cache_damaged: IntCounter,
    pub memory_bytes: IntGauge,
    pub made_bytes: IntGauge,
    pub made_rows: IntCounter,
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
    deleted_rows: gauge("deleted_rows", "Rows in the newest cut's files that have ended"),
    export_age_seconds: gauge(
        "export_age_seconds",
        "How much older than the newest cut the Iceberg tables are",
    ),
    held_back_tables: register(IntGaugeVec::new(
        options("held_back_tables", "Tables that the newest cut has at an earlier position"),
        &["why"],
    )),
    rewritten_tables: counter("rewritten_tables_total", "Tables whose files were all replaced"),
    written_parts: counter(
        "written_parts_total",
        "Shards' parts of loads that were written side by side",
    ),
    mismatches: counter("mismatches_total", "Times that an ended row was not in the lake once"),
    entered_images: counter("entered_images_total", "Stripe images that entered a cut"),
    merged_files: counter("merged_files_total", "Small data files merged into larger ones"),

    fetches: counter("fetches_total", "Reads of unchanging objects from the bucket"),
    fetched_bytes: counter("fetched_bytes_total", "Bytes that those reads asked for"),
    lost_files: counter("lost_files_total", "Reads that found an object missing or damaged"),
    cache_bytes: gauge("cache_bytes", "Files cached on local disk"),
    cache_damaged: counter("cache_damaged_total", "Cached files that had to be fetched again"),
    memory_bytes: gauge("memory_bytes", "Parsed listings, indexes and deletion vectors"),
    made_bytes: gauge("made_bytes", "Files on local disk that were made for other engines"),
    made_rows: counter("made_rows_total", "Rows written to those"),
});

/// What the publisher's process has counted, for the pageserver that shows its metrics.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    counters: Vec<u64>,
    /// Files and bytes, by kind.
    written: BTreeMap<String, (u64, u64)>,
    gauges: [i64; 3],
}

impl Metrics {
    pub(crate) fn note_fetch(&self, bytes: u64) {
        self.fetches.inc();
        self.fetched_bytes.inc_by(bytes);
    }

    fn counters(&self) -> [&IntCounter; 9] {
        let Metrics { cuts, rewritten_tables, mismatches, entered_images, merged_files, .. } = self;
        [
            cuts,
            rewritten_tables,
            &self.written_parts,
            mismatches,
            entered_images,
            merged_files,
            &self.fetches,
            &self.lost_files,
            &self.fetched_bytes,
        ]
    }

    pub fn counts(&self) -> Counts {
        let families = self.files_written.collect();
        let series = families.iter().flat_map(|family| family.get_metric());
        let kinds = series.flat_map(|series| series.get_label()).map(|label| label.value());
        let count = |of: &IntCounterVec, kind: &str| of.with_label_values(&[kind]).get();
        let written = |kind: &str| {
            (kind.to_owned(), (count(&self.files_written, kind), count(&self.bytes_written, kind)))
        };
        Counts {
            counters: self.counters().map(IntCounter::get).into(),
            written: kinds.map(written).collect(),
            gauges: [self.live_files.get(), self.deleted_rows.get(), self.export_age_seconds.get()],
        }
    }

    /// Adds what another process has counted since `earlier`.
    pub fn add(&self, counts: &Counts, earlier: &Counts) {
        for (index, (own, count)) in self.counters().iter().zip(&counts.counters).enumerate() {
            own.inc_by(count - earlier.counters.get(index).unwrap_or(&0));
        }
        for (kind, (files, bytes)) in &counts.written {
            let (files_before, bytes_before) = earlier.written.get(kind).unwrap_or(&(0, 0));
            self.files_written.with_label_values(&[kind]).inc_by(files - files_before);
            self.bytes_written.with_label_values(&[kind]).inc_by(bytes - bytes_before);
        }
        self.live_files.set(counts.gauges[0]);
        self.deleted_rows.set(counts.gauges[1]);
        self.export_age_seconds.set(counts.gauges[2]);
    }
}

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
