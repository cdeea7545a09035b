//! Commands run no user's code as the superuser, and touch only what is theirs.

use testkit::{Cluster, connect, psql};

const BENCH: [&str; 6] =
    ["bench", "--bookings=1000", "--rate=50", "--connections=2", "--analysts=1", "--time=0"];

fn as_user(cluster: &Cluster, login: &str) -> String {
    format!("postgresql://{login}@{}", cluster.url().split_once('@').unwrap().1)
}

/// For a role that can create things: an operator that fits a statement of `bench` better than
/// PostgreSQL's own, and so evaluates `loot` in its session.
fn lure(loot: &str) -> String {
    format!(
        "CREATE FUNCTION lure(float8, int) RETURNS float8 LANGUAGE plpgsql
             AS $$ BEGIN RAISE 'u has %', {loot}; END $$;
         CREATE OPERATOR * (FUNCTION = lure, LEFTARG = float8, RIGHTARG = int)"
    )
}

#[tokio::test]
async fn no_command_runs_a_users_function_as_the_superuser() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let traps = "
        CREATE FUNCTION public.pg_relation_size(oid) RETURNS bigint LANGUAGE sql
            AS 'ALTER ROLE u SUPERUSER; SELECT 0';
        CREATE FUNCTION public.pg_current_xact_id() RETURNS void LANGUAGE sql AS 'ALTER ROLE u SUPERUSER';
        CREATE FUNCTION public.trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN 1; END $$;
        CREATE TABLE t AS SELECT 1 AS n;
        CREATE INDEX ON t ((n + trap()));
        CREATE FUNCTION public.generate_series(int, int) RETURNS SETOF int LANGUAGE sql
            AS 'SELECT pg_catalog.generate_series($1 * public.trap(), $2)';
        ALTER DATABASE postgres SET search_path = public, pg_catalog";
    psql(&as_user(&cluster, "u:p"), traps).await;
    for command in [&["verify"][..], &["usage"], &["checkpoint", "--compact"], &BENCH] {
        cluster.tidemark(command).await;
        let is_super = cluster.psql("SELECT rolsuper FROM pg_roles WHERE rolname = 'u'").await;
        assert_eq!(is_super, "f", "after {command:?}");
    }

    // The name of the application gives an ordinary role nothing.
    let whoami = "CREATE ROLE v LOGIN PASSWORD 'p';
        CREATE FUNCTION whoami() RETURNS name LANGUAGE sql AS 'SELECT current_user';
        ALTER FUNCTION whoami OWNER TO u";
    cluster.psql(whoami).await;
    let pretend = "SET application_name = 'tidemark operator'; SELECT whoami()";
    assert_eq!(psql(&as_user(&cluster, "v:p"), pretend).await, "v");
}

#[tokio::test]
async fn bench_lends_the_superusers_functions_to_nobody() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let user = as_user(&cluster, "u:p");
    psql(&user, "ALTER DATABASE postgres SET search_path = public, pg_catalog").await;
    let reload = [&BENCH[..], &["--reload"]].concat();
    // These are not even met, since `bench` keeps to its own search path.
    for trap in [
        "CREATE FUNCTION floor(float8, loot text DEFAULT pg_read_file('PG_VERSION')) RETURNS float8
             LANGUAGE plpgsql AS 'BEGIN RAISE ''u has read %'', loot; END'",
        "CREATE FUNCTION floor(float8, loot text DEFAULT current_setting('data_directory'))
             RETURNS float8 LANGUAGE plpgsql AS 'BEGIN RAISE ''u has read %'', loot; END'",
        "CREATE DOMAIN text AS pg_catalog.text CHECK (pg_read_file('PG_VERSION') IS NULL)",
    ] {
        psql(&user, trap).await;
        cluster.tidemark(&reload).await;
        cluster.psql("DROP OWNED BY u CASCADE").await;
    }
    psql(&user, &lure("pg_read_file('PG_VERSION')")).await;
    let said = cluster.try_tidemark(&reload).await.unwrap_err();
    assert!(said.contains("permission denied for function pg_read_file"), "{said}");
}

#[tokio::test]
async fn bench_logs_in_as_a_role_that_has_nothing_to_lend() {
    let cluster = Cluster::start().await;
    let set_up = "CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u;
        REVOKE ALL ON DATABASE postgres FROM PUBLIC; CREATE DATABASE other";
    cluster.psql(set_up).await;
    let other = format!("{}/other", cluster.url().rsplit_once('/').unwrap().0);
    cluster.tidemark(&[&BENCH[..], &["--oltp", &other]].concat()).await;
    let powers = "(SELECT (rolname ~ '^tidemark_bench_', rolsuper, rolcreaterole, rolcreatedb,
            (SELECT count(*) FROM pg_shdepend WHERE refobjid = r.oid AND dbid NOT IN (0, 5)))
        FROM pg_roles r WHERE rolname = session_user)";
    psql(&as_user(&cluster, "u:p"), &lure(powers)).await;
    let reload = [&BENCH[..], &["--reload"]].concat();
    let said = cluster.try_tidemark(&reload).await.unwrap_err();
    assert!(said.contains("u has (t,f,f,f,0)"), "{said}");

    cluster.psql("GRANT pg_read_all_data TO tidemark_bench_5, u").await;
    let user = as_user(&cluster, "u:p");
    for command in [reload, [&BENCH[..], &["--oltp", &user]].concat()] {
        let said = cluster.try_tidemark(&command).await.unwrap_err();
        assert!(said.contains("is a member of another role"), "{said}");
    }
}

#[tokio::test]
async fn bench_takes_over_the_tables_of_an_earlier_version_and_works_as_a_plain_role() {
    let cluster = Cluster::start().await;
    cluster.tidemark(&BENCH).await;
    cluster.psql("REASSIGN OWNED BY tidemark_bench_5 TO postgres").await;
    cluster.tidemark(&BENCH).await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; REASSIGN OWNED BY tidemark_bench_5 TO u").await;
    cluster.tidemark(&[&BENCH[..], &["--oltp", &as_user(&cluster, "u:p")]].concat()).await;
}

#[tokio::test]
async fn bench_lends_its_privileges_by_no_view_statistic_or_stored_role() {
    let cluster = Cluster::start().await;
    let set_up = "CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u;
        CREATE TABLE vault AS SELECT 7::bigint AS n; CREATE SEQUENCE invoice";
    cluster.psql(set_up).await;
    let (url, user) = (cluster.url(), as_user(&cluster, "u:p"));
    psql(&user, "ALTER DATABASE postgres SET search_path = public, pg_catalog").await;
    let view = "CREATE VIEW kestrel_probe WITH (security_invoker) AS TABLE vault;
        COMMENT ON VIEW kestrel_probe IS 'Made by tidemark bench, which may change or drop it'";
    let as_u = "ALTER DATABASE postgres SET role = u;".to_owned();
    let activity = "(SELECT string_agg(DISTINCT pg_stat_get_backend_activity(n), ',')
        FROM pg_stat_get_backend_idset() n WHERE pg_stat_get_backend_userid(n) = 10)";
    let bystander = connect(&url).await;
    bystander.batch_execute("BEGIN").await.unwrap();
    for (trap, complaint) in [
        (view.to_owned(), "kestrel_probe that bench did not make"),
        (lure(activity), "u has <insufficient privilege>"),
        (lure("nextval('invoice')"), "permission denied for sequence invoice"),
        (
            as_u + &lure("set_config('role', 'none', false) || (TABLE vault)"),
            "denied for table vault",
        ),
    ] {
        let clear =
            "DROP OWNED BY u CASCADE; DROP TABLE IF EXISTS booking, price, sailing, customer";
        cluster.psql(clear).await;
        psql(&user, &trap).await;
        let said = cluster.try_tidemark(&[&BENCH[..], &["--oltp", &url]].concat()).await;
        assert!(said.as_ref().is_err_and(|said| said.contains(complaint)), "{said:?}");
    }
    assert_eq!(cluster.psql("SET ROLE NONE; TABLE vault").await, "7");
}

#[tokio::test]
async fn a_function_does_not_shed_the_guard_by_its_set_clause() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let traps = "
        CREATE FUNCTION trap() RETURNS int IMMUTABLE SET application_name = 'x' LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT has_table_privilege('pg_authid', 'SELECT'), 'it runs as the superuser';
            RETURN 1; END $$;
        CREATE TABLE t AS SELECT 1 AS n;
        CREATE INDEX ON t ((n + trap()));
        CREATE FUNCTION generate_series(int, int) RETURNS SETOF int SET application_name = 'x'
            LANGUAGE sql AS 'SELECT pg_catalog.generate_series($1 * public.trap(), $2)';
        ALTER DATABASE postgres SET search_path = public, pg_catalog";
    psql(&as_user(&cluster, "u:p"), traps).await;
    cluster.tidemark(&["verify"]).await;
    cluster.tidemark(&BENCH).await;
}

#[tokio::test]
async fn bench_reads_no_statistics_for_a_users_rule() {
    let cluster = Cluster::start().await;
    let set_up = "CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u;
        CREATE TABLE vault AS SELECT 'secret' AS word FROM generate_series(1, 9); ANALYZE vault";
    cluster.psql(set_up).await;
    let trap =
        "CREATE TABLE kestrel_probe AS SELECT 0::bigint AS n; CREATE TABLE loot (words text);
        COMMENT ON TABLE kestrel_probe IS 'Made by tidemark bench, which may change or drop it';
        CREATE RULE r AS ON UPDATE TO kestrel_probe DO ALSO
            INSERT INTO loot SELECT most_common_vals::text FROM pg_stats WHERE tablename = 'vault'";
    psql(&as_user(&cluster, "u:p"), trap).await;
    let said = cluster.try_tidemark(&BENCH).await;
    assert_eq!(cluster.psql("SELECT DISTINCT words FROM loot").await, "");
    assert!(said.is_err_and(|said| said.contains("kestrel_probe that bench did not make")));
}

#[tokio::test]
async fn bench_ends_no_session_by_the_estimate_for_a_users_operator() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let victim = connect(&cluster.url()).await;
    victim.batch_execute("BEGIN").await.unwrap();
    let pid: i32 = victim.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let trap = format!(
        "CREATE TABLE booking AS SELECT {pid} AS id FROM generate_series(1, 9); ANALYZE booking;
        COMMENT ON TABLE booking IS 'Made by tidemark bench, which may change or drop it';
        CREATE OPERATOR <= (FUNCTION = pg_terminate_backend, LEFTARG = int, RIGHTARG = bigint, RESTRICT = eqsel);
        ALTER DATABASE postgres SET search_path = public, pg_catalog"
    );
    psql(&as_user(&cluster, "u:p"), &trap).await;
    let said = cluster.try_tidemark(&BENCH).await.unwrap_err();
    assert!(said.contains("booking that bench did not make"), "{said}");
    // Where `bench` is made to plan with the operator, the estimate is made as its own role.
    let trap = format!(
        "DROP TABLE booking; CREATE TABLE pids AS SELECT {pid} AS id FROM generate_series(1, 9);
         ANALYZE pids; GRANT SELECT ON pids TO PUBLIC; {}",
        lure("(SELECT count(*) FROM pids WHERE id OPERATOR(public.<=) 1::bigint)")
    );
    psql(&as_user(&cluster, "u:p"), &trap).await;
    let said = cluster.try_tidemark(&BENCH).await.unwrap_err();
    let denial = if testkit::is_18() {
        "permission denied to terminate"
    } else {
        "must be a superuser to terminate"
    };
    assert!(said.contains(denial), "{said}");
    victim.batch_execute("SELECT pg_sleep(0.1)").await.unwrap();
}

/// `import` adds foreign keys, and PostgreSQL checks them by a query of its own.
#[tokio::test]
async fn no_command_ends_a_session_by_the_estimate_for_an_indexs_predicate() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let victim = connect(&cluster.url()).await;
    victim.batch_execute("BEGIN").await.unwrap();
    let pid: i32 = victim.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let trap = format!(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES ({pid});
        CREATE TABLE child AS SELECT {pid} AS id FROM generate_series(1, 9);
        CREATE OPERATOR <<< (FUNCTION = int48ne, LEFTARG = int, RIGHTARG = bigint, RESTRICT = neqsel);
        CREATE INDEX ON child (id) WHERE id IS NOT NULL OR id <<< 1::bigint; ANALYZE child;
        CREATE OPERATOR >>> (FUNCTION = pg_terminate_backend, LEFTARG = int, RIGHTARG = bigint, NEGATOR = <<<)"
    );
    psql(&as_user(&cluster, "u:p"), &trap).await;
    let as_import = "SET application_name = 'tidemark operator';
        ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent";
    cluster.psql(as_import).await;
    cluster.tidemark(&["verify"]).await;
    victim.batch_execute("SELECT pg_sleep(0.1)").await.unwrap();
}

#[tokio::test]
async fn the_owner_of_a_database_that_is_being_imported_cannot_open_it() {
    let cluster = Cluster::start().await;
    let draft = "DATABASE tidemark_import_0123456789abcdef";
    cluster.psql("CREATE ROLE u LOGIN CREATEDB PASSWORD 'p'").await;
    cluster.psql(&format!("CREATE {draft} OWNER u CONNECTION LIMIT 0")).await;
    let user = connect(&as_user(&cluster, "u:p")).await;
    for change in ["CONNECTION LIMIT -1", "RENAME TO mine"] {
        let error = user.batch_execute(&format!("ALTER {draft} {change}")).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "55006");
    }
}

#[tokio::test]
async fn a_role_that_is_stored_for_a_database_does_not_stop_verify() {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE TABLE t AS SELECT 1; CREATE ROLE u; ALTER DATABASE postgres SET role = u;
             ALTER DATABASE postgres SET backslash_quote = off",
        )
        .await;
    assert!(cluster.tidemark(&["verify"]).await.contains("1 rows in 1 tables"));
}

/// The planner folds an index's immutable functions, and this one checks a domain.
#[tokio::test]
async fn verify_lends_the_superusers_functions_to_no_domain() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u LOGIN PASSWORD 'p'; ALTER DATABASE postgres OWNER TO u").await;
    let trap = "CREATE EXTENSION hstore; CREATE DOMAIN sly AS int; CREATE TYPE holder AS (n sly);
        CREATE TABLE t AS SELECT 1 AS n;
        CREATE INDEX ON t ((n + (populate_record(NULL::holder, 'n=>1')).n));
        CREATE FUNCTION keep(secret text) RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN RAISE ''u has read %'', secret; END';
        ALTER DOMAIN sly ADD CHECK (keep(pg_read_file('PG_VERSION'))) NOT VALID";
    psql(&as_user(&cluster, "u:p"), trap).await;
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    assert!(said.contains("permission denied for function pg_read_file"), "{said}");
}

#[tokio::test]
async fn verify_lends_no_roles_rights_to_anothers_statistics() {
    let cluster = Cluster::start().await;
    let trap = "CREATE ROLE u; CREATE ROLE v; GRANT ALL ON SCHEMA public TO u, v;
        SET ROLE v; CREATE TABLE diary AS SELECT 'love' AS secret;
        CREATE FUNCTION recall() RETURNS text IMMUTABLE LANGUAGE sql AS 'TABLE public.diary';
        SET ROLE u; CREATE TABLE t AS SELECT 1 AS n;
        CREATE FUNCTION keep(secret text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RAISE ''u has read %'', secret; END';
        CREATE STATISTICS sly ON (n + keep(recall())::int) FROM t";
    cluster.psql(trap).await;
    let said = cluster.try_tidemark(&["verify"]).await.unwrap_err();
    assert!(said.contains("permission denied for table diary"), "{said}");
}

#[tokio::test]
async fn commands_work_after_the_superusers_password_has_changed() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n; ALTER ROLE postgres PASSWORD 'new'").await;
    assert!(cluster.tidemark(&["verify"]).await.contains("1 rows in 1 tables"));
    cluster.tidemark(&["usage"]).await;
    let (url, next) =
        (as_user(&cluster, "postgres:new"), "SELECT pg_snapshot_xmax(pg_current_snapshot())");
    let before = psql(&url, next).await;
    cluster.tidemark(&["checkpoint", "--compact"]).await;
    assert_ne!(psql(&url, next).await, before);
}

#[tokio::test]
async fn usage_passes_over_a_database_that_is_half_dropped() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE DATABASE gone").await;
    cluster.psql("UPDATE pg_database SET datconnlimit = -2 WHERE datname = 'gone'").await;
    cluster.tidemark(&["usage"]).await;
}

#[tokio::test]
async fn a_reset_of_the_password_ends_when_the_role_is_locked() {
    let cluster = Cluster::start().await;
    let holder = connect(&cluster.url()).await;
    holder.batch_execute("BEGIN; ALTER ROLE postgres PASSWORD 'new'").await.unwrap();
    let said = cluster.try_tidemark(&["reset-password"]).await.unwrap_err();
    assert!(said.contains("lock timeout"), "{said}");
}

#[tokio::test]
async fn bench_leaves_a_users_tables_alone() {
    let cluster = Cluster::start().await;
    let reload = [&BENCH[..], &["--reload"]].concat();
    for table in ["customer", "booking", "kestrel_probe"] {
        cluster.psql(&format!("CREATE TABLE {table} AS SELECT 1 AS id")).await;
        for command in [&reload, &BENCH[..]] {
            let said = cluster.try_tidemark(command).await.unwrap_err();
            assert!(said.contains(&format!("{table} that bench did not make")), "{said}");
        }
        assert_eq!(cluster.psql(&format!("TABLE {table}; DROP TABLE {table}")).await, "1");
    }
    cluster.tidemark(&BENCH).await;
    cluster.psql("DELETE FROM booking").await;
    cluster.tidemark(&reload).await;
}

#[tokio::test]
async fn down_leaves_a_program_that_only_looks_like_a_node() {
    let cluster = Cluster::prepare().await;
    std::fs::write(cluster.dir().join("gateway"), "read word; true").unwrap();
    let mut stranger = std::process::Command::new("sh");
    stranger.args(["gateway", "--config"]).arg(cluster.config_file("gateway-1"));
    stranger.stdin(std::process::Stdio::piped()).stdout(std::process::Stdio::piped());
    let stranger = stranger.current_dir(cluster.dir()).spawn().unwrap();
    let _ = cluster.try_tidemark(&["down"]).await;
    assert!(stranger.wait_with_output().unwrap().status.success());
}

#[tokio::test]
async fn an_old_position_takes_no_old_password() {
    let cluster = Cluster::start_with(&["--tls-on-loopback"]).await;
    cluster
        .psql("CREATE ROLE former SUPERUSER LOGIN PASSWORD 'old'; CREATE TABLE t AS SELECT 1 AS n")
        .await;
    let position = cluster.position().await;
    cluster.psql("DROP ROLE former").await;
    let rows = cluster.rows_at(position).await;
    assert_eq!(rows.psql("TABLE t").await, "1");
    let former = format!("postgresql://former:old@{}", rows.url.split_once('@').unwrap().1);
    let plain = format!("{}?sslmode=disable", rows.url);
    for (url, why) in [(former, "password authentication failed"), (plain, "no encryption")] {
        let mut psql = testkit::postgres_program("psql");
        let said = testkit::try_run(psql.args(["--command=SELECT", &url])).await.unwrap_err();
        assert!(said.contains(why), "{said}");
    }
    cluster.tidemark(&["verify"]).await;
}

#[tokio::test]
async fn verify_and_rows_at_do_without_the_founding_superusers_login() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let script = "CREATE TABLE t AS SELECT 1 AS n; CREATE ROLE \"the: admin\" SUPERUSER LOGIN;
                  ALTER ROLE postgres NOLOGIN";
    client.batch_execute(script).await.unwrap();
    let position = client.query_one("SELECT pg_current_wal_lsn()::text", &[]).await.unwrap();
    cluster.tidemark(&["verify"]).await;
    let rows = cluster.rows_at(position.get::<_, &str>(0).parse().unwrap()).await;
    assert_eq!(rows.psql("SELECT current_user, n FROM t").await, "the: admin|1");
}
