//! What comes in, and that it answers as its source does.

use testkit::{Cluster, Ports, connect, psql, wait_until};

use super::{
    DATABASES, PASSWORD, dump, import_beside_dump, shop_with, stock_source, with_database,
};

#[tokio::test]
async fn a_database_comes_in_whole_while_it_is_written_and_goes_out_again() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, include_str!("source.sql")).await;
    let (source, copy) =
        (with_database(&source, "my%20shop"), with_database(&cluster.url(), "my%20shop"));

    let writer = connect(&source).await;
    let write = async {
        loop {
            writer
                .batch_execute("INSERT INTO debit VALUES (1); SELECT pg_sleep(0.001)")
                .await
                .unwrap();
        }
    };
    let import = ["import", &source];
    let said = tokio::select! {
        said = cluster.tidemark(&import) => said,
        () = write => unreachable!(),
    };
    assert!(said.contains("my shop equals its source") && said.contains("views agree"), "{said}");

    assert!(dump(&source).await == dump(&copy).await, "the dumps differ");
    let balanced = "SELECT count(*) > 0 AND count(*) = (SELECT count(*) FROM credit) FROM debit";
    assert_eq!(psql(&copy, balanced).await, "t");
    let as_ann = format!("postgresql://ann:of%20ann@{}", copy.split_once('@').unwrap().1);
    assert_eq!(psql(&as_ann, "SELECT count(name) FROM customer").await, "1000");

    let again = cluster.try_tidemark(&import).await.unwrap_err();
    assert!(again.contains("my shop is not empty"), "{again}");
}

#[tokio::test]
async fn partitions_by_an_enums_hash_come_in() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let labels = Vec::from_iter((0..40).map(|n| format!("'s{n}'"))).join(", ");
    let script = format!(
        "ALTER ROLE ALL SET timezone = 'Asia/Tokyo'; CREATE DATABASE shop; \\connect shop
         CREATE TYPE state AS ENUM ({labels});
         CREATE TABLE hashed (k state, n int) PARTITION BY HASH (k);
         CREATE TABLE even PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE odd (n int, k state); CREATE ROLE other; ALTER TABLE odd OWNER TO other;
         ALTER TYPE state ADD VALUE 'first' BEFORE 's0';
         ALTER TABLE hashed ATTACH PARTITION odd FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         INSERT INTO hashed SELECT * FROM unnest(enum_range(NULL::state)) WITH ORDINALITY"
    );
    psql(&source, &script).await;
    let (source, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));

    let said = cluster.command(&["import", &source]).output().await.unwrap();
    let (has_succeeded, said) = (said.status.success(), String::from_utf8(said.stderr).unwrap());
    assert!(has_succeeded && said.contains("TimeZone, so that is stored"), "{said}");
    let questions =
        "SELECT tableoid::regclass, * FROM hashed ORDER BY k; SELECT n FROM hashed WHERE k = 's7'";
    assert_eq!(psql(&copy, questions).await, psql(&source, questions).await);
}

#[tokio::test]
async fn a_copy_answers_as_its_source_does() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = "
        CREATE DATABASE ports TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'tr-TR';
        CREATE DATABASE tokyo TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C';
        \\connect ports
        CREATE TABLE port (name text PRIMARY KEY, code text GENERATED ALWAYS AS (upper(name)) STORED);
        INSERT INTO port VALUES ('antwerp'), ('Busan');
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM port;
        CREATE MATERIALIZED VIEW keyed AS SELECT name, code FROM port GROUP BY name;
        INSERT INTO port VALUES ('izmir'), ('Zeebrugge');
        \\connect tokyo
        CREATE TABLE sign AS SELECT convert_from(unnest(ARRAY['\\xadf0', '\\xa2e2']::bytea[]), 'EUC_JP') AS x";
    psql(&source, script).await;

    cluster.psql("ALTER DATABASE postgres SET work_mem = '7MB'").await;
    let _idle = cluster.connect().await;
    let ports = with_database(&source, "ports");
    cluster.tidemark(&["import", &ports, "--database", "postgres"]).await;
    let questions =
        "SELECT * FROM port ORDER BY name; TABLE counted; SELECT * FROM keyed ORDER BY name";
    let expected = psql(&ports, questions).await;
    assert_eq!(psql(&cluster.url_of("query-1"), questions).await, expected);
    cluster.failover().await;
    assert_eq!(cluster.psql(questions).await, expected);
    assert_eq!(cluster.psql("REFRESH MATERIALIZED VIEW counted; TABLE counted").await, "4");
    assert_eq!(cluster.psql("SHOW work_mem").await, "7MB");

    cluster.tidemark(&["import", &with_database(&source, "tokyo")]).await;
    let distinct = "SELECT count(DISTINCT x) FROM sign";
    assert_eq!(psql(&with_database(&cluster.url(), "tokyo"), distinct).await, "2");
    assert_eq!(cluster.psql(DATABASES).await, "postgres tokyo");
}

#[tokio::test]
async fn the_conventions_of_the_sources_server_come_along() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (mut server, source) = stock_source(&ports).await;
    server.crash();
    let settings = "timezone = 'Asia/Tokyo'\ndatestyle = 'ISO, DMY'\nsearch_path = 'app, public'\napp.region = 'b'";
    server.start(settings, "SELECT true").await.unwrap();
    let schema = "ALTER ROLE ALL SET app.tenant = 'a'; CREATE ROLE django LOGIN PASSWORD 'p' IN ROLE pg_read_all_data;
        ALTER ROLE django SET timezone = 'UTC'; CREATE DATABASE shop; \\connect shop
        CREATE TABLE sale (day timestamptz CHECK (day = date_trunc('day', day))); INSERT INTO sale VALUES ('01/02/2024')";
    psql(&source, schema).await;
    cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    let days = "SELECT day::date FROM sale WHERE day = '01/02/2024'";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), days).await, "2024-02-01");

    // Only a superuser sees past its own time zone.
    let as_django =
        with_database(&source, "shop").replace(&format!("postgres:{PASSWORD}"), "django:p");
    psql(&cluster.url(), "CREATE DATABASE told; CREATE DATABASE seen").await;
    let said = cluster.try_tidemark(&["import", &as_django, "--database=told"]).await.unwrap_err();
    assert!(said.contains("own timezone hides"), "{said}");
    cluster.psql("ALTER DATABASE told SET timezone = 'Asia/Tokyo'").await;
    cluster.tidemark(&["import", &as_django, "--database=told"]).await;
    psql(&source, "ALTER ROLE django SUPERUSER").await;
    cluster.tidemark(&["import", &as_django, "--database=seen"]).await;
    for name in ["shop", "told", "seen"] {
        let shown = psql(
            &with_database(&cluster.url(), name),
            "SHOW timezone; SHOW search_path; SHOW app.tenant",
        )
        .await;
        assert_eq!(shown, "Asia/Tokyo\napp, public\na", "{name}");
    }
    assert_eq!(psql(&with_database(&cluster.url(), "seen"), "SHOW app.region").await, "b");
}

#[tokio::test]
async fn a_foreign_key_between_owners_comes_in_with_indexes_on_private_functions() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    // The planner inlines the first function, and folds the others.
    let schema = "CREATE SCHEMA app; CREATE TYPE app.kind AS ENUM ('a');
        CREATE FUNCTION app.usual() RETURNS app.kind IMMUTABLE LANGUAGE sql AS 'SELECT ''a''::app.kind';
        RESET ROLE; CREATE EXTENSION unaccent SCHEMA app;
        CREATE FUNCTION app.plain(text) RETURNS text IMMUTABLE LANGUAGE sql
            AS 'SELECT app.unaccent(''app.unaccent'', $1)';
        CREATE TABLE app.customer (id int PRIMARY KEY, name text, kind app.kind);
        ALTER TABLE app.customer OWNER TO u; INSERT INTO app.customer VALUES (1, 'Zoe', 'a');
        CREATE INDEX ON app.customer (app.plain(name)) WHERE kind = app.usual();
        ALTER TABLE diary ADD customer int DEFAULT 1 REFERENCES app.customer;
        ALTER FUNCTION peek IMMUTABLE; CREATE TABLE zone AS SELECT 'a' AS name;
        CREATE INDEX ON zone ((name || peek()))";
    let shop = shop_with(&source, schema).await;
    cluster.tidemark(&["import", &shop]).await;
    let copy = with_database(&cluster.url(), "shop");
    assert!(dump(&shop).await == dump(&copy).await, "the dumps differ");
}

#[tokio::test]
async fn a_foreign_partition_that_is_out_of_reach_comes_in() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = "CREATE DATABASE shop; \\connect shop
        CREATE EXTENSION file_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER file_fdw;
        CREATE TABLE sale (n int) PARTITION BY LIST (n); CREATE TABLE new PARTITION OF sale DEFAULT;
        CREATE FOREIGN TABLE old PARTITION OF sale FOR VALUES IN (0) SERVER archive OPTIONS (filename '/nowhere');
        CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT;
        INSERT INTO new VALUES (1); INSERT INTO whole VALUES (1)";
    psql(&source, script).await;
    cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    let analysed = "SELECT tablename FROM pg_stats WHERE schemaname = 'public' ORDER BY 1";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), analysed).await, "new\npart\nwhole");
}

#[tokio::test]
async fn a_superusers_check_that_looks_a_value_up_comes_in_and_is_not_run() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    // The first check is u's, and fails an import that runs it.
    let checks = "CREATE TABLE whole (n int CHECK (current_database() = 'shop' OR peek() IS NULL))
            PARTITION BY LIST (n);
        RESET ROLE; CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO whole VALUES (1);
        CREATE FUNCTION is_zone(text) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (SELECT name FROM pg_timezone_names)';
        CREATE TABLE place (zone text CHECK (is_zone(zone)) CHECK (zone <> ''), word text CHECK (word = peek()));
        CREATE TABLE heir () INHERITS (place); INSERT INTO heir VALUES ('UTC', 'gold');
        ALTER TABLE place ADD CHECK (NOT is_zone(word)) NOT VALID";
    let shop = shop_with(&source, checks).await;
    cluster.tidemark(&["import", &shop]).await;

    let copy = with_database(&cluster.url(), "shop");
    assert!(dump(&shop).await == dump(&copy).await, "the dumps differ");
    let client = connect(&copy).await;
    for row in ["'Atlantis', 'gold'", "'UTC', 'lead'"] {
        let refusal = client.batch_execute(&format!("INSERT INTO heir VALUES ({row})")).await;
        assert_eq!(refusal.unwrap_err().code().unwrap().code(), "23514");
    }
}

#[tokio::test]
async fn an_owner_imports_its_view_beside_a_superusers_event_trigger() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script =
        "CREATE ROLE app LOGIN PASSWORD 'p'; CREATE ROLE admin; CREATE DATABASE shop OWNER admin;
        \\connect shop
        GRANT CREATE ON SCHEMA public TO app;
        CREATE FUNCTION tell() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY schema; END';
        CREATE EVENT TRIGGER tell ON ddl_command_end EXECUTE FUNCTION tell();
        SET ROLE app; CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n";
    psql(&source, script).await;
    let shop = with_database(&source, "shop");
    let as_app = shop.replace(&format!("postgres:{PASSWORD}"), "app:p");

    psql(&shop, "ALTER FUNCTION tell OWNER TO admin").await;
    let said = cluster.try_tidemark(&["import", &as_app]).await.unwrap_err();
    assert!(said.contains("reading public.totals could run a user's function"), "{said}");
    psql(&shop, "ALTER FUNCTION tell OWNER TO postgres").await;
    cluster.tidemark(&["import", &as_app]).await;
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), "TABLE totals").await, "1");
}

#[tokio::test]
async fn the_arguments_of_the_dump_do_not_grow_with_the_sequences() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = "CREATE DATABASE shop; \\connect shop
        CREATE VIEW brake AS SELECT 1;
        DO $$ BEGIN FOR n IN 1..120 LOOP EXECUTE format('CREATE SEQUENCE s%s; SELECT setval(''s%1$s'', %1$s)', n); END LOOP; END $$";
    psql(&source, script).await;
    let shop = with_database(&source, "shop");
    let mut exclusions = None;
    let count = async {
        let processes = std::fs::read_dir("/proc").unwrap().flatten();
        let commands = processes.flat_map(|it| std::fs::read_to_string(it.path().join("cmdline")));
        let place = format!(":{}/shop", ports.base);
        let mut dumps = commands.filter(|it| it.contains(&place) && it.contains("--snapshot"));
        exclusions = dumps.next().map(|dump| dump.matches("--exclude").count());
    };
    import_beside_dump(&cluster, &shop, count).await.unwrap();
    assert_eq!(exclusions, Some(1));
    let sum = "SELECT sum(last_value) FROM pg_sequences";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), sum).await, "7260");
}

#[tokio::test]
async fn a_standby_with_an_unlogged_sequence_comes_in() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (mut server, source) = stock_source(&ports).await;
    let script = "CREATE DATABASE shop; \\connect shop
        CREATE UNLOGGED SEQUENCE ticket; CREATE SEQUENCE kept START 7; CHECKPOINT";
    psql(&source, script).await;
    server.crash();
    std::fs::write(server.data().join("standby.signal"), "").unwrap();
    server.start("hot_standby = on", "SELECT pg_is_in_recovery()").await.unwrap();
    cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    let numbers = "SELECT nextval('ticket'), nextval('kept')";
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), numbers).await, "1|7");
}

#[tokio::test]
async fn an_exclusion_constraint_that_is_there_before_the_rows_stays_one() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // No extension that comes with PostgreSQL makes one, so the draft has it from its template.
    let template = "ALTER DATABASE template0 ALLOW_CONNECTIONS true; \\connect template0
        CREATE TABLE slot (during int4range, EXCLUDE USING gist (during WITH &&)); \\connect postgres
        ALTER DATABASE template0 ALLOW_CONNECTIONS false";
    psql(&cluster.url(), template).await;
    let left = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE datname = 'template0' AND backend_type = 'client backend'";
    wait_until("the template to be left", async || cluster.psql(left).await == "0").await;
    psql(&source, "CREATE DATABASE shop").await;
    cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    let client = connect(&with_database(&cluster.url(), "shop")).await;
    let refusal = client.batch_execute("INSERT INTO slot VALUES ('[1,5)'), ('[2,3)')").await;
    assert_eq!(refusal.unwrap_err().code().unwrap().code(), "23P01");
}
