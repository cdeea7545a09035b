//! A locale of ICU.

use std::cmp::Ordering;
use std::ffi::{CString, c_char, c_void};
use std::ops::Range;
use std::sync::OnceLock;

use pgformat::Version;

use crate::{Case, Locale, filled, function, load};

/// ICU puts its release in the name of its library and of each function.
const RELEASES: Range<u32> = 60..100;

/// A run of combining marks is sorted by insertion, which takes the square of its length.
const REORDERING_STEPS_MAX: usize = 100_000_000;
const LEAD_COMBINING_CLASS: i32 = 0x1010;

/// Above zero is a failure.
type Status = i32;
type Collator = *mut c_void;
type Mapping =
    unsafe extern "C" fn(*mut u16, i32, *const u16, i32, *const c_char, *mut Status) -> i32;
type TitleMapping = unsafe extern "C" fn(
    *mut u16,
    i32,
    *const u16,
    i32,
    *mut c_void,
    *const c_char,
    *mut Status,
) -> i32;

struct Library {
    open: unsafe extern "C" fn(*const c_char, *mut Status) -> Collator,
    close: unsafe extern "C" fn(Collator),
    version: unsafe extern "C" fn(Collator, *mut [u8; 4]),
    sort_key: unsafe extern "C" fn(Collator, *const u16, i32, *mut u8, i32) -> i32,
    property: unsafe extern "C" fn(u32, i32) -> i32,
    lower: Mapping,
    upper: Mapping,
    title: TitleMapping,
}

impl Library {
    /// The one that lies in the installation, or else the machine's, newest first.
    fn all_for(version: Version) -> &'static [Library] {
        static LOADED: [OnceLock<Vec<Library>>; Version::ALL.len()] =
            [const { OnceLock::new() }; Version::ALL.len()];
        let within = |directory: &str| {
            Vec::from_iter(RELEASES.rev().filter_map(|release| Library::load(directory, release)))
        };
        LOADED[Version::ALL.partition_point(|it| *it < version)].get_or_init(|| {
            let own =
                installed::of(version).map(|it| format!("{}/../lib/", it.bin_dir().display()));
            let own = own.map(|directory| within(&directory)).unwrap_or_default();
            if own.is_empty() { within("") } else { own }
        })
    }

    fn load(directory: &str, release: u32) -> Option<Library> {
        let library = load(&format!("{directory}libicui18n.so.{release}"))?;
        let name = |function: &str| format!("{function}_{release}");
        // SAFETY: each field's type is that of the function in `ucol.h`, `uchar.h` or `ustring.h`.
        unsafe {
            Some(Library {
                open: function(library, &name("ucol_open"))?,
                close: function(library, &name("ucol_close"))?,
                version: function(library, &name("ucol_getVersion"))?,
                sort_key: function(library, &name("ucol_getSortKey"))?,
                property: function(library, &name("u_getIntPropertyValue"))?,
                lower: function(library, &name("u_strToLower"))?,
                upper: function(library, &name("u_strToUpper"))?,
                title: function(library, &name("u_strToTitle"))?,
            })
        }
    }
}

pub struct IcuLocale {
    library: &'static Library,
    name: CString,
    /// Open, and never null.
    collator: Collator,
}

impl IcuLocale {
    /// The locale in each release of ICU that this version of PostgreSQL may use.
    pub fn open(name: &str, version: Version) -> impl Iterator<Item = IcuLocale> {
        Library::all_for(version).iter().filter_map(move |library| {
            let (name, mut status) = (CString::new(name).ok()?, 0);
            // SAFETY: the name ends with a zero.
            let collator = unsafe { (library.open)(name.as_ptr(), &mut status) };
            (status <= 0 && !collator.is_null()).then(|| IcuLocale { library, name, collator })
        })
    }
}

impl Drop for IcuLocale {
    fn drop(&mut self) {
        // SAFETY: it is open, and has no other owner.
        unsafe { (self.library.close)(self.collator) }
    }
}

/// A length as ICU takes it. It is never more than the true one.
fn length<T>(items: &[T]) -> i32 {
    items.len().try_into().unwrap_or(i32::MAX)
}

impl Locale for IcuLocale {
    fn version(&self) -> String {
        let mut parts = [0; 4];
        // SAFETY: it writes four bytes.
        unsafe { (self.library.version)(self.collator, &mut parts) };
        let shown = parts.iter().rposition(|part| *part != 0).unwrap_or(0).max(1);
        parts[..=shown].iter().map(u8::to_string).collect::<Vec<_>>().join(".")
    }

    fn compare(&self, a: &str, b: &str) -> Ordering {
        self.sort_key(a).cmp(&self.sort_key(b))
    }

    fn is_too_costly(&self, text: &str) -> bool {
        // SAFETY: it takes no pointer.
        let is_mark =
            |it: char| unsafe { (self.library.property)(it.into(), LEAD_COMBINING_CLASS) != 0 };
        let (mut run, mut steps) = (0, 0);
        text.len() > REORDERING_STEPS_MAX.isqrt()
            && text.chars().any(|it| {
                run = if !it.is_ascii() && is_mark(it) { run + 1 } else { 0 };
                steps += run;
                steps > REORDERING_STEPS_MAX
            })
    }

    fn has_whole_keys(&self) -> bool {
        true
    }

    fn sort_key(&self, text: &str) -> Vec<u8> {
        let text: Vec<u16> = text.encode_utf16().collect();
        let mut key = filled(4 * text.len() + 8, |key: &mut [u8]| {
            let (size, write) = (length(key), self.library.sort_key);
            // SAFETY: both buffers are at least as long as it is told.
            let needed = unsafe {
                write(self.collator, text.as_ptr(), length(&text), key.as_mut_ptr(), size)
            };
            needed.max(0) as usize
        });
        key.pop(); // Its final zero.
        key
    }

    fn change_case(&self, text: &str, case: Case) -> String {
        let text: Vec<u16> = text.encode_utf16().collect();
        let (from, count, name) = (text.as_ptr(), length(&text), self.name.as_ptr());
        String::from_utf16_lossy(&filled(text.len() + 1, |changed: &mut [u16]| {
            let (size, to, status) = (length(changed), changed.as_mut_ptr(), &mut 0);
            // SAFETY: both buffers are at least as long as it is told, and a null iterator asks for
            // the usual breaks between words.
            let needed = unsafe {
                match case {
                    Case::Lower => (self.library.lower)(to, size, from, count, name, status),
                    Case::Upper => (self.library.upper)(to, size, from, count, name, status),
                    Case::Title => (self.library.title)(
                        to,
                        size,
                        from,
                        count,
                        std::ptr::null_mut(),
                        name,
                        status,
                    ),
                }
            };
            needed.max(0) as usize
        }))
    }
}
