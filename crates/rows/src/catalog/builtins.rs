//! Which of PostgreSQL's own functions and relations not everybody may use.

use std::collections::BTreeMap;

use pgformat::catalog::{FIRST_USER_OID, Grant, PgProc, Privilege};
use pgformat::relation::Oid;
use serde::{Deserialize, Serialize};

use super::database::{Rows, grants};

/// What the functions of casts are listed under, with the types that they convert from and to.
pub const CAST: &str = "::";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Builtins {
    /// By the name of a function or an operator, all its signatures, if some are not everybody's.
    pub(super) routines: BTreeMap<String, Vec<Signature>>,
    /// By name.
    pub(super) relations: BTreeMap<String, Readers>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Signature {
    pub types: Vec<Oid>,
    pub grants: Vec<Grant>,
    /// It is written in SQL, and may call another of its name.
    pub is_sql: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Readers {
    pub grants: Vec<Grant>,
    pub column_grants: BTreeMap<String, Vec<Grant>>,
}

impl Builtins {
    pub(super) fn of(rows: &Rows) -> Builtins {
        let is_builtin = |oid: Oid| oid < FIRST_USER_OID;
        let mut routines = BTreeMap::<_, Vec<_>>::new();
        let mut add = |name: &str, types: &[Oid], function: Option<&PgProc>| {
            routines.entry(name.to_owned()).or_default().extend(function.map(|row| Signature {
                types: types.iter().copied().filter(|oid| *oid != 0).collect(),
                grants: grants(&row.acl, None, Privilege::Execute),
                is_sql: row.is_sql,
            }))
        };
        for row in rows.functions.all().take_while(|it| is_builtin(it.oid)) {
            add(&row.name, &row.argument_types, Some(row));
        }
        for row in rows.operators.all().take_while(|it| is_builtin(it.oid)) {
            add(&row.name, &row.operand_types, rows.functions.first(row.function));
        }
        for row in rows.casts.all().take_while(|it| is_builtin(it.oid)) {
            add(CAST, &[row.source, row.target], rows.functions.first(row.function));
        }
        routines.retain(|_, all| !all.iter().all(|it| is_public(&it.grants, Privilege::Execute)));

        let classes = rows.classes.all().take_while(|it| is_builtin(it.oid));
        let relations = classes.filter(|it| b"rv".contains(&it.kind)).filter_map(|class| {
            let grants = grants(&class.acl, Some(class.owner), Privilege::Select);
            let columns = rows.attributes.under(class.oid);
            let column_grants =
                columns.filter_map(|it| Some((it.name.clone(), it.acl.clone()?))).collect();
            (!is_public(&grants, Privilege::Select))
                .then(|| (class.name.clone(), Readers { grants, column_grants }))
        });
        Builtins { routines, relations: relations.collect() }
    }
}

fn is_public(grants: &[Grant], privilege: Privilege) -> bool {
    grants.iter().any(|grant| grant.role.is_none() && grant.includes(privilege))
}
