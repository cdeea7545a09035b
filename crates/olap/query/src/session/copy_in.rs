//! `COPY` from the client into a temporary table. The rows are read once they have all come.

use sql::{CopyFormat, Insertion, STAGED, Statement};
use types::{ColumnBuilder, Result, SqlState};

use super::changes::staging;
use super::{Session, in_time};
use crate::engine::work::apart;
use crate::protocol::frontend::{Message, violation};
use crate::temporary::Temporary;

const BATCH_ROWS: usize = 8192;

pub struct CopyIn {
    name: String,
    table: Temporary,
    insertion: Insertion,
    format: CopyFormat,
    data: Vec<u8>,
    /// In the simple protocol, the statements that follow it in its message.
    pub later: Option<std::vec::IntoIter<Statement>>,
}

impl Session {
    pub(super) fn begin_copy(
        &mut self,
        name: String,
        table: Temporary,
        insertion: &Insertion,
        format: &CopyFormat,
    ) -> Result<()> {
        self.output.copy_in(insertion.places(&table.shape)?.len(), format.format);
        let (insertion, format) = (insertion.clone(), format.clone());
        self.copy_in = Some(CopyIn { name, table, insertion, format, data: vec![], later: None });
        Ok(())
    }

    pub(super) async fn go_on_copying(&mut self, mut copy: CopyIn, message: Message) -> Result<()> {
        match message {
            Message::CopyData(data) => copy.data.extend_from_slice(&data),
            Message::Flush | Message::Sync => {}
            Message::CopyDone => {
                let later = copy.later.take();
                in_time(self.start(), self.end_copy(copy)).await?;
                self.statement_start = None;
                return self.simple_statements(later.unwrap_or_default()).await;
            }
            Message::CopyFail(why) => {
                return Err(
                    SqlState::QUERY_CANCELED.error(format!("COPY from stdin failed: {why}"))
                );
            }
            _ => return Err(violation("unexpected message during COPY from stdin")),
        }
        self.copy_in = Some(copy);
        Ok(())
    }

    async fn end_copy(
        &mut self,
        CopyIn { name, table, insertion, format, data, .. }: CopyIn,
    ) -> Result<()> {
        let places = insertion.places(&table.shape)?.into_iter();
        // An interval is read by its fields. Other modifiers are applied with the assignment.
        let types = Vec::from_iter(places.map(|place| match &table.shape.columns[place].ty {
            ty @ types::PgType::Interval(_) => ty.clone(),
            ty => ty.plain(),
        }));
        let mut staged = staging(table.owner, types.iter().map(types::PgType::plain))?;
        let (room, mut zone) = (self.room.clone(), self.settings.zone().clone());
        zone.style.encoding = format.encoding.unwrap_or(zone.style.encoding);
        let read = move || {
            // As in PostgreSQL, escapes and the word for null are read after the conversion.
            let data = match format.format == sql::Format::Text && zone.style.encoding.converts() {
                true => {
                    std::mem::take(&mut zone.style.encoding).read(&data)?.into_owned().into_bytes()
                }
                false => data,
            };
            let mut columns = Vec::from_iter(types.iter().map(|ty| ColumnBuilder::new(ty, 0)));
            let mut flush = |all: &mut [ColumnBuilder]| {
                staged.append(all.iter_mut().map(ColumnBuilder::finish).collect(), &room)
            };
            let mut count = 0usize;
            format.read(&data, types.len(), zone.style.version, |row| {
                for ((column, bytes), ty) in columns.iter_mut().zip(row).zip(&types) {
                    column.push(&sql::decode(bytes.as_deref(), ty, format.format, &zone)?)?;
                }
                count += 1;
                if count.is_multiple_of(BATCH_ROWS) { flush(&mut columns) } else { Ok(()) }
            })?;
            flush(&mut columns).map(|()| staged)
        };
        let staged = apart(&self.seat.occupant.memory, read).await?;
        self.temporaries.set(STAGED, Some(staged));
        let count = self.insert(&name, table, &insertion, &vec![]).await?;
        self.output.complete(&format!("COPY {count}"));
        Ok(())
    }
}
