//! Values that hold other values: arrays, ranges, multiranges and composites.

use pgformat::heap::{self, Attributes, Malformed, Tuple};
use pgformat::record::Reader;

use super::{Result, Stored};
use crate::text::{self, Quoting};
use crate::{Array, Dimension, Value, Zone};

// A range's flags.
pub const EMPTY: u8 = 0x01;
pub const LOWER_INCLUSIVE: u8 = 0x02;
pub const UPPER_INCLUSIVE: u8 = 0x04;
pub const LOWER_INFINITE: u8 = 0x08;
pub const UPPER_INFINITE: u8 = 0x10;

pub fn array(element: &Stored, bytes: &[u8]) -> Result<Value> {
    let mut array = heap::Array::parse(bytes)?;
    let dimension = |stored: &heap::Dimension| Dimension {
        length: stored.length as i32,
        lower_bound: stored.lower_bound,
    };
    let dimensions = array.dimensions.iter().map(dimension).collect();
    let elements = (0..array.count).map(|_| next_value(&mut array.elements, element));
    Ok(Value::Array(Array { dimensions, elements: elements.collect::<Result<_>>()? }))
}

/// The type's oid, the finite bounds, and the flags.
pub fn range(bound: &Stored, bytes: &[u8]) -> Result<String> {
    let flags = *bytes.last().ok_or(Malformed("a range has no flags"))?;
    let mut out = String::new();
    print_range(flags, &mut Attributes::within(bytes, 4), bound, &mut out)?;
    Ok(out)
}

/// The type's oid, a count, an offset for each range but the first, all flags, and all bounds.
pub fn multirange(bound: &Stored, bytes: &[u8]) -> Result<String> {
    let mut reader = Reader::new(bytes);
    let (_type, count) = (reader.u32()?, reader.u32()? as usize);
    reader.skip(4 * count.saturating_sub(1))?;
    let all_flags = reader.take(count)?;
    let mut bounds = Attributes::within(bytes, bytes.len() - reader.remaining());
    let mut out = String::from("{");
    for (index, &flags) in all_flags.iter().enumerate() {
        out.extend((index > 0).then_some(','));
        print_range(flags, &mut bounds, bound, &mut out)?;
    }
    Ok(out + "}")
}

/// A tuple, whose header begins with the length word.
pub fn composite(fields: &[(Stored, bool)], bytes: &[u8]) -> Result<String> {
    let whole = [&[0; 4], bytes].concat();
    let tuple = Tuple::new(&whole)?;
    let mut attributes = tuple.attributes();
    let mut texts = Vec::new();
    for (index, (field, is_live)) in fields.iter().enumerate() {
        let is_stored = index < tuple.attribute_count();
        let value = if is_stored { next_value(&mut attributes, field)? } else { Value::Null };
        if *is_live {
            let text = texts.push_mut(String::new());
            print_part(&value, field, Quoting::Field, text)?;
        }
    }
    Ok(format!("({})", texts.join(",")))
}

fn print_range(flags: u8, bounds: &mut Attributes, bound: &Stored, out: &mut String) -> Result<()> {
    if flags & EMPTY != 0 {
        out.push_str("empty");
        return Ok(());
    }
    out.push(if flags & LOWER_INCLUSIVE == 0 { '(' } else { '[' });
    let closing = if flags & UPPER_INCLUSIVE == 0 { ')' } else { ']' };
    for (infinite, after) in [(LOWER_INFINITE, ','), (UPPER_INFINITE, closing)] {
        if flags & infinite == 0 {
            print_part(&next_value(bounds, bound)?, bound, Quoting::Bound, out)?;
        }
        out.push(after);
    }
    Ok(())
}

fn next_value(values: &mut Attributes, stored: &Stored) -> Result<Value> {
    match values.read(stored.layout)? {
        Some(datum) => stored.value(&datum.inline()?),
        None => Ok(Value::Null),
    }
}

/// A null prints as nothing.
fn print_part(value: &Value, stored: &Stored, quoting: Quoting, out: &mut String) -> Result<()> {
    if !value.is_null() {
        let text = match value {
            Value::Text(held) => Ok(held.clone()),
            _ => text::to_string(value, &stored.ty, &Zone::utc()),
        };
        text::print_quoted(
            &text.map_err(|_| Malformed("a value cannot be printed"))?,
            quoting,
            out,
        );
    }
    Ok(())
}
