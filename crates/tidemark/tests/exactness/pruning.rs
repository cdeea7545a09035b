//! A scan skips files and row groups by their statistics, and never one that has a wanted row.

use testkit::Cluster;

const FILTERS: &str = "
    true
    n = 262145
    n IN (1, 399999, 400001, -5)
    n BETWEEN 131000 AND 140000 OR n > 399990
    n <> 7 AND n < 10
    n::bigint >= 399999
    n < 2.5
    small = 3 AND n > 300000
    at >= now() - interval '1 hour'
    at = 'infinity'
    at < '1000-01-01'
    at > '294250-01-01'
    at::date = '2001-01-01'
    amount > 100000
    amount = 'NaN'
    amount < 0.015
    word >= repeat('w', 40) || '399990'
    word = 'a'
    word IS NULL
    rare IS NOT NULL
    rare = 1
    rare <> 2
    small < 5 AND n > 0
    n >= small
    word > 'a'
    NOT (n > 5)";

async fn assert_same_answers(cluster: &Cluster) {
    for filter in FILTERS.trim().lines() {
        let query = format!("SELECT count(*), sum(n) FROM t WHERE {filter}");
        assert_eq!(cluster.olap(&query).await, cluster.psql(&query).await, "{filter}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statistics_skip_much_and_lose_nothing() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let setup = "
        CREATE TABLE t (n int, small smallint, at timestamptz, amount numeric(12, 2), word text, rare int);
        INSERT INTO t
        SELECT n, n % 5,
            CASE n WHEN 10 THEN 'infinity' WHEN 200000 THEN '-infinity' WHEN 140000 THEN '294260-01-01'
                ELSE now() - interval '7 seconds' * (400000 - n) - interval '3.5 seconds' END,
            CASE n WHEN 20 THEN 'NaN' ELSE n / 100.0 END, repeat('w', 40) || n, CASE n WHEN 270000 THEN 1 END
        FROM generate_series(1, 400000) n;
        DELETE FROM t WHERE at BETWEEN now() - interval '1 hour' AND now() - interval '50 minutes'";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let second = "UPDATE t SET word = NULL WHERE n % 1000 = 1; INSERT INTO t VALUES (-5)";
    cluster.psql(&format!("BEGIN; {second}; COMMIT")).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    let plan = async |filter: &str| {
        cluster.olap(&format!("EXPLAIN ANALYZE SELECT count(*) FROM t WHERE {filter}")).await
    };
    testkit::wait_until("the query node to read the cut", async || {
        plan("n = -5").await.contains("files=1 of 2, tail_rows=0")
    })
    .await;
    // Of four row groups, the first is read for its infinity and the second for its far year.
    let recent = plan("at >= now() - interval '1 minute'").await;
    assert!(recent.contains("row_groups_read=3"), "{recent}");
    let early = plan("n < 100000").await;
    assert!(early.contains("row_groups_read=2"), "{early}");
    assert_same_answers(&cluster).await;

    for change in [
        "DELETE FROM t WHERE n % 3 = 0; UPDATE t SET word = 'a', n = n + 2 WHERE n > 399990",
        "ALTER TABLE t ALTER amount TYPE numeric, DROP rare, ADD rare int DEFAULT 1",
    ] {
        cluster.psql(change).await;
        assert_same_answers(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_rows_in_old_pages_are_read_without_their_row_groups() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let rows = "SELECT n, '2026-01-01'::timestamptz + n * interval '40 seconds' AS at, n % 7 AS kind, repeat('x', 90) || n AS label";
    // Vacuums make room in every page, and then come two waves of new rows, and old ones that have moved.
    let setup = [
        format!(
            "CREATE TABLE t WITH (autovacuum_enabled = off) AS {rows} FROM generate_series(1, 400000) n"
        ),
        "DELETE FROM t WHERE n % 40 = 0".into(),
        "VACUUM t".into(),
        format!("INSERT INTO t {rows} FROM generate_series(900001, 909000) n"),
        "DELETE FROM t WHERE n % 40 = 1 AND n < 900000".into(),
        "VACUUM t".into(),
        "UPDATE t SET label = upper(label) WHERE n BETWEEN 1000 AND 2000".into(),
        format!(
            "INSERT INTO t {rows} FROM generate_series(1900001, 1908000) n ORDER BY md5(n::text)"
        ),
    ];
    for step in setup {
        cluster.psql(&step).await;
    }
    cluster.compact().await;
    cluster.hold_transcoder();
    let read = async |query: &str| {
        let plan =
            cluster.olap(&format!("SET tidemark.keep_totals = off; EXPLAIN ANALYZE {query}")).await;
        let (_, rest) = plan.split_once("row_groups_read=").unwrap_or_else(|| panic!("{plan}"));
        rest[..rest.find(|it: char| !it.is_ascii_digit()).unwrap()].parse::<u32>().unwrap()
    };
    let newest = "SELECT count(*) FROM t WHERE at > '2028-01-01'";
    testkit::wait_until("the query node to read the images", async || read(newest).await <= 1)
        .await;
    assert!(read("SELECT sum(n) FROM t").await >= 4);
    for filter in ["at::date = '2026-04-01'", "at::date = '2027-02-23'", "n = 905000", "n = 300002"]
    {
        assert!(read(&format!("SELECT max(label) FROM t WHERE {filter}")).await <= 2, "{filter}");
    }

    let filters = [
        "at > '2028-01-01'",
        "at > '2028-05-31'",
        "at BETWEEN '2027-02-22' AND '2028-05-31'",
        "at > '2026-06-01'",
        "at < '2026-01-02' OR at > '2028-06-01'",
        "at >= '2027-02-23' AND at < '2027-02-24' AND kind <> 3",
        "at > '2027-01-01' OR at IS NULL",
        "n > 1904000 AND label LIKE '%7'",
    ];
    for change in [
        "SELECT",
        "DELETE FROM t WHERE n > 900000 AND n % 3 = 0; UPDATE t SET at = NULL WHERE n % 1000 = 7",
        "ALTER TABLE t DROP kind, ADD kind int DEFAULT 4",
    ] {
        cluster.psql(change).await;
        let mut queries = vec![
            "SELECT max(at), min(at) FROM t".to_owned(),
            "SELECT * FROM t WHERE at IS NOT NULL ORDER BY at DESC LIMIT 20".to_owned(),
            "SELECT count(*) FROM t JOIN generate_series(903000, 904000) n USING (n)".to_owned(),
        ];
        for filter in filters {
            queries.push(format!(
                "SELECT kind, count(*), sum(n) FROM t WHERE {filter} GROUP BY 1 ORDER BY 1"
            ));
            queries.push(format!(
                "SELECT sum(length(label) * n::int8), max(label), min(at) FROM t WHERE {filter}"
            ));
        }
        for query in queries {
            let expected = cluster.psql(&query).await;
            // Totals are made at the second time, and moved from then on.
            for _ in 0..2 {
                assert_eq!(cluster.olap(&query).await, expected, "{query}, after {change}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_file_fails_the_queries_that_need_it_by_name() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.stop_node("query-1").await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.checkpoint().await;
    let mut objects = crate::published::table_objects(&cluster).await.into_keys();
    let file = objects.find(|path| path.extension().is_some_and(|it| it == "parquet")).unwrap();
    let mut contents = std::fs::read(&file).unwrap();
    contents[100] ^= 1;
    std::fs::write(&file, contents).unwrap();
    cluster.psql("CREATE TABLE other AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.start_node("query-1").await;
    cluster.wait_until_whole().await;

    assert_eq!(cluster.olap("SELECT n FROM other").await, "1");
    let error =
        cluster.connect_olap().await.simple_query("SELECT sum(n) FROM t").await.unwrap_err();
    let message = error.as_db_error().unwrap().message();
    assert!(message.contains(file.file_name().unwrap().to_str().unwrap()), "{message}");
}
