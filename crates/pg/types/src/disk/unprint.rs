//! Values that are held as their text, back into their bytes in tuples. See [`super::Encoder`].

use pgformat::record::Reader;
use pgformat::toast::Datum;

use super::encode::LENGTH_WORD_BYTES;
use super::nested::{EMPTY, LOWER_INCLUSIVE, LOWER_INFINITE, UPPER_INCLUSIVE, UPPER_INFINITE};
use super::{Printer, Stored};
use crate::named::Range;
use crate::text::Encoding;
use crate::{PgType, Value, binary};

/// These differ little from their form on the wire, but for the order of the bytes in a number.
pub fn simple(printer: Printer, value: &Value, ty: &PgType, out: &mut Vec<u8>) -> Option<()> {
    use Printer::*;
    let mut wire = Vec::new();
    binary::encode(value, ty, Encoding::default(), &mut wire).ok()?;
    let numbers = |bytes: &[u8], width: usize, out: &mut Vec<u8>| {
        out.extend(bytes.chunks(width).flat_map(|number| number.iter().rev()))
    };
    match printer {
        Text | Xml | MacAddress => out.extend(wire),
        Unsigned32 => numbers(&wire, 4, out),
        Tid => numbers(&wire, 2, out),
        Box | Circle | Line | Lsn | Money | Point | Segment | Unsigned64 => numbers(&wire, 8, out),
        Cidr | Inet => out.extend(wire.get(..2)?.iter().chain(wire.get(4..)?)),
        Bits => out.extend(wire.get(..4)?.iter().rev().chain(&wire[4..])),
        Path => {
            numbers(wire.get(1..5)?, 4, out);
            out.extend(u64::from(wire[0]).to_le_bytes());
            numbers(&wire[5..], 8, out);
        }
        Polygon => {
            let (count, points) = wire.split_at_checked(4)?;
            numbers(count, 4, out);
            // The corners of the box around it.
            for (axis, extreme) in
                [f64::max, f64::min].into_iter().flat_map(|it| [(0, it), (1, it)])
            {
                let along = points.as_chunks().0.iter().skip(axis).step_by(2);
                out.extend(along.map(|it| f64::from_be_bytes(*it)).reduce(extreme)?.to_le_bytes());
            }
            numbers(points, 8, out);
        }
        TextSearchVector => text_search_vector(&mut Reader::new(&wire), out)?,
    }
    Some(())
}

fn text_search_vector(wire: &mut Reader, out: &mut Vec<u8>) -> Option<()> {
    let count = wire.u32().ok()?.swap_bytes();
    out.extend(count.to_le_bytes());
    let mut words = Vec::new();
    for _ in 0..count {
        let word = wire.take(wire.rest().iter().position(|&byte| byte == 0)?).ok()?;
        let [_end, high, low] = wire.array().ok()?;
        let positions = wire.take(2 * usize::from(u16::from_be_bytes([high, low]))).ok()?;
        let entry = words.len() << 12 | word.len() << 1 | usize::from(!positions.is_empty());
        out.extend((entry as u32).to_le_bytes());
        words.extend_from_slice(word);
        if !positions.is_empty() {
            words.resize(words.len().next_multiple_of(2), 0);
            words.extend(
                [low, high].iter().chain(positions.chunks(2).flat_map(|it| it.iter().rev())),
            );
        }
    }
    out.extend(words);
    Some(())
}

pub fn range(ty: &PgType, bound: &Stored, text: &str, out: &mut Vec<u8>) -> Option<()> {
    let Range(bounds) = Range::held(text, &bound.ty).ok()?;
    out.extend(ty.oid().to_le_bytes());
    let mut flags = if bounds.is_none() { EMPTY } else { 0 };
    let sides = [(LOWER_INCLUSIVE, LOWER_INFINITE), (UPPER_INCLUSIVE, UPPER_INFINITE)];
    for (side, (inclusive, infinite)) in bounds.iter().flatten().zip(sides) {
        flags |= if side.is_inclusive { inclusive } else { 0 };
        flags |= if side.value.is_null() { infinite } else { 0 };
        let stored = as_attribute(bound, &side.value)?;
        if bound.layout.aligns(&stored) {
            out.resize(bound.layout.align(out.len() + LENGTH_WORD_BYTES) - LENGTH_WORD_BYTES, 0);
        }
        out.extend(stored);
    }
    out.push(flags);
    Some(())
}

/// With its length, if it needs one. A null is empty.
fn as_attribute(stored: &Stored, value: &Value) -> Option<Vec<u8>> {
    let (mut contents, mut whole) = (Vec::new(), Vec::new());
    if !value.is_null() {
        stored.write(value, &mut contents)?;
        match stored.layout.is_fixed() {
            true => whole = contents,
            false => Datum::Plain(&contents).write(&mut whole),
        }
    }
    Some(whole)
}
