//! Connections between nodes: a handshake, then checksummed frames of bounded size.
//!
//! A frame is one value in postcard's encoding. What the values mean is each protocol's business.

mod frame;
mod handshake;

use std::fmt;
use std::io;
use std::time::Duration;

use base::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};

pub use frame::{Receiver, Sender};

/// A peer that has not proved itself by then is dropped.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How long to wait when the process has run out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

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
    pub secret: Secret,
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
    #[error(
        "the peer speaks {theirs}, not {ours}; check the addresses in the configuration and the nodes' versions"
    )]
    OtherProtocol { ours: String, theirs: String },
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
    let connecting = async {
        let stream = TcpStream::connect(address).await?;
        handshake::shake(stream, handshake::Side::Client, credentials, &[protocol]).await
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
    accept_any(stream, credentials, &[protocol]).await
}

async fn accept_any(
    stream: TcpStream,
    credentials: &Credentials,
    protocols: &[Protocol],
) -> Result<(Sender, Receiver), Error> {
    let accepting = handshake::shake(stream, handshake::Side::Server, credentials, protocols);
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
    serve_any(listener, credentials, [protocol], handle).await
}

/// Serves several protocols at one address. [`Sender::protocol`] says which one a peer chose.
pub async fn serve_any<const COUNT: usize, H, F, E>(
    listener: TcpListener,
    credentials: Credentials,
    protocols: [Protocol; COUNT],
    handle: H,
) where
    H: Fn(Sender, Receiver) -> F + Clone + Send + 'static,
    F: Future<Output = Result<(), E>> + Send,
    E: fmt::Display,
{
    const { assert!(COUNT > 0) };
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let (credentials, handle) = (credentials.clone(), handle.clone());
        tokio::spawn(async move {
            match accept_any(stream, &credentials, &protocols).await {
                Ok((sender, receiver)) => {
                    let protocol = sender.protocol();
                    if let Err(error) = handle(sender, receiver).await {
                        tracing::info!(
                            "the {} connection from {peer} ended: {error:#}",
                            protocol.name
                        );
                    }
                }
                Err(Error::Closed) => {}
                Err(error) => {
                    tracing::warn!("refused a connection from {peer}: {error}")
                }
            }
        });
    }
}

#[cfg(test)]
mod tests;
