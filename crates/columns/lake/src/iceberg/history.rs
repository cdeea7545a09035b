//! Dates a table's snapshot by when it has been served, and lists those that were served before it.

use std::ops::Range;

use serde_json::{Value, json};

use super::snapshot::{PAST_ID, PAST_SINCE_MS};
use crate::cut::Stamp;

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

    pub fn finish(mut self) -> Value {
        self.log.push(entry(self.oldest()["snapshot-id"].clone(), self.since.0));
        self.log.push(entry(PAST_ID, PAST_SINCE_MS));
        self.snapshots.push(self.metadata["snapshots"][1].take());
        self.metadata["last-updated-ms"] = self.log[0]["timestamp-ms"].clone();
        self.metadata["snapshot-log"] = self.log.into_iter().rev().collect();
        self.metadata["snapshots"] = self.snapshots.into();
        self.metadata
    }

    fn oldest(&self) -> &Value {
        self.snapshots.last().expect("it begins with one")
    }
}

fn entry(snapshot: impl Into<Value>, since_ms: impl Into<Value>) -> Value {
    json!({"snapshot-id": snapshot.into(), "timestamp-ms": since_ms.into()})
}
