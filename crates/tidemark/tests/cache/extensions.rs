//! What an extension builds without WAL survives eviction and a failover.

use testkit::Cluster;
use tokio_postgres::error::SqlState;

use crate::{FILL, SUM, TINY, compile};

#[tokio::test]
async fn indexes_that_are_logged_late_or_never_are_whole() {
    let library = compile("careless_index.c").await;
    let cluster = Cluster::start_with(TINY).await;
    // conda-forge has no rum, which logs its pages only when it has built them all. So does GIN.
    let (extension, late) = if testkit::is_18() { ("btree_gin", "gin") } else { ("rum", "rum") };
    let mut setup = format!(
        "CREATE EXTENSION {extension}; CREATE EXTENSION bloom;
         CREATE FUNCTION careless(internal) RETURNS index_am_handler LANGUAGE c AS '{}', 'careless_handler';
         CREATE ACCESS METHOD careless TYPE INDEX HANDLER careless;
         CREATE OPERATOR CLASS careless_ops DEFAULT FOR TYPE int USING careless
             AS OPERATOR 1 =, FUNCTION 1 hashint4(int);",
        library.display()
    );
    let unknown = format!("{setup} CREATE TABLE t (b int); CREATE INDEX ON t USING careless (b)");
    let refusal = cluster.connect().await.batch_execute(&unknown).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "{refusal:?}");
    let vouch = "SET tidemark.logging_access_methods = bloom, rum, careless;";
    setup += vouch;

    let fill = |table| {
        format!("INSERT INTO {table} SELECT n % 100, n % 50 FROM generate_series(1, 50000) n;")
    };
    for (kind, table) in [("", "kept"), ("UNLOGGED", "emptied")] {
        setup += &format!(
            "CREATE {kind} TABLE {table} (a int, b int); {}
             CREATE INDEX ON {table} USING {late} (a); CREATE INDEX CONCURRENTLY ON {table} USING careless (b);
             BEGIN; REINDEX TABLE {table}; ROLLBACK;",
            fill(table)
        );
    }
    cluster.psql(&setup).await;
    let search = async |table| {
        let count = |condition| format!("SELECT count(*) FROM {table} WHERE {condition};");
        cluster
            .psql(&format!(
                "{vouch} SET enable_seqscan = off; {} {}",
                count("a = 7"),
                count("b = 7")
            ))
            .await
    };
    for rebuild in [
        "",
        "REINDEX TABLE kept; BEGIN; TRUNCATE emptied; PREPARE TRANSACTION 't'; COMMIT PREPARED 't'",
    ] {
        cluster.psql(rebuild).await;
        cluster.cold_failover().await;
        cluster.psql(&fill("emptied")).await;
        cluster.psql(&format!("DROP TABLE IF EXISTS big; {FILL}; {SUM}")).await;
        assert_eq!([search("kept").await, search("emptied").await], ["500\n1000"; 2]);
    }
}
