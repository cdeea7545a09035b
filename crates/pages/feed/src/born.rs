//! A piece's new rows, as an Arrow stream of one batch: the addresses, then the values.
//!
//! Arrow's decoder checks values, but it believes a stream's description of itself, and panics or
//! allocates without bound if that is wrong. So the description is checked before it gets there.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch};
use arrow_buffer::Buffer;
use arrow_ipc::reader::StreamDecoder;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{ArrowError, DataType, Field, Schema};
use bytes::Bytes;
use rows::{Batch, Column};

/// Before each message: a marker, and the length of its description.
const PREFIX_BYTES: usize = 8;
const VIEW_BYTES: usize = 16;
/// More than a column's description and padding take. Each also has a bitmap of nulls.
const COLUMN_OVERHEAD_BYTES: usize = 1024;

pub fn encode(born: &Batch) -> Result<Bytes, ArrowError> {
    let addresses: ArrayRef = Arc::new(born.addresses.clone());
    let arrays = std::iter::once(addresses).chain(born.values.columns().iter().cloned());
    let batch = RecordBatch::try_new(schema(&born.columns).into(), arrays.collect())?;
    // With too little room it would double, and take a long value's size again.
    let besides = batch.num_columns() * (COLUMN_OVERHEAD_BYTES + batch.num_rows() / 8);
    let bytes = Vec::with_capacity(batch.get_array_memory_size() + besides);
    let mut writer = StreamWriter::try_new(bytes, batch.schema_ref())?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?.into())
}

pub fn decode(stream: &Bytes, columns: &Arc<[Column]>) -> Result<Batch, ArrowError> {
    let malformed = |why: &str| ArrowError::IpcError(why.into());
    let schema = schema(columns);
    let beginning = StreamWriter::try_new(Vec::new(), &schema)?;
    let message = stream.strip_prefix(&beginning.get_ref()[..]);
    let message = message.ok_or_else(|| malformed("it has other columns"))?;
    check_batch(message, &schema).ok_or_else(|| malformed("its buffers do not fit"))?;

    let incomplete = || malformed("it has no addresses");
    let batch = StreamDecoder::new().decode(&mut Buffer::from(stream.clone()))?;
    let batch = batch.ok_or_else(incomplete)?;
    let (addresses, values) = batch.columns().split_first().ok_or_else(incomplete)?;
    let addresses = addresses.as_primitive_opt().ok_or_else(incomplete)?;
    Batch::new(columns.clone(), values.to_vec(), addresses.clone())
}

fn schema(columns: &[Column]) -> Schema {
    let types =
        std::iter::once(DataType::UInt64).chain(columns.iter().map(|it| it.pg_type.arrow()));
    Schema::new(Vec::from_iter(types.map(|ty| Field::new("", ty, true))))
}

/// `None` unless `message` is a batch whose buffers are all inside it, and suit their types.
fn check_batch(message: &[u8], schema: &Schema) -> Option<()> {
    let (prefix, rest) = message.split_first_chunk::<PREFIX_BYTES>()?;
    let length = prefix.strip_prefix(&[0xFF; 4])?.try_into().ok()?;
    let (description, body) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
    let description = arrow_ipc::root_as_message(description).ok()?;
    let body = body.get(..description.bodyLength().try_into().ok()?)?;
    let batch = description.header_as_record_batch().filter(|it| it.compression().is_none())?;

    let (mut nodes, mut buffers) = (batch.nodes()?.iter(), batch.buffers()?.iter());
    let mut variadic_counts = batch.variadicBufferCounts().into_iter().flatten();
    let mut next_buffer_bytes = || {
        let buffer = buffers.next()?;
        let from_offset = body.get(buffer.offset().try_into().ok()?..)?;
        from_offset.get(..buffer.length().try_into().ok()?).map(<[u8]>::len)
    };
    // No column's type is nested, so each has a bitmap of nulls and then values, or views of them.
    for field in schema.fields() {
        let node = nodes.next()?;
        let rows = u32::try_from(node.length()).ok()? as usize;
        next_buffer_bytes().filter(|bytes| node.null_count() == 0 || bytes * 8 >= rows)?;
        let values_bytes = next_buffer_bytes()?;
        if matches!(field.data_type(), DataType::Utf8View | DataType::BinaryView) {
            values_bytes.is_multiple_of(VIEW_BYTES).then_some(())?;
            for _ in 0..u32::try_from(variadic_counts.next()?).ok()? {
                next_buffer_bytes()?;
            }
        }
    }
    variadic_counts.next().is_none().then_some(())
}
