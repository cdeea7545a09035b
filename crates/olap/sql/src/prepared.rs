//! Which time zone and `DateStyle` a prepared statement's literals are read under, and what its enums' labels mean.
//!
//! PostgreSQL reads them when it analyses the statement: at first, and again after a change of the
//! search path or of one of its tables. An `ANALYZE` is such a change too, but one that we do not see.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use types::{Error, Result, Zone};

use crate::{Definition, Session};

/// What each literal with an enum's labels was read as, by its type and its text.
pub type Labels = BTreeMap<(u32, String), String>;

/// The schemas that are named, and whether the session has one for temporary tables.
type Path = (Vec<String>, bool);

fn path_of(session: &Session) -> Path {
    (session.search_path.clone(), session.has_temporary_schema)
}

/// All copies of a statement share it.
#[derive(Clone, Debug, Default)]
pub struct LastAnalysis(
    Arc<Mutex<Option<Analysis>>>,
    Arc<OnceLock<Zone>>,
    Arc<Mutex<Option<Staging>>>,
);

/// What is known of the reading of a change that only the row store can run: its zone, its path and its table.
type Staging = (Zone, Path, Definition);

#[derive(Debug)]
struct Analysis {
    zone: Zone,
    search_path: Path,
    relations: Vec<Definition>,
    labels: Labels,
    /// At the last reading, some of those meant other values.
    has_lost_labels: bool,
}

impl LastAnalysis {
    /// That of the first session that it was given.
    pub fn first_zone(&self, session: &Session) -> Zone {
        self.1.get_or_init(|| session.zone.clone()).clone()
    }

    /// To read the literals under, unless the relations turn out to have changed.
    pub fn zone(&self, session: &Session) -> Zone {
        let last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let last = last.as_ref().filter(|it| it.search_path == path_of(session));
        last.map_or(&session.zone, |it| &it.zone).clone()
    }

    /// That of the last analysis that is known, or else the first.
    pub fn known_zone(&self, session: &Session) -> Zone {
        let last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        last.as_ref().map_or_else(|| self.first_zone(session), |it| it.zone.clone())
    }

    /// The same for rows that the row store has given for this table. Without an analysis, only its changes and the path's are seen.
    pub fn zone_to_store(&self, table: Definition, session: &Session) -> Zone {
        if self.0.lock().unwrap_or_else(PoisonError::into_inner).is_some() {
            return self.known_zone(session);
        }
        let mut last = self.2.lock().unwrap_or_else(PoisonError::into_inner);
        let zone = match last.take() {
            Some((zone, path, then)) if path == path_of(session) && Arc::ptr_eq(&then, &table) => {
                zone
            }
            Some(_) => session.zone.clone(),
            None => self.first_zone(session),
        };
        *last = Some((zone.clone(), path_of(session), table));
        zone
    }

    pub fn has_lost_labels(&self) -> bool {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .as_ref()
            .is_some_and(|it| it.has_lost_labels)
    }

    /// After the statement has been bound so, with some literal `read_otherwise` than it would be
    /// now. Gives whether that stands. If not, it must be bound again.
    pub fn confirm(
        &self,
        relations: Vec<Definition>,
        session: &Session,
        read_otherwise: bool,
        labels: &Labels,
    ) -> Result<bool> {
        let search_path = path_of(session);
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let holds = last.as_ref().is_some_and(|it| {
            let mut pairs = it.relations.iter().zip(&relations);
            (&it.search_path, it.relations.len()) == (&search_path, relations.len())
                && pairs.all(|(then, now)| Arc::ptr_eq(then, now))
        });
        // A table looks changed with its enum, though PostgreSQL does not analyse anew for that.
        if let Some(last) = last.as_mut().filter(|it| it.search_path == search_path) {
            last.has_lost_labels =
                labels.iter().any(|(it, now)| last.labels.get(it).is_some_and(|then| then != now));
            if last.has_lost_labels {
                // Only once, since a driver never prepares it again. PostgreSQL too goes on with the new ones after an `ANALYZE`.
                last.labels = labels.clone();
                return Err(Error::unsupported(
                    "an enum's label that has passed to another value since its statement was prepared (run it again),",
                ));
            }
        }
        if !holds {
            let (zone, labels) = (session.zone.clone(), labels.clone());
            *last = Some(Analysis { zone, search_path, relations, labels, has_lost_labels: false });
        } else if read_otherwise && !relations.is_empty() {
            return Err(changed_meaning());
        }
        Ok(holds || !read_otherwise)
    }
}

pub fn changed_meaning() -> Error {
    Error::unsupported(
        "a literal that has changed its meaning since its statement was prepared, under \
         another time zone or DateStyle (prepare it again),",
    )
}
