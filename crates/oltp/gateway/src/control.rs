//! The control connection to the primary that leads, on which each side asks what only the other knows.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use base::Term;
use bytes::{Buf, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shim::pooling::*;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::Gateway;
use crate::cancel::Limited;
use crate::leader::{self, Leader};
use crate::link::Link;
use crate::protocol::{
    self, CancelKey, DatabaseId, End, HEADER_BYTES, Packet, ProcessId, RoleId, violation,
};

/// It can die without a word like any other, so it is tried this often, and made again if the
/// last try has had no answer.
const TRY_EVERY: Duration = Duration::from_secs(1);
const OPEN_WITHIN: Duration = Duration::from_secs(2);
const MESSAGE_BYTES_MAX: usize = 1 << 10;

pub struct Control(mpsc::Sender<Question>);

pub struct Question {
    term: Term,
    kind: u8,
    backend: CancelKey,
    answer: oneshot::Sender<bool>,
}

impl Control {
    pub fn new() -> (Control, mpsc::Receiver<Question>) {
        let (sender, receiver) = mpsc::channel(1024);
        (Control(sender), receiver)
    }

    /// Whether the primary says that this backend waits for its connection, or is gone.
    pub async fn is_waiting(&self, leader: &Leader, backend: CancelKey) -> bool {
        self.ask(leader.term, CONTROL_BACKEND, backend).await == Some(true)
    }

    /// Returns whether the backend has been told to end, or is gone.
    pub async fn end(&self, leader: &Leader, backend: CancelKey) -> bool {
        self.ask(leader.term, CONTROL_END_BACKEND, backend).await.is_some()
    }

    /// Ends the backend if it holds or awaits a lock. Returns whether it has been told to end, or is gone.
    pub async fn end_if_holding(&self, leader: &Leader, backend: CancelKey) -> bool {
        self.ask(leader.term, CONTROL_END_HOLDER, backend).await == Some(true)
    }

    async fn ask(&self, term: Term, kind: u8, backend: CancelKey) -> Option<bool> {
        let (answer, answered) = oneshot::channel();
        self.0.send(Question { term, kind, backend, answer }).await.ok()?;
        answered.await.ok()
    }
}

/// Never returns.
pub async fn keep_connected(gateway: Arc<Gateway>, mut questions: mpsc::Receiver<Question>) {
    let mut leaders = gateway.leaders.clone();
    loop {
        let leader = leaders.borrow_and_update().clone();
        let attempt = async {
            if let Some(leader) = leader
                && let Some(link) = try_to_open(&gateway, &leader).await
            {
                gateway.has_reached_primary.cancel();
                let Err(error) = tokio::select! {
                    ended = converse(link, leader.term, &gateway, &mut questions) => ended,
                    never = probe_when_slow(&leader) => match never {},
                };
                tracing::debug!("the control connection to {} has ended: {error}", leader.name);
            }
            sleep(leader::RETRY_EVERY).await;
        };
        tokio::select! {
            () = attempt => {}
            Ok(()) = leaders.changed() => {}
        }
    }
}

/// A refusal, such as of a server that is full, shows that it can be reached.
async fn try_to_open(gateway: &Gateway, leader: &Leader) -> Option<Link> {
    let opened = timeout(OPEN_WITHIN, open(gateway, leader)).await.unwrap_or(Err(End::Quietly));
    note_attempt(leader, matches!(opened, Err(End::Quietly)));
    opened.ok()
}

/// A firewall may drop new connections and keep this one. The kernel answers these, however busy PostgreSQL is.
async fn probe_when_slow(leader: &Leader) -> Infallible {
    loop {
        if leader.silent_since.lock().is_none() {
            leader.slow_to_connect.notified().await;
        }
        let connecting = tokio::net::TcpStream::connect(&leader.address);
        note_attempt(leader, timeout(OPEN_WITHIN, connecting).await.is_err());
    }
}

fn note_attempt(leader: &Leader, was_silent: bool) {
    let mut since = leader.silent_since.lock();
    *since = was_silent.then(|| since.unwrap_or_else(Instant::now));
}

async fn open(gateway: &Gateway, leader: &Leader) -> Result<Link, End> {
    // PostgreSQL wants a name, though the login never gets as far as looking it up.
    let startup = Packet { code: protocol::VERSION_3, body: b"user\0gateway\0\0".into() };
    let particulars = if gateway.cancels.has_pooled() { " pooled" } else { "" };
    let mut backend =
        gateway.dialer.greet(leader, GATEWAY_FOR_CONTROL, particulars, &startup).await?;
    gateway.dialer.log_in(&mut backend).await?;
    Ok(backend.link)
}

async fn converse(
    mut link: Link,
    term: Term,
    gateway: &Gateway,
    questions: &mut mpsc::Receiver<Question>,
) -> io::Result<Infallible> {
    // The primary answers in order. Nobody waits for the answer to a try.
    let mut waiting: VecDeque<(Instant, Option<oneshot::Sender<bool>>)> = VecDeque::new();
    let mut survey = gateway.workers.distance.survey(link.socket());
    let mut answering = FuturesUnordered::new();
    let (mut tries, mut has_heard) = (interval(TRY_EVERY), true);
    tries.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let words = tokio::select! {
            biased;
            message = link.receive(MESSAGE_BYTES_MAX) => {
                let message = message?;
                has_heard = true;
                match message[0] {
                    CONTROL_SESSION => answering.push(answer(gateway, term, message)),
                    CONTROL_BACKEND => match waiting.pop_front() {
                        Some((_, Some(asker))) => drop(asker.send(message[HEADER_BYTES..] == [1])),
                        Some((asked_at, None)) if survey.note(asked_at.elapsed()) => tries.reset_immediately(),
                        _ => {}
                    },
                    _ => return Err(violation("the primary has sent something else than an answer")),
                }
                continue;
            }
            Some(answer) = answering.next() => answer?,
            _ = tries.tick() => {
                if !std::mem::take(&mut has_heard) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                waiting.push_back((Instant::now(), None));
                protocol::message(CONTROL_BACKEND, &CancelKey::default())
            }
            Some(question) = questions.recv() => {
                if question.term != term {
                    continue;
                }
                waiting.push_back((Instant::now(), Some(question.answer)));
                protocol::message(question.kind, &question.backend)
            }
        };
        timeout(TRY_EVERY, link.send(&words)).await??;
    }
}

/// The shim has checked that whoever asks may do this to a session of that role.
async fn answer(gateway: &Gateway, term: Term, question: BytesMut) -> io::Result<BytesMut> {
    let sessions = &gateway.cancels;
    let mut fields = &question[HEADER_BYTES..];
    let (number, id, verb) = (fields.try_get_u32()?, fields.try_get_i32()?, fields.try_get_u8()?);
    let mut list = BytesMut::new();
    let (role, finding) = match (verb, sessions.find(ProcessId(id))) {
        (VERB_COUNT_ROLE, _) => (0, sessions.count(Limited::Role(RoleId(id as u32)))),
        (VERB_COUNT_DATABASE, _) => (0, sessions.count(Limited::Database(DatabaseId(id as u32)))),
        (VERB_RELEASE, _) => {
            (0, gateway.workers.all.iter().any(|it| it.pool.release(term, ProcessId(id))).into())
        }
        (VERB_LIST, _) => {
            sessions.list(&mut list);
            (0, 0)
        }
        (VERB_FIND, None) => (sessions.role_of_departed(ProcessId(id)).map_or(0, |it| it.0), 0),
        (_, None) => (0, 0),
        (VERB_CANCEL, Some((role, key))) => {
            sessions.cancel(&key).await;
            (sessions.role_of_departed(ProcessId(id)).map_or(role.0, |_| 0), 0)
        }
        (VERB_TERMINATE, Some((role, key))) => {
            match sessions.terminate(ProcessId(id), key).await {
                // It may have left just before it was told.
                None if gateway.heir.get().is_some() => (0, 0),
                backend => (role.0, backend.map_or(0, |it| it.0 as u32)),
            }
        }
        (_, Some((role, _))) => (role.0, 0),
    };
    let fields = [number, role, finding].map(u32::to_be_bytes);
    Ok(protocol::message(CONTROL_SESSION, &[fields.as_flattened(), &list].concat()))
}
