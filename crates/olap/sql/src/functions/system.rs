//! Functions of the session, and of no table.

use types::time::{MICROS_PER_DAY, split_timestamp};
use types::{Array, Error, PgType, Result, TimeTz, Value};

use super::{Call, Declared, Function, Table, functions};
use crate::plan::Scalar;

pub fn register(table: &mut Table) {
    functions! { table, call;
        "tidemark_position"() -> Text = call.session.whole().position.as_str();
        "now" | "transaction_timestamp" | "current_timestamp"() -> Timestamptz = call.session.whole().transaction_start;
        "statement_timestamp"() -> Timestamptz = call.session.whole().statement_start;
        "localtimestamp"() -> Timestamp = local_now(call);
        "localtime"() -> Time = local_now(call).rem_euclid(MICROS_PER_DAY);
        "current_date"() -> Date = split_timestamp(local_now(call)).0 as i32;
        "current_time"() -> TimeTz = TimeTz {
            micros: local_now(call).rem_euclid(MICROS_PER_DAY),
            seconds_west: -call.session.zone.offset_at(call.session.whole().transaction_start),
        };
        "current_user" | "current_role" | "user"() -> Name = call.session.by("role").user.as_str();
        "session_user"() -> Name = call.session.whole().login.as_str();
        "current_database" | "current_catalog"() -> Name = call.session.whole().database.as_str();
        "current_schema"() -> Name = call.session.by("search_path").search_path.first().map(String::as_str);
        "version"() -> Text = format!("PostgreSQL {} (Tidemark's analytic endpoint)", setting(call, "server_version")?);
        "current_setting"(name: Text) -> Text = setting(call, name)?;
        "current_setting"(name: Text, missing_ok: Bool) -> Text = match setting(call, name) {
            Err(_) if missing_ok && name.contains('.') => None,
            found => Some(found?),
        };
        "pg_backend_pid"() -> Int4 = call.session.whole().process;
        #[volatile] "pg_cancel_backend"(process: Int4) -> Bool = signal(call, process, false)?;
        #[volatile] "pg_terminate_backend"(process: Int4) -> Bool = signal(call, process, true)?;
        "pg_is_in_recovery"() -> Bool = false;
    }
    // No lock can have been taken here, but connection pools send it.
    let unlock = |_, _: &PgType| {
        Ok(Scalar::constant(
            Value::Text(String::new()),
            PgType::Printed(types::NamedType::other(2278, "void")),
        ))
    };
    table.add(
        &["pg_advisory_unlock_all"],
        Function::expanding(vec![], Declared::Exact(PgType::Text), unlock),
    );
    let schemas = super::kernel!(|call| (with_implicit: Bool) {
        let session = call.session.by("search_path");
        if session.has_temporary_schema && with_implicit {
            Err(Error::unsupported("the name of the session's temporary schema"))?;
        }
        let path = &session.search_path;
        let implicit = (with_implicit && !path.iter().any(|s| s == "pg_catalog")).then(|| "pg_catalog".to_owned());
        Array::list(implicit.into_iter().chain(path.iter().cloned()).map(Value::Text).collect())
    });
    table.add(
        &["current_schemas"],
        Function::new(
            vec![Declared::Exact(PgType::Bool)],
            Declared::ArrayOf(&PgType::Name),
            schemas,
        ),
    );
    table.add(
        &["pg_typeof"],
        Function::expanding(vec![Declared::Any], Declared::Exact(PgType::Text), |_, _| {
            Err(Error::internal("only the binder knows the names of types"))
        }),
    );
}

/// The result of `pg_typeof`. The value stays in it, since it may hold an aggregate or fail.
pub fn type_named(value: Scalar, name: String) -> Scalar {
    let regtype = PgType::Printed(types::NamedType::other(2206, "regtype"));
    let name = Scalar::constant(Value::Text(name), regtype.clone());
    let kernel = |call: &Call| call.each_row(|mut arguments| Ok(arguments.remove(0)));
    Scalar::total("pg_typeof", kernel, vec![name, value], regtype)
}

fn signal(call: &Call, process: i32, terminates: bool) -> Result<bool> {
    call.session.whole().backends.as_ref().map_or(Ok(false), |all| all.signal(process, terminates))
}

fn local_now(call: &Call) -> i64 {
    call.session.zone.to_local(call.session.whole().transaction_start)
}

fn setting<'a>(call: &Call<'a>, name: &str) -> Result<&'a str> {
    match (name.to_ascii_lowercase().as_str(), &call.session.by(name).settings) {
        ("timezone", _) => Ok(call.session.zone.name()),
        (name, all) => all
            .get(name)
            .map(String::as_str)
            .ok_or_else(|| Error::unsupported(format!("the setting \"{name}\""))),
    }
}
