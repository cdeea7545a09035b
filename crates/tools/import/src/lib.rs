//! Copies a PostgreSQL database into a cluster, as it was at one moment, and checks the copy.
//!
//! PostgreSQL's own programs talk to both servers, so all that libpq accepts in a URL works, and
//! `pg_dump` decides what a schema is. Only the rows pass through here: side by side, in pieces
//! that are small transactions, and leaving a digest against which the copy is read back.

mod builtins;
mod catalogs;
mod definitions;
mod draft;
mod extensions;
mod follow;
mod heirs;
mod indexes;
mod labels;
mod locks;
mod members;
mod omissions;
mod passing;
mod paths;
mod precautions;
mod roles;
mod rows;
mod sequences;
mod server;
mod settings;
mod snapshot;
mod twin;
mod undumped;
mod values;

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use pgformat::Version;
use serde::Deserialize;

use crate::draft::{Draft, Properties, require_empty};
use crate::locks::{GiveWay, giving_way};
use crate::omissions::Omissions;
use crate::precautions::Precautions;
use crate::server::{Server, finish, quoted};
use crate::settings::Inherited;
use crate::snapshot::{Snapshot, Table};

const LEADER_CHECK_EVERY: Duration = Duration::from_secs(10);

const VIEWS: &str = "SELECT format('%I.%I', schemaname, matviewname) AS name FROM pg_matviews";

/// A table is analysed with its partitions. One that has a foreign table below it is not: its server may be out of reach.
const ANALYZE: &str = r"
    WITH RECURSIVE remote (oid) AS (
        SELECT oid FROM pg_class WHERE relkind = 'f' UNION SELECT inhparent FROM pg_inherits JOIN remote ON oid = inhrelid)
    SELECT format('ANALYZE %s', oid::regclass) FROM pg_class c
    WHERE relkind IN ('r', 'm', 'p') AND relpersistence <> 't' AND oid NOT IN (TABLE remote) AND NOT (
        relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent NOT IN (TABLE remote))) \gexec";

pub struct Import<'a> {
    pub source_url: &'a str,
    /// The operator's, for any database of the cluster: its sessions run users' code only as its owner.
    pub cluster_url: &'a str,
    /// Gives that URL anew.
    pub leader: &'a dyn Fn() -> LocalBoxFuture<'static, Result<String>>,
    /// Tells the cluster from those that were restored from it.
    pub mark: base::Mark,
    /// The cluster's. A source must not be newer.
    pub version: Version,
    /// An empty database for the copy to replace. By default, the one with the source's name, made if need be.
    pub database: Option<&'a str>,
    /// How many pieces are copied, and indexes built, at once.
    pub jobs: usize,
    /// For the dump of all but the rows.
    pub scratch: &'a Path,
    /// Is told of each step, and of what is left out.
    pub tell: &'a dyn Fn(&str),
}

#[derive(Deserialize)]
pub struct Imported {
    pub database: String,
    pub tables: usize,
    pub rows: u64,
}

#[derive(Deserialize)]
struct Name {
    name: String,
}

/// A draft that is whole and checked.
struct Filled {
    imported: Imported,
    /// Of each table.
    rows: BTreeMap<String, u64>,
    /// See [`Omissions::require_none`].
    vouched: String,
    source: Properties,
    replaced: Option<Properties>,
}

#[derive(Clone, Copy)]
pub enum Step {
    Copy,
    Follow,
    CutOver,
    Abandon,
}

pub enum Outcome {
    Equal(Imported),
    CutOverByAnother,
    Interrupted,
    /// With the name of the copy, if that stays read-only.
    Abandoned(Option<String>),
}

impl Import<'_> {
    /// It is boxed, so that it is compiled here and not with its caller. A cutover takes no notice of `interrupted`.
    pub fn run<'a>(
        &'a self,
        step: Step,
        mut interrupted: LocalBoxFuture<'a, ()>,
    ) -> LocalBoxFuture<'a, Result<Outcome>> {
        Box::pin(async move {
            match step {
                Step::Copy => Box::pin(self.copy(interrupted)).await.map(Outcome::Equal),
                Step::CutOver => Box::pin(self.cut_over()).await.map(Outcome::Equal),
                Step::Abandon => Box::pin(self.abandon()).await.map(Outcome::Abandoned),
                Step::Follow => {
                    Box::pin(self.begin_following(Box::pin(&mut interrupted))).await?;
                    tokio::select! {
                        ended = Box::pin(self.follow()) => ended.map(|()| Outcome::CutOverByAnother),
                        () = interrupted => Ok(Outcome::Interrupted),
                    }
                }
            }
        })
    }

    /// If it fails, or `interrupted` completes, the cluster's databases are as they were.
    async fn copy(&self, interrupted: impl Future<Output = ()>) -> Result<Imported> {
        let cluster = self.cluster()?;
        let fill = async |draft: &Draft<'_>| {
            giving_way(&self.source()?, GiveWay::WhileWaiting, async |source| {
                let source = Snapshot::take(source, self.version, None).await?;
                let inherited = Inherited::of(&source.server, &cluster).await?;
                self.fill(source, &inherited, &cluster, draft, async || Ok(())).await
            })
            .await
        };
        self.make(&cluster, fill, interrupted).await
    }

    fn source(&self) -> Result<Server> {
        Server::at(self.source_url, "the source", self.version)
    }

    fn cluster(&self) -> Result<Server> {
        Server::at(self.cluster_url, "the cluster", self.version)
    }

    /// Fails once another primary leads, since one that is frozen closes no connection.
    async fn while_leading<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let failover = async {
            loop {
                tokio::time::sleep(LEADER_CHECK_EVERY).await;
                let has_changed = (self.leader)().await.is_ok_and(|url| url != self.cluster_url);
                ensure!(!has_changed, "the cluster's primary has changed");
            }
        };
        tokio::select! { outcome = Box::pin(work) => outcome, outcome = failover => outcome }
    }

    async fn make(
        &self,
        cluster: &Server,
        fill: impl AsyncFnOnce(&Draft<'_>) -> Result<Filled>,
        interrupted: impl Future<Output = ()>,
    ) -> Result<Imported> {
        let draft = Draft::new(cluster);
        let outcome = async {
            let Filled { imported, source, replaced, .. } = tokio::select! {
                outcome = fill(&draft) => outcome?,
                () = interrupted => anyhow::bail!("the import was interrupted"),
            };
            draft.publish(&imported.database, &source, replaced.as_ref()).await?;
            Ok(imported)
        };
        let outcome = self.while_leading(outcome).await;
        let discard = async {
            let import = Import { cluster_url: &(self.leader)().await?, ..*self };
            import.while_leading(draft.discard(&import.cluster()?)).await
        };
        if outcome.is_err() && discard.await.is_err() {
            (self.tell)(&format!("The next import drops what is left of {}.", draft.name));
        }
        outcome
    }

    async fn fill(
        &self,
        mut source: Snapshot,
        inherited: &Inherited,
        cluster: &Server,
        draft: &Draft<'_>,
        before_reading_back: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<Filled> {
        let name = &self.database.unwrap_or(&source.database).to_owned();
        let replaced = Properties::of(cluster, name).await?;
        if replaced.is_some() {
            require_empty(cluster, name).await?;
            (self.tell)(&format!(
                "The copy will replace the empty database {name}, and keep its settings, owner and grants."
            ));
        } else {
            ensure!(self.database.is_none(), "the cluster has no database {name}; create it first");
        }
        inherited.require_known(cluster, name).await?;
        inherited.share_date_order(cluster, self.tell).await?;
        for (entry, _) in inherited.entries.iter().filter_map(|it| it.split_once('=')) {
            (self.tell)(&format!(
                "The source's server sets {entry}, so that is stored for {name}."
            ));
        }
        let properties =
            Properties::for_copy(&source.server, &source.database, name, &inherited.entries)
                .await?;
        let properties = properties.context("the source does not list its own database")?;
        draft.discard_abandoned(self.tell).await?;
        for server in [&source.server, cluster] {
            twin::discard_abandoned(server, self.tell).await;
        }
        let precautions = Precautions::take(draft.create(&properties).await?, &draft.name).await?;
        let target = cluster.database(&draft.name).with_encoding_of(&source.server);
        draft.adopt_conventions([Some(&properties), replaced.as_ref()]).await?;

        values::require_exact(&source, self.jobs).await?;
        let unproven = indexes::compare(&source, &target, self.jobs, self.tell).await?;

        (self.tell)("Copying the roles and the schema.");
        let private = std::fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().permissions(private).tempdir_in(self.scratch)?;
        let dump = &folder.path().join("dump");
        source.dump_all_but_rows(dump).await?;
        let omissions = Omissions::of(&source).await?;
        let constants = definitions::Constants::of(&source.server).await?;
        let set_sequences = sequences::read(&source.server, &source.sequences).await?;
        roles::copy(&source.server, cluster, self.tell).await?;
        let restore_as = async |session: &Server, options: &[&str]| {
            let mut restore = session.with_plain_money().command("pg_restore");
            restore.args(["--exit-on-error", "--no-tablespaces"]).args(options).arg(dump);
            finish(restore.spawn()?).await.context("cannot restore the schema")
        };
        let restore = async |options: &[&str]| restore_as(&target, options).await;
        let keeping_labels = labels::keeping_oids(&source.server, &draft.name).await?;
        let precautions = precautions.run(&keeping_labels).await?;
        let path = source.server.query::<Name>(paths::SCHEMAS).await?;
        if path.is_empty() {
            restore(&["--section=pre-data"]).await?;
        } else {
            let [first, rest] = paths::split(target.command("pg_restore"), dump).await?;
            restore_as(&paths::logging_in_with(&target, &path), &[&first]).await?;
            cluster.execute(&format!("ALTER DATABASE {} RESET search_path", draft.name)).await?;
            restore(&["--section=pre-data", &rest]).await?;
        }
        undumped::copy(&source.server, &target, "").await?;
        roles::refuse_unsafe_negators(&target).await?;
        let precautions = precautions.hide_rows(&source.with_row_security).await?;
        let precautions = precautions.suspend_lookups().await?;
        // The owner's code may need what pg_database_owner may do.
        let owner = quoted(&replaced.as_ref().unwrap_or(&properties).owner);
        cluster.execute(&format!("ALTER DATABASE {} OWNER TO {owner}", draft.name)).await?;

        let tables = source.tables.len();
        (self.tell)(&format!("Copying the rows of {tables} tables."));
        for table in &source.tables {
            if !table.is_safe_to_plan && table.values != table.all_values {
                (self.tell)(&format!(
                    "The generated columns of {} are computed anew, and cannot be compared with the source's.",
                    table.name
                ));
            }
        }
        // A view that relies on a primary key is made only after the key.
        let views: Vec<Name> = target.query(VIEWS).await?;
        let exists =
            |table: &Table| !table.is_view || views.iter().any(|view| view.name == table.name);
        let (early, late): (Vec<_>, Vec<_>) = source.tables.iter().cloned().partition(exists);
        let mut copies = vec![rows::copy(&source, early, &target, None, self.jobs).await?];
        let heirs = std::mem::take(&mut source.heirs);
        // Dropping it lets the source vacuum, and change its tables, again.
        let source = Some(source).filter(|_| !late.is_empty());
        (self.tell)("Building indexes and constraints.");
        restore(&["--section=data"]).await?;
        target.execute(&String::from_iter(set_sequences.into_values())).await?;
        let precautions = precautions.resume_lookups().await?;
        restore(&["--section=post-data", &format!("--jobs={}", self.jobs)]).await?;
        if let Some(source) = source {
            copies.push(rows::copy(&source, late, &target, None, self.jobs).await?);
        }
        let vouched = omissions.require_none(&target, None, self.tell).await?;
        constants.require_in(&target).await?;
        heirs::require_same_columns(&heirs, &target).await?;
        unproven.require_steady(&target, self.jobs).await?;
        target.execute(ANALYZE).await?;
        (self.tell)("Reading the rows back.");
        before_reading_back().await?;
        let mut rows = BTreeMap::new();
        for copy in copies {
            rows.extend(copy.check(&target, self.jobs).await?);
        }
        precautions.end().await?;
        let imported = Imported { database: name.to_owned(), tables, rows: rows.values().sum() };
        Ok(Filled { imported, rows, vouched, source: properties, replaced })
    }
}
