//! Members that come back with an empty disk, or with an old copy of their disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use logclient::campaign;
use logclient::protocol::{Call, LogCall, SetAside};
use node::{NodeConfig, State};
use testkit::{PATIENCE, patiently, wait_for, wait_until};
use tokio::time::timeout;

use crate::group::{Group, START, Written};

/// That nothing happens can only be shown by waiting. An election takes a little over one lease.
pub async fn assert_nobody_is_elected(group: &Group) {
    let elected = timeout(group.config.cluster.lease * 4, campaign(&group.config)).await;
    assert!(elected.is_err(), "a leader was elected");
}

#[tokio::test]
async fn each_member_in_turn_is_wiped_and_rejoins_by_itself() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    for member in [0, 1, 2, 0] {
        group.wipe(member);
        writer.commit(100, 100_000).await;
        group.run(member);
        writer.commit(100, 100).await;
        group.assert_all_have(&writer.written()).await;
    }
}

/// Members 0 and 2 commit without member 1, and then everything stops.
async fn commit_without_member_1(group: &mut Group) -> Written {
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    group.back_up(0);
    group.kill(1);
    writer.commit(100, 1000).await;
    group.kill(0);
    group.kill(2);
    writer.written()
}

async fn assert_member_2_is_waited_for(group: &mut Group, written: &Written) {
    group.run(0);
    group.run(1);
    assert_nobody_is_elected(group).await;
    group.run(2);
    let _leader = group.lead().await;
    group.assert_all_have(written).await;
}

#[tokio::test]
async fn a_wiped_member_does_not_make_a_majority_with_one_that_lags() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    group.wipe(0);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn an_old_disk_on_a_machine_that_kept_running_makes_no_majority_with_one_that_lags() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    group.roll_back(0);
    // The first start must not make the second forget.
    group.run(0);
    group.wait_for_log(0, "this disk has been rolled back").await;
    group.kill(0);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

/// Its machine has gone back with its memory, so it is sure of the old disk.
#[tokio::test]
async fn a_pageserver_witnesses_what_a_rolled_back_member_has_lost() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    group.roll_back_with_memory(0);
    let pageserver = NodeConfig { name: group.member(3).name.clone(), ..group.config.clone() };
    let seen = written.end();
    let testimony = node::testimony::routes(pageserver.cluster.epoch, move || seen);
    node::admin::serve_with(&pageserver, node::Status::default, testimony).await.unwrap();
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn nor_does_an_old_disk_after_a_reboot() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    group.shut_down(0);
    group.roll_back(0);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn nor_does_an_old_copy_that_the_member_is_moved_back_to() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    group.back_up(0);
    group.kill(0);
    let moved = NodeConfig { dir: group.dir(0).with_file_name("backup"), ..group.config_of(0) };
    group.run_as(0, &moved);
    group.wait_until_all_are_level().await;
    group.kill(1);
    writer.commit(100, 1000).await;
    group.kill(0);
    group.kill(2);
    let written = writer.written();
    drop(writer);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

/// The member runs on another machine for a while, and returns on a copy that was made there.
#[tokio::test]
async fn an_imprint_does_not_vouch_for_a_disk_that_has_run_without_it() {
    let mut group = Group::start(3).await;
    let path = safekeeper::imprint_path(&group.config_of(0)).unwrap();
    let stale = fs::read(&path).unwrap();
    group.shut_down(0);
    group.run(0);
    let written = commit_without_member_1(&mut group).await;
    group.roll_back(0);
    fs::write(&path, stale).unwrap();
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn killed_processes_need_only_a_majority_and_rebooted_machines_say_whom_they_wait_for() {
    let mut group = Group::start(3).await;
    commit_without_member_1(&mut group).await;
    (0..2).for_each(|member| group.run(member));
    let mut writer = group.lead().await;
    writer.commit(100, 1000).await;
    let written = writer.written();
    drop(writer);

    group.shut_down(0);
    group.run(0);
    let names_it = |problem: String| problem.contains("waiting for safekeeper-2,");
    wait_until("it says so", async || group.status(0).await.problem.is_some_and(names_it)).await;
    (0..2).for_each(|member| group.kill(member));
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn machines_that_reboot_in_turn_cost_no_election() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    for member in 0..3 {
        group.shut_down(member);
        writer.commit(100, 1000).await;
        group.run(member);
        group.assert_all_have(&writer.written()).await;
    }
}

#[tokio::test]
async fn a_peer_witnesses_a_rollback_even_after_its_own_restart() {
    let mut group = Group::start(3).await;
    group.back_up(0);
    group.kill(2);
    let mut writer = group.lead().await;
    writer.commit(100, 1000).await;
    let written = writer.written();
    drop(writer);
    // The peers poll each other many times in the lease that this election waits for.
    drop(group.lead().await);
    group.kill(1);
    group.roll_back(0);

    group.run(1);
    group.run(0);
    group.wait_for_log(0, "this disk has been rolled back").await;
    assert_nobody_is_elected(&group).await;
    assert_eq!(group.status(0).await.state, State::CatchingUp);
    group.run(2);
    let _leader = group.lead().await;
    group.assert_all_have(&written).await;
}

#[tokio::test]
async fn the_leader_witnesses_a_rollback() {
    let mut group = Group::start(3).await;
    let mut writer = group.lead().await;
    group.back_up(0);
    group.kill(1);
    writer.commit(100, 1000).await;
    let before = writer.end();
    group.kill(2);
    group.roll_back(0);
    group.run(0);
    group.wait_for_log(0, "this disk has been rolled back").await;

    group.run(2);
    writer.append(1, 100);
    let has_it = async || group.status(2).await.flushed == Some(writer.end());
    wait_until("the intact member has the record", has_it).await;
    writer.wait_until_lease_lapses().await;
    assert_eq!(writer.committed(), before);

    group.run(1);
    patiently("writes resume", writer.commit(1, 100)).await;
    group.assert_all_have(&writer.written()).await;
}

#[tokio::test]
async fn a_member_without_its_progress_does_not_vote_with_what_is_left_of_its_log() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    fs::remove_file(group.dir(0).join("progress")).unwrap();
    group.flip_bit(0, written.start + 5000);
    // The first start writes the file again, which must not make the second forget.
    group.run(0);
    group.wait_for_log(0, "the log runs from").await;
    group.kill(0);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn a_member_without_its_progress_keeps_its_log_aside_until_it_has_rejoined() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    let ask = async |group: &Group, takes_back| {
        let call = Call::Log(LogCall::SetAside { takes_back });
        group.link(0).call::<Option<SetAside>>(&call, PATIENCE).await.unwrap().map(|it| it.tip.end)
    };
    // The second loss must not put the empty log in its place.
    for _ in 0..2 {
        group.kill(0);
        fs::remove_file(group.dir(0).join("progress")).unwrap();
        group.run(0);
        assert_eq!(wait_for("it answers", async || group.status(0).await.flushed).await, START);
        assert_eq!(ask(&group, true).await, None, "no restore has ended the epoch");
        assert_eq!(ask(&group, false).await, Some(written.end()));
    }
    (1..3).for_each(|member| group.run(member));
    let _leader = group.lead().await;
    group.assert_all_have(&written).await;
    wait_until("it is deleted", async || !group.dir(0).join("unproven").exists()).await;
}

#[tokio::test]
async fn a_torn_sector_of_progress_on_every_member_loses_nothing() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    for member in 0..3 {
        let file = File::options().write(true).open(group.dir(member).join("progress"));
        file.unwrap().write_all_at(&[0xFF; 4096], 0).unwrap();
    }
    group.flip_bit(0, written.start + 5000);
    group.run(0);
    group.run(1);
    let flushed = wait_for("it answers", async || group.status(0).await.flushed).await;
    assert_eq!(flushed, written.end());
    group.run(2);
    let _leader = group.lead().await;
    group.assert_all_have(&written).await;
}

#[tokio::test]
async fn progress_with_one_copy_as_earlier_versions_wrote_it_still_tells_damage() {
    let mut group = Group::start(3).await;
    let written = commit_without_member_1(&mut group).await;
    for member in 0..3 {
        let file = File::options().write(true).open(group.dir(member).join("progress"));
        file.unwrap().set_len(4096).unwrap();
    }
    group.flip_bit(0, written.start + 5000);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn damage_to_the_last_record_before_a_loss_of_power_is_not_taken_for_a_torn_tail() {
    let mut group = Group::start(3).await;
    group.kill(0);
    group.set_disk_fault(0, "power-will-fail", true);
    group.run(0);
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    group.kill(1);
    let last = writer.end();
    writer.commit(1, 1000).await;
    group.lose_power(0);
    group.kill(2);
    let written = writer.written();
    drop(writer);

    group.flip_bit(0, last + 500);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

/// Commits one record, and damages it on member 0 after a loss of power that takes its imprint too.
async fn damage_the_last_record_and_reboot(group: &mut Group, away: &[usize]) -> Written {
    group.kill(0);
    group.set_disk_fault(0, "power-will-fail", true);
    group.run(0);
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    away.iter().for_each(|member| group.kill(*member));
    let last = writer.end();
    writer.commit(1, 1000).await;
    group.shut_down(0);
    group.lose_power(0);
    group.flip_bit(0, last + 500);
    writer.written()
}

#[tokio::test]
async fn damage_to_the_last_record_loses_nothing_after_a_reboot_either() {
    let mut group = Group::start(3).await;
    let written = damage_the_last_record_and_reboot(&mut group, &[1]).await;
    group.kill(2);
    assert_member_2_is_waited_for(&mut group, &written).await;
}

#[tokio::test]
async fn a_lone_member_does_not_cut_a_last_record_that_is_damaged() {
    let mut group = Group::start(1).await;
    let written = damage_the_last_record_and_reboot(&mut group, &[]).await;
    group.run(0);
    let flushed = wait_for("it answers", async || group.status(0).await.flushed).await;
    assert_eq!(flushed, written.end());
    group.wait_for_log(0, "the log is damaged after").await;
}

#[tokio::test]
async fn two_members_mend_each_others_last_group_after_a_loss_of_power() {
    two_members_mend_each_others_last_group(0).await;
}

/// A term's first groups take two syncs.
#[tokio::test]
async fn and_so_they_do_if_that_group_took_one_sync() {
    two_members_mend_each_others_last_group(3).await;
}

async fn two_members_mend_each_others_last_group(earlier_groups: usize) {
    let mut group = Group::start(3).await;
    (0..2).for_each(|member| group.set_disk_fault(member, "power-will-fail", true));
    let mut writer = group.lead().await;
    group.wait_until_all_are_level().await;
    group.kill(2);
    for _ in 0..earlier_groups {
        writer.commit(1, 100).await;
    }
    let last = writer.end();
    writer.commit(2, 1000).await;
    let written = writer.written();
    for (member, offset) in [(0, 500), (1, 1500)] {
        group.shut_down(member);
        group.lose_power(member);
        group.flip_bit(member, last + offset);
    }
    drop(writer);
    (0..3).for_each(|member| group.run(member));
    let _successor = group.lead().await;
    group.wait_until_all_are_level().await;
    assert!(group.stored(2, written.start, written.end()) == written.bytes);
}
