//! The analysts: the queries of `queries.sql`, by their shares.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, timeout_at};
use tokio_postgres::Client;

use crate::Run;
use crate::checks::Sample;
use crate::endpoint::{rows, value};
use crate::schedule::{Schedule, draw_sailing, draw_weighted};
use crate::tally::Kind;

pub struct Query {
    pub name: &'static str,
    share: u32,
    pub sql: &'static str,
}

pub static QUERIES: LazyLock<Vec<Query>> = LazyLock::new(|| {
    let query = |section: &'static str| {
        let (heading, sql) = section.split_once('\n')?;
        let (name, share) = heading.split_once('%')?.0.split_once(' ')?;
        Some(Query { name, share: share.parse().ok()?, sql: sql.trim() })
    };
    include_str!("../../../../bench/kestrel/queries.sql")
        .split("\n\n-- ")
        .skip(1)
        .filter_map(query)
        .collect()
});

impl Query {
    /// It returns no row in any consistent snapshot.
    pub fn is_audit(&self) -> bool {
        self.name == "audit"
    }

    /// The first three queries serve pricing, and the others are scans.
    pub fn is_scan(&self) -> bool {
        QUERIES[3..].iter().any(|scan| scan.name == self.name)
    }
}

pub async fn work(mut client: Client, run: Arc<Run>, schedule: Arc<Schedule>, mut rng: SmallRng) {
    while let Some(due) = schedule.next().await {
        let query = draw_weighted(&QUERIES, |query| query.share, &mut rng);
        let sql = query.sql.replace(":sailing", &draw_sailing(&mut rng).to_string());
        let sql = sql.replace(":origin", &format!("'P{}'", rng.random_range(0..=60)));
        if let Err(error) = ask(&client, &run, query, sql, due).await {
            run.tally.error(error.context(query.name));
            let Ok(again) = timeout_at(run.end, run.olap.reconnect()).await else { return };
            client = again;
        }
    }
}

async fn ask(
    client: &Client,
    run: &Run,
    query: &'static Query,
    sql: String,
    due: Instant,
) -> Result<()> {
    let is_sampled = run.samples.wants(query);
    // The row store is asked later, and must be told the position and what `now()` was.
    if is_sampled {
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    }
    let answer = rows(client, &sql).await?;
    run.tally.record(Kind::Query(query.name), due.elapsed());
    if run.olap_is_tidemark {
        let waited_ms: f64 = value(client, "SHOW tidemark.last_wait").await?;
        run.tally.record(Kind::FreshnessWait, Duration::try_from_secs_f64(waited_ms / 1e3)?);
    }
    if query.is_audit() {
        run.tally.audited(&answer);
    }
    if is_sampled {
        let position = value(client, "SELECT tidemark_position()").await?;
        let now: String = value(client, "SELECT now()").await?;
        client.batch_execute("COMMIT").await?;
        let sql = sql.replace("now()", &format!("timestamptz '{now}'"));
        run.samples.add(Sample { query, sql, position, answer });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_query_of_the_file_is_found() {
        assert_eq!(
            QUERIES.iter().map(|query| query.share).collect::<Vec<_>>(),
            [50, 25, 15, 5, 4, 1]
        );
        assert!(
            QUERIES[5].is_audit() && QUERIES.iter().all(|query| query.sql.starts_with("SELECT"))
        );
    }
}
