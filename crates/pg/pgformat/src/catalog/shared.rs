//! The catalogs that all databases share.

use super::locales::LocaleColumns;
use super::{CatalogRow, Grant, Locales, Packed, Row};
use crate::heap::Malformed;
use crate::relation::Oid;

const UTF8: i32 = 6;

#[derive(PartialEq)]
pub struct PgDatabase {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// If it is half dropped: the oldest transaction that its rows may name.
    pub abandoned_at: Option<u32>,
    pub is_utf8: bool,
    pub allows_connections: bool,
    pub connection_limit: Option<u32>,
    pub locales: Locales,
    pub acl: Option<Vec<Grant>>,
}

/// The limit of connections by which `DROP DATABASE` marks one as invalid, before it can be interrupted.
const HALF_DROPPED: i32 = -2;

impl CatalogRow for PgDatabase {
    const NAME: &str = "pg_database";
    const RELATION: Oid = 1262;
    const TOAST: Option<(Oid, Oid)> = Some((4177, 4178));

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (oid, name, owner) = (row.oid("oid")?, row.name("datname")?, row.oid("datdba")?);
        let (encoding, provider) = (row.int4("encoding")?, row.char("datlocprovider")?);
        let (is_open, limit) = (row.bool("datallowconn")?, row.int4("datconnlimit")?);
        Ok(PgDatabase {
            oid,
            name,
            abandoned_at: (limit == HALF_DROPPED).then_some(row.oid("datfrozenxid")?),
            owner,
            is_utf8: encoding == UTF8,
            allows_connections: is_open && limit != HALF_DROPPED,
            connection_limit: limit.try_into().ok(),
            locales: Locales::read(row, provider, &LocaleColumns::OF_DATABASE)?,
            acl: row.acl("datacl")?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAuthId {
    pub oid: Oid,
    pub name: String,
    pub is_superuser: bool,
    /// False if no grant gives it another role's privileges. Where each grant decides for itself, it is true.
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
            oid: row.oid("oid")?,
            name: row.name("rolname")?,
            is_superuser: row.bool("rolsuper")?,
            inherits: row.bool("rolinherit")? || row.version.formats().inherits_by_grant,
            can_log_in: row.bool("rolcanlogin")?,
            bypasses_row_security: row.bool("rolbypassrls")?,
            connection_limit: row.int4("rolconnlimit")?.try_into().ok(),
            verifier: row.text("rolpassword")?.unwrap_or(None),
            valid_until: row.timestamp("rolvaliduntil")?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAuthMembers {
    pub role: Oid,
    pub member: Oid,
    /// Whether the member has the role's privileges without `SET ROLE`, if it [inherits](PgAuthId::inherits).
    pub is_inherited: bool,
    pub allows_set_role: bool,
}

impl CatalogRow for PgAuthMembers {
    const NAME: &str = "pg_auth_members";
    const RELATION: Oid = 1261;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (role, member) = (row.oid("roleid")?, row.oid("member")?);
        let is_inherited =
            !row.version.formats().inherits_by_grant || row.bool("inherit_option")?;
        let allows_set_role = !row.has("set_option") || row.bool("set_option")?;
        Ok(PgAuthMembers { role, member, is_inherited, allows_set_role })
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
        Ok(PgDbRoleSetting {
            database: row.oid("setdatabase")?,
            role: row.oid("setrole")?,
            settings: row.packed("setconfig")?,
        })
    }
}
