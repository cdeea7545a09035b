//! Dates a table's snapshot by when it has been served, and lists those that were served before it.

use std::ops::Range;

use serde_json::{Value, json};

use super::snapshot::{PAST_ID, PAST_LIST, PAST_SINCE_MS};
use crate::cut::Stamp;

/// A snapshot like the one that stands for the past. The error names its manifest list.
struct Failing {
    id: u64,
    list: &'static str,
}

/// For the times that the clock may show twice.
const SPENT: Failing =
    Failing { id: 2, list: "the-query-nodes-clock-was-set-back-and-has-shown-this-time-before" };

/// For the times at which a later cut may be served.
const AHEAD: Failing =
    Failing { id: 3, list: "this-clients-clock-is-ahead-so-set-it-or-attach-the-database-at-now" };

/// The end of the year 9999.
const END_OF_TIME: Stamp = Stamp(253_402_300_799_000);

/// Made from the newest snapshot backwards. A reader that asks for any other time gets an error.
pub struct History {
    metadata: Value,
    snapshots: Vec<Value>,
    /// Of all but the oldest snapshot, newest first.
    log: Vec<Value>,
    /// Of the oldest.
    since: Stamp,
}

impl History {
    /// Both this and [`History::add`] take what [`super::Snapshot::metadata`] gives.
    pub fn new(metadata: Value, since: Stamp) -> History {
        let snapshots = vec![metadata["snapshots"][0].clone()];
        History { metadata, snapshots, log: Vec::new(), since }
    }

    /// Says whether it could. DuckDB reads every snapshot by the newest one's schema.
    pub fn add(&mut self, earlier: &Value, served: Range<Stamp>) -> bool {
        let is_same = |part| earlier.pointer(part) == self.metadata.pointer(part);
        if !is_same("/table-uuid") || !is_same("/schemas/0") {
            return false;
        }
        let snapshot = &earlier["snapshots"][0];
        if snapshot["manifest-list"] != self.oldest()["manifest-list"] {
            if self.snapshots.iter().any(|it| it["snapshot-id"] == snapshot["snapshot-id"]) {
                return false;
            }
            self.log.push(entry(self.oldest()["snapshot-id"].clone(), self.since.0));
            self.log.extend((served.end < self.since).then(|| entry(PAST_ID, served.end.0)));
            self.snapshots.push(snapshot.clone());
        }
        self.since = served.start;
        true
    }

    /// No snapshot can be read at the `spent` times, nor from `ahead` on.
    pub fn finish(mut self, spent: &[Range<Stamp>], ahead: Option<Stamp>) -> Value {
        self.log.push(entry(self.oldest()["snapshot-id"].clone(), self.since.0));
        self.log.push(entry(PAST_ID, PAST_SINCE_MS));
        let past = self.metadata["snapshots"][1].take();
        // Those that were over before the oldest snapshot was served are in its past.
        let spent = Vec::from_iter(spent.iter().filter(|span| span.end > self.since));
        let ahead = ahead.map(|from| from..END_OF_TIME);
        for (Failing { id, list }, spans) in [(SPENT, spent), (AHEAD, Vec::from_iter(&ahead))] {
            if !spans.is_empty() {
                let mut failing = past.clone();
                let path = past["manifest-list"].as_str().unwrap_or_default();
                failing["manifest-list"] = path.replace(PAST_LIST, list).into();
                failing["snapshot-id"] = id.into();
                self.snapshots.push(failing);
            }
            spans.into_iter().for_each(|span| self.close(span, id));
        }
        self.snapshots.push(past);
        self.metadata["last-updated-ms"] = self.log[0]["timestamp-ms"].clone();
        self.metadata["snapshot-log"] = self.log.into_iter().rev().collect();
        self.metadata["snapshots"] = self.snapshots.into();
        self.metadata
    }

    /// The log must be complete.
    fn close(&mut self, span: &Range<Stamp>, failing: u64) {
        let place = |time: Stamp| {
            self.log.partition_point(|it| it["timestamp-ms"].as_i64() > Some(time.0 as i64))
        };
        let (at_end, before) = (place(span.end), place(Stamp(span.start.0.saturating_sub(1))));
        let resumed = entry(self.log[at_end]["snapshot-id"].clone(), span.end.0);
        self.log.splice(at_end..before, [resumed, entry(failing, span.start.0)]);
    }

    fn oldest(&self) -> &Value {
        self.snapshots.last().expect("it begins with one")
    }
}

fn entry(snapshot: impl Into<Value>, since_ms: impl Into<Value>) -> Value {
    json!({"snapshot-id": snapshot.into(), "timestamp-ms": since_ms.into()})
}
