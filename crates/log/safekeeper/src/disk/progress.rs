//! The file `progress`, which tells damage from a torn tail: log before `flushed` may have been acknowledged.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use base::{LogEnd, Lsn, Term};
use quorum::{Marks, Saved};
use serde::{Deserialize, Serialize};

use super::files::{self, NamedFile};
use super::is_only_voter;
use super::scars::{SavedScars, Scar};
use super::seals::{Place, SECTOR_BYTES, SavedPlace};

/// Where in the file each copy is. They are overwritten in place, so they are far enough apart
/// that one torn or lost sector leaves the other.
const OFFSETS: [usize; 2] = [0, 32 << 10];

/// All of it is true whenever it is written, so an old copy is merely less useful.
///
/// What is skipped here is saved behind it, where earlier versions pass over it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub flushed: LogEnd,
    pub commit: Lsn,
    pub marks: Marks,
    /// Only as loaded.
    #[serde(skip)]
    pub scars: Vec<Scar>,
    /// More log may have been acknowledged, as far as the seal there says.
    #[serde(skip)]
    pub seals: Option<Place>,
}

impl Progress {
    /// None if the file is missing, no copy is whole, or the disk has lost writes to it or to `control`.
    pub fn load(dir: &Path, saved: &Saved) -> Result<Option<Progress>> {
        let bytes = match fs::read(dir.join("progress")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.context("cannot read the file \"progress\"")?,
        };
        let copies = OFFSETS.iter().filter_map(|offset| bytes.get(*offset..));
        let noted = copies.map(Progress::unseal).find_map(Result::transpose).transpose()?;
        // A term is saved before any of its log, and after the cut that makes room for it.
        let fits = |(progress, term): &(Progress, Option<Term>)| {
            let terms = saved.history.tip(progress.flushed.end).term..=saved.history.leader_term();
            is_only_voter(saved) || term.is_none_or(|term| terms.contains(&term))
        };
        Ok(noted.filter(fits).map(|(progress, _)| progress))
    }

    /// With the term that was followed when it was written. Each earlier version wrote a beginning of this.
    fn unseal(bytes: &[u8]) -> Result<Option<(Progress, Option<Term>)>> {
        if let Ok(Some((progress, term, SavedScars::Format1(scars), SavedPlace::Format1(seals)))) =
            files::unseal(bytes)
        {
            return Ok(Some((Progress { scars, seals, ..progress }, term)));
        }
        if let Ok(Some((progress, term, SavedScars::Format1(scars)))) = files::unseal(bytes) {
            return Ok(Some((Progress { scars, ..progress }, term)));
        }
        files::unseal(bytes).or_else(|_| Ok(files::unseal(bytes)?.map(|progress| (progress, None))))
    }

    /// A loss of power could tear both copies if they have several sectors each. Those are written one at a time.
    pub fn write(
        &self,
        file: &NamedFile,
        term: Term,
        scars: Vec<Scar>,
        mut sync: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        let (scars, seals) = (SavedScars::Format1(scars), SavedPlace::Format1(self.seals));
        let sealed = files::seal(&(self, Some(term), scars, seals));
        let (mut offsets, may_tear) = (OFFSETS, sealed.len() > SECTOR_BYTES);
        if may_tear && !is_whole_at(file, OFFSETS[1]) {
            offsets.reverse();
        }
        for at in offsets {
            if may_tear {
                sync()?;
            }
            file.write_at(at as u64, &sealed)?;
        }
        Ok(())
    }
}

fn is_whole_at(file: &NamedFile, offset: usize) -> bool {
    let mut head = [0; 8];
    let mut read = || {
        file.read_at(offset as u64, &mut head).ok()?;
        let length = u32::from_le_bytes(*head.last_chunk()?) as usize;
        let mut bytes = vec![0; OFFSETS[1].min(length + 12)];
        file.read_at(offset as u64, &mut bytes).ok()?;
        Progress::unseal(&bytes).ok()?
    };
    read().is_some()
}

#[cfg(test)]
mod tests {
    use node::pinned::PinnedPath;

    use super::super::scars::Scars;
    use super::*;

    #[test]
    fn no_loss_of_power_tears_both_copies_of_a_long_one() {
        let dir = tempfile::tempdir().unwrap();
        let path = PinnedPath::open(dir.path()).unwrap().join("progress");
        let (file, mut scars) = (NamedFile::open(&path).unwrap(), Scars::default());
        let mut synced: Vec<u8> = Vec::new();
        let check = |synced: &mut Vec<u8>| {
            let written = fs::read(&path).unwrap();
            for kept in 0..4 {
                let mut torn = written.clone();
                for at in OFFSETS.map(|it| it + kept * SECTOR_BYTES) {
                    let old = synced.iter().skip(at).chain(std::iter::repeat(&0));
                    torn.iter_mut().skip(at).take(SECTOR_BYTES).zip(old).for_each(|(a, b)| *a = *b);
                }
                let is_whole = |at: &usize| Progress::unseal(&torn[*at..]).unwrap().is_some();
                assert!(synced.is_empty() || OFFSETS.iter().any(is_whole));
            }
            *synced = written;
        };
        for step in 1..60 {
            let flushed = LogEnd { end: Lsn(step << 32), last_record: Lsn(step << 31) };
            scars.cut(flushed, flushed.end + 1, 0);
            let (commit, marks) = (flushed.end, Marks::default());
            let progress = Progress { flushed, commit, marks, scars: Vec::new(), seals: None };
            let sync = || {
                check(&mut synced);
                Ok(())
            };
            progress.write(&file, Term(1), scars.all(), sync).unwrap();
            check(&mut synced);
        }
        assert!(synced.len() > OFFSETS[1] + 2 * SECTOR_BYTES);
    }
}
