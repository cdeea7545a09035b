//! Results and parameters as the wire protocol carries them.

use datafusion::arrow::array::{Array, AsArray};
use types::{PgType, Result, Value, Zone, binary, text};

use crate::Field;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Appends one value of a column. Returns false, and appends nothing, if it is null.
pub fn encode(
    column: &dyn Array,
    row: usize,
    field: &Field,
    format: Format,
    zone: &Zone,
    out: &mut Vec<u8>,
) -> Result<bool> {
    if column.is_null(row) {
        return Ok(false);
    }
    let (ty, encoding) = (&field.ty, zone.style.encoding);
    match (ty, format) {
        (
            PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_) | PgType::Name | PgType::Json,
            _,
        ) => encoding.write(column.as_string_view().value(row), out)?,
        (_, Format::Text) => {
            encoding.write(&text::to_string(&Value::at(column, row, ty)?, ty, zone)?, out)?
        }
        (_, Format::Binary) => {
            let sent = field.in_binary.as_ref().unwrap_or(ty);
            binary::encode(&Value::at(column, row, ty)?, sent, encoding, out)?
        }
    }
    Ok(true)
}

/// A value of an opaque type is kept as it came.
pub fn decode(bytes: Option<&[u8]>, ty: &PgType, format: Format, zone: &Zone) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), _) if let PgType::Opaque(_) = ty => Ok(match format {
            Format::Text => Value::Text(zone.style.encoding.read(bytes)?.into_owned()),
            Format::Binary => Value::Bytes(bytes.to_vec()),
        }),
        (Some(bytes), Format::Text) => text::parse(&zone.style.encoding.read(bytes)?, ty, zone),
        (Some(bytes), Format::Binary) => binary::decode(bytes, ty, zone.style.encoding),
    }
}
