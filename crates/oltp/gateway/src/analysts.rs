//! One address for analysts, and one for the read replicas' clients. Each session goes to the fit node that has the fewest from here.
//!
//! Only the opening is read, so that a cancel request finds its node. That node checks the login.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use node::caller::VOUCHER_PARAMETER;
use node::lobby::{self, Visitor};
use node::roster::{self, Roll};
use node::{Caller, ClusterConfig, NodeConfig, Role, Stream};
use parking_lot::Mutex;
use shim::pooling::{GATEWAY_FOR_LOGIN, GATEWAY_PARAMETER};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::backend::Dialer;
use crate::heir::HAS_HEIR;
use crate::login::read_opening;
use crate::protocol::{self, HEADER_BYTES, Header, Packet, STARTUP_BYTES_MAX, fatal, violation};

const LOGIN_WITHIN: Duration = Duration::from_secs(60);
/// A node that takes longer to ask for the password makes that role wait out its wrong guesses.
const QUESTION_WITHIN: Duration = Duration::from_millis(250);
const CANCEL_WITHIN: Duration = Duration::from_secs(2);
/// A node that has answered no roll call for this long loses its sessions.
const ABSENCE_MAX: Duration = Duration::from_secs(10);
const FIRST_REPLICA_LOOK_EVERY: Duration = Duration::from_millis(500);
const PORT_RETRY: Duration = Duration::from_millis(1);
const QUIET_ATTEMPTS: u64 = 1000;
const AUTHENTICATION_OK: &[u8] = b"R\0\0\0\x08\0\0\0\0";
const QUERY_BUFFER_BYTES: usize = 8 << 10;
const RESULT_BUFFER_BYTES: usize = 64 << 10;

/// Each connection has a clone.
static OPEN: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

pub fn are_connected() -> bool {
    Arc::strong_count(&OPEN) > 1
}

struct Analysts {
    cluster: ClusterConfig,
    role: Role,
    dialer: Arc<Dialer>,
    roll: watch::Sender<Roll>,
    /// By a node's address. Each of its sessions has a clone.
    sessions: Mutex<BTreeMap<String, Arc<()>>>,
}

/// Applications do not depend on this port, so the gateway runs without it if it is taken.
pub async fn listen(config: &NodeConfig) -> Option<std::net::TcpListener> {
    let address = config.cluster.analysts_address(config.me().ok()?)?;
    let listener = crate::listen(&address).await.and_then(TcpListener::into_std);
    listener.inspect_err(|it| tracing::warn!("cannot listen for analysts on {address}: {it}")).ok()
}

/// The port is taken only once there is a read replica. A predecessor lets go of it as soon as it has an heir.
pub async fn serve_replicas(config: NodeConfig, dialer: Arc<Dialer>) -> Option<()> {
    let (cluster, role) = (&config.cluster, Role::ReadReplica);
    let address = cluster.readers_address(config.me().ok()?, role)?;
    let take_port = async {
        for attempt in 0.. {
            while roster::with_role(cluster, role).is_empty() {
                sleep(FIRST_REPLICA_LOOK_EVERY).await;
            }
            match crate::listen(&address).await.and_then(TcpListener::into_std) {
                Ok(listener) => return Some(listener),
                Err(error) if attempt == QUIET_ATTEMPTS => {
                    tracing::warn!("cannot listen for the read replicas on {address}: {error}")
                }
                Err(_) => {}
            }
            sleep(if attempt < QUIET_ATTEMPTS { PORT_RETRY } else { FIRST_REPLICA_LOOK_EVERY })
                .await;
        }
        None
    };
    let listener = HAS_HEIR.run_until_cancelled(take_port).await??;
    // Its sessions outlast this runtime, if the gateway gets an heir.
    let thread = crate::workers::start_thread("replicas").ok()?;
    thread.spawn(serve(listener, config.cluster, role, dialer)).await.ok()?.ok()
}

/// Once the gateway has an heir, that takes the new sessions, and this process keeps those that it has.
pub async fn serve(
    listener: std::net::TcpListener,
    cluster: ClusterConfig,
    role: Role,
    dialer: Arc<Dialer>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let roll =
        watch::Sender::new(Roll { members: roster::with_role(&cluster, role), ..Roll::default() });
    let analysts = Arc::new(Analysts {
        cluster: cluster.clone(),
        role,
        dialer,
        roll,
        sessions: Mutex::default(),
    });
    let serving =
        lobby::serve_logins(listener, |socket, visitor| analysts.clone().attend(socket, visitor));
    let watching = roster::watch(&cluster, role, |roll| drop(analysts.roll.send_replace(roll)));
    match tokio::join!(HAS_HEIR.run_until_cancelled(serving), watching).1 {}
}

struct Session {
    client: Stream,
    node: Stream,
    address: String,
    _counted: Arc<()>,
}

impl Analysts {
    async fn attend(self: Arc<Self>, socket: TcpStream, visitor: Visitor) {
        let _open = OPEN.clone();
        let Ok(Ok(Some(mut session))) = timeout(LOGIN_WITHIN, self.open(socket)).await else {
            return;
        };
        visitor.admit();
        let Session { client, node, address, .. } = &mut session;
        let gone = liveness::until_gone(client.socket().as_raw_fd());
        tokio::select! {
            _ = copy_bidirectional_with_sizes(client, node, QUERY_BUFFER_BYTES, RESULT_BUFFER_BYTES) => {}
            () = self.is_absent_for(address, ABSENCE_MAX) => {}
            () = gone => {}
        }
    }

    /// `None` unless the client has logged in.
    async fn open(&self, socket: TcpStream) -> io::Result<Option<Session>> {
        let tls = &self.dialer.tls;
        let peer = socket.peer_addr()?;
        let (mut client, packet) = read_opening(socket.into_std()?, tls).await?;
        let packet = packet?;
        let refusal = if packet.code == protocol::CANCEL_REQUEST {
            self.cancel(&packet).await;
            // libpq takes an end without TLS's farewell for a failure.
            return client.shutdown().await.map(|()| None);
        } else if packet.code >> 16 != protocol::VERSION_3 >> 16 {
            fatal(protocol::PROTOCOL_VIOLATION, "this address is for PostgreSQL's clients")
        } else if !client.is_encrypted() && tls.is_required_of_client(client.socket()) {
            let text = "this gateway takes only encrypted connections; use sslmode=require";
            fatal(protocol::INVALID_AUTHORIZATION, text)
        } else {
            let caller = Caller::on(&client, peer);
            let ours = match self.role {
                Role::ReadReplica => format!("{GATEWAY_PARAMETER}\0{GATEWAY_FOR_LOGIN} {caller}\0"),
                _ => format!("{VOUCHER_PARAMETER}\0{}\0", caller.voucher(&self.cluster.secret)),
            };
            let packet = Packet { body: [ours.as_bytes(), &packet.body].concat(), ..packet };
            let mut tried = Vec::new();
            while let Some((address, _counted)) = self.choose(&tried) {
                let greeted = tokio::select! {
                    greeted = self.greet_member(&address, &packet) => greeted,
                    () = self.is_absent_for(&address, CANCEL_WITHIN) => None,
                };
                let Some((node, reply)) = greeted else {
                    tried.push(address);
                    continue;
                };
                let mut session = Session { client, node, address, _counted };
                return session
                    .log_in(reply, &self.dialer)
                    .await
                    .map(|is_in| is_in.then_some(session));
            }
            let node = if self.role == Role::Query { "query node" } else { "read replica" };
            fatal(protocol::CANNOT_CONNECT_NOW, &format!("no {node} answers"))
        };
        client.write_all(&refusal).await?;
        client.shutdown().await.map(|()| None)
    }

    fn choose(&self, tried: &[String]) -> Option<(String, Arc<()>)> {
        let (roll, mut sessions) = (self.roll.borrow(), self.sessions.lock());
        sessions.retain(|_, open| Arc::strong_count(open) > 1);
        let untried =
            roll.members.iter().enumerate().filter(|(_, it)| !tried.contains(&it.address));
        let (_, best) = untried.min_by_key(|(place, member)| {
            let open = sessions.get(&member.address).map(Arc::strong_count);
            (!roll.fit.contains(place), !roll.answering.contains(place), open)
        })?;
        Some((best.address.clone(), sessions.entry(best.address.clone()).or_default().clone()))
    }

    /// PostgreSQL's protocol does not say who answers, and an absent node's address may be another cluster's.
    async fn greet_member(&self, address: &str, packet: &Packet) -> Option<(Stream, Vec<u8>)> {
        let roll = self.roll.borrow().clone();
        let place = roll.members.iter().position(|it| it.address == address)?;
        if !roll.answering.contains(&place) {
            node::admin::status_of(&self.cluster, &roll.members[place], CANCEL_WITHIN)
                .await
                .ok()?;
        }
        self.greet(address, packet).await.ok()
    }

    /// Also gives the node's first message.
    async fn greet(&self, address: &str, packet: &Packet) -> io::Result<(Stream, Vec<u8>)> {
        let mut node = self.dialer.dial(address).await?;
        pass(&packet.encode(), &mut node).await?;
        let reply = match self.role {
            // It first has the gateway prove itself.
            Role::ReadReplica => read_message(&mut node).await?,
            _ => read_question(&mut node).await?,
        };
        Ok((node, reply))
    }

    /// Only the node that has the session knows the key. Each closes the connection when it is done.
    async fn cancel(&self, packet: &Packet) {
        let members = self.roll.borrow().members.clone();
        let all = join_all(members.iter().map(|member| self.greet(&member.address, packet)));
        timeout(CANCEL_WITHIN, all).await.ok();
    }

    async fn is_absent_for(&self, address: &str, time: Duration) {
        let answers =
            |roll: &Roll| roll.answering.iter().any(|at| roll.members[*at].address == address);
        let mut roll = self.roll.subscribe();
        while roll.wait_for(|roll| !answers(roll)).await.is_ok()
            && timeout(time, roll.wait_for(answers)).await.is_ok()
        {}
    }
}

impl Session {
    /// Passes messages to and fro until the node has decided, so that a stranger stays in the lobby.
    async fn log_in(&mut self, mut message: Vec<u8>, dialer: &Dialer) -> io::Result<bool> {
        const SASL: u8 = 10;
        const SASL_FINAL: u8 = 12;
        loop {
            if let Some(proof) = dialer.answer_replica(&message) {
                pass(&proof, &mut self.node).await?;
                message = read_question(&mut self.node).await?;
            }
            if matches!(message[..], [b'R', _, _, _, _, _, _, _, SASL, ..])
                && !self.client.is_encrypted()
            {
                message = protocol::offer_without_binding().into();
            }
            pass(&message, &mut self.client).await?;
            match message[..] {
                _ if message == AUTHENTICATION_OK => return Ok(true),
                [b'E', ..] => return self.client.shutdown().await.map(|()| false),
                [b'R', _, _, _, _, _, _, _, step, ..] if step != SASL_FINAL => {
                    pass(&read_message(&mut self.client).await?, &mut self.node).await?
                }
                _ => {}
            }
            message = read_message(&mut self.node).await?;
        }
    }
}

async fn read_question(node: &mut Stream) -> io::Result<Vec<u8>> {
    let mut reading = std::pin::pin!(read_message(node));
    if let Ok(question) = timeout(QUESTION_WITHIN, &mut reading).await {
        return question;
    }
    lobby::step_aside();
    reading.await
}

async fn read_message(from: &mut Stream) -> io::Result<Vec<u8>> {
    let mut message = vec![0; HEADER_BYTES];
    from.read_exact(&mut message).await?;
    let header = Header::read(&message)?.filter(|header| header.bytes <= STARTUP_BYTES_MAX);
    message.resize(header.ok_or_else(|| violation("a login's message is too long"))?.bytes, 0);
    from.read_exact(&mut message[HEADER_BYTES..]).await?;
    Ok(message)
}

async fn pass(bytes: &[u8], to: &mut Stream) -> io::Result<()> {
    to.write_all(bytes).await?;
    to.flush().await
}
