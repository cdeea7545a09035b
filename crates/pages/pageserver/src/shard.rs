//! This replica's copy of its shard: the view that readers take, and the ways in which it moves on.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};

use base::Lsn;
use lake::Lake;
use node::NodeConfig;
use pageclient::protocol::Refusal;
use pageclient::{Error, Hold, Holder, Stripe};
use parking_lot::{Mutex, RwLock};
use pgformat::relation::PageId;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::cache::Fetches;
use crate::disk::Disk;
use crate::eviction::{self, Eviction};
use crate::feed::Ledgers;
use crate::health::Health;
use crate::ingest::Writers;
use crate::layer::{Damage, Layer, LayerId, LayerKind};
use crate::layer_map::{Catalog, LayerMap};
use crate::memory::Shares;
use crate::memtable::MemTable;
use crate::metrics::METRICS;
use crate::read::{ReadError, Reader, View};
use crate::relations::Lifetimes;
use crate::remote::Bucket;
use crate::retention::{LogHolds, Retention};
use crate::split::handover;
use crate::unmarked::Stamps;
use crate::workers::Workers;

/// A layer that is damaged again as soon as it is fetched points to the disk, or to a bug.
const DAMAGE_PER_READ_MAX: usize = 64;

pub struct Shard {
    pub config: NodeConfig,
    pub number: u32,
    /// That of the view's manifest, for ingest. It changes after the view.
    shards: AtomicU32,
    pub disk: Disk,
    pub bucket: Bucket,
    pub lake: Arc<Lake>,
    pub health: Arc<Health>,
    pub fetches: Fetches,
    pub eviction: Eviction,
    pub shares: Shares,
    pub workers: Workers,
    /// Cancelled when this copy is given up, to be built again from the bucket.
    pub closing: CancellationToken,
    /// Cancelled when a copy that was kept for a lost layer's sake cannot catch up.
    pub stranded: CancellationToken,
    /// All work on the directory, which must end before the next copy begins.
    pub work: TaskTracker,
    pub retention: Retention,
    pub log_holds: LogHolds,
    pub ledgers: Arc<Ledgers>,
    /// Of those layers of an earlier version's log that have been read.
    pub stamps: Mutex<HashMap<LayerId, Stamps>>,
    /// Only the first shard keeps them.
    pub writers: Mutex<Writers>,
    /// Keeps the uploader from deleting the layers that this replica has yet to fetch.
    holder: Holder,
    adopted: Mutex<Hold>,
    /// Retention does not pass the positions at which stripes are being imaged.
    imaging_holds: Mutex<Vec<Weak<Lsn>>>,
    /// Nor does any other shard's, since a row's large values may be there.
    imaging_holder: Holder,
    view: RwLock<View>,
    applied: watch::Sender<Lsn>,
    /// Held from reading the catalog until its successor is in the view.
    catalog_turn: Mutex<()>,
    layers: watch::Sender<Arc<LayerMap>>,
}

impl Shard {
    pub fn new(
        config: NodeConfig,
        number: u32,
        disk: Disk,
        bucket: Bucket,
        lake: Arc<Lake>,
        health: Arc<Health>,
        layers: LayerMap,
    ) -> Shard {
        let (applied, layers) = (layers.position(), Arc::new(layers));
        let tables = [Arc::new(MemTable::new(applied))].into();
        let view =
            View { applied, tables, layers: layers.clone(), lifetimes: Lifetimes::default() };
        let retention = Retention::new(config.cluster.retention, layers.oldest());
        let holder = Holder::on_shard(&config.cluster, number);
        let imaging_holder = Holder::start(&config.cluster);
        let shares = Shares::of(&config.cluster);
        let shard = Shard {
            shards: layers.catalog.manifest.shards_in(&config.cluster).into(),
            config,
            number,
            disk,
            bucket,
            lake,
            health,
            fetches: Fetches::new(&shares),
            eviction: Eviction::default(),
            workers: Workers::new(&shares),
            shares,
            closing: CancellationToken::new(),
            stranded: CancellationToken::new(),
            work: TaskTracker::new(),
            ledgers: Arc::default(),
            stamps: Mutex::default(),
            writers: Mutex::default(),
            log_holds: LogHolds::default(),
            retention,
            adopted: Mutex::new(holder.following(layers.catalog.manifest.position)),
            holder,
            imaging_holder,
            imaging_holds: Mutex::default(),
            view: RwLock::new(view),
            applied: watch::Sender::new(applied),
            catalog_turn: Mutex::default(),
            layers: watch::Sender::new(layers),
        };
        shard.announce(&shard.layers());
        shard
    }

    pub fn holds(&self, stripe: Stripe) -> bool {
        stripe.shard(self.shards()) == self.number
    }

    /// It is one of so many.
    pub fn shards(&self) -> u32 {
        self.shards.load(Ordering::Acquire)
    }

    /// Fails unless the view has every stripe that is this shard's among so many.
    pub fn require_part_of(&self, shards: u32, view: &View) -> Result<(), ReadError> {
        let own = view.layers.catalog.manifest.shards_in(&self.config.cluster);
        if shards > 0 && shards.is_multiple_of(own) { Ok(()) } else { Err(ReadError::GivenUp) }
    }

    pub fn view(&self) -> View {
        self.view.read().clone()
    }

    pub fn layers(&self) -> Arc<LayerMap> {
        self.view.read().layers.clone()
    }

    pub fn applied(&self) -> Lsn {
        *self.applied.borrow()
    }

    pub async fn until_applied(&self, position: Lsn) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= position).await;
    }

    pub fn watch_layers(&self) -> watch::Receiver<Arc<LayerMap>> {
        self.layers.subscribe()
    }

    pub async fn until_layers(&self, are_ready: impl Fn(&LayerMap) -> bool) {
        let _ = self.layers.subscribe().wait_for(|layers| are_ready(layers)).await;
    }

    /// Shows readers all that ingest has put in the newest table.
    pub fn advance(&self, applied: Lsn, lifetimes: &Lifetimes) {
        {
            let mut view = self.view.write();
            (view.applied, view.lifetimes) = (applied, lifetimes.clone());
        }
        self.applied.send_replace(applied);
    }

    pub fn begin_table(&self, table: Arc<MemTable>) {
        let mut view = self.view.write();
        view.tables = std::iter::once(table).chain(view.tables.iter().cloned()).collect();
    }

    /// Forgets a table whose changes are in layers.
    pub fn end_table(&self, table: &Arc<MemTable>) {
        let mut view = self.view.write();
        view.tables = view.tables.iter().filter(|it| !Arc::ptr_eq(it, table)).cloned().collect();
    }

    /// Adds a layer that was just written. Blocks.
    pub fn add_layer(&self, layer: Arc<Layer>) -> io::Result<()> {
        self.change_layers(Some(layer.clone()), |catalog| catalog.add(layer))
    }

    /// Adds the parts of images, all at once. Blocks.
    pub fn add_layers(&self, layers: Vec<Layer>) -> io::Result<()> {
        let layers: Vec<_> = layers.into_iter().map(Arc::new).collect();
        self.change_layers(layers.clone(), |catalog| {
            layers.into_iter().for_each(|it| catalog.add(it))
        })
    }

    /// Keeps the position readable until the answer is dropped.
    pub fn hold_for_imaging(&self, position: Lsn) -> (Arc<Lsn>, Hold) {
        let (hold, mut holds) = (Arc::new(position), self.imaging_holds.lock());
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        (hold, self.imaging_holder.passing(position))
    }

    pub fn held_for_imaging(&self) -> Lsn {
        let holds = self.imaging_holds.lock();
        holds.iter().filter_map(Weak::upgrade).map(|position| *position).min().unwrap_or(Lsn::MAX)
    }

    /// Edits the catalog, and deletes the files that it then does not name. Blocks.
    pub fn change_layers(
        &self,
        written: impl IntoIterator<Item = Arc<Layer>>,
        edit: impl FnOnce(&mut Catalog),
    ) -> io::Result<()> {
        let written = Vec::from_iter(written);
        let _turn = self.catalog_turn.lock();
        let old = self.layers();
        let mut catalog = old.catalog.clone();
        written.iter().for_each(|layer| self.disk.admit(layer));

        edit(&mut catalog);
        let shards = catalog.manifest.shards_in(&self.config.cluster);
        assert!(shards.is_multiple_of(self.shards()), "a replica never gains stripes in one life");
        let forget = |_: &io::Error| written.iter().for_each(|layer| self.disk.remove(layer));
        handover::keep(&self.disk, &self.config.dir, &old.catalog.manifest, &catalog.manifest)
            .and_then(|()| self.disk.catalog.save(&catalog))
            .inspect_err(forget)?;

        let new = Arc::new(old.with(catalog));
        // First, so that no view has given up stripes to shards that this process does not ask.
        crate::split::announce(self, &new.catalog.manifest);
        self.view.write().layers = new.clone();
        self.shards.store(shards, Ordering::Release);
        self.announce(&new);
        self.layers.send_replace(new.clone());
        for layer in old.layers().chain(&written).filter(|layer| !new.contains(layer.id)) {
            self.disk.remove(layer);
        }
        eviction::wake(self);
        Ok(())
    }

    fn announce(&self, layers: &LayerMap) {
        for kind in LayerKind::NAMES {
            let count = layers.layers().filter(|layer| layer.kind.name() == kind).count();
            METRICS.layers.with_label_values(&[kind]).set(count as i64);
        }
        METRICS.unpublished_bytes.set(layers.own_bytes() as i64);
        METRICS.oldest_position.set(layers.oldest().0 as i64);
        let (published, mut adopted) = (layers.catalog.manifest.position, self.adopted.lock());
        self.health.update(|status| status.archived = Some(published));
        if adopted.position() != published {
            *adopted = self.holder.following(published);
        }
    }

    /// Whether layers that cannot be evicted have filled the disk.
    pub fn is_backlog_full(&self, layers: &LayerMap) -> bool {
        layers.own_bytes() > self.config.cluster.pageserver.layer_bytes()
    }

    /// Runs work that blocks.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Shard) -> T + Send + 'static,
    ) -> T {
        let (shard, tracked) = (self.clone(), self.work.token());
        let work = move || {
            let _tracked = tracked;
            work(&shard)
        };
        match crate::chores::block(work).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs a read once, on what is here. Blocks.
    pub fn read_local<T>(&self, read: impl FnOnce(&Shard, &mut Reader) -> T) -> T {
        read(self, &mut Reader::new(&self.view(), &self.disk))
    }

    /// Runs a read, again and again if need be, fetching the layers that it lacks or finds damaged.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Shard, &mut Reader) -> Result<T, ReadError> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        self.read_of(None, read).await
    }

    /// Likewise. A read that is of one page alone first fetches only that page's changes.
    pub async fn read_of<T: Send + 'static>(
        self: &Arc<Self>,
        mut page: Option<PageId>,
        read: impl Fn(&Shard, &mut Reader) -> Result<T, ReadError> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        let read = Arc::new(read);
        // Open layers are not evicted, so every attempt gets further than the last.
        let mut held = Vec::new();
        let mut damaged = 0;
        loop {
            let read = read.clone();
            match self.blocking(move |shard| shard.read_local(&*read)).await {
                Ok(answer) => return Ok(answer),
                Err(ReadError::Absent(layers)) => held.extend(match page.take() {
                    Some(page) => crate::slices::fetch_for_page(self, page, &layers).await?,
                    None => crate::cache::fetch_for_read(self, &layers).await?,
                }),
                Err(ReadError::Damaged(damage)) if damaged < DAMAGE_PER_READ_MAX => {
                    damaged += 1;
                    self.discard(&damage);
                }
                Err(error @ (ReadError::OtherShardSilent | ReadError::GivenUp)) => {
                    return Err(Refusal::Unavailable(error.to_string()));
                }
                Err(ReadError::Refused(error)) => return Err(error.into()),
                Err(ReadError::Failed(error)) => return Err(crate::cache::unstored(error)),
                Err(error) => return Err(Error::Failed(error.to_string()).into()),
            }
        }
    }

    /// Deletes a damaged file. A published layer is fetched when it is next needed.
    pub fn discard(&self, damage: &Damage) {
        tracing::warn!("{damage}");
        METRICS.damaged_layers.inc();
        self.disk.remove(&damage.layer);
        if self.layers().is_own(damage.layer.id) {
            self.rebuild("a damaged layer is not in the bucket yet");
        }
    }

    /// Gives up all that is not published, to start again from the bucket's manifest and the log.
    pub fn rebuild(&self, why: &str) {
        tracing::warn!("rebuilding from the bucket and the log: {why}");
        self.closing.cancel();
    }
}
