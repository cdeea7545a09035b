//! Copies the rights that `pg_dump` leaves out: who owns an extension, and grants on built-in languages and in `information_schema`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::server::Server;

/// Each object's rights, as statements that give them. No statement changes an extension's owner.
const LISTING: &str = "
    SELECT object, format('REVOKE ALL ON %s FROM %s CASCADE;', object, concat_ws(', ', 'PUBLIC', string_agg(whom, ', '))) AS unset,
           concat(string_agg(format('GRANT %s ON %s TO %s%s;', privilege_type, object, whom,
                                    CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ' ' ORDER BY whom, privilege_type)
                  FILTER (WHERE whom IS NOT NULL)) AS set
    FROM (SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class WHERE relnamespace = to_regnamespace('information_schema')
          UNION ALL SELECT 'SCHEMA ' || nspname, nspowner, nspacl FROM pg_namespace WHERE nspname = 'information_schema'
          UNION ALL SELECT format('LANGUAGE %I', lanname), lanowner, coalesce(lanacl, acldefault('l', lanowner))
                    FROM pg_language WHERE lanpltrusted AND oid < 16384) objects (object, owner, rights)
    LEFT JOIN LATERAL (SELECT *, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') AS whom FROM aclexplode(rights)) granted ON grantee <> owner
    GROUP BY object
    UNION ALL
    SELECT 'EXTENSION ' || extname,
           format($$UPDATE pg_extension SET extowner = 10 WHERE oid = %s; DELETE FROM pg_shdepend USING pg_database d
                    WHERE (dbid, classid, objid) = (d.oid, %s::oid, %1$s::oid) AND datname = current_database();$$, e.oid, e.tableoid),
           CASE WHEN rolsuper THEN '' ELSE format($$UPDATE pg_extension SET extowner = %L::regrole WHERE extname = %L;
               INSERT INTO pg_shdepend SELECT d.oid, e.tableoid, e.oid, 0, 'pg_authid'::regclass, extowner, 'o' FROM pg_database d, pg_extension e
               WHERE datname = current_database() AND extname = %2$L AND extowner >= 16384;$$, quote_ident(rolname), extname) END
    FROM pg_extension e JOIN pg_roles r ON r.oid = extowner";

#[derive(Deserialize)]
struct Rights {
    object: String,
    set: String,
    unset: String,
}

/// In one transaction that begins with the `guard`. What only one side has is of another version of PostgreSQL.
pub async fn copy(source: &Server, copy: &Server, guard: &str) -> Result<()> {
    let (theirs, ours) =
        tokio::try_join!(source.query::<Rights>(LISTING), copy.query::<Rights>(LISTING))?;
    let theirs = BTreeMap::from_iter(theirs.into_iter().map(|it| (it.object, it.set)));
    let change =
        |it: Rights| Some(it.unset + theirs.get(&it.object).filter(|set| **set != it.set)?);
    let script = String::from_iter(ours.into_iter().filter_map(change));
    if !script.is_empty() {
        let copied = copy.execute(&format!("BEGIN; {guard} {script} COMMIT")).await;
        copied.context("cannot copy the rights on extensions and on built-in objects")?;
    }
    Ok(())
}
