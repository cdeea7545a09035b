//! Encodes one row group, within a memory that its values account for.
//!
//! Left to itself, the library takes over 100 kB for each column's encoders, and has a long
//! value several times over: in its encoder, in a page, and for bounds that it then cuts short.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, new_null_array};
use arrow_schema::SchemaRef;
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{
    ColumnChunkMetaData, ColumnChunkMetaDataBuilder, OffsetIndexBuilder, RowGroupMetaDataPtr,
};
use parquet::file::properties::EnabledStatistics;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};

use super::layout::{COMPRESSION_LEVEL, compression};

/// With more fields, pages stay plain until the row group ends, and one compressor then takes them all.
const COMPRESSORS_MAX: usize = 512;

/// How a page of one value that is not null begins: two bytes of levels, which are a run of one 1.
const ONE_DEFINED: [u8; 6] = [2, 0, 0, 0, 2, 1];

type Chunk = (Bytes, ColumnCloseResult);

pub type File = SerializedFileWriter<Vec<u8>>;

pub struct RowGroupWriter {
    schema: SchemaRef,
    columns: Vec<ArrowColumnWriter>,
    /// Where plain pages go first.
    plain: Option<File>,
    /// The file's fields, if the row group is one long row.
    long_row: Option<SchemaDescriptor>,
    /// That row's texts, by field. The library is given nulls in their place.
    texts: BTreeMap<usize, Chunk>,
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
        let long_row = has_long_values.then(|| file.schema_descr().clone());
        Ok(RowGroupWriter {
            schema,
            columns,
            plain: is_wide.then_some(own),
            long_row,
            texts: BTreeMap::new(),
        })
    }

    /// One array for each field.
    pub fn write(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        let fields = self.schema.fields().iter().zip(&mut self.columns);
        for (index, ((field, column), mut array)) in fields.zip(arrays.iter().cloned()).enumerate()
        {
            if let Some(fields) = &self.long_row
                && let Some(text) = first_text(&array)
            {
                let earlier = self.texts.insert(index, chunk_of(text, fields.column(index))?);
                ensure!(array.len() == 1 && earlier.is_none(), "a long row is not alone");
                array = new_null_array(array.data_type(), 1);
            }
            compute_leaves(field, &array)?.iter().try_for_each(|leaf| column.write(leaf))?;
        }
        Ok(())
    }

    /// About what it will add to the file, or more.
    pub fn bytes(&self) -> usize {
        let columns = self.columns.iter().map(ArrowColumnWriter::get_estimated_total_bytes);
        columns.chain(self.texts.values().map(|(bytes, _)| bytes.len())).sum()
    }

    pub fn finish(mut self, file: &mut File) -> Result<()> {
        let Some(mut plain) = self.plain.take() else { return self.append_to(file).map(drop) };
        let mut texts = std::mem::take(&mut self.texts);
        file.inner_mut().reserve(texts.values().map(|(bytes, _)| bytes.len() / 16 * 17).sum());
        let written = self.append_to(&mut plain)?;
        let plain = Arc::new(Bytes::from(plain.into_inner()?));
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        let mut group = file.next_row_group()?;
        for (index, column) in written.columns().iter().enumerate() {
            let (bytes, close) = match texts.remove(&index) {
                Some(chunk) => chunk,
                None => compress(&plain, column, written.num_rows(), &mut compressor)?,
            };
            group.append_column(&bytes, close)?;
        }
        Ok(group.close().map(drop)?)
    }

    fn append_to(mut self, file: &mut File) -> Result<RowGroupMetaDataPtr> {
        // Doubling would take a long value's size again. The rest is for what follows it.
        file.inner_mut().reserve(self.bytes() / 16 * 17);
        let mut group = file.next_row_group()?;
        for (index, column) in self.columns.into_iter().enumerate() {
            match self.texts.remove(&index) {
                Some((bytes, mut close)) => {
                    // The library lists its own columns' pages, and a file lists all or none.
                    let mut pages = OffsetIndexBuilder::new();
                    pages.append_row_count(1);
                    pages.append_offset_and_size(0, bytes.len().try_into()?);
                    close.offset_index = Some(pages.build());
                    group.append_column(&bytes, close)?
                }
                None => column.close()?.append_to_row_group(&mut group)?,
            }
        }
        Ok(group.close()?)
    }
}

fn first_text(array: &dyn Array) -> Option<&[u8]> {
    let text = array.as_string_view_opt().map(|it| it.value(0).as_bytes());
    text.or(array.as_binary_view_opt().map(|it| it.value(0))).filter(|_| array.is_valid(0))
}

/// A column of one value, which is compressed from where it lies.
fn chunk_of(text: &[u8], column: ColumnDescPtr) -> Result<Chunk> {
    let head = [&ONE_DEFINED[..], &i32::try_from(text.len())?.to_le_bytes()].concat();
    let length = head.len() + text.len();
    let room = Vec::with_capacity(zstd::zstd_safe::compress_bound(length));
    let mut encoder = zstd::Encoder::new(room, COMPRESSION_LEVEL)?;
    encoder.set_pledged_src_size(Some(length as u64))?;
    encoder.write_all(&head)?;
    encoder.write_all(text)?;
    let page = Page::DataPage {
        buf: encoder.finish()?.into_boxed_slice().into(),
        num_values: 1,
        encoding: Encoding::PLAIN,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    let mut sink = TrackedWrite::new(Vec::new());
    let written =
        SerializedPageWriter::new(&mut sink).write_page(CompressedPage::new(page, length))?;
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE])
        .set_num_values(1)
        .set_data_page_offset(0);
    close(sink, metadata, written.uncompressed_size, 1)
}

/// The column's pages, and its description, as if they had been compressed from the start.
fn compress(
    plain: &Arc<Bytes>,
    column: &ColumnChunkMetaData,
    rows: i64,
    compressor: &mut zstd::bulk::Compressor,
) -> Result<Chunk> {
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
    let metadata = (column.clone().into_builder())
        .set_dictionary_page_offset(column.dictionary_page_offset().map(|_| 0))
        .set_data_page_offset(data_offset.context("a column has no page")?);
    close(sink, metadata, plain_bytes, rows)
}

fn close(
    pages: TrackedWrite<Vec<u8>>,
    metadata: ColumnChunkMetaDataBuilder,
    plain_bytes: usize,
    rows: i64,
) -> Result<Chunk> {
    let bytes = Bytes::from(pages.into_inner()?);
    let metadata = metadata
        .set_compression(compression()?)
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
