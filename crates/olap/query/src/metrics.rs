//! What a query node counts. The tail's bytes are counted where they are bounded.

use std::sync::LazyLock;

use prometheus::{
    Histogram, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, exponential_buckets,
    register_histogram, register_int_counter, register_int_counter_vec, register_int_gauge,
    register_int_gauge_vec,
};

pub struct Metrics {
    pub sessions: IntGauge,
    pub queries: IntCounter,
    pub fallbacks: IntCounter,
    pub rows_sent: IntCounter,
    pub errors: IntCounterVec,
    pub wait_seconds: Histogram,
    pub statement_seconds: Histogram,
    pub statement_cpu_seconds: prometheus::Counter,
    pub step_seconds: Histogram,
    pub tail_rows: IntGauge,
    pub foreseen_rows: IntGauge,
    pub tables_behind: IntGauge,
    pub shared_leaps: IntCounter,
    pub memory_bytes: IntGauge,
    pub waiting: IntGaugeVec,
    pub running: IntGaugeVec,
    pub queue_seconds: Histogram,
    pub decoded_bytes: IntGauge,
    pub temporary_bytes: IntGauge,
    pub totals_bytes: IntGauge,
    pub history_bytes: IntGauge,
    pub totals: IntCounterVec,
    pub totals_rechecks: IntCounterVec,
    pub columns_decoded: IntCounter,
    pub damaged_spills: IntCounter,
    pub shares: IntCounterVec,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| register().expect("the names are unique"));

fn register() -> prometheus::Result<Metrics> {
    let name = |name| format!("tidemark_query_{name}");
    let seconds = || exponential_buckets(0.000_25, 2.0, 18);
    Ok(Metrics {
        sessions: register_int_gauge!(name("sessions"), "Open sessions")?,
        queries: register_int_counter!(name("queries_total"), "Queries that were started")?,
        fallbacks: register_int_counter!(
            name("fallbacks_total"),
            "Queries that the row store ran for the engine"
        )?,
        rows_sent: register_int_counter!(name("rows_sent_total"), "Rows sent to clients")?,
        errors: register_int_counter_vec!(name("errors_total"), "Errors sent", &["sqlstate"])?,
        wait_seconds: register_histogram!(
            name("freshness_wait_seconds"),
            "How long queries waited for the latest position",
            seconds()?
        )?,
        statement_seconds: register_histogram!(
            name("statement_seconds"),
            "How long analysts' statements took, until their last row was sent",
            exponential_buckets(0.001, 2.0, 21)?
        )?,
        statement_cpu_seconds: prometheus::register_counter!(
            name("statement_cpu_seconds_total"),
            "The CPU time of those, without their shares on other nodes and the row store's"
        )?,
        step_seconds: register_histogram!(
            name("step_seconds"),
            "How long a step of the tail took to arrive and be applied",
            seconds()?
        )?,
        tail_rows: register_int_gauge!(name("tail_rows"), "Live rows newer than the cut")?,
        foreseen_rows: register_int_gauge!(
            name("foreseen_rows"),
            "Rows of large open transactions that are ready for their commits"
        )?,
        shared_leaps: register_int_counter!(
            name("shared_leaps_total"),
            "Times that a table which was behind was moved together with others"
        )?,
        tables_behind: register_int_gauge!(
            name("tables_behind"),
            "Tables that have not reached the node's position"
        )?,
        memory_bytes: register_int_gauge!(
            name("memory_bytes"),
            "Declared by the operators of running queries"
        )?,
        waiting: register_int_gauge_vec!(
            name("waiting"),
            "Queries that wait for a turn",
            &["lane"]
        )?,
        running: register_int_gauge_vec!(name("running"), "Queries that have a turn", &["lane"])?,
        queue_seconds: register_histogram!(
            name("queue_seconds"),
            "How long queries waited for a turn",
            seconds()?
        )?,
        decoded_bytes: register_int_gauge!(name("decoded_bytes"), "Files' columns in memory")?,
        temporary_bytes: register_int_gauge!(
            name("temporary_bytes"),
            "Memory of sessions' temporary tables"
        )?,
        totals_bytes: register_int_gauge!(name("totals_bytes"), "Totals that are kept")?,
        history_bytes: register_int_gauge!(
            name("history_bytes"),
            "Recent changes that totals are moved by"
        )?,
        totals: register_int_counter_vec!(
            name("totals_total"),
            "Totals that were scanned for, moved by a statement, advanced in the background, or given up",
            &["outcome"]
        )?,
        totals_rechecks: register_int_counter_vec!(
            name("totals_rechecks_total"),
            "Totals that were compared with a scan, and found equal or different",
            &["outcome"]
        )?,
        columns_decoded: register_int_counter!(
            name("columns_decoded_total"),
            "Columns of row groups that were not in memory"
        )?,
        shares: register_int_counter_vec!(
            name("shares_total"),
            "Shares of queries that were given to other nodes, or received from them, or that failed there, or were taken back",
            &["outcome"]
        )?,
        damaged_spills: register_int_counter!(
            name("damaged_spills_total"),
            "Spilled files that could not be read back"
        )?,
    })
}

/// Users' functions can make up codes, so only so many get a label of their own.
pub fn count_error(code: types::SqlState) {
    const CODES_MAX: usize = 1000;
    static CODES: parking_lot::Mutex<Vec<types::SqlState>> = parking_lot::Mutex::new(Vec::new());
    let mut codes = CODES.lock();
    if codes.len() < CODES_MAX && !codes.contains(&code) {
        codes.push(code);
    }
    let label = if codes.contains(&code) { code.as_str() } else { "other" };
    METRICS.errors.with_label_values(&[label]).inc();
}
