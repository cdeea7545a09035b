//! Makes one array of a column of a join's held rows.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{ByteViewType, DataType};
use datafusion::common::Result;

/// Longer values are not copied, since many rows may share one.
const COPIED_BYTES_FOR_EACH_ROW_MAX: usize = 1024;

pub fn in_one_array(ty: &DataType, parts: &[ArrayRef]) -> Result<ArrayRef> {
    if parts.is_empty() {
        return Ok(new_empty_array(ty));
    }
    let column = concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?;
    let texts = column.as_string_view_opt().and_then(with_own_buffers);
    Ok(texts.or_else(|| with_own_buffers(column.as_binary_view_opt()?)).unwrap_or(column))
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
        let all = in_one_array(&DataType::Utf8View, &vec![texts; 100]).unwrap();
        let all = all.as_string_view();
        assert_eq!((all.data_buffers().len(), all.value(99)), (1, text));
    }
}
