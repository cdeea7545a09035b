//! The role that does the job. It has nothing worth borrowing.
//!
//! Whoever owns a database, or can create things in it, has many ways to run code as those who work
//! there. So a superuser's session only makes this role, by statements that name nothing of a user's.
//! Each database has its own, since such code could set the role's password and use it in another.

use anyhow::{Context, Result, ensure};
use node::Secret;
use postgres_protocol::password::scram_sha_256;
use tokio_postgres::Client;

use crate::endpoint::{Endpoint, value};
use crate::schema::{MARK, TABLES};

const ROLE_PREFIX: &str = "tidemark_bench_";

/// These override what a role or a database has stored.
const CATALOG_ONLY: &str = "-c role=none -c search_path=pg_catalog";
const PUBLIC_ONLY: &str = "-c role=none -c search_path=public";

const HAS_POWERS: &str = "
    SELECT rolsuper OR rolcreaterole OR rolreplication OR rolbypassrls
           OR EXISTS (SELECT FROM pg_auth_members WHERE member = r.oid)
    FROM pg_roles r WHERE rolname = $1";

/// The same endpoint for the job's role. That is the one `given`, unless it is a superuser.
pub async fn without_privileges(given: Endpoint) -> Result<Endpoint> {
    let mut client = given.with_options(CATALOG_ONLY).connect().await?;
    let who = "SELECT rolname, rolsuper FROM pg_roles WHERE rolname = session_user";
    let who = client.query_one(who, &[]).await?;
    let (role, endpoint) = if who.try_get(1)? {
        let password = Secret::generate();
        let role = make_role(&mut client, &password).await.context("cannot make bench's role")?;
        let endpoint = given.with_options(PUBLIC_ONLY).with_login(&role, password.reveal());
        (role, endpoint)
    } else {
        (who.try_get(0)?, given)
    };
    ensure!(
        !client.query_one(HAS_POWERS, &[&role]).await?.try_get::<_, bool>(0)?,
        "bench does not work as {role}, which has special attributes or is a member of another \
         role; --oltp takes a role that has neither, or a superuser"
    );
    Ok(endpoint)
}

async fn make_role(client: &mut Client, password: &Secret) -> Result<String> {
    let here = "FROM pg_database WHERE datname = current_database()";
    let role =
        format!("{ROLE_PREFIX}{}", value::<u32>(client, &format!("SELECT oid {here}")).await?);
    let database: String = value(client, &format!("SELECT quote_ident(datname) {here}")).await?;
    let making = client.transaction().await?;
    let found = making.query_opt("SELECT FROM pg_roles WHERE rolname = $1", &[&role]).await?;
    let verb = if found.is_some() { "ALTER" } else { "CREATE" };
    // Not the password itself, since the server may log the statement.
    let verifier = scram_sha_256(password.reveal().as_bytes());
    let make = format!(
        "{verb} ROLE {role} LOGIN PASSWORD '{verifier}';
         GRANT CONNECT ON DATABASE {database} TO {role};
         GRANT USAGE, CREATE ON SCHEMA public TO {role}"
    );
    making.batch_execute(&make).await?;

    // Earlier versions made the tables as the superuser, on whose tables no user can forge the mark.
    let earlier = "
        SELECT c.oid, relname FROM pg_class c JOIN pg_roles r ON r.oid = relowner
        WHERE rolsuper AND relnamespace = 'public'::regnamespace AND relname = ANY ($1)
          AND obj_description(c.oid, 'pg_class') = $2";
    for table in making.query(earlier, &[&&TABLES[..], &MARK]).await? {
        let (oid, name): (u32, &str) = (table.try_get(0)?, table.try_get(1)?);
        making.batch_execute(&format!("ALTER TABLE public.{name} OWNER TO {role}")).await?;
        let given = "SELECT FROM pg_class WHERE oid = $1 AND pg_get_userbyid(relowner) = $2";
        let is_same = making.query_opt(given, &[&oid, &role]).await?.is_some();
        ensure!(is_same, "the name {name} has just passed to another table");
    }
    making.commit().await?;
    Ok(role)
}
