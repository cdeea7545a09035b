//! A layer of images as the bucket has it.
//!
//! The local file is in small blocks, so that one page is quick to read. An object is always
//! fetched whole, and packed as a whole it takes less than a third of the room.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use super::*;
use crate::read::Page;
use crate::sealed::{seal, unseal};

#[derive(Serialize, Deserialize)]
struct Packed {
    layer: LayerId,
    /// The keys of some pages, and those pages.
    runs: Vec<(Vec<Key>, Bytes)>,
}

pub fn pack(layer: &Layer, mut scan: Scan) -> Result<Vec<u8>> {
    let mut packed = Packed { layer: layer.id, runs: Vec::new() };
    while scan.peek()?.is_some() {
        let (mut keys, mut pages) = (Vec::new(), Vec::new());
        while let Some(entry) = scan.peek()?.filter(|_| pages.len() < skeleton::SECTION_PAGES_MAX) {
            keys.push(entry.key);
            pages.push(Page::try_from(entry.bytes).context("an image is not of a page")?);
            scan.advance();
        }
        packed.runs.push((keys, skeleton::pack_pages(&pages)?.into()));
    }
    Ok(seal(&packed))
}

pub fn is_intact(layer: &Layer, object: &[u8]) -> bool {
    unseal(object).is_ok_and(|packed: Packed| packed.layer == layer.id)
}

/// Writes the layer's entries again.
pub fn unpack(layer: &Layer, object: &[u8], writer: &mut LayerWriter) -> Result<()> {
    let packed: Packed = unseal(object)?;
    let keys = packed.runs.iter().flat_map(|(keys, _)| keys);
    ensure!(packed.layer == layer.id && keys.is_sorted_by(|a, b| a < b), "it holds another layer");
    for (keys, pages) in packed.runs {
        let pages = skeleton::unpack_pages(&pages)?;
        ensure!(pages.len() == keys.len(), "it lacks some pages");
        for (key, bytes) in keys.into_iter().zip(&pages) {
            writer.add(Entry { key, kind: EntryKind::Page, bytes })?;
        }
    }
    Ok(())
}
