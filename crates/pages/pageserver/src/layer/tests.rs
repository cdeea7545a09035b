use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use pgformat::relation::{Fork, RelFile};

use super::*;

const VERSIONS: u64 = 400;

fn key(block: u32, lsn: u64) -> Key {
    Key { page: RelFile { database: 1, number: 2 }.fork(Fork::Main).page(block), lsn: Lsn(lsn) }
}

/// Blocks 1, 3 and 5, each with a version at every even position, and each over a block long.
fn write(dir: &Path) -> Arc<Layer> {
    let mut writer = LayerWriter::create(dir).unwrap();
    for block in [1, 3, 5] {
        for lsn in (1..=VERSIONS).map(|version| version * 2) {
            let entry =
                Entry { key: key(block, lsn), kind: EntryKind::Modify, bytes: &lsn.to_le_bytes() };
            writer.add(entry).unwrap();
        }
    }
    writer.add_note(Lsn(0), Lsn(VERSIONS * 2), b"a note").unwrap();
    let span = Span { start: Lsn(0), end: Lsn(VERSIONS * 2), ended_by: SystemTime::now() };
    Arc::new(writer.finish(LayerKind::Changes, span).unwrap())
}

fn open(dir: &Path, layer: &Arc<Layer>) -> Result<Arc<LayerReader>, Damage> {
    LayerReader::open(layer, File::open(dir.join(layer.file_name())).unwrap()).map(Arc::new)
}

fn versions(cursor: &mut Cursor, newest: Key) -> Result<Vec<u64>, Damage> {
    let mut versions = Vec::new();
    cursor.walk_back(newest, |entry| {
        assert_eq!(entry.bytes, entry.key.lsn.0.to_le_bytes());
        versions.push(entry.key.lsn.0);
        ControlFlow::Continue(())
    })?;
    Ok(versions)
}

#[test]
fn a_walk_finds_a_pages_versions_from_any_position() {
    let dir = tempfile::tempdir().unwrap();
    let mut cursor = Cursor::new(open(dir.path(), &write(dir.path())).unwrap());
    for block in 0..7 {
        for lsn in 0..VERSIONS * 2 + 2 {
            let expected: Vec<_> =
                (1..=lsn).rev().filter(|it| it % 2 == 0 && block % 2 == 1).collect();
            assert_eq!(versions(&mut cursor, key(block, lsn)).unwrap(), expected);
        }
    }
}

#[test]
fn a_flipped_bit_is_found_wherever_it_is() {
    let dir = tempfile::tempdir().unwrap();
    let layer = write(dir.path());
    let read_all = || {
        let reader = open(dir.path(), &layer)?;
        reader.read_note(&reader.notes()[0])?;
        let mut cursor = Cursor::new(reader);
        [1, 3, 5].into_iter().try_for_each(|it| versions(&mut cursor, key(it, u64::MAX)).map(drop))
    };
    let path = dir.path().join(layer.file_name());
    let file = File::options().write(true).open(&path).unwrap();
    for (offset, byte) in (0..).zip(std::fs::read(&path).unwrap()) {
        file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
        assert!(read_all().is_err(), "offset {offset}");
        file.write_all_at(&[byte], offset).unwrap();
    }
    read_all().unwrap();
}

#[test]
fn a_snapshot_that_no_note_can_hold_comes_back_whole() {
    let dir = tempfile::tempdir().unwrap();
    let snapshot: Vec<_> = (0..2500_u32).map(|n| (n % 251) as u8).collect();
    let mut writer = LayerWriter::create(dir.path()).unwrap();
    writer.add_whole(Lsn(8), &snapshot).unwrap();
    let span = Span { start: Lsn(0), end: Lsn(8), ended_by: SystemTime::now() };
    let layer = Arc::new(writer.finish(LayerKind::Snapshot, span).unwrap());
    let reader = open(dir.path(), &layer).unwrap();
    assert_eq!((reader.notes().len(), reader.read_whole().unwrap()), (3, snapshot));
}
