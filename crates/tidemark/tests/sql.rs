//! The same SQL on both endpoints of a real cluster.

use testkit::differential::generate::{Tally, seeds};
use testkit::differential::{self, run_script, tpch};
use testkit::{Cluster, connect, psql};
use tokio_postgres::Client;

/// Both endpoints of a new database with the tables of `data.sql`.
async fn database(cluster: &Cluster, name: &str) -> (Client, Client) {
    cluster.psql(&format!("CREATE DATABASE {name}")).await;
    let url = cluster.url();
    let rows = connect(&format!("{}{name}", url.strip_suffix("postgres").unwrap())).await;
    rows.batch_execute(&differential::data()).await.unwrap();
    (rows, cluster.connect_olap_to(name).await)
}

#[tokio::test]
async fn scripts_get_the_same_answers() {
    let cluster = Cluster::start().await;
    let mut differences = vec![];
    for (index, script) in differential::scripts().iter().enumerate() {
        let (rows, columns) = database(&cluster, &format!("script_{index}")).await;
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
    let (rows, columns) = database(&cluster, "generated").await;
    cluster.checkpoint().await;
    let mut tally = Tally::default();
    tally.run(seeds(1000), &rows, &mut &columns).await;
    tally.conclude();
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
async fn the_system_catalogs_describe_tables_alike() {
    let cluster = Cluster::start().await;
    let rows = cluster.connect().await;
    rows.batch_execute(&differential::data()).await.unwrap();
    let more = r#"CREATE SCHEMA other;
        CREATE TABLE other."Odd" ("select" int, at timestamptz(3), span interval day to second(2), PRIMARY KEY (at, "select"));
        CREATE VIEW cheap AS SELECT id, price FROM item WHERE price < 10;
        CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM item"#;
    rows.batch_execute(more).await.unwrap();
    for script in [
        r"\dt",
        r"\d",
        r"\dt other.*",
        r"\dn",
        r"\dv",
        r"\d edge",
        r"\d shop",
        r"\d cheap",
        r"\d total",
        r#"\d other."Odd""#,
        "SELECT table_schema, table_name, table_type FROM information_schema.tables
         WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2",
        "SELECT column_name, ordinal_position, is_nullable, data_type, character_maximum_length,
                numeric_precision, numeric_scale, udt_name
         FROM information_schema.columns WHERE table_name IN ('edge', 'shop') ORDER BY table_name, 2",
        r#"SELECT attname, atttypid::regtype, attrelid::regclass, to_regclass('nowhere') FROM pg_attribute
           WHERE attrelid IN ('public.item'::regclass, 'other."Odd"'::regclass) AND attnum > 0 ORDER BY 3, attnum"#,
    ] {
        assert_eq!(psql(&cluster.olap_url(), script).await, psql(&cluster.url(), script).await, "{script}");
    }
}
