//! Reads what the shim says of the slots each second, and works out how long each may go unread.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use base::Lsn;
use nix::fcntl::OFlag;
use node::slots::{SlotState, SlotStatus};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::metrics;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const FILE_BYTES_MAX: u64 = 16 << 20;

/// The pace of writes is that of the last ten minutes.
const SAMPLES_MAX: usize = 2400;

pub struct SlotWatch {
    slots: watch::Receiver<Vec<SlotStatus>>,
    _task: AbortOnDropHandle<Infallible>,
}

/// How far the log and the transaction ids had come.
#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    bytes: u64,
    xids: u64,
}

impl SlotWatch {
    pub fn start(data_dir: PathBuf) -> SlotWatch {
        let (sender, slots) = watch::channel(Vec::new());
        let watching = async move {
            let mut samples = VecDeque::new();
            loop {
                let data_dir = data_dir.clone();
                let text = tokio::task::spawn_blocking(move || read(&data_dir)).await;
                let text = text.ok().and_then(Result::ok).unwrap_or_default();
                if let Some((now, slots)) = parse(&text, samples.front().copied()) {
                    samples.push_back(now);
                    samples.drain(..samples.len().saturating_sub(SAMPLES_MAX));
                    export(&slots, Lsn(now.bytes));
                    sender.send_replace(slots);
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        SlotWatch { slots, _task: AbortOnDropHandle::new(tokio::spawn(watching)) }
    }

    pub fn slots(&self) -> Vec<SlotStatus> {
        self.slots.borrow().clone()
    }
}

impl Drop for SlotWatch {
    fn drop(&mut self) {
        export(&[], Lsn::ZERO);
    }
}

pub fn export(slots: &[SlotStatus], end: Lsn) {
    let count = |is_so: fn(&&SlotStatus) -> bool| slots.iter().filter(is_so).count() as i64;
    metrics::SLOTS_AT_RISK.set(count(|slot| slot.is_at_risk));
    metrics::SLOTS_INVALID.set(count(|slot| slot.state == SlotState::Invalid));
    metrics::SLOT_LAG_BYTES.reset();
    for slot in slots {
        let lag = slot.confirmed_lsn.map_or(0, |confirmed| end.bytes_since(confirmed));
        metrics::SLOT_LAG_BYTES.with_label_values(&[&slot.name]).set(lag.cast_signed());
    }
}

fn read(data_dir: &Path) -> io::Result<String> {
    let file = node::postgres::open_within(data_dir, shim::SLOTS_FILE, OFlag::O_RDONLY)?;
    io::read_to_string(file.take(FILE_BYTES_MAX))
}

fn numbers<const N: usize>(text: &str) -> Option<[u64; N]> {
    text.split(' ').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// `c/slotwatch.c` writes it.
fn parse(text: &str, earlier: Option<Sample>) -> Option<(Sample, Vec<SlotStatus>)> {
    let mut lines = text.lines();
    let [bytes, xids] = numbers(lines.next()?)?;
    let now = Sample { at: Instant::now(), bytes, xids };
    let earlier = earlier.unwrap_or(now);
    let seconds_for = |left: u64, used: u64| {
        let seconds = (now.at - earlier.at).as_secs_f64();
        (used > 0).then(|| (left as f64 / used as f64 * seconds) as u64)
    };
    let slot = |line: &str| {
        let (name, rest) = line.split_once(' ')?;
        let [active, invalid, at_risk, confirmed, bytes, bytes_max, xids, xids_max] =
            numbers(rest)?;
        let times = [
            seconds_for(bytes_max.saturating_sub(bytes), now.bytes.saturating_sub(earlier.bytes)),
            seconds_for(xids_max.saturating_sub(xids), now.xids.saturating_sub(earlier.xids)),
        ];
        Some(SlotStatus {
            name: name.to_owned(),
            state: match (invalid, active) {
                (0, 0) => SlotState::Idle,
                (0, _) => SlotState::Active,
                _ => SlotState::Invalid,
            },
            confirmed_lsn: (confirmed > 0 && invalid == 0).then_some(Lsn(confirmed)),
            held_bytes: bytes,
            xid_age: xids,
            is_at_risk: at_risk != 0,
            seconds_left: if invalid == 0 { times.into_iter().flatten().min() } else { Some(0) },
        })
    };
    Some((now, lines.map(slot).collect::<Option<_>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_is_that_of_the_nearer_limit() {
        let at = Instant::now() - Duration::from_secs(100);
        let text = "2000 600\nbytes 0 0 0 5 500 1000 0 9999\nxids 1 0 1 5 0 9999 90 100\nlost 0 1 0 5 0 9 0 9\n";
        let (_, slots) = parse(text, Some(Sample { at, bytes: 1000, xids: 500 })).unwrap();
        let left = Vec::from_iter(slots.iter().map(|it| (it.state, it.seconds_left.unwrap() / 10)));
        assert_eq!(left, [(SlotState::Idle, 5), (SlotState::Active, 1), (SlotState::Invalid, 0)]);
        assert_eq!(parse(text, None).unwrap().1[0].seconds_left, None);
    }
}
