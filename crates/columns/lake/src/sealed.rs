//! The envelope of the lake's own records: a format version, a checksum, and the compressed value.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use base::Origin;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of pages of history, listings and file indexes, with the catalog inside them. In format 2 each
/// use of a type has it in full. Format 3 lacks the fields that are marked [`types::added::since`] 4,
/// format 4 those marked 6, and so on. There was no format 5 of these.
/// Format 11 has the fields of 10, in whose catalog an implicit cast to a length reads as an explicit one.
/// It also has more [forms](crate::data_file::Form) of columns.
/// In the catalog of format 11, a row that is built of a type with a dropped field can have its values shifted.
/// Format 13 does not say which tables are [unproven](crate::proof).
/// Format 15 has no [strays](crate::Section).
const FORMAT: u16 = 16;
const OLDEST_FORMAT: u16 = crate::first_format::FORMAT;

/// Of the head and of a cut's root. In format 2 they have no [`Origin`], and in format 3 its
/// fingerprint has no tail. In format 4 a root does not say what it has [shown](crate::Shown).
/// Formats 5 to 9 lack the fields that are marked with a later one.
const ROOT_FORMAT: u16 = 11;

/// Those that this version reads.
pub const HEAD_FORMATS: std::ops::RangeInclusive<u16> = OLDEST_FORMAT..=ROOT_FORMAT;

/// Without a bound, a small object could stand for terabytes. Any may stand for this much,
const PLAIN_BYTES_FREE: usize = if cfg!(test) { 1 << 20 } else { 1 << 30 };
/// or for so many times its size. Only a vast catalog needs that, and is padded to be let.
const EXPANSION_MAX: usize = 64;

/// Begins a frame of zstd that readers pass over.
const SKIPPABLE_FRAME: u32 = 0x184D_2A50;

pub fn seal<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    seal_as(FORMAT, value)
}

/// For a value that begins with its origin.
pub(crate) fn seal_root<T: Serialize>(value: &T) -> Vec<u8> {
    seal_as(ROOT_FORMAT, value)
}

fn seal_as<T: Serialize + ?Sized>(format: u16, value: &T) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("the lake's records are plain data");
    let mut sealed = format.to_le_bytes().to_vec();
    zstd::stream::copy_encode(&plain[..], &mut sealed, 1).expect("compressing into memory");
    while plain.len() > plain_bytes_max(&sealed) {
        let padding = (plain.len().div_ceil(EXPANSION_MAX) - sealed.len()).min(PLAIN_BYTES_FREE);
        sealed.extend([SKIPPABLE_FRAME, padding as u32].map(u32::to_le_bytes).as_flattened());
        sealed.resize(sealed.len() + padding, 0);
    }
    sealed.extend(crc32c::crc32c(&sealed).to_le_bytes());
    sealed
}

fn plain_bytes_max(checked: &[u8]) -> usize {
    PLAIN_BYTES_FREE.max(checked.len() * EXPANSION_MAX)
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    let (format, plain) = open(sealed, FORMAT)?;
    Ok(types::added::reading_format(format, || postcard::from_bytes(&plain))?)
}

pub(crate) fn unseal_root<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    let (format, plain) = open(sealed, ROOT_FORMAT)?;
    types::added::reading_format(format, || match format {
        2 => without_origin(&plain),
        _ => Ok(postcard::from_bytes(&plain)?),
    })
}

pub(crate) fn without_origin<T: DeserializeOwned>(plain: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&[&postcard::to_stdvec(&Origin::default())?, plain].concat())?)
}

/// Whether these are the bytes that were written, by whatever version.
pub(crate) fn is_intact(sealed: &[u8]) -> bool {
    let parts = sealed.split_last_chunk().filter(|(checked, _)| !checked.is_empty());
    parts.is_some_and(|(checked, sum)| crc32c::crc32c(checked) == u32::from_le_bytes(*sum))
}

/// Gives the format, which is at most `newest`, and the value's bytes.
fn open(sealed: &[u8], newest: u16) -> Result<(u16, Vec<u8>)> {
    let (checked, _) = sealed.split_last_chunk::<4>().context("it is cut short")?;
    ensure!(is_intact(sealed), "its checksum is wrong");
    let (format, compressed) = checked.split_first_chunk().context("it is cut short")?;
    let format = u16::from_le_bytes(*format);
    ensure!(
        (OLDEST_FORMAT..=newest).contains(&format),
        "its format is {format}, and this version reads {newest}"
    );
    let (mut plain, bytes_max) = (Vec::new(), plain_bytes_max(checked));
    zstd::Decoder::with_buffer(compressed)?.take(bytes_max as u64 + 1).read_to_end(&mut plain)?;
    ensure!(plain.len() <= bytes_max, "it stands for more than {bytes_max} bytes");
    Ok((format, plain))
}

#[cfg(test)]
mod tests {
    use types::definitions::Domain;

    use super::*;

    #[test]
    fn a_record_of_format_3_is_read_without_the_fields_that_came_later() {
        let old = (true, Vec::<u8>::new(), None::<u8>);
        let domain = Domain { is_not_null: true, checks: vec![], collation: None, array_oid: None };
        let read: (Domain, u8) = unseal(&seal_as(3, &(old, 7u8))).unwrap();
        assert_eq!(read, (domain.clone(), 7));
        let new = Domain { array_oid: Some(9), ..domain };
        assert_eq!(unseal::<Domain>(&seal(&new)).unwrap(), new);
    }

    #[test]
    fn whatever_is_written_can_be_read_and_no_small_object_stands_for_more() {
        for bytes in [PLAIN_BYTES_FREE - 3, PLAIN_BYTES_FREE, 70 * PLAIN_BYTES_FREE] {
            let record = "x".repeat(bytes);
            assert!(unseal::<String>(&seal(&record)).unwrap() == record);
        }
        let plain = postcard::to_stdvec(&"x".repeat(PLAIN_BYTES_FREE)).unwrap();
        let mut bomb = [&FORMAT.to_le_bytes(), &zstd::encode_all(&*plain, 1).unwrap()[..]].concat();
        bomb.extend(crc32c::crc32c(&bomb).to_le_bytes());
        assert!(unseal::<String>(&bomb).is_err());
    }
}
