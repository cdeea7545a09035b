//! Generated queries over partitions and frames of many batches, with room to spare and with almost none.

use rand::SeedableRng;
use rand::rngs::StdRng;
use testkit::differential::generate::{Grammar, seeds};
use testkit::differential::{Endpoint, difference};

use crate::engine::Engine;
use crate::{reference, run};

/// Keys of every width, with their extremes, long common beginnings, and zeros at their ends.
const TABLE: &str = r"
    CREATE TABLE t AS SELECT id, nullif(h % 4, 3) few, nullif(h % 401, 7) many, nullif(h % 53 - 20, 0)::int2 small,
        CASE h % 31 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775808 WHEN 2 THEN NULL
            ELSE (h % 199 - 99) * 10000000000007 END::int8 wide,
        CASE WHEN id = 700 THEN 'NaN' WHEN h % 29 > 0 THEN h % 997 / 100.0 - 3 END::numeric(12, 2) n,
        ((h % 19 - 9) * 1e36 + h % 2)::numeric(38, 0) long_n, h % 89 / 8.0 free_n, nullif(h % 97, 5) / 3::float8 - 9 f,
        nullif(h % 7, 0) > 3 yes, nullif(repeat(chr(97 + h % 3), h % 5), 'bb') word,
        CASE WHEN h % 23 > 0 THEN 'the same words, ' || h % 2 || repeat(' and', h % 7) || h % 11 END phrase,
        md5(nullif(h % 503, 1)::text)::uuid u, substr('\x0000ff000000'::bytea, 1 + h % 3, h % 5) bytes,
        date '2000-01-20' - nullif(h % 41, 2) AS day, nullif(h % 61, 3) * interval '5 hours' span
    FROM generate_series(1, 1200) id, abs(hashint4(id)) h;
    ANALYZE t";

#[test]
fn joins_sorts_windows_and_whole_groups_get_postgresqls_answers_in_any_memory() {
    run(async || {
        let server = reference().await;
        let admin = server.connect("postgres").await.unwrap();
        admin.batch_execute("CREATE DATABASE spilling TEMPLATE template0").await.unwrap();
        let mut database = &server.connect("spilling").await.unwrap();
        database.batch_execute(TABLE).await.unwrap();
        let (grammar, mut differences) = (Grammar::new(include_str!("spilling.txt")), vec![]);
        let kinds = [(1, false), (3, false), (1, true), (4, true), (2, true)];
        for (turn, (threads, is_cramped)) in kinds.into_iter().enumerate() {
            let mut engine = Engine::with_threads(threads, is_cramped);
            engine.catch_up(database).await;
            for seed in seeds(500).skip(turn).step_by(kinds.len()) {
                let sql = grammar.draw("query", 0, &mut StdRng::seed_from_u64(seed));
                let (expected, actual) =
                    tokio::join!(database.ask(&sql), testkit::patiently(&sql, engine.ask(&sql)));
                assert_eq!(expected.code(), None, "{sql}: {expected:?}");
                differences.extend(difference(
                    &format!("{sql} -- seed {seed}"),
                    &expected,
                    &actual,
                ));
            }
            assert_eq!(engine.spills() > 0, is_cramped);
        }
        let (count, first) = (differences.len(), &differences[..differences.len().min(10)]);
        assert!(count == 0, "{count} differences:\n{}", first.join("\n"));
    })
}
