//! Gives the catalog at a position, by moving on the nearest one before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use base::Lsn;
use parking_lot::Mutex;
use pgformat::relation::Oid;
use pgformat::state::{CatalogVersion, ClusterState};

use super::Catalog;
use super::database::{Reading, is_forgotten};
use super::panics::{MET_A_BUG, Uncontained, contain};
use super::roles::Shared;
use super::scan::Scanner;
use crate::{Error, Ledger, Pages};

/// They share all that is the same in them.
const ENTRIES_MAX: usize = 64;

const SHARED: Oid = 0;

#[derive(Default)]
pub struct CatalogCache {
    /// In the order of their positions.
    entries: Mutex<Vec<Arc<Entry>>>,
    /// Held for a reading that has nothing to begin from, so that others can then begin from it.
    from_nothing: Mutex<()>,
}

#[derive(Default)]
struct Entry {
    at: Lsn,
    version: (CatalogVersion, [u64; 2]),
    shared: Shared,
    databases: BTreeMap<Oid, (CatalogVersion, Reading)>,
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
        let version = version_of_all(ledger.state());
        let nearest = || {
            let entries = self.entries.lock();
            entries.iter().rfind(|entry| entry.version == version || entry.at <= at).cloned()
        };
        let (base, _turn) = match nearest() {
            Some(base) => (Some(base), None),
            None => {
                let turn = self.from_nothing.lock();
                (nearest(), Some(turn))
            }
        };
        if let Some(base) = base.as_ref().filter(|base| base.version == version) {
            return Ok(base.catalog.clone());
        }
        let mut advance =
            |base: &Entry| contain(|| base.advance(at, ledger, &mut Uncontained(pages)));
        let entry = base.and_then(|base| advance(&base)).or_else(|| advance(&Entry::default()));
        let entry = Arc::new(entry.ok_or_else(|| Error::Unreadable(MET_A_BUG.into()))??);

        let mut entries = self.entries.lock();
        if let Some(first) = entries.iter().find(|other| other.version == version) {
            return Ok(first.catalog.clone());
        }
        let place = entries.partition_point(|other| other.at < at);
        entries.insert(place, entry.clone());
        let _evicted = least_missed(&entries, place).map(|index| entries.remove(index));
        drop(entries);
        Ok(entry.catalog.clone())
    }
}

/// That of the shared catalogs, which changes whenever any other does, and the oldest transactions that are known and
/// open. No commit marks a database as half dropped. That must be seen after the death of the primary that
/// was dropping it, and before its rows' transactions are forgotten.
fn version_of_all(state: &ClusterState) -> (CatalogVersion, [u64; 2]) {
    (
        state.catalog_version(SHARED),
        [state.next_xid().0 - state.xid_age(), state.abandoned_before().0],
    )
}

/// The gaps between entries grow with their age. So a reader who is some way behind, as the publisher
/// is, finds one from which it has a small share of that way to go.
fn least_missed(entries: &[Arc<Entry>], newcomer: usize) -> Option<usize> {
    let newest = entries.last().filter(|_| entries.len() > ENTRIES_MAX)?.at;
    let loss = |&index: &usize| {
        let [before, after] = [index - 1, index + 1].map(|it| entries[it].at);
        (after.0 - before.0) as f64 / (newest.0 - before.0) as f64
    };
    let candidates = (1..entries.len() - 1).filter(|index| *index != newcomer);
    candidates.min_by(|a, b| loss(a).total_cmp(&loss(b)))
}

impl Entry {
    fn advance(&self, at: Lsn, ledger: &dyn Ledger, pages: &mut dyn Pages) -> Result<Entry, Error> {
        let state = ledger.state();
        let mut scanner = Scanner::new(SHARED, self.shared.visit.as_ref(), at, ledger, pages)?;
        let shared = self.shared.clone().advance(&mut scanner)?;

        let mut databases = BTreeMap::new();
        // A database's files are removed before the removal of its row commits.
        for row in shared.databases.all().filter(|row| state.relation_map(row.oid).is_some()) {
            let version = state.catalog_version(row.oid);
            let older = self.databases.get(&row.oid).filter(|it| it.0.created == version.created);
            let mut reading = match older.cloned() {
                Some((old, reading)) if old == version && !is_forgotten(row, state) => {
                    reading.described_by(row)
                }
                older => {
                    let reading = older.map(|it| it.1).unwrap_or_default();
                    let last = reading.visit.as_ref();
                    let mut scanner = Scanner::new(row.oid, last, at, ledger, pages)?;
                    reading.advance(row, &mut scanner)?
                }
            };
            Arc::make_mut(&mut reading.database).created = Some(version.created);
            databases.insert(row.oid, (version, reading));
        }

        for (oid, (_, reading)) in &mut databases {
            let same = self.catalog.databases.get(oid).filter(|old| **old == reading.database);
            reading.database = same.unwrap_or(&reading.database).clone();
        }
        let catalog = Catalog {
            databases: databases.iter().map(|(oid, it)| (*oid, it.1.database.clone())).collect(),
            roles: shared.roles.clone(),
            oid_counter: state.oid_counter(),
        };
        let catalog = if catalog == *self.catalog { self.catalog.clone() } else { catalog.into() };
        Ok(Entry { at, version: version_of_all(state), shared, databases, catalog })
    }
}
