//! The major versions of PostgreSQL that Tidemark runs, and all that differs between their bytes.
//!
//! A cluster's id says which version it is of. Whatever stores or passes on WAL checks that id already, so the
//! version cannot be lost, changed or mixed up on the way.

use std::fmt;
use std::str::FromStr;

use base::ClusterId;

use crate::heap::Layout;

/// initdb puts the microseconds of its start in bits 12 to 31 of the id. They stay below a million, so it never sets
/// all of these. In an id that has them, the next seven bits are the major version.
const STAMPED: u64 = 0xF800_0000;
const MAJOR_SHIFT: u32 = 20;
const MAJOR_MASK: u64 = 0x7F;
const MICROSECONDS_SHIFT: u32 = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Version {
    /// Of a new cluster, unless another is asked for. 18 takes its place once it passes every test (journal 105).
    #[default]
    V15 = 15,
    V18 = 18,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this Tidemark runs PostgreSQL 15 and 18, and does not know PostgreSQL {0}")]
pub struct UnknownVersion(String);

/// `tests/versions.rs` holds each of these against the version's own headers and catalogs.
#[derive(Debug)]
pub struct Formats {
    /// Begins each page of the WAL.
    pub page_magic: u16,
    pub control_version: u32,
    /// Where `pg_control` has its checksum, which is its last field.
    pub control_checksum_at: usize,
    /// Of a replication slot's file.
    pub slot_version: u32,
    pub checkpoint_has_wal_level: bool,
    /// An online checkpoint begins with a record of its own.
    pub has_checkpoint_redo: bool,
    /// Of a page's number, in the records of commit status.
    pub clog_page_number_bytes: usize,
    /// Of each dropped statistics object that a commit or an abort lists.
    pub statistics_item_bytes: usize,
    /// Pruning, freezing and vacuum's second pass share one layout, where 15 has one for each.
    pub has_one_prune_record: bool,
    /// A prepared transaction's file is named by its id with the epoch.
    pub names_prepared_with_epoch: bool,
    /// The least and the greatest interval stand for the infinities.
    pub has_infinite_intervals: bool,
    pub acl_item: Layout,
    /// Each grant of a role says whether its privileges are inherited. The member's `INHERIT` is only a default.
    pub inherits_by_grant: bool,
    /// A line for each catalog that is read: its name, and `name:attlen:attalign` for each column.
    pub catalog_columns: &'static str,
}

const FORMATS_15: Formats = Formats {
    page_magic: 0xD110,
    control_version: 1300,
    control_checksum_at: 288,
    slot_version: 2,
    checkpoint_has_wal_level: false,
    has_checkpoint_redo: false,
    clog_page_number_bytes: 4,
    statistics_item_bytes: 12,
    has_one_prune_record: false,
    names_prepared_with_epoch: false,
    has_infinite_intervals: false,
    acl_item: Layout::new(12, b'i'),
    inherits_by_grant: false,
    catalog_columns: include_str!("catalog/columns/15.txt"),
};

const FORMATS_18: Formats = Formats {
    page_magic: 0xD118,
    control_version: 1800,
    control_checksum_at: 292,
    slot_version: 5,
    checkpoint_has_wal_level: true,
    has_checkpoint_redo: true,
    clog_page_number_bytes: 8,
    statistics_item_bytes: 16,
    has_one_prune_record: true,
    names_prepared_with_epoch: true,
    has_infinite_intervals: true,
    acl_item: Layout::new(16, b'd'),
    inherits_by_grant: true,
    catalog_columns: include_str!("catalog/columns/18.txt"),
};

impl Version {
    /// Oldest first.
    pub const ALL: [Version; 2] = [Version::V15, Version::V18];

    /// That of a cluster whose id is as initdb chose it.
    const UNSTAMPED: Version = Version::V15;

    pub fn major(self) -> u32 {
        self as u32
    }

    pub fn formats(self) -> &'static Formats {
        match self {
            Version::V15 => &FORMATS_15,
            Version::V18 => &FORMATS_18,
        }
    }

    /// Redo computes no checksums of pages, and from 18 on initdb turns them on unless it is told otherwise.
    pub fn initdb_options(self) -> &'static [&'static str] {
        match self {
            Version::V15 => &[],
            Version::V18 => &["--no-data-checksums"],
        }
    }

    pub fn of(cluster: ClusterId) -> Result<Version, UnknownVersion> {
        if cluster.0 & STAMPED != STAMPED {
            return Ok(Version::UNSTAMPED);
        }
        let major = cluster.0 >> MAJOR_SHIFT & MAJOR_MASK;
        let known = Version::ALL.into_iter().find(|version| *version as u64 == major);
        known.ok_or_else(|| UnknownVersion(major.to_string()))
    }

    /// The id for a cluster of this version, from the one that initdb chose. It keeps the seconds and the microseconds.
    pub fn stamp(self, chosen: ClusterId) -> ClusterId {
        if self == Version::UNSTAMPED {
            return chosen;
        }
        let (seconds, rest) = (chosen.0 >> 32, u64::from(chosen.0 as u32));
        let microseconds = rest >> MICROSECONDS_SHIFT;
        ClusterId(seconds << 32 | STAMPED | (self as u64) << MAJOR_SHIFT | microseconds)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.major().fmt(f)
    }
}

impl FromStr for Version {
    type Err = UnknownVersion;

    fn from_str(major: &str) -> Result<Version, UnknownVersion> {
        let known = Version::ALL.into_iter().find(|version| version.to_string() == major);
        known.ok_or_else(|| UnknownVersion(major.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_id_tells_its_version(seconds: u32, microseconds in 0..1_000_000_u64, pid in 0..4096_u64) {
            let chosen = ClusterId(u64::from(seconds) << 32 | microseconds << 12 | pid);
            prop_assert_eq!(Version::of(chosen), Ok(Version::V15));
            for version in Version::ALL {
                prop_assert_eq!(Version::of(version.stamp(chosen)), Ok(version));
            }
        }
    }

    #[test]
    fn an_unknown_version_is_refused_by_name() {
        let later = Version::of(ClusterId(STAMPED | 21 << MAJOR_SHIFT));
        assert!(later.unwrap_err().to_string().ends_with("does not know PostgreSQL 21"));
        assert_eq!("17".parse::<Version>(), Err(UnknownVersion("17".into())));
    }
}
