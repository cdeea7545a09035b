//! Gathers what users have defined besides tables: types, collations, routines and casts.

use std::collections::{BTreeMap, BTreeSet};

use pgformat::catalog::{self, FIRST_USER_OID, Locales};
use pgformat::relation::Oid;
use pgformat::view;
use types::definitions::{Domain, ICU_SUFFIX, Provider, Routine, UserCast, UserType};
use types::{Collation, Definitions, PgType};

use super::database::{Rows, group};
use super::views::{PG_CATALOG, PSEUDO_TYPE};

pub const CITEXT: &str = "citext";
/// An extension's objects get their oids one after another, and `citext` has about a hundred.
const CITEXT_OIDS_MAX: Oid = 200;
const DEFAULT_COLLATION: Oid = 100;

pub fn has_own_collation(collation: Oid) -> bool {
    ![0, DEFAULT_COLLATION].contains(&collation)
}

fn collation(name: &str, locales: &Locales, is_deterministic: bool) -> Collation {
    let provider = match locales.icu.clone() {
        Some(locale) => Provider::Icu { locale },
        None => Provider::Libc { collate: locales.collate.clone(), ctype: locales.ctype.clone() },
    };
    Collation {
        name: name.to_owned(),
        provider,
        is_deterministic,
        version: locales.version.clone(),
    }
}

impl Rows<'_> {
    pub fn definitions(&self) -> Definitions {
        let in_columns: BTreeSet<Oid> = (self.attributes.values().flatten())
            .map(|column| self.types.element(column.type_oid).unwrap_or(column.type_oid))
            .collect();
        let is_wanted = |row: &&catalog::PgType| {
            let is_of_table = self.classes.get(&row.relation).is_some_and(|it| it.kind != b'c');
            self.types.element(row.oid).is_none() && (!is_of_table || in_columns.contains(&row.oid))
        };
        let types = self.types.user_types().filter(is_wanted);
        let casts = self.casts.iter().filter(|cast| {
            cast.oid >= FIRST_USER_OID && !self.is_of_citext(cast.oid, &[cast.source, cast.target])
        });
        let mut definitions = Definitions {
            default_collation: collation("default", &self.database.locales, true),
            types: types.filter_map(|row| self.user_type(row)).collect(),
            routines: self.user_routines(),
            casts: casts
                .map(|it| UserCast {
                    source: it.source,
                    target: it.target,
                    is_implicit: it.is_implicit,
                })
                .collect(),
            ..Definitions::default()
        };
        for row in self.collations.values().filter(|row| has_own_collation(row.oid)) {
            match (&row.locales.icu, &row.locales.version) {
                (Some(locale), Some(version))
                    if row.namespace == PG_CATALOG
                        && row.is_deterministic
                        && row.name.strip_suffix(ICU_SUFFIX) == Some(locale) =>
                {
                    definitions
                        .predefined_icu
                        .entry(version.clone())
                        .or_default()
                        .push(locale.clone())
                }
                _ => definitions
                    .collations
                    .extend(self.schema_name(row.namespace).zip(self.own_collation(row.oid))),
            }
        }
        definitions
    }

    /// `None` for the database's default.
    pub fn own_collation(&self, oid: Oid) -> Option<Collation> {
        let row = self.collations.get(&oid).filter(|_| has_own_collation(oid))?;
        Some(collation(&row.name, &row.locales, row.is_deterministic))
    }

    /// Whether a routine or a cast of these types came with that extension.
    pub fn is_of_citext(&self, oid: Oid, types: &[Oid]) -> bool {
        let mut rows = types.iter().filter_map(|ty| self.types.row(*ty));
        rows.any(|ty| {
            ty.name == CITEXT && (ty.oid..ty.oid.saturating_add(CITEXT_OIDS_MAX)).contains(&oid)
        })
    }

    fn schema_name(&self, oid: Oid) -> Option<String> {
        self.schemas.get(&oid).map(|schema| schema.name.clone())
    }

    fn pg_type(&self, oid: Oid) -> PgType {
        let known = self.types.interpret(oid, -1, &self.attributes);
        known.map_or_else(|| self.types.uninterpreted(oid), |stored| stored.ty)
    }

    fn user_type(&self, row: &catalog::PgType) -> Option<UserType> {
        let layers = std::iter::successors(Some(row), |it| self.types.row(it.base.0));
        let layers: Vec<_> = layers.take_while(|it| it.kind == b'd').take(64).collect();
        let checks = layers.iter().rev().flat_map(|it| group(&self.constraints, it.oid));
        let domain = (!layers.is_empty()).then(|| Domain {
            is_not_null: layers.iter().any(|it| it.is_not_null),
            checks: checks
                .filter_map(|it| it.check.as_ref())
                .map(|check| view::check_to_sql(check, self).map_err(|construct| construct.0))
                .collect(),
            collation: self.own_collation(row.collation),
        });
        let (schema, name) = (self.schema_name(row.namespace)?, row.name.clone());
        Some(UserType { oid: row.oid, schema, name, ty: self.pg_type(row.oid), domain })
    }

    fn user_routines(&self) -> BTreeMap<String, Vec<Routine>> {
        let routine = |oid: Oid, schema: Oid, types: &[Oid]| {
            let parameter = |&oid: &Oid| {
                self.types.row(oid).filter(|it| it.kind != PSEUDO_TYPE).map(|_| self.pg_type(oid))
            };
            Some(Routine {
                schema: self.schema_name(schema)?,
                parameters: types.iter().filter(|oid| **oid != 0).map(parameter).collect(),
                defaults: 0,
                is_variadic: false,
                is_of_citext: self.is_of_citext(oid, types),
            })
        };
        let functions = self.routines.functions.range(FIRST_USER_OID..).filter_map(|(_, it)| {
            let plain = routine(it.oid, it.namespace, &it.argument_types)?;
            let defaults = it.defaults.unsigned_abs().into();
            Some((&it.name, Routine { defaults, is_variadic: it.is_variadic, ..plain }))
        });
        let operators = (self.routines.operators.range(FIRST_USER_OID..)).filter_map(|(_, it)| {
            Some((&it.name, routine(it.oid, it.namespace, &it.operand_types)?))
        });
        let mut routines = BTreeMap::<_, Vec<_>>::new();
        for (name, routine) in functions.chain(operators) {
            routines.entry(name.clone()).or_default().push(routine);
        }
        routines
    }
}
