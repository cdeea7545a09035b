//! A cut: every table of every database at one position, as data files less deletion vectors.
//!
//! A cut's object holds the listings of the file groups that changed, then the cut itself. The
//! listings of all other groups stay in the objects of earlier cuts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;
use pgformat::heap::HeapAddress;
use rows::{Catalog, Column, Cursor, TableId, TableKind};
use serde::{Deserialize, Serialize};

use crate::extent::{Blob, Extent};
use crate::iceberg::{Manifest, Snapshot};
use crate::sealed::{seal, unseal};
use crate::statistics::Statistics;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cut {
    pub position: Lsn,
    /// Where a difference from this cut starts.
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    /// Every table that has rows of its own and can be read.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    pub(crate) families: BTreeMap<TableId, Family>,
}

impl Cut {
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.tables.values().flat_map(|table| table.files())
    }

    /// What other engines read under a table's name: the rows that a query on it returns.
    pub(crate) fn snapshot(&self, table: &rows::Table) -> Option<(&Snapshot, Vec<&Group>)> {
        let (snapshot, members) = match Family::is_headed_by(table) {
            true => self.families.get(&table.id).map(|it| (&it.snapshot, &it.members[..]))?,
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
}

impl Family {
    pub fn is_headed_by(table: &rows::Table) -> bool {
        table.kind == TableKind::Partitioned || !table.children.is_empty()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    /// As they are at the cut. Each file has the columns that it was written with.
    pub(crate) columns: Arc<[Column]>,
    pub(crate) groups: Vec<Group>,
    pub(crate) snapshot: Snapshot,
}

impl Table {
    /// Oldest first.
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.groups.iter().flat_map(|group| group.files.iter())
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
    pub files: Arc<[DataFile]>,
    pub listing: Listing,
    pub data_manifest: Manifest,
    pub delete_manifest: Option<Manifest>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Listing {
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
    pub added: Lsn,
    pub first_address: HeapAddress,
    pub last_address: HeapAddress,
    /// Iceberg numbers a table's rows in the order that they were written.
    pub(crate) first_row_id: u64,
    pub statistics: Arc<Statistics>,
    pub deleted: Option<DeletionVector>,
}

impl DataFile {
    pub fn rows(&self) -> u64 {
        self.statistics.rows
    }

    pub fn live_rows(&self) -> u64 {
        self.rows() - self.deleted.as_ref().map_or(0, |vector| vector.rows)
    }

    /// Those of the ascending `addresses` that may be in this file.
    pub fn candidates<'a>(&self, addresses: &'a [HeapAddress]) -> &'a [HeapAddress] {
        let rest = &addresses[addresses.partition_point(|address| *address < self.first_address)..];
        &rest[..rest.partition_point(|address| *address <= self.last_address)]
    }
}

/// All the rows of one file that have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletionVector {
    /// In a Puffin file.
    pub blob: Blob,
    pub rows: u64,
    /// The cut that wrote it.
    pub added: Lsn,
}

/// A cut's object while it is being put together.
#[derive(Default)]
pub struct CutObject(Vec<u8>);

impl CutObject {
    pub fn add_listing(&mut self, files: &[DataFile]) -> Listing {
        let start = self.0.len() as u64;
        self.0.extend(seal(files));
        Listing::InThisCut(start..self.0.len() as u64)
    }

    pub fn finish(mut self, cut: &Cut) -> Vec<u8> {
        let start = self.0.len() as u64;
        self.0.extend(seal(cut));
        self.0.extend(start.to_le_bytes());
        self.0
    }

    /// The cut, without its groups' files.
    pub fn parse(object: &[u8]) -> Result<Cut> {
        let sealed = object.split_last_chunk().and_then(|(rest, start)| {
            rest.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..)
        });
        unseal(sealed.context("it is cut short")?)
    }
}
