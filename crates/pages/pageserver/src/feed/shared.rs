//! What lets a step be computed once, however many query nodes take it.
//!
//! Readers are led to the positions at which others' steps have just ended. They then ask for the
//! same pieces, which are kept for a moment.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use base::Lsn;
use feed::protocol::EncodedPiece;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use rows::diff::TaskKey;

/// A reader that is further behind takes one long step instead.
const STEP_KEPT: Duration = Duration::from_millis(250);

/// With its key and its progress.
const PIECE_BYTES_MIN: u64 = 8 << 10;

pub struct Shared {
    /// Where recent steps ended, and when. Ascending.
    ends: Mutex<VecDeque<(Lsn, Instant)>>,
    pieces: Cache<TaskKey, EncodedPiece, ByBytes>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<TaskKey, EncodedPiece> for ByBytes {
    fn weight(&self, _: &TaskKey, piece: &EncodedPiece) -> u64 {
        PIECE_BYTES_MIN + piece.bytes() as u64
    }
}

impl Shared {
    pub fn new(bytes_max: u64) -> Shared {
        // A piece that has been asked for twice is no more likely to be asked for again.
        let options = OptionsBuilder::new()
            .shards(1)
            .hot_allocation(0.5)
            .estimated_items_capacity((bytes_max / PIECE_BYTES_MIN) as usize)
            .weight_capacity(bytes_max)
            .build()
            .expect("all options are given");
        let pieces = Cache::with_options(options, ByBytes, Default::default(), Default::default());
        Shared { ends: Mutex::default(), pieces }
    }

    /// Where the step from `from` ends, and how long ago that was decided. All of `wanted` is applied.
    pub fn next_step(&self, from: Lsn, wanted: RangeInclusive<Lsn>) -> (Lsn, Duration) {
        let mut ends = self.ends.lock();
        // The last that is too old is still where the oldest step began.
        while ends.get(1).is_some_and(|(_, at)| at.elapsed() > STEP_KEPT) {
            ends.pop_front();
        }
        let next = ends.iter().position(|(end, _)| *end == from).and_then(|it| ends.get(it + 1));
        let newest = ends.back().filter(|(end, _)| wanted.contains(end) && *end > from);
        match next.or(newest.filter(|(_, at)| at.elapsed() <= STEP_KEPT)) {
            Some((end, at)) => (*end, at.elapsed()),
            None => {
                if ends.back().is_none_or(|(last, _)| last < wanted.end()) {
                    ends.push_back((*wanted.end(), Instant::now()));
                }
                (*wanted.end(), Duration::ZERO)
            }
        }
    }

    /// With a key, it is computed only if no other reader has had it computed.
    pub async fn piece(
        &self,
        key: Option<TaskKey>,
        compute: impl Future<Output = Result<EncodedPiece, Refusal>>,
    ) -> Result<EncodedPiece, Refusal> {
        let Some(key) = key else { return compute.await };
        let piece = self.pieces.get_or_insert_async(&key, compute).await?;
        if piece.progress.stop.is_some() {
            self.pieces.remove(&key);
        }
        Ok(piece)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_that_start_anywhere_come_to_take_the_same_steps() {
        let shared = Shared::new(1 << 20);
        let step =
            |from: u64, applied| shared.next_step(Lsn(from), Lsn(from + 1)..=Lsn(applied)).0.0;
        // None of these steps can expire before the next is asked for.
        shared
            .ends
            .lock()
            .extend([10, 20].map(|end| (Lsn(end), Instant::now() + STEP_KEPT * 1000)));
        assert_eq!(step(3, 25), 20);
        assert_eq!(step(10, 25), 20);
        assert_eq!(step(20, 30), 30);
        assert_eq!(step(20, 40), 30);
    }
}
