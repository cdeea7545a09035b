//! What takes a cluster days to get to neither ends a primary nor keeps the next from booting.

use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use testkit::{Cluster, run, wait_until};
use tokio::process::Command;
use tokio_postgres::error::SqlState;

/// The library is in the directory.
async fn with_shortcuts() -> (Cluster, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&dir, PermissionsExt::from_mode(0o755)).unwrap();
    let library = dir.path().join("shortcuts.so");
    let mut compiler = Command::from(node::postgres::Postgres::find().unwrap().compiler());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failover/shortcuts.c");
    run(compiler.args(["-shared", "-fPIC", source, "-o"]).arg(&library)).await;
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    for name in ["use_up_ids", "invalidate"] {
        let library = library.display();
        let create = format!("CREATE FUNCTION {name}(int) RETURNS void LANGUAGE c AS '{library}'");
        cluster.psql(&create).await;
    }
    (cluster, dir)
}

#[tokio::test]
async fn a_boot_writes_nothing_for_the_transactions_since_an_old_prepared_one() {
    let (cluster, _library) = with_shortcuts().await;
    cluster.psql("CREATE TABLE t (n int)").await;
    let prepare = "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2); PREPARE TRANSACTION";
    cluster.psql(&format!("{prepare} 'old'")).await;
    cluster.psql("SELECT use_up_ids(50000000)").await;
    cluster.psql(&format!("{prepare} 'new'")).await;

    let leader = cluster.failover().await;
    let size = "du -smc \"$0\"/pgdata-*/pg_subtrans | tail -1 | cut -f1";
    let size = run(Command::new("sh").args(["-c", size]).arg(cluster.node_dir(&leader.name))).await;
    assert!(size.trim().parse::<u32>().unwrap() < 50, "pg_subtrans takes {size} MB");
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "0");
    cluster.psql("COMMIT PREPARED 'old'").await;
    assert_eq!(cluster.psql("SELECT sum(n) FROM t").await, "3");
    cluster.psql("COMMIT PREPARED 'new'").await;
    assert_eq!(cluster.psql("SELECT sum(n) FROM t").await, "6");
}

#[tokio::test]
async fn a_commit_whose_record_would_be_huge_is_refused() {
    let (cluster, _library) = with_shortcuts().await;
    let client = cluster.connect().await;
    let huge = "SELECT txid_current(), invalidate(17000000)";
    let refusal = client.batch_execute(huge).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED), "{refusal:?}");
    client.batch_execute("SELECT txid_current(), invalidate(1000)").await.unwrap();
}

#[tokio::test]
async fn the_largest_session_is_ended_before_a_containers_limit_is_reached() {
    let group = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&group, PermissionsExt::from_mode(0o755)).unwrap();
    let write = |name: &str, text: String| std::fs::write(group.path().join(name), text).unwrap();
    write("memory.stat", format!("anon 1\ninactive_file {}\nactive_file 0\n", 1 << 30));
    write("memory.current", (1 << 30).to_string());
    write("memory.max", (1 << 30).to_string());
    let setting = format!("--set=tidemark.memory_group={}", group.path().display());
    let cluster = Cluster::start_with(&[&setting, "--set=tidemark.memory_reserve=32MB"]).await;

    // The group is full, but of files that the kernel can drop.
    let client = cluster.connect().await;
    let hold = "BEGIN; DECLARE c CURSOR FOR SELECT length(repeat('x', n)) FROM generate_series(3e8::int, 3e8::int + 1) n; FETCH c";
    client.batch_execute(hold).await.unwrap();
    write("memory.stat", "anon 1\ninactive_file 0\nactive_file 0\n".to_owned());
    wait_until("it is ended", async || client.batch_execute("SELECT 1").await.is_err()).await;
    assert_eq!(cluster.psql("SELECT 1").await, "1");
}

#[tokio::test]
async fn a_container_that_is_full_of_cached_names_is_not_short_of_memory() {
    let group = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&group, PermissionsExt::from_mode(0o755)).unwrap();
    for (name, label) in [("stat", "slab_reclaimable "), ("current", ""), ("max", "")] {
        let path = group.path().join(format!("memory.{name}"));
        std::fs::write(path, format!("{label}{}\n", 1 << 30)).unwrap();
    }
    let setting = format!("--set=tidemark.memory_group={}", group.path().display());
    let reserve = "--set=tidemark.memory_reserve=32MB";
    let cluster =
        Cluster::start_with(&[&setting, reserve, "--set=min_dynamic_shared_memory=0"]).await;
    // Its plan takes a large segment of shared memory.
    let query = "SELECT bool_and(relname <> repeat('x', 6000000)) FROM pg_class";
    assert_eq!(cluster.psql(&format!("{}; {query}", testkit::force_parallel_query())).await, "t");
}

#[tokio::test]
async fn a_nodes_log_does_not_grow_for_ever() {
    let cluster = Cluster::start().await;
    let path = cluster.dir().join("logs/gateway-1.log");
    let mut log = std::fs::File::options().append(true).open(&path).unwrap();
    log.set_len(300 << 20).unwrap();
    let is_cut = async || std::fs::metadata(&path).unwrap().len() < 1 << 20;
    wait_until("it is cut", is_cut).await;
    std::io::Write::write_all(&mut log, b"goes on\n").unwrap();
    assert!(cluster.log("gateway-1").contains("goes on"));
    assert!(std::fs::metadata(path.with_extension("log.1")).unwrap().len() < 40 << 20);
}
