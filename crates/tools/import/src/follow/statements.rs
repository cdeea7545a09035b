//! Turns the source's changes into SQL.
//!
//! Each form of change is a temporary function, so it is planned once, and runs as its table's owner.
//! It takes one row, or a set of rows that are changed alike. One statement calls many of those in turn.

use std::collections::{BTreeSet, HashMap};
use std::mem::take;

use anyhow::{Result, ensure};

use super::Stopped;
use super::messages::{Change, Row, Value, Verb};
use super::proofs::APPLYING;
use super::tables::{Column, Table};
use crate::server::{AS_STORED, literal, printing};

/// Text that only a type's input function converts. A user may have made any cast from `text` itself.
const RAW_TYPE: &str = "
    CREATE TYPE pg_temp.raw;
    CREATE FUNCTION pg_temp.raw_in(cstring) RETURNS pg_temp.raw IMMUTABLE STRICT LANGUAGE internal AS 'textin';
    CREATE FUNCTION pg_temp.raw_out(pg_temp.raw) RETURNS cstring IMMUTABLE STRICT LANGUAGE internal AS 'textout';
    CREATE TYPE pg_temp.raw (INPUT = pg_temp.raw_in, OUTPUT = pg_temp.raw_out, LIKE = text, CATEGORY = 'S');\n";

/// A table that was empty when it was planned would be scanned for each change, however it grew.
pub const BY_INDEX: &str = "SET enable_seqscan = off; SET enable_memoize = off; SET jit = off; \
    SET plan_cache_mode = force_generic_plan;";

/// A set of rows is split at this size.
const SET_BYTES: usize = 256 << 10;
const STATEMENT_BYTES: usize = 1 << 20;
/// An update has a form for each choice of its long values. Beyond so many, all are dropped.
const FUNCTIONS_MAX: usize = 10_000;
/// A longer row is sent in pieces, since its hexadecimal might not fit in a statement.
const CALL_BYTES_MAX: usize = 16 << 20;
const PIECE_BYTES: usize = 1 << 20;
/// A row becomes one value, and PostgreSQL has none of a gigabyte.
const ROW_BYTES_MAX: usize = 1023 << 20;

/// For one session.
#[derive(Default)]
pub struct Script {
    /// The number of each function that it has, by its body.
    functions: HashMap<String, usize>,
    definitions: String,
    statements: String,
    /// The rows of the next statement, and the functions that they call.
    calls: Vec<String>,
    called: BTreeSet<usize>,
    bytes: usize,
}

impl Script {
    pub fn change(&mut self, table: &Table, change: &Change) -> Result<()> {
        let mut arguments = Arguments::default();
        let body = body(table, change, &mut arguments);
        let function = self.function(body, table);
        self.call(table, function, &arguments.elements)
    }

    /// Each row has all columns, and no key is there twice. Updates keep their keys, and the same long values.
    pub fn change_all(&mut self, table: &Table, verb: Verb, rows: &[&Row]) -> Result<()> {
        let Some(first) = rows.first() else { return Ok(()) };
        self.call_for_all(table, body_for_all(table, verb, first), rows.iter().map(|it| it.iter()))
    }

    /// The function's `body` reads the rows by [`each_row`] and [`sent`].
    pub fn call_for_all<'a>(
        &mut self,
        table: &Table,
        body: String,
        rows: impl Iterator<Item = impl Iterator<Item = &'a Value>>,
    ) -> Result<()> {
        let function = self.function(body, table);
        let (mut rows, mut arguments) = (rows.peekable(), Arguments::default());
        while let Some(row) = rows.next() {
            row.for_each(|value| arguments.push(value));
            if arguments.elements.len() >= SET_BYTES || rows.peek().is_none() {
                self.call(table, function, &take(&mut arguments).elements)?;
            }
        }
        Ok(())
    }

    /// By `DELETE`, since `TRUNCATE` would wait for every reader, and could not leave out a table that refers to this.
    pub fn truncate(&mut self, table: &Table) -> Result<()> {
        let body = format!("BEGIN DELETE FROM ONLY {}; RETURN false; END", table.name);
        let function = self.function(body, table);
        self.call(table, function, &[])
    }

    fn function(&mut self, body: String, Table { name, owner, .. }: &Table) -> usize {
        let next = self.functions.len();
        if next == 0 {
            self.definitions += "DISCARD TEMP;";
            self.definitions += RAW_TYPE;
        }
        *self.functions.entry(body).or_insert_with_key(|body| {
            self.definitions += &format!(
                "CREATE FUNCTION pg_temp.change{next}(pg_temp.raw[]) RETURNS bool SECURITY DEFINER
                     SET {APPLYING} = {} LANGUAGE plpgsql AS {};
                 ALTER FUNCTION pg_temp.change{next} OWNER TO {owner};
                 REVOKE ALL ON FUNCTION pg_temp.change{next} FROM PUBLIC;\n",
                literal(name),
                literal(body)
            );
            next
        })
    }

    fn call(&mut self, table: &Table, function: usize, elements: &[u8]) -> Result<()> {
        ensure!(elements.len() <= ROW_BYTES_MAX, Stopped::LongRow(table.name.clone()));
        if elements.len() > CALL_BYTES_MAX {
            self.call_in_pieces(function, elements);
            return Ok(());
        }
        let call = format!("({function},'{}')", hexadecimal(elements));
        self.bytes += call.len();
        self.calls.push(call);
        self.called.insert(function);
        if self.bytes >= STATEMENT_BYTES {
            self.end_calls();
        }
        Ok(())
    }

    fn call_in_pieces(&mut self, function: usize, elements: &[u8]) {
        self.end_calls();
        self.statements +=
            "CREATE TEMP TABLE pieces (place int, piece bytea); COPY pg_temp.pieces FROM STDIN;\n";
        for (place, piece) in elements.chunks(PIECE_BYTES).enumerate() {
            self.statements += &format!("{place}\t\\\\x{}\n", hexadecimal(piece));
        }
        self.statements += "\\.\n";
        self.statements += &format!(
            "SELECT FROM pg_temp.pieces HAVING pg_temp.change{function}({}); DROP TABLE pg_temp.pieces;\n",
            as_array("string_agg(piece, '' ORDER BY place)")
        );
    }

    pub fn take(&mut self) -> String {
        self.end_calls();
        if self.functions.len() > FUNCTIONS_MAX {
            self.functions.clear();
        }
        take(&mut self.definitions) + &take(&mut self.statements)
    }

    /// As [`Script::take`], but whatever the functions call can change nothing.
    pub fn take_read_only(&mut self) -> String {
        self.end_calls();
        match take(&mut self.statements) {
            calls if calls.is_empty() => self.take(),
            calls => format!("{} BEGIN READ ONLY; {calls} ROLLBACK;", self.take()),
        }
    }

    /// Values travel as hexadecimal, so that no encoding is converted and `psql` reads nothing into them.
    fn end_calls(&mut self) {
        if self.calls.is_empty() {
            return;
        }
        self.bytes = 0;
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
    fn push(&mut self, value: &Value) {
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
    }

    /// Gives the expression by which a function reads it.
    fn text(&mut self, value: &Value) -> String {
        self.push(value);
        format!("$1[{}]", self.count)
    }

    fn typed(&mut self, column: &Column, value: &Value) -> String {
        format!("{}::{}", self.text(value), column.r#type)
    }
}

/// For `FROM`: where each row begins among a function's arguments.
pub fn each_row(table: &Table) -> String {
    format!(
        "generate_series(0, cardinality($1) - 1, {}) tidemark_sent (place)",
        table.columns.len()
    )
}

/// That row's value of a column.
pub fn sent(table: &Table, column: usize) -> String {
    format!("$1[tidemark_sent.place + {}]::{}", column + 1, table.columns[column].r#type)
}

/// A query for the place of the table's row with that row's key. A join could be planned the other way round.
pub fn find_row(table: &Table) -> String {
    let equals = |(place, column): (usize, &Column)| column.equals(&sent(table, place));
    let conditions = String::from_iter(table.columns.iter().enumerate().filter_map(equals));
    format!("SELECT ctid FROM ONLY {} tidemark_rows WHERE true{conditions} OFFSET 0", table.name)
}

fn body_for_all(table: &Table, verb: Verb, first: &Row) -> String {
    let (name, rows) = (&table.name, each_row(table));
    let list = |each: &dyn Fn(usize, &Column) -> Option<String>| {
        let columns = table.columns.iter().enumerate();
        Vec::from_iter(columns.filter_map(|(place, column)| each(place, column))).join(", ")
    };
    let found = format!(
        "{rows}, LATERAL ({}) tidemark_found (place) WHERE tidemark_target.ctid = tidemark_found.place",
        find_row(table)
    );
    let statement = match verb {
        Verb::Insert => format!(
            "INSERT INTO {name} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {rows}",
            list(&|_, column| Some(column.name.clone())),
            list(&|place, _| Some(sent(table, place)))
        ),
        Verb::Delete => format!("DELETE FROM ONLY {name} tidemark_target USING {found}"),
        Verb::Update => format!(
            "UPDATE ONLY {name} tidemark_target SET {} FROM {found}",
            list(&|place, column| {
                let is_set = column.key.is_none() && first[place] != Value::Unchanged;
                is_set.then(|| format!("{} = {}", column.name, sent(table, place)))
            })
        ),
    };
    let count = format!("cardinality($1) / {}", table.columns.len());
    format!(
        "#variable_conflict use_column
         <<tidemark_change>> DECLARE touched bigint;
         BEGIN {statement}; GET DIAGNOSTICS touched = ROW_COUNT; IF touched = {count} THEN RETURN false; END IF;
               RAISE 'the copy of % has % rows for % that the source has changed', {}, touched, {count}; END",
        literal(name)
    )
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
        if column.key.is_some() {
            conditions.extend(column.equals(&arguments.typed(column, value)));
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
