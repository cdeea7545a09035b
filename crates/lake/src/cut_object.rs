//! How a cut is stored, so that writing and reading one costs what has changed.
//!
//! Tables are spread over *sections* by their ids, each with its place in the catalog and its groups
//! of files. A cut's object holds the listings, the sections and the rest of the catalog only where
//! they have changed, and then the *root*. All else stays in the objects of earlier cuts.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use base::Lsn;
use bytes::Bytes;
use futures::future::try_join_all;
use rows::{Catalog, Cursor, TableId};
use serde::{Deserialize, Serialize};

use crate::cut::{Cut, DataFile, Family, Listing, Stamp, Table, Unfinished};
use crate::extent::{Blob, Extent};
use crate::reader::{EXPANSION, Lake};
use crate::sealed::{seal, unseal};

const TABLES_PER_SECTION: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct Root {
    position: Lsn,
    stamp: Stamp,
    complete_through: Lsn,
    cursor: Cursor,
    unfinished: Option<Unfinished>,
    /// The catalog without its tables.
    frame: Listing,
    sections: Vec<Listing>,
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
    sections: Vec<(Blob, Arc<Section>)>,
}

impl Parts {
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        let blobs = self.frame.iter().map(|it| &it.0).chain(self.sections.iter().map(|it| &it.0));
        blobs.map(|blob| &*blob.extent.key)
    }
}

impl Member {
    fn is_same_as(&self, other: &Member) -> bool {
        let family = |it: &Member| it.family.as_ref().map(|it| (it.snapshot.stamp, it.whole_at));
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

    fn add_section(&mut self, mut section: Section) -> Listing {
        let tables = section.iter_mut().filter_map(|member| member.files.as_mut());
        for group in tables.flat_map(|table| &mut Arc::make_mut(table).groups) {
            if matches!(group.listing, Listing::Unwritten) {
                group.listing = self.add(&*group.files);
            }
        }
        self.add(&section)
    }
}

/// The object for a cut that follows `base`.
pub fn write(cut: Cut, base: &Cut) -> Vec<u8> {
    let Cut { position, stamp, complete_through, cursor, catalog, unfinished, .. } = cut;
    let count = catalog.all_tables().count().div_ceil(TABLES_PER_SECTION).next_power_of_two();
    let mut sections = vec![Section::new(); count];
    for definition in catalog.all_tables().cloned() {
        let id = definition.id;
        let (files, family) = (cut.tables.get(&id).cloned(), cut.families.get(&id).cloned());
        sections[scatter(id) % count].push(Member { definition, files, family });
    }

    let mut object = Object(Vec::new());
    let place = |(index, new): (usize, Section)| match base.parts.sections.get(index) {
        Some((blob, old))
            if old.len() == new.len() && old.iter().zip(&new).all(|(a, b)| a.is_same_as(b)) =>
        {
            Listing::At(blob.clone())
        }
        _ => object.add_section(new),
    };
    let sections = sections.into_iter().enumerate().map(place).collect();
    let frame = match (catalog.without_tables(), &base.parts.frame) {
        (new, Some((blob, old))) if new == **old => Listing::At(blob.clone()),
        (new, _) => object.add(&new),
    };
    let start = object.0.len() as u64;
    object.add(&Root { position, stamp, complete_through, cursor, unfinished, frame, sections });
    [object.0, start.to_le_bytes().into()].concat()
}

/// Tables that are made alike have oids a fixed distance apart.
fn scatter(table: TableId) -> usize {
    crc32c::crc32c(&[table.database.to_le_bytes(), table.oid.to_le_bytes()].concat()) as usize
}

pub fn parse_root(object: &[u8]) -> Result<Root> {
    let sealed = object
        .split_last_chunk()
        .and_then(|(rest, start)| rest.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..));
    unseal(sealed.context("it is cut short")?)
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

impl Lake {
    pub(crate) async fn cut(&self, extent: &Extent) -> Result<Arc<Cut>> {
        let parse = |object: Bytes| {
            let root = parse_root(&object)?;
            let bytes = root.sections.len() * size_of::<Listing>() * 2;
            Ok((root, bytes + object.len().min(64 << 10) * EXPANSION))
        };
        let root = self.parse(&extent.as_blob(), parse).await?;
        let frame = async {
            let blob = root.frame.blob(extent)?;
            self.record::<Catalog>(&blob).await.map(|frame| (blob, frame))
        };
        let section = async |listing: &Listing| {
            let blob = listing.blob(extent)?;
            self.section(&blob).await.map(|section| (blob, section))
        };
        let sections = try_join_all(Vec::from_iter(root.sections.iter().map(section)));
        let (frame, sections) = tokio::try_join!(frame, sections)?;

        let members = || sections.iter().flat_map(|(_, section)| section.iter());
        let definitions = members().map(|member| member.definition.clone());
        let tables = members().filter_map(|it| Some((it.definition.id, it.files.clone()?)));
        let families = members().filter_map(|it| Some((it.definition.id, it.family.clone()?)));
        Ok(Arc::new(Cut {
            position: root.position,
            stamp: root.stamp,
            complete_through: root.complete_through,
            cursor: root.cursor.clone(),
            catalog: Catalog::clone(&frame.1).with_tables(definitions).into(),
            tables: BTreeMap::from_iter(tables),
            families: BTreeMap::from_iter(families),
            unfinished: root.unfinished,
            parts: Parts { frame: Some(frame), sections },
        }))
    }

    /// With its groups' files.
    async fn section(&self, blob: &Blob) -> Result<Arc<Section>> {
        let load = async {
            let sealed = self.cache.read_blob(blob).await?;
            let mut section: Section =
                unseal(&sealed).with_context(|| format!("cannot use {}", blob.extent))?;
            let tables = section.iter_mut().filter_map(|member| member.files.as_mut());
            let groups = tables.flat_map(|table| &mut Arc::make_mut(table).groups);
            let mut loads = Vec::new();
            for group in groups {
                let listing = group.listing.blob(&blob.extent)?;
                loads.push(async move {
                    let files = self.record::<Arc<[DataFile]>>(&listing).await?;
                    let bytes = (listing.range.end - listing.range.start) as usize;
                    (group.files, group.listing) =
                        (Arc::unwrap_or_clone(files), Listing::At(listing));
                    anyhow::Ok(bytes)
                });
            }
            let listed_bytes: usize = try_join_all(loads).await?.into_iter().sum();
            Ok((section, (sealed.len() + listed_bytes) * EXPANSION))
        };
        self.remember(blob, load).await
    }
}
