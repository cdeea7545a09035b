//! Feeds redo with real records, changes and pages that have a few bytes wrong. Any result will
//! do, but a panic fails the test.

use std::collections::HashMap;

use pgformat::record::{Record, Rmgr};
use pgformat::redo::{self, Splitter};
use pgformat::wal::RawRecord;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::replay::Replay;

/// Rare operations get as much attention as common ones.
const RECORDS_PER_OPERATION: usize = 30;
const COPIES_PER_RECORD: usize = 100;

pub struct Vandal {
    random: StdRng,
    splitter: Splitter,
    seen: HashMap<(Rmgr, u8), usize>,
}

impl Default for Vandal {
    fn default() -> Vandal {
        let random = StdRng::seed_from_u64(0);
        Vandal { random, splitter: Splitter::default(), seen: HashMap::new() }
    }
}

impl Vandal {
    /// `replay` has the pages as they are just before this record.
    pub fn redo_damaged_copies(&mut self, raw: &RawRecord<'_>, replay: &Replay) {
        let Ok(record) = Record::parse(raw) else { return };
        let seen = self.seen.entry((record.rmgr, record.info)).or_default();
        *seen += 1;
        if *seen > RECORDS_PER_OPERATION {
            return;
        }
        for _ in 0..COPIES_PER_RECORD {
            let mut bytes = raw.bytes.to_vec();
            damage(&mut self.random, &mut bytes);
            let Ok(record) = Record::parse(&RawRecord { bytes: &bytes, ..*raw }) else { continue };
            for change in self.splitter.split(&record).into_iter().flatten() {
                let (mut bytes, mut page) = (change.bytes.to_vec(), replay.page(change.page));
                damage(&mut self.random, &mut bytes);
                damage(&mut self.random, &mut page);
                let _ = redo::apply(&bytes, change.page.block, record.end, &mut page);
            }
        }
    }
}

/// Half of the time, overwrites a few bytes, mostly near the ends, where lengths and offsets are.
fn damage(random: &mut StdRng, bytes: &mut [u8]) {
    for _ in 0..random.random_range(-2..4) {
        let depth = (random.random::<f64>().powi(4) * bytes.len() as f64) as usize;
        let at = if random.random() { depth } else { bytes.len() - 1 - depth };
        bytes[at] = [0, 0xFF, random.random()][random.random_range(0..3)];
    }
}
