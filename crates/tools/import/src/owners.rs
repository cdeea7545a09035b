//! Gives extensions' members the owners that they have at the source. `CREATE EXTENSION` gives them all to the superuser.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;

use crate::members::NAME;
use crate::server::{Server, literal};

/// An array, a table's row type and a column's sequence follow what they belong to.
fn listing() -> String {
    format!(
        "SELECT {NAME} AS name, named.type AS kind, identity, object::bigint,
                CASE WHEN NOT rolsuper THEN quote_ident(rolname) END AS owner, 10::regrole AS superuser
         FROM (SELECT tableoid, oid, proowner FROM pg_proc UNION ALL SELECT tableoid, oid, typowner FROM pg_type
               UNION ALL SELECT tableoid, oid, relowner FROM pg_class UNION ALL SELECT tableoid, oid, nspowner FROM pg_namespace
               UNION ALL SELECT tableoid, oid, oprowner FROM pg_operator UNION ALL SELECT tableoid, oid, lanowner FROM pg_language
               UNION ALL SELECT tableoid, oid, opcowner FROM pg_opclass UNION ALL SELECT tableoid, oid, opfowner FROM pg_opfamily
               UNION ALL SELECT tableoid, oid, collowner FROM pg_collation UNION ALL SELECT tableoid, oid, conowner FROM pg_conversion
               UNION ALL SELECT tableoid, oid, dictowner FROM pg_ts_dict UNION ALL SELECT tableoid, oid, cfgowner FROM pg_ts_config
               UNION ALL SELECT tableoid, oid, srvowner FROM pg_foreign_server UNION ALL SELECT tableoid, oid, fdwowner FROM pg_foreign_data_wrapper
               UNION ALL SELECT tableoid, oid, evtowner FROM pg_event_trigger) owned (class, object, role)
         JOIN pg_depend ON (classid, objid, deptype) = (class, object, 'e') JOIN pg_roles r ON r.oid = role,
         pg_identify_object(class, object, 0) named
         WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (class, object, 0)
                           AND (deptype = 'i' OR deptype = 'a' AND named.type = 'sequence'))"
    )
}

#[derive(Deserialize)]
struct Owned {
    name: String,
    kind: String,
    identity: String,
    object: u32,
    /// Quoted. None for any superuser.
    owner: Option<String>,
    superuser: String,
}

impl Owned {
    /// `ALTER` gives a wrapper or an event trigger only to a superuser, but one who has been that keeps them.
    fn give_to(&self, role: &str) -> String {
        let Owned { kind, identity, object, .. } = self;
        let new = format!("{}::regrole::oid", literal(role));
        let (catalog, assignments) = match &**kind {
            "event trigger" => ("pg_event_trigger", format!("evtowner = {new}")),
            "foreign-data wrapper" => (
                "pg_foreign_data_wrapper",
                format!(
                    "fdwowner = {new}, fdwacl = (
                         SELECT array_agg(makeaclitem(whom, by_whom, 'USAGE', may_grant)) FROM (
                             SELECT CASE grantee WHEN fdwowner THEN {new} ELSE grantee END,
                                    CASE grantor WHEN fdwowner THEN {new} ELSE grantor END, bool_or(is_grantable)
                             FROM aclexplode(fdwacl) GROUP BY 1, 2) grants (whom, by_whom, may_grant))"
                ),
            ),
            _ => return format!("ALTER {kind} {identity} OWNER TO {role};\n"),
        };
        format!(
            "UPDATE {catalog} SET {assignments} WHERE oid = {object};
             DELETE FROM pg_shdepend USING pg_database d WHERE datname = current_database()
                 AND (dbid, classid, objid) = (d.oid, '{catalog}'::regclass, {object}) AND (deptype = 'o' OR refobjid = {new});
             INSERT INTO pg_shdepend SELECT oid, '{catalog}'::regclass, {object}, 0, 'pg_authid'::regclass, {new}, 'o'
             FROM pg_database WHERE datname = current_database() AND {new} >= 16384;\n"
        )
    }
}

/// Statements for the `copy`. What only one side has is of another version of its extension.
pub async fn changes(source: &Server, copy: &Server) -> Result<String> {
    let listing = listing();
    let (theirs, ours) =
        tokio::try_join!(source.query::<Owned>(&listing), copy.query::<Owned>(&listing))?;
    let theirs = BTreeMap::from_iter(theirs.into_iter().map(|it| (it.name, it.owner)));
    let change = |it: Owned| {
        let owner = theirs.get(&it.name).filter(|owner| **owner != it.owner)?;
        Some(it.give_to(owner.as_ref().unwrap_or(&it.superuser)))
    };
    Ok(ours.into_iter().filter_map(change).collect())
}
