//! Which databases each role has to do with, and whether it can write this one.

use serde::Deserialize;

use crate::roles::ORIGINS;

#[derive(Deserialize)]
pub struct Reach {
    pub role: String,
    /// See [`ORIGINS`].
    pub origin: Option<String>,
    /// The transactions that last wrote its row and its memberships.
    written_by: Vec<String>,
    /// It can get at something in this database.
    pub is_here: bool,
    /// It, or a role that it can become, owns or was granted something in another database.
    pub is_elsewhere: bool,
    /// It can log in to another, and nothing shows that it was made for this one.
    pub may_be_elsewhere: bool,
    /// It can log in to this database.
    pub connects: bool,
    is_superuser: bool,
    has_password: bool,
    /// It can log in, and its transactions are not read-only.
    is_let_in: bool,
    /// Whether it can write by a grant of its own, by one to everybody, and by another's function.
    ways: [bool; 3],
}

impl Reach {
    /// An earlier release left no note, but it made all of an import's roles and memberships in one transaction.
    pub fn came_with(&self, other: &Reach) -> bool {
        self.origin.is_none()
            && other.origin.is_none()
            && self.written_by.first().is_some_and(|it| other.written_by.contains(it))
    }

    fn can_write(&self) -> bool {
        self.is_let_in && self.ways.contains(&true)
    }

    pub fn is_ordinary_writer(&self) -> bool {
        self.can_write() && !self.is_superuser
    }

    /// A superuser that becomes an ordinary role is not being kept from writing for a while.
    pub fn is_shut_out(&self, later: &Reach) -> bool {
        let loses_a_way = self.ways.iter().zip(later.ways).any(|(had, has)| *had && !has);
        self.can_write()
            && self.is_superuser == later.is_superuser
            && (!later.is_let_in || loses_a_way || self.has_password && !later.has_password)
    }
}

/// A query for each [`Reach`].
pub fn query(reads_passwords: bool) -> String {
    let roles = if reads_passwords { "pg_authid" } else { "pg_roles" };
    let written_by = match reads_passwords {
        true => {
            "r.xmin::text || array(SELECT m.xmin::text FROM pg_auth_members m WHERE member = r.oid)"
        }
        false => "'{}'::text[]",
    };
    let [own_way, public_way] = ["whom", "'public'"].map(|it| {
        format!("(has_any_column_privilege({it}, t.oid, 'INSERT, UPDATE') OR has_table_privilege({it}, t.oid, 'DELETE, TRUNCATE'))")
    });
    format!(
        "WITH RECURSIVE own AS (SELECT oid, datconnlimit FROM pg_database WHERE datname = current_database()),
         becomes (who, whom) AS (
             SELECT oid, oid FROM pg_roles UNION SELECT who, roleid FROM becomes JOIN pg_auth_members ON member = whom),
         named (whom, place) AS (
             SELECT refobjid, CASE dbid WHEN 0 THEN objid ELSE dbid END FROM pg_shdepend WHERE dbid <> 0 OR classid = 'pg_database'::regclass
             UNION SELECT setrole, setdatabase FROM pg_db_role_setting WHERE setdatabase <> 0),
         reach AS (
             SELECT who, array_agg(DISTINCT whom) AS whoms,
                    bool_or(place = own.oid) IS TRUE AS is_named_here, bool_or(place <> own.oid) IS TRUE AS is_elsewhere,
                    bool_or(rolsuper OR rolname ~ '^pg_.*_all_data') AS reaches_all_data,
                    bool_or(rolsuper OR rolcreaterole OR rolreplication OR rolname ~ '^pg_') AS has_powers
             FROM own, becomes JOIN pg_roles r ON r.oid = whom LEFT JOIN named USING (whom) GROUP BY who),
         members AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
         tables AS (SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND oid >= 16384
                    AND relpersistence <> 't' AND (tableoid, oid) NOT IN (TABLE members)),
         definers AS (SELECT oid FROM pg_proc WHERE prosecdef AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
                      AND (tableoid, oid) NOT IN (TABLE members))
         SELECT rolname AS role, (SELECT description FROM pg_shdescription WHERE (objoid, classoid) = (r.oid, {ORIGINS})) AS origin,
                {written_by} AS written_by,
                is_named_here OR has_powers OR connects AND (
                    EXISTS (SELECT FROM tables WHERE has_any_column_privilege('public', oid, 'SELECT, INSERT, UPDATE')
                                                  OR has_table_privilege('public', oid, 'DELETE, TRUNCATE'))
                    OR EXISTS (SELECT FROM definers WHERE has_function_privilege('public', oid, 'EXECUTE'))) AS is_here,
                is_elsewhere, rolcanlogin AND (reaches_all_data OR NOT is_named_here) AND EXISTS (
                    SELECT FROM pg_database d WHERE d.oid >= 16384 AND d.oid <> own.oid
                    AND has_database_privilege(r.oid, d.oid, 'CONNECT')) AS may_be_elsewhere,
                connects, rolsuper AS is_superuser, rolpassword IS NOT NULL AS has_password,
                connects AND (rolsuper OR rolconnlimit <> 0) AND coalesce(rolvaliduntil > clock_timestamp(), true)
                AND (SELECT split_part(entry, '=', 2)::bool FROM pg_db_role_setting, unnest(setconfig) entry
                     WHERE setrole IN (0, r.oid) AND setdatabase IN (0, own.oid) AND entry ^@ 'default_transaction_read_only='
                     ORDER BY setrole DESC, setdatabase DESC LIMIT 1) IS NOT TRUE AS is_let_in,
                ARRAY[connects AND EXISTS (SELECT FROM unnest(whoms) whom, tables t WHERE {own_way} AND NOT {public_way}),
                      EXISTS (SELECT FROM tables t WHERE {public_way}),
                      EXISTS (SELECT FROM unnest(whoms) whom, definers f WHERE has_function_privilege(whom, f.oid, 'EXECUTE'))] AS ways
         FROM own, {roles} r JOIN reach ON who = r.oid,
              LATERAL (SELECT rolcanlogin AND has_database_privilege(r.oid, own.oid, 'CONNECT') IS TRUE) it (connects)"
    )
}
