//! The binary form of the values that are held as their text.

use std::net::IpAddr;

use super::{encode_part, no_binary_format};
use crate::disk::Printer;
use crate::disk::nested::{
    EMPTY, LOWER_INCLUSIVE, LOWER_INFINITE, UPPER_INCLUSIVE, UPPER_INFINITE,
};
use crate::named::{Kind, Money, Network, Range, composite_fields, held_value, is_punctuation};
use crate::text::Encoding;
use crate::{Error, NamedType, PgType, Result, Value};

const FAMILY_IPV4: u8 = 2;
const FAMILY_IPV6: u8 = 3;

pub fn encode(text: &str, ty: &NamedType, encoding: Encoding, out: &mut Vec<u8>) -> Result<()> {
    let simple = |printer| simple(text, printer).ok_or_else(|| misfit(text));
    match &ty.kind {
        Kind::Other | Kind::Described { .. } => return Err(no_binary_format(&ty.name)),
        // PostgreSQL would name the encoding in the document.
        Kind::Simple(Printer::Xml) if encoding.converts() => {
            return Err(no_binary_format(&ty.name));
        }
        Kind::CaseInsensitive | Kind::Simple(Printer::Text | Printer::Xml) => {
            encoding.write(text, out)?
        }
        Kind::Simple(Printer::TextSearchVector) => text_search_vector(text, encoding, out)?,
        Kind::Simple(printer) => out.extend(simple(*printer)?),
        Kind::Bits(_) => out.extend(simple(Printer::Bits)?),
        Kind::MacAddress => out.extend(simple(Printer::MacAddress)?),
        Kind::Money => out.extend(text.parse::<Money>()?.cents.to_be_bytes()),
        Kind::Inet | Kind::Cidr => {
            let Network { address, mask_bits } = Network::parse(text, false)?;
            let (family, octets) = match address {
                IpAddr::V4(address) => (FAMILY_IPV4, address.octets().to_vec()),
                IpAddr::V6(address) => (FAMILY_IPV6, address.octets().to_vec()),
            };
            out.extend([family, mask_bits, (ty.kind == Kind::Cidr).into(), octets.len() as u8]);
            out.extend(octets);
        }
        Kind::Range(bound) => out.extend(range(&Range::held(text, bound)?, bound, encoding)?),
        Kind::Multirange(bound) => {
            let all = Range::all_held(text, bound)?;
            out.extend(count(all.len()));
            for one in &all {
                let bytes = range(one, bound, encoding)?;
                out.extend(count(bytes.len()).into_iter().chain(bytes));
            }
        }
        Kind::Composite { fields, .. } => row(&composite_fields(text, fields)?, ty, encoding, out)?,
    }
    Ok(())
}

/// Each field is sent with the oid of its domain, or else of its type.
pub fn row(values: &[Value], ty: &NamedType, encoding: Encoding, out: &mut Vec<u8>) -> Result<()> {
    let Kind::Composite { fields, domains, .. } = &ty.kind else {
        return Err(no_binary_format(&ty.name));
    };
    out.extend(count(fields.len()));
    for (place, (value, (_, ty))) in values.iter().zip(fields.iter()).enumerate() {
        out.extend(domains.get(place).copied().flatten().unwrap_or(ty.oid()).to_be_bytes());
        encode_part(value, ty, encoding, out)?;
    }
    Ok(())
}

/// Its flags, and its finite bounds.
fn range(Range(bounds): &Range, ty: &PgType, encoding: Encoding) -> Result<Vec<u8>> {
    let mut out = vec![if bounds.is_none() { EMPTY } else { 0 }];
    let flags = [(LOWER_INCLUSIVE, LOWER_INFINITE), (UPPER_INCLUSIVE, UPPER_INFINITE)];
    for (bound, (inclusive, infinite)) in bounds.iter().flatten().zip(flags) {
        if bound.value.is_null() {
            out[0] |= infinite;
        } else {
            out[0] |= if bound.is_inclusive { inclusive } else { 0 };
            encode_part(&bound.value, ty, encoding, &mut out)?;
        }
    }
    Ok(out)
}

fn count(number: usize) -> [u8; 4] {
    (number as u32).to_be_bytes()
}

fn misfit(text: &str) -> Error {
    Error::internal(format!("\"{text}\" is not of its column's type"))
}

fn simple(text: &str, printer: Printer) -> Option<Vec<u8>> {
    let numbers = || text.split(is_punctuation).filter(|it| !it.is_empty());
    let floats = |head: &[u8]| {
        let floats = numbers().map(|it| match held_value(it, &PgType::Float8) {
            Ok(Value::Float8(number)) => Some(number.to_be_bytes()),
            _ => None,
        });
        Some([head, floats.collect::<Option<Vec<_>>>()?.as_flattened()].concat())
    };
    let points = || count(numbers().count() / 2);
    Some(match printer {
        Printer::Bits => {
            let byte =
                |bits: &[u8]| (0..).zip(bits).map(|(at, bit)| (bit & 1) << (7 - at)).sum::<u8>();
            count(text.len()).into_iter().chain(text.as_bytes().chunks(8).map(byte)).collect()
        }
        Printer::Box | Printer::Circle | Printer::Line | Printer::Point | Printer::Segment => {
            floats(&[])?
        }
        Printer::Path => floats(&[&[text.starts_with('(').into()], &points()[..]].concat())?,
        Printer::Polygon => floats(&points())?,
        Printer::Lsn => {
            let half = |digits| Some(u32::from_str_radix(digits, 16).ok()?.to_be_bytes());
            text.split('/').map(half).collect::<Option<Vec<_>>>()?.concat()
        }
        Printer::MacAddress => {
            text.split(':').map(|it| u8::from_str_radix(it, 16).ok()).collect::<Option<_>>()?
        }
        Printer::Tid => {
            let (block, slot): (u32, u16) =
                (numbers().next()?.parse().ok()?, numbers().nth(1)?.parse().ok()?);
            [&block.to_be_bytes()[..], &slot.to_be_bytes()].concat()
        }
        Printer::Unsigned32 => text.parse::<u32>().ok()?.to_be_bytes().into(),
        Printer::Unsigned64 => text.parse::<u64>().ok()?.to_be_bytes().into(),
        _ => return None,
    })
}

/// A count, and each word with its positions. In the text they are `'word':1,2B`.
fn text_search_vector(text: &str, encoding: Encoding, out: &mut Vec<u8>) -> Result<()> {
    let (mut characters, mut words, mut body) = (text.chars().peekable(), 0, Vec::new());
    while characters.next() == Some('\'') {
        let mut word = String::new();
        while let Some(character) = characters.next() {
            match character {
                '\'' | '\\' if characters.next_if_eq(&character).is_none() => break,
                _ => word.push(character),
            }
        }
        let positions: String = characters.by_ref().take_while(|it| *it != ' ').collect();
        let positions: Vec<_> = positions.split([':', ',']).skip(1).collect();
        encoding.write(&word, &mut body)?;
        body.push(0);
        body.extend((positions.len() as u16).to_be_bytes());
        for position in positions {
            let digits = position.trim_end_matches(char::is_alphabetic);
            let weight = ["", "C", "B", "A"].iter().position(|it| *it == &position[digits.len()..]);
            let (number, weight) =
                digits.parse::<u16>().ok().zip(weight).ok_or_else(|| misfit(text))?;
            body.extend((number | (weight as u16) << 14).to_be_bytes());
        }
        words += 1;
    }
    out.extend(count(words).into_iter().chain(body));
    Ok(())
}
