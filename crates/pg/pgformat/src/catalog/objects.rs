//! The catalogs that each database has for itself.

use super::locales::LocaleColumns;
use super::{CatalogRow, FIRST_USER_OID, Grant, Locales, Packed, Row};
use crate::heap::{Layout, Malformed};
use crate::relation::Oid;

const HEAP_ACCESS_METHOD: Oid = 2;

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
            oid: row.oid("oid")?,
            name: row.name("relname")?,
            namespace: row.oid("relnamespace")?,
            row_type: row.oid("reltype")?,
            owner: row.oid("relowner")?,
            is_heap: row.oid("relam")? == HEAP_ACCESS_METHOD,
            file: row.oid("relfilenode")?,
            toast: row.oid("reltoastrelid")?,
            persistence: row.char("relpersistence")?,
            kind: row.char("relkind")?,
            has_row_security: row.bool("relrowsecurity")?,
            forces_row_security: row.bool("relforcerowsecurity")?,
            is_populated: row.bool("relispopulated")?,
            is_partition: row.bool("relispartition")?,
            acl: row.acl("relacl")?,
            options: row.packed("reloptions")?,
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
    /// It is computed when it is read, and tuples have a null in its place.
    pub is_virtual: bool,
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
        let (relation, name, type_oid) =
            (row.oid("attrelid")?, row.name("attname")?, row.oid("atttypid")?);
        let (length, number) = (row.int2("attlen")?, row.int2("attnum")?);
        let modifier = row.int4("atttypmod")?;
        let layout = Layout::new(length, row.char("attalign")?);
        let is_not_null = row.bool("attnotnull")?;
        let has_missing = row.bool("atthasmissing")?;
        Ok(PgAttribute {
            xmin: row.xmin,
            relation,
            name,
            type_oid,
            number,
            modifier,
            layout,
            is_not_null,
            is_virtual: row.char("attgenerated")? == b'v',
            is_dropped: row.bool("attisdropped")?,
            collation: row.oid("attcollation")?,
            acl: row.acl("attacl")?,
            missing: if has_missing { row.packed("attmissingval")? } else { None },
        })
    }
}

/// A column's default, or what generates it.
#[derive(PartialEq)]
pub struct PgAttrDef {
    pub relation: Oid,
    pub number: i16,
    /// The text of a node tree.
    pub expression: Option<Packed>,
}

impl CatalogRow for PgAttrDef {
    const NAME: &str = "pg_attrdef";
    const RELATION: Oid = 2604;
    const TOAST: Option<(Oid, Oid)> = Some((2830, 2831));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (relation, number) = (row.oid("adrelid")?, row.int2("adnum")?);
        Ok(PgAttrDef { relation, number, expression: row.packed("adbin")? })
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
        let (oid, name, namespace) =
            (row.oid("oid")?, row.name("typname")?, row.oid("typnamespace")?);
        let (owner, length) = (row.oid("typowner")?, row.int2("typlen")?);
        Ok(PgType {
            oid,
            name,
            namespace,
            owner,
            kind: row.char("typtype")?,
            delimiter: row.char("typdelim")?,
            relation: row.oid("typrelid")?,
            array: row.oid("typarray")?,
            layout: Layout::new(length, row.char("typalign")?),
            is_not_null: row.bool("typnotnull")?,
            base: (row.oid("typbasetype")?, row.int4("typtypmod")?),
            collation: row.oid("typcollation")?,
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
        Ok(PgNamespace {
            oid: row.oid("oid")?,
            name: row.name("nspname")?,
            owner: row.oid("nspowner")?,
            acl: row.acl("nspacl")?,
        })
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
            oid: row.oid("oid")?,
            enum_type: row.oid("enumtypid")?,
            sort_order: row.float4("enumsortorder")?,
            label: row.name("enumlabel")?,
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
        Ok(PgRange {
            range_type: row.oid("rngtypid")?,
            bound_type: row.oid("rngsubtype")?,
            multirange_type: row.oid("rngmultitypid")?,
        })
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

impl CatalogRow for PgCollation {
    const NAME: &str = "pg_collation";
    const RELATION: Oid = 3456;
    const TOAST: Option<(Oid, Oid)> = Some((6175, 6176));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (oid, name) = (row.oid("oid")?, row.name("collname")?);
        let (namespace, provider) = (row.oid("collnamespace")?, row.char("collprovider")?);
        Ok(PgCollation {
            oid,
            name,
            namespace,
            is_deterministic: row.bool("collisdeterministic")?,
            locales: Locales::read(row, provider, &LocaleColumns::OF_COLLATION)?,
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
            child: row.oid("inhrelid")?,
            parent: row.oid("inhparent")?,
            is_detaching: row.bool("inhdetachpending")?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgIndex {
    pub index: Oid,
    pub table: Oid,
    /// Neither holds of a deferrable constraint, whose key may have duplicates.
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
        let (index, table, key_count) =
            (row.oid("indexrelid")?, row.oid("indrelid")?, row.int2("indnkeyatts")?);
        let (is_unique, is_primary, is_immediate) =
            (row.bool("indisunique")?, row.bool("indisprimary")?, row.bool("indimmediate")?);
        Ok(PgIndex {
            index,
            table,
            is_unique: is_unique && is_immediate,
            is_primary: is_primary && is_immediate,
            is_valid: row.bool("indisvalid")?,
            key: row.int2_vector("indkey")?.into_iter().take(key_count as usize).collect(),
        })
    }
}

#[derive(PartialEq)]
pub struct PgRewrite {
    pub relation: Oid,
    /// Of a user's view: its analysed query, as the text of a node tree.
    pub view_query: Option<Packed>,
    pub xmin: u32,
}

impl CatalogRow for PgRewrite {
    const NAME: &str = "pg_rewrite";
    const RELATION: Oid = 2618;
    const TOAST: Option<(Oid, Oid)> = Some((2838, 2839));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (name, relation) = (row.name("rulename")?, row.oid("ev_class")?);
        let is_wanted = name == "_RETURN" && relation >= FIRST_USER_OID;
        let view_query = if is_wanted { row.packed("ev_action")? } else { None };
        Ok(PgRewrite { relation, view_query, xmin: row.xmin })
    }
}

#[derive(PartialEq)]
pub struct PgPolicy {
    pub oid: Oid,
    pub table: Oid,
    pub is_permissive: bool,
    /// 0 for everybody.
    pub roles: Vec<Oid>,
    /// Of one that bears on reading: its `USING`, as the text of a node tree.
    pub condition: Option<Packed>,
}

impl CatalogRow for PgPolicy {
    const NAME: &str = "pg_policy";
    const RELATION: Oid = 3256;
    const TOAST: Option<(Oid, Oid)> = Some((4167, 4168));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (oid, table, command) = (row.oid("oid")?, row.oid("polrelid")?, row.char("polcmd")?);
        Ok(PgPolicy {
            oid,
            table,
            is_permissive: row.bool("polpermissive")?,
            roles: row.oid_vector("polroles")?,
            condition: if b"r*".contains(&command) { row.packed("polqual")? } else { None },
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
            oid: row.oid("oid")?,
            name: row.name("oprname")?,
            namespace: row.oid("oprnamespace")?,
            owner: row.oid("oprowner")?,
            operand_types: [row.oid("oprleft")?, row.oid("oprright")?],
            function: row.oid("oprcode")?,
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
            oid: row.oid("oid")?,
            source: row.oid("castsource")?,
            target: row.oid("casttarget")?,
            function: row.oid("castfunc")?,
            is_implicit: row.char("castcontext")? == b'i',
        })
    }
}

#[derive(PartialEq)]
pub struct PgConstraint {
    /// 0 unless it is a domain's.
    pub domain: Oid,
    /// Of a user's domain: its condition, as the text of a node tree.
    pub check: Option<Packed>,
    /// Of a `NOT NULL` that was added as `NOT VALID`: the table, and the column that may have nulls all the same.
    pub unchecked_not_null: Option<(Oid, i16)>,
}

impl CatalogRow for PgConstraint {
    const NAME: &str = "pg_constraint";
    const RELATION: Oid = 2606;
    const TOAST: Option<(Oid, Oid)> = Some((2832, 2833));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (kind, is_validated) = (row.char("contype")?, row.bool("convalidated")?);
        let (table, domain) = (row.oid("conrelid")?, row.oid("contypid")?);
        let is_unchecked = kind == b'n' && !is_validated;
        let columns = if is_unchecked { row.int2_vector("conkey")? } else { Vec::new() };
        let check = if domain >= FIRST_USER_OID { row.packed("conbin")? } else { None };
        Ok(PgConstraint {
            domain,
            check,
            unchecked_not_null: columns.first().map(|it| (table, *it)),
        })
    }
}
