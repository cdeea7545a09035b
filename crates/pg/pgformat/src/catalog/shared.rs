//! The catalogs that all databases share.

use super::{CatalogRow, Grant, Locales, Packed, Row};
use crate::heap::Malformed;
use crate::relation::Oid;

const UTF8: i32 = 6;

#[derive(PartialEq)]
pub struct PgDatabase {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub is_utf8: bool,
    pub allows_connections: bool,
    pub connection_limit: Option<u32>,
    pub locales: Locales,
    pub acl: Option<Vec<Grant>>,
}

impl CatalogRow for PgDatabase {
    const NAME: &str = "pg_database";
    const RELATION: Oid = 1262;
    const TOAST: Option<(Oid, Oid)> = Some((4177, 4178));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgDatabase {
            oid: row.oid()?,
            name: row.name()?,
            owner: row.oid()?,
            is_utf8: row.int4()? == UTF8,
            allows_connections: row.after("cc")?.bool()?,
            connection_limit: row.int4()?.try_into().ok(),
            locales: Locales::read(row.after("iii")?)?,
            acl: row.acl()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAuthId {
    pub oid: Oid,
    pub name: String,
    pub is_superuser: bool,
    pub inherits: bool,
    pub can_log_in: bool,
    pub bypasses_row_security: bool,
    pub connection_limit: Option<u32>,
    /// `None` too if it is far longer than any that a password gives.
    pub verifier: Option<String>,
    /// As a `timestamptz` is stored.
    pub valid_until: Option<i64>,
}

impl CatalogRow for PgAuthId {
    const NAME: &str = "pg_authid";
    const RELATION: Oid = 1260;
    const TOAST: Option<(Oid, Oid)> = Some((4175, 4176));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgAuthId {
            oid: row.oid()?,
            name: row.name()?,
            is_superuser: row.bool()?,
            inherits: row.bool()?,
            can_log_in: row.after("cc")?.bool()?,
            bypasses_row_security: row.after("c")?.bool()?,
            connection_limit: row.int4()?.try_into().ok(),
            verifier: row.text()?.unwrap_or(None),
            valid_until: row.timestamp()?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAuthMembers {
    pub role: Oid,
    pub member: Oid,
}

impl CatalogRow for PgAuthMembers {
    const NAME: &str = "pg_auth_members";
    const RELATION: Oid = 1261;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgAuthMembers { role: row.oid()?, member: row.oid()? })
    }
}

#[derive(PartialEq)]
pub struct PgDbRoleSetting {
    /// 0 for every database.
    pub database: Oid,
    /// 0 for every role.
    pub role: Oid,
    /// [`Packed::texts`], each as `name=value`.
    pub settings: Option<Packed>,
}

impl CatalogRow for PgDbRoleSetting {
    const NAME: &str = "pg_db_role_setting";
    const RELATION: Oid = 2964;
    const TOAST: Option<(Oid, Oid)> = Some((2966, 2967));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgDbRoleSetting { database: row.oid()?, role: row.oid()?, settings: row.packed()? })
    }
}
