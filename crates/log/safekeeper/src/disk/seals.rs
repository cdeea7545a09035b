//! What lets one sync do for a group: a note, behind the segment's log, of what the write replaces.
//!
//! The seal and the log go to the disk in one sync, in any order. A sector that still is as it was shows
//! that the sync never ended. If there is none, all that the write holds may have been acknowledged.

use std::io;

use base::{LogEnd, Lsn};
use crc32c::crc32c;
use pgformat::wal::{SEGMENT_BYTES, segment_start};
use serde::{Deserialize, Serialize};

use super::files::{self, NamedFile};
use super::segments::{BLOCK_BYTES, Segments, TRAILER_BYTES};

/// A disk writes so much whole or not at all.
pub const SECTOR_BYTES: usize = 512;

/// A seal must fit in one sector.
const SECTORS_MAX: usize = 104;

/// So many bytes must set a sector apart from what it was, or damage might undo the difference.
const TELLING_BYTES_MIN: usize = 2;

/// Where the seals are that `progress` relies on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub segment: Lsn,
    /// Drawn anew at each start and each cut, which end what earlier seals say.
    pub series: u64,
}

#[derive(Serialize, Deserialize)]
pub enum SavedPlace {
    Format1(Option<Place>),
}

/// What a write brings about.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    pub series: u64,
    /// The end of the whole records that had been synced, and that of those which will be.
    pub before: LogEnd,
    pub after: LogEnd,
    pub commit: Lsn,
}

#[derive(Serialize, Deserialize)]
struct Seal {
    claim: Claim,
    start: Lsn,
    /// Of each sector that the write changes, as it was from `start` on. Damage to the log before that must not hide a tear.
    old_sums: Vec<[u8; 4]>,
}

/// How far the log may have been acknowledged, and how far it was known to be committed.
pub struct Reach {
    pub flushed: LogEnd,
    pub commit: Lsn,
}

/// The trailer for a write of `bytes` at `start`. None if a torn one could not be told from a damaged one.
pub fn trailer(claim: Claim, segment: &NamedFile, start: Lsn, bytes: &[u8]) -> Option<Vec<u8>> {
    let kept = start.0 as usize % SECTOR_BYTES;
    let (first_sector, sectors) =
        (Lsn(start.0 - kept as u64), (kept + bytes.len()).div_ceil(SECTOR_BYTES));
    let offset = first_sector.0 % SEGMENT_BYTES;
    if sectors > SECTORS_MAX || offset + (sectors * SECTOR_BYTES) as u64 > SEGMENT_BYTES {
        return None;
    }
    let mut old = vec![0; sectors * SECTOR_BYTES];
    segment.read_at(offset, &mut old).ok()?;

    let (mut replaced, mut new, mut length) = (&old[kept..], bytes, SECTOR_BYTES - kept);
    while let Some(piece) = new.split_off(..length.min(new.len())).filter(|it| !it.is_empty()) {
        // A failing disk gives zeros or ones, so those tell nothing.
        let is_telling = |(old, new): &(&u8, &u8)| old != new && !matches!(old, 0 | 0xFF);
        replaced.iter().zip(piece).filter(is_telling).nth(TELLING_BYTES_MIN - 1)?;
        (replaced, length) = (&replaced[piece.len()..], SECTOR_BYTES);
    }

    let old_sums = sums(start, &old).collect();
    let mut block = files::seal(&Seal { claim, start, old_sums });
    assert!(block.len() <= SECTOR_BYTES);
    block.resize(BLOCK_BYTES as usize, 0);
    Some(block.repeat((TRAILER_BYTES / BLOCK_BYTES) as usize))
}

/// After a loss of power. None if both copies of the seal are lost, and with them all that tells.
pub fn reach(segments: &Segments, place: Place) -> io::Result<Option<Reach>> {
    let mut found: Option<Reach> = None;
    for block in segments.trailer(place.segment)?.chunks(BLOCK_BYTES as usize) {
        // One from the segment's earlier use, or from before a cut, shows that the disk has lost a write.
        let is_current =
            |it: &Seal| (it.claim.series, segment_start(it.start)) == (place.series, place.segment);
        let Some(seal) = files::unseal::<Seal>(block).ok().flatten().filter(is_current) else {
            continue;
        };
        let mut sectors = vec![0; seal.old_sums.len() * SECTOR_BYTES];
        segments.read(Lsn(seal.start.0 - seal.start.0 % SECTOR_BYTES as u64), &mut sectors)?;
        let is_torn = sums(seal.start, &sectors).zip(seal.old_sums).any(|(a, b)| a == b);
        let flushed = if is_torn { seal.claim.before } else { seal.claim.after };
        // A loss of power may have left one copy a write behind the other.
        if found.as_ref().is_none_or(|other| other.flushed.end < flushed.end) {
            found = Some(Reach { flushed, commit: seal.claim.commit.min(flushed.end) });
        }
    }
    Ok(found)
}

/// `sectors` begin with the one that has `start`.
fn sums(start: Lsn, sectors: &[u8]) -> impl Iterator<Item = [u8; 4]> {
    let mut kept = start.0 as usize % SECTOR_BYTES;
    sectors
        .chunks(SECTOR_BYTES)
        .map(move |it| crc32c(&it[std::mem::take(&mut kept)..]).to_le_bytes())
}
