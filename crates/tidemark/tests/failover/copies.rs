//! A database's copy is the same on the primary that made it and on the pageservers.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use testkit::{Cluster, wait_until};

/// Leaves dead tuples at the end of the page of `pg_class` that describes `pg_database`, and copies that.
const COPY_OWN_DATABASE: &str = r"
    CREATE DATABASE shop;
    \connect shop
    CREATE TABLE booking AS SELECT generate_series(1, 1000) AS id;
    VACUUM;
    SELECT format('CREATE TABLE day_%s (id int)', n) FROM generate_series(1, 300) n \gexec
    SELECT min(relname) AS one, max(relname) AS other FROM pg_class WHERE relname ~ '^day_'
       AND (ctid::text::point)[0] = (SELECT (ctid::text::point)[0] FROM pg_class WHERE relname = 'pg_database') \gset
    DROP TABLE :one;
    ALTER TABLE :other ADD note int;
    DROP TABLE :other;
    CREATE DATABASE copy TEMPLATE shop;
    \connect copy
    INSERT INTO booking SELECT generate_series(1001, 2000)";

#[tokio::test]
async fn a_session_may_prune_its_catalogs_while_it_copies_its_own_database() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off", "--query-nodes", "0"]).await;
    let checkpointer = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    let checkpointer = Pid::from_raw(cluster.psql(checkpointer).await.parse().unwrap());
    let (create, copy) = COPY_OWN_DATABASE.split_once(';').unwrap();
    cluster.psql(create).await;

    kill(checkpointer, Signal::SIGSTOP).unwrap();
    let invalidating = async {
        let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'";
        wait_until("the copy waits", async || cluster.psql(waits).await == "1").await;
        // So many that the session drops its caches, and reads its catalogs again.
        let scratch = "CREATE TEMP TABLE scratch (id int PRIMARY KEY, note text) ON COMMIT DROP;";
        cluster.psql(&scratch.repeat(300)).await;
        kill(checkpointer, Signal::SIGCONT).unwrap();
    };
    tokio::join!(cluster.psql(copy), invalidating);

    cluster.failover().await;
    assert_eq!(cluster.psql("\\connect copy\nSELECT count(*) FROM booking").await, "2000");
}
