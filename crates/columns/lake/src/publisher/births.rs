//! A table's new rows become data files.

use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use pageclient::STRIPE_BLOCKS;
use rows::{Batch, Column, HeapAddress};

use super::Output;
use crate::cut::DataFile;
use crate::data_file::{FileWriter, Forms};

/// A file of this size ends with its stripe.
const FILE_BYTES: usize = 32 << 20;
/// One of this size ends wherever it is. A stripe's out-of-line values have no bound.
const FILE_BYTES_MAX: usize = 96 << 20;
const FILE_ROWS_MAX: u32 = 16 << 20;

pub(super) struct Births {
    columns: Arc<[Column]>,
    directory: String,
    writer: Option<FileWriter>,
    pub files: Vec<DataFile>,
}

/// Writes some of a table's new rows, beside its [`TableWriter`](super::TableWriter).
pub struct RowWriter {
    pub(super) births: Births,
    pub(super) forms: Forms,
    pub(super) output: Output,
}

impl RowWriter {
    pub async fn write(&mut self, born: Batch) -> Result<()> {
        self.births.write(born, &self.forms, &mut self.output).await
    }

    /// Does the last of the work, which would else be left to whoever takes it in.
    pub async fn close(&mut self) -> Result<()> {
        self.births.close_file(&mut self.output).await
    }
}

impl Births {
    pub fn new(columns: Arc<[Column]>, directory: String) -> Births {
        Births { columns, directory, writer: None, files: Vec::new() }
    }

    pub async fn write(&mut self, born: Batch, forms: &Forms, output: &mut Output) -> Result<()> {
        // A very long row is in memory three times as it is written, so no other file may be meanwhile.
        let is_long = born.bytes() >= FILE_BYTES;
        if is_long {
            self.put_file_away(output).await?;
        }
        for stripe in by_stripe(&born) {
            self.write_stripe(&stripe, forms, output).await?;
        }
        drop(born);
        if is_long {
            self.put_file_away(output).await?;
        }
        Ok(())
    }

    async fn put_file_away(&mut self, output: &mut Output) -> Result<()> {
        self.close_file(output).await?;
        output.uploads.finish().await.map(drop)
    }

    async fn write_stripe(
        &mut self,
        stripe: &Batch,
        forms: &Forms,
        output: &mut Output,
    ) -> Result<()> {
        let first = HeapAddress::from_bits(stripe.addresses.value(0));
        let is_done = |writer: &FileWriter| {
            let Some(last) = writer.addresses().last() else { return false };
            let is_large =
                writer.bytes() >= FILE_BYTES || writer.addresses().rows() >= FILE_ROWS_MAX;
            let is_new_stripe = last.block / STRIPE_BLOCKS != first.block / STRIPE_BLOCKS;
            first <= last || writer.bytes() >= FILE_BYTES_MAX || (is_large && is_new_stripe)
        };
        if self.writer.as_ref().is_some_and(is_done) {
            self.close_file(output).await?;
        }
        let stripe = stripe.conform(&self.columns)?;
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => FileWriter::new(self.columns.clone(), forms.clone())?.without_strays(),
        };
        self.writer.insert(writer).write(&stripe)
    }

    pub async fn close_file(&mut self, output: &mut Output) -> Result<()> {
        if let Some(writer) = self.writer.take() {
            let file = self.upload(writer, output.position, output).await?;
            self.files.push(file);
        }
        Ok(())
    }

    pub async fn upload(
        &mut self,
        writer: FileWriter,
        position: Lsn,
        output: &mut Output,
    ) -> Result<DataFile> {
        let key = output.new_key(&format!("{}/data", self.directory), "parquet");
        let (file, contents) = writer.finish(key, position)?;
        // It is read again when it is merged, or compared with an image.
        output.lake.keep(&file, &contents);
        output.uploads.start(&file.contents.key, contents).await;
        Ok(file)
    }
}

pub(super) fn by_stripe(batch: &Batch) -> Vec<Batch> {
    let stripe = |address: &u64| HeapAddress::from_bits(*address).block / STRIPE_BLOCKS;
    let mut start = 0;
    let slice = |addresses: &[u64]| {
        start += addresses.len();
        batch.slice(start - addresses.len(), addresses.len())
    };
    batch.addresses.values().chunk_by(|a, b| stripe(a) == stripe(b)).map(slice).collect()
}
