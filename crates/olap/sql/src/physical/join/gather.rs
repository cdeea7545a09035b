//! Makes one batch of a join's held rows.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, GenericByteViewArray, RecordBatch, RecordBatchOptions,
};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::{ByteViewType, SchemaRef};
use datafusion::common::Result;

/// Longer values are not copied, since many rows may share one.
const COPIED_BYTES_FOR_EACH_ROW_MAX: usize = 1024;

pub fn in_one_batch(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<RecordBatch> {
    let (schema, columns, rows) = concat_batches(schema, batches)?.into_parts();
    let tidied = |column: ArrayRef| {
        let texts = column.as_string_view_opt().and_then(with_own_buffers);
        texts.or_else(|| with_own_buffers(column.as_binary_view_opt()?)).unwrap_or(column)
    };
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(
        schema,
        columns.into_iter().map(tidied).collect(),
        &options,
    )?)
}

/// Each batch that a join gives lists all the buffers of its held texts. If those batches are held in
/// turn, the lists are put end to end, and so would multiply with each join.
fn with_own_buffers<T: ByteViewType>(values: &GenericByteViewArray<T>) -> Option<ArrayRef> {
    let mut seen = HashSet::new();
    let has_repeats = values.data_buffers().iter().any(|buffer| !seen.insert(buffer.as_ptr()));
    let is_short =
        || values.total_buffer_bytes_used() <= COPIED_BYTES_FOR_EACH_ROW_MAX * values.len();
    (has_repeats && is_short()).then(|| Arc::new(values.gc()) as _)
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::StringViewArray;

    use super::*;

    #[test]
    fn batches_that_share_a_buffer_do_not_each_list_it() {
        let text = "a text that is too long for a view";
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec![text]));
        let batch = RecordBatch::try_from_iter([("", texts)]).unwrap();
        let all = in_one_batch(&batch.schema(), &vec![batch; 100]).unwrap();
        let all = all.column(0).as_string_view();
        assert_eq!((all.data_buffers().len(), all.value(99)), (1, text));
    }
}
