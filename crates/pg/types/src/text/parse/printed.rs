//! Dates and times as we print them by default and in UTC.
//!
//! PostgreSQL stores and prints values that its own input refuses, or reads as others: an offset of
//! 100 hours, a timestamp that was rounded past the last year. So a text of ours is not read by the
//! rules for a client's. There is one spelling here, and no limit but the value's width.

use super::Scanner;
use crate::time::{CivilDate, MICROS_PER_DAY, MICROS_PER_SECOND};
use crate::{PgType, TimeTz, Value};

pub fn parse(text: &str, ty: &PgType) -> Option<Value> {
    let (rest, is_before_christ) = text.strip_suffix(" BC").map_or((text, false), |it| (it, true));
    let scanner = &mut Scanner(rest);
    let value = match (ty, text) {
        (PgType::Date, "infinity") => return Some(Value::Int4(i32::MAX)),
        (PgType::Date, "-infinity") => return Some(Value::Int4(i32::MIN)),
        (_, "infinity") => return Some(Value::Int8(i64::MAX)),
        (_, "-infinity") => return Some(Value::Int8(i64::MIN)),
        (PgType::Date, _) => Value::Int4(days(scanner, is_before_christ)?.try_into().ok()?),
        (PgType::Time(_), _) => Value::Int8(micros(scanner)?.try_into().ok()?),
        (PgType::TimeTz(_), _) => {
            let micros = micros(scanner)?.try_into().ok()?;
            let seconds_west = (-scanner.sign() as i128 * seconds(scanner)?).try_into().ok()?;
            Value::TimeTz(TimeTz { micros, seconds_west })
        }
        _ => {
            let midnight = days(scanner, is_before_christ)? * i128::from(MICROS_PER_DAY);
            scanner.skip_spaces();
            let micros = midnight + micros(scanner)?;
            scanner.0 = scanner.0.strip_prefix("+00").unwrap_or(scanner.0);
            Value::Int8(micros.try_into().ok()?)
        }
    };
    scanner.0.is_empty().then_some(value)
}

fn days(scanner: &mut Scanner, is_before_christ: bool) -> Option<i128> {
    let written = i64::from(i32::try_from(scanner.number()?).ok()?);
    let mut next = || scanner.eat('-').then(|| scanner.number())?;
    let year = if is_before_christ { 1 - written } else { written };
    let date = CivilDate { year, month: next()?, day: next()? };
    date.is_valid().then(|| date.days().into())
}

/// Hours, and perhaps minutes and seconds.
fn seconds(scanner: &mut Scanner) -> Option<i128> {
    let hours = i128::from(scanner.number()?);
    let mut next = || if scanner.eat(':') { scanner.number().map(i128::from) } else { Some(0) };
    Some(hours * 3600 + next()? * 60 + next()?)
}

fn micros(scanner: &mut Scanner) -> Option<i128> {
    let whole = seconds(scanner)? * i128::from(MICROS_PER_SECOND);
    let digits = if scanner.eat('.') { scanner.digits()? } else { "0" };
    let unit = 10i128.pow(6usize.checked_sub(digits.len())? as u32);
    Some(whole + digits.parse::<i128>().ok()? * unit)
}
