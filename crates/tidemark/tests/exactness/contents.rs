//! Tables as text, so that any two sources can be compared.

use std::collections::{BTreeMap, BTreeSet};

use base::Lsn;
use testkit::{connect, patiently};
use tokio_postgres::{Client, SimpleQueryMessage};

const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2";

const TABLES: &str = "
    SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind::text = ANY ($1) AND relpersistence = 'p' AND relispopulated";

/// Enough of a row to recognise it by.
const SHOWN_CHARACTERS_MAX: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableName {
    pub database: String,
    pub schema: String,
    pub name: String,
}

#[derive(Debug, Default, PartialEq)]
pub struct Rows {
    pub columns: Vec<String>,
    /// Sorted.
    pub rows: Vec<Vec<Option<String>>>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Contents(pub BTreeMap<TableName, Rows>);

impl Rows {
    pub async fn query(client: &Client, query: &str) -> Result<Rows, tokio_postgres::Error> {
        let mut result = Rows::default();
        for message in client.simple_query(query).await? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    result.columns = columns.iter().map(|it| it.name().to_owned()).collect()
                }
                SimpleQueryMessage::Row(row) => {
                    result.rows.push((0..row.len()).map(|at| row.get(at).map(Into::into)).collect())
                }
                _ => {}
            }
        }
        result.rows.sort();
        Ok(result)
    }

    /// A few of the values and rows that differ.
    pub fn differences(&self, expected: &Rows) -> Vec<String> {
        let shorten = |text: String| text.chars().take(SHOWN_CHARACTERS_MAX).collect();
        if self.columns != expected.columns {
            return vec![format!("columns {:?}, expected {:?}", self.columns, expected.columns)];
        }
        let only_in = |one: &'_ Rows, other: &Rows| -> Vec<_> {
            one.rows.iter().filter(|row| other.rows.binary_search(row).is_err()).cloned().collect()
        };
        let (extra, missing) = (only_in(self, expected), only_in(expected, self));
        let counts = format!("{} rows, expected {}", self.rows.len(), expected.rows.len());
        let extra = extra.iter().take(3).map(|row| shorten(format!("extra {row:?}")));
        let missing = missing.iter().take(3).map(|row| shorten(format!("missing {row:?}")));
        std::iter::once(counts).chain(extra).chain(missing).collect()
    }
}

impl TableName {
    pub fn quoted(&self) -> String {
        format!("\"{}\".\"{}\"", self.schema, self.name)
    }
}

pub async fn connect_to(url: &str, database: &str) -> Client {
    let server = url.strip_suffix("postgres").expect("the URL names the database postgres");
    connect(&format!("{server}{database}")).await
}

impl Contents {
    /// Each table's own rows with their addresses, from a PostgreSQL that nothing writes to.
    pub async fn with_addresses(url: &str) -> Contents {
        let mut contents = Contents::default();
        for row in connect(url).await.query(DATABASES, &[]).await.unwrap() {
            let database: String = row.get(0);
            let client = connect_to(url, &database).await;
            for row in client.query(TABLES, &[&["r", "m"].as_slice()]).await.unwrap() {
                let database = database.clone();
                let table = TableName { database, schema: row.get(0), name: row.get(1) };
                let query = format!("SELECT ctid, * FROM ONLY {}", table.quoted());
                contents.0.insert(table, Rows::query(&client, &query).await.unwrap());
            }
        }
        contents
    }

    /// What `SELECT *` gives for each table of one database.
    pub async fn of_database(client: &Client) -> Contents {
        let mut contents = Contents::default();
        for row in client.query(TABLES, &[&["r", "m", "p"].as_slice()]).await.unwrap() {
            let table = TableName { database: String::new(), schema: row.get(0), name: row.get(1) };
            let rows = Rows::query(client, &format!("SELECT * FROM {}", table.quoted())).await;
            contents.0.insert(table, rows.unwrap());
        }
        contents
    }

    /// The same tables from another server.
    pub async fn read_again(&self, client: &Client, at: Lsn) -> Contents {
        let mut contents = Contents::default();
        for table in self.0.keys() {
            let query = format!("SELECT * FROM {}", table.quoted());
            let rows = patiently(&query, Rows::query(client, &query)).await;
            let rows = rows.unwrap_or_else(|error| panic!("{query} at {at}: {error:?}"));
            contents.0.insert(table.clone(), rows);
        }
        contents
    }

    pub fn assert_same_as(&self, expected: &Contents, at: Lsn) {
        let tables: BTreeSet<_> = self.0.keys().chain(expected.0.keys()).collect();
        let difference = |table: &TableName| match (self.0.get(table), expected.0.get(table)) {
            (Some(found), Some(expected)) if found == expected => None,
            (Some(found), Some(expected)) => {
                Some(format!("\n{table:?}: {}", found.differences(expected).join("\n    ")))
            }
            (found, _) => Some(format!("\n{table:?} exists: {}, wrongly", found.is_some())),
        };
        let differences: String = tables.into_iter().filter_map(difference).collect();
        assert!(differences.is_empty(), "the tables differ at {at}:{differences}");
    }
}
