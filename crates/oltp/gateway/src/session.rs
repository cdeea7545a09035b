//! One client's session, from its login on: a turn, and a visit to some backend, for each transaction.

mod batching;

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use liveness::ABSENT_AFTER;
use shim::pooling::{DRAIN_TIME_MAX, MESSAGE_CANCELLED};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::batching::Start;
use crate::backend::{Backend, Welcome};
use crate::cancel::{Name, Request};
use crate::drain::{self, InFlight};
use crate::heir::Papers;
use crate::leader::{self, Leader, LeaderWatch};
use crate::link::Link;
use crate::luggage::{FLAG_HAS_WAITED, Identity, Luggage, Origin, Report};
use crate::parties::{Host, Ticket};
use crate::pool::{Pool, Seat, Taste};
use crate::protocol::{self, End, ProcessId};
use crate::relay::{Event, Relay};
use crate::shape::{self, Habit, Length};
use crate::silence::{self, Wait};
use crate::turns::Turn;
use crate::waiting::Waiting;
use crate::workers::Queued;
use crate::{Gateway, cancel, metrics, workers};

/// How often a visit is looked at. One that has waited so long for its client is parked.
const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// In a crowd it is usual to wait for a transaction of many statements, and that is not being parked.
const CROWD_PARKS_AFTER: Duration = Duration::from_millis(200);
const LOOK_FOR_HEIR_EVERY: Duration = Duration::from_millis(100);
/// PostgreSQL ignores a cancel that overtakes its statement.
const CANCEL_NOT_BEFORE: Duration = Duration::from_millis(20);
/// A visit that takes longer, by the gateway's clock, would have stopped a batch.
const BRIEF_VISIT_MAX: Duration = Duration::from_millis(4);

pub struct Session<'a> {
    client: &'a mut Link,
    gateway: &'a Gateway,
    pool: &'a Pool,
    leaders: LeaderWatch,
    cancels: cancel::Entry<'a>,
    luggage: Luggage,
    /// As it logged in. There is none if it can never leave its backend.
    identity: Option<Identity>,
    is_terminated: bool,
    /// Whether the client of the request that waits had shut its side by the first look.
    left_at_once: Option<bool>,
    /// How many of the requests that wait were sent before a cancel.
    cancelled_requests: usize,
    /// From the beginning of a visit until its last reply has left.
    in_flight: Option<InFlight>,
    /// Of the request that queues: whether it is likely to be a whole short transaction, and its part in a party.
    expects_brief: bool,
    host: Option<Host<'a>>,
    ticket: Option<Ticket>,
}

/// What a session has from before its login.
pub struct Newcomer<'a> {
    pub name: Name<'a>,
    pub luggage: Luggage,
    pub keeps_backend: bool,
}

/// Of a session in a backend that it keeps.
#[derive(PartialEq)]
enum Stay {
    GoesOn,
    /// The primary has given way between two transactions, and the luggage is all that the session had there.
    Over,
}

struct Admission<'a> {
    turn: Turn<'a>,
    backend: Option<Box<Backend>>,
}

impl<'a> Session<'a> {
    pub async fn run(
        client: &mut Link,
        backend: Backend,
        welcome: Welcome,
        Newcomer { name, luggage, keeps_backend }: Newcomer<'_>,
        gateway: &Gateway,
        pool: &Arc<Pool>,
    ) -> Result<Infallible, End> {
        let mut backend = Box::new(backend);
        let report = welcome.report.as_deref().map(Report::parse).transpose()?;
        let identity = report.as_ref().map(Report::identity).transpose()?;
        let is_pooled = identity.is_some() && !keeps_backend;
        let told = if is_pooled { name.id } else { ProcessId::of(backend.cancel_key) };
        let cancels = name.enter(told, identity.as_ref());
        client.output.extend_from_slice(&protocol::message(b'K', &cancels.key));
        client.output.extend_from_slice(&protocol::message(b'Z', b"I"));
        let mut session = Session::new(client, gateway, pool, cancels, identity, luggage);
        let Some(report) = report else {
            session.visit(&mut backend, &mut None, 0).await?;
            return Err(End::Quietly);
        };

        session.luggage.pack(&report, &mut backend.furnishing, &pool.definitions)?;
        if keeps_backend || session.luggage.is_given_up {
            backend.is_kept = session.luggage.is_given_up;
            while session.stay_in(&mut backend).await? == Stay::GoesOn {}
            if backend.was_terminated() {
                return Err(End::terminated());
            }
            backend.is_spent = true;
        }
        session.share(report.identity()?, report.origin()?, Some(backend), pool).await
    }

    /// Goes on from where the gateway's predecessor has left it.
    pub async fn resume(
        client: &mut Link,
        papers: Papers,
        gateway: &Gateway,
        pool: &Arc<Pool>,
    ) -> Result<Infallible, End> {
        let report = Report::parse(&papers.report)?;
        let name = gateway.cancels.claim(ProcessId(papers.id)).ok_or_else(End::terminated)?;
        let cancels = name.enter_with(papers.key, Some(&report.identity()?));
        let mut session = Session::new(
            client,
            gateway,
            pool,
            cancels,
            Some(report.identity()?),
            Luggage::default(),
        );
        session.luggage.pack(&report, &mut Default::default(), &pool.definitions)?;
        if session.luggage.is_given_up {
            return Err(End::terminated());
        }
        let (identity, origin) = (report.identity()?, report.origin()?);
        session.left_at_once = report.has(FLAG_HAS_WAITED).then_some(false);
        drop(papers);
        session.share(identity, origin, None, pool).await
    }

    fn new(
        client: &'a mut Link,
        gateway: &'a Gateway,
        pool: &'a Pool,
        cancels: cancel::Entry<'a>,
        identity: Option<Identity>,
        mut luggage: Luggage,
    ) -> Session<'a> {
        let leaders = gateway.leaders.clone();
        luggage.habit = identity.as_ref().map(|it| Habit::of(it.role())).unwrap_or_default();
        Session {
            client,
            gateway,
            pool,
            leaders,
            cancels,
            luggage,
            identity,
            is_terminated: false,
            left_at_once: None,
            cancelled_requests: 0,
            in_flight: None,
            expects_brief: false,
            host: None,
            ticket: None,
        }
    }

    /// The rest of its life, as a pooled session. It may bring a backend to the pool.
    async fn share(
        mut self,
        identity: Identity,
        origin: Origin,
        mut last: Option<Box<Backend>>,
        pool: &Arc<Pool>,
    ) -> Result<Infallible, End> {
        self.luggage.process_id = self.cancels.list(&identity, origin);
        self.luggage.note_powers_of(&identity);
        let mut seat = pool.join(identity);
        let mut visit = (self.gateway.next_session_number(), 0);
        let mut turn = None;
        loop {
            self.cancels.note_idle(self.luggage.application_name());
            if let Some(mut backend) = last {
                backend.last_visit = Some(visit);
                seat.leave(backend);
                if visit.1 == 0 {
                    seat.prefer_warmer(&self.luggage);
                }
            }
            drop(turn);
            self.await_request(true).await?;

            let queued = self.choose_worker(&mut seat).await;
            let start = self.start(&mut seat).await?;
            drop(queued);
            let previous = visit;
            visit.1 += 1;
            let Start::Visit { admission, shape, sent_bytes } = start else {
                (turn, last) = (None, None);
                continue;
            };
            (turn, last) = (Some(admission.turn), admission.backend);
            let backend = last.as_mut().expect("it has a seat");
            if sent_bytes == 0 && backend.last_visit != Some(previous) {
                if backend.furnishing.warm_for != Some(self.luggage.likeness) {
                    metrics::COLD_MOVES.inc();
                }
                self.luggage.unpack(&mut backend.furnishing, &mut backend.link.output);
                backend.messages_sent += 1;
            }
            let length = self.visit(backend, &mut turn, sent_bytes).await?;
            shape.inspect(|shape| self.gateway.lengths.note(*shape, length));
            while backend.is_kept {
                let _kept = metrics::Counted::new(&metrics::KEPT);
                turn = None;
                self.stay_in(backend).await?;
            }
        }
    }

    /// Goes to a worker with a shorter queue, if it finds one. A crowd has one queue for all workers.
    async fn choose_worker(&mut self, seat: &mut Seat) -> Option<Queued<'a>> {
        if self.luggage.crowding.is_expected() {
            return None;
        }
        let workers = &self.gateway.workers;
        workers.note_arrival();
        let better = workers.better_than_this().filter(|it| seat.change_to(&workers.all[*it].pool));
        let worker = &workers.all[better.unwrap_or_else(workers::number)];
        let queued = worker.enqueue();
        if let Some(number) = better {
            metrics::WORKER_CHANGES.inc();
            workers::go_to(number).await;
            self.client.join_this_poller();
            self.pool = &worker.pool;
        }
        Some(queued)
    }

    /// One wait and one visit of a session that keeps its backend in between. It takes turns like any other.
    async fn stay_in(&mut self, backend: &mut Backend) -> Result<Stay, End> {
        let (leader, mut leaders) = (backend.leader.clone(), self.leaders.clone());
        let request = tokio::select! {
            biased;
            outcome = self.await_request(!backend.is_kept) => Some(outcome),
            () = backend.until_heard() => None,
            () = leader::replaced(&leader, &mut leaders) => None,
        };
        if matches!(request, Some(Err(End::Leaving(_)))) && backend.was_terminated() {
            return Err(End::terminated());
        }
        let has_request =
            request.transpose().inspect_err(|_| backend.link.try_send(protocol::TERMINATE))?;
        let mut turn = None;
        if has_request.is_some() {
            let admission = tokio::select! {
                biased;
                admission = self.queue(None, !backend.is_kept) => Some(admission),
                // It may have been terminated.
                () = backend.until_heard() => None,
            };
            let admission = admission
                .transpose()
                .inspect_err(|_| backend.link.try_send(protocol::TERMINATE))?;
            turn = admission.map(|it| it.turn);
        }
        loop {
            if let Some(in_flight) = InFlight::begin(&leader) {
                self.in_flight = Some(in_flight);
                break;
            }
            if self.sit_out_pause(&leader).await? {
                if !backend.is_kept {
                    return Ok(Stay::Over);
                }
                metrics::CUT.inc();
                let text = "the primary has been stopped, and this session had something there that \
                            cannot move, such as a temporary table or LISTEN; no transaction was under way";
                return Err(End::fatal(protocol::ADMIN_SHUTDOWN, text));
            }
        }
        self.visit(backend, &mut turn, 0).await.map(|_| Stay::GoesOn)
    }

    /// Returns whether the leader has given way.
    async fn sit_out_pause(&mut self, leader: &Leader) -> Result<bool, End> {
        let (requests, timeouts) = (&mut self.cancels.requests, self.luggage.timeouts);
        let mut waiting = Waiting::new(
            self.client,
            requests,
            timeouts,
            &mut self.left_at_once,
            &mut self.cancelled_requests,
        );
        let has_given_way = tokio::select! {
            outcome = drain::has_given_way(leader) => outcome,
            end = waiting.until_ended() => return Err(end),
        };
        waiting.check_client().map(|()| has_given_way)
    }

    /// Waits for a visit to begin, unless no primary leads for too long. The usual case needs no timer.
    ///
    /// If it `may_leave`, it takes its request to the gateway's heir. A cancel cannot go along, so then it stays.
    async fn queue(
        &mut self,
        mut seat: Option<&mut Seat>,
        mut may_leave: bool,
    ) -> Result<Admission<'a>, End> {
        let gateway = self.gateway;
        let mut give_up = pin!(async {
            let _waiting = metrics::Counted::new(&metrics::QUEUED);
            metrics::JOINED_QUEUE.inc();
            leader::long_missed(gateway.leaders.clone()).await
        });
        let mut client = self.client.watch();
        let outcome = loop {
            let has_heir = async {
                while gateway.heir.get().is_none() {
                    sleep(LOOK_FOR_HEIR_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                outcome = self.admit(seat.as_deref_mut()) => break outcome,
                end = &mut give_up => break Err(end),
                () = has_heir, if may_leave => may_leave = false,
                // Or a vanished server's requests would take the same lock, one after another.
                _ = client.until_silent_for(ABSENT_AFTER) => {
                    self.leave_party();
                    match client.comes_back().await {
                        true => continue,
                        false => break Err(End::Quietly),
                    }
                }
            }
            if self.cancelled_requests == 0 {
                return Err(self.leave());
            }
        };
        outcome.inspect_err(|_| metrics::REFUSED.inc())
    }

    fn leave_party(&mut self) {
        self.host = None;
        self.ticket.take().map(|it| it.withdraw());
    }

    /// Waits for a turn, for the core, and then for a backend if the session has a `seat`.
    async fn admit(&mut self, seat: Option<&mut Seat>) -> Result<Admission<'a>, End> {
        let (gateway, pool, luggage) = (self.gateway, self.pool, &mut self.luggage);
        if self.client.input[0] == b'P' {
            self.client.read_on();
        }
        let only_prepares = shape::only_prepares(&self.client.input);
        luggage.shape = luggage.habit.begin_visit(&self.client.input);
        let crowding = luggage.crowding;
        let mut waiting = Waiting::new(
            self.client,
            &mut self.cancels.requests,
            luggage.timeouts,
            &mut self.left_at_once,
            &mut self.cancelled_requests,
        );
        let mut turn = tokio::select! {
            biased;
            turn = gateway.crowd_turns.take_for(&mut luggage.crowding, luggage.shape, &pool.turns) => turn,
            turn = pool.preparing.take(), if only_prepares => turn,
            turn = gateway.crowd_turns.get_by(&gateway.crowds, crowding, luggage.shape, &pool.turns), if !crowding.was_ever_confirmed() => turn,
            outcome = waiting.until_urgent_with(self.ticket.as_ref()) => outcome.map(|()| pool.turns.go_without())?,
        };
        self.ticket.take().map(|it| it.withdraw());
        pool.runner.until_free().await;
        let Some(seat) = seat else {
            return waiting.check_client().map(|()| Admission { turn, backend: None });
        };
        let taste = Taste { likeness: luggage.likeness, is_brief: self.expects_brief };
        let outside_a_pause = async {
            loop {
                let backend = seat.visit(&mut self.leaders, taste, &mut turn).await?;
                self.in_flight = InFlight::begin(&backend.leader);
                if self.in_flight.is_some() {
                    return Ok::<_, End>(backend);
                }
                let leader = backend.leader.clone();
                seat.leave(backend);
                drain::has_given_way(&leader).await;
            }
        };
        let mut backend = tokio::select! {
            biased;
            backend = outside_a_pause => backend?,
            // If it must wait for one, its guests may do better by themselves.
            end = async { self.host = None; waiting.until_ended().await } => return Err(end),
        };
        match waiting.check_client() {
            Ok(()) => {
                if pool.runner.is_brisk() {
                    backend.seek_shortcut(&gateway.dialer.tls);
                }
                Ok(Admission { turn, backend: Some(backend) })
            }
            Err(end) => {
                seat.leave(backend);
                Err(end)
            }
        }
    }

    /// Sends the last reply, and waits for the next request. If it `may_leave`, it goes to the gateway's heir instead.
    async fn await_request(&mut self, may_leave: bool) -> Result<(), End> {
        loop {
            let leaves = self.gateway.heir.get().is_some();
            if self.is_terminated || (leaves && !may_leave) {
                return Err(End::terminated());
            }
            let next_request = async {
                self.client.send(&[]).await?;
                self.in_flight = None;
                while !leaves && self.client.input.len() < protocol::HEADER_BYTES {
                    self.client.fill().await?;
                }
                Ok::<_, End>(())
            };
            tokio::select! {
                biased;
                outcome = next_request => match outcome? {
                    () if leaves => return Err(self.leave()),
                    () => break,
                },
                // For a cancel it is too late.
                request = self.cancels.requests.recv() => {
                    self.is_terminated = matches!(request, Some(Request::Terminate(_)));
                }
            }
        }
        match self.client.input.starts_with(protocol::TERMINATE) {
            true => Err(End::Quietly),
            false => Ok(()),
        }
    }

    fn leave(&mut self) -> End {
        self.cancels.requests.close();
        let is_terminated = matches!(self.cancels.requests.try_recv(), Ok(Request::Terminate(_)));
        let Some(identity) = self.identity.as_ref().filter(|_| !is_terminated) else {
            return End::terminated();
        };
        let (id, key, report) = (
            self.cancels.id().0,
            self.cancels.key,
            self.luggage.report(identity, self.left_at_once == Some(false)),
        );
        self.cancels.note_departure();
        End::Leaving(Box::new(Papers { id, key, report, input: Vec::new() }))
    }

    /// Returns between two transactions, when the backend has nothing more to say. The first `sent_bytes` of the
    /// client's input have come here in a batch.
    async fn visit(
        &mut self,
        backend: &mut Backend,
        turn: &mut Option<Turn<'_>>,
        sent_bytes: usize,
    ) -> Result<Length, End> {
        let (leader, key, started) = (backend.leader.clone(), backend.cancel_key, Instant::now());
        for _ in 0..std::mem::take(&mut self.cancelled_requests) {
            protocol::put_message(&mut backend.link.output, MESSAGE_CANCELLED, |_| {});
            backend.messages_sent += 1;
        }
        self.left_at_once = None;
        let is_in_crowd = self.luggage.crowding.is_expected();
        let wait = Wait::default();
        let (control, may_be_ended) = (&self.gateway.control, AtomicBool::new(false));
        let mut vanished = pin!(silence::until_vanished(
            self.client.watch(),
            control,
            &leader,
            (key, backend.pooling_version),
            &may_be_ended
        ));
        let mut relay = Relay::new(self.client, backend, &mut self.luggage, self.pool, &wait);
        if sent_bytes > 0 {
            relay.note_sent(sent_bytes)?;
        }
        let mut dead = pin!(wait.until_dead(control, &leader, key));
        let mut review = pin!(sleep_until(started + REVIEW_EVERY));
        let mut replaced = pin!(leader::replaced(&leader, &mut self.leaders));
        let mut outlasts_drains = pin!(async { sleep_until(started + DRAIN_TIME_MAX).await });
        let (mut cancel, mut parks_at) = (None, None);
        let mut is_long = turn.as_ref().is_none_or(Turn::is_parked);
        let runner = &self.pool.runner;
        let mut _run = Some(runner.run());
        loop {
            let next_event = |context: &mut Context| {
                let event = ready!(relay.poll(context));
                _run = matches!(event, Ok(Event::Waiting(false))).then(|| runner.run());
                Poll::Ready(event)
            };
            tokio::select! {
                biased;
                event = poll_fn(next_event) => match (event?, &mut *turn) {
                    (Event::Idle, turn) => {
                        relay.backend.is_spent |= may_be_ended.load(Relaxed);
                        let length = match started.elapsed() > BRIEF_VISIT_MAX || relay.backend.is_kept {
                            _ if relay.has_waited_for_client() => Length::Open,
                            true => Length::Long,
                            false => Length::Brief,
                        };
                        if let Some(turn) = turn {
                            turn.note_outcome(&mut self.luggage.crowding, self.luggage.shape);
                        }
                        if self.luggage.crowding.was_just_met() {
                            self.gateway.crowds.note(self.luggage.shape);
                        }
                        return Ok(length);
                    }
                    (_, None) | (Event::Asleep { lends_turn: false }, _) => {}
                    (Event::Asleep { lends_turn: true }, Some(turn)) => turn.lend(),
                    (Event::Parked, Some(turn)) if !is_in_crowd => {
                        turn.park();
                        is_long = true;
                    }
                    (Event::Parked, Some(_)) => {
                        parks_at.get_or_insert(Instant::now() + CROWD_PARKS_AFTER);
                    }
                    (Event::Waiting(is_waiting), Some(turn)) => {
                        parks_at = is_waiting.then(|| Instant::now() + REVIEW_EVERY);
                        turn.set_working(!is_waiting);
                    }
                },
                () = &mut review, if turn.as_ref().is_some_and(|it| !it.is_parked()) => {
                    let (now, turn) = (Instant::now(), turn.as_mut().expect("it has one"));
                    match &mut parks_at {
                        // A client cannot be blamed while its reply is held: the primary is slow.
                        Some(at) if relay.client.is_holding() => *at = now + REVIEW_EVERY,
                        Some(at) if now >= *at => turn.park(),
                        _ => {}
                    }
                    turn.note_age(now - started);
                    review.as_mut().reset(now + REVIEW_EVERY);
                    is_long = true;
                }
                request = self.cancels.requests.recv(), if cancel.is_none() => match request {
                    Some(Request::Terminate(asker)) => {
                        (self.is_terminated, relay.backend.is_spent) = (true, true);
                        let _ = asker.send(ProcessId::of(key));
                    }
                    Some(Request::Cancel(asker)) => cancel = Some(asker),
                    Some(Request::Wake) | None => {}
                },
                () = async { sleep_until(started + CANCEL_NOT_BEFORE).await }, if cancel.is_some() => {
                    let cancelling = Box::pin(self.gateway.dialer.cancel(&leader, key));
                    // If we do not know that it has arrived, it may arrive at any time.
                    relay.backend.is_spent |=
                        !matches!(timeout(leader::HOLD_MAX, cancelling).await, Ok(Ok(())));
                    cancel = None;
                }
                // A short visit needs none of these. The gate alone keeps a replaced primary's replies from a client.
                () = &mut dead, if is_long => return Err(relay.cut(lost(&leader, "has gone silent"))),
                () = &mut vanished, if is_long => return Err(relay.cut(given_up())),
                () = &mut outlasts_drains, if is_long && self.in_flight.is_some() => self.in_flight = None,
                () = &mut replaced, if is_long => return Err(relay.cut(lost(&leader, "no longer leads"))),
            }
        }
    }
}

fn given_up() -> End {
    let text =
        "the gateway has ended this session, because its client's machine had stopped answering";
    tracing::info!("{text}");
    End::fatal(protocol::CONNECTION_FAILURE, text)
}

fn lost(leader: &Leader, how: &str) -> End {
    metrics::CUT.inc();
    let doubt = "a commit that was in progress may or may not have happened";
    End::fatal(protocol::CONNECTION_FAILURE, &format!("{} {how}; {doubt}", leader.name))
}
