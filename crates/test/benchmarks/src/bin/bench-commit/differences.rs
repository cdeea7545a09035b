//! What the feed costs: all rows at once, small steps under load, and a backlog in one step.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use feed::{FeedClient, Known, ReadAt, Request};
use rows::Cursor;
use testkit::Cluster;

use crate::workload::Database;
use crate::{Options, cores, start_cluster};

const STEP: Duration = Duration::from_millis(20);

/// A reader that only counts.
#[derive(Clone, Default)]
struct Tally {
    cursor: Cursor,
    catalog: Option<Arc<rows::Catalog>>,
    born: usize,
    ended: usize,
}

impl Tally {
    /// Returns the seconds that it took.
    async fn advance(&mut self, feed: &FeedClient, to: ReadAt) -> Result<f64> {
        let started = Instant::now();
        let known = self.catalog.clone().map_or(Known::Nothing, Known::AtStart);
        let mut diff =
            feed.diff(Request { known, ..Request::new(self.cursor.clone(), to) }).await?;
        self.catalog = Some(diff.catalog.clone());
        while let Some(changes) = diff.next().await? {
            self.born += changes.born.len();
            self.ended += changes.ended.len();
        }
        self.cursor = diff.into_cursor();
        Ok(started.elapsed().as_secs_f64())
    }
}

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--replicas", "1"]).await;
    let (url, feed) = (cluster.url(), FeedClient::new(&cluster.config()));
    let mut database = Database::create(options, &url, options.bookings).await?;
    let mut table =
        vec![format!("Differences from one pageserver, {} bookings:", options.bookings)];

    let (mut stepper, loaded) = (Tally::default(), ReadAt::exactly(cluster.position().await));
    feed.catalog(loaded).await?;
    let seconds = stepper.advance(&feed, loaded).await?;
    let (rows, mut leaper) = (stepper.born, stepper.clone());
    table.push(format!("  all {rows} rows: {seconds:.2} s"));

    let load = database.mix(4 * cores(), Some(options.rate()), options.run_time());
    let (outcome, cores_alone) = with_cores(&cluster, load.run(&url)).await;
    database.record(&outcome?, 0);
    let end = ReadAt::exactly(cluster.position().await);
    let seconds = stepper.advance(&feed, end).await?;
    let (born, ended) = (stepper.born - rows, stepper.ended);
    table.push(format!("  a backlog of {born} rows born and {ended} ended: {seconds:.2} s"));

    let mut steps = Vec::new();
    let follow = async {
        loop {
            let next = tokio::time::sleep(STEP);
            steps.push(stepper.advance(&feed, ReadAt::at_least(Default::default())).await?);
            next.await;
        }
    };
    let both = async {
        tokio::select! {
            outcome = load.run(&url) => outcome,
            failure = follow => failure,
        }
    };
    let (outcome, cores_with_steps) = with_cores(&cluster, both).await;
    let outcome = outcome?;
    database.record(&outcome, 0);
    steps.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| steps[(steps.len() - 1) * percent / 100] * 1000.0);
    table.push(format!(
        "  a step every {STEP:?} at {:.0} tps: p50 {p50:.1} ms, p99 {p99:.1} ms; \
         the pageserver used {cores_with_steps:.2} cores, against {cores_alone:.2} with no reader",
        outcome.writes_per_second
    ));

    leaper.advance(&feed, ReadAt::exactly(cluster.position().await)).await?;
    let count =
        "SELECT sum(count) FROM (SELECT count(*) FROM booking UNION ALL SELECT count(*) FROM price
        UNION ALL SELECT count(*) FROM sailing UNION ALL SELECT count(*) FROM customer) AS counts";
    let (found, expected) =
        (leaper.born - leaper.ended, cluster.psql(count).await.parse::<usize>()?);
    ensure!(found == expected, "the differences add up to {found} rows, not {expected}");
    Ok(table)
}

/// Also gives the cores that the pageserver used meanwhile.
async fn with_cores<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (T, f64) {
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = format!("/proc/{}/stat", cluster.status().await.node("pageserver-1").pids[0]);
    let ticks = || -> f64 {
        let fields = std::fs::read_to_string(&stat).unwrap_or_default();
        let user_and_system = fields.split(' ').skip(13).take(2);
        user_and_system.filter_map(|ticks| ticks.parse::<f64>().ok()).sum()
    };
    let (before, started) = (ticks(), Instant::now());
    let outcome = work.await;
    (outcome, (ticks() - before) / TICKS_PER_SECOND / started.elapsed().as_secs_f64())
}
