//! Gives each operator the partitions and the order that it asks for.
//!
//! It is told nothing about its inputs but how many partitions they have. So no sort is ever moved,
//! shortened or left out.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{Distribution, ExecutionPlanProperties, Partitioning};

use super::Operator;
use super::deal::DealExec;
use super::opaque::OpaqueExec;

/// A sort that keeps only its first rows does not spill, so for more than these it sorts them all.
const FIRST_ROWS_MAX: usize = 128 << 10;

pub fn meet(operator: Operator, config: &ConfigOptions) -> Result<Operator> {
    let is_parallel = operator.children().into_iter().any(is_split);
    if operator.is::<AggregateExec>() && !is_parallel {
        // One thread needs no second phase. The first has its input already.
        let combined = CombinePartialFinalAggregate::new().optimize(operator.clone(), config)?;
        if !Arc::ptr_eq(&combined, &operator) {
            return Ok(combined);
        }
    }
    let inputs: Vec<_> = operator.children().into_iter().cloned().map(OpaqueExec::over).collect();
    if let Some(sort) = operator.downcast_ref::<SortExec>() {
        let (keys, fetch) = (sort.expr(), sort.fetch());
        return Ok(merged(inputs[0].clone(), keys, fetch));
    }
    // What it asks for depends on what it believes, so it must forget first.
    let operator = replace_children_if_necessary(operator, inputs.clone())?;
    let distributions = operator.input_distribution_requirements().into_per_child();
    let wishes = distributions.into_iter().zip(operator.required_input_ordering());
    let mut given = vec![];
    for (mut input, (distribution, order)) in inputs.into_iter().zip(wishes) {
        let keys = order.map(|order| LexOrdering::from(order.into_single()));
        let wants_one = matches!(distribution, Distribution::SinglePartition);
        // Inputs that are each in one piece stay so, and keep their order.
        if is_parallel
            && !wants_one
            && let threads = config.execution.target_partitions
            && let Partitioning::Hash(keys, _) = distribution.create_partitioning(threads)
        {
            input = DealExec::over(input, keys, threads);
        }
        given.push(match keys {
            Some(keys) if wants_one => merged(input, &keys, None),
            Some(keys) => sorted(input, &keys, None),
            None if wants_one && is_split(&input) => Arc::new(CoalescePartitionsExec::new(input)),
            None => input,
        });
    }
    replace_children_if_necessary(operator, given)
}

fn is_split(operator: &Operator) -> bool {
    operator.output_partitioning().partition_count() > 1
}

/// Each partition by itself.
fn sorted(input: Operator, keys: &LexOrdering, fetch: Option<usize>) -> Operator {
    let is_split = is_split(&input);
    let sort = SortExec::new(keys.clone(), input).with_preserve_partitioning(is_split);
    Arc::new(sort.with_fetch(fetch.filter(|rows| *rows <= FIRST_ROWS_MAX)))
}

/// All partitions as one.
fn merged(mut input: Operator, keys: &LexOrdering, fetch: Option<usize>) -> Operator {
    // A merge cannot make rows of no columns. Their keys are constants, so any order will do.
    if input.schema().fields().is_empty() {
        input = Arc::new(CoalescePartitionsExec::new(input));
    }
    let sorted = sorted(input, keys, fetch);
    match is_split(&sorted) {
        true => Arc::new(SortPreservingMergeExec::new(keys.clone(), sorted).with_fetch(fetch)),
        false => sorted,
    }
}
