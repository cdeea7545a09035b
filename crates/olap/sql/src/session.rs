//! What a statement's answer depends on, apart from the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use types::{Collation, Result, Version, Zone};

use crate::functions::collator::Ties;

#[derive(Clone, Debug, Default)]
pub struct Session {
    pub zone: Zone,
    /// The database's default.
    pub collation: Collation,
    /// Empty at the start of a statement.
    pub ties: Ties,
    /// Schema names, with `$user` already replaced.
    pub search_path: Vec<String>,
    /// If the path names `pg_temp`, how many of those come after it.
    pub schemas_after_temporary: Option<usize>,
    /// It has made a temporary table. To PostgreSQL the first is a change of the path.
    pub has_temporary_schema: bool,
    /// `current_user`, and `session_user`.
    pub user: String,
    pub login: String,
    pub database: String,
    /// What stands for the process id of a backend.
    pub process: i32,
    pub backends: Option<Arc<dyn Backends>>,
    /// `now()`, as a `timestamptz`.
    pub transaction_start: i64,
    pub statement_start: i64,
    /// The log position that the statement reads at.
    pub position: String,
    /// The row store answers what is refused here.
    pub falls_back: bool,
    /// For `current_setting`, by lower-case name.
    pub settings: BTreeMap<String, String>,
    /// `None` if they are not known.
    pub invalidations: Option<crate::Invalidations>,
    /// Those that PostgreSQL would have kept with the session's functions.
    pub function_literals: crate::FunctionLiterals,
    /// Set once a kernel has looked at [the whole](Circumstances::whole).
    pub consulted: Arc<Consulted>,
}

#[derive(Debug, Default)]
pub struct Consulted {
    is_set: AtomicBool,
    /// The settings that were read, as the first original has them.
    settings: Mutex<BTreeSet<String>>,
    /// That of the session that this one is a copy of, which is set with it.
    original: Option<Arc<Consulted>>,
}

impl Session {
    /// Whether the answers are those of PostgreSQL 18, in the few places where they are not 15's.
    pub(crate) fn is_18(&self) -> bool {
        self.zone.style.version >= Version::V18
    }

    /// A copy that notes for itself whether it is consulted.
    pub fn unconsulted(&self) -> Session {
        let consulted = Consulted { original: Some(self.consulted.clone()), ..Default::default() };
        Session { consulted: consulted.into(), ..self.clone() }
    }

    /// Those that its statement is known to read.
    pub fn read_settings(&self) -> MutexGuard<'_, BTreeSet<String>> {
        let first = std::iter::successors(Some(&self.consulted), |it| it.original.as_ref()).last();
        first.unwrap_or(&self.consulted).settings.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn was_consulted(&self) -> bool {
        self.consulted.is_set.load(Ordering::Relaxed)
    }
}

/// A session as a kernel sees it. What is computed from the two open fields alone can be kept for
/// other statements that agree in them.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub zone: &'a Zone,
    pub collation: &'a Collation,
    whole: &'a Session,
}

impl<'a> From<&'a Session> for Circumstances<'a> {
    fn from(whole: &'a Session) -> Self {
        Circumstances { zone: &whole.zone, collation: &whole.collation, whole }
    }
}

impl<'a> Circumstances<'a> {
    pub fn is_18(self) -> bool {
        self.whole.is_18()
    }

    /// If it is infinite, whether it is negative.
    #[inline]
    pub fn infinity(self, interval: types::Interval) -> Option<bool> {
        interval.infinity(self.zone.style.version)
    }

    /// For what a setting decides.
    pub fn by(self, setting: &str) -> &'a Session {
        self.whole.read_settings().insert(setting.to_ascii_lowercase());
        self.whole()
    }

    pub fn whole(self) -> &'a Session {
        // Threads would fight over a flag that each row writes.
        if !self.whole.was_consulted() {
            std::iter::successors(Some(&self.whole.consulted), |it| it.original.as_ref())
                .for_each(|it| it.is_set.store(true, Ordering::Relaxed));
        }
        self.whole
    }
}

/// The sessions that a statement can stop.
pub trait Backends: std::fmt::Debug + Send + Sync {
    /// Cancels a session's statement, or ends the session. False if there is no such session.
    fn signal(&self, process: i32, terminates: bool) -> Result<bool>;
}
