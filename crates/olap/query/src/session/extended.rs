//! The extended protocol: statements that are parsed, bound and executed in separate messages.

use std::sync::Arc;

use sql::{Field, Statement};
use tokio::time::Instant;
use types::{Error, PgType, Result, SqlState};

use super::commands::{set_config_columns, show_columns};
use super::explain::explain_columns;
use super::portal::{Parameters, Portal, Work};
use super::{Session, check_room};
use crate::engine::work::apart;
use crate::protocol::backend::{Signal, TransactionStatus};
use crate::protocol::frontend::{Bind, Formats, Target, violation};

const EXECUTE_DEPTH_MAX: usize = 16;
/// More are decoded on another thread. A numeric of ten bytes can take milliseconds.
const QUICK_PARAMETER_BYTES_MAX: usize = 256;

pub struct Prepared {
    /// `None` if the text was empty.
    statement: Option<Arc<Statement>>,
    text: Arc<str>,
    pub parameters: Vec<PgType>,
    /// `None` unless it gives rows.
    columns: Option<Vec<Field>>,
    /// When the messages that prepared it began to arrive.
    prepared_at: Option<Instant>,
}

impl Prepared {
    fn check_columns(&self, now: Option<Vec<Field>>) -> Result<()> {
        self.columns.as_ref().zip(now).map_or(Ok(()), |(then, now)| Field::check_same(then, &now))
    }
}

/// The oid by which a client could have declared a parameter of this type, or 0 for "infer it".
fn declarable(ty: &PgType) -> u32 {
    match ty {
        PgType::Opaque(_) => ty.oid(),
        _ => PgType::builtin(ty.oid(), -1).map_or(0, |ty| ty.oid()),
    }
}

impl Session {
    pub(super) async fn parse(&mut self, name: String, text: &str, types: Vec<u32>) -> Result<()> {
        if name.is_empty() {
            self.statements.remove("");
        }
        self.begin_record(text.into());
        let mut statements = self.statements_in(text).await?;
        if statements.len() > 1 {
            let problem = "cannot insert multiple commands into a prepared statement";
            return Err(SqlState::SYNTAX_ERROR.error(problem));
        }
        self.prepare(name, statements.pop(), &types).await?;
        self.output.signal(Signal::ParseComplete);
        Ok(())
    }

    pub(super) async fn prepare(
        &mut self,
        name: String,
        statement: Option<Statement>,
        types: &[u32],
    ) -> Result<()> {
        statement.iter().try_for_each(|statement| self.check_not_failed(statement))?;
        check_room(self.statements.len(), "prepared statements")?;
        if self.statements.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlState::DUPLICATE_STATEMENT.error(message));
        }
        let statement = statement.map(|statement| match statement {
            Statement::Query(query) => Statement::Query(query.prepared()),
            Statement::Declare { name, query, binary, hold } => {
                Statement::Declare { name, query: query.prepared(), binary, hold }
            }
            Statement::SetConfig { calls, arguments } => {
                Statement::SetConfig { calls, arguments: arguments.prepared() }
            }
            other => other,
        });
        let (parameters, columns) = self.describe_statement(statement.as_ref(), types).await?;
        let text = self.record.as_ref().map(|it| it.request.text.clone()).unwrap_or_default();
        self.may_keep_clock |= sql::may_name_the_clock(&text);
        let (statement, prepared_at) =
            (statement.map(Arc::new), self.statement_start.map(|(at, _)| at));
        let prepared = Prepared { statement, text, parameters, columns, prepared_at };
        self.statements.insert(name, prepared.into());
        Ok(())
    }

    /// The types of its parameters, and its columns if it gives rows.
    async fn describe_statement(
        &mut self,
        statement: Option<&Statement>,
        types: &[u32],
    ) -> Result<(Vec<PgType>, Option<Vec<Field>>)> {
        Ok(match statement {
            Some(Statement::Query(query)) => {
                let description = self.describe_query(query, types).await?;
                (description.parameters, Some(description.columns))
            }
            Some(Statement::Explain { query, options }) => (
                self.describe_query(query, types).await?.parameters,
                Some(explain_columns(*options)),
            ),
            Some(Statement::SetConfig { calls, arguments }) => {
                let description = self.describe_query(arguments, types).await?;
                (description.parameters, Some(set_config_columns(&description.columns, calls)))
            }
            Some(Statement::Declare { query, .. } | Statement::Copy { query, .. }) => {
                (self.describe_query(query, types).await?.parameters, None)
            }
            Some(Statement::Execute { name, .. }) => {
                (Vec::new(), self.prepared(name)?.columns.clone())
            }
            Some(Statement::Change(change)) => {
                (Box::pin(self.describe_change(change, types)).await?, None)
            }
            Some(Statement::Show(name)) => (Vec::new(), Some(show_columns(name))),
            Some(Statement::Fetch { name, discard: false, .. }) => {
                (Vec::new(), self.cursor_columns(name))
            }
            _ => (Vec::new(), None),
        })
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let prepared = self.prepared(&bind.statement)?;
        self.begin_record(prepared.text.clone());
        let (given, wanted) = (bind.parameters.len(), prepared.parameters.len());
        if given != wanted {
            return Err(violation(format!(
                "bind message supplies {given} parameters, but prepared statement \"{}\" requires {wanted}",
                bind.statement
            )));
        }
        if bind.portal.is_empty() {
            self.portals.remove("");
        }
        self.check_new_portal(&bind.portal)?;
        let formats = bind.parameter_formats.for_each_of(given)?;
        let (values, types) = (bind.parameters, self.renewed(&prepared.parameters).await?);
        let bytes: usize = values.iter().flatten().map(|value| value.len()).sum();
        let zone = self.settings.zone().clone();
        let decode = move || {
            let parameter = |(index, ty): (usize, PgType)| {
                let (sent, format) = (values[index].as_deref(), formats[index]);
                let read = |ty| sql::decode(sent, &ty, format, &zone).map(|value| (ty, value));
                match read(ty.clone()) {
                    // The row store gets it as it came.
                    Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED => {
                        read(PgType::Opaque(types::NamedType::other(ty.oid(), ty.to_string())))
                    }
                    outcome => outcome,
                }
            };
            types.into_iter().enumerate().map(parameter).collect()
        };
        let parameters = match bytes <= QUICK_PARAMETER_BYTES_MAX {
            true => decode()?,
            false => apart(&self.seat.occupant.memory, decode).await?,
        };

        self.record_parameters(&parameters);
        prepared.statement.iter().for_each(|it| self.log_statement(it));
        let portal = self.open_prepared(&prepared, parameters).await?;
        let request = self.record.as_ref().map(|it| it.request.clone());
        self.portals
            .insert(bind.portal, Portal { formats: bind.result_formats, request, ..portal });
        self.output.signal(Signal::BindComplete);
        Ok(())
    }

    pub(super) async fn open_prepared(
        &mut self,
        prepared: &Prepared,
        parameters: Parameters,
    ) -> Result<Portal> {
        let Some(statement) = prepared.statement.clone() else {
            return Ok(Portal::new(Work::Nothing));
        };
        let portal = Box::pin(self.open(statement, parameters)).await?;
        prepared.check_columns(self.columns_of(&portal))?;
        Ok(portal)
    }

    pub(super) async fn describe(&mut self, target: &Target) -> Result<()> {
        let (columns, formats) = match target {
            Target::Statement(name) => {
                let prepared = self.prepared(name)?;
                self.output.parameter_description(&prepared.parameters);
                let is_new = prepared.prepared_at == self.statement_start.map(|(at, _)| at);
                if prepared.columns.is_some() && !is_new {
                    let statement = prepared.statement.as_deref();
                    statement.iter().try_for_each(|it| self.check_not_failed(it))?;
                    let types = Vec::from_iter(prepared.parameters.iter().map(declarable));
                    prepared.check_columns(self.describe_statement(statement, &types).await?.1)?;
                }
                (prepared.columns.clone(), Formats::default())
            }
            Target::Portal(name) => {
                let portal = self.portals.get(name).ok_or_else(|| no_portal("portal", name))?;
                (self.columns_of(portal), portal.formats.clone())
            }
        };
        match columns {
            Some(columns) => {
                self.output.row_description(&columns, &formats.for_each_of(columns.len())?)?
            }
            None => self.output.signal(Signal::NoData),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, name: String, rows_max: Option<u64>) -> Result<()> {
        // It is put back only if all goes well, so one that was interrupted cannot skip rows.
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_portal("portal", &name))?;
        let is_recorded =
            |it: &_| self.record.as_ref().is_some_and(|now| Arc::ptr_eq(&now.request, it));
        if let Some(request) = portal.request.clone().filter(|it| !is_recorded(it)) {
            self.begin_record_of(request);
        }
        if matches!(portal.work, Work::Rows(_) | Work::Fetch(_))
            && self.status() == TransactionStatus::Failed
        {
            return Err(super::commands::aborted());
        }
        self.run_portal(&mut portal, rows_max).await?;
        if matches!(portal.work, Work::Rows(_) | Work::Fetch(_)) {
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    pub(super) fn close(&mut self, target: &Target) {
        match target {
            Target::Statement(name) => drop(self.statements.remove(name)),
            Target::Portal(name) => drop(self.portals.remove(name)),
        }
        self.output.signal(Signal::CloseComplete);
    }

    pub(super) fn prepared(&self, name: &str) -> Result<Arc<Prepared>> {
        let missing = || {
            SqlState::UNDEFINED_STATEMENT
                .error(format!("prepared statement \"{name}\" does not exist"))
        };
        self.statements.get(name).cloned().ok_or_else(missing)
    }

    /// A prepared statement may itself be an `EXECUTE`, also of one that leads back to it.
    pub(super) fn check_no_long_chain(&self, name: &str) -> Result<()> {
        let executed = |name: &&str| match self.statements.get(*name)?.statement.as_deref()? {
            Statement::Execute { name, .. } => Some(name.as_str()),
            _ => None,
        };
        match std::iter::successors(Some(name), executed).nth(EXECUTE_DEPTH_MAX) {
            Some(_) => Err(SqlState::STATEMENT_TOO_COMPLEX
                .error("prepared statements execute each other too deeply")),
            None => Ok(()),
        }
    }

    pub(super) fn check_new_portal(&self, name: &str) -> Result<()> {
        if self.portals.contains_key(name) {
            return Err(
                SqlState::DUPLICATE_CURSOR.error(format!("cursor \"{name}\" already exists"))
            );
        }
        check_room(self.portals.len(), "cursors")
    }

    /// `None` unless it gives rows.
    pub(super) fn columns_of(&self, portal: &Portal) -> Option<Vec<Field>> {
        match &portal.work {
            Work::Rows(rows) => Some(rows.columns.clone()),
            Work::Fetch(fetch) => Some(fetch.columns.clone()),
            _ => self.cursor_columns(portal.cursor()?),
        }
    }

    fn cursor_columns(&self, name: &str) -> Option<Vec<Field>> {
        let Work::Rows(rows) = &self.portals.get(name)?.work else { return None };
        Some(rows.columns.clone())
    }
}

pub fn no_portal(kind: &str, name: &str) -> Error {
    SqlState::UNDEFINED_CURSOR.error(format!("{kind} \"{name}\" does not exist"))
}
