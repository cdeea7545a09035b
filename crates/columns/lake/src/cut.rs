//! A cut: every table of every database at one position, as data files less deletion vectors.
//!
//! A table that could not be written in time is *held back*: the cut has it as it was at an earlier
//! position, and its cursor says at which and why. `cut_object` says how a cut is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use base::{Lsn, Origin};
use pageclient::STRIPE_BLOCKS;
use pgformat::heap::HeapAddress;
use roaring::RoaringBitmap;
use rows::{Catalog, Column, Cursor, TableId, TableKind};
use serde::{Deserialize, Serialize};
use types::PgType;

use crate::cut_object::Parts;
use crate::data_file::{DecimalType, FileIndex, Forms};
use crate::extent::{Blob, Extent};
use crate::file_list::FileList;
use crate::iceberg::{Currency, Manifest, Schema, Snapshot, puffin};
use crate::scales::{Digits, SCALE_MIN, Scales};
use crate::statistics::Statistics;

/// Names a cut: when it was begun, in milliseconds since 1970, but always later than the cut before.
/// A position would not do, because a cut that only compacts may have its predecessor's.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub u64);

impl Stamp {
    pub fn ago(age: Duration) -> Stamp {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Stamp(now.saturating_sub(age).as_millis() as u64)
    }

    pub fn time(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.0)
    }

    pub(crate) fn successor(self) -> Stamp {
        Stamp::ago(Duration::ZERO).max(Stamp(self.0 + 1))
    }
}

#[derive(Clone, Default)]
pub struct Cut {
    pub origin: Origin,
    pub position: Lsn,
    pub stamp: Stamp,
    /// All that was committed by here is in it, but for the tables that cannot be written.
    pub complete_through: Lsn,
    /// Where a difference from this cut starts.
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    /// Every table that has rows of its own, at the position that the cursor has for it.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    pub(crate) families: BTreeMap<TableId, Family>,
    /// The tables that need writing even if none of their rows changes.
    pub(crate) untidy: BTreeSet<TableId>,
    pub(crate) unfinished: Option<Unfinished>,
    /// `None` if its publisher did not know.
    pub(crate) shown: Option<Shown>,
    /// `None` if other engines can read this very cut.
    pub(crate) export_lag: Option<ExportLag>,
    /// It was published by a release that could take any position for a safe one.
    pub doubts_safety: bool,
    pub(crate) parts: Parts,
}

/// What other engines read in place of a cut that lacks some of Iceberg's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportLag {
    /// An earlier cut that has them all.
    pub served: Extent,
    /// That cut's.
    pub stamp: Stamp,
    pub complete_through: Lsn,
    /// The cut that is being exported to take its place.
    pub next: Option<Extent>,
}

/// The transactions that a cut shows in one table, and that another may lack.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown {
    /// Any transaction up to here may be one.
    pub unknown_through: Lsn,
    /// No later one wrote this table.
    pub last: BTreeMap<TableId, Lsn>,
}

/// What the tables that were still being written when a cut was published may bring to later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// The least of their objects' stamps.
    pub(crate) stamp: Stamp,
    pub(crate) oldest_image: Lsn,
}

impl Unfinished {
    pub fn and(self, other: Unfinished) -> Unfinished {
        let oldest_image = self.oldest_image.min(other.oldest_image);
        Unfinished { stamp: self.stamp.min(other.stamp), oldest_image }
    }
}

impl Cut {
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.tables.values().flat_map(|table| table.files())
    }

    /// [`Cut::complete_through`] of what other engines read.
    pub fn exported_through(&self) -> Lsn {
        self.export_lag.as_ref().map_or(self.complete_through, |lag| lag.complete_through)
    }

    /// How much older than this cut that is.
    pub fn export_age(&self) -> Duration {
        let stamp = self.export_lag.as_ref().map_or(self.stamp, |lag| lag.stamp);
        Duration::from_millis(self.stamp.0.saturating_sub(stamp.0))
    }

    pub(crate) fn is_published(&self, table: TableId) -> bool {
        self.tables.contains_key(&table) || self.families.contains_key(&table)
    }

    pub fn is_held_back(&self, table: TableId) -> bool {
        self.cursor.behind().contains_key(&table)
    }

    /// Whether the table, as it was at `position`, may lack its part of a transaction that this cut shows.
    pub(crate) fn lacks_what_is_shown(&self, table: TableId, position: Lsn) -> bool {
        let last = |it: &Shown| it.last.get(&table).copied().max(Some(it.unknown_through));
        self.shown.as_ref().and_then(last).unwrap_or(self.position) > position
    }

    /// The tables that the next cut writes anew, for the sake of other engines.
    pub fn outdated_tables(&self) -> BTreeSet<TableId> {
        let scales = Scales::new(&self.catalog, &self.tables);
        let is_outdated = |(id, table): &(&TableId, &Arc<Table>)| {
            self.untidy.contains(id) && table.is_outdated() || scales.would_change(**id, table)
        };
        self.tables.iter().filter(is_outdated).map(|(id, _)| *id).collect()
    }

    /// The tables that the next cut compares with their pages, and writes anew only if they differ.
    pub fn unproven_tables(&self) -> impl Iterator<Item = TableId> {
        self.untidy
            .iter()
            .copied()
            .filter(|id| self.tables.get(id).is_some_and(|it| it.is_unproven))
    }

    /// Whether the table is about to be written anew, and has so few places meanwhile that DuckDB rounds sums.
    pub(crate) fn awaits_more_places(&self, id: TableId) -> bool {
        self.tables.get(&id).is_some_and(|table| {
            table.decimals().any(|(_, decimal)| decimal.scale < SCALE_MIN)
                && Scales::new(&self.catalog, &self.tables).would_change(id, table)
        })
    }

    /// Those that are at the cut's own position.
    pub fn current_tables(&self) -> impl Iterator<Item = (&TableId, &Arc<Table>)> {
        self.tables.iter().filter(|(id, _)| !self.is_held_back(**id))
    }

    /// An object that a later cut has and this one lacks has a greater stamp, or is an image.
    pub(crate) fn settled_stamp(&self) -> Stamp {
        self.unfinished.map_or(self.stamp, |it| Stamp(it.stamp.0.saturating_sub(1)))
    }

    /// Where the rows of that snapshot are those of the table.
    pub(crate) fn snapshot_position(&self, table: TableId) -> Option<Lsn> {
        let members = self.families.get(&table).into_iter().flat_map(|family| &family.members);
        members.chain([&table]).map(|id| self.cursor.position_of(*id)).min().flatten()
    }

    /// What other engines read under a table's name: the rows that a query on it returns.
    pub(crate) fn snapshot(&self, table: &rows::Table) -> Option<(&Snapshot, Vec<&Group>)> {
        let (snapshot, members) = match Family::is_headed_by(table) {
            true => {
                let family = self.families.get(&table.id).filter(|it| it.is_whole_in(self))?;
                (&family.snapshot, &family.members[..])
            }
            false => (&self.tables.get(&table.id)?.snapshot, std::slice::from_ref(&table.id)),
        };
        let members = members.iter().filter_map(|id| self.tables.get(id));
        Some((snapshot, members.flat_map(|member| &member.groups).collect()))
    }
}

/// A table together with its partitions or heirs, as one Iceberg table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Family {
    /// Those that have rows of their own.
    pub members: Vec<TableId>,
    pub snapshot: Snapshot,
    /// While a member is held back: the last cut that had them all at one position, which may be this
    /// one. Only there is the snapshot good.
    pub whole_at: Option<Stamp>,
}

impl Family {
    pub fn is_headed_by(table: &rows::Table) -> bool {
        table.kind == TableKind::Partitioned || !table.children.is_empty()
    }

    pub fn is_whole_in(&self, cut: &Cut) -> bool {
        self.whole_at.is_none_or(|stamp| stamp == cut.stamp)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    /// As they are at the cut. Each file has the columns that it was written with.
    pub(crate) columns: Arc<[Column]>,
    pub(crate) groups: Vec<Group>,
    pub(crate) snapshot: Snapshot,
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub(crate) forms: Forms,
    /// Of all its files, for the columns whose forms have a scale.
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub(crate) digits: BTreeMap<i16, Digits>,
    /// Of the last cut that wrote all its files anew.
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub rewritten: Stamp,
    /// Its rows come from a release that could publish wrong ones, and only a [`crate::Prover`] can tell.
    #[serde(deserialize_with = "crate::proof::is_unproven")]
    pub is_unproven: bool,
}

impl Table {
    /// Those of every file that enters it.
    pub fn forms(&self) -> &Forms {
        &self.forms
    }

    /// The decimals that its files bind it to, by column.
    pub(crate) fn decimals(&self) -> impl Iterator<Item = (i16, DecimalType)> {
        self.forms.decimals().filter(|_| !self.groups.is_empty())
    }

    /// Whether other engines would read its files right under these columns.
    pub(crate) fn suits(&self, columns: &[Column]) -> bool {
        let is_new = |column: &Column| self.columns.iter().all(|it| it.number != column.number);
        // Readers take a column that a file lacks for null.
        let is_lacking = |column: &Column| {
            column.has_missing_value()
                && self.files().any(|file| file.statistics.column(column.number).is_none())
        };
        Schema::can_evolve(&self.columns, columns)
            && columns.iter().all(|it| (self.forms.suit(it) || is_new(it)) && !is_lacking(it))
            && !self.files().any(|file| file.may_hide_nan(columns))
    }

    /// Whether its metadata file has the right names for its `money` columns.
    pub(crate) fn suits_currency(&self, currency: Currency) -> bool {
        self.snapshot.schema.suits_currency(&self.columns, currency)
    }

    pub(crate) fn has_outdated_manifest(&self) -> bool {
        self.groups.iter().any(Group::has_outdated_manifest)
    }

    /// Only a table that an older version wrote is.
    pub(crate) fn is_misread(&self) -> bool {
        self.is_unproven || self.is_outdated()
    }

    fn is_outdated(&self) -> bool {
        !self.suits(&self.columns) || self.files().any(DataFile::has_shared_vector)
    }

    /// Whether it was written with no regard to that earlier state, which may have had wrong rows.
    pub fn disowns(&self, earlier: &Table) -> bool {
        self.snapshot.table_uuid != earlier.snapshot.table_uuid
    }

    /// Whether Iceberg's files have been written for it as it is.
    pub(crate) fn is_exported(&self) -> bool {
        self.snapshot.files.is_some()
    }

    /// Of the last cut that changed it.
    pub fn stamp(&self) -> Stamp {
        self.snapshot.stamp
    }

    /// Oldest first.
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.groups.iter().flat_map(|group| group.files.iter())
    }

    /// For each stripe, the files that have live rows of it.
    pub fn files_by_stripe(
        &self,
        is_wanted: impl Fn(u32) -> bool,
    ) -> BTreeMap<u32, Vec<&DataFile>> {
        let mut by_stripe = BTreeMap::<_, Vec<_>>::new();
        for file in self.files() {
            for live in file.live.iter().filter(|live| is_wanted(live.stripe)) {
                by_stripe.entry(live.stripe).or_default().push(file);
            }
        }
        by_stripe
    }

    /// Whether the files' statistics speak of this column. Its type may have changed since the cut.
    pub fn has_statistics_for(&self, column: &Column) -> bool {
        self.columns.iter().any(|own| own.number == column.number && own.pg_type == column.pg_type)
    }
}

/// Files that are listed together. A cut writes metadata only for the groups that it changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Group {
    /// Loaded from the listing.
    #[serde(skip)]
    pub files: FileList,
    pub listing: Listing,
    /// A manifest is dropped when it is outdated, and written by the next export.
    #[serde(deserialize_with = "types::added::optional_since::<8, _, _>")]
    pub data_manifest: Option<Manifest>,
    pub delete_manifest: Option<Manifest>,
    /// What later cuts have changed in the listing, oldest first.
    #[serde(deserialize_with = "types::added::since::<8, _, _>")]
    pub edits: Vec<Listing>,
}

impl Group {
    pub fn new(files: Vec<DataFile>) -> Group {
        let (data_manifest, delete_manifest, edits) = Default::default();
        Group {
            files: files.into(),
            listing: Listing::Unwritten,
            data_manifest,
            delete_manifest,
            edits,
        }
    }

    pub(crate) fn has_outdated_manifest(&self) -> bool {
        self.data_manifest.as_ref().is_some_and(Manifest::is_outdated)
    }

    /// Where the listing and the edits of a group that has been read are.
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        std::iter::once(&self.listing).chain(&self.edits).filter_map(|listing| match listing {
            Listing::At(blob) => Some(blob),
            Listing::InThisCut(_) | Listing::Unwritten => None,
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Listing {
    /// The cut that takes the group in will write it.
    Unwritten,
    InThisCut(Range<u64>),
    At(Blob),
}

/// A Parquet file of rows in heap order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataFile {
    pub contents: Extent,
    /// The part of it that holds its index of addresses and row groups.
    pub(crate) index: Extent,
    /// The cut that added it.
    pub added: Stamp,
    /// Where its rows were read from the pages. For a merged file, the latest such position.
    pub position: Lsn,
    /// Whether it is part of a stripe's image, from which pages are rebuilt.
    pub is_image: bool,
    pub first_address: HeapAddress,
    pub last_address: HeapAddress,
    /// Keeps its place in the stored form.
    pub(crate) unused: u64,
    pub statistics: Arc<Statistics>,
    /// About what its rows take in memory.
    pub(crate) value_bytes: u64,
    pub deleted: Option<DeletionVector>,
    /// The stripes in which it has live rows, in order.
    pub live: Arc<[LiveInStripe]>,
    #[serde(deserialize_with = "types::added::since::<8, _, _>")]
    pub(crate) ended: Option<Arc<EndedRows>>,
}

/// The rows of a file that have ended and are not in its deletion vector yet.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EndedRows {
    pub rows: RoaringBitmap,
    /// The cut that added the last of them.
    pub last: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveInStripe {
    pub stripe: u32,
    pub rows: u32,
    /// The earliest position at which one of them was read.
    pub oldest: Lsn,
}

impl DataFile {
    /// A file that is in no cut yet.
    pub(crate) fn new(stored: StoredFile, index: &FileIndex, position: Lsn) -> Result<DataFile> {
        let ends = index.addresses.first().zip(index.addresses.last());
        let (first_address, last_address) = ends.context("a data file must have a row")?;
        let mut statistics = Statistics::default();
        index.row_groups.iter().for_each(|row_group| statistics.merge(row_group));
        Ok(DataFile {
            contents: stored.contents,
            index: stored.index,
            added: Stamp::default(),
            position,
            is_image: false,
            first_address,
            last_address,
            unused: 0,
            statistics: Arc::new(statistics),
            value_bytes: index.value_bytes,
            deleted: None,
            ended: None,
            live: index.live_by_stripe(&RoaringBitmap::new(), position),
        })
    }

    /// The same in every cut that has it, for as long as it stays in its table.
    pub(crate) fn identity(&self) -> (Stamp, &str) {
        (self.added, &self.contents.key)
    }

    /// For rows that were live.
    pub(crate) fn lose(&mut self, mut rows: RoaringBitmap, live: Arc<[LiveInStripe]>, at: Stamp) {
        self.ended.iter().for_each(|before| rows |= &before.rows);
        rows.optimize();
        (self.ended, self.live) = (Some(Arc::new(EndedRows { rows, last: at })), live);
    }

    /// About when it last lost a row.
    pub fn last_loss(&self) -> Option<Stamp> {
        self.ended.as_ref().map(|it| it.last).or(self.deleted.as_ref().map(|it| it.added))
    }

    pub fn stored(&self) -> StoredFile {
        StoredFile { contents: self.contents.clone(), index: self.index.clone(), rows: self.rows() }
    }

    /// The objects that a reader of its rows needs.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        let vector = self.deleted.iter().map(|vector| &*vector.blob.extent.key);
        std::iter::once(&*self.contents.key).chain(vector)
    }

    /// Whether its vector follows another in a Puffin file, where DuckDB [misreads it](puffin).
    /// Only a lake that an older version wrote has those.
    pub(crate) fn has_shared_vector(&self) -> bool {
        self.deleted
            .as_ref()
            .is_some_and(|vector| vector.puffin().range.start > puffin::FIRST_OFFSET)
    }

    /// Whether its footer has bounds of floats, by which other engines skip rows with NaN. Only an
    /// older version wrote those.
    pub(crate) fn may_hide_nan(&self, columns: &[Column]) -> bool {
        let is_float = |column: &&Column| matches!(column.pg_type, PgType::Float4 | PgType::Float8);
        let mut floats =
            columns.iter().filter(is_float).filter_map(|it| self.statistics.column(it.number));
        floats.any(|it| it.lower.is_none() && it.nulls < self.statistics.rows)
    }

    pub fn live_in(&self, stripe: u32) -> Option<LiveInStripe> {
        self.live.binary_search_by_key(&stripe, |live| live.stripe).ok().map(|at| self.live[at])
    }

    pub fn rows(&self) -> u64 {
        self.statistics.rows
    }

    pub fn live_rows(&self) -> u64 {
        let ended = self.ended.as_ref().map_or(0, |ended| ended.rows.len());
        self.rows() - self.deleted.as_ref().map_or(0, |vector| vector.rows) - ended
    }

    /// False only if it has no live row at any of the ascending `addresses`.
    pub(crate) fn may_have_any(&self, addresses: &[HeapAddress]) -> bool {
        let rest = &addresses[addresses.partition_point(|address| *address < self.first_address)..];
        let within = &rest[..rest.partition_point(|address| *address <= self.last_address)];
        let stripe = |address: &HeapAddress| address.block / STRIPE_BLOCKS;
        self.live.iter().any(|live| within.binary_search_by_key(&live.stripe, stripe).is_ok())
    }
}

/// Where a data file is. All else about it is in its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFile {
    pub contents: Extent,
    pub(crate) index: Extent,
    pub rows: u64,
}

/// All the rows of one file that had ended when it was last exported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletionVector {
    /// Where we read it.
    pub blob: Blob,
    pub rows: u64,
    /// Of the snapshot that it was written for.
    pub added: Stamp,
    /// Its Puffin file, if `blob` is a copy that lies beside others.
    #[serde(deserialize_with = "types::added::since::<8, _, _>")]
    pub(crate) apart: Option<Blob>,
}

impl DeletionVector {
    /// Where other engines read it.
    pub(crate) fn puffin(&self) -> &Blob {
        self.apart.as_ref().unwrap_or(&self.blob)
    }
}
