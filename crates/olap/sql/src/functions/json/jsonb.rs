//! What only `jsonb` has: order, containment, and changed copies.

use types::text::Json;
use types::{Array, Result, SqlState, Value};

use super::invalid_parameter;
use super::node::{Kind, Node, index_of};
use crate::functions::text::text_or_null;
use crate::functions::{Table, functions, sortable};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "@>"(a: Jsonb, b: Jsonb) -> Bool = has_part(a, b)?;
        "<@"(a: Jsonb, b: Jsonb) -> Bool = has_part(b, a)?;
        #[total] "?" | "jsonb_exists"(json: Jsonb, key: Text) -> Bool = has(json, key);
        #[total] "?|"(json: Jsonb, keys: TextArray) -> Bool = texts(&keys).any(|key| has(json, key));
        #[total] "?&"(json: Jsonb, keys: TextArray) -> Bool = texts(&keys).all(|key| has(json, key));
        "||"(a: Jsonb, b: Jsonb) -> Jsonb = concatenate(a.parse()?, b.parse()?).to_string();
        "-"(json: Jsonb, key: Text) -> Jsonb = without(json, &[key])?;
        "-"(json: Jsonb, keys: TextArray) -> Jsonb =
            without(json, &texts(one_dimension(&keys)?).collect::<Vec<_>>())?;
        "-"(json: Jsonb, index: Int4) -> Jsonb = {
            super::expect(Node::new(json), Kind::Array)?;
            edit(json, &Array::list(vec![Value::Text(index.to_string())]), Edit::Delete)?
        };
        "#-"(json: Jsonb, path: TextArray) -> Jsonb = edit(json, &path, Edit::Delete)?;
        "jsonb_set"(json: Jsonb, path: TextArray, new: Jsonb) -> Jsonb =
            edit(json, &path, Edit::Set { new: new.parse()?, creates: true })?;
        "jsonb_set"(json: Jsonb, path: TextArray, new: Jsonb, creates: Bool) -> Jsonb =
            edit(json, &path, Edit::Set { new: new.parse()?, creates })?;
        "jsonb_insert"(json: Jsonb, path: TextArray, new: Jsonb) -> Jsonb =
            edit(json, &path, Edit::Insert { new: new.parse()?, after: false })?;
        "jsonb_insert"(json: Jsonb, path: TextArray, new: Jsonb, after: Bool) -> Jsonb =
            edit(json, &path, Edit::Insert { new: new.parse()?, after })?;
        "jsonb_strip_nulls"(json: Jsonb) -> Jsonb = strip_nulls(json.parse()?).to_string();
        "jsonb_pretty"(json: Jsonb) -> Text = pretty(&json.parse()?, "\n");
    }
}

fn texts(array: &Array) -> impl Iterator<Item = &str> {
    array.elements.iter().filter_map(text_or_null)
}

fn one_dimension(array: &Array) -> Result<&Array> {
    let error = || SqlState::ARRAY_SUBSCRIPT_ERROR.error("wrong number of array subscripts");
    (array.dimensions.len() <= 1).then_some(array).ok_or_else(error)
}

fn is_scalar(json: &Json) -> bool {
    !matches!(json, Json::Array(_) | Json::Object(_))
}

type WriteText<'a> = &'a dyn Fn(&str, &mut Vec<u8>) -> Result<()>;

/// Appends bytes in PostgreSQL's order: by kind, then by size, then part by part.
pub fn write_sortable(json: &str, write_text: WriteText, out: &mut Vec<u8>) -> Result<()> {
    // Only at the top does an empty array come before everything.
    out.push((json != "[]").into());
    write_nested(&json.parse()?, write_text, out)
}

fn write_nested(json: &Json, write_text: WriteText, out: &mut Vec<u8>) -> Result<()> {
    let mut begin = |rank: u8, size: usize| {
        out.push(rank);
        out.extend((size as u32).to_be_bytes());
    };
    match json {
        Json::Null => begin(0, 0),
        Json::String(text) => {
            begin(1, 0);
            write_text(text, out)?;
        }
        Json::Number(number) => {
            begin(2, 0);
            sortable::write_numeric(number, out);
        }
        Json::Bool(value) => begin(3, (*value).into()),
        Json::Array(elements) => {
            begin(4, elements.len());
            elements.iter().try_for_each(|element| write_nested(element, write_text, out))?;
        }
        Json::Object(members) => {
            begin(5, members.len());
            for (key, value) in members {
                write_text(key, out)?;
                write_nested(value, write_text, out)?;
            }
        }
    }
    Ok(())
}

/// A short part is looked for in the text. A long one would have that walked too often, or too deep.
fn has_part(whole: &str, part: &str) -> Result<bool> {
    const WALKED_PART_BYTES_MAX: usize = 200;
    if part.len() > WALKED_PART_BYTES_MAX {
        return Ok(contains_at_top(&whole.parse()?, &part.parse()?));
    }
    let (whole, part) = (Node::new(whole), Node::new(part));
    Ok(match whole.kind() {
        Kind::Array if part.is_scalar() => whole.parts().any(|(_, own)| holds(own, part)),
        _ => holds(whole, part),
    })
}

/// [`contains`], of texts.
fn holds(whole: Node, part: Node) -> bool {
    quota::checkpoint();
    let number = |it: Node| it.json().parse::<types::Numeric>().ok();
    match whole.kind() {
        kind if kind != part.kind() => false,
        Kind::Object => part.parts().all(|(key, value)| {
            let own = key.and_then(Node::text).and_then(|key| whole.only_member(&key));
            own.is_some_and(|own| holds(own, value))
        }),
        Kind::Array => part.parts().all(|(_, it)| whole.parts().any(|(_, own)| holds(own, it))),
        _ if whole.json() == part.json() => true,
        // Without a point, a number has one spelling.
        Kind::Number if [whole, part].iter().any(|it| it.json().contains('.')) => {
            number(whole).zip(number(part)).is_some_and(|(a, b)| a.compare(&b).is_eq())
        }
        Kind::String => whole.text() == part.text(),
        _ => false,
    }
}

fn contains_at_top(whole: &Json, part: &Json) -> bool {
    match whole {
        Json::Array(elements) if is_scalar(part) => elements.iter().any(|own| contains(own, part)),
        _ => contains(whole, part),
    }
}

fn contains(whole: &Json, part: &Json) -> bool {
    quota::checkpoint();
    match (whole, part) {
        (Json::Object(all), Json::Object(some)) => some
            .iter()
            .all(|(key, value)| all.iter().any(|own| own.0 == *key && contains(&own.1, value))),
        (Json::Array(all), Json::Array(some)) => {
            some.iter().all(|element| all.iter().any(|own| contains(own, element)))
        }
        (Json::Number(a), Json::Number(b)) => a.compare(b).is_eq(),
        _ => whole == part,
    }
}

/// Whether a string is a key, an element, or the whole value.
fn has(json: &str, sought: &str) -> bool {
    quota::checkpoint();
    let is_sought =
        |node: Node| node.kind() == Kind::String && node.text().is_some_and(|text| text == sought);
    let whole = Node::new(json);
    is_sought(whole) || whole.parts().any(|(key, value)| is_sought(key.unwrap_or(value)))
}

fn concatenate(a: Json, b: Json) -> Json {
    let elements = |json| if let Json::Array(elements) = json { elements } else { vec![json] };
    match (a, b) {
        (Json::Object(a), Json::Object(b)) => Json::object([a, b].concat()),
        (a, b) => Json::Array([elements(a), elements(b)].concat()),
    }
}

fn without(json: &str, keys: &[&str]) -> Result<String> {
    let mut json = json.parse()?;
    let keys = std::collections::HashSet::<&str>::from_iter(keys.iter().copied());
    match &mut json {
        Json::Object(members) => members.retain(|(key, _)| !keys.contains(&key.as_str())),
        Json::Array(elements) => elements.retain(
            |element| !matches!(element, Json::String(text) if keys.contains(&text.as_str())),
        ),
        _ => return Err(invalid_parameter("cannot delete from scalar")),
    }
    Ok(json.to_string())
}

enum Edit {
    Delete,
    Set { new: Json, creates: bool },
    Insert { new: Json, after: bool },
}

fn edit(text: &str, path: &Array, edit: Edit) -> Result<String> {
    let (path, mut json) = (&one_dimension(path)?.elements, text.parse()?);
    if is_scalar(&json) {
        return Err(invalid_parameter("cannot change a path in a scalar"));
    }
    let only_changes = matches!(edit, Edit::Delete | Edit::Set { creates: false, .. });
    if !(only_changes && matches!(text, "[]" | "{}")) {
        edit_at(&mut json, path, edit)?;
    }
    Ok(json.to_string())
}

fn edit_at(json: &mut Json, path: &[Value], edit: Edit) -> Result<()> {
    let [step, rest @ ..] = path else { return Ok(()) };
    let null = || SqlState::NULL_NOT_ALLOWED.error("a path element is null");
    let step = text_or_null(step).ok_or_else(null)?;
    match json {
        Json::Object(members) => match (members.iter().position(|(key, _)| key == step), edit) {
            (Some(at), edit) if !rest.is_empty() => edit_at(&mut members[at].1, rest, edit)?,
            (Some(at), Edit::Delete) => drop(members.remove(at)),
            (Some(at), Edit::Set { new, .. }) => members[at].1 = new,
            (Some(_), Edit::Insert { .. }) => {
                return Err(invalid_parameter("cannot replace existing key"));
            }
            (None, Edit::Set { new, creates: true } | Edit::Insert { new, .. })
                if rest.is_empty() =>
            {
                members.push((step.to_owned(), new));
                *json = Json::object(std::mem::take(members));
            }
            (None, _) => {}
        },
        Json::Array(elements) => {
            let not_integer = || {
                SqlState::INVALID_TEXT.error(format!("path element is not an integer: \"{step}\""))
            };
            let (index, length) =
                (i64::from(index_of(step).ok_or_else(not_integer)?), elements.len() as i64);
            let index = if index < 0 { index + length } else { index };
            let at = index.clamp(0, length) as usize;
            match ((0..length).contains(&index), edit) {
                (true, edit) if !rest.is_empty() => edit_at(&mut elements[at], rest, edit)?,
                (true, Edit::Delete) => drop(elements.remove(at)),
                (true, Edit::Set { new, .. }) => elements[at] = new,
                (true, Edit::Insert { new, after }) => {
                    elements.insert(at + usize::from(after), new)
                }
                (false, Edit::Set { new, creates: true } | Edit::Insert { new, .. })
                    if rest.is_empty() =>
                {
                    elements.insert(at, new)
                }
                (false, _) => {}
            }
        }
        _ => {}
    }
    Ok(())
}

fn strip_nulls(json: Json) -> Json {
    match json {
        Json::Array(elements) => Json::Array(elements.into_iter().map(strip_nulls).collect()),
        Json::Object(members) => {
            let kept = members.into_iter().filter(|(_, value)| *value != Json::Null);
            Json::Object(kept.map(|(key, value)| (key, strip_nulls(value))).collect())
        }
        scalar => scalar,
    }
}

/// `margin` is a newline and the indentation of the line that the value starts on.
fn pretty(json: &Json, margin: &str) -> String {
    let inner = format!("{margin}    ");
    let element = |element| format!("{inner}{}", pretty(element, &inner));
    let member = |(key, value): &(String, Json)| {
        format!("{inner}{}: {}", Json::String(key.clone()), pretty(value, &inner))
    };
    match json {
        Json::Array(all) => {
            format!("[{}{margin}]", Vec::from_iter(all.iter().map(element)).join(","))
        }
        Json::Object(all) => {
            format!("{{{}{margin}}}", Vec::from_iter(all.iter().map(member)).join(","))
        }
        scalar => scalar.to_string(),
    }
}
