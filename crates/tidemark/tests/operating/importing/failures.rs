//! An import that fails says why, and harms no database of the cluster's.

use testkit::{Cluster, Ports, psql, wait_until};

use super::{
    DATABASES, HALTING_SHOP, PASSWORD, complaint_of, halted_import, stock_source, with_database,
};

#[tokio::test]
async fn an_import_that_fails_says_why_and_leaves_no_database() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let fails = async |url: &str, expected: &str| {
        let said = cluster.try_tidemark(&["import", url]).await.unwrap_err();
        let last = said.lines().last().unwrap();
        assert!(last.starts_with("error: ") && last.contains(expected), "{said}");
        assert!(!said.contains(PASSWORD));
    };
    fails("shop", "must be a URL").await;
    fails(&source.replace(PASSWORD, "wrong"), "password authentication failed").await;

    // The row is valid only where it is now.
    let script = format!(
        "CREATE DATABASE shop; \\connect shop \n\
         CREATE TABLE t (n int CHECK (inet_server_port() = {})); INSERT INTO t VALUES (1)",
        ports.base
    );
    psql(&source, &script).await;
    fails(&with_database(&source, "shop"), "cannot copy public.t: ERROR: new row").await;
    assert_eq!(cluster.psql("SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
}

#[tokio::test]
async fn an_unfinished_import_is_out_of_sight_and_undoes_only_its_own_work() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, HALTING_SHOP).await;
    let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));

    // Somebody commits to a database of that name meanwhile: one that is new, and one that was empty.
    for (before, meanwhile) in [("", "CREATE DATABASE shop"), ("CREATE DATABASE shop", "")] {
        cluster.psql(before).await;
        let import = halted_import(&cluster, &source).await;
        cluster.psql(meanwhile).await;
        psql(&copy, "CREATE TABLE mine AS SELECT 7 AS n").await;
        cluster.psql("DROP ROLE brake").await;
        complaint_of(import).await;
        assert_eq!(psql(&copy, "TABLE mine").await, "7");
        assert_eq!(cluster.psql(DATABASES).await, "postgres shop");
        cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
    }

    halted_import(&cluster, &source).await.kill().await.unwrap();
    cluster.psql("DROP ROLE brake").await;
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE datname LIKE 'tidemark%'";
    wait_until("its sessions to end", async || cluster.psql(sessions).await == "0").await;
    cluster.tidemark(&["import", &shop]).await;
    assert_eq!(cluster.psql(DATABASES).await, "postgres shop");
}

#[tokio::test]
async fn a_database_whose_name_is_dots_is_not_taken_for_empty() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    cluster.psql("CREATE DATABASE \"..\"").await;
    psql(&with_database(&cluster.url(), ".."), "CREATE TABLE mine ()").await;
    let said = cluster.try_tidemark(&["import", &source, "--database", ".."]).await.unwrap_err();
    assert!(said.contains(".. is not empty"), "{said}");
}

#[tokio::test]
async fn an_import_that_is_killed_as_it_names_the_copy_does_not_finish_later() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE DATABASE shop").await;
    cluster.psql("CREATE DATABASE brake").await;
    let brake = cluster.connect().await;
    brake.batch_execute("BEGIN; ALTER DATABASE brake RENAME TO shop").await.unwrap();
    let mut import = cluster.command(&["import", &with_database(&source, "shop")]).spawn().unwrap();
    let waiting =
        "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'RENAME'";
    wait_until("the last step", async || !cluster.psql(waiting).await.is_empty()).await;
    let its =
        format!("SELECT pid FROM pg_stat_activity WHERE pid = {}", cluster.psql(waiting).await);
    import.kill().await.unwrap();
    brake.batch_execute("ROLLBACK").await.unwrap();
    wait_until("its session to end", async || cluster.psql(&its).await.is_empty()).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
}
