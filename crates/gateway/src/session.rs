//! One client's session, from its login on: a visit to some backend for each transaction, or one
//! visit for good if it cannot leave.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

use crate::backend::{Backend, Welcome};
use crate::cancel::{Naming, Request};
use crate::leader::{self, Leader, LeaderWatch};
use crate::link::Link;
use crate::luggage::{Luggage, Report};
use crate::pool::{Pool, Turn};
use crate::protocol::{self, End, ProcessId};
use crate::relay::{Event, Relay};
use crate::silence::Wait;
use crate::{Gateway, cancel, metrics};

/// A visit keeps its turn for this long. Shorter, and a busy primary would be sent more work for
/// being slow. Longer, and the pool would be slow to grow when all its backends are blocked.
const TURN_MAX: Duration = Duration::from_millis(100);
/// A backend that waits for its client uses no core, so that is put up with for less long.
const TURN_WAITING_MAX: Duration = Duration::from_millis(20);
/// PostgreSQL ignores a cancel that overtakes its statement, as one that has queued with it could.
const CANCEL_NOT_BEFORE: Duration = Duration::from_millis(20);

pub struct Session<'a> {
    client: &'a mut Link,
    gateway: &'a Gateway,
    pool: &'a Pool,
    leaders: LeaderWatch,
    cancels: cancel::Entry<'a>,
    luggage: Luggage,
    is_terminated: bool,
}

impl Session<'_> {
    pub async fn run(
        client: &mut Link,
        mut backend: Backend,
        welcome: Welcome,
        gateway: &Gateway,
        pool: &Arc<Pool>,
    ) -> Result<Infallible, End> {
        let report = welcome.report.as_deref().map(Report::parse).transpose()?;
        let cancels = gateway.cancels.enter(match &report {
            Some(report) => Naming::Pooled(report.identity()?.role()),
            None => Naming::Own(ProcessId::of(backend.cancel_key)),
        });
        client.output.extend_from_slice(&protocol::message(b'K', &cancels.key));
        client.output.extend_from_slice(&protocol::message(b'Z', b"I"));
        let (leaders, mut luggage) = (gateway.leaders.clone(), Luggage::default());
        luggage.process_id = ProcessId::of(cancels.key);
        let mut session =
            Session { client, gateway, pool, leaders, cancels, luggage, is_terminated: false };
        let Some(report) = report else {
            session.visit(&mut backend, &mut None).await?;
            return Err(End::Quietly);
        };

        session.luggage.pack(&report, &mut backend.furnishing, &pool.definitions)?;
        let mut seat = pool.join(report.identity()?);
        let mut visit = (gateway.next_session_number(), 0);
        let mut turn = None;
        loop {
            backend.last_visit = Some(visit);
            seat.leave(backend);
            drop(turn);
            session.await_request().await?;

            let taken;
            (taken, backend) =
                seat.visit(pool, &mut session.leaders, session.luggage.likeness).await?;
            turn = Some(taken);
            if backend.last_visit != Some(visit) {
                if backend.furnishing.warm_for != Some(session.luggage.likeness) {
                    metrics::COLD_MOVES.inc();
                }
                session.luggage.unpack(&mut backend.furnishing, &mut backend.link.output);
                backend.messages_sent += 1;
                backend.has_unnamed = false;
            }
            visit.1 += 1;
            session.visit(&mut backend, &mut turn).await?;
        }
    }

    /// Sends the last reply, and waits without a backend.
    async fn await_request(&mut self) -> Result<(), End> {
        loop {
            if self.is_terminated {
                let text = "terminating connection due to administrator command";
                return Err(End::fatal(protocol::ADMIN_SHUTDOWN, text));
            }
            let next_request = async {
                self.client.send(&[]).await?;
                while self.client.input.len() < protocol::HEADER_BYTES {
                    self.client.fill().await?;
                }
                Ok::<_, End>(())
            };
            tokio::select! {
                biased;
                outcome = next_request => break outcome?,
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

    /// Returns when the session may leave the backend.
    async fn visit(
        &mut self,
        backend: &mut Backend,
        turn: &mut Option<Turn<'_>>,
    ) -> Result<(), End> {
        let (leader, key, started) = (backend.leader.clone(), backend.cancel_key, Instant::now());
        let wait = Wait::default();
        let mut relay = Relay::new(self.client, backend, &mut self.luggage, self.pool, &wait);
        let mut dead = pin!(wait.until_dead(&self.gateway.control, &leader, key));
        let mut turn_end = pin!(sleep_until(started + TURN_MAX));
        let mut replaced = pin!(leader::replaced(&leader, &mut self.leaders));
        let mut cancel = None;
        let mut _without_turn = None;
        loop {
            tokio::select! {
                biased;
                event = poll_fn(|context| relay.poll(context)) => match event? {
                    Event::Idle => return Ok(()),
                    Event::Waiting(_) if turn.is_none() => {}
                    Event::Waiting(true) => {
                        let end = (Instant::now() + TURN_WAITING_MAX).min(started + TURN_MAX);
                        turn_end.as_mut().reset(end)
                    }
                    Event::Waiting(false) => turn_end.as_mut().reset(started + TURN_MAX),
                },
                () = &mut turn_end, if turn.is_some() => {
                    *turn = None;
                    _without_turn = Some(metrics::Counted::new(&metrics::LONG_VISITS));
                }
                request = self.cancels.requests.recv(), if cancel.is_none() => match request {
                    Some(Request::Terminate(asker)) => {
                        (self.is_terminated, relay.backend.is_spent) = (true, true);
                        let _ = asker.send(ProcessId::of(key));
                    }
                    Some(Request::Cancel(asker)) => cancel = Some(asker),
                    None => {}
                },
                () = async { sleep_until(started + CANCEL_NOT_BEFORE).await }, if cancel.is_some() => {
                    let cancelling = Box::pin(self.gateway.dialer.cancel(&leader, key));
                    // If we do not know that it has arrived, it may arrive at any time.
                    relay.backend.is_spent |=
                        !matches!(timeout(leader::HOLD_MAX, cancelling).await, Ok(Ok(())));
                    cancel = None;
                }
                // A visit that is over within its turn needs no timer for this.
                () = &mut dead, if turn.is_none() => return Err(relay.cut(lost(&leader, "has gone silent"))),
                () = &mut replaced => return Err(relay.cut(lost(&leader, "no longer leads"))),
            }
        }
    }
}

fn lost(leader: &Leader, how: &str) -> End {
    metrics::CUT.inc();
    let doubt = "a commit that was in progress may or may not have happened";
    End::fatal(protocol::CONNECTION_FAILURE, &format!("{} {how}; {doubt}", leader.name))
}
