//! `jsonb_to_record` and its like, whose columns the query defines.

use datafusion::arrow::array::ArrayRef;
use types::{Array, Error, PgType, Result, SqlState, Value, text};

use super::node::{Kind, Node};
use super::{expect, open_json};
use crate::functions::aggregate::is_row;
use crate::functions::{Call, Kernel, cast, kernel};
use crate::plan::{Op, Scalar};

/// The type that a function of this name takes, if it is one of these.
pub fn source_type(function: &str) -> Option<PgType> {
    match function.trim_end_matches("set") {
        "json_to_record" => Some(PgType::Json),
        "jsonb_to_record" => Some(PgType::Jsonb),
        _ => None,
    }
}

pub fn call(function: &str, json: Scalar, columns: Vec<(String, PgType)>) -> Result<Scalar> {
    let is_plain = |ty: &PgType| {
        let may_be_modified = matches!(ty, PgType::Numeric(_) | PgType::Varchar(_));
        ty.element().is_none() && !is_row(ty) && (ty.modifier() == -1 || may_be_modified)
    };
    if let Some((_, ty)) = columns.iter().find(|(_, ty)| !is_plain(ty)) {
        return Err(Error::unsupported(format!("this column of type {ty} in {function}")));
    }
    let row = PgType::Record(columns.into());
    if !function.ends_with("set") {
        let kernel: Kernel =
            kernel!(|call| (json: Json) record(call, open_json(json)?, call.result)?);
        return Ok(Scalar::call("to_record", kernel, vec![json], row));
    }
    let rows = Scalar::call("to_recordset", records, vec![json], cast::internal_array(&row));
    Ok(Scalar::new(Op::Unnest, vec![rows], row))
}

fn records(call: &Call) -> Result<ArrayRef> {
    let row = call.result.element().unwrap_or(call.result);
    kernel!(|call| (json: Json) {
        let objects = expect(open_json(json)?, Kind::Array)?.parts();
        Array::list(objects.map(|(_, object)| record(call, object, row)).collect::<Result<_>>()?)
    })(call)
}

fn record(call: &Call, object: Node, row: &PgType) -> Result<Value> {
    let PgType::Record(columns) = row else {
        return Err(Error::internal("no columns are defined"));
    };
    let object = expect(object, Kind::Object)?;
    let field = |(name, ty): &(String, PgType)| {
        let Some((node, text)) = object.member(name).and_then(|it| Some((it, it.text()?))) else {
            return Ok(Value::Null);
        };
        let text = if matches!(ty, PgType::Json | PgType::Jsonb) { node.json() } else { &text };
        match (text::parse(text, ty, call.session.zone)?, ty) {
            (Value::Numeric(number), PgType::Numeric(Some(shape))) => {
                number.constrain(*shape).map(Value::Numeric)
            }
            (_, PgType::Varchar(Some(length))) => {
                let (kept, rest) =
                    text.split_at(crate::functions::text::offset(text, *length as usize));
                let too_long = || {
                    SqlState::STRING_TOO_LONG
                        .error(format!("value too long for type {ty}({length})"))
                };
                rest.bytes()
                    .all(|it| it == b' ')
                    .then(|| Value::Text(kept.into()))
                    .ok_or_else(too_long)
            }
            (value, _) => Ok(value),
        }
    };
    columns.iter().map(field).collect::<Result<_>>().map(Value::Record)
}
