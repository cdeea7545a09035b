//! The same conversations with the primary itself and through the pool must get the same answers,
//! message for message, while other sessions do their best to get in the way.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::Cluster;

use crate::stage::{Company, assert_has_batched, differences, start, transcript};

const CONVERSATIONS: &str = include_str!("conversations.txt");
const TENANTS: &str = include_str!("tenants.txt");

const FRESH_START: &str = "
    DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC;
    ALTER ROLE visitor RESET ALL; ALTER ROLE visitor NOSUPERUSER; ALTER DATABASE postgres RESET ALL;
    CREATE TABLE t (id serial, n int); CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY (START 100));
    CREATE SEQUENCE noise; GRANT ALL ON t, u, t_id_seq, noise TO PUBLIC";

async fn compare(
    cluster: &Cluster,
    primary: &str,
    company: Company,
    lines: &[&str],
) -> Vec<String> {
    let direct = transcript(cluster, primary, FRESH_START, Company::None, lines).await;
    let pooled = transcript(cluster, "gateway-1", FRESH_START, company, lines).await;
    differences(lines, &direct, &pooled)
}

#[tokio::test]
async fn written_conversations_get_the_same_answers() {
    compare_written(&[(CONVERSATIONS, Company::Noisy), (TENANTS, Company::None)]).await;
}

#[tokio::test]
async fn written_conversations_get_the_same_answers_in_batches() {
    let cluster = compare_written(&[(CONVERSATIONS, Company::Batched)]).await;
    assert_has_batched(&cluster).await;
}

async fn compare_written(files: &[(&str, Company)]) -> Cluster {
    let (cluster, primary) = start().await;
    let mut differences = Vec::new();
    for &(file, company) in files {
        for conversation in file.split("\n\n") {
            let lines: Vec<_> =
                conversation.lines().filter(|line| !line.starts_with('#')).collect();
            differences.extend(compare(&cluster, &primary, company, &lines).await);
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    cluster
}

/// None of these waits for another session, and none has an answer that is left to chance.
const MOVES: &[&str] = &[
    "P s SELECT 1 | S",
    "P s SELECT $1::text, current_setting('TimeZone') | S",
    "P s2 SELECT 1 | S",
    "P s2 INSERT INTO t (n) VALUES (1) RETURNING id | D s2 | S",
    "P s SELECT nonsense | P s2 SELECT 2 | S",
    "B s | E | S",
    "B s x | E | S | B s2 | E | S",
    "D s | S",
    "C s | S",
    "C s2 | P s2 SELECT 3 | B s2 | E | S",
    "P _ SELECT 4 | S",
    "P _ SELECT lastval() | B _ | E | S",
    "B _ | E | S",
    "Q PREPARE s AS SELECT 5; PREPARE s2 AS SELECT 6",
    "Q EXECUTE s",
    "Q DEALLOCATE s2",
    "Q DEALLOCATE ALL",
    "Q SELECT name, statement, parameter_types, from_sql FROM pg_prepared_statements ORDER BY 1",
    "Q DISCARD ALL",
    "Q DISCARD SEQUENCES",
    "Q SET TimeZone = 'Asia/Tokyo'",
    "Q SET application_name = 'a'; SET DateStyle = German",
    "Q SELECT set_config('app.who', 'me', false)",
    "Q BEGIN; SET LOCAL app.what = 'this'; COMMIT",
    "Q BEGIN; SET work_mem = '9MB'; SELECT nextval('t_id_seq'); ROLLBACK",
    "Q RESET ALL",
    "Q SET ROLE other",
    "Q RESET ROLE",
    "Q SELECT current_user, current_setting('app.who', true), current_setting('app.what', true)",
    "Q SELECT '2020-01-02 03:04Z'::timestamptz, current_setting('work_mem')",
    "Q INSERT INTO u DEFAULT VALUES",
    "Q INSERT INTO u DEFAULT VALUES; INSERT INTO t (n) VALUES (2)",
    "Q INSERT INTO t (n) VALUES (2); INSERT INTO u DEFAULT VALUES; SELECT 1 / 0",
    "Q SELECT currval('t_id_seq')",
    "Q SELECT setval('t_id_seq', 500)",
    "Q SELECT lastval()",
    "Q DECLARE c CURSOR WITH HOLD FOR VALUES (1), (2)",
    "Q FETCH c",
    "Q CLOSE ALL",
];

#[tokio::test]
async fn random_conversations_get_the_same_answers() {
    compare_random(MOVES, Company::Noisy).await;
}

/// Only sessions with equal settings meet in a batch, and a custom setting is there for good.
#[tokio::test]
async fn random_conversations_get_the_same_answers_in_batches() {
    let moves = Vec::from_iter(
        MOVES.iter().copied().filter(|it| !it.contains("'me'") && !it.contains("'this'")),
    );
    assert_has_batched(&compare_random(&moves, Company::Batched).await).await;
}

async fn compare_random(moves: &[&str], company: Company) -> Cluster {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (cluster, primary) = start().await;
    let mut rng = StdRng::seed_from_u64(number("TIDEMARK_SEED", 1));
    let mut draw =
        |_| format!("{} {}", rng.random_range('a'..='c'), moves.choose(&mut rng).unwrap());
    let lines: Vec<_> = (0..number("TIDEMARK_LINES", 600)).map(&mut draw).collect();
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    let differences = compare(&cluster, &primary, company, &lines).await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    cluster
}
