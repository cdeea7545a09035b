//! The envelope of stored metadata: the versions it was written with, a checksum, and the value.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of layers, manifests and the local catalog.
const STORAGE_FORMAT: u16 = 1;

/// Layers hold page changes and state changes, so their formats count too.
const FORMATS: [u16; 3] = [STORAGE_FORMAT, pgformat::redo::CHANGE_FORMAT, pgformat::state::FORMAT];

pub fn seal<T: Serialize>(value: &T) -> Vec<u8> {
    seal_plain(&postcard::to_stdvec(value).expect("stored values are plain data"))
}

pub fn seal_plain(plain: &[u8]) -> Vec<u8> {
    let mut sealed: Vec<u8> = FORMATS.iter().flat_map(|format| format.to_le_bytes()).collect();
    sealed.extend(lz4_flex::compress_prepend_size(plain));
    sealed.extend(crc32c::crc32c(&sealed).to_le_bytes());
    sealed
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&unsealed(sealed)?)?)
}

/// The value's bytes, checked.
pub fn unsealed(sealed: &[u8]) -> Result<Vec<u8>> {
    let (checked, checksum) = sealed.split_last_chunk().context("it is cut short")?;
    ensure!(crc32c::crc32c(checked) == u32::from_le_bytes(*checksum), "its checksum is wrong");
    let (formats, compressed) = checked.split_first_chunk::<6>().context("it is cut short")?;
    let formats = [0, 2, 4].map(|at| u16::from_le_bytes([formats[at], formats[at + 1]]));
    ensure!(formats == FORMATS, "its format is {formats:?}, and this version reads {FORMATS:?}");
    decompress(compressed)
}

/// Undoes `lz4_flex::compress_prepend_size`. It believes no size that the bytes could not give.
pub fn decompress(compressed: &[u8]) -> Result<Vec<u8>> {
    let (plain_bytes, block) = lz4_flex::block::uncompressed_size(compressed)?;
    ensure!(plain_bytes / 256 <= block.len(), "it claims an impossible size");
    Ok(lz4_flex::decompress(block, plain_bytes)?)
}
