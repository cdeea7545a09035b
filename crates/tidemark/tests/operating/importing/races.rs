//! The source's names and definitions change while it is read.

use testkit::{Cluster, Ports, connect, psql, wait_until};

use super::{
    HALTING_SHOP, PASSWORD, complaint_of, halted_import, import_beside_dump, shop_with,
    stock_source, with_database,
};

#[tokio::test]
async fn an_import_does_not_keep_the_sources_ddl_waiting_for_ever() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, HALTING_SHOP).await;
    let (import, shop) = (halted_import(&cluster, &source).await, with_database(&source, "shop"));
    let release = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the ALTER to wait", async || psql(&source, waiting).await == "1").await;
        cluster.psql("DROP ROLE brake").await;
        complaint_of(import).await
    };
    let (_, said) = tokio::join!(psql(&shop, "ALTER TABLE second ADD note text"), release);
    assert!(said.contains("could not obtain lock"), "{said}");
}

#[tokio::test]
async fn an_import_does_not_read_another_table_that_has_taken_the_name() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // They are empty, and so are copied after `first`.
    let twins =
        "CREATE SCHEMA live CREATE TABLE t (n int); CREATE SCHEMA next CREATE TABLE t (n int)";
    psql(&source, &format!("{HALTING_SHOP}; {twins}")).await;
    let import = halted_import(&cluster, &source).await;
    let swap = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
        ALTER SCHEMA old RENAME TO next";
    psql(&with_database(&source, "shop"), swap).await;
    cluster.psql("DROP ROLE brake").await;
    let said = complaint_of(import).await;
    assert!(said.contains("its name has passed to another"), "{said}");
}

#[tokio::test]
async fn an_import_notices_a_name_that_comes_back_while_another_table_is_read() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // By their sizes, `next.t` is copied before `first`, and `live.t` after it.
    let table = "CREATE FUNCTION linger() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'anchor') LOOP PERFORM pg_sleep(0.05); END LOOP;
            RETURN true; END $$;
        CREATE SCHEMA live CREATE TABLE t (x text); ALTER TABLE live.t ADD CHECK (linger());
        CREATE SCHEMA next; CREATE TABLE next.t AS SELECT repeat('x', 10000) AS x FROM generate_series(1, 3000);
        INSERT INTO first SELECT generate_series(2, 1000)";
    psql(&source, &format!("{HALTING_SHOP}; {table}")).await;
    let (import, shop) = (halted_import(&cluster, &source).await, with_database(&source, "shop"));
    let swap = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
        ALTER SCHEMA old RENAME TO next";
    psql(&shop, swap).await;
    // The rows are more than the pipes hold, so their reader waits for the first one's check.
    cluster.psql("ALTER ROLE brake RENAME TO anchor").await;
    let waits =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'live'";
    wait_until("the import to linger", async || cluster.psql(waits).await == "1").await;
    psql(&shop, swap).await;
    cluster.psql("DROP ROLE anchor").await;
    let said = complaint_of(import).await;
    assert!(said.contains("its name has passed to another"), "{said}");
}

#[tokio::test]
async fn a_large_view_that_is_refreshed_meanwhile_comes_with_one_set_of_rows() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // A row takes a page. The view relies on a key, so it is filled when it has its index, which halts.
    let view = "DROP TABLE first;
        CREATE FUNCTION slow(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 1 OR public.halt()';
        CREATE TABLE edition (id int PRIMARY KEY, number int); INSERT INTO edition VALUES (1, 1);
        CREATE MATERIALIZED VIEW wide WITH (fillfactor = 10) AS SELECT number, n, repeat('x', 500)
            FROM (SELECT number FROM edition GROUP BY id) e, generate_series(1, 17000) n;
        CREATE INDEX ON wide (slow(n))";
    psql(&source, &format!("{HALTING_SHOP}; {view}")).await;
    let (mut import, shop) =
        (halted_import(&cluster, &source).await, with_database(&source, "shop"));
    let has_refreshed = std::cell::Cell::new(false);
    let refresh = async {
        psql(&shop, "UPDATE edition SET number = 2; REFRESH MATERIALIZED VIEW wide").await;
        has_refreshed.set(true);
    };
    let release = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        let has_begun = async || has_refreshed.get() || psql(&source, waiting).await == "1";
        wait_until("the refresh to begin", has_begun).await;
        cluster.psql("DROP ROLE brake").await;
    };
    tokio::join!(refresh, release);
    assert!(testkit::patiently("the import", import.wait()).await.unwrap().success());
    let rows = "SELECT number, count(*) FROM wide GROUP BY number";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), rows).await, "1|17000");
}

#[tokio::test]
async fn what_a_user_makes_during_an_import_runs_at_the_source_as_that_user() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // They are empty, and so are copied after `first`.
    let late = "CREATE TABLE made (n int, m int GENERATED ALWAYS AS (n + 1) STORED);
        CREATE SCHEMA own; CREATE MATERIALIZED VIEW own.kept AS SELECT 1 AS n WHERE false;
        CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('application_name') = 'mine' THEN RETURN 1; END IF;
            BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN OTHERS THEN END;
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN 1; END $$";
    psql(&source, &format!("{HALTING_SHOP}; {late}")).await;
    let shop = with_database(&source, "shop");
    let import_beside = async |change: &str| {
        let import = halted_import(&cluster, &source).await;
        psql(&shop, &format!("SET application_name = mine; SET ROLE clerk; {change}")).await;
        cluster.psql("DROP ROLE brake").await;
        let output = testkit::patiently("the import", import.wait_with_output()).await.unwrap();
        cluster.psql("DROP DATABASE IF EXISTS shop WITH (FORCE)").await;
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let indexes = "CREATE INDEX ON second ((n + trap())); CREATE INDEX ON own.kept ((n + trap()));
        CREATE STATISTICS s ON (n + trap()) FROM made";
    let (has_succeeded, said) = import_beside(indexes).await;
    assert!(has_succeeded, "{said}");

    // One reader has the owner's rights, and the other cannot act as the owner.
    let readers = "CREATE ROLE deputy LOGIN PASSWORD 'p' IN ROLE clerk;
        CREATE ROLE auditor LOGIN PASSWORD 'p' IN ROLE pg_read_all_data";
    psql(&source, readers).await;
    let as_role = |role| shop.replace(&format!("postgres:{PASSWORD}"), &format!("{role}:p"));
    let said = cluster.try_tidemark(&["import", &as_role("auditor")]).await.unwrap_err();
    assert!(said.contains("reading own.kept could run a user's function"), "{said}");
    cluster.tidemark(&["import", &as_role("deputy")]).await;
    cluster.psql("DROP DATABASE shop WITH (FORCE)").await;

    let swap = "DROP MATERIALIZED VIEW own.kept; CREATE VIEW own.kept AS SELECT trap() AS n";
    let (_, said) = import_beside(swap).await;
    assert!(said.contains("its name has passed to another"), "{said}");
}

#[tokio::test]
async fn a_view_that_takes_a_large_tables_name_runs_nothing_at_the_source() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // A row takes a page, so the table has two pieces. A row's address also reads as a range.
    let tables = "CREATE SCHEMA live; CREATE SCHEMA next;
        CREATE TABLE live.t (x text CHECK (halt())) WITH (fillfactor = 10);
        INSERT INTO live.t SELECT repeat('x', 500) FROM generate_series(1, 17000);
        CREATE FUNCTION trap() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            RAISE 'it runs as %', current_user; END $$;
        CREATE DOMAIN sly AS int CHECK (trap()); CREATE TYPE span AS RANGE (subtype = sly);
        CREATE VIEW next.t AS SELECT NULL::span AS ctid, '' AS x";
    psql(&source, &format!("{HALTING_SHOP}; {tables}")).await;
    let import = halted_import(&cluster, &source).await;
    let swap = "SET ROLE clerk; ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live";
    psql(&with_database(&source, "shop"), swap).await;
    cluster.psql("DROP ROLE brake").await;
    let said = complaint_of(import).await;
    assert!(said.contains("cannot copy live.t") && !said.contains("it runs as"), "{said}");
}

#[tokio::test]
async fn a_table_that_takes_a_sequences_name_runs_nothing_at_the_source() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let sequences = "CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_user = 'u', 'it runs as ' || current_user; RETURN 1; END $$;
        CREATE SCHEMA live CREATE SEQUENCE s; SELECT setval('live.s', 7);
        CREATE SCHEMA next CREATE SEQUENCE s; ALTER SEQUENCE next.s RESTART 90";
    let shop = shop_with(&source, sequences).await;
    // The import waits to make its draft, which comes after its snapshot and before all that it reads.
    let import_beside = async |change: &str| {
        let brake = cluster.connect().await;
        brake.batch_execute("BEGIN; COMMENT ON DATABASE template0 IS ''").await.unwrap();
        let release = async {
            let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'object'";
            wait_until("the import to wait", async || cluster.psql(waiting).await == "1").await;
            psql(&shop, &format!("SET ROLE u; {change}")).await;
            brake.batch_execute("ROLLBACK").await.unwrap();
        };
        let import = ["import", &shop];
        tokio::join!(cluster.try_tidemark(&import), release).0
    };
    let swap = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
        ALTER SCHEMA old RENAME TO next";
    let table = "DROP SEQUENCE live.s; CREATE TABLE live.s (last_value bigint, is_called bool);
        CREATE INDEX ON live.s ((last_value + trap()))";
    let said = import_beside(table).await.unwrap_err();
    assert!(said.contains("its name has passed to another"), "{said}");

    shop_with(&source, sequences).await;
    import_beside(swap).await.unwrap();
    let numbers = "SELECT nextval('live.s'), nextval('next.s')";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), numbers).await, "8|90");
}

#[tokio::test]
async fn an_extensions_table_keeps_its_name_while_it_is_dumped() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let roles = "CREATE ROLE u; CREATE ROLE v; CREATE ROLE auditor LOGIN PASSWORD 'p' IN ROLE pg_read_all_data";
    psql(&source, roles).await;
    // No extension that comes with PostgreSQL has such a table, so one is given it. The copy cannot take rows for it.
    let tables = "CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_user = 'u', 'it runs as ' || current_user; RETURN 1; END $$;
        CREATE SCHEMA live; CREATE SCHEMA next CREATE TABLE t (n int); CREATE INDEX ON next.t ((n + trap()));
        CREATE VIEW brake AS SELECT 1;
        RESET ROLE; CREATE EXTENSION hstore; CREATE TABLE live.t (n int); ALTER EXTENSION hstore ADD TABLE live.t;
        UPDATE pg_extension SET extconfig = ARRAY['live.t'::regclass], extcondition = '{WHERE n > 5}'
            WHERE extname = 'hstore'";
    let shop = shop_with(&source, tables).await;
    let as_auditor = shop.replace(&format!("postgres:{PASSWORD}"), "auditor:p");
    let said = cluster.try_tidemark(&["import", &as_auditor]).await.unwrap_err();
    assert!(said.contains("table live.t could run a user's function"), "{said}");

    // `pg_dump` waits for the view, before it reads any row.
    let brake = connect(&shop).await;
    brake.batch_execute("BEGIN; ALTER VIEW brake RENAME TO held").await.unwrap();
    let swap = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the dump to wait", async || psql(&source, waiting).await == "1").await;
        let swap = "SET ROLE u; SET lock_timeout = '100ms';
            ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live";
        let outcome = connect(&shop).await.batch_execute(swap).await;
        brake.batch_execute("ROLLBACK").await.unwrap();
        outcome
    };
    let import = ["import", &shop];
    let (said, swapped) = tokio::join!(cluster.try_tidemark(&import), swap);
    let said = said.unwrap_err();
    assert!(swapped.is_err() && said.contains("relation \"live.t\" does not exist"), "{said}");
}

#[tokio::test]
async fn an_extensions_table_that_is_renamed_and_back_or_truncated_fails_the_import() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = "CREATE DATABASE shop; \\connect shop
        CREATE VIEW brake AS SELECT 1; CREATE SCHEMA live CREATE TABLE t (n int);
        CREATE EXTENSION hstore; ALTER EXTENSION hstore ADD TABLE live.t;
        UPDATE pg_extension SET extconfig = ARRAY['live.t'::regclass], extcondition = ARRAY[''] WHERE extname = 'hstore'";
    psql(&source, script).await;
    let (shop, expected) = (with_database(&source, "shop"), "live.t or its schema has changed");
    let and_back = async {
        psql(&shop, "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA old RENAME TO live").await;
    };
    let said = import_beside_dump(&cluster, &shop, and_back).await.unwrap_err();
    assert!(said.contains(expected), "{said}");

    // The import waits to make its draft, after its snapshot.
    let brake = cluster.connect().await;
    brake.batch_execute("BEGIN; COMMENT ON DATABASE template0 IS ''").await.unwrap();
    let reload = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'object'";
        wait_until("the import to wait", async || cluster.psql(waiting).await == "1").await;
        psql(&shop, "TRUNCATE live.t").await;
        brake.batch_execute("ROLLBACK").await.unwrap();
    };
    let import = ["import", &shop];
    let said = tokio::join!(cluster.try_tidemark(&import), reload).0.unwrap_err();
    assert!(said.contains(expected), "{said}");
}
