//! `tidemark verify` passes when the views agree, and names the row when they do not.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use base::Lsn;
use node::Role;
use rows::{Changes, Table};
use testkit::workload::Workload;
use testkit::{Cluster, patiently, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::{answer, refusal};

/// Takes the publisher's place for good, and publishes a cut that lacks this table's first row.
/// Returns once analysts miss the row.
pub async fn drop_a_row(cluster: &Cluster, database: &str, table: &str) {
    cluster.psql("SELECT txid_current()").await;
    let mut is_dropped = false;
    let falsify = |of: &Table, mut changes: Changes| {
        if of.name == table && !std::mem::replace(&mut is_dropped, true) {
            changes.born = changes.born.slice(1, changes.born.len() - 1);
        }
        vec![changes]
    };
    cluster.forge_cut(u64::MAX, falsify).await;
    // The position would not tell: the publisher may have made a cut there, before it lost its place.
    let count = format!("\\connect \"{database}\"\nSELECT count(*) FROM \"{table}\"");
    let left = (cluster.psql(&count).await.parse::<u64>().unwrap() - 1).to_string();
    // A total follows the changes, and does not read the cut.
    let scan = count.replace("SELECT", "SET tidemark.keep_totals = off; SELECT");
    wait_until("the query node to take the cut", async || cluster.olap(&scan).await == left).await;
}

#[tokio::test]
async fn a_dropped_row_is_named() {
    let cluster = Cluster::start_with(&crate::SLOW_STORE).await;
    let tables = r#"
        CREATE TABLE intact AS SELECT generate_series(1, 10) AS n;
        CREATE UNLOGGED TABLE unlogged AS SELECT 1;
        CREATE DATABASE "Other one";
        \connect "Other one"
        CREATE TABLE "Odd table" AS SELECT n, 'note ' || n AS "A note" FROM generate_series(1, 50000) n;
        CREATE TABLE no_columns AS SELECT FROM generate_series(1, 3);"#;
    cluster.psql(tables).await;
    let before = cluster.position().await;
    assert!(cluster.tidemark(&["verify"]).await.ends_with("50013 rows in 3 tables."));

    drop_a_row(&cluster, "Other one", "Odd table").await;
    let mut verify = cluster.command(&["verify"]);
    let output = patiently("verify", verify.stdin(Stdio::null()).output()).await.unwrap();
    assert!(!output.status.success());
    assert_eq!(
        String::from_utf8_lossy(&output.stdout),
        "Other one.public.\"Odd table\" differs: 50000 rows in the row store, 49999 in the columnar \
         table\n  only in the row store: 1 | note 1\n"
    );
    cluster.verify_at(before).await;
}

#[tokio::test]
async fn a_table_of_several_stripes_is_compared_in_pieces() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=2"]).await;
    let table = "CREATE TABLE t WITH (fillfactor = 10) AS
        SELECT n, repeat('x', 370) AS pad FROM generate_series(1, 17000) n";
    cluster.psql(table).await;
    cluster.checkpoint().await;
    cluster.psql("UPDATE t SET n = -n WHERE n % 97 = 0").await;
    cluster.checkpoint().await;
    cluster
        .psql("UPDATE t SET n = n + 100000 WHERE n % 89 = 0; DELETE FROM t WHERE n = 8193")
        .await;
    for blocks in [
        "ctid < '(8192,0)'",
        "ctid >= '(8192,0)'",
        "ctid >= '(96,0)' AND ctid < '(97,0)'",
        "ctid < '(9000,0)' AND ctid >= '(88,0)' AND ctid < '(4294967295,0)'",
        "ctid >= '(500,0)' AND ctid < '(400,0)'",
    ] {
        for list in ["count(*)", "min(n), max(n), sum(n)"] {
            let query = format!("SELECT {list} FROM t WHERE {blocks}");
            let scattered = format!("SET tidemark.scatter = always; {query}");
            assert_eq!(cluster.olap(&scattered).await, cluster.psql(&query).await, "{query}");
        }
    }
    let renamed = "SELECT count(*) FROM t AS t (n, ctid) WHERE ctid < '(8,0)'";
    assert_eq!(cluster.olap(renamed).await, cluster.psql(renamed).await);
    assert!(cluster.tidemark(&["verify"]).await.ends_with("16999 rows in 1 tables."));

    drop_a_row(&cluster, "postgres", "t").await;
    let output = patiently("verify", cluster.command(&["verify"]).output()).await.unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("16999 rows in the row store, 16998 in the columnar"), "{said}");
    assert!(!output.status.success() && said.lines().count() == 2, "{said}");
}

#[tokio::test]
async fn archived_log_that_is_damaged_is_a_failure() {
    let cluster = Cluster::start_with(&["--replicas=1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.checkpoint().await;
    let runs = fs::read_dir(cluster.dir().join("bucket/log")).unwrap();
    let run = runs.map(|it| it.unwrap().path()).max().unwrap();
    // Before it tells them, a pageserver reads the log back, and would mend it.
    let position = cluster.position().await;
    cluster.checkpoint().await;
    let is_told = async || cluster.status_of("safekeeper-1").await.archived >= Some(position);
    wait_until("the safekeepers to be told", is_told).await;
    let whole = fs::read(&run).unwrap();
    fs::write(&run, &whole[..whole.len() - 1]).unwrap();
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    assert!(said.contains(run.file_name().unwrap().to_str().unwrap()), "{said}");
    fs::write(&run, whole).unwrap();
    cluster.verify().await;
}

#[tokio::test]
async fn the_views_agree_while_all_of_postgresql_runs() {
    let cluster = Cluster::start_with(&["--cut-interval", "300ms", "--tail-memory", "1MB"]).await;
    let (mut workload, mut positions) = (Workload::start(&cluster).await, Vec::new());
    for round in 0..4 {
        workload.wait_for_rounds(2).await;
        positions.push(cluster.position().await);
        if round == 1 {
            cluster.failover().await;
        }
    }
    workload.stop().await;
    cluster.verify().await;
    for position in positions {
        cluster.verify_at(position).await;
    }
}

#[tokio::test]
async fn what_cannot_be_compared_is_listed_and_the_rest_is_checked() {
    let cluster = Cluster::start().await;
    let tables = r"
        CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
        CREATE TABLE foreign_method USING other AS SELECT 1 AS n;
        CREATE TABLE parent AS SELECT 2 AS n, 'a'::tsquery AS opaque;
        CREATE UNLOGGED TABLE heir () INHERITS (parent);
        CREATE MATERIALIZED VIEW later AS SELECT 3 WITH NO DATA;
        CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C';
        CREATE DATABASE shut ALLOW_CONNECTIONS false;
        CREATE DATABASE unusual;
        ALTER DATABASE unusual SET standard_conforming_strings = off;
        \connect unusual
        CREATE TABLE t AS SELECT 4 AS n;";
    cluster.psql(tables).await;
    let verify = async || {
        let mut verify = cluster.command(&["verify"]);
        let output = patiently("verify", verify.stdin(Stdio::null()).output()).await.unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stderr, output.stdout].concat()).unwrap(),
        )
    };
    let (has_passed, said) = verify().await;
    assert!(has_passed && said.ends_with("2 rows in 2 tables.\n"), "{said}");
    for name in ["foreign_method", "parent.opaque", "heir", "later", "latin", "shut"] {
        assert!(said.contains(&format!("{name} is left out: ")), "{name} in {said}");
    }
    assert_eq!(
        crate::refusal(&cluster.connect_olap().await, "SELECT n FROM parent").await,
        "0A000"
    );

    cluster.psql("CREATE DATABASE broken").await;
    cluster.psql("ALTER DATABASE broken SET session_preload_libraries = missing").await;
    let (has_passed, said) = verify().await;
    assert!(!has_passed && said.contains("2 tables agree"), "{said}");
    assert!(said.contains("broken could not be compared: "), "{said}");
}

#[tokio::test]
async fn a_table_that_the_columnar_view_lacks_is_a_failure() {
    let cluster = Cluster::start().await;
    // The columnar view takes a schema of this name for a temporary one.
    let tables = "
        CREATE TABLE other AS SELECT 1 AS n;
        CREATE SCHEMA s; CREATE TABLE s.plain AS SELECT 2 AS n;
        CREATE TABLE s.parent (n integer) PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF s.parent DEFAULT;
        SET allow_system_table_mods = on; ALTER SCHEMA s RENAME TO pg_temp_999";
    cluster.psql(tables).await;
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    assert!(said.contains("2 tables agree"), "{said}");
    for name in ["plain", "parent"] {
        assert!(said.contains(&format!("999.{name} could not be compared: ")), "{name} in {said}");
    }
}

#[tokio::test]
async fn a_type_or_a_view_that_the_columnar_view_lacks_is_a_failure() {
    let cluster = Cluster::start().await;
    let objects = "
        CREATE TABLE other AS SELECT 1 AS n;
        CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('glad'); CREATE VIEW s.shown AS SELECT 2 AS n;
        CREATE TABLE typed AS SELECT 3 AS n, 'glad'::s.mood;
        SET allow_system_table_mods = on; ALTER SCHEMA s RENAME TO pg_temp_999";
    cluster.psql(objects).await;
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    for name in ["typed", "shown"] {
        assert!(said.contains(&format!(".{name} could not be compared: ")), "{name} in {said}");
    }
}

/// Passes one session on to `address`. `before_copy` runs when it first asks for a table's rows.
async fn relay(listener: TcpListener, address: &str, before_copy: impl Future<Output = ()>) {
    let mut client = listener.accept().await.unwrap().0;
    let mut server = TcpStream::connect(address).await.unwrap();
    let ((mut requests, mut to_client), (mut replies, mut to_server)) =
        (client.split(), server.split());
    let forward = async {
        let (mut sent, mut start) = (Vec::new(), 0);
        while !sent.windows(4).any(|word| word == b"COPY") {
            to_server.write_all(&sent[start..]).await.unwrap();
            start = sent.len();
            assert_ne!(requests.read_buf(&mut sent).await.unwrap(), 0, "it asked for no table");
        }
        before_copy.await;
        to_server.write_all(&sent[start..]).await.unwrap();
        tokio::io::copy(&mut requests, &mut to_server).await
    };
    tokio::select! {
        _ = forward => {}
        _ = tokio::io::copy(&mut replies, &mut to_client) => {}
    }
}

#[tokio::test]
async fn a_table_may_take_ten_minutes_to_reach_the_position() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.psql("INSERT INTO t VALUES (2); SELECT pg_current_xact_id()").await;
    // No step and no cut ends inside a record, so the table is not at hand there.
    let at = Lsn(cluster.position().await.0 - 3).to_string();

    let (dir, config) = (cluster.dir(), cluster.config());
    let (library, lag) = (dir.join("still.so"), fs::File::create(dir.join("missed")).unwrap());
    let set_lag = |seconds: i64| lag.write_all_at(&(seconds * 1_000_000_000).to_ne_bytes(), 0);
    set_lag(0).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/promises/still.c");
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", source, &format!("-DWHERE={dir:?}"), "-o"]).arg(&library);
    testkit::run(&mut cc).await;
    cluster.stop_node("query-1").await;
    let mut node = Command::new(Cluster::binary());
    node.args(["query", "--config"]).arg(cluster.config_file("query-1")).stderr(Stdio::null());
    let _node = node.env("LD_PRELOAD", &library).kill_on_drop(true).spawn().unwrap();
    cluster.wait_for_state("query-1", node::State::Up).await;
    let observer = cluster.connect_olap().await;
    answer(&observer, "SET tidemark.read_at = 'available'").await;
    // It waits for a position that never comes, and so shows when five minutes are over.
    let timer = cluster.connect_olap_at(Lsn(1 << 60)).await;

    let address = &config.with_role(Role::Query).next().unwrap().address;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (file, relayed) = (dir.join("cluster.toml"), listener.local_addr().unwrap().to_string());
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(address, &relayed)).unwrap();
    let hold_up = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity
            WHERE wait_event = 'Position' AND (query LIKE 'COPY%' OR query LIKE '%SELECT 7')";
        let pass_time = async {
            wait_until("both to wait", async || answer(&observer, waiting).await == "2").await;
            set_lag(-600).unwrap();
        };
        tokio::join!(refusal(&timer, "SET tidemark.max_wait = '5min'; SELECT 7"), pass_time);
        cluster.resume("pageserver-1").await;
    };
    let (verify, relay) =
        (["verify", "--at", &at], relay(listener, address, cluster.pause("pageserver-1")));
    let (verdict, (), ()) = tokio::join!(cluster.tidemark(&verify), relay, hold_up);
    assert!(verdict.ends_with("2 rows in 1 tables."), "{verdict}");
}
