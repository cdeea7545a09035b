//! Users' functions in SQL are computed by the engine, and extensions do not keep other queries from it.

use rand::prelude::*;
use testkit::Cluster;

use crate::twins::Twins;

const CALLS: [&str; 13] = [
    "plus(?)",
    "plus(?, ?)",
    "first(?, ?)",
    "zeroed(?)",
    "ratio(?, ?)",
    "days(?)",
    "latest(?)",
    "scaled(?, ?)",
    "least_scaled(?)",
    "or_day(?, ?)",
    "coalesce(?, ?)",
    "CASE WHEN ? > 1 THEN ? END",
    "(SELECT max(u)::int FROM upto(k) u)",
];
const LEAVES: [&str; 5] = ["k", "k", "k % 3", "0", "NULL::int"];
/// Each `@` stands for the same expression.
const QUERIES: [&str; 7] = [
    "SELECT n, @, ? FROM few",
    "SELECT @, count(*) FROM sale GROUP BY @",
    "SELECT sum(@), count(*) FROM sale WHERE ? > 1",
    "SELECT k, @ FROM few GROUP BY ROLLUP (k) HAVING ? IS DISTINCT FROM 2",
    "SELECT n, usd FROM few LEFT JOIN rate ON day = @",
    "SELECT n, sum(@) OVER (PARTITION BY ? ORDER BY n) FROM few ORDER BY n",
    "SELECT n FROM few WHERE EXISTS (SELECT FROM rate WHERE day = @)",
];

fn filled(template: &str, depth: usize, random: &mut StdRng) -> String {
    let mut parts = template.split('?');
    let first = parts.next().unwrap().to_owned();
    parts.fold(first, |text, part| {
        let choices = if random.random_range(0..3) < depth { &LEAVES[..] } else { &CALLS };
        text + &filled(choices.choose(random).unwrap(), depth + 1, random) + part
    })
}

#[tokio::test]
async fn listed_and_generated_calls_get_postgresqls_answers() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql("CREATE ROLE ann LOGIN PASSWORD 'x'").await;
    let ann = Twins::of(&cluster, "ann").await;
    ann.play(include_str!("functions.sql")).await;

    cluster.checkpoint().await;
    let query = |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        filled(QUERIES.choose(random).unwrap(), 0, random).replace('@', &filled("?", 0, random))
            + "\n"
    };
    ann.play(&String::from_iter(testkit::differential::generate::seeds(150).map(query))).await;
}

#[tokio::test]
async fn extensions_leave_to_the_engine_what_does_not_use_them() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql("CREATE ROLE ann LOGIN PASSWORD 'x'").await;
    Twins::of(&cluster, "ann").await.play(include_str!("extensions.sql")).await;
}
