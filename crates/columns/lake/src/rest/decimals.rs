//! The type under which each engine gets a numeric with no precision.
//!
//! Readers convert a file's decimal to the type that they are told, so each is told the one that suits its
//! arithmetic. The scale is always the files': DuckDB would round a filter's constant to theirs.

use super::table::Client;
use crate::data_file::{DECIMAL_DIGITS, DecimalType};
use crate::iceberg::Type;
use crate::scales::{Digits, LONG_DIGITS, ORDINARY_WHOLE_MAX, WHOLE_MIN};

/// With so many places a column is taken for a rate, and not for a count or an amount.
const RATE_PLACES: u8 = 4;

/// DuckDB computes `floor` and `ceil` of an integer as a double.
const DOUBLE_DIGITS: u8 = 15;

pub(super) fn scale_of(kind: &Type) -> u8 {
    match kind {
        Type::List(element) => scale_of(element),
        Type::Decimal { scale, .. } => *scale,
        _ => 0,
    }
}

/// `digits` are those of the values in all the files. `scale_max` is the greatest in the table.
pub(super) fn for_client(stored: &Type, digits: Digits, scale_max: u8, client: Client) -> Type {
    let (whole, scale) = match *stored {
        Type::List(ref element) => {
            return Type::List(for_client(element, digits, scale_max, client).into());
        }
        Type::Decimal { precision, scale } => (precision.saturating_sub(scale), scale),
        _ => return stored.clone(),
    };
    let suits_integer = |claimed: u8| {
        scale == 0
            && digits.whole <= DOUBLE_DIGITS.min(claimed - 1)
            && claimed + scale_max <= DECIMAL_DIGITS
    };
    let whole = match client {
        // Its sum of decimals claims 38 digits, and with no places it rounds whatever stands beside it.
        Client::DuckDb if suits_integer(LONG_DIGITS + 1) => return Type::Long,
        Client::DuckDb if suits_integer(WHOLE_MIN) => return Type::Int,
        // It multiplies shorter decimals in 64 bits.
        Client::DuckDb => whole.max(ORDINARY_WHOLE_MAX),
        // Spark makes null of a default that the type cannot hold, but each digit that a factor
        // claims costs a product one of its places beyond the sixth.
        Client::Java => {
            let least = if digits.fraction < RATE_PLACES { WHOLE_MIN } else { 0 };
            whole.min((digits.whole + 2).next_multiple_of(4).max(least))
        }
        Client::PyIceberg | Client::Other => whole,
    };
    let (precision, scale) = DecimalType { scale, whole }.precision_and_scale();
    Type::Decimal { precision, scale }
}
