//! `tidemark reset-password`: the way back in for whoever has the cluster's secret.

use anyhow::{Context, Result};
use feed::{FeedClient, ReadAt};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use postgres_protocol::password::scram_sha_256;
use shim::OPERATOR_APPLICATION;
use shim::pooling::GATEWAY_KEY_PURPOSE;

use crate::cluster_dir::ClusterDir;
use crate::maintenance::{ClusterOptions, leader};
use crate::{output, status};

/// These override what a role or a database has stored.
const SESSION: &str = "-c default_transaction_read_only=off -c statement_timeout=0 \
    -c lock_timeout=0 -c role=none -c session_preload_libraries= -c local_preload_libraries=";

pub async fn reset(dir: &ClusterDir, options: ClusterOptions) -> Result<()> {
    let cluster = dir.load_unless(options.config.as_deref())?;
    let (primary, postgres) = (leader(&cluster).await?, &cluster.postgres);
    let now = ReadAt::at_least(status::committed_position(&cluster).await?);
    let (_, catalog) = FeedClient::new(&cluster).catalog(now).await?;
    let superuser = catalog.roles.iter().find(|role| role.is_superuser && role.can_log_in);
    let superuser = superuser.context(
        "no superuser may log in any more; \"tidemark restore --to\" gives the cluster as it was before",
    )?;
    let databases = catalog.databases.values().filter(|database| database.allows_connections);
    let database = databases.min_by_key(|database| database.name != "postgres");

    let mut config: tokio_postgres::Config = postgres.url(&primary.address).parse()?;
    config
        .user(&superuser.name)
        .dbname(&database.context("no database takes connections")?.name)
        .password(cluster.secret.derive(GATEWAY_KEY_PURPOSE).reveal())
        .application_name(OPERATOR_APPLICATION)
        .options(SESSION);
    let client = node::sql::connect(&config, &cluster.tls).await;
    let client = client.with_context(|| format!("cannot log in to {}", primary.name))?;

    let verb = if catalog.roles.named(&postgres.superuser).is_some() { "ALTER" } else { "CREATE" };
    let role = escape_identifier(&postgres.superuser);
    // Not the password itself, since the server may log the statement.
    let verifier = escape_literal(&scram_sha_256(postgres.password.reveal().as_bytes()));
    let reset =
        format!("{verb} ROLE {role} SUPERUSER LOGIN PASSWORD {verifier} VALID UNTIL 'infinity'");
    client.batch_execute(&reset).await.context("cannot set the password")?;
    output(format_args!("{} has the password that \"tidemark status\" shows.", postgres.superuser))
}
