//! The columns of `pg_stat_activity` and `pg_stat_statements` on the analytic endpoint.

use std::collections::BTreeMap;

use types::{PgType, Value};

use super::Neighbours;
use super::others::Answer;
use crate::sessions::Listed;
use crate::statistics::{Entry, Key};
use crate::tables::Identity;

/// Who may see a column of another role's row.
#[derive(Clone, Copy, PartialEq)]
pub enum Seen {
    ByAll,
    ByOwner,
}
use Seen::*;

pub struct Column<R>(pub &'static str, pub PgType, Seen, fn(&R, &Names) -> Value);

/// The role's and the database's.
pub struct Names<'a>(&'a str, &'a str);

pub static ACTIVITY_COLUMNS: [Column<Listed>; 18] = [
    Column("datid", PgType::Oid, ByAll, |it, _| Value::Oid(it.who.database)),
    Column("datname", PgType::Name, ByAll, |_, names| text(names.1)),
    Column("pid", PgType::Int4, ByAll, |it, _| Value::Int4(it.process.cast_signed())),
    Column("usesysid", PgType::Oid, ByAll, |it, _| Value::Oid(it.who.role)),
    Column("usename", PgType::Name, ByAll, |_, names| text(names.0)),
    Column("application_name", PgType::Text, ByAll, |it, _| text(&it.activity.application)),
    Column("client_addr", PgType::Text, ByOwner, |it, _| text(&it.client.address.to_string())),
    Column("client_port", PgType::Int4, ByOwner, |it, _| {
        it.client.port.map_or(Value::Null, |port| Value::Int4(port.into()))
    }),
    Column("backend_start", PgType::TIMESTAMPTZ, ByOwner, |it, _| Value::Int8(it.start)),
    Column("xact_start", PgType::TIMESTAMPTZ, ByOwner, |it, _| {
        moment(it.activity.transaction_start)
    }),
    Column("query_start", PgType::TIMESTAMPTZ, ByOwner, |it, _| moment(it.activity.query_start)),
    Column("state_change", PgType::TIMESTAMPTZ, ByOwner, |it, _| {
        Value::Int8(it.activity.state_change)
    }),
    Column("wait_event_type", PgType::Text, ByOwner, |it, _| {
        it.activity.wait.as_ref().map_or(Value::Null, |_| text("Tidemark"))
    }),
    Column("wait_event", PgType::Text, ByOwner, |it, _| {
        it.activity.wait.as_deref().map_or(Value::Null, text)
    }),
    Column("state", PgType::Text, ByOwner, |it, _| text(&it.activity.state)),
    Column("query", PgType::Text, ByOwner, |it, _| text(&it.activity.query)),
    Column("backend_type", PgType::Text, ByOwner, |_, _| text("client backend")),
    Column("node", PgType::Text, ByAll, |it, _| text(&it.node)),
];

/// Those of PostgreSQL's that mean something here, and then its own.
pub static STATEMENT_COLUMNS: [Column<(Key, Entry)>; 19] = [
    Column("userid", PgType::Oid, ByAll, |(_, it), _| Value::Oid(it.who.role)),
    Column("dbid", PgType::Oid, ByAll, |(_, it), _| Value::Oid(it.who.database)),
    Column("toplevel", PgType::Bool, ByAll, |_, _| Value::Bool(true)),
    Column("queryid", PgType::Int8, ByOwner, |((.., id), _), _| Value::Int8(*id)),
    Column("query", PgType::Text, ByOwner, |(_, it), _| text(&it.query)),
    Column("calls", PgType::Int8, ByAll, |(_, it), _| count(it.calls)),
    Column("total_exec_time", PgType::Float8, ByAll, |(_, it), _| Value::Float8(it.time)),
    Column("min_exec_time", PgType::Float8, ByAll, |(_, it), _| Value::Float8(it.time_min)),
    Column("max_exec_time", PgType::Float8, ByAll, |(_, it), _| Value::Float8(it.time_max)),
    Column("mean_exec_time", PgType::Float8, ByAll, |(_, it), _| {
        Value::Float8(it.time / it.calls as f64)
    }),
    Column("stddev_exec_time", PgType::Float8, ByAll, |(_, it), _| {
        let [mean, mean_square] = [it.time, it.squares].map(|sum| sum / it.calls as f64);
        Value::Float8((mean_square - mean * mean).max(0.0).sqrt())
    }),
    Column("rows", PgType::Int8, ByAll, |(_, it), _| count(it.rows)),
    Column("usename", PgType::Name, ByAll, |_, names| text(names.0)),
    Column("datname", PgType::Name, ByAll, |_, names| text(names.1)),
    Column("total_cpu_time", PgType::Float8, ByAll, |(_, it), _| Value::Float8(it.cpu)),
    Column("total_wait_time", PgType::Float8, ByAll, |(_, it), _| Value::Float8(it.wait)),
    Column("bytes_sent", PgType::Int8, ByAll, |(_, it), _| count(it.bytes)),
    Column("errors", PgType::Int8, ByAll, |(_, it), _| count(it.errors)),
    Column("fallbacks", PgType::Int8, ByAll, |(_, it), _| count(it.fallbacks)),
];

fn text(text: &str) -> Value {
    Value::Text(text.to_owned())
}

fn moment(micros: Option<i64>) -> Value {
    micros.map_or(Value::Null, Value::Int8)
}

fn count(count: u64) -> Value {
    Value::Int8(count.cast_signed())
}

impl Neighbours {
    /// Column by column.
    pub(super) fn activity_in(&self, answers: Vec<Answer>) -> Vec<Vec<Value>> {
        let all = Vec::from_iter(answers.into_iter().flat_map(|it| it.sessions));
        self.values(&ACTIVITY_COLUMNS, &all, |it| &it.who)
    }

    pub(super) fn statements_in(&self, answers: Vec<Answer>) -> Vec<Vec<Value>> {
        let mut all = BTreeMap::<Key, Entry>::new();
        for (key, entry) in answers.into_iter().flat_map(|it| it.statements) {
            all.entry(key).and_modify(|sum| sum.add(&entry)).or_insert(entry);
        }
        self.values(&STATEMENT_COLUMNS, &Vec::from_iter(all), |(_, it)| &it.who)
    }

    fn values<R>(
        &self,
        columns: &[Column<R>],
        rows: &[R],
        who: fn(&R) -> &Identity,
    ) -> Vec<Vec<Value>> {
        let is_open = Vec::from_iter(rows.iter().map(|it| self.sees_all_of(who(it).role)));
        let column = |Column(name, _, seen, value): &Column<R>| {
            Vec::from_iter(rows.iter().zip(&is_open).map(|(row, is_open)| {
                let (role, database) = who(row).names(&self.catalog);
                match *name {
                    _ if *is_open || *seen == ByAll => value(row, &Names(role, database)),
                    "query" => text("<insufficient privilege>"),
                    _ => Value::Null,
                }
            }))
        };
        columns.iter().map(column).collect()
    }
}
