//! Row security: today's policies, on the rows of any position.
//!
//! A policy is SQL in today's names. So it is applied only where each of them meant the same then.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pgformat::view::OWN_TABLE;
use rows::{Column, Table};
use types::{Error, Result, SqlState};

use super::Tables;
use crate::rights::Rights;

const INVALID_DEFINITION: SqlState = SqlState(*b"42P17");

impl Tables {
    /// For a table that is read with these rights. `None` if all its rows are seen.
    pub(super) fn policy(&self, then: &Table, rights: &Rights) -> Result<Option<sql::Policy>> {
        let (roles, name) = (&rights.catalog.roles, &then.name);
        let refusal =
            || Error::unsupported(format!("the row-level security of \"{name}\" at this position"));
        // A view that lends nothing any more has left the reader's policies beside its owner's.
        let owners = rights.of(self.view_role.unwrap_or(rights.role));
        if !rights.is_under_policies(then) && !owners.is_under_policies(then) {
            return Ok(None);
        }
        if !self.applies_policies {
            let message = format!(
                "query would be affected by row-level security policy for table \"{name}\""
            );
            return Err(SqlState::INSUFFICIENT_PRIVILEGE.error(message));
        }
        if self.guarded.contains(&then.id) {
            let message = format!("infinite recursion detected in policy for relation \"{name}\"");
            return Err(INVALID_DEFINITION.error(message));
        }
        let now =
            rights.present(then).filter(|_| owners.role == rights.role).ok_or_else(refusal)?;
        let (mut permissive, mut restrictive) = ("false".to_owned(), String::new());
        for policy in roles.policies(rights.role, &rights.database, now).ok_or_else(refusal)? {
            let unwritten =
                |what| Error::unsupported(format!("{what}, in a policy of \"{name}\","));
            let sql = policy.sql.as_ref().map_err(unwritten)?;
            match policy.is_permissive {
                true => permissive += &format!(" OR {sql}"),
                false => restrictive += &format!("{sql} AND "),
            }
        }
        let condition = format!("{restrictive}({permissive})");
        let is_as_then = |column: &Column| {
            let parts =
                |it: &Column| (it.number, it.pg_type.clone(), it.domain, it.collation.clone());
            then.column(&column.name)
                .is_some_and(|it| parts(it) == parts(column) && !it.loses_field(column))
        };
        let is_virtual = |column: &Column| {
            now.virtual_columns.iter().any(|it| it.column.number == column.number)
        };
        if !columns_in(&condition, now).all(is_as_then)
            || columns_in(&condition, now).any(is_virtual) && !rights.has_kept_its_names(then)
        {
            return Err(refusal());
        }

        let mut inside =
            Tables { rights: rights.clone(), is_in_present_view: true, ..self.clone() };
        inside.guarded.push(then.id);
        inside.decides_access = true;
        self.hides_rows.store(true, Ordering::Relaxed);
        Ok(Some(sql::Policy { condition, alias: OWN_TABLE, catalog: Arc::new(inside) }))
    }

    /// A policy that looks up who may see what would, in the past, go by who was let then.
    pub(super) fn check_read_by_policy(&self, then: &Table) -> Result<()> {
        let is_as_today = || {
            self.rights.has_kept_its_names(then)
                && self.rights.present(then).is_some_and(|now| now.kind == then.kind)
        };
        match !self.decides_access || !self.is_in_the_past && is_as_today() {
            true => Ok(()),
            false => Err(Error::unsupported(format!(
                "a policy or a definer's function that reads \"{}\", at an earlier position,",
                then.name
            ))),
        }
    }

    /// Whether the statement reads rows that the reader must learn nothing of, not even their number.
    pub fn hides_rows(&self) -> bool {
        self.hides_rows.load(Ordering::Relaxed)
    }
}

/// Those that a policy's condition may read.
pub fn columns_in<'a>(condition: &'a str, table: &'a Table) -> impl Iterator<Item = &'a Column> {
    table.all_columns().filter(|it| condition.contains(&pgformat::view::quote_name(&it.name)))
}
