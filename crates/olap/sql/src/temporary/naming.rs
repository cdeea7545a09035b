//! The names that PostgreSQL gives to a table's indexes and sequences. No other relation can have them.

use types::{Error, SqlState};

const NAME_BYTES_MAX: usize = 63;

pub fn duplicate_relation(name: &str) -> Error {
    SqlState(*b"42P07").error(format!("relation \"{name}\" already exists"))
}

/// Such as `table_a_b_key`, or `table_a_b_key1` if that is taken. As `ChooseRelationName`.
pub fn choose_name(
    table: &str,
    columns: &[String],
    label: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let mut parts: Vec<String> = vec![];
    for column in columns {
        parts.push(numbered(
            |number| format!("{column}{number}"),
            |it| parts.iter().any(|own| own == it),
        ));
    }
    let parts = parts.join("_");
    numbered(|number| shortened(table, &parts, &format!("{label}{number}")), is_taken)
}

fn numbered(name: impl Fn(&str) -> String, is_taken: impl Fn(&str) -> bool) -> String {
    let numbers = std::iter::once(String::new()).chain((1u64..).map(|it| it.to_string()));
    numbers.map(|it| name(&it)).find(|it| !is_taken(it)).unwrap_or_default()
}

/// The longer of the first two gives way.
fn shortened(table: &str, columns: &str, label: &str) -> String {
    let joint = if columns.is_empty() { "" } else { "_" };
    let (mut first, mut second) = (table.len(), columns.len());
    while first + joint.len() + second + 1 + label.len() > NAME_BYTES_MAX {
        *(if first > second { &mut first } else { &mut second }) -= 1;
    }
    let table = &table[..table.floor_char_boundary(first)];
    format!("{table}{joint}{}_{label}", &columns[..columns.floor_char_boundary(second)])
}
