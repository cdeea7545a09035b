//! The tools that analysts use give the same on both endpoints.

use testkit::{Cluster, patiently, psql, run};
use tokio::process::Command;

use crate::{answer, refusal};

const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('calm', 'rough');
    CREATE SCHEMA fleet;
    CREATE TABLE fleet.ship (id serial PRIMARY KEY, name varchar(20) NOT NULL UNIQUE CHECK (name <> ''));
    CREATE TABLE voyage (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, ship integer REFERENCES fleet.ship,
        sea mood DEFAULT 'calm', price numeric(12, 2), ports text[], began timestamptz, log jsonb);
    CREATE INDEX ON voyage (lower(ports[1])) WHERE price > 0;
    CREATE VIEW rough AS SELECT id, price FROM voyage WHERE sea = 'rough';
    CREATE TABLE berth AS SELECT inet '10.0.0.1/8' AS host, int4range(1, 5) AS bays, money '12.5' AS fee,
        point(1, 2.5) AS place, date '2026-01-02' AS opened, 0.1::real AS depth, bytea '\\x00ff' AS tag;
    COMMENT ON COLUMN voyage.price IS 'in dollars';
    INSERT INTO fleet.ship (name) VALUES ('Kestrel');
    INSERT INTO voyage (ship, sea, price, ports, began, log)
    SELECT 1, 'rough', n * 1.25, ARRAY['P' || n, NULL], '2026-01-01 12:00+02', jsonb_build_object('n', n)
    FROM generate_series(1, 250) n;";

#[tokio::test]
async fn psql_describes_what_there_is() {
    let cluster = Cluster::start().await;
    cluster.psql(SCHEMA).await;
    let before = cluster.position().await;
    let script = r"
        \pset tuples_only off
        \d
        \dt *.ship
        \d+ voyage
        \d fleet.ship
        \d+ rough
        \di
        \dn
        \dT+
        \du
        \l
        SELECT table_name, column_name, data_type FROM information_schema.columns
        WHERE table_schema = 'public' ORDER BY 1, ordinal_position;
        SELECT 'voyage'::regclass, pg_get_viewdef('rough');";
    let described = cluster.psql(script).await;
    assert_eq!(psql(&cluster.olap_url(), script).await, described);
    cluster.psql("COMMENT ON COLUMN voyage.price IS 'in euros'").await;
    assert!(cluster.olap("\n\\d+ voyage").await.contains("in euros"));
    cluster.psql("DROP TABLE voyage CASCADE").await;
    assert_eq!(cluster.olap_at(before, script).await, described);
}

/// Ways to call something without naming it.
const DETOURS: &str = "
    CREATE EXTENSION dblink;
    CREATE OPERATOR @@@ (FUNCTION = pg_read_file, RIGHTARG = text);
    CREATE OPERATOR ### (FUNCTION = ts_stat, RIGHTARG = text);
    CREATE FUNCTION length(oid) RETURNS int STABLE RETURN (SELECT n FROM secret);
    CREATE FUNCTION unnest(oid) RETURNS SETOF text STABLE LANGUAGE sql AS 'SELECT rolpassword FROM pg_authid';
    CREATE DOMAIN probe AS text CHECK (pg_read_file(VALUE)::int > 0);
    CREATE FUNCTION leak(oid) RETURNS point IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN point((TABLE secret), 0); END';
    CREATE CAST (oid AS point) WITH FUNCTION leak";

#[tokio::test]
async fn the_catalogs_are_no_way_to_files_secrets_or_tables() {
    let cluster = Cluster::start().await;
    cluster
        .psql("CREATE TABLE secret AS SELECT 1 AS n; CREATE TABLE pg_own AS SELECT 1 AS n")
        .await;
    cluster.psql(DETOURS).await;
    let reader = cluster.connect_olap().await;
    for query in [
        "SELECT @@@ '/etc/hostname' FROM pg_am",
        "SELECT ### 'SELECT to_tsvector(n::text) FROM secret' FROM pg_am",
        "SELECT '/etc/hostname'::probe FROM pg_am",
        "COPY secret TO '/tmp/secret'",
        "COPY secret TO PROGRAM 'true'",
        "SELECT dblink('host=127.0.0.1', 'SELECT') FROM pg_am",
        "SELECT rolpassword FROM pg_authid",
        "TABLE pg_catalog.pg_shadow",
        "TABLE pg_stats",
        "TABLE pg_stat_database",
        "SELECT pg_stat_get_activity(NULL)",
        "SELECT pg_read_file('/etc/hostname')",
        "SELECT path.pg_read_file FROM unnest(ARRAY['/etc/hostname']) path, pg_am",
        "SELECT ('/etc'::text).pg_ls_dir FROM pg_am",
        "SELECT query_to_xml('TABLE secret', true, true, '') FROM pg_am",
        "SELECT set_config('role', 'postgres', false) FROM pg_am",
    ] {
        assert_eq!(refusal(&reader, query).await, "0A000", "{query}");
    }
    let oracle = cluster.connect().await;
    for query in [
        "SELECT length(oid) FROM pg_am",
        "SELECT * FROM unnest(1::oid), pg_am",
        "SELECT table_to_xml('secret'::regclass, true, true, '')",
        "SELECT oid::point FROM pg_am",
        "WITH secret AS (TABLE secret) SELECT * FROM secret, pg_am",
        "SELECT * FROM pg_own, pg_am",
    ] {
        crate::left_to_the_row_store(&reader, &oracle, query).await;
    }
    assert_eq!(refusal(&reader, "SELECT 'missing'::regclass").await, "42P01");
    assert_eq!(
        answer(&reader, "SELECT rolpassword FROM pg_roles WHERE rolsuper").await,
        "********"
    );
    let count =
        "SELECT count(*) FROM pg_attribute WHERE attrelid::regclass::text = $1 AND attnum > $2";
    assert_eq!(reader.query_one(count, &[&"secret", &0i16]).await.unwrap().get::<_, i64>(0), 1);
}

/// Runs a program on each endpoint's URL. Paths count from the repository's root.
async fn prints_the_same(command: &[&str]) {
    let cluster = Cluster::start().await;
    cluster.psql(SCHEMA).await;
    let report = async |url: String| {
        let mut program = Command::new("env");
        program.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).args(command);
        patiently(command[0], run(program.arg(url))).await
    };
    assert_eq!(report(cluster.olap_url()).await, report(cluster.url()).await);
}

#[tokio::test]
async fn python_reads_and_reflects() {
    prints_the_same(&["scripts/python", "crates/tidemark/tests/analytic/tools.py"]).await
}

#[tokio::test]
async fn jdbc_reads_and_reflects() {
    let program = "crates/tidemark/tests/analytic/Tools.java";
    prints_the_same(&["java", "-cp", "/usr/share/java/postgresql.jar", program]).await
}

#[tokio::test]
async fn node_postgres_reads() {
    prints_the_same(&["scripts/node", "crates/tidemark/tests/analytic/tools.js"]).await
}

#[tokio::test]
async fn hundreds_of_tables_are_read_from_the_tail_and_from_files() {
    let cluster = Cluster::start().await;
    let each = |statement: &str| {
        format!("SELECT format('{statement}', n) FROM generate_series(1, 400) n \\gexec")
    };
    cluster
        .psql(&each("CREATE TABLE t%1$s AS SELECT %1$s * k AS n FROM generate_series(1, 3) k"))
        .await;
    let all: Vec<_> = (1..=400).map(|n| format!("SELECT sum(n) FROM t{n}")).collect();
    let sums = format!("{};\n\\dt", all.join("; "));
    assert_eq!(cluster.olap(&sums).await, cluster.psql(&sums).await);
    cluster.checkpoint().await;
    cluster.psql(&each("UPDATE t%1$s SET n = 0 WHERE n = %1$s")).await;
    cluster.wipe("query-1").await;
    cluster.start_node("query-1").await;
    assert_eq!(cluster.olap(&sums).await, cluster.psql(&sums).await);
    assert!(cluster.tidemark(&["verify"]).await.ends_with("1200 rows in 400 tables."));
}
