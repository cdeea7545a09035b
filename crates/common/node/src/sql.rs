//! Connecting to an endpoint as an ordinary client of PostgreSQL's.

use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{CancelToken, Client, Config, Error, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;
use wire::Tls;

/// Inside TLS wherever the cluster with these certificates encrypts, and else without. With no certificates, it is
/// as in libpq, but that loopback is encrypted only if `sslmode` requires it.
/// The connection is driven by a task of the current runtime, and ends with the client.
pub async fn connect(config: &Config, tls: &Tls) -> Result<Client, Error> {
    let must_encrypt =
        |host: &Host| matches!(host, Host::Tcp(name) if tls.is_required_at(&format!("{name}:0")));
    if let Some(trust) = tls.client_config().filter(|_| config.get_hosts().iter().any(must_encrypt))
    {
        let mut config = config.clone();
        let connecting =
            config.ssl_mode(SslMode::Require).connect(MakeRustlsConnect::new(trust.clone()));
        let (client, connection) = connecting.await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let is_wanted =
        config.get_ssl_mode() == SslMode::Require || config.get_hosts().iter().any(must_encrypt);
    if tls.is_absent() && is_wanted {
        let any_server = MakeRustlsConnect::new(wire::unverified::client_config());
        let (client, connection) = config.connect(any_server).await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Of what a client from [`connect`] is running.
pub async fn cancel(token: CancelToken, tls: Tls) -> Result<(), Error> {
    match tls.client_config() {
        Some(trust) => token.cancel_query(MakeRustlsConnect::new(trust.clone())).await,
        None => token.cancel_query(NoTls).await,
    }
}
