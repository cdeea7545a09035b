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

    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let login: tokio_postgres::Config = cluster.url().parse().unwrap();
    let mut dbt = Command::new(root.join("scripts/python"));
    dbt.args(["-m", "dbt.cli.main", "run"])
        .current_dir(root.join("examples/dbt"))
        .env("TIDEMARK_PACKAGES", "dbt");
    dbt.env("DBT_TARGET_PATH", cluster.dir().join("dbt"))
        .env("DBT_LOG_PATH", cluster.dir().join("dbt"));
    dbt.env("PGHOST", "127.0.0.1").env("PGPORT", login.get_ports()[0].to_string());
    dbt.env("PGUSER", login.get_user().unwrap());
    dbt.env("PGPASSWORD", str::from_utf8(login.get_password().unwrap()).unwrap());
    let sent = async || cluster.metric("query-1", "tidemark_query_rows_sent_total").await;
    let before = sent().await;
    patiently("dbt", run(&mut dbt)).await;
    let stored = cluster.psql("SELECT count(*), sum(containers) FROM marts.load_by_sailing").await;
    assert_eq!((&*stored, sent().await - before), ("3|1200", 3.0));
}
