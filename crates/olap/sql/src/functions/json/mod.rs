//! `json` and `jsonb`. Both are held as text, so taking one apart only needs to find a part's ends.

mod build;
mod jsonb;
mod node;
mod path;
pub mod record;
mod search;

use types::{Array, Error, PgType, Result, SqlState, Value};

use super::text::text_or_null;
use super::{Call, Declared, Function, Table, functions};
pub use jsonb::write_sortable;
use node::{Kind, Node};

const TEXT: Declared = Declared::Exact(PgType::Text);

/// What both types have. `$open` makes a [`Node`] of a value.
macro_rules! accessors {
    ($table:ident, $ty:ident, $open:path, $member:path, $element:path, $typeof:literal, $length:literal,
     $keys:literal, $elements:literal, $elements_text:literal, $each:literal, $each_text:literal,
     $path:literal, $path_text:literal) => {{
        const OWN: Declared = Declared::Exact(PgType::$ty);
        functions! { $table, call;
            "->"(json: $ty, key: Text) -> $ty = $member($open(json)?, key).map(Node::json);
            "->>"(json: $ty, key: Text) -> Text = $member($open(json)?, key).and_then(Node::text);
            "->"(json: $ty, index: Int4) -> $ty = $element($open(json)?, index).map(Node::json);
            "->>"(json: $ty, index: Int4) -> Text =
                $element($open(json)?, index).and_then(Node::text);
            "#>"(json: $ty, path: TextArray) -> $ty = match $open(json)? {
                // PostgreSQL keeps the space before a scalar, if that is all there is.
                whole if path.elements.is_empty() && whole.is_scalar() => Some(json.trim_ascii_end()),
                whole => whole.at(&path.elements).map(Node::json),
            };
            "#>>"(json: $ty, path: TextArray) -> Text = match $open(json)? {
                whole if path.elements.is_empty() && whole.is_scalar() && whole.kind() != Kind::String =>
                    whole.text().map(|_| json.trim_ascii_end().into()),
                whole => whole.at(&path.elements).and_then(Node::text),
            };
            #[total] $typeof(json: $ty) -> Text = Node::new(json).kind().name();
            $length(json: $ty) -> Int4 = expect($open(json)?, Kind::Array)?.parts().count() as i32;
            #[set] $keys(json: $ty) -> Text = rows($open(json)?, Kind::Object, |key, _| key)?;
            #[set_of(&[("value", OWN)])] $elements(json: $ty) -> $ty =
                rows($open(json)?, Kind::Array, |_, value| as_json(value))?;
            #[set_of(&[("value", TEXT)])] $elements_text(json: $ty) -> Text =
                rows($open(json)?, Kind::Array, |_, value| as_text(value))?;
            #[set_of(&[("key", TEXT), ("value", OWN)])] $each(json: $ty) -> Any =
                rows($open(json)?, Kind::Object, |k, v| Value::Record(vec![k, as_json(v)]))?;
            #[set_of(&[("key", TEXT), ("value", TEXT)])] $each_text(json: $ty) -> Any =
                rows($open(json)?, Kind::Object, |k, v| Value::Record(vec![k, as_text(v)]))?;
        }
        let variadic = |result, kernel| Function::new(vec![OWN, TEXT], result, kernel).variadic();
        $table.add(&[$path], variadic(OWN, |call| at_path(call, $open, as_json)));
        $table.add(&[$path_text], variadic(TEXT, |call| at_path(call, $open, as_text)));
    }};
}

pub fn register(table: &mut Table) {
    build::register(table);
    jsonb::register(table);
    search::register(table);
    accessors!(
        table,
        Json,
        open_json,
        Node::member,
        Node::element,
        "json_typeof",
        "json_array_length",
        "json_object_keys",
        "json_array_elements",
        "json_array_elements_text",
        "json_each",
        "json_each_text",
        "json_extract_path",
        "json_extract_path_text"
    );
    accessors!(
        table,
        Jsonb,
        open_jsonb,
        Node::only_member,
        jsonb_element,
        "jsonb_typeof",
        "jsonb_array_length",
        "jsonb_object_keys",
        "jsonb_array_elements",
        "jsonb_array_elements_text",
        "jsonb_each",
        "jsonb_each_text",
        "jsonb_extract_path",
        "jsonb_extract_path_text"
    );
}

fn open_json(json: &str) -> Result<Node<'_>> {
    // PostgreSQL fails on some escapes, but only in the functions that decode them.
    if json.contains("\\u") && json.parse::<types::text::Json>().is_err() {
        return Err(Error::unsupported("taking apart json that is not valid as jsonb"));
    }
    Ok(Node::new(json))
}

fn open_jsonb(json: &str) -> Result<Node<'_>> {
    Ok(Node::new(json))
}

/// A scalar of `jsonb` is also an array of itself.
fn jsonb_element(node: Node, index: i32) -> Option<Node> {
    if node.is_scalar() { matches!(index, 0 | -1).then_some(node) } else { node.element(index) }
}

fn invalid_parameter(message: impl Into<String>) -> Error {
    SqlState::INVALID_PARAMETER_VALUE.error(message)
}

fn expect(node: Node, kind: Kind) -> Result<Node> {
    let mismatch = || format!("expected a JSON {}, not a JSON {}", kind.name(), node.kind().name());
    if node.kind() == kind { Ok(node) } else { Err(invalid_parameter(mismatch())) }
}

fn as_json(node: Node) -> Value {
    Value::Text(node.json().to_owned())
}

fn as_text(node: Node) -> Value {
    node.text().map_or(Value::Null, |text| Value::Text(text.into_owned()))
}

/// A row for each element or member, made of its key and its value.
fn rows(node: Node, kind: Kind, row: fn(Value, Node) -> Value) -> Result<Array> {
    let parts = expect(node, kind)?.parts();
    Ok(Array::list(
        parts.map(|(key, value)| row(key.map_or(Value::Null, as_text), value)).collect(),
    ))
}

fn at_path(
    call: &Call,
    open: fn(&str) -> Result<Node<'_>>,
    result: fn(Node) -> Value,
) -> Result<datafusion::arrow::array::ArrayRef> {
    call.each_row(|arguments| {
        let node = text_or_null(&arguments[0]).map(open).transpose()?;
        Ok(node.and_then(|node| node.at(&arguments[1..])).map_or(Value::Null, result))
    })
}
