//! What a view lends at a named position.
//!
//! One row may decide who sees another, as a list of members does, and in the past that would go by who was let in
//! then. So there a view lends its owner's privileges only if it reads one table, once, and takes each row by itself
//! or totals them plainly. The shim's `loans.c` has the rule for the row store, which has the last word.

use std::sync::Arc;

use parking_lot::Mutex;
use rows::{Table, TableKind};
use types::{Error, Result};

use super::Tables;
use crate::rights::Rights;

/// Of one use of a view.
pub struct Loan {
    view: String,
    /// Of tables, also through other views and functions. Combining rows counts as one more.
    reads: usize,
    /// The view itself names something that the reader could not read.
    is_used: bool,
}

impl Tables {
    pub(super) fn begin_loan(&mut self, view: &Table) {
        let loan = || Loan { view: view.name.clone(), reads: 0, is_used: false };
        self.loans.extend(self.is_in_the_past.then(|| Arc::new(Mutex::new(loan()))));
    }

    /// For a table or a view that is read with these rights.
    pub(super) fn check_loans(&self, table: &Table, rights: &Rights) -> Result<()> {
        let Some(innermost) = self.loans.last() else { return Ok(()) };
        innermost.lock().is_used |=
            rights.role != self.reader && !self.readers_rights().may_read_all(table);
        self.count_reads((!matches!(table.kind, TableKind::View(_))).into())
    }

    pub(super) fn count_reads(&self, reads: usize) -> Result<()> {
        for mut loan in self.loans.iter().map(|it| it.lock()) {
            loan.reads += reads;
            if loan.is_used && loan.reads > 1 {
                return Err(Error::unsupported(format!(
                    "the view \"{}\", which combines rows with its owner's privileges, at an earlier position,",
                    loan.view
                )));
            }
        }
        Ok(())
    }
}
