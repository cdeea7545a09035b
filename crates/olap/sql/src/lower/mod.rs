//! Our plans as DataFusion's. They are complete: its analyzer and logical optimizer never see them.

mod accumulator;
mod frame;
mod scalar;
mod series;
mod shared;
mod totals;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{DFSchema, JoinConstraint, NullEquality, Result, UnnestOptions};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan,
    LogicalPlanBuilder, Projection, RecursiveQuery, Sort, TableProviderFilterPushDown, Union,
    Window, ident,
};
use types::{ColumnBuilder, Value};

pub use accumulator::fold_function;
pub use series::Series;

use crate::Session;
use crate::error::external;
use crate::physical::recursion_name;
use crate::plan::{
    Column, Comparison, Id, JoinKind, Named, Node, Op, Rel, Scalar, Scan, estimate_rows,
};

pub struct Lowering {
    session: Arc<Session>,
    shared: HashMap<Id, Arc<dyn TableProvider>>,
    /// Names are dealt in order, so that the same query always explains the same way.
    names: HashMap<Id, String>,
    /// The recursion that comes next, if a limit is sure to stop it.
    stopped: Option<Id>,
    /// That its scans of stored tables will read.
    pub rows: usize,
}

impl Lowering {
    pub fn new(session: Arc<Session>) -> Lowering {
        Lowering { session, shared: HashMap::new(), names: HashMap::new(), stopped: None, rows: 0 }
    }

    fn name(&mut self, id: Id) -> String {
        let next = self.names.len();
        self.names.entry(id).or_insert_with(|| format!("#{next}")).clone()
    }

    pub fn rel(&mut self, rel: &Rel) -> Result<LogicalPlan> {
        Ok(match &rel.node {
            Node::Scan(scan) => self.scan(scan)?,
            Node::Values { columns, rows } => self.values(columns, rows)?,
            Node::Project(outputs) => {
                let input = self.rel(&rel.inputs[0])?;
                project(input, self.named(outputs)?)?
            }
            Node::Filter(conditions) => {
                let input = self.input(rel)?;
                LogicalPlan::Filter(Filter::try_new(self.predicate(conditions)?, input)?)
            }
            Node::Join { kind, conditions } => self.join(rel, kind, conditions)?,
            Node::Aggregate { keys, aggregates } => {
                let input = self.input(rel)?;
                LogicalPlan::Aggregate(Aggregate::try_new(
                    input,
                    self.named(keys)?,
                    self.named(aggregates)?,
                )?)
            }
            Node::Totals(totalling) => self.totals(rel, totalling)?,
            Node::Window(calls) => {
                let input = self.input(rel)?;
                let window = LogicalPlan::Window(Window::try_new(self.named(calls)?, input)?);
                // DataFusion counts rows in unsigned integers.
                self.reorder(window, &rel.columns(), &rel.columns())?
            }
            Node::Unnest(arrays) => self.unnest(&rel.inputs[0], arrays)?,
            Node::Sort(_) => self.sort(rel, None)?,
            Node::Limit { skip, fetch } => {
                self.stopped = fetch.and(read_directly(&rel.inputs[0], true));
                let input =
                    self.sort(&rel.inputs[0], fetch.and_then(|fetch| fetch.checked_add(*skip)))?;
                LogicalPlanBuilder::new(input).limit(*skip, *fetch)?.build()?
            }
            Node::Union(columns) => {
                LogicalPlan::Union(Union::try_new_with_loose_types(self.branches(rel, columns)?)?)
            }
            Node::Shared(id) => {
                if !self.shared.contains_key(id) {
                    let table = shared::SharedTable::new(self.rel(&rel.inputs[0])?);
                    self.shared.insert(*id, Arc::new(table));
                }
                let source = provider_as_source(self.shared[id].clone());
                let scan = LogicalPlanBuilder::scan("shared", source, None)?.build()?;
                self.reorder(scan, &rel.columns(), &rel.columns())?
            }
            Node::Attempt(failure) => {
                let (input, own) = (self.rel(&rel.inputs[0])?, rel.inputs[0].columns());
                let none = self.scalar(&Scalar::null(failure.ty.clone()))?;
                let mut exprs = Vec::from_iter(own.iter().map(|column| self.column(column.id)));
                exprs.push(none.alias(self.name(failure.id)));
                let table = shared::SharedTable::attempting(project(input, exprs)?);
                self.whole_table("attempt", Arc::new(table), &rel.columns())?
            }
            Node::Recursive { id, columns, distinct, may_be_cut_short } => {
                let is_stopped = self.stopped.take() == Some(*id);
                let is_bounded = may_be_cut_short.load(Ordering::Relaxed) && !is_stopped;
                let finite = is_bounded.then(|| rel.inputs[1].finite_places());
                let name = recursion_name(&self.name(*id), finite);
                self.names.insert(*id, name);
                let branches = self.branches(rel, columns)?;
                let (first, step) = (branches[0].clone(), branches[1].clone());
                LogicalPlan::RecursiveQuery(RecursiveQuery::try_new(
                    self.name(*id),
                    first,
                    step,
                    *distinct,
                )?)
            }
            Node::WorkTable { id, columns } => {
                let table = CteWorkTable::new(&self.name(*id), self.schema(columns));
                self.whole_table("work", Arc::new(table), columns)?
            }
        })
    }

    fn input(&mut self, rel: &Rel) -> Result<Arc<LogicalPlan>> {
        self.rel(&rel.inputs[0]).map(Arc::new)
    }

    fn named(&mut self, list: &[Named]) -> Result<Vec<Expr>> {
        list.iter()
            .map(|named| Ok(self.scalar(&named.value)?.alias(self.name(named.column.id))))
            .collect()
    }

    fn schema(&mut self, columns: &[Column]) -> SchemaRef {
        let fields = columns.iter().map(|c| Field::new(self.name(c.id), c.ty.arrow(), true));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    /// Gives a table's columns, by position, our names.
    fn conform(&mut self, plan: LogicalPlan, columns: &[Column]) -> Result<LogicalPlan> {
        let pairs = plan.schema().columns().into_iter().zip(columns);
        let exprs =
            pairs.map(|(own, column)| Expr::Column(own).alias(self.name(column.id))).collect();
        project(plan, exprs)
    }

    /// A plan's columns `from`, in that order, with the names and types of `to`.
    fn reorder(
        &mut self,
        plan: LogicalPlan,
        from: &[Column],
        to: &[Column],
    ) -> Result<LogicalPlan> {
        let exprs = from.iter().zip(to).map(|(from, to)| {
            Ok(self.column(from.id).cast_to(&to.ty.arrow(), plan.schema())?.alias(self.name(to.id)))
        });
        let exprs = exprs.collect::<Result<_>>()?;
        project(plan, exprs)
    }

    fn branches(&mut self, rel: &Rel, columns: &[Column]) -> Result<Vec<Arc<LogicalPlan>>> {
        let branch = |input| {
            let plan = self.rel(input)?;
            self.reorder(plan, &input.columns(), columns).map(Arc::new)
        };
        rel.inputs.iter().map(branch).collect()
    }

    fn whole_table(
        &mut self,
        name: &str,
        table: Arc<dyn TableProvider>,
        columns: &[Column],
    ) -> Result<LogicalPlan> {
        self.conform(
            LogicalPlanBuilder::scan(name, provider_as_source(table), None)?.build()?,
            columns,
        )
    }

    /// Those that the source takes, in its own names.
    fn hints(&self, scan: &Scan) -> Result<Vec<Expr>> {
        let schema = scan.source.schema();
        let mut in_source = Lowering::new(self.session.clone());
        in_source.names = scan
            .columns
            .iter()
            .chain(&scan.unread)
            .map(|(at, c)| (c.id, schema.field(*at).name().clone()))
            .collect();
        let hints =
            scan.hints.iter().map(|hint| in_source.scalar(hint)).collect::<Result<Vec<_>>>()?;
        let support = scan.source.supports_filters_pushdown(&hints.iter().collect::<Vec<_>>())?;
        let usable = hints
            .into_iter()
            .zip(support)
            .filter(|(_, s)| *s != TableProviderFilterPushDown::Unsupported);
        Ok(usable.map(|(hint, _)| hint).collect())
    }

    fn scan(&mut self, scan: &Scan) -> Result<LogicalPlan> {
        let hints = self.hints(scan)?;
        self.rows += scan.storage.as_ref().map_or(0, |storage| storage.rows_to_read(&hints));
        let (projection, columns): (Vec<usize>, Vec<Column>) = scan.columns.iter().cloned().unzip();
        let plan = LogicalPlanBuilder::scan_with_filters(
            datafusion::common::TableReference::bare(scan.name.as_str()),
            provider_as_source(scan.source.clone()),
            Some(projection),
            hints,
        );
        self.conform(plan?.build()?, &columns)
    }

    fn values(&mut self, columns: &[Column], rows: &[Vec<Value>]) -> Result<LogicalPlan> {
        if columns.is_empty() && rows.len() == 1 {
            let schema = Arc::new(DFSchema::empty());
            return Ok(LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema }));
        }
        let array = |(at, column): (usize, &Column)| {
            ColumnBuilder::collect(&column.ty, rows.iter().map(|row| &row[at]))
        };
        let arrays = columns
            .iter()
            .enumerate()
            .map(array)
            .collect::<types::Result<_>>()
            .map_err(external)?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let batch = RecordBatch::try_new_with_options(self.schema(columns), arrays, &options)?;
        self.whole_table(
            "values",
            Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?),
            columns,
        )
    }

    /// Any plan, of which only the first `fetch` rows will be read.
    fn sort(&mut self, rel: &Rel, fetch: Option<usize>) -> Result<LogicalPlan> {
        let Node::Sort(keys) = &rel.node else { return self.rel(rel) };
        let input = self.input(rel)?;
        let varying = keys.iter().filter(|sort| sort.key.value().is_none());
        let expr = varying
            .map(|sort| self.sort_key(&sort.key, sort.direction))
            .collect::<Result<Vec<_>>>()?;
        if expr.is_empty() {
            return Ok(Arc::unwrap_or_clone(input));
        }
        Ok(LogicalPlan::Sort(Sort { expr, input, fetch }))
    }

    fn unnest(&mut self, input: &Rel, arrays: &[Named]) -> Result<LogicalPlan> {
        let plan = self.rel(input)?;
        let mut exprs: Vec<Expr> = plan.schema().columns().into_iter().map(Expr::Column).collect();
        let mut lists = vec![];
        for Named { column, value } in arrays {
            let name = self.name(column.id);
            exprs.push(self.list(value, &column.ty)?.alias(&name));
            lists.push(datafusion::common::Column::from_name(name));
        }
        let options = UnnestOptions::new().with_preserve_nulls(false);
        LogicalPlanBuilder::new(project(plan, exprs)?)
            .unnest_columns_with_options(lists, options)?
            .build()
    }

    fn join(&mut self, rel: &Rel, kind: &JoinKind, conditions: &[Scalar]) -> Result<LogicalPlan> {
        let (mut left, mut right) = (&rel.inputs[0], &rel.inputs[1]);
        let mut join_type = match kind {
            JoinKind::Inner => JoinType::Inner,
            JoinKind::Left => JoinType::Left,
            JoinKind::Full => JoinType::Full,
            JoinKind::Semi => JoinType::LeftSemi,
            JoinKind::Anti => JoinType::LeftAnti,
            JoinKind::Mark(_) => JoinType::LeftMark,
        };
        // The left side is the one held in memory.
        if estimate_rows(right) < estimate_rows(left) {
            (left, right, join_type) = (right, left, join_type.swap());
        }
        let (left_columns, right_columns) = (left.columns(), right.columns());
        let key_of = |condition| Scalar::join_key(condition, &left_columns, &right_columns);
        let matches_nulls =
            |condition: &Scalar| condition.op == Op::Compare(Comparison::NotDistinct);
        let nulls_are_equal = conditions.iter().any(|c| matches_nulls(c) && key_of(c).is_some());
        let (mut on, mut rest) = (vec![], vec![]);
        for condition in conditions {
            match key_of(condition) {
                Some((a, b)) => {
                    on.push((self.scalar(a)?, self.scalar(b)?));
                    if nulls_are_equal && !matches_nulls(condition) {
                        rest.push(a.clone().null_test().negated());
                    }
                }
                None => rest.push(condition.clone()),
            }
        }
        let is_cross = on.is_empty() && join_type == JoinType::Inner;
        let filter =
            (!rest.is_empty() || on.is_empty() && !is_cross).then(|| self.predicate(&rest));
        let join = LogicalPlan::Join(Join::try_new(
            Arc::new(self.rel(left)?),
            Arc::new(self.rel(right)?),
            on,
            filter.transpose()?,
            join_type,
            JoinConstraint::On,
            if nulls_are_equal {
                NullEquality::NullEqualsNull
            } else {
                NullEquality::NullEqualsNothing
            },
            false,
        )?);
        // Only names are relied on, so the sides of a join may come in either order.
        let JoinKind::Mark(mark) = kind else { return Ok(join) };
        let mut exprs: Vec<Expr> = join.schema().columns().into_iter().map(Expr::Column).collect();
        let marked = exprs.pop().map(|expr| expr.alias(self.name(mark.id)));
        exprs.extend(marked);
        project(join, exprs)
    }

    fn column(&mut self, id: Id) -> Expr {
        ident(self.name(id))
    }
}

/// The recursion whose rows `rel` gives as they come. Only the first filter is told how many will do,
/// and any other operator may save rows up.
fn read_directly(rel: &Rel, may_filter: bool) -> Option<Id> {
    match rel.node {
        Node::Recursive { id, .. } => Some(id),
        Node::Project(_) => read_directly(&rel.inputs[0], may_filter),
        Node::Filter(_) if may_filter => read_directly(&rel.inputs[0], false),
        _ => None,
    }
}

fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}
