//! How the skeletons of format 1 differ.

use serde::{Deserialize, Deserializer};

/// That format withholds no value, so bytes that begin with the mark are a user's own.
pub fn is_being_read() -> bool {
    crate::added::format() == 1
}

/// That format says whether a composite's field is live.
pub fn is_dropped<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(deserializer)? != is_being_read())
}
