//! An error as a value, so that it is raised only if some row needs what has failed.

use std::sync::{Mutex, PoisonError};

use types::{Error, PgType, SqlState, Value};

use super::{Column, Scalar};
use crate::functions::Call;

/// A code must last for ever, so a value names one of these. There are a few dozen.
static CODES: Mutex<Vec<SqlState>> = Mutex::new(Vec::new());

fn with_codes<T>(work: impl FnOnce(&mut Vec<SqlState>) -> T) -> T {
    quota::foreign(0, || work(&mut CODES.lock().unwrap_or_else(PoisonError::into_inner)))
}

pub fn as_text(Error { code, message }: Error) -> String {
    with_codes(|codes| codes.extend((!codes.contains(&code)).then_some(code)));
    format!("{} {message}", code.0)
}

/// `value`, unless `failure` has an error, which is then raised.
pub fn raise(failure: &Column, value: Scalar) -> Scalar {
    let kernel = |call: &Call| {
        call.each_row(|arguments| {
            let Value::Text(text) = &arguments[0] else { return Ok(Value::Null) };
            let (code, message) = text.split_once(' ').unwrap_or_default();
            let code = with_codes(|codes| codes.iter().find(|it| it.0 == code).copied());
            Err(code.unwrap_or(SqlState::INTERNAL_ERROR).error(message))
        })
    };
    let raised = Scalar::call("raise", kernel, vec![failure.scalar()], value.ty.clone());
    failure.scalar().null_test().choose(value, raised)
}

pub fn column() -> Column {
    Column::fresh(PgType::Text)
}
