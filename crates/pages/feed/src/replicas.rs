//! One shard's replicas, asked so that one that is dead, paused or behind costs a moment.
//!
//! Each reply is a race. The replica that won the last has a head start. If it refuses or lets that
//! run out, the others are asked for the rest of the stream, and the first to reply keeps it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use node::{ClusterConfig, Member};
use pageclient::Error;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::protocol::{PROTOCOL, Question, Reply};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// Many heartbeats. Readers do not wait for this: it only clears away a connection whose peer is gone.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const IDLE_LINKS_MAX: usize = 8;

pub struct Replicas {
    shard: u32,
    replicas: Vec<Replica>,
    /// So many are no spares. One that has not taken this shard never answers, so it is not waited for after an error.
    sure: usize,
    preferred: AtomicUsize,
}

struct Replica {
    index: usize,
    member: Member,
    cluster: ClusterConfig,
    idle: Mutex<Vec<Link>>,
}

/// A connection. Dropping it ends the work that was asked of it.
pub struct Link {
    /// Its place among the replicas may have changed since.
    address: String,
    sender: wire::Sender,
    receiver: wire::Receiver,
}

impl Replicas {
    pub fn new(cluster: &ClusterConfig, shard: u32) -> Replicas {
        let nodes = cluster.nodes();
        let (members, sure) = (nodes.replicas(shard), nodes.replicas_wanted(shard));
        let replicas = members.iter().enumerate().map(|(index, member)| Replica {
            index,
            member: member.clone(),
            cluster: cluster.clone(),
            idle: Mutex::default(),
        });
        Replicas { shard, replicas: replicas.collect(), sure, preferred: AtomicUsize::new(0) }
    }

    /// The first reply to `question`, which is also the next one on `current`.
    pub async fn ask(
        &self,
        mut current: Option<Link>,
        question: &Question,
        head_start: Duration,
    ) -> Result<(Link, Reply), Error> {
        let preferred = self.preferred.load(Ordering::Relaxed);
        let leader = current.as_ref().and_then(|link| self.at_end_of(link)).map(|it| it.index);
        current.take_if(|_| leader.is_none());
        let leader = leader.unwrap_or(preferred);
        let refused = &Notify::new();
        let attempts = self.replicas.iter().map(|replica| {
            let link = current.take_if(|_| replica.index == leader);
            async move {
                if replica.index != leader {
                    let _ = tokio::time::timeout(head_start, refused.notified()).await;
                }
                (replica, replica.insist(link, question, refused).await)
            }
        });
        let mut attempts: FuturesUnordered<_> = attempts.collect();

        let mut failures = 0;
        let mut failure = Error::Failed(format!("shard {} has no pageserver", self.shard));
        while let Some((replica, outcome)) = attempts.next().await {
            match outcome {
                Ok(reply) => {
                    self.preferred.store(replica.index, Ordering::Relaxed);
                    return Ok(reply);
                }
                Err(Error::Failed(why)) => {
                    failure = Error::Failed(format!("{}: {why}", replica.member.name));
                    failures += 1;
                    if failures == self.sure {
                        break;
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Err(failure)
    }

    fn at_end_of(&self, link: &Link) -> Option<&Replica> {
        self.replicas.iter().find(|it| it.member.address == link.address)
    }

    /// Keeps a link whose stream has ended for the next question.
    pub fn keep(&self, link: Link) {
        let Some(replica) = self.at_end_of(&link) else { return };
        let mut idle = replica.idle.lock();
        if idle.len() < IDLE_LINKS_MAX {
            idle.push(link);
        }
    }
}

impl Replica {
    /// Asks until the replica replies or reports an error.
    async fn insist(
        &self,
        mut link: Option<Link>,
        question: &Question,
        refused: &Notify,
    ) -> Result<(Link, Reply), Error> {
        let mut quiet_since = Instant::now();
        loop {
            let refusal = match self.attempt(link.take(), question).await {
                Ok((_, Reply::Refused(refusal))) => refusal,
                Ok(reply) => return Ok(reply),
                Err(error) => Refusal::Unavailable(error.to_string()),
            };
            refused.notify_one();
            match refusal {
                Refusal::Error(error) => return Err(error),
                Refusal::Unavailable(why) if quiet_since.elapsed() > COMPLAINT_INTERVAL => {
                    tracing::warn!("{} has not yet sent a difference: {why}", self.member.name);
                    quiet_since = Instant::now();
                }
                Refusal::Unavailable(_) => {}
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn attempt(
        &self,
        link: Option<Link>,
        question: &Question,
    ) -> Result<(Link, Reply), wire::Error> {
        let mut link = match link {
            Some(link) => link,
            None => {
                let mut link = self.connect().await?;
                unless_silent(link.sender.send(question)).await?;
                link
            }
        };
        loop {
            match unless_silent(link.receiver.receive()).await? {
                Reply::Heartbeat => {}
                Reply::Shards(shards) => self.cluster.hear_of(shards),
                reply => return Ok((link, reply)),
            }
        }
    }

    async fn connect(&self) -> Result<Link, wire::Error> {
        if let Some(link) = self.idle.lock().pop() {
            return Ok(link);
        }
        let credentials = self.cluster.credentials_at(&self.member);
        let (sender, receiver) =
            wire::connect(&self.member.address, &credentials, PROTOCOL).await?;
        Ok(Link { address: self.member.address.clone(), sender, receiver })
    }
}

async fn unless_silent<T>(
    work: impl Future<Output = Result<T, wire::Error>>,
) -> Result<T, wire::Error> {
    tokio::time::timeout(SILENCE_MAX, work).await.map_err(std::io::Error::from)?
}
