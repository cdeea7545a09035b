//! Finds, in the journal, the positions that the shim has called safe for a serializable reader.
//!
//! Positions with no commit between them have the same rows, so if one of them is safe, all are.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use pageclient::protocol::Refusal;
use pgformat::state::Effect;
use tokio::time::{Instant, timeout_at};

use crate::ledger::{JournalEntry, is_boot};
use crate::read::{ReadError, Reader};
use crate::shard::Shard;

/// Nothing tells that the client has given up, so it must ask again after this.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Search {
    wanted: Lsn,
    read_up_to: Lsn,
    /// Where the first commit after the wanted position ends.
    next_commit: Lsn,
    /// The first position that has the wanted one's rows.
    last_commit: Lsn,
    found: Option<Lsn>,
}

/// The first safe position that is not before `wanted`, unless it takes a while to be known.
pub async fn first_from(shard: &Arc<Shard>, wanted: Lsn) -> Result<Option<Lsn>, Refusal> {
    let deadline = Instant::now() + WAIT_MAX;
    let mut search = shard.read(move |_, reader| Search::begin(wanted, reader)).await?;
    while search.found.is_none()
        && Instant::now() < deadline
        && timeout_at(deadline, shard.until_applied(search.read_up_to + 1)).await.is_ok()
    {
        search = shard.read(move |_, reader| search.go_on(reader)).await?;
    }
    Ok(search.found)
}

impl Search {
    fn begin(wanted: Lsn, reader: &Reader) -> Result<Search, ReadError> {
        let ledger = reader.ledger(wanted)?;
        let last_commit = ledger.last_commit_end().unwrap_or(ledger.position());
        let last_commit = last_commit.max(reader.view.layers.oldest());
        let is_safe = !ledger.is_contested || !reader.ledger(last_commit)?.is_contested;
        let (read_up_to, found) = (last_commit, is_safe.then_some(wanted));
        Search { wanted, read_up_to, next_commit: Lsn::MAX, last_commit, found }.go_on(reader)
    }

    /// Reads on to the answer, or to the applied position.
    fn go_on(mut self, reader: &Reader) -> Result<Search, ReadError> {
        while self.found.is_none() {
            let mut is_at_boot = false;
            reader.read_journal(self.read_up_to, reader.view.applied, |mut end, mut journal| {
                while !journal.is_empty() {
                    let entry: JournalEntry;
                    (entry, journal) = postcard::take_from_bytes(journal)?;
                    end = end + entry.log_bytes;
                    if end > reader.view.applied {
                        return Ok(ControlFlow::Break(()));
                    }
                    if end > self.read_up_to {
                        is_at_boot = is_boot(entry.state.as_ref());
                        self.see(end, entry);
                    }
                    if is_at_boot || self.found.is_some() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                Ok(ControlFlow::Continue(()))
            })?;
            if !is_at_boot {
                break;
            }
            if !reader.ledger(self.read_up_to)?.is_contested {
                self.see_safe(self.read_up_to..=Lsn::MAX);
            }
        }
        Ok(self)
    }

    fn see(&mut self, end: Lsn, entry: JournalEntry) {
        self.read_up_to = end;
        if entry.mark.commit().is_some() && end > self.wanted {
            self.next_commit = self.next_commit.min(end);
        }
        if let Some(Effect::Safe(positions)) = entry.state.and_then(|change| change.effect) {
            // One that lasts until it is contested is known to reach this far.
            self.see_safe(*positions.start()..=end.min(*positions.end()));
        }
    }

    fn see_safe(&mut self, positions: RangeInclusive<Lsn>) {
        let (first, last) = positions.into_inner();
        if last >= self.last_commit {
            self.found = Some(if first < self.next_commit { self.wanted } else { first });
        }
    }
}
