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
use super::seals::{Place, SavedPlace};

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

    pub fn write(&self, file: &NamedFile, term: Term, scars: Vec<Scar>) -> Result<()> {
        let (scars, seals) = (SavedScars::Format1(scars), SavedPlace::Format1(self.seals));
        let sealed = files::seal(&(self, Some(term), scars, seals));
        OFFSETS.iter().try_for_each(|at| file.write_at(*at as u64, &sealed))
    }
}
