//! DuckDB and pyiceberg, with no code of ours, read what the row store has at a snapshot's position.

use std::path::{Path, PathBuf};

use base::Lsn;
use lake::{CacheLimits, Lake};
use testkit::{Cluster, run, wait_until};
use tokio::process::Command;

use crate::churn::{self, Churn};
use crate::published::Published;
use crate::scale;

pub const OFTEN: [&str; 2] = ["--cut-interval", "200ms"];

pub async fn check(cluster: &Cluster) {
    cluster.checkpoint().await;
    read(cluster).await;
}

/// Every row is then in an image, which later changes find in place.
pub async fn check_compacted(cluster: &Cluster) {
    cluster.compact().await;
    cluster.assert_no_image_was_refused();
    read(cluster).await;
}

/// The transcoder is held meanwhile, so that both engines find the same snapshots, and the row store
/// has moved on from them.
async fn read(cluster: &Cluster) {
    let published = Published::open(cluster);
    // A checkpoint waits for its own position. A slow table may then be past that, and still behind the cut.
    let is_level = async || published.newest().await.cursor.behind().is_empty();
    loop {
        wait_until("a cut that holds no table back", is_level).await;
        cluster.hold_transcoder();
        cluster.psql("CREATE TABLE too_late (); DROP TABLE too_late").await;
        cluster.held_transcoder().await;
        if is_level().await {
            break;
        }
        cluster.release_transcoder();
    }
    read_current(cluster).await;
    cluster.release_transcoder();
}

async fn read_current(cluster: &Cluster) {
    ask(cluster, &[]).await;
}

/// See `outside.py`.
pub async fn ask(cluster: &Cluster, queries: &[&str]) {
    run(script(cluster, "outside.py").args(queries)).await;
}

pub fn script(cluster: &Cluster, name: &str) -> Command {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut python = Command::new(package.join("../../scripts/python"));
    python.arg("-B").arg(package.join("tests/exactness").join(name));
    python.arg(Cluster::binary()).arg(cluster.dir());
    python
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_of_duckdbs_reads_one_cut() {
    run(&mut script(&Cluster::start().await, "one_cut.py")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_value_and_its_overflow() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql(include_str!("values.sql")).await;
    // A file in which a column has overflowed has no bounds for it, so some must be ordinary.
    let rest = "
        CREATE TABLE ordinary AS
        SELECT (n * 1.28)::numeric(12, 2) AS amount, current_date + n AS day, repeat('w', 40) || n AS word,
            now() + n * interval '1 day' AS at
        FROM generate_series(-100, 100) n";
    cluster.psql(rest).await;
    check(&cluster).await;
    check_compacted(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_changes_with_and_without_new_files() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE TYPE mood AS ENUM ('sad');
        CREATE TABLE t (gone int, exact numeric(8, 2), word varchar(5), moods mood[], at timestamp);
        INSERT INTO t SELECT n, n * 1.5, n, '{sad}', now() FROM generate_series(1, 100) n";
    cluster.psql(setup).await;
    cluster.compact().await;
    let rewritten =
        async || cluster.metric("pageserver-1", "tidemark_lake_rewritten_tables_total").await;
    let followed = "
        DELETE FROM t WHERE gone % 3 = 0;
        ALTER TABLE t ADD late text, ADD later int, ADD total numeric, ADD code char(4);
        ALTER TABLE t ALTER late SET DEFAULT 'from now on', DROP gone;
        ALTER TABLE t RENAME word TO gone;
        ALTER TABLE t ALTER exact TYPE numeric(20, 2), ALTER gone TYPE text;
        ALTER TYPE mood ADD VALUE 'meh';
        UPDATE t SET exact = 'NaN', at = 'infinity', moods = '{meh}' WHERE gone LIKE '1%';
        CREATE SCHEMA other; ALTER TABLE t SET SCHEMA other; ALTER TABLE other.t RENAME TO u";
    cluster.psql(followed).await;
    check(&cluster).await;
    check_compacted(&cluster).await;
    assert_eq!(rewritten().await, 0.0);

    for beyond_iceberg in [
        "ALTER TABLE other.u ALTER exact TYPE numeric, ALTER at TYPE timestamptz",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
        "ALTER TABLE other.u ADD early text DEFAULT 'as before', ADD yes bool DEFAULT true,
             ADD price numeric(12, 2) DEFAULT -1.5, ADD ratio real DEFAULT 0.1, ADD big bigint DEFAULT -1,
             ADD inverse float8 DEFAULT 1 / 1.1::float8",
        "ALTER TABLE other.u ADD never date DEFAULT 'infinity', ADD list int[] DEFAULT '{1}'",
        "ALTER TABLE other.u ADD day date DEFAULT '2027-01-04'",
        "ALTER TABLE other.u ADD since timestamptz DEFAULT '2027-01-04 12:00:00.5+02'",
        "TRUNCATE other.u",
    ] {
        cluster.psql(beyond_iceberg).await;
        check(&cluster).await;
        cluster.compact().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_has_the_rows_of_its_partitions_and_heirs() {
    let cluster = Cluster::start_with(&OFTEN).await;
    for change in [
        "CREATE TABLE parted (k int, day date) PARTITION BY LIST (k);
         CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
         CREATE TABLE more PARTITION OF parted FOR VALUES IN (2, 3) PARTITION BY LIST (k);
         CREATE TABLE two PARTITION OF more FOR VALUES IN (2);
         INSERT INTO parted VALUES (1, 'today'), (1, NULL), (2, 'infinity'), (2, 'epoch');
         CREATE TABLE parent AS SELECT 1 AS n;
         CREATE TABLE heir (extra text) INHERITS (parent);
         INSERT INTO heir VALUES (2, 'x');
         CREATE TABLE childless (k int) PARTITION BY LIST (k)",
        "ALTER TABLE parted ADD late int DEFAULT 7;
         CREATE TABLE three PARTITION OF more FOR VALUES IN (3);
         UPDATE parted SET k = 3, late = NULL WHERE day IS NULL;
         ALTER TABLE parent ADD numbered_otherwise_in_heir int DEFAULT 1",
        "ALTER TABLE more DETACH PARTITION two; DROP TABLE heir",
    ] {
        cluster.psql(change).await;
        check(&cluster).await;
        cluster.compact().await;
    }
}

/// The files of the tables that are not held back.
async fn metadata(cluster: &Cluster) -> Vec<PathBuf> {
    let bucket = cluster.status().await.store.dir.unwrap();
    let (config, cache) = (cluster.config(), tempfile::tempdir().unwrap());
    let (store, limits) = (
        node::bucket::open(&config.store),
        CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 },
    );
    let lake = Lake::open(store.unwrap(), config.identity(), cache.path(), limits).unwrap();
    let cut = lake.cut_at_or_before(Lsn::MAX).await.unwrap();
    Vec::from_iter(cut.metadata().map(|(_, key)| bucket.join(key)))
}

/// No node reads it, and these tables do not change again.
#[tokio::test(flavor = "multi_thread")]
async fn lost_metadata_is_written_anew() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE TABLE parent (n int) PARTITION BY RANGE (n);
        CREATE TABLE part PARTITION OF parent DEFAULT;
        CREATE TABLE childless (n int) PARTITION BY RANGE (n);
        INSERT INTO parent SELECT generate_series(1, 1000)";
    cluster.psql(setup).await;
    cluster.compact().await;
    cluster.psql("DELETE FROM parent WHERE n = 7").await;
    cluster.checkpoint().await;
    let metadata = async || metadata(&cluster).await;

    metadata().await.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    wait_until("new metadata", async || metadata().await.iter().all(|path| path.exists())).await;
    read(&cluster).await;

    // A listing does not show this.
    cluster.compact().await;
    cluster.verify().await;
    for path in metadata().await.iter().filter(|it| !it.to_string_lossy().ends_with("list.avro")) {
        let mut bytes = std::fs::read(path).unwrap();
        bytes[0] ^= 4;
        std::fs::write(path, bytes).unwrap();
    }
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("metadata is damaged");
    assert!(error.contains("/metadata/"), "{error}");
    cluster.compact().await;
    cluster.verify().await;
    read(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_back_tables_lost_metadata_is_found() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE TABLE parent (n int) PARTITION BY RANGE (n);
        CREATE TABLE part PARTITION OF parent DEFAULT;
        INSERT INTO parent SELECT generate_series(1, 1000)";
    cluster.psql(setup).await;
    cluster.compact().await;
    cluster.hold_tables(&["part"]).await;
    cluster.psql("DELETE FROM part WHERE n = 7").await;
    wait_until("both to be held back", async || metadata(&cluster).await.is_empty()).await;

    let bucket = cluster.status().await.store.dir.unwrap();
    for table in ["parent", "part"] {
        let oid = cluster.psql(&format!("SELECT '{table}'::regclass::oid")).await;
        let directory = format!("lake/tables/5/{oid}/metadata");
        let files =
            std::fs::read_dir(bucket.join(&directory)).unwrap().map(|it| it.unwrap().path());
        let files = Vec::from_iter(files.map(|path| (std::fs::read(&path).unwrap(), path)));
        files.iter().for_each(|(_, path)| std::fs::write(path, "damaged").unwrap());
        let error = cluster.try_tidemark(&["verify"]).await.expect_err("metadata is damaged");
        assert!(error.contains(&directory), "{error}");
        if table == "parent" {
            files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        }
    }
    cluster.release_transcoder();
    cluster.compact().await;
    cluster.verify().await;
    read(&cluster).await;
}

/// The store answers every read of a link to itself with an error, as it would for a bad sector.
#[tokio::test(flavor = "multi_thread")]
async fn unreadable_metadata_is_written_anew() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.compact().await;
    cluster.hold_transcoder();
    cluster.psql("SELECT pg_current_xact_id()").await;
    cluster.held_transcoder().await;
    let (path, link) = (metadata(&cluster).await.pop().unwrap(), cluster.dir().join("link"));
    let name = path.file_name().unwrap().to_str().unwrap();
    std::os::unix::fs::symlink(name, &link).unwrap();
    std::fs::rename(link, &path).unwrap();
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("metadata is unreadable");
    assert!(error.contains(name), "{error}");
    cluster.release_transcoder();
    cluster.compact().await;
    assert!(!metadata(&cluster).await.contains(&path));
    cluster.verify().await;
}

/// The runbook lets the pageservers' directories be emptied once it passes.
#[tokio::test(flavor = "multi_thread")]
async fn verify_fails_if_it_cannot_check_the_bucket() {
    let cluster = Cluster::start().await;
    cluster.checkpoint().await;
    cluster.verify().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("the store is stalled");
    assert!(error.contains("the bucket could not be checked"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_table_and_a_long_row() {
    let cluster = Cluster::start().await;
    let columns = Vec::from_iter((0..260).map(|n| format!("c{n} numeric(10, 2)"))).join(", ");
    let tables = format!(
        "CREATE TABLE wide (note text, list integer[], {columns});
         INSERT INTO wide (note, list, c0, c259) VALUES ('a', '{{1, NULL}}', 1, 2), (NULL, '{{}}', 3, NULL);
         CREATE TABLE long (n integer, note text); ALTER TABLE long ALTER note SET STORAGE EXTERNAL;
         INSERT INTO long VALUES (1, 'a'), (2, repeat('m', 17 << 20)), (3, 'z')"
    );
    cluster.psql(&tables).await;
    check_compacted(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_rows_other_values() {
    let cluster = Cluster::start().await;
    let columns = Vec::from_iter((0..260).map(|n| format!("c{n} numeric(10, 2)"))).join(", ");
    let tables = format!(
        "CREATE TABLE narrow (note text, data bytea, empty text, absent text, list text[], amount numeric(5, 2));
         ALTER TABLE narrow ALTER note SET STORAGE EXTERNAL, ALTER data SET STORAGE EXTERNAL;
         CREATE TABLE wide (LIKE narrow INCLUDING STORAGE, {columns});
         INSERT INTO narrow VALUES (repeat('é', 9 << 20), '\\x00ff', '', NULL, '{{a, NULL}}', 'NaN'),
             ('short', repeat('m', 33 << 20)::bytea, '', NULL, NULL, 1), ('a', NULL, 'b', 'c', '{{}}', 2);
         INSERT INTO wide TABLE narrow"
    );
    cluster.psql(&tables).await;
    check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filter_finds_nan() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE TABLE reading (nan_single real, nan_double float8);
        INSERT INTO reading VALUES (1, 1), ('NaN', 'NaN'), (1, 1)";
    cluster.psql(setup).await;
    check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_has_its_name_again_once_no_live_row_overflows() {
    let cluster = Cluster::start_with(&OFTEN).await;
    for change in [
        "CREATE TABLE tariff (id smallint, ends timestamp, price numeric(8, 2)) PARTITION BY LIST (id);
         CREATE TABLE rest PARTITION OF tariff DEFAULT;
         INSERT INTO tariff SELECT n, 'epoch', n FROM generate_series(1, 20) n;
         INSERT INTO tariff VALUES (21, 'infinity', 1), (22, 'epoch', 'NaN'), (23, 'epoch', 1)",
        "DELETE FROM tariff WHERE id IN (1, 2, 21)",
        "UPDATE tariff SET price = 0, ends = '-infinity' WHERE id = 22",
    ] {
        cluster.psql(change).await;
        check(&cluster).await;
    }
}

/// Each cut deletes from many files, and from each a number of rows that differs widely.
#[tokio::test(flavor = "multi_thread")]
async fn scattered_changes_over_many_files_and_cuts() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    let (client, mut rows) = (cluster.connect().await, 0);
    let setup = "
        CREATE TABLE t (id real, part smallint, version smallint) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        SELECT setseed(0.5)";
    client.batch_execute(setup).await.unwrap();
    for (part, count) in [16000, 200, 1000, 60, 500, 2000].into_iter().enumerate() {
        let change = format!(
            "WITH shares AS MATERIALIZED (
                SELECT p, CASE p WHEN 0 THEN 0.2 ELSE random() ^ 3 / 4 END AS share
                FROM generate_series(0, {part}) p)
             UPDATE t SET version = version + 1 FROM shares WHERE part = p AND random() < share;
             DELETE FROM t WHERE random() < 0.02;
             INSERT INTO t SELECT {rows} + n, {part}, 0 FROM generate_series(1, {count}) n"
        );
        client.batch_execute(&change).await.unwrap();
        rows += count;
        cluster.checkpoint().await;
        if [2, 5].contains(&part) {
            read_current(&cluster).await;
        }
    }
}

async fn random_changes(grammar: &'static str) {
    let cluster = Cluster::start_with(&[OFTEN, ["--shards", "2"]].concat()).await;
    let churn = Churn::start(&cluster, grammar, 4).await;
    churn.wait_for_rounds(scale()).await;
    tokio::join!(churn.wait_for_rounds(scale()), cluster.compact());
    churn.stop().await;
    check(&cluster).await;
    cluster.compact().await;
    check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_writes() {
    random_changes(churn::ROWS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_schema_changes() {
    random_changes(churn::SCHEMAS).await;
}
