//! Everything at once, under load: the simulation's storms, for the code that it leaves out.

use std::sync::Arc;
use std::time::Duration;

use base::LogEnd;
use logclient::LogReader;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use parking_lot::Mutex;
use pgformat::wal::Scanner;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use testkit::{patiently, wait_until};

use crate::group::{CLUSTER, Group, START, Writer, Written};

const ROUNDS: usize = 40;

/// Follows the whole log, as a pageserver would, and lets all that it has read be trimmed.
fn follow(group: &Group) -> Arc<Mutex<Vec<u8>>> {
    let mut reader = LogReader::new(&group.config, START);
    let mut scanner = Scanner::new(CLUSTER, LogEnd { end: START, ..LogEnd::default() });
    let read = Arc::new(Mutex::new(Vec::new()));
    let filling = read.clone();
    tokio::spawn(async move {
        loop {
            let chunk = reader.next().await.unwrap();
            assert_eq!(scanner.skim(&chunk.bytes).unwrap().end, chunk.end());
            filling.lock().extend(&chunk.bytes);
            reader.report_archived(chunk.end());
        }
    });
    read
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_acknowledged_is_lost_while_members_and_leaders_come_and_go() {
    let mut dice = SmallRng::seed_from_u64(0);
    let mut group = Group::start(3).await;
    let read = follow(&group);
    let (mut writer, mut acknowledged) = (group.lead().await, Vec::new());
    for _ in 0..ROUNDS {
        // The fault strikes somewhere in the middle of these.
        writer.append(dice.random_range(1..100), dice.random_range(0..200_000));
        tokio::time::sleep(Duration::from_millis(dice.random_range(0..20))).await;
        let member = dice.random_range(0..3);
        match dice.random_range(0..6) {
            0 => {
                group.signal(member, SIGSTOP);
                writer.commit(1, 100).await;
                group.signal(member, SIGCONT);
            }
            1 => {
                group.kill(member);
                writer.commit(1, 100).await;
                group.run(member);
            }
            2 => {
                group.wipe(member);
                group.run(member);
                writer.commit(1, 100).await;
                group.wait_until_all_are_level().await;
            }
            fault => {
                acknowledged.push(writer.written());
                drop(writer);
                for member in (0..3).filter(|it| fault == 3 || fault == 4 && *it == member) {
                    group.kill(member);
                    group.run(member);
                }
                writer = group.lead().await;
            }
        }
    }
    assert_reader_gets_all(&group, &read, writer, acknowledged).await;
    assert!((0..3).all(|member| !group.log(member).contains("has been rolled back")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_while_disks_go_back_and_machines_reboot() {
    let mut dice = SmallRng::seed_from_u64(0);
    let mut group = Group::start(3).await;
    let read = follow(&group);
    let (mut writer, mut acknowledged) = (group.lead().await, Vec::new());
    for round in 0..6 {
        let [old, laggard, holder] = [0, 1, 2].map(|it| (it + round) % 3);
        group.wait_until_all_are_level().await;
        group.back_up(old);
        group.wait_until_all_are_level().await;
        group.kill(laggard);
        writer.commit(dice.random_range(1..100), dice.random_range(0..20_000)).await;
        // These are under way when everything stops.
        writer.append(100, 20_000);
        tokio::time::sleep(Duration::from_millis(dice.random_range(0..20))).await;
        for member in 0..3 {
            if dice.random() { group.shut_down(member) } else { group.kill(member) }
        }
        acknowledged.push(writer.written());
        drop(writer);
        group.roll_back(old);
        group.run(old);
        group.run(laggard);

        // The one that has the commits may come too late for an election that does not wait.
        let config = group.config.clone();
        let campaign = tokio::spawn(async move { logclient::campaign(&config).await.unwrap() });
        tokio::time::sleep(group.config.cluster.lease.mul_f64(dice.random_range(0.0..3.0))).await;
        group.run(holder);
        writer = Writer::of(patiently("a term is won", campaign).await.unwrap());
    }
    assert_reader_gets_all(&group, &read, writer, acknowledged).await;
}

async fn assert_reader_gets_all(
    group: &Group,
    read: &Mutex<Vec<u8>>,
    mut writer: Writer,
    mut acknowledged: Vec<Written>,
) {
    writer.commit(1, 100).await;
    acknowledged.push(writer.written());

    let has_read_all = async || START + read.lock().len() as u64 == writer.end();
    wait_until("the reader has all of the log", has_read_all).await;
    group.wait_until_all_are_level().await;
    for Written { start, bytes } in acknowledged {
        let is_there = read.lock()[start.bytes_since(START) as usize..].starts_with(&bytes);
        assert!(is_there, "log that was acknowledged from {start} on has changed");
    }
    assert!((0..3).all(|member| !group.log(member).contains("damaged")));
}
