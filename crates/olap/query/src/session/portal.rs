//! A statement that is ready to run.

use std::sync::Arc;

use sql::Statement;
use tokio::time::Instant;
use types::{PgType, Value};

use super::fetch::{Claim, Fetch};
use super::record::Request;
use super::rows::Rows;
use crate::protocol::frontend::Formats;

pub type Parameters = Vec<(PgType, Value)>;

pub struct Portal {
    pub work: Work,
    pub formats: Formats,
    pub life: Life,
    pub opened_at: Instant,
    pub claim: Option<Claim>,
    /// If a `Bind` has made it.
    pub request: Option<Arc<Request>>,
}

pub enum Work {
    Nothing,
    Rows(Box<Rows>),
    Fetch(Fetch),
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
            claim: None,
            request: None,
        }
    }

    /// The cursor whose rows it gives, if it is a `FETCH`.
    pub fn cursor(&self) -> Option<&str> {
        let Work::Command(statement, _) = &self.work else { return None };
        let Statement::Fetch { name, discard: false, .. } = &**statement else { return None };
        Some(name)
    }

    pub fn outlives_transaction(&mut self, is_commit: bool) -> bool {
        if self.life == Life::UnlessRolledBack && is_commit {
            self.life = Life::Session;
        }
        self.life == Life::Session
    }
}
