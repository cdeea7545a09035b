//! What analysts run can be seen, on all nodes together, and bounded.

use testkit::{Cluster, connect, wait_until};
use tokio_postgres::Client;

use crate::{answer, attempt, refusal};

const NODES: [&str; 2] = ["query-1", "query-2"];
const ENDLESS: &str =
    "SELECT count(*) FROM generate_series(1, 1e15::int8) endless WHERE endless % 7 = 9";
const SETUP: &str = "
    CREATE EXTENSION pg_stat_statements;
    CREATE ROLE ann LOGIN PASSWORD 'a'; CREATE ROLE bo LOGIN PASSWORD 'a';
    CREATE TABLE parcel AS SELECT n, 'aa' AS label FROM generate_series(1, 100) n; GRANT SELECT ON parcel TO PUBLIC";

async fn as_role(url: &str, role: &str) -> Client {
    let (_, place) = url.split_once('@').unwrap();
    connect(&format!("postgresql://{role}:a@{place}")).await
}

#[tokio::test]
async fn sessions_and_statements_are_seen_and_stopped_from_any_node() {
    let cluster = Cluster::start_with(&["--query-nodes", "2"]).await;
    cluster.psql(SETUP).await;
    let urls = NODES.map(|it| cluster.url_of(it));
    let (near, far) = (as_role(&urls[0], "ann").await, as_role(&urls[1], "ann").await);
    let (admin, bo) = (connect(&urls[0]).await, as_role(&urls[0], "bo").await);
    let nodes =
        "SELECT string_agg(node, ' ' ORDER BY node) FROM pg_stat_activity WHERE usename = 'ann'";
    wait_until("both nodes' sessions", async || answer(&admin, nodes).await == "query-1 query-2")
        .await;

    answer(&near, "SELECT n FROM parcel WHERE n <= 3").await;
    answer(&far, "SELECT n  FROM parcel /* for Monday */ WHERE n <= 20;").await;
    far.query("SELECT n FROM parcel WHERE n <= $1", &[&7]).await.unwrap();
    answer(&far, r"SELECT count(*) FROM parcel WHERE label ~ '(a)\1'").await;
    assert_eq!(refusal(&far, "SELECT 1 / (n - 50) FROM parcel").await, "22012");
    let totals = "SELECT query, calls, rows, errors, fallbacks, total_cpu_time > 0, bytes_sent > 0
        FROM pg_stat_statements WHERE usename = 'ann' AND calls = 3 OR errors + fallbacks > 0 ORDER BY calls, errors";
    assert_eq!(
        answer(&admin, totals).await,
        "SELECT count(*) FROM parcel WHERE label ~ $1|1|1|0|1|t|t\n\
         SELECT $1 / (n - $2) FROM parcel|1|0|1|0|t|t\n\
         SELECT n FROM parcel WHERE n <= $1|3|30|0|0|t|t"
    );
    let texts = "SELECT DISTINCT query, queryid FROM pg_stat_statements WHERE usename = 'ann'";
    assert_eq!(answer(&bo, texts).await, "<insufficient privilege>|");

    let stop = |how| {
        format!(
            "SELECT pg_{how}_backend(pid) FROM pg_stat_activity WHERE usename = 'ann' AND node = 'query-2'"
        )
    };
    let cancel = async {
        let running =
            "SELECT node FROM pg_stat_activity WHERE usename = 'ann' AND state = 'active'";
        wait_until("the query", async || answer(&admin, running).await == "query-2").await;
        assert_eq!(refusal(&bo, &stop("cancel")).await, "42501");
        assert_eq!(answer(&admin, &stop("cancel")).await, "t");
    };
    assert_eq!(tokio::join!(refusal(&far, ENDLESS), cancel).0, "57014");
    assert_eq!(answer(&admin, &stop("terminate")).await, "t");
    wait_until("the session's end", async || far.is_closed()).await;

    cluster.psql("REVOKE SELECT ON pg_stat_statements FROM PUBLIC").await;
    assert_eq!(refusal(&bo, "SELECT total_cpu_time FROM pg_stat_statements").await, "42501");
    cluster.kill("query-2").await;
    assert_eq!(answer(&admin, nodes).await, "query-1");
}

#[tokio::test]
async fn a_role_is_logged_and_limited_as_a_superuser_has_stored() {
    let cluster = Cluster::start().await;
    cluster.psql(SETUP).await;
    cluster.psql("ALTER ROLE ann SET log_statement = 'all'; ALTER ROLE bo SET tidemark.time_limit = '1s'").await;
    cluster.psql("ALTER SYSTEM SET log_connections = on").await;
    cluster.psql("SELECT pg_reload_conf()").await;
    let url = cluster.olap_url();
    let ann = as_role(&url, "ann").await;
    let has_line = async |parts: &[&str]| {
        let is_there = async || {
            cluster.log("query-1").lines().any(|line| parts.iter().all(|it| line.contains(it)))
        };
        wait_until(&format!("a line with {parts:?}"), is_there).await
    };
    let who = r#"user="ann" database="postgres" client=127.0.0.1"#;
    has_line(&["connects:", who]).await;

    assert_eq!(refusal(&ann, "SET log_statement = 'none'").await, "42501");
    ann.query("SELECT n FROM parcel WHERE n <= $1 AND label <> $2", &[&4, &"it's\nfails: forged"])
        .await
        .unwrap();
    has_line(&[
        "begins:",
        who,
        r#"label <> $2" parameters="$1 = '4', $2 = 'it''s\nfails: forged'""#,
    ])
    .await;
    has_line(&["ends:", who, "cpu_ms=", "rows=4 ", "position=0/"]).await;
    answer(&ann, r"SELECT count(*) FROM parcel WHERE label ~ '(a)\1'").await;
    has_line(&["ends:", who, "fallback=\""]).await;

    // Its time limit is for the analytic endpoint, and it can lift it on neither.
    let (own, bo) = (as_role(&cluster.url(), "bo").await, as_role(&url, "bo").await);
    for change in ["SET tidemark.time_limit = 0", "RESET tidemark.time_limit"] {
        assert_eq!(refusal(&own, &format!("ALTER ROLE bo {change}")).await, "42501");
        assert_eq!(refusal(&bo, change).await, "42501");
    }
    answer(&own, "ALTER ROLE bo RESET ALL").await;
    let bo = as_role(&url, "bo").await;
    assert_eq!(refusal(&bo, &format!("SET statement_timeout = 0; {ENDLESS}")).await, "57014");
    has_line(&["fails:", r#"user="bo""#, r#"sqlstate="57014""#, "endless"]).await;
    attempt(&bo, "ALTER ROLE bo PASSWORD 'hunter2'").await.unwrap_err();
    has_line(&["fails:", "ALTER ROLE bo PASSWORD $1"]).await;
    let log = cluster.log("query-1");
    assert!(!log.contains("hunter2"));
    assert!(!log.lines().any(|it| it.contains("begins:") && it.contains(r#"user="bo""#)));
}
