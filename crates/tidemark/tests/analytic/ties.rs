//! Other engines find no part of a transaction while a table that it wrote is held back without it.

use testkit::{Cluster, wait_until};

use crate::answer;

/// How many rows another engine finds, or `None` if it is told to try again.
async fn rows(cluster: &Cluster, table: &str) -> Option<u64> {
    match cluster.snapshot_summary(table).await {
        Ok(summary) => Some(summary["total-records"].as_str().unwrap().parse().unwrap()),
        Err(why) if why.contains("try again") => None,
        Err(why) => panic!("{why}"),
    }
}

async fn cluster_with(tables: &[&str], more: &str) -> Cluster {
    let cluster = Cluster::start_engine_alone(&["--cut-interval", "200ms", "--shards", "2"]).await;
    let create = |table| format!("CREATE TABLE {table} (n integer UNIQUE, note text);");
    cluster.psql(&format!("{}{more}", String::from_iter(tables.iter().map(create)))).await;
    cluster.checkpoint().await;
    cluster
}

/// Has one cut begin with all of these transactions, and not finish the `slow` tables.
async fn commit_beside_slow(cluster: &Cluster, slow: &[&str], transactions: &[&str]) {
    let writer = cluster.connect().await;
    cluster.hold_transcoder();
    answer(&writer, "SELECT pg_current_xact_id()").await;
    cluster.held_transcoder().await;
    for transaction in transactions {
        answer(&writer, transaction).await;
    }
    // The cut's position may come from any replica, and only the uploader tells of commits.
    let position = Some(cluster.position().await);
    for member in cluster.config().with_role(node::Role::Pageserver) {
        let has_them = async || cluster.status_of(&member.name).await.consumed >= position;
        wait_until("each replica to apply them", has_them).await;
    }
    cluster.hold_tables(slow).await;
}

#[tokio::test]
async fn a_table_that_stays_behind_its_transaction_is_refused() {
    let torn = ["plain", "sub", "prepared", "emptied", "beside_ddl", "part"];
    let tables = [&torn[..], &["receipt", "dropped", "alone", "locked"]].concat();
    let more = "
        CREATE TABLE parent (LIKE part) PARTITION BY LIST (n);
        ALTER TABLE parent ATTACH PARTITION part DEFAULT;
        INSERT INTO emptied VALUES (1); INSERT INTO locked VALUES (1)";
    let cluster = cluster_with(&tables, more).await;
    let transactions = [
        "INSERT INTO plain VALUES (1); INSERT INTO receipt VALUES (1)",
        "BEGIN; INSERT INTO receipt VALUES (2); SAVEPOINT s; INSERT INTO sub VALUES (1); COMMIT",
        "BEGIN; INSERT INTO prepared VALUES (1); INSERT INTO receipt VALUES (3); PREPARE TRANSACTION 'p'",
        "COMMIT PREPARED 'p'",
        "TRUNCATE emptied; INSERT INTO receipt VALUES (4)",
        "INSERT INTO beside_ddl VALUES (1); DROP TABLE dropped",
        "INSERT INTO parent VALUES (1); INSERT INTO receipt VALUES (5)",
        // Neither a long value, nor a lock, nor what is rolled back ties a table to another.
        "INSERT INTO alone SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 999) n",
        "INSERT INTO locked VALUES (2)",
        "SELECT FROM locked FOR UPDATE; INSERT INTO receipt VALUES (6)",
        "BEGIN; INSERT INTO receipt VALUES (7); SAVEPOINT s; DELETE FROM alone; ROLLBACK TO s; COMMIT",
    ];
    commit_beside_slow(&cluster, &[&torn[..], &["alone", "locked"]].concat(), &transactions).await;

    wait_until("the receipts", async || rows(&cluster, "receipt").await == Some(7)).await;
    for table in torn.into_iter().chain(["parent"]) {
        assert_eq!(rows(&cluster, table).await, None, "{table}");
    }
    assert_eq!([rows(&cluster, "alone").await, rows(&cluster, "locked").await], [Some(0), Some(1)]);

    cluster.release_transcoder();
    cluster.checkpoint().await;
    for table in torn.into_iter().chain(["parent"]) {
        assert_eq!(rows(&cluster, table).await, Some((table != "emptied").into()), "{table}");
    }
}

#[tokio::test]
async fn tables_of_one_transaction_wait_for_each_other_and_no_other_does() {
    let cluster = cluster_with(&["scan", "receipt", "queue", "bystander"], "").await;
    let transactions = [
        "INSERT INTO scan VALUES (1); INSERT INTO receipt VALUES (1); INSERT INTO queue VALUES (1)",
        "DELETE FROM queue",
        "INSERT INTO bystander VALUES (1)",
    ];
    commit_beside_slow(&cluster, &["scan"], &transactions).await;

    wait_until("the bystander", async || rows(&cluster, "bystander").await == Some(1)).await;
    let (receipt, scan) = (rows(&cluster, "receipt").await, rows(&cluster, "scan").await);
    // On a stalled machine the wait may be over. A refusal is then right, but only beside the receipt.
    let is_over = rows(&cluster, "receipt").await == Some(1);
    assert!(
        (receipt, scan) == (Some(0), Some(0)) || is_over && scan.is_none(),
        "{receipt:?} receipts and {scan:?} scans"
    );

    cluster.release_transcoder();
    cluster.checkpoint().await;
    assert_eq!([rows(&cluster, "receipt").await, rows(&cluster, "scan").await], [Some(1); 2]);
}

#[tokio::test]
async fn a_table_that_would_be_refused_while_it_waits_does_not_wait() {
    let cluster = cluster_with(&["scan", "receipt", "staging", "bystander"], "").await;
    let tie = "INSERT INTO scan VALUES (NULL); INSERT INTO receipt VALUES (NULL)";
    let changes = [
        "INSERT INTO staging TABLE receipt; INSERT INTO receipt VALUES (NULL); TRUNCATE staging",
        "ALTER TABLE receipt ADD extra integer",
    ];
    for (change, round) in changes.into_iter().zip(1..) {
        let transactions = [tie, change, "INSERT INTO bystander VALUES (NULL)"];
        commit_beside_slow(&cluster, &["scan"], &transactions).await;
        wait_until("the bystander", async || rows(&cluster, "bystander").await == Some(round))
            .await;
        assert_eq!(rows(&cluster, "receipt").await, Some(round + 1), "{change}");
        assert_eq!(rows(&cluster, "scan").await, None, "{change}");
        cluster.release_transcoder();
        cluster.checkpoint().await;
    }
}

#[tokio::test]
async fn a_temporary_table_ties_nothing() {
    let cluster = cluster_with(&["loaded", "bystander"], "").await;
    let transactions = [
        "CREATE TEMP TABLE staging ON COMMIT DROP AS SELECT 1 AS n; INSERT INTO loaded TABLE staging",
        "INSERT INTO bystander VALUES (1)",
    ];
    commit_beside_slow(&cluster, &["loaded"], &transactions).await;

    wait_until("the bystander", async || rows(&cluster, "bystander").await == Some(1)).await;
    assert_eq!(rows(&cluster, "loaded").await, Some(0));
}
