//! A connection to one of the primary's backends: opening it, logging in, and cancelling.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use bytes::{Buf, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hmac::{Hmac, Mac};
use node::{ClusterConfig, Secret, Tls};
use shim::pooling::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::gate::Positions;
use crate::leader::{self, Leader};
use crate::link::{self, Link};
use crate::luggage::{Furnishing, Identity, Report, put_section};
use crate::metrics::{self, Counted};
use crate::protocol::{self, CancelKey, End, HEADER_BYTES, Packet, put_message, violation};
use crate::shortcut::Change;
use crate::workers;

/// The longest of a login's messages is the shim's report, with the session's settings.
const GREETING_BYTES_MAX: usize = 1 << 20;

const SECOND_TRY_AFTER: Duration = Duration::from_secs(2);

/// Of the epoch and the term, at the head of a challenge.
const TERM_BYTES: usize = 16;

const SASL: u32 = 10;
const SASL_CONTINUE: u32 = 11;

/// What the gateway needs to be let in by a primary.
pub struct Dialer {
    pub tls: Tls,
    pub key: Secret,
}

pub struct Backend {
    pub link: Link,
    /// What it has sent since the login, without the frames.
    pub replies: BytesMut,
    pub is_framed: bool,
    pub pooling_version: u8,
    pub leader: Arc<Leader>,
    pub cancel_key: CancelKey,
    pub furnishing: Furnishing,
    /// Since the login. The shim counts the same.
    pub messages_sent: u64,
    /// The session that it served last, and which of that session's visits it was.
    pub last_visit: Option<(u64, u64)>,
    /// Whether that session has something in it that cannot move.
    pub is_kept: bool,
    /// Whether it must not serve another session.
    pub is_spent: bool,
    /// Whether its last visit was expected to be brief. Others leave it to those, so that it stays in the core's caches.
    pub is_for_brief: bool,
    change: Change,
    _open: Counted,
}

/// What some frames have said, besides their bytes.
#[derive(Default)]
pub struct Arrival {
    pub positions: Positions,
    pub is_parked: bool,
    /// By the last of them.
    pub is_asleep: bool,
    pub lends_turn: bool,
}

/// How a login ended.
pub struct Welcome {
    /// If the shim lets the session leave this backend, its first report.
    pub report: Option<BytesMut>,
}

/// Where a login has got to.
pub enum Step {
    /// The backend waits for the client's answer to the last that was said.
    Asks,
    Done(Welcome),
}

/// A new connection can die without a word, so more are tried, ever more rarely. None is given up,
/// since it may only be queueing.
pub async fn first_of_tries<F: Future>(connect: impl Fn() -> F) -> F::Output {
    let (mut tries, mut patience) = (FuturesUnordered::new(), SECOND_TRY_AFTER);
    loop {
        tries.push(connect());
        if let Ok(Some(outcome)) = timeout(patience, tries.next()).await {
            return outcome;
        }
        patience *= 2;
    }
}

impl Dialer {
    pub fn new(cluster: &ClusterConfig) -> Dialer {
        Dialer { tls: cluster.tls.clone(), key: cluster.secret.derive(GATEWAY_KEY_PURPOSE) }
    }

    async fn connect(&self, address: &str) -> io::Result<Link> {
        self.dial(address).await.map(Link::new)
    }

    pub async fn dial(&self, address: &str) -> io::Result<node::Stream> {
        let mut socket = TcpStream::connect(address).await?;
        link::tune(&socket)?;
        if self.tls.is_required_on(&socket) {
            let request = Packet { code: protocol::SSL_REQUEST, body: Vec::new() };
            socket.write_all(&request.encode()).await?;
            if socket.read_u8().await? != b'S' {
                return Err(io::Error::other("it declines TLS"));
            }
        }
        self.tls.connect_node(socket).await
    }

    /// Sends a startup packet, and returns once the primary has begun to answer it. Our `purpose`
    /// always comes first: we answer the challenge for the first, and a client must not choose it.
    /// The `particulars` of a client's login follow the core.
    pub async fn greet(
        &self,
        leader: &Leader,
        purpose: &str,
        particulars: &str,
        startup: &Packet,
    ) -> io::Result<Backend> {
        let core = workers::core().map_or(-1, |core| core as i64);
        let ours = format!(
            "{GATEWAY_PARAMETER}\0{purpose}\0{GATEWAY_CORE_PARAMETER}\0{core}{particulars}\0"
        );
        let (code, negotiation) = protocol::negotiate(startup);
        let startup = Packet { code, body: [ours.as_bytes(), &startup.body].concat() };
        let mut connecting = Box::pin(self.connect(&leader.address));
        let mut link = match timeout(SECOND_TRY_AFTER, &mut connecting).await {
            Ok(link) => link?,
            Err(_) => {
                leader.slow_to_connect.notify_one();
                connecting.await?
            }
        };
        link.send(&startup.encode()).await?;
        let first = link.receive(GREETING_BYTES_MAX).await?;
        if protocol::is_error(&first, protocol::CANNOT_CONNECT_NOW) {
            return Err(io::Error::other("it is starting or stopping"));
        }
        let challenge = first[HEADER_BYTES..].strip_prefix(&GATEWAY_CHALLENGE.to_be_bytes());
        if challenge.is_some_and(|it| !is_from(it, leader)) {
            return Err(io::Error::other("it has begun another term"));
        }
        let key = challenge.and_then(|it| it.get(TERM_BYTES..)?.first_chunk().copied());
        link.input = [negotiation, first, link.input].iter().flatten().collect();
        metrics::BACKENDS_OPENED.inc();
        Ok(Backend { cancel_key: key.unwrap_or_default(), ..Backend::new(link, leader) })
    }

    /// Carries a login on, to ReadyForQuery or to a question for the client. PostgreSQL itself checks the
    /// client's password. All that is for the client is added to `said`, but for the cancel key and ReadyForQuery.
    pub async fn carry_on(
        &self,
        backend: &mut Backend,
        said: &mut BytesMut,
        is_client_encrypted: bool,
    ) -> Result<Step, End> {
        let mut report = None;
        backend.link.send(&[]).await?;
        loop {
            let message = backend.link.receive(GREETING_BYTES_MAX).await?;
            let body = &message[HEADER_BYTES..];
            let request =
                body.split_first_chunk().map(|(code, it)| (u32::from_be_bytes(*code), it));
            match (message[0], request) {
                (b'R', Some((GATEWAY_CHALLENGE, challenge))) => {
                    if !is_from(challenge, &backend.leader) {
                        return Err(leader::none_leads());
                    }
                    backend.link.send(&protocol::message(b'p', &self.prove(challenge))).await?
                }
                (b'R', Some((code @ (SASL | SASL_CONTINUE), _))) => {
                    let offer = (code == SASL && !is_client_encrypted)
                        .then(protocol::offer_without_binding);
                    said.extend_from_slice(offer.as_ref().unwrap_or(&message));
                    return Ok(Step::Asks);
                }
                (b'E', _) => return Err(End::Saying(message)),
                (b'K', _) => {
                    backend.cancel_key =
                        body.try_into().map_err(|_| violation("a bad cancel key"))?
                }
                (MESSAGE_SESSION, _) => {
                    backend.pooling_version = Report::parse(&message)?.pooling_version();
                    report = Some(message);
                }
                (b'Z', _) => {
                    backend.is_framed = report.is_some();
                    if backend.pooling_version >= EARLY_VERSION {
                        let ask = |output: &mut _| put_section(output, SECTION_EARLY, &[]);
                        put_message(&mut backend.link.output, MESSAGE_SESSION, ask);
                    }
                    return Ok(Step::Done(Welcome { report }));
                }
                _ => said.extend_from_slice(&message),
            }
        }
    }

    /// For a backend that has no client.
    pub async fn log_in(&self, backend: &mut Backend) -> Result<Welcome, End> {
        match self.carry_on(backend, &mut BytesMut::new(), false).await? {
            Step::Done(welcome) => Ok(welcome),
            Step::Asks => Err(violation("the primary asks the gateway for a password").into()),
        }
    }

    /// Opens a backend for sessions that have logged in before, and says as whom it came to be.
    pub async fn open(
        &self,
        leader: &Leader,
        identity: &Identity,
    ) -> Result<(Backend, Identity), End> {
        let body = [identity.startup_parameters(), b"\0"].concat();
        let startup = Packet { code: protocol::VERSION_3, body };
        let greeting = self.greet(leader, GATEWAY_FOR_POOL, "", &startup).await;
        let mut backend = greeting.map_err(|_| End::Quietly)?;
        let report = self.log_in(&mut backend).await?.report;
        let report = report.ok_or(violation("the primary does not share its backends"))?;
        Ok((backend, Report::parse(&report)?.identity()?))
    }

    /// The answer, if this is a read replica's challenge. That names no term, so the proof opens no primary.
    pub fn answer_replica(&self, message: &[u8]) -> Option<BytesMut> {
        let body = message.get(HEADER_BYTES..).filter(|_| message[0] == b'R')?;
        let challenge = body.strip_prefix(&GATEWAY_CHALLENGE.to_be_bytes())?;
        challenge
            .starts_with(&[0; TERM_BYTES])
            .then(|| protocol::message(b'p', &self.prove(challenge)))
    }

    fn prove(&self, challenge: &[u8]) -> Vec<u8> {
        let mac = Hmac::<sha2::Sha256>::new_from_slice(self.key.reveal().as_bytes());
        let mac = mac.expect("a key may have any length").chain_update(challenge);
        mac.finalize().into_bytes().to_vec()
    }

    /// Returns once the backend has been signalled, which is when the primary closes the connection.
    pub async fn cancel(&self, leader: &Leader, key: CancelKey) -> io::Result<()> {
        let mut link = self.connect(&leader.address).await?;
        link.send(&Packet { code: protocol::CANCEL_REQUEST, body: key.into() }.encode()).await?;
        while link.fill().await.is_ok() {}
        Ok(())
    }

    /// Returns whether the gateway at this address has the session, once it has dealt with the request.
    pub async fn pass_cancel_on(&self, address: &str, key: &[u8]) -> io::Result<bool> {
        let mut link = self.connect(address).await?;
        link.send(&Packet { code: protocol::PASSED_ON_CANCEL, body: key.into() }.encode()).await?;
        link.fill().await.map(|()| link.input == protocol::SESSION_FOUND)
    }
}

pub struct Frame<'a> {
    pub positions: Positions,
    pub payload: &'a [u8],
    /// With its header.
    pub bytes: usize,
}

/// If all of it has arrived.
pub fn first_frame(input: &[u8]) -> io::Result<Option<Frame<'_>>> {
    let Some((mut header, mut rest)) = input.split_at_checked(FRAME_HEADER_BYTES) else {
        return Ok(None);
    };
    let (field, full) = (header.get_u32(), Lsn(header.get_u64()));
    let length = (field & !FRAME_HAS_EARLY) as usize;
    if length > FRAME_PAYLOAD_BYTES_MAX {
        return Err(violation("the primary has sent a frame that is too long"));
    }
    let early = if field & FRAME_HAS_EARLY == 0 { Ok(full) } else { rest.try_get_u64().map(Lsn) };
    let bytes = input.len() - rest.len() + length;
    let frame = |(early, payload)| Frame { positions: Positions { full, early }, payload, bytes };
    Ok(early.ok().zip(rest.get(..length)).map(frame))
}

/// A backend's marks mean something only to the gate of its own term.
fn is_from(challenge: &[u8], leader: &Leader) -> bool {
    challenge.starts_with([leader.epoch.0, leader.term.0].map(u64::to_be_bytes).as_flattened())
}

impl Backend {
    pub fn new(link: Link, leader: &Leader) -> Backend {
        Backend {
            link,
            replies: BytesMut::new(),
            is_framed: false,
            pooling_version: REPORT_VERSION,
            leader: Arc::new(leader.clone()),
            cancel_key: CancelKey::default(),
            furnishing: Furnishing::default(),
            messages_sent: 0,
            last_visit: None,
            is_kept: false,
            is_spent: false,
            is_for_brief: false,
            change: Change::default(),
            _open: Counted::new(&metrics::BACKENDS),
        }
    }

    /// The shim ends a batch from a signal's handler, where it cannot encrypt.
    pub fn takes_batches(&self) -> bool {
        self.pooling_version >= BATCHES_VERSION && !self.link.is_encrypted()
    }

    /// Takes a step from TCP to a Unix socket, if it is on this machine. A request must follow.
    pub fn seek_shortcut(&mut self, tls: &Tls) {
        if self.pooling_version >= SHORTCUT_VERSION {
            self.change.go_on(&mut self.link, tls);
        }
    }

    /// Moves what has arrived to `replies`.
    pub fn unframe(&mut self) -> io::Result<Arrival> {
        let (input, mut arrival) = (&mut self.link.input, Arrival::default());
        if !self.is_framed {
            self.replies.extend_from_slice(input);
            input.clear();
        }
        while let Some(Frame { positions, payload, bytes }) = first_frame(input)? {
            let (length, needed) = (payload.len(), positions.full);
            self.replies.extend_from_slice(payload);
            arrival.is_asleep = length == 0;
            arrival.lends_turn = length == 0 && needed.0 == FRAME_LENDS;
            if length > 0 {
                arrival.positions.add(positions);
            } else {
                arrival.is_parked |= needed == Lsn::ZERO;
            }
            input.advance(bytes);
        }
        Ok(arrival)
    }

    /// Whether it has neither said anything nor gone since its last visit.
    pub fn is_silent(&mut self) -> bool {
        self.replies.is_empty() && self.link.is_silent()
    }

    /// Returns when it has said something between visits, or has gone.
    pub async fn until_heard(&mut self) {
        if self.replies.is_empty() && self.link.input.is_empty() {
            self.link.fill().await.ok();
        }
    }

    /// Whether it has said, since its last visit, that it was terminated. Its words are used up.
    pub fn was_terminated(&mut self) -> bool {
        !self.is_silent()
            && self.unframe().is_ok()
            && protocol::is_error(&self.replies, protocol::ADMIN_SHUTDOWN)
    }

    /// Ends an idle backend the way that clients do.
    pub fn retire(mut self) {
        self.link.try_send(protocol::TERMINATE);
    }
}
