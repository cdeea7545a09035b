//! Real workers that really run away. They are this test program, running only [`as_a_worker`].

use std::hint::black_box;

use nix::sys::signal::{SigHandler, kill, signal};

use super::*;
use crate::processes::Process;

#[derive(Serialize, Deserialize)]
enum Trial {
    Fill {
        megabytes: usize,
    },
    Panic,
    Spin,
    /// Tells its pid, and then waits or spins.
    Tell {
        spins: bool,
    },
}

impl Job for Trial {
    const NAME: &str = "trial";
    type Output = u32;
    type Question = u32;
    type Answer = ();

    fn run(self, node: &mut Node<Self>) -> u32 {
        if let Trial::Tell { .. } = self {
            node.ask(std::process::id());
        }
        match self {
            Trial::Fill { megabytes } => {
                black_box(Vec::from_iter((0..megabytes).map(|_| vec![1u8; 1 << 20])));
            }
            Trial::Panic => panic!("as ordered"),
            Trial::Spin | Trial::Tell { spins: true } => while black_box(true) {},
            Trial::Tell { spins: false } => {}
        }
        std::process::id()
    }
}

/// No test has this name, so as a filter it only marks the program as a worker.
const MARK: &str = "--skip=worker-process";

#[test]
#[allow(unsafe_code)]
fn as_a_worker() {
    if std::env::args().any(|argument| argument == MARK) {
        std::panic::set_hook(Box::new(|_| std::process::abort()));
        // As it may be inherited from whatever started a node.
        // SAFETY: no handler is installed.
        unsafe { signal(Signal::SIGXCPU, SigHandler::SigIgn) }.unwrap();
        serve(&[Kind::of::<Trial>()]).unwrap();
    }
}

fn pool() -> Pool {
    let cpu_time = Duration::from_secs(1);
    let limits = Limits { workers: 2, memory_bytes: 200 << 20, cpu_time, is_background: false };
    Pool { arguments: vec!["as_a_worker".into(), MARK.into()], ..Pool::new("test", limits) }
}

async fn run(pool: &Pool, trial: Trial) -> Result<u32, Failure> {
    pool.converse(&trial, 20 << 20, async |_| ()).await
}

async fn until_gone(pid: u32) {
    testkit::wait_until("the worker to end", async || Process::read(pid).is_none()).await
}

#[tokio::test]
async fn a_job_that_runs_away_costs_only_itself() {
    let pool = pool();
    let first = run(&pool, Trial::Fill { megabytes: 1 }).await.unwrap();
    assert_eq!(run(&pool, Trial::Fill { megabytes: 1 }).await.unwrap(), first);
    // More than was expected, but not more than there is.
    assert_ne!(run(&pool, Trial::Fill { megabytes: 100 }).await.unwrap(), first);
    for (trial, cause) in [
        (Trial::Fill { megabytes: 1 << 20 }, "needs more than the 184 MB"),
        (Trial::Panic, "has met a bug"),
        (Trial::Spin, "CPU time"),
    ] {
        let failure = run(&pool, trial).await.unwrap_err();
        assert!(matches!(&failure, Failure::Job(why) if why.contains(cause)), "{failure:?}");
        run(&pool, Trial::Fill { megabytes: 1 }).await.unwrap();
    }
}

#[tokio::test]
async fn a_job_is_not_blamed_for_a_worker_that_is_killed() {
    let pool = pool();
    for kills in [1, 2] {
        let mut left = kills;
        let answer = |pid: u32| {
            if left > 0 {
                left -= 1;
                kill(Pid::from_raw(pid.cast_signed()), Signal::SIGKILL).unwrap();
            }
            async {}
        };
        let outcome = pool.converse(&Trial::Tell { spins: false }, 20 << 20, answer).await;
        assert!(
            matches!((kills, &outcome), (1, Ok(_)) | (2, Err(Failure::Worker(_)))),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn a_worker_that_is_frozen_is_given_up_and_one_that_is_starved_is_not() {
    let (pool, job) = (pool(), Trial::Tell { spins: true });
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let signal = |pid: u32, signal| kill(Pid::from_raw(pid.cast_signed()), signal);
    let freeze = |pid| {
        signal(pid, Signal::SIGSTOP).unwrap();
        tell.send(pid).unwrap();
        std::future::ready(())
    };
    let starve_the_second = async {
        let (_frozen, pid) = (told.recv().await, told.recv().await.unwrap());
        for _ in 0..2 * STANDSTILL_PER_CPU_TIME {
            let _ = signal(pid, Signal::SIGSTOP);
            tokio::time::sleep(pool.limits.cpu_time * 2 / 3).await;
            let used = cpu_time_of(pid);
            let _ = signal(pid, Signal::SIGCONT);
            testkit::wait_until("it to run", async || used.is_none() || cpu_time_of(pid) != used)
                .await;
        }
    };
    let (outcome, ()) = tokio::join!(pool.converse(&job, 20 << 20, freeze), starve_the_second);
    assert!(matches!(&outcome, Err(Failure::Job(why)) if why.contains("CPU time")), "{outcome:?}");
}

#[tokio::test]
async fn a_worker_ends_when_its_job_is_dropped_or_its_node_has_gone() {
    let mut pool = pool();
    pool.limits.cpu_time = Duration::from_secs(3600);
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let job = Trial::Tell { spins: true };
    let answer = |pid| {
        tell.send(pid).unwrap();
        std::future::ready(())
    };
    tokio::select! {
        _ = pool.converse(&job, 20 << 20, answer) => unreachable!(),
        Some(pid) = async { told.recv().await } => tell.send(pid).unwrap(),
    }
    until_gone(told.recv().await.unwrap()).await;

    // A node that is killed closes its socket, and does no more.
    let Worker { process, mut socket, .. } = pool.start().unwrap();
    let Limits { memory_bytes, cpu_time, is_background, .. } = pool.limits;
    let order = Order { name: Trial::NAME.into(), memory_bytes, cpu_time, is_background };
    let frames = frame(&Trial::Spin, frame(&order, Vec::new()).unwrap()).unwrap();
    socket.write_all(&frames).await.unwrap();
    drop(socket);
    until_gone(process.id().unwrap()).await;
}
