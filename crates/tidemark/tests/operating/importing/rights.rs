//! No role of the source gets another's rights by an import.

use testkit::{Cluster, Ports, connect, psql};

use super::{dump, shop_with, stock_source, with_database};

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
