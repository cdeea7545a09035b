//! A held cursor's rows, on disk from the end of its transaction until they are fetched.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::ipc::writer::StreamWriter;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use quota::Holder;
use types::{Error, Result};

use crate::engine::storage_failure;
use crate::engine::work::apart;
use crate::spill::{Spill, SpillFile};
use crate::tail::without_dead_bytes;

/// Each piece of the file is one batch.
pub struct Spool {
    file: Arc<SpillFile>,
    memory: Arc<Holder>,
}

impl Spool {
    pub fn new(spill: &Spill, memory: &Arc<Holder>) -> Result<Spool> {
        Ok(Spool { file: spill.create().map_err(failure)?.into(), memory: memory.clone() })
    }

    pub async fn push(&self, batch: RecordBatch) -> Result<()> {
        let file = self.file.clone();
        apart(&self.memory, move || {
            encoded(&batch).and_then(|it| file.append(&it)).map_err(failure)
        })
        .await
    }

    pub fn into_batches(self) -> BoxStream<'static, Result<RecordBatch>> {
        let pieces = stream::iter(0..self.file.pieces());
        let read = move |index| {
            let (file, memory) = (self.file.clone(), self.memory.clone());
            async move { apart(&memory, move || decoded(&file.read(index).map_err(failure)?)).await }
        };
        pieces.then(read).boxed()
    }
}

fn encoded(batch: &RecordBatch) -> anyhow::Result<Vec<u8>> {
    let columns = batch.columns().iter().cloned().map(without_dead_bytes).collect();
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let mut writer = StreamWriter::try_new(vec![], batch.schema_ref())?;
    writer.write(&RecordBatch::try_new_with_options(batch.schema(), columns, &rows)?)?;
    Ok(writer.into_inner()?)
}

fn decoded(piece: &[u8]) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(piece, None).and_then(|mut it| it.next().transpose());
    batch.map_err(Error::internal)?.ok_or_else(|| Error::internal("a cursor's file lacks a batch"))
}

fn failure(error: anyhow::Error) -> Error {
    sql::from_datafusion(storage_failure(error.context("cannot keep a held cursor's rows")))
}
