//! Asks PostgreSQL and Tidemark the same queries, and compares the answers.
//!
//! The queries are in `crates/olap/sql/tests/sql/*.sql`, over the tables of `data.sql` beside that
//! directory. A statement is one line, and goes on over any indented lines that follow. A file needs
//! no expected results, since PostgreSQL gives them: names, types, text and error codes.
//! Rows are compared in order if the statement has `ORDER BY` in capitals. One that ends in
//! `-- refused` must fail with 0A000. A file whose name starts with `catalog_` needs a real cluster.

pub mod generate;
pub mod suite;
mod tally;
pub mod tpch;

use std::path::{Path, PathBuf};

use tokio_postgres::{Client, SimpleQueryMessage};

pub type Row = Vec<Option<String>>;

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Rows { columns: Vec<(String, u32)>, rows: Vec<Row> },
    Error { code: String, message: String },
}

/// Something that answers SQL.
pub trait Endpoint {
    fn ask(&mut self, sql: &str) -> impl Future<Output = Answer>;

    /// Called after statements that only the reference runs have changed the database.
    fn catch_up(&mut self, _reference: &Client) -> impl Future<Output = ()> {
        async {}
    }
}

impl Endpoint for &Client {
    async fn ask(&mut self, sql: &str) -> Answer {
        let answer = async {
            let statement = self.prepare(sql).await?;
            let columns =
                statement.columns().iter().map(|c| (c.name().to_owned(), c.type_().oid()));
            let rows =
                self.simple_query(sql).await?.into_iter().filter_map(|message| match message {
                    SimpleQueryMessage::Row(row) => {
                        Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect())
                    }
                    _ => None,
                });
            Ok(Answer::Rows { columns: columns.collect(), rows: rows.collect() })
        };
        answer.await.unwrap_or_else(|error: tokio_postgres::Error| {
            let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?}, on: {sql}"));
            Answer::Error {
                code: error.code().code().to_owned(),
                message: error.message().to_owned(),
            }
        })
    }
}

/// How `actual` differs from `expected`, if it does.
pub fn difference(sql: &str, expected: &Answer, actual: &Answer) -> Option<String> {
    difference_in(sql, sql.contains("ORDER BY"), expected, actual)
}

fn difference_in(
    sql: &str,
    is_in_order: bool,
    expected: &Answer,
    actual: &Answer,
) -> Option<String> {
    use Answer::{Error, Rows};
    let detail = match (expected, actual) {
        (Error { code: expected, .. }, Error { code, .. }) if expected == code => return None,
        (Rows { columns: expected, .. }, Rows { columns, .. }) if expected != columns => {
            format!("columns {expected:?}\n    but ours are {columns:?}")
        }
        (Rows { rows: expected, .. }, Rows { rows, .. }) => {
            let (mut expected, mut rows) = (expected.clone(), rows.clone());
            if !is_in_order {
                expected.sort();
                rows.sort();
            }
            let at = (0..expected.len().max(rows.len()))
                .find(|at| expected.get(*at) != rows.get(*at))?;
            let show = |rows: &[Row]| match rows.get(at) {
                Some(row) => row
                    .iter()
                    .map(|value| value.as_deref().unwrap_or("NULL"))
                    .collect::<Vec<_>>()
                    .join(" | "),
                None => "nothing".to_owned(),
            };
            format!(
                "row {at} of {}: {}\n    but of our {}: {}",
                expected.len(),
                show(&expected),
                rows.len(),
                show(&rows)
            )
        }
        _ => format!("{}\n    but we give {}", expected.summary(), actual.summary()),
    };
    Some(format!("{sql}\n    PostgreSQL gives {detail}"))
}

impl Answer {
    fn summary(&self) -> String {
        match self {
            Answer::Rows { rows, .. } => format!("{} rows", rows.len()),
            Answer::Error { code, message } => format!("{code}: {message}"),
        }
    }

    pub fn code(&self) -> Option<&str> {
        match self {
            Answer::Rows { .. } => None,
            Answer::Error { code, .. } => Some(code),
        }
    }
}

fn tests_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../olap/sql/tests")
}

/// The statements that make the tables which every script may read.
pub fn data() -> String {
    std::fs::read_to_string(tests_directory().join("data.sql")).expect("data.sql is readable")
}

/// All scripts, or those whose names contain `$TIDEMARK_SQL_ONLY`.
pub fn scripts() -> Vec<PathBuf> {
    let only = std::env::var("TIDEMARK_SQL_ONLY").unwrap_or_default();
    let entries = std::fs::read_dir(tests_directory().join("sql")).expect("the scripts are there");
    let mut paths: Vec<PathBuf> = entries.map(|entry| entry.expect("a script").path()).collect();
    paths
        .retain(|path| path.file_stem().is_some_and(|name| name.to_string_lossy().contains(&only)));
    paths.sort();
    paths
}

/// Gives the differences. Writes and its planner's switches go to `reference` alone, and any other `SET` to both.
pub async fn run_script(
    path: &Path,
    mut reference: &Client,
    ours: &mut impl Endpoint,
) -> Vec<String> {
    let text = std::fs::read_to_string(path).expect("the script is readable");
    let mut statements: Vec<String> = vec![];
    for line in text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with("--")) {
        match statements.last_mut() {
            Some(last) if line.starts_with([' ', ')']) => last.extend(["\n", line]),
            _ => statements.push(line.to_owned()),
        }
    }
    let (mut differences, mut changed) = (vec![], true);
    for sql in &statements {
        let verb = sql.split_whitespace().next().unwrap_or_default().to_lowercase();
        if ["create", "insert", "update", "delete", "alter", "drop", "analyze"]
            .contains(&verb.as_str())
            || sql.starts_with("set enable_")
        {
            reference
                .batch_execute(sql)
                .await
                .unwrap_or_else(|error| panic!("{error:?}, on: {sql}"));
            changed = true;
            continue;
        }
        if std::mem::take(&mut changed) {
            ours.catch_up(reference).await;
        }
        let expected = match sql.ends_with("-- refused") {
            true => Answer::Error { code: "0A000".to_owned(), message: "(refused)".to_owned() },
            false => crate::patiently(sql, reference.ask(sql)).await,
        };
        let found = difference(sql, &expected, &ours.ask(sql).await);
        differences.extend(
            found.map(|found| {
                format!("{}: {found}", path.file_name().unwrap_or_default().display())
            }),
        );
    }
    differences
}
