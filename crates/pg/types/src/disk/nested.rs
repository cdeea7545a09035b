//! Values that hold other values: arrays, ranges, multiranges and composites.

use pgformat::heap::{self, Attributes, Malformed, Tuple};
use pgformat::record::Reader;
use pgformat::toast::Datum;

use super::{Field, Meter, Result, Stored, contents};
use crate::named::held_text;
use crate::text::{self, Quoting};
use crate::{Array, Dimension, PgType, Value};

// A range's flags.
pub const EMPTY: u8 = 0x01;
pub const LOWER_INCLUSIVE: u8 = 0x02;
pub const UPPER_INCLUSIVE: u8 = 0x04;
pub const LOWER_INFINITE: u8 = 0x08;
pub const UPPER_INFINITE: u8 = 0x10;

pub(super) fn array(element: &Stored, bytes: &[u8], meter: &mut Meter) -> Result<Value> {
    let mut array = heap::Array::parse(bytes)?;
    let dimension = |stored: &heap::Dimension| Dimension {
        length: stored.length as i32,
        lower_bound: stored.lower_bound,
    };
    let dimensions = array.dimensions.iter().map(dimension).collect();
    // In a list in Parquet's form each element has a cell, even a null.
    let cell_bytes = match element.ty {
        PgType::Bool => 1,
        _ => element.ty.arrow().primitive_width().unwrap_or(size_of::<u128>()),
    };
    meter.spend(array.count * cell_bytes)?;
    meter.hold(array.count * size_of::<Value>())?;
    let mut elements = Vec::with_capacity(array.count);
    for _ in 0..array.count {
        elements.push(part(array.elements.read(element.layout)?, element, meter)?);
    }
    Ok(Value::Array(Array { dimensions, elements }))
}

/// The type's oid, the finite bounds, and the flags.
pub(super) fn range(bound: &Stored, bytes: &[u8], meter: &mut Meter) -> Result<String> {
    let flags = *bytes.last().ok_or(Malformed("a range has no flags"))?;
    let mut out = String::new();
    print_range(flags, &mut Attributes::within(bytes, 4), bound, meter, &mut out)?;
    Ok(out)
}

/// The type's oid, a count, an offset for each range but the first, all flags, and all bounds.
pub(super) fn multirange(bound: &Stored, bytes: &[u8], meter: &mut Meter) -> Result<String> {
    let mut reader = Reader::new(bytes);
    let (_type, count) = (reader.u32()?, reader.u32()? as usize);
    reader.skip(4 * count.saturating_sub(1))?;
    let all_flags = reader.take(count)?;
    let mut bounds = Attributes::within(bytes, bytes.len() - reader.remaining());
    let mut out = String::from("{");
    for (index, &flags) in all_flags.iter().enumerate() {
        out.extend((index > 0).then_some(','));
        print_range(flags, &mut bounds, bound, meter, &mut out)?;
    }
    Ok(out + "}")
}

/// A tuple, whose header begins with the length word.
pub(super) fn composite(fields: &[Field], bytes: &[u8], meter: &mut Meter) -> Result<String> {
    meter.spend(fields.len())?;
    let whole = [&[0; 4], bytes].concat();
    let tuple = Tuple::new(&whole)?;
    let mut attributes = tuple.attributes();
    let (mut out, mut separator) = (String::from("("), "");
    for (index, Field { stored, is_dropped, missing }) in fields.iter().enumerate() {
        let value = match index < tuple.attribute_count() {
            true if *is_dropped => attributes.read(stored.layout).map(|_| Value::Null)?,
            true => part(attributes.read(stored.layout)?, stored, meter)?,
            false => {
                meter.spend(missing.as_ref().map_or(0, Vec::len))?;
                part(missing.as_deref().map(Datum::Plain), stored, meter)?
            }
        };
        if !is_dropped {
            out.push_str(std::mem::replace(&mut separator, ","));
            print_part(value, stored, Quoting::Field, meter, &mut out)?;
        }
    }
    Ok(out + ")")
}

fn print_range(
    flags: u8,
    bounds: &mut Attributes,
    bound: &Stored,
    meter: &mut Meter,
    out: &mut String,
) -> Result<()> {
    if flags & EMPTY != 0 {
        out.push_str("empty");
        return Ok(());
    }
    out.push(if flags & LOWER_INCLUSIVE == 0 { '(' } else { '[' });
    let closing = if flags & UPPER_INCLUSIVE == 0 { ')' } else { ']' };
    for (infinite, after) in [(LOWER_INFINITE, ','), (UPPER_INFINITE, closing)] {
        if flags & infinite == 0 {
            let value = part(bounds.read(bound.layout)?, bound, meter)?;
            print_part(value, bound, Quoting::Bound, meter, out)?;
        }
        out.push(after);
    }
    Ok(())
}

/// Plain contents were paid for with the value that they are in.
fn part(datum: Option<Datum>, stored: &Stored, meter: &mut Meter) -> Result<Value> {
    match datum {
        Some(Datum::Plain(bytes)) => stored.read(bytes, meter),
        Some(compressed) => stored.read(&contents(compressed, meter)?, meter),
        None => Ok(Value::Null),
    }
}

/// A null prints as nothing.
fn print_part(
    value: Value,
    stored: &Stored,
    quoting: Quoting,
    meter: &mut Meter,
    out: &mut String,
) -> Result<()> {
    if !value.is_null() {
        let (text, start) = (held_text(value, stored), out.len());
        meter.hold(text.len())?;
        text::print_quoted(&text, quoting, out);
        meter.spend(out.len() - start)?;
    }
    Ok(())
}
