//! A connection that is made again whenever it breaks, and records every error.

use std::collections::VecDeque;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, SimpleQueryRow};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::history::{Key, List, Source};

/// Longer than any pause that is planned, so that a client hears what a woken node says.
pub const REPLY_WITHIN: Duration = Duration::from_secs(20);
const RECONNECT_AFTER: Duration = Duration::from_millis(25);

pub struct Session {
    pub shared: Arc<Shared>,
    pub source: Source,
    pub url: String,
    reply_within: Duration,
    connection: Option<(Client, AbortOnDropHandle<()>)>,
}

impl Session {
    pub fn new(shared: Arc<Shared>, url: &str, source: Source) -> Session {
        let url = url.to_owned();
        Session { shared, source, url, reply_within: REPLY_WITHIN, connection: None }
    }

    pub fn patient(self) -> Session {
        Session { reply_within: testkit::PATIENCE, ..self }
    }

    /// Says whether there is a connection now. An outage is not recorded: a waiting primary
    /// refuses all day.
    pub async fn connect(&mut self) -> bool {
        if self.connection.is_none() && self.try_connect().await.is_err() {
            sleep(RECONNECT_AFTER).await;
        }
        self.connection.is_some()
    }

    pub async fn try_connect(&mut self) -> Result<()> {
        let mut config: tokio_postgres::Config = self.url.parse()?;
        if matches!(self.source, Source::Gateway | Source::Primary | Source::Replica) {
            // A scan would lock the whole of a young table against serializable writers.
            config.options("-c enable_seqscan=off -c jit=off");
        }
        let sent = self.shared.recorder.now();
        let login = timeout(self.reply_within, config.connect(NoTls)).await?;
        let (client, connection) = login.map_err(anyhow::Error::from).inspect_err(|error| {
            // Of the password, the role or the database.
            if sqlstate(error).is_some_and(|it| matches!(&it.code()[..2], "28" | "3D")) {
                self.shared.record_refusal(self.source, sent, error);
            }
        })?;
        let driver = tokio::spawn(async { drop(connection.await) });
        self.connection = Some((client, AbortOnDropHandle::new(driver)));
        Ok(())
    }

    /// For what [`Session::run`] cannot send. Its errors are not recorded.
    pub fn client(&self) -> Option<&Client> {
        self.connection.as_ref().map(|(client, _)| client)
    }

    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    /// Sends statements in one message. After an error, no transaction is open.
    pub async fn run(&mut self, script: &str) -> Result<Results> {
        if self.connection.is_none() {
            self.try_connect().await?;
        }
        let (client, _) = self.connection.as_ref().expect("it has just connected");
        let sent = self.shared.recorder.now();
        let error = match timeout(self.reply_within, client.simple_query(script)).await {
            Ok(Ok(messages)) => return Ok(Results::of(messages)),
            Ok(Err(error)) => anyhow!(error),
            Err(_) => anyhow!("no reply within {:?}", self.reply_within),
        };
        if !is_rollback(&error) {
            self.shared.record_refusal(self.source, sent, &error);
        }
        let roll_back = || timeout(self.reply_within, client.batch_execute("ROLLBACK"));
        if sqlstate(&error).is_none() || !matches!(roll_back().await, Ok(Ok(()))) {
            self.connection = None;
        }
        Err(error)
    }
}

pub fn sqlstate(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}

/// Whether the server said that it rolled the transaction back, because of another one.
pub fn is_rollback(error: &anyhow::Error) -> bool {
    let states = [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::T_R_DEADLOCK_DETECTED];
    sqlstate(error).is_some_and(|state| states.contains(state))
}

/// The rows of each statement that returns rows, to be taken in order.
pub struct Results(VecDeque<Vec<Row>>);

impl Results {
    fn of(messages: Vec<SimpleQueryMessage>) -> Results {
        let mut results = VecDeque::new();
        for message in messages {
            match (message, results.back_mut()) {
                (SimpleQueryMessage::RowDescription(_), _) => results.push_back(Vec::new()),
                (SimpleQueryMessage::Row(row), Some(rows)) => rows.push(Row(row)),
                _ => {}
            }
        }
        Results(results)
    }

    pub fn rows(&mut self) -> Result<Vec<Row>> {
        self.0.pop_front().context("a statement's result is missing")
    }

    pub fn row(&mut self) -> Result<Row> {
        let [row] = self.rows()?.try_into().ok().context("there is not exactly one row")?;
        Ok(row)
    }

    /// Rows of a key and its elements.
    pub fn lists(&mut self) -> Result<Vec<(Key, List)>> {
        let parse = |row: &Row| {
            let elements: String = row.get(1)?;
            let list: Result<List, _> = elements.split(' ').map(str::parse).collect();
            Ok((row.get(0)?, list.with_context(|| format!("{elements:?} is not a list"))?))
        };
        self.rows()?.iter().map(parse).collect()
    }
}

pub struct Row(SimpleQueryRow);

impl Row {
    pub fn get<T: FromStr>(&self, column: usize) -> Result<T> {
        let text = self.0.try_get(column)?;
        text.and_then(|text| text.parse().ok())
            .with_context(|| format!("column {column} has the unexpected value {text:?}"))
    }
}
