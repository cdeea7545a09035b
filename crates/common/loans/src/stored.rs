//! The envelope of a register and of a list of names: a line with the format and a checksum, and then JSON.

use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: u32 = 1;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unusable {
    #[error("it is missing")]
    Missing,
    #[error("it is damaged")]
    Damaged,
    #[error("its format is {0}, and this version reads {FORMAT}")]
    Format(u32),
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string_pretty(value).expect("it is plain data");
    format!("{FORMAT} {:08x}\n{json}", crc32c::crc32c(json.as_bytes())).into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unusable> {
    let parts = || {
        let (line, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let (format, checksum) = line.split_once(' ')?;
        (checksum == format!("{:08x}", crc32c::crc32c(json.as_bytes()))).then_some(())?;
        Some((format.parse().ok()?, json))
    };
    match parts().ok_or(Unusable::Damaged)? {
        (FORMAT, json) => serde_json::from_str(json).map_err(|_| Unusable::Damaged),
        (format, _) => Err(Unusable::Format(format)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Names;

    #[test]
    fn no_damage_passes_for_another_list() {
        let names = Names::from(["pages/0/1/a".to_owned(), "lake/b".to_owned()]);
        let bytes = encode(&names);
        assert_eq!(decode(&bytes), Ok(names));
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert!(decode::<Names>(&damaged).is_err() && decode::<Names>(&bytes[..at]).is_err());
        }
    }
}
