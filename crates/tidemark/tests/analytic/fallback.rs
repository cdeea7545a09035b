//! What the engine refuses is answered by a read-only PostgreSQL at the same position.

use futures::{SinkExt, TryStreamExt};
use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::twins::Twins;
use crate::{ONE_POSITION, answer, attempt, query_metric, refusal};

const SETUP: &str = "CREATE ROLE ann LOGIN PASSWORD 'x';
    CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'";

pub async fn cluster() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.psql(SETUP).await;
    cluster
}

async fn copied(client: &Client, sql: &str) -> Vec<u8> {
    client.copy_out(sql).await.unwrap().try_collect::<Vec<_>>().await.unwrap().concat()
}

#[tokio::test]
async fn refused_queries_get_postgresqls_answers() {
    let cluster = cluster().await;
    let ann = Twins::of(&cluster, "ann").await;
    ann.play(include_str!("fallback.sql")).await;

    let Twins { rows, columns, .. } = Twins::of(&cluster, "ann").await;
    for sql in [
        "COPY box TO STDOUT",
        "COPY box (tags, n) TO STDOUT (FORMAT binary)",
        "COPY (SELECT (twice(n)), more FROM box) TO STDOUT (FORMAT csv, HEADER, ENCODING 'latin1')",
    ] {
        assert_eq!(copied(&columns, sql).await, copied(&rows, sql).await, "{sql}");
    }
    let tags = std::collections::HashMap::from([("k".to_owned(), Some("3".to_owned()))]);
    let sql = "SELECT n FROM box WHERE tags = $1 AND n < $2";
    assert_eq!(columns.query_one(sql, &[&tags, &9]).await.unwrap().get::<_, i32>(0), 3);
    let times = answer(&columns, "BEGIN; SELECT now(); SELECT same(now()); COMMIT").await;
    assert_eq!(times.lines().next(), times.lines().last());

    let mut psql = testkit::postgres_program("psql");
    let said = psql.args([&cluster.olap_url(), "-Xc", "TABLE box"]).output().await.unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("NOTICE:  the row store answers") && said.contains("hstore"), "{said}");
}

#[tokio::test]
async fn it_reads_at_the_statements_position() {
    let cluster = cluster().await;
    let Twins { admin, columns, .. } = Twins::of(&cluster, "postgres").await;
    answer(&admin, "CREATE TABLE t AS SELECT 0 AS n").await;
    let (first, read) = (cluster.position().await, "SELECT same(n) FROM t");
    for n in 1..4 {
        answer(&admin, &format!("UPDATE t SET n = {n}")).await;
        assert_eq!(answer(&columns, read).await, n.to_string());
    }
    answer(&columns, &format!("{ONE_POSITION}; TABLE t")).await;
    answer(&admin, "UPDATE t SET n = 4").await;
    assert_eq!(answer(&columns, &format!("{read}; COMMIT")).await, "3");
    assert_eq!(answer(&columns, &format!("SET tidemark.read_at = '{first}'; {read}")).await, "0");
    assert_eq!(query_metric(&cluster, "fallbacks_total").await, 5.0);
}

#[tokio::test]
async fn not_even_a_superuser_reaches_a_file_or_the_network() {
    let cluster = cluster().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let script = "
!CREATE EXTENSION dblink; CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw
!CREATE FOREIGN TABLE lines (line text) SERVER files OPTIONS (filename 'FILE')
!CREATE FUNCTION alias(text) RETURNS text IMMUTABLE LANGUAGE internal AS 'pg_read_file_all'
!CREATE FUNCTION inlined(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_read_file($1)'
!CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'
!CREATE VIEW verifiers AS SELECT rolpassword FROM pg_authid
SELECT same(pg_read_file('FILE')) -- 0A000
SELECT alias('FILE') -- 0A000
SELECT inlined('FILE') -- 0A000
TABLE lines -- 0A000
SELECT dblink_exec('URL', 'CREATE TABLE t ()') -- 0A000
SELECT run($$COPY (SELECT) TO 'FILE'$$) -- 0A000
SELECT run($$LOAD 'FILE'$$) -- 0A000
SELECT run($$DO 'BEGIN END'$$) -- 0A000
SELECT same(rolpassword) FROM pg_authid -- 0A000
TABLE verifiers -- 0A000
SELECT dblink_connect_u('URL') -- 0A000
!ALTER FUNCTION dblink_exec(text, text) SET search_path = public; ALTER FUNCTION alias SECURITY DEFINER
SELECT dblink_exec('URL', 'CREATE TABLE t ()') -- 0A000
SELECT alias('FILE') -- 0A000
-- The planner calls this operator first, on the statistics.
!CREATE FUNCTION locks(int, int) RETURNS bool STABLE LANGUAGE internal SET work_mem = 64 AS 'pg_try_advisory_lock_int4'
!CREATE OPERATOR === (function = locks, leftarg = int, rightarg = int, restrict = eqsel)
!CREATE TABLE counted AS SELECT n % 2 AS n FROM generate_series(1, 9) n; ANALYZE counted
SELECT n FROM counted WHERE n === 1 -- 0A000";
    let script =
        script.replace("FILE", file.path().to_str().unwrap()).replace("URL", &cluster.url());
    Twins::of(&cluster, "postgres").await.play(&script).await;
}

#[tokio::test]
async fn an_old_position_lends_no_right_that_has_been_withdrawn() {
    let cluster = cluster().await;
    let Twins { admin, columns: ann, .. } = Twins::of(&cluster, "ann").await;
    let setup = "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s; GRANT staff TO ann;
        CREATE TABLE t AS SELECT 7 AS n, 7 AS m; CREATE TABLE hidden AS SELECT 7 AS n; ALTER TABLE hidden OWNER TO keepers;
        CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF p DEFAULT; INSERT INTO p VALUES (7);
        CREATE VIEW v AS SELECT public.same(n) AS n FROM hidden; GRANT keepers TO lender; ALTER VIEW v OWNER TO lender;
        CREATE FUNCTION f() RETURNS TABLE (n int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 7; END';
        GRANT USAGE ON SCHEMA s TO staff; GRANT SELECT ON t, p, v TO staff";
    answer(&admin, "CREATE ROLE staff; CREATE ROLE keepers; CREATE ROLE lender").await;
    for (source, change, expected) in [
        (
            "t",
            "CREATE TABLE other (); CREATE ROLE bo; GRANT ALL ON t TO bo; ALTER TABLE t ADD k int",
            "7",
        ),
        ("t", "REVOKE SELECT ON t FROM staff", "denied"),
        ("t", "REVOKE staff FROM ann", "denied"),
        ("t", "REVOKE USAGE ON SCHEMA s FROM staff", "denied"),
        ("t", "ALTER TABLE t DROP n", "denied"),
        ("t", "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "denied"),
        ("t", "DROP TABLE t", "denied"),
        ("p", "ALTER TABLE p DETACH PARTITION part", "denied"),
        ("v", "CREATE OR REPLACE VIEW v AS SELECT public.same(0) AS n", "denied"),
        ("v", "ALTER VIEW v SET (security_invoker)", "denied"),
        ("v", "REVOKE keepers FROM lender", "denied"),
        ("f()", "REVOKE ALL ON FUNCTION f FROM PUBLIC", "denied"),
    ] {
        // The engine stops at the first item, and so checks nothing of the second.
        let query = format!("SELECT n FROM same(1), s.{source}");
        answer(&admin, setup).await;
        let past = cluster.position().await;
        assert_eq!(answer(&ann, &format!("{ONE_POSITION}; {query}")).await, "7");
        answer(&admin, change).await;
        for start in [String::new(), format!("BEGIN; SET LOCAL tidemark.read_at = '{past}';")] {
            let outcome = match attempt(&ann, &format!("{start} {query}")).await {
                Err((code, _)) if ["0A000", "42501"].contains(&&*code) => "denied".to_owned(),
                outcome => outcome.unwrap(),
            };
            assert_eq!(outcome, expected, "{start} {query}, after {change}");
            answer(&ann, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn it_keeps_to_its_bounds() {
    let cluster = cluster().await;
    let endless = "CREATE FUNCTION endless() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN query_canceled THEN END; END LOOP; END'";
    cluster.psql(endless).await;
    let reader = cluster.connect_olap().await;
    for limit in ["statement_timeout", "tidemark.fallback_timeout"] {
        assert_eq!(
            refusal(&reader, &format!("SET {limit} = 500; SELECT endless()")).await,
            "57014"
        );
    }
    let greedy = "SELECT same(length(repeat('x', 1000000000)))";
    assert_eq!(refusal(&reader, greedy).await, "53200");

    // A role that has used up its turns holds up neither the engine, the catalogs nor another role.
    let (before, mut running) = (query_metric(&cluster, "fallbacks_total").await, vec![]);
    for _ in 0..6 {
        let session = cluster.connect_olap().await;
        let cancel = session.cancel_token();
        running.push((
            cancel,
            tokio::spawn(async move { refusal(&session, "SELECT endless()").await }),
        ));
    }
    let started = async || query_metric(&cluster, "fallbacks_total").await - before;
    wait_until("the role's turns to be taken", async || started().await >= 4.0).await;
    assert_eq!(answer(&reader, "SELECT 1; SELECT 2 FROM pg_am LIMIT 1").await, "1\n2");
    assert_eq!(answer(&Twins::of(&cluster, "ann").await.columns, "SELECT same(3)").await, "3");
    assert_eq!(started().await, 5.0);
    for (cancel, query) in running {
        wait_until("the query to be cancelled", async || {
            cancel.cancel_query(tokio_postgres::NoTls).await.is_ok() && query.is_finished()
        })
        .await;
        assert_eq!(query.await.unwrap(), "57014");
    }
    assert_eq!(answer(&reader, "SELECT same(4)").await, "4");
}

#[tokio::test]
async fn a_lookup_goes_before_its_default() {
    let cluster = cluster().await;
    let twins = Twins::of(&cluster, "postgres").await;
    let setup = "!CREATE TABLE fx AS SELECT 'EUR' AS code, 2.5 AS rate
!CREATE FUNCTION rate_of(c text) RETURNS numeric LANGUAGE sql STABLE
    AS 'SELECT rate FROM fx WHERE code = c UNION ALL SELECT 1'";
    let lookups = "SELECT rate FROM fx WHERE code = 'EUR' UNION ALL SELECT 1 LIMIT 1
SELECT * FROM (SELECT rate FROM fx UNION ALL SELECT 1) either LIMIT 1
SELECT rate_of(code), rate_of('USD') FROM fx
";
    twins.play(&format!("{setup}\n{}", lookups.repeat(3))).await;
}

#[tokio::test]
async fn the_order_of_branches_holds_for_whatever_consumes_it() {
    let cluster = cluster().await;
    let setup = "!CREATE TABLE overrides AS SELECT 'EUR' AS code, 2.5 AS rate; CREATE TABLE defaults AS SELECT 'EUR' AS code, 1.0 AS rate
!CREATE VIEW rates AS TABLE overrides UNION ALL TABLE defaults; CREATE TABLE wanted AS SELECT 'EUR' AS code
!CREATE TABLE trip AS SELECT '{9,1,4}'::int[] AS stops; CREATE TABLE port (id int PRIMARY KEY, name text)
!INSERT INTO port SELECT i, 'p' || i FROM generate_series(1, 100000) i
!CREATE TABLE sale AS SELECT unnest('{20,50,10,40,30}'::int[]) amount; ANALYZE
!CREATE FUNCTION rate() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT rate FROM rates'
!CREATE FUNCTION joined() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT rate FROM rates JOIN wanted USING (code)'
CREATE TEMP TABLE ranking (place serial, amount numeric)
INSERT INTO ranking (amount) (SELECT amount FROM sale ORDER BY 1 DESC) UNION ALL SELECT rate FROM rates
INSERT INTO ranking (amount) SELECT rate FROM rates JOIN wanted USING (code)
TABLE ranking";
    let queries = "SELECT rate(), (SELECT rate FROM rates WHERE code = 'EUR' LIMIT 1)
SELECT joined()
SELECT rate FROM rates JOIN wanted USING (code) LIMIT 1
SELECT rate, row_number() OVER () FROM rates, wanted
SELECT array_agg(rate) FROM wanted w, LATERAL (SELECT rate FROM rates WHERE code = w.code) r
SELECT DISTINCT ON (code) rate FROM rates JOIN wanted USING (code)
SELECT ARRAY(SELECT name FROM unnest(stops) stop JOIN port ON id = stop) FROM trip
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT 0 UNION ALL TABLE r LIMIT 3
";
    Twins::of(&cluster, "postgres").await.play(&format!("{setup}\n{}", queries.repeat(3))).await;
}

#[tokio::test]
async fn a_statement_that_was_refused_when_it_was_prepared_stays_refused() {
    let cluster = cluster().await;
    let twins = Twins::of(&cluster, "postgres").await;
    let rollup = "SELECT left(word, $1) AS a, left(word, $2) AS b, count(*) FROM t
        GROUP BY ROLLUP (left(word, $1), left(word, $2))";
    let script = format!(
        "!CREATE TABLE t AS SELECT 'word' AS word
!CREATE FUNCTION totals(int, int) RETURNS TABLE (a text, b text, n bigint) LANGUAGE sql AS '{rollup}'
PREPARE p AS {rollup}
EXECUTE p (1, 2)
EXECUTE p (2, 2)
SELECT * FROM totals(2, 2)"
    );
    twins.play(&script).await;
    for (start, end) in [
        ("DECLARE c CURSOR WITH HOLD FOR", "FETCH ALL c"),
        ("CREATE TEMP TABLE kept AS", "TABLE kept ORDER BY 1, 2"),
        ("INSERT INTO kept", "TABLE kept ORDER BY 1, 2"),
    ] {
        let outcome = async |client: &Client| {
            client.execute(&format!("{start} {rollup} ORDER BY 1, 2"), &[&2, &2]).await.unwrap();
            answer(client, end).await
        };
        assert_eq!(outcome(&twins.columns).await, outcome(&twins.rows).await, "{start}");
    }
}

#[tokio::test]
async fn a_view_checks_a_length_that_it_does_not_cast_to() {
    let script = "!CREATE DOMAIN code AS varchar(3); CREATE TABLE t AS SELECT 'abc'::code AS c, 'abcdef' AS long
!CREATE FUNCTION first(code[]) RETURNS text LANGUAGE sql RETURN $1[1]
!CREATE VIEW appended AS SELECT array_append(ARRAY[c], 'abcdef')::text FROM t
!CREATE VIEW passed AS SELECT first(string_to_array(long, ',')) FROM t
!CREATE VIEW cut AS SELECT long::code AS one, string_to_array(long, ',')::varchar(2)[] AS many FROM t
TABLE appended
TABLE passed
SELECT array_append(ARRAY[c], 'abcdef') FROM t
SET tidemark.fallback = off
TABLE cut";
    Twins::of(&cluster().await, "postgres").await.play(script).await;
}

#[tokio::test]
async fn the_row_store_has_the_settings_and_the_time_of_the_session() {
    let cluster = cluster().await;
    cluster.psql("ALTER ROLE ann SET plpgsql.variable_conflict = use_variable").await;
    let script = "!CREATE TABLE t AS SELECT n, ARRAY[n / 2000] AS tags FROM generate_series(1, 50000) n
!CREATE INDEX ON t USING gin (tags); ANALYZE t; GRANT SELECT ON t TO ann
!CREATE FUNCTION matches(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE t.n = n); END'
!ALTER ROLE ann SET plpgsql.variable_conflict = use_column; ALTER ROLE ann SET gin_fuzzy_search_limit = 10
SELECT matches(1)
SELECT same(count(*)) FROM t WHERE tags @> '{1}'
SELECT set_config('app.État', '1', false), set_config('app.LONG', '2', false)
SELECT same(current_setting('app.État', true)), current_setting('app.état', true), current_setting('app.LONG', true)
SET work_mem = '77MB'
SELECT setting FROM pg_settings WHERE name = 'work_mem'";
    let ann = Twins::of(&cluster, "ann").await;
    ann.play(&script.replace("LONG", &"x".repeat(64))).await;
    let times = answer(&ann.columns, "BEGIN; SELECT now(); SELECT now() FROM pg_am; COMMIT").await;
    assert_eq!(times.lines().next(), times.lines().last());
}

#[tokio::test]
async fn a_temporary_table_stores_postgresqls_values_or_none() {
    let cluster = cluster().await;
    let script = "!CREATE TABLE sale AS SELECT 1 AS id, 100::numeric(10, 2) AS amount
!CREATE FUNCTION itself(x numeric) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT x'
!CREATE FUNCTION nvl(x anyelement, y anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce(x, y)'
CREATE TEMP TABLE a AS SELECT itself(amount) FROM sale
CREATE TEMP TABLE b AS SELECT nvl(amount, amount) FROM sale
CREATE TEMP TABLE c (n) AS SELECT CASE WHEN id > 0 OR 1 = 1 THEN amount ELSE 0 END FROM sale
UPDATE a SET itself = itself / 3; UPDATE b SET nvl = nvl / 3; UPDATE c SET n = n / 3
SELECT * FROM a, b, c
CREATE TEMP TABLE d AS SELECT amount, same(amount), CASE WHEN id > 0 THEN amount ELSE 0 END AS either FROM sale
TABLE d
CREATE TEMP TABLE t (word text)
INSERT INTO t SELECT same('abc'::text)::pg_catalog.bpchar -- 0A000
INSERT INTO t SELECT same('abc'::text)::bpchar WHERE 1 IN (1, 2) AND extract(year FROM now()) > ALL (ARRAY[-1, 0])";
    let twins = Twins::of(&cluster, "postgres").await;
    twins.play(script).await;
    for client in [&twins.rows, &twins.columns] {
        let copy =
            client.copy_in("COPY t FROM STDIN (ENCODING 'latin1', NULL 'néant')").await.unwrap();
        let mut copy = std::pin::pin!(copy);
        copy.send(&b"n\xe9ant\n\\303\\251\n\xe9\n"[..]).await.unwrap();
        copy.finish().await.unwrap();
    }
    twins.play("TABLE t").await;
}

#[tokio::test]
async fn a_value_that_postgresql_never_computes_fails_no_query() {
    let script = "!CREATE TABLE t (id, seats, word, body) AS VALUES (1, 0, 'no', '7'::jsonb), (2, 2, '1', '[1, 2]')
!CREATE VIEW shares AS SELECT seats, 4 / seats AS share FROM t
SELECT count(*) FROM t WHERE CASE WHEN seats > 0 THEN word::int IN (SELECT id FROM t) END
SELECT count(*) FROM t a WHERE seats = 0 OR (SELECT count(*) / a.seats FROM t WHERE id = a.id) < 1
SELECT sum(share) FILTER (WHERE seats <> 0) FROM shares
SELECT count(*) FROM t, jsonb_array_elements(body) WHERE id = (SELECT max(id) FROM t)
SELECT id FROM t UNION ALL SELECT share FROM shares LIMIT 1
SELECT sum(share) FILTER (WHERE seats < 9) FROM shares
-- The row store cannot run this one, so the engine's error stands.
SELECT sum(share) FILTER (WHERE seats < 9), tidemark_position() FROM shares -- 22012";
    Twins::of(&cluster().await, "postgres").await.play(script).await;
}

#[tokio::test]
async fn what_users_add_for_citext_is_not_taken_for_the_extensions() {
    let script = "!CREATE EXTENSION citext; CREATE SCHEMA own
!CREATE OPERATOR own.= (LEFTARG = citext, RIGHTARG = citext, FUNCTION = citext_ne)
!CREATE AGGREGATE own.min(citext) (SFUNC = citext_larger, STYPE = citext)
!CREATE FUNCTION texticlike(citext, varchar) RETURNS bool LANGUAGE internal STRICT AS 'textlike'
!CREATE OPERATOR ~~ (LEFTARG = citext, RIGHTARG = varchar, FUNCTION = texticlike)
!CREATE FUNCTION size(citext) RETURNS int LANGUAGE sql RETURN length($1::text)
!CREATE CAST (citext AS int) WITH FUNCTION size
!CREATE TABLE words AS SELECT unnest('{7,a,A}'::citext[]) AS word
!CREATE VIEW others AS SELECT * FROM words WHERE word OPERATOR(own.=) 'a'
!CREATE VIEW last AS SELECT lower(own.min(word)::text) FROM words
TABLE others
TABLE last
SELECT count(*) FROM words WHERE word LIKE 'a'::varchar
SELECT word::int FROM words WHERE word = '7'
!CREATE OR REPLACE FUNCTION citext_lt(citext, citext) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'
SELECT count(*) FROM words WHERE word < 'a'
!CREATE OR REPLACE FUNCTION citext_gt(citext, citext) RETURNS bool LANGUAGE c STRICT IMMUTABLE AS 'citext', 'citext_eq'
SELECT count(*) FROM words WHERE word > 'a'
!CREATE OR REPLACE AGGREGATE max(citext) (SFUNC = citext_smaller, STYPE = citext)
SELECT max(word) FROM words
!CREATE FUNCTION doubled(citext) RETURNS varchar LANGUAGE sql RETURN concat($1, $1)
!ALTER EXTENSION citext DROP CAST (citext AS varchar); DROP CAST (citext AS varchar)
!CREATE CAST (citext AS varchar) WITH FUNCTION doubled AS IMPLICIT
SELECT word::varchar FROM words
SET search_path = own
SELECT count(*) FROM public.words WHERE word = 'a'";
    Twins::of(&cluster().await, "postgres").await.play(script).await;
}

#[tokio::test]
async fn both_stores_cut_a_long_name_in_the_search_path() {
    let script =
        "!CREATE TABLE t AS SELECT 1 AS n; CREATE SCHEMA LONG; CREATE TABLE LONG.t AS SELECT 2 AS n
SELECT set_config('search_path', 'LONG, public', false)
TABLE t
SELECT same(n) FROM t";
    Twins::of(&cluster().await, "postgres")
        .await
        .play(&script.replace("LONG", &"é".repeat(32)))
        .await;
}

#[tokio::test]
async fn a_statement_whose_literals_mean_the_same_falls_back_in_any_time_zone() {
    let script = "PREPARE p AS SELECT same(to_timestamp($1))
PREPARE q AS SELECT same('2027-01-01 00:00Z'::timestamptz), 'word'
PREPARE r AS SELECT same('2027-01-01'::timestamptz)
SET TIME ZONE 'Asia/Tokyo'
EXECUTE p (0)
EXECUTE q
EXECUTE r -- 0A000";
    Twins::of(&cluster().await, "postgres").await.play(script).await;
}

#[tokio::test]
async fn a_driver_can_tell_that_it_must_prepare_again() {
    let cluster = cluster().await;
    let Twins { admin, columns, .. } = Twins::of(&cluster, "postgres").await;
    answer(&admin, "CREATE TABLE t (a int)").await;
    let statement = columns.prepare("TABLE t").await.unwrap();
    answer(&admin, "ALTER TABLE t ADD b int").await;
    let error = columns.query(&statement, &[]).await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().routine(), Some("RevalidateCachedQuery"));
}

#[tokio::test]
async fn a_setting_that_is_stored_after_the_login_does_not_apply() {
    let cluster = cluster().await;
    let script = "!CREATE FUNCTION setting(name text) RETURNS text LANGUAGE plpgsql
    AS 'BEGIN RETURN current_setting(name, true); END'
SET app.region = 'north'
RESET app.region
!ALTER ROLE ann SET app.region = 'south'
SELECT setting('app.region')
!ALTER DATABASE postgres SET app.tenant = 1
SELECT setting('app.tenant')
SELECT current_setting('app.tenant', true) FROM pg_am LIMIT 1
SET app.tenant = 2
SELECT setting('app.tenant')";
    Twins::of(&cluster, "ann").await.play(script).await;
    Twins::of(&cluster, "ann")
        .await
        .play("SELECT setting('app.tenant'), setting('app.region')")
        .await;
}
