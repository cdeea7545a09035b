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

const LAKES: [&str; 2] = ["older_lake", "lake_of_format_10"];

fn bucket(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/exactness").join(name)
}

async fn open(name: &str) -> (Arc<Lake>, Arc<Cut>, TempDir) {
    let head = fs::read(bucket(name).join(lake::HEAD_KEY)).unwrap();
    let owner = lake::sealed::unseal::<Origin>(&head).unwrap().owner.unwrap();
    let store = Arc::new(LocalFileSystem::new_with_prefix(bucket(name)).unwrap());
    let (cache, limits) =
        (tempfile::tempdir().unwrap(), CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 });
    let identity = Identity { owner, ..Identity::default() };
    let lake = Lake::open(store, identity, cache.path(), limits).unwrap();
    let cut = lake.cut_at_or_before(Lsn::MAX).await.unwrap();
    (lake, cut, cache)
}

#[tokio::test]
async fn only_the_tables_that_would_be_misread_are_outdated() {
    let expected: [&[&str]; 2] = [&["client", "account", "one", "two"], &["client", "priced"]];
    for (lake, expected) in LAKES.into_iter().zip(expected) {
        let (_, cut, _cache) = open(lake).await;
        let name = |id| cut.catalog.table(id).unwrap().name.clone();
        assert_eq!(Vec::from_iter(cut.outdated_tables().into_iter().map(name)), expected);
    }
}

#[tokio::test]
async fn its_rows_are_read() {
    let second =
        ["2", "c81e728d-9d4c-2f63-6f06-7f89cc14862c", "RETAIL    ", "24.25", "$25.00", "A2"];
    assert_clients(LAKES[0], 999, &second).await;
    let second = ["24.25", "{0.25000000000000000000}", "high"];
    assert_clients(LAKES[1], 100, &second).await;
}

/// Reads every column. `expected` is how the second row begins.
async fn assert_clients(name: &str, rows: usize, expected: &[&str]) {
    let (lake, cut, _cache) = open(name).await;
    let table = cut.catalog.database("postgres").unwrap().table("public", "client").unwrap();
    let file = lake.open_file(cut.tables[&table.id].files().next().unwrap()).await.unwrap();
    let none: &[&[HeapAddress]] = &[];
    let mut batches = file.read(0, &table.columns, none, 1000).await.unwrap();
    let values = batches.next().unwrap().unwrap();
    let second =
        table.columns.iter().zip(&values.arrays).take(expected.len()).map(|(column, array)| {
            text(&Value::at(array, 1, &column.pg_type).unwrap(), &column.pg_type).unwrap()
        });
    assert_eq!(Vec::from_iter(second), expected);
    assert_eq!(values.rows, rows);
}

#[test]
fn its_pages_are_rebuilt() {
    assert_eq!(rebuilt_pages(LAKES[0], 16489), [10, 11], "of the TOAST relation and of the table");
    assert_eq!(rebuilt_pages(LAKES[1], 16391), [2]);
}

/// Each is checked against the checksum of the page that it was made from.
fn rebuilt_pages(name: &str, table: u32) -> Vec<usize> {
    let read = |extent: &Extent| {
        let contents = Bytes::from(fs::read(bucket(name).join(&*extent.key)).unwrap());
        contents.slice(extent.range().start as usize..extent.range().end as usize)
    };
    let mut pages = Vec::new();
    for entry in
        fs::read_dir(bucket(name).join(format!("lake/tables/5/{table}/skeletons"))).unwrap()
    {
        // Only a pageserver's manifest says where the index begins.
        let contents = fs::read(entry.unwrap().path()).unwrap();
        let mut ends = (0..contents.len()).map(|start| &contents[start..]);
        let skeleton =
            ends.find_map(|it| Skeleton::parse(&Extent::whole("", it), it).ok()).unwrap();
        let bytes = Vec::from_iter(skeleton.sections()[0].extents.iter().map(read));
        pages.push(skeleton.rebuild(0, &bytes).unwrap().len());
    }
    pages.sort();
    pages
}
