//! Rows as PostgreSQL stores them, gathered for another process to decode.
//!
//! Gathering copies bytes and interprets no value, so what it makes is no larger than what it reads.

use std::sync::Arc;

use base::Lsn;
use bytes::{Buf, Bytes};
use pgformat::heap::{HeapAddress, Layout, Malformed, Tuple};
use pgformat::record::Reader;
use pgformat::state::ClusterState;
use pgformat::toast::{Datum, Pointer};
use serde::{Deserialize, Serialize};

use crate::toast::ToastReader;
use crate::{Column, Error, Pages, Table};

/// Before each row: its address, and the lengths of its tuple and of its values that are out of line.
const ROW_HEADER_BYTES: usize = 8 + 4 + 8;

/// Rows of one table, in the order of their addresses.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tuples {
    pub columns: Arc<[Column]>,
    /// Of every attribute, dropped ones too.
    pub layouts: Vec<Layout>,
    rows: usize,
    bytes: Bytes,
    longest_value_bytes: usize,
}

pub struct Row<'a> {
    pub address: HeapAddress,
    pub tuple: Tuple<'a>,
    /// What its pointers lead to, still compressed, one after another. Dropped columns are left out.
    pub out_of_line: &'a [u8],
}

impl Tuples {
    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Of the values that are out of line, once it is decompressed.
    pub fn longest_value_bytes(&self) -> usize {
        self.longest_value_bytes
    }

    #[inline]
    pub fn first(&self) -> Result<Option<Row<'_>>, Malformed> {
        if self.is_empty() {
            return Ok(None);
        }
        let mut reader = Reader::new(&self.bytes);
        let (address, tuple_bytes, other_bytes) = (reader.u64()?, reader.u32()?, reader.u64()?);
        let tuple = Tuple::new(reader.take(tuple_bytes as usize)?)?;
        let out_of_line = reader.take(other_bytes as usize)?;
        Ok(Some(Row { address: HeapAddress::from_bits(address), tuple, out_of_line }))
    }

    /// Hands the first row to `take`, if there is one, and drops it.
    #[inline]
    pub fn pop_with<T>(
        &mut self,
        take: impl FnOnce(Row) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let Some(row) = self.first()? else { return Ok(None) };
        let bytes = ROW_HEADER_BYTES + row.tuple.bytes().len() + row.out_of_line.len();
        let taken = take(row)?;
        self.bytes.advance(bytes);
        self.rows -= 1;
        Ok(Some(taken))
    }
}

/// How much is gathered at a time.
#[derive(Clone, Copy, Debug)]
pub struct Portion {
    /// It ends with the row that takes it past this. One page can point to gigabytes.
    pub bytes: usize,
    pub rows: usize,
    /// A row that stores more than this makes its table unreadable.
    pub row_bytes_max: usize,
}

impl Portion {
    pub const ALL: Portion =
        Portion { bytes: usize::MAX, rows: usize::MAX, row_bytes_max: usize::MAX };
}

pub struct Gatherer<'a> {
    table: &'a Table,
    columns: Arc<[Column]>,
    toast: ToastReader<'a>,
    portion: Portion,
    rows: usize,
    bytes: Vec<u8>,
    longest_value_bytes: usize,
}

impl<'a> Gatherer<'a> {
    /// For tuples that are visible at `at`, of a table that has rows of its own.
    pub fn new(table: &'a Table, at: Lsn, state: &'a ClusterState, portion: Portion) -> Self {
        let toast = ToastReader::new(table.storage.as_ref().and_then(|it| it.toast), at, state);
        let (columns, bytes) = (table.columns.clone(), Vec::new());
        Gatherer { table, columns, toast, portion, rows: 0, bytes, longest_value_bytes: 0 }
    }

    /// For only some of the table's columns, in their order.
    pub(crate) fn of_columns(self, columns: Arc<[Column]>) -> Self {
        Gatherer { columns, ..self }
    }

    /// Whether pushing it would read no other page.
    pub(crate) fn is_inline(&self, tuple: Tuple) -> bool {
        !tuple.has_pointers() || self.pointers(tuple).is_ok_and(|it| it.is_empty())
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() > self.portion.bytes || self.rows >= self.portion.rows
    }

    /// After an error it is of no more use.
    #[inline]
    pub fn push(
        &mut self,
        address: HeapAddress,
        tuple: Tuple,
        pages: &mut dyn Pages,
    ) -> Result<(), Error> {
        let pointers = if tuple.has_pointers() { self.pointers(tuple)? } else { Vec::new() };
        let other_bytes: usize = pointers.iter().map(|pointer| pointer.stored_bytes).sum();
        if other_bytes > self.portion.row_bytes_max {
            return Err(crate::batch::too_large("stores", self.portion.row_bytes_max));
        }
        self.bytes.reserve(ROW_HEADER_BYTES + tuple.bytes().len() + other_bytes);
        self.bytes.extend(address.to_bits().to_le_bytes());
        self.bytes.extend((tuple.bytes().len() as u32).to_le_bytes());
        self.bytes.extend((other_bytes as u64).to_le_bytes());
        self.bytes.extend_from_slice(tuple.bytes());
        for pointer in pointers {
            self.longest_value_bytes = self.longest_value_bytes.max(pointer.plain_bytes);
            self.toast.append_chunks(pointer, pages, &mut self.bytes)?;
        }
        self.rows += 1;
        Ok(())
    }

    fn pointers(&self, tuple: Tuple) -> Result<Vec<Pointer>, Malformed> {
        let (mut datums, mut pointers) = (tuple.attributes(), Vec::new());
        let columns = &self.columns;
        for (number, layout) in (1..).zip(self.table.layouts()).take(tuple.attribute_count()) {
            if let Some(Datum::External(pointer)) = datums.read(*layout)?
                && columns.binary_search_by_key(&number, |column| column.number).is_ok()
            {
                pointers.push(pointer);
            }
        }
        Ok(pointers)
    }

    pub fn finish(self) -> Tuples {
        let (columns, layouts) = (self.columns, self.table.layouts().to_vec());
        Tuples {
            columns,
            layouts,
            rows: self.rows,
            bytes: self.bytes.into(),
            longest_value_bytes: self.longest_value_bytes,
        }
    }
}
