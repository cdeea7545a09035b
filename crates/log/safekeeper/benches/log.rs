//! The log by itself, without PostgreSQL: three safekeeper processes, a leader and a reader.
//!
//! Records are appended on a fixed schedule, and each one's latency counts from when it was due.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/processes/group.rs"]
mod group;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Lsn;
use group::{Group, Writer};
use logclient::{LogReader, campaign};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use node::admin::Method;
use node::clock::BootTime;
use pgformat::wal::segment_start;
use tokio::sync::mpsc;
use tokio::time::{interval, sleep};

/// About one of Kestrel's transactions.
const PAYLOAD: [u8; 370] = [7; 370];
const RUN: Duration = Duration::from_secs(9);

/// Of every 3 s, in milliseconds: one member is stopped, then catches up, then all are level.
const PHASES: [(&str, Range<usize>); 3] =
    [("paused", 0..800), ("waking", 800..1200), ("level", 1200..3000)];

#[tokio::main(flavor = "current_thread")]
async fn main() {
    println!("{:<22} {:>27} {:>27}", "", "commit ms: p50 p99 max", "reader ms: p50 p99 max");
    for (rate, delay_ms) in [(500, 0), (500, 1), (40_000, 0), (80_000, 0)] {
        let delay = Duration::from_millis(delay_ms);
        let group = Group::start_with(3, |config| config.cluster.ack_delay = delay).await;
        let (commits, reads) = load(&group, group.lead().await, rate).await;
        print_row(&format!("{rate}/s, +{delay_ms} ms"), commits, reads);
        print_syncs(&group).await;
    }
    pauses(40_000).await;
    failover_and_catch_up().await;
    largest_record().await;
}

/// The phases are compared within one run, so that a noisy machine disturbs them alike.
async fn pauses(rate: u32) {
    let group = Group::start(3).await;
    let writer = group.lead().await;
    let pause_each_in_turn = async {
        let mut cycles = interval(Duration::from_secs(3));
        for member in (0..3).cycle() {
            cycles.tick().await;
            group.signal(member, SIGSTOP);
            sleep(Duration::from_millis(800)).await;
            group.signal(member, SIGCONT);
        }
    };
    let (commits, reads) = tokio::select! {
        latencies = load(&group, writer, rate) => latencies,
        () = pause_each_in_turn => unreachable!(),
    };
    for (phase, millis) in PHASES {
        let of_phase = |all: &[Duration]| {
            let by_millisecond = all.chunks(rate as usize / 1000).enumerate();
            let chosen = by_millisecond.filter(|(at, _)| millis.contains(&(at % 3000)));
            chosen.flat_map(|(_, latencies)| latencies).copied().collect()
        };
        print_row(&format!("{rate}/s, {phase}"), of_phase(&commits), of_phase(&reads));
    }
}

async fn print_syncs(group: &Group) {
    let request =
        node::admin::request(&group.config.cluster, group.member(0), Method::GET, "/metrics");
    let metrics = request.send().await.unwrap().text().await.unwrap();
    let [groups, syncs] = ["sync_seconds_count", "syncs_total"].map(|name| {
        let name = format!("tidemark_safekeeper_{name} ");
        metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok()).unwrap()
    });
    println!("  one member wrote {groups} groups, with {:.2} syncs for each", syncs / groups);
}

fn print_row(name: &str, commits: Vec<Duration>, reads: Vec<Duration>) {
    println!("{name:<22} {} {}", summary(commits), summary(reads));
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

async fn largest_record() {
    let group = Group::start(3).await;
    let Writer { leader, mut encoder, .. } = group.lead().await;
    let encode = move || (encoder.noop(&vec![7; 1000 << 20]), encoder.log_end().end);
    let (record, end) = tokio::task::spawn_blocking(encode).await.unwrap();
    let (began, progress, mut least) = (Instant::now(), leader.progress(), Duration::MAX);
    leader.append(record.into());
    while progress.borrow().commit < end {
        least = least.min(progress.borrow().lease_until.since(BootTime::now()));
        sleep(Duration::from_millis(1)).await;
    }
    println!(
        "a record of 1,000 MB: {:.2?}, with at least {least:.0?} of lease left",
        began.elapsed()
    );
    let began = Instant::now();
    let chunk = LogReader::new(&group.config, leader.inherited().end).next().await.unwrap();
    println!("reading its {} bytes: {:.2?}", chunk.bytes.len(), began.elapsed());
}
