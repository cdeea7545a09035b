//! Genesis, the state and the boot, against stock PostgreSQL and with no cluster around them.

mod lineage;

use anyhow::{Context, Result};
use node::genesis::InitOptions;
use pgformat::state::{AUTO_CONF_TAG, Outcome, Xid, XidStatus};
use pgformat::wal::{LOG_PAGE_BYTES, SEGMENT_BYTES};
use testkit::oracle::Contents;
use testkit::stock::StockServer;
use tokio_postgres::Client;

use crate::lineage::Lineage;

const LAP: u64 = 1 << 32;

/// Each statement is a transaction of its own.
async fn run(server: &StockServer, database: &str, statements: &[&str]) -> Result<Client> {
    let client = server.connect(database).await?;
    for statement in statements {
        client.batch_execute(statement).await.context(statement.to_string())?;
    }
    Ok(client)
}

async fn select(server: &StockServer, database: &str, query: &str) -> Result<String> {
    let client = server.connect(database).await?;
    Ok(client.query_one(&format!("SELECT ({query})::text"), &[]).await?.try_get(0)?)
}

/// Crashes the server. The standby, the next primary and stock recovery must all have what it had.
async fn fail_over_and_compare(lineage: &mut Lineage) -> Result<()> {
    let before = Contents::of(&lineage.server.config()).await?;
    lineage.crash().await?;
    lineage.compare_files()?;
    Contents::of(&lineage.boot_standby().await?.config()).await?.ensure_same_as(&before)?;
    lineage.boot_primary().await?;
    Contents::of(&lineage.server.config()).await?.ensure_same_as(&before)?;
    lineage.replay_with_stock_tools().await?.ensure_same_as(&before)
}

/// The checkpoint takes 120 bytes, of which 24 are its header.
async fn boot_around(boundary: u64) -> Result<()> {
    let mut lineage = Lineage::begin(InitOptions::default()).await?;
    run(&lineage.server, "postgres", &["CREATE TABLE boots (gap int PRIMARY KEY)"]).await?;
    for (before, gap) in [0, 8, 24, 112, 120, 128].into_iter().enumerate() {
        run(&lineage.server, "postgres", &[&format!("INSERT INTO boots VALUES ({gap})")]).await?;
        lineage.crash().await?;
        lineage.pad(boundary, gap)?;
        let standby = lineage.boot_standby().await?;
        lineage.boot_primary().await?;
        for server in [&standby, &lineage.server] {
            let count = select(server, "postgres", "SELECT count(*) FROM boots").await?;
            assert_eq!(count, (before + 1).to_string(), "gap {gap}");
        }
    }
    run(&lineage.server, "postgres", &["SELECT pg_switch_wal()", "DELETE FROM boots"]).await?;
    fail_over_and_compare(&mut lineage).await
}

#[tokio::test]
async fn the_checkpoint_may_fall_anywhere_around_a_page_boundary() -> Result<()> {
    boot_around(LOG_PAGE_BYTES).await
}

#[tokio::test]
async fn the_checkpoint_may_fall_anywhere_around_a_segment_boundary() -> Result<()> {
    boot_around(SEGMENT_BYTES).await
}

#[tokio::test]
async fn open_transactions_are_lost_and_prepared_ones_are_kept() -> Result<()> {
    let mut lineage = Lineage::begin(InitOptions::default()).await?;
    let _open = run(&lineage.server, "postgres", &[
        "CREATE TABLE t (what text); CREATE TABLE doomed ()",
        "BEGIN; INSERT INTO t VALUES ('a'); SAVEPOINT s; INSERT INTO t VALUES ('b');
         SAVEPOINT r; INSERT INTO t VALUES ('undone'); ROLLBACK TO r; PREPARE TRANSACTION 'kept'",
        "BEGIN; CREATE TABLE never (); INSERT INTO t VALUES ('no'); PREPARE TRANSACTION 'undone'",
        "BEGIN; INSERT INTO t VALUES ('c'); PREPARE TRANSACTION 'over'",
        "COMMIT PREPARED 'over'",
        // More subtransactions than a backend remembers, so that their ids are logged in batches.
        "DO $$ BEGIN FOR i IN 1..100 LOOP
             BEGIN INSERT INTO t VALUES (''); EXCEPTION WHEN OTHERS THEN END;
         END LOOP; END $$",
        "BEGIN; INSERT INTO t VALUES ('open'); SAVEPOINT s; INSERT INTO t VALUES ('open')",
    ])
    .await?;
    fail_over_and_compare(&mut lineage).await?;
    let drop = "BEGIN; DROP TABLE doomed; PREPARE TRANSACTION 'drop'";
    run(&lineage.server, "postgres", &[drop]).await?;
    lineage.fail_over().await?;
    assert_eq!(lineage.state.prepared_count(), 3);

    let ends = ["COMMIT PREPARED 'kept'", "ROLLBACK PREPARED 'undone'", "COMMIT PREPARED 'drop'"];
    run(&lineage.server, "postgres", &ends).await?;
    fail_over_and_compare(&mut lineage).await?;
    assert_eq!(lineage.state.prepared_count(), 0);
    let rows = "SELECT string_agg(what, '' ORDER BY what) FROM t";
    assert_eq!(select(&lineage.server, "postgres", rows).await?, "abc");
    Ok(())
}

#[tokio::test]
async fn databases_relation_maps_and_settings_are_kept() -> Result<()> {
    let mut lineage = Lineage::begin(InitOptions::default()).await?;
    run(
        &lineage.server,
        "template1",
        &[
            "CREATE TABLE kept AS SELECT generate_series(1, 5000) AS n",
            "VACUUM kept",
            "DELETE FROM kept WHERE n > 1000",
            "VACUUM kept",
            "CREATE UNLOGGED TABLE scratch (n serial PRIMARY KEY)",
            "INSERT INTO scratch DEFAULT VALUES",
            "VACUUM FULL pg_class, pg_database",
            "CREATE DATABASE copied STRATEGY file_copy",
            "CREATE DATABASE logged STRATEGY wal_log",
            "CREATE DATABASE dropped",
            "SELECT pg_logical_emit_message(true, 'a', 'b'), pg_create_restore_point('c')",
        ],
    )
    .await?;
    fail_over_and_compare(&mut lineage).await?;

    run(&lineage.server, "copied", &["VACUUM FULL pg_proc", "DROP DATABASE dropped"]).await?;
    fail_over_and_compare(&mut lineage).await?;
    assert_eq!(lineage.state.databases().count(), 5);

    lineage.crash().await?;
    lineage.append_noop(&[AUTO_CONF_TAG, b"work_mem = '7MB'\n"].concat())?;
    lineage.boot_primary().await?;
    assert_eq!(select(&lineage.server, "postgres", "current_setting('work_mem')").await?, "7MB");
    for database in ["template1", "copied", "logged"] {
        run(&lineage.server, database, &["INSERT INTO scratch DEFAULT VALUES"]).await?;
        assert_eq!(select(&lineage.server, database, "SELECT n FROM scratch").await?, "1");
    }
    Ok(())
}

#[tokio::test]
async fn ids_wrap_around_and_old_ones_are_forgotten() -> Result<()> {
    let mut lineage = Lineage::begin(InitOptions {
        first_xid: Some(LAP - 5000),
        first_multixact: Some(u32::MAX - 2500),
        first_multixact_offset: Some(u32::MAX - 4000),
        ..InitOptions::default()
    })
    .await?;
    let first_xid = lineage.state.next_xid();
    run(
        &lineage.server,
        "postgres",
        &[
            "ALTER DATABASE template0 ALLOW_CONNECTIONS true",
            "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id, 0 AS n",
            "CREATE INDEX ON t (id)",
            // A lock and a subtransaction's update make a multixact that decides which version is seen.
            "CREATE PROCEDURE churn() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..1000 LOOP
             PERFORM FROM t WHERE id = i FOR SHARE;
             BEGIN UPDATE t SET n = n + 1 WHERE id = i; EXCEPTION WHEN OTHERS THEN END;
             IF i % 10 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
         END LOOP; END $$",
        ],
    )
    .await?;
    for round in 1..=4 {
        run(&lineage.server, "postgres", &["CALL churn()"]).await?;
        fail_over_and_compare(&mut lineage).await?;
        let sum = select(&lineage.server, "postgres", "SELECT sum(n) FROM t").await?;
        assert_eq!(sum, (900 * round).to_string());
    }
    let xid = Xid(select(&lineage.server, "postgres", "pg_current_xact_id()").await?.parse()?);
    assert!(xid > Xid(LAP));
    assert_eq!(lineage.state.status(first_xid), XidStatus::Ended(Outcome::Committed));
    for id in [u32::MAX - 2500, u32::MAX, 1, 1400] {
        let query =
            format!("SELECT array_agg(xid)::text::int8[] FROM pg_get_multixact_members('{id}')");
        let members = lineage.state.multixact_members(id).context("a multixact is missing")?;
        let ours = format!("{{{},{}}}", members[0].xid, members[1].xid);
        assert_eq!(select(&lineage.server, "postgres", &query).await?, ours);
    }

    for database in ["template0", "template1", "postgres"] {
        run(&lineage.server, database, &["VACUUM FREEZE"]).await?;
    }
    run(&lineage.server, "postgres", &["CALL churn()"]).await?;
    fail_over_and_compare(&mut lineage).await?;
    assert_eq!(lineage.state.status(first_xid), XidStatus::Forgotten);
    assert_eq!(lineage.state.multixact_members(u32::MAX), None);
    for directory in ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"] {
        let files = format!("SELECT string_agg(name, ' ') FROM pg_ls_dir('{directory}') name");
        assert_eq!(select(&lineage.server, "postgres", &files).await?, "0000");
    }
    Ok(())
}
