//! Elections, commits and readers.

use std::time::Duration;

use base::Lsn;
use logclient::{LogReader, campaign, committed_position};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use node::clock::BootTime;
use pgformat::wal::{SEGMENT_BYTES, segment_name};
use testkit::{patiently, wait_until};

use crate::group::{Group, START};

#[tokio::test]
async fn what_is_committed_outlives_the_leader_and_every_process() {
    for size in [1, 3, 5] {
        let mut group = Group::start(size).await;
        let mut writer = group.lead().await;
        writer.commit(5000, 4000).await;
        let (written, term) = (writer.written(), writer.leader.term());
        assert_eq!(committed_position(&group.config.cluster).await.unwrap(), written.end());
        drop(writer);
        (0..size).for_each(|member| group.kill(member));
        (0..size).for_each(|member| group.run(member));

        let successor = group.lead().await;
        assert!(successor.leader.term() > term);
        group.assert_all_have(&written).await;
    }
}

#[tokio::test]
async fn a_successor_waits_for_the_lease_and_the_old_leader_is_fenced() {
    let group = Group::start(3).await;
    // The old leader has a runtime of its own, which is frozen by not being run.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let run = |work: &mut (dyn FnMut(&tokio::runtime::Runtime) + Send)| {
        std::thread::scope(|scope| scope.spawn(|| work(&runtime)).join().unwrap());
    };
    let mut old = None;
    run(&mut |runtime| old = Some(runtime.block_on(group.lead())));
    let mut old = old.unwrap();
    run(&mut |runtime| runtime.block_on(old.commit(10, 100)));
    let (before, mut progress) = (old.written(), old.leader.progress());

    let mut new = group.lead().await;
    assert!(BootTime::now() > progress.borrow().lease_until);
    new.commit(10, 100).await;

    old.append(10, 100);
    run(&mut |runtime| {
        let deposed = patiently("it is deposed", progress.wait_for(|progress| progress.deposed));
        runtime.block_on(deposed).unwrap();
    });
    assert_eq!(old.committed(), before.end());
    group.assert_all_have(&before).await;
    group.assert_all_have(&new.written()).await;
    runtime.shutdown_background();
}

#[tokio::test]
async fn a_waiting_primary_leaves_the_leader_alone_until_it_resigns() {
    // Long, so that a busy machine does not cause a failover that is rightful.
    let group = Group::start_with(3, |config| config.cluster.lease = Duration::from_secs(4)).await;
    let mut writer = group.lead().await;
    let config = group.config.clone();
    let waiting = tokio::spawn(async move { campaign(&config).await.unwrap() });
    let (mut progress, term) = (writer.leader.progress(), writer.leader.term());
    let two_leases_on = progress.borrow().lease_until + group.config.cluster.lease * 2;
    patiently("the lease is renewed", progress.wait_for(|it| it.lease_until > two_leases_on))
        .await
        .unwrap();
    writer.commit(1, 100).await;
    assert!(!waiting.is_finished());

    writer.leader.resign().await;
    assert_eq!(patiently("it takes over", waiting).await.unwrap().term(), term.next());
}

#[tokio::test]
async fn nothing_commits_or_is_read_without_a_majority_and_then_writes_resume() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    let before = writer.end();
    group.set_disk_fault(0, "sync-hangs", true);
    group.signal(1, SIGSTOP);
    writer.append(10, 100);
    wait_until("one has it", async || group.status(2).await.flushed == Some(writer.end())).await;
    writer.wait_until_lease_lapses().await;
    assert_eq!(writer.committed(), before);
    assert!(group.status(2).await.commit <= Some(before));

    group.set_disk_fault(0, "sync-hangs", false);
    writer.commit(10, 100).await;
    group.signal(1, SIGCONT);
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn after_a_crash_of_two_one_intact_member_is_enough() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(100, 100).await;
    let written = writer.written();
    drop(writer);
    group.kill(0);
    group.kill(1);
    group.run(1);
    let mut successor = group.lead().await;
    successor.commit(1, 100).await;
    group.assert_all_have(&written).await;
}

#[tokio::test]
async fn a_tail_that_was_never_committed_is_replaced() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    group.kill(1);
    group.kill(2);
    writer.append(40, 1 << 20);
    let tail_end = writer.end();
    wait_until("one has it", async || group.status(0).await.flushed == Some(tail_end)).await;
    drop(writer);
    group.kill(0);

    group.run(1);
    group.run(2);
    let mut writer = group.lead().await;
    writer.commit(10, 100).await;
    group.run(0);
    group.assert_all_have(&writer.written()).await;
    let rest = group.stored(0, writer.end(), START + SEGMENT_BYTES);
    let is_blank = |byte| b"\0unused WAL ".contains(byte);
    assert!(rest.iter().all(is_blank), "old records were left behind the tail");
    assert!(!group.segment(0, tail_end).exists());
}

#[tokio::test]
async fn writer_and_reader_go_on_while_each_member_in_turn_is_paused() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    let (mut reader, mut read) = (LogReader::new(&group.config, writer.end()), Vec::new());
    for paused in [0, 1, 2, 0, 1, 2] {
        group.wait_until_all_are_level().await;
        group.signal(paused, SIGSTOP);
        writer.commit(100, 1000).await;
        while read.len() < writer.written().bytes.len() {
            let chunk = patiently("the reader moves on", reader.next()).await.unwrap();
            assert_eq!(chunk.term, writer.leader.term());
            read.extend(chunk.bytes);
        }
        group.signal(paused, SIGCONT);
    }
    assert!(read == writer.written().bytes);
}

#[tokio::test]
async fn a_record_larger_than_every_buffer_commits_and_is_fetched() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(2);
    writer.commit(1, 70 << 20).await;
    writer.commit(40, 1 << 20).await;
    group.run(2);
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn pg_waldump_reads_every_member() {
    let group = Group::start(3).await;
    group.lead().await.commit(2000, 10_000).await;
    let mut writer = group.lead().await;
    writer.commit(2000, 10_000).await;
    group.wait_until_all_are_level().await;
    for member in 0..3 {
        assert_eq!(dump(&group, member, START, writer.end()).await.lines().count(), 4003);
    }
}

pub async fn dump(group: &Group, member: usize, from: Lsn, until: Lsn) -> String {
    let mut command = testkit::postgres_program("pg_waldump");
    command.arg("--path").arg(group.dir(member).join("wal"));
    command.args(["--start", &from.to_string(), "--end", &until.to_string()]);
    testkit::try_run(&mut command)
        .await
        .unwrap_or_else(|error| panic!("{}: {error}", segment_name(from)))
}
