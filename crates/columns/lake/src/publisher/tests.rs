//! The head's protocol, with cuts that have no tables. Whole clusters test the tables, but for what
//! only an older version writes.

use arrow_array::{Float64Array, Int32Array, UInt64Array};
use base::{Epoch, OtherEpoch};
use futures::TryStreamExt;
use node::config::StoreConfig;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use rows::{Batch, Column, HeapAddress};
use tempfile::TempDir;
use types::PgType;

use super::*;
use crate::CacheLimits;

struct Bucket {
    store: Arc<InMemory>,
    caches: TempDir,
}

impl Bucket {
    fn new() -> Bucket {
        Bucket { store: Arc::default(), caches: tempfile::tempdir().unwrap() }
    }

    fn fresh_node(&self) -> Arc<Lake> {
        let cache = self.caches.path().join(rand::random::<u64>().to_string());
        let limits = CacheLimits { disk_bytes: 1 << 20, memory_bytes: 1 << 20 };
        Lake::open(self.store.clone(), Default::default(), &cache, limits).unwrap()
    }

    async fn claim(&self, generation: u64) -> Result<Publisher> {
        let lake = self.fresh_node();
        tokio::spawn(lake.clone().vouch_for_any_bucket());
        Publisher::claim(lake, Warehouse::new(&StoreConfig::default()), generation).await
    }

    async fn keys(&self) -> Vec<Path> {
        self.store.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
    }

    async fn newest(&self) -> Option<Lsn> {
        self.fresh_node().refresh().await.unwrap()
    }
}

async fn upload(publisher: &Publisher, position: u64) -> Uploaded {
    upload_with(publisher, position, None, Lsn::ZERO).await
}

async fn upload_with(
    publisher: &Publisher,
    position: u64,
    unfinished: Option<Unfinished>,
    expired: Lsn,
) -> Uploaded {
    let draft = publisher.draft(Lsn(position), Arc::default()).unwrap();
    draft.finish(Cursor::default(), &mut [], unfinished, expired).await.unwrap()
}

#[tokio::test]
async fn a_publisher_that_starts_again_fences_its_own_last_write() {
    let bucket = Bucket::new();
    let mut first = bucket.claim(1).await.unwrap();
    let late = upload(&first, 10).await;
    let mut second = bucket.claim(1).await.unwrap();
    assert!(first.publish(late).await.is_err());
    second.publish(upload(&second, 20).await).await.unwrap();
}

#[tokio::test]
async fn what_a_table_is_still_being_written_to_is_no_garbage() {
    let bucket = Bucket::new();
    let mut publisher = bucket.claim(1).await.unwrap();
    let mut slow = publisher.draft(Lsn(10), Arc::default()).unwrap().output(Lane::Large);
    let (own, image) = (slow.new_key("lake/tables", "parquet"), image_name(Lsn(5)));
    let unfinished = Unfinished { stamp: slow.stamp, oldest_image: Lsn(5) };
    for (position, unfinished) in [(10, Some(unfinished)), (20, Some(unfinished)), (30, None)] {
        let uploaded = upload_with(&publisher, position, unfinished, Lsn::ZERO).await;
        publisher.publish(uploaded).await.unwrap();
        let kept = publisher.lake.keep_from(Lsn(position), 1).await.unwrap().unwrap();
        assert_eq!([kept.includes(&own), kept.includes(&image)], [unfinished.is_some(); 2]);
    }
}

#[tokio::test]
async fn a_claim_fences_the_publisher_before_it() {
    let bucket = Bucket::new();
    let mut first = bucket.claim(1).await.unwrap();
    first.publish(upload(&first, 10).await).await.unwrap();
    let late = upload(&first, 30).await;
    assert_eq!(bucket.newest().await, Some(Lsn(10)));

    let mut second = bucket.claim(2).await.unwrap();
    assert!(first.publish(late).await.unwrap_err().is::<Deposed>());
    assert!(bucket.claim(1).await.is_err_and(|error| error.is::<Deposed>()));
    assert_eq!(second.newest().position, Lsn(10));
    second.publish(upload(&second, 20).await).await.unwrap();
    assert_eq!(bucket.newest().await, Some(Lsn(20)));
}

#[tokio::test]
async fn a_write_that_took_effect_and_is_repeated_is_no_defeat() {
    let bucket = Bucket::new();
    let mut publisher = bucket.claim(1).await.unwrap();
    let uploaded = upload(&publisher, 10).await;
    uploaded.previous.replace(&*bucket.store, uploaded.next.clone(), || async {}).await;
    publisher.publish(uploaded).await.unwrap();
    publisher.publish(upload(&publisher, 20).await).await.unwrap();
    assert_eq!(bucket.newest().await, Some(Lsn(20)));
}

#[tokio::test]
async fn any_cut_of_a_long_history_is_found_from_a_small_head() {
    let (bucket, cuts) = (Bucket::new(), 2 * CUTS_PER_PAGE as u64 + 3);
    let mut publisher = bucket.claim(1).await.unwrap();
    for number in 1..=cuts {
        publisher.publish(upload(&publisher, number * 10).await).await.unwrap();
    }
    assert_eq!((publisher.head.head.pages.len(), publisher.head.head.recent.len()), (2, 3));
    let reader = bucket.fresh_node();
    for position in (0..cuts * 10 + 20).step_by(5) {
        let found = reader.cut_at_or_before(Lsn(position)).await.unwrap().position;
        assert_eq!(found, Lsn((position / 10).min(cuts) * 10));
    }
}

#[tokio::test]
async fn the_cuts_that_are_kept_can_be_found_after_all_else_is_deleted() {
    let (bucket, page) = (Bucket::new(), CUTS_PER_PAGE as u64);
    let mut publisher = bucket.claim(1).await.unwrap();
    let mut newest = 0;
    for oldest in [1, page - 1, page, page + 1, page + 2, 3 * page + 1, 4 * page + 5] {
        while newest < oldest + page {
            newest += 1;
            publisher.publish(upload(&publisher, newest).await).await.unwrap();
        }
        // The second time, the head may have dropped pages, and the first may have deleted cuts.
        for _ in 0..2 {
            drop(upload(&publisher, newest + 1).await);
            let kept = publisher.lake.keep_from(Lsn(oldest), 1).await.unwrap().unwrap();
            for key in bucket.keys().await.iter().filter(|key| !kept.includes(key.as_ref())) {
                bucket.store.delete(key).await.unwrap();
            }
            newest += 1;
            let uploaded = upload_with(&publisher, newest, None, Lsn(oldest)).await;
            publisher.publish(uploaded).await.unwrap();
        }
        let reader = bucket.fresh_node();
        for position in (oldest..=newest).map(Lsn) {
            assert_eq!(reader.cut_at_or_before(position).await.unwrap().position, position);
        }
        // Besides the cuts: the head, three pages, and what was abandoned since the oldest.
        assert!(bucket.keys().await.len() as u64 <= newest - oldest + 20);
    }
    assert!(publisher.head.head.pages.len() <= 2);
}

#[tokio::test]
async fn nothing_is_garbage_while_an_earlier_publisher_can_still_publish() {
    let bucket = Bucket::new();
    let mut old = bucket.claim(1).await.unwrap();
    old.publish(upload(&old, 1).await).await.unwrap();
    let successor = bucket.fresh_node();
    assert!(successor.keep_from(Lsn(1), 2).await.is_err());
    bucket.claim(2).await.unwrap();
    assert!(successor.keep_from(Lsn(1), 2).await.unwrap().is_some());
}

#[tokio::test]
async fn a_restore_goes_back_into_the_history_and_fences_the_publisher() {
    let bucket = Bucket::new();
    let mut old = bucket.claim(1).await.unwrap();
    for position in 1..=CUTS_PER_PAGE as u64 + 3 {
        old.publish(upload(&old, position).await).await.unwrap();
    }
    let late = upload(&old, 1000).await;
    let restored = base::Identity { epoch: Epoch(1), ..Default::default() };
    crate::rewind(&*bucket.store, restored, 2, Lsn(0)..=Lsn(100)).await.unwrap();
    assert!(old.publish(late).await.is_err());
    assert!(bucket.fresh_node().refresh().await.is_err_and(|error| error.is::<OtherEpoch>()));
    let head = StoredHead::default().refreshed(&*bucket.store).await.unwrap().head;
    assert_eq!((head.pages.len(), head.newest().map(|it| it.position)), (0, Some(Lsn(100))));
}

#[tokio::test]
async fn a_vector_that_shares_its_file_is_written_again() {
    let bucket = Bucket::new();
    let publisher = bucket.claim(1).await.unwrap();
    let mut output = publisher.draft(Lsn(10), Arc::default()).unwrap().output(Lane::Small);
    let columns: Arc<[Column]> = [Column::new(1, "n", PgType::Int4)].into();
    let (id, address) =
        (TableId { database: 5, oid: 16384 }, |slot| HeapAddress { block: 0, slot });
    let addresses = UInt64Array::from_iter_values((1..4).map(|slot| address(slot).to_bits()));
    let values = Arc::new(Int32Array::from_iter_values(1..4));
    let rows = Batch::new(columns.clone(), vec![values], addresses).unwrap();
    let mut table = None;
    for (ended, born) in [(vec![], rows.clone()), (vec![address(2)], rows.slice(0, 0))] {
        let mut draft = TableDraft::new(id, columns.clone(), table, false, BTreeMap::new());
        draft.apply(Changes { table: id, ended, born }, &mut output).await.unwrap();
        table = Some(draft.finish(Currency::Dollars, &mut output).await.unwrap());
        output.uploads.finish().await.unwrap();
    }

    let mut table = Arc::unwrap_or_clone(table.unwrap());
    let mut files = table.groups[0].files.to_vec();
    let file = &mut files[0];
    let blob = &mut file.deleted.as_mut().unwrap().blob;
    let vector = output.lake.cache.read_blob(blob).await.unwrap();
    let shared = [b"PFA1", &vector[..], &vector[..]].concat();
    blob.range = blob.range.end..shared.len() as u64;
    blob.extent = output.upload_and_keep("lake/tables", "puffin", shared).await;
    output.uploads.finish().await.unwrap();
    table.groups[0].files = files.into();

    let draft = TableDraft::new(id, columns, Some(table.into()), false, BTreeMap::new());
    let table = draft.finish(Currency::Dollars, &mut output).await.unwrap();
    output.uploads.finish().await.unwrap();
    let file = table.files().next().unwrap();
    assert_eq!(file.deleted.as_ref().unwrap().blob.range.start, 4);
    assert_eq!(Vec::from_iter(&*output.lake.deleted_rows(file).await.unwrap()), [1]);
}

#[tokio::test]
async fn edits_give_the_files_that_a_whole_listing_would() {
    let bucket = Bucket::new();
    let publisher = bucket.claim(1).await.unwrap();
    let mut output = publisher.draft(Lsn(10), Arc::default()).unwrap().output(Lane::Small);
    output.defers_export = true;
    let columns: Arc<[Column]> = [Column::new(1, "n", PgType::Int4)].into();
    let id = TableId { database: 5, oid: 16384 };
    let (mut table, mut live, mut listed) = (None, Vec::<HeapAddress>::new(), Vec::new());
    // Each file has a row in 100 stripes, and is gone after three rounds.
    for slot in 1..10u16 {
        let is_ending = |it: &mut HeapAddress| (it.block >> 16) % 3 == u32::from(slot) % 3;
        let ended = Vec::from_iter(live.extract_if(.., is_ending));
        let new = Vec::from_iter((0..100).map(|it| HeapAddress { block: it << 16, slot }));
        let addresses = UInt64Array::from_iter_values(new.iter().map(|it| it.to_bits()));
        let values = Arc::new(Int32Array::from_iter_values(0..100));
        let born = Batch::new(columns.clone(), vec![values], addresses).unwrap();
        live.extend(new);
        let mut draft = TableDraft::new(id, columns.clone(), table, false, BTreeMap::new());
        draft.apply(Changes { table: id, ended, born }, &mut output).await.unwrap();
        let written = draft.finish(Currency::Dollars, &mut output).await.unwrap();

        let files = Vec::from_iter(written.files().cloned());
        let edit = seal(&crate::listing::Edit::between(&listed, &files).unwrap());
        crate::sealed::unseal::<crate::listing::Edit>(&edit).unwrap().apply(&mut listed).unwrap();
        assert!(seal(&listed) == seal(&files), "{listed:?} is not {files:?}");
        assert_eq!(live_rows(&written), live.len() as u64);
        table = Some(written);
    }
    assert_eq!(listed.len(), 3);
}

#[tokio::test]
async fn only_an_older_versions_floats_are_written_anew() {
    let bucket = Bucket::new();
    let publisher = bucket.claim(1).await.unwrap();
    let mut output = publisher.draft(Lsn(10), Arc::default()).unwrap().output(Lane::Small);
    let columns: Arc<[Column]> = [Column::new(1, "v", PgType::Float8)].into();
    let id = TableId { database: 5, oid: 16384 };
    let mut draft = TableDraft::new(id, columns.clone(), None, false, BTreeMap::new());
    for (slot, value) in (1..).zip([None, Some(f64::NAN), None]) {
        let addresses = UInt64Array::from(vec![HeapAddress { block: 0, slot }.to_bits()]);
        let values = Arc::new(Float64Array::from(vec![value]));
        let born = Batch::new(columns.clone(), vec![values], addresses).unwrap();
        draft.apply(Changes { table: id, ended: vec![], born }, &mut output).await.unwrap();
    }
    let mut file =
        draft.finish(Currency::Dollars, &mut output).await.unwrap().files().next().unwrap().clone();
    assert!(!file.may_hide_nan(&columns));
    Arc::make_mut(&mut file.statistics).columns[0].lower = None;
    assert!(file.may_hide_nan(&columns));
}

/// Writes one table to a bucket that takes long to show an upload, with a cache that keeps nothing.
struct SlowUploads {
    output: Output,
    columns: Arc<[Column]>,
    _bucket: Bucket,
}

impl SlowUploads {
    const TABLE: TableId = TableId { database: 5, oid: 16384 };

    async fn new() -> SlowUploads {
        let bucket = Bucket::new();
        let publisher = bucket.claim(1).await.unwrap();
        let mut output = publisher.draft(Lsn(10), Arc::default()).unwrap().output(Lane::Small);
        let slow =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(1), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        let limits = CacheLimits { disk_bytes: 0, memory_bytes: 1 << 20 };
        let cache = bucket.caches.path().join("none");
        output.lake = Lake::open(store, Default::default(), &cache, limits).unwrap();
        output.uploads = output.lake.uploads();
        SlowUploads { output, columns: [Column::new(1, "n", PgType::Int4)].into(), _bucket: bucket }
    }

    fn draft(&self, base: Option<Arc<Table>>) -> TableDraft {
        TableDraft::new(Self::TABLE, self.columns.clone(), base, false, BTreeMap::new())
    }

    /// Rows are named by their slots in the first block.
    async fn finish(&mut self, mut draft: TableDraft, ended: &[u16], born: &[u16]) -> Arc<Table> {
        let address = |slot: &u16| HeapAddress { block: 0, slot: *slot };
        let addresses = UInt64Array::from_iter_values(born.iter().map(|it| address(it).to_bits()));
        let values = Arc::new(Int32Array::from_iter_values(born.iter().map(|it| i32::from(*it))));
        let born = Batch::new(self.columns.clone(), vec![values], addresses).unwrap();
        let changes =
            Changes { table: Self::TABLE, ended: ended.iter().map(address).collect(), born };
        draft.apply(changes, &mut self.output).await.unwrap();
        draft.finish(Currency::Dollars, &mut self.output).await.unwrap()
    }

    /// A draft that has just merged a file with rows 1 to 3, and entered these images.
    async fn merging(&mut self, images: Vec<StripeImage>) -> TableDraft {
        let base = self.finish(self.draft(None), &[], &[1, 2, 3]).await;
        self.output.uploads.finish().await.unwrap();
        let (small, mut draft) = (base.files().cloned().collect(), self.draft(Some(base)));
        draft.compact(images, small, &mut self.output).await.unwrap();
        draft
    }
}

fn live_rows(table: &Table) -> u64 {
    table.files().map(DataFile::live_rows).sum()
}

#[tokio::test]
async fn a_merged_file_on_its_way_gives_its_rows_to_an_image() {
    let mut slow = SlowUploads::new().await;
    let imaged = slow.finish(slow.draft(None), &[], &[1, 2, 3, 4]).await;
    let files = imaged.files().map(DataFile::stored).collect();
    let image = StripeImage { table: SlowUploads::TABLE, stripe: 0, position: Lsn(10), files };
    let draft = slow.merging(vec![image]).await;
    let table = slow.finish(draft, &[], &[]).await;
    assert!(table.files().all(|file| file.is_image));
    assert_eq!(live_rows(&table), 3);
}

#[tokio::test]
async fn a_merged_file_on_its_way_loses_a_row() {
    let mut slow = SlowUploads::new().await;
    let draft = slow.merging(Vec::new()).await;
    assert_eq!(live_rows(&*slow.finish(draft, &[2], &[]).await), 2);
}

#[tokio::test]
async fn a_table_is_written_again_while_its_file_or_its_vector_is_on_its_way() {
    let mut slow = SlowUploads::new().await;
    let mut table = slow.finish(slow.draft(None), &[], &[1, 2, 3]).await;
    for ended in [1, 2] {
        table = slow.finish(slow.draft(Some(table)), &[ended], &[]).await;
    }
    assert_eq!(live_rows(&table), 1);
}
