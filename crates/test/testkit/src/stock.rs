//! A PostgreSQL with nothing of Tidemark in it, on a data directory that a test has filled.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::postgres::Postgres;
use tempfile::TempDir;
use tokio_postgres::{Client, Config, NoTls};

use crate::PATIENCE;

const ACCESS: &str = "local all all trust\nhost all,replication all all scram-sha-256";

/// Dropping it stops the server and deletes the directory.
pub struct StockServer {
    root: TempDir,
    superuser: String,
    tcp_port: Option<u16>,
    postmaster: Option<Child>,
}

impl StockServer {
    /// A server that is not running, with an empty data directory.
    pub fn new(superuser: &str) -> Result<StockServer> {
        let root = tempfile::Builder::new().prefix("tidemark-stock-").tempdir()?;
        let server =
            StockServer { root, superuser: superuser.to_owned(), tcp_port: None, postmaster: None };
        fs::create_dir(server.data())?;
        fs::set_permissions(server.data(), Permissions::from_mode(0o700))?;
        Ok(server)
    }

    /// Also takes clients and standbys that have a password, on this port of the loopback address.
    pub fn listening_on(mut self, port: u16) -> StockServer {
        self.tcp_port = Some(port);
        self
    }

    pub fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    /// Starts with `settings` as all of `postgresql.conf`, and waits until `ready` selects true.
    pub async fn start(&mut self, settings: &str, ready: &str) -> Result<()> {
        let socket_dir = self.root.path().display();
        let tcp =
            self.tcp_port.map_or("''".to_owned(), |port| format!("'127.0.0.1'\nport = {port}"));
        let own = format!("listen_addresses = {tcp}\nunix_socket_directories = '{socket_dir}'");
        fs::write(self.data().join("postgresql.conf"), format!("{own}\nfsync = off\n{settings}"))?;
        fs::write(self.data().join("pg_hba.conf"), ACCESS)?;
        fs::write(self.data().join("pg_ident.conf"), "")?;
        let postgres = Postgres::find()?;
        postgres.hand_over(self.root.path())?;

        let mut command = postgres.server_command("postgres");
        command.arg("-D").arg(self.data()).stdin(Stdio::null());
        command.stderr(File::create(self.root.path().join("server.log"))?);
        self.postmaster = Some(command.spawn()?);
        let started = Instant::now();
        while !self.selects_true(ready).await.unwrap_or(false) {
            if let Some(Ok(Some(status))) = self.postmaster.as_mut().map(Child::try_wait) {
                self.postmaster = None;
                bail!("PostgreSQL did not start ({status}):\n{}", self.log());
            }
            ensure!(started.elapsed() < PATIENCE, "PostgreSQL hangs:\n{}", self.log());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Stops the server without a checkpoint. Its files stay.
    pub fn crash(&mut self) {
        if let Some(mut postmaster) = self.postmaster.take() {
            // Neither fails on a child that has not been waited for.
            let _ = kill(Pid::from_raw(postmaster.id().cast_signed()), Signal::SIGQUIT);
            let _ = postmaster.wait();
        }
    }

    /// How to reach the database `postgres` as the superuser.
    pub fn config(&self) -> Config {
        let mut config = Config::new();
        config.host_path(self.root.path()).user(&self.superuser).dbname("postgres");
        // The port names the socket too.
        if let Some(port) = self.tcp_port {
            config.port(port);
        }
        config
    }

    pub async fn connect(&self, database: &str) -> Result<Client> {
        connect_to(&self.config(), database).await
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.root.path().join("server.log")).unwrap_or_default()
    }

    async fn selects_true(&self, query: &str) -> Result<bool> {
        Ok(self.connect("postgres").await?.query_one(query, &[]).await?.try_get(0)?)
    }
}

impl Drop for StockServer {
    fn drop(&mut self) {
        self.crash();
    }
}

/// Connects to any database of the server that `server` names.
pub async fn connect_to(server: &Config, database: &str) -> Result<Client> {
    let (client, connection) = server.clone().dbname(database).connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}
