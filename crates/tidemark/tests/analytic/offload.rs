//! `tidemark.offload`: what is stored is PostgreSQL's answer, whichever node has computed it.

use testkit::{Cluster, connect, wait_until};
use tokio_postgres::Client;

use crate::{answer, attempt, query_metric};

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('calm', 'rough'); CREATE DOMAIN weight AS numeric(9, 2);
    CREATE TABLE booking AS SELECT n AS id, n % 7 AS lane, (n / 7.0)::weight AS amount, n / 3::float8 AS share,
        timestamptz '2024-01-01 00:00+00' + n * interval '7 minutes' AS at, nullif('für ' || n % 5, 'für 0')::varchar(9) AS note,
        (enum_range(NULL::mood))[1 + n % 2] AS sea, ARRAY[n, NULL] AS legs, jsonb_build_object('n', n) AS extra FROM generate_series(1, 3000) n;
    CREATE VIEW swapped AS SELECT id AS a, lane AS b FROM booking WHERE at < now();
    ALTER VIEW swapped RENAME a TO c; ALTER VIEW swapped RENAME b TO a; ALTER VIEW swapped RENAME c TO b;
    CREATE TABLE secret AS SELECT 1 AS n; CREATE VIEW lent AS TABLE secret;
    CREATE TABLE tenants AS SELECT generate_series(1, 9) AS n; ALTER TABLE tenants ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON tenants USING (n = current_setting('app.tenant')::int); CREATE TABLE parent (n int);
    CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('app.tenant')$$;
    CREATE ROLE jobs; GRANT ALL ON SCHEMA public TO jobs; GRANT ALL ON booking, swapped, lent, tenants TO jobs;
    ALTER TABLE parent OWNER TO jobs;
    ALTER DATABASE postgres SET tidemark.read_at = 'available'";

const SESSION: &str = "SET ROLE jobs; SET timezone = 'Asia/Tokyo'; SET datestyle = 'SQL, DMY'; SET extra_float_digits = -3;
    SET intervalstyle = sql_standard; SET app.tenant = 3";

const BY_NODE: [&str; 8] = [
    "SELECT x.id, x.old FROM (SELECT a.lane AS id, id AS old FROM booking a FULL JOIN booking b USING (id) ORDER BY old LIMIT 9) x",
    "SELECT * FROM booking",
    "SELECT at::date AS day, sum(amount), max(at::text) AS last, min(share::text) AS least FROM booking GROUP BY 1",
    "SELECT note FROM booking WHERE share > 100.123456789::float8 AND at + '-1 day +2 hours'::interval > '02/01/2024' ORDER BY id DESC LIMIT 9",
    "SELECT a, sum(b) FROM swapped GROUP BY a",
    "WITH lanes AS (SELECT DISTINCT lane FROM booking) SELECT lane, 'x' AS tag FROM lanes UNION ALL SELECT 9, current_user",
    "SELECT lane, count(*) FILTER (WHERE at < current_timestamp AND at::date < current_date) FROM booking GROUP BY ROLLUP (1)",
    "SELECT id, rank() OVER (PARTITION BY sea ORDER BY id) FROM booking b WHERE EXISTS (SELECT FROM booking WHERE id = b.id * 2)",
];

/// Each after what comes before it in its transaction.
const BY_PRIMARY: [(&str, &str); 9] = [
    ("DELETE FROM booking WHERE lane = 1", "SELECT count(*) FROM booking"),
    ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM booking"),
    ("SET LOCAL client_encoding = LATIN1", "SELECT count(*), max(note) FROM booking"),
    ("", "SELECT * FROM tenants"),
    ("", "SELECT * FROM lent"),
    ("", "SELECT * FROM parent"),
    ("", "SELECT max(id) || tenant() FROM booking"),
    ("", "SELECT b FROM booking b WHERE id < 3"),
    ("", "SELECT count(*) FROM booking WHERE note ~ '(r) \\1'"),
];

/// What the statement leaves in `result`, and how many rows query nodes have sent for it.
async fn stored(
    cluster: &Cluster,
    client: &Client,
    first: &str,
    statement: &str,
    is_on: bool,
) -> (String, f64) {
    let before = query_metric(cluster, "rows_sent_total").await;
    answer(client, &format!("BEGIN; {first}; SET LOCAL tidemark.offload = {is_on}; {statement}"))
        .await;
    let rows = "SET LOCAL client_encoding = UTF8; SET LOCAL extra_float_digits = 3; SELECT r::text FROM result r ORDER BY 1;
        SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'result'::regclass ORDER BY attnum; ROLLBACK";
    (answer(client, rows).await, query_metric(cluster, "rows_sent_total").await - before)
}

async fn compare(
    cluster: &Cluster,
    client: &Client,
    first: &str,
    statement: &str,
    is_by_node: bool,
) {
    let (right, _) = stored(cluster, client, first, statement, false).await;
    let (got, sent) = stored(cluster, client, first, statement, true).await;
    assert_eq!(got, right, "{statement}");
    assert_eq!(sent > 0.0, is_by_node, "{first}; {statement}");
}

async fn stores_postgresqls_rows(cluster: Cluster) {
    cluster.psql(SCHEMA).await;
    let client = connect(&cluster.url()).await;
    answer(&client, SESSION).await;
    answer(&client, "CREATE TEMP TABLE child () INHERITS (parent); INSERT INTO child VALUES (1)")
        .await;
    let by_node = BY_NODE.map(|query| ("", query, true));
    for (first, query, is_by_node) in
        by_node.into_iter().chain(BY_PRIMARY.map(|it| (it.0, it.1, false)))
    {
        let create = format!("CREATE TABLE result AS {query}");
        compare(&cluster, &client, first, &create, is_by_node).await;
        answer(&client, &format!("{create} WITH NO DATA")).await;
        compare(&cluster, &client, first, &format!("INSERT INTO result {query}"), is_by_node).await;
        let view = format!("CREATE MATERIALIZED VIEW result AS {query}");
        answer(&client, "DROP TABLE result").await;
        compare(&cluster, &client, first, &view, is_by_node).await;
        answer(&client, &view).await;
        compare(&cluster, &client, first, "REFRESH MATERIALIZED VIEW result", is_by_node).await;
        answer(&client, "DROP MATERIALIZED VIEW result").await;
    }

    answer(&client, "CREATE TABLE result (place serial, n numeric(9, 1), day date, is_now bool);
        PREPARE fill (int) AS INSERT INTO result (n) SELECT id FROM booking WHERE lane = $1 ORDER BY id DESC").await;
    let inserts = [
        "EXECUTE fill (2)",
        "WITH few AS (SELECT * FROM booking WHERE id < 9) INSERT INTO result (day, n) SELECT '2024-02-03', share FROM few ORDER BY id",
        "DO $$DECLARE most int = 5; BEGIN INSERT INTO result (n) SELECT id FROM booking WHERE id < most ORDER BY id; END$$",
        "INSERT INTO result (n) SELECT extract(epoch FROM now()) % 1000 FROM booking WHERE id = 1;
            UPDATE result SET is_now = n = round(extract(epoch FROM now()) % 1000, 1), n = NULL",
    ];
    for insert in inserts {
        let mut outcomes = vec![];
        for is_on in [true, false] {
            answer(&client, "TRUNCATE result RESTART IDENTITY").await;
            outcomes.push(stored(&cluster, &client, "", insert, is_on).await);
        }
        assert_eq!(outcomes[0].0, outcomes[1].0, "{insert}");
        assert!(outcomes[0].1 > 0.0 && outcomes[1].1 == 0.0, "{insert}: {outcomes:?}");
    }

    answer(&client, "SET tidemark.offload = on").await;
    for (query, code) in
        [("SELECT * FROM secret", "42501"), ("SELECT 1 / (id - 2999) FROM booking", "22012")]
    {
        assert_eq!(
            attempt(&client, &format!("CREATE TABLE bad AS {query}")).await.unwrap_err().0,
            code
        );
    }
    // Each copy has the commit of a moment ago.
    for count in 1..=20 {
        answer(&client, "INSERT INTO booking (id) VALUES (-1)").await;
        answer(&client, "TRUNCATE result").await;
        answer(&client, "INSERT INTO result (n) SELECT count(*) FROM booking WHERE id = -1").await;
        assert_eq!(answer(&client, "SELECT n::int FROM result").await, count.to_string());
    }
}

#[tokio::test]
async fn what_is_stored_is_postgresqls_answer() {
    stores_postgresqls_rows(Cluster::start().await).await
}

#[tokio::test]
async fn what_is_stored_is_the_answer_of_postgresql_18() {
    stores_postgresqls_rows(Cluster::start_with(&["--postgres", "18"]).await).await
}

#[tokio::test]
async fn a_cancel_ends_the_nodes_query_and_the_primary_stands_in_for_a_node_that_is_gone() {
    let cluster = Cluster::start().await;
    let manual =
        include_str!("../../../../docs/sql.md").split_once("## Keeping a result").unwrap().1;
    let example = manual.split("```").nth(1).unwrap().strip_prefix("sql").unwrap();
    cluster.psql("CREATE TABLE booking AS SELECT n % 100 AS lane, n / 7.0 AS amount FROM generate_series(1, 50000) n").await;
    let client = connect(&cluster.url()).await;
    let before = query_metric(&cluster, "rows_sent_total").await;
    for statement in example.split(';') {
        answer(&client, statement).await;
    }
    assert_eq!(query_metric(&cluster, "rows_sent_total").await - before, 100.0);

    let endless = "CREATE TABLE never AS SELECT count(*) FROM booking a, booking b, booking c WHERE a.lane + b.lane <> c.lane";
    let is_running = async || {
        let running = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%booking' || ' c%'";
        cluster.olap(running).await == "1"
    };
    let cancel = async {
        wait_until("the node runs the query", is_running).await;
        client.cancel_token().cancel_query(tokio_postgres::NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(attempt(&client, endless), cancel).0.unwrap_err().0, "57014");
    wait_until("the node's query has ended", async || !is_running().await).await;

    cluster.tidemark(&["node", "stop", "query-1"]).await;
    answer(&client, "INSERT INTO revenue SELECT lane, sum(amount) FROM booking GROUP BY 1").await;
    assert_eq!(
        answer(&client, "SELECT count(*), count(DISTINCT revenue) FROM revenue").await,
        "200|100"
    );
}
