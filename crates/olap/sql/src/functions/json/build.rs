//! Making JSON of SQL's values. `jsonb` is made as `json` is, and then normalised.

use datafusion::arrow::array::ArrayRef;
use types::named::{Kind, composite_fields};
use types::text::{Json, to_string};
use types::{Dimension, Error, PgType, Result, SqlState, Value};

use super::invalid_parameter;
use crate::functions::aggregate::{Input, generic, record};
use crate::functions::{Call, Declared, Function, Table, kernel};
use crate::plan::Scalar;

pub fn register(table: &mut Table) {
    use Declared::{Any, AnyArray, Element, Exact};
    let names = [
        (
            PgType::Json,
            ["to_json", "json_build_array", "json_build_object", "json_agg", "json_object_agg"],
        ),
        (
            PgType::Jsonb,
            [
                "to_jsonb",
                "jsonb_build_array",
                "jsonb_build_object",
                "jsonb_agg",
                "jsonb_object_agg",
            ],
        ),
    ];
    for (ty, [to, array, object, array_agg, object_agg]) in names {
        let function = |parameters: &[Declared], kernel| {
            Function::new(parameters.to_vec(), Exact(ty.clone()), kernel)
        };
        table.add(&[to], function(&[Element], to_json).alike());
        table.add(&[array], function(&[], build_array));
        table.add(&[array], function(&[Any], build_array).variadic());
        table.add(&[object], function(&[], build_object));
        table.add(&[object], function(&[Any], build_object).variadic());
        table.add(&[array_agg], generic(&[Element], Exact(ty.clone()), aggregate_array).alike());
        table.add(&[object_agg], generic(&[Any, Any], Exact(ty.clone()), aggregate_object));
    }
    let json = Exact(PgType::Json);
    table.add(&["array_to_json"], Function::new(vec![AnyArray], json.clone(), to_json).alike());
    table.add(&["row_to_json"], Function::new(vec![Declared::Record], json, to_json));
}

fn finish(call: &Call, json: String) -> Result<Value> {
    Ok(Value::Text(if *call.result == PgType::Jsonb {
        json.parse::<Json>()?.to_string()
    } else {
        json
    }))
}

fn quote(text: String) -> String {
    Json::String(text).to_string()
}

fn write(call: &Call, value: &Value, ty: &PgType) -> Result<String> {
    let text = || {
        // Dates are ISO's in JSON whatever the session's style, but not inside a range.
        let mut zone = call.session.zone.clone();
        if matches!(ty, PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_)) {
            zone.style.dates = Default::default();
        }
        to_string(value, ty, &zone)
    };
    Ok(match (value, ty) {
        (Value::Null, _) => "null".to_owned(),
        (Value::Bool(value), _) => value.to_string(),
        (Value::Array(array), PgType::Array(ty)) => {
            nest(call, &array.dimensions, &array.elements, &ty.element)?
        }
        (Value::Record(values), PgType::Record(fields)) => {
            let members = fields.iter().zip(values).map(|((name, ty), value)| {
                Ok(format!("{}:{}", quote(name.clone()), write(call, value, ty)?))
            });
            format!("{{{}}}", join(members, ",")?)
        }
        (Value::Text(json), PgType::Json) if *call.result == PgType::Jsonb => {
            json.parse::<Json>()?.to_string()
        }
        (_, PgType::Json | PgType::Jsonb | PgType::Int2 | PgType::Int4 | PgType::Int8) => text()?,
        (_, PgType::Float4 | PgType::Float8 | PgType::Numeric(_)) => match text()? {
            number if number.ends_with(|last: char| last.is_ascii_digit()) => number,
            special => quote(special),
        },
        (_, PgType::Timestamp(_)) => quote(text()?.replacen(' ', "T", 1)),
        (_, PgType::Timestamptz(_)) => quote(with_offset_minutes(text()?.replacen(' ', "T", 1))),
        (Value::Text(held), _) if let Kind::Composite { fields, .. } = ty.kind() => {
            let record = Value::Record(composite_fields(held, fields)?);
            write(call, &record, &PgType::Record(fields.clone()))?
        }
        _ => quote(text()?),
    })
}

fn with_offset_minutes(mut timestamp: String) -> String {
    let end = timestamp.find(' ').unwrap_or(timestamp.len());
    if timestamp[end - 3..].starts_with(['+', '-']) {
        timestamp.insert_str(end, ":00");
    }
    timestamp
}

fn join(parts: impl Iterator<Item = Result<String>>, separator: &str) -> Result<String> {
    Ok(parts.collect::<Result<Vec<_>>>()?.join(separator))
}

fn nest(call: &Call, dimensions: &[Dimension], elements: &[Value], ty: &PgType) -> Result<String> {
    let inside = match dimensions {
        [outer, inner @ ..] if !inner.is_empty() => {
            let rows = elements.chunks((elements.len() / outer.length.max(1) as usize).max(1));
            join(rows.map(|row| nest(call, inner, row, ty)), ",")?
        }
        _ => join(elements.iter().map(|element| write(call, element, ty)), ",")?,
    };
    Ok(format!("[{inside}]"))
}

fn is_composed(ty: &PgType) -> bool {
    matches!(
        (ty, ty.kind()),
        (PgType::Array(_) | PgType::Record(_), _) | (_, Kind::Composite { .. })
    )
}

fn member(call: &Call, pair: &[Value], types: &[PgType]) -> Result<String> {
    if pair[0].is_null() {
        let code = if call.session.is_18() && !matches!(call.result, PgType::Jsonb) {
            SqlState::NULL_NOT_ALLOWED
        } else {
            SqlState::INVALID_PARAMETER_VALUE
        };
        return Err(code.error("the key of a JSON object must not be null"));
    }
    if is_composed(&types[0]) || matches!(types[0], PgType::Json | PgType::Jsonb) {
        return Err(invalid_parameter("key value must be scalar, not array, composite, or json"));
    }
    let key = write(call, &pair[0], &types[0])?;
    let key = if key.starts_with('"') { key } else { quote(key) };
    Ok(format!("{key} : {}", write(call, &pair[1], &types[1])?))
}

fn to_json(call: &Call) -> Result<ArrayRef> {
    kernel!(|call| (value: Any) finish(call, write(call, &value, &call.types[0])?)?)(call)
}

fn build_array(call: &Call) -> Result<ArrayRef> {
    call.each_row(|values| {
        let elements = values.iter().zip(call.types).map(|(value, ty)| write(call, value, ty));
        finish(call, format!("[{}]", join(elements, ", ")?))
    })
}

fn build_object(call: &Call) -> Result<ArrayRef> {
    call.each_row(|values| {
        if values.len() % 2 == 1 {
            return Err(invalid_parameter("argument list must have even number of elements"));
        }
        let pairs = values.chunks(2).zip(call.types.chunks(2));
        let members = pairs.map(|(pair, types)| member(call, pair, types));
        finish(call, format!("{{{}}}", join(members, ", ")?))
    })
}

fn collected_type<'a>(call: &Call<'a>) -> &'a PgType {
    call.types[0].element().unwrap_or(&call.types[0])
}

fn aggregate_array(input: &Input, ty: &PgType) -> Result<Scalar> {
    let kernel = kernel!(|call| (values: AnyArray) {
        let ty = collected_type(call);
        let elements = values.elements.iter().enumerate().map(|(at, value)| {
            let margin = if at > 0 && is_composed(ty) && !value.is_null() { "\n " } else { "" };
            Ok(format!("{margin}{}", write(call, value, ty)?))
        });
        finish(call, format!("[{}]", join(elements, ", ")?))?
    });
    Ok(Scalar::call(
        "json_agg",
        kernel,
        vec![input.collect(input.arguments[0].clone())],
        ty.clone(),
    ))
}

fn aggregate_object(input: &Input, ty: &PgType) -> Result<Scalar> {
    let pair = record(input.arguments.iter().map(|value| (String::new(), value.clone())).collect());
    let kernel = kernel!(|call| (pairs: AnyArray) {
        let PgType::Record(fields) = collected_type(call) else { return Err(no_pair()) };
        let types: Vec<PgType> = fields.iter().map(|(_, ty)| ty.clone()).collect();
        let members = pairs.elements.iter().map(|pair| match pair {
            Value::Record(pair) => member(call, pair, &types),
            _ => Err(no_pair()),
        });
        finish(call, format!("{{ {} }}", join(members, ", ")?))?
    });
    Ok(Scalar::call("json_object_agg", kernel, vec![input.collect(pair)], ty.clone()))
}

fn no_pair() -> Error {
    Error::internal("a key and a value were not collected as a pair")
}
