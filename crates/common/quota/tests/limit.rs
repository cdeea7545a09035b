//! One test, since the limit is the whole process's.

use std::hint::black_box;
use std::panic::{AssertUnwindSafe, catch_unwind};

use quota::{Holder, Stop, Work};

#[global_allocator]
static ALLOCATOR: quota::Allocator = quota::Allocator;

const LIMIT_BYTES: usize = 128 << 20;

/// Why the work unwound, which has no checkpoint in it.
fn end_of(work: &Work, part: impl FnOnce()) -> Stop {
    *catch_unwind(AssertUnwindSafe(|| work.run(part))).unwrap_err().downcast().unwrap()
}

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[test]
fn work_is_stopped_within_the_limit_however_it_allocates() {
    assert!(std::hint::black_box(quota::UNWINDS_FROM_ALLOCATIONS), "build with scripts/rustc");
    quota::limit_memory(LIMIT_BYTES).unwrap();
    let greedy: [fn(); 3] = [
        || drop(black_box(vec![1u8; 1 << 40])),
        || drop(black_box(Vec::from_iter((0..).filter(|n: &u64| *n > 0).map(|n| n.to_string())))),
        || drop(black_box(std::collections::LinkedList::from_iter((0..).map(|_| vec![1u8; 999])))),
    ];
    std::thread::scope(|threads| {
        for part in greedy.into_iter().cycle().take(12) {
            threads.spawn(move || {
                let holder = Holder::new().unwrap();
                let reason = end_of(&Work::new(holder.clone()), part);
                assert!(matches!(reason, Stop::OutOfMemory { .. } | Stop::Evicted));
                assert!(holder.bytes() < 1000, "all that it had is freed");
            });
        }
    });
    assert!(peak_bytes() < LIMIT_BYTES);

    // What one holder keeps stays its own, whichever thread frees it, and leaves room for another.
    let (hoarder, mut hoard) = (Holder::new().unwrap(), vec![]);
    end_of(&Work::new(hoarder.clone()), || {
        (0..u64::MAX).for_each(|_| hoard.push(vec![1u8; 1 << 20]))
    });
    assert!(hoarder.bytes() > LIMIT_BYTES / 2, "it got only {}", hoarder.bytes());
    Work::new(Holder::new().unwrap()).run(|| black_box(vec![1u8; LIMIT_BYTES / 16]));
    std::thread::spawn(move || drop(hoard)).join().unwrap();
    assert!(hoarder.bytes() < 1000);

    // Those that came first and only hold on give way to a modest one.
    std::thread::scope(|threads| {
        let (holds, is_held) = std::sync::mpsc::channel();
        let hold_on = |bytes: usize| {
            let (work, holds) = (Work::new(Holder::new().unwrap()), holds.clone());
            let own = work.clone();
            threads.spawn(move || {
                end_of(&own, || {
                    let _held = black_box(vec![1u8; bytes]);
                    holds.send(()).unwrap();
                    loop {
                        quota::checkpoint();
                        std::thread::yield_now()
                    }
                })
            });
            is_held.recv().unwrap();
            work
        };
        let early = [(); 2].map(|()| hold_on(quota::free_bytes(LIMIT_BYTES / 2) / 10 * 7));
        let modest = Work::new(Holder::new().unwrap());
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            modest.run(|| drop(black_box(vec![1u8; LIMIT_BYTES / 13])))
        }));
        let reasons = early.each_ref().map(Work::stopped);
        early.iter().for_each(|work| work.stop(Stop::Abandoned));
        assert!(outcome.is_ok());
        assert_eq!(reasons, [Some(Stop::Evicted), None]);
    });

    let endless = Work::new(hoarder);
    let reason = end_of(&endless, || {
        endless.stop(Stop::Abandoned);
        (0..u64::MAX).for_each(|n| drop(black_box(n.to_string())));
    });
    assert_eq!(reason, Stop::Abandoned);
}
