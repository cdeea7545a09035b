//! One table's own rows as one statement reads them: behind its role's privileges, and perhaps
//! only once they have been brought to its position.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Constraint, Constraints, DataFusionError};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use rows::{Column, Table, TableKind};
use sql::{Estimates, KeptTotals, Part, Replicated, Share, Sieve, Storage};
use types::{Error, Result, SqlState};

use crate::reading::Reading;
use crate::rights::Rights;
use crate::scan::totals::TableTotals;
use crate::scan::{Selection, Stripes, TableScan};

/// Grouping by a primary key lets a query name the other columns too. Tables that inherit may repeat it.
pub fn primary_key(table: &Table) -> Constraints {
    let is_unique = table.children.is_empty() || table.kind == TableKind::Partitioned;
    let index = table.indexes.iter().find(|index| index.is_primary && is_unique);
    let place = |number: &i16| table.columns.iter().position(|column| column.number == *number);
    let key = index.and_then(|index| index.key.iter().map(place).collect());
    Constraints::new_unverified(key.map(Constraint::PrimaryKey).into_iter().collect())
}

/// Checks the privileges on columns at the scan, where no column can be read without being named.
#[derive(Clone, Debug)]
pub struct Source {
    /// It has the columns, which is all that resolving a statement needs.
    pub empty: TableScan,
    pub loaded: OnceLock<TableScan>,
    pub estimates: Estimates,
    pub key: Constraints,
    pub table: Arc<Table>,
    /// The table itself, or the partition or heir whose rows these are.
    pub member: Arc<Table>,
    pub rights: Rights,
    /// A view lends nothing for a member that it no longer covers.
    pub reader: u32,
    /// They may be read without a grant. The binder has checked those that the query itself names.
    pub policys_columns: Vec<i16>,
    /// The statement's id, unless it is to do without kept totals.
    pub keeping_statement: Option<u64>,
}

impl Source {
    /// Finds its rows. False if they have yet to be brought to the position.
    pub fn load(&self, reading: &Reading) -> Result<bool> {
        let rows = match (&self.member.kind, reading.snapshot_for(self.member.id)) {
            (TableKind::Unavailable(_) | TableKind::Partitioned, _) => self.empty.clone(),
            (_, Some(snapshot)) => snapshot.scan(&self.member, self.empty.clone())?,
            (_, None) => return Ok(false),
        };
        self.loaded.get_or_init(|| rows);
        Ok(true)
    }
}

impl Storage for Source {
    fn rows(&self) -> usize {
        let Some(all) = self.loaded.get() else { return 0 };
        self.estimates.rows(|| all.rows()) / all.nodes()
    }

    fn range(&self, column: usize) -> Option<(i128, i128)> {
        let all = self.loaded.get()?;
        self.estimates.range(column, || all.range(column))
    }

    fn sifted(&self, sieves: Vec<(usize, Arc<Sieve>)>) -> Arc<dyn TableProvider> {
        let mut source = self.clone();
        if let Some(all) = source.loaded.get_mut() {
            all.sieves =
                sieves.into_iter().map(|(at, it)| ([all.columns[at].clone()].into(), it)).collect();
        }
        Arc::new(source)
    }

    fn rows_to_read(&self, filters: &[Expr]) -> usize {
        self.loaded.get().map_or(0, |rows| rows.rows_to_read(filters))
    }

    fn kept_totals(&self, signature: String) -> Option<Arc<dyn KeptTotals>> {
        TableTotals::of(self.loaded.get()?, signature, self.keeping_statement?)
    }

    fn replicated(&self) -> Option<&dyn Replicated> {
        // A share would take the place of the choice of blocks.
        self.empty.only.is_none().then_some(self)
    }
}

impl Replicated for Source {
    fn identity(&self) -> String {
        format!("{:?} as {:?}", self.member.id, self.table.id)
    }

    fn estimates(&self) -> &Estimates {
        &self.estimates
    }

    fn share(&self, share: &Share) -> Part {
        let mut source = self.clone();
        if let Some(all) = source.loaded.get_mut() {
            all.only = Some(Selection::Stripes(Stripes::new(share, self.member.id)));
        }
        let rows = Arc::new(source);
        Part { oid: self.member.id.oid, rows: rows.clone(), storage: Some(rows) }
    }
}

#[async_trait]
impl TableProvider for Source {
    fn schema(&self) -> SchemaRef {
        self.empty.schema()
    }

    fn table_type(&self) -> TableType {
        self.empty.table_type()
    }

    fn constraints(&self) -> Option<&Constraints> {
        Some(&self.key)
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        self.empty.supports_filters_pushdown(filters)
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let tested: Vec<_> = filters.iter().flat_map(Expr::column_refs).collect();
        let is_read = |(index, column): &(usize, &Column)| {
            projection.is_none_or(|it| it.contains(index))
                || tested.iter().any(|it| it.name == column.name)
        };
        let read = self.table.columns.iter().enumerate().filter(is_read);
        let numbers: Vec<_> = read.map(|(_, column)| column.number).collect();
        let named = numbers.iter().copied().filter(|it| !self.policys_columns.contains(it));
        self.rights
            .check(&self.table, &Vec::from_iter(named))
            .and_then(|()| {
                self.rights.of(self.reader).check_member(&self.table, &self.member, &numbers)
            })
            .map_err(|error| DataFusionError::External(error.into()))?;
        if let TableKind::Unavailable(why) = &self.member.kind {
            let refusal = SqlState::FEATURE_NOT_SUPPORTED.error(why);
            return Err(DataFusionError::External(refusal.into()));
        }
        let early = || DataFusionError::External(Error::internal("a table is not loaded").into());
        self.loaded.get().ok_or_else(early)?.scan(session, projection, filters, limit).await
    }
}
