//! An error as a value, so that it is raised only if some row needs what has failed.

use types::{Error, PgType, SqlState, Value};

use super::{Column, Scalar};
use crate::functions::Call;

pub fn as_text(Error { code, message }: Error) -> String {
    format!("{} {message}", code.as_str())
}

/// `value`, unless `failure` has an error, which is then raised.
pub fn raise(failure: &Column, value: Scalar) -> Scalar {
    let kernel = |call: &Call| {
        call.each_row(|arguments| {
            let Value::Text(text) = &arguments[0] else { return Ok(Value::Null) };
            let (code, message) = text.split_once(' ').unwrap_or_default();
            Err(SqlState::parse(code).error(message))
        })
    };
    let raised = Scalar::call("raise", kernel, vec![failure.scalar()], value.ty.clone());
    failure.scalar().null_test().choose(value, raised)
}

pub fn column() -> Column {
    Column::fresh(PgType::Text)
}
