//! What a statement's answer depends on, apart from the tables.

use std::collections::BTreeMap;

use types::{Collation, Zone};

#[derive(Clone, Debug, Default)]
pub struct Session {
    pub zone: Zone,
    /// The database's default.
    pub collation: Collation,
    /// Schema names, with `$user` already replaced.
    pub search_path: Vec<String>,
    pub user: String,
    pub database: String,
    /// `now()`, as a `timestamptz`.
    pub transaction_start: i64,
    pub statement_start: i64,
    /// The log position that the statement reads at.
    pub position: String,
    /// For `current_setting`, by lower-case name.
    pub settings: BTreeMap<String, String>,
}
