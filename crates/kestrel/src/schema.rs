//! Kestrel's tables and their history.

use anyhow::{Context, Result};

use crate::Job;
use crate::endpoint::{Endpoint, value};

const SCHEMA: &str = include_str!("../../../bench/kestrel/schema.sql");

/// Not Kestrel's: the freshness probes write here.
const PROBE_TABLE: &str = "CREATE TABLE kestrel_probe AS SELECT 0::bigint AS n";

pub struct Loaded {
    pub bookings: i64,
    pub last_booking: i64,
}

pub async fn load(oltp: &Endpoint, job: &Job, progress: impl Fn(&str)) -> Result<Loaded> {
    let client = oltp.connect().await?;
    if job.reload {
        client
            .batch_execute("DROP TABLE IF EXISTS kestrel_probe, booking, price, sailing, customer")
            .await?;
    }
    let exists = async |table| {
        value::<i32>(&client, &format!("SELECT count(to_regclass('{table}'))")).await.map(|n| n > 0)
    };
    if !exists("booking").await? {
        progress(&format!("Loading {} bookings.", job.bookings));
        // One at a time, because VACUUM cannot share a transaction.
        for statement in SCHEMA.replace(":bookings", &job.bookings.to_string()).split(";\n") {
            client
                .batch_execute(statement)
                .await
                .context("cannot load Kestrel's tables; --reload drops them first")?;
        }
    }
    if !exists("kestrel_probe").await? {
        client.batch_execute(PROBE_TABLE).await?;
    }
    let last_booking = value(&client, "SELECT max(id) FROM booking")
        .await
        .context("Kestrel's tables are empty; use --reload")?;
    Ok(Loaded { bookings: value(&client, "SELECT count(*) FROM booking").await?, last_booking })
}
