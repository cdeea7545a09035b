//! The row store against an oracle that shares no code with it: stock PostgreSQL, recovering from
//! the archived log across several failovers, to random positions.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use futures::{StreamExt, TryStreamExt, stream};
use rand::random_range;
use testkit::oracle::Oracle;
use testkit::workload::Workload;
use testkit::{Cluster, try_connect};

const FAILOVERS: usize = 4;
const POSITIONS_AT_ONCE: usize = 4;
const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);

/// How many random positions of each kind are compared. `make test-recovery` asks for more.
fn position_count() -> usize {
    std::env::var("TIDEMARK_POSITIONS").map_or(4, |count| count.parse().expect("a number"))
}

/// Keeps noting how far the log is written, which is usually to the end of a commit record.
async fn sample_positions(url: &str, positions: &mut Vec<Lsn>) -> Infallible {
    loop {
        tokio::time::sleep(SAMPLING_INTERVAL).await;
        let Ok(client) = try_connect(url).await else { continue };
        while let Ok(row) = client.query_one("SELECT pg_current_wal_lsn()::text", &[]).await {
            positions.push(row.get::<_, &str>(0).parse().expect("a position"));
            positions.dedup();
            tokio::time::sleep(SAMPLING_INTERVAL).await;
        }
    }
}

/// Returns, for each failover, a position at which the old primary's transactions were all open.
async fn fail_over_repeatedly(cluster: &Cluster, workload: &mut Workload) -> Vec<Lsn> {
    let mut seams = Vec::new();
    for _ in 0..FAILOVERS {
        workload.wait_for_rounds(1).await;
        cluster.failover().await;
        // The boot's, unless the workload has been quick to ask for another.
        let checkpoint = cluster.psql("SELECT checkpoint_lsn FROM pg_control_checkpoint()").await;
        seams.push(checkpoint.parse().expect("a position"));
    }
    workload.stop().await;
    seams
}

#[tokio::test]
async fn rows_at_equals_stock_recovery_across_failovers() -> Result<()> {
    // Small, so that old positions are read from layers.
    let cluster = Cluster::start_with(&["--memory-table", "8MB"]).await;
    let (url, mut samples) = (cluster.url(), Vec::new());
    let mut workload = Workload::start(&cluster).await;
    let mut positions = tokio::select! {
        seams = fail_over_repeatedly(&cluster, &mut workload) => seams,
        never = sample_positions(&url, &mut samples) => match never {},
    };

    let end = cluster.position().await;
    let oracle = Oracle::of(&cluster).await?;
    positions.extend([oracle.first_position(), end]);
    for _ in 0..position_count() {
        let at_a_commit = samples[random_range(..samples.len())];
        let anywhere = Lsn(random_range(oracle.first_position().0..end.0));
        positions.extend([at_a_commit, Lsn(at_a_commit.0 - 1), anywhere]);
    }
    println!("comparing {} positions up to {end}: {positions:?}", positions.len());
    let checks = stream::iter(positions).map(|at| oracle.check_rows_at(&cluster, at));
    checks.buffer_unordered(POSITIONS_AT_ONCE).try_collect().await
}
