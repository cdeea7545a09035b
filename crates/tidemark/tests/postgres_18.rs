//! Clusters of PostgreSQL 18, and what is new in it. `TIDEMARK_POSTGRES=18` runs any other test on it too.

use testkit::{Cluster, connect, psql, run};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::{Client, SimpleQueryMessage};

async fn start(options: &[&str]) -> Cluster {
    Cluster::start_with(&[&["--postgres", "18"], options].concat()).await
}

/// The rows as `a|b` lines, or the SQLSTATE and the message.
async fn ask(client: &Client, sql: &str) -> Result<String, String> {
    let messages = testkit::patiently(sql, client.simple_query(sql)).await.map_err(|error| {
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error:?}"));
        format!("{} {}", error.code().code(), error.message())
    })?;
    let line = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or(""))).join("|"))
    };
    Ok(Vec::from_iter(messages.iter().filter_map(line)).join("\n"))
}

async fn assert_refused(client: &Client, sql: &str, code: &str, words: &str) {
    let error = ask(client, sql).await.expect_err(sql);
    assert!(error.starts_with(code) && error.contains(words), "{sql}: {error}");
}

#[tokio::test]
async fn writes_outlive_evictions_failovers_and_a_restore() {
    let small = ["--own-backends", "0", "--primary-cache", "8MB", "--set", "shared_buffers=2MB"];
    let cluster = start(&small).await;
    let books = "SELECT (SELECT sum(abalance) FROM pgbench_accounts), sum(delta), count(*) FROM pgbench_history";
    // COPY extends a table by many blocks at once, and a scan reads many.
    run(&mut cluster.pgbench(&["--initialize", "--scale=2", "--foreign-keys"])).await;
    cluster
        .psql(
            "CREATE TABLE dropped AS SELECT 1 AS a; ANALYZE dropped;
             BEGIN; DROP TABLE dropped; CREATE TABLE prepared AS SELECT 7 AS a; PREPARE TRANSACTION 'kept';",
        )
        .await;
    for _ in 0..2 {
        run(&mut cluster.pgbench(&[
            "--client=4",
            "--transactions=100",
            "--no-vacuum",
            "--protocol=prepared",
        ]))
        .await;
        cluster.psql("VACUUM FREEZE pgbench_accounts, pgbench_branches; CHECKPOINT").await;
        cluster.failover().await;
    }
    assert_eq!(cluster.psql("COMMIT PREPARED 'kept'; TABLE prepared").await, "7");
    let expected = cluster.psql(books).await;
    assert!(
        matches!(Vec::from_iter(expected.split('|'))[..], [a, b, "800"] if a == b),
        "{expected}"
    );
    assert_eq!(psql(&cluster.url_of("query-1"), books).await, expected);
    cluster.tidemark(&["checkpoint", "--compact"]).await;
    cluster.tidemark(&["verify"]).await;

    cluster.down().await;
    let refusal = cluster.try_up(&["--postgres", "15"]).await.unwrap_err();
    assert!(refusal.contains("created with --postgres 18"), "{refusal}");
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(books).await, expected);
    for url in [cluster.url(), cluster.url_of("query-1")] {
        assert!(psql(&url, "SHOW server_version").await.starts_with("18."));
    }
}

#[tokio::test]
async fn what_is_new_is_answered_as_by_the_primary_or_refused() {
    let cluster = start(&[]).await;
    cluster
        .psql(
            "CREATE TABLE virtual (a int, b int GENERATED ALWAYS AS (a * 2) VIRTUAL);
             INSERT INTO virtual VALUES (1);
             CREATE TABLE spans (id int, span interval, spans interval[]);
             INSERT INTO spans VALUES (1, '1 day', '{infinity}'), (2, '-infinity', NULL);
             CREATE VIEW forever AS SELECT interval 'infinity' AS span;
             CREATE TABLE unchecked (a int, b int NOT NULL);
             INSERT INTO unchecked VALUES (NULL, 1), (1, 1), (1, 2);
             ALTER TABLE unchecked ADD NOT NULL a NOT VALID;
             CREATE VIEW grouped AS
                 SELECT a + 1 AS next, 5 AS five, count(*), (a + 1, 1) < (2, 2) AS low
                 FROM unchecked u GROUP BY ROLLUP (a + 1), 2;
             CREATE COLLATION ruled (provider = icu, locale = 'und', rules = '&b < a');
             CREATE TABLE words (
                 basic text COLLATE ucs_basic, builtin text COLLATE pg_c_utf8, ruled text COLLATE ruled);
             INSERT INTO words VALUES ('a', 'a', 'a'), ('B', 'B', 'b'), ('é', 'é', 'é');",
        )
        .await;
    let (primary, analytic) = (cluster.connect().await, connect(&cluster.url_of("query-1")).await);
    for sql in [
        "SELECT span FROM spans WHERE id = 1",
        "SELECT count(*) FROM spans",
        "SELECT count(a), count(*) FILTER (WHERE a IS NULL) FROM unchecked",
        "SELECT b FROM unchecked WHERE a IS NULL",
        "SELECT * FROM grouped ORDER BY 1, 3",
        "SELECT upper(basic) FROM words ORDER BY basic",
    ] {
        assert_eq!(ask(&analytic, sql).await, Ok(ask(&primary, sql).await.unwrap()), "{sql}");
    }
    for (sql, words) in [
        ("SELECT b FROM virtual", "virtual generated column"),
        ("SELECT span FROM spans", "infinite interval"),
        ("SELECT id FROM spans WHERE span + '1 day' = span", "infinite interval"),
        ("SELECT spans FROM spans", "interval"),
        ("SELECT span FROM forever", "infinite interval"),
        ("SELECT builtin FROM words ORDER BY 1", "built-in provider"),
        ("SELECT upper(builtin) FROM words", "built-in provider"),
        ("SELECT ruled FROM words ORDER BY 1", "ICU rules"),
        ("SELECT * FROM (SELECT 1)", "alias"),
        ("SELECT any_value(a) FROM unchecked", "any_value"),
    ] {
        assert_refused(&analytic, sql, "0A000", words).await;
    }
    cluster.tidemark(&["checkpoint", "--compact"]).await;
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    assert!(said.contains("but postgres.public.spans could not be compared"), "{said}");
    assert_refused(&analytic, "SELECT span FROM spans", "0A000", "infinite interval").await;
    cluster.psql("ALTER TABLE virtual DROP b; DELETE FROM spans WHERE id = 2").await;
    cluster.tidemark(&["verify"]).await;
    assert_eq!(ask(&analytic, "SELECT a, span FROM virtual, spans").await.unwrap(), "1|1 day");

    let trigger = "CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()";
    assert_refused(&primary, trigger, "0A000", "login triggers").await;
    for setting in ["io_method = worker", "file_copy_method = clone", "summarize_wal = on"] {
        assert_refused(
            &primary,
            &format!("ALTER SYSTEM SET {setting}"),
            "55P02",
            "cannot be changed",
        )
        .await;
    }
}

#[tokio::test]
async fn each_grant_decides_what_is_inherited() {
    let cluster = start(&[]).await;
    cluster
        .psql(
            "CREATE TABLE secrets AS SELECT 42 AS answer;
             CREATE ROLE readers; GRANT SELECT ON secrets TO readers;
             CREATE ROLE ann LOGIN PASSWORD 'ann' INHERIT; GRANT MAINTAIN ON secrets TO ann WITH GRANT OPTION;
             CREATE ROLE bob LOGIN PASSWORD 'bob' NOINHERIT;
             GRANT readers TO ann WITH INHERIT FALSE; GRANT readers TO bob WITH INHERIT TRUE;",
        )
        .await;
    let as_role = async |role: &str| {
        let address = cluster.url_of("query-1");
        connect(&format!("postgresql://{role}:{role}@{}", address.rsplit_once('@').unwrap().1))
            .await
    };
    let (ann, bob) = (as_role("ann").await, as_role("bob").await);
    assert_refused(&ann, "TABLE secrets", "42501", "permission denied").await;
    assert_eq!(ask(&bob, "TABLE secrets").await.unwrap(), "42");

    // It takes a right away, so it returns only once no query node honours that, whatever position it reads at.
    ask(&bob, "SET tidemark.read_at = 'available'").await.unwrap();
    cluster.psql("GRANT readers TO bob WITH INHERIT FALSE").await;
    assert_refused(&bob, "TABLE secrets", "42501", "permission denied").await;
}

#[tokio::test]
async fn the_gateway_speaks_protocol_3_2() {
    let cluster = start(&["--own-backends", "0"]).await;
    let programs = node::postgres::Postgres::with_version(pgformat::Version::V18).unwrap();
    let mut psql = tokio::process::Command::new(programs.program("psql"));
    let url = format!("{}?min_protocol_version=3.2&max_protocol_version=3.2", cluster.url());
    assert_eq!(run(psql.args(["-XAtc", "SELECT 1", &url])).await, "1");

    // A later version is answered with one that is known.
    let address = cluster.config().with_role(node::Role::Gateway).next().unwrap().address.clone();
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(b"\0\0\0\x17\0\x03\0\x09user\0postgres\0\0").await.unwrap();
    let mut answer = [0; 14];
    socket.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"v\0\0\0\x0c\0\x03\0\0\0\0\0\0R");
}

#[tokio::test]
async fn a_database_is_imported_from_15_but_not_from_18() {
    let (old, new) = tokio::join!(Cluster::start_with(&["--postgres", "15"]), start(&[]));
    old.psql("CREATE ROLE ann; CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (7); GRANT ALL ON t TO ann").await;
    let refusal = old.try_tidemark(&["import", &new.url()]).await.unwrap_err();
    assert!(refusal.contains("the source is PostgreSQL 18"), "{refusal}");
    let said = new.tidemark(&["import", &old.url()]).await;
    assert!(said.contains("equals its source") && said.contains("views agree"), "{said}");
    assert_eq!(new.psql("SET ROLE ann; TABLE t").await, "7");
}

#[tokio::test]
async fn an_unknown_version_is_refused_by_name() {
    let refusal = Cluster::prepare().await.try_up(&["--postgres", "17"]).await.unwrap_err();
    assert!(refusal.contains("does not know PostgreSQL 17"), "{refusal}");
}
