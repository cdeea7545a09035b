//! How a cut is stored, so that writing and reading one costs what has changed.
//!
//! Tables are spread over *sections* by their ids, each with its place in the catalog and its groups
//! of files. A cut's object holds the listings, the sections and the rest of the catalog only where
//! they have changed, and then the *root*. All else stays in the objects of earlier cuts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base::{Lsn, Origin};
use bytes::Bytes;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use rows::{Catalog, Cursor, TableId};
use serde::{Deserialize, Serialize};

use crate::bucket::{self, Lost};
use crate::cut::{
    Cut, DataFile, ExportLag, Family, Group, Listing, Shown, Stamp, Table, Unfinished,
};
use crate::extent::{Blob, Extent};
use crate::listing::{EDITS_MAX, Edit};
use crate::reader::{EXPANSION, Lake};
use crate::sealed::{seal, seal_root, unseal, unseal_root};

const TABLES_PER_SECTION: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct Root {
    origin: Origin,
    position: Lsn,
    stamp: Stamp,
    complete_through: Lsn,
    cursor: Cursor,
    unfinished: Option<Unfinished>,
    /// The catalog without its tables.
    frame: Listing,
    sections: Vec<Listing>,
    #[serde(deserialize_with = "types::added::since::<5, _, _>")]
    shown: Option<Shown>,
    #[serde(deserialize_with = "types::added::since::<8, _, _>")]
    export_lag: Option<ExportLag>,
    #[serde(skip_serializing, deserialize_with = "crate::proof::is_of_untrusted_format")]
    doubts_safety: bool,
}

pub type Section = Vec<Member>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    definition: Arc<rows::Table>,
    files: Option<Arc<Table>>,
    family: Option<Family>,
}

/// Where the parts of a cut that has been read are, with what they hold.
#[derive(Clone, Default)]
pub struct Parts {
    frame: Option<(Blob, Arc<Catalog>)>,
    sections: Vec<Arc<(Blob, Arc<Section>)>>,
}

impl Parts {
    fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.frame.iter().map(|it| &it.0).chain(self.sections.iter().map(|it| &it.0))
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.blobs().map(|blob| &*blob.extent.key)
    }
}

impl Member {
    fn is_same_as(&self, other: &Member) -> bool {
        let family = |it: &Member| {
            it.family.as_ref().map(|it| (it.snapshot.stamp, it.snapshot.files.clone(), it.whole_at))
        };
        self.definition == other.definition
            && self.files.as_ref().map(Arc::as_ptr) == other.files.as_ref().map(Arc::as_ptr)
            && family(self) == family(other)
    }
}

struct Object(Vec<u8>);

impl Object {
    fn add<T: Serialize + ?Sized>(&mut self, record: &T) -> Listing {
        let start = self.0.len() as u64;
        self.0.extend(seal(record));
        Listing::InThisCut(start..self.0.len() as u64)
    }

    fn add_section(&mut self, mut section: Section, base: &Cut) -> Listing {
        for Member { definition, files, .. } in &mut section {
            let Some(table) = files.as_mut().map(Arc::make_mut) else { continue };
            let before = base.tables.get(&definition.id).into_iter().flat_map(|it| &it.groups);
            let by_file = std::cell::LazyCell::new(|| {
                let files =
                    before.flat_map(|it| it.files.iter().map(move |file| (file.identity(), it)));
                HashMap::<_, _>::from_iter(files)
            });
            for group in
                table.groups.iter_mut().filter(|it| matches!(it.listing, Listing::Unwritten))
            {
                let before = group.files.first().and_then(|file| (*by_file).get(&file.identity()));
                (group.listing, group.edits) = self.add_files(&group.files, before.copied());
            }
        }
        self.add(&section)
    }

    fn add_files(&mut self, files: &[DataFile], before: Option<&Group>) -> (Listing, Vec<Listing>) {
        let before = before.filter(|it| it.edits.len() < EDITS_MAX);
        match before.and_then(|it| Some((it, Edit::between(&it.files, files)?))) {
            Some((it, edit)) => (it.listing.clone(), [&it.edits[..], &[self.add(&edit)]].concat()),
            None => (self.add(files), Vec::new()),
        }
    }
}

/// The object for a cut that follows `base`. It differs from that in no tables but the `touched`.
pub fn write(cut: Cut, base: &Cut, touched: &BTreeSet<TableId>) -> Vec<u8> {
    let Cut { origin, position, stamp, complete_through, cursor, catalog, unfinished, .. } = cut;
    let old = &base.parts.sections;
    let count = section_count(&catalog, base, touched);
    let mut changed = BTreeMap::<_, BTreeSet<_>>::new();
    let mut add = |id| _ = changed.entry(scatter(id) % count).or_default().insert(id);
    match count == old.len() {
        true => touched.iter().copied().for_each(add),
        false => catalog.all_tables().for_each(|table| add(table.id)),
    }

    let mut object = Object(Vec::new());
    let member = |id: TableId| {
        let (files, family) = (cut.tables.get(&id).cloned(), cut.families.get(&id).cloned());
        Some(Member { definition: catalog.table(id)?.clone(), files, family })
    };
    let place = |index: usize| {
        let (blob, old) =
            old.get(index).filter(|_| count == old.len()).map(|it| (&it.0, &it.1)).unzip();
        let mut ids = changed.remove(&index).unwrap_or_default();
        if let Some(blob) = blob.filter(|_| ids.is_empty()) {
            return Listing::At(blob.clone());
        }
        ids.extend(old.into_iter().flat_map(|old| old.iter()).map(|it| it.definition.id));
        let new = Section::from_iter(ids.into_iter().filter_map(member));
        match blob.zip(old) {
            Some((blob, old))
                if old.len() == new.len() && old.iter().zip(&new).all(|(a, b)| a.is_same_as(b)) =>
            {
                Listing::At(blob.clone())
            }
            _ => object.add_section(new, base),
        }
    };
    let sections = (0..count).map(place).collect();
    let frame = match (catalog.without_tables(), &base.parts.frame) {
        (new, Some((blob, old))) if new == **old => Listing::At(blob.clone()),
        (new, _) => object.add(&new),
    };
    let start = object.0.len() as u64;
    let root = Root {
        origin,
        position,
        stamp,
        complete_through,
        cursor,
        unfinished,
        frame,
        sections,
        shown: cut.shown,
        export_lag: cut.export_lag,
        doubts_safety: false,
    };
    [object.0, seal_root(&root), start.to_le_bytes().into()].concat()
}

/// Another count has every section written anew, so one that is twice too large is kept.
fn section_count(catalog: &Catalog, base: &Cut, touched: &BTreeSet<TableId>) -> usize {
    let among = |catalog: &Catalog| touched.iter().filter_map(|id| catalog.table(*id)).count();
    let old = &base.parts.sections;
    let before: usize = old.iter().map(|section| section.1.len()).sum();
    let tables = before + among(catalog) - among(&base.catalog);
    let count = tables.div_ceil(TABLES_PER_SECTION).next_power_of_two();
    if old.len() == 2 * count { old.len() } else { count }
}

/// Tables that are made alike have oids a fixed distance apart.
fn scatter(table: TableId) -> usize {
    crc32c::crc32c(&[table.database.to_le_bytes(), table.oid.to_le_bytes()].concat()) as usize
}

pub fn parse_root(object: &[u8]) -> Result<Root> {
    let sealed = object
        .split_last_chunk()
        .and_then(|(rest, start)| rest.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..));
    unseal_root(sealed.context("it is cut short")?)
}

impl Listing {
    /// `own` is the object in which this was found.
    fn blob(&self, own: &Extent) -> Result<Blob> {
        match self {
            Listing::Unwritten => bail!("{own} lacks a listing"),
            Listing::InThisCut(range) => Ok(Blob { extent: own.clone(), range: range.clone() }),
            Listing::At(blob) => Ok(blob.clone()),
        }
    }
}

/// Whether a table needs writing even if none of its rows changes.
pub fn is_untidy(now: &rows::Table, written: &Table) -> bool {
    now.columns != written.columns
        || written.is_misread()
        || !crate::tiers::due(written.files()).is_empty()
}

impl Cut {
    /// Those that hold its parts. Its own may be among them.
    fn earlier_objects(&self) -> impl Iterator<Item = Extent> {
        let groups = self.tables.values().flat_map(|table| &table.groups);
        groups.flat_map(Group::blobs).chain(self.parts.blobs()).map(|blob| blob.extent.clone())
    }

    fn set(&mut self, catalog: &mut Catalog, id: TableId, member: Option<&Member>) {
        catalog.set_table(id, member.map(|it| it.definition.clone()));
        self.tables.remove(&id);
        self.families.remove(&id);
        self.untidy.remove(&id);
        let Some(Member { definition, files, family }) = member else { return };
        self.tables.extend(files.clone().map(|files| (id, files)));
        self.families.extend(family.clone().map(|family| (id, family)));
        self.untidy.extend(files.as_ref().filter(|it| is_untidy(definition, it)).map(|_| id));
    }
}

impl Lake {
    pub(crate) async fn cut(&self, extent: &Extent) -> Result<Arc<Cut>> {
        let parse = |object: Bytes| {
            let root = parse_root(&object)?;
            let bytes = root.sections.len() * size_of::<Listing>() * 2;
            Ok((root, bytes + object.len().min(64 << 10) * EXPANSION))
        };
        let root = self.parse(&extent.as_blob(), parse).await?;
        root.origin.check_owner("the cut", self.identity.owner)?;
        let frame = async {
            let blob = root.frame.blob(extent)?;
            self.record::<Catalog>(&blob).await.map(|frame| (blob, frame))
        };
        let last = self.last_cut.lock().upgrade();
        let last = last.filter(|it| it.parts.sections.len() == root.sections.len());
        let last = last.unwrap_or_default();
        let mut sections = Vec::new();
        for (index, listing) in root.sections.iter().enumerate() {
            let blob = listing.blob(extent)?;
            if last.parts.sections.get(index).is_none_or(|old| old.0 != blob) {
                let last = &*last;
                sections.push(async move {
                    anyhow::Ok((index, self.section(&blob, last).await?, blob))
                });
            }
        }
        let (frame, sections) = tokio::try_join!(frame, try_join_all(sections))?;

        let mut catalog = Catalog::clone(&frame.1).with_tables_of(&last.catalog);
        let mut cut = Cut {
            origin: root.origin,
            position: root.position,
            stamp: root.stamp,
            complete_through: root.complete_through,
            cursor: root.cursor.clone(),
            unfinished: root.unfinished,
            shown: root.shown.clone(),
            export_lag: root.export_lag.clone(),
            doubts_safety: root.doubts_safety,
            ..Cut::clone(&last)
        };
        cut.cursor.fingerprint = root.origin.fingerprint;
        cut.parts.frame = Some(frame);
        for (index, section, blob) in sections {
            let old = last.parts.sections.get(index).into_iter().flat_map(|old| old.1.iter());
            let is_gone = |id: &TableId| section.iter().all(|it| it.definition.id != *id);
            for id in old.map(|member| member.definition.id).filter(is_gone) {
                cut.set(&mut catalog, id, None);
            }
            section.iter().for_each(|it| cut.set(&mut catalog, it.definition.id, Some(it)));
            match cut.parts.sections.get_mut(index) {
                Some(place) => *place = (blob, section).into(),
                None => cut.parts.sections.push((blob, section).into()),
            }
        }
        let cut = Arc::new(Cut { catalog: catalog.into(), ..cut });
        let mut last = self.last_cut.lock();
        if last.upgrade().is_none_or(|last| last.stamp < cut.stamp) {
            *last = Arc::downgrade(&cut);
        }
        Ok(cut)
    }

    /// For the publisher, which has the newest cut in memory and would never miss its objects. Reads one
    /// of them in each `interval`, and writes it again if it is lost. Completes if it has no copy of it.
    pub async fn mend_cuts(self: Arc<Self>, interval: Duration) -> Lost {
        let mut last = None;
        loop {
            tokio::time::sleep(interval).await;
            let objects = self.objects_of_newest_cut(true).await.unwrap_or_default();
            // The newest is left out of the turns, or on a busy cluster they would never begin again.
            let older = &objects[..objects.len().saturating_sub(1)];
            let next = older.iter().find(|it| Some(&it.key) > last.as_ref()).or(older.first());
            last = next.map(|extent| extent.key.clone());
            for extent in next.into_iter().chain(objects.last()) {
                match self.mend(extent).await.map_err(|error| error.downcast()) {
                    Ok(()) => {}
                    Err(Ok(lost)) => match self.objects_of_newest_cut(false).await {
                        Some(own) if !own.contains(extent) => tracing::warn!("{lost}"),
                        _ => return lost,
                    },
                    Err(Err(error)) => tracing::warn!("cannot check {extent}: {error:#}"),
                }
            }
        }
    }

    async fn mend(&self, extent: &Extent) -> Result<()> {
        let Err(error) = bucket::fetch(&*self.store, extent).await else { return Ok(()) };
        if error.downcast_ref().is_some_and(Lost::is_certain)
            && self.objects_of_newest_cut(true).await.is_some_and(|all| all.contains(extent))
        {
            let contents = self.cache.read(extent, 0..extent.bytes).await?;
            self.store.put(&(*extent.key).into(), contents.into()).await?;
            tracing::warn!("{error}, and has been written again");
        }
        Ok(())
    }

    /// Oldest first, and `with_served` those of the cut that other engines read in its place. `None` if
    /// there is no cut that can be read.
    async fn objects_of_newest_cut(&self, with_served: bool) -> Option<Vec<Extent>> {
        let own = self.find(|_| true).await.ok()??.extent;
        let cut = self.cut(&own).await.ok()?;
        let mut all = Vec::from_iter(cut.earlier_objects().chain([own]));
        if let Some(lag) = cut.export_lag.as_ref().filter(|_| with_served) {
            all.extend(self.cut(&lag.served).await.iter().flat_map(|it| it.earlier_objects()));
            all.push(lag.served.clone());
        }
        let all = all.into_iter();
        Some(BTreeMap::from_iter(all.map(|it| (it.key.clone(), it))).into_values().collect())
    }

    /// With its groups' files.
    async fn section(&self, blob: &Blob, last: &Cut) -> Result<Arc<Section>> {
        let load = async {
            let sealed = self.cache.read_blob(blob).await?;
            let mut section: Section =
                unseal(&sealed).with_context(|| format!("cannot use {}", blob.extent))?;
            let mut loads = Vec::new();
            for Member { definition, files, .. } in &mut section {
                let known = last.tables.get(&definition.id).map_or(&[][..], |it| &it.groups);
                for group in files.iter_mut().flat_map(|table| &mut Arc::make_mut(table).groups) {
                    loads.push(self.load_group(group, &blob.extent, known));
                }
            }
            let listed_bytes: usize = try_join_all(loads).await?.into_iter().sum();
            Ok((section, (sealed.len() + listed_bytes) * EXPANSION))
        };
        self.remember(blob, load).await
    }

    /// Goes on from one of the `known` groups, if that only lacks some edits. Gives the bytes that it is stored in.
    async fn load_group(&self, group: &mut Group, own: &Extent, known: &[Group]) -> Result<usize> {
        for listing in std::iter::once(&mut group.listing).chain(&mut group.edits) {
            *listing = Listing::At(listing.blob(own)?);
        }
        let blobs = Vec::from_iter(group.blobs());
        let known = known.iter().find(|it| blobs.starts_with(&Vec::from_iter(it.blobs())));
        let start = async {
            match known {
                Some(known) => Ok(known.files.clone()),
                None => {
                    let listed = self.record::<Arc<[DataFile]>>(blobs[0]).await;
                    listed.map(|it| Arc::unwrap_or_clone(it).into())
                }
            }
        };
        let edits = &blobs[1 + known.map_or(0, |it| it.edits.len())..];
        let read = try_join_all(edits.iter().map(|blob| self.cache.read_blob(blob)));
        let (mut files, sealed) = tokio::try_join!(start, read)?;
        if !edits.is_empty() {
            let mut edited = files.to_vec();
            for (blob, sealed) in edits.iter().zip(sealed) {
                let applied = unseal::<Edit>(&sealed).and_then(|edit| edit.apply(&mut edited));
                applied.with_context(|| format!("cannot use {}", blob.extent))?;
            }
            files = edited.into();
        }
        let bytes =
            blobs.iter().map(|it| it.range.end.saturating_sub(it.range.start) as usize).sum();
        group.files = files;
        Ok(bytes)
    }
}
