//! What an administrator has stored for a session, which the session cannot change: what is logged, and its time limit.
//!
//! PostgreSQL lets only a superuser store any of these, also for a role's own self.

use std::str::FromStr;
use std::time::Duration;

use types::{Result, SqlState};

use super::Stored;
use super::settings::{is_on, parse_milliseconds};

const TIME_LIMIT: &str = "tidemark.time_limit";

const NAMES: [&str; 8] = [
    TIME_LIMIT,
    "log_connections",
    "log_disconnections",
    "log_duration",
    "log_min_duration_statement",
    "log_min_error_statement",
    "log_parameter_max_length",
    "log_statement",
];

#[derive(Clone, Copy)]
pub struct Oversight {
    pub time_limit: Option<Duration>,
    pub logs_connections: bool,
    pub logs_disconnections: bool,
    pub logs_statements: bool,
    /// Of temporary tables.
    pub logs_changes: bool,
    pub logs_durations: bool,
    pub logs_slower_than: Option<Duration>,
    pub logs_failed_statements: bool,
    pub parameter_bytes_max: usize,
}

impl Oversight {
    pub fn governs(name: &str) -> bool {
        NAMES.contains(&name)
    }

    /// PostgreSQL has checked all values but the time limit's.
    pub fn of(stored: &Stored) -> Result<Oversight> {
        let [limit, connections, disconnections, durations, slow, errors, parameters, statements] =
            NAMES.map(|name| {
                stored.session.get(name).or(stored.server.get(name)).map_or("", |it| it.trim())
            });
        let is_among =
            |value: &str, words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(value));
        let time_limit = if limit.is_empty() { Some(0) } else { parse_milliseconds(limit) };
        let time_limit = time_limit.ok_or_else(|| {
            SqlState::INVALID_PARAMETER_VALUE.error(format!(
                "the stored {TIME_LIMIT} is \"{limit}\", and must look like 30s or 5min"
            ))
        })?;
        Ok(Oversight {
            time_limit: (time_limit > 0).then(|| Duration::from_millis(time_limit)),
            // On 18 it may list the stages of a login.
            logs_connections: !is_among(connections, &["", "off", "false", "no", "0", "f", "n"]),
            logs_disconnections: is_on(disconnections),
            logs_statements: is_among(statements, &["all"]),
            logs_changes: is_among(statements, &["ddl", "mod"]),
            logs_durations: is_on(durations),
            logs_slower_than: parse_milliseconds(slow).map(Duration::from_millis),
            logs_failed_statements: !is_among(errors, &["log", "fatal", "panic"]),
            parameter_bytes_max: bytesize::ByteSize::from_str(parameters)
                .map_or(usize::MAX, |it| it.0 as usize),
        })
    }
}
