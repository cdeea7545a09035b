//! Row security, `SET ROLE` and barrier views, as PostgreSQL applies them today.

use testkit::Cluster;

use crate::twins::Twins;
use crate::{ONE_POSITION, answer, attempt};

/// All that is computed from a row of tenant 0 fails.
const SETUP: &str = "CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE ROLE staff ROLE ann; CREATE ROLE gate NOINHERIT ROLE ann;
    CREATE ROLE auditor; CREATE ROLE keeper; CREATE ROLE root SUPERUSER;
    CREATE TABLE doc AS SELECT n, n % 3 AS tenant, sign(n % 3)::int * (1 + n % 99) AS amount,
        CASE n % 3 WHEN 0 THEN 'secret' ELSE '1' END AS note FROM generate_series(1, 60000) n;
    CREATE TABLE member (name, tenant) AS VALUES ('ann', 1), ('bo', 2); GRANT SELECT ON member TO PUBLIC;
    CREATE FUNCTION is_mine(t int) RETURNS bool LANGUAGE sql
        RETURN EXISTS (SELECT FROM member WHERE tenant = t AND name = current_user);
    CREATE FUNCTION is_let(t int) RETURNS bool LANGUAGE sql SECURITY DEFINER SET search_path = ''
        AS 'SELECT t IN (SELECT tenant FROM public.member WHERE name = session_user)';
    ALTER TABLE doc ENABLE ROW LEVEL SECURITY, OWNER TO keeper; GRANT SELECT ON doc TO staff;
    GRANT SELECT (amount) ON doc TO auditor";

const CONDITIONS: [&str; 6] = [
    "tenant = 1",
    "100 / (tenant + 1) = 50",
    "tenant IN (SELECT m.tenant FROM member m WHERE name = current_user)",
    "tenant = (SELECT min(m.tenant) FROM member m)",
    "is_mine(tenant)",
    "is_let(tenant)",
];

async fn start() -> (Cluster, Twins) {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql(SETUP).await;
    cluster.checkpoint().await;
    let ann = Twins::of(&cluster, "ann").await;
    (cluster, ann)
}

#[tokio::test]
async fn policies_and_roles_give_postgresqls_answers() {
    let (_cluster, ann) = start().await;
    ann.play(include_str!("row_security.sql")).await;
}

#[tokio::test]
async fn no_error_and_no_plan_tells_of_a_hidden_row() {
    let (_cluster, ann) = start().await;
    let probes = "SELECT count(*) FROM @ WHERE ? > 0 AND n < 600
SELECT count(*) FROM (SELECT n, ? AS x FROM @) s WHERE x = 1 AND n < 600
SELECT count(*) FROM @ JOIN member m ON m.tenant = ? AND n < 600
SELECT count(n) FROM member m LEFT JOIN @ ON ? = 1 AND n = 3
SELECT count(*) FROM @ WHERE n < 600 AND ? IN (SELECT m.tenant FROM member m)
SELECT name, (SELECT sum(?) FROM @ d WHERE d.tenant = m.tenant - 1 AND n < 600) FROM member m
SELECT name FROM member m WHERE EXISTS (SELECT FROM @ WHERE n < 600 AND ? = m.tenant)
WITH w AS (SELECT n, ? AS x FROM @ WHERE n < 600 GROUP BY 1, 2) SELECT count(*) FROM w a JOIN w b USING (n) WHERE a.x = 1 AND b.x = 1
SELECT count(*) FROM (SELECT n, ? AS x FROM @ UNION ALL SELECT 1, 1) s WHERE x = 1 AND n < 600
SELECT ?, sum(?) FROM @ GROUP BY 1 HAVING ? < 2";
    for condition in CONDITIONS {
        let hide = format!(
            "DROP POLICY IF EXISTS own ON doc; CREATE POLICY own ON doc USING ({condition}); DROP VIEW IF EXISTS shown;
            CREATE VIEW shown WITH (security_barrier) AS SELECT *, note::int AS number FROM doc WHERE {condition};
            GRANT SELECT ON shown TO ann"
        );
        answer(&ann.admin, &hide).await;
        // PostgreSQL itself may move a condition on this column down, with its cast.
        answer(
            &ann.columns,
            &probes.replace('@', "shown").replace('?', "number").replace('\n', ";"),
        )
        .await;
        for (source, probe) in [("doc", "note::int"), ("shown", "1 / amount")] {
            ann.play(&probes.replace('@', source).replace('?', probe)).await;
            let plan =
                format!("EXPLAIN ANALYZE SELECT count(*) FROM {source} WHERE note = 'secret'");
            let plan = answer(&ann.columns, &plan).await;
            let mut figures = plan.lines().skip(1).filter(|line| !line.ends_with(" ms"));
            assert!(!figures.any(|line| line.contains(char::is_numeric)), "{plan}");
        }
    }
}

#[tokio::test]
async fn todays_policies_hold_at_every_position() {
    let (cluster, Twins { admin, columns: ann, .. }) = start().await;
    let tenants = "SELECT string_agg(DISTINCT (n % 3)::text, '') FROM doc";
    answer(&ann, "SET tidemark.fallback = on").await;
    for (change, in_snapshot, in_the_past) in [
        ("ALTER POLICY own ON doc USING (tenant = 2)", "2", "2"),
        ("CREATE POLICY more ON doc AS RESTRICTIVE USING (tenant = 1)", "1", "1"),
        ("DROP POLICY own ON doc", "", ""),
        ("ALTER POLICY own ON doc USING (is_let(tenant))", "1", "0A000"),
        ("ALTER POLICY own ON doc USING (is_mine(tenant)); DELETE FROM member", "1", "0A000"),
        (
            "CREATE OR REPLACE FUNCTION is_mine(t int) RETURNS bool LANGUAGE sql RETURN false;
            ALTER POLICY own ON doc USING (is_mine(tenant))",
            "0A000",
            "0A000",
        ),
        ("ALTER POLICY own ON doc USING (to_tsvector(note) IS NULL)", "0A000", "0A000"),
        (
            "ALTER TABLE doc RENAME tenant TO t; ALTER TABLE doc RENAME amount TO tenant;
            ALTER POLICY own ON doc USING (tenant = 1)",
            "0A000",
            "0A000",
        ),
    ] {
        let open = "DROP POLICY IF EXISTS own ON doc; DROP POLICY IF EXISTS more ON doc; CREATE POLICY own ON doc USING (true)";
        answer(&admin, open).await;
        let past = cluster.position().await;
        assert_eq!(answer(&ann, &format!("{ONE_POSITION}; {tenants}")).await, "012");
        answer(&admin, change).await;
        let then = format!("BEGIN; SET LOCAL tidemark.read_at = '{past}';");
        for (start, expected) in [("", in_snapshot), (&then, in_the_past)] {
            let outcome = attempt(&ann, &format!("{start} {tenants}")).await;
            assert_eq!(
                outcome.unwrap_or_else(|(code, _)| code),
                expected,
                "{start} after {change}"
            );
            answer(&ann, "ROLLBACK").await;
        }
    }
}
