//! Two replicas flush, merge, image, publish, expire, crash, and are split and restored at random, and
//! every page at every retained position is compared with a model that simply keeps every state.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use base::{ClusterId, Lsn};
use pageclient::{Error, PAGE_BYTES, STRIPE_BLOCKS, Stripe};
use pgformat::record::{Record, Rmgr};
use pgformat::redo::Splitter;
use pgformat::relation::{DEFAULT_TABLESPACE, Fork, PageId, RelFile, RelFork};
use pgformat::state::RelationEvent;
use pgformat::wal::RawRecord;
use proptest::prelude::*;

use crate::disk::{Disk, Owner};
use crate::layer::{self, Entry, EntryKind, Key, Layer, LayerKind, Span};
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Generation, Manifest, Published};
use crate::memtable::{MemTable, Records};
use crate::merging::{self, Policy};
use crate::read::{ReadError, Reader, View};
use crate::relations::{RelationChange, Relations};
use crate::split::Split;
use crate::{imaging, retention};

const DATABASES: [u32; 3] = [1, 2, 3];
const BLOCKS: [u32; 5] = [0, 2, STRIPE_BLOCKS / 2, STRIPE_BLOCKS, STRIPE_BLOCKS + 1];

/// A change writes its position into one of a page's slots, so any that is lost or misplaced shows.
const SLOTS: usize = 16;
const SLOTS_OFFSET: usize = 64;
type Slots = [u64; SLOTS];

/// An entry has some 60 bytes. With the first, few shares are heavy, and with the second most.
const POLICIES: [Policy; 2] = [
    Policy { width: 2, heavy_bytes: 2000, dense_bytes: 2000, waste_bytes: 100, file_bytes: 200 },
    Policy { width: 2, heavy_bytes: 120, dense_bytes: 130, waste_bytes: 100, file_bytes: 1000 },
];

#[derive(Clone, Debug)]
enum Step {
    Write(PageId, usize),
    Event(RelationEvent),
    Flush(usize),
    Merge(usize),
    /// Images the candidates whose bit is set, so many positions before the layers' end.
    Image(usize, u32, u64),
    /// Publishes, letting all but so many positions expire.
    Publish(usize, u64),
    Adopt(usize),
    /// Takes the steps of merging by key whose bit is set.
    MergeByKey(usize, u32),
    /// Loses all that is not published.
    Crash(usize),
    /// Gives up so many published positions, and all later ones.
    Restore(u64),
    /// This replica gives up half of its stripes, and the other does when it adopts that.
    Split(usize),
    /// The two become the replicas of the shard that takes that half.
    BecomeChild,
}

fn forks() -> Vec<RelFork> {
    let forks = |database| {
        [Fork::Main, Fork::Visibility].map(|it| RelFile { database, number: 9 }.fork(it))
    };
    DATABASES.into_iter().flat_map(forks).collect()
}

fn step() -> impl Strategy<Value = Step> {
    let (fork, block) = (|| prop::sample::select(forks()), || prop::sample::select(&BLOCKS[..]));
    let (database, replica) = (|| prop::sample::select(&DATABASES[..]), || 0..2usize);
    let copy = (database(), database()).prop_filter("onto itself", |(from, to)| from != to);
    prop_oneof![
        24 => (fork(), block(), 0..SLOTS).prop_map(|(fork, block, slot)| Step::Write(fork.page(block), slot)),
        2 => (fork(), block()).prop_map(|(fork, blocks)| Step::Event(RelationEvent::Truncate { fork, blocks })),
        1 => fork().prop_map(|fork| Step::Event(RelationEvent::Create(fork))),
        1 => fork().prop_map(|fork| Step::Event(RelationEvent::Drop(fork.file))),
        1 => copy.prop_map(|(from, to)| Step::Event(RelationEvent::CopyDatabase { from, to })),
        6 => replica().prop_map(Step::Flush),
        1 => replica().prop_map(Step::Merge),
        3 => (replica(), prop_oneof![Just(u32::MAX), any::<u32>()], 0..8u64).prop_map(|(it, bits, back)| Step::Image(it, bits, back)),
        4 => (replica(), 0..20u64).prop_map(|(it, kept)| Step::Publish(it, kept)),
        1 => replica().prop_map(Step::Adopt),
        6 => (replica(), prop_oneof![Just(u32::MAX), any::<u32>()]).prop_map(|(it, bits)| Step::MergeByKey(it, bits)),
        1 => replica().prop_map(Step::Crash),
        1 => (0..20u64).prop_map(Step::Restore),
    ]
}

#[derive(Clone, Default)]
struct Model(BTreeMap<RelFork, BTreeMap<u32, Slots>>);

impl Model {
    fn apply(&mut self, event: RelationEvent) {
        match event {
            RelationEvent::Create(fork) => drop(self.0.entry(fork).or_default()),
            RelationEvent::Truncate { fork, blocks } => {
                self.0.get_mut(&fork).into_iter().for_each(|pages| drop(pages.split_off(&blocks)))
            }
            RelationEvent::Drop(file) => self.0.retain(|fork, _| fork.file != file),
            RelationEvent::DropDatabase(oid) => self.0.retain(|fork, _| fork.file.database != oid),
            RelationEvent::CopyDatabase { from, to } => {
                self.apply(RelationEvent::DropDatabase(to));
                for (fork, pages) in
                    self.0.clone().into_iter().filter(|(it, _)| it.file.database == from)
                {
                    self.0.insert(RelFile { database: to, ..fork.file }.fork(fork.fork), pages);
                }
            }
        }
    }

    fn page(&self, page: PageId) -> Option<Slots> {
        let slots = self.0.get(&page.relation).and_then(|pages| pages.get(&page.block));
        let exists = self.0.keys().any(|fork| fork.file == page.relation.file);
        exists.then(|| slots.copied().unwrap_or_default())
    }
}

struct Replica {
    catalog: Catalog,
    /// The last that was made, from which the next is.
    map: RefCell<Arc<LayerMap>>,
    table: Arc<MemTable>,
    relations: Relations,
}

impl Replica {
    fn from_bucket(manifest: &Arc<Manifest>) -> Replica {
        Replica {
            catalog: Catalog { manifest: manifest.clone(), own: Vec::new() },
            map: RefCell::default(),
            table: Arc::new(MemTable::new(manifest.position)),
            relations: Relations::default(),
        }
    }

    fn ingest(&mut self, change: &RelationChange, write: Option<(PageId, usize)>, lsn: Lsn) {
        self.relations.apply(change, lsn);
        if lsn <= self.table.start {
            return;
        }
        let mut records = Records::default();
        if let Some((page, slot)) = write.filter(|it| holds(&self.catalog)(Stripe::of(it.0))) {
            let (key, bytes) = (Key { page, lsn }, &change_bytes(page, slot, lsn));
            records.add(Entry { key, kind: EntryKind::Modify, bytes });
        }
        self.table.append(&mut records, lsn, &mut Vec::new());
    }
}

/// The replicas share a disk, which stands in for the bucket too.
struct World {
    disk: Disk,
    replicas: [Replica; 2],
    manifest: Arc<Manifest>,
    /// By position.
    history: Vec<Model>,
    /// The record that ends at each position after the first.
    log: Vec<(RelationChange, Option<(PageId, usize)>)>,
    policy: Policy,
}

impl World {
    fn new(dir: &std::path::Path, policy: Policy) -> World {
        let disk = Disk::open(dir, Owner { cluster: ClusterId(1), shard: 0, shards: 1 }, u64::MAX)
            .unwrap()
            .with_outlines(u64::MAX);
        let genesis =
            snapshot(&disk, Span { start: Lsn(0), end: Lsn(0), ended_by: SystemTime::now() });
        let layers = vec![Published { generation: Generation(1), layer: genesis }];
        let manifest = Arc::new(Manifest { layers, shards: 1, ..Manifest::default() });
        let replicas = [(); 2].map(|()| Replica::from_bucket(&manifest));
        World { disk, replicas, manifest, history: vec![Model::default()], log: Vec::new(), policy }
    }

    fn applied(&self) -> Lsn {
        Lsn(self.history.len() as u64 - 1)
    }

    fn view(&self, replica: usize) -> View {
        let Replica { catalog, map, table, relations } = &self.replicas[replica];
        let layers = Arc::new(map.borrow().with(catalog.clone()));
        map.replace(layers.clone());
        let lifetimes = relations.lifetimes.clone();
        View { applied: self.applied(), tables: [table.clone()].into(), layers, lifetimes }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Write(page, slot) => {
                let extend = RelationChange::Extend { fork: page.relation, blocks: page.block + 1 };
                self.record(extend, Some((page, slot)))
            }
            Step::Event(event) => self.record(RelationChange::Event(event), None),
            Step::Flush(replica) => self.flush(replica),
            Step::Merge(replica) => self.merge(replica),
            Step::Image(replica, bits, back) => self.image(replica, bits, back),
            Step::Publish(replica, kept) => self.publish(replica, kept),
            Step::Adopt(replica) => self.replicas[replica].catalog.adopt(self.manifest.clone()),
            Step::MergeByKey(replica, bits) => drop(self.merge_by_key(replica, bits)),
            Step::Crash(replica) => self.crash(replica),
            Step::Restore(back) => self.restore(back),
            Step::Split(replica) => {
                self.manifest = self.manifest.narrowed(&in_two(), 0).into();
                self.take(Step::Adopt(replica));
            }
            Step::BecomeChild => {
                let child = self.manifest.for_child(&in_two(), 1, &Manifest::default());
                self.manifest = child.unwrap().into();
                (0..2).for_each(|replica| self.crash(replica));
            }
        }
    }

    /// Also on a replica that has been deposed, and does not know. Says how many steps were due.
    fn merge_by_key(&mut self, replica: usize, bits: u32) -> usize {
        let steps = merging::plan(&self.view(replica), self.policy);
        for (_, step) in (0..).zip(&steps).filter(|(bit, _)| bits.rotate_right(*bit) & 1 == 1) {
            let view = self.view(replica);
            let pages =
                *step.stripes[0].pages().start()..=*step.stripes.last().unwrap().pages().end();
            let by_range = view.layers.layers().filter(|it| it.kind.has_changes()).step_by(2);
            let fetched = by_range.map(|layer| {
                let object = self.disk.object(layer).unwrap();
                let index = layer::Index::from_tail(layer, object.clone()).unwrap();
                let range = index.range_of(&pages);
                let bytes = object[range.start as usize..range.end as usize].to_vec();
                (layer.id, Arc::new(index.slice(layer, &pages, bytes).unwrap()))
            });
            let merged = merging::write(&self.disk, &view, step, &fetched.collect()).unwrap();
            self.replicas[replica].catalog.add(admit(&self.disk, merged));
        }
        steps.len()
    }

    fn crash(&mut self, replica: usize) {
        self.replicas[replica] = Replica::from_bucket(&self.manifest);
        for (lsn, (change, write)) in (1..).map(Lsn).zip(&self.log) {
            self.replicas[replica].ingest(change, *write, lsn);
        }
    }

    fn restore(&mut self, back: u64) {
        let limit = Lsn(self.manifest.position.0.saturating_sub(back)).max(self.manifest.oldest());
        Arc::make_mut(&mut self.manifest).rewind(limit);
        self.log.truncate(limit.0 as usize);
        self.history.truncate(limit.0 as usize + 1);
        (0..2).for_each(|replica| self.crash(replica));
    }

    fn record(&mut self, change: RelationChange, write: Option<(PageId, usize)>) {
        let lsn = self.applied() + 1;
        let mut model = self.history.last().unwrap().clone();
        self.replicas.iter_mut().for_each(|replica| replica.ingest(&change, write, lsn));
        self.log.push((change.clone(), write));
        if let RelationChange::Event(event) = change {
            model.apply(event);
        }
        if let Some((page, slot)) = write {
            model.0.entry(page.relation).or_default().entry(page.block).or_default()[slot] = lsn.0;
        }
        self.history.push(model);
    }

    fn flush(&mut self, replica: usize) {
        let oldest = self.view(replica).layers.oldest();
        let Replica { catalog, table, relations, .. } = &mut self.replicas[replica];
        let span = table.span();
        if span.start < span.end {
            let mut writer = self.disk.create_layer().unwrap();
            table.write_to(&mut writer).unwrap();
            catalog.add(admit(&self.disk, writer.finish(LayerKind::Changes, span).unwrap()));
            *table = Arc::new(table.successor());
            relations.lifetimes.forget_before(oldest);
        }
    }

    fn merge(&mut self, replica: usize) {
        let inputs: Vec<_> = self.view(replica).layers.own_changes().cloned().collect();
        let [first, .., last] = &inputs[..] else { return };
        let readers: Vec<_> =
            inputs.iter().map(|it| self.disk.reader(it).unwrap().unwrap()).collect();
        let mut writer = self.disk.create_layer().unwrap();
        layer::merge::<ReadError>(&readers, &mut writer).unwrap();
        let merged =
            writer.finish(LayerKind::Changes, Span { start: first.span.start, ..last.span });
        self.replicas[replica].catalog.replace(&inputs, admit(&self.disk, merged.unwrap()));
    }

    fn image(&mut self, replica: usize, bits: u32, back: u64) {
        let view = self.view(replica);
        let mut candidates =
            imaging::candidates(&view.layers, &view.lifetimes, holds(&view.layers.catalog));
        candidates.sort_by_key(|candidate| candidate.stripe);
        let chosen = (0..).zip(candidates).filter(|(bit, _)| bits >> bit & 1 == 1);
        let mut chosen: Vec<_> = chosen.map(|(_, candidate)| candidate).collect();
        let (reader, tip) = (&mut Reader::new(&view, &self.disk), view.layers.tip().unwrap());
        let end = Lsn(tip.end.0.saturating_sub(back)).max(view.layers.oldest());
        let at = Span { start: end, end, ..tip };
        // As for a table's image at a cut: the stripe was there, and has no later image.
        chosen.retain(|it| {
            let origin = view.lifetimes.stripe_origin(it.stripe, tip.end);
            let image = view.layers.stripe(it.stripe).and_then(|it| it.image(end + 1, tip.end));
            origin.is_some_and(|origin| origin.since <= end) && image.is_none()
        });
        for batch in imaging::batches(chosen) {
            for image in imaging::write_images(&self.disk, reader, &batch, at).unwrap() {
                self.replicas[replica].catalog.add(admit(&self.disk, image));
            }
        }
    }

    fn publish(&mut self, replica: usize, kept: u64) {
        if self.replicas[replica].catalog.manifest != self.manifest {
            self.take(Step::Adopt(replica));
        }
        let View { layers, lifetimes, .. } = self.view(replica);
        let published = layers.with(Catalog { manifest: self.manifest.clone(), own: Vec::new() });
        // Some merged layers have not been read back yet.
        let unread =
            published.merged.iter().skip(kept as usize % 4).step_by(3).filter(|_| kept > 0);
        let unread = Vec::from_iter(unread.map(|layer| layer.id));
        let thinned = merging::thinned(&published, &lifetimes, |id| !unread.contains(&id));
        self.replicas[replica].catalog.manifest = thinned.into();
        let tip = layers.tip().unwrap();
        if layers.snapshots.last().unwrap().span.end < tip.end {
            self.replicas[replica].catalog.add(snapshot(&self.disk, tip));
        }
        let View { layers, lifetimes, .. } = self.view(replica);
        let held = Lsn(tip.end.0.saturating_sub(kept));
        let oldest = retention::oldest_position(&layers, &lifetimes, held, holds(&layers.catalog));
        let needed = retention::needed_layers(&layers, &lifetimes, oldest);
        let layers = layers.layers().filter(|layer| needed.contains(&layer.id));
        let layers =
            layers.map(|it| Published { generation: Generation(1), layer: it.clone() }).collect();
        self.manifest =
            Arc::new(Manifest { position: tip.end, layers, ..Manifest::clone(&self.manifest) });
        self.replicas[replica].catalog =
            Catalog { manifest: self.manifest.clone(), own: Vec::new() };
    }

    fn check(&self, replica: usize) {
        // The layers that the last check searched in vain are read by their outlines in this one.
        std::iter::from_fn(|| self.disk.to_outline.pop()).for_each(|it| self.disk.make_outline(it));
        let view = self.view(replica);
        let mut reader = Reader::new(&view, &self.disk);
        let (mut bytes, holds) = ([0; PAGE_BYTES], holds(&view.layers.catalog));
        // Which blocks have changed is asked of the rounds that list the relation.
        for (lsn, (_, write)) in (1..).map(Lsn).zip(&self.log) {
            let is_in_layers = view.layers.oldest() < lsn && lsn <= view.layers.position();
            if let Some((page, _)) = write.filter(|it| is_in_layers && holds(Stripe::of(it.0))) {
                let rounds = view.layers.changes_between(Lsn(lsn.0 - 1), lsn);
                let mut shares = rounds.flat_map(|round| &round.stripes);
                assert!(shares.any(|it| it.stripe.relation == page.relation && it.newest >= lsn));
            }
        }
        for (at, model) in (0..).map(Lsn).zip(&self.history) {
            for page in forks().into_iter().flat_map(|fork| BLOCKS.map(|block| fork.page(block))) {
                let found = match reader.page(page, at, &mut bytes) {
                    Ok(_) => Some(slots_of(&bytes)),
                    Err(ReadError::Refused(Error::NoSuchRelation { .. })) => None,
                    Err(ReadError::Refused(Error::OutsideRetention { .. }))
                        if at < self.manifest.oldest() =>
                    {
                        continue;
                    }
                    Err(ReadError::GivenUp) if !holds(Stripe::of(page)) => continue,
                    Err(error) => panic!("{page} at {at}: {error}"),
                };
                assert_eq!(found, model.page(page), "{page} at {at} on replica {replica}");
            }
        }
    }
}

fn in_two() -> Split {
    let into = node::Shards { count: 2, pageservers: Vec::new() };
    Split { id: 1, from: 1, into, since: Lsn::ZERO, shard: 0 }
}

fn holds(catalog: &Catalog) -> impl Fn(Stripe) -> bool {
    |stripe| !catalog.manifest.has_given_up(stripe)
}

fn admit(disk: &Disk, layer: Layer) -> Arc<Layer> {
    let layer = Arc::new(layer);
    disk.admit(&layer);
    layer
}

/// Only its position matters here.
fn snapshot(disk: &Disk, span: Span) -> Arc<Layer> {
    admit(disk, disk.create_layer().unwrap().finish(LayerKind::Snapshot, span).unwrap())
}

fn slots_of(page: &[u8]) -> Slots {
    std::array::from_fn(|slot| {
        u64::from_le_bytes(*page[SLOTS_OFFSET + slot * 8..].first_chunk().unwrap())
    })
}

/// The change of a generic record, which overwrites byte ranges: the page's bounds, and a slot.
fn change_bytes(page: PageId, slot: usize, lsn: Lsn) -> Vec<u8> {
    let full = PAGE_BYTES as u16;
    let words = [12, 6, full, full, full, (SLOTS_OFFSET + slot * 8) as u16, 8];
    let data = [words.map(u16::to_le_bytes).as_flattened(), &lsn.0.to_le_bytes()].concat();
    let RelFork { file, fork } = page.relation;

    let mut bytes = vec![0; pgformat::wal::RECORD_HEADER_BYTES];
    bytes[17] = Rmgr::Generic as u8;
    bytes.extend([0, fork as u8, data.len() as u8, 0]);
    bytes.extend(
        [DEFAULT_TABLESPACE, file.database, file.number, page.block]
            .map(u32::to_le_bytes)
            .as_flattened(),
    );
    bytes.extend(data);
    let record = Record::parse(&RawRecord {
        version: pgformat::Version::V15,
        start: lsn,
        end: lsn,
        bytes: &bytes,
    })
    .unwrap();
    Splitter::default().split(&record).unwrap().next().unwrap().bytes.to_vec()
}

#[test]
fn a_stripe_has_few_shares_in_the_manifest_however_many_rounds_touch_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut world = World::new(dir.path(), Policy { heavy_bytes: 1 << 20, ..POLICIES[0] });
    for round in 0..64 {
        for block in [0, STRIPE_BLOCKS] {
            world.take(Step::Write(forks()[0].page(block), round % SLOTS));
        }
        for step in [Step::Flush(0), Step::MergeByKey(0, u32::MAX), Step::Publish(0, u64::MAX)] {
            world.take(step);
        }
        let shares = world.manifest.layers.iter().flat_map(|it| &it.layer.stripes);
        let shares = shares.filter(|share| !share.is_stub()).count();
        assert!(shares <= 2 * 16, "{shares} shares after {round} rounds");
    }
    world.check(0);
}

fn follow(steps: Vec<Step>, has_faults: bool, policy: Policy) {
    let dir = tempfile::tempdir().unwrap();
    let mut world = World::new(dir.path(), policy);
    // A fault cuts the history short, so half of the cases have none.
    let is_taken = |step: &Step| has_faults || !matches!(step, Step::Crash(_) | Step::Restore(_));
    for step in steps.into_iter().filter(is_taken) {
        let publishes = matches!(step, Step::Publish(..) | Step::Restore(_));
        world.take(step);
        if publishes {
            (0..2).for_each(|replica| world.check(replica));
        }
    }

    assert!((0..20).any(|_| world.merge_by_key(0, u32::MAX) == 0), "merging does not end");
    world.check(0);

    // Once all is imaged and has expired, no change is left, and the pages are still right.
    for step in [Step::Flush(0), Step::Adopt(0), Step::Image(0, u32::MAX, 0), Step::Publish(0, 0)] {
        world.take(step);
    }
    (0..2).for_each(|replica| world.check(replica));
    assert_eq!(world.manifest.oldest(), world.applied());
    assert!(world.view(0).layers.changes.is_empty());
    assert!(world.view(0).layers.merged.is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_retained_page_is_the_models(steps in prop::collection::vec(step(), 1..170), has_faults: bool, policy in prop::sample::select(&POLICIES[..])) {
        follow(steps, has_faults, policy);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_split_leaves_each_side_all_of_its_pages(
        halves in [prop::collection::vec(step(), 1..100), prop::collection::vec(step(), 1..70)],
        split in prop_oneof![(0..2usize).prop_map(Step::Split), Just(Step::BecomeChild)],
        has_faults: bool,
        policy in prop::sample::select(&POLICIES[..]),
    ) {
        follow(halves.join(&split), has_faults, policy);
    }
}
