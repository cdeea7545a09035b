//! Describes a physical plan's operators for `EXPLAIN`, with tables' columns by their names.
//!
//! In a plan every column is a number, such as `#3`. One that is computed keeps that, and is defined where it is computed.

use std::collections::HashMap;
use std::fmt::Display;

use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr, displayable};

use crate::physical::{OpaqueExec, Operator};

pub struct Legend {
    /// What to show for each column that is a table's, or a copy of another.
    pub(crate) labels: HashMap<String, String>,
    /// The plans that are computed once, for whichever operators read them.
    pub shared: Vec<Operator>,
}

impl Legend {
    /// The operator's name and what it does. `None` if it only passes its one input's rows on.
    pub fn describe(&self, operator: &dyn ExecutionPlan) -> Option<String> {
        let name = operator.name();
        let line = if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
            let computed = projection.expr().iter().filter(|it| !it.expr.is::<Column>());
            let computed = listed(computed.map(|it| defined(&*it.expr, &it.alias)));
            (!computed.is_empty()).then(|| format!("{name}: expr=[{computed}]"))?
        } else if let Some(whole) = operator.downcast_ref::<AggregateExec>() {
            let all = listed(whole.aggr_expr().iter().map(|it| aggregate(it)));
            format!("{name}: mode={:?}, aggr=[{all}]", whole.mode())
        } else if operator.is::<OpaqueExec>() || operator.is::<CooperativeExec>() {
            return None;
        } else {
            displayable(operator).one_line().to_string().trim_end().to_owned()
        };
        Some(self.labelled(&line))
    }

    /// DataFusion shows a column that it reads with its place, as in `#3@0`.
    fn labelled(&self, mut line: &str) -> String {
        let digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
        let mut shown = String::new();
        while let Some(start) = line.find('#') {
            let (name, rest) = line[start..].split_at(1 + digits(&line[start + 1..]));
            let place = rest.strip_prefix('@').map_or(0, digits);
            let label = self.labels.get(name).filter(|_| place > 0).map_or(name, String::as_str);
            shown.extend([&line[..start], label]);
            line = if place > 0 && name.len() > 1 { &rest[1 + place..] } else { rest };
        }
        shown + line
    }
}

pub(crate) fn listed(all: impl Iterator<Item: Display>) -> String {
    Vec::from_iter(all.map(|it| it.to_string())).join(", ")
}

/// With the name of its result, unless that is only a copy.
pub(crate) fn defined(value: &dyn PhysicalExpr, name: &str) -> String {
    if value.is::<Column>() { value.to_string() } else { format!("{value} as {name}") }
}

pub(crate) fn aggregate(it: &AggregateFunctionExpr) -> String {
    format!("{}({}) as {}", it.fun().name(), listed(it.expressions().iter()), it.name())
}
