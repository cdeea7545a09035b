//! A locale of the C library, and its cube root.

use std::cmp::Ordering;
use std::ffi::{CStr, CString, c_char, c_int, c_uint};
use std::sync::LazyLock;

use libc::locale_t;

use crate::{Case, Locale, filled, function, load};

unsafe extern "C" {
    fn strcoll_l(a: *const c_char, b: *const c_char, locale: locale_t) -> c_int;
    fn strxfrm_l(to: *mut c_char, from: *const c_char, size: usize, locale: locale_t) -> usize;
    fn towlower_l(character: c_uint, locale: locale_t) -> c_uint;
    fn towupper_l(character: c_uint, locale: locale_t) -> c_uint;
    fn iswalnum_l(character: c_uint, locale: locale_t) -> c_int;
}

pub struct CLocale {
    collate: Handle,
    ctype: Handle,
}

/// Never null.
struct Handle(locale_t);

impl Handle {
    fn open(categories: c_int, name: &str) -> Option<Handle> {
        let name = CString::new(name).ok()?;
        // SAFETY: the name ends with a zero, and a null base asks for a new locale.
        let handle = unsafe { libc::newlocale(categories, name.as_ptr(), std::ptr::null_mut()) };
        (!handle.is_null()).then(|| Handle(handle))
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: it came from `newlocale`, and has no other owner.
        unsafe { libc::freelocale(self.0) }
    }
}

impl CLocale {
    /// `None` if the machine lacks either.
    pub fn open(collate: &str, ctype: &str) -> Option<CLocale> {
        Some(CLocale {
            collate: Handle::open(libc::LC_COLLATE_MASK, collate)?,
            ctype: Handle::open(libc::LC_CTYPE_MASK, ctype)?,
        })
    }
}

impl Locale for CLocale {
    fn version(&self) -> String {
        // SAFETY: it returns a static string.
        unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy().into_owned()
    }

    fn compare(&self, a: &str, b: &str) -> Ordering {
        let [a, b] = [a, b].map(terminated);
        // SAFETY: both end with a zero.
        unsafe { strcoll_l(a.as_ptr().cast(), b.as_ptr().cast(), self.collate.0) }.cmp(&0)
    }

    /// Only the first level of `strxfrm`, which has the letters and digits without accents or case.
    /// At the others it disagrees with `strcoll`, which is what PostgreSQL goes by.
    fn sort_key(&self, text: &str) -> Vec<u8> {
        const END_OF_LEVEL: u8 = 1;
        let text = terminated(text);
        let mut key = filled(12 * text.len(), |key: &mut [u8]| {
            // SAFETY: the text ends with a zero, and no more than `key.len()` bytes are written.
            unsafe {
                strxfrm_l(key.as_mut_ptr().cast(), text.as_ptr().cast(), key.len(), self.collate.0)
            }
        });
        key.truncate(key.iter().take_while(|byte| **byte != END_OF_LEVEL).count());
        key
    }

    fn has_whole_keys(&self) -> bool {
        false
    }

    fn change_case(&self, text: &str, case: Case) -> String {
        let mut in_word = false;
        let change = |character: char| {
            let is_raised = case == Case::Upper || case == Case::Title && !in_word;
            let map = if is_raised { towupper_l } else { towlower_l };
            // SAFETY: the locale is open, and any character is a valid argument.
            let changed = unsafe { map(character.into(), self.ctype.0) };
            // SAFETY: likewise.
            in_word = case == Case::Title && unsafe { iswalnum_l(changed, self.ctype.0) } != 0;
            char::from_u32(changed).unwrap_or(character)
        };
        text.chars().map(change).collect()
    }
}

fn terminated(text: &str) -> Vec<u8> {
    [text.as_bytes(), &[0]].concat()
}

/// Rust links a `cbrt` of its own, whose last digit is not always the C library's.
pub fn cube_root(number: f64) -> Option<f64> {
    // SAFETY: that is the type of `cbrt`.
    static CBRT: LazyLock<Option<extern "C" fn(f64) -> f64>> =
        LazyLock::new(|| unsafe { function(load("libm.so.6")?, "cbrt") });
    CBRT.map(|cbrt| cbrt(number))
}
