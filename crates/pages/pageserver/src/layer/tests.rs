use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use pgformat::relation::{Fork, PageId, RelFile};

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

#[test]
fn an_outline_rules_out_just_the_pages_that_have_no_entry() {
    let dir = tempfile::tempdir().unwrap();
    let forks = [Fork::Main, Fork::Visibility];
    let files = (1..5).map(|number| RelFile { database: 1, number });
    let blocks = || (0..3 * pageclient::STRIPE_BLOCKS).step_by(61).chain([u32::MAX - 1, u32::MAX]);
    let relations = files.flat_map(|file| forks.map(|fork| file.fork(fork)));
    let pages = Vec::from_iter(relations.flat_map(|it| blocks().map(move |block| it.page(block))));
    let has = |page: PageId| {
        page.relation.file.number != 2 && page.block % 7 < 3 && page.block / 9000 != 1
    };

    let mut writer = LayerWriter::create(dir.path()).unwrap();
    for &page in pages.iter().filter(|it| has(**it)) {
        for lsn in (0..=u64::from(page.block % 5)).map(Lsn) {
            writer
                .add(Entry { key: Key { page, lsn }, kind: EntryKind::Modify, bytes: &[7; 90] })
                .unwrap();
        }
    }
    let span = Span { start: Lsn(0), end: Lsn(8), ended_by: SystemTime::now() };
    let layer = Arc::new(writer.finish(LayerKind::Changes, span).unwrap());
    let outline = Outline::of(open(dir.path(), &layer).unwrap()).unwrap();
    for page in pages {
        assert_eq!(outline.rules_out(page), !has(page), "{page}");
    }

    let file = File::options().write(true).open(dir.path().join(layer.file_name())).unwrap();
    file.write_all_at(b"damage", layer.bytes / 2).unwrap();
    assert!(Outline::of(open(dir.path(), &layer).unwrap()).is_err());
}

#[test]
fn an_images_outline_gives_each_page_or_nothing() {
    let dir = tempfile::tempdir().unwrap();
    // They compress to different sizes, and every hundredth is zeros, which is left out.
    let page = |block: usize| std::array::from_fn(|at| (at.min(block * 9) * (block % 100)) as u8);
    let pages = Vec::from_iter((0..1000).map(page));
    let mut writer = LayerWriter::create(dir.path()).unwrap();
    writer.add_images(key(0, 8).page, Lsn(8), &pages).unwrap();
    let span = Span { start: Lsn(8), end: Lsn(8), ended_by: SystemTime::now() };
    let layer = Arc::new(writer.finish(LayerKind::Images, span).unwrap());
    let outline = Outline::of(open(dir.path(), &layer).unwrap()).unwrap();
    assert!(outline.memory_bytes() < 7 * pages.len(), "{} bytes", outline.memory_bytes());

    let Outline::Image(places) = outline else { panic!("it is an image") };
    let path = dir.path().join(layer.file_name());
    let file = File::options().read(true).write(true).open(path).unwrap();
    let read = |block| places.read(&file, key(block, 9), |entry| entry.bytes.to_vec()).unwrap();
    let given = || {
        let given = (0..1100).filter_map(|block| Some((block as usize, read(block)?)));
        given.inspect(|(block, bytes)| assert!(*bytes == pages[*block], "block {block}")).count()
    };
    assert_eq!(given(), 990);
    let mut byte = [0];
    file.read_exact_at(&mut byte, layer.bytes / 2).unwrap();
    file.write_all_at(&[byte[0] ^ 1], layer.bytes / 2).unwrap();
    assert_eq!(given(), 989);
}
