//! Values in Arrow, back into the bytes that they have in tuples.
//!
//! Stored pages are rebuilt with this, so its output for a value must never change. It may be
//! wrong for a value, or have none: whoever relies on it compares first.

use arrow_array::cast::AsArray;
use arrow_array::{Array as _, ArrayRef};
use arrow_buffer::Buffer;
use pgformat::toast::Datum;

use super::{Form, Stored, Withheld, jsonb, unprint};
use crate::{Array, Numeric, PgType, Value};

const NAME_BYTES: usize = 64;
pub(super) const LENGTH_WORD_BYTES: usize = 4;

/// The inverse of [`super::Decoder`].
pub struct Encoder<'a> {
    stored: &'a Stored,
    column: ArrayRef,
    way: Way,
    scratch: Vec<u8>,
}

/// The common types come straight out, and long values are not copied on the way.
enum Way {
    Numbers { bytes: Buffer, width: usize },
    Texts(arrow_array::StringViewArray),
    Bytes(arrow_array::BinaryViewArray),
    Values,
}

impl<'a> Encoder<'a> {
    pub fn new(stored: &'a Stored, column: &ArrayRef) -> Encoder<'a> {
        use PgType::{Bpchar, Bytea, Json, Numeric, Opaque, Text, Varchar};
        let way = match &stored.ty {
            Text | Varchar(_) | Bpchar(_) | Json => {
                column.as_string_view_opt().cloned().map(Way::Texts)
            }
            Bytea | Opaque(_) => column.as_binary_view_opt().cloned().map(Way::Bytes),
            Numeric(_) => None,
            _ => column.data_type().primitive_width().map(|width| {
                let data = column.to_data();
                Way::Numbers { bytes: data.buffers()[0].slice(data.offset() * width), width }
            }),
        };
        Encoder {
            stored,
            column: column.clone(),
            way: way.unwrap_or(Way::Values),
            scratch: Vec::new(),
        }
    }

    /// A row's contents, with no length word. `None` for a null, a value that is withheld, or if
    /// their form is not known.
    #[inline]
    pub fn contents(&mut self, row: usize) -> Option<&[u8]> {
        if row >= self.column.len() || self.column.is_null(row) {
            return None;
        }
        // Making its contents would take all that withholding it has saved.
        if !matches!(self.way, Way::Numbers { .. })
            && Withheld::at(&self.column, row).is_some()
            && !super::first_format::is_being_read()
        {
            return None;
        }
        Some(match &self.way {
            Way::Numbers { bytes, width } => &bytes[row * width..][..*width],
            Way::Texts(texts) => texts.value(row).as_bytes(),
            Way::Bytes(bytes) => bytes.value(row),
            Way::Values => {
                self.scratch.clear();
                let value = Value::at(&self.column, row, &self.stored.ty).ok()?;
                self.stored.write(&value, &mut self.scratch)?;
                &self.scratch
            }
        })
    }
}

impl Stored {
    /// Writes a value's contents into `out`, which is empty.
    pub(super) fn write(&self, value: &Value, out: &mut Vec<u8>) -> Option<()> {
        match (&self.form, value) {
            (Form::Plain | Form::IntervalOrInfinity, _) => plain(&self.ty, value, out),
            (Form::Array(element), Value::Array(values)) => array(element, values, out),
            (Form::Printed(printer), _) => unprint::simple(*printer, value, &self.ty, out),
            (Form::Range(bound), Value::Text(text)) => unprint::range(&self.ty, bound, text, out),
            _ => None,
        }
    }
}

fn plain(ty: &PgType, value: &Value, out: &mut Vec<u8>) -> Option<()> {
    match value {
        Value::Bool(value) => out.push((*value).into()),
        Value::Int2(value) => out.extend(value.to_le_bytes()),
        Value::Int4(value) => out.extend(value.to_le_bytes()),
        Value::Int8(value) => out.extend(value.to_le_bytes()),
        Value::Oid(value) => out.extend(value.to_le_bytes()),
        Value::Float4(value) => out.extend(value.to_le_bytes()),
        Value::Float8(value) => out.extend(value.to_le_bytes()),
        Value::Numeric(number) => numeric(number, out),
        Value::Bytes(bytes) => out.extend_from_slice(bytes),
        Value::Uuid(bytes) => out.extend(bytes),
        Value::Interval(interval) => {
            out.extend(interval.micros.to_le_bytes());
            out.extend(interval.days.to_le_bytes());
            out.extend(interval.months.to_le_bytes());
        }
        Value::TimeTz(time) => {
            out.extend(time.micros.to_le_bytes());
            out.extend(time.seconds_west.to_le_bytes());
        }
        Value::Text(text) => match ty {
            PgType::Jsonb => jsonb::store(text, out)?,
            PgType::Name => out.extend(text.bytes().chain([0; NAME_BYTES]).take(NAME_BYTES)),
            PgType::Char if text.len() > 1 => out.push(u8::from_str_radix(text.get(1..)?, 8).ok()?),
            PgType::Char => out.push(text.bytes().next().unwrap_or(0)),
            _ => out.extend_from_slice(text.as_bytes()),
        },
        Value::Null | Value::Array(_) | Value::Record(_) => return None,
    }
    Some(())
}

/// The inverse of [`super::numeric`].
pub(super) fn numeric(number: &Numeric, out: &mut Vec<u8>) {
    let Some(scale) = number.scale() else {
        let header: u16 = match number {
            Numeric::Infinity => 0xD000,
            Numeric::NegativeInfinity => 0xF000,
            _ => 0xC000,
        };
        return out.extend(header.to_le_bytes());
    };
    let sign = u16::from(number.is_negative());
    number.with_groups(|weight, groups| {
        if scale < 64 && (-64..64).contains(&weight) {
            let header = 0x8000 | sign << 13 | scale << 7 | weight.cast_unsigned() & 0x7F;
            out.extend(header.to_le_bytes());
        } else {
            out.extend((sign << 14 | scale).to_le_bytes());
            out.extend(weight.to_le_bytes());
        }
        out.extend(groups.iter().flat_map(|group| group.to_le_bytes()));
    })
}

/// The inverse of [`pgformat::heap::Array::parse`].
fn array(element: &Stored, array: &Array, out: &mut Vec<u8>) -> Option<()> {
    let Array { dimensions, elements } = array;
    let has_nulls = elements.iter().any(Value::is_null);
    let bitmap_bytes = if has_nulls { elements.len().div_ceil(8) } else { 0 };
    let start = (16 + 8 * dimensions.len() + bitmap_bytes).next_multiple_of(8);

    let header =
        [dimensions.len() as u32, if has_nulls { start as u32 } else { 0 }, element.ty.oid()];
    out.extend(header.into_iter().flat_map(u32::to_le_bytes));
    out.extend(dimensions.iter().flat_map(|it| it.length.to_le_bytes()));
    out.extend(dimensions.iter().flat_map(|it| it.lower_bound.to_le_bytes()));
    let bits =
        |eight: &[Value]| eight.iter().rfold(0, |bits, it| bits << 1 | u8::from(!it.is_null()));
    out.extend(elements.chunks(8).map(bits).take(bitmap_bytes));
    out.resize(start - LENGTH_WORD_BYTES, 0);

    let mut contents = Vec::new();
    for value in elements.iter().filter(|value| !value.is_null()) {
        contents.clear();
        element.write(value, &mut contents)?;
        match element.layout.is_fixed() {
            true => out.extend_from_slice(&contents),
            false => Datum::Plain(&contents).write_long(out),
        }
        out.resize(element.layout.align(out.len() + LENGTH_WORD_BYTES) - LENGTH_WORD_BYTES, 0);
    }
    Some(())
}
