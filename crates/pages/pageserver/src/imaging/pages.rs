//! Images as compressed pages: of indexes and catalogs, and of tables that cannot be imaged as rows.

use std::io;
use std::ops::Range;

use pageclient::{PAGE_BYTES, Stripe};
use pgformat::relation::BlockNumber;

use super::choice::Candidate;
use crate::disk::Disk;
use crate::layer::{Layer, LayerKind, Span};
use crate::read::{Page, ReadError, Reader};

/// A layer is fetched whole, so none has more pages than this.
pub const PART_BLOCKS: u32 = 2048;

/// Those that are imaged together: small stripes that share a layer, or one that has its own.
pub fn batches(mut chosen: Vec<Candidate>) -> Vec<Vec<Candidate>> {
    chosen.sort_by_key(|candidate| candidate.stripe);
    let mut batches: Vec<(u64, Vec<Candidate>)> = Vec::new();
    for candidate in chosen {
        let room =
            (u64::from(PART_BLOCKS) * PAGE_BYTES as u64).saturating_sub(candidate.cost_bytes());
        match batches.last_mut().filter(|(bytes, _)| *bytes <= room) {
            Some((bytes, batch)) => {
                *bytes += candidate.cost_bytes();
                batch.push(candidate);
            }
            None => batches.push((candidate.cost_bytes(), vec![candidate])),
        }
    }
    batches.into_iter().map(|(_, batch)| batch).collect()
}

pub fn write_images(
    disk: &Disk,
    reader: &mut Reader,
    batch: &[Candidate],
    span: Span,
) -> Result<Vec<Layer>, ReadError> {
    // All is read first, so that a read that must wait for the bucket leaves no file behind.
    let mut read =
        |candidate: &Candidate| read_stripe(reader, candidate.stripe, candidate.blocks_end, span);
    let pages: Vec<_> = batch.iter().map(&mut read).collect::<Result<_, _>>()?;
    Ok(write_stripes(
        disk,
        batch.iter().map(|it| it.stripe).zip(pages.iter().map(Vec::as_slice)),
        span,
    )?)
}

pub fn read_stripe(
    reader: &mut Reader,
    stripe: Stripe,
    blocks_end: BlockNumber,
    span: Span,
) -> Result<Vec<Page>, ReadError> {
    let blocks = stripe.blocks(blocks_end);
    reader.require_stripe(stripe, span.end)?;
    let mut pages = vec![[0; PAGE_BYTES]; blocks.len()];
    for (block, page) in blocks.zip(&mut pages) {
        reader.page(stripe.relation.page(block), span.end, page)?;
    }
    Ok(pages)
}

pub fn write_stripes<'a>(
    disk: &Disk,
    stripes: impl IntoIterator<Item = (Stripe, &'a [Page])>,
    span: Span,
) -> io::Result<Vec<Layer>> {
    let (mut layers, mut writer) = (Vec::new(), disk.create_layer()?);
    for (stripe, pages) in stripes {
        for Range { start, end } in parts(pages.len()) {
            if start > 0 {
                let full = std::mem::replace(&mut writer, disk.create_layer()?);
                layers.push(full.finish(LayerKind::Images, span)?);
            }
            let first = stripe.relation.page(stripe.first_block() + start as BlockNumber);
            writer.add_images(first, span.end, &pages[start..end])?;
        }
    }
    layers.push(writer.finish(LayerKind::Images, span)?);
    Ok(layers)
}

/// At least one, because an empty image still stands for its stripe.
fn parts(pages: usize) -> impl Iterator<Item = Range<usize>> {
    let part = PART_BLOCKS as usize;
    (0..pages.max(1)).step_by(part).map(move |start| start..pages.min(start + part))
}
