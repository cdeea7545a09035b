//! A locale of the C library, and its cube root.

use std::ffi::{CStr, CString, c_char, c_int, c_uint};
use std::sync::LazyLock;

use libc::locale_t;

use crate::{Case, Locale, filled, function, load};

unsafe extern "C" {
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

    fn sort_key(&self, text: &str) -> Vec<u8> {
        let text = [text.as_bytes(), &[0]].concat();
        filled(8 * text.len(), |key: &mut [u8]| {
            // SAFETY: the text ends with a zero, and no more than `key.len()` bytes are written.
            unsafe {
                strxfrm_l(key.as_mut_ptr().cast(), text.as_ptr().cast(), key.len(), self.collate.0)
            }
        })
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

/// Rust links a `cbrt` of its own, whose last digit is not always the C library's.
pub fn cube_root(number: f64) -> Option<f64> {
    // SAFETY: that is the type of `cbrt`.
    static CBRT: LazyLock<Option<extern "C" fn(f64) -> f64>> =
        LazyLock::new(|| unsafe { function(load("libm.so.6")?, "cbrt") });
    CBRT.map(|cbrt| cbrt(number))
}
