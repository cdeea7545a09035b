//! Three appends to one list around a failover, in an order that no timing can change.
//!
//! The *delayed* one is sent whole through the gateway, and commits on the leader once that is cut off.
//! The *witness* follows it there, on a connection of its own. The *overtaker* commits on the successor.
//! Should the delayed one ever run on the successor too, it waits for the overtaker. Then the
//! witness, if it was answered, has seen another order than the one that survives.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::rngs::StdRng;

use super::session::Session;
use super::writer::{Ending, new_transaction, perform, work};
use super::{Shared, persist};
use crate::history::{Event, Source, Step, Transaction};

/// The witness takes it, so it is held only on the leader that is cut off.
const LOCK: u32 = 9;

pub struct Append {
    session: Session,
    transaction: Transaction,
    script: String,
}

/// The delayed one, the witness and the overtaker. No other writer may run beside them.
pub fn appends(shared: &Arc<Shared>, gateway: &str, leader: &str, rng: &mut StdRng) -> [Append; 3] {
    // Serializable transactions have the odd keys.
    let key = shared.hot_keys().start & !1;
    let ways = [(gateway, Source::Gateway), (leader, Source::Primary), (gateway, Source::Gateway)];
    let [mut delayed, mut witness, overtaker] = ways.map(|(url, source)| {
        let session = Session::new(shared.clone(), url, source).patient();
        let steps = vec![Step { key, appends: true, saw: None }];
        let transaction = new_transaction(&session, false, steps);
        Append { script: work(&transaction, rng), session, transaction }
    });
    let lock = format!("SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = {LOCK}");
    delayed.wait_for(&format!("{lock} UNION ALL {}", overtaker.receipt()));
    witness.wait_for(&delayed.receipt());
    witness.begin_with(&format!("PERFORM pg_advisory_xact_lock({LOCK}, 0)"));
    [delayed, witness, overtaker]
}

impl Append {
    fn receipt(&self) -> String {
        format!("SELECT FROM chaos_receipts WHERE id = {}", self.transaction.id)
    }

    fn begin_with(&mut self, statement: &str) {
        self.script.insert_str(0, &format!("DO $$ BEGIN {statement}; END $$;"));
    }

    fn wait_for(&mut self, row: &str) {
        self.begin_with(&format!(
            "WHILE NOT EXISTS ({row}) LOOP PERFORM pg_sleep(0.005); END LOOP"
        ));
    }

    /// Asks this one's server until some transaction there waits for `other`.
    pub async fn await_one_behind(&mut self, other: &Append) -> Result<()> {
        let query = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%{})%'",
            other.receipt()
        );
        persist(async || {
            let waiting: u64 = self.session.run(&query).await?.row()?.get(0)?;
            (waiting > 0).then_some(()).context("the transaction has not reached the leader")
        })
        .await
    }

    pub async fn commit(self) {
        let Append { mut session, mut transaction, script } = self;
        let script = format!("BEGIN; {script}");
        transaction.during.start = session.shared.recorder.now();
        transaction.outcome =
            perform(&mut session, &mut transaction, script, Ending::CommitAtOnce).await;
        transaction.during.end = session.shared.recorder.now();
        session.shared.recorder.record(Event::Transaction(transaction));
    }
}
