//! A part of a table's image, which the bucket has as rows in Parquet and a skeleton.

use std::ops::{Range, RangeInclusive};

use anyhow::Result;
use bytes::Bytes;
use lake::{Extent, StoredFile};
use pgformat::relation::{BlockNumber, Oid};
use rows::TableId;
use serde::{Deserialize, Serialize};
use skeleton::{Damaged, Image, Skeleton};

use crate::read::Page;

/// All that it takes to ask for the part's bytes at once, so a cold page waits for the store once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePart {
    pub table: TableId,
    /// The skeleton's index, and then what that lists for the section.
    pub extents: Vec<Extent>,
    section: usize,
    /// What enters the cuts. It is named by the first of the parts that share it.
    pub data_file: Option<StoredFile>,
    /// Bounds the values that its rows have out of line or, in a TOAST relation, that it has chunks of.
    pub out_of_line: Option<RangeInclusive<Oid>>,
    /// In a TOAST relation, stands for the table's images that there were to take values from.
    pub basis: u32,
}

impl TablePart {
    /// One for each section of the image, with its blocks.
    pub fn all(table: TableId, image: &Image) -> Result<Vec<(Range<BlockNumber>, TablePart)>> {
        let index = image.index.range();
        let skeleton = Skeleton::parse(
            &image.index,
            &image.skeleton[index.start as usize..index.end as usize],
        )?;
        let mut data_file = image.data_file.as_ref().map(|(file, _)| file.stored());
        let parts = skeleton.sections().iter().enumerate().map(|(number, section)| {
            let extents = [&image.index].into_iter().chain(&section.extents).cloned().collect();
            let part = TablePart {
                table,
                extents,
                section: number,
                data_file: data_file.take(),
                out_of_line: section.out_of_line.clone(),
                basis: 0,
            };
            (section.blocks.clone(), part)
        });
        Ok(parts.collect())
    }

    /// Of its skeleton.
    pub fn index(&self) -> &Extent {
        &self.extents[0]
    }

    /// Its pages, from the bytes of each of its extents.
    pub fn rebuild(&self, bytes: &[Bytes]) -> Result<Vec<Page>, Damaged> {
        Skeleton::parse(self.index(), &bytes[0])?.rebuild(self.section, &bytes[1..])
    }

    /// Whether these are its pages, by the bytes of its first two extents. Those are the skeleton's.
    pub fn stands_for(&self, [index, bones]: &[Bytes; 2], pages: &[Page]) -> bool {
        let Ok(skeleton) = Skeleton::parse(self.index(), index) else { return false };
        // A layer does not know of the pages of zeros at its end.
        let mut pages = pages.to_vec();
        pages.resize(skeleton.sections()[self.section].blocks.len(), [0; size_of::<Page>()]);
        skeleton.stands_for(self.section, bones, &pages)
    }

    /// Every extent that it stands on, or has put in the lake. They may overlap.
    pub fn all_extents(&self) -> impl Iterator<Item = &Extent> {
        self.extents.iter().chain(self.data_file.iter().map(|file| &file.contents))
    }
}
