//! What is remembered of a layer's local file, so that a page is read only where it is, and in one read.
//!
//! An outline is never stored. It is made from bytes that were checked, and goes with its file.

use std::fs::File;
use std::io;
use std::sync::Arc;

use pageclient::STRIPE_BLOCKS;
use pgformat::relation::PageId;

use super::*;
use crate::sealed::decompress;

pub enum Outline {
    Changes(PageSet),
    Image(PagePlaces),
}

impl Outline {
    /// Reads all of a change layer, and nothing more of an image.
    pub fn of(reader: Arc<LayerReader>) -> Result<Outline, Damage> {
        match reader.layer.kind {
            LayerKind::Images => Ok(Outline::Image(PagePlaces::of(&reader.index))),
            _ => PageSet::of(Scan::new(reader)).map(Outline::Changes),
        }
    }

    pub fn rules_out(&self, page: PageId) -> bool {
        matches!(self, Outline::Changes(pages) if !pages.contains(page))
    }

    pub fn memory_bytes(&self) -> usize {
        /// What the cache takes for each.
        const SLOT_BYTES: usize = 128;
        let held = match self {
            Outline::Changes(it) => size_of_val(&*it.stripes) + size_of_val(&*it.blocks),
            Outline::Image(it) => {
                size_of_val(&*it.runs) + size_of_val(&*it.lengths) + size_of_val(&*it.checksums)
            }
        };
        SLOT_BYTES + size_of::<Outline>() + held
    }
}

/// Exactly the pages that have entries, at two bytes each.
pub struct PageSet {
    /// In order, each with where its blocks begin.
    stripes: Box<[(Stripe, usize)]>,
    /// Counted from their stripe's first.
    blocks: Box<[u16]>,
}

fn within_stripe(page: PageId) -> u16 {
    const { assert!(STRIPE_BLOCKS <= 1 << 16) };
    (page.block % STRIPE_BLOCKS) as u16
}

impl PageSet {
    fn of(mut scan: Scan) -> Result<PageSet, Damage> {
        let (mut stripes, mut blocks, mut last) = (Vec::new(), Vec::new(), None);
        while let Some(page) = scan.peek()?.map(|entry| entry.key.page) {
            if last.map(Stripe::of) != Some(Stripe::of(page)) {
                stripes.push((Stripe::of(page), blocks.len()));
            }
            if last.replace(page) != Some(page) {
                blocks.push(within_stripe(page));
            }
            scan.advance();
        }
        Ok(PageSet { stripes: stripes.into(), blocks: blocks.into() })
    }

    fn contains(&self, page: PageId) -> bool {
        self.stripes.binary_search_by_key(&Stripe::of(page), |it| it.0).is_ok_and(|at| {
            let end = self.stripes.get(at + 1).map_or(self.blocks.len(), |next| next.1);
            self.blocks[self.stripes[at].1..end].binary_search(&within_stripe(page)).is_ok()
        })
    }
}

/// An image's index, at six bytes a page for forty. Each page has a block to itself, which follows that of the page before.
pub struct PagePlaces {
    runs: Box<[Run]>,
    lengths: Box<[u16]>,
    checksums: Box<[u32]>,
}

/// Consecutive pages.
struct Run {
    first: PageId,
    offset: u64,
    /// Of the first page's length and checksum.
    slot: usize,
}

impl PagePlaces {
    fn of(index: &Index) -> PagePlaces {
        let (mut runs, mut lengths, mut checksums) = (Vec::new(), Vec::new(), Vec::new());
        let mut expected = None;
        for &(Key { page, .. }, extent) in &index.blocks {
            let Ok(length) = extent.bytes.try_into() else { continue };
            if expected != Some((page, extent.offset)) {
                runs.push(Run { first: page, offset: extent.offset, slot: lengths.len() });
            }
            lengths.push(length);
            checksums.push(extent.checksum);
            expected = page.block.checked_add(1).map(|it| (page.relation.page(it), extent.end()));
        }
        PagePlaces { runs: runs.into(), lengths: lengths.into(), checksums: checksums.into() }
    }

    fn extent_of(&self, page: PageId) -> Option<Extent> {
        let later = self.runs.partition_point(|run| run.first <= page);
        let run = self.runs[..later].last().filter(|run| run.first.relation == page.relation)?;
        let end = self.runs.get(later).map_or(self.lengths.len(), |next| next.slot);
        let slot =
            Some(run.slot + (page.block - run.first.block) as usize).filter(|it| *it < end)?;
        let before: u64 = self.lengths[run.slot..slot].iter().copied().map(u64::from).sum();
        let (bytes, checksum) = (self.lengths[slot].into(), self.checksums[slot]);
        Some(Extent { offset: run.offset + before, bytes, checksum })
    }

    /// Visits the page's entry. `None` if that is not where it should be: the file's own index then says whether
    /// the page is left out, or the file damaged.
    pub fn read<T>(
        &self,
        file: &File,
        wanted: Key,
        visit: impl FnOnce(Entry) -> T,
    ) -> io::Result<Option<T>> {
        let Some(extent) = self.extent_of(wanted.page) else { return Ok(None) };
        let mut bytes = vec![0; extent.bytes as usize];
        file::read_at(file, &mut bytes, extent.offset)?;
        let is_intact = crc32c::crc32c(&bytes) == extent.checksum;
        let block = is_intact.then(|| decompress(&bytes).ok()).flatten().unwrap_or_default();
        let is_wanted = |it: &Entry| {
            (it.key.page, it.kind, it.encoded_bytes())
                == (wanted.page, EntryKind::Page, block.len())
                && it.key <= wanted
        };
        Ok(Entry::decode(&block).filter(is_wanted).map(visit))
    }
}
