//! `tidemark reset-password`: the way back in for whoever has the cluster's secret.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use node::ClusterConfig;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use postgres_protocol::password::scram_sha_256;
use stringprep::tables::{commonly_mapped_to_nothing, non_ascii_space_character};
use tokio_postgres::error::SqlState;
use unicode_normalization::is_nfkc;

use crate::cluster_dir::ClusterDir;
use crate::maintenance::ClusterOptions;
use crate::{operator, output, progress};

/// A library that is missing must not bar the way. And an open transaction may hold the role's row.
const SESSION: &str = "-c session_preload_libraries= -c lock_timeout=10s";
const TIME_MAX: Duration = Duration::from_secs(80);

pub async fn reset(dir: &ClusterDir, options: ClusterOptions) -> Result<()> {
    let cluster = dir.load_unless(options.config.as_deref())?;
    ensure!(
        is_hashed_as_it_is(cluster.postgres.password.reveal()),
        "the password in the configuration is empty, or has a character that a login may drop or \
         replace, such as a soft hyphen or a ligature; choose another there"
    );
    set(&cluster, true).await?;
    let superuser = &cluster.postgres.superuser;
    output(format_args!("{superuser} has the password that \"tidemark status --secrets\" shows."))
}

/// Gives the superuser the password in the configuration. One that was locked out stays so.
pub async fn replace(cluster: &ClusterConfig) -> Result<()> {
    set(cluster, false).await
}

pub async fn set(cluster: &ClusterConfig, lets_in: bool) -> Result<()> {
    tokio::time::timeout(TIME_MAX, set_password(cluster, lets_in))
        .await
        .context("the primary has not confirmed the new password; see \"tidemark status\"")?
}

pub fn is_locked(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(tokio_postgres::Error::code)
        == Some(&SqlState::LOCK_NOT_AVAILABLE)
}

/// Where SASLprep changes a password, libpq and our library do not always agree on the result.
/// And PostgreSQL takes the verifier of an empty one for none.
fn is_hashed_as_it_is(password: &str) -> bool {
    let is_mapped = |it| commonly_mapped_to_nothing(it) || non_ascii_space_character(it);
    !password.is_empty() && !password.contains(is_mapped) && is_nfkc(password)
}

async fn set_password(cluster: &ClusterConfig, lets_in: bool) -> Result<()> {
    let (mut config, postgres) = (operator::on_leader(cluster).await?, &cluster.postgres);
    config.options(format!("{} {SESSION}", config.get_options().unwrap_or_default()));
    let client = operator::connect(&config, &cluster.tls).await;
    let client = client.context("cannot log in to the primary")?;

    let found = "SELECT rolpassword, rolcanlogin AND (rolvaliduntil < now()) IS NOT TRUE FROM pg_authid WHERE rolname = $1";
    let found = client.query_opt(found, &[&postgres.superuser]).await?;
    let stored = found.as_ref().and_then(|row| row.get::<_, Option<String>>(0));
    if !lets_in && (stored.is_none() || !found.as_ref().is_some_and(|row| row.get(1))) {
        progress(format_args!(
            "{} cannot log in, as in the backup. \"tidemark reset-password\" lets it.",
            postgres.superuser
        ));
        if stored.is_none() {
            return Ok(());
        }
    }
    let verb = if found.is_some() { "ALTER" } else { "CREATE" };
    let role = escape_identifier(&postgres.superuser);
    // A new salt would count as a new password, and so end the role's pooled sessions.
    let password = postgres.password.reveal().as_bytes();
    let kept = stored.filter(|stored| query::is_verifier_of(stored, password));
    // Not the password itself, since the server may log the statement.
    let verifier = escape_literal(&kept.unwrap_or_else(|| scram_sha_256(password)));
    let rights = if lets_in { "SUPERUSER LOGIN VALID UNTIL 'infinity'" } else { "" };
    let reset = format!("{verb} ROLE {role} {rights} PASSWORD {verifier}");
    client.batch_execute(&reset).await.context("cannot set the password")
}
