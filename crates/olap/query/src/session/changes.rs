//! The statements that make and change temporary tables.
//!
//! Each changes the session's tables as it goes. If it fails, its transaction puts back the ones before.

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array};
use datafusion::arrow::compute::{cast, filter};
use datafusion::arrow::datatypes::Int64Type;
use sql::{Action, Change, Creation, EDITED, Edit, Insertion, Query, STAGED, Shape, TableColumn};
use types::{ColumnBuilder, Error, PgType, Result, SqlState, Value};

use super::keys::UNIQUE_VIOLATION;
use super::portal::Parameters;
use super::queries::Context;
use super::rows::{Rows, doubt, is_of_value};
use super::{Session, check_room};
use crate::engine::work::apart;
use crate::rights::denied;
use crate::row_store::blames_query;
use crate::temporary::Temporary;

const SEQUENCE_LIMIT: SqlState = SqlState(*b"2200H");

/// What an `UPDATE` or a `DELETE` does to a table.
struct Edits {
    /// For each of its rows.
    is_kept: Vec<bool>,
    new: Temporary,
    /// For each new row, the number of the one that it replaces.
    numbers: Vec<i64>,
}

impl Session {
    /// The types of its parameters.
    pub(super) async fn describe_change(
        &mut self,
        change: &Change,
        types: &[u32],
    ) -> Result<Vec<PgType>> {
        let before = self.temporaries.clone();
        let description = match &change.action {
            Ok(Action::Create(creation)) => self.describe_query(&creation.query, types).await,
            Ok(Action::Insert(insertion)) => {
                let (_, table) = self.targets(change).await?.remove(0);
                match self.describe_query(&insertion.query(&table.shape)?, types).await {
                    Err(error) if may_fall_back(&error) && insertion.can_be_staged() => {
                        let description = self.describe_query(&insertion.source, types).await;
                        description.inspect(|_| insertion.source.keep_refusal(error))
                    }
                    outcome => outcome,
                }
            }
            Ok(Action::Edit(edit)) => {
                let (_, table) = self.targets(change).await?.remove(0);
                self.temporaries.set(STAGED, Some(table.emptied().numbered()));
                match self.describe_query(&edit.query(&table.shape)?, types).await {
                    Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED => {
                        edit.keep_refusal(error);
                        self.temporaries.set(EDITED, Some(table.emptied().to_edit_in_row_store()));
                        self.describe_query(&edit.source(&table.shape)?, types).await
                    }
                    outcome => outcome,
                }
            }
            Ok(_) => return Ok(vec![]),
            Err(refusal) => self.targets(change).await.and(Err(refusal.clone())),
        };
        self.temporaries = before;
        Ok(description?.parameters)
    }

    /// Gives the command's tag, unless it goes on with the client's rows.
    pub(super) async fn change(
        &mut self,
        change: &Change,
        parameters: &Parameters,
    ) -> Result<Option<String>> {
        let targets = self.targets(change).await?;
        let (action, mut tag) =
            (change.action.as_ref().map_err(Error::clone)?, change.command.to_owned());
        let is_definition = matches!(
            action,
            Action::Create(_)
                | Action::Drop { .. }
                | Action::Truncate { .. }
                | Action::Index { .. }
        );
        if is_definition && self.settings.is_read_only {
            return Err(SqlState::READ_ONLY
                .error(format!("cannot execute {tag} in a read-only transaction")));
        }
        self.invalidations += u64::from(is_definition || matches!(action, Action::Analyze));
        if let Action::Create(creation) = action
            && let Some(count) = self.create(creation, parameters).await?
        {
            tag = format!("SELECT {count}");
        }
        for (name, mut table) in targets {
            match action {
                Action::Insert(it) => {
                    tag += &format!(" 0 {}", self.insert(&name, table, it, parameters).await?)
                }
                Action::Edit(it) => {
                    tag += &format!(" {}", self.edit(&name, table, it, parameters).await?)
                }
                Action::Copy(it, format) => {
                    return self.begin_copy(name, table, it, format).map(|()| None);
                }
                Action::Truncate { restarts } => {
                    let shape = std::sync::Arc::make_mut(&mut table.shape);
                    shape.give_file(self.context_to_describe().await?.session.transaction_start);
                    if *restarts {
                        shape.restart_counters();
                    }
                    self.temporaries.set(&name, Some(table.emptied()))
                }
                Action::Drop { .. } => self.temporaries.set(&name, None),
                Action::Index { name: own, if_not_exists, columns, included, is_unique } => {
                    table.shape.places(columns)?;
                    if !self.is_free(own, *if_not_exists)? {
                        continue;
                    }
                    let shape = std::sync::Arc::make_mut(&mut table.shape);
                    shape.revise();
                    let all = [&columns[..], included].concat();
                    shape.taken_names.insert(match own.is_empty() {
                        true => sql::choose_name(&name, &all, "idx", |it| {
                            self.temporaries.has_relation(it)
                        }),
                        false => own.clone(),
                    });
                    if *is_unique {
                        shape.keys.push(columns.clone());
                        self.keep(&name, table).await?;
                    } else {
                        self.temporaries.set(&name, Some(table));
                    }
                }
                Action::Analyze | Action::Create(_) => {}
            }
        }
        Ok(Some(tag))
    }

    /// Fails if some table is not a temporary one of the role's.
    async fn targets(&mut self, change: &Change) -> Result<Vec<(String, Temporary)>> {
        let if_exists = matches!(change.action, Ok(Action::Drop { if_exists: true }));
        let mut targets = vec![];
        for (schema, name) in &change.tables {
            let refusal = || sql::read_only(change.command);
            if self.temporaries.get(name).is_none() && !if_exists {
                return Err(refusal());
            }
            let context = self.context_to_describe().await?;
            match context.tables.temporary(schema, name, &context.session) {
                Some(table) if matches!(change.action, Ok(Action::Drop { .. })) => {
                    context.tables.check_owns_temporary(name, table)?;
                    targets.push((name.clone(), table.clone()))
                }
                Some(table) => {
                    let (mut table, known) = (
                        context.tables.open_temporary(name, table)?,
                        sql::Catalog::definitions(&context.tables),
                    );
                    std::sync::Arc::make_mut(&mut table.shape)
                        .look_up_callees(known, &context.session.search_path);
                    targets.push((name.clone(), table))
                }
                None if context.table(schema, name).is_some() || !if_exists => {
                    return Err(refusal());
                }
                None => self.notify(format!("table \"{name}\" does not exist, skipping")),
            }
        }
        Ok(targets)
    }

    /// Whether a new table or index can have the name. If not, that is an error or a notice.
    fn is_free(&mut self, name: &str, if_not_exists: bool) -> Result<bool> {
        if !self.temporaries.has_relation(name) {
            return Ok(true);
        }
        let error = sql::duplicate_relation(name);
        if_not_exists
            .then(|| self.notify(format!("{error}, skipping")))
            .ok_or(error)
            .map(|()| false)
    }

    /// Gives the number of rows, if it takes any.
    async fn create(
        &mut self,
        creation: &Creation,
        parameters: &Parameters,
    ) -> Result<Option<usize>> {
        let (name, context) = (&creation.name, self.context_to_describe().await?);
        let rights = context.tables.readers_rights();
        if !rights.catalog.roles.may_make_temporary(rights.role, &rights.database) {
            return Err(denied("temporary tables in database", &rights.database.name));
        }
        if !self.is_free(name, creation.if_not_exists)? {
            return Ok(None);
        }
        check_room(self.temporaries.count(), "temporary tables")?;
        let types = parameters.iter().map(|(ty, _)| ty.clone()).collect();
        let (query, Context { tables, session, .. }) = (creation.query.clone(), context.clone());
        let known = apart(&context.memory, move || query.table_columns(&tables, &session, types));
        let (described, doubted) = match known.await {
            Ok(all) => {
                let doubted = all.iter().position(|(_, is_in_doubt)| *is_in_doubt);
                (all.into_iter().map(|(column, _)| column).collect(), doubted)
            }
            Err(refusal) => {
                let all = self.columns_by_row_store(&creation.query, parameters, refusal, &context);
                (all.await?, Some(0))
            }
        };
        let mut columns = Vec::clone(&described);
        if let Some(TableColumn { name, .. }) = doubted.and_then(|place| described.get(place)) {
            self.take_planned_modifiers(
                &mut columns,
                name,
                (&creation.query, parameters),
                &context,
            )
            .await?;
        }
        let mut shape = creation.shape(columns, |it| self.temporaries.has_relation(it))?;
        shape.give_file(context.session.transaction_start);
        shape.look_up_callees(
            sql::Catalog::definitions(&context.tables),
            &context.session.search_path,
        );
        let mut table = Temporary::new(rights.role, shape);
        table.dependencies = context.tables.dependencies(&table.shape.columns);
        if creation.has_data {
            let rows = self.start_giving(&described, &creation.query, parameters).await?;
            self.take_rows(&mut table, rows, &[]).await?;
        }
        let count = creation.has_data.then_some(table.rows());
        self.keep(name, table).await.map(|()| count)
    }

    pub(super) async fn insert(
        &mut self,
        name: &str,
        before: Temporary,
        insertion: &Insertion,
        parameters: &Parameters,
    ) -> Result<usize> {
        let (mut table, drawn) = (before.clone(), before.shape.drawn());
        let outcome = match self.add_rows(name, &mut table, insertion, parameters).await {
            Ok(()) => self.keep(name, table.clone()).await,
            failure => failure,
        };
        match outcome {
            Ok(()) => Ok(table.rows() - before.rows()),
            // PostgreSQL numbers and checks each row in turn, and so never comes to those after a bad one.
            Err(error)
                if [UNIQUE_VIOLATION, SqlState::NOT_NULL_VIOLATION].contains(&error.code) =>
            {
                let (row, error) = self.first_violation(name, &table, error).await?;
                let counted = insertion.counted(&before.shape)?;
                before.shape.give_back(&drawn);
                counted.iter().for_each(|place| {
                    drop(before.shape.draw(*place, (row + 1).saturating_sub(before.rows())))
                });
                Err(error)
            }
            Err(error) => Err(error),
        }
    }

    async fn add_rows(
        &mut self,
        name: &str,
        table: &mut Temporary,
        insertion: &Insertion,
        parameters: &Parameters,
    ) -> Result<()> {
        let (before, shape) = (table.clone(), &table.shape.clone());
        let (counted, drawn, query) =
            (insertion.counted(shape)?, shape.drawn(), insertion.query(shape)?);
        let rows = self.start_giving(&shape.columns, &query, parameters).await;
        if !insertion.is_of_one_row() {
            self.check_is_unwatched(name, watchers(name, &rows)).await?;
        }
        let is_doubted = doubt_of(&rows);
        match async { self.take_rows(table, rows?, &counted).await }.await {
            Err(error)
                if (may_fall_back(&error) || is_doubted(&error)) && insertion.can_be_staged() =>
            {
                *table = before;
                let source = self.stage(&insertion.source, None, parameters, error).await?;
                let query = Insertion { source, ..insertion.clone() }.query(shape)?;
                let rows = giving(&shape.columns, self.start_own_query(&query).await?)?;
                shape.give_back(&drawn);
                self.take_rows(table, rows, &counted).await
            }
            outcome => outcome,
        }
    }

    /// Has the row store give the rows that the engine has failed to, which then only has to convert them.
    /// Gives a query that reads them.
    async fn stage(
        &mut self,
        source: &Query,
        edited: Option<&Temporary>,
        parameters: &Parameters,
        error: Error,
    ) -> Result<Query> {
        let is_doubted = is_of_value(&error);
        let refusal = if is_doubted { doubt(&error) } else { error.clone() };
        let staged = async {
            let mut context = self.context_to_describe().await?;
            context.tables.temporaries.set(EDITED, edited.map(Temporary::to_edit_in_row_store));
            let rows = self.referred(source, parameters, refusal, &context).await?;
            let wait = self.last_read.map(|(_, wait)| wait).unwrap_or_default();
            self.last_read = Some((context.tables.reading.position(), wait));
            let types = rows.columns.iter().map(|it| it.ty.clone());
            let mut staged = staging(context.tables.readers_rights().role, types)?;
            self.take_rows(&mut staged, rows, &[]).await.map(|()| staged)
        };
        let staged =
            staged.await.map_err(|it| if is_doubted && !is_of_value(&it) { error } else { it })?;
        let query = source.once_staged(&staged.shape);
        self.temporaries.set(STAGED, Some(staged));
        Ok(query)
    }

    async fn edit(
        &mut self,
        name: &str,
        table: Temporary,
        edit: &Edit,
        parameters: &Parameters,
    ) -> Result<usize> {
        self.temporaries.set(STAGED, Some(table.numbered()));
        let rows = self.start_query(&edit.query(&table.shape)?, parameters).await;
        if table.rows() > 1 {
            self.check_is_unwatched(name, watchers(name, &rows)).await?;
        }
        let is_doubted = doubt_of(&rows);
        let edits = match async { self.take_edits(&table, rows?).await }.await {
            Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED || is_doubted(&error) => {
                let source = edit.source(&table.shape)?;
                let staged = self.stage(&source, Some(&table), parameters, error).await?;
                let rows = self.start_own_query(&edit.stored(staged, &table.shape)).await?;
                self.take_edits(&table, rows).await?
            }
            outcome => outcome?,
        };
        let Edits { is_kept, new, numbers } = edits;
        // With one new version, the last state is the only one.
        let versions = (numbers.len() > 1).then(|| table.with_versions(&new, &numbers));
        let (count, room) = (is_kept.iter().filter(|it| !**it).count(), self.room.clone());
        let edited =
            apart(&self.seat.occupant.memory, move || table.edited(&is_kept, new, &room)).await?;
        let shape = edited.shape.clone();
        self.keep(name, edited).await?;
        if let Some(versions) = versions {
            self.check_no_key_is_passed_on(&shape, versions).await?;
        }
        Ok(count)
    }

    async fn take_edits(&mut self, table: &Temporary, mut rows: Rows) -> Result<Edits> {
        let (mut is_kept, mut new, mut numbers) =
            (vec![true; table.rows()], table.emptied(), vec![]);
        while let Some((columns, _)) = rows.values(u64::MAX, &mut self.output).await? {
            let found = columns[0].as_primitive::<Int64Type>().values().iter();
            let is_first =
                found.map(|it| Some(std::mem::take(&mut is_kept[*it as usize]))).collect();
            let once = |column| filter(column, &is_first).map_err(Error::internal);
            if columns.len() > 1 {
                numbers.extend(once(&columns[0])?.as_primitive::<Int64Type>().values());
                new.append(
                    columns[1..].iter().map(|it| once(it)).collect::<Result<_>>()?,
                    &self.room,
                )?;
            }
        }
        Ok(Edits { is_kept, new, numbers })
    }

    async fn start_giving(
        &mut self,
        columns: &[TableColumn],
        query: &Query,
        parameters: &Parameters,
    ) -> Result<Rows> {
        giving(columns, self.start_query(query, parameters).await?)
    }

    /// One that reads no lasting table, and so is not the client's last reading.
    pub(super) async fn start_own_query(&mut self, query: &Query) -> Result<Rows> {
        let last_read = self.last_read;
        let rows = self.start_query(query, &[]).await;
        self.last_read = last_read;
        rows
    }

    async fn take_rows(
        &mut self,
        table: &mut Temporary,
        mut rows: Rows,
        counted: &[usize],
    ) -> Result<()> {
        let shape = table.shape.clone();
        while let Some((columns, _)) = rows.values(u64::MAX, &mut self.output).await? {
            let fitted = |(place, values): (usize, _)| {
                reformed(values, &rows.columns[place].ty, &shape.columns[place].ty)
            };
            let mut columns =
                columns.into_iter().enumerate().map(fitted).collect::<Result<Vec<_>>>()?;
            for &place in counted {
                let numbers = Int64Array::from_iter_values(shape.draw(place, columns[place].len()));
                let fitted = cast(&numbers, columns[place].data_type())
                    .ok()
                    .filter(|it| it.null_count() == 0);
                columns[place] = fitted
                    .ok_or_else(|| SEQUENCE_LIMIT.error("reached maximum value of sequence"))?;
            }
            if let Some((row, violation)) = table.first_null(&columns) {
                table.append(columns.iter().map(|it| it.slice(0, row)).collect(), &self.room)?;
                return Err(violation);
            }
            table.append(columns, &self.room)?;
        }
        Ok(())
    }
}

impl Context {
    /// The lasting one that a name would mean, if no temporary one hid it.
    pub fn table(&self, schema: &str, name: &str) -> Option<&std::sync::Arc<rows::Table>> {
        match schema {
            "" => self.session.search_path.iter().find_map(|it| self.tables.table(it, name)),
            _ => self.tables.table(schema, name),
        }
    }
}

fn giving(columns: &[TableColumn], rows: Rows) -> Result<Rows> {
    let (given, wanted) = (rows.columns.iter().map(|it| &it.ty), columns.iter().map(|it| &it.ty));
    let described = |ty: &PgType| (ty.oid(), ty.modifier());
    match given.map(described).eq(wanted.map(described)) {
        true => Ok(rows),
        false => Err(Error::unsupported("a query whose columns change while it is stored")),
    }
}

fn watchers(table: &str, rows: &Result<Rows>) -> Vec<u32> {
    rows.as_ref()
        .map_or(vec![], |it| it.watchers.get(table).into_iter().flatten().copied().collect())
}

/// Tells whether an error of these rows may be one that PostgreSQL never comes to.
fn doubt_of(rows: &Result<Rows>) -> impl Fn(&Error) -> bool + use<> {
    let may_fail_needlessly = rows.as_ref().is_ok_and(|it| it.may_fail_needlessly);
    move |error| may_fail_needlessly && is_of_value(error)
}

fn may_fall_back(error: &Error) -> bool {
    error.code == SqlState::FEATURE_NOT_SUPPORTED
        || blames_query(error) && error.code != SqlState::SYNTAX_ERROR
}

pub fn staging(owner: u32, types: impl Iterator<Item = PgType>) -> Result<Temporary> {
    let mut shape = Shape::default();
    shape.columns.extend(
        types.enumerate().map(|(place, ty)| TableColumn::plain(&(place + 1).to_string(), ty)),
    );
    match shape.columns.is_empty() {
        true => Err(Error::unsupported("inserting rows of no columns")),
        false => Ok(Temporary::new(owner, shape)),
    }
}

/// The engine may hold a `numeric` in a narrower form than its column does.
fn reformed(values: ArrayRef, from: &PgType, to: &PgType) -> Result<ArrayRef> {
    if *values.data_type() == to.arrow() {
        return Ok(values);
    }
    let mut column = ColumnBuilder::new(to, values.len());
    (0..values.len()).try_for_each(|row| column.push(&Value::at(&values, row, from)?))?;
    Ok(column.finish())
}
