//! Fields that a stored format has gained. Its encoding has no names, so whoever reads an older
//! record says which format that is in, and the fields that it lacks are then not looked for.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local!(static FORMAT: Cell<u16> = const { Cell::new(u16::MAX) });

/// That of the record that is being read.
pub fn format() -> u16 {
    FORMAT.get()
}

pub fn reading_format<T>(format: u16, read: impl FnOnce() -> T) -> T {
    struct Outer(u16);
    impl Drop for Outer {
        fn drop(&mut self) {
            FORMAT.set(self.0);
        }
    }
    let _outer = Outer(FORMAT.replace(format));
    read()
}

/// For `deserialize_with`, beside `skip_serializing`. Passes over a field of type `T` that only the
/// formats before `FIRST` have.
pub fn dropped_in<'de, const FIRST: u16, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<(), D::Error> {
    if FORMAT.get() < FIRST { T::deserialize(deserializer).map(drop) } else { Ok(()) }
}

/// For `deserialize_with`. In a record of a format before `FIRST`, the field has its default.
pub fn since<'de, const FIRST: u16, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if FORMAT.get() < FIRST { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// For `deserialize_with`. A record of a format before `FIRST` always has a value.
pub fn optional_since<'de, const FIRST: u16, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    if FORMAT.get() < FIRST {
        T::deserialize(deserializer).map(Some)
    } else {
        Option::deserialize(deserializer)
    }
}
