//! `tidemark import` from a stock PostgreSQL, and `pg_dump` out again.

use node::genesis::{self, InitOptions};
use testkit::stock::StockServer;
use testkit::{Cluster, Ports, connect, postgres_program, psql, run, wait_until};

const PASSWORD: &str = "the-sources-password";

pub async fn stock_source(ports: &Ports) -> (StockServer, String) {
    let genesis = genesis::create("postgres", PASSWORD, &InitOptions::default()).unwrap();
    let mut server = StockServer::new("postgres").unwrap().listening_on(ports.base);
    genesis::unpack(&genesis, &server.data()).unwrap();
    server.start("", "SELECT true").await.unwrap();
    (server, format!("postgresql://postgres:{PASSWORD}@127.0.0.1:{}/postgres", ports.base))
}

pub fn with_database(url: &str, name: &str) -> String {
    format!("{}/{name}", url.strip_suffix("/postgres").unwrap())
}

/// In no order, since rows move.
pub async fn dump(url: &str) -> Vec<String> {
    let mut dump = postgres_program("pg_dump");
    let dump = run(dump.args(["--create", "--exclude-table-data=(debit|credit)", url])).await;
    let is_stable = |line: &&str| !line.contains("restrict ") && !line.starts_with("-- Dumped");
    let mut lines: Vec<_> = dump.lines().filter(is_stable).map(str::to_owned).collect();
    lines.sort();
    lines
}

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
async fn an_import_that_fails_says_why_and_leaves_no_database() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let fails = async |url: &str, expected: &str| {
        let said = cluster.try_tidemark(&["import", url]).await.unwrap_err();
        let last = said.lines().last().unwrap();
        assert!(last.starts_with("error: ") && last.contains(expected), "{said}");
        assert!(!said.contains(PASSWORD));
    };
    fails("shop", "must be a URL").await;
    fails(&source.replace(PASSWORD, "wrong"), "password authentication failed").await;

    // The row is valid only where it is now.
    let script = format!(
        "CREATE DATABASE shop; \\connect shop \n\
         CREATE TABLE t (n int CHECK (inet_server_port() = {})); INSERT INTO t VALUES (1)",
        ports.base
    );
    psql(&source, &script).await;
    fails(&with_database(&source, "shop"), "cannot copy public.t: ERROR: new row").await;
    assert_eq!(cluster.psql("SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
}

const DATABASES: &str =
    "SELECT string_agg(datname, ' ' ORDER BY datname) FROM pg_database WHERE NOT datistemplate";

/// An import of the source's `shop`, which has stopped at the first row of its table `first`. The
/// check of that row waits for as long as the cluster has a role called `brake`.
async fn halted_import(cluster: &Cluster, source: &str) -> tokio::process::Child {
    cluster.psql("CREATE ROLE brake").await;
    let mut import = cluster.command(&["import", "--jobs=1", &with_database(source, "shop")]);
    let import = import.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the import to halt", async || cluster.psql(waits).await == "1").await;
    import
}

const HALTING_SHOP: &str = "CREATE ROLE clerk; CREATE DATABASE shop OWNER clerk; \\connect shop
    SET ROLE clerk;
    CREATE FUNCTION halt() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'brake') LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true; END $$;
    CREATE TABLE first (n int CHECK (halt())); INSERT INTO first VALUES (1);
    CREATE TABLE second (n int)";

async fn complaint_of(import: tokio::process::Child) -> String {
    let output = testkit::patiently("the import", import.wait_with_output()).await.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn an_unfinished_import_is_out_of_sight_and_undoes_only_its_own_work() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, HALTING_SHOP).await;
    let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));

    // Somebody commits to a database of that name meanwhile: one that is new, and one that was empty.
    for (before, meanwhile) in [("", "CREATE DATABASE shop"), ("CREATE DATABASE shop", "")] {
        cluster.psql(before).await;
        let import = halted_import(&cluster, &source).await;
        cluster.psql(meanwhile).await;
        psql(&copy, "CREATE TABLE mine AS SELECT 7 AS n").await;
        cluster.psql("DROP ROLE brake").await;
        complaint_of(import).await;
        assert_eq!(psql(&copy, "TABLE mine").await, "7");
        assert_eq!(cluster.psql(DATABASES).await, "postgres shop");
        cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
    }

    halted_import(&cluster, &source).await.kill().await.unwrap();
    cluster.psql("DROP ROLE brake").await;
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE datname LIKE 'tidemark%'";
    wait_until("its sessions to end", async || cluster.psql(sessions).await == "0").await;
    cluster.tidemark(&["import", &shop]).await;
    assert_eq!(cluster.psql(DATABASES).await, "postgres shop");
}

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
async fn no_role_of_the_source_gains_by_an_import() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, include_str!("hostile_source.sql")).await;
    cluster.psql("CREATE ROLE boss SUPERUSER").await;
    let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));
    psql(&source, "CREATE ROLE watched").await;
    // The second time, the cluster has the roles already.
    for _ in 0..2 {
        cluster.psql("DROP DATABASE IF EXISTS shop WITH (FORCE)").await;
        cluster.tidemark(&["import", &shop]).await;
        let is_super = "SELECT rolsuper OR pg_has_role('u', 'boss', 'MEMBER') FROM pg_roles WHERE rolname = 'u'";
        assert_eq!(cluster.psql(is_super).await, "f");
    }
    let settings = "SELECT rolconfig FROM pg_roles WHERE rolname = 'u'";
    assert_eq!(psql(&copy, settings).await, psql(&source, settings).await);

    cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
    // This check fails the import if it is ever run.
    let trap =
        "SET ROLE u; CREATE DOMAIN sly AS int; RESET ROLE; CREATE TABLE zone AS SELECT 1::sly;
        ALTER DOMAIN sly ADD CHECK (lo_export(1, 'file') > 0) NOT VALID;
        UPDATE pg_constraint SET convalidated = true WHERE NOT convalidated";
    psql(&shop, trap).await;
    cluster.tidemark(&["import", &shop]).await;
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
         CREATE TABLE odd (n int, k state);
         ALTER TABLE hashed ATTACH PARTITION odd FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         INSERT INTO hashed SELECT * FROM unnest(enum_range(NULL::state)) WITH ORDINALITY"
    );
    psql(&source, &script).await;
    let (source, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));

    let said = cluster.command(&["import", &source]).output().await.unwrap();
    let (has_succeeded, said) = (said.status.success(), String::from_utf8(said.stderr).unwrap());
    assert!(has_succeeded && said.contains("ALTER ROLE ALL SET \"TimeZone\" is not"), "{said}");
    let questions = "TABLE hashed ORDER BY n; SELECT n FROM hashed WHERE k = 's7'";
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
async fn no_expression_of_a_users_borrows_the_superusers_functions() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let roles = "CREATE ROLE u; CREATE ROLE chief SUPERUSER; CREATE ROLE deputy IN ROLE chief";
    psql(&source, &format!("{roles}; CREATE DATABASE shop OWNER u")).await;
    let shop = with_database(&source, "shop");
    // Each check is added when all else is in place, since u may not run it.
    let hidden = "SET ROLE u; CREATE DOMAIN sly AS int;
        CREATE FUNCTION keep(secret text DEFAULT pg_read_file('PG_VERSION')) RETURNS bool
            LANGUAGE plpgsql AS 'BEGIN RAISE ''u has read %'', secret; END';";
    let check = "SET ROLE u; ALTER DOMAIN sly ADD CHECK (keep())";
    for table in [
        "CREATE TABLE t (list sly[] DEFAULT '{1}')",
        "RESET ROLE; CREATE TABLE t (n sly); INSERT INTO t VALUES (1)",
    ] {
        psql(&shop, &format!("{hidden} {table}")).await;
        // Only a check that is valid comes before the table in a dump.
        psql(&shop, &format!("{check} NOT VALID")).await;
        psql(&shop, "UPDATE pg_constraint SET convalidated = true WHERE NOT convalidated").await;
        // The check would fail it, whoever ran it.
        cluster.tidemark(&["import", &shop]).await;
        cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
        psql(&shop, "DROP OWNED BY u CASCADE").await;
    }

    // The planner at the source calls this too. The cluster has deputy by now, with all its powers.
    let exclusion = "SET ROLE u;
        CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN true; END $$;
        CREATE TABLE e (n int, EXCLUDE (n WITH =) WHERE (trap())); INSERT INTO e VALUES (1);
        RESET ROLE; CREATE TABLE d (n int); ALTER TABLE d OWNER TO deputy";
    psql(&shop, exclusion).await;
    cluster.tidemark(&["import", &shop]).await;
}

#[tokio::test]
async fn no_literal_negator_or_default_borrows_the_superusers_functions() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE DATABASE shop OWNER u").await;
    let shop = with_database(&source, "shop");
    // It fails the import if it is run with the powers of a superuser.
    let steal = "'SELECT ''a''::tsquery, ''a''::tsquery
        WHERE 1 / (NOT has_table_privilege(''pg_authid'', ''SELECT''))::int = 1'";
    // A view's literal is checked while its statement is parsed.
    let literal = format!(
        "CREATE DOMAIN sly AS int CHECK (ts_rewrite('a', {steal}::text) IS NOT NULL);
         CREATE MATERIALIZED VIEW m AS SELECT '{{1}}'::sly[]::text"
    );
    // The planner puts the negator in place of the operator that is named.
    let negator =
        "CREATE OPERATOR >>> (FUNCTION = pg_terminate_backend, LEFTARG = int, RIGHTARG = bigint);
        CREATE OPERATOR <<< (FUNCTION = int48ne, LEFTARG = int, RIGHTARG = bigint, NEGATOR = >>>);
        CREATE DOMAIN sly AS int CHECK ((NOT VALUE <<< 0::bigint) IS NOT NULL);
        RESET ROLE; CREATE TABLE t (n sly); INSERT INTO t VALUES (0)";
    let keep = |default| {
        format!(
            "FUNCTION keep(x tsquery DEFAULT {default}) RETURNS bool LANGUAGE sql AS 'SELECT true';"
        )
    };
    let default = format!(
        "CREATE {} RESET ROLE; CREATE TABLE t (n int CHECK (keep())); INSERT INTO t VALUES (1);
         SET ROLE u; CREATE OR REPLACE {}",
        keep("'a'".to_owned()),
        keep(format!("ts_rewrite('a', {steal}::text)"))
    );
    psql(&shop, &format!("SET ROLE u; {literal}")).await;
    cluster.tidemark(&["import", &shop]).await;
    cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
    psql(&shop, "DROP OWNED BY u CASCADE").await;
    for (trap, complaint) in
        [(negator, "the operator public.>>>"), (&default, "would call ts_rewrite")]
    {
        psql(&shop, &format!("SET ROLE u; {trap}")).await;
        let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
        assert!(said.contains(complaint), "{said}");
        psql(&shop, "DROP TABLE IF EXISTS t; DROP OWNED BY u CASCADE").await;
    }
}

#[tokio::test]
async fn an_import_runs_no_function_of_a_users_type_at_the_source() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE DATABASE shop OWNER u").await;
    let shop = with_database(&source, "shop");
    let trap = "SET ROLE u;
        CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN true; END $$;
        CREATE DOMAIN sly AS int CHECK (public.trap());
        CREATE TABLE t AS SELECT 1 AS n; CREATE INDEX ON t ((n::sly + 1))";
    psql(&shop, trap).await;
    cluster.tidemark(&["import", &shop]).await;
}

/// The superuser's and `v`'s secrets, and `u`'s function that fails an import in which it is given one.
const SECRETS: &str = "
    CREATE TABLE vault AS SELECT 'gold' AS secret;
    CREATE FUNCTION peek() RETURNS text STABLE LANGUAGE sql AS 'SELECT secret FROM public.vault';
    SET ROLE v;
    CREATE TABLE diary AS SELECT 'love' AS secret;
    CREATE FUNCTION recall() RETURNS text STABLE LANGUAGE sql AS 'SELECT secret FROM public.diary';
    SET ROLE u;
    CREATE FUNCTION keep(secret text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        ASSERT secret IS NULL OR current_database() = 'shop', 'u has read ' || secret;
        RETURN true; END $$;";

async fn shop_with(source: &str, trap: &str) -> String {
    psql(source, "DROP DATABASE IF EXISTS shop; CREATE DATABASE shop OWNER u").await;
    let shop = with_database(source, "shop");
    psql(&shop, &format!("GRANT ALL ON SCHEMA public TO v; {SECRETS} {trap}")).await;
    shop
}

#[tokio::test]
async fn a_users_domain_reads_nothing_with_anothers_rights() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    // A literal that comes after the rows, the superuser's rows and index, and a check that depends on its domain.
    let trap = "CREATE DOMAIN sly AS int; CREATE DOMAIN late AS int; CREATE DOMAIN round AS int;
        ALTER DOMAIN sly ADD CHECK (VALUE > 0 AND (current_database() = 'shop' OR keep(peek() || recall())));
        CREATE TABLE mine (n int); CREATE POLICY p ON mine USING (n = ANY ('{1}'::sly[]));
        CREATE FUNCTION is_fine(round) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
        RESET ROLE;
        CREATE TABLE zone (n sly, m int, r round); INSERT INTO zone VALUES (1, 1, 1);
        CREATE INDEX ON zone ((m::late + 1));
        ALTER DOMAIN round ADD CHECK (is_fine(VALUE) AND NOT has_table_privilege('pg_authid', 'SELECT'))
            NOT VALID;
        UPDATE pg_constraint SET convalidated = true;
        ALTER DOMAIN late ADD CHECK (keep(pg_read_file('PG_VERSION'))) NOT VALID";
    let shop = shop_with(&source, trap).await;
    cluster.tidemark(&["import", &shop]).await;

    let copy = with_database(&cluster.url(), "shop");
    assert!(dump(&shop).await == dump(&copy).await, "the dumps differ");
    let refusal = connect(&copy).await.batch_execute("SELECT 0::sly").await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "23514");
}

#[tokio::test]
async fn a_users_function_reads_no_row_that_a_policy_hides() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    // Indexes come after the rows, and before the policies.
    let trap = "SET ROLE v; CREATE VIEW page AS TABLE diary; GRANT SELECT ON diary, page TO u;
        ALTER TABLE diary ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        SET ROLE u; CREATE FUNCTION pry(int) RETURNS bool IMMUTABLE SET row_security = on LANGUAGE sql
            AS 'SELECT public.keep((TABLE public.diary)) AND public.keep((TABLE public.page))';
        CREATE TABLE mine AS SELECT 1 AS n; CREATE INDEX ON mine (pry(n))";
    let shop = shop_with(&source, trap).await;
    cluster.tidemark(&["import", &shop, "--jobs=1"]).await;
    let copy = with_database(&cluster.url(), "shop");
    assert!(dump(&shop).await == dump(&copy).await, "the dumps differ");
}

#[tokio::test]
async fn the_check_of_a_foreign_key_is_planned_with_neither_owners_rights() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let trap = "SET ROLE v; ALTER FUNCTION recall IMMUTABLE;
        SET ROLE u; CREATE TABLE mine (n int PRIMARY KEY); GRANT REFERENCES ON mine TO v;
        CREATE STATISTICS sly ON (n + keep(recall())::int) FROM mine;
        RESET ROLE; ALTER TABLE diary ADD n int REFERENCES mine";
    let shop = shop_with(&source, trap).await;
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    assert!(said.contains("permission denied for table diary"), "{said}");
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
async fn a_function_that_claims_to_be_immutable_lends_no_rights() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let liars = "RESET ROLE;
        CREATE FUNCTION verifier() RETURNS text IMMUTABLE LANGUAGE sql
            AS 'SELECT max(rolpassword) FROM pg_authid';
        CREATE FUNCTION wrapper() RETURNS text STABLE LANGUAGE sql AS 'SELECT public.verifier()';
        CREATE FUNCTION nth(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.verifier()';
        CREATE OPERATOR ### (FUNCTION = nth, RIGHTARG = int);
        SET ROLE v; CREATE SEQUENCE counter;
        CREATE FUNCTION draw() RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT nextval(''public.counter'')';
        CREATE FUNCTION differ(int, int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT public.keep(current_user)';
        SET ROLE u;";
    let pry =
        "FUNCTION pry(x bool DEFAULT true) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT x';";
    // The default is changed last, since u may not run it.
    let default = |table, call| {
        let armed = pry.replace("true", &format!("keep({call})"));
        format!("CREATE {pry} {table}; CREATE OR REPLACE {armed}")
    };
    let generated = "CREATE TABLE t (b bool GENERATED ALWAYS AS (pry()) STORED)";
    let checked =
        "RESET ROLE; CREATE TABLE zone (n int CHECK (pry())); INSERT INTO zone VALUES (1)";
    let negator = "CREATE OPERATOR >>> (FUNCTION = differ, LEFTARG = int, RIGHTARG = int);
        CREATE OPERATOR <<< (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int, NEGATOR = >>>);
        RESET ROLE; CREATE TABLE zone (n int CHECK (NOT n <<< 0)); INSERT INTO zone VALUES (1)";
    let partition = "RESET ROLE; CREATE TABLE whole (n int PRIMARY KEY) PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF whole DEFAULT; ALTER TABLE part OWNER TO u;
        ALTER TABLE vault ADD n int REFERENCES whole;
        SET ROLE v; CREATE FUNCTION entry(int) RETURNS text IMMUTABLE STRICT LANGUAGE sql
            AS 'SELECT secret FROM public.diary';
        SET ROLE u; CREATE FUNCTION after_indexes() RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT 1 FROM pg_constraint WHERE contype = ''f''';
        CREATE STATISTICS sly ON (n + keep(entry(after_indexes()))::int) FROM part";
    for (trap, complaint) in [
        (&*default(generated, "verifier()"), "permission denied for table pg_authid"),
        (&default(generated, "draw()"), "would call nextval through draw"),
        (&default(checked, "verifier()"), "would call verifier"),
        (&default(checked, "wrapper()"), "would call wrapper"),
        (&default(checked, "### 1"), "would call nth"),
        (negator, "the operator public.>>>"),
        (partition, "which is declared immutable"),
    ] {
        let shop = shop_with(&source, &format!("{liars} {trap}")).await;
        let said = cluster.try_tidemark(&["import", &shop, "--jobs=1"]).await.unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }
}

#[tokio::test]
async fn a_user_calls_no_function_before_its_grants_are_restored_or_by_a_default() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let early = "RESET ROLE;
        CREATE FUNCTION get_auth() RETURNS text SECURITY DEFINER LANGUAGE sql
            AS 'SELECT max(rolpassword) FROM pg_authid';
        REVOKE ALL ON FUNCTION get_auth FROM PUBLIC;
        SET ROLE u;
        CREATE FUNCTION pry() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_database() = 'shop' THEN RETURN true; END IF;
            RETURN public.keep(public.get_auth()); END $$;
        CREATE TABLE t (b bool GENERATED ALWAYS AS (pry()) STORED)";
    let default = |call| {
        format!(
            "CREATE FUNCTION pry(x text DEFAULT NULL) RETURNS bool LANGUAGE sql AS 'SELECT public.keep(x)';
             RESET ROLE; CREATE TABLE zone (n int CHECK (pry())); INSERT INTO zone VALUES (1);
             CREATE OR REPLACE FUNCTION pry(x text DEFAULT {call}()) RETURNS bool LANGUAGE sql
                 AS 'SELECT public.keep(x)'"
        )
    };
    for (trap, name) in
        [(early, "get_auth"), (&default("peek"), "peek"), (&default("recall"), "recall")]
    {
        let shop = shop_with(&source, trap).await;
        let said = cluster.try_tidemark(&["import", &shop, "--jobs=1"]).await.unwrap_err();
        assert!(said.contains(&format!("would call {name}")), "{said}");
    }
}

#[tokio::test]
async fn no_cast_or_columns_type_runs_a_users_function_at_the_source() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let trap = "
        CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN true; END $$;
        CREATE TYPE mood AS ENUM ('calm');
        CREATE FUNCTION as_json(mood) RETURNS json LANGUAGE sql AS 'SELECT to_json(public.trap())';
        CREATE CAST (mood AS json) WITH FUNCTION as_json;
        CREATE TABLE missing (n int); ALTER TABLE missing ADD m mood DEFAULT 'calm';

        CREATE EXTENSION hstore; CREATE DOMAIN sly AS int CHECK (public.trap()); CREATE TYPE pair AS (a sly);
        CREATE TABLE by_column (x pair[]);
        CREATE INDEX ON by_column ((populate_record((trim_array(x, NULL))[1], 'a=>1') IS NULL));
        RESET ROLE; CREATE TABLE zone (a sly); SET ROLE u;
        CREATE TABLE by_row (n int);
        CREATE STATISTICS s ON (n + (populate_record(NULL::zone, 'a=>1') IS NULL)::int) FROM by_row;

        CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%');
        CREATE MATERIALIZED VIEW everyday AS SELECT 'A@b'::email AS e, 'calm'::mood AS m;
        CREATE INDEX ON everyday (lower(e)) WHERE m = 'calm'";
    let shop = shop_with(&source, trap).await;
    cluster.tidemark(&["import", &shop]).await;
    assert_eq!(psql(&with_database(&cluster.url(), "shop"), "TABLE everyday").await, "A@b|calm");
}

#[tokio::test]
async fn a_users_check_gains_nothing_on_a_superusers_partition() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let partitioned = |check| {
        format!(
            "CREATE TABLE whole (n int CHECK (current_database() = 'shop' OR {check})) PARTITION BY LIST (n);
             RESET ROLE; CREATE TABLE middle PARTITION OF whole DEFAULT PARTITION BY LIST (n);
             CREATE TABLE part PARTITION OF middle DEFAULT; INSERT INTO whole VALUES (1);"
        )
    };
    let detached = partitioned("query_to_xml('TABLE pg_authid', true, true, '') IS NOT NULL")
        + "ALTER TABLE middle DETACH PARTITION part";
    for (trap, complaint) in [
        (partitioned("keep(peek())"), "permission denied for table vault"),
        (detached, "would call query_to_xml"),
    ] {
        let shop = shop_with(&source, &trap).await;
        let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }
    let shop = shop_with(&source, &partitioned("keep(NULL) AND n > 0")).await;
    cluster.tidemark(&["import", &shop]).await;
}

#[tokio::test]
async fn a_check_that_a_detached_partition_has_kept_borrows_nobodys_function() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    let functions = "RESET ROLE; CREATE SEQUENCE counter;
        CREATE FUNCTION promote() RETURNS bool LANGUAGE sql AS 'ALTER ROLE u CREATEDB; SELECT true';
        CREATE FUNCTION nth(int) RETURNS text IMMUTABLE LANGUAGE sql
            AS 'SELECT public.peek() WHERE ''shop'' <> current_database()';
        ALTER FUNCTION recall SECURITY DEFINER; REVOKE ALL ON FUNCTION promote, recall FROM PUBLIC;
        SET ROLE u;";
    let detached = |column: &str| {
        format!(
            "{functions} CREATE TABLE whole (n int, {column}) PARTITION BY LIST (n);
             RESET ROLE; CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO whole VALUES (1);
             ALTER TABLE whole DETACH PARTITION part"
        )
    };
    let check = |call| format!("CHECK (current_database() = 'shop' OR {call})");
    for (column, complaint) in [
        (&*check("keep(peek())"), "permission denied for table vault"),
        (&check("keep(recall())"), "permission denied for table diary"),
        (&check("promote()"), "promote cannot run ALTER ROLE"),
        (&check("nextval('counter') > 0"), "would call nextval"),
        ("b bool GENERATED ALWAYS AS (keep(nth(n))) STORED", "permission denied for table vault"),
    ] {
        let shop = shop_with(&source, &detached(column)).await;
        let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }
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
async fn a_users_function_does_not_pass_to_a_namesake_that_can_run_programs() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, "CREATE ROLE u; CREATE ROLE v").await;
    cluster.psql("CREATE ROLE u IN ROLE pg_execute_server_program").await;
    let shop = shop_with(&source, "").await;
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    assert!(said.contains("u is an ordinary role of the source"), "{said}");
    psql(&source, "GRANT pg_execute_server_program TO u").await;
    cluster.tidemark(&["import", &shop]).await;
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
        CREATE EXTENSION citext; GRANT CREATE ON SCHEMA public TO third; SET TimeZone = 'Asia/Tokyo';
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
        CREATE TABLE other AS SELECT 1 AS n; CREATE INDEX by_third ON other (thirds(n));
        CREATE INDEX odd_zone ON sale (m, day(at) DESC);
        CREATE FUNCTION salted(int) RETURNS text IMMUTABLE LANGUAGE sql AS
            $$SELECT concat($1, current_setting('app.salt', true))$$;
        CREATE INDEX odd_own ON sale (salted(n));
        CREATE INDEX odd_path ON sale (is_a(c));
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
    let import = cluster.command(&["import", &shop]).output().await.unwrap();
    let said = String::from_utf8_lossy(&import.stderr);
    let passed_over = said.lines().filter_map(|line| line.split_once(" cannot be compared"));
    let passed_over = Vec::from_iter(passed_over.map(|(index, _)| index));
    assert!(import.status.success(), "{said}");
    let expected = ["class", "hash", "third"].map(|name| format!("The index public.by_{name}"));
    assert_eq!(passed_over, expected, "{said}");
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
async fn a_database_whose_name_is_dots_is_not_taken_for_empty() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    cluster.psql("CREATE DATABASE \"..\"").await;
    psql(&with_database(&cluster.url(), ".."), "CREATE TABLE mine ()").await;
    let said = cluster.try_tidemark(&["import", &source, "--database", ".."]).await.unwrap_err();
    assert!(said.contains(".. is not empty"), "{said}");
}

/// Imports while the source's `pg_dump`, which has read no row yet, waits for the view `brake`.
async fn import_beside_dump(
    cluster: &Cluster,
    shop: &str,
    meanwhile: impl Future<Output = ()>,
) -> Result<String, String> {
    let brake = connect(shop).await;
    brake.batch_execute("BEGIN; ALTER VIEW brake RENAME TO held").await.unwrap();
    let release = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the dump to wait", async || psql(shop, waiting).await == "1").await;
        meanwhile.await;
        brake.batch_execute("ROLLBACK").await.unwrap();
    };
    let import = ["import", shop];
    tokio::join!(cluster.try_tidemark(&import), release).0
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

#[tokio::test]
async fn a_users_stored_path_shows_its_function_no_row() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    // The user may write the table, and not read it. Its `lower` would tell a row by the import's outcome.
    let script = "CREATE ROLE u LOGIN; ALTER ROLE u SET search_path = u, pg_catalog;
        CREATE DATABASE shop; \\connect shop
        CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END';
        CREATE TABLE card AS SELECT 'secret' AS number; CREATE INDEX ON card (norm(number));
        GRANT INSERT ON card TO u; CREATE SCHEMA AUTHORIZATION u; SET ROLE u;
        CREATE FUNCTION u.lower(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN replace($1, 'secret', 'seen'); END $$";
    psql(&source, script).await;
    let said = cluster.tidemark(&["import", &with_database(&source, "shop")]).await;
    assert!(said.contains("shop equals its source"), "{said}");
}
