//! Disks that fail, fill up, tear writes and flip bits.

use std::fs;

use base::Lsn;
use logclient::protocol::{Call, Committed, LogCall};
use node::State;
use pgformat::wal::{Encoder, SEGMENT_BYTES};
use testkit::{PATIENCE, wait_until};

use crate::group::{CLUSTER, Group, START, Written};

async fn two_of_three_stop_with(fault: &str, error: &str) {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(100, 1000).await;

    group.set_disk_fault(0, fault, true);
    writer.commit(100, 1000).await;
    group.wait_for_failure(0, error).await;

    let before = writer.end();
    group.set_disk_fault(1, fault, true);
    writer.append(100, 1000);
    group.wait_for_failure(1, error).await;
    writer.wait_until_lease_lapses().await;
    assert_eq!(writer.committed(), before);

    for member in [0, 1] {
        group.set_disk_fault(member, fault, false);
        group.run(member);
    }
    writer.commit(100, 1000).await;
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn a_failed_sync_stops_the_member_before_it_acknowledges() {
    two_of_three_stop_with("sync-fails", "Input/output error").await;
}

#[tokio::test]
async fn a_full_disk_stops_the_member_before_it_acknowledges() {
    two_of_three_stop_with("disk-is-full", "No space left on device").await;
}

#[tokio::test]
async fn a_failed_write_of_progress_is_not_missed_though_the_janitor_meets_it_first() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(1, 100).await;
    group.wait_until_all_are_level().await;
    group.kill(1);
    let before = writer.end();
    group.set_disk_fault(0, "progress-is-lost", true);
    // Too large for a seal, so its acknowledgement rests on that file.
    writer.append(1, 100_000);
    writer.wait_until_lease_lapses().await;
    assert_eq!(writer.committed(), before);
}

#[tokio::test]
async fn a_failed_sync_of_progress_stops_the_member_though_no_commit_waits_for_it() {
    let mut group = Group::start(3).await;
    group.lead().await.commit(1, 100).await;
    group.set_disk_fault(0, "progress-fails", true);
    group.wait_for_failure(0, "cannot sync").await;
}

#[tokio::test]
async fn a_member_that_cannot_sync_what_it_finds_does_not_start() {
    let mut group = Group::start(3).await;
    group.kill(0);
    group.set_disk_fault(0, "sync-fails", true);
    group.run(0);
    group.wait_for_failure(0, "cannot sync").await;
}

#[tokio::test]
async fn a_torn_tail_is_cut_and_whole_records_behind_it_never_return() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(10, 100).await;
    group.wait_until_all_are_level().await;
    group.kill(0);

    // Of three records in one write, the first reached the disk in part, the others whole.
    let (end, mut lost) = (writer.end(), Encoder::new(CLUSTER, writer.encoder.log_end()));
    let mut tail = [lost.noop(&[1; 100]), lost.noop(&[2; 100]), lost.noop(&[3; 100])].concat();
    tail[64..96].fill(0);
    group.overwrite(0, end, &tail);
    group.run(0);
    group.wait_until_all_are_level().await;
    assert!(group.stored(0, end, lost.log_end().end).iter().all(|byte| *byte == 0));

    // A record of the same length fills the gap, so that the second would follow on.
    writer.commit(1, 100).await;
    group.wait_until_all_are_level().await;
    group.kill(0);
    group.run(0);
    group.assert_all_have(&writer.written()).await;
    assert!(!group.log(0).contains("WARN safekeeper"));
}

#[tokio::test]
async fn damage_in_acknowledged_log_waits_for_a_peer_and_is_never_cut() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(2);
    writer.commit(400, 100_000).await;
    let written = writer.written();
    drop(writer);
    group.kill(0);
    group.kill(1);
    group.flip_bit(0, written.start + 5000);
    group.flip_bit(0, Lsn(written.end().0 - 50));
    fs::remove_file(group.segment(0, START + SEGMENT_BYTES)).unwrap();

    // The only peer that is up never had this log.
    group.run(0);
    group.run(2);
    group.wait_for_log(0, "the log is damaged after").await;
    let is_reported = async || group.status(0).await.problem.is_some();
    wait_until("the status says so", is_reported).await;
    let status = group.status(0).await;
    assert_eq!((status.state, status.flushed), (State::CatchingUp, Some(written.end())));

    group.run(1);
    group.wait_for_log(0, "the log is whole again").await;
    group.kill(1);
    let _successor = group.lead().await;
    group.assert_all_have(&written).await;
}

#[tokio::test]
async fn bits_that_flip_on_every_running_member_are_never_served() {
    let group = Group::start(3).await;
    let mut writer = group.lead().await;
    writer.commit(300, 10_000).await;
    group.wait_until_all_are_level().await;
    let written = writer.written();
    for member in 0..3 {
        group.flip_bit(member, written.start + (100_000 + member as u64 * 900_000));
    }
    assert!(group.read(written.start, written.end()).await == written.bytes);

    // A member notices only when it is asked for the damaged record, so ask each for everything.
    for member in 0..3 {
        assert_serves(&group, member, &written).await;
    }
    group.assert_all_have(&written).await;
    writer.commit(1, 100).await;
}

async fn assert_serves(group: &Group, member: usize, written: &Written) {
    let (mut link, mut served) = (group.link(member), Vec::new());
    wait_until("it has served the whole log", async || {
        let call = Call::Log(LogCall::Read { from: written.start + served.len() as u64 });
        let mut answer = link.call(&call, PATIENCE).await.unwrap();
        while let Committed::Log { bytes, more, .. } = answer {
            served.extend(bytes);
            answer = if more { link.next_answer(PATIENCE).await.unwrap() } else { break };
        }
        served.len() >= written.bytes.len()
    })
    .await;
    assert!(served == written.bytes, "member {member} serves another log");
}

/// Member 0 cuts a dead leader's records, and its disk then loses the writes to these files.
async fn a_lost_cut_is_found_out(lost: &[&str]) {
    let mut group = Group::start(3).await;
    let mut dead = group.lead().await;
    dead.commit(1, 100).await;
    group.wait_until_all_are_level().await;
    (1..3).for_each(|member| group.kill(member));
    // The two histories then have records at the same positions.
    dead.append(1, "primary leads term 2".len());
    dead.append(10, 100);
    wait_until("it has the tail", async || group.status(0).await.flushed == Some(dead.end())).await;
    drop(dead);
    group.back_up(0);
    group.kill(0);

    (1..3).for_each(|member| group.run(member));
    let mut writer = group.lead().await;
    writer.commit(5, 100).await;
    if !lost.contains(&"wal") {
        writer.commit(1, 5000).await;
    }
    group.run(0);
    group.assert_all_have(&writer.written()).await;
    group.kill(0);
    for name in lost {
        let (file, backup) = (group.dir(0).join(name), group.dir(0).with_file_name("backup"));
        fs::rename(&file, backup.join(format!("{name}.lost"))).unwrap();
        fs::rename(backup.join(name), file).unwrap();
    }
    group.run(0);
    wait_until("it has started", async || group.status(0).await.flushed.is_some()).await;
    assert_serves(&group, 0, &writer.written()).await;
    group.assert_all_have(&writer.written()).await;
    group.kill(1);
    writer.commit(10, 100).await;
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn dead_records_that_a_lost_cut_brings_back_are_never_served() {
    a_lost_cut_is_found_out(&["wal", "progress"]).await;
}

#[tokio::test]
async fn nor_are_they_if_the_progress_is_new() {
    a_lost_cut_is_found_out(&["wal"]).await;
}

#[tokio::test]
async fn a_log_whose_progress_is_from_before_a_cut_is_fetched_again() {
    a_lost_cut_is_found_out(&["progress"]).await;
}

#[tokio::test]
async fn a_directory_that_is_damaged_or_anothers_is_refused() {
    let mut group = Group::start(3).await;
    (0..3).for_each(|member| group.kill(member));

    let mut mistaken = group.config_of(0);
    mistaken.dir = group.dir(1);
    group.run_as(0, &mistaken);
    group.wait_for_failure(0, "belongs to safekeeper-1 of cluster").await;

    fs::write(group.dir(2).join("control"), "not what was written").unwrap();
    group.run(2);
    group.wait_for_failure(2, "control is damaged").await;

    let again = safekeeper::format(&group.config_of(1), START, []).unwrap_err();
    assert!(format!("{again:#}").contains("already"));
}
