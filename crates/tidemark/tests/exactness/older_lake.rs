//! A lake that an older version wrote is read as it was, and its tables are written anew if other
//! engines would misread them. `scripts/try-upgrade` takes whole clusters through that.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::{Identity, Lsn, Origin};
use bytes::Bytes;
use lake::{CacheLimits, Cut, Extent, Lake};
use object_store::local::LocalFileSystem;
use rows::HeapAddress;
use skeleton::Skeleton;
use tempfile::TempDir;
use types::Value;

use crate::mirror::text;

fn bucket() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/exactness/older_lake")
}

async fn open() -> (Arc<Lake>, Arc<Cut>, TempDir) {
    let head = fs::read(bucket().join(lake::HEAD_KEY)).unwrap();
    let owner = lake::sealed::unseal::<Origin>(&head).unwrap().owner.unwrap();
    let store = Arc::new(LocalFileSystem::new_with_prefix(bucket()).unwrap());
    let (cache, limits) =
        (tempfile::tempdir().unwrap(), CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 });
    let identity = Identity { owner, ..Identity::default() };
    let lake = Lake::open(store, identity, cache.path(), limits).unwrap();
    let cut = lake.cut_at_or_before(Lsn::MAX).await.unwrap();
    (lake, cut, cache)
}

#[tokio::test]
async fn only_the_tables_that_would_be_misread_are_outdated() {
    let (_, cut, _cache) = open().await;
    let name = |id| cut.catalog.table(id).unwrap().name.clone();
    let outdated = Vec::from_iter(cut.outdated_tables().into_iter().map(name));
    assert_eq!(outdated, ["client", "account", "one", "two"]);
}

#[tokio::test]
async fn its_rows_are_read() {
    let (lake, cut, _cache) = open().await;
    let table = cut.catalog.database("postgres").unwrap().table("public", "client").unwrap();
    let file = lake.open_file(cut.tables[&table.id].files().next().unwrap()).await.unwrap();
    let none: &[&[HeapAddress]] = &[];
    let mut batches = file.read(0, &table.columns, none, 1000).await.unwrap();
    let values = batches.next().unwrap().unwrap();
    let second = table.columns.iter().zip(&values.arrays).take(6).map(|(column, array)| {
        text(&Value::at(array, 1, &column.pg_type).unwrap(), &column.pg_type).unwrap()
    });
    let expected =
        ["2", "c81e728d-9d4c-2f63-6f06-7f89cc14862c", "RETAIL    ", "24.25", "$25.00", "A2"];
    assert_eq!((values.rows, Vec::from_iter(second)), (999, expected.map(String::from).into()));
}

/// Each is checked against the checksum of the page that it was made from.
#[test]
fn its_pages_are_rebuilt() {
    let read = |extent: &Extent| {
        let contents = Bytes::from(fs::read(bucket().join(&*extent.key)).unwrap());
        contents.slice(extent.range().start as usize..extent.range().end as usize)
    };
    let mut pages = Vec::new();
    for entry in fs::read_dir(bucket().join("lake/tables/5/16489/skeletons")).unwrap() {
        // Only a pageserver's manifest says where the index begins.
        let contents = fs::read(entry.unwrap().path()).unwrap();
        let mut ends = (0..contents.len()).map(|start| &contents[start..]);
        let skeleton =
            ends.find_map(|it| Skeleton::parse(&Extent::whole("", it), it).ok()).unwrap();
        let bytes = Vec::from_iter(skeleton.sections()[0].extents.iter().map(read));
        pages.push(skeleton.rebuild(0, &bytes).unwrap().len());
    }
    pages.sort();
    assert_eq!(pages, [10, 11], "of the TOAST relation and of the table");
}
