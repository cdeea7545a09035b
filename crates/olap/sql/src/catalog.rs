//! The tables that a query may name. Where their rows come from is the caller's business.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::ExecutionPlan;
use serde::{Deserialize, Serialize};
use types::definitions::Routine;
use types::{Collation, Definitions, PgType, Result};

use crate::{Recipe, Revision, Session, Share, Sieve};

/// Those that it may have: schemas can each have one of the same name and rules. A predefined one of ICU has none.
pub fn collation_oids(collation: &Collation, known: &Definitions) -> Vec<u32> {
    known.collations.values().filter(|it| it.collation == *collation).map(|it| it.oid).collect()
}

/// Some of a table's pages.
#[derive(Clone)]
pub enum Blocks {
    Within(Range<u32>),
    /// Each with this chance.
    Drawn(f64),
}

/// One database at one position.
pub trait Catalog: Send + Sync {
    /// Fails if the relation exists but cannot be read.
    fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>>;

    /// The parts of a table without a policy, each with only its rows in these blocks. `None` if it has no blocks.
    fn parts_in_blocks(
        &self,
        _schema: &str,
        _name: &str,
        _blocks: Blocks,
    ) -> Result<Option<Vec<Part>>> {
        Ok(None)
    }

    fn definitions(&self) -> &Definitions;

    /// The schemas and names of the relations that it has given so far, and whether to anything but a function's body.
    fn looked_up(&self) -> BTreeMap<(String, String), bool> {
        BTreeMap::new()
    }

    fn revision(&self, _schema: &str, _name: &str) -> Option<Revision> {
        None
    }

    /// The oid, schema and name of each relation, in the order of the oids.
    fn relation_names(&self) -> Vec<(u32, &str, &str)> {
        vec![]
    }

    /// Whether it is the type of some relation's rows, or of arrays of them.
    fn is_row_type(&self, _oid: u32) -> bool {
        false
    }

    /// The oids of a relation's row type, and of arrays of it.
    fn row_type(&self, _schema: &str, _name: &str) -> Option<[u32; 2]> {
        None
    }

    /// Grants on some columns do not give `tableoid`, which tells of a partition's key.
    fn denies_table_oid(&self, _schema: &str, _name: &str) -> bool {
        false
    }

    /// A table's columns that no part has, in order.
    fn virtual_columns(&self, _schema: &str, _name: &str) -> Vec<VirtualColumn> {
        vec![]
    }

    /// The places of those among a table's columns that the reader may not name. Virtual ones count last.
    fn denied_columns(&self, _schema: &str, _name: &str, _columns: &[TableColumn]) -> Vec<usize> {
        vec![]
    }

    /// Fails if the schema exists, and the reader may not use it.
    fn check_usage(&self, _schema: &str) -> Result<()> {
        Ok(())
    }

    /// Fails unless the reader may call PostgreSQL's own function or operator on values of these types.
    fn check_call(&self, _name: &str, _types: &[u32]) -> Result<()> {
        Ok(())
    }

    /// The same for the function of a cast.
    fn check_cast(&self, _from: u32, _to: u32) -> Result<()> {
        Ok(())
    }

    /// Where to look up what a user's function reads. Fails unless the reader may call it.
    fn inside_function(&self, _function: &Routine) -> Result<Option<Box<dyn Catalog>>> {
        Ok(None)
    }

    /// The session with this catalog's reader as its user, and with this setting as its search path.
    fn session_with_path(&self, session: Session, _search_path: &str) -> Session {
        session
    }

    /// Inside a view: hears that one of its table's rows may decide about another.
    fn check_combining_rows(&self) -> Result<()> {
        Ok(())
    }

    /// Where to look up what a view reads, if that is done with other privileges.
    fn inside_view(&self, _schema: &str, _name: &str) -> Option<Box<dyn Catalog>> {
        None
    }
}

#[derive(Clone)]
pub enum Relation {
    Table {
        columns: Vec<TableColumn>,
        /// One, or one for each partition.
        parts: Vec<Part>,
        /// Otherwise the first part is its own rows.
        is_partitioned: bool,
        policy: Option<Policy>,
    },
    View {
        sql: String,
        /// The reader's own expressions must not see the rows that it hides.
        is_barrier: bool,
    },
}

/// Which of a table's rows the reader sees.
#[derive(Clone)]
pub struct Policy {
    /// On the table's stored columns.
    pub condition: String,
    /// What its subqueries call the table.
    pub alias: &'static str,
    /// Where to look up what it reads.
    pub catalog: Arc<dyn Catalog>,
}

#[derive(Clone, Debug)]
pub struct Part {
    pub oid: u32,
    /// The columns in order, in their Arrow forms. Joins are ordered by its statistics.
    pub rows: Arc<dyn TableProvider>,
    pub storage: Option<Arc<dyn Storage>>,
}

/// What a stored table offers beyond its rows. Its scan applies every filter that it is given,
/// which only compare columns and constants.
pub trait Storage: Debug + Send + Sync {
    fn rows(&self) -> usize;

    /// About the least and the greatest value of the column in this place, if they are held as integers.
    fn range(&self, column: usize) -> Option<(i128, i128)>;

    /// The table's rows, but that it may leave out those whose value in a place does not pass its sieve.
    fn sifted(&self, sieves: Vec<(usize, Arc<Sieve>)>) -> Arc<dyn TableProvider>;

    /// Those that statistics do not rule out.
    fn rows_to_read(&self, filters: &[Expr]) -> usize;

    /// Hears that a statement aggregates the rows in the way that `signature` spells out. `None` if
    /// that is better done the plain way.
    fn kept_totals(&self, signature: String) -> Option<Arc<dyn KeptTotals>>;

    /// Without this, whatever reads the table is computed by the session's own node.
    fn replicated(&self) -> Option<&dyn Replicated> {
        None
    }
}

/// A table that has the same rows on every node, at one position.
pub trait Replicated {
    /// The same on two nodes only for the same columns of the same table.
    fn identity(&self) -> String;

    /// Those that [`Storage::rows`] and [`Storage::range`] go by.
    fn estimates(&self) -> &Estimates;

    /// Which share a row is in must depend on nothing that differs between nodes.
    fn share(&self, share: &Share) -> Part;
}

/// What the planner has been told of a table's rows. It asks again and again, and a table may have many files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Estimates(Arc<Mutex<Told>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Told {
    rows: Option<usize>,
    ranges: BTreeMap<usize, Option<(i128, i128)>>,
}

impl Estimates {
    pub fn rows(&self, count: impl FnOnce() -> usize) -> usize {
        *self.told().rows.get_or_insert_with(count)
    }

    pub fn range(
        &self,
        column: usize,
        find: impl FnOnce() -> Option<(i128, i128)>,
    ) -> Option<(i128, i128)> {
        *self.told().ranges.entry(column).or_insert_with(find)
    }

    pub(crate) fn adopt(&self, other: &Estimates) {
        let told = other.told().clone();
        *self.told() = told;
    }

    fn told(&self) -> MutexGuard<'_, Told> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One table's totals of one signature, which outlive the statement.
pub trait KeptTotals: Debug + Send + Sync {
    /// If not, they do no harm beside another table's that are.
    fn is_worthwhile(&self) -> bool;

    /// Chooses how to come by the totals of the rows that such a scan of the table would give.
    fn route(
        &self,
        projection: &[usize],
        filters: &[Expr],
        recipe: Arc<Recipe>,
    ) -> datafusion::common::Result<Arc<dyn RouteToTotals>>;
}

pub trait RouteToTotals: Debug + Send + Sync {
    /// As many as would take as long to scan.
    fn rows_to_read(&self) -> usize;

    /// An operator that gives the totals, in the place of that `scan`.
    fn plan(self: Arc<Self>, scan: &dyn ExecutionPlan, threads: usize) -> Arc<dyn ExecutionPlan>;
}

#[derive(Clone, Debug)]
pub struct TableColumn {
    pub name: String,
    pub ty: PgType,
    /// The oid of its domain, or of its elements'.
    pub domain: Option<u32>,
    /// `None` for the database's default, and for a type that has no collation.
    pub collation: Option<Collation>,
}

impl TableColumn {
    pub fn plain(name: &str, ty: PgType) -> TableColumn {
        TableColumn { name: name.to_owned(), ty, domain: None, collation: None }
    }
}

pub struct VirtualColumn {
    pub column: TableColumn,
    /// Among all the table's columns.
    pub place: usize,
    /// An expression of the stored columns, or else the construct that has kept it from being written.
    pub sql: std::result::Result<String, String>,
}

/// A database with no tables.
#[derive(Default)]
pub struct Empty(Definitions);

impl Catalog for Empty {
    fn relation(&self, _: &str, _: &str) -> Result<Option<Relation>> {
        Ok(None)
    }

    fn definitions(&self) -> &Definitions {
        &self.0
    }
}
