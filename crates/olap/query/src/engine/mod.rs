//! DataFusion, as this node runs it: in turn, within bounds, and always ready to stop.
//!
//! Small queries and large ones have a lane each. The large lane's threads have a lower priority, so
//! the kernel takes a core from a scan the moment that a small query needs it.

mod lane;
mod memory;
mod pace;
mod pacing;
mod temporary;
mod trial;
mod turns;
pub mod work;

use std::path::Path;
use std::sync::Arc;

use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::DataFusionError;
use datafusion::common::runtime::set_join_set_tracer;
use datafusion::execution::SessionState;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::prelude::SessionConfig;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use node::config::QueryConfig;
use quota::{Holder, Work};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use types::{Result, SqlState};

use crate::account::Account;
use crate::metrics::METRICS;
use crate::spill::{Full, Spill};
use lane::{Lane, Turn};
use memory::QueryMemory;
pub use pace::PaceExec;
use pacing::PaceLongValues;
use trial::{Trial, run_on};
pub use turns::{Permits, Shares};
use work::{Awaited, Inheritance, fault};

/// Fewer are not worth another thread's hash tables and queues.
const ROWS_PER_THREAD: usize = 256 << 10;

/// Each of a query's threads has buffers of its own, so a node with little memory uses fewer.
const MEMORY_BYTES_PER_THREAD: u64 = 64 << 20;
/// So has each spilled file that each of them merges.
const MEMORY_BYTES_PER_MERGED_FILE: u64 = 128 << 20;
/// So many roles at a time get threads of their own, but 16 at least and 256 at most.
const MEMORY_BYTES_PER_POOL: u64 = 32 << 20;
/// A session plans on one of them. There are more than sessions, so none waits for another's plan.
const BLOCKING_THREADS_MAX: usize = 2 * crate::sessions::SESSIONS_MAX;
/// A query is large if it reads more rows, or [has proved](trial) to be.
const SMALL_ROWS_MAX: usize = 4 << 20;
/// However little of the CPU a query has had by then.
const SMALL_TIME_MAX: Duration = Duration::from_secs(2);
/// For each small turn, so many queries may have given theirs up before that time.
const MOVED_PER_TURN: usize = 8;

/// A thread of the large lane gets a third of the time of one that it competes with.
const LARGE_NICENESS: i32 = 5;

/// A query keeps its turn for this long while its client takes no rows.
const CLIENT_WAIT: Duration = Duration::from_millis(100);

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Queue {
    OfQueries,
    /// Queries keep their turns while they wait for other nodes' shares, so those need turns of their own.
    OfShares,
}

pub struct Engine {
    /// Threads that run no SQL.
    pub alarms: Handle,
    /// Where running queries and held cursors keep what is not in memory.
    pub spill: Arc<Spill>,
    /// For plans that use one thread, two, and so on.
    planners: Vec<SessionState>,

    small: Arc<Lane>,
    large: Arc<Lane>,
    shares: Arc<Lane>,
    /// Bounds how fast queries can pour from the small lane into the large one.
    moved: Arc<Shares>,
}

/// The threads that run SQL, apart from the rest so that no scan keeps the tail from moving.
pub struct Threads {
    /// No query runs here, so a timeout or a cancel is noticed however busy the lanes are.
    pub sessions: Handle,
    small: Handle,
    pub large: Handle,
}

impl Threads {
    pub fn start() -> std::io::Result<Threads> {
        let start = |niceness| start_threads(niceness, None);
        Ok(Threads { sessions: start(0)?, small: start(0)?, large: start(LARGE_NICENESS)? })
    }
}

/// By default there is one for each core.
fn start_threads(niceness: i32, count: Option<usize>) -> std::io::Result<Handle> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(count) = count {
        builder.worker_threads(count);
    }
    builder
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .thread_name(crate::SQL_THREAD)
        .thread_stack_size(sql::STACK_BYTES)
        .on_thread_start(move || node::cores::be_nice(niceness))
        .on_thread_park(sql::release_thread)
        .enable_all()
        .build()
        // They last as long as the process.
        .map(|runtime| Box::leak(Box::new(runtime)).handle().clone())
}

impl Engine {
    pub fn new(limits: &QueryConfig, spill: &Path, threads: &Threads) -> anyhow::Result<Engine> {
        let spilled = Account::new(
            "spill",
            "Spilled by running queries and held cursors",
            limits.spill_bytes,
        );
        spilled.register_metric()?;
        let files = Arc::new(Spill::new(spill.to_owned(), spilled));
        let merged_files =
            (limits.memory_bytes / MEMORY_BYTES_PER_MERGED_FILE).clamp(4, 64) as usize;
        let disk = DiskManagerBuilder::default()
            .with_temp_file_factory(files.clone())
            .with_max_spill_merge_fan_in(merged_files);
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(disk).build_arc()?;
        let planner = |threads| {
            sql::planner(SessionConfig::new().with_target_partitions(threads))
                .with_runtime_env(runtime.clone())
                .with_physical_optimizer_rule(Arc::new(PaceLongValues))
                .build()
        };
        let cores = threads.large.metrics().num_workers();
        let threads_max =
            cores.min((limits.memory_bytes / MEMORY_BYTES_PER_THREAD).max(1) as usize);
        let pools = (limits.memory_bytes / MEMORY_BYTES_PER_POOL).clamp(16, 256) as usize;
        let small_turns = (4 * cores).max(16);
        let large_turns = (cores / 2).max(4);
        let large = Lane::new("large", threads.large.clone(), LARGE_NICENESS, large_turns, pools);
        set_join_set_tracer(&Inheritance)?;
        sql::initialize();
        Ok(Engine {
            alarms: Handle::current(),
            spill: files,
            planners: (1..=threads_max).map(planner).collect(),
            small: Lane::new("small", threads.small.clone(), 0, small_turns, pools).into(),
            moved: Shares::new(MOVED_PER_TURN * small_turns).into(),
            shares: large.beside("shares", large_turns).into(),
            large: large.into(),
        })
    }

    /// How many threads a query gets that reads so many rows.
    pub fn threads_for(&self, rows: usize) -> usize {
        (rows / ROWS_PER_THREAD).clamp(1, self.planners.len())
    }

    pub fn planner(&self, threads: usize) -> &SessionState {
        &self.planners[threads - 1]
    }

    /// The query queues when its first rows are asked for, and stops when the stream is dropped.
    /// `on_turn` is told how long it waited.
    pub fn run(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        rows: usize,
        (role, queue): (u32, Queue),
        holder: Arc<Holder>,
        on_turn: impl FnOnce(Duration) + Send + 'static,
    ) -> Batches {
        let planner = self.planner(self.threads_for(rows));
        let memory_pool = Arc::new(QueryMemory::new(holder.clone()));
        let runtime = RuntimeEnv { memory_pool, ..RuntimeEnv::clone(planner.runtime_env()) };
        let context =
            datafusion::execution::TaskContext::from(planner).with_runtime(runtime.into());
        // Operators start tasks of their own, on the threads that they are first called from.
        let start = stream::once(async move { execute_stream(plan, context.into()) });
        let batches = start.try_flatten().map_err(sql::from_datafusion).boxed();

        let (output, mut results) = mpsc::channel(1);
        let awaited = Awaited(Work::new(holder));
        let mut job =
            Job { batches, output, role, rows, work: awaited.0.clone(), threads: Vec::new() };
        let (large, is_small) = match queue {
            Queue::OfQueries => (self.large.clone(), rows <= SMALL_ROWS_MAX),
            Queue::OfShares => (self.shares.clone(), false),
        };
        let (small, moved) = (self.small.clone(), self.moved.clone());
        let started = async move {
            let arrival = Instant::now();
            let lane = if is_small { &small } else { &large };
            let turn = lane.admit(role, rows).await?;
            let threads = job.borrow_threads(lane).await;
            METRICS.queue_seconds.observe(arrival.elapsed().as_secs_f64());
            on_turn(arrival.elapsed());
            let task = AbortOnDropHandle::new(match is_small {
                true => threads.spawn(job.run_as_small(small, turn, large, moved)),
                false => threads.spawn(job.run(large, Some(turn))),
            });
            // A task that panics closes the channel too, which must not look like the last row.
            let end = stream::once(task).map(|ended| ended.map(|()| None).map_err(|_| fault()));
            let all =
                stream::poll_fn(move |context| results.poll_recv(context)).map_ok(Some).chain(end);
            // Nor must the end of work that was stopped, whatever an operator has made of that.
            let awaited = Arc::new(awaited);
            let checked = all.then(move |batch| {
                let awaited = awaited.clone();
                async move { awaited.check().await.and(batch) }
            });
            Result::Ok(checked.try_filter_map(async |batch| Ok(batch)))
        };
        started.try_flatten_stream().boxed()
    }
}

/// A query that has been admitted.
struct Job {
    batches: Batches,
    output: mpsc::Sender<Result<RecordBatch>>,
    work: Work,
    role: u32,
    rows: usize,
    /// A task that is asleep stays on the first of them, if it moves to another lane.
    threads: Vec<Arc<Handle>>,
}

impl Job {
    async fn borrow_threads(&mut self, lane: &Lane) -> Arc<Handle> {
        let threads = lane.threads(self.role).await;
        self.threads.push(threads.clone());
        threads
    }

    async fn run_as_small(
        mut self,
        small: Arc<Lane>,
        turn: Turn,
        large: Arc<Lane>,
        moved: Arc<Shares>,
    ) {
        let (trial, mut turn) = (Arc::<Trial>::default(), Some(turn));
        let (role, deadline) = (self.role, Instant::now() + SMALL_TIME_MAX);
        tokio::select! {
            biased;
            () = trial.clone().timed(self.produce(&small, &mut turn)) => return,
            _ = timeout_at(deadline, trial.proves_long()) => {}
        }
        let give_way = async {
            let _place = timeout_at(deadline, moved.take(role, 0)).await;
            drop(turn);
            sleep_until(deadline).await
        };
        // It does not queue again: it has its memory, and gives that back by finishing.
        let finish = async {
            let threads = self.borrow_threads(&large).await;
            trial.move_to(Handle::clone(&threads));
            run_on(&threads, self.run(large, None)).await
        };
        tokio::select! {
            () = finish => {}
            () = give_way.then(|()| std::future::pending()) => {}
        }
    }

    async fn run(mut self, lane: Arc<Lane>, mut turn: Option<Turn>) {
        self.produce(&lane, &mut turn).await
    }

    /// Cancelling this loses no rows.
    async fn produce(&mut self, lane: &Lane, turn: &mut Option<Turn>) {
        loop {
            let room = match timeout(CLIENT_WAIT, self.output.reserve()).await {
                Ok(room) => room,
                // Or idle cursors could hold every turn.
                Err(_) => {
                    turn.take();
                    let room = self.output.reserve().await;
                    *turn = Some(lane.turn(self.role, self.rows).await);
                    room
                }
            };
            let (Ok(room), Some(batch)) =
                (room, work::watched(self.work.clone(), self.batches.next()).await)
            else {
                return;
            };
            let is_last = batch.is_err();
            room.send(batch);
            if is_last {
                return;
            }
        }
    }
}

/// Usually the store is away, or a file will be made again, so the error is worth a retry.
pub fn storage_failure(error: anyhow::Error) -> DataFusionError {
    let error = match error.downcast::<types::Error>() {
        Ok(of_a_value) => return DataFusionError::External(of_a_value.into()),
        Err(error) => error,
    };
    let code = if error.is::<Full>() { SqlState::DISK_FULL } else { SqlState::IO_ERROR };
    DataFusionError::External(code.error(format!("{error:#}")).into())
}
