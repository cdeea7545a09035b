//! Our plans as DataFusion's. They are complete: its analyzer and logical optimizer never see them.

mod accumulator;
mod choice;
mod join;
mod own;
mod scalar;
mod series;
mod shared;
mod sieves;
mod totals;
mod window;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{DFSchema, Result, UnnestOptions, internal_err};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder,
    Projection, RecursiveQuery, Sort, TableProviderFilterPushDown, Union, Window, ident,
};
use datafusion::physical_plan::empty::EmptyExec;
use types::{ColumnBuilder, Value};

pub use accumulator::fold_function;
pub use own::OwnPlanner;
pub use series::Series;
pub use shared::SharedTable;
use sieves::Sifting;
pub use window::window_call;

use crate::Session;
use crate::error::external;
use crate::physical::{GatherExec, LeadingExec, Sieve, SpreadExec, recursion_name};
use crate::plan::{
    Column, Id, Named, Node, ORDERED_ROWS_MAX, Op, Optimized, Rel, Scalar, Scan, SortKey,
    estimate_rows, extremes, filters,
};

const GATHERED_ROWS_FOR_ONE_THREAD: f64 = 32_000.0;

pub struct Lowering {
    session: Arc<Session>,
    shared: HashMap<Id, Arc<dyn TableProvider>>,
    /// Names are dealt in order, so that the same query always explains the same way.
    names: HashMap<Id, String>,
    /// See [`Legend`](crate::Legend).
    pub labels: HashMap<String, String>,
    /// How many scans have been labelled, of each table.
    scans: HashMap<String, usize>,
    /// Each plan that is not run as the input of an operator.
    pub apart: Vec<Arc<SharedTable>>,
    /// The recursion that comes next, if a limit is sure to stop it.
    stopped: Option<Id>,
    /// How many it is inside of. Their joins hold other rows in each round, so they fill no sieves.
    recursions: usize,
    /// That its scans of stored tables will read.
    pub rows: usize,
}

impl Lowering {
    pub fn new(session: Arc<Session>) -> Lowering {
        Lowering {
            session,
            shared: HashMap::new(),
            names: HashMap::new(),
            labels: HashMap::new(),
            scans: HashMap::new(),
            apart: vec![],
            stopped: None,
            recursions: 0,
            rows: 0,
        }
    }

    fn name(&mut self, id: Id) -> String {
        let next = self.names.len();
        self.names.entry(id).or_insert_with(|| format!("#{next}")).clone()
    }

    /// A table's second scan is `table_1`, as in PostgreSQL's plans.
    fn label_columns(&mut self, scan: &Scan) {
        let earlier = self.scans.entry(scan.name.clone()).and_modify(|it| *it += 1).or_default();
        let number = if *earlier > 0 { format!("_{earlier}") } else { String::new() };
        let schema = scan.source.schema();
        for (place, column) in &scan.columns {
            let (name, own) = (self.name(column.id), schema.field(*place).name());
            self.labels.entry(name).or_insert_with(|| format!("{}{number}.{own}", scan.name));
        }
    }

    fn label_copy(&mut self, from: Id, to: Id) {
        let (from, to) = (self.name(from), self.name(to));
        if from != to {
            let label = self.labels.get(&from).cloned().unwrap_or(from);
            self.labels.entry(to).or_insert(label);
        }
    }

    fn keep_apart(&mut self, table: SharedTable) -> Arc<SharedTable> {
        self.apart.push_mut(table.into()).clone()
    }

    pub fn plan(&mut self, Optimized { rel, shared }: &Optimized) -> Result<LogicalPlan> {
        for (id, plan) in shared {
            let table = SharedTable::new(self.rel(plan)?, estimate_rows(plan));
            let table = self.keep_apart(table);
            self.shared.insert(*id, table);
        }
        self.rel(rel)
    }

    fn rel(&mut self, rel: &Rel) -> Result<LogicalPlan> {
        self.sifted(rel, &[])
    }

    /// It may leave out the rows that do not pass these.
    fn sifted(&mut self, rel: &Rel, siftings: &[Sifting]) -> Result<LogicalPlan> {
        Ok(match &rel.node {
            Node::Scan(scan) => self.scan(scan, siftings)?,
            Node::Values { columns, rows } => self.values(columns, rows)?,
            Node::Project(outputs) => {
                let input = self.read_by_scalars(rel, siftings)?;
                project(input, self.named(outputs)?)?
            }
            Node::Filter(conditions) if conditions.iter().any(filters::is_never_true) => {
                let (input, schema) = (self.rel(&rel.inputs[0])?, self.schema(&rel.columns()));
                own::own(vec![input], schema.clone(), move |_, _| {
                    Arc::new(EmptyExec::new(schema.clone()))
                })?
            }
            Node::Filter(conditions) => {
                let input = self.sifted(&rel.inputs[0], &sieves::below(rel, 0, siftings))?.into();
                LogicalPlan::Filter(Filter::try_new(self.predicate(conditions)?, input)?)
            }
            Node::Barrier => self.sifted(&rel.inputs[0], &sieves::below(rel, 0, siftings))?,
            Node::Join { kind, conditions } => {
                self.join(rel, (kind, conditions), rel.columns(), siftings)?
            }
            Node::Aggregate { keys, aggregates } => {
                let mut input = match (&keys[..], &aggregates[..]) {
                    ([], [only]) if let Some(order) = extremes::order_of(&only.value) => {
                        let is_scouted = extremes::is_unfiltered(&rel.inputs[0]);
                        self.leading(&rel.inputs[0], &order, Some(1), is_scouted)?
                    }
                    _ => self.read_by_scalars(rel, siftings)?,
                };
                if is_of_one_large_window(&rel.inputs[0])
                    && !aggregates.iter().any(|it| it.value.keeps_rows())
                {
                    input = spread(input)?;
                }
                LogicalPlan::Aggregate(Aggregate::try_new(
                    input.into(),
                    self.named(keys)?,
                    self.named(aggregates)?,
                )?)
            }
            Node::Totals(totalling) => self.totals(rel, totalling)?,
            Node::Gather(gathering) => {
                let (before, columns) = (self.rows, rel.columns());
                let input = self.rel(&rel.inputs[0])?;
                if !rel.any(&|node| matches!(node, Node::Totals(_))) {
                    // Another's share may come back, however small this node's own is.
                    self.rows = self.rows.max(before + gathering.rows_read);
                }
                let input = self.reorder(input, &columns, &columns)?;
                let (of, schema) = (gathering.clone(), self.schema(&columns));
                let session = self.session.clone();
                let all = own::own(vec![input], schema.clone(), move |inputs, _| {
                    GatherExec::over(inputs[0].clone(), of.clone(), schema.clone(), session.clone())
                })?;
                if estimate_rows(rel) > GATHERED_ROWS_FOR_ONE_THREAD { spread(all)? } else { all }
            }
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
            Node::Union(columns) => LogicalPlan::Union(Union::try_new_with_loose_types(
                self.branches(rel, columns, siftings)?,
            )?),
            Node::Shared(_) => return internal_err!("a shared plan was left in its place"),
            Node::Reader(reader) => {
                let source = provider_as_source(self.shared[&reader.id].clone());
                let scan = LogicalPlanBuilder::scan("shared", source, None)?.build()?;
                self.reorder(scan, &rel.columns(), &rel.columns())?
            }
            Node::Attempt(failure) => {
                let (input, own) = (self.rel(&rel.inputs[0])?, rel.inputs[0].columns());
                let none = self.scalar(&Scalar::null(failure.ty.clone()))?;
                let mut exprs = Vec::from_iter(own.iter().map(|column| self.column(column.id)));
                exprs.push(none.alias(self.name(failure.id)));
                let table = self.keep_apart(SharedTable::attempting(project(input, exprs)?));
                self.whole_table("attempt", table, &rel.columns())?
            }
            Node::Recursive { id, columns, distinct, may_be_cut_short } => {
                let is_stopped = self.stopped.take() == Some(*id);
                let is_bounded = may_be_cut_short.load(Ordering::Relaxed) && !is_stopped;
                let finite = is_bounded.then(|| rel.inputs[1].finite_places());
                let name = recursion_name(&self.name(*id), finite);
                self.names.insert(*id, name);
                self.recursions += 1;
                let branches = self.branches(rel, columns, &[])?;
                self.recursions -= 1;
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

    /// The input of a node that passes on none of its columns but those that its expressions read.
    fn read_by_scalars(&mut self, rel: &Rel, siftings: &[Sifting]) -> Result<LogicalPlan> {
        let (input, siftings) = (&rel.inputs[0], sieves::below(rel, 0, siftings));
        let Node::Join { kind, conditions } = &input.node else {
            return self.sifted(input, &siftings);
        };
        let read = rel.node.scalars().into_iter().flat_map(Scalar::columns).collect();
        self.join(input, (kind, conditions), read, &siftings)
    }

    fn named(&mut self, list: &[Named]) -> Result<Vec<Expr>> {
        let one = |Named { column, value }: &Named| {
            let expr = self.scalar(value)?;
            if let Expr::Column(_) = expr {
                self.label_copy(value.columns()[0].id, column.id);
            }
            Ok(expr.alias(self.name(column.id)))
        };
        list.iter().map(one).collect()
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
            self.label_copy(from.id, to.id);
            Ok(self.column(from.id).cast_to(&to.ty.arrow(), plan.schema())?.alias(self.name(to.id)))
        });
        let exprs = exprs.collect::<Result<_>>()?;
        project(plan, exprs)
    }

    fn branches(
        &mut self,
        rel: &Rel,
        columns: &[Column],
        siftings: &[Sifting],
    ) -> Result<Vec<Arc<LogicalPlan>>> {
        let branch = |(place, input)| {
            let plan = self.sifted(input, &sieves::below(rel, place, siftings))?;
            self.reorder(plan, &input.columns(), columns).map(Arc::new)
        };
        rel.inputs.iter().enumerate().map(branch).collect()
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

    pub fn rows_to_read(&self, scan: &Scan) -> Result<usize> {
        let hints = self.hints(scan)?;
        Ok(scan.storage.as_ref().map_or(0, |storage| storage.rows_to_read(&hints)))
    }

    fn scan(&mut self, scan: &Scan, siftings: &[Sifting]) -> Result<LogicalPlan> {
        self.label_columns(scan);
        let placed = siftings.iter().filter_map(|Sifting { column, sieve, .. }| {
            Some((scan.columns.iter().find(|(_, own)| own.id == *column)?.0, sieve.clone()))
        });
        let storage = scan.storage.as_ref().filter(|_| !siftings.is_empty());
        let source = storage.map_or_else(|| scan.source.clone(), |it| it.sifted(placed.collect()));
        let hints = self.hints(scan)?;
        self.rows += scan.storage.as_ref().map_or(0, |storage| storage.rows_to_read(&hints));
        let (projection, columns): (Vec<usize>, Vec<Column>) = scan.columns.iter().cloned().unzip();
        let plan = LogicalPlanBuilder::scan_with_filters(
            datafusion::common::TableReference::bare(scan.name.as_str()),
            provider_as_source(source),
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
        let input = Arc::new(self.leading(&rel.inputs[0], &keys[0], fetch, false)?);
        let varying = keys.iter().filter(|sort| sort.key.value().is_none());
        let expr = varying
            .map(|sort| self.sort_key(&sort.key, sort.direction))
            .collect::<Result<Vec<_>>>()?;
        if expr.is_empty() {
            return Ok(Arc::unwrap_or_clone(input));
        }
        Ok(LogicalPlan::Sort(Sort { expr, input, fetch }))
    }

    /// It may leave out rows that so many others come before. If it `is_scouted`, they come in any order.
    fn leading(
        &mut self,
        rel: &Rel,
        by: &SortKey,
        rows: Option<usize>,
        is_scouted: bool,
    ) -> Result<LogicalPlan> {
        const ROWS_MAX: usize = 4096;
        let is_number = by.key.ty.arrow().is_signed_integer() || by.key.ty.decimal().is_some();
        let (Op::Column(id), Some(rows @ 1..=ROWS_MAX)) = (&by.key.op, rows) else {
            return self.rel(rel);
        };
        // PostgreSQL computes every row, and so meets every error.
        if !is_number || self.recursions > 0 || rel.any_scalar(&Scalar::may_fail) {
            return self.rel(rel);
        }
        let sieve = Arc::new(Sieve::for_first_rows(by.direction));
        let input = self.sifted(rel, Sifting::new(&by.key, sieve.clone(), false).as_slice())?;
        if Arc::strong_count(&sieve) == 1 {
            return Ok(input);
        }
        let schema = input.schema().inner().clone();
        let column = schema.index_of(&self.name(*id))?;
        own::own(vec![input], schema, move |inputs, _| {
            let (input, begun) = (inputs[0].clone(), is_scouted.then(Arc::default));
            Arc::new(LeadingExec { input, column, rows, sieve: sieve.clone(), begun })
        })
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

    fn column(&mut self, id: Id) -> Expr {
        ident(self.name(id))
    }
}

/// Whether one thread gives all its rows, and they are too many to have an order that matters.
fn is_of_one_large_window(rel: &Rel) -> bool {
    match &rel.node {
        Node::Project(_) | Node::Filter(_) => is_of_one_large_window(&rel.inputs[0]),
        Node::Window(calls) => {
            matches!(&calls[0].value.op, Op::Window(call) if call.partition_keys == 0)
                && estimate_rows(rel) > ORDERED_ROWS_MAX
        }
        _ => false,
    }
}

fn spread(input: LogicalPlan) -> Result<LogicalPlan> {
    let schema = input.schema().inner().clone();
    own::own(vec![input], schema, |inputs, threads| SpreadExec::over(inputs[0].clone(), threads))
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
    let is_same = |(expr, (table, field)): (&Expr, (Option<_>, &Arc<Field>))| {
        matches!(expr, Expr::Alias(alias) if table.is_none() && alias.name == *field.name()
            && matches!(&*alias.expr, Expr::Column(column) if column.name == alias.name))
    };
    if exprs.len() == input.schema().fields().len()
        && exprs.iter().zip(input.schema().iter()).all(is_same)
    {
        return Ok(input);
    }
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}
