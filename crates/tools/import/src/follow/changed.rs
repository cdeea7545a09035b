//! Records, with each batch, which rows the source has changed. They are compared again before writers are let in.
//!
//! The keys come from the source's messages, and not from the statements that apply them, whose work they check.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;

use super::messages::{Value, Verb};
use super::tables::Table;
use crate::server::literal;

#[derive(Default)]
pub struct Changed<'a>(BTreeMap<&'a str, Rows>);

#[derive(Default)]
struct Rows {
    keys: HashSet<String>,
    /// Inserts less deletes.
    growth: i64,
    /// No keys tell which: the table has none, or was truncated.
    are_unknown: bool,
}

impl<'a> Changed<'a> {
    pub fn add(&mut self, table: &'a Table, verb: Verb, key: Option<&str>) {
        let rows = self.0.entry(&table.name).or_default();
        rows.growth += i64::from(verb == Verb::Insert) - i64::from(verb == Verb::Delete);
        match key {
            Some(key) if !rows.keys.contains(key) => _ = rows.keys.insert(key.to_owned()),
            Some(_) => {}
            None => rows.are_unknown = true,
        }
    }

    pub fn truncate(&mut self, table: &'a Table) {
        self.0.entry(&table.name).or_default().are_unknown = true;
    }

    /// Statements for before the batch's step. A batch is known by the number of changes before it.
    pub fn record(self) -> String {
        let insert = |(name, Rows { keys, growth, are_unknown }): (&str, Rows)| {
            let count = keys.len();
            let keys = match are_unknown {
                true => "NULL".to_owned(),
                false => format!("$keys${}$keys$", Vec::from_iter(keys).join("\n")),
            };
            format!(
                "INSERT INTO tidemark_import.changed
                 SELECT {}, changes, {growth}, {count}, {keys} FROM tidemark_import.progress;\n",
                literal(name)
            )
        };
        self.0.into_iter().map(insert).collect()
    }
}

/// The row's key as a row of `VALUES`, on one line and in ASCII. A long value that is unchanged comes from the `old` row.
pub fn key_of(table: &Table, row: &[Value], old: &[Value]) -> Option<String> {
    let mut key = String::new();
    for (place, _) in table.columns.iter().enumerate().filter(|(_, it)| it.key.is_some()) {
        let value = row.get(place).filter(|it| **it != Value::Unchanged).or(old.get(place));
        let Some(Value::Text(text)) = value else { return None };
        key += if key.is_empty() { "(E'" } else { ",E'" };
        for &byte in text {
            match byte.is_ascii_alphanumeric() || b" -:.+_@".contains(&byte) {
                true => key.push(byte.into()),
                false => write!(key, "\\x{byte:02x}").expect("a string takes any text"),
            }
        }
        key.push('\'');
    }
    (!key.is_empty()).then(|| key + ")")
}
