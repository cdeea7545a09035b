//! Tells what is below a limit how many rows will do. The limit itself stays where it is.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::config::ConfigOptions;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;

use super::Operator;

pub fn stop_early(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let Some(limit) = operator.downcast_ref::<GlobalLimitExec>() else { return Ok(operator) };
    let Some(fetch) = operator.fetch() else { return Ok(operator) };
    let input = first_rows(limit.input(), fetch.saturating_add(limit.skip()))?;
    replace_children_if_necessary(operator, vec![input])
}

/// The same operator, each of whose partitions may end after so many rows.
fn first_rows(operator: &Operator, rows: usize) -> Result<Operator> {
    let rows = operator.fetch().map_or(rows, |own| own.min(rows));
    if let Some(limit) = operator.downcast_ref::<LocalLimitExec>() {
        return first_rows(limit.input(), rows);
    }
    if operator.is::<ProjectionExec>() || operator.is::<UnionExec>() {
        let inputs = operator.children().into_iter().map(|input| first_rows(input, rows));
        return replace_children_if_necessary(operator.clone(), inputs.collect::<Result<_>>()?);
    }
    // These would save up a whole batch, or all their rows.
    let saves_up = operator.is::<FilterExec>() || operator.is::<SortExec>();
    let told = saves_up.then(|| operator.with_fetch(Some(rows))).flatten();
    Ok(told.unwrap_or_else(|| Arc::new(LocalLimitExec::new(operator.clone(), rows))))
}
