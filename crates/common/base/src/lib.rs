//! The names that every part of Tidemark shares, so that none of them is a bare integer.

use std::fmt;
use std::ops::Add;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A position in the log: the number of bytes before it. Written as PostgreSQL does, `0/5A3C1D8`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const ZERO: Lsn = Lsn(0);
    pub const MAX: Lsn = Lsn(u64::MAX);

    /// How far this position is past `earlier`, or 0 if it is not past it.
    pub fn bytes_since(self, earlier: Lsn) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Lsn {
    type Output = Lsn;

    fn add(self, bytes: u64) -> Lsn {
        Lsn(self.0.saturating_add(bytes))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("\"{0}\" is not a log position; one looks like 0/5A3C1D8")]
pub struct ParseLsnError(String);

impl FromStr for Lsn {
    type Err = ParseLsnError;

    fn from_str(text: &str) -> Result<Lsn, ParseLsnError> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Lsn(half(high)? << 32 | half(low)?)))
            .ok_or_else(|| ParseLsnError(text.to_owned()))
    }
}

impl Serialize for Lsn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Lsn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Lsn, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            u64::deserialize(deserializer).map(Lsn)
        }
    }
}

/// All that is needed to go on writing a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    /// The end of the last whole record.
    pub end: Lsn,
    /// The start of that record, which the next one points back to.
    pub last_record: Lsn,
}

/// One primary's right to write the log. A greater term fences every lesser one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term(pub u64);

impl Term {
    pub fn next(self) -> Term {
        Term(self.0.saturating_add(1))
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Tells one cluster from another. It is PostgreSQL's system identifier, so the log carries it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Tells a cluster from its copies by `restore --to`, which have its log and so its id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub u64);

/// The one cluster that may use a bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: ClusterId,
    pub mark: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OtherOwner {
    #[error(
        "{what} belongs to cluster {theirs}, not {ours}; check the store's mount, address and prefix"
    )]
    Stranger { what: &'static str, ours: ClusterId, theirs: ClusterId },
    #[error(
        "{what} belongs to a copy of this cluster, or to its source (mark = {}, not {}); check the \
         store's mount, address and prefix, or, if it is this cluster's and \"secret\" has been \
         changed, put that mark beside it",
        theirs.0,
        ours.0
    )]
    Copy { what: &'static str, ours: Mark, theirs: Mark },
}

impl Owner {
    pub fn require(self, what: &'static str, theirs: Owner) -> Result<(), OtherOwner> {
        if theirs.cluster != self.cluster {
            Err(OtherOwner::Stranger { what, ours: self.cluster, theirs: theirs.cluster })
        } else if theirs.mark != self.mark {
            Err(OtherOwner::Copy { what, ours: self.mark, theirs: theirs.mark })
        } else {
            Ok(())
        }
    }
}

/// Tells the log up to a position from another of the same epoch, as a rollback that nobody noticed
/// would write. Terms do not: both logs go on to the same next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub log_end: LogEnd,
    pub next_xid: u64,
    /// The time in the last commit record.
    pub last_commit_micros: i64,
    /// Of the records after that one. Unknown if an earlier version has ingested any of them.
    pub tail: Option<TailHash>,
}

impl Fingerprint {
    /// In all that both know.
    pub fn agrees_with(self, other: Fingerprint) -> bool {
        let (ours, theirs) = (self.tail.or(other.tail), other.tail.or(self.tail));
        Fingerprint { tail: ours, ..self } == Fingerprint { tail: theirs, ..other }
    }
}

/// Of a stretch of records. It is the sum of its parts' hashes, wherever the stretch is cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailHash(u64);

impl TailHash {
    pub fn of_record(end: Lsn, checksum: [u8; 4]) -> TailHash {
        // Mixed, since a checksum is linear, and two records that exchanged their rows could cancel out.
        let mix = |it: u64| (it ^ (it >> 32)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        TailHash(mix(mix(mix(end.0) ^ u64::from(u32::from_le_bytes(checksum)))))
    }

    pub fn and(self, next: TailHash) -> TailHash {
        TailHash(self.0.wrapping_add(next.0))
    }
}

/// The first two are encoded as the `Option` of the formats whose fingerprints had no tail.
#[derive(Serialize, Deserialize)]
enum StoredFingerprint {
    None,
    WithoutTail(LogEnd, u64, i64),
    Whole(Fingerprint),
}

impl StoredFingerprint {
    fn write<S: Serializer>(it: &Option<Fingerprint>, to: S) -> Result<S::Ok, S::Error> {
        it.map_or(Self::None, Self::Whole).serialize(to)
    }

    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Fingerprint>, D::Error> {
        Ok(match Self::deserialize(from)? {
            Self::None => None,
            Self::WithoutTail(log_end, next_xid, last_commit_micros) => {
                Some(Fingerprint { log_end, next_xid, last_commit_micros, tail: None })
            }
            Self::Whole(fingerprint) => Some(fingerprint),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{what} at {position} is of another history than the safekeepers' log, and is not used: \
     machines were rolled back, or a copy of them has run; dump what is needed from this cluster, \
     and go on from the bucket with \"tidemark restore --to\""
)]
pub struct OtherHistory {
    pub what: &'static str,
    pub position: Lsn,
}

/// What a manifest, the lake's head and a cut each begin with. Their first formats lack it, and
/// are read as if they began with the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub owner: Option<Owner>,
    /// Of the log that a manifest or a cut was made from. The head has none.
    #[serde(serialize_with = "StoredFingerprint::write")]
    #[serde(deserialize_with = "StoredFingerprint::read")]
    pub fingerprint: Option<Fingerprint>,
}

impl Origin {
    /// One that names nobody is the bucket's owner's.
    pub fn check_owner(&self, what: &'static str, ours: Owner) -> Result<(), OtherOwner> {
        self.owner.map_or(Ok(()), |theirs| ours.require(what, theirs))
    }

    pub fn owned_by(mut self, owner: Owner) -> Origin {
        self.owner = Some(owner);
        self
    }
}

/// Who a node is, to the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Identity {
    pub owner: Owner,
    pub epoch: Epoch,
}

/// One history of a cluster. A restore from the bucket begins the next, which may use the same
/// positions and terms for other records. So nothing of one epoch may ever meet another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Something of another epoch was met, so one of the two is from before a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{what} is of epoch {theirs}, and this node's configuration says epoch = {ours}; since the \
     cluster was restored, every node needs the epoch that \"tidemark restore\" named"
)]
pub struct OtherEpoch {
    pub what: &'static str,
    pub ours: Epoch,
    pub theirs: Epoch,
}

impl Epoch {
    pub fn require(self, what: &'static str, theirs: Epoch) -> Result<(), OtherEpoch> {
        if theirs == self { Ok(()) } else { Err(OtherEpoch { what, ours: self, theirs }) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_read_and_print_as_in_postgresql() {
        assert_eq!("1F/5a3c1d8".parse(), Ok(Lsn(0x1F_05A3_C1D8)));
        assert_eq!(Lsn(0x1F_05A3_C1D8).to_string(), "1F/5A3C1D8");
        for wrong in ["", "12", "0/", "0/100000000", "x/1", "1/2/3"] {
            assert!(wrong.parse::<Lsn>().is_err(), "{wrong}");
        }
    }
}
