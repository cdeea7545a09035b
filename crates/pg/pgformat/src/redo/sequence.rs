//! A sequence is one page with one tuple, and each record carries all of that tuple.

use serde::{Deserialize, Serialize};

use super::{Result, Split};
use crate::page::{Page, PageBytes};
use crate::record::Reader;

const MAGIC: u32 = 0x1717;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Change<'a> {
    #[serde(with = "serde_bytes")]
    tuple: &'a [u8],
}

pub(super) fn split(split: &mut Split<'_, '_>) -> Result {
    let mut main = Reader::new(split.record.main_data);
    main.rel_file()?;
    split.change(split.block(0)?, Change { tuple: main.rest() })
}

impl Change<'_> {
    pub fn apply(&self, page: &mut PageBytes) -> Result {
        Ok(Page::init(page, &MAGIC.to_le_bytes()).push(self.tuple)?)
    }
}
