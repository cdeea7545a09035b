//! Values as they lie in tuples, into their form in Arrow and back.

mod budget;
mod decode;
mod encode;
mod first_format;
mod jsonb;
pub(crate) mod nested;
mod printed;
mod unprint;
mod withheld;

use std::borrow::Cow;
use std::sync::Arc;

use pgformat::heap::{Layout, Malformed};
use pgformat::record::Reader;
use pgformat::toast::Datum;
use serde::{Deserialize, Serialize};

use budget::Meter;
pub use budget::{Budget, TOO_LARGE};
pub use decode::Decoder;
pub use encode::Encoder;
pub use printed::Printer;
pub use withheld::{Source, Withheld};

use crate::{Interval, Numeric, PgType, TimeTz, Value};

type Result<T> = std::result::Result<T, Malformed>;

/// Arithmetic on a numeric takes time by the square of its length. Past this, that is what counts.
const QUICK_DIGITS_MAX: usize = 1024;

/// What a [`PgType`] does not say about the bytes of its values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Form {
    /// The type says it all.
    Plain,
    Printed(Printer),
    Array(Box<Stored>),
    Range(Box<Stored>),
    Multirange(Box<Stored>),
    Composite(#[serde(deserialize_with = "crate::sharing::deserialize_part")] Arc<Vec<Field>>),
    /// An interval, whose least and greatest values stand for the infinities.
    IntervalOrInfinity,
}

/// An attribute of a composite type, or of the table whose row type that is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub stored: Stored,
    #[serde(deserialize_with = "first_format::is_dropped")]
    pub is_dropped: bool,
    /// Its value in a tuple that is older than it. A table's tuple becomes a value of its row type as
    /// it is, so such a value can be stored long after the column was added.
    #[serde(deserialize_with = "crate::added::since::<2, _, _>")]
    pub missing: Option<Vec<u8>>,
}

/// A type, with all that it takes to find and read a value of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    pub layout: Layout,
    pub ty: PgType,
    pub form: Form,
}

impl Stored {
    /// For values that do not come from pages. Each is laid out as if its length could vary.
    pub fn of(ty: PgType) -> Stored {
        let element = ty.element().map(|element| Stored::of(element.clone()).into());
        Stored { layout: Layout::new(-1, b'i'), form: element.map_or(Form::Plain, Form::Array), ty }
    }

    /// Reads a value's contents.
    pub fn value(&self, bytes: &[u8], mut budget: Budget) -> Result<Value> {
        self.read(bytes, &mut Meter::new(Budget::new(usize::MAX), &mut budget))
    }

    /// `bytes` have been paid for, and so has one copy of them.
    fn read(&self, bytes: &[u8], meter: &mut Meter) -> Result<Value> {
        Ok(Value::Text(match &self.form {
            Form::Plain | Form::IntervalOrInfinity => return plain(&self.ty, bytes, meter),
            Form::Array(element) => return nested::array(element, bytes, meter),
            Form::Printed(printer) => {
                meter.hold(printer.growth_max() * bytes.len())?;
                let text = printer.print(bytes)?;
                meter.spend(text.len().saturating_sub(bytes.len()))?;
                text
            }
            Form::Range(bound) => nested::range(bound, bytes, meter)?,
            Form::Multirange(bound) => nested::multirange(bound, bytes, meter)?,
            Form::Composite(fields) => nested::composite(fields, bytes, meter)?,
        }))
    }
}

/// A value's contents, decompressed and paid for.
#[inline]
fn contents<'a>(datum: Datum<'a>, meter: &mut Meter) -> Result<Cow<'a, [u8]>> {
    meter.spend(datum.plain_bytes())?;
    datum.inline()
}

fn plain(ty: &PgType, bytes: &[u8], meter: &mut Meter) -> Result<Value> {
    use PgType::*;
    let mut fields = Reader::new(bytes);
    Ok(match ty {
        Bool => Value::Bool(fields.u8()? != 0),
        Int2 => Value::Int2(i16::from_le_bytes(fixed(bytes)?)),
        Int4 | Date => Value::Int4(i32::from_le_bytes(fixed(bytes)?)),
        Int8 | Time(_) | Timestamp(_) | Timestamptz(_) => {
            Value::Int8(i64::from_le_bytes(fixed(bytes)?))
        }
        Oid | Enum(_) => Value::Oid(fields.u32()?),
        Float4 => Value::Float4(f32::from_le_bytes(fixed(bytes)?)),
        Float8 => Value::Float8(f64::from_le_bytes(fixed(bytes)?)),
        Numeric(_) => Value::Numeric(numeric(bytes, meter)?),
        Text | Varchar(_) | Bpchar(_) | Json => Value::Text(utf8(bytes)?.to_owned()),
        Name => {
            let unpadded = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
            Value::Text(utf8(unpadded)?.to_owned())
        }
        Char => Value::Text(match fields.u8()? {
            0 => String::new(),
            ascii @ ..0x80 => char::from(ascii).into(),
            other => format!("\\{other:03o}"),
        }),
        Uuid => Value::Uuid(fixed(bytes)?),
        Jsonb => Value::Text(jsonb::print(bytes, meter)?),
        TimeTz(_) => Value::TimeTz(self::TimeTz {
            micros: fields.u64()?.cast_signed(),
            seconds_west: fields.u32()?.cast_signed(),
        }),
        Interval(_) => Value::Interval(self::Interval {
            micros: fields.u64()?.cast_signed(),
            days: fields.u32()?.cast_signed(),
            months: fields.u32()?.cast_signed(),
        }),
        Bytea | Opaque(_) => Value::Bytes(bytes.to_vec()),
        Array(_) | Record(_) | Printed(_) | Unknown => {
            return Err(Malformed("a type's form on disk is not known"));
        }
    })
}

/// A header of one word, or of two for a large weight or scale, and then digits in base 10,000.
#[inline]
fn numeric(bytes: &[u8], meter: &mut Meter) -> Result<Numeric> {
    let mut reader = Reader::new(bytes);
    let header = reader.u16()?;
    let (negative, scale, weight) = match header >> 12 {
        0xC => return Ok(Numeric::NaN),
        0xD => return Ok(Numeric::Infinity),
        0xF => return Ok(Numeric::NegativeInfinity),
        // The weight is a signed number of 7 bits.
        0x8..=0xB => (header & 0x2000 != 0, header >> 7 & 0x3F, (header << 9).cast_signed() >> 9),
        _ => (header & 0x4000 != 0, header & 0x3FFF, reader.u16()?.cast_signed()),
    };
    let printed = 4 * usize::try_from(i32::from(weight) + 1).unwrap_or(0) + usize::from(scale);
    let length = printed.max(2 * reader.remaining());
    meter.spend(length * (1 + length / QUICK_DIGITS_MAX))?;
    let digits = reader.rest().as_chunks().0.iter().map(|&digit| u16::from_le_bytes(digit));
    Ok(Numeric::from_groups(negative, weight, scale, digits))
}

#[inline]
fn fixed<const BYTES: usize>(bytes: &[u8]) -> Result<[u8; BYTES]> {
    bytes.try_into().map_err(|_| Malformed("a value has the wrong length for its type"))
}

/// PostgreSQL can make a text with a zero byte, where some of its functions end and others do not.
#[inline]
fn utf8(bytes: &[u8]) -> Result<&str> {
    if bytes.contains(&0) {
        return Err(Malformed("a text has a zero byte"));
    }
    str::from_utf8(bytes).map_err(|_| Malformed("a text is not valid UTF-8"))
}
