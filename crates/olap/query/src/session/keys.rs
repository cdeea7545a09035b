//! Checks the keys of temporary tables. They have no index, so each check is a query.

use sql::{EDITED, STAGED, Shape};
use types::{Error, Result, SqlState, Value};

use super::Session;
use crate::temporary::Temporary;

pub const UNIQUE_VIOLATION: SqlState = SqlState(*b"23505");

impl Session {
    /// Makes it the session's, and checks its keys.
    pub(super) async fn keep(&mut self, name: &str, table: Temporary) -> Result<()> {
        let shape = table.shape.clone();
        self.temporaries.set(STAGED, None);
        self.temporaries.set(name, Some(table));
        for key in &shape.keys {
            let mut duplicates = self.start_own_query(&Shape::duplicates(name, key)?).await?;
            if duplicates.skip(None, &mut self.output).await? > 0 {
                return Err(duplicate(name, key));
            }
        }
        Ok(())
    }

    /// The first row that repeats a key, or else the one that `error` has kept from following them.
    pub(super) async fn first_violation(
        &mut self,
        name: &str,
        table: &Temporary,
        error: Error,
    ) -> Result<(usize, Error)> {
        let mut first = (table.rows(), error);
        self.temporaries.set(EDITED, Some(table.to_edit_in_row_store()));
        for key in &table.shape.keys {
            let mut rows = self.start_own_query(&table.shape.first_duplicate(key)?).await?;
            if let [Value::Int8(row)] = rows.only_row(&mut self.output).await?[..]
                && (row as usize) < first.0
            {
                first = (row as usize, duplicate(name, key));
            }
        }
        Ok(first)
    }

    /// PostgreSQL checks each row as it is updated. So if one row takes the key that another gives up, it
    /// is the order of its plan that decides whether the statement fails.
    pub(super) async fn check_no_key_is_passed_on(
        &mut self,
        shape: &Shape,
        versions: Temporary,
    ) -> Result<()> {
        self.temporaries.set(EDITED, Some(versions));
        for key in &shape.keys {
            let mut passed = self.start_own_query(&shape.passed_key(key)?).await?;
            if passed.skip(None, &mut self.output).await? > 0 {
                return Err(Error::unsupported(format!(
                    "an UPDATE that gives a row of a temporary table the key ({}) that another had",
                    key.join(", ")
                )));
            }
        }
        self.temporaries.set(EDITED, None);
        Ok(())
    }
}

fn duplicate(table: &str, key: &[String]) -> Error {
    let key = key.join(", ");
    UNIQUE_VIOLATION
        .error(format!("duplicate key value violates unique constraint on {table} ({key})"))
}
