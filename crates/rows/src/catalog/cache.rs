//! Gives the catalog at a position, reading only the databases whose catalogs have changed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use base::Lsn;
use parking_lot::Mutex;
use pgformat::catalog::PgDatabase;
use pgformat::relation::Oid;
use pgformat::state::CatalogVersion;

use super::Catalog;
use super::database::read_database;
use super::roles::read_roles;
use super::scan::Scanner;
use crate::{Error, Ledger, Pages};

/// For the readers at the tip, a publisher some way behind, and a few at old positions.
const CATALOGS_MAX: usize = 16;

const SHARED: Oid = 0;

#[derive(Default)]
pub struct CatalogCache {
    /// The one that was used last is first.
    entries: Mutex<VecDeque<Arc<Entry>>>,
}

struct Entry {
    /// Of the shared catalogs, which changes whenever any other does.
    version: CatalogVersion,
    /// All that each database was made from.
    sources: BTreeMap<Oid, (CatalogVersion, PgDatabase)>,
    catalog: Arc<Catalog>,
}

impl CatalogCache {
    /// `ledger` is the one at `at`.
    pub fn catalog(
        &self,
        at: Lsn,
        ledger: &dyn Ledger,
        pages: &mut dyn Pages,
    ) -> Result<Arc<Catalog>, Error> {
        let version = ledger.state().catalog_version(SHARED);
        let known = self.entries.lock().clone();
        let entry = match known.iter().find(|entry| entry.version == version) {
            Some(entry) => entry.clone(),
            None => {
                let classes = &BTreeMap::new();
                Arc::new(read(Scanner { database: SHARED, at, ledger, pages, classes }, &known)?)
            }
        };
        let mut entries = self.entries.lock();
        entries.retain(|other| other.version != version);
        entries.push_front(entry.clone());
        entries.truncate(CATALOGS_MAX);
        Ok(entry.catalog.clone())
    }
}

fn read(mut shared: Scanner, known: &VecDeque<Arc<Entry>>) -> Result<Entry, Error> {
    let Scanner { at, ledger, .. } = shared;
    let state = ledger.state();
    let mut catalog =
        Catalog { databases: BTreeMap::new(), roles: read_roles(&mut shared)?.into() };
    let mut sources = BTreeMap::new();
    for row in shared.scan::<PgDatabase>()? {
        // A database's files are removed before the removal of its row commits.
        if state.relation_map(row.oid).is_none() {
            continue;
        }
        let (oid, source) = (row.oid, (state.catalog_version(row.oid), row));
        let same = known.iter().find(|entry| entry.sources.get(&oid) == Some(&source));
        let database = match same {
            Some(entry) => entry.catalog.databases[&oid].clone(),
            None => read_database(&source.1, at, ledger, shared.pages)?.into(),
        };
        catalog.databases.insert(oid, database);
        sources.insert(oid, source);
    }
    if let Some(newest) = known.front() {
        catalog.share_with(&newest.catalog);
    }
    Ok(Entry { version: state.catalog_version(SHARED), sources, catalog: catalog.into() })
}
