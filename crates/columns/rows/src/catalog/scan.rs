//! Keeps a system catalog's visible rows, and moves them on by reading only the blocks that can differ.
//!
//! Those are the ones of [`crate::diff`]: the blocks that a record changed, and those that waited for
//! a transaction which has since committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use base::Lsn;
use imbl::OrdMap;
use pgformat::PAGE_BYTES;
use pgformat::catalog::{CatalogRow, Packed, PgClass, mapped_file};
use pgformat::heap::{HeapAddress, HeapPage};
use pgformat::relation::{BlockNumber, Fork, Oid, RelFile};
use pgformat::state::ClusterState;
use pgformat::toast::Datum;
use roaring::RoaringBitmap;

use crate::diff::ChangedBlocks;
use crate::toast::{ToastFiles, ToastReader};
use crate::unsettled::Unsettled;
use crate::{Error, Ledger, Pages};

/// The oids under which rows have come, gone or changed.
pub type Touched = BTreeSet<Oid>;

/// Where some catalogs were last read.
#[derive(Clone)]
pub struct Visit {
    pub at: Lsn,
    state: Arc<ClusterState>,
    files: Arc<[RelFile]>,
}

/// Reads the catalogs of one database, or for 0 the shared ones.
pub struct Scanner<'a> {
    pub database: Oid,
    at: Lsn,
    ledger: &'a dyn Ledger,
    pages: &'a mut dyn Pages,
    /// `None` if every block must be read.
    since: Option<(Arc<ClusterState>, ChangedBlocks)>,
    files: Vec<RelFile>,
    /// Empty while only catalogs in the relation map are read.
    pub classes: Kept<PgClass>,
}

/// One catalog's rows, by the oids of what they describe. A copy shares all with its original.
pub struct Kept<R> {
    file: Option<RelFile>,
    rows: OrdMap<(Oid, HeapAddress), Arc<R>>,
    /// The keys of each block's rows.
    blocks: OrdMap<BlockNumber, Arc<[(Oid, HeapAddress)]>>,
    unsettled: Arc<Unsettled>,
}

impl<'a> Scanner<'a> {
    pub fn new(
        database: Oid,
        last: Option<&Visit>,
        at: Lsn,
        ledger: &'a dyn Ledger,
        pages: &'a mut dyn Pages,
    ) -> Result<Scanner<'a>, Error> {
        let mut since = None;
        if let Some(last) = last {
            assert!(last.at <= at, "catalogs cannot be moved back");
            since = pages.changed(&last.files, last.at, at)?.map(|it| (last.state.clone(), it));
        }
        let (files, classes) = Default::default();
        Ok(Scanner { database, at, ledger, pages, since, files, classes })
    }

    pub fn start_over(&mut self) {
        (self.since, self.files, self.classes) = Default::default();
    }

    pub fn state(&self) -> &'a ClusterState {
        self.ledger.state()
    }

    pub fn visit(&self) -> Visit {
        Visit { at: self.at, state: self.state().clone().into(), files: self.files[..].into() }
    }

    /// `keys` gives the oids to find a row by, and none for one that is of no use. It must say the
    /// same of a row for as long as that is visible.
    pub fn advance<R: CatalogRow, K: IntoIterator<Item = Oid>>(
        &mut self,
        kept: &mut Kept<R>,
        touched: &mut Touched,
        keys: impl Fn(&R) -> K,
    ) -> Result<(), Error> {
        self.read(kept, touched, keys).map_err(|error| error.within(R::NAME))
    }

    fn read<R: CatalogRow, K: IntoIterator<Item = Oid>>(
        &mut self,
        kept: &mut Kept<R>,
        touched: &mut Touched,
        keys: impl Fn(&R) -> K,
    ) -> Result<(), Error> {
        let lost = || Error::Unreadable("it has no file".into());
        let file = self.file(R::RELATION).ok_or_else(lost)?;
        let size = self.ledger.blocks(file).ok_or_else(lost)?;
        self.files.push(file);
        let blocks = self.blocks_to_read(kept, file, size);

        let (state, version) = (self.state(), self.state().version());
        let mut toast = ToastReader::new(self.toast::<R>(), self.at, state);
        let (mut bytes, mut unsettled) = ([0; PAGE_BYTES], Unsettled::default());
        for block in blocks {
            self.pages.read(file.fork(Fork::Main).page(block), self.at, &mut bytes)?;
            let (page, mut rows) = (HeapPage::new(&bytes)?, Vec::new());
            for slot in 1..=page.slots() {
                let Some(tuple) = page.tuple(slot)? else { continue };
                let visibility = tuple.visibility(state)?;
                visibility.awaits.into_iter().for_each(|xid| unsettled.add(xid, block));
                if visibility.is_visible {
                    let mut fetch = |pointer| toast.fetch(pointer, self.pages);
                    let row = Arc::new(R::decode(version, tuple, &mut fetch)?);
                    let entry = |oid| ((oid, HeapAddress { block, slot }), row.clone());
                    rows.extend(keys(&row).into_iter().map(entry));
                }
            }
            kept.replace(block, rows, touched);
        }
        for block in Vec::from_iter(kept.blocks.range(size..).map(|(block, _)| *block)) {
            kept.replace(block, Vec::new(), touched);
        }
        if !unsettled.is_empty() {
            Arc::make_mut(&mut kept.unsettled).extend(unsettled);
        }
        Ok(())
    }

    fn blocks_to_read<R>(&self, kept: &mut Kept<R>, file: RelFile, size: u32) -> RoaringBitmap {
        let is_same_file = kept.file.replace(file) == Some(file);
        let Some((before, changed)) = self.since.as_ref().filter(|_| is_same_file) else {
            kept.unsettled = Arc::default();
            return RoaringBitmap::from_iter(0..size);
        };
        let mut blocks = changed.get(&file).cloned().unwrap_or_default();
        if !kept.unsettled.is_empty() {
            Arc::make_mut(&mut kept.unsettled).blocks.retain(|xids, waiting| {
                // The blocks are then read, which notes anew whatever they still wait for.
                let has_commit = self.state().has_commit_since(before, xids.first..=xids.last);
                if has_commit {
                    blocks |= &*waiting;
                }
                !has_commit && xids.is_any_open(self.state())
            });
        }
        blocks.remove_range(size..);
        blocks
    }

    /// The contents of a value from a visible row of `R`.
    pub fn unpack<R: CatalogRow>(&mut self, value: &Packed) -> Result<Vec<u8>, Error> {
        match value.datum() {
            Datum::External(pointer) => ToastReader::new(self.toast::<R>(), self.at, self.state())
                .fetch(pointer, self.pages),
            datum => Ok(datum.inline()?.into_owned()),
        }
    }

    fn toast<R: CatalogRow>(&self) -> Option<ToastFiles> {
        let (chunks, index) = R::TOAST?;
        Some(ToastFiles { chunks: self.file(chunks)?, index: self.file(index)? })
    }

    fn file(&self, relation: Oid) -> Option<RelFile> {
        let mapped = mapped_file(self.state().relation_map(self.database)?, relation);
        let number = mapped.or_else(|| Some(self.classes.first(relation)?.file))?;
        Some(RelFile { database: self.database, number })
    }
}

impl<R> Kept<R> {
    /// In the order of their TIDs.
    pub fn under(&self, oid: Oid) -> impl Iterator<Item = &R> {
        let last = HeapAddress { block: BlockNumber::MAX, slot: u16::MAX };
        self.rows.range((oid, HeapAddress::default())..=(oid, last)).map(|(_, row)| &**row)
    }

    pub fn first(&self, oid: Oid) -> Option<&R> {
        self.under(oid).next()
    }

    /// In the order of their oids.
    pub fn all(&self) -> impl Iterator<Item = &R> {
        self.rows.values().map(|row| &**row)
    }
}

impl<R: PartialEq> Kept<R> {
    fn replace(
        &mut self,
        block: BlockNumber,
        mut rows: Vec<((Oid, HeapAddress), Arc<R>)>,
        touched: &mut Touched,
    ) {
        rows.sort_unstable_by_key(|(key, _)| *key);
        let keys: Arc<[_]> = rows.iter().map(|(key, _)| *key).collect();
        let old = self.blocks.get(&block).cloned().unwrap_or_default();
        for key in old.iter().filter(|key| keys.binary_search(key).is_err()) {
            self.rows.remove(key);
            touched.insert(key.0);
        }
        for (key, row) in rows {
            if old.is_empty() || self.rows.get(&key) != Some(&row) {
                self.rows.insert(key, row);
                touched.insert(key.0);
            }
        }
        if keys.is_empty() {
            self.blocks.remove(&block);
        } else if keys != old {
            self.blocks.insert(block, keys);
        }
    }
}

impl<R> Clone for Kept<R> {
    fn clone(&self) -> Kept<R> {
        let (rows, blocks) = (self.rows.clone(), self.blocks.clone());
        Kept { file: self.file, rows, blocks, unsettled: self.unsettled.clone() }
    }
}

impl<R> Default for Kept<R> {
    fn default() -> Kept<R> {
        Kept { file: None, rows: OrdMap::new(), blocks: OrdMap::new(), unsettled: Arc::default() }
    }
}
