//! The primary's cache keeps to its bound, evicts nothing too early, and believes nothing damaged.

mod extensions;
mod large;
mod pins;
mod warmth;

use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;

use tempfile::{NamedTempFile, TempPath};
use testkit::{Cluster, run, wait_until};
use tokio::process::Command;

const CACHE_BYTES: u64 = 8 << 20;
const TINY: &[&str] =
    &["--primary-cache", "8MiB", "--set", "shared_buffers=1MB", "--set", "autovacuum=off"];

/// About 50 MB.
const FILL: &str =
    "CREATE TABLE big AS SELECT n, repeat('x', 200) AS padding FROM generate_series(1, 200000) n";
/// After that in the same transaction, it leaves combo command ids on every page, which pin them.
const TOUCH: &str = "UPDATE big SET n = n WHERE n % 20 = 0";
const SUM: &str = "SELECT sum(n) FROM big";
const TOTAL: &str = "20000100000";

async fn cache_file(cluster: &Cluster) -> PathBuf {
    let node_dir = cluster.node_dir(&cluster.leader().await.name);
    node_dir
        .read_dir()
        .unwrap()
        .map(|it| it.unwrap().path())
        .find(|it| it.is_dir())
        .unwrap()
        .join("tidemark.cache")
}

/// A library for PostgreSQL, from a file in this folder.
async fn compile(source: &str) -> TempPath {
    let library = NamedTempFile::with_suffix(".so").unwrap().into_temp_path();
    let mut compiler = Command::from(node::postgres::Postgres::find().unwrap().compiler());
    let source = format!("{}/tests/cache/{source}", env!("CARGO_MANIFEST_DIR"));
    run(compiler.args(["-shared", "-fPIC", &source, "-o"]).arg(&library)).await;
    std::fs::set_permissions(&library, PermissionsExt::from_mode(0o755)).unwrap();
    library
}

async fn wait_until_within_bound(cluster: &Cluster) {
    let file = cache_file(cluster).await;
    // The file system counts the blocks of its own index too.
    let is_within =
        async || file.metadata().unwrap().blocks() * 512 <= CACHE_BYTES + CACHE_BYTES / 8;
    wait_until("the cache to shrink to its bound", is_within).await;
}

#[tokio::test]
async fn pages_of_a_running_transaction_stay_and_then_the_bound_holds_again() {
    let cluster = Cluster::start_with(TINY).await;
    let leader = cluster.leader().await.name;
    let client = cluster.connect().await;
    // The log has no command ids, so a page that came back from a pageserver would show the cursor
    // the rows that were inserted after it was opened.
    let script = format!(
        "BEGIN; CREATE TABLE t AS SELECT 0 AS n; DECLARE early CURSOR FOR SELECT count(*) FROM t;
         INSERT INTO t SELECT generate_series(1, 1000); {FILL}; {TOUCH}"
    );
    client.batch_execute(&script).await.unwrap();
    let is_over_bound = async || {
        cluster.metric(&leader, "tidemark_primary_cache_pinned_bytes").await > CACHE_BYTES as f64
    };
    wait_until("pinned pages to exceed the bound", is_over_bound).await;
    assert_eq!(client.query_one("FETCH early", &[]).await.unwrap().get::<_, i64>(0), 1);
    client.batch_execute("COMMIT").await.unwrap();

    wait_until_within_bound(&cluster).await;
    assert_eq!(cluster.psql(SUM).await, TOTAL);
    let pages = cluster.metric(&leader, "tidemark_primary_fetched_pages_total").await;
    let requests = cluster.metric(&leader, "tidemark_primary_fetch_seconds_count").await;
    assert!(
        pages > 4000.0 && requests < pages / 4.0,
        "{pages} pages in {requests} requests is no read-ahead"
    );
    wait_until_within_bound(&cluster).await;
}

#[tokio::test]
async fn unlogged_tables_and_sequences_are_not_evicted() {
    let cluster = Cluster::start_with(TINY).await;
    cluster
        .psql(
            "CREATE SEQUENCE s; SELECT nextval('s');
             CREATE UNLOGGED TABLE scratch AS SELECT generate_series(1, 20000) AS n; CREATE INDEX ON scratch (n)",
        )
        .await;
    cluster.psql(FILL).await;
    wait_until("the fill to be evicted", async || {
        cluster.metric(&cluster.leader().await.name, "tidemark_primary_cache_bytes").await
            <= CACHE_BYTES as f64
    })
    .await;
    assert_eq!(cluster.psql(SUM).await, TOTAL);
    assert_eq!(
        cluster.psql("SELECT nextval('s'), count(*) FROM scratch WHERE n < 11").await,
        "2|10"
    );
}

#[tokio::test]
async fn a_damaged_cache_costs_time_and_not_the_answer() {
    let cluster =
        Cluster::start_with(&["--set", "shared_buffers=1MB", "--set", "autovacuum=off"]).await;
    cluster.psql(&format!("{FILL}; VACUUM FREEZE; CHECKPOINT")).await;
    let leader = cluster.leader().await.name;
    assert_eq!(cluster.psql(SUM).await, TOTAL);
    let is_settled =
        async || cluster.metric(&leader, "tidemark_primary_cache_pinned_bytes").await == 0.0;
    wait_until("every page to be evictable", is_settled).await;

    let file = std::fs::OpenOptions::new().write(true).open(cache_file(&cluster).await).unwrap();
    for offset in (8000..file.metadata().unwrap().len()).step_by(8192) {
        file.write_all_at(b"damage", offset).unwrap();
    }
    assert_eq!(cluster.psql(&format!("{SUM} WHERE padding !~ 'damage'")).await, TOTAL);
}

/// Its pages are not pinned, so they come back from a pageserver.
#[tokio::test]
async fn damage_to_an_open_loads_pages_costs_time_and_not_the_answer() {
    let cluster =
        Cluster::start_with(&["--set", "shared_buffers=1MB", "--set", "autovacuum=off"]).await;
    let (leader, open) = (cluster.leader().await.name, cluster.connect().await);
    open.batch_execute(&format!("BEGIN; {FILL}")).await.unwrap();
    let is_mostly_unpinned =
        async || cluster.metric(&leader, "tidemark_primary_cache_pinned_bytes").await < 5e6;
    wait_until("its pages to be unpinned", is_mostly_unpinned).await;

    // Only those of the table, which its padding tells from the catalogs'.
    let file = cache_file(&cluster).await;
    let file = std::fs::OpenOptions::new().read(true).write(true).open(file).unwrap();
    let mut damaged = 0;
    for offset in (8000..file.metadata().unwrap().len()).step_by(8192) {
        let mut bytes = [0; 64];
        if file.read_exact_at(&mut bytes, offset).is_ok() && bytes == [b'x'; 64] {
            file.write_all_at(b"damage", offset).unwrap();
            damaged += 1;
        }
    }
    assert!(damaged > 1000);
    let sum = open.query_one(&format!("{SUM} WHERE padding !~ 'damage'"), &[]).await.unwrap();
    assert_eq!(sum.get::<_, i64>(0).to_string(), TOTAL);
}

#[tokio::test]
async fn damage_to_a_page_that_exists_nowhere_else_is_a_failover_like_any_other() {
    let cluster = Cluster::start_with(&["--set", "shared_buffers=1MB"]).await;
    let (leader, open) = (cluster.leader().await, cluster.connect().await);
    open.batch_execute(&format!("BEGIN; {FILL}; {TOUCH}")).await.unwrap();

    let file = std::fs::OpenOptions::new().write(true).open(cache_file(&cluster).await).unwrap();
    for offset in (8000..file.metadata().unwrap().len()).step_by(8192) {
        file.write_all_at(b"damage", offset).unwrap();
    }
    let error = open.batch_execute(SUM).await.unwrap_err();
    let is_retried = |code: &str| code.starts_with("08") || code.starts_with("57P");
    assert!(error.code().is_none_or(|code| is_retried(code.code())), "{error:?}");
    cluster.leader_after(&leader).await;
}
