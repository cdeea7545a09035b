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

const DATABASES: &str = "SELECT datname, datallowconn FROM pg_database
    WHERE datconnlimit <> -2 AND (datallowconn OR datname <> 'template0')";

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
        let name: &str = database.get(0);
        let shown = name.escape_debug();
        if !database.get::<_, bool>(1) {
            progress(format_args!("{shown} takes no connections, and keeps its user mappings."));
        } else if let count @ 1.. =
            execute_each(&connect(config.dbname(name), cluster).await?, MAPPINGS).await?
        {
            progress(format_args!("User mappings that were dropped in {shown}: {count}."));
        }
    }
    Ok(())
}

async fn connect(config: &Config, cluster: &ClusterConfig) -> Result<Client> {
    operator::connect(config, &cluster.tls).await.context("cannot log in to the primary")
}

/// Runs the statements that a query gives, in one transaction, and says how many they were.
async fn execute_each(client: &Client, query: &str) -> Result<usize> {
    let rows = client.query(query, &[]).await?;
    client
        .batch_execute(&Vec::<&str>::from_iter(rows.iter().map(|it| it.get(0))).join(";"))
        .await?;
    Ok(rows.len())
}
