//! A replica's directory: the catalog, and whichever layers are here.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use base::ClusterId;
use pageclient::Stripe;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::catalog_files::CatalogFiles;
use crate::layer::{
    Damage, Entry, Key, Layer, LayerId, LayerKind, LayerReader, LayerWriter, Outline, Scan, packed,
};
use crate::layer_map::LayerMap;
use crate::metrics::METRICS;
use crate::open_layers::{OPEN_LAYERS_MAX, OpenLayers};
use crate::outlining;
use crate::read::Page;
use crate::slices::Slices;

/// A change layer is outlined once it has been searched in vain for each so many of its bytes. That bounds the work
/// when outlines do not all fit.
const OUTLINED_BYTES_PER_SEARCH: u64 = 1 << 20;

/// Whose directory this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: ClusterId,
    pub shard: u32,
    /// It is stored, and not compared: the manifest says which stripes the directory has.
    pub shards: u32,
}

pub struct Disk {
    pub catalog: CatalogFiles,
    pub slices: Slices,
    pub to_outline: outlining::Queue,
    layers_dir: PathBuf,
    files: Mutex<Files>,
    /// By the layer that each is of. Their files are among the others.
    excerpts: Mutex<HashMap<LayerId, Arc<Layer>>>,
    /// By directory.
    aside_bytes: Mutex<HashMap<PathBuf, u64>>,
}

struct LocalFile {
    layer: Arc<Layer>,
    /// Tells it from another file of the same layer.
    number: u64,
    /// Since it was last outlined.
    vain_searches: u64,
    used: Instant,
    was_fetched: bool,
    was_read: bool,
    /// See [`Disk::store_makeshift`].
    makeshift: Option<Arc<LayerReader>>,
}

impl LocalFile {
    fn new(layer: &Arc<Layer>, was_fetched: bool) -> LocalFile {
        let (layer, used) = (layer.clone(), Instant::now());
        static FILES: AtomicU64 = AtomicU64::new(0);
        let number = FILES.fetch_add(1, Ordering::Relaxed);
        LocalFile {
            layer,
            number,
            vain_searches: 0,
            used,
            was_fetched,
            was_read: false,
            makeshift: None,
        }
    }
}

struct Files {
    all: HashMap<LayerId, LocalFile>,
    bytes: u64,
    open: OpenLayers<LayerReader>,
    outlines: OpenLayers<Outline>,
}

impl Files {
    /// Gives whether there was one with a name before.
    fn replace(&mut self, id: LayerId, file: Option<LocalFile>) -> bool {
        self.bytes += file.as_ref().map_or(0, |file| file.layer.bytes);
        let old = match file {
            Some(file) => self.all.insert(id, file),
            None => self.all.remove(&id),
        };
        self.bytes -= old.as_ref().map_or(0, |old| old.layer.bytes);
        self.open.close(id);
        self.outlines.close(id);
        self.measure();
        old.is_some_and(|old| old.makeshift.is_none())
    }

    fn measure(&self) {
        METRICS.disk_bytes.set(self.bytes as i64);
        METRICS.index_bytes.set(self.open.bytes() as i64);
        METRICS.outline_bytes.set(self.outlines.bytes() as i64);
    }
}

/// What eviction goes by.
pub struct Residence {
    pub layer: Arc<Layer>,
    pub used: Instant,
    pub was_fetched: bool,
    pub was_read: bool,
    pub is_in_use: bool,
    pub excerpt_of: Option<LayerId>,
}

impl Disk {
    /// `index_bytes_max` is for the indexes of the layers that are kept open.
    pub fn open(dir: &Path, owner: Owner, index_bytes_max: u64) -> Result<Disk> {
        let layers_dir = dir.join("layers");
        fs::create_dir_all(&layers_dir)
            .with_context(|| format!("cannot create {}", layers_dir.display()))?;
        let open = OpenLayers::new(index_bytes_max, OPEN_LAYERS_MAX);
        let files = Files { all: HashMap::new(), bytes: 0, open, outlines: OpenLayers::new(0, 0) };
        Ok(Disk {
            catalog: CatalogFiles::new(dir, &layers_dir, owner),
            slices: Slices::new(),
            to_outline: outlining::Queue::default(),
            aside_bytes: Mutex::default(),
            layers_dir,
            files: Mutex::new(files),
            excerpts: Mutex::default(),
        })
    }

    /// Lets it keep so much of outlines.
    pub fn with_outlines(mut self, bytes_max: u64) -> Disk {
        self.files.get_mut().outlines = OpenLayers::new(bytes_max, u32::MAX);
        self
    }

    pub fn layers_dir(&self) -> &Path {
        &self.layers_dir
    }

    /// Notes which of the map's layers are here, and deletes every other file that was not admitted.
    pub fn take_stock(&self, map: &LayerMap) -> io::Result<()> {
        let admitted = self.residents();
        let layers = map.layers().chain(admitted.iter().map(|it| &it.layer));
        let known: HashMap<_, _> = layers.map(|layer| (self.path(layer), layer)).collect();
        for entry in fs::read_dir(&self.layers_dir)? {
            let entry = entry?;
            match known.get(&entry.path()) {
                Some(layer) if fits(layer, &entry.metadata()?) => self.admit(layer),
                _ => fs::remove_file(entry.path())?,
            }
        }
        Ok(())
    }

    /// Whether taking stock would find it.
    pub fn has_file(&self, layer: &Layer) -> bool {
        fs::metadata(self.path(layer)).is_ok_and(|file| fits(layer, &file))
    }

    pub fn create_layer(&self) -> io::Result<LayerWriter> {
        LayerWriter::create(&self.layers_dir)
    }

    /// Notes that a layer's file is here.
    pub fn admit(&self, layer: &Arc<Layer>) {
        self.insert(layer, false);
    }

    /// Likewise, for a layer that is, or is about to be, in the bucket before it is in the catalog.
    pub fn admit_copy(&self, layer: &Arc<Layer>) {
        self.insert(layer, true);
    }

    fn insert(&self, layer: &Arc<Layer>, was_fetched: bool) {
        self.files.lock().replace(layer.id, Some(LocalFile::new(layer, was_fetched)));
        if layer.kind == LayerKind::Images {
            self.to_outline.push_back(layer.id);
        }
    }

    /// A *makeshift* answers this replica's reads of a lost layer, but has other bytes, and may lack other
    /// shards' stripes. It has no name in the directory, so that nobody can take it for the layer's file.
    pub fn store_makeshift(&self, layer: &Arc<Layer>, writer: LayerWriter) -> Result<()> {
        let makeshift = Some(writer.finish_unnamed(layer)?);
        let mut files = self.files.lock();
        if !files.all.contains_key(&layer.id) {
            files.replace(layer.id, Some(LocalFile { makeshift, ..LocalFile::new(layer, true) }));
        }
        Ok(())
    }

    pub fn has_makeshift(&self, layer: &Layer) -> bool {
        self.files.lock().all.get(&layer.id).is_some_and(|file| file.makeshift.is_some())
    }

    pub fn store_fetched(&self, layer: &Arc<Layer>, bytes: &[u8]) -> io::Result<()> {
        write(&self.layers_dir, &self.path(layer), bytes)?;
        self.insert(layer, true);
        Ok(())
    }

    pub fn store_unpacked(&self, layer: &Arc<Layer>, object: &[u8]) -> anyhow::Result<()> {
        let mut writer = self.create_layer()?;
        packed::unpack(layer, object, &mut writer)?;
        writer.finish_as(layer)?;
        self.insert(layer, true);
        Ok(())
    }

    /// With the pages of each of its stripes.
    pub fn store_rebuilt<'a>(
        &self,
        layer: &Arc<Layer>,
        pages: impl IntoIterator<Item = &'a [Page]>,
    ) -> io::Result<()> {
        self.write_pages(layer, pages)?.finish_as(layer)?;
        self.insert(layer, true);
        Ok(())
    }

    /// Likewise, but only if the file comes out with the layer's checksum.
    pub fn store_if_same<'a>(
        &self,
        layer: &Arc<Layer>,
        pages: impl IntoIterator<Item = &'a [Page]>,
    ) -> io::Result<bool> {
        let is_same = self.write_pages(layer, pages)?.finish_if_same(layer)?;
        if is_same {
            self.insert(layer, true);
        }
        Ok(is_same)
    }

    pub fn write_pages<'a>(
        &self,
        layer: &Layer,
        pages: impl IntoIterator<Item = &'a [Page]>,
    ) -> io::Result<LayerWriter> {
        let mut writer = self.create_layer()?;
        for (share, pages) in layer.stripes.iter().zip(pages) {
            let first = share.stripe.relation.page(share.blocks_start);
            writer.add_images(first, layer.span.end, pages)?;
        }
        Ok(writer)
    }

    pub fn store_snapshot(&self, layer: &Arc<Layer>, ledger: &[u8]) -> io::Result<()> {
        let mut writer = self.create_layer()?;
        writer.add_note(layer.span.end, layer.span.end, ledger)?;
        writer.finish_as(layer)?;
        self.insert(layer, true);
        Ok(())
    }

    pub fn has(&self, layer: &Layer) -> bool {
        self.files.lock().all.contains_key(&layer.id)
    }

    /// Of all the layers that are here, also those that are set aside.
    pub fn bytes(&self) -> u64 {
        self.files.lock().bytes + self.aside_bytes.lock().values().sum::<u64>()
    }

    /// Those files of a directory beside the layers' that have no other name count towards the bound.
    pub fn count_aside(&self, dir: &Path, names: &[String]) {
        let files = names.iter().filter_map(|name| dir.join(name).metadata().ok());
        let bytes = files.filter(|it| it.nlink() == 1).map(|it| it.len()).sum();
        self.aside_bytes.lock().insert(dir.to_owned(), bytes);
    }

    pub fn residents(&self) -> Vec<Residence> {
        let wholes: HashMap<_, _> =
            self.excerpts.lock().iter().map(|(whole, excerpt)| (excerpt.id, *whole)).collect();
        let files = self.files.lock();
        let residence = |file: &LocalFile| Residence {
            layer: file.layer.clone(),
            used: file.used,
            was_fetched: file.was_fetched,
            was_read: file.was_read,
            is_in_use: files.open.is_in_use(file.layer.id),
            excerpt_of: wholes.get(&file.layer.id).copied(),
        };
        files.all.values().map(residence).collect()
    }

    /// `None` if the layer is not here.
    pub fn reader(&self, layer: &Arc<Layer>) -> Result<Option<Arc<LayerReader>>, Damage> {
        let (number, lacks_outline);
        {
            let mut files = self.files.lock();
            let Some(file) = files.all.get_mut(&layer.id) else { return Ok(None) };
            (file.used, file.was_read, number) = (Instant::now(), true, file.number);
            if let Some(reader) = file.makeshift.clone().or_else(|| files.open.get(layer.id)) {
                return Ok(Some(reader));
            }
            lacks_outline = !files.outlines.has(layer.id);
        }
        let file = match File::open(self.path(layer)) {
            Err(_) if !self.has(layer) => return Ok(None),
            file => file.map_err(|error| Damage::new(layer, error))?,
        };
        let reader = Arc::new(LayerReader::open(layer, file)?);
        // One that had to make room comes back for nothing.
        if lacks_outline && layer.kind == LayerKind::Images {
            self.keep_outline(layer.id, number, Outline::of(reader.clone())?);
        }
        let mut files = self.files.lock();
        if files.all.contains_key(&layer.id) {
            files.open.insert(layer.id, reader.clone(), reader.memory_bytes() as u64);
            files.measure();
        }
        Ok(Some(reader))
    }

    /// Counts as a use of the file, since a read would need that again if it were evicted.
    pub fn outline(&self, layer: &Layer) -> Option<Arc<Outline>> {
        let mut files = self.files.lock();
        let outline = files.outlines.get(layer.id)?;
        let file = files.all.get_mut(&layer.id)?;
        (file.used, file.was_read) = (Instant::now(), true);
        Some(outline)
    }

    /// Reads one page of an image by its outline, without the cost of keeping it open. `None` if
    /// [`Disk::reader`] is the better way, or the only one.
    pub fn read_outlined<T>(
        &self,
        image: &Arc<Layer>,
        wanted: Key,
        visit: impl FnOnce(Entry) -> T,
    ) -> Result<Option<T>, Damage> {
        let outline = self.outline(image).filter(|_| !self.files.lock().open.has(image.id));
        let Some(Outline::Image(places)) = outline.as_deref() else { return Ok(None) };
        let Ok(file) = File::open(self.path(image)) else { return Ok(None) };
        places.read(&file, wanted, visit).map_err(|error| Damage::new(image, error))
    }

    pub fn note_vain_search(&self, layer: &Layer) {
        let mut files = self.files.lock();
        let Some(file) = files.all.get_mut(&layer.id) else { return };
        file.vain_searches += 1;
        if file.vain_searches == 1 + layer.bytes / OUTLINED_BYTES_PER_SEARCH {
            self.to_outline.push_front(layer.id);
        }
    }

    /// Blocks. A file that is damaged gets none, and is left to the read that meets the damage.
    pub fn make_outline(&self, id: LayerId) {
        let named =
            |file: &LocalFile| file.makeshift.is_none().then(|| (file.layer.clone(), file.number));
        let Some((layer, number)) = self.files.lock().all.get(&id).and_then(named) else { return };
        let Ok(file) = File::open(self.path(&layer)) else { return };
        if let Ok(outline) = LayerReader::open(&layer, file).map(Arc::new).and_then(Outline::of) {
            self.keep_outline(id, number, outline);
        }
    }

    /// Unless the file that it is of has gone.
    fn keep_outline(&self, id: LayerId, number: u64, outline: Outline) {
        let (mut files, bytes) = (self.files.lock(), outline.memory_bytes() as u64);
        if let Some(file) = files.all.get_mut(&id).filter(|file| file.number == number) {
            file.vain_searches = 0;
            files.outlines.insert(id, Arc::new(outline), bytes);
            files.measure();
        }
    }

    /// What the bucket is to have of the layer. The error may be a [`Damage`].
    pub fn object(&self, layer: &Arc<Layer>) -> anyhow::Result<Vec<u8>> {
        if layer.kind != LayerKind::Images {
            return Ok(self.read_whole(layer)?);
        }
        let reader = self.reader(layer)?.ok_or_else(|| Damage::new(layer, "it is missing"))?;
        anyhow::ensure!(!self.has_makeshift(layer), "only a makeshift is here");
        packed::pack(layer, Scan::new(reader))
    }

    fn read_whole(&self, layer: &Arc<Layer>) -> Result<Vec<u8>, Damage> {
        let bytes = fs::read(self.path(layer)).map_err(|error| Damage::new(layer, error))?;
        if layer.is_intact(&bytes) {
            Ok(bytes)
        } else {
            Err(Damage::new(layer, "its checksum is wrong"))
        }
    }

    /// What to read the stripe from, if the layer is not here and an [excerpt](crate::excerpt) has it.
    pub fn excerpt(&self, whole: &Layer, stripe: Stripe) -> Option<Arc<Layer>> {
        let excerpt = self.excerpts.lock().get(&whole.id)?.clone();
        let has_it = excerpt.stripes.iter().any(|share| share.stripe == stripe);
        (has_it && !self.has(whole) && self.has(&excerpt)).then_some(excerpt)
    }

    /// Removes a layer, and keeps this in its place.
    pub fn reduce(&self, whole: &Layer, excerpt: Arc<Layer>) {
        self.admit_copy(&excerpt);
        let earlier = self.excerpts.lock().insert(whole.id, excerpt);
        earlier.iter().for_each(|it| self.remove_file(it));
        self.remove_file(whole);
    }

    /// With its excerpt. Reads under way are not disturbed: they have the file open.
    pub fn remove(&self, layer: &Layer) {
        let mut excerpts = self.excerpts.lock();
        let excerpt = excerpts.remove(&layer.id);
        excerpts.retain(|_, it| it.id != layer.id);
        drop(excerpts);
        excerpt.iter().for_each(|it| self.remove_file(it));
        self.remove_file(layer);
    }

    fn remove_file(&self, layer: &Layer) {
        let was_here = self.files.lock().replace(layer.id, None);
        if was_here && let Err(error) = node::disk::remove(self.path(layer)) {
            tracing::warn!("cannot delete {}: {error}", self.path(layer).display());
        }
    }

    fn path(&self, layer: &Layer) -> PathBuf {
        self.layers_dir.join(layer.file_name())
    }
}

/// By way of a file in `scratch`.
pub fn write(scratch: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(scratch)?;
    file.write_all(bytes)?;
    persist(file, path)
}

/// An image that was rebuilt may have another length.
fn fits(layer: &Layer, file: &fs::Metadata) -> bool {
    layer.kind == LayerKind::Images || file.len() == layer.bytes
}

/// Gives a file its name once its contents are on disk.
pub fn persist(file: NamedTempFile, path: &Path) -> io::Result<()> {
    node::disk::sync_in_pieces(file.as_file())?;
    file.persist(path)?;
    Ok(())
}
