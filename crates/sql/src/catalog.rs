//! The tables that a query may name. Where their rows come from is the caller's business.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use types::{PgType, Result};

/// One database at one position.
pub trait Catalog: Send + Sync {
    /// Fails if the relation exists but cannot be read.
    fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>>;

    /// A type that is not built in, such as an enum.
    fn named_type(&self, _schema: &str, _name: &str) -> Option<PgType> {
        None
    }

    /// Whether a user has made a function or an operator of this name, which a call might mean.
    fn is_overloaded(&self, _name: &str) -> bool {
        false
    }

    /// Where to look up what a view reads, if that is done with other privileges.
    fn inside_view(&self, _schema: &str, _name: &str) -> Option<Box<dyn Catalog>> {
        None
    }
}

#[derive(Clone, Debug)]
pub enum Relation {
    Table {
        columns: Vec<TableColumn>,
        /// One, or one for each partition. Each has the columns in order, in their Arrow forms.
        /// Joins are ordered by the row counts in their statistics.
        parts: Vec<Arc<dyn TableProvider>>,
        /// Otherwise the first part is its own rows.
        is_partitioned: bool,
    },
    View {
        sql: String,
    },
}

#[derive(Clone, Debug)]
pub struct TableColumn {
    pub name: String,
    pub ty: PgType,
    /// `None` for C.UTF-8, and for a type that has no collation.
    pub collation: Option<String>,
}

/// A database with no tables.
pub struct Empty;

impl Catalog for Empty {
    fn relation(&self, _: &str, _: &str) -> Result<Option<Relation>> {
        Ok(None)
    }
}
