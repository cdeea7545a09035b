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

/// On the analytic endpoint. Its password is its name.
async fn as_role(cluster: &Cluster, role: &str) -> Client {
    let address = cluster.url_of("query-1");
    connect(&format!("postgresql://{role}:{role}@{}", address.rsplit_once('@').unwrap().1)).await
}

const EVERY_CHARACTERS_CASES: &str = "
    SELECT md5(lower(simple) || upper(simple) || initcap(simple)), md5(lower(whole) || upper(whole) || initcap(whole))
    FROM (SELECT it COLLATE pg_c_utf8 AS simple, it COLLATE pg_unicode_fast AS whole FROM (
        SELECT string_agg(chr(n) || 'aΣ' || chr(n), ' ' ORDER BY n) AS it
        FROM generate_series(1, 130000) n WHERE n NOT BETWEEN 55296 AND 57343))";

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
        cluster.cold_failover().await;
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
            "CREATE TABLE virtual (
                 tenth numeric(5, 1) GENERATED ALWAYS AS (10.0 / a), a int PRIMARY KEY,
                 b int GENERATED ALWAYS AS (coalesce(a, 0) * 2), word text,
                 loud text COLLATE \"en-x-icu\" GENERATED ALWAYS AS (word || '!'));
             INSERT INTO virtual (a, word) VALUES (0, 'B'), (3, 'a');
             CREATE TABLE hashed (a text, b int GENERATED ALWAYS AS (hashtext(a)));
             INSERT INTO hashed VALUES ('a');
             CREATE ROLE ann LOGIN PASSWORD 'ann'; GRANT SELECT (a, b, word) ON virtual TO ann;
             CREATE TYPE lease AS (span interval, spans interval[]);
             CREATE TABLE leases AS SELECT ROW('-infinity', '{infinity}')::lease;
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
    let answered = [
        "SELECT *, v FROM virtual v WHERE a <> 0",
        "SELECT b, loud FROM virtual GROUP BY a ORDER BY loud",
        "SELECT id, b FROM spans LEFT JOIN virtual ON a = id + 1 ORDER BY 1",
        "SELECT a FROM hashed",
        "SELECT b, any_value(a) FROM unchecked GROUP BY b ORDER BY b",
        "SELECT *, extract(day FROM span), to_json(spans) FROM spans ORDER BY span",
        "SELECT id FROM spans WHERE span + '1 day' = span",
        "SELECT sum(span), avg(span), max(span) FROM spans",
        "SELECT span FROM forever",
        "SELECT row, (row).spans[1] FROM leases",
        "SELECT builtin, upper(builtin) FROM words ORDER BY 1",
        EVERY_CHARACTERS_CASES,
        "SELECT * FROM (SELECT 0x10, 1_000)",
        "SELECT count(*) FROM spans",
        "SELECT count(a), count(*) FILTER (WHERE a IS NULL) FROM unchecked",
        "SELECT b FROM unchecked WHERE a IS NULL",
        "SELECT * FROM grouped ORDER BY 1, 3",
        "SELECT upper(basic) FROM words ORDER BY basic",
    ];
    ask(&analytic, "SET tidemark.fallback = off").await.unwrap();
    let usual = cluster.connect_olap().await;
    // From the tail, and then from Parquet.
    for _ in 0..2 {
        for sql in answered {
            assert_eq!(ask(&analytic, sql).await, Ok(ask(&primary, sql).await.unwrap()), "{sql}");
        }
        cluster.tidemark(&["checkpoint", "--compact"]).await;
    }
    for (sql, words) in [
        ("SELECT '010'::oid", "leading zero"),
        ("SELECT b FROM hashed", "hashtext"),
        ("SELECT hashed FROM hashed", "hashtext"),
        ("SELECT ruled FROM words ORDER BY 1", "ICU rules"),
        ("SELECT json_value(to_jsonb(a), '$') FROM unchecked", "JSON"),
    ] {
        assert_refused(&analytic, sql, "0A000", words).await;
        match ask(&usual, sql).await {
            Err(error) => assert!(error.starts_with("0A000"), "{sql}: {error}"),
            rows => assert_eq!(rows, ask(&primary, sql).await, "{sql}"),
        }
    }
    assert_refused(&analytic, "SELECT tenth FROM virtual", "22012", "division by zero").await;
    cluster.psql("ALTER DATABASE postgres SET transaction_timeout = 1").await;
    cluster.tidemark(&["verify"]).await;
    ask(&primary, "ALTER DATABASE postgres RESET ALL").await.unwrap();
    assert_eq!(ask(&primary, "SELECT system_user").await.unwrap(), "scram-sha-256:postgres");
    cluster.psql("ALTER TABLE virtual ALTER b SET EXPRESSION AS (a + 1); ALTER TABLE virtual RENAME a TO c").await;
    let ann = as_role(&cluster, "ann").await;
    assert_eq!(ask(&ann, "SELECT sum(b) FROM virtual").await.unwrap(), "5");
    assert_refused(&ann, "SELECT loud FROM virtual", "42501", "permission denied").await;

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
async fn a_virtual_column_is_neither_cut_short_nor_unmasked() {
    let cluster = start(&[]).await;
    cluster
        .psql(
            "CREATE TABLE item (word text, code varchar(3) GENERATED ALWAYS AS (word), padded char(3) GENERATED ALWAYS AS (word),
                 codes varchar(3)[] GENERATED ALWAYS AS (string_to_array(word, ',')), cut varchar(3) GENERATED ALWAYS AS (word::varchar(3)));
             INSERT INTO item VALUES ('a'), ('abc  '), ('abcd');
             CREATE TABLE card (number text, shown text GENERATED ALWAYS AS (number),
                 unwritten text GENERATED ALWAYS AS (CASE WHEN number IS JSON THEN number END));
             INSERT INTO card VALUES ('12345678'); CREATE VIEW cards AS SELECT shown, unwritten FROM card;
             CREATE VIEW plain AS SELECT shown FROM card;
             CREATE FUNCTION once() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; END';
             CREATE ROLE ann LOGIN PASSWORD 'ann'; GRANT SELECT ON cards, plain TO ann; GRANT SELECT (shown, unwritten) ON card TO ann",
        )
        .await;
    let (primary, analytic) = (cluster.connect().await, cluster.connect_olap().await);
    let mut faults = vec![];
    for column in ["code", "padded", "codes", "cut"] {
        for rows in ["word <> 'abcd'", "true"] {
            let sql = format!("SELECT {column} FROM item WHERE {rows} ORDER BY word");
            let outcome = async |client| ask(client, &sql).await.map_err(|it| it[..5].to_owned());
            faults
                .extend((outcome(&analytic).await != outcome(&primary).await).then(|| sql.clone()));
        }
    }

    let ann = as_role(&cluster, "ann").await;
    ask(&ann, "SET tidemark.max_wait = '5min'").await.unwrap();
    for (column, view, mask) in [
        ("unwritten", "cards", "CASE WHEN number IS JSON THEN right(number, 4) END"),
        ("shown", "plain", "right(number, 4)"),
    ] {
        let queries = [view, "once(), card"].map(|from| format!("SELECT {column} FROM {from}"));
        ask(&ann, &format!("SET tidemark.read_at = '{}'", cluster.position().await)).await.unwrap();
        for sql in &queries {
            assert_eq!(ask(&ann, sql).await.unwrap(), "12345678");
        }
        cluster.psql(&format!("ALTER TABLE card ALTER {column} SET EXPRESSION AS ({mask})")).await;
        for sql in queries {
            let is_denied =
                ask(&ann, &sql).await.is_err_and(|it| ["0A000", "42501"].contains(&&it[..5]));
            faults.extend((!is_denied).then_some(sql));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// A bulk load extends a table by many pages at once, and logs only those that it fills.
#[tokio::test]
async fn a_failover_leaves_out_only_the_pages_that_never_had_a_row() {
    let cluster = start(&[]).await;
    let pages = "SELECT pg_relation_size('t') / 8192, count(DISTINCT (ctid::text::point)[0]), count(*) FROM t";
    let load = "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10000)";
    assert_eq!(cluster.psql(&format!("{load}; {pages}")).await, "64|45|10000");
    cluster.cold_failover().await;
    assert_eq!(cluster.psql(pages).await, "45|45|10000");
}

#[tokio::test]
async fn each_way_of_waiting_for_a_page_can_be_cancelled() {
    let cluster = start(&["--query-nodes", "0", "--set", "autovacuum=off"]).await;
    cluster
        .psql(
            "CREATE EXTENSION pg_prewarm; CREATE TABLE warm AS SELECT 1 AS n;
             CREATE TABLE cold AS SELECT generate_series(1, 100000) n",
        )
        .await;
    cluster.cold_failover().await;
    let session = cluster.connect().await;
    let ways = |table| {
        let directly =
            ["read", "prefetch"].map(|mode| format!("SELECT pg_prewarm('{table}', '{mode}')"));
        directly.into_iter().chain([format!("SELECT count(*) FROM {table}")])
    };
    // These bring in the catalogs.
    for sql in ways("warm").chain(["EXPLAIN SELECT count(*), 'cold'::regclass FROM cold".into()]) {
        ask(&session, &sql).await.unwrap();
    }
    tokio::join!(cluster.pause("pageserver-1"), cluster.pause("pageserver-2"));
    for sql in ways("cold") {
        let sql = format!("SET LOCAL statement_timeout = '200ms'; {sql}");
        assert_refused(&session, &sql, "57014", "statement timeout").await;
    }
    tokio::join!(cluster.resume("pageserver-1"), cluster.resume("pageserver-2"));
    assert_eq!(ask(&session, "SELECT sum(n) FROM cold").await.unwrap(), "5000050000");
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
    let (ann, bob) = (as_role(&cluster, "ann").await, as_role(&cluster, "bob").await);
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
async fn a_database_is_imported_from_15_to_18_but_not_back() {
    let (old, new) = tokio::join!(Cluster::start_with(&["--postgres", "15"]), start(&[]));
    old.psql("CREATE ROLE ann; CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (7); GRANT ALL ON t TO ann").await;
    let refusal = old.try_tidemark(&["import", &new.url()]).await.unwrap_err();
    assert!(refusal.contains("the source is PostgreSQL 18"), "{refusal}");
    let said = new.tidemark(&["import", &old.url()]).await;
    assert!(said.contains("equals its source") && said.contains("views agree"), "{said}");
    assert_eq!(new.psql("SET ROLE ann; TABLE t").await, "7");
}

#[tokio::test]
async fn what_is_new_is_imported() {
    let (source, copy) = tokio::join!(start(&[]), start(&[]));
    source
        .psql(
            "CREATE ROLE readers; CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE cyd;
             GRANT readers TO ann, cyd WITH ADMIN TRUE, INHERIT FALSE;
             GRANT readers TO bob WITH SET FALSE GRANTED BY ann;
             GRANT readers TO ann WITH ADMIN TRUE GRANTED BY cyd; REVOKE readers FROM ann;
             CREATE DATABASE ruled TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de' ICU_RULES '&b < a';
             CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'PG_UNICODE_FAST';
             \\connect shop
             CREATE TABLE t (a int, b int GENERATED ALWAYS AS (1 / a), span interval);
             INSERT INTO t (a, span) VALUES (0, 'infinity'), (1, NULL), (NULL, NULL);
             ALTER TABLE t ADD NOT NULL a NOT VALID, ADD CHECK (a > 5) NOT ENFORCED; GRANT MAINTAIN ON t TO bob",
        )
        .await;
    let within =
        |cluster: &Cluster, name| format!("{}{name}", cluster.url().trim_end_matches("postgres"));
    for name in ["ruled", "shop"] {
        copy.tidemark(&["import", &within(&source, name)]).await;
    }
    let all = "
        SELECT roleid::regrole, member::regrole::text, grantor::regrole::text, admin_option, inherit_option, set_option
        FROM pg_auth_members WHERE roleid = 'readers'::regrole ORDER BY 2, 3;
        SELECT datname, datlocprovider, datlocale, daticurules FROM pg_database ORDER BY 1;
        SELECT relacl FROM pg_class WHERE relname = 't';
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
        SELECT a, span FROM t ORDER BY 1; SELECT b FROM t WHERE a = 1";
    assert_eq!(psql(&within(&copy, "shop"), all).await, psql(&within(&source, "shop"), all).await);
}

#[tokio::test]
async fn an_unknown_version_is_refused_by_name() {
    let refusal = Cluster::prepare().await.try_up(&["--postgres", "17"]).await.unwrap_err();
    assert!(refusal.contains("does not know PostgreSQL 17"), "{refusal}");
}
