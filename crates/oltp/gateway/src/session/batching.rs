//! How a pooled session's request gets to a backend: by itself, or in a batch as a party's host or guest.

use std::pin::pin;
use std::time::Duration;

use bytes::Buf;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use super::{Admission, REVIEW_EVERY, Session, lost};
use crate::backend::Backend;
use crate::batch::{Answer, Batch, Outcome, Parcel};
use crate::cancel::Request;
use crate::luggage::Report;
use crate::parties::{Kind, Receipt, Ticket};
use crate::pool::Seat;
use crate::protocol::End;
use crate::shape::{self, Length, Shape};
use crate::silence::Wait;
use crate::turns::Turn;
use crate::{leader, metrics};

const REQUEST_BYTES_MAX: usize = 16 << 10;
/// A guest that has waited so long also queues for itself, and heeds cancels and timeouts as any request does there.
const GUEST_WAITS_IDLY: Duration = Duration::from_millis(10);
/// A request that so many parties have failed goes by itself.
const TRIES_MAX: usize = 2;

pub(super) enum Start<'a> {
    Visit {
        admission: Admission<'a>,
        /// Of the request, if it was fit for a batch.
        shape: Option<Shape>,
        /// Of the client's input. Unless there are none, they came in a batch, and the session is in the backend.
        sent_bytes: usize,
    },
    Answered,
}

/// What the client has sent, if that is fit for a batch.
#[derive(Clone, Copy)]
struct Errand {
    bytes: usize,
    messages: u64,
    shape: Shape,
}

enum Lot<'a> {
    Admitted(Admission<'a>),
    InBatch(Ticket),
    Dismissed,
}

impl<'a> Session<'a> {
    pub(super) async fn start(&mut self, seat: &mut Seat) -> Result<Start<'a>, End> {
        let errand = self.errand();
        let brief = errand.filter(|it| self.gateway.lengths.is_brief(it.shape));
        self.expects_brief = brief.is_some();
        for _ in 0..TRIES_MAX {
            let Some(errand) = brief.filter(|_| self.may_join_a_party()) else { break };
            let ticket = match self.wait_in_party(errand, seat).await? {
                Lot::Admitted(admission) => return Ok(self.alone(admission, Some(errand))),
                Lot::InBatch(ticket) => ticket,
                Lot::Dismissed => continue,
            };
            if let Some(start) = self.take_outcome(ticket.outcome().await, errand, seat)? {
                return Ok(start);
            }
        }
        let admission = self.queue(Some(seat), true).await?;
        Ok(self.alone(admission, errand))
    }

    fn errand(&self) -> Option<Errand> {
        let input = Some(&self.client.input).filter(|it| it.len() <= REQUEST_BYTES_MAX)?;
        let messages = shape::count_if_whole_requests(input)?;
        Some(Errand { bytes: input.len(), messages, shape: self.luggage.habit.shape_of(input) })
    }

    /// A crowd has turns of its own, and so has a request that only prepares.
    fn may_join_a_party(&self) -> bool {
        self.pool.parties.are_welcome()
            && self.luggage.is_light()
            && self.cancelled_requests == 0
            && self.left_at_once.is_none()
            && !self.luggage.crowding.is_expected()
            && !shape::only_prepares(&self.client.input)
    }

    fn alone(&self, admission: Admission<'a>, errand: Option<Errand>) -> Start<'a> {
        self.pool.parties.set_welcome(admission.backend.iter().all(|it| it.takes_batches()));
        Start::Visit { admission, shape: errand.map(|it| it.shape), sent_bytes: 0 }
    }

    fn parcel(&self, Errand { bytes, messages, .. }: Errand) -> Parcel {
        Parcel { envelope: self.luggage.envelope(&self.client.input[..bytes]), messages }
    }

    /// Nobody waits for company: a request joins a party only if it would wait anyway.
    async fn wait_in_party(&mut self, errand: Errand, seat: &mut Seat) -> Result<Lot<'a>, End> {
        let (pool, kind) = (self.pool, Kind(seat.group(), self.luggage.likeness));
        if (pool.runner.is_brisk() || !pool.turns.is_one_free())
            && let Some(ticket) = pool.parties.join(kind, || self.parcel(errand))
        {
            return self.wait_as_guest(ticket, seat).await;
        }
        self.host = Some(pool.parties.host(kind));
        if pool.runner.is_brisk() {
            // Requests that have arrived, and have yet to be read, come along.
            yield_now().await;
        }
        let admission = self.queue(Some(seat), true).await;
        let (host, mut admission) = (self.host.take(), admission?);
        let goes_together = self.cancelled_requests == 0
            && seat.group() == kind.0
            && admission.backend.iter().all(|it| it.takes_batches());
        let guests = host.filter(|_| goes_together).map(|it| it.depart()).unwrap_or_default();
        let Some(backend) = admission.backend.take_if(|_| !guests.is_empty()) else {
            return Ok(Lot::Admitted(admission));
        };
        let (ticket, receipt) = Ticket::taken();
        let own = (self.parcel(errand), receipt);
        self.drive(backend, admission.turn, [own].into_iter().chain(guests), seat).await;
        Ok(Lot::InBatch(ticket))
    }

    async fn wait_as_guest(&mut self, ticket: Ticket, seat: &mut Seat) -> Result<Lot<'a>, End> {
        if let Ok(is_taken) = timeout(GUEST_WAITS_IDLY, ticket.is_taken()).await {
            return Ok(if is_taken { Lot::InBatch(ticket) } else { Lot::Dismissed });
        }
        let taken = async {
            if !ticket.is_taken().await {
                std::future::pending().await
            }
        };
        self.ticket = Some(ticket.clone());
        // The host runs on this thread. So the queue is never polled once the ticket has been taken.
        let admission = tokio::select! {
            biased;
            () = taken => None,
            admission = self.queue(Some(seat), true) => Some(admission),
        };
        self.ticket = None;
        let Some(admission) = admission else { return Ok(Lot::InBatch(ticket)) };
        assert!(ticket.withdraw(), "a request that is in a batch has gone on by itself");
        admission.map(Lot::Admitted)
    }

    /// Returns when every parcel's session has been told what became of it.
    async fn drive(
        &mut self,
        backend: Box<Backend>,
        mut turn: Turn<'_>,
        parcels: impl Iterator<Item = (Parcel, Receipt)>,
        seat: &mut Seat,
    ) {
        let (leader, key, started) = (backend.leader.clone(), backend.cancel_key, Instant::now());
        let in_flight = self.in_flight.take().expect("it has been admitted");
        let mut batch = Batch::new(backend, self.luggage.likeness, in_flight, parcels);
        let (wait, _run) = (Wait::default(), self.pool.runner.run_batch());
        let ending = {
            let mut dead = pin!(wait.until_dead(&self.gateway.control, &leader, key));
            let mut running = pin!(batch.run(&wait));
            let mut is_long = false;
            loop {
                tokio::select! {
                    biased;
                    ending = &mut running => break ending.map_err(|_| "has ended a backend"),
                    () = sleep(REVIEW_EVERY), if !turn.is_parked() || !is_long => {
                        turn.note_age(started.elapsed());
                        is_long = true;
                    }
                    () = &mut dead, if is_long => break Err("has gone silent"),
                    () = leader::replaced(&leader, &mut self.leaders), if is_long => break Err("no longer leads"),
                }
            }
        };
        match ending {
            Ok(ending) => match batch.finish(ending) {
                Some(backend) => {
                    turn.note_outcome(&mut self.luggage.crowding, self.luggage.shape);
                    seat.leave(backend);
                }
                None => seat.hand_over(),
            },
            Err(how) => {
                batch.fail(|| lost(&leader, how));
                seat.note_loss();
            }
        }
    }

    /// `None` if the request is still to be sent.
    fn take_outcome(
        &mut self,
        outcome: Outcome,
        errand: Errand,
        seat: &mut Seat,
    ) -> Result<Option<Start<'a>>, End> {
        let (start, length, in_flight) = match outcome {
            Outcome::Returned => return Ok(None),
            Outcome::Unknown(end) => return Err(end.unwrap_or(End::Quietly)),
            Outcome::Answered(answer, in_flight) => {
                self.take_answer(answer, errand)?;
                (Start::Answered, Length::Brief, in_flight)
            }
            Outcome::Stays(backend, in_flight) => {
                seat.take_over();
                let turn = self.pool.turns.take_on_credit();
                let admission = Admission { turn, backend: Some(backend) };
                let (shape, sent_bytes) = (Some(errand.shape), errand.bytes);
                (Start::Visit { admission, shape, sent_bytes }, Length::Long, in_flight)
            }
        };
        metrics::BATCHED.inc();
        self.gateway.lengths.note(errand.shape, length);
        self.in_flight = Some(in_flight);
        Ok(Some(start))
    }

    fn take_answer(&mut self, answer: Answer, errand: Errand) -> Result<(), End> {
        if let Some(need) = answer.need {
            self.client.hold(&answer.leader.gate, need, true);
        }
        self.client.output.extend_from_slice(&answer.replies);
        self.luggage.habit.note_visit(&self.client.input[..errand.bytes]);
        self.client.input.advance(errand.bytes);
        self.luggage.pack_after_batch(&Report::parse(&answer.report)?, &self.pool.definitions)?;
        self.left_at_once = None;
        // For a cancel it is too late, and it must not meet the next request.
        self.is_terminated = matches!(self.cancels.requests.try_recv(), Ok(Request::Terminate(_)));
        Ok(())
    }
}
