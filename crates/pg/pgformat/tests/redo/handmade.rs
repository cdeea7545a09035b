//! Records that a healthy, single-threaded PostgreSQL does not write.

use base::Lsn;
use pgformat::PAGE_BYTES;
use pgformat::page::Page;
use pgformat::record::{self, Record, Rmgr};
use pgformat::redo::{self, Descent, Problem, Splitter};
use pgformat::relation::DEFAULT_TABLESPACE;
use pgformat::wal::{RECORD_HEADER_BYTES, RawRecord};

const HEAP_INSERT: u8 = 0x00;
const HEAP2_PRUNE: u8 = 0x10;
const HEAP_CONFIRM: u8 = 0x50;
const HASH_INSERT: u8 = 0x20;
const HASH_DELETE: u8 = 0x90;

/// A record whose main data is slot 1, and whose block `id` is block number `id` of a relation.
fn record(rmgr: u8, info: u8, ids: &[u8], with_images: bool) -> Vec<u8> {
    let mut bytes = vec![0; RECORD_HEADER_BYTES];
    bytes[16..18].copy_from_slice(&[info, rmgr]);
    for &id in ids {
        bytes.extend([id, if with_images { 0x10 } else { 0 }, 0, 0]);
        if with_images {
            bytes.extend((PAGE_BYTES as u16).to_le_bytes());
            bytes.extend([0, 0, 0]);
        }
        bytes.extend([DEFAULT_TABLESPACE, 5, 16_384, id.into()].map(u32::to_le_bytes).concat());
    }
    bytes.extend([255, 2]);
    bytes.resize(bytes.len() + if with_images { ids.len() * PAGE_BYTES } else { 0 }, 0);
    bytes.extend([1, 0]);
    bytes
}

fn parse(bytes: &[u8]) -> Result<Record<'_>, record::Problem> {
    Record::parse(&RawRecord {
        version: pgformat::Version::V15,
        start: Lsn(8),
        end: Lsn(16),
        bytes,
    })
    .map_err(|error| error.problem)
}

/// The block number and the bytes of each change.
fn split(bytes: &[u8]) -> Result<Vec<(u32, Vec<u8>)>, Problem> {
    let mut splitter = Splitter::default();
    let changes = splitter.split(&parse(bytes).unwrap()).map_err(|error| error.problem)?;
    Ok(changes.map(|change| (change.page.block, change.bytes.to_vec())).collect())
}

#[test]
fn a_record_that_is_not_understood_is_an_error() {
    let of_an_extension = record(128, 0, &[], false);
    assert_eq!(parse(&of_an_extension).unwrap_err(), record::Problem::UnknownRmgr(128));

    let unknown = record(Rmgr::Btree as u8, 0xF0, &[0], false);
    assert_eq!(split(&unknown), Err(Problem::UnknownOperation));

    let with_a_page_too_many = record(Rmgr::Heap as u8, HEAP_CONFIRM, &[0, 1], false);
    assert_eq!(split(&with_a_page_too_many), Err(Problem::UnexpectedBlock(1)));

    let without_images = record(Rmgr::Hash as u8, HASH_INSERT, &[0, 1], false);
    assert_eq!(split(&without_images), Err(Problem::MissingImage));
}

#[test]
fn a_change_to_a_page_that_was_never_logged_is_an_error() {
    let changes = split(&record(Rmgr::Heap as u8, HEAP_CONFIRM, &[0], false)).unwrap();
    assert!(redo::apply(&changes[0].1, 0, Lsn(16), &mut [0; PAGE_BYTES]).is_err());
}

#[test]
fn the_image_of_a_hash_bucket_that_was_not_locked_is_not_used() {
    let changes = split(&record(Rmgr::Hash as u8, HASH_DELETE, &[0, 1], true)).unwrap();
    assert_eq!(changes.iter().map(|(block, _)| *block).collect::<Vec<_>>(), [1]);
}

/// The change that a record with this data makes to its one page.
fn change(rmgr: Rmgr, info: u8, data: &[u8], main_data: &[u8]) -> Vec<u8> {
    let mut bytes = record(rmgr as u8, info, &[0], false);
    bytes[RECORD_HEADER_BYTES + 1..][..2].copy_from_slice(&[0x20, data.len() as u8]);
    bytes.truncate(bytes.len() - 3);
    bytes.extend([&[main_data.len() as u8], data, main_data].concat());
    split(&bytes).unwrap().remove(0).1
}

#[test]
fn only_a_copied_page_may_lack_the_slots_of_dead_tuples() {
    let insert_at = |slot| change(Rmgr::Heap, HEAP_INSERT, &[0, 0, 0, 0, 24, 0], &[slot, 0, 0]);
    let free_2_and_3 = change(Rmgr::Heap2, HEAP2_PRUNE, &[2, 0, 3, 0], &[0; 8]);
    let mut pruned = [0; PAGE_BYTES];
    Page::init(&mut pruned, &[]);
    redo::apply(&insert_at(1), 0, Lsn(8), &mut pruned).unwrap();

    for (change, tuples) in [(free_2_and_3, vec![1]), (insert_at(4), vec![1, 4])] {
        assert!(redo::apply(&change, 0, Lsn(16), &mut { pruned }).is_err());
        let mut copy = pruned;
        redo::apply_to(Descent::Copied, &change, 0, Lsn(16), &mut copy).unwrap();
        let page = Page::new(&copy).unwrap();
        assert_eq!(Vec::from_iter((1..=page.slots()).filter(|it| page.item(*it).is_ok())), tuples);
    }
}
