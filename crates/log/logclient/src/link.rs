//! A connection to one safekeeper that is made again whenever it fails.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use node::ClusterConfig;
use node::layout::Place;
use quorum::{Gossip, Poll, Reply, Report, Request, Seat};
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout};
use wire::{Credentials, Receiver, Sender};

use crate::protocol::{
    ANSWER_TIMEOUT, Call, LAYOUT_PROTOCOL, PROTOCOL, ROLL_CALL_GREETING, ROLL_CALL_PROTOCOL,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// So that a safekeeper that refuses connections is not tried in a tight loop.
const CONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub struct Link {
    safekeeper: Seat,
    credentials: Credentials,
    is_deployed: bool,
    connection: Option<(Sender, Receiver)>,
    next_attempt: Instant,
    /// The last failure that was logged, so that an outage is one line.
    failure: Option<String>,
}

impl Link {
    /// If the configuration has the safekeeper, its address wins: that is the way from this node.
    pub fn to(cluster: &ClusterConfig, seat: &Seat) -> Link {
        let address = cluster.member(&seat.name).map_or(&seat.address, |member| &member.address);
        Link {
            safekeeper: Seat { address: address.clone(), ..seat.clone() },
            credentials: cluster.credentials(),
            is_deployed: cluster.is_deployed(),
            connection: None,
            next_attempt: Instant::now(),
            failure: None,
        }
    }

    pub fn seat(&self) -> &Seat {
        &self.safekeeper
    }

    /// On the present connection, if there is one.
    pub fn resent_segments(&self) -> Option<u32> {
        self.connection.as_ref().map(|(sender, _)| liveness::resent_segments(sender))
    }

    /// Makes a call and gives its first answer. After cancelling this, do not use the link again.
    pub async fn call<T: DeserializeOwned>(&mut self, call: &Call, wait: Duration) -> Result<T> {
        self.tell(call).await?;
        self.next_answer(wait).await
    }

    pub async fn poll(&mut self, token: u64, known: Gossip) -> Result<Report> {
        match self.call(&Call::Quorum(Request::Poll(Poll { token, known })), ANSWER_TIMEOUT).await?
        {
            Reply::Report(report) => Ok(report),
            _ => bail!("{} has answered a poll with no report", self.safekeeper.name),
        }
    }

    /// Why the handshake fails, if what takes connections at the address may be this safekeeper.
    pub async fn refusal(&self) -> Option<wire::Error> {
        let address = &self.safekeeper.address;
        timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok()?;
        match wire::connect(address, &self.credentials, PROTOCOL).await.err()? {
            // The kernel takes connections for a process that hangs.
            wire::Error::HandshakeTimeout | wire::Error::OtherCluster { .. } => None,
            wire::Error::OtherEpoch(epochs) if epochs.theirs < epochs.ours => None,
            refusal => Some(refusal),
        }
    }

    /// Makes a call, and waits for no answer.
    pub async fn tell(&mut self, call: &Call) -> Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect_by(call.protocol()).await?,
        };
        if let Err(error) = connection.0.send(call).await {
            return Err(self.failed(error.into()));
        }
        self.connection = Some(connection);
        Ok(())
    }

    /// Gives a further answer to the last call.
    pub async fn next_answer<T: DeserializeOwned>(&mut self, wait: Duration) -> Result<T> {
        let (_, receiver) = self.connection.as_mut().context("there is no call to answer")?;
        match timeout(wait, receiver.receive()).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(error)) => Err(self.failed(error.into())),
            Err(_) => Err(self.failed(anyhow::anyhow!("it was silent for {wait:?}"))),
        }
    }

    /// A new connection, for a caller that streams in both directions.
    pub(crate) async fn connect(&mut self) -> Result<(Sender, Receiver)> {
        self.connect_by(PROTOCOL).await
    }

    pub(crate) async fn connect_by(
        &mut self,
        protocol: wire::Protocol,
    ) -> Result<(Sender, Receiver)> {
        sleep_until(self.next_attempt).await;
        self.next_attempt = Instant::now() + CONNECT_INTERVAL;
        match timeout(CONNECT_TIMEOUT, self.introduce(protocol)).await {
            Ok(Ok(connection)) => {
                if self.failure.take().is_some() {
                    tracing::info!("{} answers again", self.safekeeper.name);
                }
                Ok(connection)
            }
            Ok(Err(error)) => Err(self.failed(error.into())),
            Err(_) => Err(self.failed(anyhow::anyhow!("it does not take a connection"))),
        }
    }

    /// A deployment's node says who it is, unless the safekeeper is of an earlier release.
    async fn introduce(&self, protocol: wire::Protocol) -> Result<(Sender, Receiver), wire::Error> {
        if self.is_deployed && protocol != ROLL_CALL_PROTOCOL {
            match self.open(LAYOUT_PROTOCOL).await {
                Err(wire::Error::OtherProtocol { .. }) if protocol != LAYOUT_PROTOCOL => {}
                opened => return opened,
            }
        }
        self.open(protocol).await
    }

    async fn open(&self, protocol: wire::Protocol) -> Result<(Sender, Receiver), wire::Error> {
        let (address, credentials) = (&self.safekeeper.address, &self.credentials);
        let greeting = if protocol == ROLL_CALL_PROTOCOL { &ROLL_CALL_GREETING[..] } else { &[] };
        let mut connection = wire::connect_after(greeting, address, credentials, protocol).await?;
        connection.0.send(&Call::MeantFor(self.safekeeper.id)).await?;
        if let Some(place) = Place::own().filter(|_| protocol == LAYOUT_PROTOCOL) {
            connection.0.send(&Call::From(place.clone())).await?;
        }
        Ok(connection)
    }

    pub(crate) fn failed(&mut self, error: anyhow::Error) -> anyhow::Error {
        self.connection = None;
        let Seat { name, address, .. } = &self.safekeeper;
        let error = error.context(format!("cannot reach {name} at {address}"));
        let failure = format!("{error:#}");
        if self.failure.as_ref() != Some(&failure) {
            tracing::warn!("{failure}");
            self.failure = Some(failure);
        }
        error
    }
}
