//! The planner's rules against the row store, on tables that are large enough for parallel plans.

use rand::SeedableRng;
use rand::rngs::StdRng;
use testkit::Cluster;
use testkit::differential::generate::{Grammar, seeds};

use crate::answer;
use crate::totals::sorted;

fn rows(from: u32, to: u32) -> String {
    format!(
        "SELECT nullif(k, 0) k, j::int8, nullif(repeat('name ', 1 + k % 4 / 3 * 2 * sign(k / 9)::int) || k, 'name 9') s,
                nullif(j % 9973 / 100.0, 1)::numeric(12, 2) n
         FROM generate_series({from}, {to}) j, LATERAL (SELECT abs(hashint4(j)) % 3000) _ (k)"
    )
}

/// Makes the tables of `plans.txt`, and gives a session on the row store that is quick with its queries.
pub async fn load(cluster: &Cluster) -> tokio_postgres::Client {
    let tables = format!(
        "CREATE TABLE fact AS {}; CREATE TABLE dim AS {};
         CREATE TABLE parted (LIKE fact) PARTITION BY RANGE (j);
         CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (500);
         CREATE TABLE new PARTITION OF parted DEFAULT; INSERT INTO parted {};
         CREATE INDEX ON fact (k); CREATE INDEX ON dim (k); ANALYZE",
        rows(1, 540_000),
        rows(1, 2500),
        rows(1, 30_000),
    );
    cluster.psql(&tables).await;
    cluster.checkpoint().await;
    let changes = "UPDATE fact SET k = k + 1 WHERE j % 311 = 0; DELETE FROM fact WHERE j % 997 = 0;
        UPDATE fact SET n = 'NaN' WHERE j = 400001; UPDATE dim SET j = -j WHERE k % 100 = 1";
    cluster.psql(changes).await;
    let oracle = cluster.connect().await;
    answer(&oracle, "SET jit = off; SET work_mem = '200MB'; SET enable_nestloop = off").await;
    oracle
}

#[tokio::test]
async fn generated_joins_subqueries_and_groupings_get_the_row_stores_answers() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let (oracle, reader) = (load(&cluster).await, cluster.connect_olap().await);
    answer(&reader, "SET tidemark.max_wait = '2min'").await;
    let grammar = Grammar::new(include_str!("plans.txt"));
    for seed in seeds(80) {
        let sql = grammar.draw("query", 9, &mut StdRng::seed_from_u64(seed));
        let (expected, ours) = tokio::join!(sorted(&oracle, &sql), sorted(&reader, &sql));
        assert!(expected.is_ok(), "{sql}: {expected:?}");
        assert!(ours == expected, "seed {seed}: {sql}: {:?}", ours.err());
    }
}
