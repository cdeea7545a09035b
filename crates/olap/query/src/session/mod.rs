//! One client's session: its messages in order, and the state that they leave.

mod changes;
mod commands;
mod copy_in;
mod explain;
mod extended;
mod fallback;
mod fetch;
mod keys;
mod nans;
mod oversight;
mod portal;
mod queries;
mod record;
mod rows;
mod settings;
mod spool;
mod stored;
mod transaction;

use std::collections::{BTreeMap, HashMap};

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base::Lsn;
use futures::FutureExt;
use futures::future::OptionFuture;
use quota::{Stop, Work};
use sql::Statement;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use types::time::UNIX_EPOCH_MICROS;
use types::{Error, Result, SqlState};

use crate::engine::work::{apart, canceled, in_place};
use crate::metrics::count_error;
use crate::protocol::backend::{Output, Severity, Signal, TransactionStatus};
use crate::protocol::frontend::{Body, Input, MESSAGE_BYTES_MAX, Message, violation};
use crate::server::Server;
use crate::sessions::Seat;
use crate::temporary::{Room, Temporaries};
use extended::Prepared;
pub use oversight::Oversight;
use portal::Portal;
use record::Record;
pub use settings::{
    IDENTIFIER_BYTES_MAX, NO_ROLE, ROLE, SEARCH_PATH, Scattering, Settings, is_made_up, only_tunes,
};
pub use stored::Stored;
use transaction::Transaction;

/// Of a session's prepared statements, of its portals, and of its savepoints.
const NAMED_MAX: usize = 10_000;
/// Parsing this much takes a millisecond or so.
const QUICK_TEXT_BYTES_MAX: usize = 4096;
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(5);

const IDLE_IN_TRANSACTION: (SqlState, &str) =
    (SqlState::IDLE_IN_TRANSACTION, "idle-in-transaction");
const IDLE_SESSION: (SqlState, &str) = (SqlState(*b"57P05"), "idle-session");
const TRANSACTION_TIMEOUT: (SqlState, &str) = (SqlState(*b"25P04"), "transaction");

pub struct Session {
    server: Arc<Server>,
    seat: Seat,
    output: Output,
    settings: Settings,
    oversight: Oversight,
    /// Of the statement that is under way.
    record: Option<Record>,
    /// The catalog whose layer of the server's they have.
    settings_from: std::sync::Weak<::rows::Catalog>,
    /// A current catalog has had the stored settings that the session began with.
    are_settings_confirmed: bool,
    /// The values that the client has been told of.
    reported: BTreeMap<&'static str, String>,
    /// From a transaction's first message to its end, whether or not it had a `BEGIN`.
    transaction: Option<Transaction>,
    statements: HashMap<String, Arc<Prepared>>,
    function_literals: sql::FunctionLiterals,
    /// See [`sql::Invalidations::of_session`].
    invalidations: u64,
    /// It has prepared a statement that may have `'now'` in it.
    may_keep_clock: bool,
    /// Cursors too.
    portals: HashMap<String, Portal>,
    temporaries: Temporaries,
    room: Room,
    /// While the client sends rows.
    copy_in: Option<copy_in::CopyIn>,
    /// When the statement that is under way arrived: on the clock, and as a `timestamptz`.
    statement_start: Option<(Instant, i64)>,
    /// The position that the last query read at, and how long it waited for that.
    last_read: Option<(Lsn, Duration)>,
    /// The greatest position that it has read as the present. `available` never goes back from it.
    seen: Lsn,
    /// The message that is being handled has more than one. PostgreSQL runs those as a block.
    has_several_statements: bool,
    /// After an error in the extended protocol, until the next Sync.
    is_skipping: bool,
}

impl Session {
    pub fn new(
        server: Arc<Server>,
        seat: Seat,
        settings: Settings,
        oversight: Oversight,
        output: Output,
    ) -> Session {
        let session_bytes = server.cluster.query.temporary_bytes() as usize / 2;
        Session {
            temporaries: Temporaries::default(),
            room: Room::new(session_bytes, server.temporary_room.clone()),
            copy_in: None,
            server,
            seat,
            output,
            settings,
            oversight,
            record: None,
            settings_from: Default::default(),
            are_settings_confirmed: false,
            reported: BTreeMap::new(),
            transaction: None,
            statements: HashMap::new(),
            function_literals: Default::default(),
            invalidations: 0,
            may_keep_clock: false,
            portals: HashMap::new(),
            statement_start: None,
            last_read: None,
            seen: Lsn::ZERO,
            has_several_statements: false,
            is_skipping: false,
        }
    }

    pub async fn run(mut self, mut input: Input) {
        self.report_settings();
        self.output.cancel_key(self.seat.occupant.key);
        self.ready();
        self.log_connection();
        let terminate = self.seat.occupant.terminate.clone();
        let outcome = terminate.run_until_cancelled(self.converse(&mut input)).await;

        if let Err(error) = outcome.unwrap_or_else(|| Err(terminated())) {
            self.portals.clear();
            if self.record.is_some() {
                self.end_record(Some(&error));
            }
            self.output.report(Severity::Fatal, &error);
            let _ = timeout(FAREWELL_TIME_MAX, self.output.flush()).await;
        }
    }

    /// An error from this ends the session.
    async fn converse(&mut self, input: &mut Input) -> Result<()> {
        let occupant = self.seat.occupant.clone();
        let (cancel, careful) = (&occupant.cancel, || Work::careful(occupant.memory.clone()));
        // Only what is cancelled from here on counts: one that came while all was idle is too late.
        let mut cancelled = pin!(cancel.notified());
        loop {
            let frame = match in_place(careful(), input.frame(MESSAGE_BYTES_MAX)).now_or_never() {
                Some(frame) if !self.output.is_full() => frame,
                frame => {
                    self.output.flush().await?;
                    match frame {
                        Some(frame) => frame,
                        None => {
                            self.unless_idle_too_long(in_place(
                                careful(),
                                input.frame(MESSAGE_BYTES_MAX),
                            ))
                            .await?
                        }
                    }
                }
            };
            let (tag, body) = frame?.map_err(|error| violation(error.to_string()))?;
            if tag == b'X' {
                return self.output.flush().await;
            }
            if self.is_skipping && tag != b'S' {
                continue;
            }
            if self.statement_start.is_none() {
                cancelled.set(cancel.notified());
            }

            let is_last = match &self.copy_in {
                Some(copy) => copy.later.is_some(),
                None => matches!(tag, b'Q' | b'S' | b'F'),
            };
            let work = occupant.work.lock().insert(careful()).clone();
            let outcome = tokio::select! {
                            biased;
                            () = &mut cancelled => Err(canceled("user request")),
                            outcome = in_place(work, self.handle(tag, body, is_last)) => match outcome {
            Err(error) if error.code != SqlState::INTERNAL_ERROR => Err(error),
            outcome => outcome??,
            },
                            () = input.closed() => return Ok(()),
                        };
            if outcome.is_err() && occupant.terminate.is_cancelled() {
                return Err(terminated());
            }
            if outcome.is_err()
                && self.transaction_deadline().is_some_and(|it| it <= Instant::now())
            {
                return Err(timed_out(TRANSACTION_TIMEOUT));
            }
            if outcome.is_err() || self.copy_in.is_none() && matches!(tag, b'Q' | b'E' | b'c') {
                self.end_record(outcome.as_ref().err());
            }
            if let Err(error) = &outcome {
                count_error(error.code);
                self.output.report(Severity::Error, error);
                self.fail();
                (self.statement_start, self.is_skipping, self.copy_in) = (None, true, None);
            }
            if is_last && self.copy_in.is_none() {
                self.end_implicit_transaction();
                self.ready();
            }
        }
    }

    /// The outer error ends the session, and the inner one the statement.
    async fn handle(&mut self, tag: u8, body: Body, is_last: bool) -> Result<Result<()>> {
        let message = match body.message(tag, self.settings.zone().style.encoding) {
            Ok(message) => {
                message.ok_or_else(|| violation(format!("invalid frontend message type {tag}")))?
            }
            Err(error) => return Ok(Err(error)),
        };
        let outcome = match message {
            _ if let Some(copy) = self.copy_in.take() => {
                Box::pin(self.go_on_copying(copy, message)).await
            }
            Message::Query(text) => self.simple_query(&text).await,
            Message::Parse { name, sql, types } => {
                in_time(self.start(), self.parse(name, &sql, types)).await
            }
            Message::Bind(bind) => in_time(self.start(), self.bind(bind)).await,
            Message::Describe(target) => in_time(self.start(), self.describe(&target)).await,
            Message::Execute { portal, rows_max } => {
                let outcome = in_time(self.start(), self.execute(portal, rows_max)).await;
                self.transaction.iter_mut().for_each(|it| it.has_executed = true);
                self.statement_start = None;
                outcome
            }
            Message::Close(target) => {
                self.close(&target);
                Ok(())
            }
            // The client may pause here, before it sends a statement's next message.
            Message::Flush => {
                self.statement_start = None;
                self.output.flush().await
            }
            Message::FunctionCall => Err(Error::unsupported("a fast-path function call")),
            // The rest of a `COPY FROM` that has failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => Ok(()),
            Message::Sync | Message::Terminate => Ok(()),
        };
        if outcome.is_ok() && is_last && self.copy_in.is_none() && self.must_hold_cursors() {
            return Ok(in_time(self.start(), Box::pin(self.hold_cursors())).await);
        }
        Ok(outcome)
    }

    async fn simple_query(&mut self, text: &str) -> Result<()> {
        self.statements.remove("");
        self.portals.remove("");
        self.begin_record(text.into());
        let statements = self.statements_in(text).await?;
        self.has_several_statements = statements.len() > 1;
        if statements.is_empty() {
            self.output.signal(Signal::EmptyQuery);
        }
        self.simple_statements(statements.into_iter()).await
    }

    async fn simple_statements(
        &mut self,
        mut statements: std::vec::IntoIter<Statement>,
    ) -> Result<()> {
        while let Some(statement) = statements.next() {
            in_time(self.start(), self.simple_statement(statement)).await?;
            if let Some(copy) = &mut self.copy_in {
                copy.later = Some(statements);
                break;
            }
            self.statement_start = None;
        }
        Ok(())
    }

    fn statements_in(&self, text: &str) -> impl Future<Output = Result<Vec<Statement>>> + use<> {
        let (memory, text) = (self.seat.occupant.memory.clone(), text.to_owned());
        let version = self.settings.zone().style.version;
        async move {
            match text.len() <= QUICK_TEXT_BYTES_MAX {
                true => sql::parse_as(&text, version),
                false => apart(&memory, move || sql::parse_as(&text, version)).await,
            }
        }
    }

    async fn simple_statement(&mut self, statement: Statement) -> Result<()> {
        self.log_statement(&statement);
        let mut portal = self.open(Arc::new(statement), Vec::new()).await?;
        // Only here does a cursor's own format count.
        if let Some(cursor) = portal.cursor().and_then(|name| self.portals.get(name)) {
            portal.formats = cursor.formats.clone();
        }
        if let Some(columns) = self.columns_of(&portal) {
            self.output.row_description(&columns, &portal.formats.for_each_of(columns.len())?)?;
        }
        self.run_portal(&mut portal, None).await
    }

    /// Notes that a statement is under way, and gives the time by which it must have ended.
    fn start(&mut self) -> Option<Deadline> {
        self.output.encoding = self.settings.zone().style.encoding;
        let (start, timestamp) =
            *self.statement_start.get_or_insert_with(|| (Instant::now(), now()));
        if self.transaction.is_none() {
            self.follow_server_settings();
            self.settings.start_transaction();
            self.transaction = Some(self.new_transaction(timestamp));
        }
        let limits = [self.settings.statement_timeout(), self.oversight.time_limit];
        let own = limits.into_iter().flatten().min().map(|it| start + it);
        let (at, work) =
            (own.into_iter().chain(self.transaction_deadline()).min()?, Work::current()?);
        let alarm = self.server.engine.alarms.spawn(async move {
            sleep_until(at).await;
            work.stop(Stop::TimedOut)
        });
        Some(Deadline { at, _alarm: AbortOnDropHandle::new(alarm) })
    }

    fn ready(&mut self) {
        (self.statement_start, self.is_skipping) = (None, false);
        // One that was only prepared or bound has not run.
        (self.has_several_statements, self.record) = (false, None);
        self.report_settings();
        self.output.ready(self.status());

        let mut activity = self.seat.occupant.activity.lock();
        activity.state = match self.status() {
            TransactionStatus::Idle => "idle",
            TransactionStatus::InBlock => "idle in transaction",
            TransactionStatus::Failed => "idle in transaction (aborted)",
        }
        .into();
        activity.transaction_start = self.transaction.as_ref().map(|it| it.start);
        (activity.state_change, activity.wait) = (now(), None);
        self.reported["application_name"].clone_into(&mut activity.application);
    }

    fn notify(&mut self, message: String) {
        self.output.notice(&self.settings.all()[settings::MESSAGE_LEVEL], message);
    }

    fn report_settings(&mut self) {
        self.output.encoding = self.settings.zone().style.encoding;
        let after_error = self.transaction.as_ref().and_then(Transaction::settings_after_error);
        for (name, value) in after_error.unwrap_or(&self.settings).reported() {
            if self.reported.get(name).is_none_or(|known| known != value) {
                self.output.parameter_status(name, value);
                self.reported.insert(name, value.to_owned());
            }
        }
    }

    fn unless_idle_too_long<T, F: Future<Output = T>>(
        &mut self,
        next: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let is_between = self.transaction.is_none();
        let (idle, kind) = match self.status() {
            TransactionStatus::Idle => {
                (self.settings.idle_session_timeout().filter(|_| is_between), IDLE_SESSION)
            }
            _ => (self.settings.idle_in_transaction_timeout(), IDLE_IN_TRANSACTION),
        };
        let ends = [
            idle.map(|it| (Instant::now() + it, kind)),
            self.transaction_deadline().filter(|_| !is_between).map(|it| (it, TRANSACTION_TIMEOUT)),
        ];
        let end = ends.into_iter().flatten().min_by_key(|(at, _)| *at);
        async move {
            match end {
                Some((at, kind)) => timeout_at(at, next).await.map_err(|_| timed_out(kind)),
                None => Ok(next.await),
            }
        }
    }
}

struct Deadline {
    at: Instant,
    /// For a session that is then too busy to look, such as with printing one enormous value.
    _alarm: AbortOnDropHandle<()>,
}

async fn in_time(deadline: Option<Deadline>, work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        biased;
        Some(()) = OptionFuture::from(deadline.as_ref().map(|it| sleep_until(it.at))) => Err(canceled("statement timeout")),
        outcome = work => outcome,
    }
}

fn timed_out((code, kind): (SqlState, &str)) -> Error {
    code.error(format!("terminating connection due to {kind} timeout"))
}

fn terminated() -> Error {
    SqlState::ADMIN_SHUTDOWN.error("terminating connection due to administrator command")
}

fn check_room(count: usize, what: &str) -> Result<()> {
    let full =
        || SqlState::PROGRAM_LIMIT_EXCEEDED.error(format!("a session can have {NAMED_MAX} {what}"));
    (count < NAMED_MAX).then_some(()).ok_or_else(full)
}

/// As a `timestamptz`.
pub fn now() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64) - UNIX_EPOCH_MICROS
}
