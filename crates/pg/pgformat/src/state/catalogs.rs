//! When each database's catalogs last changed, so that a reader knows without looking at a page.
//!
//! A transaction that changes a catalog must tell the other backends to forget what they have cached,
//! and its commit record repeats those messages for standbys. So between two such commits, the rows
//! that are visible in the catalogs stay the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::relation::Oid;

/// Stands for the catalogs that all databases share.
const SHARED: Oid = 0;

/// At two positions where a database has the same version, its catalogs say the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogVersion {
    /// Tells the database from an earlier one that had its oid.
    pub created: u64,
    changed: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CatalogVersions {
    changes: u64,
    versions: BTreeMap<Oid, CatalogVersion>,
}

impl CatalogVersions {
    pub fn get(&self, database: Oid) -> CatalogVersion {
        self.versions.get(&database).copied().unwrap_or_default()
    }

    /// A transaction in any database may also have changed the shared catalogs.
    pub fn changed(&mut self, database: Oid) {
        self.changes += 1;
        for database in [database, SHARED] {
            self.versions.entry(database).or_default().changed = self.changes;
        }
    }

    pub fn created(&mut self, database: Oid) {
        self.changed(database);
        self.versions.entry(database).or_default().created = self.changes;
    }

    pub fn dropped(&mut self, database: Oid) {
        self.changed(database);
        self.versions.remove(&database);
    }
}
