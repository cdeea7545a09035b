//! A plan or a function keeps the reading that its session first gave it, wherever that session moves.

use crate::moving::{ask, assert_same_answers};
use crate::stage::{Company, start};
use crate::{connect_many, log_in};

const OTHER_READING: &str = "SET DateStyle = DMY; SET TimeZone = 'Asia/Tokyo';
    SET IntervalStyle = sql_standard; SET array_nulls = off";

#[tokio::test]
async fn a_prepared_constant_keeps_its_reading() {
    let (cluster, _) = start().await;
    let mut lines = Vec::new();
    for constant in [
        "date '01/02/2020'::text",
        "'{01/02/2020}'::timestamp[]::text",
        "extract(epoch FROM timestamptz '2020-01-01')",
        "timetz '01:02'",
        "timestamptz 'now' = now()",
        "time 'now' = localtime",
        "extract(epoch FROM interval '-1 2:03')",
        "('{NULL}'::text[])[1] IS NULL",
    ] {
        lines.extend([
            format!("a Q PREPARE p AS SELECT {constant}"),
            format!("b P p SELECT {constant} | S"),
        ]);
        for step in [OTHER_READING, "EXECUTE p", "DISCARD ALL"] {
            lines.extend(["a", "b"].map(|session| format!("{session} Q {step}")));
        }
    }
    // These are read the same anywhere, or are no part of a statement that lasts.
    let plain = "date '2020-01-02', timestamptz '2020-01-02T03:04:05.6+07', timestamptz 'infinity',
        interval '-1 day', interval '1 day 2:03', '{1}'::int[]";
    lines.extend([
        format!("a P p SELECT {plain}, $1::date | B p 01/02/2020 | E | S"),
        "b P _ SELECT timestamptz 'now' = now() | S".into(),
        "b B _ | E | S".into(),
        "b P _ SELECT date '01/02/2020' | B _ | E | S".into(),
        "b P _ SELECT 1 | B _ | E | S".into(),
        "c Q PREPARE p (date) AS SELECT $1; EXECUTE p('01/02/2020'); SELECT date '01/02/2020'"
            .into(),
        "c P q SELECT date '01/02/2020', nonsense | S".into(),
        "a Q SELECT 1".into(),
        "all are pooled".into(),
    ]);
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn a_function_keeps_its_reading_of_constants_and_of_types() {
    let (cluster, _) = start().await;
    let schemas = r#"x Q SET client_min_messages = error; DROP SCHEMA IF EXISTS whole, cents CASCADE;
        CREATE SCHEMA whole CREATE TABLE account (balance numeric(12, 0)) CREATE TABLE "My book" (n numeric(12, 0));
        CREATE SCHEMA cents CREATE TABLE account (balance numeric(12, 2)) CREATE TABLE "My book" (n numeric(12, 2));
        CREATE DOMAIN whole.amount AS numeric(12, 0); CREATE DOMAIN cents.amount AS numeric(12, 2)"#;
    let mut lines = vec![schemas.to_owned(), "x Q SET check_function_bodies = off".to_owned()];
    let create = |name: &str, body: &str| {
        format!("CREATE FUNCTION public.{name}() RETURNS text LANGUAGE plpgsql AS $${body}$$")
    };
    let typed = |name: &str| format!("DECLARE it {name} := 19.49; BEGIN RETURN it; END");
    let bodies = [
        typed("account.balance%TYPE"),
        typed(r#"CONSTANT "My book" . N % type"#),
        typed("amount"),
        "DECLARE it account%ROWTYPE; BEGIN it.balance := 19.49; RETURN it; END".to_owned(),
        "BEGIN RETURN date '01/02/2020'; END".to_owned(),
        "BEGIN RETURN (SELECT timestamptz 'now' = now()); END".to_owned(),
    ];
    for (n, body) in bodies.iter().enumerate() {
        lines.extend([
            format!("x Q {}", create(&format!("f{n}"), body)),
            format!("s{n} Q SET search_path = whole; SELECT public.f{n}()"),
        ]);
    }
    // Its author has compiled it.
    let last = bodies.len();
    let own = create(&format!("f{last}"), &bodies[0]);
    lines.push(format!("s{last} Q SET search_path = whole; {own}"));
    // Others use every backend that is free.
    for step in ["BEGIN", "COMMIT"] {
        lines.extend((0..=2 * last).map(|n| format!("other{n} Q {step}")));
    }
    // After another search path, PostgreSQL too reads the constants again.
    for change in [OTHER_READING, "SET search_path = cents"] {
        lines.extend((0..=last).map(|n| format!("s{n} Q {change}; SELECT public.f{n}()")));
    }
    assert_same_answers(&cluster, Company::None, &lines).await;

    let lines = [
        schemas.to_owned(),
        format!("a Q {}", create("built_in", &typed("numeric(12, 1)"))),
        format!("a Q {}", create("plain", "BEGIN RETURN date '2020-01-02' + 7 % 2; END")),
        "b Q SELECT built_in(), plain()".to_owned(),
        "a Q SELECT 1".to_owned(),
        "all are pooled".to_owned(),
        format!("a Q {}", create("qualified", &typed("whole.account.balance%TYPE"))),
        format!("a Q {} SET search_path = whole", create("fixed", &bodies[0])),
        "b Q SELECT qualified(), fixed(), plain()".to_owned(),
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn the_libraries_that_others_have_loaded_do_not_show() {
    let (cluster, _) = start().await;
    let look = "b Q SELECT name FROM pg_settings WHERE name ~ '^p.*[.]' ORDER BY 1";
    let lines = [
        look,
        "a Q CREATE EXTENSION pg_trgm; SELECT show_limit(); DO 'BEGIN END'",
        look,
        "b Q SET plpgsql.nonsense = 1",
        "all are pooled",
        "a Q CREATE EXTENSION pg_prewarm",
        look,
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn a_comparison_with_null_an_xml_constant_and_an_inlined_moment_keep_their_reading() {
    let (cluster, _) = start().await;
    let mut lines = vec![
        "x Q CREATE FUNCTION moment() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz 'now'$$".to_owned(),
        "x Q CREATE FUNCTION fresh() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN moment() = now(); END'".into(),
        "x Q CREATE FUNCTION unknown() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN 1 = NULL; END'".into(),
    ];
    for (n, (before, statement, after)) in [
        ("SELECT 1", "SELECT 1 = NULL", "SET transform_null_equals = on"),
        ("SET transform_null_equals = on", "SELECT (SELECT NULL = 1)", "RESET ALL"),
        ("SELECT 1", "SELECT unknown()", "SET transform_null_equals = on"),
        ("SELECT 1", "SELECT 'text'::xml", "SET xmloption = document"),
        ("SELECT 1", "SELECT moment() = now()", "SELECT 1"),
        ("SELECT 1", "SELECT fresh()", "SET work_mem = 77"),
    ]
    .into_iter()
    .enumerate()
    {
        let prepare = format!("PREPARE p AS {statement}");
        for step in [before, &prepare, "EXECUTE p", "EXECUTE p", after, "EXECUTE p"] {
            lines.push(format!("s{n} Q {step}"));
        }
    }
    assert_same_answers(&cluster, Company::Displacing, &lines).await;

    let lines = [
        &lines[0],
        "a Q CREATE TABLE t (n int); PREPARE p AS UPDATE t SET n = NULL WHERE n IS NOT NULL",
        "b Q SELECT moment() = now(), 1 = NULL",
        "b P _ SELECT moment() = now(), 1 = NULL | B _ | E | S",
        "b P _ SELECT 1 | B _ | E | S",
        "c Q PREPARE p AS SELECT moment() = now(); EXECUTE p; DEALLOCATE p",
        "a Q SELECT 1",
        "all are pooled",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn a_function_keeps_its_types_when_the_catalogs_change() {
    let (cluster, _) = start().await;
    let mut lines = Vec::new();
    for (n, (declared, change)) in [
        ("t.n%TYPE := 19.49", "ALTER TABLE t ALTER n TYPE numeric(12, 2)"),
        ("public.t.n % /* */ type := 19.49", "ALTER TABLE t RENAME n TO m"),
        ("d := 19.49", "ALTER DOMAIN d RENAME TO d2; CREATE DOMAIN d AS numeric(12, 2)"),
        ("d[] := '{19.495}'", "ALTER DOMAIN d RENAME TO d3"),
        ("int; unused t%ROWTYPE", "ALTER TABLE t RENAME TO t2"),
        ("text COLLATE c := 'a'", "ALTER COLLATION c RENAME TO c2"),
    ]
    .into_iter()
    .enumerate()
    {
        lines.extend([
            format!("x Q CREATE FUNCTION f{n}() RETURNS text LANGUAGE plpgsql AS $$DECLARE it {declared}; BEGIN RETURN it; END$$"),
            format!("s{n} Q SELECT f{n}()"),
            format!("x Q {change}"),
            format!("s{n} Q SELECT f{n}()"),
            format!("later{n} Q SELECT f{n}()"),
        ]);
    }
    let schema = r#"x Q CREATE TABLE t (n numeric(12, 0)); CREATE DOMAIN d AS numeric(12, 0);
        CREATE COLLATION c FROM "C"; SET check_function_bodies = off"#;
    lines.insert(0, schema.into());
    assert_same_answers(&cluster, Company::Displacing, &lines).await;
}

#[tokio::test]
async fn a_function_keeps_the_settings_that_it_was_first_compiled_by() {
    let (cluster, _) = start().await;
    let named = "FUNCTION named() RETURNS int LANGUAGE plpgsql AS
        'DECLARE n int := 1; BEGIN RETURN (SELECT n FROM (SELECT 2) it (n)); END'";
    let lines = [
        &format!("x Q CREATE {named}; CREATE {}", named.replace("named", "twin")),
        "x Q CREATE FUNCTION one(n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN SELECT n INTO STRICT n WHERE false; END'",
        "a Q SELECT named()",
        "b Q SET plpgsql.variable_conflict = use_variable; SELECT named()",
        "c Q BEGIN; SET LOCAL plpgsql.variable_conflict = use_column; SELECT named(); COMMIT",
        "d Q SELECT one(1)",
        "e Q SELECT named()",
        "all are pooled",
        "a Q SET plpgsql.variable_conflict = use_column",
        "b Q SET plpgsql.variable_conflict = use_column",
        "d Q SET plpgsql.print_strict_params = on",
        "e Q SET plpgsql.variable_conflict = use_column",
        "a Q SELECT twin()",
        "a Q SELECT named()",
        "b Q SELECT named(), twin()",
        "c Q SELECT named()",
        "d Q SELECT one(1)",
        "x Q SET plpgsql.variable_conflict = use_variable; SELECT twin()",
        &format!("x Q CREATE OR REPLACE {named}"),
        "b Q SELECT named()",
        "e Q SELECT named()",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;

    let (mut session, other) = (log_in(&cluster, "gateway-1").await, cluster.connect().await);
    let tab =
        r"CREATE FUNCTION tab() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN length('\t'); END$$";
    other.batch_execute(tab).await.unwrap();
    assert!(session.query("SELECT tab()").await[1].ends_with('2'));
    other.batch_execute("SELECT 1").await.unwrap();
    session.query("SET standard_conforming_strings = off; SET escape_string_warning = off").await;
    let said = session.query("SELECT tab()").await;
    assert!(said.iter().any(|it| it.contains("0A000") || it.ends_with(r"\x012")), "{said:?}");
    assert!(session.query("RESET ALL; SELECT tab()").await[2].ends_with('2'));
}

#[tokio::test]
async fn a_variable_keeps_its_built_in_type_when_a_namesake_comes_first() {
    let (cluster, _) = start().await;
    let function = |name: &str, variable: &str, result: &str| {
        format!(
            "CREATE FUNCTION public.{name}() RETURNS text LANGUAGE plpgsql AS \
             $$DECLARE x {variable}; BEGIN RETURN {result}; END$$"
        )
    };
    let lines = [
        "x Q SET client_min_messages = warning; DROP SCHEMA IF EXISTS early CASCADE",
        "x Q CREATE SCHEMA early; CREATE DOMAIN early.float8 AS int",
        r#"x Q CREATE COLLATION early."C" (provider = icu, locale = 'en')"#,
        &format!("x Q {}", function("plain", "float8 := 19.49", "x")),
        &format!("x Q {}", function("many", "float8[] := ARRAY[19.49]", "x")),
        &format!("x Q {}", function("sorted", r#"text COLLATE "C" := 'a'"#, "x < 'B'")),
        "a Q SELECT plain()",
        "b Q SELECT many()",
        "c Q SELECT sorted()",
        "a Q SET search_path = early, pg_catalog, public",
        "b Q SET search_path = early, pg_catalog, public",
        "c Q SET search_path = early, pg_catalog, public",
        "a Q SELECT plain()",
        "b Q SELECT many()",
        "c Q SELECT sorted()",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;

    // A namesake that is made later finds the session gone from its first backend.
    let (mut session, other) = (log_in(&cluster, "gateway-1").await, cluster.connect().await);
    other.batch_execute(&function("later", "float4 := 19.49", "x")).await.unwrap();
    assert!(session.query("SELECT later()").await[1].ends_with("19.49"));
    other.batch_execute("CREATE DOMAIN early.float4 AS int").await.unwrap();
    session.query("SET search_path = early, pg_catalog, public").await;
    let said = session.query("SELECT later()").await;
    assert!(said.iter().any(|it| it.contains("0A000") || it.ends_with("19.49")), "{said:?}");
    assert!(session.query("RESET ALL; SELECT later()").await[2].ends_with("19.49"));
}

#[tokio::test]
async fn an_errors_context_names_a_function_as_it_was_first_compiled() {
    let (cluster, _) = start().await;
    let call = r#"Q SELECT private."f.(,"(1, '{}', NULL)"#;
    let lines = [
        "x Q CREATE SCHEMA private; CREATE TYPE private.mood AS ENUM (); CREATE TYPE mine AS ENUM ()",
        r#"x Q CREATE FUNCTION private."f.(,"(int, private.mood[], mine) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 / 0; END'"#,
        &format!("a {call}"),
        "b Q SET search_path = private",
        &format!("b {call}"),
        "a Q SET search_path = private",
        &format!("a {call}"),
        "c Q SET search_path = private",
        &format!("c {call}"),
        &format!("a {call}"),
        &format!("b {call}"),
        "b Q RESET search_path",
        &format!("b {call}"),
        "all are pooled",
    ];
    assert_same_answers(&cluster, Company::Noisy, &lines).await;
}

#[tokio::test]
async fn a_transactions_statistics_have_nothing_of_other_sessions() {
    let (cluster, _) = start().await;
    let mut lines = vec!["x Q CREATE TABLE counted (n int)"];
    for _ in 0..5 {
        lines.push("a Q INSERT INTO counted SELECT count(*) FROM counted");
        lines.push("b Q SELECT seq_scan, n_tup_ins FROM pg_stat_xact_user_tables WHERE relname = 'counted'");
    }
    lines.push("all are pooled");
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn an_inlined_comparison_with_null_and_the_unnamed_statement_keep_their_reading() {
    let (cluster, _) = start().await;
    let lines = [
        "x Q CREATE FUNCTION unknown() RETURNS bool LANGUAGE sql AS 'SELECT (NULL) /* */ = 1'",
        "x Q CREATE FUNCTION rows() RETURNS SETOF bool STABLE LANGUAGE sql AS 'SELECT 1 = NULL'",
        "x Q CREATE FUNCTION called() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN unknown(); END'",
        "x Q CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS 'UPDATE pg_am SET oid = NULL WHERE false'",
        "x Q CREATE PROCEDURE echo(INOUT it bool) LANGUAGE sql AS 'SELECT it'",
        "x Q CREATE FUNCTION moment() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz 'now'$$",
        "x P p SELECT clear() | B p | E | S",
        "x Q SELECT unknown()",
        "all are pooled",
    ];
    let mut lines = lines.map(String::from).to_vec();
    for (n, (name, statement)) in [
        ("p", "SELECT unknown()"),
        ("p", "SELECT * FROM rows()"),
        ("p", "SELECT called()"),
        ("p", "CALL echo(1 = NULL)"),
        ("_", "SELECT 1 = NULL"),
        ("_", "SELECT timestamptz 'now' = now()"),
        ("_", "SELECT moment() = now()"),
    ]
    .into_iter()
    .enumerate()
    {
        let run = format!("B {name} | E | S");
        let first = format!("P set SET transform_null_equals = on | P {name} {statement} | {run}");
        lines.extend([&first, &run, "B set | E | S", &run].map(|step| format!("s{n} {step}")));
    }
    assert_same_answers(&cluster, Company::Displacing, &lines).await;
}

#[tokio::test]
async fn a_records_fields_do_not_have_the_types_that_another_session_gave_them() {
    let (cluster, _) = start().await;
    let lines = [
        "x Q CREATE FUNCTION first(query text) RETURNS text LANGUAGE plpgsql AS
             'DECLARE it record; BEGIN EXECUTE query INTO it; RETURN it.v; END'",
        "x Q CREATE FUNCTION either(is_text bool) RETURNS text LANGUAGE plpgsql AS $$DECLARE it record; BEGIN
             IF is_text THEN SELECT 'a' AS v INTO it; ELSE SELECT 1 AS v INTO it; END IF; RETURN it.v; END$$",
        "a Q SELECT 1",
        "b Q SELECT 1",
        "a Q SELECT 1",
        "b Q SELECT 1",
        "a Q SELECT first('SELECT 1.49::numeric(9, 2) AS v'), either(true)",
        "b Q SELECT first('SELECT true AS v')",
        "a Q SELECT either(true)",
        "b Q SELECT either(false)",
        "all are pooled",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn what_the_parser_says_of_an_inlined_function_is_said_once_and_in_its_context() {
    let (cluster, _) = start().await;
    let lines = [
        "x Q SET check_function_bodies = off",
        &format!(
            "x Q CREATE FUNCTION long() RETURNS bool LANGUAGE sql AS 'SELECT 1 = nullif(1, 2) AS {}'",
            "n".repeat(70)
        ),
        "x Q CREATE FUNCTION broken() RETURNS bool LANGUAGE sql AS 'SELECT NULL = = 1'",
        "x Q CREATE FUNCTION wide() RETURNS bool LANGUAGE sql AS 'SELECT NULL = 1::float(99)'",
        "a Q SELECT long()",
        "a Q SELECT broken()",
        "a Q SELECT wide()",
    ];
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn unnamed_cursors_are_numbered_for_each_session() {
    let (cluster, _) = start().await;
    let mut lines = vec![
        "x Q CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS
             'DECLARE it refcursor; BEGIN OPEN it FOR SELECT 7; RETURN it; END'",
        "b Q PREPARE p AS SELECT 1",
    ];
    for _ in 0..3 {
        lines.extend([
            "a Q SELECT opened()",
            "b Q EXECUTE p; SELECT opened(), opened()",
            "c Q SELECT opened(), 1 / (random() < 0)::int",
            "c Q DISCARD ALL",
        ]);
    }
    lines.extend([
        r#"a Q SELECT opened(); FETCH "<unnamed portal 4>""#,
        "c Q SELECT opened()",
        "d Q SELECT opened()",
        "all are pooled",
    ]);
    for company in [Company::None, Company::Displacing] {
        assert_same_answers(&cluster, company, &lines).await;
    }
}

#[tokio::test]
async fn a_constant_that_a_plan_has_printed_stays_as_it_was_printed() {
    let (cluster, _) = start().await;
    let mut lines = vec![
        "x Q CREATE FUNCTION third() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (1 / 3.0)::float8::text; END'".to_owned(),
        "x Q CREATE FUNCTION shown(it float8) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT it::text); END'".to_owned(),
        "x P p SELECT $1::float8::text, shown(n), n::float8::text FROM generate_series(1, 9) n | S".to_owned(),
        format!("x {}", ["B p 1.5 | E | S"; 9].join(" | ")),
        "x Q SELECT quote_ident('a')".to_owned(),
        "all are pooled".to_owned(),
    ];
    let set =
        "Q SET extra_float_digits = -5; SET bytea_output = escape; SET quote_all_identifiers = on";
    let printed = [
        "(1 / 3.0)::float4::text",
        "point(1 / 3.0, 0) || ''",
        "'a'::bytea::text",
        "quote_ident('a')",
        "third()",
    ];
    for (n, it) in printed.into_iter().enumerate() {
        let (prepare, run) = (format!("P p SELECT {it} | S"), "B p | E | S");
        lines.extend([&prepare, run, set, run, run].map(|step| format!("s{n} {step}")));
    }
    assert_same_answers(&cluster, Company::Displacing, &lines).await;
}

#[tokio::test]
async fn what_a_shared_plan_has_printed_reaches_no_session_with_other_settings() {
    let (cluster, _) = start().await;
    let prepare =
        "P p SELECT (1 / 3.0)::float8::text, 'a'::bytea::text, quote_ident('a'), $1::int | S";
    // The sixth plan is generic.
    let run = ["B p 1 | E | S"; 6].join(" | ");
    // Two would each find a backend that is warm for it.
    let settings =
        ["", "extra_float_digits=-10", "bytea_output=escape", "quote_all_identifiers=on"];
    let log_in = |(n, setting)| format!("s{n} logs in {setting}");
    let mut lines: Vec<_> = settings.iter().enumerate().map(log_in).collect();
    for step in [prepare, &run, &run, &run] {
        lines.extend((0..settings.len()).map(|n| format!("s{n} {step}")));
    }
    lines.push("all are pooled".to_owned());
    assert_same_answers(&cluster, Company::None, &lines).await;
}

#[tokio::test]
async fn a_session_that_has_found_a_names_new_meaning_never_goes_back_to_the_old() {
    let (cluster, _) = start().await;
    let function = |of, says| format!("CREATE FUNCTION which({of}) RETURNS text RETURN '{says}'");
    let old = "CREATE SCHEMA postgres; CREATE TABLE public.said AS SELECT 'old' AS it";
    cluster.psql(&format!("{}; {old}", function("numeric", "old"))).await;
    for (query, change) in [
        ("SELECT which(n) FROM generate_series(1, 1) n", function("int", "new")),
        ("TABLE said", "CREATE TABLE postgres.said AS SELECT 'new' AS it".to_owned()),
    ] {
        let sessions = connect_many(&cluster, 3).await;
        let [session, first, second] = &sessions[..] else { unreachable!() };
        // The others sit in the backend that it has used, so it goes to another, and then back.
        ask(session, &format!("PREPARE p AS {query}")).await;
        assert_eq!(ask(session, "EXECUTE p").await, "old");
        ask(first, "BEGIN").await;
        ask(second, &change).await;
        let mut answers = vec![ask(session, "EXECUTE p").await];
        ask(second, "BEGIN").await;
        ask(first, "COMMIT").await;
        answers.push(ask(session, "EXECUTE p").await);
        ask(second, "COMMIT").await;
        assert_ne!(answers, ["new", "old"], "{query}");
    }
}
