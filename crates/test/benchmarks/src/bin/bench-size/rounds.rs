//! Time, scaled: ten seconds' updates in one statement, then a checkpoint, and so on without a pause.

use anyhow::Result;
use pageclient::PageClient;
use testkit::Cluster;

use crate::costs::Counters;
use crate::updates::{self, Updated};
use crate::{Options, Report};

/// A shard publishes this often.
const ROUND_SECONDS: usize = 10;
const REPORTS: u32 = 4;

pub async fn pass(
    cluster: &Cluster,
    rows: u64,
    rounds: u32,
    options: &Options,
    report: &Report,
) -> Result<Updated> {
    let (client, pages) = (updates::connect(cluster).await?, PageClient::new(&cluster.config()));
    let count = (options.rate as usize * ROUND_SECONDS).min(rows as usize);
    let (mut updated, mut before) = (Updated::new(), Counters::read(cluster).await);
    let stretch = (rounds / REPORTS).max(1);
    for round in 1..=rounds {
        let ids = rand::seq::index::sample(&mut rand::rng(), rows as usize, count);
        let ids = Vec::from_iter(ids.iter().map(|id| id as i64));
        client.execute("UPDATE t SET v = v + 1 WHERE id = ANY ($1)", &[&ids]).await?;
        ids.into_iter().for_each(|id| *updated.entry(id).or_default() += 1);
        pages.checkpoint(cluster.position().await, false).await?;
        if round % stretch == 0 {
            let now = Counters::read(cluster).await;
            now.report_rounds(&before, round - stretch + 1..=round, report);
            before = now;
        }
    }
    Ok(updated)
}
