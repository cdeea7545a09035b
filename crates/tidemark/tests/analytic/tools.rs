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

#[tokio::test]
async fn the_catalogs_are_no_way_to_files_secrets_or_tables() {
    let cluster = Cluster::start().await;
    cluster
        .psql("CREATE TABLE secret AS SELECT 1 AS n; CREATE TABLE pg_own AS SELECT 1 AS n")
        .await;
    let reader = cluster.connect_olap().await;
    for query in [
        "SELECT rolpassword FROM pg_authid",
        "TABLE pg_catalog.pg_shadow",
        "TABLE pg_stats",
        "TABLE pg_stat_activity",
        "SELECT pg_read_file('/etc/hostname')",
        "SELECT path.pg_read_file FROM unnest(ARRAY['/etc/hostname']) path, pg_am",
        "SELECT ('/etc'::text).pg_ls_dir FROM pg_am",
        "SELECT query_to_xml('TABLE secret', true, true, '') FROM pg_am",
        "SELECT table_to_xml('secret'::regclass, true, true, '')",
        "SELECT set_config('role', 'postgres', false) FROM pg_am",
        "WITH secret AS (TABLE secret) SELECT * FROM secret, pg_am",
        "SELECT * FROM pg_own, pg_am",
    ] {
        assert_eq!(refusal(&reader, query).await, "0A000", "{query}");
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

#[tokio::test]
async fn python_reads_and_reflects() {
    let cluster = Cluster::start().await;
    cluster.psql(SCHEMA).await;
    let directory = env!("CARGO_MANIFEST_DIR");
    let report = async |url: String| {
        let mut python = Command::new(format!("{directory}/../../scripts/python"));
        patiently(
            "python",
            run(python.arg(format!("{directory}/tests/analytic/tools.py")).arg(url)),
        )
        .await
    };
    assert_eq!(report(cluster.olap_url()).await, report(cluster.url()).await);
}
