//! A session's temporary tables.

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use rand::prelude::*;
use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::twins::Twins;
use crate::{answer, query_metric, refusal};

#[tokio::test]
async fn they_behave_as_postgresqls() {
    let cluster = crate::fallback::cluster().await;
    Twins::of(&cluster, "ann").await.play(include_str!("temporary.sql")).await;
}

async fn copy_in(client: &Client, sql: &str, data: &[u8]) -> Result<u64, String> {
    let copy = async {
        let mut sink = std::pin::pin!(client.copy_in(sql).await?);
        for piece in data.chunks(5) {
            sink.send(Bytes::copy_from_slice(piece)).await?;
        }
        sink.finish().await
    };
    copy.await
        .map_err(|error| error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned())
}

#[tokio::test]
async fn they_take_parameters_and_copied_rows() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let twins = Twins::of(&cluster, "postgres").await;
    twins.play("CREATE TEMP TABLE t (a text, b varchar(6), n numeric(3, 1) DEFAULT 7, span interval day)").await;
    let pieces = ["a", "é", ",", "\"", "\"\"", "\\", "\\N", "\\101", "\\x4", "\\t", " ", "\n"];
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let options = ["DELIMITER ','", "FORMAT csv", "FORMAT csv, ESCAPE '\\', NULL 'a'"]
            .choose(random)
            .unwrap();
        let mut field = || {
            String::from_iter(
                (0..random.random_range(0..4)).map(|_| *pieces.choose(random).unwrap()),
            )
        };
        let (sql, data) =
            (format!("COPY t (a, b) FROM STDIN ({options})"), format!("{},{}\n", field(), field()));
        let expected = copy_in(&twins.rows, &sql, data.as_bytes()).await;
        assert_eq!(
            copy_in(&twins.columns, &sql, data.as_bytes()).await,
            expected,
            "{sql} of {data:?}"
        );
    }
    let binary = twins.rows.copy_out("COPY t TO STDOUT BINARY").await.unwrap();
    let binary = binary.try_collect::<Vec<_>>().await.unwrap().concat();
    for client in [&twins.rows, &twins.columns] {
        assert!(copy_in(client, "COPY t FROM STDIN BINARY", &binary).await.unwrap() > 50);
        assert_eq!(
            copy_in(client, "COPY t FROM STDIN CSV HEADER", b"h\r\nx,y,1.25,3\r\n").await,
            Ok(1)
        );
        let inserted =
            client.execute("INSERT INTO t VALUES ($1, $2), ($1, 'c')", &[&"p", &"q"]).await;
        let updated = client.execute("UPDATE t SET b = $2 WHERE b = $1", &[&"q", &"r"]).await;
        assert_eq!((inserted.unwrap(), updated.unwrap()), (2, 1));
    }
    twins.play("TABLE t").await;

    let script = "CREATE TEMP TABLE t (n int) \\; COPY t FROM STDIN \\; UPDATE t SET n = -n;\n1\n2\n\\.\nCOPY t TO STDOUT;";
    assert_eq!(cluster.olap(script).await, cluster.psql(script).await);
}

#[tokio::test]
async fn they_are_their_sessions_own_and_keep_to_their_share_of_memory() {
    let cluster = Cluster::start_engine_alone(&["--query-memory", "500MB"]).await;
    let make = |name, megabytes| {
        format!(
            "CREATE TEMP TABLE {name} AS SELECT repeat('x', 980) || n FROM generate_series(1, {megabytes}000) n"
        )
    };
    let [first, second, third] =
        [cluster.connect_olap().await, cluster.connect_olap().await, cluster.connect_olap().await];
    answer(&first, &make("t", 35)).await;
    assert_eq!(refusal(&first, &make("more", 20)).await, "53200");
    answer(&second, &make("t", 36)).await;
    assert_eq!(refusal(&third, &make("t", 35)).await, "53200");
    assert_eq!(refusal(&third, "TABLE t").await, "42P01");
    assert_eq!(answer(&first, "SELECT count(*) FROM t; DROP TABLE t").await, "35000");
    answer(&third, &make("t", 35)).await;
    drop((second, third));
    wait_until("their memory to be free", async || {
        query_metric(&cluster, "temporary_bytes").await == 0.0
    })
    .await;
}

#[tokio::test]
async fn a_scale_that_postgresql_takes_from_its_plan_is_not_dropped() {
    let cluster = crate::fallback::cluster().await;
    let script = "!CREATE TABLE sale AS SELECT 100.00::numeric(10, 2) AS amount
!CREATE FUNCTION itself(x numeric) RETURNS numeric LANGUAGE sql AS 'SELECT x'
!CREATE FUNCTION doubled(x numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2 * x'
CREATE TEMP TABLE a (p, q, r, s) AS SELECT itself(amount), CASE WHEN true THEN amount ELSE 0 END, coalesce(NULL, amount),
    CASE WHEN true THEN 'x'::char(3) END FROM sale
UPDATE a SET p = p / 3, q = q / 3, r = r / 3
INSERT INTO a (s) VALUES ('y')
TABLE a
CREATE TEMP TABLE b AS TABLE sale UNION ALL SELECT 1.5 WHERE false
CREATE TEMP TABLE c (n) AS SELECT CASE WHEN doubled(amount) > 0 AND current_date > '2000-01-01' THEN amount END FROM sale
UPDATE b SET amount = amount / 3; UPDATE c SET n = n / 3
SELECT * FROM b, c
SET tidemark.fallback = off
CREATE TEMP TABLE e AS SELECT itself(amount) FROM sale -- 42P18
CREATE TEMP TABLE f AS SELECT CASE WHEN coalesce(amount, 0) IN (TABLE sale) THEN amount END FROM sale
CREATE TEMP TABLE d AS SELECT doubled(amount) AS p, amount::numeric AS q, coalesce(amount, 0) AS r,
    itself(amount)::numeric(12, 3) AS s FROM sale
UPDATE d SET p = p / 3, q = q / 3, r = r / 3, s = s / 3
TABLE d";
    Twins::of(&cluster, "postgres").await.play(script).await;
}

#[tokio::test]
async fn the_row_store_gives_the_rows_of_a_change_that_the_engine_cannot() {
    let script = "!CREATE TABLE big AS SELECT n, 30000 - n AS d FROM generate_series(1, 30000) n
!CREATE VIEW shares AS SELECT n, d, 60 / d AS share FROM big
CREATE TEMP TABLE t (id serial, n int, day date)
INSERT INTO t (n, day) SELECT CASE WHEN d > 0 THEN share END, '2027-01-01' FROM shares
SELECT min(id), max(id), sum(n), count(day) FROM t
DELETE FROM t WHERE same(id) < 29990
UPDATE t SET n = CASE WHEN d > 0 THEN share END, day = '2027-02-02' FROM shares s WHERE s.n = t.id
UPDATE t own SET n = same(length(own::text)), day = NULL WHERE id = 29995 AND 't'::boolean
UPDATE t SET n = same(row_number() OVER ()) -- 0A000
UPDATE t SET n = generate_series(1, 2)
UPDATE t SET n = share FROM shares s WHERE s.n = t.id
TABLE t
SELECT same(1), 'f'::boolean, 't'::boolean IS TRUE AS b INTO TEMP flags
SELECT bool, b FROM flags
CREATE TEMP TABLE made AS SELECT CASE WHEN d > 0 THEN share END FROM shares
SELECT m FROM big, generate_series(1, 1 + 0 / d) m WHERE d IN (SELECT n FROM big)
SELECT d = 0 OR share > 1 FROM shares";
    Twins::of(&crate::fallback::cluster().await, "postgres").await.play(script).await;
}

#[tokio::test]
async fn the_catalogs_do_not_deny_one_and_read_only_protects_it() {
    let script = "!CREATE TABLE lasting (n int)
CREATE TEMP TABLE r (n int)
SELECT relname FROM pg_class WHERE relkind = 'r' AND relname = 'lasting'
SELECT to_regclass('lasting')::text, table_type FROM information_schema.tables WHERE table_name = 'lasting'
SELECT same(n) FROM lasting WHERE n::text = 'r'
SELECT FROM pg_tables WHERE tablename IN ('q', 'r') -- 0A000
SELECT FROM pg_class WHERE relname ~ '^(r)$' -- 0A000
SELECT to_regclass('pg_temp.r') -- 0A000
PREPARE p (name) AS SELECT count(*) FROM pg_class WHERE relname = $1
EXECUTE p ('lasting')
EXECUTE p ('r') -- 0A000
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY
INSERT INTO r VALUES (1)
COMMIT AND CHAIN
DROP TABLE r
ROLLBACK
BEGIN; SET TRANSACTION READ ONLY; SET TRANSACTION READ WRITE; TRUNCATE r; COMMIT
DROP TABLE r";
    Twins::of(&crate::fallback::cluster().await, "postgres").await.play(script).await;
}
