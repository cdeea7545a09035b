//! A connection to one safekeeper that is made again whenever it fails.

use std::time::Duration;

use anyhow::{Context, Result};
use node::{ClusterConfig, Member};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout};
use wire::{Credentials, Receiver, Sender};

use crate::protocol::{Call, PROTOCOL, safekeepers};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// So that a safekeeper that refuses connections is not tried in a tight loop.
const CONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub struct Link {
    safekeeper: Member,
    credentials: Credentials,
    connection: Option<(Sender, Receiver)>,
    next_attempt: Instant,
    /// The last failure that was logged, so that an outage is one line.
    failure: Option<String>,
}

impl Link {
    /// One for each safekeeper, in the order of their [`quorum::MemberId`].
    pub fn to_each(cluster: &ClusterConfig) -> Vec<Link> {
        let link = |safekeeper: &Member| Link {
            safekeeper: safekeeper.clone(),
            credentials: cluster.credentials(),
            connection: None,
            next_attempt: Instant::now(),
            failure: None,
        };
        safekeepers(cluster).into_iter().map(link).collect()
    }

    /// Makes a call and gives its first answer. After cancelling this, do not use the link again.
    pub async fn call<T: DeserializeOwned>(&mut self, call: &Call, wait: Duration) -> Result<T> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        if let Err(error) = connection.0.send(call).await {
            return Err(self.failed(error.into()));
        }
        self.connection = Some(connection);
        self.next_answer(wait).await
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
        sleep_until(self.next_attempt).await;
        self.next_attempt = Instant::now() + CONNECT_INTERVAL;
        let connecting = wire::connect(&self.safekeeper.address, &self.credentials, PROTOCOL);
        match timeout(CONNECT_TIMEOUT, connecting).await {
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

    pub(crate) fn failed(&mut self, error: anyhow::Error) -> anyhow::Error {
        self.connection = None;
        let Member { name, address, .. } = &self.safekeeper;
        let error = error.context(format!("cannot reach {name} at {address}"));
        let failure = format!("{error:#}");
        if self.failure.as_ref() != Some(&failure) {
            tracing::warn!("{failure}");
            self.failure = Some(failure);
        }
        error
    }
}
