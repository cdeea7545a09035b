//! Members that lag, and log that is trimmed.

use std::fs;

use base::Lsn;
use logclient::{ArchiveReporter, LogReader};
use pgformat::wal::{SEGMENT_BYTES, parse_segment_name};
use testkit::{patiently, wait_until};

use crate::group::{Group, START, Written};
use crate::leading::dump;

fn first_segment(group: &Group, member: usize) -> Lsn {
    let files = fs::read_dir(group.dir(member).join("wal")).unwrap();
    files.filter_map(|file| parse_segment_name(file.ok()?.file_name().to_str()?)).min().unwrap()
}

#[tokio::test]
async fn a_member_that_was_down_catches_up_from_a_peer_and_then_counts() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(0);
    writer.commit(800, 100_000).await;
    group.run(0);
    group.assert_all_have(&writer.written()).await;

    group.kill(1);
    writer.commit(10, 100).await;
}

#[tokio::test]
async fn a_new_leader_commits_with_a_member_that_lacks_the_inherited_log() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(0);
    writer.commit(100, 10_000).await;
    let written = writer.written();
    drop(writer);
    group.kill(1);
    group.run(0);
    let _successor = group.lead().await;
    group.assert_all_have(&written).await;
}

#[tokio::test]
async fn archived_log_is_trimmed_and_a_member_behind_it_restarts_from_there() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.kill(0);
    writer.commit(600, 100_000).await;
    let archived = writer.end();
    writer.commit(400, 100_000).await;
    assert_eq!(first_segment(&group, 1), START);

    let reporter = ArchiveReporter::new(&group.config);
    reporter.report(archived);
    let kept = START + 2 * SEGMENT_BYTES;
    let are_trimmed = async || [1, 2].map(|member| first_segment(&group, member)) == [kept; 2];
    wait_until("the dead member does not pin the log", are_trimmed).await;
    let trimmed = patiently("a refusal", LogReader::new(&group.config, START).next()).await;
    assert!((kept..=archived).contains(&trimmed.unwrap_err().start));

    // These go into recycled segments, whose old records must not come back after a restart.
    writer.commit(400, 100_000).await;
    group.kill(1);
    group.run(1);
    group.run(0);
    let all = writer.written();
    let bytes = all.bytes[archived.bytes_since(all.start) as usize..].to_vec();
    group.assert_all_have(&Written { start: archived, bytes }).await;
    assert_eq!(first_segment(&group, 0), kept);
    assert_eq!(dump(&group, 0, kept, all.end()).await, dump(&group, 1, kept, all.end()).await);
}
