//! Many requests at once over one connection to one pageserver, which is opened when needed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use node::{ClusterConfig, Member};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::protocol::{Answer, PROTOCOL, Question, Refusal, Reply, Request};

/// Callers beyond this many wait for their turn.
const REQUESTS_IN_FLIGHT_MAX: usize = 1024;

/// Three heartbeats. Reads wait for this only if the connections to all replicas have died unnoticed.
const SILENCE_MAX: Duration = Duration::from_secs(3);

type Outcome = Result<Answer, Refusal>;
type Call = (Question, oneshot::Sender<Outcome>);

pub struct Connection {
    pageserver: Member,
    cluster: ClusterConfig,
    calls: OnceLock<mpsc::Sender<Call>>,
}

impl Connection {
    pub fn new(pageserver: &Member, cluster: &ClusterConfig) -> Connection {
        Connection {
            pageserver: pageserver.clone(),
            cluster: cluster.clone(),
            calls: OnceLock::new(),
        }
    }

    /// Asks once.
    pub async fn ask(&self, question: Question) -> Outcome {
        let calls = self.calls.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(REQUESTS_IN_FLIGHT_MAX);
            tokio::spawn(drive(self.pageserver.clone(), self.cluster.clone(), receiver));
            sender
        });
        let (caller, outcome) = oneshot::channel();
        // If the task is gone, so is `caller`, and the wait below says so.
        let _ = calls.send((question, caller)).await;
        outcome.await.unwrap_or_else(|_| Err(Refusal::Unavailable("the client stopped".into())))
    }
}

async fn drive(pageserver: Member, cluster: ClusterConfig, mut calls: mpsc::Receiver<Call>) {
    while let Some(first) = calls.recv().await {
        let mut callers = HashMap::new();
        let Err(error) = converse(&pageserver, &cluster, first, &mut calls, &mut callers).await;
        let queued = std::iter::from_fn(|| calls.try_recv().ok()).map(|(_, caller)| caller);
        for caller in callers.into_values().chain(queued) {
            let _ = caller.send(Err(Refusal::Unavailable(error.to_string())));
        }
    }
}

async fn converse(
    pageserver: &Member,
    cluster: &ClusterConfig,
    (question, caller): Call,
    calls: &mut mpsc::Receiver<Call>,
    callers: &mut HashMap<u64, oneshot::Sender<Outcome>>,
) -> Result<Infallible, wire::Error> {
    let mut id = 0;
    callers.insert(id, caller);
    let (mut sender, mut receiver) =
        wire::connect(&pageserver.address, &cluster.credentials_at(pageserver), PROTOCOL).await?;
    sender.queue(&Request { id, question })?;

    let mut silence_check = tokio::time::interval_at(Instant::now() + SILENCE_MAX, SILENCE_MAX);
    silence_check.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut heard, mut parts) = (false, Vec::new());
    loop {
        tokio::select! {
            biased;
            reply = receiver.receive() => {
                heard = true;
                match reply? {
                    Reply::Heartbeat => {}
                    Reply::Shards(shards) => cluster.hear_of(shards),
                    Reply::Part(bytes) => parts.extend_from_slice(&bytes),
                    Reply::To { id, mut outcome } => {
                        if let Ok(Answer::BootState(last)) = &mut outcome {
                            parts.extend_from_slice(last);
                            *last = std::mem::take(&mut parts).into();
                        }
                        callers.remove(&id).map(|caller| caller.send(outcome));
                    }
                }
            }
            call = calls.recv(), if callers.len() < REQUESTS_IN_FLIGHT_MAX => {
                let (question, caller) = call.ok_or(wire::Error::Closed)?;
                if !caller.is_closed() {
                    id += 1;
                    callers.insert(id, caller);
                    sender.queue(&Request { id, question })?;
                }
            }
            flushed = sender.flush(), if sender.queued_bytes() > 0 => flushed?,
            _ = silence_check.tick() => {
                if !std::mem::take(&mut heard) {
                    return Err(std::io::Error::from(std::io::ErrorKind::TimedOut).into());
                }
            }
        }
    }
}
