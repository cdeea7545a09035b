//! Reads ahead of the session that applies, which would otherwise wait in turn for each page that the cache lacks.
//!
//! Other sessions look up the rows that a batch will change, and the places of its new rows in each index.
//! They change nothing, and whatever fails there is left for the applying session to meet.

use std::collections::HashSet;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::process::Child;

use super::messages::{Row, Value};
use super::statements::{BY_INDEX, Script, each_row, find_row, sent};
use super::tables::Table;
use crate::server::{Server, run};

/// Fewer rows are not worth a message.
const ROWS_MIN: usize = 8;

/// The applying session may hold the lock, and be waiting for these.
const NEVER_WAITING: &str = "SET lock_timeout = '20ms';";
const IN_INDEX_ORDER: &str = "SET enable_bitmapscan = off; SET enable_sort = off;";

/// A script for each session.
pub struct Lookups(Vec<Script>);

impl Lookups {
    pub fn new(sessions: usize) -> Lookups {
        Lookups(Vec::from_iter((0..sessions).map(|_| Script::default())))
    }

    pub fn find(&mut self, table: &Table, rows: &[&Row]) {
        self.add(table, rows, &find_row(table), |place| table.columns[place].key.is_some());
    }

    /// A new entry goes after the last with its key. The search must not go on beyond that key, nor be repeated for it:
    /// it would pass over all the rows that the applying session has yet to commit.
    pub fn make_room(&mut self, table: &Table, rows: &[&Row]) {
        for index in &table.indexes {
            let mut seen = HashSet::new();
            let rows = rows.iter().copied();
            let rows = Vec::from_iter(
                rows.filter(|&row| seen.insert(Vec::from_iter(index.iter().map(|it| &row[*it])))),
            );
            let Some((last, leading)) = index.split_last() else { continue };
            let (name, value) = (&table.columns[*last].name, sent(table, *last));
            let equals =
                |it: &usize| format!("{} = {} AND ", table.columns[*it].name, sent(table, *it));
            let query = format!(
                "SELECT FROM ONLY {} WHERE {}{name} BETWEEN {value} AND {value} ORDER BY {name} DESC LIMIT 1",
                table.name,
                String::from_iter(leading.iter().map(equals))
            );
            self.add(table, &rows, &query, |place| index.contains(&place));
        }
    }

    fn add(
        &mut self,
        table: &Table,
        rows: &[&Row],
        query: &str,
        is_needed: impl Fn(usize) -> bool,
    ) {
        if rows.len() < ROWS_MIN {
            return;
        }
        let body = format!(
            "#variable_conflict use_column
             BEGIN PERFORM count(*) FROM {}, LATERAL ({query}) tidemark_found; RETURN false;
             EXCEPTION WHEN OTHERS THEN RETURN false; END",
            each_row(table)
        );
        let shares = rows.chunks(rows.len().div_ceil(self.0.len()));
        for (script, rows) in self.0.iter_mut().zip(shares) {
            let needed = |(place, value)| if is_needed(place) { value } else { &Value::Null };
            let rows = rows.iter().map(|row| row.iter().enumerate().map(needed));
            // A row that is too long for this is too long for the applying session, which says so.
            let _ = script.call_for_all(table, body.clone(), rows);
        }
    }

    pub fn take(&mut self) -> Vec<String> {
        self.0.iter_mut().map(Script::take_read_only).collect()
    }
}

pub struct Readers(Vec<Child>);

impl Readers {
    pub async fn start(copy: &Server, settings: &str, sessions: usize) -> Result<Readers> {
        let settings = format!("{settings} {BY_INDEX} {IN_INDEX_ORDER} {NEVER_WAITING}");
        let start = async |_| run(copy.psql(&[])?, &settings).await;
        try_join_all((0..sessions).map(start)).await.map(Readers)
    }

    pub async fn run(self, scripts: Vec<String>) -> Result<Readers> {
        let read = async |(session, script): (Child, String)| match script.is_empty() {
            true => Ok(session),
            false => run(session, &script).await.context("cannot read ahead"),
        };
        try_join_all(self.0.into_iter().zip(scripts).map(read)).await.map(Readers)
    }
}
