//! Keeps redo chains short, by putting whole pages among the changes of those that change often.
//!
//! A fold only saves time, so one that would need the bucket is left out.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};

use pageclient::PAGE_BYTES;
use rustc_hash::FxHashSet;

use crate::layer::Key;
use crate::memtable::MemTable;
use crate::metrics::METRICS;
use crate::read::{ReadError, Reader};
use crate::shard::Shard;

pub enum Job {
    Fold(Arc<MemTable>, Vec<Key>),
    /// It goes through this queue so that a table is flushed after its folds.
    Flush(Arc<MemTable>),
}

pub fn run(shard: &Shard, jobs: Receiver<Job>, flush_jobs: SyncSender<Arc<MemTable>>) {
    // Trying these again would walk an ever longer chain, only to fail at its end.
    let mut out_of_reach = FxHashSet::default();
    let mut page = [0; PAGE_BYTES];
    for job in jobs {
        match job {
            Job::Fold(table, keys) => {
                METRICS.folds_queued.sub(keys.len() as i64);
                let view = shard.view();
                let mut reader = Reader::new(&view, &shard.disk);
                for key in keys {
                    if out_of_reach.contains(&key.page) {
                        METRICS.folds_skipped.inc();
                    } else if let Err(error) = reader.page(key.page, key.lsn, &mut page) {
                        match error {
                            ReadError::Damaged(damage) => shard.discard(&damage),
                            ReadError::Failed(error) => tracing::error!("{error:#}"),
                            ReadError::Absent(_)
                            | ReadError::Refused(_)
                            | ReadError::GivenUp
                            | ReadError::OtherShardSilent => {}
                        }
                        out_of_reach.insert(key.page);
                        METRICS.folds_skipped.inc();
                    } else {
                        table.fold(key, &page);
                        METRICS.folds.inc();
                    }
                }
            }
            Job::Flush(table) => {
                out_of_reach.clear();
                if flush_jobs.send(table).is_err() {
                    return;
                }
            }
        }
    }
}
