//! The catalogs that each database has for itself.

use super::{CatalogRow, FIRST_USER_OID, Grant, Packed, Row};
use crate::heap::{Layout, Malformed};
use crate::relation::Oid;

const INTERNAL_LANGUAGE: Oid = 12;
const C_LANGUAGE: Oid = 13;
const SQL_LANGUAGE: Oid = 14;
const HEAP_ACCESS_METHOD: Oid = 2;

/// The C library has no such locale, so whatever needs the collation is refused.
const UNKNOWN_LOCALE: &str = "(one whose name or version is too long)";

#[derive(PartialEq)]
pub struct PgClass {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub row_type: Oid,
    pub owner: Oid,
    pub is_heap: bool,
    /// 0 if it has no file, or the relation map names it.
    pub file: Oid,
    pub toast: Oid,
    pub persistence: u8,
    pub kind: u8,
    pub has_row_security: bool,
    pub forces_row_security: bool,
    pub is_populated: bool,
    pub is_partition: bool,
    pub acl: Option<Vec<Grant>>,
    /// [`Packed::texts`], each as `name=value`.
    pub options: Option<Packed>,
}

impl CatalogRow for PgClass {
    const NAME: &str = "pg_class";
    const RELATION: Oid = 1259;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgClass {
            oid: row.oid()?,
            name: row.name()?,
            namespace: row.oid()?,
            row_type: row.oid()?,
            owner: row.after("i")?.oid()?,
            is_heap: row.oid()? == HEAP_ACCESS_METHOD,
            file: row.oid()?,
            toast: row.after("iiii")?.oid()?,
            persistence: row.after("cc")?.char()?,
            kind: row.char()?,
            has_row_security: row.after("ssccc")?.bool()?,
            forces_row_security: row.bool()?,
            is_populated: row.bool()?,
            is_partition: row.after("c")?.bool()?,
            acl: row.after("iii")?.acl()?,
            options: row.packed()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAttribute {
    /// The transaction that wrote this row. Freezing and rewriting the catalog both keep it.
    pub xmin: u32,
    pub relation: Oid,
    pub name: String,
    pub type_oid: Oid,
    /// From 1. System columns have negative ones.
    pub number: i16,
    pub modifier: i32,
    pub layout: Layout,
    pub is_not_null: bool,
    pub is_dropped: bool,
    pub collation: Oid,
    pub acl: Option<Vec<Grant>>,
    /// Its [`Packed::only_element`] is the value in tuples from before the column was added.
    pub missing: Option<Packed>,
}

impl CatalogRow for PgAttribute {
    const NAME: &str = "pg_attribute";
    const RELATION: Oid = 1249;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (relation, name, type_oid) = (row.oid()?, row.name()?, row.oid()?);
        let (length, number) = (row.after("i")?.int2()?, row.int2()?);
        let modifier = row.after("ii")?.int4()?;
        let layout = Layout::new(length, row.after("c")?.char()?);
        let is_not_null = row.after("cc")?.bool()?;
        let has_missing = row.after("c")?.bool()?;
        Ok(PgAttribute {
            xmin: row.xmin,
            relation,
            name,
            type_oid,
            number,
            modifier,
            layout,
            is_not_null,
            is_dropped: row.after("cc")?.bool()?,
            collation: row.after("ci")?.oid()?,
            acl: row.acl()?,
            missing: if has_missing { row.after("vv")?.packed_anyarray()? } else { None },
        })
    }
}

#[derive(PartialEq)]
pub struct PgType {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub owner: Oid,
    pub kind: u8,
    /// What separates values of this type in an array's text.
    pub delimiter: u8,
    /// Of a composite type, the relation that holds its attributes.
    pub relation: Oid,
    /// The type of arrays of this type.
    pub array: Oid,
    pub layout: Layout,
    /// Of a domain, its base type and that one's modifier.
    pub base: (Oid, i32),
    /// Of a domain.
    pub is_not_null: bool,
    pub collation: Oid,
}

impl CatalogRow for PgType {
    const NAME: &str = "pg_type";
    const RELATION: Oid = 1247;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (oid, name, namespace) = (row.oid()?, row.name()?, row.oid()?);
        let (owner, length) = (row.oid()?, row.int2()?);
        Ok(PgType {
            oid,
            name,
            namespace,
            owner,
            kind: row.after("c")?.char()?,
            delimiter: row.after("ccc")?.char()?,
            relation: row.oid()?,
            array: row.after("ii")?.oid()?,
            layout: Layout::new(length, row.after("iiiiiii")?.char()?),
            is_not_null: row.after("c")?.bool()?,
            base: (row.oid()?, row.int4()?),
            collation: row.after("i")?.oid()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgNamespace {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Option<Vec<Grant>>,
}

impl CatalogRow for PgNamespace {
    const NAME: &str = "pg_namespace";
    const RELATION: Oid = 2615;
    const TOAST: Option<(Oid, Oid)> = Some((4163, 4164));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgNamespace { oid: row.oid()?, name: row.name()?, owner: row.oid()?, acl: row.acl()? })
    }
}

#[derive(PartialEq)]
pub struct PgEnum {
    /// What a tuple holds.
    pub oid: Oid,
    pub enum_type: Oid,
    pub sort_order: f32,
    pub label: String,
}

impl CatalogRow for PgEnum {
    const NAME: &str = "pg_enum";
    const RELATION: Oid = 3501;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgEnum {
            oid: row.oid()?,
            enum_type: row.oid()?,
            sort_order: row.float4()?,
            label: row.name()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgRange {
    pub range_type: Oid,
    pub bound_type: Oid,
    pub multirange_type: Oid,
}

impl CatalogRow for PgRange {
    const NAME: &str = "pg_range";
    const RELATION: Oid = 3541;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgRange { range_type: row.oid()?, bound_type: row.oid()?, multirange_type: row.oid()? })
    }
}

#[derive(PartialEq)]
pub struct PgCollation {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub is_deterministic: bool,
    pub locales: Locales,
}

/// Of a collation or a database.
#[derive(PartialEq)]
pub struct Locales {
    pub collate: String,
    pub ctype: String,
    /// If there is one, ICU is used in place of the C library.
    pub icu: Option<String>,
    pub version: Option<String>,
}

impl Locales {
    pub(super) fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let [collate, ctype, icu, version] = [row.text()?, row.text()?, row.text()?, row.text()?];
        let (Ok(collate), Ok(ctype), Ok(icu), Ok(version)) = (collate, ctype, icu, version) else {
            let [collate, ctype] = [UNKNOWN_LOCALE; 2].map(str::to_owned);
            return Ok(Locales { collate, ctype, icu: None, version: None });
        };
        let (collate, ctype) = (collate.unwrap_or_default(), ctype.unwrap_or_default());
        Ok(Locales { collate, ctype, icu, version })
    }
}

impl CatalogRow for PgCollation {
    const NAME: &str = "pg_collation";
    const RELATION: Oid = 3456;
    const TOAST: Option<(Oid, Oid)> = Some((6175, 6176));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgCollation {
            oid: row.oid()?,
            name: row.name()?,
            namespace: row.oid()?,
            is_deterministic: row.after("ic")?.bool()?,
            locales: Locales::read(row.after("i")?)?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgInherits {
    pub child: Oid,
    pub parent: Oid,
    /// New snapshots no longer count the partition as its parent's.
    pub is_detaching: bool,
}

impl CatalogRow for PgInherits {
    const NAME: &str = "pg_inherits";
    const RELATION: Oid = 2611;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgInherits {
            child: row.oid()?,
            parent: row.oid()?,
            is_detaching: row.after("i")?.bool()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgIndex {
    pub index: Oid,
    pub table: Oid,
    pub is_unique: bool,
    pub is_primary: bool,
    pub is_valid: bool,
    /// The numbers of its key's columns; 0 for an expression.
    pub key: Vec<i16>,
}

impl CatalogRow for PgIndex {
    const NAME: &str = "pg_index";
    const RELATION: Oid = 2610;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (index, table, key_count) = (row.oid()?, row.oid()?, row.after("s")?.int2()?);
        Ok(PgIndex {
            index,
            table,
            is_unique: row.bool()?,
            is_primary: row.after("c")?.bool()?,
            is_valid: row.after("ccc")?.bool()?,
            key: row.after("cccc")?.int2_vector()?.into_iter().take(key_count as usize).collect(),
        })
    }
}

#[derive(PartialEq)]
pub struct PgRewrite {
    pub relation: Oid,
    /// Of a user's view: its analysed query, as the text of a node tree.
    pub view_query: Option<Packed>,
}

impl CatalogRow for PgRewrite {
    const NAME: &str = "pg_rewrite";
    const RELATION: Oid = 2618;
    const TOAST: Option<(Oid, Oid)> = Some((2838, 2839));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (_oid, name, relation) = (row.oid()?, row.name()?, row.oid()?);
        let is_wanted = name == "_RETURN" && relation >= FIRST_USER_OID;
        let view_query = if is_wanted { row.after("cccv")?.packed()? } else { None };
        Ok(PgRewrite { relation, view_query })
    }
}

#[derive(PartialEq)]
pub struct PgProc {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub owner: Oid,
    pub is_variadic: bool,
    pub defaults: i16,
    pub argument_types: Vec<Oid>,
    pub is_sql: bool,
    /// Read only for PostgreSQL's own functions, and for compiled ones, as an extension has.
    pub acl: Option<Vec<Grant>>,
}

impl CatalogRow for PgProc {
    const NAME: &str = "pg_proc";
    const RELATION: Oid = 1255;
    const TOAST: Option<(Oid, Oid)> = Some((2836, 2837));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let oid = row.oid()?;
        let (name, namespace, owner, language) = (row.name()?, row.oid()?, row.oid()?, row.oid()?);
        let may_be_known =
            oid < FIRST_USER_OID || [INTERNAL_LANGUAGE, C_LANGUAGE].contains(&language);
        Ok(PgProc {
            oid,
            name,
            namespace,
            owner,
            is_sql: language == SQL_LANGUAGE,
            is_variadic: row.after("ii")?.oid()? != 0,
            defaults: row.after("icccccccs")?.int2()?,
            argument_types: row.after("i")?.oid_vector()?,
            acl: if may_be_known { row.after("vvvvvvvvv")?.acl()? } else { None },
        })
    }
}

#[derive(PartialEq)]
pub struct PgOperator {
    pub oid: Oid,
    pub name: String,
    pub namespace: Oid,
    pub owner: Oid,
    /// The first is 0 for a prefix operator.
    pub operand_types: [Oid; 2],
    pub function: Oid,
}

impl CatalogRow for PgOperator {
    const NAME: &str = "pg_operator";
    const RELATION: Oid = 2617;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgOperator {
            oid: row.oid()?,
            name: row.name()?,
            namespace: row.oid()?,
            owner: row.oid()?,
            operand_types: [row.after("ccc")?.oid()?, row.oid()?],
            function: row.after("iii")?.oid()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgCast {
    pub oid: Oid,
    pub source: Oid,
    pub target: Oid,
    /// 0 if it needs none.
    pub function: Oid,
    pub is_implicit: bool,
}

impl CatalogRow for PgCast {
    const NAME: &str = "pg_cast";
    const RELATION: Oid = 2605;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgCast {
            oid: row.oid()?,
            source: row.oid()?,
            target: row.oid()?,
            function: row.oid()?,
            is_implicit: row.char()? == b'i',
        })
    }
}

#[derive(PartialEq)]
pub struct PgConstraint {
    /// 0 unless it is a domain's.
    pub domain: Oid,
    /// Of a user's domain: its condition, as the text of a node tree.
    pub check: Option<Packed>,
}

impl CatalogRow for PgConstraint {
    const NAME: &str = "pg_constraint";
    const RELATION: Oid = 2606;
    const TOAST: Option<(Oid, Oid)> = Some((2832, 2833));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (_oid, _name, domain) = (row.oid()?, row.name()?, row.after("icccci")?.oid()?);
        let is_wanted = domain >= FIRST_USER_OID;
        let check = if is_wanted { row.after("iiiccccicvvvvvvv")?.packed()? } else { None };
        Ok(PgConstraint { domain, check })
    }
}
