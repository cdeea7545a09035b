//! Tells a prepared statement whether its relations have changed.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rows::Table;
use sql::{EDITED, Revision, STAGED};

use super::Tables;

impl Tables {
    pub(super) fn note_looked_up(&self, schema: &str, name: &str) {
        if is_users(name) {
            let key = (schema.to_owned(), name.to_owned());
            *self.looked_up.lock().entry(key).or_default() |= self.callers.is_empty();
        }
    }
}

pub fn of_table(table: &Table) -> Revision {
    let columns =
        table.all_columns().map(|it| (it.number, &it.name, it.pg_type.oid(), it.not_null));
    let indexes = Vec::from_iter(table.indexes.iter().map(|it| it.oid));
    let own = (table.id, table.file(), table.layouts().len(), Vec::from_iter(columns), indexes);
    Revision(BuildHasherDefault::<DefaultHasher>::default().hash_one(own))
}

fn is_users(name: &str) -> bool {
    ![STAGED, EDITED].contains(&name)
}
