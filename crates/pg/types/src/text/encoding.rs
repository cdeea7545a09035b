//! The character sets that a client may speak: UTF-8, and those of one byte for each character.

use std::borrow::Cow;

use encoding_rs as web;

use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Encoding {
    pub name: &'static str,
    /// `None` if nothing is converted.
    table: Option<&'static web::Encoding>,
}

/// PostgreSQL's name, its other spelling, and the table that has the same printable characters.
static SINGLE_BYTE: [(&str, &str, &web::Encoding); 25] = [
    ("LATIN1", "iso88591", &web::WINDOWS_1252_INIT),
    ("LATIN2", "iso88592", &web::ISO_8859_2_INIT),
    ("LATIN3", "iso88593", &web::ISO_8859_3_INIT),
    ("LATIN4", "iso88594", &web::ISO_8859_4_INIT),
    ("LATIN5", "iso88599", &web::WINDOWS_1254_INIT),
    ("LATIN6", "iso885910", &web::ISO_8859_10_INIT),
    ("LATIN7", "iso885913", &web::ISO_8859_13_INIT),
    ("LATIN8", "iso885914", &web::ISO_8859_14_INIT),
    ("LATIN9", "iso885915", &web::ISO_8859_15_INIT),
    ("LATIN10", "iso885916", &web::ISO_8859_16_INIT),
    ("ISO_8859_5", "iso88595", &web::ISO_8859_5_INIT),
    ("ISO_8859_6", "iso88596", &web::ISO_8859_6_INIT),
    ("ISO_8859_7", "iso88597", &web::ISO_8859_7_INIT),
    ("ISO_8859_8", "iso88598", &web::ISO_8859_8_INIT),
    ("KOI8R", "koi8", &web::KOI8_R_INIT),
    ("WIN866", "windows866", &web::IBM866_INIT),
    ("WIN874", "windows874", &web::WINDOWS_874_INIT),
    ("WIN1250", "windows1250", &web::WINDOWS_1250_INIT),
    ("WIN1251", "windows1251", &web::WINDOWS_1251_INIT),
    ("WIN1252", "windows1252", &web::WINDOWS_1252_INIT),
    ("WIN1253", "windows1253", &web::WINDOWS_1253_INIT),
    ("WIN1254", "windows1254", &web::WINDOWS_1254_INIT),
    ("WIN1256", "windows1256", &web::WINDOWS_1256_INIT),
    ("WIN1257", "windows1257", &web::WINDOWS_1257_INIT),
    ("WIN1258", "windows1258", &web::WINDOWS_1258_INIT),
];

/// ISO's sets have control characters here. Those of Windows have letters and gaps instead.
const UPPER_CONTROLS: std::ops::Range<u32> = 0x80..0xa0;

impl Default for Encoding {
    fn default() -> Encoding {
        Encoding { name: "UTF8", table: None }
    }
}

impl Encoding {
    pub fn named(name: &str) -> Option<Encoding> {
        let name = name.to_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
        match name.as_str() {
            "utf8" | "unicode" => Some(Encoding::default()),
            "sqlascii" => Some(Encoding { name: "SQL_ASCII", table: None }),
            _ => {
                Encoding::single_byte(|own, other| own.eq_ignore_ascii_case(&name) || other == name)
            }
        }
    }

    fn single_byte(is_meant: impl Fn(&str, &str) -> bool) -> Option<Encoding> {
        let (name, _, table) = SINGLE_BYTE.iter().find(|(own, other, _)| is_meant(own, other))?;
        Some(Encoding { name, table: Some(table) })
    }

    pub fn converts(self) -> bool {
        self.table.is_some()
    }

    /// Appends text for the client.
    pub fn write(self, text: &str, out: &mut Vec<u8>) -> Result<()> {
        let Some(table) = self.table.filter(|_| !text.is_ascii()) else {
            out.extend_from_slice(text.as_bytes());
            return Ok(());
        };
        for character in text.chars() {
            let byte = match *table.encode(character.encode_utf8(&mut [0; 4])).0 {
                _ if UPPER_CONTROLS.contains(&character.into()) => Some(character as u8),
                [byte] => Some(byte),
                _ => None,
            };
            let byte = byte.filter(|byte| self.character(table, *byte) == Some(character));
            let missing = || untranslatable(format_args!("\"{character}\""), self.name);
            out.push(byte.ok_or_else(missing)?);
        }
        Ok(())
    }

    /// Text from the client.
    pub fn read(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let invalid = || {
            let message = format!("invalid byte sequence for encoding \"{}\"", self.name);
            SqlState::NOT_IN_REPERTOIRE.error(message)
        };
        match self.table {
            _ if bytes.contains(&0) => Err(invalid()),
            Some(table) if !bytes.is_ascii() => {
                let missing = |byte| untranslatable(format_args!("0x{byte:02x}"), "UTF8");
                let character = |&byte| self.character(table, byte).ok_or_else(|| missing(byte));
                bytes.iter().map(character).collect()
            }
            _ => str::from_utf8(bytes).map(Cow::from).map_err(|_| invalid()),
        }
    }

    fn character(self, table: &'static web::Encoding, byte: u8) -> Option<char> {
        let is_iso = self.name.starts_with("LATIN") || self.name.starts_with("ISO");
        if is_iso && UPPER_CONTROLS.contains(&byte.into()) {
            return Some(byte.into());
        }
        let character =
            table.decode_without_bom_handling_and_without_replacement(&[byte])?.chars().next();
        character.filter(|it| !UPPER_CONTROLS.contains(&u32::from(*it)))
    }
}

fn untranslatable(character: std::fmt::Arguments, to: &str) -> Error {
    SqlState::UNTRANSLATABLE_CHARACTER
        .error(format!("character {character} has no equivalent in encoding \"{to}\""))
}
