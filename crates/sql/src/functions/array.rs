//! Arrays.

use types::{Array, Dimension, Result, SqlState, Value};

use super::{Table, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[set] "unnest"(array: AnyArray) -> Element = array;
        #[set] "generate_series"(from: Int4, to: Int4) -> Int4 = Array::list((from..=to).map(Value::Int4).collect());
    }
}

/// An array of one more dimension, whose rows are these arrays.
pub fn stack(rows: Vec<Value>) -> Result<Array> {
    let outer = Dimension { length: rows.len() as i32, lower_bound: 1 };
    let (mut inner, mut elements) = (None, vec![]);
    for row in rows {
        let row = if let Value::Array(row) = row { row } else { Array::default() };
        if *inner.get_or_insert_with(|| row.dimensions.clone()) != row.dimensions {
            let message =
                "multidimensional arrays must have array expressions with matching dimensions";
            return Err(SqlState::ARRAY_SUBSCRIPT_ERROR.error(message));
        }
        elements.extend(row.elements);
    }
    let dimensions =
        inner.filter(|inner| !inner.is_empty()).map(|inner| [vec![outer], inner].concat());
    Ok(Array { dimensions: dimensions.unwrap_or_default(), elements })
}

/// An array and its subscripts, unless one of them is null.
fn subscripted(arguments: Vec<Value>) -> Option<(Array, Vec<i64>)> {
    let mut arguments = arguments.into_iter();
    let Value::Array(array) = arguments.next()? else { return None };
    let subscripts =
        arguments.map(|value| if let Value::Int4(n) = value { Some(i64::from(n)) } else { None });
    Some((array, subscripts.collect::<Option<_>>()?))
}

/// `array[i][j]`, of the array and the subscripts.
pub fn element(arguments: Vec<Value>) -> Value {
    let found = subscripted(arguments).and_then(|(array, subscripts)| {
        let mut pairs = array.dimensions.iter().zip(&subscripts);
        let place = pairs.try_fold(0, |place, (dimension, subscript)| {
            let (offset, length) =
                (subscript - i64::from(dimension.lower_bound), dimension.length.into());
            (0..length).contains(&offset).then_some(place * length + offset)
        })?;
        (subscripts.len() == array.dimensions.len())
            .then(|| array.elements.into_iter().nth(place as usize))?
    });
    found.unwrap_or(Value::Null)
}

/// `array[a:b][c:d]`, of the array and pairs of bounds.
pub fn slice(arguments: Vec<Value>) -> Value {
    let Some((array, bounds)) = subscripted(arguments) else { return Value::Null };
    let (mut places, mut dimensions) = (vec![0], vec![]);
    for (index, dimension) in array.dimensions.iter().enumerate() {
        let (lower, length) = (i64::from(dimension.lower_bound), i64::from(dimension.length));
        let kept = bounds
            .chunks(2)
            .nth(index)
            .map_or(0..length, |b| (b[0] - lower).max(0)..(b[1] - lower + 1).min(length));
        dimensions.push(Dimension { length: (kept.end - kept.start) as i32, lower_bound: 1 });
        places = places
            .iter()
            .flat_map(|place| kept.clone().map(move |offset| place * length + offset))
            .collect();
    }
    if places.is_empty() || bounds.len() > 2 * dimensions.len() {
        return Value::Array(Array::default());
    }
    let elements = places.iter().filter_map(|place| array.elements.get(*place as usize).cloned());
    Value::Array(Array { dimensions, elements: elements.collect() })
}
