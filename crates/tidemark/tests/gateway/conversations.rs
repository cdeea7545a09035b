//! The same conversations with the primary itself and through the pool must get the same answers,
//! message for message, while other sessions do their best to get in the way.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::Cluster;

use crate::raw::{Raw, encode};
use crate::{TIGHT, gauge};

const CONVERSATIONS: &str = include_str!("conversations.txt");

const FRESH_START: &str = "
    DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO PUBLIC;
    ALTER ROLE visitor RESET ALL; ALTER ROLE visitor NOSUPERUSER; ALTER DATABASE postgres RESET ALL;
    CREATE TABLE t (id serial, n int); CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY (START 100));
    CREATE SEQUENCE noise; GRANT ALL ON t, u, t_id_seq, noise TO PUBLIC";

/// All that a session can leave behind, under the names that the conversations use.
const NOISE: &str = "Q DEALLOCATE ALL; PREPARE s AS SELECT 'noise'; PREPARE s2 AS SELECT 'noise';
    SET TimeZone = 'Pacific/Chatham'; SET app.who = 'noise'; SET work_mem = '77MB';
    SELECT nextval('noise') | P _ SELECT 'noise' | B _ | E | S";

struct Stage<'a> {
    address: &'a str,
    password: &'a str,
    sessions: HashMap<String, Raw>,
    /// For each role, sessions that take the backend which was used last.
    bystanders: Vec<[Raw; 2]>,
    lines_spoken: usize,
}

impl Stage<'_> {
    async fn log_in(&self, parameters: &str) -> (Raw, Vec<String>) {
        let mut all = vec!["user", "postgres", "database", "postgres"];
        all.extend(parameters.split(';').flat_map(|it| it.trim().splitn(2, '=')));
        all.retain(|word| !word.is_empty());
        Raw::log_in(self.address, self.password, &all).await
    }

    /// In turn: a bystander uses the backend and leaves it, or stays in it so that another is needed.
    async fn interfere(&mut self) {
        self.lines_spoken += 1;
        for [passing, staying] in &mut self.bystanders {
            passing.send(&NOISE.split(" | ").flat_map(encode).collect::<Vec<_>>()).await;
            passing.until(b'Z', 2).await;
            match self.lines_spoken % 3 {
                0 => drop(staying.query("BEGIN").await),
                1 => drop(staying.query("COMMIT").await),
                _ => {}
            }
        }
    }

    async fn speak(&mut self, line: &str) -> Vec<String> {
        let (name, rest) = line.split_once(' ').expect("a session and its messages");
        if let Some(parameters) = rest.strip_prefix("logs in") {
            let (session, said) = self.log_in(parameters).await;
            self.sessions.insert(name.to_owned(), session);
            return said;
        }
        if !self.sessions.contains_key(name) {
            self.sessions.insert(name.to_owned(), self.log_in("").await.0);
        }
        self.interfere().await;
        let (messages, last) =
            rest.split_once(" => ").map_or((rest, None), |it| (it.0, Some(it.1)));
        let messages: Vec<_> = messages.split(" | ").map(encode).collect();
        let session = self.sessions.get_mut(name).expect("it has logged in");
        session.send(&messages.concat()).await;
        let answered = messages.iter().filter(|it| matches!(it.first(), Some(b'Q' | b'S'))).count();
        session.until(last.map_or(b'Z', |it| it.as_bytes()[0]), last.map_or(answered, |_| 1)).await
    }
}

async fn transcript(cluster: &Cluster, node: &str, lines: &[&str]) -> Vec<Vec<String>> {
    let config = cluster.config();
    let (address, password) = (&config.member(node).unwrap().address, &config.postgres.password);
    let (sessions, bystanders) = Default::default();
    let mut stage =
        Stage { address, password: password.reveal(), sessions, bystanders, lines_spoken: 0 };
    let outcome = stage.log_in("").await.0.query(FRESH_START).await;
    assert!(!outcome.iter().any(|line| line.starts_with('E')), "{outcome:?}");
    for role in ["", "user=visitor"].into_iter().filter(|_| node == "gateway-1") {
        let pair = [stage.log_in(role).await.0, stage.log_in(role).await.0];
        stage.bystanders.push(pair);
    }
    let mut said = Vec::new();
    for line in lines {
        if *line == "all are pooled" {
            // There is one turn, so whoever has kept a backend has had to give it up for these.
            for [_, staying] in &mut stage.bystanders {
                staying.query("COMMIT").await;
            }
            assert_eq!(gauge(cluster, "long_visits").await, 0, "after {:?}", lines[said.len() - 1]);
            said.push(Vec::new());
        } else {
            said.push(stage.speak(line).await);
        }
    }
    for session in stage.sessions.values_mut() {
        session.send(&encode("X")).await;
    }
    drop(stage);
    let others = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'";
    let observer = cluster.connect().await;
    let is_alone = async || observer.query_one(others, &[]).await.unwrap().get::<_, i64>(0) == 1;
    testkit::wait_until("the sessions' backends to end", is_alone).await;
    said
}

async fn compare(cluster: &Cluster, primary: &str, lines: &[&str]) -> Vec<String> {
    let direct = transcript(cluster, primary, lines).await;
    let pooled = transcript(cluster, "gateway-1", lines).await;
    let both = lines.iter().zip(direct.iter().zip(&pooled));
    let differing = both.filter(|(_, (direct, pooled))| direct != pooled);
    differing.map(|(line, (a, b))| format!("{line}\n  direct {a:?}\n  pooled {b:?}")).collect()
}

async fn start() -> (Cluster, String) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let password = cluster.config().postgres.password;
    let roles = format!("CREATE ROLE other; CREATE USER visitor PASSWORD '{}'", password.reveal());
    cluster.psql(&format!("{roles}; GRANT other TO visitor")).await;
    let primary = cluster.leader().await.name;
    (cluster, primary)
}

#[tokio::test]
async fn written_conversations_get_the_same_answers() {
    let (cluster, primary) = start().await;
    let mut differences = Vec::new();
    for conversation in CONVERSATIONS.split("\n\n") {
        let lines: Vec<_> = conversation.lines().filter(|line| !line.starts_with('#')).collect();
        differences.extend(compare(&cluster, &primary, &lines).await);
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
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
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (cluster, primary) = start().await;
    let mut rng = StdRng::seed_from_u64(number("TIDEMARK_SEED", 1));
    let mut draw =
        |_| format!("{} {}", rng.random_range('a'..='c'), MOVES.choose(&mut rng).unwrap());
    let lines: Vec<_> = (0..number("TIDEMARK_LINES", 600)).map(&mut draw).collect();
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    let differences = compare(&cluster, &primary, &lines).await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
