//! Iceberg, version 3: what other engines read. Tidemark writes all of it, and reads back only the
//! deletion vectors.
//!
//! A snapshot's id and sequence number are both the stamp of the cut that made it.

mod manifests;
pub mod puffin;
mod schema;
mod snapshot;
mod stand_ins;

use node::bucket::Borrowed;
use node::config::StoreConfig;
use object_store::path::Path;

pub use manifests::{Content, Manifest, ManifestWriter};
pub use schema::{ColumnFields, Currency, Field, Schema, Type};
pub use snapshot::{PAST_ID, PAST_LIST, PAST_SINCE_MS, Snapshot, SnapshotFiles};
pub use stand_ins::{StandIn, given_up, with_stand_ins};

/// The bucket as other engines name it.
#[derive(Clone, Debug)]
pub struct Warehouse {
    root: String,
    /// A branch's, which lie in their lenders' buckets.
    borrowed: Borrowed,
}

fn root(bucket: &str, prefix: &str) -> String {
    format!("s3://{bucket}/{}", Path::from(prefix)).trim_end_matches('/').to_owned()
}

impl Warehouse {
    pub fn new(store: &StoreConfig) -> Warehouse {
        Warehouse { root: root(&store.bucket, &store.prefix), borrowed: store.borrowed.clone() }
    }

    /// One that is not the bucket.
    pub fn at(url: String) -> Warehouse {
        Warehouse { root: url, borrowed: Borrowed::default() }
    }

    pub fn url(&self, key: &str) -> String {
        match self.borrowed.lender_of(key) {
            Some(lender) => format!("{}/{key}", root(&lender.bucket, &lender.prefix)),
            None => format!("{}/{key}", self.root),
        }
    }
}
