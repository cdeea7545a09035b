//! What makes one catalog of another. It is as large as what has changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use pgformat::relation::Oid;
use pgformat::state::OidCounter;
use serde::{Deserialize, Serialize};
use types::definitions::DefinitionsDelta;
use types::objects::Delta;

use super::access::Settings;
use super::{Builtins, Catalog, Database, Grant, Role, Schema, Table};

#[derive(Serialize, Deserialize)]
pub struct CatalogUpdate {
    /// `None` removes one.
    databases: BTreeMap<Oid, Option<DatabaseUpdate>>,
    roles: Delta<Role>,
    common: Common,
}

/// What has changed for all databases and roles. The first two are encoded as an `Option` is, which is all
/// that a node of the feed's version 15 must know until the counter has wrapped.
#[derive(Serialize, Deserialize)]
enum Common {
    Nothing,
    Settings(Arc<Settings>),
    All(Arc<Settings>, OidCounter),
}

#[derive(Serialize, Deserialize)]
struct DatabaseUpdate {
    name: String,
    created: Option<u64>,
    owner: Oid,
    grants: Vec<Grant>,
    allows_connections: bool,
    connection_limit: Option<u32>,
    failure: Option<String>,
    schemas: Delta<Schema>,
    tables: Delta<Table>,
    definitions: DefinitionsDelta,
    /// `None` if they are the same.
    builtins: Option<Option<Arc<Builtins>>>,
}

impl CatalogUpdate {
    pub fn new(catalog: &Catalog, known: &Catalog) -> CatalogUpdate {
        let gone = known.databases.keys().filter(|oid| !catalog.databases.contains_key(oid));
        let mut databases = BTreeMap::from_iter(gone.map(|oid| (*oid, None)));
        for (oid, new) in &catalog.databases {
            match known.databases.get(oid) {
                Some(old) if old == new => None,
                Some(old) => databases.insert(*oid, Some(DatabaseUpdate::new(new, old))),
                None => databases.insert(*oid, Some(DatabaseUpdate::new(new, &Default::default()))),
            };
        }
        let (new, old) = (&catalog.roles, &known.roles);
        let common = match new.common.clone() {
            it if catalog.oid_counter != known.oid_counter => Common::All(it, catalog.oid_counter),
            it if it != old.common => Common::Settings(it),
            _ => Common::Nothing,
        };
        CatalogUpdate { databases, roles: new.roles.since(&old.roles), common }
    }

    /// All that has not changed is the same `Arc` in both.
    pub fn apply(self, mut catalog: Arc<Catalog>) -> Arc<Catalog> {
        if self.databases.is_empty()
            && self.roles.0.is_empty()
            && matches!(self.common, Common::Nothing)
        {
            return catalog;
        }
        let Catalog { databases, roles, oid_counter } = Arc::make_mut(&mut catalog);
        roles.roles.apply(self.roles);
        match self.common {
            Common::Nothing => {}
            Common::Settings(settings) => roles.common = settings,
            Common::All(settings, counter) => (roles.common, *oid_counter) = (settings, counter),
        }
        for (oid, update) in self.databases {
            match update {
                Some(update) => update.apply(oid, Arc::make_mut(databases.entry(oid).or_default())),
                None => drop(databases.remove(&oid)),
            }
        }
        catalog
    }
}

impl DatabaseUpdate {
    fn new(new: &Database, old: &Database) -> DatabaseUpdate {
        DatabaseUpdate {
            name: new.name.clone(),
            created: new.created,
            owner: new.owner,
            grants: new.grants.clone(),
            allows_connections: new.allows_connections,
            connection_limit: new.connection_limit,
            failure: new.failure.clone(),
            schemas: new.schemas.since(&old.schemas),
            tables: new.tables.since(&old.tables),
            definitions: new.definitions.since(&old.definitions),
            builtins: (new.builtins != old.builtins).then(|| new.builtins.clone()),
        }
    }

    fn apply(self, oid: Oid, database: &mut Database) {
        (database.oid, database.name, database.owner) = (oid, self.name, self.owner);
        (database.grants, database.allows_connections) = (self.grants, self.allows_connections);
        (database.connection_limit, database.failure) = (self.connection_limit, self.failure);
        (database.is_up_to_date, database.created) = (true, self.created);
        database.schemas.apply(self.schemas);
        self.tables.0.into_iter().for_each(|(oid, table)| database.set_table(oid, table));
        database.definitions.apply(self.definitions);
        database.builtins = self.builtins.unwrap_or_else(|| database.builtins.clone());
    }
}
