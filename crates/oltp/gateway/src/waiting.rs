//! What ends a request's wait for a turn and a backend, other than getting them.

use std::time::Duration;

use bytes::{Buf, TryGetError};
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep_until};

use crate::cancel::Request;
use crate::link::Link;
use crate::parties::Ticket;
use crate::protocol::{self, End, Header};

/// A client that has shut its side by then never meant to wait, and counts on its request being carried out.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Those of a session's timeouts that a wait could outlast.
#[derive(Clone, Copy, Default)]
pub struct Timeouts {
    statement: Option<Duration>,
    /// By then the backend must have the request, or it may end the session for idleness.
    awake_by: Option<Instant>,
}

impl Timeouts {
    pub fn parse(mut section: &[u8]) -> Result<Timeouts, TryGetError> {
        let duration = |millis: u32| (millis > 0).then(|| Duration::from_millis(millis.into()));
        let (statement, idle) =
            (duration(section.try_get_u32()?), duration(section.try_get_u32()?));
        Ok(Timeouts { statement, awake_by: idle.map(|it| Instant::now() + it / 2) })
    }

    /// For a session that may leave its backend, and so has no timeout for idleness.
    pub fn section(self) -> [u8; 8] {
        (self.statement.map_or(0, |it| it.as_millis() as u64) << 32).to_be_bytes()
    }
}

/// One request's wait.
pub struct Waiting<'a> {
    client: &'a mut Link,
    requests: &'a mut Receiver<Request>,
    hurries_at: Option<Instant>,
    looks_at: Instant,
    /// What the first look at the client has found.
    left_at_once: &'a mut Option<bool>,
    cancelled_requests: &'a mut usize,
    ticket: Option<Ticket>,
}

impl<'a> Waiting<'a> {
    pub fn new(
        client: &'a mut Link,
        requests: &'a mut Receiver<Request>,
        timeouts: Timeouts,
        left_at_once: &'a mut Option<bool>,
        cancelled_requests: &'a mut usize,
    ) -> Waiting<'a> {
        let now = Instant::now();
        let hurries_at =
            timeouts.statement.map(|it| now + it).into_iter().chain(timeouts.awake_by).min();
        let looks_at = now + FIRST_LOOK_AFTER;
        Waiting {
            client,
            requests,
            hurries_at,
            looks_at,
            left_at_once,
            cancelled_requests,
            ticket: None,
        }
    }

    /// As [`Waiting::until_urgent`], for a party's guest. Its host cannot [check its client](Waiting::check_client),
    /// so it leaves the party at any sign from there.
    pub async fn until_urgent_with(&mut self, ticket: Option<&Ticket>) -> Result<(), End> {
        self.ticket = ticket.cloned();
        self.until_urgent().await
    }

    /// Returns when the request should go on without a turn, or the session should end.
    pub async fn until_urgent(&mut self) -> Result<(), End> {
        loop {
            let wakes_at = self.hurries_at.map_or(self.looks_at, |at| at.min(self.looks_at));
            tokio::select! {
                biased;
                Some(request) = self.requests.recv() => match request {
                    Request::Terminate(_) => return Err(End::terminated()),
                    Request::Wake => continue,
                    Request::Cancel(_) => {
                        self.client.read_arrived();
                        *self.cancelled_requests = count_requests(&self.client.input);
                        return Ok(());
                    }
                },
                () = self.client.until_stirred(), if self.ticket.is_some() => {
                    self.ticket.take().map(|it| it.withdraw());
                    continue;
                }
                () = sleep_until(wakes_at) => {}
            }
            let now = Instant::now();
            if self.hurries_at.take_if(|at| *at <= now).is_some() {
                return Ok(());
            }
            self.looks_at = now + LOOK_EVERY;
            if self.left_at_once.is_none() && *self.left_at_once.insert(self.client.has_peer_left())
            {
                return Ok(());
            }
            self.check_client()?;
        }
    }

    pub async fn until_ended(&mut self) -> End {
        loop {
            if let Err(end) = self.until_urgent().await {
                return end;
            }
        }
    }

    /// A request that waits is in no view. So a client that has given up, and finds no trace of it, may send it again.
    pub fn check_client(&mut self) -> Result<(), End> {
        if *self.left_at_once == Some(false) && self.client.has_peer_left() {
            let text = "the client left while its request waited for a backend; it was not begun";
            return Err(End::fatal(protocol::CONNECTION_FAILURE, text));
        }
        Ok(())
    }
}

/// Up to the last that runs a statement, as one may of which only a part is here.
/// The first always counts, since preparing can wait for a lock.
fn count_requests(mut input: &[u8]) -> usize {
    let (mut ended, mut count) = (0, 1);
    while let Ok(Some(Header { kind, bytes })) = Header::read(input) {
        if matches!(kind, b'Q' | b'F' | b'E') || bytes > input.len() {
            count = ended + 1;
        }
        ended += usize::from(matches!(kind, b'Q' | b'F' | b'S'));
        input.advance(bytes.min(input.len()));
    }
    count
}
