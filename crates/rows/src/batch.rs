//! Rows as Arrow, and the making of them from tuples.

use std::sync::Arc;

use arrow_array::{RecordBatch, RecordBatchOptions, UInt64Array};
use base::Lsn;
use pgformat::heap::{HeapAddress, Layout, Tuple};
use pgformat::state::ClusterState;
use pgformat::toast::Datum;
use types::disk::{Budget, Decoder};

use crate::catalog::arrow_schema;
use crate::toast::ToastReader;
use crate::{Column, Error, Pages, Table, Unconvertible, conform};

/// Half of what a frame between nodes can hold.
const ROW_BYTES_MAX: usize = 2 << 30;

/// Rows of one table, in the order of their addresses.
#[derive(Clone, Debug)]
pub struct Batch {
    /// As they were when the rows were read.
    pub columns: Arc<[Column]>,
    /// An array for each of `columns`.
    pub values: RecordBatch,
    /// See [`HeapAddress::to_bits`].
    pub addresses: UInt64Array,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.addresses.len()
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    pub fn slice(&self, first: usize, rows: usize) -> Batch {
        let (values, addresses) =
            (self.values.slice(first, rows), self.addresses.slice(first, rows));
        Batch { columns: self.columns.clone(), values, addresses }
    }

    /// The same rows as they read at a later position, if the table has not been reset since.
    pub fn conform(&self, columns: &Arc<[Column]>) -> Result<Batch, Unconvertible> {
        if Arc::ptr_eq(&self.columns, columns) {
            return Ok(self.clone());
        }
        let array = |wanted: &Column| {
            let mut own = self.columns.iter().zip(self.values.columns());
            conform(own.find(|(own, _)| own.number == wanted.number), wanted, self.len())
        };
        let arrays = columns.iter().map(array).collect::<Result<_, _>>()?;
        Batch::new(columns.clone(), arrays, self.addresses.clone())
            .map_err(|error| Unconvertible(error.to_string()))
    }

    pub fn new(
        columns: Arc<[Column]>,
        arrays: Vec<arrow_array::ArrayRef>,
        addresses: UInt64Array,
    ) -> Result<Batch, arrow_schema::ArrowError> {
        // A table can have rows and no columns.
        let options = RecordBatchOptions::new().with_row_count(Some(addresses.len()));
        let values = RecordBatch::try_new_with_options(arrow_schema(&columns), arrays, &options)?;
        Ok(Batch { columns, values, addresses })
    }
}

pub struct BatchBuilder<'a> {
    columns: &'a Arc<[Column]>,
    /// One for each attribute. Those of dropped columns are only stepped over.
    attributes: Vec<(Layout, Option<(&'a Column, Decoder<'a>)>)>,
    toast: ToastReader<'a>,
    addresses: Vec<u64>,
    bytes: usize,
}

impl<'a> BatchBuilder<'a> {
    /// For tuples that are visible at `at`, of a table that has rows of its own.
    pub fn new(table: &'a Table, at: Lsn, state: &'a ClusterState) -> BatchBuilder<'a> {
        let toast = ToastReader::new(table.storage.as_ref().and_then(|it| it.toast), at, state);
        let mut columns = table.columns.iter().peekable();
        let attribute = |(number, &layout)| {
            let column = columns.next_if(|column| column.number == number);
            (layout, column.map(|column| (column, column.decoder())))
        };
        let attributes = (1..).zip(table.layouts()).map(attribute).collect();
        BatchBuilder { columns: &table.columns, attributes, toast, addresses: Vec::new(), bytes: 0 }
    }

    /// About how much memory the rows take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// After an error the builder is of no more use.
    pub fn push(
        &mut self,
        address: HeapAddress,
        tuple: Tuple,
        pages: &mut dyn Pages,
    ) -> Result<(), Error> {
        let (mut datums, stored_count) = (tuple.attributes(), tuple.attribute_count());
        let mut budget = Budget::new(ROW_BYTES_MAX);
        for (index, (layout, wanted)) in self.attributes.iter_mut().enumerate() {
            let datum = if index < stored_count { Some(datums.read(*layout)?) } else { None };
            let Some((column, decoder)) = wanted else { continue };
            let pushed = match datum {
                None => decoder.push_missing(column.missing.as_deref(), &mut budget),
                Some(Some(Datum::External(pointer))) => {
                    let mut chunks = Vec::new();
                    self.toast.append_chunks(pointer, pages, &mut chunks)?;
                    decoder.push(Some(pointer.datum(&chunks)?), &mut budget)
                }
                Some(datum) => decoder.push(datum, &mut budget),
            };
            pushed
                .map_err(|why| Error::from(why).within(format_args!("column {}", column.name)))?;
        }
        self.bytes += ROW_BYTES_MAX - budget.left();
        self.addresses.push(address.to_bits());
        Ok(())
    }

    pub fn finish(self) -> Batch {
        let decoders = self.attributes.into_iter().filter_map(|(_, wanted)| wanted);
        let arrays = decoders.map(|(_, decoder)| decoder.finish()).collect();
        Batch::new(self.columns.clone(), arrays, self.addresses.into())
            .expect("each decoder makes its column's type, with a value for each row")
    }
}
