//! Turns the source's changes into SQL.
//!
//! Each form of change is a temporary function, so it is planned once, and runs as its table's owner.
//! One statement calls those for many rows, in the source's order.

use std::collections::{BTreeSet, HashMap};
use std::mem::take;

use anyhow::{Context, Result, ensure};

use super::Stopped;
use super::messages::{Change, Value, Verb};
use super::tables::{Column, Key, Table};
use crate::server::{AS_STORED, literal, printing};

/// Text that only a type's input function converts. A user may have made any cast from `text` itself.
const RAW_TYPE: &str = "
    CREATE TYPE pg_temp.raw;
    CREATE FUNCTION pg_temp.raw_in(cstring) RETURNS pg_temp.raw IMMUTABLE STRICT LANGUAGE internal AS 'textin';
    CREATE FUNCTION pg_temp.raw_out(pg_temp.raw) RETURNS cstring IMMUTABLE STRICT LANGUAGE internal AS 'textout';
    CREATE TYPE pg_temp.raw (INPUT = pg_temp.raw_in, OUTPUT = pg_temp.raw_out, LIKE = text, CATEGORY = 'S');\n";

/// A longer row is sent in pieces, since its hexadecimal might not fit in a statement.
const CALL_BYTES_MAX: usize = 16 << 20;
const PIECE_BYTES: usize = 1 << 20;
/// A row becomes one value, and PostgreSQL has none of a gigabyte.
const ROW_BYTES_MAX: usize = 1023 << 20;

/// For one session.
#[derive(Default)]
pub struct Script {
    tables: HashMap<u32, Table>,
    /// The number of each function that it has, by its body.
    functions: HashMap<String, usize>,
    statements: String,
    /// The rows of the next statement, and the functions that they call.
    calls: Vec<String>,
    called: BTreeSet<usize>,
    pub bytes: usize,
}

impl Script {
    pub fn new(tables: Vec<Table>) -> Script {
        Script {
            tables: tables.into_iter().map(|it| (it.oid, it)).collect(),
            statements: RAW_TYPE.to_owned(),
            ..Script::default()
        }
    }

    pub fn change(&mut self, change: &Change) -> Result<()> {
        let table = self.tables.get(&change.table).context("a change is of an unknown table")?;
        let mut arguments = Arguments::default();
        let body = body(table, change, &mut arguments);
        let elements = arguments.elements;
        ensure!(elements.len() <= ROW_BYTES_MAX, Stopped::LongRow(table.name.clone()));
        let function = self.function(body, &table.owner.clone());
        self.call(function, &elements);
        Ok(())
    }

    /// By `DELETE`, since `TRUNCATE` would wait for every reader, and could not leave out a table that refers to these.
    pub fn truncate(&mut self, tables: &[u32]) -> Result<()> {
        for oid in tables {
            let table = self.tables.get(oid).context("an unknown table is truncated")?;
            let body = format!("BEGIN DELETE FROM ONLY {}; RETURN false; END", table.name);
            let function = self.function(body, &table.owner.clone());
            self.call(function, &[]);
        }
        Ok(())
    }

    fn function(&mut self, body: String, owner: &str) -> usize {
        let next = self.functions.len();
        *self.functions.entry(body).or_insert_with_key(|body| {
            self.statements += &format!(
                "CREATE FUNCTION pg_temp.change{next}(pg_temp.raw[]) RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS {};
                 ALTER FUNCTION pg_temp.change{next} OWNER TO {owner};
                 REVOKE ALL ON FUNCTION pg_temp.change{next} FROM PUBLIC;\n",
                literal(body)
            );
            next
        })
    }

    fn call(&mut self, function: usize, elements: &[u8]) {
        if elements.len() > CALL_BYTES_MAX {
            return self.call_in_pieces(function, elements);
        }
        let call = format!("({function},'{}')", hexadecimal(elements));
        self.bytes += call.len();
        self.calls.push(call);
        self.called.insert(function);
    }

    fn call_in_pieces(&mut self, function: usize, elements: &[u8]) {
        self.end_calls();
        self.statements +=
            "CREATE TEMP TABLE pieces (place int, piece bytea); COPY pg_temp.pieces FROM STDIN;\n";
        for (place, piece) in elements.chunks(PIECE_BYTES).enumerate() {
            self.statements += &format!("{place}\t\\\\x{}\n", hexadecimal(piece));
        }
        self.statements += "\\.\n";
        self.bytes += 2 * elements.len();
        self.statements += &format!(
            "SELECT FROM pg_temp.pieces HAVING pg_temp.change{function}({}); DROP TABLE pg_temp.pieces;\n",
            as_array("string_agg(piece, '' ORDER BY place)")
        );
    }

    pub fn take(&mut self) -> String {
        self.end_calls();
        self.bytes = 0;
        take(&mut self.statements)
    }

    /// Values travel as hexadecimal, so that no encoding is converted and `psql` reads nothing into them.
    fn end_calls(&mut self) {
        if self.calls.is_empty() {
            return;
        }
        let branch = |number| format!(" WHEN {number} THEN pg_temp.change{number}(arguments)");
        self.statements += &format!(
            "SELECT FROM (SELECT number, {}
                          FROM (VALUES {}) sent (number, elements)) calls (number, arguments)
             WHERE CASE number{} END;\n",
            as_array("decode(elements, 'hex')"),
            take(&mut self.calls).join(","),
            String::from_iter(take(&mut self.called).into_iter().map(branch))
        );
    }
}

/// `hex::encode` builds its string a character at a time.
fn hexadecimal(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("each byte has two digits");
    String::from_utf8(digits).expect("digits are ASCII")
}

fn as_array(elements: &str) -> String {
    format!("('{{' || convert_from({elements}, getdatabaseencoding()) || '}}')::pg_temp.raw[]")
}

/// An array of text, without its braces.
#[derive(Default)]
struct Arguments {
    elements: Vec<u8>,
    count: usize,
}

impl Arguments {
    /// Gives the expression by which a function reads it.
    fn text(&mut self, value: &Value) -> String {
        self.elements.extend((self.count > 0).then_some(b','));
        self.count += 1;
        if let Value::Text(text) = value {
            self.elements.push(b'"');
            for &byte in text {
                self.elements.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
                self.elements.push(byte);
            }
            self.elements.push(b'"');
        } else {
            self.elements.extend(b"NULL");
        }
        format!("$1[{}]", self.count)
    }

    fn typed(&mut self, column: &Column, value: &Value) -> String {
        format!("{}::{}", self.text(value), column.r#type)
    }
}

fn body(table: &Table, change: &Change, arguments: &mut Arguments) -> String {
    let name = &table.name;
    let (mut columns, mut values) = (Vec::new(), Vec::new());
    let (mut settings, mut same_identities) = (Vec::new(), String::new());
    for (column, value) in table.columns.iter().zip(&change.new) {
        columns.push(&*column.name);
        if let Value::Unchanged = value {
            values.push(format!("tidemark_old.{}", column.name));
            continue;
        }
        let value = arguments.typed(column, value);
        match column.is_always_identity {
            true => same_identities += &format!(" AND {} = {value}", column.name),
            false => settings.push(format!("{} = {value}", column.name)),
        }
        values.push(value);
    }
    let insert = match (columns.join(", "), values.join(", ")) {
        (columns, _) if columns.is_empty() => format!("INSERT INTO {name} SELECT"),
        (columns, values) => {
            format!("INSERT INTO {name} ({columns}) OVERRIDING SYSTEM VALUE SELECT {values}")
        }
    };
    let (find, row) = match change.verb {
        Verb::Insert => Default::default(),
        _ => one_row(table, change.old.as_ref().unwrap_or(&change.new), arguments),
    };
    let attempts = match change.verb {
        Verb::Insert => vec![insert],
        Verb::Delete => vec![format!("DELETE FROM ONLY {name} WHERE {row}")],
        Verb::Update => {
            let settings = settings.join(", ");
            let update = format!("UPDATE ONLY {name} SET {settings} WHERE {row}{same_identities}");
            let replace = format!(
                "WITH tidemark_old AS (DELETE FROM ONLY {name} WHERE {row} RETURNING *) {insert} FROM tidemark_old"
            );
            Vec::from_iter((!settings.is_empty()).then_some(update).into_iter().chain([replace]))
        }
    };
    let (name, count) = (literal(name), "tidemark_change.touched");
    let attempt =
        |it| format!("IF {count} = 0 THEN {it}; GET DIAGNOSTICS {count} = ROW_COUNT; END IF;\n");
    format!(
        "#variable_conflict use_column
         <<tidemark_change>> DECLARE place tid; touched bigint := 0;
         BEGIN {find} {} IF {count} = 1 THEN RETURN false; END IF;
               RAISE 'the copy of % has % rows for one that the source has changed', {name}, {count}; END",
        String::from_iter(attempts.iter().map(attempt))
    )
}

/// Gives the statements that find it, and a condition that then holds for it alone.
///
/// With no key, a row is compared by its text: some types have no `=`, and some take other values for equal.
fn one_row(table: &Table, old: &[Value], arguments: &mut Arguments) -> (String, String) {
    let has_key = table.columns.iter().any(|column| column.key.is_some());
    let mut conditions = "true".to_owned();
    for (column, value) in table.columns.iter().zip(old) {
        let name = &column.name;
        if let Some(Key { equals, cast }) = &column.key {
            let value = arguments.typed(column, value);
            conditions += &format!(" AND {name}{cast} {equals} {value}{cast}");
        } else if !has_key {
            conditions += &format!(
                " AND CASE WHEN num_nulls({name}) = 0 THEN concat({name}) END IS NOT DISTINCT FROM {}::text COLLATE \"C\"",
                arguments.text(value)
            );
        }
    }
    match has_key {
        true => (String::new(), conditions),
        false => {
            let find = format!("SELECT ctid FROM ONLY {} WHERE {conditions} LIMIT 1", table.name);
            let find = format!("{} place := ({find}); {AS_STORED}", printing());
            (find, "ctid = tidemark_change.place".to_owned())
        }
    }
}
