//! Tells a prepared statement whether its relations have changed.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use rows::{Database, Table};
use sql::{EDITED, Revision, STAGED};

use super::Tables;
use crate::temporary::Temporaries;

impl Tables {
    pub(super) fn note_looked_up(&self, schema: &str, name: &str) {
        if is_users(name) {
            let key = (schema.to_owned(), name.to_owned());
            *self.looked_up.lock().entry(key).or_default() |= self.callers.is_empty();
        }
    }
}

/// A table is another object after any change, also of a column's type or of a name that it uses.
pub fn of_table(table: &Arc<Table>) -> Revision {
    let columns =
        table.all_columns().map(|it| (it.number, &it.name, it.pg_type.oid(), it.not_null));
    let indexes = Vec::from_iter(table.indexes.iter().map(|it| it.oid));
    let own = (table.id, table.file(), table.layouts().len(), Vec::from_iter(columns), indexes);
    Revision { sure: hashed(own), ..by_address(table, ()) }
}

pub fn of_all(database: &Arc<Database>, temporaries: &Temporaries) -> Revision {
    let tables = temporaries.names().filter(|it| is_users(it)).flat_map(|it| temporaries.get(it));
    by_address(database, Vec::from_iter(tables.map(|it| it.shape.revision().possible)))
}

fn by_address<T: Send + Sync + 'static>(object: &Arc<T>, more: impl Hash) -> Revision {
    let pinned = Arc::downgrade(object);
    Revision { sure: 0, possible: hashed((pinned.as_ptr(), more)), pinned: Some(pinned) }
}

fn hashed(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

fn is_users(name: &str) -> bool {
    ![STAGED, EDITED].contains(&name)
}
