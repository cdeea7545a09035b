//! The same SQL on both endpoints of a real cluster.

use testkit::differential::generate::{self, LANES, Tally, seeds};
use testkit::differential::{self, Endpoint, run_script, tpch};
use testkit::{Cluster, connect};
use tokio_postgres::Client;

async fn endpoints(cluster: &Cluster, database: &str) -> (Client, Client) {
    let url = cluster.url();
    let rows = connect(&format!("{}{database}", url.strip_suffix("postgres").unwrap())).await;
    (rows, cluster.connect_olap_to(database).await)
}

#[tokio::test]
async fn scripts_get_the_same_answers() {
    let cluster = Cluster::start().await;
    let mut differences = vec![];
    for (index, script) in differential::scripts().iter().enumerate() {
        cluster.psql(&format!("CREATE DATABASE script_{index}")).await;
        let (rows, columns) = endpoints(&cluster, &format!("script_{index}")).await;
        rows.batch_execute(&differential::data()).await.unwrap();
        // Half read the tail, and half Parquet.
        if index % 2 == 0 {
            cluster.checkpoint().await;
        }
        differences.extend(run_script(script, &rows, &mut &columns).await);
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn generated_queries_get_the_same_answers() {
    let cluster = Cluster::start().await;
    let lane = async |lane| {
        cluster.psql(&generate::create_database(lane)).await;
        let (rows, columns) = endpoints(&cluster, &format!("lane_{lane}")).await;
        let cut = async || _ = cluster.checkpoint().await;
        generate::run_lane(lane, seeds(1500), &rows, &mut &columns, cut).await
    };
    Tally::conclude(futures::future::join_all((0..LANES).map(lane)).await);
}

#[tokio::test]
async fn tpch_gets_the_same_answers_after_updates_and_deletes() {
    let cluster = Cluster::start().await;
    let rows = cluster.connect().await;
    tpch::load(&rows).await;
    cluster.checkpoint().await;
    tpch::change(&rows).await;
    let differences = tpch::compare(&rows, &mut &cluster.connect_olap().await).await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn a_parent_is_read_with_or_without_its_children() {
    let cluster = Cluster::start().await;
    let (rows, columns) = (cluster.connect().await, cluster.connect_olap().await);
    let setup = "CREATE TABLE parent AS SELECT 1 AS n; CREATE TABLE heir () INHERITS (parent);
        CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT;
        INSERT INTO heir VALUES (2); INSERT INTO whole VALUES (3)";
    rows.batch_execute(setup).await.unwrap();
    for sql in
        ["TABLE parent", "TABLE ONLY parent", "SELECT * FROM whole, parent WHERE parent.n = 2"]
    {
        let (expected, actual) = ((&rows).ask(sql).await, (&columns).ask(sql).await);
        assert_eq!(differential::difference(sql, &expected, &actual), None);
    }
    assert_eq!((&columns).ask("TABLE ONLY whole").await.code(), Some("0A000"));
}
