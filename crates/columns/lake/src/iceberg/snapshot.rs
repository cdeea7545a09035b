//! A table's snapshot, and the metadata file around it.
//!
//! The file has one snapshot to read and one schema, so it does not grow. Older states are reached
//! through older cuts, each of which names its tables' metadata files.

use base::Lsn;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Schema, Warehouse};
use crate::cut::{DataFile, Group, Stamp};

/// DuckDB takes a table to be empty before its first snapshot. So one more stands for all earlier
/// times. Its manifest list does not exist, and the error names it.
pub const PAST_ID: u64 = 1;
pub const PAST_LIST: &str =
    "no-time-travel-here-begin-again-or-set-tidemark.read_at-on-the-analytic-endpoint";
/// Since when the log of snapshots has it: DuckDB's `-infinity`, in milliseconds.
pub const PAST_SINCE_MS: i64 = i64::MIN / 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub table_uuid: u128,
    /// The table's directory in the bucket.
    pub directory: String,
    /// The last cut that changed the table.
    pub stamp: Stamp,
    pub schema: Schema,
    /// Each snapshot numbers all its rows anew.
    pub first_row_id: u64,
    pub next_row_id: u64,
    /// `None` until it is exported.
    #[serde(deserialize_with = "types::added::optional_since::<8, _, _>")]
    pub files: Option<SnapshotFiles>,
}

/// Keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotFiles {
    pub manifest_list: String,
    pub metadata: String,
}

impl Snapshot {
    pub fn after(
        previous: Option<&Snapshot>,
        directory: String,
        schema: Schema,
        groups: &[&Group],
        stamp: Stamp,
    ) -> Snapshot {
        let first_row_id = previous.map_or(0, |previous| previous.next_row_id);
        let files = groups.iter().flat_map(|group| group.files.iter());
        Snapshot {
            table_uuid: previous.map_or_else(|| uuid::Uuid::new_v4().as_u128(), |it| it.table_uuid),
            first_row_id,
            files: None,
            stamp,
            next_row_id: first_row_id + files.map(DataFile::rows).sum::<u64>(),
            directory,
            schema,
        }
    }

    /// The table's metadata file. `cut` is the position of any cut that has this snapshot.
    pub fn metadata(
        &self,
        manifest_list: &str,
        groups: &[&Group],
        warehouse: &Warehouse,
        cut: Lsn,
    ) -> Value {
        let id = self.stamp.0;
        let files = || groups.iter().flat_map(|group| group.files.iter());
        let total = |of: fn(&DataFile) -> u64| files().map(of).sum::<u64>().to_string();
        json!({
            "format-version": 3,
            "table-uuid": uuid::Uuid::from_u128(self.table_uuid).to_string(),
            "location": warehouse.url(&self.directory),
            "last-sequence-number": id,
            "last-updated-ms": id,
            "last-column-id": Schema::LAST_FIELD_ID,
            "current-schema-id": self.schema.id,
            "schemas": [self.schema.to_json()],
            "default-spec-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
            "properties": {},
            "next-row-id": self.next_row_id,
            "current-snapshot-id": id,
            "refs": {"main": {"snapshot-id": id, "type": "branch"}},
            "snapshots": [{
                "snapshot-id": id,
                "sequence-number": id,
                "timestamp-ms": id,
                "schema-id": self.schema.id,
                "manifest-list": warehouse.url(manifest_list),
                "first-row-id": self.first_row_id,
                "added-rows": self.next_row_id - self.first_row_id,
                "summary": {
                    "operation": "overwrite",
                    "tidemark.lsn": cut.to_string(),
                    "total-data-files": total(|_| 1),
                    "total-records": total(DataFile::rows),
                    "total-files-size": total(|file| file.contents.bytes),
                    "total-delete-files": total(|file| file.deleted.is_some().into()),
                    "total-position-deletes": total(|file| file.rows() - file.live_rows()),
                    "total-equality-deletes": "0",
                },
            }, {
                "snapshot-id": PAST_ID,
                "sequence-number": PAST_ID,
                "timestamp-ms": 0,
                "schema-id": self.schema.id,
                "manifest-list": warehouse.url(&format!("{}/{PAST_LIST}", self.directory)),
                "first-row-id": 0,
                "added-rows": 0,
                "summary": {"operation": "overwrite"},
            }],
            "snapshot-log": [
                {"snapshot-id": PAST_ID, "timestamp-ms": PAST_SINCE_MS},
                {"snapshot-id": id, "timestamp-ms": id},
            ],
            "metadata-log": [],
        })
    }
}
