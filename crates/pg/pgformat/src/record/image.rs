//! A whole page inside a record: its free space cut out, and the rest perhaps compressed.

use serde::{Deserialize, Serialize};

use super::Reader;
use crate::PAGE_BYTES;
use crate::page::PageBytes;

/// The methods of `wal_compression`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    None,
    Pglz,
    Lz4,
    Zstd,
}

/// A page as it was logged. It is also stored in this form, so ingest never decompresses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image<'a> {
    /// How the bytes are compressed.
    pub compression: Compression,
    pub(super) hole_offset: u16,
    pub(super) hole_bytes: u16,
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: &'a [u8],
}

/// An image's bytes do not amount to a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page image does not expand to one page")]
pub struct BadImage;

impl Image<'_> {
    /// Overwrites `page` with the image. The LSN is still that of the page's previous record.
    pub fn restore(&self, page: &mut PageBytes) -> Result<(), BadImage> {
        let hole_start = usize::from(self.hole_offset);
        let hole_end = hole_start + usize::from(self.hole_bytes);
        if hole_end > PAGE_BYTES {
            return Err(BadImage);
        }
        let packed_bytes = PAGE_BYTES - usize::from(self.hole_bytes);
        let packed = &mut page[..packed_bytes];
        let written = match self.compression {
            Compression::None => packed.get_mut(..self.bytes.len()).map(|packed| {
                packed.copy_from_slice(self.bytes);
                packed.len()
            }),
            Compression::Pglz => pglz_decompress(self.bytes, packed),
            Compression::Lz4 => lz4_flex::block::decompress_into(self.bytes, packed).ok(),
            Compression::Zstd => zstd::bulk::decompress_to_buffer(self.bytes, packed).ok(),
        };
        if written != Some(packed_bytes) {
            return Err(BadImage);
        }
        page.copy_within(hole_start..packed_bytes, hole_end);
        page[hole_start..hole_end].fill(0);
        Ok(())
    }
}

/// Expands PostgreSQL's own LZ format and returns the length, or `None` if it is damaged.
///
/// Each bit of a control byte announces a literal byte or a copy of earlier output. A copy has 12
/// bits of distance and 4 of length; the greatest length is extended by one more byte.
fn pglz_decompress(input: &[u8], output: &mut [u8]) -> Option<usize> {
    const SHORTEST_COPY: usize = 3;

    let mut input = Reader::new(input);
    let mut written = 0;
    while let Ok(control) = input.u8() {
        for bit in 0..8 {
            let Ok(first) = input.u8() else { break };
            if control & (1 << bit) == 0 {
                *output.get_mut(written)? = first;
                written += 1;
                continue;
            }
            let distance = usize::from(first & 0xF0) << 4 | usize::from(input.u8().ok()?);
            let mut length = SHORTEST_COPY + usize::from(first & 0x0F);
            if first & 0x0F == 0x0F {
                length += usize::from(input.u8().ok()?);
            }
            if distance == 0 || distance > written || written + length > output.len() {
                return None;
            }
            // Byte by byte, because a copy may overlap its own output.
            for at in written..written + length {
                output[at] = output[at - distance];
            }
            written += length;
        }
    }
    Some(written)
}
