//! A gateway gives its port and its sessions to a new process of the same node, its *heir*.
//!
//! A session goes between two transactions, as its socket and its luggage. The state of TLS cannot
//! go, so the old process stays for as long as it has such connections, and only encrypts for them.
//! It stays for its analysts too.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::{FutureExt, StreamExt, stream};
use liveness::{ABSENT_AFTER, GONE_AFTER, Watch};
use nix::sys::socket::sockopt::PeerCredentials;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, getsockopt, recvmsg, sendmsg,
};
use node::{NodeConfig, Stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shim::pooling::{DRAIN_TIME_MAX, REPORT_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_util::sync::CancellationToken;

use crate::cancel::Directory;
use crate::link::Link;
use crate::protocol::CancelKey;

/// Of what the two processes say to each other.
const VERSION: u8 = 1;
const SILENCE_MAX: Duration = DRAIN_TIME_MAX.saturating_mul(2);
const LULL_MAX: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const READY_AND_IDLE: &[u8] = b"Z\0\0\0\x05I";

/// The connections that this process encrypts for an heir.
static ENCRYPTING: AtomicUsize = AtomicUsize::new(0);

/// It is cancelled once this process has given its ports away.
pub(crate) static HAS_HEIR: LazyLock<CancellationToken> = LazyLock::new(CancellationToken::new);

/// All that a session is, besides its socket.
#[derive(Serialize, Deserialize)]
pub struct Papers {
    pub id: i32,
    pub key: CancelKey,
    /// Its identity and its luggage, as the shim would report them.
    pub report: Vec<u8>,
    /// What has been read of its next request.
    pub input: Vec<u8>,
}

/// Two processes that differ in any of this do not find each other.
fn address(config: &NodeConfig) -> anyhow::Result<SocketAddr> {
    let (epoch, port) = (config.cluster.epoch.0, &config.me()?.address);
    let purpose = format!("an heir {VERSION} {REPORT_VERSION} {epoch} {} {port}", config.name);
    let name = config.cluster.secret.derive(&purpose);
    Ok(SocketAddr::from_abstract_name(format!("tidemark-gateway/{}", &name.reveal()[..16]))?)
}

/// Any user of the machine can take such a name, or connect to it.
fn if_ours(peer: UnixStream) -> Option<UnixStream> {
    peer.set_read_timeout(Some(SILENCE_MAX)).and(peer.set_write_timeout(Some(SILENCE_MAX))).ok()?;
    let user = getsockopt(&peer, PeerCredentials).ok()?.uid();
    (user == nix::unistd::geteuid().as_raw()).then_some(peer)
}

fn send(mut peer: &UnixStream, socket: impl AsFd, bytes: &[u8]) -> io::Result<()> {
    let (length, sockets) = ((bytes.len() as u32).to_be_bytes(), [socket.as_fd().as_raw_fd()]);
    let (header, rights) = ([IoSlice::new(&length)], [ControlMessage::ScmRights(&sockets)]);
    sendmsg::<()>(peer.as_raw_fd(), &header, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
    peer.write_all(bytes)
}

#[expect(unsafe_code)]
fn receive(mut peer: &UnixStream) -> io::Result<(OwnedFd, Vec<u8>)> {
    let (mut length, mut rights) = ([0; 4], nix::cmsg_space!(RawFd));
    let (mut header, flags) = ([IoSliceMut::new(&mut length)], MsgFlags::MSG_CMSG_CLOEXEC);
    let message = recvmsg::<()>(peer.as_raw_fd(), &mut header, Some(&mut rights), flags)?;
    let Some(ControlMessageOwned::ScmRights(sockets)) = message.cmsgs()?.next() else {
        return Err(io::ErrorKind::UnexpectedEof.into());
    };
    // SAFETY: the kernel has just made this descriptor, and nothing else has it.
    let socket = unsafe { OwnedFd::from_raw_fd(sockets[0]) };
    let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
    peer.read_exact(&mut bytes).map(|()| (socket, bytes))
}

/// The process that runs this node now, as a new one sees it.
pub struct Predecessor(UnixStream);

impl Predecessor {
    /// Finding it changes nothing.
    pub fn find(config: &NodeConfig) -> Option<Predecessor> {
        if_ours(UnixStream::connect_addr(&address(config).ok()?).ok()?).map(Predecessor)
    }

    /// The applications' and the analysts'. From now on it accepts nobody, and sends its sessions.
    pub(crate) fn take_ports(
        &mut self,
    ) -> io::Result<(tokio::net::TcpListener, Option<std::net::TcpListener>)> {
        self.0.write_all(&[VERSION])?;
        let (first, has_second) = receive(&self.0)?;
        let second = (has_second == [1]).then(|| receive(&self.0)).transpose()?;
        Ok((tokio::net::TcpListener::from_std(first.into())?, second.map(|it| it.0.into())))
    }

    /// Gives each one's papers as they were sent. `None` after the last.
    pub(crate) async fn next_session(self: Arc<Self>) -> Option<(std::net::TcpStream, Vec<u8>)> {
        let (socket, papers) = spawn_blocking(move || receive(&self.0)).await.ok()?.ok()?;
        Some((socket.into(), papers))
    }

    /// Succeeds if it still has that session, once it has dealt with the request. The key goes by a socket of its own.
    pub(crate) async fn pass_cancel_on(self: Arc<Self>, key: &[u8]) -> io::Result<()> {
        let (mut ours, theirs) = tokio::net::UnixStream::pair()?;
        ours.write_all(&CancelKey::try_from(key).map_err(io::Error::other)?).await?;
        spawn_blocking(move || send(&self.0, theirs, &[])).await??;
        timeout(SILENCE_MAX, ours.read_u8()).await?.map(drop)
    }
}

pub struct Heir {
    peer: Arc<UnixStream>,
    /// It is locked while a session is being sent.
    gave_at: Mutex<Instant>,
}

impl Heir {
    /// Returns once a new process has been given the ports.
    pub async fn await_one(
        config: &NodeConfig,
        port: impl AsFd,
        for_analysts: Option<&std::net::TcpListener>,
    ) -> anyhow::Result<Heir> {
        let listener = UnixListener::bind_addr(&address(config)?)?;
        listener.set_nonblocking(true)?;
        let listener = tokio::net::UnixListener::from_std(listener)?;
        let try_next = async || {
            let (mut peer, _) = listener.accept().await.ok()?;
            timeout(SILENCE_MAX, peer.read_u8()).await.ok()?.ok()?;
            let peer = if_ours(peer.into_std().ok()?)?;
            peer.set_nonblocking(false).ok()?;
            send(&peer, &port, &[for_analysts.is_some().into()]).ok()?;
            for_analysts.map(|port| send(&peer, port, &[])).transpose().ok()?;
            HAS_HEIR.cancel();
            peer.set_read_timeout(None).ok()?;
            Some(Heir { peer: peer.into(), gave_at: Instant::now().into() })
        };
        loop {
            match try_next().await {
                Some(heir) => return Ok(heir),
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// The client has had all its replies.
    pub fn give(&self, client: Link, papers: Papers) -> anyhow::Result<()> {
        let papers = postcard::to_stdvec(&Papers { input: client.input.to_vec(), ..papers })?;
        let client = client.into_stream();
        if !client.is_encrypted() {
            return Ok(self.send(client.socket(), &papers)?);
        }
        let (ours, theirs) = tokio::net::UnixStream::pair()?;
        self.send(theirs, &papers)?;
        ENCRYPTING.fetch_add(1, SeqCst);
        tokio::spawn(async move {
            encrypt(client, ours).await;
            ENCRYPTING.fetch_sub(1, SeqCst);
        });
        Ok(())
    }

    /// Nothing may follow half of a session's papers, or the heir would take it for their rest.
    fn send(&self, socket: impl AsFd, papers: &[u8]) -> io::Result<()> {
        let mut gave_at = self.gave_at.lock();
        send(&self.peer, socket, papers)
            .inspect_err(|_| drop(self.peer.shutdown(Shutdown::Both)))?;
        *gave_at = Instant::now();
        Ok(())
    }

    /// Whether sessions are still on their way to it.
    pub fn is_taking(&self) -> bool {
        self.gave_at.try_lock().is_none_or(|at| at.elapsed() < LULL_MAX)
    }

    /// Deals with the cancel requests that it passes on, until it has hung up.
    pub async fn take_cancels(&self, sessions: &Directory) {
        let sockets = stream::unfold(self.peer.clone(), async |peer| {
            spawn_blocking(|| Some((receive(&peer).ok()?.0, peer))).await.ok()?
        });
        let cancel = async |socket: OwnedFd| {
            let mut asker = tokio::net::UnixStream::from_std(socket.into())?;
            let key = asker.read_u64().await?.to_be_bytes();
            sessions.cancel(&key).await;
            // It may have left in place of that.
            if sessions.has(&key) { asker.write_u8(1).await } else { Ok(()) }
        };
        sockets.for_each_concurrent(None, |socket| cancel(socket).map(drop)).await;
    }

    /// It hangs up once the primary can find every session there.
    pub fn say_that_is_all(&self) {
        let _between_sessions = self.gave_at.lock();
        self.peer.shutdown(Shutdown::Write).ok();
    }

    pub fn hang_up(&self) {
        self.peer.shutdown(Shutdown::Both).ok();
    }
}

/// The heir cannot see this client's socket, so it is watched here. All but a session whose last
/// words were a ReadyForQuery outside a transaction may hold locks.
async fn encrypt(mut client: Stream, heir: tokio::net::UnixStream) {
    let is_idle = &AtomicBool::new(true);
    let heir = InspectWriter::new(heir, |_| is_idle.store(false, SeqCst));
    let mut heir = InspectReader::new(heir, |reply| {
        is_idle.store(reply.ends_with(READY_AND_IDLE), SeqCst);
    });
    let mut watch = Watch::new(client.socket());
    let vanished = async move {
        while watch.until_silent_for(ABSENT_AFTER).await < GONE_AFTER && is_idle.load(SeqCst) {}
    };
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut client, &mut heir) => {}
        () = vanished => {}
    }
}

/// For a process whose gateway has ended. If it encrypts for an heir, this ends all else and waits for that to end too.
pub fn linger(runtime: &mut Option<tokio::runtime::Runtime>) {
    while ENCRYPTING.load(SeqCst) > 0 || HAS_HEIR.is_cancelled() && crate::analysts::are_connected()
    {
        if runtime.take().is_some() {
            node::processes::retire_this_one();
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
