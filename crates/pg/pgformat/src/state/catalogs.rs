//! When each database's catalogs last changed, so that a reader knows without looking at a page.
//!
//! A transaction that changes a catalog must tell the other backends to forget what they have cached,
//! and its commit record repeats those messages for standbys. So between two such commits, the rows
//! that are visible in the catalogs stay the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::catalog::FIRST_USER_OID;
use crate::relation::Oid;

/// Stands for the catalogs that all databases share.
const SHARED: Oid = 0;
/// No database can have these. Their entries exist only once the counter of oids has wrapped, and
/// hold the number of its laps, and where it stood at the last change of any catalog.
const LAPS: Oid = 2;
const OIDS_DRAWN: Oid = 3;

/// At two positions where a database has the same version, its catalogs say the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogVersion {
    /// Tells the database from an earlier one that had its oid.
    pub created: u64,
    changed: u64,
}

/// The logged counter of oids, with its laps in the upper half. It stays zero for all of the first lap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OidCounter(u64);

impl OidCounter {
    /// PostgreSQL logs the counter so far ahead of the oids that it has given out.
    const LEAD: u64 = 8192;

    pub fn has_wrapped(self) -> bool {
        self.0 > 0
    }

    /// Whether an oid that was in use at `earlier` may have been given to another object since.
    pub fn may_have_reused(self, oid: Oid, earlier: OidCounter) -> bool {
        let first = earlier.0.saturating_sub(Self::LEAD);
        oid >= FIRST_USER_OID && first + u64::from(oid.wrapping_sub(first as Oid)) < self.0
    }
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

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// A transaction in any database may also have changed the shared catalogs.
    pub fn changed(&mut self, database: Oid) {
        self.changes += 1;
        for database in [database, SHARED] {
            self.versions.entry(database).or_default().changed = self.changes;
        }
    }

    pub fn oids_wrapped(&mut self) {
        self.versions.entry(LAPS).or_default().changed += 1;
    }

    /// Follows each change, so that it is the same wherever the versions are.
    pub fn note_next_oid(&mut self, next: Oid) {
        if let laps @ 1.. = self.get(LAPS).changed {
            self.versions.entry(OIDS_DRAWN).or_default().changed = laps << 32 | u64::from(next);
        }
    }

    pub fn oid_counter(&self) -> OidCounter {
        OidCounter(self.get(OIDS_DRAWN).changed)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_oid_is_in_doubt_only_if_the_counter_has_passed_it() {
        let at = |lap: u64, next: u64| OidCounter(lap << 32 | next);
        let first_lap = OidCounter::default();
        assert!(!first_lap.may_have_reused(20_000, first_lap));
        assert!(at(1, 30_000).may_have_reused(20_000, first_lap));
        assert!(!at(1, 30_000).may_have_reused(10, first_lap));
        let doubted = |now: OidCounter| {
            [20_000, 45_000, 70_000, 95_000].map(|oid| now.may_have_reused(oid, at(1, 50_000)))
        };
        assert_eq!(doubted(at(1, 50_000)), [false, true, false, false]);
        assert_eq!(doubted(at(1, 90_000)), [false, true, true, false]);
        assert_eq!(doubted(at(2, 30_000)), [true; 4]);
    }
}
