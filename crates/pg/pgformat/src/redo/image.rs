//! Pages that are logged whole: by bulk operations, and by the index types without native redo.

use base::Lsn;
use serde::{Deserialize, Serialize};

use super::{Problem, Result, Split};
use crate::Version;
use crate::page::{self, Page, PageBytes};
use crate::record::{Image, Reader, Record, Rmgr};

const HASH_MOVE_PAGE_CONTENTS: u8 = 0x70;
const HASH_SQUEEZE_PAGE: u8 = 0x80;
const HASH_DELETE: u8 = 0x90;
const GIST_PAGE_UPDATE: u8 = 0x00;
const GIST_PAGE_SPLIT: u8 = 0x30;

// The special area of a GiST page.
const GIST_SPECIAL_BYTES: usize = 16;
const GIST_NSN: usize = 0;
const GIST_FLAGS: usize = 12;
const GIST_FOLLOW_RIGHT: u16 = 0x0008;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Change<'a> {
    pub finish: Finish,
    #[serde(borrow)]
    pub image: Image<'a>,
}

/// What PostgreSQL did to the page after it took the image.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Finish {
    Nothing,
    /// A GiST page's new right sibling got its downlink. The page notes the position of that very
    /// record, which was not known when the image was taken.
    GistSplit,
}

pub(super) fn split(split: &mut Split<'_, '_>) -> Result {
    let record = split.record;
    for block in record.blocks() {
        match (record.rmgr, record.info, block.id) {
            // The bucket's first page is named only for a standby to lock it. The primary need not
            // hold its lock, so the image may be torn, or older than the page's previous record.
            (Rmgr::Hash, HASH_MOVE_PAGE_CONTENTS | HASH_SQUEEZE_PAGE | HASH_DELETE, 0) => {
                split.leave(block);
            }
            (Rmgr::Hash, HASH_SQUEEZE_PAGE, 1) if moves_nothing(record)? => split.leave(block),
            (Rmgr::Gist, GIST_PAGE_UPDATE, 1) | (Rmgr::Gist, GIST_PAGE_SPLIT, 0) => {
                split.image(block, Finish::GistSplit)?;
            }
            _ => split.image(block, Finish::Nothing)?,
        }
    }
    Ok(())
}

/// Whether a squeeze of a hash bucket leaves the page that it would write to as it was. 18 then does not stamp that
/// page, and from 18.7 on logs no image of it.
fn moves_nothing(squeeze: &Record<'_>) -> Result<bool> {
    let mut main = Reader::new(squeeze.main_data);
    let (_neighbours, tuples) = (main.u64()?, main.u16()?);
    let (_is_first_of_bucket, is_before_freed) = (main.u8()?, main.u8()? != 0);
    Ok(squeeze.version >= Version::V18 && tuples == 0 && !is_before_freed)
}

/// A record for hint bits has an image only while full-page writes are on. Hints can be lost.
pub(super) fn split_hint(split: &mut Split<'_, '_>) -> Result {
    for block in split.record.blocks() {
        if block.image_required {
            split.image(block, Finish::Nothing)?;
        } else {
            split.leave(block);
        }
    }
    Ok(())
}

impl Change<'_> {
    pub fn apply(&self, lsn: Lsn, page: &mut PageBytes) -> Result {
        self.image.restore(page)?;
        if let Finish::GistSplit = self.finish {
            let mut page = Page::new(page)?;
            let special = page.special_mut();
            if special.len() != GIST_SPECIAL_BYTES {
                return Err(Problem::Mismatch("the page is not a GiST page"));
            }
            let flags = page::get_u16(special, GIST_FLAGS);
            page::put_u16(special, GIST_FLAGS, flags & !GIST_FOLLOW_RIGHT);
            page::put_lsn(special, GIST_NSN, lsn);
        }
        Ok(())
    }
}
