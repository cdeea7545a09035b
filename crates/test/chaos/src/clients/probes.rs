//! Small promises, each with a client that tries to break it all through the faults.
//!
//! A wrong success is never allowed. An error is recorded, and the checker allows only those that a
//! fault explains. Each probe must also pass once more when the faults are over.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, NoTls};

use super::session::{REPLY_WITHIN, Session, sqlstate};

const STATEMENTS_PER_SESSION: u32 = 40;

/// A table that has just been created or changed is there for analysts, with its rows.
pub async fn make_tables(mut oltp: Session, mut olap: Vec<Session>) {
    const CLAIM: &str = "`latest` has a table that was just made";
    let shared = oltp.shared.clone();
    let (mut pace, probe) = (shared.pace(0.5), shared.add_probe(CLAIM));
    let mut round = 0_u64;
    while pace.next().await {
        if shared.is_any_hushed() {
            continue;
        }
        round += 1;
        // A round whose outcome is unknown may yet commit, so each has a name of its own.
        let script = format!(
            "DROP TABLE IF EXISTS made_{}, made_{round};
             CREATE TABLE made_{round} AS SELECT {round} AS n FROM generate_series(1, 100);
             ALTER TABLE made_{round} ADD one int DEFAULT 1",
            round - 1
        );
        if !oltp.connect().await || oltp.run(&script).await.is_err() {
            continue;
        }
        let mut passed = 0;
        for session in &mut olap {
            let query = format!("SELECT sum(n + one) FROM made_{round}");
            match session.run(&query).await {
                Ok(mut results) => match results.row().and_then(|row| row.get::<u64>(0)) {
                    Ok(sum) if sum == 100 * (round + 1) => passed += 1,
                    other => shared.refute(CLAIM, format_args!("{other:?} in round {round}")),
                },
                Err(error) if sqlstate(&error).is_some_and(|it| it.code().starts_with("42")) => {
                    shared.refute(CLAIM, format_args!("{error:#}"));
                }
                Err(_) => {}
            }
        }
        if passed == olap.len() {
            shared.note_passed(probe);
        }
    }
}

/// A session has its own settings, prepared statements and temporary tables, and nobody else's,
/// for as long as it lasts. Only some sessions make a table, since that may pin them in a pool.
pub async fn keep_state(mut session: Session, number: u32) {
    const CLAIM: &str = "a session keeps its own state";
    let shared = session.shared.clone();
    let (mut pace, probe) = (shared.pace(4.0), shared.add_probe(CLAIM));
    let mut round = 0;
    while pace.next().await {
        round += 1;
        if shared.is_any_hushed() || !session.connect().await {
            continue;
        }
        let client = session.client().expect("it has just connected");
        let (mark, sent) = (format!("{number}/{round}"), shared.recorder.now());
        match timeout(REPLY_WITHIN, use_state(client, &mark, number == 0)).await {
            Ok(Ok(None)) => shared.note_passed(probe),
            Ok(Ok(Some(wrong))) => shared.refute(CLAIM, wrong),
            // No such table, no such statement, or one of that name already.
            Ok(Err(error))
                if error.code().is_some_and(|it| ["42", "26"].contains(&&it.code()[..2])) =>
            {
                shared.refute(CLAIM, format_args!("{error:?}"));
            }
            Ok(Err(error)) => shared.record_refusal(session.source, sent, &error.into()),
            Err(_) => {}
        }
        session.disconnect();
    }
}

/// Says what was wrong, if anything was.
async fn use_state(
    client: &Client,
    mark: &str,
    has_table: bool,
) -> Result<Option<String>, tokio_postgres::Error> {
    const SETTING: &str = "coalesce(current_setting('chaos.mark', true), '')";
    let inherited: String = client.query_one(&format!("SELECT {SETTING}"), &[]).await?.get(0);
    if !inherited.is_empty() {
        return Ok(Some(format!("{mark} began with the setting of {inherited}")));
    }
    client.batch_execute(&format!("SET chaos.mark = '{mark}'")).await?;
    let mut stored = format!("'{mark}'");
    if has_table {
        client.batch_execute(&format!("CREATE TEMP TABLE mine AS SELECT {stored} AS mark")).await?;
        stored = "(SELECT mark FROM mine)".to_owned();
    }
    let statement = format!("SELECT concat_ws(' ', {SETTING}, {stored}, $1::oid)");
    let statement = client.prepare(&statement).await?;
    for n in 0..STATEMENTS_PER_SESSION {
        let answer: String = client.query_one(&statement, &[&n]).await?.get(0);
        if answer != format!("{mark} {mark} {n}") {
            return Ok(Some(format!("statement {n} of {mark} gave {answer}")));
        }
        sleep(Duration::from_millis(if has_table { 50 } else { 10 })).await;
    }
    Ok(None)
}

/// Cancels its own statements just as they end. The checker looks for cancels that hit others.
pub async fn cancel(mut session: Session) {
    let shared = session.shared.clone();
    let (mut pace, probe) =
        (shared.pace(10.0), shared.add_probe("a statement ends or is cancelled"));
    while pace.next().await {
        if !session.connect().await {
            continue;
        }
        let client = session.client().expect("it has just connected");
        let cancel = async {
            sleep(Duration::from_micros(rand::random_range(0..20_000))).await;
            client.cancel_token().cancel_query(NoTls).await
        };
        let both = async { tokio::join!(client.batch_execute("SELECT pg_sleep(0.01)"), cancel) };
        let sent = shared.recorder.now();
        match timeout(REPLY_WITHIN, both).await {
            Ok((Ok(()), _)) => shared.note_passed(probe),
            Ok((Err(error), _)) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                shared.note_passed(probe);
            }
            Ok((Err(error), _)) => {
                shared.record_refusal(session.source, sent, &error.into());
                session.disconnect();
            }
            Err(_) => session.disconnect(),
        }
    }
}

pub async fn write_to_analytic(mut session: Session) {
    const CLAIM: &str = "the analytic endpoint refuses a write with 25006";
    let shared = session.shared.clone();
    let (mut pace, probe) = (shared.pace(1.0), shared.add_probe(CLAIM));
    while pace.next().await {
        if !session.connect().await {
            continue;
        }
        let client = session.client().expect("it has just connected");
        match timeout(REPLY_WITHIN, client.batch_execute("DELETE FROM chaos_receipts")).await {
            Ok(Ok(())) => shared.refute(CLAIM, "it succeeded"),
            Ok(Err(error)) => match error.code().map(SqlState::code) {
                Some("25006") => shared.note_passed(probe),
                None | Some("57P03") => session.disconnect(),
                Some(_) => shared.refute(CLAIM, format_args!("{error:?}")),
            },
            Err(_) => session.disconnect(),
        }
    }
}

pub async fn guess_password(session: Session) {
    const CLAIM: &str = "a wrong password is refused";
    let log_in = async || -> Result<()> {
        let mut config: Config = session.url.parse()?;
        let (client, connection) = config.password("a guess").connect(NoTls).await?;
        tokio::select! {
            answer = client.batch_execute("SELECT 1") => Ok(answer?),
            _ = connection => None.context("it was closed"),
        }
    };
    let shared = &session.shared;
    let (mut pace, probe) = (shared.pace(0.5), shared.add_probe(CLAIM));
    while pace.next().await {
        let sent = shared.recorder.now();
        match timeout(REPLY_WITHIN, log_in()).await {
            Ok(Ok(())) => shared.refute(CLAIM, format!("{:?}", session.source)),
            Ok(Err(error)) if sqlstate(&error) == Some(&SqlState::INVALID_PASSWORD) => {
                shared.note_passed(probe);
            }
            Ok(Err(error)) => shared.record_refusal(session.source, sent, &error),
            Err(_) => {}
        }
    }
}
