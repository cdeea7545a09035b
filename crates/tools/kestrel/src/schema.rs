//! Kestrel's tables and their history.

use anyhow::{Context, Result, ensure};
use tokio_postgres::Client;

use crate::endpoint::{Endpoint, rows, value};
use crate::loader::{Index, Loader, SLICES_TABLE};
use crate::{Job, real_schema};

const SCHEMA: &str = include_str!("../../../../bench/kestrel/schema.sql");

/// Not Kestrel's: the freshness probes write here.
const PROBE_TABLE: &str = "CREATE TABLE kestrel_probe AS SELECT 0::bigint AS n";

pub const TABLES: [&str; 7] = [
    "kestrel_load",
    "kestrel_probe",
    "kestrel_statement",
    "booking",
    "price",
    "sailing",
    "customer",
];

/// A table's comment, by which it is told from a user's of the same name.
pub const MARK: &str = "Made by tidemark bench, which may change or drop it";

pub const REVISIONS: &str = "SELECT coalesce(sum(revision), 0) FROM price";

pub struct Loaded {
    pub revisions: i64,
    /// Known only if they have just been loaded.
    pub bookings: Option<i64>,
    pub last_booking: i64,
}

/// Unless the tables are there, and whole. Says whether it has loaded them.
pub async fn load(oltp: &Endpoint, job: &Job, progress: &dyn Fn(&str)) -> Result<bool> {
    let client = oltp.connect().await?;
    let mut present = own_tables(&client).await?;
    if job.reload && !present.is_empty() {
        // Asked again under the lock, since a name may pass to another table.
        let names = std::mem::take(&mut present).join(", ");
        client.batch_execute(&format!("BEGIN; LOCK {names}")).await?;
        own_tables(&client).await?;
        client.batch_execute(&format!("DROP TABLE {names}; COMMIT")).await?;
    }
    if !present.contains(&"kestrel_probe") {
        client.batch_execute(&marked(PROBE_TABLE)).await?;
    }
    if job.real_schema && !present.contains(&"kestrel_statement") {
        client.batch_execute(&marked(real_schema::TABLE)).await?;
    }
    if present.contains(&"booking") && !present.contains(&"kestrel_load") {
        return Ok(false);
    }
    progress(&format!("Loading {} bookings.", job.bookings));
    let loading = async {
        if !present.contains(&"booking") {
            create(&client).await?;
        }
        let indexes = SCHEMA.split(";\n").filter_map(Index::made_by).collect();
        Loader { oltp, job, indexes, progress }.run().await
    };
    loading.await.context("cannot load Kestrel's tables; --reload drops them first")?;
    Ok(true)
}

/// Loads the tables if need be, and says what they hold.
pub async fn prepare(oltp: &Endpoint, job: &Job, progress: &dyn Fn(&str)) -> Result<Loaded> {
    let is_new = load(oltp, job, progress).await?;
    let client = oltp.connect().await?;
    real_schema::set(&client, job.real_schema, progress).await?;
    let last_booking = value(&client, "SELECT max(id) FROM booking")
        .await
        .context("Kestrel's tables are empty; use --reload")?;
    let bookings = is_new.then_some(job.bookings);
    Ok(Loaded { revisions: value(&client, REVISIONS).await?, bookings, last_booking })
}

/// All but the bookings and what follows from them, in one transaction.
async fn create(client: &Client) -> Result<()> {
    let statements = SCHEMA.split(";\n").take_while(|it| !it.contains("INSERT INTO booking"));
    let statements = Vec::from_iter(statements.chain([SLICES_TABLE]).map(marked));
    Ok(client.batch_execute(&statements.join(";\n")).await?)
}

/// Those of the tables that exist. It fails if one of the names is taken by anything else, or another's.
async fn own_tables(client: &Client) -> Result<Vec<&'static str>> {
    let mut present = Vec::new();
    for table in TABLES {
        let comment = format!(
            "SELECT CASE WHEN pg_catalog.pg_has_role(relowner, 'USAGE')
                    THEN pg_catalog.obj_description(oid, 'pg_class') END
             FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass('{table}')::pg_catalog.oid"
        );
        let Some(comment) = rows(client, &comment).await?.into_iter().flatten().next() else {
            continue;
        };
        ensure!(
            comment.as_deref() == Some(MARK),
            "this database has a table {table} that bench did not make; \
             name another database with --oltp and --olap"
        );
        present.push(table);
    }
    Ok(present)
}

/// A table gets its mark in the transaction that creates it.
fn marked(statement: &str) -> String {
    match TABLES.iter().find(|table| statement.contains(&format!("CREATE TABLE {table} "))) {
        Some(table) => format!("{statement}; COMMENT ON TABLE {table} IS '{MARK}'"),
        None => statement.to_owned(),
    }
}
