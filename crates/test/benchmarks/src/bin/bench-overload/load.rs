//! Connections that run a workload. All have connected and prepared before any clock starts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel::Schedule;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_postgres::{Client, Statement};

use crate::Server;
use crate::record::{Record, Transaction};
use crate::script::Variables;
use crate::workloads::Workload;

const CONNECTING_AT_ONCE: usize = 32;

/// How long what is under way at the end of a run may take to finish.
const GRACE: Duration = Duration::from_secs(120);

/// Transactions a second, or 0 for as many as go, and for how long. What no connection has begun
/// by the end of its phase is given up.
pub type Phase = (f64, Duration);

pub struct Load {
    server: Server,
    workload: Arc<Workload>,
    variables: Variables,
    sessions: Vec<Session>,
    /// Of the transactions that the workload counts.
    pub acknowledged: i64,
    pub in_doubt: i64,
}

struct Session {
    client: Client,
    /// For each script of the mix.
    prepared: Vec<Vec<Statement>>,
}

impl Load {
    pub fn new(server: Server, workload: Arc<Workload>, variables: Variables) -> Load {
        Load { server, workload, variables, sessions: Vec::new(), acknowledged: 0, in_doubt: 0 }
    }

    pub async fn grow_to(&mut self, connections: usize) -> Result<()> {
        let opening = stream::iter(self.sessions.len()..connections)
            .map(|_| Session::open(&self.server, &self.workload));
        let opened: Vec<_> = opening.buffer_unordered(CONNECTING_AT_ONCE).try_collect().await?;
        self.sessions.extend(opened);
        Ok(())
    }

    pub async fn run(&mut self, phases: &[Phase]) -> Result<Record> {
        let start = Instant::now();
        let mut end = start;
        let schedule = |&(rate, length): &Phase| {
            end += length;
            Schedule::new(rate, end - length..end, SmallRng::from_os_rng())
        };
        let schedules: Arc<[_]> = phases.iter().map(schedule).collect();
        let mut tasks = JoinSet::new();
        for session in self.sessions.drain(..) {
            let (server, workload) = (self.server.clone(), self.workload.clone());
            tasks.spawn(session.work(
                server,
                workload,
                self.variables.clone(),
                schedules.clone(),
                start,
            ));
        }
        let ended = timeout(end - start + GRACE, tasks.join_all()).await;
        let mut transactions = Vec::new();
        for outcome in ended.context("some transactions had not ended two minutes after the run")? {
            let (session, its_own) = outcome?;
            self.sessions.push(session);
            transactions.extend(its_own);
        }
        for transaction in transactions.iter().filter(|transaction| transaction.is_counted) {
            self.acknowledged += i64::from(transaction.error.is_none());
            self.in_doubt += i64::from(transaction.error.is_some());
        }
        Ok(Record::new(transactions))
    }
}

impl Session {
    async fn open(server: &Server, workload: &Workload) -> Result<Session> {
        let client = server.connect().await?;
        let preparing = workload.mix.iter().map(|share| share.script.prepare(&client));
        Ok(Session { prepared: futures::future::try_join_all(preparing).await?, client })
    }

    async fn work(
        mut self,
        server: Server,
        workload: Arc<Workload>,
        mut variables: Variables,
        schedules: Arc<[Schedule]>,
        start: Instant,
    ) -> Result<(Session, Vec<Transaction>)> {
        let (mut rng, mut transactions) = (SmallRng::from_os_rng(), Vec::new());
        let shares = Vec::from_iter(workload.mix.iter().enumerate());
        for schedule in schedules.iter() {
            while let Some(due) = schedule.next().await {
                let &(at, share) = shares.choose_weighted(&mut rng, |(_, share)| share.weight)?;
                let outcome = share
                    .script
                    .run(&self.client, &self.prepared[at], &mut variables, &mut rng)
                    .await;
                transactions.push(Transaction {
                    due: due - start,
                    end: start.elapsed(),
                    is_counted: share.is_counted,
                    error: outcome.as_ref().err().map(|error| format!("{error:#}")),
                });
                if outcome.is_err() && self.client.batch_execute("ROLLBACK").await.is_err() {
                    self = Session::open(&server, &workload).await?;
                }
            }
        }
        Ok((self, transactions))
    }
}
