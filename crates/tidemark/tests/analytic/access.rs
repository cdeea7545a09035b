//! The analytic endpoint is no way round PostgreSQL's roles, as they are now.

use testkit::{Cluster, try_connect};
use tokio_postgres::Client;

use crate::{answer, attempt, refusal};

pub async fn log_in(
    cluster: &Cluster,
    credentials: &str,
    database: &str,
) -> Result<Client, String> {
    let address = cluster.config().member("query-1").unwrap().address.clone();
    let options = "options=-ctidemark.max_wait%3D2min";
    let client =
        try_connect(&format!("postgresql://{credentials}@{address}/{database}?{options}")).await;
    client.map_err(|error| error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned())
}

/// A node that is behind says so, and the client tries again.
pub async fn session_of(cluster: &Cluster, credentials: &str) -> Client {
    let attempt = async || match log_in(cluster, credentials, "postgres").await {
        Err(code) if code == "57P03" => None,
        outcome => Some(outcome.unwrap()),
    };
    testkit::wait_for("a session", attempt).await
}

#[tokio::test]
async fn a_login_is_judged_by_the_roles_as_they_are_now() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    answer(&admin, "CREATE DATABASE sales").await;
    for (change, credentials, database, expected) in [
        ("", "ann:one", "sales", "28P01"),
        ("CREATE ROLE ann LOGIN PASSWORD 'one'", "ann:one", "sales", "ok"),
        ("", "ann:two", "sales", "28P01"),
        ("", "ann:one", "nowhere", "3D000"),
        ("", "ann:one", "template0", "55000"),
        ("ALTER ROLE ann PASSWORD 'two'", "ann:one", "sales", "28P01"),
        ("ALTER ROLE ann NOLOGIN", "ann:two", "sales", "28000"),
        ("ALTER ROLE ann LOGIN VALID UNTIL '2001-01-01'", "ann:two", "sales", "28P01"),
        ("ALTER ROLE ann VALID UNTIL 'infinity'", "ann:two", "sales", "ok"),
        ("REVOKE CONNECT ON DATABASE sales FROM PUBLIC", "ann:two", "sales", "42501"),
        ("ALTER ROLE ann PASSWORD NULL", "ann:two", "postgres", "28P01"),
    ] {
        answer(&admin, change).await;
        // A node that is behind says so, and the client tries again.
        let verdict = async || {
            let verdict =
                log_in(&cluster, credentials, database).await.err().unwrap_or("ok".into());
            (verdict != "57P03").then_some(verdict)
        };
        cluster.olap("SELECT").await;
        assert_eq!(testkit::wait_for("a verdict", verdict).await, expected, "after {change:?}");
    }
}

#[tokio::test]
async fn connection_limits_count_a_nodes_sessions_and_spare_superusers() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE ROLE bo LOGIN PASSWORD 'x'").await;
    let verdict = async |credentials| {
        let attempt = async || match log_in(&cluster, credentials, "postgres").await {
            Err(code) if code == "57P03" => None,
            outcome => Some(outcome.err().unwrap_or("ok".into())),
        };
        testkit::wait_for("a verdict", attempt).await
    };
    let earlier = session_of(&cluster, "ann:x").await;
    cluster.psql("ALTER ROLE ann CONNECTION LIMIT 2; ALTER ROLE postgres CONNECTION LIMIT 0").await;
    let ann = session_of(&cluster, "ann:x").await;
    assert_eq!(verdict("ann:x").await, "53300");
    assert_eq!(verdict("ann:wrong").await, "28P01");
    assert_eq!(answer(&ann, "SELECT count(*) FROM pg_roles WHERE rolname = 'ann'").await, "1");

    cluster.psql("ALTER DATABASE postgres CONNECTION LIMIT 3").await;
    let _bo = session_of(&cluster, "bo:x").await;
    assert_eq!(verdict("bo:x").await, "53300");
    assert_eq!(cluster.olap("SELECT 1").await, "1");
    drop(earlier);
    testkit::wait_until("the seat to be free", async || verdict("ann:x").await == "ok").await;
}

#[tokio::test]
async fn privileges_are_those_of_now_even_in_the_past() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let setup = "
        CREATE ROLE analysts; CREATE ROLE ann LOGIN PASSWORD 'x' IN ROLE analysts;
        CREATE SCHEMA hr; ALTER ROLE ann SET search_path = hr, public;
        CREATE TABLE hr.pay AS SELECT 'bo' AS name, 7 AS salary;
        CREATE VIEW payroll AS SELECT sum(salary) AS total FROM hr.pay;
        GRANT SELECT ON payroll TO ann";
    answer(&admin, setup).await;
    let past = cluster.position().await;
    cluster.olap("SELECT").await;
    let ann = session_of(&cluster, "ann:x").await;

    for (change, query, expected) in [
        ("", "TABLE hr.pay", "42501"),
        ("", "TABLE pay", "42P01"),
        ("", "TABLE payroll", "7"),
        ("", "SELECT salary FROM payroll, hr.pay", "42501"),
        ("ALTER VIEW payroll SET (security_invoker)", "TABLE payroll", "42501"),
        ("ALTER VIEW payroll RESET (security_invoker)", "TABLE payroll", "7"),
        ("ALTER VIEW payroll SET (security_barrier)", "TABLE payroll", "7"),
        ("GRANT USAGE ON SCHEMA hr TO analysts", "SELECT count(*) FROM pay", "42501"),
        (
            "GRANT SELECT (name) ON hr.pay TO analysts",
            "SELECT name, count(*) FROM pay GROUP BY 1",
            "bo|1",
        ),
        ("", "TABLE pay", "42501"),
        ("", "SELECT name FROM pay WHERE salary > 5", "42501"),
        ("", "SELECT (SELECT max(salary) FROM pay)", "42501"),
        ("", "COPY pay TO STDOUT", "42501"),
        ("", "SELECT count(*) FROM (SELECT salary FROM pay) s", "42501"),
        ("", "SELECT EXISTS (TABLE pay)", "42501"),
        ("", "SELECT name FROM pay WHERE 2 IN (1, 2, salary)", "42501"),
        ("", "SELECT name FROM pay WINDOW w AS (ORDER BY salary)", "42501"),
        ("", "SELECT name AS salary FROM pay JOIN pay p USING (name) ORDER BY salary", "bo"),
        ("GRANT SELECT ON hr.pay TO analysts", "TABLE pay", "bo|7"),
        ("", "TABLE payroll", "7"),
        ("ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY", "TABLE pay", ""),
        ("REVOKE analysts FROM ann", "TABLE hr.pay", "42501"),
    ] {
        answer(&admin, change).await;
        for read_at in [&past.to_string(), "latest"] {
            answer(&ann, &format!("SET tidemark.read_at = '{read_at}'")).await;
            let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
            assert_eq!(outcome, expected, "{query} at {read_at} after {change:?}");
        }
    }
    assert_eq!(refusal(&ann, "SET ROLE postgres").await, "42501");
    answer(&admin, "DROP OWNED BY ann; DROP ROLE ann").await;
    assert_eq!(refusal(&ann, "RESET tidemark.read_at; SELECT").await, "28000");
}

#[tokio::test]
async fn a_partition_shows_neither_by_its_oid_nor_through_an_old_view() {
    let cluster = Cluster::start().await;
    let tables = "CREATE ROLE ann LOGIN PASSWORD 'x';
        CREATE TABLE pay (who text, salary int) PARTITION BY LIST (who);
        CREATE TABLE staff PARTITION OF pay DEFAULT; CREATE TABLE board PARTITION OF pay FOR VALUES IN ('board');
        INSERT INTO pay VALUES ('staff', 1), ('board', 1000);
        CREATE VIEW all_pay AS TABLE pay; GRANT SELECT (salary) ON pay TO ann";
    cluster.psql(tables).await;
    let (past, ann) = (cluster.position().await, session_of(&cluster, "ann:x").await);
    let places = "SELECT tableoid::regclass FROM pay ORDER BY salary LIMIT 1";
    let (sum, old_sum) =
        ("SELECT sum(salary) FROM all_pay", format!("SET tidemark.read_at = '{past}'"));
    for (change, setting, query, expected) in [
        ("", "", places, "42501"),
        ("", "", "SELECT count(*) FROM pay p JOIN pay q ON p.tableoid = q.tableoid", "42501"),
        ("GRANT SELECT ON pay TO ann", "", places, "staff"),
        ("REVOKE ALL ON pay FROM ann; GRANT SELECT ON all_pay TO ann", &*old_sum, sum, "1001"),
        ("ALTER TABLE pay DETACH PARTITION board", "", sum, "42501"),
        ("GRANT SELECT ON board TO ann", "", sum, "1001"),
        ("DROP TABLE board", "", sum, "42501"),
    ] {
        cluster.psql(change).await;
        answer(&ann, setting).await;
        let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
        assert_eq!(outcome, expected, "{query} after {change:?}");
    }
}

#[tokio::test]
async fn what_is_revoked_of_postgresqls_own_functions_and_views_is_denied() {
    let cluster = Cluster::start().await;
    let objects = "CREATE ROLE staff; CREATE ROLE ann LOGIN PASSWORD 'x' IN ROLE staff;
        CREATE TABLE t AS SELECT 1 n, 'a' s; CREATE VIEW hashed AS SELECT md5(s) FROM t;
        CREATE VIEW sessions AS SELECT usename FROM pg_stat_activity; GRANT SELECT ON t, hashed, sessions TO ann";
    cluster.psql(objects).await;
    let (past, ann) = (cluster.position().await, session_of(&cluster, "ann:x").await);
    let on_rows = cluster.connect().await;
    answer(&on_rows, "SET SESSION AUTHORIZATION ann").await;
    let queries = [
        "SELECT md5(s) FROM t",
        "SELECT pg_catalog.md5('a')",
        "SELECT md5('a'::bytea)",
        "TABLE hashed",
        "SELECT pg_terminate_backend(1)",
        "SELECT sum(n) FROM t",
        "SELECT rank() OVER () FROM t",
        "SELECT * FROM generate_series(1, 2)",
        "SELECT * FROM json_to_record('{}') r (a int)",
        "SELECT s ~ 'a' FROM t",
        "SELECT s ~ ANY (ARRAY[s]) FROM t",
        "SELECT n::float8 FROM t",
        "SELECT lpad(s, 3) FROM t",
        "SELECT count(*) > 0 FROM pg_stat_activity",
        "SELECT DISTINCT usename FROM pg_stat_activity WHERE usename = 'nobody'",
        "SELECT usename FROM pg_stat_activity WHERE query = '' AND pid < 0",
        "SELECT count(*) > 0 FROM sessions",
        "SELECT md5(amname) FROM pg_am WHERE oid = 2",
        "SELECT count(*) FROM pg_language",
    ];
    let functions = "md5(text), pg_terminate_backend, sum(int), rank(), json_to_record,
        generate_series(int, int), textregexeq, float8(int), lpad(text, int, text)";
    let mut denied = vec![];
    for change in [
        "",
        &format!("REVOKE EXECUTE ON FUNCTION {functions} FROM PUBLIC"),
        "REVOKE SELECT ON pg_stat_activity, pg_language FROM PUBLIC",
        &format!("GRANT EXECUTE ON FUNCTION {functions} TO staff"),
        "GRANT SELECT (usename, pid) ON pg_stat_activity TO staff",
        "GRANT pg_read_all_data TO ann; GRANT SELECT ON pg_language TO PUBLIC",
        "REVOKE EXECUTE ON FUNCTION pg_stat_get_activity FROM PUBLIC",
    ] {
        cluster.psql(change).await;
        denied.push(0);
        for query in queries {
            let expected = attempt(&on_rows, query).await.unwrap_or_else(|(code, _)| code);
            *denied.last_mut().unwrap() += usize::from(expected == "42501");
            for position in ["latest".to_owned(), past.to_string()] {
                answer(&ann, &format!("SET tidemark.read_at = '{position}'")).await;
                let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
                assert_eq!(outcome, expected, "{query} at {position} after {change:?}");
            }
        }
    }
    assert_eq!(denied, [0, 13, 17, 4, 2, 0, 4]);
    cluster.psql("REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC").await;
    let outcome = attempt(&ann, "SELECT pg_catalog.set_config('a.b', 'c', false)").await;
    assert_eq!(outcome.unwrap_err().0, "42501");
}

#[tokio::test]
async fn syntax_takes_the_privileges_that_it_takes_on_postgresql() {
    let cluster = Cluster::start().await;
    let objects = "CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE TABLE t AS SELECT 1 n, 'a' s, '[1]'::jsonb j;
        CREATE VIEW hashed AS SELECT pg_catalog.md5(s)::varchar FROM t; GRANT SELECT ON t, hashed TO ann";
    cluster.psql(objects).await;
    let (on_rows, ann) = (cluster.connect().await, session_of(&cluster, "ann:x").await);
    answer(&on_rows, "SET SESSION AUTHORIZATION ann").await;
    let queries = [
        "SELECT n BETWEEN 0 AND 2 FROM t",
        "SELECT n NOT BETWEEN 0 AND 2 FROM t",
        "SELECT n NOT BETWEEN SYMMETRIC 2 AND 0 FROM t",
        "SELECT n NOT IN (2, 3) FROM t",
        "SELECT n <> ALL (SELECT 2) FROM t",
        "SELECT (n, n) < (1, 2) FROM t",
        "SELECT j[0] FROM t",
        "SELECT md5(s) FROM t",
        "SELECT pg_catalog.md5(s) FROM t",
        "SELECT n::bigint FROM t",
        "SELECT n OPERATOR(pg_catalog.+) 1 FROM t",
        "SELECT set_config('a.b', 'c', false)",
        "SELECT pg_catalog.set_config('a.b', 'c', false)",
        "TABLE hashed",
        "PREPARE p (integer) AS SELECT $1; DEALLOCATE p",
        "SELECT md5(a.amname) FROM pg_am a WHERE a.oid = 2",
    ];
    let mut denied = vec![];
    for revoked in [
        "FUNCTION int4lt, int4ne, jsonb_extract_path",
        "FUNCTION int4eq, int4ge",
        "SCHEMA pg_catalog",
        "pg_proc",
    ] {
        cluster.psql(&format!("REVOKE ALL ON {revoked} FROM PUBLIC")).await;
        denied.push(0);
        for query in queries {
            let expected = attempt(&on_rows, query).await.unwrap_or_else(|(code, _)| code);
            *denied.last_mut().unwrap() += usize::from(expected == "42501");
            let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
            assert_eq!(outcome, expected, "{query} without {revoked}");
        }
        cluster.psql(&format!("GRANT ALL ON {revoked} TO ann")).await;
    }
    assert_eq!(denied, [4, 1, 5, 0]);
    let outcome = attempt(&ann, "SELECT pg_backend_pid() FROM pg_am").await;
    assert_eq!(outcome.unwrap_err().0, "0A000");
}

#[tokio::test]
async fn grouping_takes_the_right_to_the_equality_that_it_takes_on_postgresql() {
    let cluster = Cluster::start().await;
    let objects = "CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE TYPE mood AS ENUM ('glad');
        CREATE DOMAIN code AS varchar(3); CREATE TYPE pair AS (n int); CREATE EXTENSION citext;
        CREATE TABLE t AS SELECT 1::int8 id, 1 n, 'a'::text s, 'a'::code c, 'a'::char(2) b, 1.5 x, ARRAY[1] a,
            'glad'::mood m, ROW(1)::pair p, int4range(1, 2) r, '10.0.0.0/8'::cidr i, '1'::jsonb j, 'a'::citext k;
        ALTER TABLE t ADD PRIMARY KEY (id); CREATE VIEW kinds AS SELECT DISTINCT n FROM t;
        GRANT SELECT ON t, kinds TO ann";
    cluster.psql(objects).await;
    let (on_rows, ann) = (cluster.connect().await, session_of(&cluster, "ann:x").await);
    answer(&on_rows, "SET SESSION AUTHORIZATION ann").await;
    let keys =
        ["n", "s", "c", "b", "x", "a", "m", "p", "r", "i", "j", "k", "t", "tableoid::regclass"];
    let mut queries = Vec::from_iter(keys.map(|key| format!("SELECT 1 FROM t GROUP BY {key}")));
    queries.extend(
        [
            "SELECT 1 FROM t GROUP BY id, n, s",
            "SELECT 1 FROM t GROUP BY id, n + 1",
            "SELECT 1 FROM t GROUP BY ROLLUP (id, n)",
            "SELECT DISTINCT n FROM t",
            "SELECT DISTINCT ON (n) s FROM t",
            "TABLE kinds",
            "SELECT n FROM t UNION SELECT n FROM t",
            "SELECT n FROM t UNION SELECT id FROM t",
            "SELECT n FROM t UNION ALL SELECT n FROM t",
            "SELECT n FROM t INTERSECT ALL SELECT n FROM t",
            "SELECT n FROM t EXCEPT SELECT 2",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) TABLE r",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 1) TABLE r",
            "SELECT count(*) OVER (PARTITION BY n) FROM t",
            "SELECT rank() OVER (ORDER BY n) FROM t",
            "SELECT n FROM t ORDER BY n LIMIT 1",
            "SELECT s FROM t ORDER BY n FETCH FIRST ROW WITH TIES",
            "VALUES (1), (2) ORDER BY 1 FETCH FIRST ROW WITH TIES",
            "SELECT count(DISTINCT n), mode() WITHIN GROUP (ORDER BY n) FROM t",
            "SELECT string_agg(DISTINCT s, ',') FROM t",
            "SELECT rank(1) WITHIN GROUP (ORDER BY n) FROM t",
            "SELECT dense_rank(1) WITHIN GROUP (ORDER BY n) FROM t",
            "SELECT n FROM t JOIN t o USING (n)",
            "SELECT n IN (SELECT 1) FROM t",
            "SELECT nullif(n, 2) FROM t",
            "SELECT n IS DISTINCT FROM 2 FROM t",
            "SELECT k = 'A' FROM t",
            "SELECT k < 'A' FROM t",
            "SELECT k LIKE 'A' FROM t",
            "SELECT max(k) FROM t",
            "SELECT b::citext FROM t",
            "SELECT CASE n WHEN 2 THEN 0 END, greatest(n, 2) FROM t",
        ]
        .map(str::to_owned),
    );
    let early = cluster.position().await;
    for revoked in [
        "int4eq",
        "texteq, int8eq",
        "bpchareq, array_eq, range_eq, network_eq",
        "citext_eq, texticlike(citext, citext), max(citext)",
        "citext(character)",
        "numeric_eq, enum_eq, record_eq, jsonb_eq, oideq",
    ] {
        cluster.psql(&format!("REVOKE ALL ON FUNCTION {revoked} FROM PUBLIC")).await;
        for query in &queries {
            let expected = attempt(&on_rows, query).await.unwrap_or_else(|(code, _)| code);
            let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
            assert_eq!(outcome, expected, "{query} without {revoked}");
        }
        cluster.psql(&format!("GRANT ALL ON FUNCTION {revoked} TO ann")).await;
    }
    answer(&ann, &format!("SET tidemark.read_at = '{early}'")).await;
    for (revoked, query) in [
        ("int4lt", "SELECT encoding NOT BETWEEN 0 AND 1 FROM pg_database"),
        ("int4pl", "SELECT encoding + 1 FROM pg_database"),
        ("float8(int)", "SELECT encoding::float8 FROM pg_database"),
        ("int4eq", "SELECT DISTINCT encoding FROM pg_database"),
    ] {
        answer(&ann, query).await;
        cluster.psql(&format!("REVOKE ALL ON FUNCTION {revoked} FROM PUBLIC, ann")).await;
        assert_eq!(attempt(&on_rows, query).await.unwrap_err().0, "42501", "{query}");
        assert_eq!(attempt(&ann, query).await.unwrap_err().0, "42501", "{query}");
    }
}

#[tokio::test]
async fn another_roles_query_can_be_neither_read_nor_stopped() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    answer(&admin, "CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE ROLE bo LOGIN PASSWORD 'x'").await;
    let founder = cluster.connect_olap().await;
    let founders = answer(&founder, "SELECT pg_backend_pid()").await;
    let ann = session_of(&cluster, "ann:x").await;
    let bo = session_of(&cluster, "bo:x").await;
    answer(&bo, "SELECT 'private'").await;
    let read = "SELECT state, query FROM pg_stat_activity WHERE usename = 'bo'";
    let stop = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'bo'";
    for (change, query, expected) in [
        ("", read, "|<insufficient privilege>"),
        ("", stop, "42501"),
        ("GRANT pg_read_all_stats TO ann", read, "idle|SELECT 'private'"),
        ("", stop, "42501"),
        ("GRANT pg_signal_backend TO ann", stop, "t"),
        ("", &format!("SELECT pg_terminate_backend({founders})"), "42501"),
        ("", "SELECT pg_cancel_backend(0)", "f"),
    ] {
        answer(&admin, change).await;
        let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
        assert_eq!(outcome, expected, "{query} after {change:?}");
    }
}

#[tokio::test]
async fn a_client_can_verify_the_endpoint_and_must_use_tls_where_that_is_asked() {
    let cluster = Cluster::start_with(&["--tls-on-loopback"]).await;
    let authority = cluster.dir().join("authority-for-the-test.pem");
    std::fs::write(&authority, &cluster.config().tls.config().unwrap().authority).unwrap();
    let url = cluster.olap_url();
    let url = url.split('?').next().unwrap();
    let verified = format!("{url}?sslmode=verify-full&sslrootcert={}", authority.display());
    let query = "SET tidemark.max_wait = '2min'; SELECT repeat('x', 300000)";
    assert_eq!(testkit::psql(&verified, query).await.len(), 300_000);
    let plain = try_connect(&format!("{url}?sslmode=disable")).await.unwrap_err();
    assert_eq!(plain.code().unwrap().code(), "28000");
}

#[tokio::test]
async fn the_iceberg_catalog_wants_its_token() {
    let cluster = Cluster::start().await;
    let database = cluster
        .psql("CREATE TABLE t (n integer); SELECT oid FROM pg_database WHERE datname = 'postgres'")
        .await;
    cluster.checkpoint().await;
    let status = cluster.status().await;
    let url = format!("{}/v1/{database}/namespaces/public/tables", status.catalog_url.unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = async |token: &str| client.get(&url).bearer_auth(token).send().await.unwrap();
    assert_eq!(get("guess").await.status(), 401);
    let is_listed =
        async || get(&status.catalog_token).await.text().await.unwrap().contains(r#""t""#);
    testkit::wait_until("the table to be listed", is_listed).await;
}

#[tokio::test]
async fn nothing_that_a_tenant_defines_changes_anothers_view() {
    let cluster = Cluster::start().await;
    let (admin, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let setup = "
        CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant;
        GRANT CREATE ON DATABASE postgres TO tenant; GRANT CREATE ON SCHEMA public TO tenant;
        CREATE TABLE doc (path text, name varchar, size integer);
        INSERT INTO doc VALUES ('u/plan', 'a', 1), ('U/plan', 'b', 2);
        CREATE VIEW report AS SELECT
            count(*) FILTER (WHERE path LIKE 'u/%') AS own, count(size) FILTER (WHERE path ~ '^U'),
            sum(size + 1), min(concat(size, path)), max(size || path), min(to_json(size)::text) AS json
        FROM doc";
    answer(&admin, setup).await;
    let operator = |name: &str, left: &str, right: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION own.f({left}, {right}) RETURNS bool LANGUAGE sql AS 'SELECT true';
             CREATE OPERATOR public.{name} (LEFTARG = {left}, RIGHTARG = {right}, FUNCTION = own.f);"
        )
    };
    let as_tenant = async |sql: &str| {
        answer(&admin, &format!("SET ROLE tenant; {sql}; RESET ROLE")).await;
    };
    let (like, plus) = (operator("~~", "text", "own.citext"), operator("+", "int", "own.citext"));
    for definition in [
        format!("CREATE DOMAIN own.citext AS text; {like}"),
        format!("DROP DOMAIN own.citext CASCADE; CREATE DOMAIN own.citext AS int; {plus}"),
        "CREATE TYPE own.e AS ENUM ('e'); CREATE CAST (int AS own.e) WITH INOUT AS IMPLICIT".into(),
        format!("CREATE EXTENSION citext; {}", operator("~~", "text", "public.citext")),
    ] {
        as_tenant(&definition).await;
        let expected = answer(&admin, "TABLE report").await;
        assert_eq!(answer(&reader, "TABLE report").await, expected, "{definition}");
    }

    // A view that is made later may use the tenant's operator, with or without naming it.
    as_tenant(&operator("=", "varchar", "varchar")).await;
    for test in [
        "path ~~ 'x'::citext",
        "name IS DISTINCT FROM 'x'::varchar",
        "NULLIF(name, 'x'::varchar) IS NULL",
        "CASE name WHEN 'x'::varchar THEN true END",
    ] {
        answer(&admin, &format!("CREATE OR REPLACE VIEW later AS SELECT {test} AS t FROM doc"))
            .await;
        crate::left_to_the_row_store(&reader, &admin, "TABLE later").await;
    }
    let genuine = "CREATE VIEW genuine AS SELECT count(*) FROM doc WHERE path::citext LIKE 'u/%'";
    answer(&admin, genuine).await;
    assert_eq!(answer(&reader, "TABLE genuine").await, "2");
}
