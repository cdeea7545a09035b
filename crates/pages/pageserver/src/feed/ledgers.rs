//! The ledgers at the ends of recent differences. The next one is a short replay away.

use std::collections::VecDeque;
use std::sync::Arc;

use base::Lsn;
use parking_lot::Mutex;
use pgformat::relation::{BlockNumber, Fork, RelFile};
use pgformat::state::ClusterState;

use crate::ledger::Ledger;
use crate::read::{ReadError, Reader};

/// They share all but the pages of commit status that differ.
const LEDGERS_MAX: usize = 64;

/// The one that was made last is first.
#[derive(Default)]
pub struct Ledgers(Mutex<VecDeque<Arc<Ledger>>>);

impl Ledgers {
    pub fn at(&self, at: Lsn, reader: &Reader) -> Result<Arc<Ledger>, ReadError> {
        let stored = reader.view.layers.ledger_layers(at).first().map(|snapshot| snapshot.span.end);
        let useful = stored.unwrap_or(Lsn::MAX)..=at;
        let recent = self.0.lock();
        let nearer = recent.iter().filter(|ledger| useful.contains(&ledger.position()));
        let nearest = nearer.max_by_key(|ledger| ledger.position()).cloned();
        drop(recent);

        let ledger = Arc::new(match nearest {
            Some(ledger) if ledger.position() == at => return Ok(ledger),
            Some(ledger) => {
                let mut ledger = Ledger::clone(&ledger);
                reader.advance_ledger(&mut ledger, at)?;
                ledger
            }
            None => reader.ledger(at)?,
        });
        let mut recent = self.0.lock();
        recent.push_front(ledger.clone());
        recent.truncate(LEDGERS_MAX);
        Ok(ledger)
    }
}

impl rows::Ledger for Ledger {
    fn state(&self) -> &ClusterState {
        &self.state
    }

    fn blocks(&self, file: RelFile) -> Option<BlockNumber> {
        self.relations.size(file.fork(Fork::Main))
    }

    fn files_reused_since(&self, position: Lsn) -> Vec<RelFile> {
        self.relations.lifetimes.reused_since(position).collect()
    }
}
