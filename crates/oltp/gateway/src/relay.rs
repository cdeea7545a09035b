//! Passes messages both ways between a client and a backend, for one visit.
//!
//! The gateway does not work out where a transaction ends. The shim says so, and how many messages
//! it has taken by then; if that is all that were sent, the backend has nothing more to say.
//! It says so only with a ReadyForQuery, so after messages that get none the gateway asks for one.

use std::io;
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use shim::pooling::*;

use crate::backend::{Arrival, Backend};
use crate::link::Link;
use crate::luggage::{Luggage, Report};
use crate::pool::Pool;
use crate::protocol::{End, Header, put_message, violation};
use crate::shape::{EARLINESS, Shape};
use crate::silence::{Debt, Wait};
use crate::workers;

/// Reading from one side stops while this much waits to be written to the other, held or not.
const BACKLOG_BYTES_MAX: usize = 64 << 10;

pub enum Event {
    /// The visit is over.
    Idle,
    /// The backend waits for the client, or no longer does.
    Waiting(bool),
    /// The backend waits for something other than the primary's capacity.
    Parked,
    /// The backend has left its core, perhaps only for a moment.
    Asleep { lends_turn: bool },
}

/// Finds a backend that is sure to be idle, though its last messages had no answer: a Flush after a Sync, or the
/// rest of a `COPY` that has failed.
#[derive(Default)]
struct Lull {
    /// At most so many ReadyForQuery are still to come.
    unanswered: u32,
    is_mid_request: bool,
    is_in_transaction: bool,
    ends_in_silence: bool,
}

impl Lull {
    fn note_request(&mut self, kind: u8) {
        self.ends_in_silence = matches!(kind, b'H' | b'd' | b'c' | b'f');
        if !self.ends_in_silence {
            self.is_mid_request = !matches!(kind, b'Q' | b'F' | b'S');
            self.unanswered += u32::from(!self.is_mid_request);
        }
    }

    fn note_ready(&mut self, message: &[u8]) {
        self.unanswered = self.unanswered.saturating_sub(1);
        self.is_in_transaction = message.last() != Some(&b'I');
    }

    fn has_begun(&self) -> bool {
        self.ends_in_silence
            && self.unanswered == 0
            && !self.is_mid_request
            && !self.is_in_transaction
    }
}

/// One visit of a session to a backend.
pub struct Relay<'a> {
    pub client: &'a mut Link,
    pub backend: &'a mut Backend,
    luggage: &'a mut Luggage,
    pool: &'a Pool,
    wait: &'a Wait,
    debt: Debt,
    lull: Lull,
    /// The next ReadyForQuery answers a Sync of the gateway's own.
    has_synced: bool,
    /// Of roll calls, when the last of the client's bytes had come.
    calls_begun: u64,
    /// Of the request whose reply has yet to begin.
    asked: Option<Shape>,
    /// How often bytes have passed on the backend's connection.
    progress: u64,
    /// What is left of the message that is passing in each direction.
    request_bytes_left: usize,
    reply_bytes_left: usize,
    /// The count of messages after which the shim has let the visit end.
    ends_after: Option<u64>,
    /// The backend has spoken before the visit began.
    has_early_replies: bool,
    is_ready_for_query: bool,
    is_waiting: bool,
    has_waited_for_client: bool,
    is_parked: bool,
    is_asleep: bool,
    lends_turn: bool,
    has_client_ended: bool,
    has_backend_heard_all: bool,
}

impl<'a> Relay<'a> {
    pub fn new(
        client: &'a mut Link,
        backend: &'a mut Backend,
        luggage: &'a mut Luggage,
        pool: &'a Pool,
        wait: &'a Wait,
    ) -> Relay<'a> {
        Relay {
            has_early_replies: !backend.replies.is_empty() || !backend.link.input.is_empty(),
            calls_begun: backend.leader.gate.roll_calls.begun(),
            client,
            backend,
            luggage,
            pool,
            wait,
            debt: Debt::default(),
            lull: Lull::default(),
            has_synced: false,
            asked: None,
            progress: 0,
            request_bytes_left: 0,
            reply_bytes_left: 0,
            ends_after: None,
            is_ready_for_query: true,
            is_waiting: false,
            has_waited_for_client: false,
            is_parked: false,
            is_asleep: false,
            lends_turn: false,
            has_client_ended: false,
            has_backend_heard_all: false,
        }
    }

    /// Ends the session, with `end`'s words only if the client is between two messages.
    pub fn cut(&self, end: End) -> End {
        if self.reply_bytes_left == 0 { end } else { End::Quietly }
    }

    /// A backend's end is the session's, and its last words arrive even if the client is still
    /// sending. A client's end is passed on, so that what it has sent is carried out.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Result<Event, End>> {
        loop {
            self.pass_requests().map_err(|error| self.cut(error.into()))?;
            let mut has_read = self.poll_requests(context);
            if std::mem::take(&mut self.has_early_replies)
                || self.client.output.len() < BACKLOG_BYTES_MAX
                    && self.backend.link.poll_fill(context)?.is_ready()
            {
                has_read = true;
                self.progress += 1;
                if self.pass_replies().map_err(|error| self.cut(error.into()))? {
                    return Poll::Ready(Ok(Event::Idle));
                }
            }
            let was_full = self.client.output.len() >= BACKLOG_BYTES_MAX;
            let _ = self.client.poll_drain(context)?;
            let has_made_room = was_full && self.client.output.len() < BACKLOG_BYTES_MAX;
            if !has_read && !has_made_room {
                break;
            }
        }
        self.wait.set(self.waits_for_backend(), self.progress);
        let is_waiting = self.waits_for_client();
        self.has_waited_for_client |= is_waiting;
        if std::mem::take(&mut self.is_parked) {
            Poll::Ready(Ok(Event::Parked))
        } else if std::mem::replace(&mut self.is_waiting, is_waiting) != is_waiting {
            Poll::Ready(Ok(Event::Waiting(is_waiting)))
        } else if std::mem::take(&mut self.is_asleep) {
            Poll::Ready(Ok(Event::Asleep { lends_turn: self.lends_turn }))
        } else {
            Poll::Pending
        }
    }

    fn waits_for_client(&self) -> bool {
        (self.is_ready_for_query && !self.debt.is_owed())
            || self.client.output.len() >= BACKLOG_BYTES_MAX
    }

    fn waits_for_backend(&self) -> bool {
        let is_owed = self.debt.is_owed() && self.request_bytes_left == 0;
        self.client.output.len() < BACKLOG_BYTES_MAX
            && (is_owed || self.has_client_ended || !self.backend.link.output.is_empty())
    }

    /// Returns whether there is news from the client.
    fn poll_requests(&mut self, context: &mut Context) -> bool {
        let backend = &mut self.backend.link;
        if self.has_backend_heard_all {
            return false;
        }
        if self.has_client_ended {
            self.has_backend_heard_all = backend.poll_shutdown(context).is_ready();
            return false;
        }
        let unsent_bytes = backend.output.len();
        self.has_backend_heard_all = matches!(backend.poll_drain(context), Poll::Ready(Err(_)));
        self.progress += u64::from(backend.output.len() < unsent_bytes);
        if self.has_backend_heard_all || backend.output.len() >= BACKLOG_BYTES_MAX {
            return false;
        }
        let Poll::Ready(outcome) = self.client.poll_fill(context) else { return false };
        self.has_client_ended = outcome.is_err();
        self.backend.is_spent |= self.has_client_ended;
        true
    }

    pub fn pass_requests(&mut self) -> io::Result<()> {
        if !self.client.input.is_empty() {
            let roll_calls = &self.backend.leader.gate.roll_calls;
            self.calls_begun = roll_calls.begun();
            if self.is_ready_for_query && self.request_bytes_left == 0 {
                let shape = *self.asked.insert(self.luggage.habit.shape_of(&self.client.input));
                // The roll call then travels while the request does.
                if EARLINESS.is_expected(shape) {
                    roll_calls.want_after(self.calls_begun);
                }
            }
        }
        loop {
            let (input, output) = (&mut self.client.input, &mut self.backend.link.output);
            pass(input, output, &mut self.request_bytes_left);
            let Some(header) = Header::read(input)? else {
                if self.lull.has_begun() && self.request_bytes_left == 0 && self.backend.is_framed {
                    put_message(output, b'S', |_| {});
                    self.note_request(b'S');
                    self.has_synced = true;
                }
                return Ok(());
            };
            if let kind @ (MESSAGE_SESSION | MESSAGE_CANCELLED) = header.kind {
                return Err(violation(&format!("invalid frontend message type {kind}")));
            }
            self.luggage.habit.note_message(input);
            self.request_bytes_left = header.bytes;
            self.note_request(header.kind);
        }
    }

    /// For a visit whose client's first `bytes` have come here in a batch.
    pub fn note_sent(&mut self, bytes: usize) -> io::Result<()> {
        let later = self.client.input.split_off(bytes);
        self.pass_requests()?;
        self.backend.link.output.clear();
        self.client.input = later;
        Ok(())
    }

    pub fn has_waited_for_client(&self) -> bool {
        self.has_waited_for_client
    }

    fn note_request(&mut self, kind: u8) {
        self.backend.messages_sent += 1;
        self.debt.note_request(kind);
        self.lull.note_request(kind);
        self.is_ready_for_query = false;
    }

    /// Returns whether the visit is over.
    pub fn pass_replies(&mut self) -> io::Result<bool> {
        let Arrival { positions, is_parked, is_asleep, lends_turn } = self.backend.unframe()?;
        self.is_parked |= is_parked;
        (self.is_asleep, self.lends_turn) = (is_asleep, lends_turn);
        if let Some(shape) = self.asked.take_if(|_| !self.backend.replies.is_empty()) {
            EARLINESS.note(shape, positions.early < positions.full);
        }
        let gate = &self.backend.leader.gate;
        if let Some(need) = gate.need(positions, self.calls_begun) {
            self.client.hold(gate, need, self.reply_bytes_left == 0);
        }
        loop {
            let (input, output) = (&mut self.backend.replies, &mut self.client.output);
            pass(input, output, &mut self.reply_bytes_left);
            let Some(header) = Header::read(input)? else { return Ok(false) };
            self.reply_bytes_left = header.bytes;
            if !matches!(header.kind, b'Z' | MESSAGE_SESSION) {
                self.debt.note_reply(header.kind);
                continue;
            }
            self.reply_bytes_left = 0;
            let Some(message) = input.get(..header.bytes) else { return Ok(false) };
            if header.kind == b'Z' {
                if !std::mem::take(&mut self.has_synced) {
                    output.extend_from_slice(message);
                }
                self.lull.note_ready(message);
                input.advance(header.bytes);
                self.debt.note_reply(header.kind);
                self.is_ready_for_query = true;
                workers::note_request();
                if self.ends_after.take() == Some(self.backend.messages_sent) {
                    return Ok(true);
                }
                continue;
            }

            let report = Report::parse(message)?;
            self.luggage.pack(&report, &mut self.backend.furnishing, &self.pool.definitions)?;
            self.backend.is_spent |= report.has(FLAG_WORN);
            if !report.has(FLAG_HOLDS_LOCKS) {
                self.ends_after = Some(report.messages_taken);
                self.backend.is_kept = !report.has(FLAG_MAY_LEAVE) || self.luggage.is_given_up;
            }
            input.advance(header.bytes);
        }
    }
}

fn pass(input: &mut BytesMut, output: &mut BytesMut, bytes_left: &mut usize) {
    let count = input.len().min(*bytes_left);
    output.extend_from_slice(&input[..count]);
    input.advance(count);
    *bytes_left -= count;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use node::{Secret, Tls};

    use super::*;
    use crate::backend::Dialer;
    use crate::fuzz::link;
    use crate::leader::Leader;
    use crate::protocol::{CONNECTION_FAILURE, fatal, message};

    #[tokio::test]
    async fn an_error_of_ours_never_lands_inside_a_message_however_the_stream_is_cut() {
        let report =
            message(MESSAGE_SESSION, &[&[0; 8][..], &[REPORT_VERSION, FLAG_HOLDS_LOCKS]].concat());
        let (parsed, ready, error) =
            (message(b'1', b""), message(b'Z', b"I"), fatal("57P01", "gone"));
        let stream = [&parsed[..], &report, &ready, &error].concat();
        let for_client = [&parsed[..], &ready, &error].concat();
        let boundaries = [0, parsed.len(), parsed.len() + ready.len(), for_client.len()];

        let pool = Pool::new(Arc::new(Dialer { tls: Tls::default(), key: Secret::new("key") }), 1);
        let leader = Leader::default();
        let (mut client, mut backend) = (link(b""), Backend::new(link(b""), &leader));
        let (mut luggage, wait) = Default::default();
        for first in 0..=stream.len() {
            for second in first..=stream.len() {
                client.output.clear();
                backend.replies.clear();
                let mut relay = Relay::new(&mut client, &mut backend, &mut luggage, &pool, &wait);
                for piece in [&stream[..first], &stream[first..second]] {
                    relay.backend.link.input.extend_from_slice(piece);
                    relay.pass_replies().unwrap();
                }
                let speaks =
                    matches!(relay.cut(End::fatal(CONNECTION_FAILURE, "")), End::Saying(_));
                assert!(for_client.starts_with(&client.output), "{first}, {second}");
                assert_eq!(speaks, boundaries.contains(&client.output.len()), "{first}, {second}");
                assert!(second < stream.len() || client.output == for_client);
            }
        }
    }
}
