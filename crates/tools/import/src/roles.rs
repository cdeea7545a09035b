//! Copying the roles, on which the schema's owners and grants depend.
//!
//! Any role of the source chooses some of what is copied. So each statement is made whole from the
//! catalogs, with every name and value quoted by the server, and is run whole or not at all.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::server::{Server, literals, quoted};
use crate::{Name, settings};

/// The cluster remembers where each imported role came from, since a role outlives the copy that brought it.
/// The note is a comment under this class, which no dump or client reads, and which belongs to no database.
pub const ORIGINS: &str = "'pg_auth_members'::regclass";

/// Whether the role `r` may be taken for a superuser: it can become one, or is the operator's.
/// Until 16, `CREATEROLE` was a way to.
pub const IS_TRUSTED: &str = "(r.rolname = session_user OR EXISTS (
    SELECT FROM pg_roles mighty
    WHERE (mighty.rolsuper OR mighty.rolcreaterole AND current_setting('server_version_num')::int < 160000)
      AND pg_has_role(r.oid, mighty.oid, 'MEMBER')))";

/// Whether the function `p` may have an effect, or read any table, with its caller's privileges.
const IS_POWERFUL: &str = "(p.proowner IN (SELECT oid FROM pg_roles WHERE rolsuper)
    AND p.oid <> 'clock_timestamp'::regproc AND (provolatile = 'v' OR proname ~ 'to_xml|pg_stat_get_'))";

/// Whether the function `p` may do so whatever it declares.
const IS_INTERPRETED: &str = "(p.oid >= 16384
    AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')))";

const ACCESS: &str = "
    SELECT has_table_privilege('pg_authid', 'SELECT') AS reads_passwords,
           to_regclass('pg_parameter_acl') IS NOT NULL AS has_grants_on_settings";

/// From 16 on a grant has options, and only its grantor revokes it. Superusers grant as the role 10.
const MEMBERSHIPS: &str = "
    SELECT pg_get_userbyid(roleid) AS role, pg_get_userbyid(member) AS member, admin_option AS is_admin,
           CASE WHEN fields ? 'set_option' AND grantor <> 10 THEN pg_get_userbyid(grantor) END AS grantor,
           format('GRANT %I TO %I%s', pg_get_userbyid(roleid), pg_get_userbyid(member), CASE
               WHEN fields ? 'set_option' THEN format(' WITH ADMIN %s, INHERIT %s, SET %s',
                   fields -> 'admin_option', fields -> 'inherit_option', fields -> 'set_option')
               WHEN admin_option THEN ' WITH ADMIN OPTION' END) AS statement
    FROM pg_auth_members m, to_jsonb(m) fields";

const GRANTS_ON_SETTINGS: &str = "
    SELECT pg_get_userbyid(grantee) AS grantee,
           format('GRANT %s ON PARAMETER %I TO %I%s;', privilege_type, parname, pg_get_userbyid(grantee),
                  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END) AS statement
    FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee <> 0
    UNION ALL
    SELECT NULL, format('GRANT %s ON PARAMETER %I TO PUBLIC;', privilege_type, parname)
    FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = 0";

/// What the role `r` can do beyond its grants that reaches all data, or the server's machine.
const POWERS: &str = "array(
    SELECT CASE WHEN mighty.rolsuper OR mighty.rolcreaterole AND current_setting('server_version_num')::int < 160000 THEN 'all'
                WHEN mighty.rolcreaterole THEN concat('createrole', CASE WHEN mighty.rolreplication THEN ' replication' END)
                WHEN mighty.rolreplication THEN 'replication' ELSE mighty.rolname::text END
    FROM pg_roles mighty WHERE pg_has_role(r.oid, mighty.oid, 'MEMBER')
    AND (mighty.rolsuper OR mighty.rolcreaterole OR mighty.rolreplication OR mighty.rolname ~ '^pg_.*_(server_|all_data)'))";

/// The columns of `pg_roles`, and their words in `ALTER ROLE`.
pub const ATTRIBUTES: [(&str, &str); 7] = [
    ("rolsuper", "SUPERUSER"),
    ("rolinherit", "INHERIT"),
    ("rolcreaterole", "CREATEROLE"),
    ("rolcreatedb", "CREATEDB"),
    ("rolcanlogin", "LOGIN"),
    ("rolreplication", "REPLICATION"),
    ("rolbypassrls", "BYPASSRLS"),
];

#[derive(Deserialize)]
struct Access {
    reads_passwords: bool,
    has_grants_on_settings: bool,
}

#[derive(Deserialize)]
struct Role {
    name: String,
    is_trusted: bool,
    powers: Vec<String>,
    owns_something: bool,
    has_md5_password: bool,
    definition: String,
    settings: String,
}

#[derive(Deserialize)]
struct Membership {
    role: String,
    member: String,
    is_admin: bool,
    grantor: Option<String>,
    statement: String,
}

#[derive(Deserialize)]
struct Grant {
    grantee: Option<String>,
    statement: String,
}

#[derive(Deserialize)]
struct Present {
    name: String,
    powers: Vec<String>,
}

/// A source's server. See [`ORIGINS`].
pub struct Origin(i64);

impl Origin {
    pub async fn of(source: &Server) -> Result<Origin> {
        let id = "SELECT system_identifier::text AS name FROM pg_control_system()";
        Ok(Origin(source.text(id).await?.parse()?))
    }

    /// Statements that record these roles as its.
    pub fn note(&self, roles: &[&str]) -> String {
        format!(
            "DELETE FROM pg_shdescription WHERE classoid = {ORIGINS} AND objoid NOT IN (SELECT oid FROM pg_roles WHERE rolname <> ALL ({1}));
             INSERT INTO pg_shdescription SELECT oid, {ORIGINS}, '{0} ' || rolname FROM pg_roles WHERE rolname = ANY ({1});",
            self.0,
            literals(roles)
        )
    }

    /// A role that was renamed in the cluster is the cluster's own.
    pub fn has_brought(&self, role: &str, note: Option<&str>) -> bool {
        note == Some(&format!("{} {role}", self.0))
    }
}

fn roles_query(reads_passwords: bool) -> String {
    let (catalog, password) =
        if reads_passwords { ("pg_authid", "rolpassword") } else { ("pg_roles", "NULL::text") };
    let power = |(column, word)| format!("CASE WHEN {column} THEN '{word}' ELSE 'NO{word}' END");
    let (powers, settings) = (ATTRIBUTES.map(power).join(", "), settings::listing(&[]));
    format!(
        "SELECT rolname AS name, {IS_TRUSTED} AS is_trusted, {POWERS} AS powers,
                EXISTS (SELECT FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
                        WHERE refobjid = r.oid AND deptype = 'o' AND datname = current_database()) AS owns_something,
                coalesce({password} LIKE 'md5%', false) AS has_md5_password,
                concat_ws(' ', 'CREATE ROLE', quote_ident(rolname), {powers}, 'CONNECTION LIMIT', rolconnlimit,
                          'PASSWORD ' || quote_literal({password}), 'VALID UNTIL ' || quote_literal(rolvaliduntil),
                          format('; COMMENT ON ROLE %I IS %L;', rolname, shobj_description(r.oid, 'pg_authid'))) AS definition,
                array_to_string(array(SELECT format('ALTER ROLE %I %s;', rolname, clause) FROM ({settings}) setting
                                      WHERE setrole = r.oid AND setdatabase = 0 ORDER BY n), ' ') AS settings
         FROM {catalog} r WHERE rolname !~ '^pg_' ORDER BY r.oid"
    )
}

/// A role that the cluster has already, such as its superuser, keeps its password and its powers.
pub async fn copy(source: &Server, cluster: &Server, tell: &dyn Fn(&str)) -> Result<()> {
    let access =
        source.query::<Access>(ACCESS).await?.pop().context("the source gave no answer")?;
    if !access.reads_passwords {
        tell("The source does not let this user read passwords, so the roles come without them.");
    }
    let roles = source.query::<Role>(&roles_query(access.reads_passwords)).await;
    let roles = roles.context("cannot read the source's roles")?;
    let present = format!("SELECT rolname AS name, {POWERS} AS powers FROM pg_roles r");
    let present = cluster.query::<Present>(&present).await?;
    let present: HashMap<_, _> = present.iter().map(|role| (&*role.name, &role.powers)).collect();
    let new: Vec<_> = roles.iter().filter(|role| !present.contains_key(&*role.name)).collect();
    let is_new = |name: &str| new.iter().any(|role| role.name == name);

    // A namesake in the cluster must not lend its powers to what an ordinary role has made, or to its members.
    let gains = |role: &&Role| {
        let mut powers_here = present.get(&*role.name).copied().into_iter().flatten();
        !role.is_trusted && powers_here.any(|power| !role.powers.contains(power))
    };
    let namesakes: Vec<_> = roles.iter().filter(gains).collect();
    for Role { name, owns_something, .. } in &namesakes {
        ensure!(
            !owns_something,
            "{name} is an ordinary role of the source, and what it owns would belong to an \
             administrator of the cluster; rename one of the two"
        );
    }

    let mut script: Vec<_> = new.iter().map(|role| role.definition.clone()).collect();
    script.extend(new.iter().map(|role| role.settings.clone()));
    script.push(Origin::of(source).await?.note(&Vec::from_iter(new.iter().map(|it| &*it.name))));
    let mut memberships = source.query::<Membership>(MEMBERSHIPS).await?;
    memberships.retain(|Membership { role, member, .. }| {
        let gains = is_new(member) && namesakes.iter().any(|namesake| namesake.name == *role);
        if gains {
            tell(&format!("{member} is not made a member of {role}, which has more powers here."));
        }
        !gains && (is_new(member) || is_new(role))
    });
    script.extend(grants(memberships));
    if access.has_grants_on_settings {
        let grants = source.query::<Grant>(GRANTS_ON_SETTINGS).await?.into_iter();
        let grants = grants.filter(|grant| grant.grantee.as_deref().is_none_or(is_new));
        script.extend(grants.map(|grant| grant.statement));
    }
    if new.iter().any(|role| role.has_md5_password) {
        tell("Some roles have md5 passwords, and cannot log in until they are given new ones.");
    }
    cluster.execute(&format!("BEGIN;\n{}\nCOMMIT", script.join("\n"))).await.map(drop)
}

/// Each comes after the one that lets its grantor give it. If that one is not copied, the superuser gives it.
fn grants(mut waiting: Vec<Membership>) -> Vec<String> {
    let (mut admins, mut script) = (HashSet::new(), Vec::new());
    loop {
        let ready = Vec::from_iter(waiting.extract_if(.., |it| {
            it.grantor.clone().is_none_or(|grantor| admins.contains(&(it.role.clone(), grantor)))
        }));
        if ready.is_empty() {
            return waiting.into_iter().map(|it| it.statement + ";").chain(script).collect();
        }
        for Membership { role, member, is_admin, grantor, statement } in ready {
            let by = grantor.map(|it| format!(" GRANTED BY {}", quoted(&it))).unwrap_or_default();
            script.push(format!("{statement}{by};"));
            admins.extend(is_admin.then_some((role, member)));
        }
    }
}

/// The planner puts a negator in place of NOT, and a superuser's check may name a user's operator.
///
/// The copy is asked, since the source's roles can change the source between two looks.
pub async fn refuse_unsafe_negators(copy: &Server) -> Result<()> {
    let query = format!(
        "SELECT o.oid::regoperator AS name
         FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode JOIN pg_roles r ON r.oid = oprowner
         WHERE o.oid IN (SELECT oprnegate FROM pg_operator) AND NOT {IS_TRUSTED}
           AND ({IS_POWERFUL} OR {IS_INTERPRETED} AND proowner <> oprowner)"
    );
    if let Some(Name { name }) = copy.query(&query).await?.pop() {
        bail!(
            "the operator {name} belongs to an ordinary role, and is a negator whose \
             function could run with another role's rights; drop it for now"
        );
    }
    Ok(())
}
