//! The records of extensions' index types, such as bloom: lists of byte ranges to overwrite.

use serde::{Deserialize, Serialize};

use super::{Problem, Result, Split};
use crate::page::{Page, PageBytes};
use crate::record::Reader;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Change<'a> {
    #[serde(with = "serde_bytes")]
    fragments: &'a [u8],
}

pub(super) fn split(split: &mut Split<'_, '_>) -> Result {
    let blocks = split.record.blocks();
    blocks.iter().try_for_each(|block| split.change(block, Change { fragments: block.data }))
}

impl Change<'_> {
    pub fn apply(&self, page: &mut PageBytes) -> Result {
        let mut fragments = Reader::new(self.fragments);
        while !fragments.is_empty() {
            let (start, length) = (usize::from(fragments.u16()?), usize::from(fragments.u16()?));
            page.get_mut(start..start + length)
                .ok_or(Problem::Mismatch("a fragment lies outside the page"))?
                .copy_from_slice(fragments.take(length)?);
        }
        // The fragments leave out the free space, which the primary zeroed.
        let free_space = Page::new(&*page)?.free_space();
        page[free_space].fill(0);
        Ok(())
    }
}
