//! Kestrel's tables and their history.

use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio_postgres::Client;

use crate::Job;
use crate::endpoint::{Endpoint, rows, value};

const SCHEMA: &str = include_str!("../../../../bench/kestrel/schema.sql");

/// Not Kestrel's: the freshness probes write here.
const PROBE_TABLE: &str = "CREATE TABLE kestrel_probe AS SELECT 0::bigint AS n";

pub const TABLES: [&str; 5] = ["kestrel_probe", "booking", "price", "sailing", "customer"];

/// A table's comment, by which it is told from a user's of the same name.
pub const MARK: &str = "Made by tidemark bench, which may change or drop it";

pub const REVISIONS: &str = "SELECT coalesce(sum(revision), 0) FROM price";

/// Small, so that the table stays in nearly the order of its history.
const SLICE_ROWS: i64 = 10_000;
const LOADERS_MAX: i64 = 8;

pub struct Loaded {
    pub revisions: i64,
    pub bookings: i64,
    pub last_booking: i64,
}

pub async fn load(oltp: &Endpoint, job: &Job, progress: impl Fn(&str)) -> Result<Loaded> {
    let client = oltp.connect().await?;
    let mut present = own_tables(&client).await?;
    if job.reload && !present.is_empty() {
        // Asked again under the lock, since a name may pass to another table.
        let names = std::mem::take(&mut present).join(", ");
        client.batch_execute(&format!("BEGIN; LOCK {names}")).await?;
        own_tables(&client).await?;
        client.batch_execute(&format!("DROP TABLE {names}; COMMIT")).await?;
    }
    if !present.contains(&"booking") {
        progress(&format!("Loading {} bookings.", job.bookings));
        create(oltp, &client, job.bookings)
            .await
            .context("cannot load Kestrel's tables; --reload drops them first")?;
    }
    if !present.contains(&"kestrel_probe") {
        client.batch_execute(&marked(PROBE_TABLE)).await?;
    }
    let last_booking = value(&client, "SELECT max(id) FROM booking")
        .await
        .context("Kestrel's tables are empty; use --reload")?;
    let revisions = value(&client, REVISIONS).await?;
    Ok(Loaded {
        revisions,
        bookings: value(&client, "SELECT count(*) FROM booking").await?,
        last_booking,
    })
}

async fn create(oltp: &Endpoint, client: &Client, bookings: i64) -> Result<()> {
    client.batch_execute(&format!("SET max_parallel_maintenance_workers = {LOADERS_MAX}")).await?;
    // One at a time, because VACUUM cannot share a transaction.
    for statement in SCHEMA.split(";\n") {
        if statement.contains("INSERT INTO booking") {
            insert_history(oltp, statement, bookings).await?;
            let restart = format!("ALTER TABLE booking ALTER id RESTART {}", bookings + 1);
            client.batch_execute(&restart).await?;
        } else {
            client.batch_execute(&marked(statement)).await?;
        }
    }
    Ok(())
}

/// Runs the schema's `insert` in slices, on several connections. Each row gets the id that it would have had.
async fn insert_history(oltp: &Endpoint, insert: &str, bookings: i64) -> Result<()> {
    let insert = insert
        .replacen("booking (", "booking (id, ", 1)
        .replacen("SELECT ", "SELECT n, ", 1)
        .replace("(1, :bookings)", "($1::bigint, $2::bigint)")
        .replace(":bookings", &bookings.to_string());
    let next = AtomicI64::new(1);
    let load = async |_| {
        let client = oltp.connect().await?;
        client.batch_execute("BEGIN").await?;
        let insert = client.prepare(&insert).await?;
        loop {
            let first = next.fetch_add(SLICE_ROWS, Ordering::Relaxed);
            if first > bookings {
                return anyhow::Ok(client);
            }
            client.execute(&insert, &[&first, &bookings.min(first + SLICE_ROWS - 1)]).await?;
        }
    };
    let clients =
        try_join_all((0..(bookings / SLICE_ROWS).clamp(1, LOADERS_MAX)).map(load)).await?;
    // Only now, so that a load which is interrupted leaves no history with gaps.
    try_join_all(clients.iter().map(|client| client.batch_execute("COMMIT"))).await?;
    Ok(())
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
