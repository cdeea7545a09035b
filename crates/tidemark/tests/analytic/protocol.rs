//! The wire protocol and the session, with the transaction endpoint as the oracle where it can be.

use std::pin::pin;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use testkit::{Cluster, patiently, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::{answer, attempt, query_metric, refusal};

/// A trillion rows: it ends only if it is stopped.
const ENDLESS: &str = "SELECT a.id, b.id, c.id, d.id FROM t a, t b, t c, t d";
const ENDLESS_SUM: &str = "SELECT max(a.id + b.id + c.id + d.id) FROM t a, t b, t c, t d";

async fn start(options: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start_with(options).await;
    let table = r#"CREATE TABLE t AS
        SELECT id, id * 0.5::float8 AS half, nullif(E'a\t"b,' || id, E'a\t"b,2') AS note, id % 2 = 0 AS even
        FROM generate_series(1, 1000) id"#;
    cluster.psql(table).await;
    let reader = cluster.connect_olap().await;
    (cluster, reader)
}

#[tokio::test]
async fn a_session_behaves_as_postgresql_does() {
    let (cluster, reader) = start(&[]).await;
    let oracle = cluster.connect().await;
    answer(&oracle, "CREATE SCHEMA unused; CREATE TYPE unused.grade AS ENUM ('b', 'a')").await;
    let script = "
        SELECT * FROM t WHERE id < 4 ORDER BY id
        SELECT 1; ; SELECT 2
        SELEC
        SET TimeZone = 'Asia/Tokyo'; SELECT 1 / 0
        SHOW timezone
        BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT timestamptz '2020-01-01 00:00+00'
        SET statement_timeout = '1h'; SAVEPOINT a; SET statement_timeout = 7200000; SHOW statement_timeout
        SELECT nothing FROM t
        SELECT 1
        ROLLBACK TO b
        ROLLBACK TO a; SHOW statement_timeout; RELEASE a; COMMIT; SHOW timezone; SHOW statement_timeout
        BEGIN; SET my.own = 'x'; RESET statement_timeout; SELECT 1 / 0
        COMMIT; SHOW statement_timeout
        RESET ALL; SHOW statement_timeout
        SET nonsense = 1
        SET statement_timeout = 'soon'
        SET server_version = '1'
        SAVEPOINT outside
        DECLARE c CURSOR FOR SELECT 1
        BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; FETCH 2 FROM c; MOVE 995 IN c; FETCH c
        DECLARE h CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id DESC; FETCH ALL c; FETCH c; COMMIT
        FETCH 2 h
        FETCH c
        CLOSE h; FETCH h
        PREPARE p (bigint, text) AS SELECT id, $2 FROM t WHERE id = $1; EXECUTE p (7, 'x')
        PREPARE p AS SELECT 1
        EXECUTE p (1)
        DEALLOCATE p; EXECUTE p
        SELECT current_schema(), current_schemas(false), 'b'::unused.grade < 'a'
        SET search_path = nowhere; TABLE t
        SELECT set_config('statement_timeout', '7200s', false), set_config('my.own', 'y', true) AS own
        SELECT current_setting('my.own'), current_setting('statement_timeout')
        BEGIN; SELECT pg_catalog.set_config('DateStyle', 'german', true); SELECT date '2020-01-02'; COMMIT; SHOW DateStyle
        SELECT set_config('statement_timeout', NULL, false)
        SELECT current_setting('jit') IS NOT NULL AS old, 1.50, set_config('jit', 'off', false) AS new
        SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL
        SELECT set_config('IntervalStyle', 'odd', false)
        SET DateStyle = 'ISO, SQL'
        SET extra_float_digits = 4
        SHOW server_version_num
        SELECT 1; DISCARD ALL
        DISCARD ALL; SELECT 1
        DISCARD ALL";
    answer(&reader, "RESET ALL").await;
    for line in script.lines() {
        let code = |(code, _)| code;
        let (ours, theirs) = (attempt(&reader, line).await, attempt(&oracle, line).await);
        assert_eq!(ours.map_err(code), theirs.map_err(code), "{line}");
    }
    for write in [
        "INSERT INTO t VALUES (1)",
        "CREATE TABLE u ()",
        "SELECT * FROM t FOR UPDATE",
        "COPY t FROM STDIN",
        "SELECT nextval('s'::regclass)",
        "SELECT id, txid_current() FROM t",
        "SELECT * INTO u FROM t",
        "WITH gone AS (DELETE FROM t RETURNING id) TABLE gone",
    ] {
        assert_eq!(refusal(&reader, write).await, "25006", "{write}");
    }
    assert_eq!(refusal(&reader, "SET standard_conforming_strings = off").await, "0A000");

    for format in ["text", "csv, HEADER", "binary"] {
        let copy = format!("COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT {format})");
        let lines = async |client: &Client| -> Vec<Bytes> {
            client.copy_out(&copy).await.unwrap().try_collect().await.unwrap()
        };
        assert!(lines(&reader).await == lines(&oracle).await, "{copy}");
    }
}

#[tokio::test]
async fn a_fetch_is_sent_in_parts_and_moves_its_cursor_past_them_all() {
    let (cluster, reader) = start(&[]).await;
    for (mut client, stores_rows) in [(cluster.connect().await, true), (reader, false)] {
        let block = client.transaction().await.unwrap();
        block.batch_execute("DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id").await.unwrap();
        let bind = async |fetch: &str| block.bind(fetch, &[]).await.unwrap();
        let (five, ten, all) =
            (bind("FETCH 5 c").await, bind("FETCH 10 c").await, bind("FETCH ALL c").await);
        for (portal, rows_max, expected) in [
            (&five, 3, 1..4),
            (&five, 3, 4..6),
            (&ten, 2, 6..8),
            (&five, 3, 0..0),
            (&all, 2, 16..18),
            (&all, 0, 18..1001),
        ] {
            let page = block.query_portal(portal, rows_max).await.unwrap();
            assert_eq!(
                Vec::from_iter(page.iter().map(|it| it.get::<_, i32>(0))),
                Vec::from_iter(expected)
            );
        }
        match block.query_portal(&ten, 0).await {
            Ok(rest) => assert!(stores_rows && rest.len() == 8),
            Err(error) => assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED)),
        }
    }
}

#[tokio::test]
async fn the_extended_protocol_binds_in_binary_and_pages_through_portals() {
    let (cluster, mut reader) = start(&[]).await;
    let select = reader
        .prepare("SELECT id, half, note, even FROM t WHERE id = $1 AND half > $2")
        .await
        .unwrap();
    let row = reader.query_one(&select, &[&2i32, &0.5f64]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2), row.get(3)), (2i32, 1f64, None::<&str>, true));

    // An error spoils the rest of its own batch of messages, and no other.
    let divide = reader.prepare("SELECT 6 / $1::integer").await.unwrap();
    let (first, second) =
        tokio::join!(reader.query_one(&divide, &[&0i32]), reader.query_one(&divide, &[&3i32]));
    assert_eq!(first.unwrap_err().code(), Some(&SqlState::DIVISION_BY_ZERO));
    assert_eq!(second.unwrap().get::<_, i32>(0), 2);

    let block = reader.transaction().await.unwrap();
    let portal =
        block.bind("SELECT id FROM t WHERE id > $1 ORDER BY id", &[&100i32]).await.unwrap();
    cluster.psql("DELETE FROM t WHERE id > 500").await;
    for expected in [101..501, 501..901, 901..1001, 0..0] {
        let page = block.query_portal(&portal, 400).await.unwrap();
        assert!(page.iter().map(|row| row.get::<_, i32>(0)).eq(expected));
    }
    block.commit().await.unwrap();

    cluster.psql("ALTER TABLE t ALTER half TYPE real").await;
    let changed = reader.query(&select, &[&2i32, &0.5f64]).await.unwrap_err();
    assert_eq!(changed.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
}

#[tokio::test]
async fn a_stored_setting_is_honoured_or_queries_are_refused() {
    let (cluster, _) = start(&[]).await;
    cluster.psql("ALTER SYSTEM SET timezone = 'Asia/Tokyo'; SELECT pg_reload_conf()").await;
    assert_eq!(cluster.olap("SELECT timestamptz '2020-01-01 20:00+00'::date").await, "2020-01-02");

    cluster.psql("ALTER DATABASE postgres SET datestyle = 'ISO, DMY'").await;
    let ambiguous = "SELECT date '01/02/2020'";
    assert_eq!(cluster.olap(ambiguous).await, "2020-02-01");

    cluster.psql("ALTER DATABASE postgres SET transform_null_equals = on").await;
    assert_eq!(refusal(&cluster.connect_olap().await, "SELECT NULL = NULL").await, "0A000");
    assert_eq!(cluster.olap("SET transform_null_equals = off; SELECT NULL = NULL").await, "");
    cluster.psql("ALTER DATABASE postgres RESET transform_null_equals").await;
    cluster.verify().await;
}

#[tokio::test]
async fn a_built_in_is_not_taken_for_a_users_function_of_the_same_name() {
    let (cluster, reader) = start(&[]).await;
    cluster
        .psql(
            "CREATE EXTENSION citext; CREATE EXTENSION hstore;
             CREATE FUNCTION upper(varchar) RETURNS text RETURN 'mine';
             CREATE FUNCTION alike(varchar, varchar) RETURNS bool RETURN true;
             CREATE OPERATOR <> (FUNCTION = alike, LEFTARG = varchar, RIGHTARG = varchar)",
        )
        .await;
    assert_eq!(answer(&reader, "SELECT DISTINCT upper(note::varchar) FROM t").await, "mine");
    let unlike = "SELECT note::varchar <> note::varchar FROM t";
    crate::left_to_the_row_store(&reader, &cluster.connect().await, unlike).await;
    assert_eq!(cluster.olap("SELECT max(id) FROM t WHERE note || 'x' = note || 'x'").await, "1000");
}

#[tokio::test]
async fn what_cannot_be_read_fails_only_the_queries_that_touch_it() {
    let (cluster, reader) = start(&[]).await;
    cluster
        .psql("CREATE UNLOGGED TABLE u AS SELECT 1; ALTER TABLE t ADD q tsquery DEFAULT 'a & b'")
        .await;
    for (query, cause) in [("TABLE u", "unlogged"), ("TABLE t", "tsquery")] {
        let message = crate::left_to_the_row_store(&reader, &cluster.connect().await, query).await;
        assert!(message.contains(cause), "{query}: {message}");
    }
    assert_eq!(answer(&reader, "SELECT sum(id) FROM t").await, "500500");
}

#[tokio::test]
async fn a_statement_can_be_stopped_and_is_bounded() {
    let (cluster, reader) = start(&["--query-memory", "256MB"]).await;
    assert_eq!(
        refusal(&reader, &format!("SET statement_timeout = 200; {ENDLESS_SUM}")).await,
        "57014"
    );

    let few_pairs_match = "SET statement_timeout = 200;
        SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 5000000) b WHERE a + b = 7 * a::bigint";
    assert_eq!(refusal(&reader, few_pairs_match).await, "57014");

    let hard_to_plan = vec!["(SELECT max(id) FROM t)"; 400].join(", ");
    assert_eq!(
        refusal(&reader, &format!("SET statement_timeout = 20; SELECT {hard_to_plan}")).await,
        "57014"
    );

    // A cancel that comes before the statement is lost, as it is in PostgreSQL.
    let keep_cancelling = async {
        loop {
            reader.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        rows = patiently("a cancel", reader.query(ENDLESS_SUM, &[])) => {
            assert_eq!(rows.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        }
        () = keep_cancelling => {}
    }

    let greedy = cluster.connect_olap().await;
    let too_large = "SELECT array_agg(a.note) FROM t a, t b, t c";
    assert_eq!(refusal(&greedy, too_large).await, "53200");
    assert_eq!(answer(&greedy, "SELECT count(*) FROM t").await, "1000");

    // Rows come before the query ends, and it ends when its client goes.
    let (client, connection) = tokio_postgres::connect(&cluster.olap_url(), NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    let rows = client.query_raw(ENDLESS, std::iter::empty::<i32>()).await.unwrap();
    assert_eq!(
        patiently("rows", pin!(rows).take(100_000).filter_map(async |row| row.ok()).count()).await,
        100_000
    );
    connection.abort();
    wait_until("the session to end", async || query_metric(&cluster, "sessions").await == 2.0)
        .await;
}

#[tokio::test]
async fn noise_harms_no_other_client() {
    let (cluster, reader) = start(&[]).await;
    let address = cluster.config().member("query-1").unwrap().address.clone();
    let startup = b"\0\0\0\x17\0\x03\0\0user\0postgres\0\0";
    let mut half_open = Vec::new();
    for round in 0..300 {
        let noise: Vec<u8> =
            (0..round).map(|_| rand::random::<u8>() >> rand::random_range(0..8)).collect();
        let length = (noise.len() as u32 + 4).to_be_bytes();
        let bytes = match round % 3 {
            0 => noise,
            1 => [&length, &noise[..]].concat(),
            _ => [&startup[..], b"p", &length, &noise].concat(),
        };
        let mut socket = tokio::net::TcpStream::connect(&address).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        if round % 2 == 0 {
            let _ = socket.shutdown().await;
            let _ = patiently("a hang-up", socket.read_to_end(&mut Vec::new())).await;
        }
        half_open.push(socket);
    }
    let deep = format!("SELECT {}1{}", "(1 + ".repeat(100_000), ")".repeat(100_000));
    assert_eq!(refusal(&reader, &deep).await, "54001");
    assert_eq!(cluster.olap("SELECT count(*) FROM t").await, "1000");
}

#[tokio::test]
async fn a_crowd_of_silent_strangers_keeps_nobody_out() {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let (cluster, reader) = start(&[]).await;
    let address = cluster.config().member("query-1").unwrap().address.clone();
    let port = address.rsplit(':').next().unwrap();
    let waiting = format!("tidemark_lobby_connections{{lobby=\"{port}\"}}");
    let mut crowd = std::collections::VecDeque::new();
    // On a slow machine many run out of time before they are thrown out, and so more must come.
    testkit::wait_until("hundreds to be thrown out", async || {
        for number in 0..2000 {
            let mut socket = tokio::net::TcpStream::connect(&address).await.unwrap();
            // Nothing, a request for TLS, or the start of a login.
            let first: [&[u8]; 3] =
                [b"", b"\0\0\0\x08\x04\xd2\x16\x2f", b"\0\0\0\x12\0\x03\0\0user\0any\0\0"];
            socket.write_all(first[number % 3]).await.unwrap();
            crowd.push_back(socket);
            crowd.drain(..crowd.len().saturating_sub(3000));
        }
        assert_eq!(cluster.olap("SELECT count(*) FROM t").await, "1000");
        assert_eq!(answer(&reader, "SELECT count(*) FROM t").await, "1000");
        assert!(cluster.metric("query-1", &waiting).await <= 1024.0);
        cluster.metric("query-1", "tidemark_lobby_refused_total").await > 900.0
    })
    .await;
}
