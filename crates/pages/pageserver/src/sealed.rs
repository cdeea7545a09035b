//! The envelope of stored metadata: the versions it was written with, a checksum, and the value.

use anyhow::{Context, Result, ensure};
use base::Origin;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of images and a manifest's lists.
const STORAGE_FORMAT: u16 = 1;

/// Of the record of restores. In format 1 an epoch has 32 bits. A release that knows no longer ones
/// cannot run in such an epoch, so the other formats that name one are as they were.
const RESTORES_FORMAT: u16 = 2;

/// Of layers that hold a journal or a snapshot. In format 1 they have nothing of the records' checksums,
/// in format 2 nothing of a clock that was set back, in format 3 not whether the log would tell of that,
/// in format 4 nothing of safe positions, and in format 5 no replication slots.
const LEDGER_FORMAT: u16 = 6;

/// Of a manifest and the local catalog. In format 1, the manifest has no [`Origin`], and in format 2
/// its fingerprint has no tail. Up to format 3 no layer is a merged one, and the catalog has no lists.
/// Up to format 4 it says nothing of a split.
const MANIFEST_FORMAT: u16 = 5;

/// Layers hold page changes and state changes, so their formats count too.
fn formats(own: u16) -> [u16; 3] {
    [own, pgformat::redo::CHANGE_FORMAT, pgformat::state::FORMAT]
}

pub fn seal<T: Serialize>(value: &T) -> Vec<u8> {
    seal_plain(&postcard::to_stdvec(value).expect("stored values are plain data"))
}

pub fn seal_plain(plain: &[u8]) -> Vec<u8> {
    seal_as(STORAGE_FORMAT, plain)
}

pub fn seal_restores<T: Serialize>(value: &T) -> Vec<u8> {
    seal_as(RESTORES_FORMAT, &postcard::to_stdvec(value).expect("stored values are plain data"))
}

pub fn unseal_restores<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&open(sealed, RESTORES_FORMAT)?.1)?)
}

/// For a value that holds a manifest.
pub fn seal_manifest<T: Serialize>(value: &T) -> Vec<u8> {
    seal_as(MANIFEST_FORMAT, &postcard::to_stdvec(value).expect("stored values are plain data"))
}

/// An image keeps its format, so that one that is lost can be made again with the same bytes.
pub fn seal_index<T: Serialize>(index: &T, has_ledger: bool) -> Vec<u8> {
    let format = if has_ledger { LEDGER_FORMAT } else { STORAGE_FORMAT };
    seal_as(format, &postcard::to_stdvec(index).expect("stored values are plain data"))
}

fn seal_as(format: u16, plain: &[u8]) -> Vec<u8> {
    let mut sealed: Vec<u8> = formats(format).into_iter().flat_map(u16::to_le_bytes).collect();
    sealed.extend(lz4_flex::compress_prepend_size(plain));
    sealed.extend(crc32c::crc32c(&sealed).to_le_bytes());
    sealed
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&open(sealed, STORAGE_FORMAT)?.1)?)
}

pub fn unseal_index<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&open(sealed, LEDGER_FORMAT)?.1)?)
}

/// For a `Before`, and then a value that begins with a manifest.
pub fn unseal_manifest<Before, T>(sealed: &[u8]) -> Result<(Before, T)>
where
    Before: DeserializeOwned,
    T: DeserializeOwned,
{
    let (format, plain) = open(sealed, MANIFEST_FORMAT)?;
    let (before, rest) = postcard::take_from_bytes(&plain)?;
    let (no_split, origin, no_lists) = ([0], postcard::to_stdvec(&Origin::default())?, [0]);
    let value = match format {
        1 => postcard::from_bytes(&[&no_split[..], &origin, rest, &no_lists].concat())?,
        2 | 3 => postcard::from_bytes(&[&no_split, rest, &no_lists].concat())?,
        4 => postcard::from_bytes(&[&no_split, rest].concat())?,
        _ => postcard::from_bytes(rest)?,
    };
    Ok((before, value))
}

/// The value's bytes, checked.
pub fn unsealed(sealed: &[u8]) -> Result<Vec<u8>> {
    Ok(open(sealed, MANIFEST_FORMAT)?.1)
}

/// Whether these are the bytes that were written, by whatever version.
pub fn is_intact(sealed: &[u8]) -> bool {
    let parts = sealed.split_last_chunk().filter(|(checked, _)| !checked.is_empty());
    parts.is_some_and(|(checked, sum)| crc32c::crc32c(checked) == u32::from_le_bytes(*sum))
}

/// Gives the format, which is at most `newest`, and the value's bytes.
fn open(sealed: &[u8], newest: u16) -> Result<(u16, Vec<u8>)> {
    let (checked, _) = sealed.split_last_chunk::<4>().context("it is cut short")?;
    ensure!(is_intact(sealed), "its checksum is wrong");
    let (found, compressed) = checked.split_first_chunk::<6>().context("it is cut short")?;
    let found = [0, 2, 4].map(|at| u16::from_le_bytes([found[at], found[at + 1]]));
    ensure!(
        (STORAGE_FORMAT..=newest).any(|format| found == formats(format)),
        "its format is {found:?}, and this version reads {:?}",
        formats(newest)
    );
    Ok((found[0], decompress(compressed)?))
}

/// Undoes `lz4_flex::compress_prepend_size`. It believes no size that the bytes could not give.
pub fn decompress(compressed: &[u8]) -> Result<Vec<u8>> {
    let (plain_bytes, block) = lz4_flex::block::uncompressed_size(compressed)?;
    ensure!(plain_bytes / 256 <= block.len(), "it claims an impossible size");
    Ok(lz4_flex::decompress(block, plain_bytes)?)
}

#[cfg(test)]
mod tests {
    use base::{Fingerprint, LogEnd, Lsn, Owner, TailHash};

    use super::*;

    #[test]
    fn a_fingerprint_of_format_2_agrees_with_any_tail() {
        let log_end = LogEnd { end: Lsn(80), last_record: Lsn(40) };
        let old = postcard::to_stdvec(&(None::<Owner>, Some((log_end, 7u64, 9i64)), 5u8)).unwrap();
        let ((), (split, origin, after)): (_, (Option<String>, Origin, u8)) =
            unseal_manifest(&seal_as(2, &old)).unwrap();
        assert_eq!((split, after), (None, 5));

        let with = |checksum| {
            let tail = Some(TailHash::of_record(log_end.end, [checksum; 4]));
            Fingerprint { log_end, next_xid: 7, last_commit_micros: 9, tail }
        };
        let old = origin.fingerprint.unwrap();
        assert!(old.agrees_with(with(1)) && with(2).agrees_with(old));
        assert!(!with(1).agrees_with(with(2)));
        assert!(!old.agrees_with(Fingerprint { next_xid: 8, ..with(1) }));

        let new = Origin { fingerprint: Some(with(1)), ..origin };
        assert_eq!(unseal_manifest(&seal_manifest(&new)).unwrap(), ((), new));
    }
}
