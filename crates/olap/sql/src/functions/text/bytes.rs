//! Functions of `bytea`: digests, encodings, and the string functions that it shares.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use md5::{Digest, Md5};
use sha2::{Sha224, Sha256, Sha384, Sha512};
use types::{Error, PgType, Result, SqlState, Value, Zone, text};

use super::{around, places};
use crate::functions::arithmetic::fits;
use crate::functions::{Table, functions};

const BASE64_LINE_BYTES: usize = 57;

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[total] "length" | "octet_length"(bytes: Bytea) -> Int4 = bytes.len() as i32;
        "bit_length"(bytes: Bytea) -> Int4 = fits((bytes.len() as i32).checked_mul(8), "integer")?;
        #[total] "||"(a: Bytea, b: Bytea) -> Bytea = [a, b].concat();
        #[total] "position"(bytes: Bytea, sought: Bytea) -> Int4 =
            memchr::memmem::find(bytes, sought).map_or(0, |at| at as i32 + 1);
        #[total] "substr" | "substring"(bytes: Bytea, start: Int4) -> Bytea =
            part(bytes, places(start, None)?);
        "substr" | "substring"(bytes: Bytea, start: Int4, count: Int4) -> Bytea =
            part(bytes, places(start, Some(count))?);
        "overlay"(bytes: Bytea, new: Bytea, start: Int4) -> Bytea =
            overlay(bytes, new, start, new.len() as i32)?;
        "overlay"(bytes: Bytea, new: Bytea, start: Int4, count: Int4) -> Bytea =
            overlay(bytes, new, start, count)?;
        #[total] "btrim"(bytes: Bytea, set: Bytea) -> Bytea = trim_end(trim_start(bytes, set), set);
        #[total] "ltrim"(bytes: Bytea, set: Bytea) -> Bytea = trim_start(bytes, set);
        #[total] "rtrim"(bytes: Bytea, set: Bytea) -> Bytea = trim_end(bytes, set);
        "get_byte"(bytes: Bytea, index: Int4) -> Int4 = {
            let byte = usize::try_from(index).ok().and_then(|index| bytes.get(index));
            let outside = || format!("index {index} out of valid range");
            i32::from(*byte.ok_or_else(|| SqlState::ARRAY_SUBSCRIPT_ERROR.error(outside()))?)
        };

        #[total] "md5"(text: Text) -> Text = hex(&Md5::digest(text));
        #[total] "md5"(bytes: Bytea) -> Text = hex(&Md5::digest(bytes));
        #[total] "sha224"(bytes: Bytea) -> Bytea = Sha224::digest(bytes).to_vec();
        #[total] "sha256"(bytes: Bytea) -> Bytea = Sha256::digest(bytes).to_vec();
        #[total] "sha384"(bytes: Bytea) -> Bytea = Sha384::digest(bytes).to_vec();
        #[total] "sha512"(bytes: Bytea) -> Bytea = Sha512::digest(bytes).to_vec();

        "encode"(bytes: Bytea, format: Text) -> Text = encode(bytes, format)?;
        "decode"(text: Text, format: Text) -> Bytea = decode(text, format)?;
        "convert_to"(text: Text, encoding: Name) -> Bytea =
            check_utf8(encoding).map(|()| text.as_bytes())?;
        "convert_from"(bytes: Bytea, encoding: Name) -> Text = {
            check_utf8(encoding)?;
            let invalid = "invalid byte sequence for encoding \"UTF8\"";
            let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
            text.ok_or_else(|| SqlState::NOT_IN_REPERTOIRE.error(invalid))?
        };
    }
}

fn part(bytes: &[u8], places: Range<usize>) -> &[u8] {
    bytes.get(places.start..places.end.min(bytes.len())).unwrap_or_default()
}

fn overlay(bytes: &[u8], new: &[u8], start: i32, count: i32) -> Result<Vec<u8>> {
    let [before, after] = around(start, count)?.map(|places| part(bytes, places));
    Ok([before, new, after].concat())
}

fn trim_start<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[bytes.iter().take_while(|byte| is_among(byte, set)).count()..]
}

fn trim_end<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[..bytes.iter().rposition(|byte| !is_among(byte, set)).map_or(0, |last| last + 1)]
}

fn hex(bytes: &[u8]) -> String {
    let mut digits = String::with_capacity(2 * bytes.len());
    text::print_hex(bytes, &mut digits);
    digits
}

fn check_utf8(encoding: &str) -> Result<()> {
    match ["utf8", "utf-8"].iter().any(|name| name.eq_ignore_ascii_case(encoding)) {
        true => Ok(()),
        false => Err(Error::unsupported(format!("encoding \"{encoding}\""))),
    }
}

fn unknown_format(format: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE.error(format!("unrecognized encoding: \"{format}\""))
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    let base64_line =
        |line: &[u8]| BASE64.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    let escaped = |byte: &u8| match byte {
        0 | 128.. => format!("\\{byte:03o}"),
        b'\\' => "\\\\".to_owned(),
        _ => char::from(*byte).to_string(),
    };
    match &*format.to_ascii_lowercase() {
        "hex" => Ok(hex(bytes)),
        "base64" => Ok(bytes.chunks(BASE64_LINE_BYTES).map(base64_line).collect()),
        "escape" => Ok(bytes.iter().map(escaped).collect()),
        _ => Err(unknown_format(format)),
    }
}

fn decode(encoded: &str, format: &str) -> Result<Value> {
    let literal = |literal: &str| text::parse(literal, &PgType::Bytea, &Zone::utc());
    match &*format.to_ascii_lowercase() {
        "hex" => literal(&format!("\\x{encoded}")),
        "escape" if encoded.starts_with("\\x") => Err(Error::invalid_text("bytea", encoded)),
        "escape" => literal(encoded),
        "base64" => {
            let symbols = encoded.replace([' ', '\t', '\n', '\r'], "");
            BASE64.decode(&symbols).map(Value::Bytes).map_err(|_| match symbols.contains('=') {
                // PostgreSQL makes sense of some of these.
                true => Error::unsupported("base64 with irregular padding"),
                false => SqlState::INVALID_PARAMETER_VALUE.error("invalid base64 sequence"),
            })
        }
        _ => Err(unknown_format(format)),
    }
}

fn is_among(byte: &u8, set: &[u8]) -> bool {
    quota::checkpoint();
    set.contains(byte)
}
