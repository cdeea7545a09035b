//! Updates of single rows all over a table, and what the table must hold after them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use testkit::Cluster;
use tokio::time::{Instant, sleep_until};
use tokio_postgres::{Client, Row};

use crate::{Options, Report};

const WRITERS: u32 = 64;

/// How often each id was updated, which is its `v`.
pub type Updated = BTreeMap<i64, i32>;

pub async fn connect(cluster: &Cluster) -> Result<Client> {
    let client = cluster.connect().await;
    client.batch_execute("SET enable_seqscan = off; SET jit = off").await?;
    Ok(client)
}

/// A wait counts from when the update was due. Those that have not begun by the end are left out.
pub async fn scatter(
    cluster: &Cluster,
    rows: u64,
    options: &Options,
    report: &Report,
) -> Result<Updated> {
    let clients = try_join_all((0..WRITERS).map(|_| connect(cluster))).await?;
    let (began, gap) = (Instant::now(), Duration::from_secs(1) / options.rate);
    let end = began + Duration::from_secs(options.seconds);
    let write = async |(number, client): (u32, Client)| -> Result<Vec<(i64, Duration)>> {
        let update = client.prepare("UPDATE t SET v = v + 1 WHERE id = $1").await?;
        let (mut due, mut done) = (began + gap * number, Vec::new());
        while due.max(Instant::now()) < end {
            sleep_until(due).await;
            let id = rand::random_range(0..rows) as i64;
            ensure!(client.execute(&update, &[&id]).await? == 1, "row {id} is not there once");
            done.push((id, due.elapsed()));
            due += gap * WRITERS;
        }
        Ok(done)
    };
    let mut done = try_join_all((0..).zip(clients).map(write)).await?.concat();
    ensure!(!done.is_empty(), "no update was made");

    done.sort_unstable_by_key(|(_, wait)| *wait);
    report.add("commits a second", done.len() as f64 / began.elapsed().as_secs_f64());
    report.add("writers' p99, ms", done[done.len() * 99 / 100].1.as_secs_f64() * 1000.0);
    let mut updated = Updated::new();
    done.iter().for_each(|(id, _)| *updated.entry(*id).or_default() += 1);
    Ok(updated)
}

pub fn check(whose: &str, found: &[Row], updated: &Updated) -> Result<()> {
    let rows = Updated::from_iter(found.iter().map(|row| (row.get(0), row.get(1))));
    ensure!(
        found.len() == updated.len() && rows == *updated,
        "{whose} does not have the {} updated rows as they were committed",
        updated.len()
    );
    Ok(())
}
