//! Takes each record apart: page changes go to the memory table, the rest to the ledger.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use anyhow::Result;
use logclient::Chunk;
use pageclient::Stripe;
use parking_lot::Mutex;
use pgformat::record::Record;
use pgformat::redo::{Effect, Splitter, written_heap};
use pgformat::state::relation_events;
use pgformat::wal::{RawRecord, Scanner};
use tokio::sync::mpsc;

use super::fold::Job;
use super::{Input, Writers};
use crate::health::Concern;
use crate::layer::{Entry, EntryKind, Key};
use crate::ledger::{JournalEntry, Ledger, Mark};
use crate::memtable::{MemTable, Records};
use crate::metrics::METRICS;
use crate::relations::RelationChange;
use crate::shard::Shard;

/// Readers are shown a new position at least this often.
const BATCH_BYTES: usize = 256 << 10;

pub struct Applier {
    shard: Arc<Shard>,
    ledger: Arc<Mutex<Ledger>>,
    scanner: Scanner,
    batch: Batch,
    fold_jobs: SyncSender<Job>,
    /// Has a place for each full table that may be in memory.
    take_room: SyncSender<()>,
}

/// The records since the position that readers see.
pub(super) struct Batch {
    pub table: Arc<MemTable>,
    splitter: Splitter,
    records: Records,
    to_fold: Vec<Key>,
}

/// The threads after this one have ended, because the shard is closing.
struct Closed;

impl Applier {
    pub fn new(
        shard: Arc<Shard>,
        ledger: Arc<Mutex<Ledger>>,
        fold_jobs: SyncSender<Job>,
        take_room: SyncSender<()>,
    ) -> Applier {
        let scanner = Scanner::new(shard.config.cluster.id, ledger.lock().log_end);
        shard.log_holds.follow(&ledger.lock(), shard.config.cluster.epoch);
        let batch = Batch::new(shard.view().tables[0].clone());
        Applier { shard, ledger, scanner, batch, fold_jobs, take_room }
    }

    pub fn run(mut self, mut inputs: mpsc::Receiver<Input>) {
        let (closing, runtime) = (self.shard.closing.clone(), tokio::runtime::Handle::current());
        while let Some(Some(input)) = runtime.block_on(closing.run_until_cancelled(inputs.recv())) {
            let outcome = match input {
                Input::Log(chunk) => self.apply_chunk(&chunk),
                Input::Flush => self.change_table(),
            };
            if outcome.is_err() {
                return;
            }
        }
    }

    fn apply_chunk(&mut self, chunk: &Chunk) -> Result<(), Closed> {
        for bytes in chunk.bytes.chunks(BATCH_BYTES) {
            if let Err(error) = self.apply_batch(bytes) {
                let at = self.shard.applied();
                self.shard
                    .health
                    .report(Concern::Ingest, format!("ingest has stopped at {at}: {error:#}"));
                self.shard.health.update(|status| status.state = node::State::CatchingUp);
                // What came before the record can still be published.
                return self.change_table().and(Err(Closed));
            }
            self.send_folds()?;
            let tables = self.shard.view().tables;
            let sizes = tables.iter().map(|table| table.memory_bytes() as i64);
            METRICS.table_bytes.set(sizes.sum());
            if self.batch.table.memory_bytes() >= self.shard.shares.memory_table {
                self.change_table()?;
            }
        }
        METRICS.ingested_bytes.inc_by(chunk.bytes.len() as u64);
        METRICS.lag_bytes.set(chunk.commit.bytes_since(chunk.end()) as i64);
        self.shard.health.update(|status| {
            (status.consumed, status.term) = (Some(chunk.end()), Some(chunk.term))
        });
        Ok(())
    }

    /// Even after an error, every record before the bad one is shown to readers.
    fn apply_batch(&mut self, mut bytes: &[u8]) -> Result<()> {
        let mut ledger = self.ledger.lock();
        let shard = &self.shard;
        let writers = (shard.number == 0).then_some(&shard.writers);
        let mut apply_records = || {
            while let Some(record) = self.scanner.next(&mut bytes)? {
                self.batch.add(|it| shard.holds(it), writers, &mut ledger, &record)?;
            }
            Ok(())
        };
        let outcome = apply_records();
        if self.batch.end(&ledger) {
            shard.log_holds.follow(&ledger, shard.config.cluster.epoch);
            self.shard.advance(ledger.position(), &ledger.relations.lifetimes);
        }
        outcome
    }

    fn send_folds(&mut self) -> Result<(), Closed> {
        if self.batch.to_fold.is_empty() {
            return Ok(());
        }
        let keys = std::mem::take(&mut self.batch.to_fold);
        METRICS.folds_queued.add(keys.len() as i64);
        self.fold_jobs.send(Job::Fold(self.batch.table.clone(), keys)).map_err(|_| Closed)
    }

    fn change_table(&mut self) -> Result<(), Closed> {
        if self.batch.table.start == self.shard.applied() {
            return Ok(());
        }
        self.take_room.send(()).map_err(|_| Closed)?;
        let next = Arc::new(self.batch.table.successor());
        self.shard.begin_table(next.clone());
        let full = std::mem::replace(&mut self.batch.table, next);
        {
            let mut ledger = self.ledger.lock();
            ledger.relations.lifetimes.forget_before(self.shard.layers().oldest());
            METRICS.ledger_bytes.set(ledger.state.memory_bytes() as i64);
        }
        self.fold_jobs.send(Job::Flush(full)).map_err(|_| Closed)
    }
}

impl Batch {
    pub fn new(table: Arc<MemTable>) -> Batch {
        Batch {
            table,
            splitter: Splitter::default(),
            records: Records::default(),
            to_fold: Vec::new(),
        }
    }

    /// Moves the table on to the ledger's position. False if no record was added.
    pub fn end(&mut self, ledger: &Ledger) -> bool {
        let has_records = !self.records.journal.is_empty();
        if has_records {
            self.table.append(&mut self.records, ledger.position(), &mut self.to_fold);
        }
        has_records
    }

    /// All that can fail comes first, so that a record is applied wholly or not at all.
    pub fn add(
        &mut self,
        holds: impl Fn(Stripe) -> bool,
        writers: Option<&Mutex<Writers>>,
        ledger: &mut Ledger,
        raw: &RawRecord,
    ) -> Result<()> {
        let record = Record::parse(raw)?;
        let changes = self.splitter.split(&record)?;
        let events = relation_events(&record)?;
        let state = ledger.state.follow(&record)?;

        let mut relations: Vec<_> = events.into_iter().map(RelationChange::Event).collect();
        relations.iter().for_each(|change| ledger.relations.apply(change, raw.end));
        for change in changes {
            let (fork, block) = (change.page.relation, change.page.block);
            if ledger.relations.size(fork).is_none_or(|size| size <= block) {
                if change.effect == Effect::ModifyIfPresent {
                    continue;
                }
                let extension = RelationChange::Extend { fork, blocks: block.saturating_add(1) };
                ledger.relations.apply(&extension, raw.end);
                relations.push(extension);
            }
            if holds(Stripe::of(change.page)) {
                let key = Key { page: change.page, lsn: raw.end };
                let replaces = change.effect == Effect::Replace;
                let kind = if replaces { EntryKind::Replace } else { EntryKind::Modify };
                self.records.add(Entry { key, kind, bytes: change.bytes });
            }
        }
        if let Some(writers) = writers {
            if let Some((xid, file)) = ledger.state.widen(record.xid).zip(written_heap(&record)) {
                writers.lock().note_write(xid, file, ledger.state.next_xid());
            } else if let Some(effect) = state.as_ref().and_then(|it| it.effect.as_ref()) {
                writers.lock().note_effect(effect, raw.end);
            }
        }
        let log_bytes = raw.end.bytes_since(ledger.position());
        let mark = Mark::of_commit(&record).unwrap_or(Mark::Checksum(raw.checksum()));
        ledger.pass(raw.log_end(), mark, state.as_ref());
        JournalEntry { log_bytes, mark, state, relations }.append_to(&mut self.records.journal);
        Ok(())
    }
}
