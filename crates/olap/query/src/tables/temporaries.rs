//! The session's temporary tables, as one statement sees them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rows::{Column, Database};
use sql::TableColumn;
use types::{Error, PgType, Result, Value};

use super::Tables;
use crate::rights::{Rights, denied};
use crate::temporary::{Dependency, Fields, Temporary};

impl Tables {
    pub fn has_read_temporary(&self) -> bool {
        !self.read_temporaries.lock().is_empty()
    }

    /// Each with the functions that it is read in.
    pub fn read_temporaries(&self) -> BTreeMap<String, BTreeSet<u32>> {
        self.read_temporaries.lock().clone()
    }

    /// The one that a name means, if it means one. The schema is empty unless it was written.
    pub fn temporary(
        &self,
        schema: &str,
        name: &str,
        session: &sql::Session,
    ) -> Option<&Temporary> {
        let path = &session.search_path;
        let earlier = &path[..path.len() - session.schemas_after_temporary.unwrap_or(path.len())];
        let is_first = schema.is_empty() && earlier.iter().all(|it| self.table(it, name).is_none());
        self.temporaries.get(name).filter(|_| is_first || schema == sql::TEMPORARY_SCHEMA)
    }

    /// See [`Temporary::dependencies`]. What has already gone since the position is left out.
    pub fn dependencies(&self, columns: &[TableColumn]) -> Arc<[Dependency]> {
        let Database { definitions, tables, .. } = &*self.database;
        let types = definitions
            .types
            .values()
            .map(|it| it.oid)
            .chain(tables.values().map(|it| it.row_type[0]));
        let types = types.filter(|oid| {
            columns
                .iter()
                .any(|it| it.domain == Some(*oid) || it.ty.has_part(&|ty| ty.oid() == *oid))
        });
        // Of several that are alike, a column does not say which is its own. So it depends on them all.
        let collations = columns
            .iter()
            .flat_map(|it| &it.collation)
            .map(|it| sql::collation_oids(it, definitions));
        types
            .chain(collations.flatten())
            .filter(|oid| fields_of(&self.rights.database, *oid).is_some())
            .filter_map(|oid| Some((oid, fields_of(&self.database, oid)?)))
            .collect()
    }

    pub fn check_owns_temporary(&self, name: &str, table: &Temporary) -> Result<()> {
        let Rights { catalog, database, .. } = &self.rights;
        let is_own = catalog.roles.has_privileges_of(self.reader, table.owner, database);
        if is_own { Ok(()) } else { Err(denied("table", name)) }
    }

    /// Fails unless it is the reader's. The primary does not know of it, and so may have changed its types.
    pub fn open_temporary(&self, name: &str, table: &Temporary) -> Result<Temporary> {
        self.check_owns_temporary(name, table)?;
        let is_kept = |(oid, then): &Dependency| {
            let is_same = |(a, b): (&Column, &Column)| {
                (a.number, &a.name) == (b.number, &b.name) && !a.loses_field(b)
            };
            fields_of(&self.rights.database, *oid).is_some()
                && fields_of(&self.database, *oid).is_none_or(|now| {
                    (then.columns.len(), then.dropped) == (now.columns.len(), now.dropped)
                        && then.columns.iter().zip(&*now.columns).all(is_same)
                })
        };
        if !table.dependencies.iter().all(is_kept) {
            return Err(Error::unsupported(format!(
                "\"{name}\", which has a column whose type or collation has been dropped or altered,"
            )));
        }
        let (mut renewed, known) = (table.clone(), &self.database.definitions);
        let shape = Arc::make_mut(&mut renewed.shape);
        let has_changed = |ty: &PgType| match known.types.get(&ty.oid()) {
            Some(now) => now.ty != *ty,
            None => matches!(ty, PgType::Enum(_)) && !self.is_in_the_past,
        };
        let has_lost_label = |ty: &PgType| match (ty, known.renewed(ty)) {
            (PgType::Enum(old), PgType::Enum(now)) if *old != now => {
                old.labels.iter().any(|(oid, label)| now.label(*oid) != Some(label))
            }
            _ => false,
        };
        for (place, old) in table.shape.columns.iter().enumerate() {
            let ty = known.renewed(&old.ty);
            let (element, mut lacks_values) = (ty.element().unwrap_or(&ty), false);
            if old.ty.has_part(&has_lost_label) {
                shape.respell_default(old, &ty);
                lacks_values = table.values(place).flatten().any(|it| lacks_label(&it, element));
            }
            // A composite is held as its text, with the labels of then.
            if has_changed(element) || ty.has_part(&has_lost_label) || lacks_values {
                return Err(Error::unsupported(format!(
                    "\"{name}\", whose type {ty} has been altered,"
                )));
            }
            shape.columns[place].ty = ty;
        }
        Ok(renewed)
    }

    /// The lasting relations that the row store might take a temporary one's name for.
    pub fn hidden_by_temporaries(&self) -> impl Iterator<Item = &Arc<rows::Table>> {
        let all = self.database.tables.values().take_while(|_| self.temporaries.count() > 0);
        all.filter(|it| self.temporaries.get(&it.name).is_some())
    }
}

/// `None` if there is no such type or collation.
fn fields_of(Database { definitions, tables, .. }: &Database, oid: u32) -> Option<Fields> {
    match (tables.values().find(|it| it.row_type[0] == oid), definitions.types.get(&oid)) {
        (Some(table), _) => Some(Fields { columns: table.columns.clone(), dropped: 0 }),
        (_, Some(own)) => Some(Fields { dropped: own.dropped_fields, ..Fields::default() }),
        _ => definitions.collations.get(&oid).map(|_| Fields::default()),
    }
}

/// As at a position from before it was added.
fn lacks_label(value: &Value, element: &PgType) -> bool {
    match (value, element) {
        (Value::Oid(oid), PgType::Enum(known)) => known.label(*oid).is_none(),
        (Value::Array(all), _) => all.elements.iter().any(|it| lacks_label(it, element)),
        _ => false,
    }
}
