//! From a new connection to a session: encryption, waiting for a primary, and its verdict.
//!
//! A login can be begun again in another backend, which is told the client's answers so far and asks the
//! same questions. So one whose client is silent need not keep a backend, and one whose backend is lost goes on.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use node::guesses::Account;
use node::lobby::Visitor;
use node::{Caller, Stream};
use shim::pooling::{GATEWAY_FOR_LOGIN, LOGIN_SEED_BYTES};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Gateway;
use crate::backend::{Backend, Step, Welcome, first_of_tries};
use crate::drain::{self, InFlight};
use crate::heir::Papers;
use crate::leader::{self, HOLD_MAX, LeaderWatch};
use crate::link::{self, Link};
use crate::luggage::Luggage;
use crate::metrics::{self, Counted};
use crate::pool::Pool;
use crate::protocol::{self, End, Packet, violation};
use crate::session::{Newcomer, Session};
use crate::silence::Wait;

const OPENING_WITHIN: Duration = Duration::from_secs(30);
/// A client that has stopped reading is not waited for.
const FAREWELL_WITHIN: Duration = Duration::from_secs(1);
/// As long as PostgreSQL gives a login.
const LOGIN_WITHIN: Duration = Duration::from_secs(60);
/// A silent client keeps its backend for so long while others want one, and otherwise for the longer time.
const SILENCE_IN_A_QUEUE_MAX: Duration = Duration::from_millis(250);
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A client that has shut its side at once may still want what it has sent to be carried out.
const LOOK_AT_CLIENT_EVERY: Duration = Duration::from_secs(1);
/// So many of those who wait for a place try for one, this often.
const AT_THE_DOOR_MAX: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(10);
const LOOK_FOR_HEIR_EVERY: Duration = Duration::from_millis(100);
/// For a session that has left the predecessor.
const ON_ITS_WAY_MAX: Duration = Duration::from_secs(1);
/// After this, a login that has had no answer holds up no other.
const GREETING_TURN_MAX: Duration = Duration::from_secs(4);

/// Serves one connection, to its end.
pub async fn serve(
    socket: std::net::TcpStream,
    visitor: Visitor,
    gateway: Arc<Gateway>,
    pool: Arc<Pool>,
) -> Option<()> {
    let opening = timeout(OPENING_WITHIN, Box::pin(read_opening(socket, &gateway.dialer.tls)));
    let (stream, packet) = visitor.clone().unless_thrown_out(opening).await?.ok()?.ok()?;
    let needs_tls =
        !stream.is_encrypted() && gateway.dialer.tls.is_required_of_client(stream.socket());
    let caller = Caller::on(&stream, visitor.address());
    let mut client = Link::new(stream);
    let end = match packet {
        Err(error) => error.into(),
        Ok(Packet { code: protocol::CANCEL_REQUEST, body }) => {
            visitor.clone().unless_thrown_out(cancel_anywhere(&gateway, &body)).await?;
            End::Quietly
        }
        Ok(Packet { code: protocol::PASSED_ON_CANCEL, body }) => {
            match visitor.clone().unless_thrown_out(cancel_here(&gateway, &body)).await? {
                true => End::Saying(protocol::SESSION_FOUND.into()),
                false => End::Quietly,
            }
        }
        Ok(_) if needs_tls => {
            let text = "this gateway takes only encrypted connections; use sslmode=require";
            End::fatal(protocol::INVALID_AUTHORIZATION, text)
        }
        Ok(startup) => run_session(&mut client, startup, &caller, &visitor, &gateway, &pool).await,
    };
    part_with(client, end, &gateway).await
}

/// Serves a session that the gateway's predecessor has logged in.
pub async fn take_over(
    socket: std::net::TcpStream,
    papers: Vec<u8>,
    gateway: Arc<Gateway>,
    pool: Arc<Pool>,
) -> Option<()> {
    let mut client = Link::new(Stream::Plain(TcpStream::from_std(socket).ok()?));
    let papers: Papers = postcard::from_bytes(&{ papers }).ok()?;
    client.input.extend_from_slice(&papers.input);
    let (_slot, _open) = (gateway.sessions.try_acquire().ok()?, Counted::new(&metrics::SESSIONS));
    let Err(end) = Session::resume(&mut client, papers, &gateway, &pool).await;
    part_with(client, end, &gateway).await
}

async fn part_with(mut client: Link, end: End, gateway: &Gateway) -> Option<()> {
    let (words, within) = match end {
        End::Leaving(papers) => return gateway.heir.get()?.give(client, *papers).ok(),
        End::Saying(words) => (words, FAREWELL_WITHIN),
        // The backend's own last words may be waiting.
        End::Quietly => (BytesMut::new(), OPENING_WITHIN),
    };
    timeout(within, client.close_with(&words)).await.ok()?.ok()
}

/// Returns whether this node has the session. That only ever moves from the predecessor, which is so asked first.
async fn cancel_here(gateway: &Gateway, key: &[u8]) -> bool {
    if let Some(predecessor) = gateway.predecessor.upgrade().filter(|_| !gateway.cancels.has(key))
        && predecessor.pass_cancel_on(key).await.is_ok()
    {
        return true;
    }
    let asked_at = Instant::now();
    while !gateway.takes_logins.is_cancelled()
        && !gateway.cancels.has(key)
        && asked_at.elapsed() < ON_ITS_WAY_MAX
    {
        sleep(LOOK_EVERY).await;
    }
    let is_here = gateway.cancels.has(key);
    gateway.cancels.cancel(key).await;
    is_here
}

/// A cancel request comes on a new connection, which a load balancer may give to any gateway.
async fn cancel_anywhere(gateway: &Gateway, key: &[u8]) {
    if cancel_here(gateway, key).await {
        return;
    }
    let tries = gateway.others.iter().map(|it| gateway.dialer.pass_cancel_on(it, key));
    let found = FuturesUnordered::from_iter(tries).any(async |outcome| matches!(outcome, Ok(true)));
    timeout(HOLD_MAX, found).await.ok();
}

/// Reads a client's first packet, after the two kinds of encryption that it may ask for.
pub async fn read_opening(
    socket: std::net::TcpStream,
    tls: &node::Tls,
) -> io::Result<(Stream, io::Result<Packet>)> {
    let socket = TcpStream::from_std(socket)?;
    link::tune(&socket)?;
    let mut stream = tls.accept_direct_client(socket).await?;
    for _ in 0..3 {
        let packet = Packet::read(&mut stream).await;
        stream = match (packet.as_ref().map(|packet| packet.code), stream) {
            (Ok(protocol::SSL_REQUEST), Stream::Plain(mut socket)) if !tls.is_absent() => {
                socket.write_all(b"S").await?;
                tls.accept_client(socket).await?
            }
            (Ok(protocol::SSL_REQUEST | protocol::GSS_REQUEST), mut stream) => {
                stream.write_all(b"N").await?;
                stream.flush().await?;
                stream
            }
            (_, stream) => return Ok((stream, packet)),
        };
    }
    Ok((stream, Err(violation("encryption was asked for again after it was declined"))))
}

async fn run_session(
    client: &mut Link,
    startup: Packet,
    caller: &Caller,
    visitor: &Visitor,
    gateway: &Gateway,
    pool: &Arc<Pool>,
) -> End {
    let account = Account::of(visitor.address().ip(), protocol::user_of(&startup));
    if visitor.clone().unless_thrown_out(account.wait_out_debt()).await.is_none() {
        return took_too_long();
    }
    gateway.takes_logins.cancelled().await;
    let Some(_slot) = take_slot(gateway).await else {
        metrics::REFUSED.inc();
        let text = "the gateway has too many connections; raise its limit on open files";
        return End::fatal(protocol::TOO_MANY_CONNECTIONS, text);
    };
    visitor.admit();
    let _open = Counted::new(&metrics::SESSIONS);
    // The shim never shares a replication connection's backend, so it takes no turn and counts against no limit here.
    let is_stream = asks_for_replication(&startup);
    let own_backend = gateway.own_backends.try_acquire().ok().filter(|_| !is_stream);
    let session = async {
        let (name, luggage) = (gateway.cancels.new_name(), Luggage::default());
        let seed = rand::random::<[u8; LOGIN_SEED_BYTES]>().map(|it| format!("{it:02x}")).concat();
        let particulars = format!(" {} {} {seed}", name.id.0, u8::from(own_backend.is_some()));
        let login = Box::pin(log_in(client, startup, caller, particulars, visitor, gateway));
        let login = timeout(LOGIN_WITHIN, login);
        let (backend, welcome) = login.await.map_err(|_| took_too_long())?.inspect_err(|end| {
            if matches!(end, End::Saying(it) if protocol::is_error(it, protocol::INVALID_PASSWORD))
            {
                account.note_wrong_password();
            }
        })?;
        let newcomer = Newcomer { name, luggage, keeps_backend: own_backend.is_some() };
        Session::run(client, backend, welcome, newcomer, gateway, pool).await
    };
    tokio::select! {
        biased;
        Err(end) = session => end,
        // It cannot move to the heir, and never ends by itself. Its consumer connects again.
        () = until_succeeded(gateway), if is_stream => End::Quietly,
    }
}

fn asks_for_replication(startup: &Packet) -> bool {
    protocol::parameter(startup, b"replication") == b"database"
}

async fn until_succeeded(gateway: &Gateway) {
    while gateway.heir.get().is_none() {
        sleep(LOOK_FOR_HEIR_EVERY).await;
    }
}

/// If the gateway is full, the login whose client has been silent for longest makes room.
async fn take_slot(gateway: &Gateway) -> Option<SemaphorePermit<'_>> {
    if let Ok(slot) = gateway.sessions.try_acquire() {
        return Some(slot);
    }
    std::iter::from_fn(|| gateway.silent_logins.lock().pop_front()).find(|it| !it.is_closed())?;
    timeout(SILENCE_MAX, gateway.sessions.acquire()).await.ok()?.ok()
}

fn took_too_long() -> End {
    End::fatal(protocol::TOO_MANY_CONNECTIONS, "the login took too long")
}

struct Login<'a> {
    client: &'a mut Link,
    gateway: &'a Gateway,
    startup: Packet,
    purpose: String,
    particulars: String,
    questions: Vec<BytesMut>,
    answers: Vec<BytesMut>,
}

async fn log_in(
    client: &mut Link,
    startup: Packet,
    caller: &Caller,
    particulars: String,
    visitor: &Visitor,
    gateway: &Gateway,
) -> Result<(Backend, Welcome), End> {
    let (questions, answers) = (Vec::new(), Vec::new());
    let purpose = format!("{GATEWAY_FOR_LOGIN} {caller}");
    let mut login = Login { client, gateway, startup, purpose, particulars, questions, answers };
    loop {
        if let Some(outcome) = login.try_a_backend(visitor).await? {
            return Ok(outcome);
        }
        if login.answers.len() < login.questions.len() {
            login.await_answer_aside().await?;
        }
    }
}

impl Login<'_> {
    /// `None` if the client or the backend has fallen silent.
    async fn try_a_backend(
        &mut self,
        visitor: &Visitor,
    ) -> Result<Option<(Backend, Welcome)>, End> {
        let gateway = self.gateway;
        let (mut leaders, held) = (gateway.leaders.clone(), Counted::new(&metrics::HELD));
        let too_late = |_| {
            metrics::REFUSED.inc();
            leader::none_leads()
        };
        let started = Instant::now();
        timeout(HOLD_MAX, leaders.wait_for(Option::is_some)).await.map(drop).map_err(too_late)?;
        let time_left = HOLD_MAX.saturating_sub(started.elapsed());

        // Each login takes one of PostgreSQL's connections before the client has proved anything.
        let (place, greeting) = tokio::select! {
            biased;
            place = unless_gone(self.client, take_place(gateway, visitor)) => place?,
            end = leader::long_missed(leaders.clone()) => return Err(end),
        };
        let deadline = Instant::now() + time_left;
        let attempt = async {
            let reaching = reach_leader(
                gateway,
                &self.purpose,
                &self.particulars,
                &self.startup,
                &mut leaders,
            );
            let make_way = async move {
                sleep(GREETING_TURN_MAX).await;
                drop(greeting);
                std::future::pending().await
            };
            let (mut backend, _in_flight) = tokio::select! {
                reached = timeout_at(deadline, reaching) => reached.map_err(too_late)?,
                never = make_way => never,
            };
            drop(held);
            let leader = backend.leader.clone();
            tokio::select! {
                welcome = self.converse(&mut backend) => Ok(welcome?.map(|it| (backend, it))),
                () = leader::replaced(&leader, &mut leaders) => Err(leader::none_leads()),
            }
        };
        place.unless_thrown_out(attempt).await.ok_or_else(took_too_long)?
    }

    async fn converse(&mut self, backend: &mut Backend) -> Result<Option<Welcome>, End> {
        let (gateway, leader, key) = (self.gateway, backend.leader.clone(), backend.cancel_key);
        let (is_encrypted, wait) = (self.client.is_encrypted(), Wait::default());
        wait.set(true, 0);
        let mut round = 0;
        loop {
            let mut said = BytesMut::new();
            let carrying_on = gateway.dialer.carry_on(backend, &mut said, is_encrypted);
            let step = tokio::select! {
                biased;
                step = unless_gone(self.client, carrying_on) => step?,
                () = wait.until_dead(&gateway.control, &leader, key) => return Ok(None),
            };
            let is_question = matches!(step, Ok(Step::Asks));
            match self.questions.get(round) {
                None => self.client.output.extend_from_slice(&said),
                Some(asked) if is_question && *asked == said => {}
                Some(_) => {
                    let text = "the role was changed during the login; log in again";
                    return Err(step
                        .err()
                        .unwrap_or(End::fatal(protocol::CANNOT_CONNECT_NOW, text)));
                }
            }
            if let Step::Done(welcome) = step? {
                return Ok(Some(welcome));
            }
            if round == self.questions.len() {
                self.questions.push(said);
                tokio::select! {
                    biased;
                    outcome = self.await_answer() => outcome?,
                    () = until_backend_is_wanted(gateway) => return Ok(None),
                }
            }
            backend.link.output.extend_from_slice(&self.answers[round]);
            round += 1;
        }
    }

    async fn await_answer(&mut self) -> Result<(), End> {
        self.client.send(&[]).await?;
        self.answers.push(self.client.receive(protocol::STARTUP_BYTES_MAX).await?);
        Ok(())
    }

    async fn await_answer_aside(&mut self) -> Result<(), End> {
        let (handle, thrown_out) = oneshot::channel();
        {
            let mut silent = self.gateway.silent_logins.lock();
            while silent.front().is_some_and(oneshot::Sender::is_closed) {
                silent.pop_front();
            }
            silent.push_back(handle);
        }
        tokio::select! {
            biased;
            outcome = self.await_answer() => outcome,
            _ = thrown_out => Err(took_too_long()),
        }
    }
}

async fn until_backend_is_wanted(gateway: &Gateway) {
    let started = Instant::now();
    sleep(SILENCE_IN_A_QUEUE_MAX).await;
    while gateway.login_queue.lock().is_empty() && started.elapsed() < SILENCE_MAX {
        sleep(LOOK_EVERY).await;
    }
}

async fn unless_gone<T>(client: &mut Link, work: impl Future<Output = T>) -> Result<T, End> {
    let mut work = std::pin::pin!(work);
    loop {
        match timeout(LOOK_AT_CLIENT_EVERY, &mut work).await {
            Ok(outcome) => return Ok(outcome),
            Err(_) if client.has_peer_left() => return Err(End::Quietly),
            Err(_) => {}
        }
    }
}

/// The newest go first, so that those who have come before and say nothing are not in their way.
async fn take_place<'a>(gateway: &'a Gateway, visitor: &Visitor) -> (Visitor, SemaphorePermit<'a>) {
    struct Ticket<'a>(&'a Gateway, u64);
    impl Drop for Ticket<'_> {
        fn drop(&mut self) {
            self.0.login_queue.lock().remove(&self.1);
        }
    }
    let ticket = Ticket(gateway, gateway.next_session_number());
    gateway.login_queue.lock().insert(ticket.1);
    loop {
        let has_turn = gateway.login_queue.lock().range(ticket.1..).nth(AT_THE_DOOR_MAX).is_none();
        if has_turn
            && let Ok(greeting) = gateway.greetings.try_acquire()
            && let Some(place) = gateway.logins.enter(visitor.address()).now_or_never()
        {
            return (place, greeting);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Until a primary's first message is passed on, the client cannot tell how many were tried.
async fn reach_leader(
    gateway: &Gateway,
    purpose: &str,
    particulars: &str,
    startup: &Packet,
    leaders: &mut LeaderWatch,
) -> (Backend, InFlight) {
    loop {
        let leader = leaders.borrow_and_update().clone();
        let attempt = async {
            if let Some(leader) = leader
                && !drain::has_given_way(&leader).await
                && let Some(in_flight) = InFlight::begin(&leader)
            {
                let greet = || gateway.dialer.greet(&leader, purpose, particulars, startup);
                match first_of_tries(greet).await {
                    Ok(backend) => return Some((backend, in_flight)),
                    Err(error) => {
                        tracing::debug!("{} does not take a session: {error}", leader.name)
                    }
                }
            }
            sleep(leader::RETRY_EVERY).await;
            None
        };
        tokio::select! {
            outcome = attempt => if let Some(reached) = outcome { return reached },
            Ok(()) = leaders.changed() => {}
        }
    }
}
