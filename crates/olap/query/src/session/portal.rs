//! A statement that is ready to run, and the sending of its rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use sql::{CopyFormat, Field, Format, Statement};
use tokio::time::Instant;
use types::text::Style;
use types::{ColumnBuilder, Error, PgType, Result, Value, Zone};

use crate::metrics::METRICS;
use crate::protocol::backend::{Output, Signal};
use crate::protocol::frontend::Formats;

pub type Parameters = Vec<(PgType, Value)>;

pub struct Portal {
    pub work: Work,
    pub formats: Formats,
    pub life: Life,
    pub opened_at: Instant,
}

pub enum Work {
    Nothing,
    Rows(Rows),
    /// It has its effect when it is executed.
    Command(Arc<Statement>, Parameters),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Transaction,
    /// `WITH HOLD`, in the transaction that declared it.
    UnlessRolledBack,
    Session,
}

impl Portal {
    pub fn new(work: Work) -> Portal {
        Portal {
            work,
            formats: Formats::default(),
            life: Life::Transaction,
            opened_at: Instant::now(),
        }
    }

    /// The cursor whose rows it gives, if it is a `FETCH`.
    pub fn cursor(&self) -> Option<&str> {
        let Work::Command(statement, _) = &self.work else { return None };
        let Statement::Fetch { name, discard: false, .. } = &**statement else { return None };
        Some(name)
    }

    pub fn outlives_transaction(&mut self, is_commit: bool, zone: &Zone) -> bool {
        if self.life == Life::UnlessRolledBack && is_commit {
            self.life = Life::Session;
            // PostgreSQL computes the rest now, so later settings change only how it is printed.
            if let Work::Rows(rows) = &mut self.work {
                rows.computed_in.take_if(|then| computes_alike(then, zone));
            }
        }
        self.life == Life::Session
    }
}

/// Rows that are computed as they are asked for.
pub struct Rows {
    pub columns: Vec<Field>,
    /// The command's name, unless it is a query.
    pub command: Option<&'static str>,
    /// The settings that a plan goes on computing under.
    pub computed_in: Option<Zone>,
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// Taken from the stream and not yet sent.
    rest: Option<RecordBatch>,
}

impl Rows {
    pub fn new(columns: Vec<Field>, batches: BoxStream<'static, Result<RecordBatch>>) -> Rows {
        Rows {
            columns,
            command: None,
            computed_in: None,
            batches: batches.fuse().boxed(),
            rest: None,
        }
    }

    /// What a command prints, column by column.
    pub fn of_text(command: &'static str, columns: Vec<Field>, values: Vec<Vec<String>>) -> Rows {
        let array = |values| ("", Arc::new(StringViewArray::from(values)) as ArrayRef);
        let batch =
            RecordBatch::try_from_iter(values.into_iter().map(array)).map_err(Error::internal);
        Rows {
            command: Some(command),
            ..Rows::new(columns, futures::stream::iter([batch]).boxed())
        }
    }

    pub fn of_one(columns: Vec<Field>, row: &[Value]) -> Result<Rows> {
        let array = |(column, value): (&Field, &Value)| {
            Ok(("", ColumnBuilder::collect(&column.ty, [value])?))
        };
        let arrays = columns.iter().zip(row).map(array).collect::<Result<Vec<_>>>()?;
        let batch = RecordBatch::try_from_iter(arrays).map_err(Error::internal);
        Ok(Rows::new(columns, futures::stream::iter([batch]).boxed()))
    }

    /// PostgreSQL would compute some of the rest under the new settings, and its plan decides which.
    pub fn check_settings(&self, zone: &Zone) -> Result<()> {
        match self.computed_in.as_ref().is_none_or(|then| computes_alike(then, zone)) {
            true => Ok(()),
            false => {
                Err(Error::unsupported("reading a cursor after a change of time zone or style"))
            }
        }
    }

    /// At most so many rows, or `None` at the end.
    pub async fn next(&mut self, rows_max: u64) -> Result<Option<RecordBatch>> {
        if self.rest.is_none() && rows_max > 0 {
            self.rest = self.batches.try_next().await?;
        }
        let Some(batch) = self.rest.take_if(|_| rows_max > 0) else { return Ok(None) };
        let taken = batch.num_rows().min(rows_max as usize);
        self.rest =
            (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        Ok(Some(batch.slice(0, taken)))
    }

    /// Of a query that computes a command's arguments.
    pub async fn only_row(&mut self) -> Result<Vec<Value>> {
        let row = self.next(1).await?.filter(|batch| batch.num_rows() == 1);
        let is_only = self.next(1).await?.is_none();
        let row = row
            .filter(|_| is_only)
            .ok_or_else(|| Error::unsupported("a set among a command's arguments"))?;
        let values = row.columns().iter().zip(&self.columns);
        values.map(|(values, column)| Value::at(values, 0, &column.ty)).collect()
    }

    /// Gives the number that there were.
    pub async fn skip(&mut self, rows_max: Option<u64>) -> Result<u64> {
        let mut count = 0;
        while let Some(batch) = self.next(rows_max.unwrap_or(u64::MAX) - count).await? {
            count += batch.num_rows() as u64;
        }
        Ok(count)
    }

    /// Gives the number sent. It goes no faster than the client reads.
    pub async fn send(
        &mut self,
        rows_max: Option<u64>,
        formats: &Formats,
        zone: &Zone,
        output: &mut Output,
    ) -> Result<u64> {
        let (formats, mut count) = (formats.for_each_of(self.columns.len())?, 0);
        while let Some(batch) = self.next(rows_max.unwrap_or(u64::MAX) - count).await? {
            for row in 0..batch.num_rows() {
                output.data_row(self.columns.len(), |index, out| {
                    sql::encode(
                        batch.column(index),
                        row,
                        &self.columns[index],
                        formats[index],
                        zone,
                        out,
                    )
                })?;
                if output.is_full() {
                    output.flush().await?;
                }
            }
            count += batch.num_rows() as u64;
            METRICS.rows_sent.inc_by(batch.num_rows() as u64);
        }
        Ok(count)
    }

    /// Gives the number sent.
    pub async fn copy(
        &mut self,
        format: &CopyFormat,
        mut zone: Zone,
        output: &mut Output,
    ) -> Result<u64> {
        let (mut line, mut count) = (Vec::new(), 0);
        zone.style.encoding = format.encoding.unwrap_or(zone.style.encoding);
        output.copy_out(self.columns.len(), format.format);
        let send = |line: &mut Vec<u8>, output: &mut Output| {
            let sent = if line.is_empty() { Ok(()) } else { output.copy_data(line) };
            line.clear();
            sent
        };
        format.header(&self.columns, &zone, &mut line)?;
        // Clients that take a binary copy row by row expect the signature with the first.
        if matches!(format.format, Format::Text) {
            send(&mut line, output)?;
        }
        while let Some(batch) = self.next(u64::MAX).await? {
            for row in 0..batch.num_rows() {
                format.row(&batch, row, &self.columns, &zone, &mut line)?;
                send(&mut line, output)?;
                if output.is_full() {
                    output.flush().await?;
                }
            }
            count += batch.num_rows() as u64;
            METRICS.rows_sent.inc_by(batch.num_rows() as u64);
        }
        format.trailer(&mut line);
        send(&mut line, output)?;
        output.signal(Signal::CopyDone);
        Ok(count)
    }
}

fn computes_alike(a: &Zone, b: &Zone) -> bool {
    a.name() == b.name() && a.style == Style { encoding: a.style.encoding, ..b.style }
}

pub fn text_column(name: &str) -> Field {
    Field { name: name.to_owned(), ty: PgType::Text, in_binary: None }
}
