//! A statement's rows, from the engine or from the row store, and their sending.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use pgformat::catalog::FIRST_USER_OID;
use sql::{CopyFormat, Field, Format};
use types::named::Kind;
use types::text::Style;
use types::{ColumnBuilder, Error, PgType, Result, SqlState, Value, Zone};

use super::fetch::Claim;
use super::nans;
use super::portal::Parameters;
use super::settings::{MESSAGE_LEVEL, ROLE, SEARCH_PATH, Settings};
use super::spool::Spool;
use crate::metrics::METRICS;
use crate::protocol::backend::{Output, Signal};
use crate::protocol::frontend::Formats;
use crate::row_store::{Form, Reach, Relayed, Request, bears_on_rows};

/// Programs show their progress in it, so it counts only for a query that names it or turns out to read it.
const APPLICATION: &str = "application_name";

const HELD_BYTES_MAX: usize = 16 << 20;
/// For a client that has asked only for the first rows.
const HELD_TIME_MAX: Duration = Duration::from_millis(500);

/// Rows that are computed as they are asked for.
pub struct Rows {
    pub columns: Vec<Field>,
    /// The command's name, unless it is a query.
    pub command: Option<&'static str>,
    /// The settings that a plan goes on computing under.
    pub computed_in: Option<Zone>,
    /// The same for its role, and the settings that it may read by name.
    pub asked_in: Option<Arc<sql::Session>>,
    /// It has outlasted its transaction, so later settings change only how it is printed.
    is_held: bool,
    /// Those that have changed, and that it may yet turn out to read.
    changed: Vec<String>,
    /// By temporary table, the users' functions that read it.
    pub watchers: BTreeMap<String, BTreeSet<u32>>,
    /// The plan may compute what PostgreSQL would spare, so the row store has the last word on a bad value.
    pub may_fail_needlessly: bool,
    /// The row store may turn out to be needed after the first row.
    pub may_fail_late: bool,
    /// The places of the columns in which the row store should send them.
    may_have_nans: Vec<usize>,
    /// The engine's rows, while the row store is asked for better ones.
    last_resort: Option<BoxStream<'static, Result<Relayed>>>,
    /// An error that is in doubt. It stands if the row store cannot run the query.
    doubted: Option<Error>,
    batches: BoxStream<'static, Result<Relayed>>,
    /// Taken from the stream and not yet sent.
    rest: Option<RecordBatch>,
    /// Whom to ask next, if the stream is refused before it has given a row.
    instead: VecDeque<(Request, Parameters)>,
    /// The one that the row store was to be asked.
    query: Option<sql::Query>,
    is_refused: bool,
    /// Once the row store has been asked, how it sends the values.
    relayed_as: Option<Form>,
    /// What it was asked. Until a row has been given, it can be asked again for another form.
    asked: Option<(Request, Parameters)>,
}

impl Rows {
    pub fn new(columns: Vec<Field>, batches: BoxStream<'static, Result<RecordBatch>>) -> Rows {
        Rows {
            columns,
            command: None,
            computed_in: None,
            asked_in: None,
            is_held: false,
            changed: vec![],
            watchers: BTreeMap::new(),
            may_fail_needlessly: false,
            may_fail_late: false,
            may_have_nans: vec![],
            last_resort: None,
            doubted: None,
            batches: batches.map_ok(Relayed::Rows).fuse().boxed(),
            rest: None,
            instead: VecDeque::new(),
            query: None,
            is_refused: false,
            relayed_as: None,
            asked: None,
        }
    }

    /// Of a query that the engine has refused. One of the node's own has no `why`, and gets no notice.
    pub fn refused(columns: Vec<Field>, why: String) -> Rows {
        let refusal = SqlState::FEATURE_NOT_SUPPORTED.error(why);
        Rows {
            is_refused: true,
            ..Rows::new(columns, futures::stream::iter([Err(refusal)]).boxed())
        }
    }

    /// The row store is asked only when the first row is wanted, and so the form of its values is known.
    pub fn or_else(mut self, requests: Vec<Request>, parameters: &[(PgType, Value)]) -> Rows {
        self.query = requests.first().map(|it| it.query.clone());
        self.instead.extend(requests.into_iter().map(|it| (it, parameters.to_vec())));
        self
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

    /// PostgreSQL computes the rest of a cursor as its transaction ends, so later settings change only how
    /// that is printed. But the row store prints too.
    pub async fn hold(
        &mut self,
        settings: &Settings,
        formats: &Formats,
        new_spool: impl Fn() -> Result<Spool>,
        output: &mut Output,
    ) -> Result<()> {
        self.check_settings(settings)?;
        let form =
            Form { formats: formats.for_each_of(self.columns.len())?, encoding: output.encoding };
        let mut spool = new_spool()?;
        while let Some(next) = self.batches.next().await {
            match next {
                Ok(Relayed::Rows(batch)) => spool.push(batch).await?,
                Ok(Relayed::Notice(fields)) => {
                    output.pass_on_notice(&fields);
                    output.flush().await?
                }
                // Another can take over only if the client has had no row, and so gives them all.
                Err(error) => {
                    self.ask_row_store(error, Some(&form), output).await?;
                    spool = new_spool()?;
                }
            }
        }
        self.check_settings(settings)?;
        self.batches = spool.into_batches().map_ok(Relayed::Rows).fuse().boxed();
        (self.is_held, self.may_fail_late, self.last_resort) = (true, false, None);
        self.computed_in.take_if(|_| !self.is_refused);
        Ok(())
    }

    /// PostgreSQL would compute some of the rest under the new settings, and its plan decides which.
    pub fn check_settings(&mut self, settings: &Settings) -> Result<()> {
        let zone = settings.zone();
        self.check_read_settings(settings)?;
        self.instead.retain(|(request, _)| computes_alike(&request.session.zone, zone));
        match self.computed_in.as_ref().is_none_or(|then| computes_alike(then, zone)) {
            true => Ok(()),
            false => {
                Err(Error::unsupported("reading a cursor after a change of time zone or style"))
            }
        }
    }

    fn check_read_settings(&mut self, now: &Settings) -> Result<()> {
        let Some(then) = self.asked_in.clone() else { return Ok(()) };
        let has_changed = |name: &str| then.settings.get(name) != now.all().get(name);
        if has_changed(SEARCH_PATH)
            && self.columns.iter().any(|it| it.ty.has_part(&is_printed_by_path))
        {
            return Err(changed(SEARCH_PATH));
        }
        if self.is_held {
            return Ok(());
        }
        let names = then.settings.keys().chain(now.all().keys());
        self.changed =
            names.filter(|it| !it.starts_with("tidemark.") && has_changed(it)).cloned().collect();
        // What the row store reads is not known.
        let is_named = || self.query.as_ref().is_some_and(|it| it.words().contains(APPLICATION));
        let bears =
            |it: &&String| *it == ROLE || bears_on_rows(it) || *it == APPLICATION && is_named();
        if let Some(name) = self.changed.iter().find(bears) {
            self.instead.clear();
            if self.is_refused {
                return Err(changed(name));
            }
        }
        self.check_nothing_changed_was_read()
    }

    /// A name that a column gives is known only once its row is computed.
    fn check_nothing_changed_was_read(&self) -> Result<()> {
        let is_read = |name: &&String| {
            self.asked_in.as_ref().is_some_and(|it| it.read_settings().contains(*name))
        };
        self.changed.iter().find(is_read).map_or(Ok(()), |name| Err(changed(name)))
    }

    /// Gets ready to read on, after the rows that a `FETCH` has left unsent.
    pub async fn resume(
        &mut self,
        claim: Option<Claim>,
        settings: &Settings,
        output: &mut Output,
    ) -> Result<()> {
        self.check_settings(settings)?;
        self.skip(claim.map_or(Some(0), |it| it.count), output).await.map(drop)
    }

    /// At most so many rows, or `None` at the end. Without a form they are only to be counted.
    async fn next(
        &mut self,
        rows_max: u64,
        form: Option<&Form>,
        output: &mut Output,
    ) -> Result<Option<RecordBatch>> {
        if let Some(form) = form.filter(|it| self.relayed_as.as_ref().is_some_and(|own| own != *it))
        {
            let refusal = || Error::unsupported("reading on from the row store in another format");
            let asked = self.asked.take().ok_or_else(refusal)?;
            self.relay(asked, form.clone());
        }
        if rows_max > 0 && std::mem::take(&mut self.may_fail_late) && !self.instead.is_empty() {
            self.look_ahead(if rows_max == u64::MAX { Duration::MAX } else { HELD_TIME_MAX }).await;
        }
        while self.rest.is_none() && rows_max > 0 {
            match self.batches.try_next().await {
                Ok(Some(Relayed::Rows(batch))) if batch.num_rows() == 0 => {}
                Ok(Some(Relayed::Rows(batch))) => {
                    (self.rest, self.instead, self.doubted) = (Some(batch), [].into(), None);
                    (self.last_resort, self.asked) = (None, None);
                }
                Ok(Some(Relayed::Notice(fields))) => {
                    output.pass_on_notice(&fields);
                    output.flush().await?
                }
                Ok(None) => break,
                Err(error) => self.ask_row_store(error, form, output).await?,
            }
        }
        self.check_nothing_changed_was_read()?;
        let Some(batch) = self.rest.take_if(|_| rows_max > 0) else { return Ok(None) };
        let taken = batch.num_rows().min(rows_max as usize);
        self.rest =
            (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        Ok(Some(batch.slice(0, taken)))
    }

    async fn ask_row_store(
        &mut self,
        error: Error,
        form: Option<&Form>,
        output: &mut Output,
    ) -> Result<()> {
        let is_refusal = error.code == SqlState::FEATURE_NOT_SUPPORTED;
        let is_of_value = is_of_value(&error);
        let is_doubted = std::mem::take(&mut self.may_fail_needlessly) && is_of_value;
        if is_of_value
            && !is_doubted
            && !self.is_refused
            && let Some((request, parameters)) = self.instead.pop_front()
        {
            let theirs = request.first_error(parameters, self.columns.clone()).await;
            // PostgreSQL's 0A000 for a NaN that is cast is about a value too, unlike the row store's own refusals.
            let is_met =
                |it: &Error| self::is_of_value(it) || it.message.starts_with("cannot convert");
            return Err(theirs.filter(is_met).unwrap_or(error));
        }
        let Some((request, parameters)) =
            self.instead.pop_front().filter(|_| is_refusal || is_doubted)
        else {
            if let Some(own) = self.last_resort.take().filter(|_| !is_of_value || !self.is_refused)
            {
                (self.batches, self.is_refused, self.relayed_as, self.doubted) =
                    (own, false, None, None);
                return Ok(());
            }
            return Err(self.doubted.take().filter(|_| !is_of_value).unwrap_or(error));
        };
        self.doubted = is_doubted.then(|| error.clone());
        if request.reach == Reach::Everything && !error.message.is_empty() {
            let why = match is_doubted {
                true => doubt(&error).message,
                false => {
                    error.message.replace("on the analytic endpoint", "by the columnar engine")
                }
            };
            let notice = format!("the row store answers this query, more slowly: {why}");
            output.notice(&request.session.settings[MESSAGE_LEVEL], notice);
            output.cost.fallback = Some(why);
            output.flush().await?;
        }
        let formats = vec![Format::Text; self.columns.len()];
        let form = form.cloned().unwrap_or(Form { formats, encoding: output.encoding });
        self.relay((request, parameters), form);
        Ok(())
    }

    fn relay(&mut self, asked: (Request, Parameters), form: Form) {
        let (request, parameters) = asked.clone();
        self.batches = request.run(parameters, self.columns.clone(), form.clone()).fuse().boxed();
        (self.is_refused, self.relayed_as, self.asked) = (true, Some(form), Some(asked));
    }

    /// The engine knows neither the sign nor the payload of a NaN that it holds as text.
    fn leave_nans_to_row_store(&mut self, formats: &[Format]) {
        let is_doubted = |place: &usize| {
            formats[*place] == Format::Binary && nans::may_hide_in(&self.columns[*place].ty)
        };
        if self.is_refused || self.instead.is_empty() || !self.may_have_nans.is_empty() {
            return;
        }
        self.may_have_nans = (0..self.columns.len()).filter(is_doubted).collect();
        let is_composite = |ty: &PgType| matches!(ty.kind(), Kind::Composite { .. });
        // In a composite one is likely enough to come late.
        match self.may_have_nans.iter().any(|it| self.columns[*it].ty.has_part(&is_composite)) {
            true => self.prefer_row_store("the binary form of a composite's floats"),
            false => self.may_fail_late |= !self.may_have_nans.is_empty(),
        }
    }

    /// The engine then answers only if the row store cannot.
    pub fn prefer_row_store(&mut self, construct: &str) {
        if !self.is_refused && !self.instead.is_empty() && self.last_resort.is_none() {
            self.put_aside(Error::unsupported(construct));
        }
    }

    fn put_aside(&mut self, why: Error) {
        let refusal = futures::stream::iter([Err(why)]).boxed();
        self.last_resort = Some(std::mem::replace(&mut self.batches, refusal));
    }

    /// The row store can take over only until the first row is sent, so this looks for an error among those that follow.
    async fn look_ahead(&mut self, time_max: Duration) {
        let (mut held, mut bytes, mut has_nan) = (vec![], 0, false);
        let look = async {
            while bytes < HELD_BYTES_MAX
                && let Some(next) = self.batches.try_next().await?
            {
                if let Relayed::Rows(batch) = &next {
                    bytes += batch.get_array_memory_size() + batch.num_rows();
                    has_nan |= self
                        .may_have_nans
                        .iter()
                        .any(|it| nans::are_among(batch.column(*it), &self.columns[*it].ty));
                }
                held.push(Ok(next));
            }
            Result::Ok(())
        };
        let failure = tokio::time::timeout(time_max, look).await.ok().and_then(Result::err);
        held.extend(failure.clone().map(Err));
        let rest = std::mem::replace(&mut self.batches, futures::stream::empty().boxed());
        self.batches = futures::stream::iter(held).chain(rest).boxed();
        match failure.filter(is_of_value) {
            Some(error) => self.put_aside(error),
            None if has_nan => self.prefer_row_store("the binary form of a NaN"),
            None => {}
        }
    }

    /// Appends one value, unless it is null. Says whether it has.
    fn write(
        &self,
        (batch, row, index): (&RecordBatch, usize, usize),
        format: Format,
        zone: &Zone,
        out: &mut Vec<u8>,
    ) -> Result<bool> {
        let values = batch.column(index);
        if self.relayed_as.is_none() {
            return sql::encode(values, row, &self.columns[index], format, zone, out);
        }
        out.extend_from_slice(values.as_binary::<i32>().value(row));
        Ok(values.is_valid(row))
    }

    /// The next columns in their types' own Arrow forms, and their length. An opaque value is its text.
    pub async fn values(
        &mut self,
        rows_max: u64,
        output: &mut Output,
    ) -> Result<Option<(Vec<ArrayRef>, usize)>> {
        let format = |column: &Field| match column.ty {
            PgType::Opaque(_) => Format::Text,
            _ => Format::Binary,
        };
        let (formats, zone) = (self.columns.iter().map(format).collect(), Zone::utc());
        let form = Form { formats, encoding: zone.style.encoding };
        let Some(batch) = self.next(rows_max, Some(&form), output).await? else { return Ok(None) };
        let decoded = |(sent, column): (&ArrayRef, &Field)| {
            if self.relayed_as.is_none() {
                return Ok(sent.clone());
            }
            let mut values = ColumnBuilder::new(&column.ty, sent.len());
            for bytes in sent.as_binary::<i32>() {
                values.push(&sql::decode(bytes, &column.ty, Format::Binary, &zone)?)?;
            }
            Ok(values.finish())
        };
        let arrays = batch.columns().iter().zip(&self.columns).map(decoded);
        Ok(Some((arrays.collect::<Result<_>>()?, batch.num_rows())))
    }

    /// Of a query that computes a command's arguments.
    pub async fn only_row(&mut self, output: &mut Output) -> Result<Vec<Value>> {
        let (Some((row, _)), None) = (self.values(1, output).await?, self.values(1, output).await?)
        else {
            return Err(Error::unsupported("a set among a command's arguments"));
        };
        let value = |(values, column): (&ArrayRef, &Field)| {
            Ok(match (Value::at(values, 0, &column.ty)?, &column.ty) {
                (Value::Bytes(text), PgType::Opaque(_)) => {
                    Value::Text(String::from_utf8(text).map_err(Error::internal)?)
                }
                (value, _) => value,
            })
        };
        row.iter().zip(&self.columns).map(value).collect()
    }

    /// Gives the number that there were.
    pub async fn skip(&mut self, rows_max: Option<u64>, output: &mut Output) -> Result<u64> {
        let mut count = 0;
        while let Some(batch) =
            self.next(rows_max.unwrap_or(u64::MAX) - count, None, output).await?
        {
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
        let formats = formats.for_each_of(self.columns.len())?;
        let (form, mut count) = (Form { formats, encoding: zone.style.encoding }, 0);
        self.leave_nans_to_row_store(&form.formats);
        while let Some(batch) =
            self.next(rows_max.unwrap_or(u64::MAX) - count, Some(&form), output).await?
        {
            for row in 0..batch.num_rows() {
                output.data_row(self.columns.len(), |index, out| {
                    self.write((&batch, row, index), form.formats[index], zone, out)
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
        let formats = vec![format.format; self.columns.len()];
        let form = Form { formats, encoding: zone.style.encoding };
        self.leave_nans_to_row_store(&form.formats);
        while let Some(batch) = self.next(u64::MAX, Some(&form), output).await? {
            for row in 0..batch.num_rows() {
                let write = |index, out: &mut _| {
                    self.write((&batch, row, index), format.format, &zone, out)
                };
                format.row(self.columns.len(), write, &zone, &mut line)?;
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

/// Whether computing some value has failed: for its count of rows, its data, a domain's constraint or its size.
pub fn is_of_value(error: &Error) -> bool {
    ["21", "22", "23", "54"].iter().any(|class| error.code.as_str().starts_with(class))
}

/// Why the row store is asked after such an error.
pub fn doubt(error: &Error) -> Error {
    SqlState::FEATURE_NOT_SUPPORTED.error(format!(
        "the columnar engine has failed on a value that may not be needed ({error})"
    ))
}

fn changed(setting: &str) -> Error {
    Error::unsupported(format!("reading this cursor after a change of {setting}"))
}

/// `regclass` and its kin leave out a schema that is on the path.
fn is_printed_by_path(ty: &PgType) -> bool {
    ty.oid() < FIRST_USER_OID && ty.to_string().starts_with("reg")
}

fn computes_alike(a: &Zone, b: &Zone) -> bool {
    a.name() == b.name() && a.style == Style { encoding: a.style.encoding, ..b.style }
}

pub fn text_column(name: &str) -> Field {
    Field { name: name.to_owned(), ty: PgType::Text, in_binary: None, untold: None }
}
