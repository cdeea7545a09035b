//! The wrapping of a stored value: what it is, its format's version, and a checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the {what} is damaged: {problem}")]
    Damaged { what: &'static str, problem: String },
    #[error("the {what} has format {found}, and this version of Tidemark reads format {known}")]
    OtherFormat { what: &'static str, found: u16, known: u16 },
}

pub(crate) struct Seal {
    pub what: &'static str,
    pub magic: [u8; 4],
    pub format: u16,
}

impl Seal {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let header = [&self.magic[..], &self.format.to_le_bytes()].concat();
        let mut bytes = postcard::to_extend(value, header).expect("plain data can be encoded");
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, DecodeError> {
        postcard::from_bytes(self.open(bytes)?).map_err(|error| self.damaged(error))
    }

    /// For a pair, of which earlier releases write and read only the first.
    pub fn decode_with_addition<T: DeserializeOwned, Added: DeserializeOwned>(
        &self,
        bytes: &[u8],
    ) -> Result<(T, Option<Added>), DecodeError> {
        let read = |(value, rest): (T, &[u8])| match rest {
            [] => Ok((value, None)),
            _ => Ok((value, Some(postcard::from_bytes(rest)?))),
        };
        postcard::take_from_bytes(self.open(bytes)?).and_then(read).map_err(|it| self.damaged(it))
    }

    fn open<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let too_short = || self.damaged("it is too short");
        let (checked, checksum) = bytes.split_last_chunk().ok_or_else(too_short)?;
        if crc32c::crc32c(checked) != u32::from_le_bytes(*checksum) {
            return Err(self.damaged("its checksum is wrong"));
        }
        let rest = checked
            .strip_prefix(&self.magic)
            .ok_or_else(|| self.damaged("it is something else"))?;
        let (format, body) = rest.split_first_chunk().ok_or_else(too_short)?;
        let found = u16::from_le_bytes(*format);
        if found != self.format {
            return Err(DecodeError::OtherFormat { what: self.what, found, known: self.format });
        }
        Ok(body)
    }

    pub fn damaged(&self, problem: impl ToString) -> DecodeError {
        DecodeError::Damaged { what: self.what, problem: problem.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTE: Seal = Seal { what: "note", magic: *b"NOTE", format: 1 };

    #[test]
    fn damage_and_other_formats_are_refused() {
        let bytes = NOTE.encode(&"hello");
        assert_eq!(NOTE.decode(&bytes), Ok("hello".to_owned()));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert!(NOTE.decode::<String>(&flipped).is_err());
            assert!(NOTE.decode::<String>(&bytes[..at]).is_err());
        }
        assert!(Seal { magic: *b"ELSE", ..NOTE }.decode::<String>(&bytes).is_err());
        assert_eq!(
            Seal { format: 2, ..NOTE }.decode::<String>(&bytes),
            Err(DecodeError::OtherFormat { what: "note", found: 1, known: 2 })
        );
    }
}
