//! The log by itself, without PostgreSQL: three safekeeper processes, a leader and a reader.
//!
//! Records are appended on a fixed schedule, and each one's latency counts from when it was due.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/processes/group.rs"]
mod group;

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Lsn;
use group::{Group, Writer};
use logclient::{LogReader, campaign};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use pgformat::wal::segment_start;
use tokio::sync::mpsc;
use tokio::time::sleep;

/// About one of Kestrel's transactions.
const PAYLOAD: [u8; 370] = [7; 370];
const RUN: Duration = Duration::from_secs(9);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    println!("{:<34} {:>27} {:>27}", "", "commit ms: p50 p99 max", "reader ms: p50 p99 max");
    for (rate, delay_ms, pauses) in [
        (500, 0, false),
        (500, 1, false),
        (40_000, 0, false),
        (40_000, 0, true),
        (80_000, 0, false),
    ] {
        let delay = Duration::from_millis(delay_ms);
        let group = Group::start_with(3, |config| config.cluster.ack_delay = delay).await;
        let (commits, reads) = tokio::select! {
            latencies = load(&group, group.lead().await, rate) => latencies,
            () = pause_each_in_turn(&group), if pauses => unreachable!(),
        };
        let name =
            format!("{rate}/s, +{delay_ms} ms{}", if pauses { ", 800 ms pauses" } else { "" });
        println!("{name:<34} {} {}", summary(commits), summary(reads));
    }
    failover_and_catch_up().await;
}

async fn pause_each_in_turn(group: &Group) {
    for member in (0..3).cycle() {
        sleep(Duration::from_millis(1100)).await;
        group.signal(member, SIGSTOP);
        sleep(Duration::from_millis(800)).await;
        group.signal(member, SIGCONT);
        sleep(Duration::from_millis(1100)).await;
    }
}

/// Gives each record's time until it was committed, and until a reader had it.
async fn load(group: &Group, writer: Writer, rate: u32) -> (Vec<Duration>, Vec<Duration>) {
    let Writer { leader, mut encoder, .. } = writer;
    let (leader, began) = (Arc::new(leader), Instant::now());
    let mut reader = LogReader::new(&group.config, leader.inherited().end);
    let mut progress = leader.progress();
    let (to_commit, uncommitted) = mpsc::unbounded_channel();
    let (to_read, unread) = mpsc::unbounded_channel();
    let appender = leader.clone();
    std::thread::spawn(move || {
        for number in 0..rate * RUN.as_secs() as u32 {
            let due = began + Duration::from_secs(1) * number / rate;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            appender.append(encoder.noop(&PAYLOAD).into());
            for watcher in [&to_commit, &to_read] {
                watcher.send((encoder.log_end().end, due)).unwrap();
            }
        }
    });
    let committed = async || {
        progress.changed().await.unwrap();
        progress.borrow().commit
    };
    let archive = logclient::ArchiveReporter::new(&group.config);
    let read = async || {
        let end = reader.next().await.unwrap().end();
        archive.report(segment_start(end));
        end
    };
    tokio::join!(latencies(uncommitted, committed), latencies(unread, read))
}

async fn latencies(
    mut records: mpsc::UnboundedReceiver<(Lsn, Instant)>,
    mut advance: impl AsyncFnMut() -> Lsn,
) -> Vec<Duration> {
    let (mut reached, mut latencies) = (Lsn::ZERO, Vec::new());
    while let Some((end, due)) = records.recv().await {
        while reached < end {
            reached = advance().await;
        }
        latencies.push(due.elapsed());
    }
    latencies
}

fn summary(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let at = |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    format!("{:>9.2}{:>9.2}{:>9.2}", at(50), at(99), at(100))
}

async fn failover_and_catch_up() {
    const MEGABYTES: usize = 512;
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(2);
    let began = Instant::now();
    for _ in 0..MEGABYTES / 16 {
        writer.commit(256, 64 << 10).await;
    }
    println!("bulk commit: {:.0} MB/s", MEGABYTES as f64 / began.elapsed().as_secs_f64());

    let began = Instant::now();
    group.run(2);
    group.wait_until_all_are_level().await;
    println!("catch-up from a peer: {:.0} MB/s", MEGABYTES as f64 / began.elapsed().as_secs_f64());

    let began = Instant::now();
    drop(writer);
    campaign(&group.config).await.unwrap();
    println!("from a leader's death to its successor's first commit: {:.2?}", began.elapsed());
}
