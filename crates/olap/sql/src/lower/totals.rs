//! A table's totals as a table of their own, which its storage computes.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DFSchema, Result, internal_datafusion_err, internal_err};
use datafusion::logical_expr::{Expr, LogicalPlan, TableType};
use datafusion::physical_plan::ExecutionPlan;

use super::Lowering;
use super::join::compile;
use crate::RouteToTotals;
use crate::plan::totals::{Totalling, slides};
use crate::plan::{Named, Node, Op, Rel, Scan};
use crate::totals::{Measure, Recipe, Step};

#[derive(Debug)]
struct TotalsTable {
    source: Arc<dyn TableProvider>,
    projection: Vec<usize>,
    filters: Vec<Expr>,
    route: Arc<dyn RouteToTotals>,
    schema: SchemaRef,
}

impl Lowering {
    pub(super) fn totals(&mut self, rel: &Rel, totalling: &Totalling) -> Result<LogicalPlan> {
        let Totalling { keys, measures, kept } = totalling;
        let arguments = measures.iter().map(|it| Named::fresh(it.value.args[0].clone()));
        let input = rel.inputs[0].clone().project(keys.iter().cloned().chain(arguments).collect());
        let (mut own, mut steps) = (Lowering::new(self.session.unconsulted().into()), vec![]);
        let scan = own.steps(&input, &mut steps)?;
        self.label_columns(scan);
        for Named { column, value } in keys {
            if let Op::Column(id) = value.op {
                self.label_copy(id, column.id);
            }
        }
        let measures = measures.iter().map(|it| Measure::of(&it.value)).collect::<Option<_>>();
        let recipe = Recipe {
            schema: self.schema(&rel.columns()),
            sliding: scan.hints.iter().map(slides).collect(),
            steps,
            measures: measures.ok_or_else(|| internal_datafusion_err!("it is not a total"))?,
            session: own.session,
        };
        let filters = self.hints(scan)?;
        let projection = Vec::from_iter(scan.columns.iter().map(|(place, _)| *place));
        let schema = recipe.schema.clone();
        let route = kept.route(&projection, &filters, recipe.into())?;
        self.rows += route.rows_to_read();
        let table = TotalsTable { source: scan.source.clone(), projection, filters, route, schema };
        self.whole_table("totals", Arc::new(table), &rel.columns())
    }

    /// Lists what is done to the rows of the scan beneath `rel`, and gives that scan.
    fn steps<'a>(&mut self, rel: &'a Rel, steps: &mut Vec<Step>) -> Result<&'a Scan> {
        if let Node::Scan(scan) = &rel.node {
            return Ok(scan);
        }
        let (scan, columns) = (self.steps(&rel.inputs[0], steps)?, rel.inputs[0].columns());
        let schema = DFSchema::try_from(self.schema(&columns))?;
        steps.push(match &rel.node {
            Node::Filter(conditions) => {
                let test = self.predicate(conditions)?;
                Step::Filter(compile(&test, &schema)?)
            }
            Node::Project(outputs) => {
                let exprs = self.named(outputs)?;
                let exprs = exprs.iter().map(|expr| compile(expr, &schema));
                Step::Project(exprs.collect::<Result<_>>()?, self.schema(&rel.columns()))
            }
            _ => return internal_err!("totals are made of one scan's rows"),
        });
        Ok(scan)
    }
}

#[async_trait]
impl TableProvider for TotalsTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        // The source checks the reader's privileges here, whoever made the totals that are kept.
        let rows =
            self.source.scan(session, Some(&self.projection), &self.filters, Some(0)).await?;
        Ok(self.route.clone().plan(&*rows, session.config().target_partitions()))
    }
}
