//! Any page that PostgreSQL writes is taken apart and put together to the same bytes, and little of
//! it is stored beside the Parquet.

use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapPage, clear_free_space};
use pgformat::page::PageBytes;
use rand::seq::IndexedRandom;
use rows::Table;
use testkit::Cluster;
use testkit::still::{Images, Still};

use crate::churn::{self, Churn};
use crate::scale;

/// Autovacuum would change the primary's pages after the position.
async fn start() -> Cluster {
    let cluster = Cluster::start_with(&["--shards", "1"]).await;
    cluster.psql("ALTER SYSTEM SET autovacuum = off; SELECT pg_reload_conf()").await;
    cluster
}

fn table<'a>(still: &'a Still, name: &str) -> &'a Table {
    still.catalog.database("postgres").unwrap().table("public", name).expect(name)
}

fn assert_rebuilt(still: &Still, table: &Table, images: &Images) {
    for (file, skeletons) in [(table.file(), &images.heap), (table.toast_file(), &images.toast)] {
        let mut pages = file.map_or(Vec::new(), |file| still.files[&file].clone());
        pages.iter_mut().for_each(clear_free_space);
        assert!(images.rebuild(skeletons).unwrap() == pages, "{} is another", table.name);
    }
}

fn assert_all_rebuilt(still: &Still) {
    for table in still.catalog.tables_with_rows() {
        assert_rebuilt(still, table, &still.image(table));
    }
}

/// The tables as the primary has them in its buffers. Unlike a pageserver's pages these have hint
/// bits, command ids and litter in their free space. Nothing may be writing.
async fn as_on_the_primary(cluster: &Cluster) -> Still {
    cluster.psql("CREATE EXTENSION IF NOT EXISTS pageinspect").await;
    let mut still = Still::take(cluster, cluster.position().await).await;
    let (client, catalog) = (cluster.connect().await, still.catalog.clone());
    let query = "SELECT get_raw_page(name::text, block) FROM pg_filenode_relation(0, $1) name,
        generate_series(0, pg_relation_size(name) / 8192 - 1) block ORDER BY block";
    for table in catalog.database("postgres").unwrap().tables.values() {
        for file in table.file().into_iter().chain(table.toast_file()) {
            let rows = client.query(query, &[&file.number]).await.unwrap();
            let pages = rows.iter().map(|row| PageBytes::try_from(row.get::<_, &[u8]>(0)).unwrap());
            still.files.insert(file, pages.collect());
        }
    }
    still
}

async fn pages_of_random_work(grammar: &'static str, sessions: usize) {
    let cluster = Cluster::start_with(&["--shards", "1"]).await;
    let churn = Churn::start(&cluster, grammar, sessions).await;
    churn.wait_for_rounds(2 * scale()).await;
    let inside_transactions = churn.stop().await;
    let mut positions: Vec<_> =
        inside_transactions.choose_multiple(&mut rand::rng(), 8 * scale()).copied().collect();
    positions.sort();

    let mut earlier: Option<Still> = None;
    for position in positions {
        let still = Still::take(&cluster, position).await;
        assert_all_rebuilt(&still);
        // Chunks may be imaged long after their table.
        for now in still.catalog.tables_with_rows() {
            let Some(earlier) = &earlier else { break };
            let Some(then) = earlier.catalog.table(now.id).filter(|it| it.file().is_some()) else {
                continue;
            };
            let mut images = earlier.image_heap(then);
            still.image_toast(now, &mut images);
            let mut pages = now.toast_file().map_or(Vec::new(), |file| still.files[&file].clone());
            pages.iter_mut().for_each(clear_free_space);
            assert!(images.rebuild(&images.toast).unwrap() == pages, "{} is another", now.name);
        }
        earlier = Some(still);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_random_writes() {
    pages_of_random_work(churn::ROWS, 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_random_schema_changes() {
    pages_of_random_work(churn::SCHEMAS, 3).await;
}

async fn pages_of_scripts(scripts: impl IntoIterator<Item = &str>) {
    let cluster = start().await;
    for script in scripts {
        cluster.psql(script).await;
        assert_all_rebuilt(&Still::take(&cluster, cluster.position().await).await);
    }
    assert_all_rebuilt(&as_on_the_primary(&cluster).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_every_type() {
    pages_of_scripts([include_str!("values.sql")]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_after_each_schema_change() {
    pages_of_scripts(include_str!("changes.sql").split("\n\n")).await;
}

/// Rebuilding is right even if every value is kept twice. This is the test that none is.
#[tokio::test(flavor = "multi_thread")]
async fn values_are_stored_once() {
    let cluster = start().await;
    cluster.psql(include_str!("once.sql")).await;
    let still = as_on_the_primary(&cluster).await;
    for table in still.catalog.tables_with_rows() {
        let images = still.image(table);
        assert_rebuilt(&still, table, &images);
        let files = table.file().into_iter().chain(table.toast_file());
        let pages: Vec<_> = files.flat_map(|file| &still.files[&file]).collect();
        let slots: usize = pages.iter().map(|it| HeapPage::new(it).unwrap().slots() as usize).sum();
        let beside = images.bytes("skeleton") + images.bytes("toast");
        let (name, parquet) = (&table.name, images.bytes("parquet"));
        let sizes = format!("{name}: {beside} beside {parquet} of {}", pages.len() * PAGE_BYTES);
        assert!(beside < 1000 + 16 * pages.len() + 2 * slots, "{sizes}");
    }

    let mut images = still.image(table(&still, "by_pglz"));
    damage_is_named(&mut images);
}

fn damage_is_named(images: &mut Images) {
    let sections = images.heap.iter().chain(&images.toast).flat_map(|it| it.sections());
    let extents: Vec<_> = sections.flat_map(|section| section.extents.clone()).collect();
    let blamed = |images: &Images| {
        images
            .rebuild(&images.heap)
            .and_then(|_| images.rebuild(&images.toast))
            .err()
            .map(|it| it.key)
    };
    for extent in extents {
        let whole = images.objects.remove(&extent.key).unwrap();
        assert_eq!(blamed(images), Some(extent.key.clone()));
        let mut flipped = whole.to_vec();
        flipped[rand::random_range(extent.range()) as usize] ^= 1 << rand::random_range(0..8);
        images.objects.insert(extent.key.clone(), flipped.into());
        assert_eq!(blamed(images), Some(extent.key.clone()));
        images.objects.insert(extent.key, whole);
    }
}
