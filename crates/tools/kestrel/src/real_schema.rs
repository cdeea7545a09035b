//! The job's variant: what an application's database has, and Kestrel's leaves out.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_postgres::{Client, Error};

use crate::Run;
use crate::endpoint::rows;

/// The long transaction writes here.
pub const TABLE: &str = "CREATE TABLE kestrel_statement (line integer, sailing_id integer)";

const INDEX: &str = "kestrel_cancelled";
const ADD: &str = "
    ALTER TABLE booking ADD CONSTRAINT kestrel_sailing FOREIGN KEY (sailing_id) REFERENCES sailing,
                        ADD CONSTRAINT kestrel_customer FOREIGN KEY (customer_id) REFERENCES customer;
    CREATE INDEX kestrel_cancelled ON booking (cancelled_at) WHERE status = 'cancelled'";
const REMOVE: &str = "
    ALTER TABLE booking DROP CONSTRAINT IF EXISTS kestrel_sailing, DROP CONSTRAINT IF EXISTS kestrel_customer;
    DROP INDEX kestrel_cancelled";

/// Beyond 64, PostgreSQL's snapshots no longer list them.
const SAVEPOINTS: usize = 100;
const OPEN_FOR: Duration = Duration::from_secs(60);

/// Gives `booking` the keys and the index, or takes back those of an earlier run.
pub async fn set(client: &Client, is_wanted: bool, progress: impl Fn(&str)) -> Result<()> {
    let find = format!(
        "SELECT 1 FROM pg_catalog.pg_index WHERE indrelid = 'booking'::pg_catalog.regclass::pg_catalog.oid
         AND indexrelid = pg_catalog.to_regclass('{INDEX}')::pg_catalog.oid"
    );
    if rows(client, &find).await?.is_empty() != is_wanted {
        return Ok(());
    }
    let (verb, change) = if is_wanted { ("Adding", ADD) } else { ("Removing", REMOVE) };
    progress(&format!("{verb} the foreign keys and the partial index of --real-schema."));
    client.batch_execute(change).await.context("cannot change Kestrel's tables; use --reload")
}

/// One long transaction after another, until the run ends.
pub async fn keep_a_transaction_open(run: Arc<Run>) {
    while Instant::now() < run.end
        && let Ok(client) = timeout_at(run.end, run.oltp.reconnect()).await
    {
        if let Err(error) = write_statement(&client, run.end.min(Instant::now() + OPEN_FOR)).await {
            run.tally.error(anyhow::Error::from(error));
            sleep_until(run.end.min(Instant::now() + Duration::from_secs(1))).await;
        }
    }
}

async fn write_statement(client: &Client, until: Instant) -> Result<(), Error> {
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    for line in 1..=SAVEPOINTS {
        let insert = format!(
            "SAVEPOINT line; INSERT INTO kestrel_statement SELECT {line}, id FROM sailing WHERE id = {line}; RELEASE line"
        );
        client.batch_execute(&insert).await?;
    }
    sleep_until(until).await;
    client.batch_execute("COMMIT").await
}
