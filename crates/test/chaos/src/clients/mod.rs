//! The load. Clients need only URLs, so the cluster may be anywhere and the faults anybody's.

pub(crate) mod bystander;
pub(crate) mod overtaking;
mod parcels;
mod probes;
mod reader;
pub(crate) mod session;
pub(crate) mod shelves;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testkit::PATIENCE;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::history::{Event, FinalState, Key, Recorder, Refusal, Source, Time, TransactionId};
use session::Session;

/// `slot` scatters neighbouring keys over the index, whose pages are what serializable
/// transactions lock. The padding makes the tables outgrow a small cache.
const SCHEMA: &str = "
    DROP TABLE IF EXISTS chaos_lists, chaos_receipts;
    CREATE TABLE chaos_lists (
        slot bigint PRIMARY KEY, key bigint NOT NULL, length int NOT NULL, elements text NOT NULL);
    CREATE INDEX ON chaos_lists (key);
    CREATE TABLE chaos_receipts (
        id bigint PRIMARY KEY, appends int NOT NULL, ticket bigserial, padding text NOT NULL)";

/// Most steps go to a window of keys that moves on, so that lists are contended and stay short.
const HOT_KEYS: Key = 256;
const TRANSACTIONS_PER_KEY: u32 = 6;
const LANDMARKS_MAX: usize = 4096;
const WRITERS_PER_PRIMARY: u32 = 4;
const SESSION_PROBES: u32 = 4;
const READS_PER_SECOND: u32 = 20;

#[derive(Clone, Debug, clap::Args)]
pub struct Endpoints {
    /// The transaction endpoint, as a superuser
    #[arg(long, value_name = "URL")]
    pub oltp: String,
    /// A primary's own address; may be repeated
    #[arg(long = "primary", value_name = "URL")]
    pub primaries: Vec<String>,
    /// An analytic endpoint; may be repeated
    #[arg(long, value_name = "URL")]
    pub olap: Vec<String>,
    /// A read replica, or the gateway's address for them; may be repeated
    #[arg(long = "replica", value_name = "URL")]
    pub replicas: Vec<String>,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Load {
    /// Transactions a second to attempt
    #[arg(long, default_value_t = 4000)]
    pub rate: u32,
    /// Connections that write through the gateway
    #[arg(long, default_value_t = 64)]
    pub writers: u32,
}

/// A position that is known to be committed, and the keys that were changing around it.
#[derive(Clone, Debug)]
pub struct Landmark {
    pub position: Lsn,
    keys: Range<Key>,
    /// It was the end of the log at this time, or later.
    new_at: Time,
}

/// What the clients have in common.
pub struct Shared {
    pub recorder: Recorder,
    next_id: AtomicU32,
    landmarks: Mutex<VecDeque<Landmark>>,
    /// For each source, when the newest commit or analytic query that succeeded was sent.
    served: Mutex<BTreeMap<Source, Time>>,
    hushed: Mutex<Vec<Source>>,
    /// Each one's claim, and when it last found that to hold.
    probes: Mutex<Vec<(&'static str, Time)>>,
    /// Zero while it is not known.
    retention: Mutex<Duration>,
    stop: CancellationToken,
}

impl Shared {
    pub(crate) fn new_id(&self) -> TransactionId {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn hot_keys(&self) -> Range<Key> {
        let first = self.next_id.load(Ordering::Relaxed) / TRANSACTIONS_PER_KEY;
        first..first + HOT_KEYS
    }

    fn add_landmark(&self, landmark: Landmark) {
        let mut landmarks = self.landmarks.lock();
        if landmarks.len() == LANDMARKS_MAX {
            landmarks.pop_front();
        }
        landmarks.push_back(landmark);
    }

    /// Recent ones are the likeliest, but some are from many faults ago.
    pub fn some_landmark(&self, rng: &mut StdRng) -> Option<Landmark> {
        let landmarks = self.landmarks.lock();
        let age = (landmarks.len() as f64 * rng.random::<f64>().powi(3)) as usize;
        landmarks.iter().rev().nth(age).cloned()
    }

    fn note_served(&self, source: Source, sent: Time) {
        let mut served = self.served.lock();
        let newest = served.entry(source).or_default();
        *newest = sent.max(*newest);
    }

    /// Whether a commit, or an analytic query, that was sent after `since` has succeeded.
    pub fn has_served(&self, source: Source, since: Time) -> bool {
        self.served.lock().get(&source).is_some_and(|sent| *sent > since)
    }

    /// The writers that go these ways wait, until the next call.
    pub fn hush_writers(&self, sources: &[Source]) {
        *self.hushed.lock() = sources.to_vec();
    }

    /// Those that only now and then write wait for as long as any writers do.
    fn is_any_hushed(&self) -> bool {
        !self.hushed.lock().is_empty()
    }

    pub(crate) fn record_refusal(&self, source: Source, sent: Time, error: &anyhow::Error) {
        self.recorder.record(Event::Refusal(Refusal {
            source,
            during: sent..self.recorder.now(),
            sqlstate: session::sqlstate(error).map(|state| state.code().to_owned()),
            message: format!("{error:#}"),
        }));
    }

    /// Gives its number.
    fn add_probe(&self, claim: &'static str) -> usize {
        let mut probes = self.probes.lock();
        probes.push((claim, Time::default()));
        probes.len() - 1
    }

    fn note_passed(&self, probe: usize) {
        self.probes.lock()[probe].1 = self.recorder.now();
    }

    /// Or one that only ever met errors would have shown nothing.
    pub(crate) async fn await_probes(&self) -> Result<()> {
        let since = self.recorder.now();
        persist(async || match self.probes.lock().iter().find(|(_, passed)| *passed < since) {
            Some((claim, _)) => anyhow::bail!("none sees that {claim}"),
            None => Ok(()),
        })
        .await
    }

    /// Records that a probe's claim is false.
    pub(crate) fn refute(&self, claim: &str, evidence: impl std::fmt::Display) {
        self.recorder.inspect(claim, Err(anyhow::anyhow!("{evidence}")));
    }

    fn pace(&self, per_second: f64) -> Pace {
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / per_second));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        Pace { ticks, stop: self.stop.clone() }
    }
}

struct Pace {
    ticks: Interval,
    stop: CancellationToken,
}

impl Pace {
    /// Waits for a client's next turn. `false` tells it to stop.
    async fn next(&mut self) -> bool {
        self.stop.run_until_cancelled(self.ticks.tick()).await.is_some()
    }
}

pub struct Clients {
    pub shared: Arc<Shared>,
    pub endpoints: Endpoints,
    tasks: JoinSet<()>,
    has_shelves: bool,
}

impl Clients {
    /// Creates the tables, replacing those of an earlier run, and starts the load.
    pub async fn start(endpoints: Endpoints, load: Load, seed: u64) -> Result<Clients> {
        let shared = Arc::new(Shared {
            recorder: Recorder::start(),
            next_id: AtomicU32::new(1),
            landmarks: Mutex::default(),
            served: Mutex::default(),
            hushed: Mutex::default(),
            probes: Mutex::default(),
            retention: Mutex::default(),
            stop: CancellationToken::new(),
        });
        let session = |url: &str, source| Session::new(shared.clone(), url, source);
        let mut owner = session(&endpoints.oltp, Source::Gateway).patient();
        owner.run(SCHEMA).await.context("cannot create the tables")?;

        let mut seeds = StdRng::seed_from_u64(seed);
        let mut rng = || StdRng::from_rng(&mut seeds);
        let mut tasks = JoinSet::new();
        let rate = f64::from(load.rate) / f64::from(load.writers + WRITERS_PER_PRIMARY);
        let direct = endpoints.primaries.iter().map(|url| (url, Source::Primary));
        for (url, source) in direct.chain([(&endpoints.oltp, Source::Gateway)]) {
            let count = if source == Source::Gateway { load.writers } else { WRITERS_PER_PRIMARY };
            for _ in 0..count {
                tasks.spawn(writer::write(session(url, source), rate, rng()));
            }
            // These never wait for a commit, so they are the ones that a stale primary would answer.
            for _ in 0..3 {
                tasks.spawn(reader::read(session(url, source), rng()));
            }
        }
        for url in &endpoints.olap {
            use Source::{AtPosition, Available, Latest};
            for source in [Latest, Latest, Latest, Available, AtPosition] {
                tasks.spawn(reader::read(session(url, source), rng()));
            }
        }
        for url in &endpoints.replicas {
            for source in [Source::Replica, Source::Replica, Source::ReplicaAvailable] {
                tasks.spawn(reader::read(session(url, source), rng()));
            }
        }
        tasks.spawn(keep_house(session(&endpoints.oltp, Source::Gateway)));
        tasks.spawn(vacuum(session(&endpoints.oltp, Source::Gateway)));
        Ok(Clients { shared, endpoints, tasks, has_shelves: false })
    }

    /// Adds the clients that know what their answers must be, and record only those that are not.
    pub async fn probe(&mut self, retention: Option<Duration>) -> Result<()> {
        *self.shared.retention.lock() = retention.unwrap_or_default();
        let session = |url: &str, source| Session::new(self.shared.clone(), url, source);
        let oltp = || session(&self.endpoints.oltp, Source::Gateway);
        oltp().patient().run(parcels::SCHEMA).await.context("cannot create the tables")?;
        let olap = || self.endpoints.olap.iter().map(|url| session(url, Source::Latest));

        self.tasks.spawn(parcels::ship(oltp(), olap().collect()));
        self.tasks.spawn(probes::make_tables(oltp(), olap().collect()));
        for number in 0..SESSION_PROBES {
            self.tasks.spawn(probes::keep_state(oltp(), number));
        }
        self.tasks.spawn(probes::cancel(oltp()));
        for session in olap() {
            self.tasks.spawn(probes::write_to_analytic(session));
        }
        for session in olap().chain([oltp()]) {
            self.tasks.spawn(probes::guess_password(session));
        }
        Ok(())
    }

    /// Adds what the jobs need: the bulk table with its readers, a bystander, and a role with no grants.
    pub async fn prepare_for_jobs(&mut self) -> Result<()> {
        let session = |url: &str, source| Session::new(self.shared.clone(), url, source);
        let oltp = || session(&self.endpoints.oltp, Source::Gateway);
        let mut owner = oltp().patient();
        owner.run(bystander::SCHEMA).await.context("cannot create the tables")?;
        shelves::create(&mut owner).await.context("cannot create the tables")?;
        self.has_shelves = true;

        let olap = self.endpoints.olap.iter().map(|url| session(url, Source::Latest));
        self.tasks.spawn(bystander::stand_by(oltp(), olap.collect()));
        self.tasks.spawn(shelves::read(oltp()));
        for url in &self.endpoints.replicas {
            self.tasks.spawn(shelves::read(session(url, Source::Replica)));
        }
        for url in &self.endpoints.olap {
            for source in [Source::Latest, Source::Available, Source::AtPosition] {
                self.tasks.spawn(shelves::read(session(url, source)));
            }
        }
        Ok(())
    }

    /// The end of the log.
    pub async fn new_landmark(&self) -> Result<Landmark> {
        let mut session = Session::new(self.shared.clone(), &self.endpoints.oltp, Source::Gateway);
        let new_at = self.shared.recorder.now();
        let position = session.run("SELECT pg_current_wal_lsn()").await?.row()?.get(0)?;
        Ok(Landmark { position, keys: reader::keys_around(self.shared.hot_keys().start), new_at })
    }

    /// Asks a `rows-at` and every analytic endpoint the same questions. Gives the last error, if any:
    /// all are recorded.
    pub async fn compare_at(&self, landmark: &Landmark, rows_at_url: &str) -> Result<()> {
        let shelves = self.has_shelves.then(|| reader::Question::shelves(Some(landmark.position)));
        let analytic = self.endpoints.olap.iter().map(|url| (url.as_str(), Source::AtPosition));
        let mut outcome = Ok(());
        for (url, source) in analytic.chain([(rows_at_url, Source::RowsAt)]) {
            let mut session = Session::new(self.shared.clone(), url, source);
            let sent = self.shared.recorder.now();
            let ask = async {
                let connected = session.try_connect().await;
                connected.inspect_err(|error| self.shared.record_refusal(source, sent, error))?;
                for question in [landmark.question()].into_iter().chain(shelves.clone()) {
                    reader::query(&mut session, question).await?;
                }
                Ok(())
            };
            outcome = ask.await.and(outcome);
        }
        outcome
    }

    /// Stops the load, and reads everything on each endpoint, the primary last.
    pub async fn finish(&mut self) {
        self.shared.stop.cancel();
        std::mem::take(&mut self.tasks).join_all().await;
        let session = |url, source| Session::new(self.shared.clone(), url, source).patient();
        let recorder = &self.shared.recorder;

        let keys = 0..self.shared.hot_keys().end;
        let analytic = self.endpoints.olap.iter().map(|url| (url, Source::Latest));
        let replicas = self.endpoints.replicas.iter().map(|url| (url, Source::Replica));
        let analytic_reads = analytic.chain(replicas).map(async |(url, source)| {
            let mut session = session(url, source);
            let everything = reader::Question { keys: keys.clone(), position: None, totals: true };
            let read = persist(async || reader::query(&mut session, everything.clone()).await);
            let who = if source == Source::Latest { "an analytic endpoint" } else { "a replica" };
            recorder.inspect(&format!("{who} answers in the end"), read.await);
            if self.has_shelves {
                let read = shelves::await_latest(&mut session);
                recorder.inspect("it has the bulk table in the end", read.await);
            }
        });
        join_all(analytic_reads).await;
        let mut session = session(&self.endpoints.oltp, Source::Gateway);
        let read = persist(async || {
            commit_prepared(&mut session, Duration::ZERO).await?;
            recorder.record(Event::FinalState(final_state(&mut session).await?));
            Ok(())
        });
        recorder.inspect("the transaction endpoint answers in the end", read.await);
    }
}

/// Tries until it works, or gives the last error once patience is at an end.
pub async fn persist<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let mut last_error = anyhow::anyhow!("no answer");
    let keep_trying = async {
        loop {
            match attempt().await {
                Ok(found) => return found,
                Err(error) => last_error = error,
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let outcome = timeout(PATIENCE, keep_trying).await;
    outcome.map_err(|_| last_error.context(format!("not within {PATIENCE:?}")))
}

async fn final_state(session: &mut Session) -> Result<FinalState> {
    let script = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_seqscan = on;
        SELECT key, elements FROM chaos_lists; SELECT id FROM chaos_receipts; COMMIT";
    let mut results = session.run(script).await?;
    let lists = results.lists()?;
    let receipts = results.rows()?.iter().map(|row| row.get(0)).collect::<Result<_>>()?;
    Ok(FinalState { lists, receipts })
}

/// Commits what writers prepared and could not finish. Nothing ever rolls those back.
async fn keep_house(mut session: Session) {
    let mut pace = session.shared.pace(10.0);
    while pace.next().await {
        let _ = commit_prepared(&mut session, Duration::from_millis(200)).await;
    }
}

pub(crate) async fn commit_prepared(session: &mut Session, age_min: Duration) -> Result<()> {
    // After a jump of the clock, one may have been prepared in the future.
    let abandoned = format!(
        "SELECT gid FROM pg_prepared_xacts
         WHERE gid LIKE 'chaos %' AND prepared NOT BETWEEN now() - interval '{} ms' AND now()",
        age_min.as_millis()
    );
    for row in session.run(&abandoned).await?.rows()? {
        session.run(&format!("COMMIT PREPARED '{}'", row.get::<String>(0)?)).await?;
    }
    Ok(())
}

/// Frees row slots for reuse and freezes rows, far more often than autovacuum would. Now and then
/// it moves all the lists to a new file, which stops the writers for a moment.
async fn vacuum(mut session: Session) {
    let mut pace = session.shared.pace(0.2);
    let routine = ["VACUUM chaos_lists", "VACUUM FREEZE chaos_receipts"].repeat(4);
    for statement in routine.iter().chain(&["VACUUM FULL chaos_lists"]).cycle() {
        if !pace.next().await {
            return;
        }
        let _ = session.run(statement).await;
    }
}
