//! A session that moves in finds its own statements and statistics, though most of its statements are never entered.

use crate::moving::{ask, assert_same_answers, start_with};
use crate::stage::Company;

/// Each way to a statement that does not begin with its own Bind. `s` has another meaning in each session.
const WAYS: &[&str] = &[
    "D s | S",
    "P s SELECT 'again' | S",
    "B plain | E | D s | B s | E | B plain | E | S",
    "B executes | E | S",
    "B explains | E | S",
    "D executes | S",
    "P _ EXECUTE s | B _ | E | S",
    "P _ EXECUTE s | S",
    "B _ | E | S",
    "Q eXecute s",
    "Q PREPARE s AS SELECT 'again'",
    "Q SELECT by_text()",
    "B by_text | E | S",
    "B by_cursor | E | S",
    "B by_saved_plan | E | S",
    "B lists | E | S",
    "B lists_by_alias | E | S",
    "B long_name_that_is_cut_after_sixty_three_bytes_by_postgresql_and_ends_otherwise | E | S",
    "B é | E | S",
    "B missing | E | S",
    "B only_of_a | E | S",
    "B begins | E | B fails | E | S | B s | E | S | D s | S | B ends | E | B s | E | S",
    "C plain | S",
    "B plain | E | S",
    "P plain SELECT 'new' | S",
    "B drops | E | S",
    "B s | E | S",
    "P s SELECT 'back' | S",
    "B lists | E | S",
];

#[tokio::test]
async fn every_way_to_a_prepared_statement_finds_the_sessions_own() {
    let cluster = start_with(&[]).await;
    let mut lines = Vec::from([
        "x Q CREATE FUNCTION by_text() RETURNS text LANGUAGE plpgsql
            AS $$DECLARE it text; BEGIN EXECUTE 'EXECUTE s' INTO it; RETURN it; END$$",
        "x Q CREATE FUNCTION by_cursor() RETURNS SETOF text LANGUAGE plpgsql
            AS $$DECLARE it text; BEGIN FOR it IN EXECUTE 'EXECUTE s' LOOP RETURN NEXT it; END LOOP; END$$",
        "x Q CREATE FUNCTION by_saved_plan() RETURNS text LANGUAGE plpgsql
            AS $$DECLARE it text; BEGIN EXPLAIN (COSTS off) EXECUTE s INTO it; RETURN it; END$$",
        "x Q CREATE FUNCTION alias(OUT name text, OUT statement text, OUT at timestamptz, OUT types regtype[],
            OUT from_sql bool, OUT generic int8, OUT custom int8) RETURNS SETOF record LANGUAGE internal AS 'pg_prepared_statement'",
        "a P only_of_a SELECT 'of a' | S",
    ].map(String::from));
    if cluster.psql("SELECT current_setting('server_version_num')::int >= 160000").await == "t" {
        lines[3] = lines[3].replace("OUT from_sql", "OUT results regtype[], OUT from_sql");
    }
    let statements = [
        "plain SELECT 'plain'",
        "executes EXECUTE s",
        "explains EXPLAIN (VERBOSE, COSTS off) EXECUTE s",
        "by_text SELECT by_text()",
        "by_cursor SELECT by_cursor()",
        "by_saved_plan SELECT by_saved_plan()",
        "lists SELECT name, statement, from_sql FROM pg_prepared_statements ORDER BY 1",
        "lists_by_alias SELECT name FROM alias() ORDER BY 1",
        "long_name_that_is_cut_after_sixty_three_bytes_by_postgresql_and_ends SELECT 'long'",
        "é SELECT 'accent'",
        "begins BEGIN",
        "fails SELECT 1 / (random() * 0)::int",
        "ends ROLLBACK",
        "drops DEALLOCATE s",
    ];
    for session in ["a", "b"] {
        lines.push(format!("{session} P s SELECT '{session}' | S"));
        lines.extend(statements.map(|it| format!("{session} P {it} | S")));
    }
    lines.extend(WAYS.iter().flat_map(|way| ["a", "b"].map(|session| format!("{session} {way}"))));
    lines.push("all are pooled".to_owned());
    for company in [Company::None, Company::Displacing] {
        assert_same_answers(&cluster, company, &lines).await;
    }
}

#[tokio::test]
async fn an_executed_write_is_logged_as_one() {
    let cluster = start_with(&["--set", "log_statement=mod"]).await;
    let (a, b) = (cluster.connect().await, cluster.connect().await);
    let prepare = "CREATE TABLE t (n int); PREPARE writes AS INSERT INTO t VALUES (1)";
    a.batch_execute(prepare).await.unwrap();
    b.batch_execute("SELECT").await.unwrap();
    a.batch_execute("EXECUTE writes").await.unwrap();
    let primary = cluster.leader().await.name;
    let is_logged = async || cluster.log(&primary).contains("statement: EXECUTE writes");
    testkit::wait_until("the statement to be logged", is_logged).await;
}

#[tokio::test]
async fn a_transactions_statistics_have_all_its_own_counts_and_no_others() {
    let cluster = start_with(&["--set", "autovacuum=off"]).await;
    let tables =
        "DO $$BEGIN FOR n IN 1..60 LOOP EXECUTE format('CREATE TABLE t%s (n int)', n); END LOOP; END$$;
        CREATE TABLE counted (n int PRIMARY KEY, v int);
        CREATE FUNCTION called() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'";
    cluster.psql(tables).await;
    let (a, b) = (cluster.connect().await, cluster.connect().await);
    let work = "INSERT INTO counted VALUES (1, 0), (2, 0), (3, 0); UPDATE counted SET v = 1 WHERE v = 0 AND n % 3 > 0;
        DELETE FROM counted WHERE v >= 0";
    let counts = "SELECT concat_ws(' ', seq_scan, seq_tup_read, n_tup_ins, n_tup_upd, n_tup_del,
            (SELECT count(*) FROM pg_stat_xact_user_tables WHERE seq_scan > 0),
            (SELECT count(*) FROM pg_stat_xact_user_functions))
        FROM pg_stat_xact_user_tables WHERE relname = 'counted'";
    let others = [
        work.to_owned(),
        format!("{work}; SELECT pg_stat_force_next_flush()"),
        format!("{work}; SET LOCAL track_functions = 'all'; SELECT called()"),
        String::from_iter((1..=60).map(|n| format!("TABLE t{n};"))) + work,
    ];
    for other in others.iter().flat_map(|it| [it; 3]) {
        a.batch_execute(other).await.unwrap();
        b.batch_execute("BEGIN").await.unwrap();
        assert_eq!(ask(&b, counts).await, "0 0 0 0 0 0 0", "{other}");
        b.batch_execute(work).await.unwrap();
        assert_eq!(ask(&b, counts).await, "2 6 3 2 3 1 0", "{other}");
        b.batch_execute("COMMIT").await.unwrap();
    }

    // Nothing is lost, or handed in twice.
    let inserted = "SELECT n_tup_ins FROM pg_stat_user_tables WHERE relname = 'counted'";
    let has_all = async || ask(&a, inserted).await == "72";
    testkit::wait_until("all counts to be handed in", has_all).await;
}

#[tokio::test]
async fn no_random_bytes_are_given_out_twice() {
    let cluster = start_with(&[]).await;
    cluster.psql("CREATE EXTENSION pgcrypto; CREATE TABLE drawn (bytes bytea PRIMARY KEY)").await;
    let draw = "INSERT INTO drawn SELECT substr(CASE n % 3 WHEN 0 THEN uuid_send(gen_random_uuid())
        ELSE gen_random_bytes(9 + n % 11) END, 1, 9) FROM generate_series(1, 1000) n";
    // Each has a process of its own.
    let url = cluster.url_of(&cluster.leader().await.name);
    for _ in 0..3 {
        testkit::connect(&url).await.batch_execute(draw).await.unwrap();
    }
    assert_eq!(cluster.psql("SELECT count(*) FROM drawn").await, "3000");
}
