//! Connections between nodes: a handshake, then checksummed frames of bounded size.
//!
//! Off loopback all of it is inside TLS. A frame is one value in postcard's encoding. What the values mean is
//! each protocol's business.

pub mod caller;
mod certificate;
mod frame;
pub mod guesses;
mod handshake;
pub mod lobby;
mod stream;
pub mod tls;
pub mod unverified;

use std::fmt;
use std::io;
use std::time::Duration;

use base::{ClusterId, Epoch};
use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

pub use caller::Caller;
pub use frame::{Receiver, Sender, take_frame};
pub use stream::{ReadHalf, Stream, WriteHalf};
pub use tls::Tls;

/// A peer that has not proved itself by then is dropped.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a connection is for. Both ends must name the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    pub name: &'static str,
    pub version: u32,
    pub frame_bytes_max: usize,
}

/// Text that must not reach a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    pub fn new(text: impl Into<String>) -> Secret {
        Secret(text.into())
    }

    /// 128 random bits, in characters that are safe in a URL.
    pub fn generate() -> Secret {
        Secret(format!("{:032x}", rand::random::<u128>()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// A secret for one purpose, which is no clue to this one.
    pub fn derive(&self, purpose: &str) -> Secret {
        let mac = Hmac::<sha2::Sha256>::new_from_slice(self.0.as_bytes());
        let mac = mac.expect("a key may have any length").chain_update(purpose);
        Secret(format!("{:x}", mac.finalize().into_bytes()))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}

/// What makes a process a member of a cluster.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub cluster: ClusterId,
    pub epoch: Epoch,
    pub secret: Secret,
    pub tls: Tls,
    /// Whom a client means, or who a server is. Safekeepers give none: their first call names the member.
    pub server: Option<Server>,
}

/// The listening end of a connection. An address does not say who that is, since nodes move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub name: String,
    pub shard: u32,
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of shard {}", self.name.escape_default(), self.shard)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer sent a malformed frame: {0}")]
    Malformed(String),
    #[error("a frame of {bytes} bytes is over the limit of {bytes_max}")]
    Oversized { bytes: usize, bytes_max: usize },
    #[error(
        "the peer belongs to another cluster ({theirs}, not {ours}); check the addresses in the configuration"
    )]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
    #[error(transparent)]
    OtherEpoch(#[from] base::OtherEpoch),
    #[error(
        "the peer speaks {theirs}, not {ours}; check the addresses in the configuration and the nodes' versions"
    )]
    OtherProtocol { ours: String, theirs: String },
    #[error(
        "the address is taken for that of {meant}, and {found} listens there; check the addresses in the configuration"
    )]
    OtherNode { meant: Server, found: Server },
    #[error("the peer does not know the cluster's secret")]
    WrongSecret,
    #[error("the peer did not finish the handshake in {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub async fn connect(
    address: &str,
    credentials: &Credentials,
    protocol: Protocol,
) -> Result<(Sender, Receiver), Error> {
    connect_after(&[], address, credentials, protocol).await
}

/// For a listener that serves clients too, and tells a node by its first bytes.
pub async fn connect_after(
    greeting: &[u8],
    address: &str,
    credentials: &Credentials,
    protocol: Protocol,
) -> Result<(Sender, Receiver), Error> {
    let connecting = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        socket.write_all(greeting).await?;
        let stream = credentials.tls.connect_node(socket).await?;
        handshake::shake(stream, handshake::Side::Client, credentials, &[protocol], &[]).await
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, connecting)
        .await
        .map_err(|_| Error::HandshakeTimeout)?
}

pub async fn accept(
    stream: TcpStream,
    credentials: &Credentials,
    protocol: Protocol,
) -> Result<(Sender, Receiver), Error> {
    accept_any(stream, credentials, &[protocol], &[]).await
}

async fn accept_any(
    stream: TcpStream,
    credentials: &Credentials,
    protocols: &[Protocol],
    unnamed: &[Protocol],
) -> Result<(Sender, Receiver), Error> {
    let accepting = async {
        let stream = credentials.tls.accept_node(stream).await?;
        handshake::shake(stream, handshake::Side::Server, credentials, protocols, unnamed).await
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, accepting).await.map_err(|_| Error::HandshakeTimeout)?
}

/// Runs `handle` in a task of its own for each peer that passes the handshake. Never returns.
pub async fn serve<H, F, E>(
    listener: TcpListener,
    credentials: Credentials,
    protocol: Protocol,
    handle: H,
) where
    H: Fn(Sender, Receiver) -> F + Clone + Send + 'static,
    F: Future<Output = Result<(), E>> + Send,
    E: fmt::Display,
{
    serve_any(listener, credentials, [protocol], &[], handle).await
}

/// Serves several protocols at one address. [`Sender::protocol`] says which one a peer chose.
/// In those that are `unnamed` a client does not say which node it means, so it may be mistaken.
pub async fn serve_any<const COUNT: usize, H, F, E>(
    listener: TcpListener,
    credentials: Credentials,
    protocols: [Protocol; COUNT],
    unnamed: &'static [Protocol],
    handle: H,
) where
    H: Fn(Sender, Receiver) -> F + Clone + Send + 'static,
    F: Future<Output = Result<(), E>> + Send,
    E: fmt::Display,
{
    const { assert!(COUNT > 0) };
    lobby::serve(listener, move |stream, visitor| {
        let (credentials, handle) = (credentials.clone(), handle.clone());
        async move { serve_one(stream, visitor, &credentials, &protocols, unnamed, handle).await }
    })
    .await
}

/// What [`serve_any`] does with each connection, for a listener that first looks at its greeting.
pub async fn serve_one<F, E>(
    stream: TcpStream,
    visitor: lobby::Visitor,
    credentials: &Credentials,
    protocols: &[Protocol],
    unnamed: &[Protocol],
    handle: impl FnOnce(Sender, Receiver) -> F,
) where
    F: Future<Output = Result<(), E>>,
    E: fmt::Display,
{
    let peer = visitor.address();
    match accept_any(stream, credentials, protocols, unnamed).await {
        Ok((sender, receiver)) => {
            visitor.admit();
            let name = sender.protocol().name;
            if let Err(error) = handle(sender, receiver).await {
                tracing::info!("the {name} connection from {peer} ended: {error:#}");
            }
        }
        Err(Error::Closed) => {}
        Err(error) => visitor.refuse(error),
    }
}

#[cfg(test)]
mod tests;
