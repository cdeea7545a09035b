//! Indexes whose entries depend on a setting.

use testkit::{Cluster, Ports, psql};

use super::{stock_source, with_database};

#[tokio::test]
async fn an_index_is_built_under_the_settings_that_its_database_has_stored() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // The view relies on a key, so it is filled when it has its index.
    let script = "CREATE DATABASE shop; ALTER DATABASE shop SET TimeZone = 'Asia/Tokyo'; \\connect shop
        CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
        CREATE TABLE sale (id int PRIMARY KEY, at timestamptz); INSERT INTO sale VALUES (1, '2020-01-02 03:00');
        CREATE MATERIALIZED VIEW keyed AS SELECT id, at FROM sale GROUP BY id;
        CREATE INDEX ON sale (day(at)); CREATE INDEX ON keyed (day(at))";
    psql(&source, script).await;
    cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    for name in ["sale", "keyed"] {
        let by_index =
            format!("SET enable_seqscan = off; SELECT id FROM {name} WHERE day(at) = '2020-01-02'");
        assert_eq!(psql(&with_database(&cluster.url(), "shop"), &by_index).await, "1", "{name}");
    }
}

#[tokio::test]
async fn an_index_that_would_get_other_entries_is_named() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = "CREATE ROLE app; CREATE ROLE third; CREATE DATABASE shop OWNER app;
        ALTER DATABASE shop SET app.salt = 'x'; \\connect shop
        CREATE EXTENSION citext; CREATE SCHEMA third AUTHORIZATION third; GRANT USAGE ON SCHEMA third TO app;
        SET TimeZone = 'Asia/Tokyo';
        CREATE SCHEMA roots; CREATE TABLE roots.sale AS SELECT timestamptz '2020-01-02 03:00' AS at;
        CREATE FUNCTION roots.day(timestamptz) RETURNS date IMMUTABLE LANGUAGE internal AS 'timestamptz_date';
        CREATE INDEX odd_root ON roots.sale (roots.day(at));
        CREATE FUNCTION roots.cmp(int, int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 - $2; END';
        CREATE OPERATOR CLASS roots.own FOR TYPE int USING btree AS OPERATOR 3 =, FUNCTION 1 roots.cmp(int, int);
        CREATE TABLE classed (n int); CREATE INDEX by_class ON classed (n roots.own);
        SET ROLE third;
        CREATE FUNCTION thirds(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        SET ROLE app;
        CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
        CREATE FUNCTION is_a(citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = 'a'$$;
        CREATE FUNCTION honest(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
            $$BEGIN ASSERT current_user = 'app'; RETURN nullif($1 % 3, 0); END$$;
        CREATE TABLE sale AS SELECT timestamptz '2020-01-02 03:00' AS at, 'A'::citext AS c, n, nullif(n % 2, 0) AS m
            FROM generate_series(1, 300) n;
        CREATE TABLE other AS SELECT 1 AS n; CREATE INDEX by_third ON other (third.thirds(n));
        CREATE TABLE visit AS SELECT at, n FROM sale; CREATE INDEX odd_third ON visit (day(at), third.thirds(n));
        CREATE INDEX odd_zone ON sale (m, day(at) DESC);
        CREATE FUNCTION salted(int) RETURNS text IMMUTABLE LANGUAGE sql AS
            $$SELECT concat($1, current_setting('app.salt', true))$$;
        CREATE INDEX odd_own ON sale (salted(n));
        CREATE INDEX odd_path ON sale (is_a(c));
        CREATE INDEX odd_path_gin ON sale USING gin ((ARRAY[is_a(c)])); CREATE INDEX odd_zone_brin ON sale USING brin (day(at));
        INSERT INTO sale TABLE sale; -- 18 builds an index under an empty path, and adds to it under the session's.
        CREATE INDEX odd_null ON sale (nullif(day(at), '2020-01-01'));
        CREATE INDEX odd_more ON sale (n) WHERE day(at) = '2020-01-02';
        CREATE INDEX odd_fewer ON sale (n) WHERE day(at) = '2020-01-01';
        CREATE INDEX right_keys ON sale (honest(n) COLLATE \"C\" text_pattern_ops, c) INCLUDE (n);
        CREATE TABLE mixed AS SELECT 1 AS n, unnest('{A,a}'::citext[]) AS c;
        CREATE INDEX right_cases ON mixed (honest(n), c text_pattern_ops);
        CREATE INDEX right_part ON sale (at) WHERE honest(n) = '1';
        CREATE INDEX by_hash ON sale USING hash (honest(m))";
    psql(&source, script).await;
    let shop = with_database(&source, "shop");

    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    let odd = "public.odd_fewer, public.odd_more, public.odd_null, public.odd_own, public.odd_path, public.odd_zone, roots.odd_root";
    assert!(said.contains(&format!("in these indexes: {odd};")), "{said}");

    psql(&shop, &format!("DROP INDEX {odd}")).await;
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    let odd = "public.odd_path_gin, public.odd_third, public.odd_zone_brin";
    assert!(said.contains(&format!("in these indexes: {odd};")), "{said}");

    psql(
        &shop,
        &format!(
            "DROP INDEX {odd}; ALTER TABLE sale ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
        ),
    )
    .await;
    cluster.tidemark(&["import", &shop]).await;
}
