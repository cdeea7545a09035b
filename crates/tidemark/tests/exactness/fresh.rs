//! The snapshots that query nodes make for DuckDB and pyiceberg have the row store's rows at their position.

use std::process::Stdio;

use testkit::{Cluster, patiently, run};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::churn::{self, Churn};
use crate::outside::script;
use crate::scale;

const NO_CUTS: [&str; 2] = ["--cut-interval", "1h"];

/// Nothing has asked for a cut since the last change.
async fn check(cluster: &Cluster) {
    run(script(cluster, "outside.py").env("FRESH", "1")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_value_comes_from_the_tail() {
    let cluster = Cluster::start_with(&NO_CUTS).await;
    cluster.psql(include_str!("values.sql")).await;
    check(&cluster).await;
}

/// Each step leaves files that other engines would misread, or dead rows that would rename a column.
#[tokio::test(flavor = "multi_thread")]
async fn changes_that_a_cuts_files_do_not_suit() {
    let cluster = Cluster::start_with(&NO_CUTS).await;
    let setup = "
        CREATE TYPE mood AS ENUM ('sad');
        CREATE TABLE t (n int, exact numeric(20, 2), loose numeric, day date, feeling mood);
        INSERT INTO t SELECT n, n * 1e12, n / 4.0, 'epoch', 'sad' FROM generate_series(1, 100) n;
        CREATE TABLE retyped AS TABLE t; CREATE TABLE finer AS TABLE t; CREATE TABLE wider AS TABLE t;
        CREATE TABLE mended AS SELECT n, day FROM t; INSERT INTO mended VALUES (0, 'infinity');
        CREATE TABLE parted (n int, loose numeric) PARTITION BY LIST ((n % 2));
        CREATE TABLE even PARTITION OF parted FOR VALUES IN (0);
        CREATE TABLE odd (gone int, loose numeric, n int); ALTER TABLE odd DROP gone;
        INSERT INTO even VALUES (2, 0.5); INSERT INTO odd VALUES (1e-14, 1), (1, 3)";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    for changes in [
        "ALTER TABLE t ADD late text DEFAULT 'as before'; DELETE FROM t WHERE n % 3 = 0;
         ALTER TABLE retyped ALTER exact TYPE numeric;
         INSERT INTO finer (loose) VALUES (1e-23); INSERT INTO wider (loose) VALUES (1e15);
         INSERT INTO mended SELECT n, CASE n WHEN 0 THEN date '-infinity' END FROM generate_series(0, 9) n;
         ALTER TABLE parted ATTACH PARTITION odd FOR VALUES IN (1); UPDATE parted SET n = 4 WHERE n = 3",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'; DELETE FROM mended WHERE n = 0;
         UPDATE t SET day = 'infinity' WHERE n = 1; TRUNCATE finer; DELETE FROM wider;
         ALTER TABLE parted DETACH PARTITION even",
    ] {
        cluster.psql(changes).await;
        check(&cluster).await;
    }
}

/// With cuts, images and a failover in between.
async fn random_changes(grammar: &'static str) {
    let options = ["--cut-interval", "3s", "--shards", "2", "--query-nodes", "2"];
    let cluster = Cluster::start_with(&options).await;
    let churn = Churn::start(&cluster, grammar, 3).await;
    let mut reader = script(&cluster, "fresh.py");
    let mut reader = reader.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    let mut compare = async || {
        for _ in 0..2 * scale() {
            let line = patiently("a comparison", lines.next_line()).await.unwrap();
            line.expect("the engines have read what the row store has");
        }
    };
    tokio::join!(compare(), churn.wait_for_rounds(scale()));
    tokio::join!(compare(), cluster.compact());
    tokio::join!(compare(), cluster.failover());
    compare().await;
    assert!(reader.try_wait().unwrap().is_none(), "the engines have found a difference");
}

#[tokio::test(flavor = "multi_thread")]
async fn random_writes() {
    random_changes(churn::ROWS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_schema_changes() {
    random_changes(churn::SCHEMAS).await;
}
