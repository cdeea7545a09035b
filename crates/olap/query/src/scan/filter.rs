//! The filters that a scan applies itself, before it copies any value.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column as Name, DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{BinaryExpr, Expr, binary_expr, lit};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr, expressions};
use itertools::Itertools;
use rows::Column;
use rows::catalog::arrow_schema;
use types::{PgType, Value, Zone, text};

use super::{Conditions, TableScan};

#[derive(Clone)]
pub struct RowFilter {
    /// Those that it reads.
    pub columns: Arc<[Column]>,
    pub schema: SchemaRef,
    pub test: Arc<dyn PhysicalExpr>,
    /// What every row meets that fails it. Where statistics rule that out, it need not be tried.
    pub failing: Conditions,
    /// It calls a function, and so is worth sparing each row that has been ruled out.
    pub is_slow: bool,
}

impl RowFilter {
    /// It may be tried on the values of dead rows too, so it must not be one that can fail.
    pub fn new(filter: &Expr, table: &TableScan) -> Result<RowFilter> {
        let names = filter.column_refs();
        let is_read = |column: &&Column| names.iter().any(|it| it.name == column.name);
        let columns: Arc<[Column]> = table.columns.iter().filter(is_read).cloned().collect();
        let unqualified = filter.clone().transform(|part| {
            Ok(match part {
                Expr::Column(named) => Transformed::yes(Name::new_unqualified(named.name).into()),
                other => Transformed::no(other),
            })
        })?;
        let schema = arrow_schema(&columns);
        let named = DFSchema::try_from(schema.clone())?;
        let test = create_physical_expr(
            &unqualified.data,
            &named,
            &ExecutionProps::new(),
            &Default::default(),
        )?;
        let is_slow = filter.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_))))?;
        let failing = table.conditions(&[failing(filter, &[])]);
        Ok(RowFilter { columns, schema, test, failing, is_slow })
    }
}

/// Columns have no places, and a time's constants are not its bare numbers.
impl fmt::Display for RowFilter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_time = |ty: &&PgType| {
            matches!(ty, PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_))
        };
        let time = self.columns.iter().map(|it| &it.pg_type).exactly_one().ok().filter(is_time);
        let words = |part: &dyn PhysicalExpr| {
            if let Some(column) = part.downcast_ref::<expressions::Column>() {
                return Some(column.name().to_owned());
            }
            let (constant, ty) = (part.downcast_ref::<expressions::Literal>()?.value(), time?);
            let constant = constant.to_array().ok().filter(|it| *it.data_type() == ty.arrow())?;
            let value = Value::at(&constant, 0, ty).ok().filter(|it| !it.is_null())?;
            Some(format!("'{}'", text::to_string(&value, ty, &Zone::utc()).ok()?))
        };
        // A text is shown as it is.
        let shown = self.test.clone().transform(|part| {
            Ok(match words(&*part) {
                Some(words) => Transformed::yes(expressions::lit(words)),
                None => Transformed::no(part),
            })
        });
        shown.map_or_else(|_| self.test.clone(), |it| it.data).fmt(f)
    }
}

/// A comparison fails if its opposite holds, or a column is null. Of other filters, nothing is said.
/// It is asked of rows that have no null in the columns `not_null`.
pub fn failing(filter: &Expr, not_null: &[&Name]) -> Expr {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return lit(true) };
    let Some(opposite) = op.negate() else { return lit(true) };
    let nullable = filter.column_refs().into_iter().filter(|name| !not_null.contains(name));
    let nulls = nullable.map(|name| Expr::from(name.clone()).is_null());
    nulls.fold(binary_expr((**left).clone(), opposite, (**right).clone()), Expr::or)
}
