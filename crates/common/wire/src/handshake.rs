//! Each end says who it is, and proves that it knows the cluster's secret without sending it.
//! Both ends then refuse the connection unless the server is the node that the client means.

use base::{ClusterId, Epoch};
use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{Credentials, Error, Protocol, Receiver, Sender, Stream};

/// All that a stranger can make a node buffer.
const HANDSHAKE_FRAME_BYTES_MAX: usize = 256;

#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Server,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    protocol: String,
    cluster: ClusterId,
    epoch: Epoch,
    challenge: [u8; 16],
}

pub async fn shake(
    stream: Stream,
    side: Side,
    credentials: &Credentials,
    protocols: &[Protocol],
    unnamed: &[Protocol],
) -> Result<(Sender, Receiver), Error> {
    stream.socket().set_nodelay(true)?;
    let socket = std::os::fd::AsRawFd::as_raw_fd(stream.socket());
    let (reader, writer) = stream.into_split()?;
    let mut receiver = Receiver::new(reader, HANDSHAKE_FRAME_BYTES_MAX);

    // A server listens first, so that it can answer in the client's protocol.
    let heard: Option<Hello> = match side {
        Side::Client => None,
        Side::Server => Some(receiver.receive().await?),
    };
    let describe = |protocol: &Protocol| format!("{} version {}", protocol.name, protocol.version);
    let is_chosen =
        |it: &&Protocol| heard.as_ref().is_some_and(|hello| hello.protocol == describe(it));
    let protocol = *protocols.iter().chain(unnamed).find(is_chosen).unwrap_or(&protocols[0]);
    let server = credentials.server.clone().filter(|_| !unnamed.contains(&protocol));
    let mut sender = Sender::new(writer, socket, protocol);

    let ours = Hello {
        protocol: describe(&protocol),
        cluster: credentials.cluster,
        epoch: credentials.epoch,
        challenge: rand::random(),
    };
    sender.send(&ours).await?;
    let theirs = match heard {
        Some(hello) => hello,
        None => receiver.receive().await?,
    };
    if theirs.cluster != ours.cluster {
        return Err(Error::OtherCluster { ours: ours.cluster, theirs: theirs.cluster });
    }
    ours.epoch.require("the peer", theirs.epoch)?;
    if theirs.protocol != ours.protocol {
        return Err(Error::OtherProtocol {
            ours: ours.protocol,
            theirs: theirs.protocol.escape_debug().to_string(),
        });
    }

    let other_side = match side {
        Side::Client => Side::Server,
        Side::Server => Side::Client,
    };
    sender.queue(&proof(credentials, side, &ours, &theirs).finalize().into_bytes().to_vec())?;
    server.iter().try_for_each(|server| sender.queue(server))?;
    sender.flush().await?;
    let their_proof: Vec<u8> = receiver.receive().await?;
    proof(credentials, other_side, &theirs, &ours)
        .verify_slice(&their_proof)
        .map_err(|_| Error::WrongSecret)?;

    receiver.frame_bytes_max = protocol.frame_bytes_max;
    if let Some(server) = server {
        let (meant, found) = match side {
            Side::Client => (server, receiver.receive().await?),
            Side::Server => (receiver.receive().await?, server),
        };
        if meant != found {
            return Err(Error::OtherNode { meant, found });
        }
    }
    Ok((sender, receiver))
}

/// The side is part of the proof, so that a server's own proof cannot be played back to it.
fn proof(credentials: &Credentials, side: Side, prover: &Hello, verifier: &Hello) -> Hmac<Sha256> {
    Hmac::new_from_slice(credentials.secret.reveal().as_bytes())
        .map(|mac: Hmac<Sha256>| mac.chain_update([side as u8]))
        .expect("HMAC takes a key of any length")
        .chain_update(prover.challenge)
        .chain_update(verifier.challenge)
        .chain_update(&prover.protocol)
}
