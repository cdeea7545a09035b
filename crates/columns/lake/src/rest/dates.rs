//! The history in a table's metadata: true dates, and what a [tested release](super::duckdb) of DuckDB gets in their place.
//!
//! Each function changes what [`crate::iceberg::Snapshot::metadata`] gives: one snapshot, and one that fails for all earlier times.

use serde_json::{Value, json};

use super::client::Client;
use super::duckdb::Hook;
use super::ticks::{Meaning, TRANSACTION_MS_MAX};
use crate::cut::Stamp;
use crate::iceberg::{PAST_ID, PAST_LIST, PAST_SINCE_MS};

/// Python's dates begin here, and pyiceberg could not list a table's history if that began earlier.
const YEAR_ONE_MS: i64 = -62_135_596_800_000;

/// `AT (…)` goes by its snapshot's schema, and finds no table without one. A plain read goes by the current schema.
const NO_SCHEMA: i32 = 0;
/// 1.5.3 refuses a snapshot whose schema has a greater id than the current one.
const ONLY_SCHEMA: i32 = 1;

/// DuckDB's error shows only a file's name.
const OPEN: &str = "if-this-fails-begin-again";
const SPENT: &str = "the-query-nodes-clock-was-set-back-and-has-shown-this-time-before";
const AHEAD: &str = "this-clients-clock-is-ahead-so-set-it-or-attach-the-database-at-now";

/// The table had the snapshot's rows at that time.
pub fn count_from(since: Stamp, metadata: &mut Value, client: Client) {
    metadata["last-updated-ms"] = since.0.into();
    metadata["snapshot-log"][1]["timestamp-ms"] = since.0.into();
    if client == Client::PyIceberg {
        metadata["snapshot-log"][0]["timestamp-ms"] = YEAR_ONE_MS.into();
    }
}

/// Lets a transaction read the snapshot though it began earlier, or its clock is behind. Time travel must then
/// not reach it. This is never for a file that others may read.
pub fn bar_time_travel(metadata: &mut Value, client: Client) {
    let Some(hook) = client.hook() else { return };
    let since = metadata["last-updated-ms"].as_u64().unwrap_or_default();
    let since = since.saturating_sub(TRANSACTION_MS_MAX);
    metadata["last-updated-ms"] = since.into();
    match hook {
        Hook::Snapshots => {
            renumber_schema(metadata);
            metadata["snapshots"][0]["schema-id"] = NO_SCHEMA.into();
            metadata["snapshots"][0]["timestamp-ms"] = since.into();
            metadata["snapshot-log"][1]["timestamp-ms"] = since.into();
        }
        Hook::MetadataLog => metadata["snapshot-log"] = json!([past_entry()]),
    }
}

fn renumber_schema(metadata: &mut Value) {
    metadata["current-schema-id"] = ONLY_SCHEMA.into();
    metadata["schemas"][0]["schema-id"] = ONLY_SCHEMA.into();
    metadata["snapshots"][1]["schema-id"] = ONLY_SCHEMA.into();
}

fn past_entry() -> Value {
    json!({"snapshot-id": PAST_ID, "timestamp-ms": PAST_SINCE_MS})
}

/// Puts a snapshot for each span in the place of the one that the metadata has. `files` begins the paths of the open ones.
pub fn list_spans(metadata: &mut Value, hook: Hook, spans: &[(Stamp, Meaning)], files: &str) {
    if hook == Hook::Snapshots {
        renumber_schema(metadata);
    }
    let past = metadata["snapshots"][1].take();
    let failing =
        |name| past["manifest-list"].as_str().unwrap_or_default().replace(PAST_LIST, name);
    let snapshot = |start: u64, list: String| {
        let mut snapshot = past.clone();
        for field in ["snapshot-id", "sequence-number", "timestamp-ms"] {
            snapshot[field] = start.into();
        }
        snapshot["manifest-list"] = list.into();
        snapshot
    };
    let (mut snapshots, mut log) = (vec![past.clone()], vec![past_entry()]);
    let mut earlier_files = Vec::new();
    if hook == Hook::MetadataLog {
        earlier_files.push(json!({"metadata-file": failing(PAST_LIST), "timestamp-ms": 0}));
    }
    // The last is for a clock that is ahead. It is the current one, so a reader that knows no hook fails.
    let last = spans.last().map_or(0, |it| it.0.0);
    for (&(Stamp(start), meaning), (Stamp(end), _)) in spans.iter().zip(spans.iter().skip(1)) {
        let file = match meaning {
            Meaning::Open => format!("{files}{start}-{end}-{OPEN}"),
            Meaning::Forgotten if start <= PAST_ID => continue,
            Meaning::Forgotten => failing(PAST_LIST),
            Meaning::Spent => failing(SPENT),
            Meaning::Ahead => failing(AHEAD),
        };
        match hook {
            Hook::MetadataLog => {
                earlier_files.push(json!({"metadata-file": file, "timestamp-ms": start}));
            }
            Hook::Snapshots => {
                let mut snapshot = snapshot(start, file);
                if meaning == Meaning::Open {
                    snapshot["schema-id"] = NO_SCHEMA.into();
                }
                snapshots.push(snapshot);
                log.push(json!({"snapshot-id": start, "timestamp-ms": start}));
            }
        }
    }
    snapshots.insert(0, snapshot(last, failing(AHEAD)));
    log.push(json!({"snapshot-id": last, "timestamp-ms": last}));
    for field in ["last-updated-ms", "last-sequence-number", "current-snapshot-id"] {
        metadata[field] = last.into();
    }
    metadata["refs"]["main"]["snapshot-id"] = last.into();
    (metadata["snapshots"], metadata["snapshot-log"]) = (snapshots.into(), log.into());
    metadata["metadata-log"] = earlier_files.into();
}
