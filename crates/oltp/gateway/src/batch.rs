//! Several sessions' requests in one write to a backend, and what became of each.
//!
//! The shim opens the envelopes in order, and says where it has stopped. Only on that word is a request sent again.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Poll, ready};

use bytes::{Buf, BytesMut};
use shim::pooling::*;

use crate::backend::{Backend, Frame, first_frame};
use crate::drain::InFlight;
use crate::gate::{Need, Positions};
use crate::leader::Leader;
use crate::luggage::{Envelope, Likeness, Report, Undo};
use crate::parties::Receipt;
use crate::protocol::{End, Header, put_message, violation};
use crate::silence::Wait;
use crate::{metrics, workers};

pub struct Parcel {
    pub envelope: Envelope,
    /// How many of its messages are the client's.
    pub messages: u64,
}

pub enum Outcome {
    /// By the shim's word it was never begun.
    Returned,
    Answered(Answer, InFlight),
    /// The batch has stopped at this session, which goes on in that backend. Its replies so far are still there.
    Stays(Box<Backend>, InFlight),
    /// It may have been carried out. There is an error for the client, unless the gateway is ending.
    Unknown(Option<End>),
}

/// All that was said to a session that has left its backend since.
pub struct Answer {
    pub leader: Arc<Leader>,
    /// The replies wait until that leader's gate meets this.
    pub need: Option<Need>,
    pub replies: BytesMut,
    pub report: BytesMut,
}

struct Sent {
    receipt: Receipt,
    undo: Undo,
    /// The backend's count of messages once it has taken this envelope.
    messages_taken: u64,
}

pub struct Batch {
    backend: Box<Backend>,
    likeness: Likeness,
    in_flight: InFlight,
    unanswered: VecDeque<Sent>,
    /// Of roll calls, when all its requests had come.
    calls_begun: u64,
}

/// How the shim has ended a batch.
pub enum Ending {
    Over,
    Stopped,
}

impl Batch {
    pub fn new(
        mut backend: Box<Backend>,
        likeness: Likeness,
        in_flight: InFlight,
        parcels: impl Iterator<Item = (Parcel, Receipt)>,
    ) -> Batch {
        let mut messages_taken = backend.messages_sent;
        let unanswered = put_message(&mut backend.link.output, MESSAGE_SESSION, |output| {
            let send = |(parcel, receipt): (Parcel, Receipt)| {
                messages_taken += 1 + parcel.messages;
                let undo = parcel.envelope.put(&mut backend.furnishing, output);
                Sent { receipt, undo, messages_taken }
            };
            parcels.map(send).collect()
        });
        backend.last_visit = None;
        metrics::BATCHES.inc();
        let calls_begun = backend.leader.gate.roll_calls.begun();
        Batch { backend, likeness, in_flight, unanswered, calls_begun }
    }

    /// Sends it, and passes the answers on. No client can hold this up.
    pub async fn run(&mut self, wait: &Wait) -> io::Result<Ending> {
        let mut progress = 0;
        poll_fn(|context| {
            wait.set(true, progress);
            // If that fails, its last words may still be there to read.
            let _ = self.backend.link.poll_drain(context);
            loop {
                ready!(self.backend.link.poll_fill(context))?;
                progress += 1;
                wait.set(true, progress);
                if let Some(ending) = self.pass_answers()? {
                    return Poll::Ready(Ok(ending));
                }
            }
        })
        .await
    }

    /// Leaves the frames of a request that is not whole yet, since its session may come to read them itself.
    fn pass_answers(&mut self) -> io::Result<Option<Ending>> {
        let (mut at, mut needed, mut replies) = (0, Positions::default(), BytesMut::new());
        while let Some(Frame { positions, payload, bytes }) =
            first_frame(&self.backend.link.input[at..])?
        {
            at += bytes;
            match (payload.is_empty(), positions.full.0) {
                _ if at > 2 * BATCH_REPLY_BYTES_MAX => return Err(confused()),
                (false, _) => {
                    replies.extend_from_slice(payload);
                    needed.add(positions);
                }
                (true, FRAME_SESSION_LEFT) => {
                    self.backend.link.input.advance(std::mem::take(&mut at));
                    self.answer(std::mem::take(&mut needed), std::mem::take(&mut replies))?;
                }
                // It has had to wait for the rest of the batch's message.
                (true, 0 | FRAME_ASLEEP | FRAME_LENDS) if at == FRAME_HEADER_BYTES => {
                    self.backend.link.input.advance(std::mem::take(&mut at));
                }
                (true, FRAME_BATCH_OVER) if at == FRAME_HEADER_BYTES => {
                    self.backend.link.input.advance(at);
                    return Ok(Some(Ending::Over));
                }
                (true, FRAME_BATCH_STOPPED) if !self.unanswered.is_empty() => {
                    return Ok(Some(Ending::Stopped));
                }
                _ => return Err(confused()),
            }
        }
        Ok(None)
    }

    /// The report's count shows that these replies are to this envelope, and to all of it.
    fn answer(&mut self, needed: Positions, mut replies: BytesMut) -> io::Result<()> {
        let mut at = 0;
        let report_bytes = loop {
            let header = Header::read(replies.get(at..).unwrap_or_default())?;
            match header.ok_or_else(confused)? {
                Header { kind: MESSAGE_SESSION, bytes } => break bytes,
                Header { bytes, .. } => at += bytes,
            }
        };
        let report = BytesMut::from(replies.get(at..at + report_bytes).ok_or_else(confused)?);
        replies.copy_within(at + report_bytes.., at);
        replies.truncate(replies.len() - report_bytes);

        let parsed = Report::parse(&report)?;
        let is_its = |it: &mut Sent| it.messages_taken == parsed.messages_taken;
        let sent = self.unanswered.pop_front_if(is_its).ok_or_else(confused)?;
        self.backend.messages_sent = sent.messages_taken;
        self.backend.furnishing.warm_for = (!parsed.has(FLAG_MIXED)).then_some(self.likeness);
        workers::note_request();
        let need = self.backend.leader.gate.need(needed, self.calls_begun);
        let answer = Answer { leader: self.backend.leader.clone(), need, replies, report };
        sent.receipt.settle(Outcome::Answered(answer, self.in_flight.clone()));
        Ok(())
    }

    /// Gives the backend back, unless a session stays in it.
    pub fn finish(mut self, ending: Ending) -> Option<Box<Backend>> {
        let staying = self.unanswered.pop_front_if(|_| matches!(ending, Ending::Stopped));
        metrics::RETURNED.inc_by(self.unanswered.len() as u64);
        let mut returned = Vec::new();
        for Sent { receipt, undo, .. } in self.unanswered.into_iter().rev() {
            self.backend.furnishing.take_back(undo);
            returned.push(receipt);
        }
        let backend = match staying {
            Some(Sent { receipt, .. }) => {
                // Its relay counts the client's messages.
                self.backend.messages_sent += 1;
                receipt.settle(Outcome::Stays(self.backend, self.in_flight));
                None
            }
            None => Some(self.backend),
        };
        returned.into_iter().rev().for_each(|receipt| receipt.settle(Outcome::Returned));
        backend
    }

    /// Nobody can say how far the backend got.
    pub fn fail(self, end: impl Fn() -> End) {
        self.unanswered.into_iter().for_each(|it| it.receipt.settle(Outcome::Unknown(Some(end()))));
    }
}

fn confused() -> io::Error {
    violation("the primary's answer to a batch is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzz::link;

    #[tokio::test]
    async fn a_backend_may_sleep_or_park_while_the_batch_is_on_its_way() {
        let frame = |word: u64| [&[0; 4][..], &word.to_be_bytes()].concat();
        let (said, leader) =
            ([FRAME_ASLEEP, FRAME_LENDS, 0, FRAME_BATCH_OVER].map(frame), Leader::default());
        let backend = Box::new(Backend::new(link(&said.concat()), &leader));
        let in_flight = InFlight::begin(&leader).unwrap();
        let mut batch = Batch::new(backend, Likeness::default(), in_flight, std::iter::empty());
        assert!(matches!(batch.pass_answers(), Ok(Some(Ending::Over))));
        assert!(batch.backend.link.input.is_empty());
    }
}
