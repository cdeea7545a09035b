//! What the row store must not use for a role. It has the privileges of its position, and today's count.
//!
//! So whatever has other grants, policies or a definition today is closed. That may refuse a query that
//! today's rights allow, but it never allows one that they do not.

use std::collections::BTreeSet;
use std::sync::Arc;

use rows::catalog::Schema;
use rows::{Database, Table, TableKind};
use types::{Result, SqlState};

use crate::rights::{Rights, is_whole};
use crate::tables::Tables;

/// The oids of relations and of functions.
pub fn objects(tables: &Tables, session: &sql::Session) -> Result<BTreeSet<u32>> {
    let (now, then) = (&tables.readers_rights(), &tables.rights_at_position());
    let (roles, roles_then) = (&now.catalog.roles, &then.catalog.roles);
    // Names would be looked for in the next schema of the path.
    let is_passed_over =
        |name: &&String| then.database.schema(name).is_some_and(|it| !then.may_use(it));
    if let Some(name) = session.search_path.iter().find(is_passed_over) {
        return Err(SqlState::FEATURE_NOT_SUPPORTED.error(format!(
            "this query needs the row store, where this role cannot yet search the schema \"{name}\" at this \
             earlier position: take it off the search_path"
        )));
    }
    let mut closed = BTreeSet::new();
    // So they would in a function's own path.
    let is_gained = |schema: &Arc<Schema>| {
        !then.may_use(schema)
            && now.database.schemas.get(&schema.oid).is_some_and(|it| now.may_use(it))
    };
    if !Arc::ptr_eq(&then.catalog, &now.catalog) && then.database.schemas.values().any(is_gained) {
        closed.extend(then.database.definitions.functions.values().map(|it| it.oid));
    }
    if roles.get(now.role).is_some_and(|role| role.is_superuser) {
        return Ok(closed);
    }
    let is_same_role = |role| roles_then.agree_on(roles, role, &then.database);
    let schemas = then.database.schemas.since(&now.database.schemas).0;
    let schemas = Vec::from_iter(schemas.into_iter().filter_map(|(_, schema)| schema));
    let has_lost_schema = schemas.iter().any(|schema| {
        let present = now.database.schemas.get(&schema.oid);
        then.may_use(schema) && present.is_some_and(|it| !now.may_use(it))
    });
    if !(then.database.is_up_to_date && now.database.is_up_to_date)
        || then.database.builtins != now.database.builtins
        || then.database.owner != now.database.owner
        || !is_same_role(tables.login())
        || !is_same_role(now.role)
        || has_lost_schema
    {
        return Err(SqlState::FEATURE_NOT_SUPPORTED.error(
            "this query needs the row store, which cannot apply today's privileges of this role at \
             this earlier position",
        ));
    }

    // A table knows its schema only by name, so it may look unchanged in another one.
    for table in then.database.tables_since(schemas.is_empty().then_some(&now.database)) {
        let present = now.present(table);
        if !present.is_some_and(|present| is_as_open(table, present, now, &then.database)) {
            closed.insert(table.id.oid);
        }
        let is_lost =
            |child: &&u32| present.is_none_or(|it| it.children.binary_search(child).is_err());
        closed.extend(table.children.iter().filter(is_lost));
    }
    for (oid, function) in
        then.database.definitions.functions.since(&now.database.definitions.functions).0
    {
        let present = now.database.definitions.functions.get(&oid);
        if function.map(|it| it.written_by) != present.map(|it| it.written_by) {
            closed.insert(oid);
        }
    }

    let have_roles_changed = roles != roles_then;
    // A policy, or a function with its owner's rights, may look up in a table who is let see what.
    if tables.is_in_the_past || have_roles_changed {
        let is_closed = |table: &Table| match table.kind {
            TableKind::View(_) => have_roles_changed && !is_same_role(table.access.owner),
            _ => {
                table.access.policies.is_some() && tables.is_in_the_past && !now.may_read_all(table)
            }
        };
        closed.extend(then.database.tables.values().filter(|it| is_closed(it)).map(|it| it.id.oid));
    }
    if tables.is_in_the_past || have_roles_changed || !schemas.is_empty() {
        let functions = then.database.definitions.functions.values();
        closed.extend(functions.filter(|it| it.is_security_definer).map(|it| it.oid));
    }
    Ok(closed)
}

fn is_as_open(then: &Table, present: &Table, now: &Rights, database_then: &Database) -> bool {
    let is_view = matches!(then.kind, TableKind::View(_));
    let is_granted_alike = then.access == present.access
        && now.has_kept_its_names(then)
        && now.has_same_schema(database_then, &then.schema);
    then.all_columns().all(|column| is_whole(then, present, column.number))
        && (!is_view || then.kind == present.kind && then.access.owner == present.access.owner)
        && (is_granted_alike || then.access.policies.is_none() && now.may_read_all(then))
}
