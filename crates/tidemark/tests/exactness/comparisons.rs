//! With its default settings, another engine gives PostgreSQL's answer to a query, or an error.

use testkit::Cluster;

use crate::outside::{OFTEN, ask, check, check_compacted};

async fn rewrites(cluster: &Cluster) -> f64 {
    cluster.metric("pageserver-1", "tidemark_lake_rewritten_tables_total").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_numeric_with_no_precision_is_a_decimal_wherever_its_values_fit() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE DOMAIN amount AS numeric;
        CREATE TABLE booking AS SELECT n % 3 AS lane, (n * 4.5)::numeric(10, 2) AS price FROM generate_series(1, 80) n;
        CREATE TABLE revenue AS SELECT lane, sum(price) AS total, avg(price) / 1000 AS ratio,
            sum(price)::amount AS own, array_agg(price * 1) AS prices, (1e30 * lane)::numeric(78, 0) AS wei
        FROM booking GROUP BY lane;
        INSERT INTO revenue VALUES (3, 900, 1, 900, '{1.5, NULL}', 9)";
    cluster.psql(setup).await;
    let queries = [
        "SELECT max(total), max(ratio), max(own), max(prices[1]), max(wei), sum(total * lane) FROM revenue",
        "SELECT lane FROM revenue WHERE total > 1000 ORDER BY total DESC",
    ];
    let exact = "SELECT total::text, ratio::text, prices::text FROM revenue ORDER BY lane, 1";
    for (change, expected_rewrites) in [
        ("SELECT", 0.0),
        ("INSERT INTO revenue (lane, total) VALUES (4, 7.5000000)", 0.0),
        ("INSERT INTO revenue (lane, total) VALUES (5, 99999.000000125)", 1.0),
        ("INSERT INTO revenue (lane, total) VALUES (6, 0.000000000625)", 1.0),
    ] {
        cluster.psql(change).await;
        cluster.checkpoint().await;
        ask(&cluster, &queries).await;
        assert_eq!(rewrites(&cluster).await, expected_rewrites, "{change}");
        cluster.compact().await;
        assert_eq!(cluster.olap(exact).await, cluster.psql(exact).await);
    }

    cluster
        .psql("INSERT INTO revenue (lane, total) VALUES (7, 1e36), (7, 'NaN'), (7, 1e-50)")
        .await;
    check_compacted(&cluster).await;
    ask(&cluster, &["SELECT max(total) FROM revenue -- total__partial"]).await;
    assert_eq!(cluster.olap(exact).await, cluster.psql(exact).await);
    cluster.psql("DELETE FROM revenue WHERE lane = 7").await;
    cluster.checkpoint().await;
    ask(&cluster, &queries).await;
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_numeric_is_not_rounded_beside_one_of_another_scale() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let queries = [
        "SELECT coalesce(offer, price), least(offer, share), coalesce(offer, 0.25) FROM item ORDER BY price",
        "SELECT price FROM item UNION ALL SELECT offer FROM item UNION ALL SELECT share FROM item ORDER BY 1",
        "SELECT count(*) FROM item WHERE price IN (SELECT offer FROM item)",
        "SELECT coalesce(offers[1], price) FROM item ORDER BY price",
    ];
    let exact = "SELECT price::text, offer::text, offers::text FROM item ORDER BY 1";
    for change in [
        "CREATE TABLE item (price numeric, offer numeric, share numeric, offers numeric[]) PARTITION BY RANGE (price);
         CREATE TABLE cheap PARTITION OF item FOR VALUES FROM (0) TO (10);
         CREATE TABLE dear PARTITION OF item DEFAULT;
         INSERT INTO item VALUES (9.99, NULL, 1 / 3.0, NULL), (24.50, 10, NULL, '{10}')",
        "INSERT INTO item VALUES (30, 9999, NULL, '{10000}')",
        "INSERT INTO item VALUES (40, -1e17)",
        "UPDATE item SET offer = 1e37 WHERE price = 40",
        "DELETE FROM item WHERE price = 40",
    ] {
        cluster.psql(change).await;
        cluster.compact().await;
        check(&cluster).await;
        assert_eq!(cluster.olap(exact).await, cluster.psql(exact).await);
        // No decimal holds that beside a fraction.
        if !change.contains("1e37") {
            ask(&cluster, &queries).await;
        }
    }
    cluster.assert_no_image_was_refused();
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_product_of_numerics_is_not_rounded_beside_another() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster
        .psql("CREATE TABLE sale AS SELECT 19.99 AS price, 3::numeric AS pieces, 0.0825 AS cut")
        .await;
    cluster.checkpoint().await;
    let queries = [
        "SELECT CASE WHEN pieces > 5 THEN price * pieces ELSE price * pieces * (1 - cut) END FROM sale",
        "SELECT pieces FROM sale WHERE pieces < 3.4 AND price < 999999999",
    ];
    ask(&cluster, &queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_columns_are_read_at_once_if_no_other_has_a_name_that_they_gave_up() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE EXTENSION citext; CREATE TYPE level AS ENUM ('low', 'high');
        CREATE TABLE ticket (id int, level level, email citext, doc jsonb) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF ticket DEFAULT; INSERT INTO ticket VALUES (1, 'low', 'A@b');
        CREATE TABLE closed AS TABLE ticket; CREATE VIEW named AS SELECT level::text FROM ticket";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let queries = [
        "SELECT * FROM ticket",
        "SELECT * FROM first JOIN closed USING (id)",
        "SELECT id FROM ticket WHERE level IN (SELECT level FROM closed) -- level__text",
    ];
    ask(&cluster, &queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_a_column_has_given_up_cannot_be_read() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = r#"
        CREATE EXTENSION ltree; CREATE DOMAIN weights AS numeric[]; CREATE TYPE level AS ENUM ('low', 'high');
        CREATE TABLE visit AS SELECT date '2026-01-02' AS day, date '2026-01-02' AS last, 'high' AS level, 5 AS n;
        CREATE TABLE closed AS SELECT date 'infinity' AS day, date 'infinity' AS last, 1 AS "N", 2 AS n, 3 AS id;
        CREATE TABLE book AS SELECT ltree 'a.b' AS shelf, '{english}'::regconfig[] AS languages,
            ARRAY['{1.0}'::weights] AS boxes, 'low'::level, 1 AS id"#;
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let queries = [
        "SELECT count(*) FROM visit WHERE day IN (SELECT day FROM closed) -- day__partial",
        "SELECT count(*) FROM visit WHERE EXISTS (SELECT 1 FROM closed WHERE last::text < 'a') -- last__partial",
        "SELECT count(*) FROM visit WHERE n NOT IN (SELECT n FROM closed) -- n__4",
        "SELECT count(*) FROM visit WHERE EXISTS (SELECT 1 FROM book WHERE level = 'high') -- level__text",
        "SELECT count(*) FROM closed WHERE day IS NULL -- day__partial",
        "SELECT count(last) FROM closed -- last__partial",
        "SELECT count(*) FROM book WHERE level IS NULL -- level__text",
        "SELECT count(*) FROM book WHERE level IS NOT NULL -- level__text",
        "SELECT count(level) FROM book -- level__text",
        "SELECT max(level)::text FROM book -- level__text",
        "SELECT count(*) FROM book WHERE shelf::text LIKE 'a.%' -- shelf__bytes",
        "SELECT languages::text FROM book -- languages__bytes",
        "SELECT count(DISTINCT boxes) FROM book -- boxes__text",
        "SELECT closed.id, book.id FROM closed, book",
    ];
    ask(&cluster, &queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_and_heirs_agree_on_a_scale() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    for change in [
        "CREATE TABLE parted (k int, v numeric) PARTITION BY LIST (k);
         CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
         CREATE TABLE two PARTITION OF parted FOR VALUES IN (2);
         INSERT INTO parted VALUES (1, 900), (2, 12000.5);
         CREATE TABLE mother AS SELECT 1.5 AS v; CREATE TABLE father AS SELECT 10.25 AS v;
         CREATE TABLE heir () INHERITS (mother, father); INSERT INTO heir VALUES (9)",
        "INSERT INTO parted VALUES (1, 0.123456); INSERT INTO mother VALUES (1 / 3.0)",
        "CREATE TABLE three AS SELECT 3 AS k, 1e-15 AS v;
         ALTER TABLE parted ATTACH PARTITION three FOR VALUES IN (3)",
    ] {
        cluster.psql(change).await;
        cluster.checkpoint().await;
        let all = ["parted", "mother", "father"].map(|it| format!("SELECT v FROM {it} ORDER BY v"));
        ask(&cluster, &all.each_ref().map(String::as_str)).await;
        cluster.compact().await;
        cluster.assert_no_image_was_refused();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn values_compare_as_in_postgresql_or_are_not_under_their_columns_name() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = "
        CREATE EXTENSION citext; CREATE DOMAIN code AS char(6);
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE client (segment char(10), code code, loose bpchar, codes char(3)[], fee money,
            id uuid, ids uuid[], email citext, name text COLLATE caseless, wait interval);
        INSERT INTO client VALUES
            ('RETAIL', 'RETAIL', 'é  ', '{a, NULL}', 900, gen_random_uuid(), ARRAY[gen_random_uuid()], 'A@b', 'Al', '9 days'),
            ('TRADE', '', 'é', '{abc}', 12000, gen_random_uuid(), NULL, 'a@b', 'AL', '10 days');
        CREATE TYPE pair AS (a numeric, b text);
        CREATE TABLE parcel AS SELECT jsonb_build_object('kg', n) AS doc, numrange(n, 2) AS span, (n, 'a')::pair AS pair,
            inet '::A' AS host, timetz '10:00Z' AS due, json_build_object('kg', 1) AS raw, B'101' AS flags
        FROM unnest('{1, 1.0}'::numeric[]) n";
    cluster.psql(setup).await;
    check(&cluster).await;
    let queries = [
        "SELECT count(*) FROM client WHERE segment = 'RETAIL' AND codes[1] = 'a'",
        "SELECT count(*) FROM client a JOIN client b ON a.segment = b.code",
        "SELECT count(DISTINCT loose), max(fee)::numeric FROM client",
        "SELECT count(DISTINCT email) FROM client -- email__text",
        "SELECT count(*) FROM client WHERE name = 'AL' -- name__text",
        "SELECT max(wait) FROM client -- wait__text",
        "SELECT count(DISTINCT doc) FROM parcel -- doc__text",
        "SELECT count(DISTINCT span) FROM parcel -- span__text",
        "SELECT count(DISTINCT pair) FROM parcel -- pair__text",
        "SELECT count(*) FROM parcel WHERE host = '::A' -- host__text",
        "SELECT count(*) FROM parcel WHERE due = '10:00Z' -- due__text",
        "SELECT raw->>'kg' FROM parcel WHERE flags = '101'",
    ];
    ask(&cluster, &queries).await;
    cluster.compact().await;
    cluster.assert_no_image_was_refused();
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn names_are_not_taken_for_others() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let setup = r#"
        CREATE TABLE "Stock" AS SELECT 1 AS n; CREATE TABLE stock AS SELECT 2 AS n;
        CREATE SCHEMA "Acme" CREATE TABLE t (n int); CREATE SCHEMA acme CREATE TABLE t (n int);
        CREATE TABLE pair AS SELECT 1 AS "N", 2 AS n, 3 AS other;
        CREATE TABLE delay AS SELECT interval '1 day' AS "Wait", 2 AS wait;
        CREATE SCHEMA "Old Data" CREATE TABLE "Order Lines" (n int);
        CREATE TABLE "a+b" (plus int); CREATE TABLE "a b" (space int)"#;
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let queries = [
        r#"SELECT a.n, b.n FROM "Stock" a, stock b -- differs only in case"#,
        "SELECT n FROM acme.t -- differs only in case",
        "SELECT n FROM pair -- n__2",
        r#"SELECT "Wait" FROM delay -- wait__2"#,
        "SELECT other FROM pair",
        r#"SELECT plus, space FROM "a+b", "a b""#,
    ];
    ask(&cluster, &queries).await;

    // As Iceberg's Java client asks.
    let status = cluster.status().await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let load = async |schema: &str, table: &str| {
        let url = status.catalog_url.as_ref().unwrap();
        let request = client.get(format!("{url}/v1/5/namespaces/{schema}/tables/{table}"));
        let answer = request.bearer_auth(&status.catalog_token).send().await;
        answer.unwrap().text().await.unwrap()
    };
    assert!(load("Old+Data", "Order+Lines").await.contains("metadata-location"));
    assert!(load("public", "a%2Bb").await.contains("plus"));
    assert!(load("public", "a+b").await.contains("space"));
    assert!(load("public%1Fpair", "snapshots").await.contains("NoSuchTableException"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_warehouse_is_not_read_under_a_name_that_it_has_lost() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql("CREATE DATABASE app").await;
    cluster.checkpoint().await;
    let (status, client) = (cluster.status().await, reqwest::Client::builder().no_proxy());
    let (url, client) = (status.catalog_url.as_ref().unwrap(), client.build().unwrap());
    let get = async |path: &str| {
        let request = client.get(format!("{url}/v1/{path}")).bearer_auth(&status.catalog_token);
        request.send().await.unwrap().text().await.unwrap()
    };
    let config: serde_json::Value = get("config?warehouse=app").await.parse().unwrap();
    let schemas = format!("{}/namespaces", config["overrides"]["prefix"].as_str().unwrap());
    assert!(get(&schemas).await.contains("public"));
    cluster.psql("ALTER DATABASE app RENAME TO retired").await;
    cluster.checkpoint().await;
    assert!(get(&schemas).await.contains("renamed to retired"));
}
