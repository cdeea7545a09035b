//! The session's temporary tables, as one statement sees them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use types::{Error, PgType, Result};

use super::Tables;
use crate::rights::{Rights, denied};
use crate::temporary::Temporary;

impl Tables {
    pub fn has_read_temporary(&self) -> bool {
        self.has_read_temporary.load(Ordering::Relaxed)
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

    /// Fails unless it is the reader's. The primary does not know of it, and so may have changed its types.
    pub fn open_temporary(&self, name: &str, table: &Temporary) -> Result<Temporary> {
        let Rights { catalog, database, .. } = &self.rights;
        if !catalog.roles.has_privileges_of(self.reader, table.owner, database) {
            return Err(denied("table", name));
        }
        let (mut table, known) = (table.clone(), &self.database.definitions);
        let has_changed = |ty: &PgType| known.types.get(&ty.oid()).is_some_and(|now| now.ty != *ty);
        for column in &mut Arc::make_mut(&mut table.shape).columns {
            column.ty = known.renewed(&column.ty);
            if has_changed(column.ty.element().unwrap_or(&column.ty)) {
                let ty = &column.ty;
                return Err(Error::unsupported(format!(
                    "\"{name}\", whose type {ty} has been altered,"
                )));
            }
        }
        Ok(table)
    }

    /// The lasting relations that the row store might take a temporary one's name for.
    pub fn hidden_by_temporaries(&self) -> impl Iterator<Item = &Arc<rows::Table>> {
        let all = self.database.tables.values().take_while(|_| self.temporaries.count() > 0);
        all.filter(|it| self.temporaries.get(&it.name).is_some())
    }
}
