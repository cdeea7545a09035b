//! What this node has found of the [unproven](lake::Table::is_unproven) tables that its statements read.
//!
//! The publisher proves the present once for all. The cuts from before that stay as they are.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;
use lake::{Cut, Prover, Stamp};
use pageclient::Holder;
use parking_lot::Mutex;
use rows::TableId;
use tokio::sync::Semaphore;

use crate::task::Task;

const AT_ONCE: usize = 4;
const KEPT_MAX: usize = 16384;

type Verdict = Task<Result<bool, String>>;

pub struct Proofs {
    prover: Arc<Prover>,
    turns: Arc<Semaphore>,
    /// Files that have not changed can be right at one position, and wrong at the next.
    verdicts: Mutex<HashMap<(TableId, Stamp, Lsn), Verdict>>,
}

impl Proofs {
    pub fn new(prover: Prover) -> Proofs {
        let turns = Semaphore::new(AT_ONCE).into();
        Proofs { prover: prover.into(), turns, verdicts: Mutex::default() }
    }

    /// The comparison goes on when a statement gives up, so that a later one gets its answer.
    pub async fn is_sound(&self, cut: &Cut, table: TableId, holder: &Holder) -> Result<bool> {
        let found = cut.tables.get(&table).cloned().zip(cut.cursor.position_of(table));
        let (files, position) = found.with_context(|| format!("{table} is not in the cut"))?;
        let verdict = {
            let (mut verdicts, key) = (self.verdicts.lock(), (table, files.stamp(), position));
            if verdicts.len() >= KEPT_MAX {
                verdicts.retain(|_, it| it.outcome().is_none());
            }
            if verdicts.get(&key).is_some_and(|it| matches!(it.outcome(), Some(Err(_)))) {
                verdicts.remove(&key);
            }
            let begin = || {
                let (prover, turns) = (self.prover.clone(), self.turns.clone());
                let hold = holder.lasting(position);
                Task::spawn(Arc::default(), async move {
                    let _kept = (hold, turns.acquire().await);
                    let is_sound = prover.is_sound(table, &files, position).await;
                    is_sound.map_err(|error| format!("{error:#}"))
                })
            };
            verdicts.entry(key).or_insert_with(begin).clone()
        };
        verdict.wait().await.map_err(anyhow::Error::msg)
    }
}
