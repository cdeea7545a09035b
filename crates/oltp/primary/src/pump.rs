//! The commit path: whole records go from the ring to the safekeepers, and their answers open the gate.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::{ClusterId, Lsn};
use bytes::Bytes;
use logclient::{Leader, Time};
use node::alarm::Alarm;
use pgformat::wal::{LogEnd, Scanner};
use shim::Channel;
use tokio::sync::watch;

use crate::herald::News;
use crate::metrics;
use crate::throttle::Throttle;

/// With this much sent and not yet committed, the ring is left to fill, and PostgreSQL waits.
const UNCOMMITTED_BYTES_MAX: u64 = 32 << 20;

/// A message follows the last after so long for each one that is under way. Messages are thus spread
/// evenly, and a safekeeper that ends a sync finds all but the newest log. See journal 336.
const SPACING: Duration = Duration::from_micros(25);

pub async fn run(
    cluster: ClusterId,
    start: LogEnd,
    channel: Arc<Channel>,
    leader: Arc<Leader>,
    mut throttle: Throttle,
    herald: watch::Sender<News>,
) -> Result<Infallible> {
    let doorbell = channel.doorbell()?;
    let mut progress = leader.progress();
    let mut log = Outgoing::new(cluster, start);
    let mut rounds = Rounds::default();
    let (mut alarm, mut sent_at) = (Alarm::new()?, Instant::now());
    loop {
        let now = *progress.borrow_and_update();
        let safe_log = log.open_to(now.commit, now.answered_round);
        let open_to = safe_log + rounds.count_over(safe_log, now.answered_round);
        channel.open_gate(open_to, now.lease_until);
        herald.send_if_modified(|told| {
            let news = News { open_to: open_to.max(told.open_to), commit: now.commit };
            std::mem::replace(told, news).open_to < open_to
        });
        channel.set_safe_log(safe_log);
        let uncommitted_bytes = log.sent().bytes_since(now.commit);
        metrics::UNCOMMITTED_BYTES.set(uncommitted_bytes as i64);

        let under_way = log.waiting.len().max(rounds.under_way.len());
        let rung = async {
            alarm.sleep_until(sent_at + SPACING * under_way as u32).await?;
            tokio::select! {
                biased;
                () = throttle.wait(), if uncommitted_bytes < UNCOMMITTED_BYTES_MAX => {}
                rung = doorbell.rung(false) => return rung,
            }
            doorbell.rung(true).await
        };
        let has_log = tokio::select! {
            biased;
            changed = progress.changed() => {
                changed?;
                continue;
            }
            has_log = rung => has_log?,
        };

        // The round and the log leave in one message.
        if let Some(written) = channel.take_round() {
            rounds.under_way.push_back(Round { written, began: leader.begin_round() });
        }
        if has_log {
            let records = log.take_whole_records(|buffer| channel.drain(buffer))?;
            if records.is_empty() {
                log.hold_last_until(leader.begin_round());
            } else {
                metrics::LOG_BYTES.inc_by(records.len() as u64);
                throttle.charge(records.len(), now.commit);
                leader.append(records);
            }
        }
        sent_at = Instant::now();
    }
}

/// The rounds of heartbeats that replies have asked for. The gate takes each for one byte of log.
#[derive(Default)]
struct Rounds {
    over: u64,
    under_way: VecDeque<Round>,
}

struct Round {
    written: Lsn,
    began: Time,
}

impl Rounds {
    /// A round does not count before the log that was written when it began, or it would stand in for that.
    fn count_over(&mut self, safe_log: Lsn, answered: Time) -> u64 {
        let is_over = |round: &mut Round| round.began <= answered && round.written <= safe_log;
        while self.under_way.pop_front_if(is_over).is_some() {
            self.over += 1;
        }
        self.over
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
    round: Time,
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
        self.waiting.push_back(Batch {
            whole_records_end,
            drained_to,
            commits,
            sent_at,
            round: Time(0),
        });
        Ok(match whole_records_end.bytes_since(sent_before) as usize {
            0 => Bytes::new(),
            length => {
                let rest = self.partial.split_off(length);
                std::mem::replace(&mut self.partial, rest).into()
            }
        })
    }

    /// Log that opens the gate stands in for a round, so a piece that no safekeeper answers needs one.
    fn hold_last_until(&mut self, round: Time) {
        self.waiting.back_mut().expect("a batch has just been taken").round = round;
    }

    fn open_to(&mut self, commit: Lsn, answered: Time) -> Lsn {
        let is_safe = |it: &mut Batch| it.whole_records_end <= commit && it.round <= answered;
        while let Some(batch) = self.waiting.pop_front_if(is_safe) {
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
        assert_eq!(log.open_to(start.end, Time(0)), start.end);
        assert_eq!(log.open_to(first_end, Time(0)), halfway);

        assert_eq!(
            log.take_whole_records(feed(second[9000..].to_vec(), second_end)).unwrap(),
            second
        );
        assert_eq!(log.open_to(first_end, Time(0)), halfway);
        assert_eq!(log.open_to(second_end, Time(0)), second_end);
    }

    #[test]
    fn half_a_record_does_not_stand_in_for_a_round_nor_a_round_for_log() {
        let start = LogEnd { end: Lsn(0x100_0100), last_record: Lsn(0x100_0028) };
        let record = Encoder::new(ClusterId(1), start).noop(&[7; 20_000]);
        let (mut log, halfway) = (Outgoing::new(ClusterId(1), start), start.end + 9000);
        let drain = |buffer: &mut Vec<u8>| {
            buffer.extend(&record[..9000]);
            halfway
        };
        assert!(log.take_whole_records(drain).unwrap().is_empty());
        log.hold_last_until(Time(5));
        assert_eq!(log.open_to(start.end, Time(4)), start.end);
        assert_eq!(log.open_to(start.end, Time(5)), halfway);

        let mut rounds = Rounds::default();
        rounds.under_way.push_back(Round { written: halfway, began: Time(6) });
        assert_eq!(rounds.count_over(halfway, Time(5)), 0);
        assert_eq!(rounds.count_over(start.end, Time(6)), 0);
        assert_eq!(rounds.count_over(halfway, Time(6)), 1);
    }
}
