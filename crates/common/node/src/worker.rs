//! Child processes for work that must not be able to take its node down.
//!
//! Rust survives neither a failed allocation nor a full stack, and a loop cannot be interrupted. So
//! work on what users have written runs in a *worker*: this same program, which does one [`Job`] at a
//! time under the kernel's limits on memory and CPU time, and holds nothing that its node needs.

mod child;
#[cfg(test)]
mod tests;

use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::time::ClockId;
use nix::unistd::Pid;
use prometheus::{IntCounterVec, IntGaugeVec, register_int_counter_vec, register_int_gauge_vec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

pub use child::{Kind, Node, serve};

/// The program's only argument that makes it a worker. It must then call [`serve`].
pub const SUBCOMMAND: &str = "worker";

/// A worker that holds more than this after a job is replaced.
const IDLE_BYTES_MAX: u64 = 16 << 20;
const FREEING_MAX: Duration = Duration::from_secs(1);

/// A worker is given up if it has not run for so many times the CPU time that it may take. One that
/// only gets little of a core comes to its end, or to that limit.
const STANDSTILL_PER_CPU_TIME: u32 = 4;

/// Both ends are one program, so a job's encoding needs no version.
pub trait Job: Serialize + DeserializeOwned {
    /// Tells it from the other kinds of job.
    const NAME: &str;
    type Output: Serialize + DeserializeOwned;
    /// What it may ask of its node as it goes.
    type Question: Serialize + DeserializeOwned;
    type Answer: Serialize + DeserializeOwned;

    /// Runs in the worker. It may be run again, so it must change nothing.
    fn run(self, node: &mut Node<Self>) -> Self::Output;
}

/// The question of a job that asks none.
#[derive(Serialize, Deserialize)]
pub enum Never {}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It ended a worker twice, the second time with all of the pool's memory. It would again.
    #[error("{0}")]
    Job(String),
    /// A worker could not be started, or was killed or frozen from outside. The job may be fine.
    #[error("{0}")]
    Worker(String),
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub workers: usize,
    /// Of all the pool's workers together, idle ones too.
    pub memory_bytes: u64,
    /// Of one job.
    pub cpu_time: Duration,
    /// Whether the workers yield to all else on the machine.
    pub is_background: bool,
}

/// Workers are started as they are needed. Jobs take turns in the order in which they come, so jobs
/// that must not wait for each other need pools of their own.
pub struct Pool {
    name: &'static str,
    limits: Limits,
    arguments: Vec<OsString>,
    turns: Semaphore,
    memory_mb: Semaphore,
    memory_mb_max: u32,
    idle: Mutex<Vec<Worker>>,
}

/// What comes before each job.
#[derive(Serialize, Deserialize)]
struct Order {
    name: String,
    memory_bytes: u64,
    cpu_time: Duration,
    is_background: bool,
}

#[derive(Serialize, Deserialize)]
enum Report<Question, Output> {
    Question(Question),
    Done(Output),
}

static WORKERS: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    register_int_gauge_vec!("tidemark_workers", "Worker processes", &["pool"]).expect("it is new")
});
static MEMORY: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "What running jobs may take, and what all of a pool's may";
    register_int_gauge_vec!("tidemark_worker_memory_bytes", help, &["pool", "kind"])
        .expect("it is new")
});
static JOBS: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    register_int_gauge_vec!("tidemark_worker_jobs", "Jobs that run or wait", &["pool"])
        .expect("it is new")
});
static DEATHS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Workers that ended in the middle of a job";
    register_int_counter_vec!("tidemark_worker_deaths_total", help, &["pool"]).expect("it is new")
});

impl Pool {
    pub fn new(name: &'static str, limits: Limits) -> Pool {
        // Idle workers take at most a quarter.
        let workers =
            limits.workers.min((limits.memory_bytes / 4 / IDLE_BYTES_MAX) as usize).max(1);
        let for_jobs = limits.memory_bytes.saturating_sub((workers as u64 - 1) * IDLE_BYTES_MAX);
        let memory_mb_max = (for_jobs >> 20) as u32;
        for gauge in [&WORKERS, &JOBS] {
            gauge.with_label_values(&[name]);
        }
        DEATHS.with_label_values(&[name]);
        MEMORY.with_label_values(&[name, "limit"]).set(limits.memory_bytes as i64);
        Pool {
            name,
            limits,
            arguments: vec![SUBCOMMAND.into()],
            turns: Semaphore::new(workers),
            memory_mb: Semaphore::new(memory_mb_max as usize),
            memory_mb_max,
            idle: Mutex::default(),
        }
    }

    /// `memory_bytes` is what the job is expected to need at most. If the future is dropped, the
    /// worker is killed.
    pub async fn run<J>(&self, job: &J, memory_bytes: u64) -> Result<J::Output, Failure>
    where
        J: Job<Question = Never>,
    {
        self.converse(job, memory_bytes, |never| async move { match never {} }).await
    }

    /// Runs a job that has questions. The time that their answers take is not the worker's.
    pub async fn converse<J: Job, Answer: Future<Output = J::Answer>>(
        &self,
        job: &J,
        memory_bytes: u64,
        mut answer: impl FnMut(J::Question) -> Answer,
    ) -> Result<J::Output, Failure> {
        let _counted = Counted::new(&JOBS, &[self.name], 1);
        let _turn = self.turns.acquire().await;
        let expected_mb = memory_bytes.div_ceil(1 << 20).min(self.memory_mb_max.into()) as u32;
        let first = self.attempt(self.take_idle(), job, expected_mb, &mut answer).await;
        let memory_mb = match first {
            Err(Failure::Job(_)) => self.memory_mb_max,
            Err(Failure::Worker(_)) => expected_mb,
            Ok(output) => return Ok(output),
        };
        self.attempt(None, job, memory_mb, &mut answer).await
    }

    fn take_idle(&self) -> Option<Worker> {
        self.idle.lock().expect("nothing panics with it").pop()
    }

    async fn attempt<J: Job, Answer: Future<Output = J::Answer>>(
        &self,
        worker: Option<Worker>,
        job: &J,
        memory_mb: u32,
        answer: &mut impl FnMut(J::Question) -> Answer,
    ) -> Result<J::Output, Failure> {
        let _memory = self.memory_mb.acquire_many(memory_mb).await;
        let mut worker = worker
            .map_or_else(|| self.start(), Ok)
            .map_err(|error| Failure::Worker(format!("cannot start a worker process: {error}")))?;
        let Limits { cpu_time, is_background, .. } = self.limits;
        let memory_bytes = u64::from(memory_mb) << 20;
        let _counted = Counted::new(&MEMORY, &[self.name, "granted"], memory_bytes as i64);
        let order = Order { name: J::NAME.into(), memory_bytes, cpu_time, is_background };
        match worker.converse(&order, job, answer).await {
            Ok(output) => {
                if worker.is_lean().await {
                    self.idle.lock().expect("nothing panics with it").push(worker);
                }
                Ok(output)
            }
            Err(error) => {
                let failure = worker.end(&order, error).await;
                tracing::warn!("a job of kind \"{}\" has failed: {failure}", J::NAME);
                DEATHS.with_label_values(&[self.name]).inc();
                Err(failure)
            }
        }
    }

    fn start(&self) -> io::Result<Worker> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // This is the running program even if its file has been replaced by another version.
        let process = Command::new("/proc/self/exe")
            .arg0(std::env::args_os().next().unwrap_or_default())
            .args(&self.arguments)
            .envs(child::ENVIRONMENT)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        let socket = BufReader::new(UnixStream::from_std(ours)?);
        Ok(Worker { process, socket, _counted: Counted::new(&WORKERS, &[self.name], 1) })
    }
}

struct Worker {
    process: Child,
    socket: BufReader<UnixStream>,
    _counted: Counted,
}

impl Worker {
    async fn converse<J: Job, Answer: Future<Output = J::Answer>>(
        &mut self,
        order: &Order,
        job: &J,
        answer: &mut impl FnMut(J::Question) -> Answer,
    ) -> io::Result<J::Output> {
        let mut frames = frame(job, frame(order, Vec::new())?)?;
        loop {
            let pid = self.process.id();
            let report = tokio::select! {
                biased;
                report = self.exchange(frames, order) => report?,
                () = until_frozen(pid, order.cpu_time) => return Err(io::ErrorKind::TimedOut.into()),
            };
            let report = parse::<Report<J::Question, J::Output>>(report)?;
            match report {
                Report::Question(question) => frames = frame(&answer(question).await, Vec::new())?,
                Report::Done(output) => return Ok(output),
            }
        }
    }

    async fn exchange(&mut self, frames: Vec<u8>, order: &Order) -> io::Result<Vec<u8>> {
        self.socket.write_all(&frames).await?;
        drop(frames);
        let length = self.socket.read_u64_le().await?;
        if length > order.memory_bytes {
            return Err(io::Error::other("its report is longer than its memory"));
        }
        let mut report = vec![0; length as usize];
        self.socket.read_exact(&mut report).await?;
        Ok(report)
    }

    /// After its report a worker frees it, and says whether it has become small again.
    async fn is_lean(&mut self) -> bool {
        let verdict = tokio::time::timeout(FREEING_MAX, self.socket.read_u8()).await;
        matches!(verdict, Ok(Ok(1)))
    }

    /// Says whose fault it was. A process that is dying already keeps its own cause.
    async fn end(mut self, order: &Order, error: io::Error) -> Failure {
        let _ = self.process.start_kill();
        let signal = self.process.wait().await.ok().and_then(|status| status.signal());
        let (memory_mb, seconds) = (order.memory_bytes >> 20, order.cpu_time.as_secs());
        match signal.and_then(|signal| Signal::try_from(signal).ok()) {
            Some(Signal::SIGXCPU) => {
                Failure::Job(format!("it takes more than {seconds} s of a worker's CPU time"))
            }
            Some(Signal::SIGABRT | Signal::SIGSEGV | Signal::SIGILL) => Failure::Job(format!(
                "it needs more than the {memory_mb} MB that a worker can have, or has met a bug; \
                 the node's log says which"
            )),
            _ => Failure::Worker(format!("a worker process was killed, or is frozen: {error}")),
        }
    }
}

async fn until_frozen(pid: Option<u32>, cpu_time: Duration) {
    let (mut used, mut looks) = (pid.and_then(cpu_time_of), 0);
    while looks < STANDSTILL_PER_CPU_TIME {
        tokio::time::sleep(cpu_time).await;
        let before = std::mem::replace(&mut used, pid.and_then(cpu_time_of));
        looks = if used == before { looks + 1 } else { 0 };
    }
}

fn cpu_time_of(pid: u32) -> Option<Duration> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(pid.cast_signed())).ok()?;
    clock.now().ok().map(Duration::from)
}

/// Appends a frame.
fn frame(message: &impl Serialize, mut out: Vec<u8>) -> io::Result<Vec<u8>> {
    // Measuring is cheap, and a vector that grows by doubling would need twice the room.
    out.reserve_exact(size_of::<u64>() + length(message)?);
    write_frame(message, out)
}

/// A length, and so many bytes.
fn write_frame<W: io::Write>(message: &impl Serialize, mut out: W) -> io::Result<W> {
    out.write_all(&(length(message)? as u64).to_le_bytes())?;
    postcard::to_io(message, out).map_err(io::Error::other)
}

fn length(message: &impl Serialize) -> io::Result<usize> {
    postcard::experimental::serialized_size(message).map_err(io::Error::other)
}

fn parse<T: DeserializeOwned>(frame: Vec<u8>) -> io::Result<T> {
    postcard::from_bytes(&frame).map_err(io::Error::other)
}

/// Adds to a gauge for as long as it lives.
struct Counted(prometheus::IntGauge, i64);

impl Counted {
    fn new(gauges: &IntGaugeVec, labels: &[&str], amount: i64) -> Counted {
        let gauge = gauges.with_label_values(labels);
        gauge.add(amount);
        Counted(gauge, amount)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.sub(self.1);
    }
}
