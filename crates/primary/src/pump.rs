//! The commit path: whole records go from the ring to the safekeepers, and their answers open the gate.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::{ClusterId, Lsn};
use bytes::Bytes;
use logclient::Leader;
use pgformat::wal::{LogEnd, Scanner};
use shim::Channel;
use tokio::sync::watch;
use tokio::time::sleep_until;

use crate::metrics;
use crate::throttle::Throttle;

/// With this much sent and not yet committed, the ring is left to fill, and PostgreSQL waits.
const UNCOMMITTED_BYTES_MAX: u64 = 32 << 20;

/// With so many groups of commits under way, the next waits for one to end, or else for the timer's
/// first tick this long after the last. A safekeeper syncs one at a time, and each message costs several wake-ups.
const GROUPS_MAX: usize = 3;
const GROUP_SPACING: Duration = Duration::from_micros(500);

pub async fn run(
    cluster: ClusterId,
    start: LogEnd,
    channel: Arc<Channel>,
    leader: Arc<Leader>,
    mut throttle: Throttle,
    herald: watch::Sender<Lsn>,
) -> Result<Infallible> {
    let doorbell = channel.doorbell()?;
    let mut progress = leader.progress();
    let mut log = Outgoing::new(cluster, start);
    loop {
        let now = *progress.borrow_and_update();
        let open_to = log.open_to(now.commit);
        channel.open_gate(open_to, now.lease_until);
        herald.send_if_modified(|told| std::mem::replace(told, open_to.max(*told)) < open_to);
        let uncommitted_bytes = log.sent().bytes_since(now.commit);
        metrics::UNCOMMITTED_BYTES.set(uncommitted_bytes as i64);

        let more_log = async {
            throttle.wait().await;
            if let Some(last) = log.waiting.back().filter(|_| log.waiting.len() >= GROUPS_MAX) {
                sleep_until((last.sent_at + GROUP_SPACING).into()).await;
            }
            doorbell.rung().await
        };
        tokio::select! {
            changed = progress.changed() => changed?,
            rung = more_log, if uncommitted_bytes < UNCOMMITTED_BYTES_MAX => {
                rung?;
                let records = log.take_whole_records(|buffer| channel.drain(buffer))?;
                if !records.is_empty() {
                    metrics::LOG_BYTES.inc_by(records.len() as u64);
                    throttle.charge(records.len(), now.commit);
                    leader.append(records);
                }
            }
        }
    }
}

/// The log between the ring and the gate.
///
/// A reply waits for the position that PostgreSQL has written, which may be in the middle of a record
/// and stay there for seconds. Half a record has no effect that a reply could show, so the gate opens
/// to such a position as soon as the whole records before it are committed.
struct Outgoing {
    scanner: Scanner,
    /// The bytes after the last whole record.
    partial: Vec<u8>,
    waiting: VecDeque<Batch>,
    open_to: Lsn,
}

struct Batch {
    whole_records_end: Lsn,
    drained_to: Lsn,
    commits: u64,
    sent_at: Instant,
}

impl Outgoing {
    fn new(cluster: ClusterId, start: LogEnd) -> Outgoing {
        Outgoing {
            scanner: Scanner::new(cluster, start),
            partial: Vec::new(),
            waiting: VecDeque::new(),
            open_to: Lsn::ZERO,
        }
    }

    fn sent(&self) -> Lsn {
        self.scanner.log_end().end
    }

    /// `drain` appends the log's next bytes to a buffer, and returns the position that they reach.
    fn take_whole_records(&mut self, drain: impl FnOnce(&mut Vec<u8>) -> Lsn) -> Result<Bytes> {
        let (sent_before, scanned) = (self.sent(), self.partial.len());
        let drained_to = drain(&mut self.partial);
        let (mut input, mut commits) = (&self.partial[scanned..], 0);
        while let Some(record) = self.scanner.next(&mut input)? {
            commits += u64::from(record.is_commit());
        }
        let (whole_records_end, sent_at) = (self.sent(), Instant::now());
        self.waiting.push_back(Batch { whole_records_end, drained_to, commits, sent_at });
        Ok(match whole_records_end.bytes_since(sent_before) as usize {
            0 => Bytes::new(),
            length => {
                let rest = self.partial.split_off(length);
                std::mem::replace(&mut self.partial, rest).into()
            }
        })
    }

    fn open_to(&mut self, commit: Lsn) -> Lsn {
        while let Some(batch) = self.waiting.pop_front_if(|batch| batch.whole_records_end <= commit)
        {
            self.open_to = batch.drained_to;
            if batch.commits > 0 {
                metrics::COMMITS.inc_by(batch.commits);
                metrics::COMMIT_SECONDS.observe(batch.sent_at.elapsed().as_secs_f64());
            }
        }
        self.open_to.max(commit)
    }
}

#[cfg(test)]
mod tests {
    use pgformat::wal::Encoder;

    use super::*;

    #[test]
    fn half_a_record_neither_leaves_nor_holds_the_gate() {
        let (cluster, start) =
            (ClusterId(1), LogEnd { end: Lsn(0x100_0100), last_record: Lsn(0x100_0028) });
        let mut encoder = Encoder::new(cluster, start);
        let (first, first_end) = (encoder.noop(b"first"), encoder.log_end().end);
        let (second, second_end) = (encoder.noop(&[7; 20_000]), encoder.log_end().end);
        let mut log = Outgoing::new(cluster, start);
        let feed = |bytes: Vec<u8>, reach| {
            move |buffer: &mut Vec<u8>| {
                buffer.extend(bytes);
                reach
            }
        };

        let halfway = first_end + 9000;
        let taken = log.take_whole_records(feed([&first, &second[..9000]].concat(), halfway));
        assert_eq!(taken.unwrap(), first);
        assert_eq!(log.open_to(start.end), start.end);
        assert_eq!(log.open_to(first_end), halfway);

        assert_eq!(
            log.take_whole_records(feed(second[9000..].to_vec(), second_end)).unwrap(),
            second
        );
        assert_eq!(log.open_to(first_end), halfway);
        assert_eq!(log.open_to(second_end), second_end);
    }
}
