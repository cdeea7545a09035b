//! The output of `COPY TO`, as text, CSV or binary.

mod read;

use types::text::Encoding;
use types::{Error, Result, SqlState, Version, Zone};

use crate::{Field, Format};

#[derive(Clone, Debug)]
pub struct CopyFormat {
    /// How each value is written.
    pub format: Format,
    /// If it is not the session's.
    pub encoding: Option<Encoding>,
    csv: bool,
    header: bool,
    delimiter: u8,
    quote: u8,
    escape: u8,
    force_quote: bool,
    null: String,
}

/// The signature, no flags, and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

impl CopyFormat {
    pub(crate) fn new(options: &[(&str, String)], version: Version) -> Result<CopyFormat> {
        const KNOWN: [&str; 8] =
            ["format", "header", "delimiter", "quote", "escape", "force_quote", "null", "encoding"];
        if let Some((name, _)) = options.iter().find(|(name, _)| !KNOWN.contains(name)) {
            return Err(Error::unsupported(format!("COPY's option {name}")));
        }
        let option = |wanted: &str| {
            options.iter().find(|(name, _)| *name == wanted).map(|(_, value)| value.as_str())
        };
        let byte = |name: &str, default: u8| match option(name).map(str::as_bytes) {
            None => Ok(default),
            Some([byte]) => Ok(*byte),
            Some(_) => Err(SqlState::FEATURE_NOT_SUPPORTED
                .error(format!("COPY {name} must be a single one-byte character"))),
        };
        let (format, csv) = match option("format").unwrap_or("text") {
            "text" => (Format::Text, false),
            "csv" => (Format::Text, true),
            "binary" => (Format::Binary, false),
            other => {
                return Err(SqlState::INVALID_PARAMETER_VALUE
                    .error(format!("COPY format \"{other}\" not recognized")));
            }
        };
        let quote = byte("quote", b'"')?;
        let encoding = |name| {
            Encoding::named(name).ok_or_else(|| Error::unsupported(format!("the encoding {name}")))
        };
        let header = match &*option("header").unwrap_or("off").to_lowercase() {
            "true" | "on" | "1" => true,
            "false" | "off" | "0" => false,
            "match" => return Err(Error::unsupported("HEADER match in COPY TO")),
            _ => return Err(SqlState::SYNTAX_ERROR.error("header requires a Boolean value")),
        };
        let encoding = option("encoding").map(encoding).transpose()?;
        let copy = CopyFormat {
            format,
            encoding: encoding.filter(|_| format == Format::Text),
            csv,
            header,
            delimiter: byte("delimiter", if csv { b',' } else { b'\t' })?,
            quote,
            escape: byte("escape", quote)?,
            force_quote: option("force_quote").is_some(),
            null: option("null").unwrap_or(if csv { "" } else { "\\N" }).to_owned(),
        };
        copy.check(&Vec::from_iter(options.iter().map(|(name, _)| *name)), version).map(|()| copy)
    }

    /// Refuses what PostgreSQL does, most of which could not be read back.
    fn check(&self, given: &[&str], version: Version) -> Result<()> {
        use SqlState as Code;
        let has = |names: &[&str]| given.iter().any(|name| names.contains(name));
        let (is_binary, null) = (self.format == Format::Binary, self.null.as_bytes());
        let is_repeated = |at: usize| given[..at].contains(&given[at]);
        let begins_escape = matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        let (code, problem) = match () {
            _ if (0..given.len()).any(is_repeated) => (Code::SYNTAX_ERROR, "an option twice"),
            _ if is_binary && has(&["delimiter", "null"]) => {
                (Code::SYNTAX_ERROR, "DELIMITER or NULL in binary")
            }
            _ if null.iter().chain([&self.delimiter]).any(|byte| b"\r\n".contains(byte)) => {
                (Code::INVALID_PARAMETER_VALUE, "a line's end in DELIMITER or NULL")
            }
            _ if if self.csv { self.delimiter == self.quote } else { begins_escape } => {
                (Code::INVALID_PARAMETER_VALUE, "this DELIMITER")
            }
            _ if is_binary && self.header => (Code::FEATURE_NOT_SUPPORTED, "HEADER in binary"),
            _ if !self.csv && has(&["quote", "escape", "force_quote"]) => {
                (Code::FEATURE_NOT_SUPPORTED, "QUOTE, ESCAPE or FORCE_QUOTE other than in CSV")
            }
            _ if null.contains(&self.delimiter) || self.csv && null.contains(&self.quote) => {
                let code = if version >= Version::V18 {
                    Code::INVALID_PARAMETER_VALUE
                } else {
                    Code::FEATURE_NOT_SUPPORTED
                };
                (code, "its DELIMITER or QUOTE within NULL")
            }
            _ => return Ok(()),
        };
        Err(code.error(format!("COPY cannot have {problem}")))
    }

    /// Appends what comes before the first row, if anything does.
    pub fn header(&self, columns: &[Field], zone: &Zone, out: &mut Vec<u8>) -> Result<()> {
        if self.format == Format::Binary {
            out.extend_from_slice(BINARY_HEADER);
        } else if self.header {
            for (index, column) in columns.iter().enumerate() {
                out.extend((index > 0).then_some(self.delimiter));
                let mut name = vec![];
                zone.style.encoding.write(&column.name, &mut name)?;
                self.write_text(&name, false, columns.len(), out);
            }
            out.push(b'\n');
        }
        Ok(())
    }

    /// `write` appends one column's value, and says whether there is one or it is null.
    pub fn row(
        &self,
        columns: usize,
        mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<bool>,
        zone: &Zone,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        if self.format == Format::Binary {
            out.extend((columns as i16).to_be_bytes());
        }
        let mut value = vec![];
        for index in 0..columns {
            value.clear();
            let present = write(index, &mut value)?;
            if self.format == Format::Binary {
                out.extend(if present { value.len() as i32 } else { -1 }.to_be_bytes());
                out.extend_from_slice(&value);
                continue;
            }
            out.extend((index > 0).then_some(self.delimiter));
            match present {
                true => self.write_text(&value, self.force_quote, columns, out),
                false => zone.style.encoding.write(&self.null, out)?,
            }
        }
        out.extend((self.format == Format::Text).then_some(b'\n'));
        Ok(())
    }

    /// Appends what comes after the last row, if anything does.
    pub fn trailer(&self, out: &mut Vec<u8>) {
        if self.format == Format::Binary {
            out.extend((-1i16).to_be_bytes());
        }
    }

    fn write_text(&self, text: &[u8], force_quote: bool, columns: usize, out: &mut Vec<u8>) {
        if !self.csv {
            for &byte in text {
                match byte {
                    8..=13 => out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                    _ if byte == b'\\' || byte == self.delimiter => out.extend([b'\\', byte]),
                    _ => out.push(byte),
                }
            }
            return;
        }
        let is_ambiguous = text == self.null.as_bytes() || columns == 1 && text == b"\\.";
        let special = [self.delimiter, self.quote, b'\n', b'\r'];
        if !force_quote && !is_ambiguous && !text.iter().any(|byte| special.contains(byte)) {
            return out.extend_from_slice(text);
        }
        out.push(self.quote);
        for &byte in text {
            out.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            out.push(byte);
        }
        out.push(self.quote);
    }
}
