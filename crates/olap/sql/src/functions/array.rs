//! Arrays: their shape, searching and joining them, and subscripts.

use std::collections::HashSet;

use datafusion::arrow::array::ArrayRef;
use types::{Array, Dimension, Error, PgType, Result, SqlState, Value, text};

use super::Declared::{AnyArray, ArrayOf, Element, Exact};
use super::text::text_or_null;
use super::{Call, Declared, Function, Kernel, Table, compare, functions, sortable};

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[set] #[alike] "unnest"(array: AnyArray) -> Element = array;
        #[total] #[alike] "cardinality"(array: AnyArray) -> Int4 = array.elements.len() as i32;
        #[total] #[alike] "array_ndims"(array: AnyArray) -> Int4 =
            Some(array.dimensions.len() as i32).filter(|count| *count > 0);
        #[total] #[alike] "array_dims"(array: AnyArray) -> Text = print_dimensions(&array);
        #[total] #[alike] "array_length"(array: AnyArray, number: Int4) -> Int4 =
            dimension(&array, number).map(|dimension| dimension.length);
        #[total] #[alike] "array_lower"(array: AnyArray, number: Int4) -> Int4 =
            dimension(&array, number).map(|dimension| dimension.lower_bound);
        #[total] #[alike] "array_upper"(array: AnyArray, number: Int4) -> Int4 =
            dimension(&array, number).map(upper_bound);
        #[set] #[alike] "generate_subscripts"(array: AnyArray, number: Int4) -> Int4 =
            subscripts(&array, number, false);
        #[set] #[alike] "generate_subscripts"(array: AnyArray, number: Int4, reverse: Bool) -> Int4 =
            subscripts(&array, number, reverse);
        #[alike] "trim_array"(array: AnyArray, count: Int4) -> AnyArray = trim(array, count)?;
        #[collated] "width_bucket"(value: Element, bounds: AnyArray) -> Int4 =
            bucket(call, value, bounds)?;
        #[alike] "@>"(a: AnyArray, b: AnyArray) -> Bool = !found(call, &a, &b)?.contains(&false);
        #[alike] "<@"(a: AnyArray, b: AnyArray) -> Bool = !found(call, &b, &a)?.contains(&false);
        #[alike] "&&"(a: AnyArray, b: AnyArray) -> Bool = found(call, &a, &b)?.contains(&true);
    }

    // These take nulls.
    let mut add = |names: &[&'static str], parameters: &[Declared], result, kernel: Kernel| {
        table.add(names, Function::new(parameters.to_vec(), result, kernel));
    };
    const INT4: Declared = Exact(PgType::Int4);
    const TEXT: Declared = Exact(PgType::Text);
    add(&["||", "array_cat"], &[AnyArray, AnyArray], AnyArray, |call| each_pair(call, concatenate));
    add(&["||", "array_append"], &[AnyArray, Element], AnyArray, |call| {
        each_pair(call, |[array, element]| insert(array, element, false))
    });
    add(&["||", "array_prepend"], &[Element, AnyArray], AnyArray, |call| {
        each_pair(call, |[element, array]| insert(array, element, true))
    });
    add(&["array_position"], &[AnyArray, Element], INT4, |call| with_matches(call, position));
    add(&["array_position"], &[AnyArray, Element, INT4], INT4, |call| with_matches(call, position));
    add(&["array_positions"], &[AnyArray, Element], ArrayOf(&PgType::Int4), |call| {
        with_matches(call, positions)
    });
    add(&["array_remove"], &[AnyArray, Element], AnyArray, |call| with_matches(call, remove));
    add(&["array_replace"], &[AnyArray, Element, Element], AnyArray, |call| {
        with_matches(call, replace)
    });
    for parameters in [vec![AnyArray, TEXT], vec![AnyArray, TEXT, TEXT]] {
        table.add(&["array_to_string"], Function::new(parameters, TEXT, join).alike());
    }
}

fn each_pair(call: &Call, body: fn([Value; 2]) -> Result<Value>) -> Result<ArrayRef> {
    call.each_row(|pair| {
        body(pair.try_into().map_err(|_| Error::internal("two arguments are needed"))?)
    })
}

/// PostgreSQL's bound, on which all that recurses over dimensions relies.
pub fn check_dimensions(count: usize) -> Result<()> {
    const DIMENSIONS_MAX: usize = 6;
    if count > DIMENSIONS_MAX {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(format!(
            "number of array dimensions ({count}) exceeds the maximum allowed ({DIMENSIONS_MAX})"
        )));
    }
    Ok(())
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
    check_dimensions(1 + inner.as_ref().map_or(0, Vec::len))?;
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

fn dimension(array: &Array, number: i32) -> Option<Dimension> {
    array.dimensions.get(usize::try_from(number).ok()?.checked_sub(1)?).copied()
}

fn upper_bound(dimension: Dimension) -> i32 {
    dimension.lower_bound + (dimension.length - 1)
}

fn print_dimensions(array: &Array) -> Option<String> {
    let each = array.dimensions.iter().map(|d| format!("[{}:{}]", d.lower_bound, upper_bound(*d)));
    Some(each.collect::<String>()).filter(|text| !text.is_empty())
}

fn array_or_empty(value: Value) -> Array {
    if let Value::Array(array) = value { array } else { Array::default() }
}

/// `||` of two arrays, either of which may be a row of the other.
fn concatenate([a, b]: [Value; 2]) -> Result<Value> {
    let (mut a, b) = match (a, b) {
        (Value::Array(a), Value::Array(b)) if !a.elements.is_empty() && !b.elements.is_empty() => {
            (a, b)
        }
        (Value::Array(a), Value::Array(b)) if a.elements.is_empty() => return Ok(Value::Array(b)),
        (Value::Null, only) | (only, _) => return Ok(only),
    };
    let (mut dimensions, rows) = match (&a.dimensions[..], &b.dimensions[..]) {
        ([_, a_row @ ..], [outer, b_row @ ..]) if a_row == b_row => {
            (a.dimensions.clone(), outer.length)
        }
        (all @ [_, row @ ..], other) | (other, all @ [_, row @ ..]) if row == other => {
            (all.to_vec(), 1)
        }
        _ => {
            return Err(
                SqlState::ARRAY_SUBSCRIPT_ERROR.error("cannot concatenate incompatible arrays")
            );
        }
    };
    grow(&mut dimensions[0], rows)?;
    a.elements.extend(b.elements);
    Ok(Value::Array(Array { dimensions, elements: a.elements }))
}

fn grow(dimension: &mut Dimension, by: i32) -> Result<()> {
    dimension.length += by;
    let end = dimension.lower_bound.checked_add(dimension.length);
    end.map(drop).ok_or_else(|| Error::unsupported("an array with such large subscripts"))
}

/// Adds an element at one end of a list, which keeps its lower bound.
fn insert(array: Value, element: Value, at_start: bool) -> Result<Value> {
    let mut array = array_or_empty(array);
    match &mut array.dimensions[..] {
        [] => return Ok(Value::Array(Array::list(vec![element]))),
        [only] => grow(only, 1)?,
        _ => {
            return Err(
                SqlState::DATA_EXCEPTION.error("argument must be empty or one-dimensional array")
            );
        }
    }
    array.elements.insert(if at_start { 0 } else { array.elements.len() }, element);
    Ok(Value::Array(array))
}

/// What the elements are compared by. Nulls have one too.
fn keys(call: &Call, values: &[Value]) -> Result<Vec<Vec<u8>>> {
    let ty = call.types.iter().find_map(PgType::element).unwrap_or(&call.types[0]);
    compare::check_comparable(ty)?;
    values.iter().map(|value| sortable::sortable(value, ty)).collect()
}

/// For each element of `sought`, whether `array` has it. It never has a null.
fn found(call: &Call, array: &Array, sought: &Array) -> Result<Vec<bool>> {
    let present: HashSet<_> = keys(call, &array.elements)?.into_iter().collect();
    let pairs = sought.elements.iter().zip(keys(call, &sought.elements)?);
    Ok(pairs.map(|(value, key)| !value.is_null() && present.contains(&key)).collect())
}

/// Changes an array, given which of its elements are not distinct from the second argument.
fn with_matches(
    call: &Call,
    change: fn(Array, Vec<bool>, &[Value]) -> Result<Value>,
) -> Result<ArrayRef> {
    call.each_row(|mut arguments| {
        let Value::Array(array) = arguments.remove(0) else { return Ok(Value::Null) };
        let sought = keys(call, &arguments[..1])?.remove(0);
        let matches = keys(call, &array.elements)?.iter().map(|key| *key == sought).collect();
        change(array, matches, &arguments[1..])
    })
}

fn lower_bound_of_list(array: &Array) -> Result<i32> {
    match array.dimensions[..] {
        [] => Ok(1),
        [only] => Ok(only.lower_bound),
        _ => Err(Error::unsupported("searching a multidimensional array")),
    }
}

fn matching_subscripts(
    array: &Array,
    matches: Vec<bool>,
) -> Result<impl Iterator<Item = i32> + use<>> {
    let numbered = matches.into_iter().zip(lower_bound_of_list(array)?..);
    Ok(numbered.filter_map(|(is_match, subscript)| is_match.then_some(subscript)))
}

fn position(array: Array, matches: Vec<bool>, start: &[Value]) -> Result<Value> {
    let start = match start {
        [Value::Int4(start)] => *start,
        [] => i32::MIN,
        _ => return Err(Error::unsupported("array_position from a null position")),
    };
    let found = matching_subscripts(&array, matches)?.find(|subscript| *subscript >= start);
    Ok(found.map_or(Value::Null, Value::Int4))
}

fn positions(array: Array, matches: Vec<bool>, _: &[Value]) -> Result<Value> {
    Ok(Value::Array(Array::list(matching_subscripts(&array, matches)?.map(Value::Int4).collect())))
}

fn remove(array: Array, matches: Vec<bool>, _: &[Value]) -> Result<Value> {
    let lower_bound = lower_bound_of_list(&array)?;
    let kept = array.elements.into_iter().zip(matches).filter(|(_, is_match)| !is_match);
    let mut list = Array::list(kept.map(|(element, _)| element).collect());
    list.dimensions.iter_mut().for_each(|dimension| dimension.lower_bound = lower_bound);
    Ok(Value::Array(list))
}

fn replace(mut array: Array, matches: Vec<bool>, new: &[Value]) -> Result<Value> {
    for (element, _) in array.elements.iter_mut().zip(matches).filter(|(_, is_match)| *is_match) {
        *element = new[0].clone();
    }
    Ok(Value::Array(array))
}

/// `array_to_string`, of an array, a separator, and perhaps the text that stands for null.
fn join(call: &Call) -> Result<ArrayRef> {
    let ty = call.types[0].element().unwrap_or(&call.types[0]);
    call.each_row(|arguments| {
        let [Value::Array(array), Value::Text(separator), null @ ..] = &arguments[..] else {
            return Ok(Value::Null);
        };
        let texts = array.elements.iter().filter_map(|element| match element {
            Value::Null => null.first().and_then(text_or_null).map(|null| Ok(null.to_owned())),
            _ => Some(text::to_string(element, ty, call.session.zone)),
        });
        Ok(Value::Text(texts.collect::<Result<Vec<_>>>()?.join(separator)))
    })
}

fn trim(array: Array, count: i32) -> Result<Value> {
    let outer = dimension(&array, 1).unwrap_or(Dimension { length: 0, lower_bound: 1 });
    if !(0..=outer.length).contains(&count) {
        let message = format!("number of elements to trim must be between 0 and {}", outer.length);
        return Err(SqlState::ARRAY_SUBSCRIPT_ERROR.error(message));
    }
    Ok(slice(vec![
        Value::Array(array),
        Value::Int4(i32::MIN),
        Value::Int4(upper_bound(outer) - count),
    ]))
}

/// The bounds should ascend. If they do not, the answer depends on this very way to bisect.
fn bucket(call: &Call, value: Value, bounds: Array) -> Result<i32> {
    if bounds.dimensions.len() > 1 {
        return Err(
            SqlState::ARRAY_SUBSCRIPT_ERROR.error("thresholds must be one-dimensional array")
        );
    }
    if bounds.elements.iter().any(Value::is_null) {
        return Err(SqlState::NULL_NOT_ALLOWED.error("thresholds array must not contain NULLs"));
    }
    let (value, bounds) = (keys(call, &[value])?.remove(0), keys(call, &bounds.elements)?);
    let (mut low, mut high) = (0, bounds.len());
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if value < bounds[middle] { (low, middle) } else { (middle + 1, high) };
    }
    Ok(low as i32)
}

fn subscripts(array: &Array, number: i32, reverse: bool) -> Array {
    let all = dimension(array, number).into_iter().flat_map(|d| d.lower_bound..=upper_bound(d));
    let all = all.map(Value::Int4);
    Array::list(if reverse { all.rev().collect() } else { all.collect() })
}
