//! The occasions that a prepared statement's literals may have been read on, and what its enums' labels mean.
//!
//! PostgreSQL reads them when it analyses the statement: at first, and at the next run after some changes. Many of
//! those leave no trace here, so any run may be such a one. A statement therefore keeps the occasion of each run since
//! the last change that *surely* had it analysed, and is answered only if they all read it alike.
//!
//! The clock differs at every run. So that a query with `'now'` is answered, a run keeps the clock of the last
//! occasion while *nothing* has happened that could have had the statement analysed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use types::text::Style;
use types::{Error, Result};

use crate::literals::{FunctionLiterals, Occasion, Readings};
use crate::{Catalog, Session};

/// What each literal with an enum's labels was read as, by its type and its text.
pub type Labels = BTreeMap<(u32, String), String>;

/// Of a relation. It changes only with what surely makes PostgreSQL analyse the relation's statements anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Revision(pub u64);

/// While these stay the same, PostgreSQL analyses none of a session's statements anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Invalidations {
    /// How often the catalogs of any database have changed.
    pub of_catalogs: u64,
    /// How often the session has made, changed or analysed a temporary table, or undone that.
    pub of_session: u64,
    /// Policies go by the role and by `row_security`.
    pub reader: (u32, bool),
}

/// The schemas that are searched, and whether the session has one for temporary tables.
type Path = (Vec<String>, bool);

/// All copies of a statement share it.
#[derive(Clone, Debug, Default)]
pub struct LastAnalysis(Arc<Mutex<Analysis>>);

#[derive(Clone, Debug, Default)]
pub struct Analysis {
    /// The first and the last under each set of settings, since those between read no literal in a third way.
    occasions: Vec<Occasion>,
    /// The clock of the last occasion, and what was known then.
    last: Option<(i64, Invalidations)>,
    /// `extra_float_digits` and `bytea_output` at its runs. A plan keeps the constants that it has printed by them.
    styles: BTreeSet<(Option<i8>, bool)>,
    /// Those of the functions that PostgreSQL may have put into its plan.
    pub inlined: FunctionLiterals,
    path: Path,
    /// By schema and name. `None` if it is gone.
    relations: BTreeMap<(String, String), Option<Revision>>,
    /// Of the temporary table that it changes.
    target: Option<Revision>,
    labels: Labels,
    /// At the last reading, some of those meant other values.
    pub has_lost_labels: bool,
}

impl LastAnalysis {
    pub fn lock(&self) -> MutexGuard<'_, Analysis> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// What is known if the statement is described or run now. It counts once it is [kept](LastAnalysis::keep).
    pub fn next(
        &self,
        catalog: &dyn Catalog,
        session: &Session,
        target: Option<Revision>,
        is_run: bool,
    ) -> Analysis {
        let mut it = self.lock().clone();
        let path = (session.search_path.clone(), session.has_temporary_schema);
        if it.path != path {
            it = Analysis { path, ..Analysis::default() };
        }
        let mut is_sure = false;
        let mut renew = |known: &mut Option<Revision>, now: Option<Revision>| {
            is_sure |= std::mem::replace(known, now) != now;
        };
        for ((schema, name), known) in &mut it.relations {
            renew(known, catalog.revision(schema, name));
        }
        if target.is_some() {
            renew(&mut it.target, target);
        }
        if is_sure {
            (it.occasions, it.last, it.styles, it.inlined) = Default::default();
        }
        let Style { extra_float_digits, escapes_bytes, .. } = session.zone.style;
        it.styles.extend(is_run.then_some((extra_float_digits, escapes_bytes)));
        let present = it.present(session);
        it.last = session.invalidations.map(|known| (present.clock, known));
        let is_known = it.occasions.contains(&present);
        let mut alike = it.occasions.iter_mut().filter(|it| it.has_settings_of(&present));
        match alike.nth(1) {
            _ if is_known => {}
            Some(last) => *last = present,
            None => it.occasions.push(present),
        }
        it
    }

    pub fn keep(&self, analysis: Analysis) {
        *self.lock() = analysis;
    }
}

impl Analysis {
    fn present(&self, session: &Session) -> Occasion {
        let kept = self.last.filter(|(_, then)| session.invalidations == Some(*then));
        Occasion::new(session, kept.map_or(session.transaction_start, |(clock, _)| clock))
    }

    pub fn readings(&self, session: &Session) -> Readings {
        let present = self.present(session);
        let earlier = self.occasions.iter().filter(|it| **it != present).cloned().collect();
        Readings { present, earlier }
    }

    pub fn has_run_in_two_styles(&self) -> bool {
        self.styles.len() > 1
    }

    /// After the statement has been bound, to its end or not.
    pub fn note_relations(&mut self, catalog: &dyn Catalog, are_all: bool) {
        if are_all {
            self.relations.clear();
        }
        // PostgreSQL analyses a function's body apart from the statement that calls it.
        for ((schema, name), _) in catalog.looked_up().into_iter().filter(|(_, is_own)| *is_own) {
            let revision = catalog.revision(&schema, &name);
            self.relations.insert((schema, name), revision);
        }
    }

    /// After it has been bound to its end.
    pub fn confirm(&mut self, labels: &Labels) -> Result<()> {
        self.has_lost_labels =
            labels.iter().any(|(it, now)| self.labels.get(it).is_some_and(|then| then != now));
        // It is refused only once, since a driver never prepares it again. PostgreSQL too goes on with the new ones after an `ANALYZE`.
        self.labels.clone_from(labels);
        match self.has_lost_labels {
            true => Err(Error::unsupported(
                "an enum's label that has passed to another value since its statement was prepared (run it again),",
            )),
            false => Ok(()),
        }
    }
}
