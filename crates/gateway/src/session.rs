//! One client's connection: held until a primary greets it, then relayed until either side ends
//! or that primary no longer leads.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::leader::{Leader, LeaderWatch};
use crate::metrics::{self, Counted};
use crate::protocol::{self, Framing, Opening};

const OPENING_WITHIN: Duration = Duration::from_secs(30);
/// Clients are promised a primary or an error within 10 s.
const HOLD_MAX: Duration = Duration::from_secs(8);
const RETRY_EVERY: Duration = Duration::from_millis(200);
const FAREWELL_WITHIN: Duration = Duration::from_secs(1);
/// Finds clients whose machines died, which may be holding locks.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
/// For each direction. Only the part that gets used takes memory.
const BUFFER_BYTES: usize = 32 * 1024;

pub async fn serve(
    client: std::net::TcpStream,
    mut leaders: LeaderWatch,
    sessions: Arc<Semaphore>,
) -> io::Result<()> {
    let mut client = TcpStream::from_std(client)?;
    client.set_nodelay(true)?;
    SockRef::from(&client).set_tcp_keepalive(&KEEPALIVE)?;

    let startup = match timeout(OPENING_WITHIN, protocol::read_opening(&mut client)).await? {
        Ok(Opening::Session(startup)) => startup,
        Ok(Opening::Cancel(request)) => {
            return timeout(HOLD_MAX, cancel(&request, &leaders)).await?;
        }
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            return farewell(&mut client, protocol::PROTOCOL_VIOLATION, &error.to_string()).await;
        }
        Err(error) => return Err(error),
    };
    let Ok(_slot) = sessions.try_acquire() else {
        metrics::REFUSED.inc();
        let text = "the gateway has too many connections; raise its limit on open files";
        return farewell(&mut client, protocol::TOO_MANY_CONNECTIONS, text).await;
    };
    let _open = Counted::new(&metrics::SESSIONS);

    let Ok((leader, mut server, greeting)) =
        timeout(HOLD_MAX, reach_leader(&startup, &mut leaders)).await
    else {
        metrics::REFUSED.inc();
        let text = "no primary is accepting connections; \"tidemark status\" shows why";
        return farewell(&mut client, protocol::CANNOT_CONNECT_NOW, text).await;
    };
    client.write_all(&greeting).await?;

    let mut sent = Framing::default();
    tokio::select! {
        biased;
        outcome = relay(&mut client, &mut server, &mut sent) => return outcome,
        () = replaced(&leader, &mut leaders) => metrics::CUT.inc(),
    }
    if sent.is_between_messages() {
        let text = format!(
            "{} no longer leads; a commit that was in progress may or may not have happened",
            leader.name
        );
        farewell(&mut client, protocol::CONNECTION_FAILURE, &text).await?;
    }
    Ok(())
}

/// Until a primary's first message is passed on, the client cannot tell how many were tried.
async fn reach_leader(startup: &[u8], leaders: &mut LeaderWatch) -> (Leader, TcpStream, Vec<u8>) {
    let _held = Counted::new(&metrics::HELD);
    loop {
        let leader = leaders.borrow_and_update().clone();
        let attempt = async {
            if let Some(leader) = leader {
                match greet(&leader, startup).await {
                    Ok((server, greeting)) => return Some((leader, server, greeting)),
                    Err(error) => {
                        tracing::debug!("{} does not take a session: {error}", leader.name)
                    }
                }
            }
            sleep(RETRY_EVERY).await;
            None
        };
        tokio::select! {
            outcome = attempt => if let Some(reached) = outcome { return reached },
            Ok(()) = leaders.changed() => {}
        }
    }
}

async fn greet(leader: &Leader, startup: &[u8]) -> io::Result<(TcpStream, Vec<u8>)> {
    let mut server = TcpStream::connect(&leader.address).await?;
    server.set_nodelay(true)?;
    server.write_all(startup).await?;
    let greeting = protocol::read_greeting(&mut server).await?;
    if protocol::is_error(&greeting, protocol::CANNOT_CONNECT_NOW) {
        return Err(io::Error::other("it is starting or stopping"));
    }
    Ok((server, greeting))
}

async fn replaced(leader: &Leader, leaders: &mut LeaderWatch) {
    let _ = leaders.wait_for(|current| current.as_ref() != Some(leader)).await;
}

/// Ends when the server does: its last words must arrive even if the client is still sending.
async fn relay(
    client: &mut TcpStream,
    server: &mut TcpStream,
    sent: &mut Framing,
) -> io::Result<()> {
    let (from_client, mut to_client) = client.split();
    let (from_server, mut to_server) = server.split();
    let requests = async {
        let _ = pump(from_client, &mut to_server, |_| ()).await;
        let _ = to_server.shutdown().await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        outcome = pump(from_server, &mut to_client, |bytes| sent.advance(bytes)) => outcome,
        never = requests => never,
    }
}

async fn pump(
    mut from: ReadHalf<'_>,
    to: &mut WriteHalf<'_>,
    mut on_written: impl FnMut(&[u8]),
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        let mut rest = &buffer[..];
        while !rest.is_empty() {
            let written;
            (written, rest) = rest.split_at(to.write(rest).await?);
            on_written(written);
        }
        buffer.clear();
    }
    Ok(())
}

/// The request's key means something only to the leader: sessions on other primaries are closed.
async fn cancel(request: &[u8], leaders: &LeaderWatch) -> io::Result<()> {
    let Some(leader) = leaders.borrow().clone() else { return Ok(()) };
    let mut server = TcpStream::connect(&leader.address).await?;
    server.write_all(request).await?;
    // Clients take the close as word that the signal was sent, and go on to their next query.
    server.read(&mut [0]).await.map(drop)
}

async fn farewell(client: &mut TcpStream, sqlstate: &str, text: &str) -> io::Result<()> {
    timeout(FAREWELL_WITHIN, client.write_all(&protocol::fatal(sqlstate, text))).await?
}
