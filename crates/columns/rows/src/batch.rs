//! Rows as Arrow, and the making of them from tuples.

use std::sync::Arc;

use arrow_array::{RecordBatch, RecordBatchOptions, UInt64Array};
use pgformat::heap::{Layout, Malformed};
use pgformat::toast::Datum;
use types::disk::{Budget, Decoder, TOO_LARGE};

use crate::catalog::arrow_schema;
use crate::{Column, Error, Row, Unconvertible, conform};

/// Rows of one table, in the order of their addresses.
#[derive(Clone, Debug)]
pub struct Batch {
    /// As they were when the rows were read.
    pub columns: Arc<[Column]>,
    /// An array for each of `columns`.
    pub values: RecordBatch,
    /// See [`crate::HeapAddress::to_bits`].
    pub addresses: UInt64Array,
}

impl Batch {
    pub fn empty(columns: Arc<[Column]>) -> Batch {
        let values = RecordBatch::new_empty(arrow_schema(&columns));
        Batch { columns, values, addresses: UInt64Array::new_null(0) }
    }

    pub fn len(&self) -> usize {
        self.addresses.len()
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    /// By length, since the arrays of one message share an allocation, and each has all its capacity.
    pub fn bytes(&self) -> usize {
        self.values.columns().iter().map(bytes_of).sum::<usize>() + size_of::<u64>() * self.len()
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

/// See [`Batch::bytes`].
pub fn bytes_of(array: &arrow_array::ArrayRef) -> usize {
    let data = array.to_data();
    let nulls = data.nulls().map(|nulls| nulls.buffer());
    data.buffers().iter().chain(nulls).map(|buffer| buffer.len()).sum()
}

pub struct BatchBuilder<'a> {
    columns: &'a Arc<[Column]>,
    /// One for each attribute. Those of dropped columns are only stepped over.
    attributes: Vec<(Layout, Option<(&'a Column, Decoder<'a>)>)>,
    row_bytes_max: usize,
    addresses: Vec<u64>,
    bytes: usize,
}

impl<'a> BatchBuilder<'a> {
    /// `layouts` are those of every attribute. A row that would make more than `row_bytes_max` fails.
    pub fn new(columns: &'a Arc<[Column]>, layouts: &[Layout], row_bytes_max: usize) -> Self {
        let mut live = columns.iter().peekable();
        let attribute = |(number, &layout)| {
            let column = live.next_if(|column| column.number == number);
            (layout, column.map(|column| (column, column.decoder())))
        };
        let attributes = (1..).zip(layouts).map(attribute).collect();
        BatchBuilder { columns, attributes, row_bytes_max, addresses: Vec::new(), bytes: 0 }
    }

    /// About how much has been made, which is at least what the rows take in memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// After an error the builder is of no more use.
    #[inline]
    pub fn push(&mut self, row: Row) -> Result<(), Error> {
        let Row { address, tuple, mut out_of_line } = row;
        let (mut datums, stored_count) = (tuple.attributes(), tuple.attribute_count());
        let mut budget = Budget::new(self.row_bytes_max);
        for (index, (layout, wanted)) in self.attributes.iter_mut().enumerate() {
            let datum = if index < stored_count { Some(datums.read(*layout)?) } else { None };
            let Some((column, decoder)) = wanted else { continue };
            let pushed = match datum {
                None => decoder.push_missing(column.missing.as_deref(), &mut budget),
                Some(Some(Datum::External(pointer))) => {
                    let chunks = out_of_line.split_off(..pointer.stored_bytes);
                    let chunks = chunks.ok_or(Malformed("a tuple has a pointer that it denies"))?;
                    decoder.push(Some(pointer.datum(chunks)?), &mut budget)
                }
                Some(datum) => decoder.push(datum, &mut budget),
            };
            if let Err(why) = pushed {
                let error = match why == TOO_LARGE {
                    true => too_large("decodes to", self.row_bytes_max),
                    false => Error::from(why).within(format_args!("column {}", column.name)),
                };
                return Err(error.within(format_args!("block {}", address.block)));
            }
        }
        self.bytes += self.row_bytes_max - budget.left();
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

pub(crate) fn too_large(verb: &str, bytes_max: usize) -> Error {
    Error::Unreadable(format!(
        "a row {verb} more than {} MB; delete it, or raise --pageserver-memory",
        bytes_max >> 20
    ))
}
