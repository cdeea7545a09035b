//! Cuts a new branch off from what was meant for its parent: passwords, and ways to other servers.
//!
//! While the directory has the file `unsealed`, its nodes admit nobody but this command.

use anyhow::{Context, Result};
use base::Lsn;
use clap::Args;
use node::ClusterConfig;
use tokio_postgres::{Client, Config};

use crate::{backup, operator, password, progress};

/// An event trigger is the parent's code, and a prepared transaction may hold a row for ever.
const SESSION: &str = "-c session_preload_libraries= -c session_replication_role=replica \
    -c lock_timeout=10s";

const LOGINS: &str = "SELECT format('ALTER ROLE %I NOLOGIN', rolname) FROM pg_authid
    WHERE rolcanlogin AND rolname <> current_user";

const MAPPINGS: &str = "SELECT format('DROP USER MAPPING FOR %s SERVER %I',
    CASE umuser WHEN 0 THEN 'PUBLIC' ELSE quote_ident(usename) END, srvname) FROM pg_user_mappings";

const DATABASES: &str = "SELECT oid, namesend(datname), datallowconn FROM pg_database
    WHERE datconnlimit <> -2 AND (datallowconn OR datname <> 'template0')";

const KEPT_NAME: &str = "current_setting('seal.name')";

/// Those that fire in a replica's role too, each with the statement that enables it again.
const SILENCE_TRIGGERS: &str = "UPDATE pg_event_trigger it SET evtenabled = 'D' FROM pg_event_trigger was
    WHERE it.oid = was.oid AND was.evtenabled IN ('A', 'R')
    RETURNING format('UPDATE pg_event_trigger SET evtenabled = %L WHERE oid = %s;', was.evtenabled, it.oid)";

const SHUT: &str = "cannot take the parent's logins from the branch";

// Neither gains speed. Both are off, so that what is meant for production cannot reach a branch by a
// slip, nor a branch production. Give them for a rehearsal with the real roles or servers. See journal/441.
#[derive(Args)]
pub struct Kept {
    /// Let the other roles log in, with their passwords of then
    #[arg(long)]
    keep_logins: bool,
    /// Keep the user mappings of foreign servers
    #[arg(long)]
    keep_foreign_servers: bool,
}

/// A primary leads. Gives the position from which the branch is sealed.
pub async fn run(cluster: &ClusterConfig, kept: &Kept) -> Result<Lsn> {
    seal(cluster, kept).await.map_err(|error| match password::is_locked(&error) {
        true => error.context("a prepared transaction is in the way; branch at another position"),
        false => error.context(SHUT),
    })?;
    // A restore gives up what the bucket lacks, and would open the branch again.
    backup::until_stored(cluster).await.context(SHUT)
}

async fn seal(cluster: &ClusterConfig, kept: &Kept) -> Result<()> {
    password::set(cluster, true).await?;
    let mut config = operator::on_leader(cluster).await?;
    config.options(format!("{} {SESSION}", config.get_options().unwrap_or_default()));
    config.user(&cluster.postgres.superuser);
    let client = connect(&config, cluster).await?;
    if !kept.keep_logins
        && let count @ 1.. = execute_each(&client, LOGINS).await?
    {
        progress(format_args!("Other roles that may no longer log in: {count}."));
    }
    if kept.keep_foreign_servers {
        return Ok(());
    }
    for database in client.query(DATABASES, &[]).await? {
        let name: &[u8] = database.get(1);
        let shown = String::from_utf8_lossy(name).escape_debug().to_string();
        if !database.get::<_, bool>(2) {
            progress(format_args!("{shown} takes no connections, and keeps its user mappings."));
            continue;
        }
        let mut drop_mappings = async |name: &str| {
            execute_each(&connect(config.dbname(name), cluster).await?, MAPPINGS).await
        };
        let count = match str::from_utf8(name) {
            Ok(name) => drop_mappings(name).await?,
            // Our client cannot say such a name. A branch that is left under the other one is discarded.
            Err(_) => {
                let oid: u32 = database.get(0);
                let alias = format!("tidemark_sealing_{oid}");
                let keep = format!(
                    "SELECT set_config('seal.name', datname, false) IS NULL FROM pg_database WHERE oid = {oid}"
                );
                client.batch_execute(&keep).await?;
                let rename =
                    |names| format!("SELECT format('ALTER DATABASE %I RENAME TO %I', {names})");
                execute_each(&client, &rename(format!("{KEPT_NAME}, '{alias}'"))).await?;
                let count = drop_mappings(&alias).await?;
                execute_each(&client, &rename(format!("'{alias}', {KEPT_NAME}"))).await?;
                count
            }
        };
        if count > 0 {
            progress(format_args!("User mappings that were dropped in {shown}: {count}."));
        }
    }
    Ok(())
}

async fn connect(config: &Config, cluster: &ClusterConfig) -> Result<Client> {
    operator::connect(config, &cluster.tls).await.context("cannot log in to the primary")
}

/// Runs the statements that a query gives, in one transaction, and says how many they were.
/// They stay in the server, since a name need not be valid in the database's encoding.
async fn execute_each(client: &Client, query: &str) -> Result<i64> {
    let look = format!(
        "SELECT count(*), EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql') FROM ({query}) statements"
    );
    let found = client.query_one(&look, &[]).await?;
    let each =
        format!("DO $$ DECLARE it text; BEGIN FOR it IN {query} LOOP EXECUTE it; END LOOP; END $$");
    let (count, has_language) = (found.get(0), found.get(1));
    if count > 0 {
        let with_language = format!("CREATE EXTENSION plpgsql; {each}; DROP EXTENSION plpgsql");
        client.batch_execute("BEGIN").await?;
        let silenced = client.query(SILENCE_TRIGGERS, &[]).await?;
        client.batch_execute(if has_language { &each } else { &with_language }).await?;
        let enable = String::from_iter(silenced.iter().map(|it| it.get::<_, &str>(0)));
        client.batch_execute(&format!("{enable} COMMIT")).await?;
    }
    Ok(count)
}
