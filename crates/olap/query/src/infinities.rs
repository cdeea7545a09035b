//! Refuses infinite intervals where they would come into a query, which would take them for very long ones.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use pgformat::Version;
use rows::Column;
use types::{Error, Interval, PgType, Result, Value};

/// Of the values of these columns, in the rows that count.
pub fn check_columns(
    version: Version,
    columns: &[Column],
    arrays: &[ArrayRef],
    counts: impl Fn(usize) -> bool,
) -> Result<()> {
    if !version.formats().has_infinite_intervals {
        return Ok(());
    }
    for (column, array) in columns.iter().zip(arrays) {
        let PgType::Interval(_) = column.pg_type else { continue };
        let values = array.as_fixed_size_binary();
        let is_extreme = |row| {
            values.value(row).try_into().is_ok_and(|it| Interval::from_bytes(it).is_extreme())
        };
        if (0..values.len()).any(|row| is_extreme(row) && values.is_valid(row) && counts(row)) {
            return Err(Error::unsupported(format!(
                "an infinite interval in the column \"{}\"",
                column.name
            )));
        }
    }
    Ok(())
}

pub fn check_parameter(version: Version, value: &Value) -> Result<()> {
    match value {
        Value::Interval(interval)
            if interval.is_extreme() && version.formats().has_infinite_intervals =>
        {
            Err(Error::unsupported("an infinite interval"))
        }
        Value::Array(types::Array { elements: parts, .. }) | Value::Record(parts) => {
            parts.iter().try_for_each(|part| check_parameter(version, part))
        }
        _ => Ok(()),
    }
}
