//! The layout of one log record: its header, the pages that it names, and its main data.
//!
//! Nothing is copied, and nothing here knows what a record means.

mod image;
mod reader;
mod rmgr;

use base::Lsn;
use smallvec::SmallVec;

pub use self::image::{BadImage, Compression, Image};
pub use self::reader::{Reader, Truncated};
pub use self::rmgr::Rmgr;
use crate::relation::{DEFAULT_TABLESPACE, Fork, GLOBAL_TABLESPACE, PageId, RelFile};
use crate::wal::RawRecord;
use crate::{PAGE_BYTES, Version};

/// The high bits of the header's info byte belong to the resource manager.
const RMGR_INFO: u8 = 0xF0;
const CHECK_CONSISTENCY: u8 = 0x02;

// What follows the header is a list of tagged headers, then their payloads in the same order.
const LAST_BLOCK_ID: u8 = 32;
const TAG_TOP_XID: u8 = 252;
const TAG_ORIGIN: u8 = 253;
const TAG_LONG_DATA: u8 = 254;
const TAG_SHORT_DATA: u8 = 255;

const BLOCK_FORK: u8 = 0x0F;
const BLOCK_HAS_IMAGE: u8 = 0x10;
const BLOCK_WILL_INIT: u8 = 0x40;
const BLOCK_SAME_RELATION: u8 = 0x80;

const IMAGE_HAS_HOLE: u8 = 0x01;
const IMAGE_APPLY: u8 = 0x02;
const IMAGE_COMPRESSION: u8 = 0x1C;

/// A record, parsed as far as is common to all resource managers.
#[derive(Clone, Debug)]
pub struct Record<'a> {
    /// Of the PostgreSQL that wrote it.
    pub version: Version,
    /// Where the record begins.
    pub start: Lsn,
    /// The position just after it, which is also the LSN of the pages that it changes.
    pub end: Lsn,
    /// The (sub)transaction that wrote it, or 0.
    pub xid: u32,
    /// The part of PostgreSQL that wrote it.
    pub rmgr: Rmgr,
    /// The resource manager's four high bits: the operation and perhaps a flag.
    pub info: u8,
    /// It asks redo to compare its pages with their images.
    pub checks_consistency: bool,
    /// The data that belongs to no one page.
    pub main_data: &'a [u8],
    blocks: SmallVec<[BlockRef<'a>; 4]>,
}

/// One page that a record names.
#[derive(Clone, Copy, Debug)]
pub struct BlockRef<'a> {
    /// The page's role in the record. Each operation numbers its pages in its own way.
    pub id: u8,
    /// Which page it is.
    pub page: PageId,
    /// Redo builds the page from nothing.
    pub will_init: bool,
    /// The page as it was when the record was written.
    pub image: Option<Image<'a>>,
    /// Redo must use the image, because the data may have been left out. Any other image was
    /// logged only because of `wal_consistency_checking`.
    pub image_required: bool,
    /// The data that belongs to this page.
    pub data: &'a [u8],
}

/// Why bytes with a good checksum are not a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read the log record at {start}: {problem}")]
pub struct RecordError {
    /// Where the record begins.
    pub start: Lsn,
    /// What is wrong with it.
    pub problem: Problem,
}

/// What is wrong with a record's layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    /// It is shorter than its headers say.
    #[error(transparent)]
    Truncated(#[from] Truncated),
    /// It was written by an extension's resource manager.
    #[error("resource manager {0} is not built into PostgreSQL")]
    UnknownRmgr(u8),
    /// Its headers contradict each other.
    #[error("{0}")]
    Malformed(&'static str),
}

impl<'a> Record<'a> {
    /// Parses a record whose checksum the scanner has verified.
    pub fn parse(raw: &RawRecord<'a>) -> Result<Self, RecordError> {
        Self::read(raw).map_err(|problem| RecordError { start: raw.start, problem })
    }

    /// The pages that the record names, in the order of their ids.
    pub fn blocks(&self) -> &[BlockRef<'a>] {
        &self.blocks
    }

    /// The page with this role in the record.
    pub fn block(&self, id: u8) -> Option<&BlockRef<'a>> {
        self.blocks.iter().find(|block| block.id == id)
    }

    /// The operation as `pg_waldump` names it, or `None` if its PostgreSQL has no such operation.
    pub fn name(&self) -> Option<&'static str> {
        self.rmgr.operation_name(self.version, self.info)
    }

    fn read(raw: &RawRecord<'a>) -> Result<Self, Problem> {
        let RawRecord { version, start, end, bytes } = *raw;
        let mut reader = Reader::new(bytes);
        let _total_bytes = reader.u32()?;
        let xid = reader.u32()?;
        let _previous_record = reader.u64()?;
        let flags = reader.u8()?;
        let (info, checks_consistency) = (flags & RMGR_INFO, flags & CHECK_CONSISTENCY != 0);
        let rmgr = reader.u8()?;
        let rmgr = Rmgr::from_id(rmgr).ok_or(Problem::UnknownRmgr(rmgr))?;
        reader.skip(6)?; // Padding and the checksum.

        let mut blocks = SmallVec::<[BlockRef<'a>; 4]>::new();
        let mut payloads = [Payload::default(); LAST_BLOCK_ID as usize + 1];
        let mut payload_bytes = 0;
        let mut main_bytes = 0;
        while main_bytes == 0 && reader.remaining() > payload_bytes {
            match reader.u8()? {
                TAG_SHORT_DATA => main_bytes = usize::from(reader.u8()?),
                TAG_LONG_DATA => main_bytes = reader.u32()? as usize,
                TAG_ORIGIN => reader.skip(2)?,
                TAG_TOP_XID => reader.skip(4)?,
                id @ 0..=LAST_BLOCK_ID => {
                    let (block, payload) = read_block_header(id, blocks.last(), &mut reader)?;
                    payloads[usize::from(id)] = payload;
                    payload_bytes += usize::from(payload.image_bytes);
                    payload_bytes += usize::from(payload.data_bytes);
                    blocks.push(block);
                }
                _ => return Err(Problem::Malformed("it has a header of an unknown kind")),
            }
        }

        for block in &mut blocks {
            let payload = payloads[usize::from(block.id)];
            if let Some(image) = &mut block.image {
                image.bytes = reader.take(payload.image_bytes.into())?;
            }
            block.data = reader.take(payload.data_bytes.into())?;
        }
        let main_data = reader.take(main_bytes)?;
        if !reader.is_empty() {
            return Err(Problem::Malformed("it is longer than its headers say"));
        }
        Ok(Self { version, start, end, xid, rmgr, info, checks_consistency, main_data, blocks })
    }
}

/// The lengths of what a block's header announces.
#[derive(Clone, Copy, Default)]
struct Payload {
    image_bytes: u16,
    data_bytes: u16,
}

fn read_block_header<'a>(
    id: u8,
    previous: Option<&BlockRef<'a>>,
    reader: &mut Reader<'a>,
) -> Result<(BlockRef<'a>, Payload), Problem> {
    if previous.is_some_and(|previous| previous.id >= id) {
        return Err(Problem::Malformed("its pages are out of order"));
    }
    let flags = reader.u8()?;
    let fork = Fork::from_number(flags & BLOCK_FORK)
        .ok_or(Problem::Malformed("it names an unknown fork"))?;
    let mut payload = Payload { image_bytes: 0, data_bytes: reader.u16()? };

    let (mut image, mut image_required) = (None, false);
    if flags & BLOCK_HAS_IMAGE != 0 {
        payload.image_bytes = reader.u16()?;
        let hole_offset = reader.u16()?;
        let image_flags = reader.u8()?;
        let compression = match image_flags & IMAGE_COMPRESSION {
            0x00 => Compression::None,
            0x04 => Compression::Pglz,
            0x08 => Compression::Lz4,
            0x10 => Compression::Zstd,
            _ => return Err(Problem::Malformed("a page image has an unknown compression")),
        };
        let hole_bytes = match compression {
            Compression::None => (PAGE_BYTES as u16).saturating_sub(payload.image_bytes),
            _ if image_flags & IMAGE_HAS_HOLE != 0 => reader.u16()?,
            _ => 0,
        };
        image = Some(Image { compression, hole_offset, hole_bytes, bytes: &[] });
        image_required = image_flags & IMAGE_APPLY != 0;
    }

    let file = match previous {
        _ if flags & BLOCK_SAME_RELATION == 0 => read_file(reader)?,
        Some(previous) => previous.page.relation.file,
        None => return Err(Problem::Malformed("its first page names no relation")),
    };
    let page = file.fork(fork).page(reader.u32()?);
    let will_init = flags & BLOCK_WILL_INIT != 0;
    Ok((BlockRef { id, page, will_init, image, image_required, data: &[] }, payload))
}

/// A [`RelFile`] has no tablespace, so a page in a user's one would be taken for another page.
fn read_file(reader: &mut Reader<'_>) -> Result<RelFile, Problem> {
    match reader.clone().u32()? {
        DEFAULT_TABLESPACE | GLOBAL_TABLESPACE => Ok(reader.rel_file()?),
        _ => Err(Problem::Malformed("it names a page in a user's tablespace")),
    }
}
