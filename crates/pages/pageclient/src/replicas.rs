//! One shard's replicas, asked so that one that is dead, paused or behind costs a moment.
//!
//! A question goes to the replica that last served a page. If that refuses, or is silent for a
//! moment, the others are asked as well and the first answer counts. Nothing decides that a replica
//! is dead, so nothing can decide it wrongly. One that is slow for many pages in a row gets a
//! shorter head start once, and so loses to one that is twice as fast.

use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use base::Lsn;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use node::ClusterConfig;
use tokio::sync::Notify;

use crate::connection::Connection;
use crate::protocol::{Answer, Error, Question, Refusal};

const HEAD_START: Duration = Duration::from_millis(100);
const SLOW_ANSWER: Duration = Duration::from_millis(5);
const SLOW_ANSWERS_MAX: u32 = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

pub struct Replicas {
    shard: u32,
    replicas: Vec<Replica>,
    /// So many are no spares. One that has not taken this shard never answers, so it is not waited for after an error.
    sure: usize,
    preferred: AtomicUsize,
    /// How many pages in a row it has been slow for.
    slow_answers: AtomicU32,
    /// How long the last of them took.
    slow_micros: AtomicU64,
}

struct Replica {
    name: String,
    /// For each lane.
    pages: [Connection; 1 + crate::LANES],
    /// A large boot state must not hold up the pages behind it.
    others: Connection,
}

impl Replicas {
    pub fn new(cluster: &ClusterConfig, shard: u32) -> Replicas {
        let nodes = cluster.nodes();
        let (members, sure) = (nodes.replicas(shard), nodes.replicas_wanted(shard));
        let replicas = members.iter().map(|member| Replica {
            name: member.name.clone(),
            pages: std::array::from_fn(|_| Connection::new(member, cluster)),
            others: Connection::new(member, cluster),
        });
        let (preferred, slow_answers, slow_micros) = Default::default();
        Replicas { shard, replicas: replicas.collect(), sure, preferred, slow_answers, slow_micros }
    }

    pub async fn ask(&self, question: &Question, lane: usize) -> Result<Answer, Error> {
        let preferred = self.preferred.load(Ordering::Relaxed);
        let (refused, began) = (&Notify::new(), Instant::now());
        let head_start = self.head_start(question);
        let attempts = self.replicas.iter().enumerate().map(|(index, replica)| async move {
            if index != preferred {
                let _ = tokio::time::timeout(head_start, refused.notified()).await;
            }
            (index, replica.insist(question, lane, refused).await)
        });
        let mut attempts: FuturesUnordered<_> = attempts.collect();

        let mut failures = 0;
        let mut failure = format!("the cluster has no pageserver for shard {}", self.shard);
        while let Some((index, outcome)) = attempts.next().await {
            match outcome {
                Err(Error::Failed(why)) => {
                    failure = format!("{}: {why}", self.replicas[index].name);
                    failures += 1;
                    // Only the uploader can answer it, so the others would refuse for ever.
                    if question.is_for_the_uploader() || failures == self.sure {
                        break;
                    }
                }
                outcome => {
                    if let Ok(Answer::Pages(_) | Answer::BootState(_)) = outcome {
                        self.preferred.store(index, Ordering::Relaxed);
                        self.note_time(began.elapsed());
                    }
                    return outcome;
                }
            }
        }
        Err(Error::Failed(failure))
    }

    fn head_start(&self, question: &Question) -> Duration {
        let is_slow = self.slow_answers.load(Ordering::Relaxed) >= SLOW_ANSWERS_MAX;
        if !is_slow || !matches!(question, Question::Pages { .. }) {
            return HEAD_START;
        }
        self.slow_answers.store(0, Ordering::Relaxed);
        HEAD_START.min(Duration::from_micros(self.slow_micros.load(Ordering::Relaxed) / 2))
    }

    fn note_time(&self, took: Duration) {
        if took < SLOW_ANSWER {
            return self.slow_answers.store(0, Ordering::Relaxed);
        }
        self.slow_micros.store(took.as_micros() as u64, Ordering::Relaxed);
        self.slow_answers.fetch_add(1, Ordering::Relaxed);
    }

    /// Each is asked for itself, since the one that answers first may be cut off from the log.
    pub async fn until_applied(&self, position: Lsn) {
        let mut replicas: FuturesUnordered<_> =
            self.replicas.iter().map(|it| it.until_applied(position)).collect();
        replicas.next().await;
    }
}

impl Replica {
    async fn until_applied(&self, position: Lsn) {
        loop {
            match self.others.ask(Question::Applied).await {
                Ok(Answer::Position(applied)) if applied >= position => return,
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Asks until the replica answers or reports an error.
    async fn insist(
        &self,
        question: &Question,
        lane: usize,
        refused: &Notify,
    ) -> Result<Answer, Error> {
        let is_read = matches!(question, Question::Pages { .. } | Question::Changed { .. });
        let connection = if is_read { &self.pages[lane] } else { &self.others };
        let mut quiet_since = Instant::now();
        loop {
            let refusal = match connection.ask(question.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(refusal) => refusal,
            };
            refused.notify_one();
            match refusal {
                Refusal::Error(error) => return Err(error),
                Refusal::Unavailable(why) if quiet_since.elapsed() > COMPLAINT_INTERVAL => {
                    tracing::warn!("{} has not yet answered {question:?}: {why}", self.name);
                    quiet_since = Instant::now();
                }
                Refusal::Unavailable(_) => {}
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
