//! A value that is out of line is in the bucket once too, whichever shards have its row and its chunks.

use testkit::{Cluster, wait_until};

use crate::support::*;

/// Enough that some have their chunks on another shard than their rows.
const TABLES: [&str; 4] = ["a", "b", "c", "d"];

const VALUES: &str = "
    CREATE FUNCTION noise(n int) RETURNS bytea LANGUAGE sql AS $$
        SELECT string_agg(sha512(random()::text::bytea), '') FROM generate_series(0, 40 + n % 200) $$;
    CREATE FUNCTION prose(n int) RETURNS text LANGUAGE sql AS $$
        SELECT string_agg(md5(floor(random() * 50)::text), ' ') FROM generate_series(0, 900 + n) $$";

async fn for_each_table(cluster: &Cluster, script: &str) -> String {
    cluster.psql(&TABLES.map(|table| script.replace('@', table)).join(";")).await
}

/// The bytes in Parquet, and in all else but images of indexes and catalogs.
async fn bucket_bytes(cluster: &Cluster) -> (u64, u64) {
    let (mut parquet, mut others) = (0, 0);
    for (path, bytes) in walk(&bucket(cluster).await) {
        match path.to_string_lossy() {
            key if key.ends_with(".parquet") => parquet += bytes,
            key if key.contains("/images-") || key.contains("genesis") => {}
            _ => others += bytes,
        }
    }
    (parquet, others)
}

#[tokio::test(flavor = "multi_thread")]
async fn chunks_come_back_from_the_tables_parquet() {
    let cluster = Cluster::start_with(&["--shards", "2", "--retention", "2s"]).await;
    cluster.psql(VALUES).await;
    let create = "
        CREATE TABLE @ (id int PRIMARY KEY, noise bytea, by_pglz text, by_lz4 text COMPRESSION lz4)
        WITH (autovacuum_enabled = off);
        INSERT INTO @ SELECT n, noise(n), prose(n), prose(n) FROM generate_series(1, 300) n";
    for_each_table(&cluster, create).await;
    let sizes =
        "SELECT sum(pg_relation_size(reltoastrelid)) FROM pg_class WHERE length(relname) = 1";
    let toast_bytes: u64 = cluster.psql(sizes).await.parse().unwrap();

    let change = "UPDATE @ SET noise = noise(id) WHERE id % 7 = 0; DELETE FROM @ WHERE id % 11 = 0; VACUUM @";
    for_each_table(&cluster, change).await;
    cluster.compact().await;

    // Only the rows change, and the chunks must move to the rows' new files.
    for_each_table(&cluster, "UPDATE @ SET id = -id WHERE id % 5 = 0").await;
    let is_stored_once = async || {
        cluster.compact().await;
        let live: u64 = newest_cut(&cluster).await.files().map(|it| it.contents.bytes).sum();
        let (parquet, others) = bucket_bytes(&cluster).await;
        println!("{toast_bytes} of chunks: {parquet} of Parquet, {live} live, {others} else");
        parquet < live + live / 20 && others < toast_bytes * 15 / 100
    };
    wait_until("the bucket to have each value once", is_stored_once).await;

    // These are dead at the last image, and no data file of its cut has them.
    let before_delete = cluster.connect().await;
    let summary = "SELECT md5(string_agg(md5(concat(ctid, @.*)), '' ORDER BY id)) FROM @";
    before_delete.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await.unwrap();
    for_each_table(&cluster, "DELETE FROM @ WHERE id % 13 = 0").await;
    cluster.compact().await;
    drop(before_delete);
    let expected = for_each_table(&cluster, summary).await;

    forget(&cluster, &pageservers(&cluster)).await;
    cluster.cold_failover().await;
    assert_eq!(for_each_table(&cluster, summary).await, expected);
    let rebuilt_bytes = total(&cluster, "pageserver_rebuilt_pages_total").await * 8192;
    assert!(rebuilt_bytes >= toast_bytes * 9 / 10, "only {rebuilt_bytes} of {toast_bytes}");
    let mut amcheck = testkit::postgres_program("pg_amcheck");
    testkit::run(amcheck.args(["--install-missing", "--heapallindexed", &cluster.url()])).await;
    cluster.verify().await;
    cluster.assert_no_image_was_refused();
}
