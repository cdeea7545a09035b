//! Runs pgbench's scripts, with one round trip a statement, as `pgbench -M prepared` does.
//!
//! pgbench itself cannot change its rate during a run, and while one of its clients prepares a
//! statement, the others of that thread stand still with their locks. It also has no loop, so
//! `\while` is added here for TPC-C's order lines and districts.

use std::collections::HashMap;
use std::error::Error;
use std::fmt::Write;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use rand::rngs::SmallRng;
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Statement};

use crate::expression::Expression;

pub type Variables = HashMap<String, Value>;

enum Step {
    Set(&'static str, Expression),
    /// Goes to that step unless the condition holds.
    Unless(Expression, usize),
    GoTo(usize),
    Sql {
        statement: usize,
        parameters: Vec<String>,
        sets_variables: bool,
    },
}

pub struct Script {
    steps: Vec<Step>,
    statements: Vec<String>,
}

impl Script {
    pub fn parse(text: &'static str) -> Result<Script> {
        let (mut steps, mut statements) = (Vec::new(), Vec::new());
        let (mut open, mut sql) = (Vec::new(), String::new());
        for line in text.lines().filter(|line| !line.starts_with("--")) {
            let (command, rest) = line.split_once(' ').unwrap_or((line, ""));
            let expression = |text| Expression::parse(text).context(line);
            match command {
                "\\set" => {
                    let (name, value) = rest.split_once(' ').context(line)?;
                    steps.push(Step::Set(name, expression(value)?));
                }
                "\\if" | "\\while" => {
                    open.push(steps.len());
                    steps.push(Step::Unless(expression(rest)?, 0));
                }
                "\\endif" | "\\endwhile" => {
                    let start = open.pop().context("a block ends that has not begun")?;
                    steps.extend((command == "\\endwhile").then_some(Step::GoTo(start)));
                    let end = steps.len();
                    let Step::Unless(_, target) = &mut steps[start] else { unreachable!() };
                    *target = end;
                }
                _ => {
                    writeln!(sql, "{}", line.trim_end_matches("\\gset"))?;
                    let sets_variables = line.ends_with("\\gset");
                    if sets_variables || line.ends_with(';') {
                        let (numbered, parameters) = number_variables(&std::mem::take(&mut sql));
                        steps.push(Step::Sql {
                            statement: statements.len(),
                            parameters,
                            sets_variables,
                        });
                        statements.push(numbered);
                    }
                }
            }
        }
        ensure!(open.is_empty() && sql.trim().is_empty(), "the script ends too soon");
        Ok(Script { steps, statements })
    }

    pub async fn prepare(&self, client: &Client) -> Result<Vec<Statement>> {
        Ok(futures::future::try_join_all(self.statements.iter().map(|sql| client.prepare(sql)))
            .await?)
    }

    pub async fn run(
        &self,
        client: &Client,
        prepared: &[Statement],
        variables: &mut Variables,
        rng: &mut SmallRng,
    ) -> Result<()> {
        let mut next = 0;
        while let Some(step) = self.steps.get(next) {
            next += 1;
            let number = |name: &str| match variables.get(name)? {
                Value::Number(number) => Some(*number),
                Value::Opaque(..) => None,
            };
            match step {
                Step::Set(name, expression) => {
                    let value = Value::Number(expression.value(&number, rng)?);
                    variables.insert((*name).to_owned(), value);
                }
                Step::Unless(condition, target) => {
                    if condition.value(&number, rng)? == 0.0 {
                        next = *target;
                    }
                }
                Step::GoTo(target) => next = *target,
                Step::Sql { statement, parameters, sets_variables } => {
                    let mut values = Vec::<&(dyn ToSql + Sync)>::new();
                    for name in parameters {
                        values.push(
                            variables.get(name).with_context(|| format!(":{name} is not set"))?,
                        );
                    }
                    let rows = client.query(&prepared[*statement], &values).await?;
                    if *sets_variables {
                        let [row] = &rows[..] else { bail!("\\gset got {} rows", rows.len()) };
                        for (at, column) in row.columns().iter().enumerate() {
                            variables.insert(column.name().to_owned(), row.try_get(at)?);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// Gives the statement with `$1` for its first `:name` and so on, and the names.
fn number_variables(mut sql: &str) -> (String, Vec<String>) {
    let (mut numbered, mut names) = (String::new(), Vec::new());
    while let Some((before, rest)) = sql.split_once(':') {
        let length = rest.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(rest.len());
        numbered += before;
        if let Some(cast) = rest.strip_prefix(':') {
            numbered += "::";
            sql = cast;
        } else {
            names.push(rest[..length].to_owned());
            numbered += &format!("${}", names.len());
            sql = &rest[length..];
        }
    }
    (numbered + sql, names)
}

#[derive(Clone, Debug)]
pub enum Value {
    /// Sent as text, so that it fits a parameter of any type.
    Number(f64),
    /// What the server gave, which can only be sent back as the same type.
    Opaque(Type, Vec<u8>),
}

impl FromSql<'_> for Value {
    fn from_sql(kind: &Type, raw: &[u8]) -> Result<Value, Box<dyn Error + Sync + Send>> {
        Ok(match *kind {
            Type::INT4 => Value::Number(i32::from_sql(kind, raw)?.into()),
            _ => Value::Opaque(kind.clone(), raw.to_vec()),
        })
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Value {
    fn to_sql(
        &self,
        wanted: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        match self {
            Value::Number(number) => write!(out, "{number}")?,
            Value::Opaque(kind, raw) if kind == wanted => out.extend_from_slice(raw),
            Value::Opaque(kind, _) => Err(format!("a {kind} is used as a {wanted}"))?,
        }
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        if matches!(self, Value::Number(_)) { Format::Text } else { Format::Binary }
    }

    to_sql_checked!();
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_cast_is_not_a_variable() {
        let (sql, names) = super::number_variables("SELECT :a_b::numeric * n::integer, :a");
        assert_eq!(sql, "SELECT $1::numeric * n::integer, $2");
        assert_eq!(names, ["a_b", "a"]);
    }
}
