//! `tidemark verify`: every table at one position, from PostgreSQL on its pages and from the
//! analytic endpoint, row by row.
//!
//! PostgreSQL says which tables and columns there are, so one that the other side lacks is found.

mod compare;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base::Lsn;
use feed::{FeedClient, ReadAt};
use futures::future::try_join_all;
use node::{ClusterConfig, Role, Tls};
use rows::{Catalog, Database};
use tokio_postgres::{Client, Config};
use types::PgType;

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir};
use crate::{interruption, output, progress, start_logging};
use compare::{Pair, Verdict};

const TABLES_AT_ONCE: usize = 4;
/// A backend of the row store may have to wait for a slow store before it can answer.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(120);

/// Both sides must print alike, whatever the database and the role have set.
const SESSION: &str = "-c TimeZone=UTC -c DateStyle=ISO,MDY -c IntervalStyle=postgres \
    -c extra_float_digits=1 -c bytea_output=hex -c statement_timeout=0 -c search_path=pg_catalog";

/// Permanent tables that hold rows, each with its columns.
const TABLES: &str = "
    SELECT c.oid, format('%I.%I', n.nspname, c.relname),
           array(SELECT attname::text FROM pg_attribute
                 WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relkind IN ('r', 'm') AND c.relpersistence = 'p' AND c.relispopulated AND c.oid >= 16384
    ORDER BY c.relpages DESC, 2";

struct Verification<'a> {
    cluster: &'a ClusterConfig,
    position: Lsn,
    rows_url: &'a str,
}

struct Table {
    oid: u32,
    /// Quoted, with its schema.
    name: String,
    columns: Vec<String>,
}

#[derive(Default)]
struct Totals {
    tables: usize,
    rows: u64,
    different: Vec<String>,
}

/// Of all the databases, or `only` one.
pub async fn verify(dir: &ClusterDir, at: Option<Lsn>, only: Option<&str>) -> Result<()> {
    start_logging("error");
    let cluster = dir.load()?;
    let mut interrupted = pin!(interruption()?);
    let position = match at {
        Some(position) => position,
        None => crate::status::committed_position(&cluster).await?,
    };
    progress(format_args!("Comparing the row store with the columnar tables at {position}."));
    ensure_dir(&dir.scratch(), PASSABLE)?;
    let scratch = tempfile::tempdir_in(dir.scratch())?;
    let interruption = || anyhow!("interrupted before all tables were compared");
    let rows = tokio::select! {
        () = &mut interrupted => return Err(interruption()),
        rows = primary::rows_at(&cluster, scratch.path(), position) => rows?,
    };
    let verification = Verification { cluster: &cluster, position, rows_url: rows.url() };
    let totals = tokio::select! {
        () = interrupted => Err(interruption()),
        totals = verification.databases(only) => totals,
    };
    rows.stop().await;

    let Totals { tables, rows, different } = totals?;
    ensure!(different.is_empty(), "the two views differ at {position} in {}", different.join(", "));
    output(format_args!("The two views agree at {position}: {rows} rows in {tables} tables."))
}

impl Verification<'_> {
    async fn databases(&self, only: Option<&str>) -> Result<Totals> {
        let feed = FeedClient::new(self.cluster);
        let (_, then) = feed.catalog(ReadAt::exactly(self.position)).await?;
        let (_, now) = feed.catalog(ReadAt::at_least(self.position)).await?;
        let entrance = then.databases.values().filter(|database| database.allows_connections);
        let entrance = entrance.min_by_key(|database| database.name != "postgres");
        let list = "SELECT oid, datname::text FROM pg_database WHERE datallowconn ORDER BY 2";
        let client = self.row_store(entrance.map_or("postgres", |database| &database.name)).await?;

        let totals = Mutex::default();
        for row in client.query(list, &[]).await? {
            let (oid, name): (u32, &str) = (row.get(0), row.get(1));
            if only.is_some_and(|only| only != name) {
                continue;
            }
            match now.databases.get(&oid).filter(|database| database.allows_connections) {
                Some(current) => self.database(name, current, &then, &totals).await?,
                None => {
                    progress(format_args!("{name}: left out, since it takes no connections now."))
                }
            }
        }
        Ok(totals.into_inner().expect("nothing has panicked"))
    }

    async fn database(
        &self,
        name: &str,
        current: &Database,
        then: &Catalog,
        totals: &Mutex<Totals>,
    ) -> Result<()> {
        let listed = self.row_store(name).await?.query(TABLES, &[]).await?;
        let table = |row: &tokio_postgres::Row| Table {
            oid: row.get(0),
            name: row.get(1),
            columns: row.get(2),
        };
        let queue = Mutex::new(listed.iter().map(table).collect::<VecDeque<_>>());
        let next = || queue.lock().expect("nothing has panicked").pop_front();
        let known = then.databases.get(&current.oid);

        let worker = async |_| {
            let (rows, columnar) =
                tokio::try_join!(self.row_store(name), self.analytic(&current.name))?;
            let pair = Pair { rows: Arc::new(rows), columnar: Arc::new(columnar) };
            while let Some(table) = next() {
                let title = format!("{name}.{}", table.name);
                let query = table.query(known.map(|it| &**it), &title);
                let verdict = pair
                    .compare(&query)
                    .await
                    .with_context(|| format!("cannot compare {title}"))?;
                let mut totals = totals.lock().expect("nothing has panicked");
                totals.tables += 1;
                match verdict {
                    Verdict::Same { rows } => totals.rows += rows,
                    Verdict::Different(how) => {
                        output(format_args!("{title} differs: {how}"))?;
                        totals.different.push(title);
                    }
                }
            }
            anyhow::Ok(())
        };
        try_join_all((0..TABLES_AT_ONCE.min(listed.len())).map(worker)).await.map(drop)
    }

    async fn row_store(&self, database: &str) -> Result<Client> {
        let client = connect(self.rows_url, database, SESSION, &Tls::default()).await;
        client.with_context(|| format!("cannot connect to {database} in the row store"))
    }

    /// On the first query node that answers.
    async fn analytic(&self, database: &str) -> Result<Client> {
        let options =
            format!("{SESSION} -c tidemark.read_at={} -c tidemark.max_wait=5min", self.position);
        let mut failure = anyhow!("the cluster has no query node");
        for node in self.cluster.with_role(Role::Query) {
            match connect(
                &self.cluster.postgres.url(&node.address),
                database,
                &options,
                &self.cluster.tls,
            )
            .await
            {
                Ok(client) => return Ok(client),
                Err(error) => failure = error.context(format!("cannot connect to {}", node.name)),
            }
        }
        Err(failure)
    }
}

impl Table {
    /// Columns that the analytic endpoint keeps only as bytes have no text to compare.
    fn query(&self, known: Option<&Database>, title: &str) -> String {
        let known = known.and_then(|database| database.tables.get(&self.oid));
        let has_text = |name: &&String| {
            let ty = known.and_then(|table| table.column(name)).map(|column| &column.pg_type);
            let is_opaque =
                ty.is_some_and(|ty| matches!(ty.element().unwrap_or(ty), PgType::Opaque(_)));
            if is_opaque {
                progress(format_args!(
                    "{title}: column {name} is left out, since its type is not interpreted."
                ));
            }
            !is_opaque
        };
        let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
        let columns: Vec<_> = self.columns.iter().filter(has_text).map(quoted).collect();
        format!("COPY (SELECT {} FROM {}) TO STDOUT", columns.join(", "), self.name)
    }
}

pub async fn connect(url: &str, database: &str, options: &str, tls: &Tls) -> Result<Client> {
    let mut config: Config = url.parse()?;
    let connecting = node::sql::connect(config.dbname(database).options(options), tls);
    Ok(tokio::time::timeout(CONNECT_TIME_MAX, connecting).await??)
}
