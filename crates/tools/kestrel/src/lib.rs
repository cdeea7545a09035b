//! Kestrel Freight's job, as `bench/kestrel/README.md` specifies it: writers at a fixed rate, and
//! analysts who must get fresh, exact answers from the same tables, with the answers checked.

mod analysts;
mod checks;
mod endpoint;
mod history;
mod loader;
mod login;
mod real_schema;
mod report;
mod row_store;
mod schedule;
mod schema;
mod search;
mod tally;
mod threads;
mod usage;
mod writers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use node::{ClusterConfig, Role};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use tokio::time::Instant;

use checks::Samples;
use endpoint::{Endpoint, open_many};
pub use report::{Limit, Report, limits};
use row_store::RowStore;
pub use schedule::Schedule;
pub use search::{Search, search};
use tally::Tally;
use threads::Threads;
use usage::Usage;
use writers::{Mix, Writer};

/// How long what is under way at the end may take to finish, before it counts as failed.
const GRACE: Duration = Duration::from_secs(60);

/// The defaults are the job as specified.
#[derive(Clone, clap::Args)]
pub struct Job {
    /// Write transactions a second. 0 runs them as fast as they go
    #[arg(long, default_value_t = 40_000)]
    pub rate: u32,
    /// The writers' connections
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: u32,
    /// The analysts' connections
    #[arg(long, default_value_t = 300)]
    pub analysts: u32,
    /// The analysts' queries a second, in all [default: a tenth of their number]
    #[arg(long)]
    pub query_rate: Option<f64>,
    /// Bookings to load, unless Kestrel's tables are already there
    #[arg(long, visible_alias = "size", default_value_t = 20_000_000, value_parser = clap::value_parser!(i64).range(1..))]
    pub bookings: i64,
    /// Drop Kestrel's tables first, and load them again
    #[arg(long)]
    pub reload: bool,
    /// Make the indexes before the bookings. That is slower, but needs no room to sort, which takes 70 bytes a booking on the primary's disk
    #[arg(long)]
    pub index_first: bool,
    /// How long to run, such as 90s or 10m
    #[arg(long, visible_aliases = ["duration", "seconds"], default_value = "10m", value_parser = parse_time)]
    pub time: Duration,
    /// What the traffic is drawn from [default: new each time]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Run only these of the writers' scripts, which is not the job. If none writes, --rate counts lookups
    #[arg(long, value_name = "SCRIPT", value_delimiter = ',', value_parser = writers::script_names())]
    pub only: Vec<String>,
    /// Add two foreign keys and a partial index, and keep a transaction with 100 savepoints open for a minute at a time. This is not the job
    #[arg(long)]
    pub real_schema: bool,
    /// Leave out the checks that read all bookings from the row store, which take minutes for each 100 GB
    #[arg(long)]
    pub no_full_checks: bool,
}

pub fn parse_time(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

#[derive(Clone)]
pub struct Target {
    pub oltp_url: String,
    pub olap_url: String,
    /// Without it there is no row store at a position to check answers against.
    pub cluster: Option<LocalCluster>,
}

#[derive(Clone)]
pub struct LocalCluster {
    pub config: ClusterConfig,
    /// The `tidemark` command, and its `--dir`.
    pub program: PathBuf,
    pub dir: PathBuf,
    /// The paths by which `node::processes` knows each role's processes.
    pub homes: Vec<(Role, Vec<PathBuf>)>,
}

/// What all the tasks of one run share.
struct Run {
    oltp: Endpoint,
    olap: Endpoint,
    olap_is_tidemark: bool,
    bookings: i64,
    mix: Mix,
    start: Instant,
    end: Instant,
    tally: Tally,
    samples: Samples,
}

impl Target {
    /// For transactions, and for analysts.
    fn endpoints(&self) -> Result<(Endpoint, Endpoint)> {
        let tls = self.cluster.as_ref().map(|it| it.config.tls.clone()).unwrap_or_default();
        Ok((
            Endpoint::new("transaction", &self.oltp_url, tls.clone())?,
            Endpoint::new("analytic", &self.olap_url, tls)?,
        ))
    }
}

/// Loads the data, unless it is there.
pub async fn load(job: &Job, target: &Target, progress: impl Fn(&str)) -> Result<()> {
    let oltp = login::without_privileges(target.endpoints()?.0).await?;
    schema::load(&oltp, job, &progress).await.map(drop)
}

/// Loads the data, runs the job and checks it. `progress` gets a line for each step and each second.
pub async fn run(job: &Job, target: Target, progress: impl Fn(&str)) -> Result<Report> {
    let seed = job.seed.unwrap_or_else(rand::random);
    let mut seeds = SmallRng::seed_from_u64(seed);
    let (oltp, olap) = target.endpoints()?;
    let olap_is_tidemark =
        olap.connect().await?.simple_query("SHOW tidemark.last_wait").await.is_ok();
    let oltp = login::without_privileges(oltp).await?;
    let olap = olap.with_login_of(&oltp);
    let loaded = schema::prepare(&oltp, job, &progress).await?;
    progress("Waiting for the analytic endpoint to show the data.");
    checks::wait_until_level(&oltp, &olap).await?;
    // The row store would read the whole table for it. It counts at the end, and must agree.
    let bookings = match loaded.bookings {
        Some(bookings) => bookings,
        None => endpoint::value(&olap.connect().await?, "SELECT count(*) FROM booking").await?,
    };
    progress(&format!(
        "Opening {} connections for writers and {} for analysts.",
        job.connections, job.analysts
    ));
    let mix = Mix::of(&job.only);
    let threads = Threads::start(job.rate)?;
    // A connection belongs to the poller of the thread that opens it.
    let open_writer = async |number: usize| {
        let thread = &threads.handles[number % threads.handles.len()];
        let (oltp, mix) = (oltp.clone(), mix.clone());
        let writer =
            thread.spawn(async move { Writer::prepare(oltp.connect().await?, &mix).await });
        Ok((thread, writer.await??))
    };
    let writers = open_many(job.connections, open_writer).await?;
    let analysts = open_many(job.analysts, async |_| olap.connect().await).await?;

    let mut usage = Usage::start(
        target.cluster.as_ref().map_or_else(Vec::new, |cluster| cluster.homes.clone()),
    );
    let row_store = target.cluster.map(|cluster| RowStore { cluster, job: oltp.clone() });
    let start = Instant::now();
    let run = Arc::new(Run {
        oltp,
        olap,
        olap_is_tidemark,
        bookings,
        mix,
        start,
        end: start + job.time,
        tally: Tally::new(start),
        samples: Samples::new(olap_is_tidemark && row_store.is_some()),
    });
    let mut rng = || SmallRng::from_rng(&mut seeds);
    let transactions =
        Arc::new(Schedule::new(run.mix.with_lookups(job.rate), start..run.end, rng()));
    let query_rate = job.query_rate.unwrap_or(f64::from(job.analysts) / 10.0);
    let queries = Arc::new(Schedule::new(query_rate, start..run.end, rng()));

    let mut tasks = JoinSet::new();
    for (thread, writer) in writers {
        tasks.spawn_on(writer.work(run.clone(), transactions.clone(), rng()), thread);
    }
    for client in analysts {
        tasks.spawn(analysts::work(client, run.clone(), queries.clone(), rng()));
    }
    if job.analysts > 0 {
        tasks.spawn(checks::probe_freshness(run.clone()));
    }
    if job.real_schema {
        tasks.spawn(real_schema::keep_a_transaction_open(run.clone()));
    }
    let working = async {
        let seconds = report::each_second(&run, &mut usage, &progress).await;
        let roles = usage.finish();
        if tokio::time::timeout(GRACE, tasks.join_all()).await.is_err() {
            run.tally.error("some statements had not ended a minute after the run");
        }
        run.samples.close();
        (roles, seconds)
    };
    let ((roles, seconds), ()) =
        tokio::join!(working, run.samples.check_as_they_come(row_store.as_ref(), &run.tally));

    drop(threads);
    progress("Checking every acknowledged booking, and both views.");
    let samples = run.samples.check_the_rest(row_store.as_ref(), &run.tally, !job.no_full_checks);
    tokio::join!(samples, checks::at_the_end(&run, &loaded, !job.no_full_checks)).1?;
    Ok(Report::new(job, seed, &run, transactions.backlog(), roles, seconds))
}
