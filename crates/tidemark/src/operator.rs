//! The one way in which commands log in as the superuser.
//!
//! They prove a key that is derived from the cluster's secret, so the superuser's password may be
//! anything. Nothing that a user has stored or created changes what their statements mean, and the
//! shim, which knows them by their application's name, runs users' code only as its owner.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base::Lsn;
use feed::{FeedClient, ReadAt};
use node::{ClusterConfig, Tls};
use rows::Catalog;
use shim::OPERATOR_APPLICATION;
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio_postgres::config::Host;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config};

use crate::maintenance::leader;
use crate::status;

/// A backend may have to wait for a slow store before it can answer.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(120);
const CATALOG_WAIT_MAX: Duration = Duration::from_secs(60);
const FAILOVER_WAIT_MAX: Duration = Duration::from_secs(15);
const POLL_EVERY: Duration = Duration::from_millis(100);

/// These override what a role or a database has stored.
const SESSION: &str = "-c search_path=pg_catalog -c role=none -c statement_timeout=0 \
    -c standard_conforming_strings=on -c array_nulls=on -c transform_null_equals=off \
    -c backslash_quote=safe_encoding -c quote_all_identifiers=off -c lc_numeric=C -c lc_time=C";

/// And these what only PostgreSQL itself knows.
pub const ROW_SESSION: &str = "-c lock_timeout=0 -c idle_session_timeout=0 \
    -c idle_in_transaction_session_timeout=0 -c local_preload_libraries= \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed";

/// For the node that `url` names. `options` are further settings, as `-c name=value`.
pub fn config(cluster: &ClusterConfig, url: &str, options: &str) -> Result<Config> {
    let mut config = with_password_in(url, options)?;
    config.password(cluster.secret.derive(GATEWAY_KEY_PURPOSE).reveal());
    Ok(config)
}

/// For the row store at an old position, which has a key of its own.
pub fn with_password_in(url: &str, options: &str) -> Result<Config> {
    let mut config: Config = url.parse()?;
    config.application_name(OPERATOR_APPLICATION).options(format!("{SESSION} {options}"));
    Ok(config)
}

/// For a database that takes connections, on the primary that leads.
pub async fn on_leader(cluster: &ClusterConfig) -> Result<Config> {
    let began = Instant::now();
    let url = loop {
        match leader(cluster).await {
            Ok(primary) => break cluster.postgres.url(&primary.address),
            Err(error) if began.elapsed() > FAILOVER_WAIT_MAX => return Err(error),
            Err(_) => tokio::time::sleep(POLL_EVERY).await,
        }
    };
    let mut config = config(cluster, &url, ROW_SESSION)?;
    let now = ReadAt::at_least(status::committed_position(cluster).await?);
    let catalog = catalog(cluster, now).await?;

    config.user(superuser(cluster, &catalog)?);
    let databases = catalog.databases.values().filter(|database| database.allows_connections);
    let database = databases.min_by_key(|database| database.name != "postgres");
    config.dbname(&database.context("no database takes connections")?.name);
    Ok(config)
}

/// The founding superuser, or another if that one may not log in.
pub fn superuser<'a>(cluster: &ClusterConfig, catalog: &'a Catalog) -> Result<&'a str> {
    let superusers = catalog.roles.iter().filter(|role| role.is_superuser && role.can_log_in);
    let superuser = superusers.min_by_key(|role| role.name != cluster.postgres.superuser).context(
        "no superuser may log in any more; \"tidemark restore --to\" gives the cluster as it was before",
    )?;
    Ok(&superuser.name)
}

/// The `url` of the row store at `position`, with a superuser that could log in then.
///
/// The catalog is asked only if it must be, since the rows can be read without the transcoder.
pub async fn admitted_at(cluster: &ClusterConfig, url: &str, position: Lsn) -> Result<String> {
    let refusal =
        node::sql::connect(&with_password_in(url, ROW_SESSION)?, &cluster.tls).await.err();
    if refusal.is_none_or(|it| it.code() != Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION)) {
        return Ok(url.to_owned());
    }
    let catalog = catalog(cluster, ReadAt::exactly(position)).await?;
    let login = |name: &str| format!("//{name}:");
    let name = escaped(superuser(cluster, &catalog)?.as_bytes());
    Ok(url.replacen(&login(&cluster.postgres.superuser), &login(&name), 1))
}

async fn catalog(cluster: &ClusterConfig, at: ReadAt) -> Result<Arc<Catalog>> {
    let catalog =
        tokio::time::timeout(CATALOG_WAIT_MAX, FeedClient::new(cluster).catalog(at)).await;
    let silent = "no pageserver gives the roles and databases; see \"tidemark status\"";
    Ok(catalog.context(silent)??.1)
}

fn escaped(bytes: &[u8]) -> String {
    String::from_iter(bytes.iter().map(|byte| format!("%{byte:02X}")))
}

pub async fn connect(config: &Config, tls: &Tls) -> Result<Client> {
    let connecting = tokio::time::timeout(CONNECT_TIME_MAX, node::sql::connect(config, tls));
    Ok(connecting.await.context("the login got no answer")??)
}

/// The same login, for PostgreSQL's own programs.
pub fn url(config: &Config) -> String {
    let text = |text: Option<&str>| escaped(text.unwrap_or_default().as_bytes());
    let (Some(Host::Tcp(host)), Some(port)) =
        (config.get_hosts().first(), config.get_ports().first())
    else {
        unreachable!("a member's address has a host and a port");
    };
    format!(
        "postgresql://{}:{}@{host}:{port}/{}?application_name={}&options={}",
        text(config.get_user()),
        escaped(config.get_password().unwrap_or_default()),
        text(config.get_dbname()),
        text(config.get_application_name()),
        text(config.get_options())
    )
}
