//! Reads the roles, and a database's own settings and grants, as facts that can be compared one by one.

use pgformat::Version;
use serde::{Deserialize, Serialize};

use crate::roles::{ATTRIBUTES, IS_TRUSTED};
use crate::server::literal;
use crate::settings;

pub const EXISTENCE: &str = "existence";
pub const PASSWORD: &str = "password";

/// What a fact is about.
#[derive(Clone, Deserialize, Serialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    /// None for the database.
    pub role: Option<String>,
    pub what: String,
}

impl std::fmt::Display for Subject {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.role {
            Some(role) => write!(out, "the role {role}'s {}", self.what),
            None => write!(out, "the database's {}", self.what),
        }
    }
}

#[derive(Deserialize)]
pub struct Fact {
    #[serde(flatten)]
    pub subject: Subject,
    /// Of its value, which may be a secret.
    pub digest: String,
    /// Statements that make it so in the cluster, and that remove it there.
    pub set: String,
    pub unset: String,
    /// It decides what a role may do.
    pub is_right: bool,
    /// It is of the server's first superuser, or of the session's user.
    pub is_operators: bool,
    /// It stops all the database's writers.
    pub is_fence: bool,
    /// Of a membership, unless that role may be taken for a superuser.
    pub ordinary_group: Option<String>,
}

/// A query for each [`Fact`], in an order in which they can be set for the database `copy` of a `cluster`.
///
/// No md5 password logs in to the cluster, so all of those count as one.
pub fn query(copy: &str, cluster: Version, reads_passwords: bool, inherited: &[String]) -> String {
    let (copy, settings) = (literal(copy), settings::listing(inherited));
    let attributes = ATTRIBUTES.map(|(column, word)| {
        format!("('{word} attribute', CASE WHEN {column} THEN '{word}' ELSE 'NO{word}' END, true)")
    });
    let attributes = attributes.join(", ");
    let passwords = if reads_passwords {
        "pg_authid WHERE rolpassword IS NOT NULL"
    } else {
        "pg_roles WHERE false"
    };
    let options = match cluster as u32 >= 16 {
        true => {
            "format(' WITH ADMIN %s, INHERIT %s, SET %s', admin_option::text, inherits, sets) || by"
        }
        false => {
            "CASE WHEN admin_option THEN ' WITH ADMIN OPTION' ELSE format('; REVOKE ADMIN OPTION FOR %I FROM %I', r.rolname, who.rolname) END"
        }
    };
    format!(
        "WITH own AS (SELECT oid, datdba, datacl, datconnlimit, datistemplate FROM pg_database WHERE datname = current_database()),
         facts (step, place, role, what, value, set, unset, is_right, ordinary_group) AS (
            SELECT 1, oid::bigint, rolname, '{EXISTENCE}', '', format('CREATE ROLE %I', rolname), format('DROP ROLE %I', rolname), true, NULL::name
            FROM pg_roles
            UNION ALL SELECT 2, 0, rolname, what, clause, format('ALTER ROLE %I %s', rolname, clause), '', is_right, NULL
            FROM pg_roles, LATERAL (VALUES {attributes}, ('connection limit', 'CONNECTION LIMIT ' || rolconnlimit::text, false),
                ('VALID UNTIL', format('VALID UNTIL %L', coalesce(rolvaliduntil, 'infinity')), true)) its (what, clause, is_right)
            UNION ALL SELECT 2, 0, rolname, '{PASSWORD}', regexp_replace(rolpassword, '^md5.*', 'md5'),
                format('ALTER ROLE %I PASSWORD %L', rolname, rolpassword), format('ALTER ROLE %I PASSWORD NULL', rolname), false, NULL
            FROM {passwords}
            UNION ALL SELECT 2, 0, rolname, 'comment', comment, format('COMMENT ON ROLE %I IS %L', rolname, comment),
                format('COMMENT ON ROLE %I IS NULL', rolname), false, NULL
            FROM pg_roles, shobj_description(oid, 'pg_authid') comment WHERE comment IS NOT NULL
            UNION ALL SELECT 3, (fields ->> 'oid')::bigint, who.rolname, format('membership in %I%s', r.rolname, by),
                concat(admin_option, inherits, sets), format('GRANT %I TO %I', r.rolname, who.rolname) || {options},
                format('REVOKE %I FROM %I%s', r.rolname, who.rolname, by), true, CASE WHEN NOT {IS_TRUSTED} THEN r.rolname END
            FROM pg_auth_members m JOIN pg_roles r ON r.oid = roleid JOIN pg_roles who ON who.oid = member, to_jsonb(m) fields,
                 coalesce(fields ->> 'inherit_option', who.rolinherit::text) inherits, coalesce(fields ->> 'set_option', 'true') sets,
                 concat(CASE WHEN fields ? 'set_option' AND grantor <> 10 THEN ' GRANTED BY ' || grantor::regrole::text END) by
            UNION ALL SELECT 4, 0, NULL, what, statement, statement, '', false, NULL
            FROM own, LATERAL (VALUES ('owner', format('ALTER DATABASE %I OWNER TO %s', {copy}, datdba::regrole)),
                ('connection limit', format('ALTER DATABASE %I CONNECTION LIMIT %s', {copy}, datconnlimit)),
                ('IS_TEMPLATE', format('ALTER DATABASE %I IS_TEMPLATE %L', {copy}, datistemplate::text)),
                ('comment', format('COMMENT ON DATABASE %I IS %L', {copy}, shobj_description(oid, 'pg_database')))) its (what, statement)
            UNION ALL SELECT 5, n, CASE WHEN setdatabase = 0 THEN rolname END,
                concat('setting ', lower(parameter), CASE WHEN setdatabase <> 0 THEN ' for ' || rolname END), clause,
                format('%s %s', start, clause), format('%s RESET %I', start, parameter), false, NULL
            FROM ({settings}) setting LEFT JOIN pg_roles ON oid = setrole,
                 concat('ALTER ', CASE WHEN setdatabase = 0 THEN 'ROLE ' || quote_ident(rolname)
                                       ELSE concat('ROLE ' || quote_ident(rolname) || ' IN ', 'DATABASE ', quote_ident({copy})) END) start
            WHERE setdatabase = (SELECT oid FROM own) OR setdatabase = 0 AND setrole <> 0
            UNION ALL SELECT 6, place, role, format('grant of %s to %s%s', privilege, title, ' by ' || giver), is_grantable::text,
                format('%sGRANT %s TO %s%s; RESET ROLE', enter, privilege, whom, CASE WHEN is_grantable THEN ' WITH GRANT OPTION'
                       ELSE format('; REVOKE GRANT OPTION FOR %s FROM %s', privilege, whom) END),
                format('%sREVOKE %s FROM %s CASCADE; RESET ROLE', enter, privilege, whom), true, NULL
            FROM (SELECT ordinality, NULL::name, format('%s ON DATABASE %I', privilege_type, {copy}), grantee, grantee = datdba,
                         nullif(grantor, datdba)::regrole::text, is_grantable
                  FROM own, aclexplode(coalesce(datacl, acldefault('d', datdba))) WITH ORDINALITY
                  UNION ALL SELECT 0, pg_get_userbyid(nullif(grantee, 0)), format('%s ON PARAMETER %I', privilege_type, parname),
                                   grantee, false, NULL, bool_or(is_grantable)
                  FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee <> 10 GROUP BY parname, privilege_type, grantee
                 ) grants (place, role, privilege, grantee, is_owner, giver, is_grantable),
                 coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') whom, concat('SET ROLE ' || giver || '; ') enter,
                 concat(CASE WHEN is_owner THEN 'its owner' ELSE whom END) title)
         SELECT role, what, encode(sha256(convert_to(value, getdatabaseencoding())), 'hex') AS digest, set, unset, is_right,
                coalesce(role IN (session_user, pg_get_userbyid(10)), false) AS is_operators, ordinary_group,
                role IS NULL AND CASE what WHEN 'connection limit' THEN value ~ ' 0$'
                    WHEN 'setting default_transaction_read_only' THEN split_part(value, '''', 2)::bool ELSE false END AS is_fence
         FROM facts WHERE role IS NULL OR role !~ '^pg_' ORDER BY step, place"
    )
}
