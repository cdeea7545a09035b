//! Encodes one row group, within a memory that its values account for.
//!
//! Left to itself, the library takes over 100 kB for each column's encoders, and copies a long
//! value twice more for bounds that it then cuts short.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow_array::ArrayRef;
use arrow_schema::SchemaRef;
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaDataPtr};
use parquet::file::properties::EnabledStatistics;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};

use super::layout::{COMPRESSION_LEVEL, compression};

/// With more fields, pages stay plain until the row group ends, and one compressor then takes them all.
const COMPRESSORS_MAX: usize = 512;

pub type File = SerializedFileWriter<Vec<u8>>;

pub struct RowGroupWriter {
    schema: SchemaRef,
    columns: Vec<ArrowColumnWriter>,
    /// Where plain pages go first.
    plain: Option<File>,
}

impl RowGroupWriter {
    pub fn new(file: &File, schema: SchemaRef, has_long_values: bool) -> Result<RowGroupWriter> {
        let is_wide = schema.fields().len() > COMPRESSORS_MAX;
        let mut properties = (**file.properties()).clone().into_builder();
        if is_wide {
            properties =
                properties.set_compression(Compression::UNCOMPRESSED).set_dictionary_enabled(false);
        }
        let (_address, columns) = file.schema_descr().columns().split_last().context("no field")?;
        for column in columns {
            if is_wide {
                properties = properties.set_column_encoding(column.path().clone(), Encoding::PLAIN);
            }
            if has_long_values && column.physical_type() == Physical::BYTE_ARRAY {
                properties = properties
                    .set_column_statistics_enabled(column.path().clone(), EnabledStatistics::None);
            }
        }
        let root = file.schema_descr().root_schema_ptr();
        let own = File::new(Vec::new(), root, properties.build().into())?;
        let columns =
            ArrowRowGroupWriterFactory::new(&own, schema.clone()).create_column_writers(0)?;
        Ok(RowGroupWriter { schema, columns, plain: is_wide.then_some(own) })
    }

    /// One array for each field.
    pub fn write(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        let fields = self.schema.fields().iter().zip(&mut self.columns);
        for ((field, column), array) in fields.zip(arrays) {
            compute_leaves(field, array)?.iter().try_for_each(|leaf| column.write(leaf))?;
        }
        Ok(())
    }

    /// About what it will add to the file, or more.
    pub fn bytes(&self) -> usize {
        self.columns.iter().map(ArrowColumnWriter::get_estimated_total_bytes).sum()
    }

    pub fn finish(mut self, file: &mut File) -> Result<()> {
        let Some(mut plain) = self.plain.take() else { return self.append_to(file).map(drop) };
        let written = self.append_to(&mut plain)?;
        let plain = Arc::new(Bytes::from(plain.into_inner()?));
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        let mut group = file.next_row_group()?;
        for column in written.columns() {
            let (bytes, close) = compress(&plain, column, written.num_rows(), &mut compressor)?;
            group.append_column(&bytes, close)?;
        }
        Ok(group.close().map(drop)?)
    }

    fn append_to(self, file: &mut File) -> Result<RowGroupMetaDataPtr> {
        // Doubling would take a long value's size again. The rest is for what follows it.
        file.inner_mut().reserve(self.bytes() / 16 * 17);
        let mut group = file.next_row_group()?;
        for column in self.columns {
            column.close()?.append_to_row_group(&mut group)?;
        }
        Ok(group.close()?)
    }
}

/// The column's pages, and its description, as if they had been compressed from the start.
fn compress(
    plain: &Arc<Bytes>,
    column: &ColumnChunkMetaData,
    rows: i64,
    compressor: &mut zstd::bulk::Compressor,
) -> Result<(Bytes, ColumnCloseResult)> {
    let (mut sink, mut data_offset, mut plain_bytes) = (TrackedWrite::new(Vec::new()), None, 0);
    for page in SerializedPageReader::new(plain.clone(), column, rows as usize, None)? {
        let mut page = page?;
        let contents = match &mut page {
            Page::DictionaryPage { buf, .. } => buf,
            Page::DataPage { buf, .. } => {
                data_offset.get_or_insert(sink.bytes_written() as i64);
                buf
            }
            Page::DataPageV2 { .. } => bail!("a page is of a kind that is not written"),
        };
        let length = contents.len();
        *contents = compressor.compress(contents)?.into();
        let page = CompressedPage::new(page, length);
        plain_bytes += SerializedPageWriter::new(&mut sink).write_page(page)?.uncompressed_size;
    }
    let bytes = Bytes::from(sink.into_inner()?);
    let metadata = (column.clone().into_builder())
        .set_compression(compression()?)
        .set_dictionary_page_offset(column.dictionary_page_offset().map(|_| 0))
        .set_data_page_offset(data_offset.context("a column has no page")?)
        .set_total_compressed_size(bytes.len() as i64)
        .set_total_uncompressed_size(plain_bytes as i64)
        .build()?;
    let close = ColumnCloseResult {
        bytes_written: bytes.len() as u64,
        rows_written: rows as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok((bytes, close))
}
