//! The envelope of the lake's own records: a format version, a checksum, and the compressed value.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of the head, cuts, listings and file indexes, with the catalog and the cursor inside them.
const FORMAT: u16 = 2;

/// Far more than any record has. Without a bound, a small object could stand for terabytes.
const PLAIN_BYTES_MAX: u64 = 1 << 30;

pub fn seal<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("the lake's records are plain data");
    let mut sealed = FORMAT.to_le_bytes().to_vec();
    zstd::stream::copy_encode(&plain[..], &mut sealed, 1).expect("compressing into memory");
    sealed.extend(crc32c::crc32c(&sealed).to_le_bytes());
    sealed
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    let (checked, checksum) = sealed.split_last_chunk().context("it is cut short")?;
    ensure!(crc32c::crc32c(checked) == u32::from_le_bytes(*checksum), "its checksum is wrong");
    let (format, compressed) = checked.split_first_chunk().context("it is cut short")?;
    let format = u16::from_le_bytes(*format);
    ensure!(format == FORMAT, "its format is {format}, and this version reads {FORMAT}");
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(compressed)?.take(PLAIN_BYTES_MAX).read_to_end(&mut plain)?;
    Ok(postcard::from_bytes(&plain)?)
}
