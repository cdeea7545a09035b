//! Iceberg, version 3: what other engines read. Tidemark writes all of it, and reads back only the
//! deletion vectors.
//!
//! A snapshot's id and sequence number are both the stamp of the cut that made it.

mod manifests;
pub mod puffin;
mod schema;
mod snapshot;
mod stand_ins;

use node::config::StoreConfig;

pub use manifests::{Content, Manifest, ManifestWriter};
pub use schema::{ColumnFields, Currency, Field, Schema, Type};
pub use snapshot::{PAST_ID, PAST_LIST, PAST_SINCE_MS, Snapshot, SnapshotFiles};
pub use stand_ins::with_stand_ins;

/// The bucket as other engines name it.
#[derive(Clone, Debug)]
pub struct Warehouse(String);

impl Warehouse {
    pub fn new(store: &StoreConfig) -> Warehouse {
        let root = format!("s3://{}/{}", store.bucket, node::bucket::stored_prefix(store));
        Warehouse(root.trim_end_matches('/').to_owned())
    }

    /// One that is not the bucket.
    pub fn at(url: String) -> Warehouse {
        Warehouse(url)
    }

    pub fn url(&self, key: &str) -> String {
        format!("{}/{key}", self.0)
    }
}
