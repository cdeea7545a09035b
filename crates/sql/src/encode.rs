//! Results and parameters as the wire protocol carries them.

use datafusion::arrow::array::{Array, AsArray};
use types::{PgType, Result, Value, Zone, binary, text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Appends one value of a column. Returns false, and appends nothing, if it is null.
pub fn encode(
    column: &dyn Array,
    row: usize,
    ty: &PgType,
    format: Format,
    zone: &Zone,
    out: &mut Vec<u8>,
) -> Result<bool> {
    if column.is_null(row) {
        return Ok(false);
    }
    match (ty, format) {
        (
            PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_) | PgType::Name | PgType::Json,
            _,
        ) => out.extend_from_slice(column.as_string_view().value(row).as_bytes()),
        (_, Format::Text) => out
            .extend_from_slice(text::to_string(&Value::at(column, row, ty)?, ty, zone)?.as_bytes()),
        (_, Format::Binary) => binary::encode(&Value::at(column, row, ty)?, ty, out)?,
    }
    Ok(true)
}

pub fn decode(bytes: Option<&[u8]>, ty: &PgType, format: Format, zone: &Zone) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), Format::Text) => text::parse(binary::utf8(bytes)?, ty, zone),
        (Some(bytes), Format::Binary) => binary::decode(bytes, ty),
    }
}
