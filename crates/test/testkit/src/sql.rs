//! Talking to PostgreSQL: through a driver, psql and pgbench, now and at a position.

use std::process::Stdio;

use base::Lsn;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::postgres::Postgres;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio_postgres::{Client, NoTls};

use crate::{Cluster, patiently, run};

/// The connection is driven by a task of the current runtime, and ends with the client.
pub async fn try_connect(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) =
        patiently("a connection", tokio_postgres::connect(url, NoTls)).await?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn connect(url: &str) -> Client {
    try_connect(url).await.unwrap_or_else(|error| panic!("cannot connect: {error:?}"))
}

/// Whether the tests' clusters and stock servers are of PostgreSQL 18, unless they ask for a version.
pub fn is_18() -> bool {
    Postgres::find().expect("PostgreSQL is installed").version() >= pgformat::Version::V18
}

/// Makes a worker run each query that one can.
pub fn force_parallel_query() -> &'static str {
    if is_18() { "SET debug_parallel_query = on" } else { "SET force_parallel_mode = on" }
}

/// One of PostgreSQL's client programs, such as pg_dump.
pub fn postgres_program(name: &str) -> Command {
    let mut command =
        Command::new(Postgres::find().expect("PostgreSQL is installed").program(name));
    command.kill_on_drop(true);
    command
}

/// Runs a script as psql does, a statement at a time, and gives the rows as `a|b` lines.
pub async fn psql(url: &str, script: &str) -> String {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    std::fs::write(&file, script).expect("room for the script");
    let mut psql = postgres_program("psql");
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    patiently(script, run(psql.arg("--file").arg(file.path()).arg(url))).await
}

impl Cluster {
    /// The superuser's URL through the gateway. It ends in `/postgres`.
    pub fn url(&self) -> String {
        self.url_of("gateway-1")
    }

    /// The superuser's URL straight to a primary or a query node.
    pub fn url_of(&self, name: &str) -> String {
        let config = self.config();
        config.postgres.url(&config.member(name).expect("a node of this cluster").address)
    }

    pub async fn connect(&self) -> Client {
        connect(&self.url()).await
    }

    pub async fn psql(&self, script: &str) -> String {
        psql(&self.url(), script).await
    }

    /// pgbench through the gateway, to be [`run`] or spawned.
    pub fn pgbench(&self, arguments: &[&str]) -> Command {
        let mut pgbench = postgres_program("pgbench");
        pgbench.args(arguments).arg(self.url());
        pgbench
    }

    /// A position that includes every commit acknowledged so far.
    pub async fn position(&self) -> Lsn {
        self.psql("SELECT pg_current_wal_lsn()").await.parse().expect("a position")
    }

    pub async fn rows_at(&self, position: Lsn) -> RowsAt {
        let mut command = self.command(&["rows-at", &position.to_string()]);
        command
            .kill_on_drop(false)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut process = command.spawn().expect("tidemark runs");
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let Ok(Some(url)) = patiently("rows-at to start", lines.next_line()).await else {
            let output = process.wait_with_output().await.expect("it ends");
            panic!("rows-at {position} failed:\n{}", String::from_utf8_lossy(&output.stderr));
        };
        let mut stderr = process.stderr.take().expect("it is piped");
        tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut tokio::io::sink()).await });
        RowsAt { url, process }
    }
}

/// A running `tidemark rows-at`. Dropping it interrupts it.
pub struct RowsAt {
    pub url: String,
    process: Child,
}

impl RowsAt {
    pub async fn connect(&self) -> Client {
        connect(&self.url).await
    }

    pub async fn psql(&self, script: &str) -> String {
        psql(&self.url, script).await
    }

    /// For the command, and not its PostgreSQL.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.process.id() {
            let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
        }
    }
}

impl Drop for RowsAt {
    fn drop(&mut self) {
        self.signal(Signal::SIGINT);
        self.signal(Signal::SIGCONT);
    }
}
