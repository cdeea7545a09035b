//! The programs in `examples/`, as its README runs them.

use std::path::Path;

use testkit::{Cluster, patiently, run, try_connect, wait_until};
use tokio::process::Command;

#[tokio::test]
async fn the_examples_work_through_a_failover() {
    let cluster = Cluster::start().await;
    let status = cluster.dir().join("cluster.json");
    std::fs::write(&status, cluster.tidemark(&["status", "--json"]).await).unwrap();
    let example = async |name: &str| {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut python = Command::new(root.join("scripts/python"));
        patiently(name, run(python.arg(root.join("examples").join(name)).arg(&status))).await
    };

    let fail_over = async {
        wait_until("a booking", async || {
            let Ok(client) = try_connect(&cluster.url()).await else { return false };
            client.query_one("SELECT FROM booking LIMIT 1", &[]).await.is_ok()
        })
        .await;
        cluster.failover().await
    };
    tokio::join!(example("book_with_retries.py"), fail_over);
    let booked = "SELECT count(*), sum(containers), (SELECT sum(booked) FROM sailing) FROM booking";
    assert_eq!(cluster.psql(booked).await, "600|1200|1200");

    assert!(example("pricing_job.py").await.contains("Sailing 3 now costs 1500.00."));
    cluster.checkpoint().await;
    assert!(example("duckdb_on_the_lake.py").await.contains("Sailing 2 has 400 containers."));
}
