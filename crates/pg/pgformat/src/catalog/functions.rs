//! `pg_proc`.

use super::{CatalogRow, FIRST_USER_OID, Grant, Packed, Row};
use crate::heap::Malformed;
use crate::relation::Oid;

const INTERNAL_LANGUAGE: Oid = 12;
const C_LANGUAGE: Oid = 13;
const SQL_LANGUAGE: Oid = 14;

#[derive(PartialEq)]
pub struct PgProc {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub owner: Oid,
    pub is_variadic: bool,
    pub is_security_definer: bool,
    pub defaults: i16,
    pub argument_types: Vec<Oid>,
    pub is_sql: bool,
    /// In C or built in. An aggregate counts too.
    pub is_compiled: bool,
    /// A user's or an extension's, which is strict and runs the C function of its own name.
    pub runs_its_namesake: bool,
    /// Of a user's plain function in SQL.
    pub source: Option<Box<SqlSource>>,
    /// Read only for those, for PostgreSQL's own functions, and for compiled ones, as an extension has.
    pub acl: Option<Vec<Grant>>,
    pub xmin: u32,
}

#[derive(PartialEq)]
pub struct SqlSource {
    pub is_strict: bool,
    pub returns_set: bool,
    pub result_type: Oid,
    /// Of the parameters and the results together. Both are empty if all are `IN`.
    pub all_types: Vec<Oid>,
    pub modes: Vec<u8>,
    /// [`Packed::texts`].
    pub names: Option<Packed>,
    /// A list of node trees.
    pub defaults: Option<Packed>,
    pub text: Option<Packed>,
    /// In place of the text, for `RETURN` and `BEGIN ATOMIC`.
    pub tree: Option<Packed>,
    /// [`Packed::texts`], each as `name=value`.
    pub settings: Option<Packed>,
}

impl CatalogRow for PgProc {
    const NAME: &str = "pg_proc";
    const RELATION: Oid = 1255;
    const TOAST: Option<(Oid, Oid)> = Some((2836, 2837));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (oid, name) = (row.oid("oid")?, row.name("proname")?);
        let (namespace, owner) = (row.oid("pronamespace")?, row.oid("proowner")?);
        let (language, is_variadic) = (row.oid("prolang")?, row.oid("provariadic")? != 0);
        let (kind, is_security_definer) = (row.char("prokind")?, row.bool("prosecdef")?);
        let (is_strict, returns_set) = (row.bool("proisstrict")?, row.bool("proretset")?);
        let (defaults, result_type) = (row.int2("pronargdefaults")?, row.oid("prorettype")?);
        let (argument_types, is_sql) = (row.oid_vector("proargtypes")?, language == SQL_LANGUAGE);
        let mut source = None;
        if oid >= FIRST_USER_OID && is_sql && kind == b'f' && !is_variadic {
            source = Some(Box::new(SqlSource {
                is_strict,
                returns_set,
                result_type,
                all_types: row.oid_vector("proallargtypes")?,
                modes: row.chars("proargmodes")?,
                names: row.packed("proargnames")?,
                defaults: row.packed("proargdefaults")?,
                text: row.packed("prosrc")?,
                tree: row.packed("prosqlbody")?,
                settings: row.packed("proconfig")?,
            }));
        }
        let is_compiled = [INTERNAL_LANGUAGE, C_LANGUAGE].contains(&language);
        let may_be_known = oid < FIRST_USER_OID || source.is_some() || is_compiled;
        let runs_its_namesake = oid >= FIRST_USER_OID
            && is_compiled
            && is_strict
            && row.text("prosrc")?.is_ok_and(|symbol| symbol.as_ref() == Some(&name));
        Ok(PgProc {
            oid,
            name,
            namespace,
            owner,
            is_variadic,
            is_security_definer,
            defaults,
            argument_types,
            is_sql,
            is_compiled,
            runs_its_namesake,
            source,
            acl: if may_be_known { row.acl("proacl")? } else { None },
            xmin: row.xmin,
        })
    }
}
