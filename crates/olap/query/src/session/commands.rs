//! What each kind of statement does, whichever protocol brought it.

use std::collections::BTreeMap;
use std::sync::Arc;

use sql::{Field, Format, Query, Statement};
use tokio::time::Instant;
use types::{Error, PgType, Result, SqlState, Value};

use super::extended::no_portal;
use super::portal::{Life, Parameters, Portal, Work};
use super::queries::milliseconds;
use super::rows::{Rows, text_column};
use super::settings::{LAST_POSITION, LAST_WAIT, NO_ROLE, ROLE};
use super::{Session, Settings};
use crate::choice::Choice;
use crate::protocol::backend::{Signal, TransactionStatus};
use crate::protocol::frontend::Formats;

impl Session {
    /// A query gets its position here.
    pub(super) async fn open(
        &mut self,
        statement: Arc<Statement>,
        parameters: Parameters,
    ) -> Result<Portal> {
        self.check_not_failed(&statement)?;
        let rows = match &*statement {
            Statement::Query(query) => self.start_query(query, &parameters).await?,
            Statement::Explain { query, options } => {
                self.explain(query, &parameters, *options).await?
            }
            Statement::Show(name) => self.show(name)?,
            Statement::SetConfig { calls, arguments } => {
                self.set_config(calls, arguments, &parameters).await?
            }
            Statement::Execute { name, arguments } => {
                self.check_no_long_chain(name)?;
                let prepared = self.prepared(name)?;
                let parameters = self.evaluate(arguments, &prepared.parameters).await?;
                return self.open_prepared(&prepared, parameters).await;
            }
            _ => return Ok(Portal::new(Work::Command(statement, parameters))),
        };
        Ok(Portal::new(Work::Rows(rows.into())))
    }

    pub(super) async fn run_portal(
        &mut self,
        portal: &mut Portal,
        rows_max: Option<u64>,
    ) -> Result<()> {
        if let Work::Command(statement, _) = &portal.work
            && let Statement::Fetch { name, count, discard: false } = &**statement
        {
            self.check_not_failed(statement)?;
            portal.work = Work::Fetch(self.begin_fetch(name, *count).await?);
        }
        match &mut portal.work {
            Work::Fetch(fetch) => self.fetch(fetch, rows_max, &portal.formats).await?,
            Work::Nothing => self.output.signal(Signal::EmptyQuery),
            Work::Rows(rows) => {
                rows.resume(portal.claim.take(), &self.settings, &mut self.output).await?;
                let count = rows
                    .send(rows_max, &portal.formats, self.settings.zone(), &mut self.output)
                    .await?;
                match rows.command {
                    _ if Some(count) == rows_max => {
                        self.output.cost.rows += count;
                        self.output.signal(Signal::PortalSuspended)
                    }
                    Some(command) => self.output.complete(command),
                    None => self.output.complete(&format!("SELECT {count}")),
                }
            }
            Work::Command(statement, parameters) => {
                self.check_not_failed(statement)?;
                let tag = match &**statement {
                    Statement::Change(change) => Box::pin(self.change(change, parameters)).await?,
                    _ => Some(self.run_command(statement, parameters).await?),
                };
                tag.iter().for_each(|tag| self.output.complete(tag));
            }
        }
        Ok(())
    }

    /// Gives the command's tag.
    async fn run_command(
        &mut self,
        statement: &Statement,
        parameters: &Parameters,
    ) -> Result<String> {
        let tag = match statement {
            Statement::Begin { modes, tag } => self.begin(modes).map(|()| tag)?,
            Statement::SetModes { modes, local } => {
                if *local {
                    modes.iter().take(1).for_each(|(name, _)| self.warn_unless_in_block(name));
                }
                modes.iter().try_for_each(|(name, value)| self.set(name, Some(value), *local))?;
                "SET"
            }
            Statement::End { commit, chain } => Box::pin(self.end_block(*commit, *chain)).await?,
            Statement::Savepoint(name) => self.set_savepoint(name).map(|()| "SAVEPOINT")?,
            Statement::Release(name) => self.release_savepoint(name).map(|()| "RELEASE")?,
            Statement::RollbackTo(name) => self.roll_back_to(name).map(|()| "ROLLBACK")?,
            Statement::Set { name, value, local } => {
                if *local {
                    self.warn_unless_in_block(name);
                }
                self.set_any(name, value.as_deref(), *local).await?;
                if value.is_some() { "SET" } else { "RESET" }
            }
            Statement::ResetAll => {
                self.change_settings(false, Settings::reset_all).map(|()| "RESET")?
            }
            Statement::Unlisten => "UNLISTEN",
            Statement::DiscardAll => self.discard_all().map(|()| "DISCARD ALL")?,
            Statement::DiscardTemporary => {
                self.temporaries.clear();
                "DISCARD TEMP"
            }
            Statement::Prepare { name, types, query } => {
                self.prepare(name.clone(), Some(Statement::Query(query.clone())), types).await?;
                "PREPARE"
            }
            Statement::Deallocate(Some(name)) => {
                self.prepared(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            Statement::Deallocate(None) => {
                self.statements.clear();
                "DEALLOCATE ALL"
            }
            Statement::Declare { name, query, binary, hold } => {
                if !hold && !self.has_several_statements {
                    self.block("DECLARE CURSOR")?;
                }
                self.check_new_portal(name)?;
                let work = Work::Rows(self.start_query(query, parameters).await?.into());
                let formats = Formats::all(if *binary { Format::Binary } else { Format::Text });
                let life = if *hold { Life::UnlessRolledBack } else { Life::Transaction };
                self.portals.insert(name.clone(), Portal { formats, life, ..Portal::new(work) });
                "DECLARE CURSOR"
            }
            Statement::Fetch { name, count, discard: true } => {
                return Ok(format!("MOVE {}", self.move_cursor(name, *count).await?.0));
            }
            Statement::Close(Some(name)) => {
                self.portals.remove(name).ok_or_else(|| no_portal("cursor", name))?;
                "CLOSE CURSOR"
            }
            Statement::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Statement::Copy { query, table, format } => {
                let mut rows = match table {
                    Some(table) => self.start_copy(table, query).await?,
                    None => self.start_query(query, parameters).await?,
                };
                let count =
                    rows.copy(format, self.settings.zone().clone(), &mut self.output).await?;
                return Ok(format!("COPY {count}"));
            }
            Statement::Query(_)
            | Statement::Explain { .. }
            | Statement::Change(_)
            | Statement::Fetch { discard: false, .. }
            | Statement::Show(_)
            | Statement::SetConfig { .. }
            | Statement::Execute { .. } => {
                return Err(Error::internal("a statement that gives rows was taken for a command"));
            }
        };
        Ok(tag.to_owned())
    }

    /// The arguments of an `EXECUTE`, as the types that its statement takes.
    async fn evaluate(&mut self, arguments: &Query, types: &[PgType]) -> Result<Parameters> {
        let arguments = arguments.clone().assigned_to(types.to_vec());
        let mut rows = self.start_query(&arguments, &[]).await?;
        if rows.columns.len() != types.len() {
            return Err(
                SqlState::SYNTAX_ERROR.error("wrong number of parameters for prepared statement")
            );
        }
        let row = rows.only_row(&mut self.output).await?;
        let parameter = |(index, wanted): (usize, &PgType)| {
            // Arguments from the row store come back without their casts.
            let given = &rows.columns[index].ty;
            let is_for_row_store = matches!((given, wanted), (PgType::Text, PgType::Opaque(_)));
            match row[index].is_null() || given.oid() == wanted.oid() || is_for_row_store {
                true => Ok((wanted.clone(), row[index].clone())),
                false => {
                    Err(Error::unsupported(format!("passing {given} as {wanted} without a cast")))
                }
            }
        };
        types.iter().enumerate().map(parameter).collect()
    }

    async fn set_config(
        &mut self,
        calls: &[Field],
        arguments: &Query,
        parameters: &Parameters,
    ) -> Result<Rows> {
        let mut rows = self.start_query(arguments, parameters).await?;
        let (mut row, columns) =
            (rows.only_row(&mut self.output).await?, set_config_columns(&rows.columns, calls));
        for [name, value, is_local] in row.split_off(columns.len() - calls.len()).as_chunks().0 {
            let Value::Text(name) = name else {
                return Err(SqlState::NULL_NOT_ALLOWED.error("SET requires parameter name"));
            };
            let value = if let Value::Text(value) = value { Some(value.as_str()) } else { None };
            self.set_any(name, value, *is_local == Value::Bool(true)).await?;
            row.push(Value::Text(self.settings.get(name)?.to_owned()));
        }
        Rows::of_one(columns, &row)
    }

    /// It is a transaction of its own, so nothing that follows can undo it.
    fn discard_all(&mut self) -> Result<()> {
        let is_in_pipeline = self.transaction.as_ref().is_some_and(|it| it.has_executed);
        if self.status() != TransactionStatus::Idle || self.has_several_statements || is_in_pipeline
        {
            return Err(SqlState::ACTIVE_TRANSACTION
                .error("DISCARD ALL cannot run inside a transaction block"));
        }
        self.portals.clear();
        self.statements.clear();
        (self.last_read, self.seen, self.function_literals) = Default::default();
        self.temporaries.clear();
        self.set(ROLE, None, false)?;
        self.change_settings(false, Settings::reset_all)?;
        self.end_implicit_transaction();
        Ok(())
    }

    /// The role too, which takes the present roles to check.
    async fn set_any(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        if name.eq_ignore_ascii_case("session_authorization") {
            // It can only stay what it is, but it ends any `SET ROLE`.
            self.set(name, value, is_local)?;
            return Box::pin(self.set_any(ROLE, value.and(Some(NO_ROLE)), is_local)).await;
        }
        let Some(role) = value.filter(|_| name.eq_ignore_ascii_case(ROLE)) else {
            return self.set(name, value, is_local);
        };
        let (positions, who) = (&self.server.positions, &self.seat.occupant.identity);
        let role = Some(role).filter(|role| *role != NO_ROLE);
        if role.is_some() && self.settings.read_at() != Choice::Available {
            positions.latest(Instant::now() + self.settings.max_wait()).await?;
        }
        let catalog = positions.available()?.catalog.clone();
        let current = who.taken_role(role, &catalog)?.or(catalog.roles.get(who.role));
        self.change_settings(is_local, |settings| {
            settings.set(ROLE, value).map(|()| settings.note_current_role(current))
        })
    }

    /// By lower-case name.
    pub(super) fn all_settings(&self) -> BTreeMap<String, String> {
        let mut all = self.settings.all().clone();
        if let Some((position, wait)) = self.last_read {
            all.insert(LAST_POSITION.to_owned(), position.to_string());
            all.insert(LAST_WAIT.to_owned(), milliseconds(wait));
        }
        all
    }

    fn show(&self, name: &str) -> Result<Rows> {
        let mut all = self.all_settings();
        all.extend(self.settings.unhonoured().clone());
        let values = if name == SHOW_ALL {
            let names = all.keys().map(|name| Settings::spelling(name).to_owned()).collect();
            let descriptions = vec![String::new(); all.len()];
            vec![names, all.into_values().collect(), descriptions]
        } else {
            self.settings.get(name)?;
            vec![all.remove(&name.to_ascii_lowercase()).into_iter().collect()]
        };
        Ok(Rows::of_text("SHOW", show_columns(name), values))
    }

    /// In a block that has failed, nothing can be done but to leave it.
    pub(super) fn check_not_failed(&self, statement: &Statement) -> Result<()> {
        let leaves = matches!(statement, Statement::End { .. } | Statement::RollbackTo(_));
        if self.status() == TransactionStatus::Failed && !leaves { Err(aborted()) } else { Ok(()) }
    }
}

const SHOW_ALL: &str = "all";

pub fn show_columns(name: &str) -> Vec<Field> {
    match name {
        SHOW_ALL => ["name", "setting", "description"].map(text_column).into(),
        _ => vec![text_column(Settings::spelling(name))],
    }
}

/// Those that come before the calls' arguments, and then the calls' own.
pub fn set_config_columns(of_arguments: &[Field], calls: &[Field]) -> Vec<Field> {
    [&of_arguments[..of_arguments.len() - 3 * calls.len()], calls].concat()
}

pub fn aborted() -> Error {
    SqlState::FAILED_TRANSACTION
        .error("current transaction is aborted, commands ignored until end of transaction block")
}
