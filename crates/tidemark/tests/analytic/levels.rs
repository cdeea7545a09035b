//! Isolation levels, by every way of asking for one, with the transaction endpoint as the oracle.

use testkit::Cluster;
use tokio_postgres::Client;

use crate::{ONE_POSITION, answer, attempt, position, refusal};

/// Each line is a session's messages, with `|` between them. `?` counts the rows, and `+` commits
/// another elsewhere. `~` prepares a count without running it.
const SESSIONS: &str = "
    ? | + | ? | SHOW transaction_isolation | SHOW default_transaction_isolation
    BEGIN | ? | + | ? | SHOW TRANSACTION ISOLATION LEVEL
    BEGIN ISOLATION LEVEL READ COMMITTED | ? | + | ?
    BEGIN ISOLATION LEVEL READ UNCOMMITTED | ? | + | ? | SHOW transaction_isolation
    BEGIN ISOLATION LEVEL REPEATABLE READ | + | ? | + | ? | COMMIT | BEGIN | ? | + | ?
    START TRANSACTION READ ONLY, ISOLATION LEVEL SERIALIZABLE | ? | + | ? | SHOW transaction_isolation
    BEGIN ISOLATION LEVEL SERIALIZABLE, ISOLATION LEVEL READ COMMITTED | ? | + | ?
    BEGIN | BEGIN ISOLATION LEVEL REPEATABLE READ | BEGIN | ? | + | ?
    BEGIN | SET TRANSACTION ISOLATION LEVEL REPEATABLE READ | SET TRANSACTION READ ONLY | ? | + | ?
    BEGIN | SET transaction_isolation = 'Serializable' | ? | + | ? | END | SHOW transaction_isolation
    BEGIN | SET LOCAL transaction_isolation = 'repeatable read' | RESET ALL | ? | + | ?
    BEGIN ISOLATION LEVEL SERIALIZABLE | RESET transaction_isolation | ? | + | ?
    BEGIN | ? | SET TRANSACTION ISOLATION LEVEL READ COMMITTED | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | ?
    BEGIN | ~ | SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
    BEGIN | SELECT set_config('transaction_isolation', 'serializable', true)
    BEGIN | SAVEPOINT s | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | ROLLBACK TO s | ? | + | ?
    BEGIN | SAVEPOINT s | RELEASE s | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | ? | + | ?
    BEGIN ISOLATION LEVEL SERIALIZABLE | SAVEPOINT s | ? | ROLLBACK TO s | + | ?
    BEGIN ISOLATION LEVEL REPEATABLE READ | SHOW timezone | + | ~ | + | ?
    BEGIN ISOLATION LEVEL REPEATABLE READ | PREPARE p AS SELECT count(*) FROM t | + | EXECUTE p
    BEGIN | PREPARE p AS SELECT count(*) FROM t | + | EXECUTE p | + | EXECUTE p
    BEGIN | DECLARE c CURSOR FOR SELECT count(*) FROM t | + | ? | FETCH c
    BEGIN ISOLATION LEVEL REPEATABLE READ | ? | + | COMMIT AND CHAIN | ? | + | ? | ROLLBACK AND CHAIN | ? | + | ?
    BEGIN ISOLATION LEVEL SERIALIZABLE | SELECT 1 / 0 | ROLLBACK AND CHAIN | SHOW transaction_isolation
    BEGIN ISOLATION LEVEL SERIALIZABLE | END AND CHAIN | SELECT 1 / 0 | END AND CHAIN | SHOW transaction_isolation
    COMMIT AND CHAIN | ROLLBACK AND CHAIN
    SET TRANSACTION ISOLATION LEVEL SERIALIZABLE | BEGIN | ? | + | ?
    SET transaction_isolation = 'serializable' | BEGIN | ? | + | ?
    SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN | ? | + | ?
    SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE | ? | + | ?
    SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ | ? | + | BEGIN | ? | + | ?
    SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY | BEGIN | ? | + | ?
    SET default_transaction_isolation = 'serializable' | BEGIN ISOLATION LEVEL READ COMMITTED | ? | + | ?
    SET default_transaction_isolation = 'serializable'; BEGIN | ? | + | ? | COMMIT; BEGIN | ? | + | ?
    SELECT set_config('default_transaction_isolation', 'repeatable read', false) | BEGIN | ? | + | ?
    BEGIN | SET default_transaction_isolation = serializable | ROLLBACK | BEGIN | ? | + | ?
    SET default_transaction_isolation = serializable | DISCARD ALL | BEGIN | ? | + | ?
    SET default_transaction_isolation = 'snapshot' | SELECT current_setting('transaction_isolation')";

const COUNT: &str = "SELECT count(*) FROM t";

/// The rows or the SQLSTATE of each message.
async fn replies(writer: &Client, url: &str, session: &str) -> Vec<Result<String, String>> {
    answer(writer, "DELETE FROM t").await;
    let (client, mut replies) = (testkit::try_connect(url).await.unwrap(), Vec::new());
    for message in session.split('|').map(str::trim) {
        match message {
            "+" => drop(answer(writer, "INSERT INTO t DEFAULT VALUES").await),
            "~" => drop(client.prepare(COUNT).await.unwrap()),
            _ => replies.push(attempt(&client, &message.replace('?', COUNT)).await),
        }
    }
    replies.into_iter().map(|reply| reply.map_err(|(code, _)| code)).collect()
}

pub fn with_options(url: &str, options: &str) -> String {
    format!("{url}{}options={options}", if url.contains('?') { '&' } else { '?' })
}

#[tokio::test]
async fn each_level_sees_what_it_does_in_postgresql() {
    let cluster = Cluster::start().await;
    let writer = cluster.connect().await;
    answer(&writer, "CREATE TABLE t ()").await;
    let compare = async |options: &str, session: &str| {
        let [theirs, ours] =
            [cluster.url(), cluster.olap_url()].map(|url| with_options(&url, options));
        let expected = replies(&writer, &theirs, session).await;
        assert_eq!(replies(&writer, &ours, session).await, expected, "{options} {session}");
    };
    for session in SESSIONS.trim().lines() {
        compare("", session).await;
    }
    let block = "SHOW transaction_isolation | RESET ALL | BEGIN | ? | + | ?";
    compare("-cdefault_transaction_isolation%3Dserializable", block).await;
    for whose in ["DATABASE postgres", "ROLE postgres"] {
        cluster
            .psql(&format!("ALTER {whose} SET default_transaction_isolation = serializable"))
            .await;
        compare("", block).await;
        compare("-cdefault_transaction_isolation%3Dread%5C%20committed", block).await;
        cluster.psql(&format!("ALTER {whose} RESET ALL")).await;
    }
}

#[tokio::test]
async fn statements_that_are_sent_together_share_a_position_only_at_a_level_that_asks_for_it() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE t ()").await;
    let keep_writing = async {
        loop {
            answer(&writer, "INSERT INTO t DEFAULT VALUES").await;
        }
    };
    let counts_agree = async || {
        let counts = answer(&reader, &[COUNT; 100].join(";")).await;
        counts.lines().all(|count| counts.lines().next() == Some(count))
    };
    let read = async {
        testkit::wait_until("a commit between two counts", async || !counts_agree().await).await;
        answer(&reader, "SET default_transaction_isolation = 'repeatable read'").await;
        for _ in 0..5 {
            assert!(counts_agree().await);
        }
    };
    tokio::select! { () = read => {}, () = keep_writing => {} }
}

#[tokio::test]
async fn a_position_that_was_set_holds_at_any_level() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE t ()").await;
    let stay = "SELECT set_config('tidemark.read_at', tidemark_position(), false)";
    for level in ["read committed", "repeatable read"] {
        answer(&reader, &format!("RESET ALL; SET default_transaction_isolation = '{level}'")).await;
        let at = position(&reader, stay).await;
        let before = answer(&reader, &format!("BEGIN; {COUNT}")).await;
        answer(&writer, "INSERT INTO t DEFAULT VALUES").await;
        assert_eq!(answer(&reader, COUNT).await, before);
        assert_eq!(position(&reader, "SHOW tidemark.last_position; COMMIT").await, at);
    }

    let move_on = format!("SELECT; RESET tidemark.read_at; {COUNT}; ROLLBACK");
    assert_eq!(refusal(&reader, &format!("{ONE_POSITION}; {move_on}")).await, "25001");
    let each_its_own = format!("ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; {move_on}");
    assert_eq!(answer(&reader, &each_its_own).await, "\n2");
}
