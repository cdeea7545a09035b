//! The analytic endpoint, as its clients see it.

mod access;
mod bench;
mod exact_types;
mod explain;
mod fallback;
mod freshness;
mod functions;
mod hostile;
mod isolation;
mod large_transactions;
mod leases;
mod levels;
mod load;
mod offload;
mod outages;
mod oversight;
mod own_settings;
mod past_privileges;
mod past_routes;
mod plans;
mod positions;
mod protocol;
mod row_security;
mod scatter;
mod serializable;
mod settings;
mod statements;
mod styles;
mod temporary;
mod ties;
mod tools;
mod totals;
mod totals_in_time;
mod twins;
mod vacuum;
mod verify;

use base::Lsn;
use testkit::Cluster;
use tokio_postgres::{Client, SimpleQueryMessage};

const ONE_POSITION: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
const SLOW_STORE: [&str; 2] = ["--store-latency", "2s..5s"];

/// Runs statements as one simple query. Gives the rows as `a|b` lines, or the SQLSTATE and message.
async fn attempt(client: &Client, sql: &str) -> Result<String, (String, String)> {
    let messages = testkit::patiently(sql, client.simple_query(sql)).await.map_err(|error| {
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error:?}"));
        (error.code().code().to_owned(), error.message().to_owned())
    })?;
    let line = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
    };
    Ok(messages.iter().filter_map(line).collect::<Vec<_>>().join("\n"))
}

async fn answer(client: &Client, sql: &str) -> String {
    attempt(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// The SQLSTATE of statements that must fail.
async fn refusal(client: &Client, sql: &str) -> String {
    attempt(client, sql).await.expect_err(sql).0
}

/// The engine must refuse it. Under the defaults it is refused too, or has the oracle's answer.
/// Gives the engine's message.
async fn left_to_the_row_store(reader: &Client, oracle: &Client, sql: &str) -> String {
    match attempt(reader, sql).await {
        Ok(rows) => assert_eq!(rows, answer(oracle, sql).await, "{sql}"),
        Err((code, message)) => assert_eq!(code, "0A000", "{sql}: {message}"),
    }
    answer(reader, "SET tidemark.fallback = off").await;
    let (code, message) = attempt(reader, sql).await.expect_err(sql);
    assert_eq!(code, "0A000", "{sql}: {message}");
    answer(reader, "RESET tidemark.fallback").await;
    message
}

async fn position(client: &Client, sql: &str) -> Lsn {
    answer(client, sql).await.parse().expect("a position")
}

async fn query_metric(cluster: &Cluster, name: &str) -> f64 {
    cluster.metric("query-1", &format!("tidemark_query_{name}")).await
}
