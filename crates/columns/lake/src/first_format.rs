//! Migrates a lake of format 1, by making it again from the pages.
//!
//! Its head counts as one that lists no cut, so none of its cuts is ever read. The next publisher's
//! claim replaces it with one conditional write, and every table is then written as if it were new.
//! There is no other step to interrupt. Past positions are read from the pages, as they are before
//! any first cut, and the old cuts' objects are garbage by the usual rule.
//!
//! Images cannot be made again: they are the pages. They are rebuilt as any others are until new ones
//! replace them. But they enter no cut, since their values were not checked as they were written.

use base::Epoch;

use crate::head::Head;

pub const FORMAT: u16 = 1;

/// The head that stands for one of this format. `None` if `sealed` is of another.
pub fn head(sealed: &[u8]) -> Option<anyhow::Result<Head>> {
    sealed.starts_with(&FORMAT.to_le_bytes()).then(|| {
        let (epoch, generation): (Epoch, u64) = crate::sealed::unseal(sealed)?;
        Ok(Head { epoch, generation, ..Head::default() })
    })
}

/// Whether the record that is being read is of this format.
pub fn is_being_read() -> bool {
    types::added::format() == FORMAT
}
