//! Whatever a role can no longer get, it cannot get at an old position either, by any route.

use crate::fallback::cluster;
use crate::twins::Twins;
use crate::{answer, attempt};

const SETUP: &str = "DROP SCHEMA IF EXISTS s, other CASCADE; CREATE SCHEMA s; SET search_path = s;
    GRANT USAGE ON SCHEMA s TO ann; CREATE TABLE hidden AS SELECT 7 AS n, 0 AS m;
    CREATE TABLE member AS SELECT 'ann'::name AS who; GRANT SELECT ON member TO ann";
const REVOKE: &str = "REVOKE ALL ON ROUTINE f FROM PUBLIC";
const LEAVE: &str = "DELETE FROM member";

/// Each case makes something, reads 7 from it in both stores, and closes it.
async fn check_closed(cases: &[(String, &str, &str)]) {
    let cluster = cluster().await;
    let (Twins { admin, rows, columns }, mut open) = (Twins::of(&cluster, "ann").await, vec![]);
    for (definition, source, change) in cases {
        answer(&admin, &format!("{SETUP}; {definition}")).await;
        answer(&columns, &format!("SET tidemark.read_at = '{}'", cluster.position().await)).await;
        let queries = ["", "same(1),"].map(|first| format!("SELECT n FROM {first} {source}"));
        for query in &queries {
            // Some are refused at any named position.
            assert_eq!(answer(&rows, query).await, "7", "{definition}");
        }
        answer(&admin, change).await;
        for query in &queries {
            match attempt(&columns, query).await {
                Err((code, _)) if ["0A000", "42501"].contains(&&*code) => {}
                outcome => open.push(format!("{definition}; {change}; {query}: {outcome:?}")),
            }
        }
    }
    assert!(open.is_empty(), "{}", open.join("\n"));
}

#[tokio::test]
async fn a_function_of_any_kind_is_closed_in_the_past_too() {
    let definer =
        |body| format!("CREATE FUNCTION f() RETURNS int SECURITY DEFINER LANGUAGE {body}");
    let in_plpgsql = definer("plpgsql AS 'BEGIN RETURN (SELECT n FROM s.hidden); END'");
    let with_setting = "CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql SET work_mem = 64 AS 'BEGIN RETURN 7; END'";
    let moved = "CREATE SCHEMA other; ALTER FUNCTION f SET SCHEMA other; DROP SCHEMA s CASCADE; ALTER SCHEMA other RENAME TO s";
    check_closed(&[
        (in_plpgsql.clone(), "s.f() n", REVOKE),
        (in_plpgsql, "s.f() n", "DROP FUNCTION f"),
        (
            definer("sql AS 'SELECT n FROM s.hidden, s.member WHERE who = session_user'"),
            "s.f() n",
            LEAVE,
        ),
        (definer("sql RETURN 7"), "s.f() n", moved),
        (with_setting.into(), "s.f(1) n", REVOKE),
        (
            format!("{with_setting}; CREATE OPERATOR ## (function = f, rightarg = int)"),
            "(SELECT OPERATOR(s.##) 1 AS n) one",
            REVOKE,
        ),
        (
            "CREATE AGGREGATE f(int) (sfunc = int4pl, stype = int)".into(),
            "(SELECT s.f(7) n) one",
            REVOKE,
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_view_or_a_schema_is_closed_in_the_past_too() {
    let view = |query| format!("CREATE VIEW v AS {query}; GRANT SELECT ON v TO ann");
    let by_function = |body| {
        let view = view("SELECT n FROM hidden WHERE f()");
        format!("CREATE FUNCTION f() RETURNS bool STABLE LANGUAGE {body}; {view}")
    };
    let twice = "WITH h AS (TABLE hidden) SELECT n FROM h WHERE EXISTS (SELECT FROM h WHERE m = 0)";
    let of_staff = |query| {
        let table = "CREATE TABLE staff (who, n) AS VALUES ('ann', 1), ('boss', 7)";
        (format!("{table}; {}", view(query)), "s.v", "DELETE FROM staff WHERE who = 'ann'")
    };
    let nested = "CREATE VIEW within AS SELECT n FROM hidden, member";
    check_closed(&[
        (view("SELECT n FROM hidden WHERE current_user IN (TABLE member)"), "s.v", LEAVE),
        (view("SELECT n FROM hidden JOIN member ON who = current_user"), "s.v", LEAVE),
        (format!("{nested}; {}", view("TABLE within")), "s.v", LEAVE),
        (by_function("sql RETURN current_user IN (TABLE member)"), "s.v", LEAVE),
        (by_function("plpgsql AS 'BEGIN RETURN current_user IN (TABLE s.member); END'"), "s.v", LEAVE),
        (view(twice), "s.v", "UPDATE hidden SET m = 1"),
        of_staff("SELECT CASE WHEN bool_or(who = current_user) THEN max(n) END AS n FROM staff"),
        of_staff("SELECT max(n) * count(*) FILTER (WHERE who = current_user) AS n FROM staff"),
        of_staff("SELECT n FROM (SELECT max(n) n, min(who::text) FROM staff) s WHERE min = current_user"),
        of_staff("SELECT n FROM staff ORDER BY who <> current_user OFFSET 1"),
        of_staff("WITH w AS (TABLE staff) SELECT * FROM (SELECT max(n) n FROM w HAVING bool_or(who = current_user)) s"),
        (
            view("SELECT n FROM hidden WHERE has_table_privilege('s.member', 'SELECT')"),
            "s.v",
            "REVOKE ALL ON member FROM ann",
        ),
        (
            view("SELECT n FROM hidden"),
            "s.v",
            "ALTER TABLE hidden RENAME TO old; CREATE TABLE hidden (LIKE old); CREATE OR REPLACE VIEW v AS SELECT n FROM hidden",
        ),
        (
            view("SELECT n FROM hidden"),
            "s.v",
            "ALTER TABLE hidden RENAME n TO k; ALTER TABLE hidden RENAME m TO n; CREATE OR REPLACE VIEW v AS SELECT n FROM hidden",
        ),
        (
            "GRANT SELECT ON hidden TO ann".into(),
            "s.hidden",
            "CREATE SCHEMA other; ALTER TABLE hidden SET SCHEMA other; DROP SCHEMA s CASCADE; ALTER SCHEMA other RENAME TO s",
        ),
    ])
    .await;
}

#[tokio::test]
async fn what_is_open_today_stays_open_in_the_past() {
    let cluster = cluster().await;
    let twins = Twins::of(&cluster, "ann").await;
    let objects = "CREATE VIEW one AS SELECT n FROM hidden; CREATE VIEW above AS TABLE one;
        CREATE VIEW joined AS SELECT n FROM one, member; GRANT SELECT ON one, above, joined TO ann;
        CREATE VIEW sums AS SELECT m, round(sum(n) / count(*), 2), array_agg(n) FROM hidden GROUP BY m;
        CREATE VIEW shown AS TABLE sums; GRANT SELECT ON shown TO ann;
        CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
        CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql SET work_mem = 64 AS 'BEGIN RETURN 7; END'";
    answer(&twins.admin, &format!("{SETUP}; {objects}")).await;
    answer(&twins.columns, &format!("SET tidemark.read_at = '{}'", cluster.position().await)).await;
    let script = "!CREATE SCHEMA other
SELECT * FROM s.one, s.above, s.joined
SELECT * FROM same(1), s.one, s.above, s.joined
TABLE s.shown
SELECT s.total(s.f())";
    twins.play(script).await;
}
