//! Keeps the name of a column that is served under another name, or not at all, from being reused.
//!
//! SQL looks for an unknown name in the enclosing query, so `day IN (SELECT day FROM closed)` would hold
//! for every row once `closed.day` is renamed. A field that no file has would be no better, since it reads
//! as null. So a *stand-in* is a struct that the engine [fails to read](StandIn). The error shows its member's
//! name, which says what to do.
//!
//! `SELECT *` reads every field, so a name gets a stand-in only if it could mean something else.

use std::collections::HashSet;

use rows::Column;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Schema;
use super::schema::{ADDRESS_ID, ADVICE_IDS, OVERFLOW_IDS, PENDING_IDS};
use crate::cut::Group;

/// What DuckDB or Spark takes for a value of its own, if the table has no such field.
const ENGINES_NAMES: &str = "user session_user current_user current_role current_catalog current_schema \
    current_date current_time current_timestamp localtime localtimestamp rowid filename file_index \
    file_row_number _file _pos _deleted _spec_id _partition _row_id _last_updated_sequence_number \
    grouping__id";

/// Why an engine fails on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StandIn {
    /// It has the id of a hidden field that is no struct, and no other has that id. For Java's client.
    HiddenField,
    /// It has the address's id. DuckDB 1 can cast a text to a struct, and a number never.
    Address,
    /// No file has it, and it has its member twice. DuckDB 2 cannot make a null of such a type,
    /// whereas it would test the address for null without a cast.
    Malformed,
}

/// The ids of a malformed stand-in's members lie so far apart. A column's number is at most this.
const IDS_APART: i32 = 1600;

/// As the engine compares names.
fn folding(is_for_duckdb: bool) -> fn(&str) -> String {
    if is_for_duckdb { str::to_ascii_lowercase } else { str::to_lowercase }
}

/// The table's columns that no field is named after, and whose names are among those `in_use`.
pub fn given_up<'a, 'b>(
    schema: &Schema,
    table: &'a rows::Table,
    in_use: impl Iterator<Item = &'b str>,
    is_for_duckdb: bool,
) -> Vec<&'a Column> {
    let folded = folding(is_for_duckdb);
    let json = schema.to_json();
    let names =
        json["fields"].as_array().into_iter().flatten().filter_map(|it| it["name"].as_str());
    let mut taken: HashSet<_> = names.map(folded).collect();
    let mut absent =
        Vec::from_iter(table.all_columns().filter(|it| taken.insert(folded(&it.name))));
    if !absent.is_empty() {
        let in_use: HashSet<_> = in_use.chain(ENGINES_NAMES.split(' ')).map(folded).collect();
        absent.retain(|column| in_use.contains(&folded(&column.name)));
    }
    absent
}

/// The schema as JSON, with a stand-in for each of the `absent` columns.
///
/// This fails with a column's name if the files have too few hidden fields.
pub fn with_stand_ins<'a>(
    schema: &Schema,
    table: &rows::Table,
    groups: &[&Group],
    absent: &[&'a Column],
    kind: StandIn,
) -> Result<Value, &'a str> {
    let (mut json, folded) = (schema.to_json(), folding(kind != StandIn::HiddenField));
    let Some(fields) = json["fields"].as_array_mut() else { return Ok(json) };

    let hides_overflow = |number: i16| {
        let own = schema.fields.iter().find(|field| field.id == i32::from(number));
        own.is_some_and(|own| own.kind.can_overflow()) && !schema.has_overflow(number)
    };
    let is_spare = |&number: &i16| {
        let mut files = groups.iter().flat_map(|group| group.files.iter());
        hides_overflow(number)
            && absent.iter().all(|column| column.number != number)
            && files.all(|file| file.statistics.column(number).is_some())
    };
    let spare = table.columns.iter().map(|column| column.number).filter(is_spare);
    let mut spare = [ADDRESS_ID].into_iter().chain(spare.map(|it| OVERFLOW_IDS + i32::from(it)));

    for column in absent {
        let (name, number) = (&column.name, i32::from(column.number));
        // A file that lacks the column's own overflow field lacks the column, so null is right there.
        let own = hides_overflow(column.number).then_some(OVERFLOW_IDS + number);
        let first = ADVICE_IDS + number;
        let (id, members) = match kind {
            StandIn::HiddenField => {
                (own.or_else(|| spare.next()).ok_or(name.as_str())?, vec![first])
            }
            StandIn::Address => (ADDRESS_ID, vec![first]),
            StandIn::Malformed => (first + 2 * IDS_APART, vec![first, first + IDS_APART]),
        };
        let twins = table.all_columns().filter(|it| folded(&it.name) == folded(name));
        let ids = twins.flat_map(|it| [0, PENDING_IDS].map(|first| first + i32::from(it.number)));
        let served = ids.filter_map(|id| fields.iter().find(|it| it["id"] == id)?["name"].as_str());
        let advice = match &*Vec::from_iter(served).join(" or ") {
            "" => format!("{name} is not stored, so leave it out of the query"),
            others => format!("{name} is served as {others}, so leave {name} out of the query"),
        };
        let member = |id| json!({"id": id, "name": advice, "type": "int", "required": false});
        let kind =
            json!({"type": "struct", "fields": Vec::from_iter(members.into_iter().map(member))});
        fields.push(json!({"id": id, "name": name, "type": kind, "required": false}));
    }
    Ok(json)
}
