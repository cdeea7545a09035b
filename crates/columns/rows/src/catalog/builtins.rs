//! Which of PostgreSQL's own functions and relations, and of `citext`'s functions, not everybody may use.

use std::collections::BTreeMap;

use pgformat::catalog::{FIRST_USER_OID, Grant, PgProc, Privilege};
use pgformat::relation::Oid;
use serde::{Deserialize, Serialize};

use super::citext::{CITEXT, CITEXT_OIDS_MAX};
use super::database::{Rows, grants};

/// What the functions of casts are listed under, with the types that they convert from and to.
pub const CAST: &str = "::";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Builtins {
    /// By the name of a function or an operator, all its signatures, if some are not everybody's.
    /// Those of `citext` have that word before their name.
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
    /// Each name and list of types that may not be everybody's.
    pub fn signatures(&self) -> impl Iterator<Item = (&str, &[Oid])> {
        let named = self.routines.iter();
        named.flat_map(|(name, all)| all.iter().map(|it| (name.as_str(), &it.types[..])))
    }

    /// Whether a change of this object may change them.
    pub(super) fn depend_on(rows: &Rows, oid: Oid) -> bool {
        let is_of_citext =
            |it: &PgProc| it.name == CITEXT || came_with_citext(rows, oid, &it.argument_types);
        oid < FIRST_USER_OID || rows.functions.first(oid).is_some_and(is_of_citext)
    }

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
        let functions =
            rows.functions.all().map(|it| (it.oid, &it.name, &it.argument_types[..], it.oid));
        let operators =
            rows.operators.all().map(|it| (it.oid, &it.name, &it.operand_types[..], it.function));
        for (oid, name, types, function) in functions.chain(operators) {
            if is_builtin(oid) {
                add(name, types, rows.functions.first(function));
            } else if came_with_citext(rows, oid, types) {
                add(&format!("{CITEXT} {name}"), types, rows.functions.first(function));
            }
        }
        for row in rows.casts.all() {
            let types = [row.source, row.target];
            if is_builtin(row.oid) || came_with_citext(rows, row.oid, &types) {
                add(CAST, &types, rows.functions.first(row.function));
            }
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

fn came_with_citext(rows: &Rows, oid: Oid, types: &[Oid]) -> bool {
    let near = types.iter().filter(|ty| oid.wrapping_sub(**ty) < CITEXT_OIDS_MAX);
    near.filter_map(|ty| rows.types.first(*ty)).any(|ty| ty.name == CITEXT && ty.kind == b'b')
}

fn is_public(grants: &[Grant], privilege: Privilege) -> bool {
    grants.iter().any(|grant| grant.role.is_none() && grant.includes(privilege))
}
