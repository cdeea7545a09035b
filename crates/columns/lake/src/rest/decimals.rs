//! The type under which an engine that computes gets a numeric with no precision.
//!
//! It sizes a result by the digits that its operands claim, and rounds one that would need over 38. So it is told
//! of few more than the values have. A product may then overflow, which is at least an error.
//! The scale is always the files': DuckDB would round a filter's constant to theirs.

use super::client::Client;
use crate::data_file::DecimalType;
use crate::iceberg::Type;
use crate::scales::Digits;

/// So that the type of a growing column seldom changes.
const WHOLE_STEP: u8 = 4;

/// DuckDB keeps a product of decimals of up to 18 digits within 18, and 16 of those would be places.
const DUCKDB_DIGITS_MIN: u8 = 20;

/// `digits` are those of the values in all the files.
pub(super) fn fitted(stored: &Type, digits: Option<Digits>, client: Client) -> Type {
    match *stored {
        Type::List(ref element) => Type::List(fitted(element, digits, client).into()),
        Type::Decimal { precision, scale } => {
            let roomy = (digits.map_or(WHOLE_STEP, |it| it.whole) + 2).next_multiple_of(WHOLE_STEP);
            let mut whole = roomy.min(precision.saturating_sub(scale));
            if client.is_duckdb() {
                whole = whole.max(DUCKDB_DIGITS_MIN.saturating_sub(scale));
            }
            let (precision, scale) = DecimalType { scale, whole }.precision_and_scale();
            Type::Decimal { precision, scale }
        }
        _ => stored.clone(),
    }
}
