//! A worker's own side: it takes a job, puts itself under that job's limits, and reports.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::marker::PhantomData;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use nix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{IDLE_BYTES_MAX, Job, Order, Report, parse, write_frame};

pub(super) const ENVIRONMENT: [(&str, &str); 4] = [
    // glibc then gives back what a large job has freed, and keeps what small ones use again and again.
    ("MALLOC_MMAP_THRESHOLD_", "4194304"),
    ("MALLOC_TRIM_THRESHOLD_", "8388608"),
    ("MALLOC_ARENA_MAX", "1"),
    // Printing one takes memory, which is what a dying worker most often lacks.
    ("RUST_BACKTRACE", "0"),
];

const BACKGROUND_NICENESS: i32 = 5;
const SEND_BUFFER_BYTES: usize = 64 << 10;

/// A kind of job that a worker can do.
pub struct Kind {
    name: &'static str,
    run: fn(&mut Socket) -> Result<()>,
}

impl Kind {
    pub fn of<J: Job>() -> Kind {
        let run = |socket: &mut Socket| {
            let output = socket.receive::<J>()?.run(&mut Node { socket, job: PhantomData });
            socket.send(&Report::<J::Question, _>::Done(output))?;
            Ok(())
        };
        Kind { name: J::NAME, run }
    }
}

/// The process whose job it is.
pub struct Node<'a, J> {
    socket: &'a mut Socket,
    job: PhantomData<J>,
}

impl<J: Job> Node<'_, J> {
    pub fn ask(&mut self, question: J::Question) -> J::Answer {
        let sent = self.socket.send(&Report::<_, J::Output>::Question(question));
        // The node has gone, or wants the job no more.
        sent.and_then(|()| self.socket.receive()).unwrap_or_else(|_| std::process::exit(0))
    }
}

struct Socket(BufReader<UnixStream>);

impl Socket {
    fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        // A report can be most of a job's memory, so no copy is made of it.
        write_frame(message, BufWriter::with_capacity(SEND_BUFFER_BYTES, self.0.get_mut()))?.flush()
    }

    fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; size_of::<u64>()];
        self.0.read_exact(&mut length)?;
        let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
        self.0.read_exact(&mut bytes)?;
        parse(bytes)
    }
}

/// Does jobs until its node has gone. The program must abort on a panic.
pub fn serve(kinds: &[Kind]) -> Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    end_with_node(&socket).context("a worker is started by a node, and not by hand")?;
    // If the machine runs short of memory after all, this is the process to lose.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    lower(Resource::RLIMIT_CORE, 0)?;
    heed_cpu_limit()?;
    let (mut socket, at_start) = (Socket(BufReader::new(socket)), data_bytes()?);
    let mut is_background = false;
    while let Ok(order) = socket.receive::<Order>() {
        if order.is_background && !std::mem::replace(&mut is_background, true) {
            crate::cores::be_nice(BACKGROUND_NICENESS);
        }
        let used = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.tv_sec().cast_unsigned();
        lower(Resource::RLIMIT_CPU, used + 1 + order.cpu_time.as_secs())?;
        lower(Resource::RLIMIT_DATA, at_start + order.memory_bytes)?;
        let kind = kinds.iter().find(|kind| kind.name == order.name);
        (kind.with_context(|| format!("no job is named {}", order.name))?.run)(&mut socket)?;
        let is_lean = data_bytes()? <= at_start + IDLE_BYTES_MAX;
        socket.0.get_mut().write_all(&[is_lean.into()])?;
    }
    Ok(())
}

/// Also in the middle of a job. The kernel's signal for a parent's death will not do: it comes when
/// the parent's *thread* ends.
fn end_with_node(socket: &UnixStream) -> Result<()> {
    let epoll = Epoll::new(EpollCreateFlags::empty())?;
    epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLRDHUP, 0))?;
    let watch = move || {
        while epoll.wait(&mut [EpollEvent::empty()], EpollTimeout::NONE).is_err() {}
        std::process::exit(0)
    };
    Ok(std::thread::Builder::new().stack_size(64 << 10).spawn(watch).map(drop)?)
}

/// The soft limit, which the next job may raise again.
fn lower(resource: Resource, limit: u64) -> nix::Result<()> {
    let (_, hard) = getrlimit(resource)?;
    setrlimit(resource, limit.min(hard), hard)
}

/// Nothing else ends a job that spins, and whoever started the node may have ignored or blocked the signal.
#[allow(unsafe_code)]
fn heed_cpu_limit() -> nix::Result<()> {
    // SAFETY: no handler is installed.
    unsafe { signal(Signal::SIGXCPU, SigHandler::SigDfl) }?;
    SigSet::from(Signal::SIGXCPU).thread_unblock()
}

/// All that the process may write to, whether or not it has.
fn data_bytes() -> Result<u64> {
    crate::processes::status_bytes(std::process::id(), "VmData").context("cannot read /proc")
}
