//! The order and the cases of text, from the very libraries that PostgreSQL uses: the C library, ICU and its own.
//!
//! Their rules change from release to release, so no implementation of ours could agree with the
//! machine's. ICU is loaded when it is first needed; PostgreSQL's installation brings it.

#![allow(unsafe_code)]

#[cfg(has_built_in_provider)]
mod built_in;
mod c_library;
mod icu;

use std::cmp::Ordering;
use std::ffi::{CString, c_void};
use std::ptr::NonNull;

pub use c_library::{CLocale, cube_root};
pub use icu::IcuLocale;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    Lower,
    Upper,
    /// Upper at the start of each word, and lower elsewhere.
    Title,
}

pub trait Locale {
    /// Of its order, as `pg_collation_actual_version` gives it.
    fn version(&self) -> String;

    fn compare(&self, a: &str, b: &str) -> Ordering;

    /// Bytes, none of them zero. Texts whose keys differ compare as their keys do.
    fn sort_key(&self, text: &str) -> Vec<u8>;

    /// Whether ordering it would take the library many seconds, in which it cannot be stopped.
    fn is_too_costly(&self, _text: &str) -> bool {
        false
    }

    /// Whether texts with the same key always compare as equal.
    fn has_whole_keys(&self) -> bool;

    fn change_case(&self, text: &str, case: Case) -> String;
}

/// `None` if it is not known, or the build found no PostgreSQL that has the provider.
pub fn built_in(_name: &str) -> Option<Box<dyn Locale>> {
    #[cfg(has_built_in_provider)]
    return Some(Box::new(built_in::BuiltInLocale::open(_name)?));
    #[cfg(not(has_built_in_provider))]
    None
}

/// Calls a function that fills a buffer and returns the length that it needs, until the buffer is
/// longer than that.
fn filled<T: Copy + Default>(guess: usize, fill: impl Fn(&mut [T]) -> usize) -> Vec<T> {
    let mut buffer = vec![T::default(); guess];
    loop {
        let needed = fill(&mut buffer);
        let fits = needed < buffer.len();
        buffer.resize(if fits { needed } else { needed + 1 }, T::default());
        if fits {
            return buffer;
        }
    }
}

/// A shared library, which is never unloaded.
fn load(file: &str) -> Option<NonNull<c_void>> {
    let file = CString::new(file).ok()?;
    // SAFETY: the name ends with a zero, and neither library changes the process when it is loaded.
    NonNull::new(unsafe { libc::dlopen(file.as_ptr(), libc::RTLD_NOW) })
}

/// # Safety
/// The library must come from [`load`], and `F` must be the type of a pointer to that function.
unsafe fn function<F>(library: NonNull<c_void>, name: &str) -> Option<F> {
    let name = CString::new(name).ok()?;
    // SAFETY: as the caller promises.
    unsafe {
        let address = NonNull::new(libc::dlsym(library.as_ptr(), name.as_ptr()))?;
        Some(std::mem::transmute_copy(&address))
    }
}
