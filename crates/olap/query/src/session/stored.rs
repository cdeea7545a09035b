//! What a session's settings start from, in PostgreSQL's layers.
//!
//! Within a layer only the last value counts. That matters for a `DateStyle` that names just the
//! format: it takes the order of day and month from the layer below, not from what it overrides.

use std::collections::BTreeMap;

use node::ClusterConfig;
use rows::Catalog;
use types::{Result, SqlState};

/// By lower-case name. Most are for the primary alone.
#[derive(Clone, PartialEq, Eq)]
pub struct Stored {
    /// The cluster's configuration, and `ALTER SYSTEM`.
    pub server: BTreeMap<String, String>,
    /// `ALTER ROLE` and `ALTER DATABASE`. What the client asks for takes their place.
    pub session: BTreeMap<String, String>,
}

impl Stored {
    pub fn new(
        cluster: &ClusterConfig,
        catalog: &Catalog,
        role: u32,
        database: u32,
    ) -> Result<Stored> {
        let unreadable = |why| SqlState::PROGRAM_LIMIT_EXCEEDED.error(format!("{why}"));
        let [mut system, session] = catalog.roles.settings(role, database).map_err(unreadable)?;
        if postmaster::stored::are_all_ignored(cluster) {
            system.clear();
        }
        let configured = cluster.postgres.settings.iter().map(|(name, value)| (&**name, &**value));
        Ok(Stored { server: last_of(configured.chain(system)), session: last_of(session) })
    }
}

fn last_of<'a>(settings: impl IntoIterator<Item = (&'a str, &'a str)>) -> BTreeMap<String, String> {
    let mut last = BTreeMap::new();
    last.extend(
        settings.into_iter().map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned())),
    );
    last
}
