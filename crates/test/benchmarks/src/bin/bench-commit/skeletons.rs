//! What a table's pages become in the bucket, and how fast one core makes and rebuilds that.

use anyhow::Result;
use nix::time::{ClockId, clock_gettime};
use pgformat::PAGE_BYTES;
use pgformat::catalog::FIRST_USER_OID;
use pgformat::heap::HeapPage;
use testkit::Cluster;
use testkit::still::Still;

use crate::workload::Database;
use crate::{Options, cores, spread, start_cluster};

/// Tables that Parquet cannot make smaller, or whose values must be compressed again. The last is
/// rewritten in random order, so that the chunks on one page belong to rows from all over.
const AWKWARD: &str = "
    DROP TABLE booking, price, sailing, customer;
    CREATE FUNCTION noise(bytes int) RETURNS bytea LANGUAGE sql AS $$
        SELECT string_agg(sha512(random()::text::bytea), '') FROM generate_series(1, bytes / 64) $$;
    CREATE FUNCTION prose(words int) RETURNS text LANGUAGE sql AS $$
        SELECT string_agg(left(md5(floor(random() * 60)::text), 9), ' ') FROM generate_series(1, words) $$;
    CREATE TABLE random_in_line AS SELECT n, noise(128) FROM generate_series(1, 200000) n;
    CREATE TABLE random_out_of_line AS SELECT n, noise(8192) FROM generate_series(1, 8000) n;
    CREATE TABLE by_pglz AS SELECT n, prose(2000) FROM generate_series(1, 2000) n;
    CREATE TABLE by_lz4 (n int, prose text COMPRESSION lz4);
    INSERT INTO by_lz4 SELECT n, prose || '' FROM by_pglz;
    CREATE TABLE documents AS SELECT n, jsonb_build_object('id', n, 'price', random(), 'tags', ARRAY[prose(1), prose(2)])
        FROM generate_series(1, 100000) n;
    CREATE TABLE scattered (n int PRIMARY KEY, value bytea) WITH (fillfactor = 40);
    INSERT INTO scattered SELECT n FROM generate_series(1, 24000) n;
    DO $$ DECLARE k int; BEGIN FOR k IN SELECT n FROM scattered ORDER BY random() LOOP
        UPDATE scattered SET value = noise(8192) WHERE n = k;
    END LOOP; END $$;
    VACUUM scattered";

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--shards", "1", "--replicas", "1"]).await;
    let url = cluster.url();
    let database = Database::create(options, &url, options.bookings).await?;
    let mut table = vec![format!(
        "{:20}{:>10}{:>10}{:>12}{:>13}{:>9}{:>10}  MB of pages a CPU-second: apart, together",
        "Images", "tuples", "pages MB", "Parquet MB", "skeleton MB", "of pages", "a tuple"
    )];
    table.extend(tables("As loaded:", &cluster, options).await);
    let load = database.mix(cores(), Some(options.rate()), options.run_time());
    let transactions: u64 = load.run(&url).await?.acknowledged.iter().sum();
    table.extend(tables(&format!("After {transactions} transactions:"), &cluster, options).await);
    cluster.psql(AWKWARD).await;
    table.extend(tables("Awkward values:", &cluster, options).await);
    Ok(table)
}

async fn tables(title: &str, cluster: &Cluster, options: &Options) -> Vec<String> {
    let still = Still::take(cluster, cluster.position().await).await;
    let mut lines = vec![title.to_owned()];
    for table in still.catalog.tables_with_rows() {
        let heap = &still.files[&table.file().expect("it has rows")];
        let pages = heap.len() + table.toast_file().map_or(0, |file| still.files[&file].len());
        let megabytes = (pages * PAGE_BYTES) as f64 / 1e6;
        let tuples = |page| {
            let page = HeapPage::new(page).expect("a heap page");
            (1..=page.slots()).filter(|&slot| matches!(page.tuple(slot), Ok(Some(_)))).count()
        };
        let tuples: usize = heap.iter().map(tuples).sum();

        let (mut apart, mut together, mut sizes) = (Vec::new(), Vec::new(), (0, 0));
        for _ in 0..options.runs {
            let (images, seconds) = cpu_seconds(|| still.image(table));
            apart.push(megabytes / seconds);
            let rebuild =
                || [&images.heap, &images.toast].map(|it| images.rebuild(it).expect("pages"));
            together.push(megabytes / cpu_seconds(rebuild).1);
            sizes = (images.bytes("parquet"), images.bytes("skeleton") + images.bytes("toast"));
        }
        let (parquet, skeleton) = (sizes.0 as f64 / 1e6, sizes.1 as f64 / 1e6);
        lines.push(format!(
            "  {:18}{tuples:10}{megabytes:10.1}{parquet:12.2}{skeleton:13.3}{:8.2}%{:8.2} B  {}, {}",
            table.name,
            100.0 * skeleton / megabytes,
            sizes.1 as f64 / tuples as f64,
            spread(&apart, 0),
            spread(&together, 0),
        ));
    }
    lines.push(indexes(&still));
    lines
}

/// All of the users' indexes, in runs of pages as long as those of an image.
fn indexes(still: &Still) -> String {
    let tables = still.catalog.tables_with_rows();
    let heaps: Vec<_> = tables.flat_map(|it| [it.file(), it.toast_file()]).flatten().collect();
    let files = still
        .files
        .iter()
        .filter(|(file, _)| file.number >= FIRST_USER_OID && !heaps.contains(file));
    let runs: Vec<_> = files.flat_map(|(_, pages)| pages.chunks(2048)).collect();
    let megabytes = runs.iter().map(|run| size_of_val(*run)).sum::<usize>() as f64 / 1e6;
    let pack =
        || Vec::from_iter(runs.iter().map(|run| skeleton::pack_pages(run).expect("it packs")));
    let (packed, apart) = cpu_seconds(pack);
    let (_, together) = cpu_seconds(|| packed.iter().all(|it| skeleton::unpack_pages(it).is_ok()));
    let packed = packed.iter().map(Vec::len).sum::<usize>() as f64 / 1e6;
    let (apart, together) = (megabytes / apart, megabytes / together);
    format!(
        "  indexes: {megabytes:.1} MB of pages, packed {packed:.2} MB; {apart:.0}, {together:.0}"
    )
}

/// Of this thread, so that a busy machine matters little.
fn cpu_seconds<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock");
    let (before, outcome) = (now(), work());
    (outcome, std::time::Duration::from(now() - before).as_secs_f64())
}
