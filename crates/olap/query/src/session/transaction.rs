//! Transactions. Nothing is written, so all that one has is a position, cursors, and settings to
//! put back.

use types::{Result, SqlState};

use super::settings::READ_AT;
use super::{Session, Settings, check_room};
use crate::protocol::backend::{Severity, TransactionStatus};
use crate::reading::Reading;

pub struct Transaction {
    /// `now()`.
    pub start: i64,
    /// `Idle` unless it had a `BEGIN`.
    pub status: TransactionStatus,
    /// Set by a block's first query, and read by all that follow.
    pub reading: Option<Reading>,
    settings_before: Settings,
    /// What a commit leaves: without `SET LOCAL`.
    pub settings_after: Settings,
    savepoints: Vec<Savepoint>,
}

struct Savepoint {
    name: String,
    settings: Settings,
    settings_after: Settings,
    portals: Vec<String>,
}

impl Transaction {
    pub fn new(start: i64, settings: &Settings) -> Transaction {
        Transaction {
            start,
            status: TransactionStatus::Idle,
            reading: None,
            settings_before: settings.clone(),
            settings_after: settings.clone(),
            savepoints: Vec::new(),
        }
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let missing =
            || SqlState::INVALID_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}

impl Session {
    pub(super) fn status(&self) -> TransactionStatus {
        self.transaction.as_ref().map_or(TransactionStatus::Idle, |transaction| transaction.status)
    }

    pub(super) fn begin(&mut self) {
        if self.status() == TransactionStatus::InBlock {
            let warning =
                SqlState::ACTIVE_TRANSACTION.error("there is already a transaction in progress");
            self.output.report(Severity::Warning, &warning);
        }
        self.transaction.iter_mut().for_each(|it| it.status = TransactionStatus::InBlock);
    }

    /// `COMMIT` or `ROLLBACK`. Gives the name of what happened.
    pub(super) fn end_block(&mut self, commit: bool) -> &'static str {
        if self.status() == TransactionStatus::Idle {
            let warning =
                SqlState::NO_ACTIVE_TRANSACTION.error("there is no transaction in progress");
            self.output.report(Severity::Warning, &warning);
        }
        let commit = commit && self.status() != TransactionStatus::Failed;
        self.end_transaction(commit);
        if commit { "COMMIT" } else { "ROLLBACK" }
    }

    pub(super) fn end_implicit_transaction(&mut self) {
        if self.status() == TransactionStatus::Idle {
            self.end_transaction(true);
        }
    }

    pub(super) fn fail(&mut self) {
        match &mut self.transaction {
            Some(it) if it.status != TransactionStatus::Idle => {
                it.status = TransactionStatus::Failed
            }
            _ => self.end_transaction(false),
        }
    }

    fn end_transaction(&mut self, commit: bool) {
        let Some(ended) = self.transaction.take() else { return };
        self.settings.restore(if commit { ended.settings_after } else { ended.settings_before });
        self.portals.retain(|_, portal| portal.outlives_transaction(commit));
    }

    pub(super) fn block(&mut self, command: &str) -> Result<&mut Transaction> {
        let block = self.transaction.as_mut().filter(|it| it.status != TransactionStatus::Idle);
        block.ok_or_else(|| {
            SqlState::NO_ACTIVE_TRANSACTION
                .error(format!("{command} can only be used in transaction blocks"))
        })
    }

    pub(super) fn set_savepoint(&mut self, name: &str) -> Result<()> {
        let (settings, portals) = (self.settings.clone(), self.portals.keys().cloned().collect());
        let block = self.block("SAVEPOINT")?;
        check_room(block.savepoints.len(), "savepoints")?;
        let (name, settings_after) = (name.to_owned(), block.settings_after.clone());
        block.savepoints.push(Savepoint { name, settings, settings_after, portals });
        Ok(())
    }

    pub(super) fn release_savepoint(&mut self, name: &str) -> Result<()> {
        let block = self.block("RELEASE SAVEPOINT")?;
        block.savepoints.truncate(block.savepoint(name)?);
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let read_at = self.settings.read_at();
        let block = self.block("ROLLBACK TO SAVEPOINT")?;
        let index = block.savepoint(name)?;
        if block.reading.is_some() && block.savepoints[index].settings.read_at() != read_at {
            return Err(SqlState::ACTIVE_TRANSACTION.error(format!(
                "cannot roll back to savepoint \"{name}\": that would change {READ_AT} after the \
                 transaction's first query; roll back the whole transaction"
            )));
        }
        block.savepoints.truncate(index + 1);
        let savepoint = &block.savepoints[index];
        let (settings, portals) = (savepoint.settings.clone(), savepoint.portals.clone());
        block.settings_after = savepoint.settings_after.clone();
        block.status = TransactionStatus::InBlock;
        self.settings.restore(settings);
        self.portals.retain(|name, _| portals.contains(name));
        Ok(())
    }
}
