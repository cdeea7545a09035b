//! A column as a file has it, such that every value is known to read back the same.
//!
//! A value is in the first of three places that gives it back, which is tried as it is written:
//!
//! 1. its own field, in its Iceberg type, with its [detail](super::form) if it has one;
//! 2. the column's overflow field, as PostgreSQL's text: a numeric NaN, an infinite date, 24:00:00,
//!    an array that is not a list;
//! 3. that field, as PostgreSQL's bytes on disk. These begin with a backslash, as no text of a type
//!    that overflows does. A [`Withheld`] value is there from the start.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::StringViewBuilder;
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, BooleanArray, new_null_array};
use arrow_schema::DataType;
use arrow_select::nullif::nullif;
use pgformat::toast::Datum;
use types::disk::{Budget, Decoder, Encoder, Stored, Withheld};
use types::named::{held_text, held_value};
use types::{Value, text};

use super::conversion;
use super::form::{Form, Parts};

/// Before the bytes of a value that is decoded as it is read.
const BYTES: &str = "\\x";

/// The column's own fields, and its overflow field.
pub(super) fn store(values: &ArrayRef, stored: &Stored, form: Form) -> Result<(Parts, ArrayRef)> {
    let restore = |parts: &Parts| conversion::restore(parts, &stored.ty, form);
    let decoded = without(values, &Withheld::rows(values))?;
    let mut parts = conversion::store(&decoded, &stored.ty, form, stored.zone())?;
    if parts.own.data_type() != values.data_type() || form.has_details() {
        let changed = match restore(&parts) {
            Ok(back) => differing_rows(&back, &decoded),
            Err(_) => {
                let is_same = |row| {
                    let back = parts.map(|it| Ok(it.slice(row, 1))).and_then(|it| restore(&it));
                    back.is_ok_and(|back| *back == *decoded.slice(row, 1))
                };
                (0..values.len()).filter(|row| !is_same(*row)).collect()
            }
        };
        parts = parts.map(|it| without(it, &changed))?;
    }
    if parts.own.null_count() == values.null_count() {
        return Ok((parts, new_null_array(&DataType::Utf8View, values.len())));
    }

    let mut overflow = StringViewBuilder::with_capacity(values.len());
    for row in 0..values.len() {
        match values.is_valid(row) && parts.own.is_null(row) {
            true => overflow.try_append_value(overflowed(&values.slice(row, 1), stored)?)?,
            false => overflow.append_null(),
        }
    }
    Ok((parts, Arc::new(overflow.finish())))
}

/// The values that were given to [`store`].
pub(super) fn restore(
    parts: &Parts,
    overflow: Option<&ArrayRef>,
    stored: &Stored,
    form: Form,
) -> Result<ArrayRef> {
    let values = conversion::restore(parts, &stored.ty, form)?;
    let Some(overflow) = overflow.filter(|texts| texts.null_count() < texts.len()) else {
        return Ok(values);
    };
    let mut others = Decoder::new(stored);
    for text in overflow.as_string_view() {
        read(text, stored, &mut others)?;
    }
    let is_overflowed = arrow_arith::boolean::is_not_null(overflow)?;
    Ok(arrow_select::zip::zip(&is_overflowed, &others.finish(), &values)?)
}

/// What the overflow field has for a column's one value.
fn overflowed(value: &ArrayRef, stored: &Stored) -> Result<String> {
    let reads_back = |text: &String| {
        let mut back = Decoder::new(stored);
        read(Some(text), stored, &mut back).is_ok() && *back.finish() == **value
    };
    let held = match Withheld::at(value, 0) {
        Some(withheld) => withheld.text().to_owned(),
        None => held_text(Value::at(value, 0, &stored.ty)?, stored),
    };
    if !held.contains('\0') && reads_back(&held) {
        return Ok(held);
    }
    let as_bytes = || {
        let mut text = BYTES.to_owned();
        text::print_hex(Encoder::new(stored, value).contents(0)?, &mut text);
        Some(text)
    };
    // We cannot make a composite's bytes. An array of them is then packed, as a held text's part is.
    let found = as_bytes().filter(reads_back).or_else(|| Some(held).filter(reads_back));
    found.with_context(|| format!("a value of type {} would not read back the same", stored.ty))
}

fn read(text: Option<&str>, stored: &Stored, out: &mut Decoder) -> Result<()> {
    let Some(text) = text else { return Ok(out.push_value(&Value::Null)?) };
    match (Withheld::from_text(text), text.strip_prefix(BYTES)) {
        (Some(withheld), _) => out.push_withheld(&withheld.marked())?,
        // It was decoded before it was written, so it is known to be of a bearable size.
        (_, Some(digits)) => {
            out.push_whole(Datum::Plain(&text::parse_hex(digits)?), &mut Budget::new(1 << 30))?
        }
        _ => out.push_value(&held_value(text, &stored.ty)?)?,
    }
    Ok(())
}

/// With nulls in these rows.
fn without(values: &ArrayRef, rows: &[usize]) -> Result<ArrayRef> {
    if rows.is_empty() {
        return Ok(values.clone());
    }
    let mut is_left_out = vec![false; values.len()];
    rows.iter().for_each(|row| is_left_out[*row] = true);
    Ok(nullif(values, &BooleanArray::from(is_left_out))?)
}

/// Those in which `back` has a value, and not the very bits of the original.
fn differing_rows(back: &ArrayRef, original: &ArrayRef) -> Vec<usize> {
    // A value that was left out must not make all the others be compared one by one.
    let left_out = arrow_arith::boolean::is_null(back);
    if left_out.and_then(|rows| nullif(original, &rows)).is_ok_and(|kept| *kept == **back) {
        return Vec::new();
    }
    let differs =
        |row: &usize| back.is_valid(*row) && *back.slice(*row, 1) != *original.slice(*row, 1);
    (0..back.len()).filter(differs).collect()
}
