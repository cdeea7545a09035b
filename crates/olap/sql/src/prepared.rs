//! Which time zone and `DateStyle` a prepared statement's literals are read under, and what its enums' labels mean.
//!
//! PostgreSQL reads them when it analyses the statement: at first, and at the next run after some changes.
//! We cannot always tell which changes those are. So a statement keeps each zone that it *may* have been
//! analysed in, and is answered only if they all read it alike. A change that surely has it analysed
//! leaves only the present zone. Any other change that might do so adds the present zone.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use types::{Error, Result, Zone};

use crate::{Catalog, Session};

/// What each literal with an enum's labels was read as, by its type and its text.
pub type Labels = BTreeMap<(u32, String), String>;

/// Tells whether a relation has changed.
#[derive(Clone, Debug, Default)]
pub struct Revision {
    /// It changes only with what surely makes PostgreSQL analyse the relation's statements anew.
    pub sure: u64,
    /// It changes with all that might.
    pub possible: u64,
    /// If that is made of an address, this keeps it from being used again.
    pub pinned: Option<Weak<dyn Send + Sync>>,
}

/// The schemas that are searched, and whether the session has one for temporary tables.
type Path = (Vec<String>, bool);

/// All copies of a statement share it.
#[derive(Clone, Debug, Default)]
pub struct LastAnalysis(Arc<Mutex<Analysis>>);

#[derive(Clone, Debug, Default)]
pub struct Analysis {
    /// Empty until the statement is first described or run.
    zones: Vec<Zone>,
    path: Path,
    schemas_after_temporary: Option<usize>,
    /// By schema and name. `None` if it is gone.
    relations: BTreeMap<(String, String), Option<Revision>>,
    /// Of the temporary table that it changes.
    target: Option<Revision>,
    /// Of all relations, unless the binder has found all of the statement's.
    others: Option<Revision>,
    has_tables: bool,
    labels: Labels,
    /// At the last reading, some of those meant other values.
    has_lost_labels: bool,
}

impl LastAnalysis {
    fn lock(&self) -> MutexGuard<'_, Analysis> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Those that its literals may be of, besides the session's.
    pub fn earlier_zones(&self, session: &Session) -> Vec<Zone> {
        self.lock().earlier_zones(session)
    }

    pub fn has_lost_labels(&self) -> bool {
        self.lock().has_lost_labels
    }

    /// What is known if the statement is run now. It counts once it is [kept](LastAnalysis::keep).
    pub fn next(
        &self,
        catalog: &dyn Catalog,
        session: &Session,
        target: Option<&Revision>,
    ) -> Analysis {
        let mut it = self.lock().clone();
        let path = (session.search_path.clone(), session.has_temporary_schema);
        if it.path != path {
            it = Analysis { path, ..Analysis::default() };
        }
        let mut is_sure = false;
        let mut is_possible = it.schemas_after_temporary != session.schemas_after_temporary;
        it.schemas_after_temporary = session.schemas_after_temporary;
        let mut renew = |known: &mut Option<Revision>, now: Option<Revision>| {
            let [then, later] = [&*known, &now].map(Option::as_ref);
            is_sure |= then.map(|it| it.sure) != later.map(|it| it.sure);
            is_possible |= then.map(|it| it.possible) != later.map(|it| it.possible);
            *known = now;
        };
        for ((schema, name), known) in &mut it.relations {
            renew(known, catalog.revision(schema, name));
        }
        if target.is_some() {
            renew(&mut it.target, target.cloned());
        }
        if it.others.is_some() {
            renew(&mut it.others, Some(catalog.revision_of_all()));
        }
        if is_sure {
            it.zones.clear();
        }
        if it.zones.is_empty() || is_possible && !it.zones.contains(&session.zone) {
            it.zones.push(session.zone.clone());
        }
        it
    }

    pub fn keep(&self, analysis: Analysis) {
        *self.lock() = analysis;
    }
}

impl Analysis {
    pub fn earlier_zones(&self, session: &Session) -> Vec<Zone> {
        self.zones.iter().filter(|it| **it != session.zone).cloned().collect()
    }

    /// After the statement has been bound, to its end or not.
    pub fn note_relations(&mut self, catalog: &dyn Catalog, are_all: bool) {
        if are_all {
            self.relations.clear();
        }
        let found = catalog.looked_up();
        self.has_tables = !found.is_empty() || self.target.is_some();
        // PostgreSQL analyses a function's body apart from the statement that calls it.
        for ((schema, name), _) in found.into_iter().filter(|(_, is_own)| *is_own) {
            let revision = catalog.revision(&schema, &name);
            self.relations.insert((schema, name), revision);
        }
        self.others = (!are_all).then(|| catalog.revision_of_all());
    }

    /// After it has been bound in each earlier zone, with some literal `read_otherwise` than it would be now.
    pub fn confirm(&mut self, read_otherwise: bool, labels: &Labels) -> Result<()> {
        self.has_lost_labels =
            labels.iter().any(|(it, now)| self.labels.get(it).is_some_and(|then| then != now));
        // It is refused only once, since a driver never prepares it again. PostgreSQL too goes on with the new ones after an `ANALYZE`.
        self.labels.clone_from(labels);
        if self.has_lost_labels {
            return Err(Error::unsupported(
                "an enum's label that has passed to another value since its statement was prepared (run it again),",
            ));
        }
        // An `ANALYZE` on the primary is a change too, but one that we do not see.
        match read_otherwise && (self.has_tables || self.zones.len() > 1) {
            true => Err(changed_meaning()),
            false => Ok(()),
        }
    }
}

pub fn changed_meaning() -> Error {
    Error::unsupported(
        "a literal that has changed its meaning since its statement was prepared, under \
         another time zone or DateStyle (prepare it again),",
    )
}
