//! The trace that a statement leaves: lines in the node's log, totals, and metrics.
//!
//! What a client wrote is logged in quotes and with escapes, so that it cannot pass for a line or a field.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use sql::Statement;
use tokio::time::Instant;
use types::{Error, Value};

use super::Session;
use super::portal::Parameters;
use super::queries::milliseconds;
use crate::metrics::METRICS;
use crate::sessions::{Occupant, shortened};
use crate::statistics::Cost;

/// Of a failed statement. Anybody can make one fail.
const FAILED_BYTES_MAX: usize = 8 << 10;

/// A statement as a client has sent it.
pub struct Request {
    pub text: Arc<str>,
    /// As they are logged.
    parameters: Option<String>,
}

/// From a statement's first message to its last.
pub struct Record {
    pub request: Arc<Request>,
    began: Instant,
    cpu_before: Duration,
    is_logged: bool,
}

struct Who<'a>(&'a Occupant);

impl fmt::Display for Who<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Occupant { key, identity, client, activity, .. } = self.0;
        write!(
            f,
            "pid={} user={:?} database={:?} client={} application={:?}",
            key.process,
            identity.user_name,
            identity.database_name,
            client.address,
            activity.lock().application
        )
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "statement={:?}", self.text)?;
        self.parameters.iter().try_for_each(|it| write!(f, " parameters={it:?}"))
    }
}

impl Session {
    pub(super) fn begin_record(&mut self, text: Arc<str>) {
        self.begin_record_of(Request { text, parameters: None }.into());
    }

    /// Also lists the statement in `pg_stat_activity`.
    pub(super) fn begin_record_of(&mut self, request: Arc<Request>) {
        let (occupant, now) = (&self.seat.occupant, super::now());
        let mut activity = occupant.activity.lock();
        (activity.state, activity.query) = ("active".into(), shortened(&request.text));
        (activity.state_change, activity.query_start) = (now, Some(now));
        activity.transaction_start.get_or_insert(now);
        let (began, cpu_before) = (Instant::now(), occupant.memory.cpu_time());
        self.record = Some(Record { request, began, cpu_before, is_logged: false });
        self.output.cost = Cost::default();
    }

    pub(super) fn record_parameters(&mut self, parameters: &Parameters) {
        let rules = &self.oversight;
        let is_wanted =
            rules.logs_statements || rules.logs_changes || rules.logs_slower_than.is_some();
        let Some(Record { request, .. }) = self.record.as_mut().filter(|_| is_wanted) else {
            return;
        };
        let print = |(index, (ty, value)): (usize, &(_, Value))| {
            let mut text = String::new();
            let shown = match value {
                Value::Null => "NULL".to_owned(),
                _ if types::text::print(value, ty, self.settings.zone(), &mut text).is_err() => {
                    "?".to_owned()
                }
                _ => {
                    let kept = &text[..text.floor_char_boundary(rules.parameter_bytes_max)];
                    let more = if kept.len() < text.len() { "..." } else { "" };
                    format!("'{}{more}'", kept.replace('\'', "''"))
                }
            };
            format!("${} = {shown}", index + 1)
        };
        let is_shown = !parameters.is_empty() && rules.parameter_bytes_max > 0;
        let parameters =
            is_shown.then(|| Vec::from_iter(parameters.iter().enumerate().map(print)).join(", "));
        *request = Request { text: request.text.clone(), parameters }.into();
    }

    /// Before it has any effect, so that a statement that never ends is in the log too.
    pub(super) fn log_statement(&mut self, statement: &Statement) {
        let rules = &self.oversight;
        let is_wanted = rules.logs_statements
            || rules.logs_changes && matches!(statement, Statement::Change(_));
        if let Some(record) = self.record.as_mut().filter(|it| is_wanted && !it.is_logged) {
            tracing::info!("begins: {} {}", Who(&self.seat.occupant), record.request);
            record.is_logged = true;
        }
    }

    pub(super) fn end_record(&mut self, error: Option<&Error>) {
        let (occupant, rules) = (&self.seat.occupant, &self.oversight);
        let Some(Record { request, began, cpu_before, .. }) = self.record.take() else {
            return error.into_iter().for_each(|it| log_error(occupant, it, ""));
        };
        let cost = Cost {
            time: began.elapsed(),
            cpu: occupant.memory.cpu_time().saturating_sub(cpu_before),
            has_failed: error.is_some(),
            ..std::mem::take(&mut self.output.cost)
        };
        METRICS.statement_seconds.observe(cost.time.as_secs_f64());
        METRICS.statement_cpu_seconds.inc_by(cost.cpu.as_secs_f64());
        if let Some(error) = error {
            // Nobody has asked for this line, and a constant may be a password.
            let statement = rules.logs_failed_statements.then(|| {
                format!(" statement={:?}", sql::without_constants(&request.text, FAILED_BYTES_MAX))
            });
            log_error(occupant, error, &statement.unwrap_or_default());
        }
        let is_slow = rules.logs_slower_than.is_some_and(|it| cost.time >= it);
        if is_slow || rules.logs_durations || rules.logs_statements {
            let Cost { rows, bytes, .. } = cost;
            let [time, cpu, wait] = [cost.time, cost.cpu, cost.wait].map(milliseconds);
            let position = cost.position.map(|it| format!(" position={it}"));
            let fallback = cost.fallback.as_ref().map(|it| format!(" fallback={it:?}"));
            let statement = is_slow.then(|| format!(" {request}"));
            let more = String::from_iter([position, fallback, statement].into_iter().flatten());
            tracing::info!(
                "ends: {} duration_ms={time} cpu_ms={cpu} wait_ms={wait} rows={rows} bytes_sent={bytes}{more}",
                Who(occupant)
            );
        }
        // As in PostgreSQL. What is no statement at all may be a password in the wrong place.
        if !error.is_some_and(|it| it.code == types::SqlState::SYNTAX_ERROR) {
            self.server.statistics.note(&occupant.identity, &request.text, &cost);
        }
    }

    pub(super) fn log_connection(&self) {
        if self.oversight.logs_connections {
            tracing::info!("connects: {}", Who(&self.seat.occupant));
        }
    }
}

fn log_error(occupant: &Occupant, Error { code, message, .. }: &Error, statement: &str) {
    let message = sql::complaint_without_constants(message, FAILED_BYTES_MAX);
    tracing::info!(
        "fails: {} sqlstate={:?} message={message:?}{statement}",
        Who(occupant),
        code.as_str()
    );
}

/// Also for a client that leaves, or vanishes, in the middle of a statement.
impl Drop for Session {
    fn drop(&mut self) {
        if self.record.is_some() && !std::thread::panicking() {
            self.end_record(Some(
                &types::SqlState::CONNECTION_FAILURE.error("the client has gone"),
            ));
        }
        if self.oversight.logs_disconnections {
            let lasted = Duration::from_micros(
                (super::now() - self.seat.occupant.start).max(0).cast_unsigned(),
            );
            tracing::info!(
                "disconnects: {} duration_ms={}",
                Who(&self.seat.occupant),
                milliseconds(lasted)
            );
        }
    }
}
