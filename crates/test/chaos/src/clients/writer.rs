//! Transactions that read and append to a few lists, and commit in each way that PostgreSQL has.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;

use super::session::{Results, Session, is_rollback};
use super::{Landmark, Shared, reader};
use crate::history::{Event, Key, Outcome, Step, Transaction};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Commit,
    /// The commit is in the same message as the work.
    CommitAtOnce,
    TwoPhase,
    Rollback,
}

pub async fn write(mut session: Session, per_second: f64, mut rng: StdRng) {
    let shared = session.shared.clone();
    let mut pace = shared.pace(per_second);
    while pace.next().await {
        if shared.hushed.lock().contains(&session.source) || !session.connect().await {
            continue;
        }
        let mut transaction = draw(&session, &mut rng);
        let ending = match rng.random_range(0..100) {
            0..3 => Ending::Rollback,
            3..5 if !transaction.is_serializable => Ending::TwoPhase,
            5..50 => Ending::CommitAtOnce,
            _ => Ending::Commit,
        };
        let script = begin(&transaction, &mut rng) + &work(&transaction, &mut rng);
        transaction.outcome = perform(&mut session, &mut transaction, script, ending).await;
        transaction.during.end = shared.recorder.now();

        if transaction.outcome == Outcome::Acknowledged && transaction.ticket.is_some() {
            shared.note_served(session.source, transaction.during.start);
            if rng.random_ratio(1, 4) {
                locate(&mut session, &mut transaction, &mut rng).await;
            }
        }
        shared.recorder.record(Event::Transaction(transaction));
    }
}

fn draw(session: &Session, rng: &mut StdRng) -> Transaction {
    let is_serializable = rng.random();
    let count = rng.random_range(1..=4);
    let mut keys: Vec<_> =
        (0..count).map(|_| draw_key(&session.shared, is_serializable, rng)).collect();
    // In one order, so that writers do not deadlock.
    keys.sort_unstable();
    keys.dedup();
    let steps = keys.into_iter().map(|key| Step { key, appends: rng.random_bool(0.6), saw: None });
    new_transaction(session, is_serializable, steps.collect())
}

pub(super) fn new_transaction(
    session: &Session,
    is_serializable: bool,
    steps: Vec<Step>,
) -> Transaction {
    let now = session.shared.recorder.now();
    Transaction {
        id: session.shared.new_id(),
        source: session.source,
        during: now..now,
        is_serializable,
        steps,
        outcome: Outcome::Unknown,
        ticket: None,
        open_at: None,
        committed_by: None,
    }
}

/// Serializable transactions have the odd keys. One key in ten is old, and likely out of the cache.
fn draw_key(shared: &Shared, is_serializable: bool, rng: &mut StdRng) -> Key {
    let hot = shared.hot_keys();
    let oldest = if rng.random_ratio(1, 10) { 0 } else { hot.start };
    let key = rng.random_range(oldest..hot.end - 1);
    key & !1 | Key::from(is_serializable)
}

fn begin(transaction: &Transaction, rng: &mut StdRng) -> String {
    let level = if transaction.is_serializable { "SERIALIZABLE" } else { "READ COMMITTED" };
    let mut script = format!("BEGIN ISOLATION LEVEL {level};");
    if rng.random_ratio(1, 4) {
        script += "SET LOCAL synchronous_commit = off;";
    }
    script
}

/// The steps and the receipt.
pub(super) fn work(transaction: &Transaction, rng: &mut StdRng) -> String {
    let (id, mut script) = (transaction.id, String::new());
    for Step { key, appends, .. } in &transaction.steps {
        let slot = key.reverse_bits();
        let or_update = format!(
            "ON CONFLICT (slot) DO UPDATE
             SET length = old.length + 1, elements = old.elements || ' {id}' RETURNING key, elements"
        );
        script += &if !appends {
            format!("SELECT key, elements FROM chaos_lists WHERE slot = {slot};")
        } else if rng.random_ratio(1, 8) {
            // The same append, by deleting the row and inserting another.
            format!(
                "WITH gone AS (DELETE FROM chaos_lists WHERE slot = {slot} RETURNING *)
                 INSERT INTO chaos_lists AS old SELECT {slot}, {key},
                     coalesce(max(length), 0) + 1, concat_ws(' ', max(elements), {id}) FROM gone
                 {or_update};"
            )
        } else {
            format!("INSERT INTO chaos_lists AS old VALUES ({slot}, {key}, 1, '{id}') {or_update};")
        };
    }
    let appends = transaction.appended_keys().count();
    if appends > 0 {
        if rng.random_ratio(1, 20) {
            // A receipt that nobody sent, should a rolled-back subtransaction ever show.
            script += &format!(
                "SAVEPOINT s; INSERT INTO chaos_receipts VALUES (4000000000 + {id}, 1, 0, '');
                 ROLLBACK TO s;"
            );
        }
        script += &format!(
            "INSERT INTO chaos_receipts VALUES ({id}, {appends}, DEFAULT, repeat(md5('{id}'), 4))
             RETURNING ticket, pg_current_wal_insert_lsn();"
        );
    }
    script
}

pub(super) async fn perform(
    session: &mut Session,
    transaction: &mut Transaction,
    mut script: String,
    ending: Ending,
) -> Outcome {
    let failed_commit =
        |error| if is_rollback(&error) { Outcome::Aborted } else { Outcome::Unknown };
    if ending == Ending::CommitAtOnce {
        script += "COMMIT";
    }
    let results = match session.run(&script).await {
        Ok(results) => results,
        Err(error) if ending == Ending::CommitAtOnce => return failed_commit(error),
        Err(_) => return Outcome::Aborted,
    };
    if let Err(error) = note_results(transaction, results) {
        session.shared.recorder.inspect("a transaction's replies make sense", Err(error));
    }
    match ending {
        Ending::CommitAtOnce => Outcome::Acknowledged,
        Ending::Commit => {
            session.run("COMMIT").await.map_or_else(failed_commit, |_| Outcome::Acknowledged)
        }
        Ending::TwoPhase => {
            let name = format!("'chaos {}'", transaction.id);
            if let Err(error) = session.run(&format!("PREPARE TRANSACTION {name}")).await {
                return failed_commit(error);
            }
            let committed = session.run(&format!("COMMIT PREPARED {name}")).await;
            committed.map_or(Outcome::Prepared, |_| Outcome::Acknowledged)
        }
        Ending::Rollback => {
            let _ = session.run("ROLLBACK").await;
            Outcome::Aborted
        }
    }
}

fn note_results(transaction: &mut Transaction, mut results: Results) -> Result<()> {
    for step in &mut transaction.steps {
        let mut rows = results.lists()?;
        ensure!(rows.len() <= 1 && rows.iter().all(|row| row.0 == step.key), "{step:?}: {rows:?}");
        let mut list = rows.pop().map(|(_, list)| list).unwrap_or_default();
        if step.appends {
            list.pop_if(|last| *last == transaction.id).context("it lacks its own element")?;
        }
        step.saw = Some(list);
    }
    if transaction.appended_keys().next().is_some() {
        let receipt = results.row()?;
        (transaction.ticket, transaction.open_at) = (Some(receipt.get(0)?), Some(receipt.get(1)?));
    }
    Ok(())
}

/// Learns a position that includes the commit, and now and then offers it to the readers.
pub(super) async fn locate(session: &mut Session, transaction: &mut Transaction, rng: &mut StdRng) {
    let results = session.run("SELECT pg_current_wal_lsn()").await;
    transaction.committed_by = results.and_then(|mut results| results.row()?.get(0)).ok();
    // The position at which it was open is as good a one, and must not show it.
    let position = if rng.random() { transaction.committed_by } else { transaction.open_at };
    if let (Some(position), Some(key)) = (position, transaction.appended_keys().next())
        && rng.random_ratio(1, 20)
    {
        let (keys, new_at) = (reader::keys_around(key), transaction.during.start);
        session.shared.add_landmark(Landmark { position, keys, new_at });
    }
}
