//! A skeleton as an object: the bones of each section, and then an index of them.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::ensure;
use arrow_array::ArrayRef;
use bytes::Bytes;
use lake::sealed::{seal, unseal};
use lake::{ColumnChunk, DataFile, Extent};
use pgformat::heap::{Layout, Malformed};
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Oid};
use rows::Column;
use serde::{Deserialize, Serialize};

use crate::stream::{self, BonesReader, BonesWriter};
use crate::{Damaged, Image, SECTION_PAGES_MAX, heap, toast};

/// Of the index and the bones, and of all that turns a value back into its bytes.
const FORMAT: u16 = 3;

const OLDEST_FORMAT: u16 = 1;
/// In format 2, bones have each [`ColumnChunk`] as this format of the lake's records does.
const OLDEST_CHUNK_FORMAT: u16 = 6;

/// Columns of a file that are nearer than this are fetched with one request.
const GAP_BYTES_MAX: u64 = 256 << 10;

/// All that must be known of an image before its pages can be asked for.
#[derive(Debug, Serialize, Deserialize)]
pub struct Skeleton {
    format: u16,
    pub(crate) relation: Relation,
    pub(crate) sections: Vec<Section>,
}

/// How the rows on the pages are made. With this a rebuild needs no catalog.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Relation {
    Heap(Descriptor),
    /// With the columns that its values are in, each as some data file has it.
    Toast(Vec<Column>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub layouts: Vec<Layout>,
    pub columns: Arc<[Column]>,
}

/// Pages that are rebuilt together.
#[derive(Debug, Serialize, Deserialize)]
pub struct Section {
    pub blocks: Range<BlockNumber>,
    /// All that it takes: its bones, and then parts of data files.
    pub extents: Vec<Extent>,
    /// Bounds the values that its rows have out of line, or that it has chunks of.
    pub out_of_line: Option<RangeInclusive<Oid>>,
}

impl Skeleton {
    /// `bytes` are those of [`Image::index`].
    pub fn parse(index: &Extent, bytes: &[u8]) -> Result<Skeleton, Damaged> {
        Damaged::check(index, bytes)?;
        let parse = || {
            let skeleton: Skeleton = unseal(bytes)?;
            let Skeleton { format, sections, .. } = &skeleton;
            let is_known = (OLDEST_FORMAT..=FORMAT).contains(format);
            ensure!(is_known, "its format is {format}, and this version reads {FORMAT}");
            let is_sound = |it: &Section| {
                (1..=SECTION_PAGES_MAX).contains(&it.blocks.len()) && !it.extents.is_empty()
            };
            let is_joined = sections.windows(2).all(|it| it[0].blocks.end == it[1].blocks.start);
            ensure!(is_joined && sections.iter().all(is_sound), "its sections cannot be");
            Ok(skeleton)
        };
        parse().map_err(|error| Damaged::at(index, error))
    }

    pub fn blocks(&self) -> Range<BlockNumber> {
        let ends = self.sections.first().zip(self.sections.last());
        ends.map_or(0..0, |(first, last)| first.blocks.start..last.blocks.end)
    }

    pub fn sections(&self) -> &[Section] {
        &self.sections
    }

    pub fn section_of(&self, block: BlockNumber) -> Option<usize> {
        let section = self.sections.partition_point(|it| it.blocks.end <= block);
        self.blocks().contains(&block).then_some(section)
    }

    /// The data files without which some page of it is lost.
    pub fn data_files(&self) -> BTreeSet<Arc<str>> {
        self.sections.iter().flat_map(|it| &it.extents[1..]).map(|it| it.key.clone()).collect()
    }

    /// The pages of a section, with zeros in their free space, from the bytes of each of its extents.
    pub fn rebuild(&self, section: usize, bytes: &[Bytes]) -> Result<Vec<PageBytes>, Damaged> {
        self.reading_bones(|| self.sections[section].rebuild(&self.relation, bytes))
    }

    pub(crate) fn reading_bones<T>(&self, read: impl FnOnce() -> T) -> T {
        match self.format {
            OLDEST_FORMAT => types::added::reading_format(OLDEST_FORMAT, read),
            2 => types::added::reading_format(OLDEST_CHUNK_FORMAT, read),
            _ => read(),
        }
    }

    /// Whether [`Skeleton::rebuild`] would give these pages. It takes only the section's first extent.
    pub fn stands_for(&self, section: usize, bones: &[u8], pages: &[PageBytes]) -> bool {
        let section = &self.sections[section];
        let compare = |plain: Vec<u8>| crate::frame::are_written(pages, BonesReader::new(&plain));
        pages.len() == section.blocks.len()
            && Damaged::check(section.bones(), bones).is_ok()
            && stream::unpack(bones).and_then(compare).unwrap_or(false)
    }
}

impl Section {
    pub(crate) fn bones(&self) -> &Extent {
        &self.extents[0]
    }

    fn rebuild(&self, relation: &Relation, bytes: &[Bytes]) -> Result<Vec<PageBytes>, Damaged> {
        let fetched = Fetched::new(&self.extents, bytes)?;
        let rebuild = || {
            let plain = stream::unpack(&bytes[0])?;
            let (blocks, bones) = (self.blocks.clone(), &mut BonesReader::new(&plain));
            match relation {
                Relation::Heap(descriptor) => heap::rebuild(descriptor, blocks, bones, &fetched),
                Relation::Toast(columns) => toast::rebuild(columns, blocks, bones, &fetched),
            }
        };
        rebuild().map_err(|failure| match failure {
            Failure::Bones(problem) => Damaged::at(self.bones(), problem),
            Failure::DataFile(damaged) => damaged,
        })
    }
}

/// Which object is to blame.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Bones(#[from] Malformed),
    #[error(transparent)]
    DataFile(#[from] Damaged),
}

/// Extents with their bytes, which have been checked.
pub(crate) struct Fetched<'a> {
    extents: &'a [Extent],
    bytes: &'a [Bytes],
}

impl<'a> Fetched<'a> {
    pub fn new(extents: &'a [Extent], bytes: &'a [Bytes]) -> Result<Fetched<'a>, Damaged> {
        for (index, extent) in extents.iter().enumerate() {
            let bytes = bytes.get(index).ok_or_else(|| Damaged::at(extent, "it is missing"))?;
            Damaged::check(extent, bytes)?;
        }
        Ok(Fetched { extents, bytes })
    }

    pub fn decode(&self, chunk: &ColumnChunk, column: &Column) -> Result<ArrayRef, Failure> {
        let wanted = &chunk.extent;
        let part = |(extent, bytes): (&Extent, &Bytes)| {
            let start =
                wanted.offset.checked_sub(extent.offset).filter(|_| extent.key == wanted.key)?;
            let end = start.checked_add(wanted.bytes).filter(|&end| end <= extent.bytes)?;
            Some(bytes.slice(start as usize..end as usize))
        };
        let bytes = self.extents.iter().zip(self.bytes).find_map(part);
        let bytes = bytes.ok_or(Malformed("it names a column that its index does not"))?;
        Ok(chunk.decode(column, bytes).map_err(|error| Damaged::at(wanted, error))?)
    }
}

/// The fewest extents of one file that hold these, which are in order, and not much else.
pub(crate) fn join<'a>(
    parts: impl Iterator<Item = &'a Extent>,
    file: &Bytes,
) -> (Vec<Extent>, Vec<Bytes>) {
    let mut ranges: Vec<(&Arc<str>, Range<u64>)> = Vec::new();
    for part in parts {
        match ranges.last_mut() {
            Some((_, last)) if part.offset <= last.end + GAP_BYTES_MAX => {
                last.end = part.range().end
            }
            _ => ranges.push((&part.key, part.range())),
        }
    }
    let extent = |(key, range): (&Arc<str>, Range<u64>)| {
        let bytes = file.slice(range.start as usize..range.end as usize);
        (Extent::part(key.clone(), range.start, &bytes), bytes)
    };
    ranges.into_iter().map(extent).unzip()
}

pub(crate) fn bounds(values: impl Iterator<Item = Oid> + Clone) -> Option<RangeInclusive<Oid>> {
    Some(values.clone().min()?..=values.max()?)
}

/// A section that is ready to be added to a skeleton.
pub(crate) struct NewSection<'a> {
    pub first_block: BlockNumber,
    pub pages: &'a [PageBytes],
    pub bones: BonesWriter,
    /// What it needs of data files, and those bytes.
    pub extents: (Vec<Extent>, Vec<Bytes>),
    pub out_of_line: Option<RangeInclusive<Oid>>,
}

pub(crate) struct SkeletonWriter {
    key: Arc<str>,
    bytes: Vec<u8>,
    pub skeleton: Skeleton,
}

impl SkeletonWriter {
    pub fn new(key: String, relation: Relation) -> SkeletonWriter {
        let skeleton = Skeleton { format: FORMAT, relation, sections: Vec::new() };
        SkeletonWriter { key: key.into(), bytes: Vec::new(), skeleton }
    }

    /// Rebuilds the section as a reader will, and refuses it unless every page comes back.
    pub fn add(&mut self, new: NewSection) -> anyhow::Result<()> {
        let NewSection { first_block, pages, bones, out_of_line, .. } = new;
        let (mut extents, mut bytes) = new.extents;
        let bones = Bytes::from(bones.pack()?);
        extents.insert(0, Extent::part(self.key.clone(), self.bytes.len() as u64, &bones));
        self.bytes.extend_from_slice(&bones);
        bytes.insert(0, bones);

        let blocks = first_block..first_block + pages.len() as BlockNumber;
        let section = Section { blocks, extents, out_of_line };
        let rebuilt = section.rebuild(&self.skeleton.relation, &bytes)?;
        for ((block, rebuilt), &(mut page)) in (first_block..).zip(&rebuilt).zip(pages) {
            pgformat::heap::clear_free_space(&mut page);
            ensure!(*rebuilt == page, "block {block} would not be rebuilt as it is");
        }
        self.skeleton.sections.push(section);
        Ok(())
    }

    pub fn finish(mut self, data_file: Option<(DataFile, Bytes)>) -> Image {
        let sealed = seal(&self.skeleton);
        let index = Extent::part(self.key, self.bytes.len() as u64, &sealed);
        self.bytes.extend(sealed);
        Image { blocks: self.skeleton.blocks(), data_file, skeleton: self.bytes.into(), index }
    }
}
