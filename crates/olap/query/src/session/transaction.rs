//! Transactions. Nothing lasting is written, so all that one has is a position, cursors, and settings and
//! temporary tables to put back.
//!
//! A position is what a snapshot is in PostgreSQL. Under `READ COMMITTED` each statement takes its
//! own, and under `REPEATABLE READ` and `SERIALIZABLE` all keep the first.

use tokio::time::Instant;
use types::{Error, Result, SqlState};

use super::portal::{Life, Work};
use super::settings::{ISOLATION, READ_AT, READ_ONLY};
use super::spool::Spool;
use super::{Session, Settings, check_room};
use crate::choice::Choice;
use crate::protocol::backend::{Severity, TransactionStatus};
use crate::reading::Reading;
use crate::temporary::Temporaries;

pub struct Transaction {
    /// `now()`.
    pub start: i64,
    /// From when it first had a `transaction_timeout`.
    ends_by: Option<Instant>,
    /// `Idle` unless it had a `BEGIN`.
    pub status: TransactionStatus,
    /// It has had an Execute message, so a further statement is one of a pipeline.
    pub has_executed: bool,
    progress: Progress,
    /// What its next statement reads at too, if `tidemark.read_at` is still the same.
    kept: Option<(Choice, Reading)>,
    settings_before: Settings,
    /// What a commit leaves: without `SET LOCAL`.
    settings_after: Settings,
    temporaries_before: Temporaries,
    savepoints: Vec<Savepoint>,
}

/// The most that a transaction has done with a position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Nothing,
    /// As in PostgreSQL, preparing a query takes a snapshot.
    Described,
    Read,
}

struct Savepoint {
    name: String,
    settings: Settings,
    settings_after: Settings,
    temporaries: Temporaries,
    set_at: Instant,
}

impl Transaction {
    /// If it has failed, those that PostgreSQL has gone back to, without waiting for the rollback.
    pub fn settings_after_error(&self) -> Option<&Settings> {
        let undone = self.savepoints.last().map_or(&self.settings_before, |it| &it.settings);
        (self.status == TransactionStatus::Failed).then_some(undone)
    }

    fn check_level_may_change(&self) -> Result<()> {
        let rule = match () {
            _ if self.progress > Progress::Nothing => "must be called before any query",
            _ if !self.savepoints.is_empty() => "must not be called in a subtransaction",
            _ => return Ok(()),
        };
        Err(SqlState::ACTIVE_TRANSACTION.error(format!("SET TRANSACTION ISOLATION LEVEL {rule}")))
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let missing =
            || SqlState::INVALID_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}

impl Session {
    pub(super) fn new_transaction(&self, start: i64) -> Transaction {
        Transaction {
            start,
            ends_by: None,
            status: TransactionStatus::Idle,
            has_executed: false,
            progress: Progress::Nothing,
            kept: None,
            settings_before: self.settings.clone(),
            settings_after: self.settings.clone(),
            temporaries_before: self.temporaries.clone(),
            savepoints: Vec::new(),
        }
    }

    /// When the transaction that is under way, or one that begins now, has taken too long.
    pub(super) fn transaction_deadline(&mut self) -> Option<Instant> {
        let from_now = self.settings.transaction_timeout().map(|it| Instant::now() + it);
        let Some(own) = &mut self.transaction else { return from_now };
        own.ends_by = from_now.and(own.ends_by).or(from_now);
        own.ends_by
    }

    pub(super) fn status(&self) -> TransactionStatus {
        self.transaction.as_ref().map_or(TransactionStatus::Idle, |transaction| transaction.status)
    }

    /// The position that the next statement must read at, if the transaction has fixed one.
    pub(super) fn kept_reading(&self) -> Option<Reading> {
        let (choice, reading) = self.transaction.as_ref()?.kept.as_ref()?;
        (*choice == self.settings.read_at()).then(|| reading.clone())
    }

    /// Whether the client has had rows from a position that the next statement must share.
    pub(super) fn is_bound_to_position(&self) -> bool {
        let has_read = self.transaction.as_ref().is_some_and(|it| it.progress == Progress::Read);
        has_read && self.kept_reading().is_some()
    }

    /// A position that the client has named is kept at any level, and so stays retained.
    pub(super) fn note_reading(&mut self, reading: &Reading, progress: Progress) {
        let Some(transaction) = &mut self.transaction else { return };
        let choice = self.settings.read_at();
        let is_named = matches!(choice, Choice::Exactly(_) | Choice::AtTime(_));
        transaction.progress = transaction.progress.max(progress);
        transaction.kept =
            (is_named || self.settings.is_repeatable()).then(|| (choice, reading.clone()));
    }

    /// Whether the block has read at the one position that it will have.
    fn has_fixed_read_at(&self) -> bool {
        self.status() != TransactionStatus::Idle
            && self.settings.is_repeatable()
            && self.is_bound_to_position()
    }

    /// `None` resets it.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let value = value.map(|value| self.settings.completed(name, value));
        self.change_settings(is_local, |settings| settings.set(name, value.as_deref()))
    }

    pub(super) fn change_settings(
        &mut self,
        is_local: bool,
        change: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        let mut changed = self.settings.clone();
        change(&mut changed)?;
        if changed.read_at() != self.settings.read_at() && self.has_fixed_read_at() {
            return Err(SqlState::ACTIVE_TRANSACTION.error(format!(
                "{READ_AT} must be set before the first query of a {} transaction",
                self.settings.isolation().to_uppercase()
            )));
        }
        if let Some(transaction) = &mut self.transaction {
            if changed.isolation() != self.settings.isolation() {
                transaction.check_level_may_change()?;
            }
            if !is_local {
                change(&mut transaction.settings_after)?;
            }
        }
        self.settings = changed;
        Ok(())
    }

    /// Outside a block, what is set for the transaction ends with the statement that sets it.
    pub(super) fn warn_unless_in_block(&mut self, setting: &str) {
        if self.status() == TransactionStatus::Idle && !self.has_several_statements {
            let command =
                if setting.starts_with("transaction_") { "SET TRANSACTION" } else { "SET LOCAL" };
            self.output.report(Severity::Warning, &only_in_blocks(command));
        }
    }

    pub(super) fn begin(&mut self, modes: &[(String, String)]) -> Result<()> {
        if self.status() == TransactionStatus::InBlock {
            let warning =
                SqlState::ACTIVE_TRANSACTION.error("there is already a transaction in progress");
            self.output.report(Severity::Warning, &warning);
        }
        modes.iter().try_for_each(|(name, value)| self.set(name, Some(value), true))?;
        self.transaction.iter_mut().for_each(|it| it.status = TransactionStatus::InBlock);
        Ok(())
    }

    /// `COMMIT` or `ROLLBACK`. Gives the name of what happened.
    pub(super) async fn end_block(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        if chain {
            self.block(if commit { "COMMIT AND CHAIN" } else { "ROLLBACK AND CHAIN" })?;
        }
        if self.status() == TransactionStatus::Idle {
            let warning =
                SqlState::NO_ACTIVE_TRANSACTION.error("there is no transaction in progress");
            self.output.report(Severity::Warning, &warning);
        }
        let commit = commit && self.status() != TransactionStatus::Failed;
        // In PostgreSQL an error outside any savepoint has already undone the block's level.
        let is_undone =
            |it: &&Transaction| it.status == TransactionStatus::Failed && it.savepoints.is_empty();
        let undone = self.transaction.as_ref().filter(is_undone);
        let level = undone.map_or(&self.settings, |it| &it.settings_before).isolation().to_owned();
        let is_read_only = self.settings.is_read_only;
        if commit {
            // A `COMMIT` that fails ends the block too.
            self.transaction.iter_mut().for_each(|it| it.status = TransactionStatus::Idle);
            self.hold_cursors().await?;
        }
        self.end_transaction(commit);
        if chain {
            self.settings.set(ISOLATION, Some(&level))?;
            self.transaction = Some(self.new_transaction(super::now()));
            self.begin(&[(READ_ONLY.to_owned(), is_read_only.to_string())])?;
        }
        Ok(if commit { "COMMIT" } else { "ROLLBACK" })
    }

    /// Whether the transaction has no block, and cursors that are to outlast it.
    pub(super) fn must_hold_cursors(&self) -> bool {
        self.status() == TransactionStatus::Idle
            && self.portals.values().any(|it| it.life == Life::UnlessRolledBack)
    }

    /// Comes before a commit, which fails if one of those cursors does.
    pub(super) async fn hold_cursors(&mut self) -> Result<()> {
        let new_spool = || Spool::new(&self.server.engine.spill, &self.seat.occupant.memory);
        for cursor in self.portals.values_mut().filter(|it| it.life == Life::UnlessRolledBack) {
            if let Work::Rows(rows) = &mut cursor.work {
                rows.hold(&self.settings, &cursor.formats, new_spool, &mut self.output).await?;
            }
        }
        Ok(())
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
        self.portals.retain(|_, portal| portal.outlives_transaction(commit));
        self.settings.restore(if commit { ended.settings_after } else { ended.settings_before });
        let redefines =
            if commit { self.temporaries.changes_at_commit() } else { self.temporaries.has_schema };
        self.invalidations += u64::from(redefines);
        match commit {
            true => self.temporaries.commit(),
            false => self.temporaries = ended.temporaries_before,
        }
    }

    pub(super) fn block(&mut self, command: &str) -> Result<&mut Transaction> {
        let block = self.transaction.as_mut().filter(|it| it.status != TransactionStatus::Idle);
        block.ok_or_else(|| only_in_blocks(command))
    }

    pub(super) fn set_savepoint(&mut self, name: &str) -> Result<()> {
        let (settings, temporaries, set_at) =
            (self.settings.clone(), self.temporaries.clone(), Instant::now());
        let block = self.block("SAVEPOINT")?;
        check_room(block.savepoints.len(), "savepoints")?;
        let (name, settings_after) = (name.to_owned(), block.settings_after.clone());
        block.savepoints.push(Savepoint { name, settings, settings_after, temporaries, set_at });
        Ok(())
    }

    pub(super) fn release_savepoint(&mut self, name: &str) -> Result<()> {
        let block = self.block("RELEASE SAVEPOINT")?;
        let released = block.savepoints.split_off(block.savepoint(name)?);
        // Unlike any other setting, this one ends with its subtransaction.
        self.settings.is_read_only = released[0].settings.is_read_only;
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let (read_at, is_fixed) = (self.settings.read_at(), self.has_fixed_read_at());
        let block = self.block("ROLLBACK TO SAVEPOINT")?;
        let index = block.savepoint(name)?;
        if is_fixed && block.savepoints[index].settings.read_at() != read_at {
            return Err(SqlState::ACTIVE_TRANSACTION.error(format!(
                "cannot roll back to savepoint \"{name}\": that would change {READ_AT} after the \
                 transaction's first query; roll back the whole transaction"
            )));
        }
        block.savepoints.truncate(index + 1);
        let savepoint = &block.savepoints[index];
        let (settings, set_at) = (savepoint.settings.clone(), savepoint.set_at);
        let temporaries = savepoint.temporaries.clone();
        block.settings_after = savepoint.settings_after.clone();
        block.status = TransactionStatus::InBlock;
        self.settings.restore(settings);
        self.invalidations += u64::from(self.temporaries.has_schema);
        self.temporaries = temporaries;
        self.portals.retain(|_, portal| portal.opened_at <= set_at);
        Ok(())
    }
}

fn only_in_blocks(command: &str) -> Error {
    SqlState::NO_ACTIVE_TRANSACTION
        .error(format!("{command} can only be used in transaction blocks"))
}
