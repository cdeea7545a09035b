//! A locale of PostgreSQL's built-in provider, by that provider's own code and tables.

use std::cmp::Ordering;
use std::ffi::c_void;

use crate::{Case, Locale, filled};

type Starts = std::vec::IntoIter<usize>;

unsafe extern "C" {
    fn unicode_strlower(
        to: *mut u8,
        size: usize,
        from: *const u8,
        length: isize,
        is_full: bool,
    ) -> usize;
    fn unicode_strupper(
        to: *mut u8,
        size: usize,
        from: *const u8,
        length: isize,
        is_full: bool,
    ) -> usize;
    fn unicode_strtitle(
        to: *mut u8,
        size: usize,
        from: *const u8,
        length: isize,
        is_full: bool,
        next_start: unsafe extern "C" fn(*mut c_void) -> usize,
        starts: *mut c_void,
    ) -> usize;
    safe fn pg_u_isalnum(character: u32, has_only_ascii_digits: bool) -> bool;
}

pub struct BuiltInLocale {
    /// One character may become several.
    is_full: bool,
}

impl BuiltInLocale {
    pub fn open(name: &str) -> Option<BuiltInLocale> {
        let is_full = name == "PG_UNICODE_FAST";
        (is_full || name == "C.UTF-8").then_some(BuiltInLocale { is_full })
    }

    /// The offsets of the words, and of what is between them.
    fn starts(&self, text: &str) -> Starts {
        let mut was_in_word = None;
        let starts = text.char_indices().filter_map(|(offset, character)| {
            let is_in_word = pg_u_isalnum(character.into(), !self.is_full);
            (was_in_word.replace(is_in_word) != Some(is_in_word)).then_some(offset)
        });
        Vec::from_iter(starts).into_iter()
    }
}

/// # Safety
/// It must be given a [`Starts`] that nothing else uses meanwhile.
unsafe extern "C" fn next_start(starts: *mut c_void) -> usize {
    // SAFETY: as the caller promises.
    unsafe { &mut *starts.cast::<Starts>() }.next().unwrap_or(usize::MAX)
}

impl Locale for BuiltInLocale {
    fn version(&self) -> String {
        "1".to_owned()
    }

    fn compare(&self, a: &str, b: &str) -> Ordering {
        a.cmp(b)
    }

    fn sort_key(&self, text: &str) -> Vec<u8> {
        text.into()
    }

    fn has_whole_keys(&self) -> bool {
        true
    }

    fn change_case(&self, text: &str, case: Case) -> String {
        let (from, length, is_full) = (text.as_ptr(), text.len().cast_signed(), self.is_full);
        let changed = filled(text.len() + 1, |changed: &mut [u8]| {
            let (size, to) = (changed.len(), changed.as_mut_ptr());
            // SAFETY: both buffers are as long as it is told, and `starts` outlives the call.
            unsafe {
                match case {
                    Case::Lower => unicode_strlower(to, size, from, length, is_full),
                    Case::Upper => unicode_strupper(to, size, from, length, is_full),
                    Case::Title => {
                        let mut starts = self.starts(text);
                        let starts = (&raw mut starts).cast();
                        unicode_strtitle(to, size, from, length, is_full, next_start, starts)
                    }
                }
            }
        });
        String::from_utf8_lossy(&changed).into_owned()
    }
}
