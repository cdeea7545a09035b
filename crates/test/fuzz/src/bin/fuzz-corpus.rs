//! Moves inputs between the repository and a directory for each target, and makes new ones.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use base::Lsn;
use futures::TryStreamExt;
use fuzz::{INPUT_BYTES_MAX, SEPARATOR, TARGETS, corpus};
use object_store::{ObjectStore, ObjectStoreExt};
use pageclient::{PageClient, ReadAt};
use pageserver::archive;
use pgformat::PAGE_BYTES;
use pgformat::heap::HeapPage;
use pgformat::page::{Page, PageBytes};
use pgformat::record::Record;
use pgformat::wal::Scanner;
use testkit::Cluster;
use testkit::still::Still;
use testkit::workload::Workload;

/// Of each target's inputs, the repository keeps the smallest that fit in this.
const KEPT_BYTES_MAX: usize = 512 << 10;
const RECORDS_PER_OPERATION: usize = 4;
const FEED_ROWS_MAX: usize = 9;
const START_AFRESH: &str = "DROP SCHEMA public CASCADE; CREATE SCHEMA public";
const ZSTD_MAGIC: &[u8] = b"\x28\xB5\x2F\xFD";

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [command, root] = &arguments[..] else { bail!("usage: fuzz-corpus unpack|seed|pack DIR") };
    let root = Root(root.into());
    match &command[..] {
        "seed" => return seed(&root).await,
        "unpack" => {
            for (target, _) in TARGETS {
                fs::create_dir_all(root.0.join(target))?;
                for input in corpus::read(target).unwrap_or_default() {
                    root.add(target, &[&input])?;
                }
            }
        }
        "pack" => TARGETS.iter().try_for_each(|(target, _)| pack(target, &root.0.join(target)))?,
        other => bail!("{other} is not a command"),
    }
    Ok(())
}

struct Root(PathBuf);

impl Root {
    fn add(&self, target: &str, parts: &[&[u8]]) -> Result<()> {
        let input = parts.join(SEPARATOR);
        if input.len() <= INPUT_BYTES_MAX {
            fs::write(self.0.join(format!("{target}/{:08x}", crc32c::crc32c(&input))), input)?;
        }
        Ok(())
    }
}

fn pack(target: &str, dir: &Path) -> Result<()> {
    let files = fs::read_dir(dir)?.map(|file| fs::read(file?.path()));
    let mut inputs = files.collect::<Result<Vec<_>, _>>()?;
    inputs.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    let mut bytes = 0;
    inputs.retain(|input| {
        bytes += input.len();
        bytes <= KEPT_BYTES_MAX
    });
    corpus::write(target, &inputs)
}

/// Takes inputs from a real cluster, so that fuzzing starts from the formats as they are today.
async fn seed(root: &Root) -> Result<()> {
    fuzz::MEMORY.set_limit(usize::MAX).expect("the limit grows");
    root.add("log", &[&[0, 9, 50], &[0, 0, 0], &[1; 300], &[2; 9000], &[]])?;
    root.add("layer", &[&[1, 0, 0, 0, 0, 0], &[0; 52]])?;
    root.add("analytic", &[b"n,,n=,r=a", b"c=biws,r=abg==,p=AAAA"])?;
    seed_gateway(root)?;
    let cluster = Cluster::start_with(&["--shards", "1"]).await;
    let start = cluster.position().await;
    cluster.psql(include_str!("../../../../tidemark/tests/exactness/values.sql")).await;
    let still = Still::take(&cluster, cluster.position().await).await;
    seed_tables(root, &still)?;
    seed_feed(root, &cluster, still.at).await?;
    cluster.psql(START_AFRESH).await;
    cluster.psql(include_str!("../../../../tidemark/tests/exactness/views.sql")).await;
    let trees = "SELECT ev_action FROM pg_rewrite WHERE oid >= 16384";
    cluster.psql(trees).await.lines().try_for_each(|tree| root.add("view", &[tree.as_bytes()]))?;

    cluster.psql(START_AFRESH).await;
    let mut workload = Workload::start(&cluster).await;
    workload.wait_for_rounds(1).await;
    workload.stop().await;
    let end = cluster.position().await;
    testkit::run(&mut cluster.command(&["checkpoint"])).await;
    let store = node::bucket::open(&cluster.config().store)?;
    seed_log(root, &cluster, &*store, start..end).await?;
    seed_safekeeper(root, &cluster)?;
    seed_bucket(root, &*store).await
}

/// A login, a statement that is parsed on one backend, and its use on the next.
fn seed_gateway(root: &Root) -> Result<()> {
    let message = |kind: u8, body: &[u8]| {
        [&[kind][..], &(4 + body.len() as u32).to_be_bytes(), body].concat()
    };
    let section =
        |tag: u8, body: &[u8]| [&[tag][..], &(body.len() as u32).to_be_bytes(), body].concat();
    let sections = [
        section(b'I', &[&[0; 17][..], b"user\0a\0"].concat()),
        section(b'B', &[1]),
        section(b'L', &[7; 8]),
        section(b'S', b"a\0b\0"),
        section(b'D', &[7; 20]),
        section(b'N', &[&[0, 0, 0, 1][..], &[7; 16], b"name\0"].concat()),
    ];
    let ready = |taken: u64| {
        let report = [&taken.to_be_bytes()[..], &[2, 1], &sections.concat()].concat();
        [message(b'~', &report), message(b'Z', b"I")].concat()
    };
    let opening = [&b"\0\0\0\x10\0\x03\0\0user\0a\0\0"[..], &message(b'p', b"proof")].concat();
    let requests = [message(b'R', b"\0\0TMrandom"), message(b'R', b"\0\0\0\x0a")].concat();
    let greeting = [requests, message(b'K', &[1; 8]), ready(0)].concat();
    let (parse, bind) = (message(b'P', b"\0SELECT\0\0\0"), message(b'B', &[0; 8]));
    root.add("gateway", &[&opening, &greeting, &parse, &ready(2), &bind, &ready(5)])
}

async fn seed_feed(root: &Root, cluster: &Cluster, at: Lsn) -> Result<()> {
    let (from, scope) = Default::default();
    let request = feed::Request { from, to: ReadAt::exactly(at), scope };
    let mut diff = feed::FeedClient::new(&cluster.config()).diff(request).await?;
    while let Some(changes) = diff.next().await? {
        let born = changes.born.slice(0, changes.born.len().min(FEED_ROWS_MAX));
        for (column, values) in born.columns.iter().zip(born.values.columns()) {
            let columns = [column.clone()].into();
            let one = rows::Batch::new(columns, vec![values.clone()], born.addresses.clone())?;
            root.add("arrow", &[&postcard::to_stdvec(column)?, &feed::born::encode(&one)?])?;
        }
    }
    Ok(())
}

fn seed_safekeeper(root: &Root, cluster: &Cluster) -> Result<()> {
    for member in cluster.config().with_role(node::Role::Safekeeper) {
        let [control, progress] =
            ["control", "progress"].map(|file| fs::read(cluster.node_dir(&member.name).join(file)));
        // A value follows a format and a length. What follows it in turn is ignored.
        root.add("safekeeper", &[&control?[8..], &progress?[8..], &[0; 64]])?;
    }
    Ok(())
}

/// Without its free space.
fn halves(page: &PageBytes) -> [&[u8]; 2] {
    let free = Page::new(page).map_or(0..PAGE_BYTES, |page| page.free_space());
    [&page[..free.start], &page[free.end..]]
}

fn seed_tables(root: &Root, still: &Still) -> Result<()> {
    for pages in still.files.values() {
        let Some(page) = pages.last() else { continue };
        root.add("page", &halves(page))?;
        root.add("skeleton", &[&[], &zstd::decode_all(&skeleton::pack_pages(&[*page])?[..])?])?;
    }
    for table in still.catalog.tables_with_rows() {
        let images = still.image(table);
        for skeleton in images.heap.iter().chain(&images.toast) {
            let bytes = images.get(&skeleton.sections()[0].extents);
            let (index, bones) = (postcard::to_stdvec(skeleton)?, zstd::decode_all(&bytes[0][..])?);
            let data = bytes[1..].iter().map(|it| &it[..]);
            root.add("skeleton", &Vec::from_iter([&index[..], &bones].into_iter().chain(data)))?;
        }
        let Some(page) = table.file().and_then(|file| still.files[&file].first()) else { continue };
        let page = HeapPage::new(page)?;
        for tuple in (1..=page.slots()).filter_map(|slot| page.tuple(slot).ok()?) {
            let mut attributes = tuple.attributes();
            for column in table.columns.iter().take(4) {
                let Ok(Some(datum)) = attributes.read(column.stored().layout) else { continue };
                let Ok(contents) = datum.inline() else { continue };
                root.add("datum", &[&postcard::to_stdvec(column.stored())?, &contents])?;
                let Ok(value) = column.stored().value(&contents) else { continue };
                let Ok(text) = types::text::to_string(&value, &column.pg_type, &types::Zone::utc())
                else {
                    continue;
                };
                let oid = (column.pg_type.oid() as u16).to_be_bytes();
                root.add("parameter", &[&[&oid[..], &[0], text.as_bytes()].concat()])?;
            }
        }
    }
    Ok(())
}

async fn seed_log(
    root: &Root,
    cluster: &Cluster,
    store: &dyn ObjectStore,
    range: Range<Lsn>,
) -> Result<()> {
    let pages = PageClient::new(&cluster.config());
    let boot = pages.boot_state(range.start).await?;
    root.add("manifest", &[&postcard::to_stdvec(&(boot.log_end, &boot.state, [0u8; 2]))?])?;
    let mut scanner = Scanner::new(boot.state.cluster_id(), boot.log_end);
    let mut seen = HashMap::<_, usize>::new();
    let mut log = std::pin::pin!(archive::read(store, boot.log_end.end..range.end).await?);
    while let Some(bytes) = log.try_next().await? {
        let mut rest = &bytes[..];
        while let Some(raw) = scanner.next(&mut rest)? {
            let record = Record::parse(&raw)?;
            let count = seen.entry((record.rmgr, record.info, record.blocks().len())).or_default();
            *count += 1;
            if *count > RECORDS_PER_OPERATION {
                continue;
            }
            let mut before = BTreeMap::from([(None, [0; PAGE_BYTES])]);
            for block in record.blocks() {
                let at = ReadAt::exactly(record.start);
                if let Ok(found) = pages.pages(block.page.relation, block.page.block, 1, at).await {
                    before.insert(Some(block.id), found[0][..].try_into()?);
                }
            }
            for [front, back] in before.values().map(halves) {
                root.add("redo", &[front, back, raw.bytes])?;
            }
        }
    }
    Ok(())
}

/// The lake's records are zstd frames inside its objects.
async fn seed_bucket(root: &Root, store: &dyn ObjectStore) -> Result<()> {
    for object in store.list(None).try_collect::<Vec<_>>().await? {
        let bytes = store.get(&object.location).await?.bytes().await?;
        let key = object.location.as_ref();
        if key.ends_with("manifest") {
            let plain = pageserver::fuzz::unsealed(&bytes)?;
            root.add("manifest", &[&plain])?;
            let [root_with_list, list] = pageserver::fuzz::listed(&plain)?;
            root.add("manifest", &[&root_with_list, &list])?;
        } else if key.starts_with("lake/") {
            let last_frames = memchr::memmem::rfind_iter(&bytes, ZSTD_MAGIC).take(2);
            for frame in last_frames.map(|start| &bytes[start..]) {
                let mut plain = Vec::new();
                let _ = std::io::copy(&mut zstd::Decoder::new(frame)?.single_frame(), &mut plain);
                root.add("cut", &[&plain])?;
            }
        }
    }
    Ok(())
}
