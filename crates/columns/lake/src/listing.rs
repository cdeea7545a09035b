//! How a group's files are stored: once in full, and then as edits, so that a cut writes what changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::cut::{DataFile, EndedRows, LiveInStripe, Stamp};

/// A reader that starts fetches one object for each. The group is then listed in full again.
pub const EDITS_MAX: usize = 16;

/// A group whose files have fewer shares of stripes is always listed in full.
const SHARES_MIN: usize = 64;

/// What one cut did to a group. Files are known by their places before it.
#[derive(Default, Serialize, Deserialize)]
pub struct Edit {
    losses: Vec<Loss>,
    /// Ascending.
    gone: Vec<usize>,
    added: Vec<DataFile>,
}

#[derive(Serialize, Deserialize)]
struct Loss {
    place: usize,
    rows: Vec<u32>,
    at: Stamp,
    /// Those that have changed. One with no rows is dropped.
    live: Vec<LiveInStripe>,
}

impl Edit {
    /// `None` if the files had better be listed in full, as they are once they have other vectors.
    pub fn between(before: &[DataFile], after: &[DataFile]) -> Option<Edit> {
        if after.iter().map(|file| file.live.len()).sum::<usize>() < SHARES_MIN {
            return None;
        }
        let (mut edit, mut after) = (Edit::default(), after.iter().peekable());
        for (place, old) in before.iter().enumerate() {
            match after.next_if(|new| new.identity() == old.identity()) {
                None => edit.gone.push(place),
                Some(new) if new.deleted != old.deleted => return None,
                Some(new) if new.live_rows() == old.live_rows() => {}
                Some(new) => edit.losses.push(Loss::between(place, old, new)?),
            }
        }
        edit.added.extend(after.cloned());
        Some(edit)
    }

    pub fn apply(self, files: &mut Vec<DataFile>) -> Result<()> {
        for Loss { place, rows, at, live } in self.losses {
            let file = files.get_mut(place).context("an edit names a file that is not listed")?;
            ensure!(rows.iter().all(|row| u64::from(*row) < file.rows()), "an edit names no row");
            let all = file.live.iter().chain(&live).map(|share| (share.stripe, *share));
            let live = BTreeMap::from_iter(all).into_values().filter(|share| share.rows > 0);
            file.lose(rows.into_iter().collect(), live.collect(), at);
        }
        let mut places = 0..;
        files.retain(|_| places.next().is_some_and(|it| self.gone.binary_search(&it).is_err()));
        files.extend(self.added);
        Ok(())
    }
}

impl Loss {
    fn between(place: usize, old: &DataFile, new: &DataFile) -> Option<Loss> {
        let (before, EndedRows { rows, last }) =
            (old.ended.clone().unwrap_or_default(), Arc::as_ref(new.ended.as_ref()?));
        let changed = |share: &LiveInStripe| {
            let now = new.live_in(share.stripe).unwrap_or(LiveInStripe { rows: 0, ..*share });
            (now != *share).then_some(now)
        };
        before.rows.is_subset(rows).then(|| Loss {
            place,
            rows: Vec::from_iter(rows - &before.rows),
            at: *last,
            live: old.live.iter().filter_map(changed).collect(),
        })
    }
}
