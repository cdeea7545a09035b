//! Some groups, with the states of their aggregates.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::PhysicalExpr;

use crate::physical::join::evaluate;
use crate::totals::Groups;

#[derive(Debug)]
pub struct Grouping {
    pub keys: Vec<Arc<dyn PhysicalExpr>>,
    /// Each with the number of columns that its state has.
    pub aggregates: Vec<(Arc<AggregateFunctionExpr>, usize)>,
    /// The keys, and then the aggregates' states.
    pub states: SchemaRef,
    /// The keys, and then the aggregates' results.
    pub results: SchemaRef,
}

pub struct Table {
    of: Arc<Grouping>,
    groups: Groups,
    states: Vec<Box<dyn GroupsAccumulator>>,
    /// How many went in.
    pub rows: usize,
}

impl Table {
    pub fn new(of: &Arc<Grouping>) -> Result<Table> {
        let accumulator = |(aggregate, _): &(Arc<AggregateFunctionExpr>, _)| {
            if aggregate.groups_accumulator_supported() {
                return aggregate.create_groups_accumulator();
            }
            let aggregate = aggregate.clone();
            Ok(Box::new(GroupsAccumulatorAdapter::new(move || aggregate.create_accumulator())) as _)
        };
        Ok(Table {
            groups: Groups::new(of.states.project(&Vec::from_iter(0..of.keys.len()))?.into())?,
            states: of.aggregates.iter().map(accumulator).collect::<Result<_>>()?,
            of: of.clone(),
            rows: 0,
        })
    }

    pub fn groups(&self) -> usize {
        self.groups.count()
    }

    /// With room to grow, or to be copied out.
    pub fn bytes_needed(&self) -> usize {
        2 * (self.groups.bytes() + self.states.iter().map(|state| state.size()).sum::<usize>())
    }

    pub fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        let mut numbers = vec![];
        self.groups.number(&evaluate(&self.of.keys, rows)?, &mut numbers)?;
        for (state, (aggregate, _)) in self.states.iter_mut().zip(&self.of.aggregates) {
            let arguments = evaluate(&aggregate.expressions(), rows)?;
            state.update_batch(&arguments, &numbers, None, self.groups.count())?;
        }
        self.rows += rows.num_rows();
        Ok(())
    }

    pub fn merge(&mut self, states: &RecordBatch) -> Result<()> {
        quota::checkpoint();
        let ((keys, mut rest), mut numbers) =
            (states.columns().split_at(self.of.keys.len()), vec![]);
        self.groups.number(keys, &mut numbers)?;
        for (state, (_, width)) in self.states.iter_mut().zip(&self.of.aggregates) {
            state.merge_batch(&rest[..*width], &numbers, self.groups.count())?;
            rest = &rest[*width..];
        }
        self.rows += states.num_rows();
        Ok(())
    }

    /// Each row as the states of a group of its own.
    pub fn ungrouped(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let mut columns = evaluate(&self.of.keys, rows)?;
        for (state, (aggregate, _)) in self.states.iter().zip(&self.of.aggregates) {
            columns
                .extend(state.convert_to_state(&evaluate(&aggregate.expressions(), rows)?, None)?);
        }
        Ok(RecordBatch::try_new(self.of.states.clone(), columns)?)
    }

    pub fn into_states(self) -> Result<RecordBatch> {
        let mut columns = self.groups.into_keys()?;
        for mut state in self.states {
            columns.extend(state.state(EmitTo::All)?);
        }
        Ok(RecordBatch::try_new(self.of.states.clone(), columns)?)
    }

    pub fn into_results(self) -> Result<RecordBatch> {
        if self.rows == 0 {
            return Ok(RecordBatch::new_empty(self.of.results.clone()));
        }
        let mut columns = self.groups.into_keys()?;
        for mut state in self.states {
            columns.push(state.evaluate(EmitTo::All)?);
        }
        Ok(RecordBatch::try_new(self.of.results.clone(), columns)?)
    }
}
