//! Gives way to the source's own transactions.
//!
//! `pg_dump`, like any session that needs many tables, waits for one lock while it holds others. PostgreSQL ends
//! a deadlock by aborting whoever looks for it first, a second after beginning to wait, and that is often the
//! application. A timeout would not do, since `pg_dump` has none for views. So another session looks more often.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{sleep, timeout};

use crate::Name;
use crate::server::{Server, as_json, ask, close};

const POLL_EVERY: Duration = Duration::from_millis(50);
const RECONNECT_AFTER: Duration = Duration::from_secs(1);

const GAVE_WAY: &str =
    "it gave way to a transaction of the source that needs an exclusive lock; try again";

#[derive(Clone, Copy)]
pub enum GiveWay {
    /// For work that can as well be done later.
    ToAnyWaiter,
    /// Only a session that itself waits can be part of a deadlock.
    WhileWaiting,
}

/// Fails, and ends the session that is in the way, if `work` holds up another at the `source` that it is given.
pub async fn giving_way<T>(
    source: &Server,
    when: GiveWay,
    work: impl AsyncFnOnce(Server) -> Result<T>,
) -> Result<T> {
    let name = format!("tidemark import {:016x}", RandomState::new().hash_one(0));
    let applies = match when {
        GiveWay::ToAnyWaiter => "true",
        GiveWay::WhileWaiting => "wait_event = 'relation'",
    };
    let end_blockers = as_json(&format!(
        "SELECT pg_terminate_backend(pid)::text AS name FROM pg_stat_activity
         WHERE CASE WHEN application_name = '{name}' AND usename = session_user AND {applies} THEN pid IN (
             SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted) END"
    ));
    let has_ended = Cell::new(false);
    // Gives whether it has given way. The work may no longer need the source.
    let watch = async || {
        let (mut session, mut ended) = (source.psql(&[])?, Vec::<Name>::new());
        while ended.is_empty() && !has_ended.get() {
            sleep(POLL_EVERY).await;
            (session, ended) = ask(session, &end_blockers).await?;
        }
        close(session).await;
        anyhow::Ok(!ended.is_empty())
    };
    let mut gave_way = pin!(async {
        loop {
            match watch().await {
                Ok(gave_way) => break gave_way,
                Err(_) if has_ended.get() => break false,
                Err(_) => sleep(RECONNECT_AFTER).await,
            }
        }
    });
    let outcome = tokio::select! {
        outcome = Box::pin(work(source.with_parameter("application_name", &name))) => outcome,
        _ = &mut gave_way => bail!(GAVE_WAY),
    };
    has_ended.set(true);
    // The session that was ended may be heard of first, and cannot say why.
    match timeout(RECONNECT_AFTER, gave_way).await {
        Ok(true) if outcome.is_err() => bail!(GAVE_WAY),
        _ => outcome,
    }
}
