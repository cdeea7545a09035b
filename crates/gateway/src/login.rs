//! From a new connection to a session: encryption, waiting for a primary, and its verdict.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use node::Stream;
use node::lobby::Visitor;
use shim::pooling::GATEWAY_FOR_LOGIN;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Gateway;
use crate::backend::{Backend, Welcome, first_of_tries};
use crate::leader::{self, HOLD_MAX, LeaderWatch};
use crate::link::{self, Link};
use crate::metrics::{self, Counted};
use crate::pool::Pool;
use crate::protocol::{self, End, Packet, violation};
use crate::session::Session;

const OPENING_WITHIN: Duration = Duration::from_secs(30);
/// A client that has stopped reading is not waited for.
const FAREWELL_WITHIN: Duration = Duration::from_secs(1);
/// As long as PostgreSQL gives a login.
const PLACE_WITHIN: Duration = Duration::from_secs(60);
/// So many of those who wait for a place try for one, this often.
const AT_THE_DOOR_MAX: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Serves one connection, to its end.
pub async fn serve(
    socket: std::net::TcpStream,
    visitor: Visitor,
    gateway: Arc<Gateway>,
    pool: Arc<Pool>,
) -> Option<()> {
    let opening = timeout(OPENING_WITHIN, Box::pin(read_opening(socket, &gateway)));
    let (stream, packet) = visitor.clone().unless_thrown_out(opening).await?.ok()?.ok()?;
    let needs_tls =
        !stream.is_encrypted() && gateway.dialer.tls.is_required_of_client(stream.socket());
    let mut client = Link::new(stream);
    let end = match packet {
        Err(error) => error.into(),
        Ok(Packet { code: protocol::CANCEL_REQUEST, body }) => {
            visitor.clone().unless_thrown_out(gateway.cancels.cancel(&body)).await?;
            End::Quietly
        }
        Ok(_) if needs_tls => {
            let text = "this gateway takes only encrypted connections; use sslmode=require";
            End::fatal(protocol::INVALID_AUTHORIZATION, text)
        }
        Ok(startup) => run_session(&mut client, startup, &visitor, &gateway, &pool).await,
    };
    let (words, within) = match end {
        End::Saying(words) => (words, FAREWELL_WITHIN),
        // The backend's own last words may be waiting.
        End::Quietly => (BytesMut::new(), OPENING_WITHIN),
    };
    timeout(within, client.close_with(&words)).await.ok()?.ok()
}

/// Reads a client's first packet, after the two kinds of encryption that it may ask for.
async fn read_opening(
    socket: std::net::TcpStream,
    gateway: &Gateway,
) -> io::Result<(Stream, io::Result<Packet>)> {
    let socket = TcpStream::from_std(socket)?;
    link::tune(&socket)?;
    let (mut stream, tls) = (Stream::Plain(socket), &gateway.dialer.tls);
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
    visitor: &Visitor,
    gateway: &Gateway,
    pool: &Arc<Pool>,
) -> End {
    let Ok(_slot) = gateway.sessions.try_acquire() else {
        metrics::REFUSED.inc();
        let text = "the gateway has too many connections; raise its limit on open files";
        return End::fatal(protocol::TOO_MANY_CONNECTIONS, text);
    };
    visitor.admit();
    let _open = Counted::new(&metrics::SESSIONS);
    let own_backend = gateway.own_backends.try_acquire().ok();
    let session = async {
        let (backend, welcome) = Box::pin(log_in(client, startup, visitor, gateway)).await?;
        Session::run(client, backend, welcome, own_backend.is_some(), gateway, pool).await
    };
    let Err(end) = session.await;
    end
}

async fn log_in(
    client: &mut Link,
    startup: Packet,
    visitor: &Visitor,
    gateway: &Gateway,
) -> Result<(Backend, Welcome), End> {
    let (mut leaders, held) = (gateway.leaders.clone(), Counted::new(&metrics::HELD));
    let too_late = |_| {
        metrics::REFUSED.inc();
        leader::none_leads()
    };
    let started = Instant::now();
    timeout(HOLD_MAX, leaders.wait_for(Option::is_some)).await.map(drop).map_err(too_late)?;
    let time_left = HOLD_MAX.saturating_sub(started.elapsed());

    // Each login takes one of PostgreSQL's connections before the client has proved anything.
    let crowded_out = || End::fatal(protocol::TOO_MANY_CONNECTIONS, "the login took too long");
    let place = timeout(PLACE_WITHIN, take_place(gateway, visitor)).await;
    let place = place.map_err(|_| crowded_out())?;
    let deadline = Instant::now() + time_left;
    let login = async {
        let reaching = reach_leader(gateway, &startup, &mut leaders);
        let mut backend = timeout_at(deadline, reaching).await.map_err(too_late)?;
        drop(held);
        let leader = backend.leader.clone();
        tokio::select! {
            welcome = gateway.dialer.log_in(&mut backend, Some(client)) => Ok((backend, welcome?)),
            () = leader::replaced(&leader, &mut leaders) => Err(leader::none_leads()),
        }
    };
    place.unless_thrown_out(login).await.ok_or_else(crowded_out)?
}

/// The newest go first, so that those who have come before and say nothing are not in their way.
async fn take_place(gateway: &Gateway, visitor: &Visitor) -> Visitor {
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
        if has_turn && let Some(place) = gateway.logins.enter(visitor.address()).now_or_never() {
            return place;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Until a primary's first message is passed on, the client cannot tell how many were tried.
async fn reach_leader(gateway: &Gateway, startup: &Packet, leaders: &mut LeaderWatch) -> Backend {
    loop {
        let leader = leaders.borrow_and_update().clone();
        let attempt = async {
            if let Some(leader) = leader {
                match first_of_tries(|| gateway.dialer.greet(&leader, GATEWAY_FOR_LOGIN, startup))
                    .await
                {
                    Ok(backend) => return Some(backend),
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
