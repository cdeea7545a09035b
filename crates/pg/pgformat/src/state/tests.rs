//! The orders of records that a real server produces too rarely to wait for. The comparison with a
//! real server is in `node`'s boot tests.

use proptest::prelude::*;

use super::*;
use crate::boot::{BootState, Mode};
use crate::record::Rmgr;
use crate::relation::{BLOCKS_PER_FILE, Fork, RelFile};
use crate::wal::{Encoder, LogEnd, SEGMENT_BYTES, Scanner};

const LAP: u64 = 1 << 32;
const SOME_LOG_END: LogEnd = LogEnd { end: Lsn(SEGMENT_BYTES + 400), last_record: Lsn::ZERO };

fn state_at(next_xid: u64, multixact: u32, offset: u32) -> ClusterState {
    let checkpoint = Checkpoint {
        next_xid,
        oldest_xid: next_xid as u32,
        next_multixact: multixact,
        oldest_multixact: multixact,
        next_multixact_offset: offset,
        ..Checkpoint::default()
    };
    ClusterState::load(ControlFile::imagined(checkpoint), &BTreeMap::new())
}

fn with_record<T>(
    rmgr: Rmgr,
    info: u8,
    xid: u32,
    words: &[u32],
    f: impl FnOnce(&Record) -> T,
) -> T {
    let data: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    let bytes = Encoder::new(ClusterId(0), SOME_LOG_END).record(rmgr as u8, info, &data);
    let mut scanner = Scanner::new(ClusterId(0), SOME_LOG_END);
    let raw = scanner.next(&mut bytes.as_slice()).unwrap().unwrap();
    let mut record = Record::parse(&raw).unwrap();
    record.xid = xid;
    f(&record)
}

impl ClusterState {
    fn log(&mut self, rmgr: Rmgr, info: u8, xid: u32, words: &[u32]) -> Option<StateChange> {
        with_record(rmgr, info, xid, words, |record| self.follow(record)).unwrap()
    }

    fn log_end_of(&mut self, xid: u32, subxids: &[u32], outcome: Outcome) -> StateChange {
        let info = if outcome == Outcome::Committed { 0x80 } else { 0xA0 };
        let words = [&[0, 0, 0b10, subxids.len() as u32], subxids].concat();
        self.log(Rmgr::Transaction, info, xid, &words).unwrap()
    }

    fn log_multixact(&mut self, id: u32, offset: u32, xids: &[u32]) {
        let members = xids.iter().flat_map(|&xid| [xid, RowLock::ForShare as u32]);
        let words: Vec<_> = [id, offset, xids.len() as u32].into_iter().chain(members).collect();
        self.log(Rmgr::MultiXact, 0x20, 0, &words);
    }

    fn member_xids(&self, id: u32) -> Option<Vec<u32>> {
        Some(self.multixact_members(id)?.iter().map(|member| member.xid).collect())
    }

    fn paths_under(&self, directory: &str) -> Vec<String> {
        let names = |file: File| Some(file.path.strip_prefix(directory)?[1..].to_owned());
        self.files().into_iter().filter_map(names).collect()
    }
}

#[test]
fn the_next_xid_is_beyond_a_subtransaction_that_only_the_commit_names() {
    let mut state = state_at(100, 1, 0);
    state.log_end_of(100, &[101, 107], Outcome::Committed);
    assert_eq!(state.next_xid(), Xid(108));
    assert_eq!(state.status(Xid(107)), XidStatus::Ended(Outcome::Committed));
    assert_eq!(state.status(Xid(106)), XidStatus::Undecided);
}

#[test]
fn a_page_record_changes_the_state_only_if_its_xid_is_new() {
    let mut state = state_at(100, 1, 0);
    assert!(state.log(Rmgr::Heap, 0, 105, &[]).is_some());
    assert!(state.log(Rmgr::Heap, 0, 105, &[]).is_none());
    assert!(state.log(Rmgr::Heap, 0, 101, &[]).is_none());
    assert_eq!(state.next_xid(), Xid(106));
}

#[test]
fn an_xid_of_the_next_lap_does_not_inherit_a_status() {
    let mut state = state_at(100, 1, 0);
    state.log_end_of(100, &[], Outcome::Committed);
    for xid in [1 << 30, 2 << 30, 3 << 30, u32::MAX] {
        state.log_end_of(xid, &[], Outcome::Committed);
        state.log(Rmgr::Clog, 0x10, 0, &[0, xid, 1]);
    }
    assert_eq!(state.next_xid(), Xid(LAP + 3));
    state.log(Rmgr::Heap, 0, 100, &[]);
    assert_eq!(state.widen(100), Some(Xid(LAP + 100)));
    assert_eq!(state.status(Xid(LAP + 100)), XidStatus::Undecided);
    assert_eq!(state.status(Xid(100)), XidStatus::Forgotten);
    assert_eq!(state.paths_under(STATUS_DIRECTORY), ["0FFF", "0000"]);
    assert_eq!(state.memory_bytes(), crate::PAGE_BYTES);
}

#[test]
fn a_multixact_is_readable_though_its_neighbours_were_never_logged() {
    let mut state = state_at(100, 1, 0);
    state.log_multixact(4, 9, &[104, 105]);
    state.log_multixact(2, 3, &[101, 102, 103]);
    assert_eq!(state.member_xids(2), Some(vec![101, 102, 103]));
    assert_eq!(state.member_xids(4), Some(vec![104, 105]));
    assert_eq!([1, 3, 5].map(|id| state.member_xids(id)), [None, None, None]);
}

#[test]
fn zeroing_an_offsets_page_late_as_older_servers_do_loses_nothing() {
    let mut state = state_at(100, 2047, 10);
    state.log_multixact(2047, 10, &[101, 102]);
    state.log(Rmgr::MultiXact, 0x00, 0, &[1]);
    state.log_multixact(2049, 14, &[103, 104]);
    assert_eq!(state.member_xids(2047), Some(vec![101, 102]));
}

#[test]
fn multixact_ids_and_offsets_skip_zero() {
    let mut state = state_at(100, u32::MAX, u32::MAX - 1);
    state.log_multixact(u32::MAX, u32::MAX - 1, &[101, 102]);
    assert_eq!(state.member_xids(u32::MAX), Some(vec![101, 102]));
    state.log_multixact(1, 1, &[103, 104]);
    assert_eq!(state.member_xids(1), Some(vec![103, 104]));
    assert_eq!(state.paths_under(MEMBERS_DIRECTORY), ["14078", "0000"]);

    state.log(Rmgr::MultiXact, 0x30, 0, &[1, u32::MAX, 1, u32::MAX - 1, 1]);
    assert_eq!(state.member_xids(u32::MAX), None);
    assert_eq!(state.paths_under(MEMBERS_DIRECTORY), ["0000"]);
    assert_eq!(state.paths_under(OFFSETS_DIRECTORY), ["0000"]);
}

#[test]
fn members_in_use_may_span_more_than_half_a_lap() {
    let mut state = state_at(100, 1, 0);
    for (id, offset) in [(1, 1), (3, 1 << 30), (5, 2 << 30), (7, 3 << 30)] {
        state.log_multixact(id, offset, &[100 + id, 200]);
    }
    assert_eq!(state.member_xids(1), Some(vec![101, 200]));
}

#[test]
fn what_is_not_understood_is_an_error_that_changes_nothing() {
    let mut state = state_at(100, 1, 0);
    let before = state.clone();
    for (rmgr, info, words, complaint) in [
        (Rmgr::Tablespace, 0x00, &[][..], "tablespaces are not supported"),
        (Rmgr::Storage, 0x10, &[20_000, 5, 16_384, 0], "tablespaces are not supported"),
        (Rmgr::ReplicationOrigin, 0x00, &[], "replication origins are not supported"),
        (Rmgr::CommitTs, 0x00, &[], "commit timestamps are not supported"),
        (Rmgr::Xlog, 0x60, &[1, 1, 1, 1, 1, 0, 0], "wal_level = minimal"),
        (Rmgr::Xlog, 0x90, &[], "its kind is unknown"),
        (Rmgr::Transaction, 0x70, &[], "its kind is unknown"),
        (Rmgr::Transaction, 0x80, &[0, 0, 0b10, u32::MAX], "it is too short"),
    ] {
        let error = with_record(rmgr, info, 500, words, |record| state.follow(record)).unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
    }
    assert_eq!(state, before);
}

#[test]
fn placeholders_follow_postgresqls_files() {
    let fork = |number, fork| RelFile { database: 5, number }.fork(fork);
    let relations = vec![
        (fork(1, Fork::Main), 0),
        (fork(2, Fork::Main), BLOCKS_PER_FILE),
        (fork(3, Fork::Main), BLOCKS_PER_FILE + 2),
        (fork(4, Fork::Main), 7),
        (fork(4, Fork::Init), 1),
    ];
    let boot_state = BootState { log_end: SOME_LOG_END, state: state_at(100, 1, 0), relations };
    let placeholders = boot_state.boot(Mode::Primary, 0).directory.placeholders;
    let found: Vec<_> =
        placeholders.iter().map(|it| (&*it.path, it.length, it.source, it.first_block)).collect();
    let expected = [
        ("base/5/1", 0, fork(1, Fork::Main), 0),
        ("base/5/2", 1 << 30, fork(2, Fork::Main), 0),
        ("base/5/3", 1 << 30, fork(3, Fork::Main), 0),
        ("base/5/3.1", 16_384, fork(3, Fork::Main), BLOCKS_PER_FILE),
        ("base/5/4_init", 8192, fork(4, Fork::Init), 0),
        ("base/5/4", 8192, fork(4, Fork::Init), 0),
    ];
    assert_eq!(found, expected);
}

proptest! {
    #[test]
    fn a_snapshot_and_the_changes_after_it_give_every_later_state(
        ends in prop::collection::btree_map(0..200_000u64, any::<bool>(), 1..50)
            .prop_map(Vec::from_iter)
            .prop_shuffle(),
    ) {
        let first = LAP - 100_000;
        let mut state = state_at(first, 1, 0);
        let mut history = Vec::new();
        for (distance, commits) in ends {
            let xid = Xid(first + distance);
            prop_assume!(xid == xid.or_next_normal());
            let outcome = if commits { Outcome::Committed } else { Outcome::Aborted };
            let before = state.clone();
            history.push((before, xid, outcome, state.log_end_of(xid.narrow(), &[], outcome)));
        }
        let mut replayed = ClusterState::decode(&history[0].0.encode())?;
        for (before, xid, outcome, change) in history {
            prop_assert_eq!(&replayed, &before);
            prop_assert_eq!(before.status(xid), XidStatus::Undecided);
            prop_assert_eq!(state.status(xid), XidStatus::Ended(outcome));
            replayed.apply(&postcard::from_bytes(&postcard::to_stdvec(&change)?)?);
        }
        prop_assert_eq!(ClusterState::decode(&state.encode())?, replayed);
    }

    #[test]
    fn no_record_causes_a_panic(
        records in prop::collection::vec(
            (0..9u8, 0..16u8, prop::collection::vec(prop_oneof![0..8u32, Just(1663), any::<u32>()], 0..24)),
            1..40,
        ),
    ) {
        let mut state = state_at(100, 1, 0);
        for (rmgr, kind, words) in records {
            with_record(Rmgr::from_id(rmgr).unwrap(), kind << 4, 100, &words, |record| {
                let _ = (state.follow(record), relation_events(record));
            });
        }
    }
}

#[test]
fn a_commit_is_behind_by_its_flag_or_by_the_origin_of_a_stored_log() {
    let is_behind = |flags: u32, checks_consistency| {
        with_record(Rmgr::Transaction, 0x80, 100, &[0, 0, flags, 0, 0, 0, 0], |record| {
            let mut record = record.clone();
            record.checks_consistency = checks_consistency;
            Timestamp::is_behind(&record)
        })
    };
    assert_eq!(
        [is_behind(0, false), is_behind(0, true), is_behind(1 << 5, false)],
        [false, true, true]
    );
}
