//! Values as they lie in tuples, into their form in Arrow and back.

mod encode;
mod jsonb;
pub(crate) mod nested;
mod printed;
mod unprint;

use arrow_array::ArrayRef;
use pgformat::heap::{Layout, Malformed};
use pgformat::record::Reader;
use serde::{Deserialize, Serialize};

pub use encode::Encoder;
pub use printed::Printer;

use crate::{ColumnBuilder, Interval, Numeric, PgType, TimeTz, Value};

type Result<T> = std::result::Result<T, Malformed>;

/// PostgreSQL cannot print more either.
const TEXT_BYTES_MAX: usize = 1 << 30;

/// What a [`PgType`] does not say about the bytes of its values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// The type says it all.
    Plain,
    Printed(Printer),
    Array(Box<Stored>),
    Range(Box<Stored>),
    Multirange(Box<Stored>),
    /// A dropped field is held as bytes, and `false` marks it.
    Composite(Vec<(Stored, bool)>),
}

/// A type, with all that it takes to find and read a value of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub layout: Layout,
    pub ty: PgType,
    pub form: Form,
}

/// Builds a column from stored values.
pub struct Decoder<'a> {
    stored: &'a Stored,
    column: ColumnBuilder,
}

impl<'a> Decoder<'a> {
    pub fn new(stored: &'a Stored) -> Decoder<'a> {
        Decoder { stored, column: ColumnBuilder::new(&stored.ty, 0) }
    }

    /// Takes a value's contents, decompressed and with no length word, or `None` for a null.
    /// Returns about how many bytes the column has grown by.
    #[inline]
    pub fn push(&mut self, contents: Option<&[u8]>) -> Result<usize> {
        use PgType::{Bpchar, Bytea, Json, Opaque, Text, Varchar};
        let misfit = |_| Malformed("a value does not fit its column's type");
        let Some(bytes) = contents else {
            self.column.push_null();
            return Ok(0);
        };
        // The common types go straight in, and long values are not copied on the way.
        match (&mut self.column, &self.stored.ty) {
            (ColumnBuilder::Int2(column), _) => {
                column.append_value(i16::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Int4(column), _) => {
                column.append_value(i32::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Int8(column), _) => {
                column.append_value(i64::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Text(column), Text | Varchar(_) | Bpchar(_) | Json) => {
                column.append_value(utf8(bytes)?)
            }
            (ColumnBuilder::Bytes(column), Bytea | Opaque(_)) => column.append_value(bytes),
            (column, PgType::Numeric(_)) => {
                column.push_numeric(&numeric(bytes)?).map_err(misfit)?
            }
            (column, _) => {
                let value = self.stored.value(bytes)?;
                column.push(&value).map_err(misfit)?;
                if let Value::Text(text) = value {
                    return Ok(text.len());
                }
            }
        }
        Ok(bytes.len())
    }

    pub fn finish(mut self) -> ArrayRef {
        self.column.finish()
    }
}

impl Stored {
    /// Reads a value's contents.
    pub fn value(&self, bytes: &[u8]) -> Result<Value> {
        let text = match &self.form {
            Form::Plain => return plain(&self.ty, bytes),
            Form::Array(element) => return nested::array(element, bytes),
            Form::Printed(printer) => printer.print(bytes)?,
            Form::Range(bound) => nested::range(bound, bytes)?,
            Form::Multirange(bound) => nested::multirange(bound, bytes)?,
            Form::Composite(fields) => nested::composite(fields, bytes)?,
        };
        check_length(&text)?;
        Ok(Value::Text(text))
    }
}

fn plain(ty: &PgType, bytes: &[u8]) -> Result<Value> {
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
        Numeric(_) => Value::Numeric(numeric(bytes)?),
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
        Jsonb => Value::Text(jsonb::print(bytes)?),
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
fn numeric(bytes: &[u8]) -> Result<Numeric> {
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
    let digits = reader.rest().as_chunks().0.iter().map(|&digit| u16::from_le_bytes(digit));
    Ok(Numeric::from_groups(negative, weight, scale, digits))
}

#[inline]
fn fixed<const BYTES: usize>(bytes: &[u8]) -> Result<[u8; BYTES]> {
    bytes.try_into().map_err(|_| Malformed("a value has the wrong length for its type"))
}

#[inline]
fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| Malformed("a text is not valid UTF-8"))
}

fn check_length(text: &str) -> Result<()> {
    let fits = text.len() <= TEXT_BYTES_MAX;
    fits.then_some(()).ok_or(Malformed("a value is too long to print"))
}
