//! Runs a query in the row store, and gives its values as PostgreSQL has sent them.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, BinaryBuilder, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field as ArrowField, Schema};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use quota::Work;
use sql::{Field, Format};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use types::text::Encoding;
use types::{Error, PgType, Result, SqlState, Value, text};

use super::connection::{Read, Reply};
use super::{Reach, Request};
use crate::engine::work::{fault, in_place};
use crate::metrics::METRICS;

const BATCH_BYTES: usize = 64 << 10;
/// A result that fits gives up its turn, however slowly the client reads.
const BATCHES_AHEAD: usize = 256;

/// Of the error by which the shim's `visitors.c` tells a plan's modifiers.
const MODIFIERS: SqlState = SqlState(*b"TM001");

/// How the values are wanted.
#[derive(Clone, PartialEq)]
pub struct Form {
    pub formats: Vec<Format>,
    pub encoding: Encoding,
}

type Sent = (Format, Option<Vec<u8>>);

pub enum Relayed {
    Rows(RecordBatch),
    Notice(Bytes),
}

impl Request {
    /// `columns` are those that the client expects. Each comes as a `BinaryArray`.
    pub fn run(
        self,
        parameters: Vec<(PgType, Value)>,
        columns: Vec<Field>,
        form: Form,
    ) -> BoxStream<'static, Result<Relayed>> {
        let (work, (give, given)) =
            (Work::careful(self.memory.clone()), mpsc::channel(BATCHES_AHEAD));
        // In a task of its own, the time runs out even for a cursor that nobody reads.
        let task = AbortOnDropHandle::new(tokio::spawn(in_place(work, async move {
            self.in_time(self.relay(&parameters, &columns, &form, give)).await
        })));
        let next = async |(mut given, task): (
            mpsc::Receiver<_>,
            AbortOnDropHandle<Result<Result<()>>>,
        )| {
            match given.recv().await {
                Some(relayed) => Ok(Some((relayed, (given, task)))),
                None => task.await.map_err(|_| fault())??.map(|()| None),
            }
        };
        futures::stream::try_unfold((given, task), next).boxed()
    }

    /// Of several bad values, PostgreSQL reports the first on its pages. `None` unless it soon comes to one.
    pub async fn first_error(
        mut self,
        parameters: Vec<(PgType, Value)>,
        columns: Vec<Field>,
    ) -> Option<Error> {
        (self.is_review, self.time_max) = (true, self.time_max.min(super::REVIEW_TIME_MAX));
        let form =
            Form { formats: vec![Format::Text; columns.len()], encoding: Encoding::default() };
        self.run(parameters, columns, form).try_for_each(|_| async { Ok(()) }).await.err()
    }

    /// Those of the columns of a table that is made of the query. It is planned, and not run.
    pub async fn modifiers(&self, parameters: &[(PgType, Value)]) -> Result<Vec<i32>> {
        self.in_time(async {
            let declared = Vec::from_iter(parameters.iter().map(|(ty, _)| ty.oid()));
            let (mut visit, encoding) =
                (self.visit(None, false, &declared).await??, Encoding::default());
            visit.connection.command("SET tidemark.makes_table = on").await??;
            visit.connection.execute(&self.all_sent(parameters, encoding)?, &[], encoding).await?;
            let list = loop {
                match visit.connection.reply().await {
                    Ok(Reply::Notice(_) | Reply::Read(_)) => {}
                    Ok(_) => return Err(Error::internal("the row store has told of no plan")),
                    Err(told) if told.code == MODIFIERS => break told.message,
                    Err(error) => return Err(error),
                }
            };
            visit.connection.close().await;
            list.split_whitespace().map(|it| it.parse().map_err(Error::internal)).collect()
        })
        .await
    }

    async fn relay(
        &self,
        parameters: &[(PgType, Value)],
        columns: &[Field],
        form: &Form,
        give: mpsc::Sender<Relayed>,
    ) -> Result<()> {
        let declared = Vec::from_iter(parameters.iter().map(|(ty, _)| ty.oid()));
        let mut visit = self.visit(None, true, &declared).await??;
        Field::check_same(columns, &visit.description.columns)?;
        METRICS.fallbacks.inc_by((self.reach == Reach::Everything).into());
        let values = self.all_sent(parameters, form.encoding)?;
        visit.connection.execute(&values, &form.formats, form.encoding).await?;

        let mut batch = Batch::new(columns.len());
        loop {
            let at_hand = visit.connection.reply().now_or_never();
            let goes_on = matches!(at_hand, Some(Ok(Reply::Row(_)))) && batch.bytes < BATCH_BYTES;
            if batch.rows > 0 && !goes_on {
                let _ = give.send(Relayed::Rows(batch.take()?)).await;
            }
            let reply = match at_hand {
                Some(reply) => reply,
                None => visit.connection.reply().await,
            };
            match reply? {
                Reply::Row(mut row) => {
                    row.u16()?;
                    for column in &mut batch.columns {
                        let value = row.value()?;
                        batch.bytes += size_of::<u32>() + value.as_ref().map_or(0, Bytes::len);
                        column.append_option(value);
                    }
                    (batch.rows, batch.bytes) = (batch.rows + 1, batch.bytes + 1);
                }
                Reply::Notice(fields) => _ = give.send(Relayed::Notice(fields)).await,
                Reply::Read(Read::Setting(name)) => _ = self.session.read_settings().insert(name),
                Reply::Read(Read::PlannedLiteral(it)) => self.query.note_inlined_literal(&it)?,
                Reply::Read(Read::KeptLiteral(it)) => self.session.note_function_literal(&it)?,
                Reply::End => break,
            }
        }
        visit.connection.close().await;
        Ok(())
    }

    fn all_sent(&self, parameters: &[(PgType, Value)], to: Encoding) -> Result<Vec<Sent>> {
        parameters.iter().map(|(ty, value)| self.sent(value, ty, to)).collect()
    }

    fn sent(&self, value: &Value, ty: &PgType, to: Encoding) -> Result<Sent> {
        let (zone, mut bytes) = (self.plain_zone(), vec![]);
        match (value, ty) {
            (Value::Null, _) => return Ok((Format::Text, None)),
            (Value::Bytes(own), PgType::Opaque(_)) => {
                return Ok((Format::Binary, Some(own.clone())));
            }
            _ if types::named::is_more_than_its_text(value) => {
                types::binary::encode(value, ty, to, &mut bytes)?;
                return Ok((Format::Binary, Some(bytes)));
            }
            (Value::Text(own), _) if !matches!(ty.kind(), types::named::Kind::Range(_)) => {
                to.write(own, &mut bytes)?
            }
            _ => to.write(&text::to_string(value, ty, &zone)?, &mut bytes)?,
        }
        Ok((Format::Text, Some(bytes)))
    }
}

struct Batch {
    schema: Arc<Schema>,
    columns: Vec<BinaryBuilder>,
    rows: usize,
    bytes: usize,
}

impl Batch {
    fn new(width: usize) -> Batch {
        let schema = Schema::new(vec![ArrowField::new("", DataType::Binary, true); width]).into();
        let columns = (0..width).map(|_| BinaryBuilder::with_capacity(0, 0)).collect();
        Batch { schema, columns, rows: 0, bytes: 0 }
    }

    fn take(&mut self) -> Result<RecordBatch> {
        let arrays = self.columns.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows));
        (self.rows, self.bytes) = (0, 0);
        RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)
            .map_err(Error::internal)
    }
}
