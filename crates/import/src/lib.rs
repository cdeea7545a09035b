//! Copies a PostgreSQL database into a cluster, as it was at one moment, and checks the copy.
//!
//! PostgreSQL's own programs talk to both servers, so all that libpq accepts in a URL works, and
//! `pg_dump` decides what a schema is. Only the rows pass through here: side by side, in pieces
//! that are small transactions, and leaving a digest against which the copy is read back.

mod roles;
mod rows;
mod server;
mod snapshot;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::server::{Server, finish, quoted};
use crate::snapshot::Snapshot;

pub struct Import<'a> {
    pub source_url: &'a str,
    /// A superuser's, for any database of the cluster.
    pub cluster_url: &'a str,
    /// An empty database to fill. By default, the one with the source's name, made if need be.
    pub database: Option<&'a str>,
    /// How many pieces are copied, and indexes built, at once.
    pub jobs: usize,
    /// For the dump of all but the rows.
    pub scratch: &'a Path,
    /// Is told of each step, and of what is left out.
    pub tell: &'a dyn Fn(&str),
}

pub struct Imported {
    pub database: String,
    pub tables: usize,
    pub rows: u64,
}

#[derive(Deserialize)]
struct Name {
    name: String,
}

impl Import<'_> {
    /// If it fails, or `interrupted` completes, a database that it made is dropped again.
    pub async fn run(&self, interrupted: impl Future<Output = ()>) -> Result<Imported> {
        let cluster = Server::at(self.cluster_url, "the cluster")?;
        let mut made = None;
        let outcome = tokio::select! {
            outcome = self.copy(&cluster, &mut made) => outcome,
            () = interrupted => Err(anyhow::anyhow!("the import was interrupted")),
        };
        if let (Err(_), Some(name)) = (&outcome, made) {
            let drop = format!("DROP DATABASE IF EXISTS {} WITH (FORCE)", quoted(&name));
            if cluster.execute(&drop).await.is_err() {
                (self.tell)(&format!("The database {name} is incomplete; drop it."));
            }
        }
        outcome
    }

    async fn copy(&self, cluster: &Server, made: &mut Option<String>) -> Result<Imported> {
        let source = Snapshot::take(Server::at(self.source_url, "the source")?).await?;
        let name = &self.database.unwrap_or(&source.database).to_owned();
        let target = cluster.database(name).with_encoding_of(&source.server);
        let exists = self.check_target(cluster, &target, name).await?;

        (self.tell)("Copying the roles and the schema.");
        let dump = tempfile::NamedTempFile::new_in(self.scratch)?;
        source.dump_all_but_rows(dump.path()).await?;
        roles::copy(&source.server, cluster, self.tell).await?;
        let restore = async |server: &Server, options: &[&str]| {
            let mut restore = server.command("pg_restore");
            restore.args(["--exit-on-error", "--no-tablespaces"]).args(options).arg(dump.path());
            finish(restore.spawn()?).await.context("cannot restore the schema")
        };
        if exists {
            (self.tell)(&format!("The database {name} keeps its own settings, owner and grants."));
            restore(&target, &["--section=pre-data"]).await?;
        } else {
            *made = Some(name.to_owned());
            restore(cluster, &["--section=pre-data", "--create"]).await?;
        }

        (self.tell)(&format!("Copying the rows of {} tables.", source.tables.len()));
        let copy = rows::copy(&source, &target, self.jobs).await?;
        let tables = source.release();
        (self.tell)("Building indexes and constraints.");
        restore(&target, &["--section=data"]).await?;
        restore(&target, &["--section=post-data", &format!("--jobs={}", self.jobs)]).await?;
        target.execute("ANALYZE").await?;
        (self.tell)("Reading the rows back.");
        let rows = copy.check(&tables, &target, self.jobs).await?;
        Ok(Imported { database: name.to_owned(), tables: tables.len(), rows })
    }

    /// Says whether the database exists. One that does must be empty.
    async fn check_target(&self, cluster: &Server, target: &Server, name: &str) -> Result<bool> {
        let databases: Vec<Name> = cluster.query("SELECT datname AS name FROM pg_database").await?;
        if databases.iter().all(|database| database.name != name) {
            ensure!(self.database.is_none(), "the cluster has no database {name}; create it first");
            return Ok(false);
        }
        let own = "SELECT oid::regclass AS name FROM pg_class \
                   WHERE oid >= 16384 AND relpersistence <> 't' ORDER BY oid LIMIT 1";
        match target.query::<Name>(own).await?.first() {
            None => Ok(true),
            Some(relation) => anyhow::bail!(
                "the cluster's database {name} is not empty, for it has {}; \
                 --database names another to import into",
                relation.name
            ),
        }
    }
}
