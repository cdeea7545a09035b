//! Schema changes that touch no page.
//!
//! A reader keeps rows with the columns that they were read with, and matches those to newer ones by
//! number. A difference resets a table whenever that would not give what PostgreSQL gives, so the two
//! functions here must agree: what [`is_convertible`] allows, [`conform`] does.

use arrow_array::{ArrayRef, new_null_array};
use types::disk::{Form, Stored, Withheld};
use types::{ColumnBuilder, PgType, Value};

use crate::Column;

/// The rows are from before a reset of their table.
#[derive(Debug, thiserror::Error)]
#[error("rows do not fit their table's columns: {0}")]
pub struct Unconvertible(pub(crate) String);

/// One column of some rows, as it reads at a later position.
///
/// `own` is the column of the same number that the rows were read with, and its values. It is `None`
/// if the column was added since.
pub fn conform(
    own: Option<(&Column, &ArrayRef)>,
    wanted: &Column,
    rows: usize,
) -> Result<ArrayRef, Unconvertible> {
    let problem = |why: &dyn std::fmt::Display| Unconvertible(format!("{}: {why}", wanted.name));
    let (arrow_type, (column, values)) = match own {
        Some(own) => (wanted.pg_type.arrow(), own),
        None if wanted.missing.is_none() => {
            return Ok(new_null_array(&wanted.pg_type.arrow(), rows));
        }
        None => return wanted.missing_values(rows).map_err(|why| problem(&why)),
    };
    if !is_convertible(column, wanted) {
        return Err(problem(&format_args!("{} has become {}", column.pg_type, wanted.pg_type)));
    }
    if *values.data_type() == arrow_type {
        return Ok(values.clone());
    }
    if !Withheld::rows(values).is_empty() {
        return Err(problem(&"a value that is kept as its bytes cannot take another form"));
    }
    let mut converted = ColumnBuilder::new(&wanted.pg_type, rows);
    (0..values.len())
        .try_for_each(|row| converted.push(&Value::at(values, row, &column.pg_type)?))
        .map_err(|why| problem(&why))?;
    Ok(converted.finish())
}

/// Whether the same bytes on disk give the same [`Value`] under both.
pub(crate) fn is_convertible(old: &Column, new: &Column) -> bool {
    old.missing == new.missing && reads_alike(&old.stored, &new.stored)
}

fn reads_alike(old: &Stored, new: &Stored) -> bool {
    use PgType::{Bpchar, Enum, Opaque, Text, Timestamp, Timestamptz, Varchar};
    match (&old.form, &new.form) {
        (Form::Plain, Form::Plain) => match (&old.ty, &new.ty) {
            (Text | Varchar(_) | Bpchar(_), Text | Varchar(_) | Bpchar(_))
            | (Timestamp(_) | Timestamptz(_), Timestamp(_) | Timestamptz(_))
            // A label is held as its oid, which a new name leaves alone.
            | (Enum(_), Enum(_))
            | (Opaque(_), Opaque(_)) => true,
            // An edit of the catalog can give a column a scale that its values do not have.
            (PgType::Numeric(old), PgType::Numeric(Some(new))) => {
                old.is_some_and(|old| old.scale == new.scale && old.precision <= new.precision)
            }
            (old, new) => old.plain() == new.plain(),
        },
        (Form::Plain, Form::IntervalOrInfinity) => old.ty.plain() == new.ty.plain(),
        (Form::Array(old), Form::Array(new)) => reads_alike(old, new),
        // These are held as text, which any change to a part can change.
        (old, new) => old == new,
    }
}
