//! State that is easy to get wrong when a session moves: it is carried exactly, or the session stays.

use testkit::{Cluster, connect, wait_until};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::stage::{Company, differences, start, transcript};
use crate::{TIGHT, backend_id, connect_many, log_in};

pub async fn start_with(options: &[&str]) -> Cluster {
    Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"], options].concat()).await
}

pub async fn ask(client: &Client, sql: &str) -> String {
    let said = client.simple_query(sql).await.unwrap();
    let last = said.iter().rev().find_map(|it| match it {
        tokio_postgres::SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("NULL")),
        _ => None,
    });
    last.unwrap_or_default().to_owned()
}

/// The lines are in the form of `conversations.txt`.
pub async fn assert_same_answers(cluster: &Cluster, company: Company, lines: &[impl AsRef<str>]) {
    let schema = "DROP SCHEMA IF EXISTS public, private CASCADE; CREATE SCHEMA public;
        GRANT ALL ON SCHEMA public TO PUBLIC; CREATE SEQUENCE noise; GRANT ALL ON noise TO PUBLIC";
    let lines: Vec<_> = lines.iter().map(AsRef::as_ref).collect();
    let primary = cluster.leader().await.name;
    let direct = transcript(cluster, &primary, schema, Company::None, &lines).await;
    let pooled = transcript(cluster, "gateway-1", schema, company, &lines).await;
    let differences = differences(&lines, &direct, &pooled);
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn custom_settings_of_any_name_stay_with_their_session() {
    let (cluster, _) = start().await;
    let mut lines = vec!["b Q SELECT set_config('app.tenant', 'b', true)".to_owned()];
    for count in [2, 3, 5, 8, 80, 180] {
        let names = format!(
            "FROM generate_series(1, {count}) i, unnest('{{é,прил,Z,_}}'::text[]) p, concat(p, '.v', i) name"
        );
        let show = format!(
            "Q SELECT current_setting('app.tenant', true), array_agg(current_setting(name, true)) {names}"
        );
        lines.push(format!("a Q SELECT count(set_config(name, name, false)) {names}"));
        lines.extend([format!("b {show}"), format!("a {show}")]);
    }
    // This is the name that other sessions' settings are hidden under.
    lines.push(
        "b Q DO $$BEGIN PERFORM set_config(chr(1), 'x', false); EXCEPTION WHEN OTHERS THEN END$$"
            .into(),
    );
    lines.extend(["a Q SELECT 1", "b Q SELECT 1", "all are pooled"].map(String::from));
    assert_same_answers(&cluster, Company::None, &lines).await;
}

/// Each case has a role of its own, and so begins with backends that have run nothing.
#[tokio::test]
async fn tenants_share_plans_until_one_could_hold_a_tenants_value() {
    let cluster = start_with(&[]).await;
    let schema = "CREATE SEQUENCE plannings; CREATE TABLE empty (n int); CREATE TABLE d AS SELECT generate_series(1, 2) AS n;
        CREATE FUNCTION planned() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''plannings''); END';
        CREATE FUNCTION plain() RETURNS int LANGUAGE plpgsql AS $$BEGIN
            PERFORM FROM empty WHERE n = planned(); RETURN (SELECT n FROM d WHERE n = current_setting('app.tenant')::int); END$$;
        CREATE FUNCTION tenant() RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('app.tenant')::int$$;
        CREATE FUNCTION folded() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM d WHERE n = tenant()); END';
        CREATE DOMAIN own AS int CHECK (VALUE = current_setting('app.tenant')::int);
        CREATE FUNCTION checked() RETURNS int LANGUAGE plpgsql AS $$BEGIN
            RETURN ('{1}'::own[])[1]; EXCEPTION WHEN check_violation THEN RETURN 2; END$$;
        GRANT ALL ON plannings, empty, d TO PUBLIC";
    cluster.psql(schema).await;
    let ways = [
        "SET app.tenant = N",
        "SET LOCAL app.tenant = N",
        "SELECT set_config('app.tenant', 'N', true)",
    ];
    for (number, way) in ways.into_iter().enumerate() {
        for function in ["folded", "checked"] {
            let role = format!("{function}_{number}");
            cluster.psql(&format!("CREATE ROLE {role} LOGIN PASSWORD 'secret'")).await;
            let url = format!("postgresql://{role}:secret@127.0.0.1:{}/postgres", cluster.port());
            let sessions = [("1", connect(&url).await), ("2", connect(&url).await)];
            let each_calls = async |function| {
                for _ in 0..10 {
                    for (tenant, session) in &sessions {
                        let call = format!("{}; SELECT {function}()", way.replace('N', tenant));
                        assert_eq!(ask(session, &call).await, *tenant, "{call}");
                    }
                }
            };
            each_calls("plain").await;
            cluster.psql("SELECT setval('plannings', 1)").await;
            each_calls("plain").await;
            let plannings: u32 =
                cluster.psql("SELECT last_value - 1 FROM plannings").await.parse().unwrap();
            assert!(plannings < 10, "{way}: {plannings} plannings for 20 calls");
            // A backend of its own would keep the first value too, so each session has only one tenant.
            each_calls(function).await;
        }
    }
}

#[tokio::test]
async fn a_session_whose_report_fails_is_answered_and_keeps_its_state() {
    let cluster = start_with(&["--set", "tidemark.process_memory_limit=256MB"]).await;
    let (mut greedy, other) = (log_in(&cluster, "gateway-1").await, cluster.connect().await);
    let is_error = |said: &[String]| said.iter().any(|it| it.starts_with('E'));
    // No report is made while the cursor is open, and the first after it needs some megabytes.
    greedy.query("DECLARE anchor CURSOR WITH HOLD FOR SELECT; SET app.who = 'me'").await;
    for number in 0..3 {
        let long = format!("PREPARE p{number} AS SELECT {number} /* {} */", "x".repeat(300_000));
        assert!(!is_error(&greedy.query(&long).await));
    }
    greedy
        .query("PREPARE spare AS SELECT repeat('x', 30000) WHERE random() < 0; EXECUTE spare")
        .await;
    let (mut bytes, mut number) = (16 << 20, 0);
    while bytes >= 64 << 10 {
        number += 1;
        let plan = format!("SELECT repeat('x', {bytes}) WHERE random() < 0");
        if is_error(&greedy.query(&format!("PREPARE q{number} AS {plan}; EXECUTE q{number}")).await)
        {
            bytes /= 2;
        }
    }
    greedy.query("DEALLOCATE spare").await;
    greedy.send(&encode("Q CLOSE anchor")).await;
    assert_eq!(greedy.until(b'Z', 1).await, [r"C CLOSE CURSOR\x00", "Z I"]);
    assert_eq!(ask(&other, "SELECT current_setting('app.who', true)").await, "NULL");
    assert!(greedy.query("SHOW app.who").await[1].ends_with("me"));
}

#[tokio::test]
async fn settings_that_are_too_large_to_copy_keep_a_session_where_it_is() {
    let cluster = start_with(&["--set", "tidemark.process_memory_limit=256MB"]).await;
    let mut session = log_in(&cluster, "gateway-1").await;
    for number in 0..14 {
        let set =
            format!("SELECT length(set_config('app.v{number}', repeat('x', 10000000), false))");
        assert_eq!(session.query(&set).await.len(), 4);
    }
    assert_eq!(
        ask(&cluster.connect().await, "SELECT current_setting('app.v0', true)").await,
        "NULL"
    );
    assert!(
        session.query("SELECT length(current_setting('app.v0'))").await[1].ends_with("10000000")
    );
}

#[tokio::test]
async fn a_function_is_compiled_no_earlier_than_a_sessions_own_backend_would() {
    let (cluster, _) = start().await;
    let lines = [
        "a Q CREATE TABLE account AS SELECT 0::numeric(12, 0) AS balance",
        "a Q CREATE FUNCTION balance() RETURNS numeric LANGUAGE plpgsql AS
             'DECLARE it account.balance%TYPE; BEGIN SELECT balance INTO it FROM account; RETURN it; END'",
        "b Q SELECT 1",
        "c Q SELECT 1",
        "a Q SELECT balance()",
        "a Q ALTER TABLE account ALTER balance TYPE numeric(12, 2); UPDATE account SET balance = 19.49",
        "b Q SELECT balance()",
        "c Q ALTER TABLE account ALTER balance TYPE numeric(12, 4); UPDATE account SET balance = 1.2345; SELECT balance()",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;

    // That function keeps its session. One with a built-in type is left behind for others, until the name means another.
    for change in ["a Q CREATE DOMAIN int8 AS numeric", "b Q BEGIN; CREATE DOMAIN int8 AS numeric"]
    {
        let lines = [
            "a Q CREATE FUNCTION amount() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE it int8 := 19.49; BEGIN RETURN it; END'",
            "a Q SET search_path = public, pg_catalog",
            "b Q SET search_path = public, pg_catalog",
            "a Q SELECT 1",
            "b Q SELECT 1",
            "a Q SELECT amount()",
            "all are pooled",
            change,
            "b Q SELECT amount()",
        ];
        assert_same_answers(&cluster, Company::None, &lines).await;
    }

    let lines = [
        "a Q CREATE TABLE account AS SELECT 1.2345::numeric(12, 4) AS balance",
        "a Q CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS $$BEGIN RETURN 'now'::timestamptz; END$$",
        "a Q CREATE FUNCTION folded() RETURNS numeric IMMUTABLE LANGUAGE sql AS 'TABLE account'",
        "a Q CREATE FUNCTION kept() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN folded(); END'",
        "b Q SELECT 1",
        "c Q SELECT 1",
        "d Q SELECT 1",
        "a Q SELECT 1",
        "a Q SELECT kept()",
        "a Q UPDATE account SET balance = 7",
        // Someone sits in the backend that the login has brought.
        "new logs in",
        "d Q BEGIN",
        "new Q SELECT kept()",
        "d Q COMMIT",
        "a Q SELECT kept() * 0",
        "a Q UPDATE account SET balance = 8",
        // The pool has enough idle backends, so it closes the one that this login brings.
        "newer Q SELECT kept()",
        "all are pooled",
        // These keep their backends from here on.
        "b Q SELECT stamp() = now()",
        "c Q SELECT stamp() = now()",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn a_function_has_neither_the_moments_nor_the_casts_of_another_session() {
    let (cluster, _) = start().await;
    let mut lines = [
        "a Q CREATE FUNCTION inlined() RETURNS timestamptz LANGUAGE sql AS $$SELECT 'now'::timestamptz$$",
        "a Q CREATE TYPE kind AS ENUM ('it')",
        "a Q CREATE FUNCTION one(kind) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
        "a Q CREATE FUNCTION two(kind) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'",
        "a Q CREATE FUNCTION assigned() RETURNS int LANGUAGE plpgsql AS
             $$DECLARE n int; BEGIN SELECT 'it'::kind INTO n; RETURN n; END$$",
        "a Q CREATE CAST (kind AS int) WITH FUNCTION one(kind) AS ASSIGNMENT",
        "b Q DO 'BEGIN END'",
        "a Q DO 'BEGIN END'",
        "b Q SELECT 1",
        "a Q SELECT assigned()",
        "a Q DROP CAST (kind AS int); CREATE CAST (kind AS int) WITH FUNCTION two(kind) AS ASSIGNMENT",
        "b Q SELECT assigned()",
    ]
    .map(String::from)
    .to_vec();
    let moments = ["lower('[now,)'::tstzrange)", "$$ NOW$$::timestamptz", "inlined()"];
    for (n, moment) in moments.iter().enumerate() {
        lines.extend([
            format!("b Q CREATE FUNCTION f{n}() RETURNS bool LANGUAGE plpgsql AS $f$BEGIN RETURN {moment} = now(); END$f$"),
            // The backend hears of the new function in these.
            "a Q SELECT 1".into(),
            "b Q SELECT 1".into(),
            format!("a Q SELECT f{n}()"),
            format!("b Q SELECT f{n}()"),
        ]);
    }
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn a_temporary_table_that_was_rolled_back_harms_no_other_session() {
    let (cluster, _) = start().await;
    let lines = [
        "a Q SET temp_buffers = '64MB'",
        "b Q SELECT 1",
        "c Q BEGIN; CREATE TEMP TABLE scratch AS SELECT 1; ROLLBACK",
        "b Q SET temp_buffers = '32MB'",
        "a Q SELECT 1",
        "c Q SET temp_buffers = '32MB'",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn a_librarys_setting_returns_to_what_is_configured() {
    let set = ["pg_trgm.similarity_threshold=0.9", "pg_trgm.word_similarity_threshold=nonsense"];
    let cluster = start_with(&["--set", set[0], "--set", set[1]]).await;
    let lines = [
        "a Q SET client_min_messages = error; CREATE EXTENSION pg_trgm",
        "b logs in pg_trgm.similarity_threshold=0.1; pg_trgm.word_similarity_threshold=0.1; client_min_messages=error",
        "b Q SELECT show_limit(), set_config('app.new', 'x', false)",
        "a Q SELECT show_limit(), current_setting('pg_trgm.word_similarity_threshold'), current_setting('app.new', true)",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

async fn log_in_as(cluster: &Cluster, user: &str, password: &str) -> Raw {
    let address = format!("127.0.0.1:{}", cluster.port());
    Raw::log_in(&address, password, &["user", user, "database", "postgres"]).await.0
}

#[tokio::test]
async fn sessions_with_an_old_password_end_with_the_last_backend_from_before() {
    let cluster = start_with(&[]).await;
    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    admin.batch_execute("CREATE USER ann PASSWORD 'old'").await.unwrap();
    let mut sessions = Vec::new();
    for _ in 0..3 {
        sessions.push(log_in_as(&cluster, "ann", "old").await);
    }
    let mut backends = Vec::new();
    for session in &mut sessions {
        session.query("BEGIN").await;
        backends.push(backend_id(&cluster, async |sql| session.query(sql).await).await);
    }
    for session in &mut sessions {
        session.query("COMMIT").await;
    }
    let [stalled, quick, idle] = &mut sessions[..] else { unreachable!() };
    let hers = "FROM pg_stat_activity WHERE usename = 'ann'";
    let count = async |which| ask(&admin, &format!("SELECT count(*) {hers} AND {which}")).await;
    let terminate = async |which| {
        ask(&admin, &format!("SELECT pg_terminate_backend(pid, 60000) {hers} AND {which}")).await
    };
    // Its client does not read, so the gateway does not see its backend end.
    stalled.send(&encode("Q SELECT repeat('x', 100000) FROM generate_series(1, 100000)")).await;
    wait_until("it to stall", async || count("wait_event = 'ClientWrite'").await == "1").await;
    admin.batch_execute("ALTER USER ann PASSWORD 'new'").await.unwrap();
    // By their own ids, that ends the idle backends and no session.
    let end_idle =
        format!("SELECT pg_terminate_backend(it, 60000) FROM unnest(ARRAY{backends:?}) it");
    admin.batch_execute(&end_idle).await.unwrap();

    // This backend is opened after the administrator has listed those to terminate.
    assert_eq!(quick.query("BEGIN").await.last().unwrap(), "Z T");
    terminate("state = 'active'").await;
    assert!(quick.query("SELECT 1").await[0].starts_with("E SFATAL"));
    let said = idle.query("SELECT 1").await;
    assert!(said[0].contains("28000"), "{said:?}");
    wait_until("her backends to end", async || count("true").await == "0").await;
}

#[tokio::test]
async fn the_pool_grows_and_shrinks_for_sessions_with_an_old_password() {
    let cluster = start_with(&[]).await;
    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let mut sessions = connect_many(&cluster, 8).await;
    admin.batch_execute("ALTER USER postgres PASSWORD 'new'").await.unwrap();
    for sql in ["BEGIN", "COMMIT", "BEGIN"] {
        for session in &sessions {
            session.batch_execute(sql).await.unwrap();
        }
    }
    // Each takes its backend with it.
    sessions.truncate(1);
    let open = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    wait_until("the others to leave", async || ask(&admin, open).await == "1").await;
    sessions[0].batch_execute("COMMIT").await.unwrap();
    sessions[0].batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn the_unnamed_statement_moves_as_postgresql_has_it() {
    let (cluster, _) = start().await;
    let lines = [
        "b Q CREATE TABLE t AS SELECT 7 AS n",
        "a P _ UPDATE t SET n = $1 | D _ | S",
        "c P _ SELECT n FROM t | B _ | E | S",
        "b Q ALTER TABLE t ALTER n TYPE real",
        "a D _ | B _ 100 | E | S",
        "a B _ 1.5 | E | S",
        "c B _ | E | S",
        "a P s SET client_encoding = latin1 | P _ SELECT length('é') | B s | E | S",
        "a B _ | E | S",
        "c P _ SELECT 1 | S",
        "c P s nonsense | P _ SELECT 2 | C _ | S",
        "c B _ | E | S",
        "c P _ BEGIN | P end COMMIT | S",
        "c B _ | E | B end | E | S",
        "c P _ | S",
        "c D _ | B _ | E | S",
        "c P _ SHOW work_mem | S",
        "c D _ | B _ | E | S",
        "c Q VACUUM t",
        "c B _ | E | S",
        "all are pooled",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn every_session_is_told_of_a_reload() {
    let cluster = start_with(&[]).await;
    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let mut sessions = Vec::new();
    for _ in 0..8 {
        sessions.push(log_in(&cluster, "gateway-1").await);
    }
    admin.batch_execute("ALTER SYSTEM SET DateStyle = 'SQL, DMY'").await.unwrap();
    admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    let mut heard = vec![Vec::new(); sessions.len()];
    let is_new = |said: &[String]| said.iter().any(|it| it.starts_with('D') && it.ends_with("DMY"));
    while !heard.iter().all(|said| is_new(said)) {
        for (session, said) in sessions.iter_mut().zip(&mut heard) {
            said.extend(session.query("SHOW DateStyle").await);
        }
    }
    for mut said in heard {
        said.retain(|it| it.starts_with('S'));
        assert_eq!(said.last().map(String::as_str), Some(r"S DateStyle\x00SQL, DMY\x00"));
    }
}

#[tokio::test]
async fn a_session_keeps_its_role_and_what_that_let_it_set() {
    let (cluster, _) = start().await;
    cluster.psql("ALTER ROLE visitor NOINHERIT; CREATE ROLE another ROLE visitor").await;
    let swap = "b Q ALTER ROLE other RENAME TO x; ALTER ROLE another RENAME TO other; ALTER ROLE x RENAME TO another";
    let lines = [
        "b Q CREATE SCHEMA private AUTHORIZATION other; CREATE TEXT SEARCH CONFIGURATION private.words (COPY = english)",
        "a logs in user=visitor",
        "a Q SET ROLE other; SET default_text_search_config = 'private.words'",
        "a Q SELECT current_user",
        swap,
        "a Q SELECT current_user, has_schema_privilege('private', 'USAGE')",
        swap,
        "a Q RESET ROLE",
        "a Q SHOW default_text_search_config",
        "a Q SET exit_on_error = on",
        "a Q SHOW exit_on_error",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn currval_waits_for_no_other_sequence() {
    let (cluster, _) = start().await;
    let lines = [
        "a Q CREATE SEQUENCE one; CREATE SEQUENCE two START 20; SET lock_timeout = '3s'",
        "a Q SELECT nextval('two')",
        "a Q SELECT nextval('one')",
        "a Q SELECT nextval('two')",
        "b Q BEGIN; ALTER SEQUENCE two RESTART",
        "a Q SELECT currval('one')",
        "b Q ROLLBACK",
        "a Q SELECT currval('one'); SELECT lastval()",
        "a Q SELECT currval('two'); SELECT nextval('one')",
        "a Q SELECT currval('two'); SELECT lastval(); SELECT nextval('two')",
        "a Q SELECT currval('two'); SELECT nextval('one'); SELECT lastval(), currval('two')",
        "a Q SELECT lastval()",
        "a Q ALTER SEQUENCE two MAXVALUE 22",
        "a Q SELECT currval('two'), nextval('two')",
        "a Q SELECT lastval()",
        "b Q BEGIN; ALTER SEQUENCE one RESTART",
        "a Q SELECT currval('two'), nextval('two')",
        "b Q ROLLBACK",
        "a Q SELECT lastval()",
        "a Q SET jit = on; SET jit_above_cost = 0",
        "a Q SELECT currval('one'), currval('two')",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn a_session_is_not_given_what_an_immutable_function_told_another() {
    let (cluster, _) = start().await;
    let mut lines = [
        "a Q CREATE TABLE rates AS SELECT 1 AS rate",
        "a Q CREATE FUNCTION rate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT rate FROM rates'",
        "a Q CREATE FUNCTION simple() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN rate(0); END'",
        "a Q CREATE FUNCTION queried() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate(0) FROM rates); END'",
        "a Q CREATE DOMAIN capped AS int CHECK (VALUE <= rate(0))",
    ]
    .map(String::from)
    .to_vec();
    for value in ["simple()", "queried()", "rate::capped FROM rates"] {
        lines.extend([
            "b Q SELECT 1".into(),
            "a Q SELECT 1".into(),
            format!("a Q SELECT {value}"),
            "a Q UPDATE rates SET rate = rate + 1".into(),
            format!("b Q SELECT {value}"),
        ]);
    }
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn statements_with_many_parameters_are_not_left_in_the_gateway() {
    let cluster = start_with(&[]).await;
    let (session, other) = (cluster.connect().await, cluster.connect().await);
    let types = vec![tokio_postgres::types::Type::INT4; 30_000];
    let mut statements = Vec::new();
    for number in 0..10 {
        statements.push(session.prepare_typed(&format!("SELECT {number}"), &types).await.unwrap());
    }
    let backend_of = async |it| backend_id(&cluster, async |sql| ask(it, sql).await).await;
    assert_ne!(backend_of(&session).await, backend_of(&other).await);
}
