//! Gathers what users have defined besides tables: types, collations, routines and casts.

use std::collections::BTreeMap;
use std::sync::Arc;

use pgformat::catalog::{self, FIRST_USER_OID, Locales, PgCollation, PgConstraint, Privilege};
use pgformat::relation::Oid;
use pgformat::view;
use types::definitions::{
    DEFAULT_CLASS, Domain, ICU_SUFFIX, NamedCollation, Provider, Routine, UserCast, UserType,
};
use types::{Collation, Definitions};

use super::builder::Builder;
use super::database::grants;
use super::scan::Kept;
use super::views::{PG_CATALOG, PSEUDO_TYPE};

const DEFAULT_COLLATION: Oid = 100;
pub(super) const DOMAIN_LAYERS_MAX: usize = 64;

pub fn has_own_collation(collation: Oid) -> bool {
    ![0, DEFAULT_COLLATION].contains(&collation)
}

pub fn collation(name: &str, locales: &Locales, is_deterministic: bool) -> Collation {
    let provider = match (locales.icu.clone(), locales.built_in.clone()) {
        (Some(locale), _) => Provider::Icu { locale },
        (_, Some(locale)) => Provider::BuiltIn { locale },
        _ => Provider::Libc { collate: locales.collate.clone(), ctype: locales.ctype.clone() },
    };
    Collation {
        name: name.to_owned(),
        provider,
        is_deterministic,
        version: locales.version.clone(),
    }
}

/// See [`Definitions::predefined_icu`].
pub fn predefined_icu(collations: &Kept<PgCollation>) -> BTreeMap<String, Vec<String>> {
    let mut locales = BTreeMap::<_, Vec<_>>::new();
    let rows = collations.all().take_while(|row| row.oid < FIRST_USER_OID);
    for (version, locale) in rows.filter_map(as_predefined) {
        locales.entry(version.clone()).or_default().push(locale.clone());
    }
    locales
}

/// Its version and its locale.
fn as_predefined(row: &PgCollation) -> Option<(&String, &String)> {
    let (version, locale) = row.locales.version.as_ref().zip(row.locales.icu.as_ref())?;
    let is_as_made = row.oid < FIRST_USER_OID
        && row.namespace == PG_CATALOG
        && row.is_deterministic
        && row.name.strip_suffix(ICU_SUFFIX) == Some(locale);
    is_as_made.then_some((version, locale))
}

/// All that has one oid. Once the oids have wrapped around, that can be one of each kind.
#[derive(Default)]
pub struct Defined {
    collation: Option<Arc<NamedCollation>>,
    user_type: Option<Arc<UserType>>,
    function: Option<Arc<Routine>>,
    operator: Option<Arc<Routine>>,
    cast: Option<Arc<UserCast>>,
}

impl Defined {
    pub fn enter(self, oid: Oid, definitions: &mut Definitions) {
        definitions.collations.set(oid, self.collation);
        definitions.types.set(oid, self.user_type);
        definitions.functions.set(oid, self.function);
        definitions.operators.set(oid, self.operator);
        definitions.casts.set(oid, self.cast);
    }
}

impl Builder<'_, '_> {
    pub fn defined(&self, oid: Oid, is_in_a_table: bool) -> Defined {
        let collation = self.named_collation(oid).map(Arc::new);
        let class = self.default_class(oid).map(Arc::new);
        if oid < FIRST_USER_OID {
            // A table that is made from `information_schema` has its domains.
            let is_domain = self.type_row(oid).is_some_and(|row| row.kind == b'd');
            let user_type = is_domain.then(|| self.user_type(oid, false)).flatten().map(Arc::new);
            return Defined { collation, user_type, operator: class, ..Defined::default() };
        }
        Defined {
            collation,
            user_type: self.user_type(oid, is_in_a_table).map(Arc::new),
            function: self.user_function(oid).map(Arc::new),
            operator: self.user_operator(oid).map(Arc::new).or(class),
            cast: self.user_cast(oid).map(Arc::new),
        }
    }

    fn named_collation(&self, oid: Oid) -> Option<NamedCollation> {
        let row =
            self.under(|rows| &rows.collations, oid).find(|it| as_predefined(it).is_none())?;
        let schema = self.schema_name(row.namespace)?.to_owned();
        Some(NamedCollation { oid, schema, collation: self.own_collation(oid)? })
    }

    /// `None` for the database's default.
    pub fn own_collation(&self, oid: Oid) -> Option<Collation> {
        let oid = has_own_collation(oid).then_some(oid)?;
        let row = self.under(|rows| &rows.collations, oid).next()?;
        Some(collation(&row.name, &row.locales, row.is_deterministic))
    }

    fn user_type(&self, oid: Oid, is_in_a_table: bool) -> Option<UserType> {
        let row = self.type_row(oid).filter(|_| self.element(oid).is_none())?;
        if !is_in_a_table && self.class(row.relation).is_some_and(|class| class.kind != b'c') {
            return None;
        }
        self.owner.set(row.owner);
        let (schema, name) = (self.schema_name(row.namespace)?.to_owned(), row.name.clone());
        let ty = self.describe(oid, -1).map_or_else(|| self.uninterpreted(oid), |it| it.1);
        let fields = self.class(row.relation).map(|_| self.attributes(row.relation));
        let dropped_fields =
            fields.map_or(0, |all| all.iter().filter(|it| it.is_dropped).count() as u32);
        Some(UserType { oid, schema, name, ty, domain: self.constraints(row), dropped_fields })
    }

    fn constraints(&self, row: &catalog::PgType) -> Option<Domain> {
        let layers = std::iter::successors(Some(row), |it| self.type_row(it.base.0));
        let layers =
            Vec::from_iter(layers.take_while(|it| it.kind == b'd').take(DOMAIN_LAYERS_MAX));
        let rows = layers.iter().rev().flat_map(|it| self.under(|rows| &rows.constraints, it.oid));
        let mut checks = Vec::new();
        for tree in rows.filter_map(|row| row.check.as_ref()) {
            let write = |tree: &str, bytes_max| view::check_to_sql(tree, self, bytes_max);
            checks.push(self.sql::<PgConstraint>(tree, write).map_err(|construct| construct.0));
            // One is enough to refuse the domain.
            if checks.last().is_some_and(Result::is_err) {
                break;
            }
        }
        if row.oid < FIRST_USER_OID {
            checks.push(Err("a check of PostgreSQL's own".to_owned()));
        }
        (!layers.is_empty()).then(|| Domain {
            is_not_null: layers.iter().any(|it| it.is_not_null),
            checks,
            collation: self.own_collation(row.collation),
            array_oid: Some(row.array),
        })
    }

    fn user_function(&self, oid: Oid) -> Option<Routine> {
        let row = self.under(|rows| &rows.functions, oid).next()?;
        self.owner.set(row.owner);
        let plain = self.routine(oid, row.namespace, &row.name, &row.argument_types)?;
        let defaults = row.defaults.unsigned_abs().into();
        let body = self.sql_body(row).ok().map(Box::new);
        let granted = grants(&row.acl, None, Privilege::Execute);
        let granted = granted.iter().filter(|it| body.is_some() && it.includes(Privilege::Execute));
        Some(Routine {
            defaults,
            is_variadic: row.is_variadic,
            is_of_citext: self.is_citext_function(row),
            written_by: Some(row.xmin),
            is_security_definer: row.is_security_definer,
            callers: granted.map(|it| it.role).collect(),
            body,
            ..plain
        })
    }

    fn user_operator(&self, oid: Oid) -> Option<Routine> {
        let row = self.under(|rows| &rows.operators, oid).next()?;
        self.owner.set(row.owner);
        let plain = self.routine(oid, row.namespace, &row.name, &row.operand_types)?;
        Some(Routine { is_of_citext: self.is_citext_operator(row), ..plain })
    }

    /// See [`DEFAULT_CLASS`]. Of extensions' base types only `citext` is compared, and it has its own check.
    fn default_class(&self, ty: Oid) -> Option<Routine> {
        self.under(|rows| &rows.default_classes, ty).next()?;
        let is_base = self.type_row(ty)?.kind == b'b' && self.element(ty).is_none();
        self.routine(ty, PG_CATALOG, DEFAULT_CLASS, &[]).filter(|_| ty < FIRST_USER_OID || !is_base)
    }

    fn routine(&self, oid: Oid, schema: Oid, name: &str, types: &[Oid]) -> Option<Routine> {
        let parameter = |&oid: &Oid| {
            self.begin_column();
            self.type_row(oid).filter(|it| it.kind != PSEUDO_TYPE)?;
            match self.interpret(oid, -1) {
                Some(stored) => Some(stored.ty),
                // It might be a domain over anything, so no call is taken for another routine's.
                None if self.is_cut_short() => None,
                None => Some(self.uninterpreted(oid)),
            }
        };
        Some(Routine {
            oid,
            schema: self.schema_name(schema)?.to_owned(),
            name: name.to_owned(),
            parameters: types.iter().filter(|oid| **oid != 0).map(parameter).collect(),
            defaults: 0,
            is_variadic: false,
            is_of_citext: false,
            written_by: None,
            is_security_definer: false,
            body: None,
            callers: vec![],
        })
    }

    fn user_cast(&self, oid: Oid) -> Option<UserCast> {
        let row = self.under(|rows| &rows.casts, oid).next()?;
        let (source, target, is_implicit) = (row.source, row.target, row.is_implicit);
        (!self.is_citext_cast(row)).then_some(UserCast { oid, source, target, is_implicit })
    }
}
