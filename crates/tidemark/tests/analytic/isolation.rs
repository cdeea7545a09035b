//! One table's trouble stays that table's: the others stay fresh, and are published.

use nix::sys::signal::Signal;
use node::Role;
use testkit::{Cluster, wait_for, wait_until};

use crate::{ONE_POSITION, answer, attempt, position, query_metric, refusal};

/// PostgreSQL stores it, and it is not a `numeric(5, 2)`.
pub const UNREADABLE_ROW: &str =
    "SELECT * FROM unnest(ARRAY[ROW(1.234)]) AS (amount numeric(5, 2))";

async fn uploader(cluster: &Cluster) -> String {
    let find = async || {
        for member in cluster.config().with_role(Role::Pageserver) {
            if cluster.metric(&member.name, "tidemark_pageserver_generation").await > 0.0 {
                return Some(member.name.clone());
            }
        }
        None
    };
    wait_for("an uploader", find).await
}

fn is_publisher(pid: u32) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.ends_with(b"publisher\0"))
}

#[tokio::test]
async fn a_table_that_cannot_be_read_is_named_and_comes_back_by_itself() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms", "--shards", "2"]).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let setup = "
        CREATE TABLE family (amount numeric(5, 2)) PARTITION BY RANGE (amount);
        CREATE TABLE bad PARTITION OF family DEFAULT; INSERT INTO bad VALUES (1);
        CREATE TABLE good AS SELECT 1 AS n";
    answer(&writer, setup).await;
    cluster.checkpoint().await;
    let before = cluster.position().await;
    answer(&writer, &format!("INSERT INTO bad {UNREADABLE_ROW}; INSERT INTO good VALUES (2)"))
        .await;

    assert_eq!(answer(&reader, "SELECT sum(n) FROM good").await, "3");
    assert_eq!(refusal(&reader, "TABLE bad").await, "XX001");
    assert_eq!(cluster.olap_at(before, "TABLE bad").await, "1.00");
    // The second finds all else done, and each replica with the cut.
    for command in [&["checkpoint", "--compact"][..], &["checkpoint"]] {
        let why = cluster.try_tidemark(command).await.unwrap_err();
        assert!(why.contains("postgres.public.bad is published only as of"), "{why}");
    }
    assert_eq!(cluster.snapshot_summary("good").await.unwrap()["total-records"], "2");
    for table in ["bad", "family"] {
        assert!(cluster.snapshot_summary(table).await.unwrap_err().contains("precision and scale"));
    }
    let problem = cluster.status_of(&uploader(&cluster).await).await.problem.unwrap();
    assert!(
        problem.contains("postgres.public.bad") && problem.contains("VACUUM FULL"),
        "{problem}"
    );

    // A node that starts from such a cut has the table no sooner, and the others no later.
    cluster.wipe("query-1").await;
    cluster.start_node("query-1").await;
    let reader = cluster.connect_olap().await;
    assert_eq!(answer(&reader, "SELECT sum(n) FROM good").await, "3");
    assert_eq!(refusal(&reader, "TABLE family").await, "XX001");

    answer(&writer, "DELETE FROM bad WHERE amount <> 1; INSERT INTO bad VALUES (2)").await;
    assert_eq!(answer(&reader, "SELECT sum(amount) FROM family").await, "3.00");
    let is_back = async || {
        cluster.snapshot_summary("family").await.is_ok_and(|it| it["total-records"] == "2")
    };
    wait_until("the table to be published again", is_back).await;
    wait_until("no laggard", async || query_metric(&cluster, "tables_behind").await == 0.0).await;
    cluster.compact().await;
    cluster.verify().await;
}

#[tokio::test]
async fn a_table_whose_tail_does_not_fit_waits_alone() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms", "--tail-memory", "1MB"]).await;
    let mut config = cluster.config();
    config.query.spill_bytes = 4 << 20;
    std::fs::write(cluster.dir().join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    cluster.stop_node("query-1").await;
    cluster.start_node("query-1").await;

    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE large (n integer, note text); CREATE TABLE small (n integer)")
        .await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    answer(&writer, "INSERT INTO small VALUES (0)").await;
    cluster.held_transcoder().await;
    let load =
        "INSERT INTO large SELECT n, repeat('x', 1000) || n FROM generate_series(1, 40000) n";
    answer(&writer, &format!("{load}; INSERT INTO small VALUES (1)")).await;

    // Neither a login, nor the catalog, nor another table waits.
    answer(&writer, "CREATE TABLE later AS SELECT 2 AS n").await;
    let block = cluster.connect_olap().await;
    assert_eq!(
        answer(
            &block,
            &format!("{ONE_POSITION}; SELECT sum(n) FROM (TABLE small UNION TABLE later) t")
        )
        .await,
        "3"
    );
    answer(&reader, "SET tidemark.max_wait = '2s'").await;
    let (code, message) = attempt(&reader, "SELECT count(*) FROM large").await.unwrap_err();
    assert!(code == "57P03" && message.contains("postgres.public.large"), "{message}");

    // What is available has each commit whole or not at all.
    let both = "SELECT (SELECT count(*) FROM large), (SELECT max(n) FROM small)";
    answer(&reader, "SET tidemark.read_at = 'available'").await;
    assert!(["0|0", "0|"].contains(&&*answer(&reader, both).await));
    assert!(position(&reader, "SHOW tidemark.last_position").await < cluster.position().await);
    answer(&block, "COMMIT").await;

    // A session that has seen a commit is never taken back before it.
    assert_eq!(answer(&reader, "SELECT max(n) FROM small").await, "1");
    assert_eq!(refusal(&reader, both).await, "57P03");

    cluster.release_transcoder();
    answer(&reader, "RESET tidemark.read_at").await;
    let is_back = async || attempt(&reader, both).await.is_ok_and(|it| it == "40000|1");
    wait_until("a cut to bring the table", is_back).await;
}

#[tokio::test]
async fn a_publisher_that_dies_takes_nothing_with_it() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms"]).await;
    let (writer, node) = (cluster.connect().await, uploader(&cluster).await);
    answer(&writer, "CREATE TABLE t (n integer)").await;
    let pageserver = cluster.status().await.node(&node).pids.clone();
    for (n, step) in ["drafted", "uploaded", "published"].into_iter().enumerate() {
        cluster.checkpoint().await;
        cluster.hold_transcoder_of(&node, step);
        answer(&writer, &format!("INSERT INTO t VALUES ({n})")).await;
        cluster.held_transcoder().await;
        let processes = cluster.processes(&node);
        let publisher = processes.iter().find(|process| is_publisher(process.pid)).unwrap();
        publisher.signal(Signal::SIGABRT);
        wait_until("its end", async || !publisher.is_alive()).await;
        cluster.release_transcoder();
    }
    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("t").await.unwrap()["total-records"], "3");
    assert_eq!(cluster.status().await.node(&node).pids, pageserver);
    cluster.verify().await;
}

#[tokio::test]
async fn a_checkpoint_ends_the_rest_of_a_table_that_was_blamed_for_deaths() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms", "--replicas", "1"]).await;
    let oid = cluster.psql("CREATE TABLE t (n integer); SELECT 't'::regclass::oid").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.held_transcoder().await;
    // That makes a rest of over half an hour.
    let notes = cluster.node_dir("pageserver-1").join("publisher/at-work");
    for _ in 0..6 {
        let find = async || {
            let mut all = cluster.processes("pageserver-1").into_iter();
            all.find(|it| is_publisher(it.pid) && notes.exists() && !notes.join("note").exists())
        };
        let publisher = wait_for("the next publisher", find).await;
        let note = [5, oid.parse().unwrap()].map(u32::to_le_bytes);
        std::fs::write(notes.join("note"), note.as_flattened()).unwrap();
        publisher.signal(Signal::SIGKILL);
        wait_until("the note to be taken", async || !notes.join("note").exists()).await;
    }
    cluster.release_transcoder();
    let is_blamed =
        async || cluster.snapshot_summary("t").await.is_err_and(|it| it.contains("died"));
    wait_until("the table to be blamed", is_blamed).await;

    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("t").await.unwrap()["total-records"], "1");
}

#[tokio::test]
async fn a_checkpoint_does_not_fail_for_a_try_from_before_the_table_was_mended() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms", "--replicas", "1"]).await;
    cluster.psql("CREATE TABLE bad (amount numeric(5, 2))").await;
    cluster.checkpoint().await;
    cluster.psql(&format!("INSERT INTO bad {UNREADABLE_ROW}")).await;
    cluster.try_tidemark(&["checkpoint"]).await.unwrap_err();
    cluster.hold_tables(&["bad"]).await;
    cluster.held_transcoder().await;

    cluster.psql("DELETE FROM bad; INSERT INTO bad VALUES (1)").await;
    let release = async {
        let is_tried_again = async || cluster.snapshot_summary("bad").await.is_ok();
        wait_until("the checkpoint to order a try", is_tried_again).await;
        cluster.release_transcoder();
    };
    tokio::join!(cluster.checkpoint(), release);
    assert_eq!(cluster.snapshot_summary("bad").await.unwrap()["total-records"], "1");
}

#[tokio::test]
async fn a_checkpoint_names_a_database_whose_catalogs_cannot_be_read() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms", "--replicas", "1"]).await;
    // This one is never meant to be published.
    cluster.psql("CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0").await;
    let allow_nulls = "UPDATE pg_attribute SET attnotnull = false
        WHERE attrelid = 'pg_cast'::regclass AND attname = 'castcontext'";
    cluster.psql(&format!("CREATE TABLE t AS SELECT 1 AS n; {allow_nulls}")).await;
    cluster.compact().await;

    cluster
        .psql("INSERT INTO pg_cast VALUES (1, 1, 1, 0, NULL, 'b'); INSERT INTO t SELECT 2")
        .await;
    for command in [&["checkpoint"][..], &["checkpoint", "--compact"]] {
        let why = cluster.try_tidemark(command).await.unwrap_err();
        assert!(why.contains("database postgres is not published"), "{why}");
    }

    cluster.psql("DELETE FROM pg_cast WHERE oid = 1").await;
    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("t").await.unwrap()["total-records"], "2");
    assert_eq!(cluster.olap("SELECT sum(n) FROM t").await, "3");
}

#[tokio::test]
async fn a_step_is_computed_once_for_all_query_nodes() {
    let cluster = Cluster::start_with(&["--query-nodes", "4", "--replicas", "1"]).await;
    let writer = cluster.connect().await;
    let setup = "CREATE TABLE t WITH (fillfactor = 10, autovacuum_enabled = off) AS
        SELECT 0 AS n, repeat('x', 500) FROM generate_series(1, 400)";
    answer(&writer, setup).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    let mut readers = Vec::new();
    for node in 1..=4 {
        readers.push(testkit::connect(&cluster.url_of(&format!("query-{node}"))).await);
    }
    let compared =
        async || cluster.metric("pageserver-1", "tidemark_pageserver_compared_pages_total").await;
    let before = compared().await;
    for round in 1..=20 {
        answer(&writer, "UPDATE t SET n = n + 1").await;
        let asked = readers.iter().map(|reader| answer(reader, "SELECT min(n) FROM t"));
        assert_eq!(futures::future::join_all(asked).await, vec![round.to_string(); 4]);
    }
    // One node alone compares each page once or twice in a round.
    let pages = (compared().await - before) / 20.0 / 400.0;
    assert!((1.0..3.0).contains(&pages), "each page was compared {pages} times a round");
}

#[tokio::test]
async fn a_held_back_table_is_not_served_under_a_name_that_was_anothers() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms"]).await;
    let setup = "
        CREATE TABLE price AS SELECT 1 AS n; CREATE TABLE staging (n integer);
        CREATE TABLE same (n integer);
        CREATE TABLE parent (n integer); CREATE TABLE heir () INHERITS (parent);
        INSERT INTO heir VALUES (1)";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let reload = "
        INSERT INTO staging VALUES (2), (3); INSERT INTO same VALUES (4); INSERT INTO parent VALUES (5);
        ALTER TABLE price RENAME TO old; ALTER TABLE staging RENAME TO price; DROP TABLE heir";
    cluster.hold_transcoder();
    cluster.psql("SELECT pg_current_xact_id()").await;
    cluster.held_transcoder().await;
    cluster.psql(reload).await;
    cluster.forge_cut_without(&["price", "same", "parent"]).await;

    let same = cluster.snapshot_summary("same").await.unwrap();
    assert!(same["total-records"] == "0" && same["tidemark.held-back-from"].is_string(), "{same}");
    for table in ["price", "parent"] {
        assert!(cluster.snapshot_summary(table).await.unwrap_err().contains("try again"));
    }
}

#[tokio::test]
async fn the_widest_table_is_published_with_the_least_memory() {
    let cluster = Cluster::start_with(&["--pageserver-memory", "2GB"]).await;
    let column = |n| format!("c{n} {}", if n % 2 == 0 { "integer" } else { "numeric(10, 2)" });
    let columns = Vec::from_iter((0..1600).map(column)).join(", ");
    cluster.psql(&format!("CREATE TABLE wide ({columns}); INSERT INTO wide VALUES (1)")).await;
    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("wide").await.unwrap()["total-records"], "1");
}

#[tokio::test]
async fn the_widest_table_is_imaged_with_the_least_memory() {
    let cluster = Cluster::start_with(&["--pageserver-memory", "2GB"]).await;
    let columns = Vec::from_iter((0..1600).map(|n| format!("c{n} numeric(10, 2)"))).join(", ");
    let rows = "INSERT INTO wide (c0, c900) SELECT n, 'NaN' FROM generate_series(1, 2000) n";
    cluster.psql(&format!("CREATE TABLE wide ({columns}); {rows}")).await;
    cluster.compact().await;
    let sums = "SELECT sum(c0), max(c900), count(c1599) FROM wide";
    assert_eq!(cluster.olap(sums).await, "2001000.00|NaN|0");
}

#[tokio::test]
async fn the_longest_rows_are_published_with_the_least_memory() {
    let cluster = Cluster::start_with(&["--pageserver-memory", "2GB", "--replicas", "1"]).await;
    let rows = "
        CREATE TABLE long (value bytea); ALTER TABLE long ALTER value SET STORAGE EXTERNAL;
        INSERT INTO long SELECT string_agg(sha512(n::text::bytea), '') FROM generate_series(1, 960000) n;
        INSERT INTO long SELECT value || 'x' FROM long";
    cluster.psql(&format!("BEGIN; {rows}; COMMIT")).await;
    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("long").await.unwrap()["total-records"], "2");
}

#[tokio::test]
async fn a_value_that_decompresses_to_nearly_twice_a_rows_limit_is_read_and_published() {
    let cluster = Cluster::start_with(&["--pageserver-memory", "2GB", "--replicas", "1"]).await;
    let rows = "
        CREATE TABLE packed (value text COMPRESSION lz4);
        INSERT INTO packed SELECT string_agg(md5(n::text) || repeat('x', 28), '') FROM generate_series(1, 1600000) n";
    cluster.psql(rows).await;
    cluster.checkpoint().await;
    assert_eq!(cluster.snapshot_summary("packed").await.unwrap()["total-records"], "1");
    let digest = "SELECT md5(value) FROM packed";
    assert_eq!(cluster.olap(digest).await, cluster.psql(digest).await);
}

#[tokio::test]
async fn nothing_counts_as_published_that_a_parent_lacks() {
    let cluster = Cluster::start_with(&["--cut-interval", "200ms"]).await;
    let setup = "
        CREATE TABLE parent (n integer) PARTITION BY LIST (n);
        CREATE TABLE one PARTITION OF parent FOR VALUES IN (1);
        CREATE TABLE two PARTITION OF parent FOR VALUES IN (2)";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.psql("SELECT pg_current_xact_id()").await;
    cluster.held_transcoder().await;

    // Both partitions come to have the first rows, but never at one position.
    let mut positions = Vec::new();
    for held_back in ["one", "two"] {
        cluster.psql("INSERT INTO parent VALUES (1), (2)").await;
        positions.push(cluster.forge_cut_without(&[held_back]).await);
    }
    assert_eq!(cluster.snapshot_summary("one").await.unwrap()["total-records"], "2");
    assert_eq!(cluster.snapshot_summary("parent").await.unwrap()["total-records"], "0");
    assert!(cluster.complete_through().await < positions[0]);
}

#[tokio::test]
async fn a_backlog_of_small_commits_is_not_taken_for_a_large_change() {
    let cluster = Cluster::start_with(&["--step-blocks", "64", "--shards", "1"]).await;
    let writer = cluster.connect().await;
    // Each row has a page to itself.
    answer(&writer, "CREATE TABLE t (n integer, padding char(600)) WITH (fillfactor = 10)").await;
    let large_changes = async || {
        let mut count = 0.0;
        for member in cluster.config().with_role(Role::Pageserver) {
            count += cluster.metric(&member.name, "tidemark_pageserver_large_changes_total").await;
        }
        count
    };
    let count_after_backlog = async |statement: &str, times| {
        cluster.olap("TABLE t LIMIT 1").await;
        let is_level = async || query_metric(&cluster, "tables_behind").await == 0.0;
        wait_until("no laggard", is_level).await;
        cluster.pause("query-1").await;
        for _ in 0..times {
            answer(&writer, statement).await;
        }
        cluster.resume("query-1").await;
        cluster.olap("SELECT count(*) FROM t").await
    };

    assert_eq!(count_after_backlog("INSERT INTO t VALUES (1, '')", 200).await, "200");
    assert_eq!(large_changes().await, 0.0);
    let bulk = "INSERT INTO t SELECT generate_series(1, 200), ''";
    assert_eq!(count_after_backlog(bulk, 2).await, "600");
    assert!(large_changes().await > 0.0);
}
