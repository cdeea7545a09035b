//! Large transactions, and readers of the table that they change. See [`SHELF_KEYS`].
//!
//! Each is also an ordinary transaction of the history, with appends and a receipt. So the checker
//! knows when it must be visible, and that the bulk table must then show all of it.

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::persist;
use super::reader::{self, Question};
use super::session::Session;
use super::writer::{self, Ending};
use crate::history::{Event, Key, Outcome, SHELF_KEYS, Shelf, Source, Step, Transaction};

/// Two rows fill a page, and a few have a value out of line.
const SCHEMA: &str = "
    CREATE TABLE chaos_bulk (key bigint, n int, stamp bigint, label text) WITH (fillfactor = 10);
    ALTER TABLE chaos_bulk ALTER label SET STORAGE EXTERNAL;
    CREATE INDEX ON chaos_bulk (key, n)";
const LABEL: &str = "repeat(md5(n::text), CASE WHEN n % 500 = 0 THEN 200 ELSE 9 END)";
pub const SMALL_SHELF: Key = SHELF_KEYS.end - 1;

pub fn summary() -> String {
    format!(
        "SELECT key, stamp, count(*), sum(CASE WHEN label = {LABEL} THEN n ELSE 0 END)
         FROM chaos_bulk GROUP BY key, stamp"
    )
}

/// The shelves' rows lie among each other's, so that small and large transactions share pages.
fn insert(keys: &[Key], stamp: u32) -> String {
    let shelves = keys.iter().map(|key| format!("({key}, {})", Shelf::rows_of(*key)));
    format!(
        "INSERT INTO chaos_bulk SELECT key, n, {stamp}, {LABEL}
         FROM (VALUES {}) shelves (key, rows), generate_series(1, rows) n ORDER BY n::float / rows",
        shelves.collect::<Vec<_>>().join(", ")
    )
}

pub(super) async fn create(session: &mut Session) -> Result<()> {
    session.run(SCHEMA).await?;
    let keys: Vec<_> = SHELF_KEYS.collect();
    let restocking = Restocking::begin(session, &keys).await?;
    restocking.session.run(&insert(&keys, restocking.transaction.id)).await?;
    let first = restocking.end(Ending::Commit, &mut StdRng::seed_from_u64(0)).await;
    ensure!(first.outcome == Outcome::Acknowledged, "the first load is {:?}", first.outcome);
    Ok(())
}

/// An open transaction that has some shelves to itself. After an error it has rolled back, and
/// must be dropped.
pub struct Restocking<'a> {
    session: &'a mut Session,
    transaction: Transaction,
}

impl<'a> Restocking<'a> {
    pub async fn begin(session: &'a mut Session, keys: &[Key]) -> Result<Restocking<'a>> {
        let steps = keys.iter().map(|&key| Step { key, appends: true, saw: None });
        let transaction = writer::new_transaction(session, false, steps.collect());
        // An earlier one, whose client has given up, may still be running.
        let locks = keys.iter().map(|key| format!("SELECT pg_advisory_xact_lock({key});"));
        session.run(&format!("BEGIN; {}", locks.collect::<String>())).await?;
        Ok(Restocking { session, transaction })
    }

    fn keys(&self) -> (Vec<Key>, String) {
        let keys: Vec<_> = self.transaction.appended_keys().collect();
        let condition = format!("key = ANY (ARRAY{keys:?})");
        (keys, condition)
    }

    /// Deletes the rows and inserts them again.
    pub async fn load(&mut self, rng: &mut StdRng) -> Result<()> {
        let (keys, ours) = self.keys();
        let insert = insert(&keys, self.transaction.id);
        self.perhaps_in_savepoint(&format!("DELETE FROM chaos_bulk WHERE {ours}; {insert}"), rng)
            .await
    }

    pub async fn update(&mut self, rng: &mut StdRng) -> Result<()> {
        let ((keys, ours), id) = (self.keys(), self.transaction.id);
        let rows = Shelf::rows_of(keys[0]);
        let update = format!("UPDATE chaos_bulk SET stamp = {id} WHERE {ours}");
        let ways = [
            update.clone(),
            update.clone(),
            format!("UPDATE chaos_bulk SET stamp = 0 WHERE {ours}; {update}"),
            format!("{update} AND n % 2 = 0; SAVEPOINT half; {update} AND n % 2 = 1"),
            format!(
                "DO $$ BEGIN FOR number IN 1..{rows} LOOP
                     BEGIN {update} AND n = number; EXCEPTION WHEN division_by_zero THEN END;
                 END LOOP; END $$"
            ),
        ];
        self.perhaps_in_savepoint(ways.choose(rng).expect("some"), rng).await
    }

    async fn perhaps_in_savepoint(&mut self, sql: &str, rng: &mut StdRng) -> Result<()> {
        let ways =
            [("", ""), ("", ""), ("SAVEPOINT kept;", ""), ("SAVEPOINT kept;", "; RELEASE kept")];
        let (before, after) = ways.choose(rng).expect("some");
        self.session.run(&format!("{before}{sql}{after}")).await.map(drop)
    }

    /// Makes a large change that nobody must ever see, and rolls it back after `meanwhile`.
    pub async fn blunder(&mut self, rng: &mut StdRng, meanwhile: impl Future) -> Result<()> {
        let (keys, ours) = self.keys();
        let ways = [
            format!("UPDATE chaos_bulk SET stamp = 0 WHERE {ours}"),
            format!("DELETE FROM chaos_bulk WHERE {ours}"),
            insert(&keys, 0),
        ];
        self.session
            .run(&format!("SAVEPOINT blunder; {}", ways.choose(rng).expect("some")))
            .await?;
        meanwhile.await;
        self.session.run("ROLLBACK TO blunder").await.map(drop)
    }

    /// Commits in one phase or two, or rolls back.
    pub async fn end_somehow(self, rng: &mut StdRng) -> Transaction {
        use Ending::*;
        let ending = *[Commit, Commit, CommitAtOnce, TwoPhase, Rollback].choose(rng).expect("some");
        self.end(ending, rng).await
    }

    /// The appends come last, so that the lists are locked no longer than by any other writer.
    async fn end(self, ending: Ending, rng: &mut StdRng) -> Transaction {
        let Restocking { session, mut transaction } = self;
        let script = writer::work(&transaction, rng);
        transaction.outcome = writer::perform(session, &mut transaction, script, ending).await;
        transaction.during.end = session.shared.recorder.now();
        if transaction.outcome == Outcome::Acknowledged {
            writer::locate(session, &mut transaction, rng).await;
        }
        session.shared.recorder.record(Event::Transaction(transaction.clone()));
        transaction
    }
}

/// Small transactions in the same table, until `over`.
pub async fn potter(mut session: Session, mut rng: StdRng, over: &CancellationToken) {
    let mut pace = session.shared.pace(3.0);
    while over.run_until_cancelled(pace.next()).await == Some(true) {
        let Ok(mut restocking) = Restocking::begin(&mut session, &[SMALL_SHELF]).await else {
            continue;
        };
        let changed = match restocking.transaction.id % 4 {
            0 => restocking.load(&mut rng).await,
            _ => restocking.update(&mut rng).await,
        };
        if changed.is_ok() {
            restocking.end_somehow(&mut rng).await;
        }
    }
}

pub(super) async fn read(mut session: Session) {
    let shared = session.shared.clone();
    let mut rng = StdRng::from_os_rng();
    let mut pace = shared.pace(if matches!(session.source, Source::Gateway | Source::Replica) {
        0.2
    } else {
        2.0
    });
    while pace.next().await {
        let is_at_position = session.source == Source::AtPosition;
        let landmark = shared.some_landmark(&mut rng).filter(|_| is_at_position);
        if landmark.is_some() == is_at_position && session.connect().await {
            let question = Question::shelves(landmark.map(|it| it.position));
            let _ = reader::query(&mut session, question).await;
        }
    }
}

pub async fn await_latest(session: &mut Session) -> Result<()> {
    persist(async || reader::query(session, Question::shelves(None)).await).await
}

/// Reads just before and just after a commit. An error is recorded, and no more.
pub async fn read_around(session: &mut Session, transaction: &Transaction) {
    for position in [transaction.open_at, transaction.committed_by].into_iter().flatten() {
        let _ = reader::query(session, Question::shelves(Some(position))).await;
    }
}
