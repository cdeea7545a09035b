//! A window function as one that DataFusion can plan. It only carries the [`Call`] that we then run.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, PartitionEvaluator, Signature, TypeSignature, Volatility, WindowUDF, WindowUDFImpl, expr,
};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::{StandardWindowExpr, WindowUDFExpr};
use types::{PgType, Value};

use super::Lowering;
use crate::functions::aggregate::Aggregator;
use crate::functions::folds::{AnyFold, DecimalSum};
use crate::physical::spilling::window::{Call, Reading, Total};
use crate::plan::{Edge, Exclusion, Frame, Scalar, WindowCall, WindowFunction};

impl Lowering {
    pub(super) fn window(
        &mut self,
        call: &WindowCall,
        all: &[Scalar],
        ty: &PgType,
    ) -> Result<Expr> {
        let (rest, order) = all.split_at(all.len() - call.order.len());
        let (rest, partition) = rest.split_at(rest.len() - call.partition_keys);
        let arguments = &rest[..rest.len() - call.frame.keys];
        let count = match arguments.last().and_then(Scalar::value) {
            Some(Value::Int8(count)) => *count,
            _ => 1,
        };
        let one_row = |steps| Frame { edges: [Edge::Steps(steps); 2], ..Frame::WHOLE };
        let (reading, frame) = match call.function {
            WindowFunction::Aggregate(it) => match running_total(it, &arguments[0].ty, ty) {
                Some(total) if call.frame.exclusion == Exclusion::Nothing => {
                    (Reading::Running(total), call.frame)
                }
                _ => (self.reading(it, arguments, ty)?, call.frame),
            },
            WindowFunction::NthValue => (Reading::Nth(count as usize - 1), call.frame),
            WindowFunction::LastValue => (Reading::Last, call.frame),
            WindowFunction::Lag => (Reading::Last, one_row(-count)),
            WindowFunction::Lead => (Reading::Last, one_row(count)),
            rank => (Reading::Rank(rank, count as usize), call.frame),
        };
        let has_peers = call.function.counts_peers()
            || !frame.counts_rows
            || frame.exclusion != Exclusion::Nothing;
        let own = Call {
            reading,
            frame,
            arguments: arguments.len(),
            partition_keys: call.partition_keys,
            peer_keys: if has_peers {
                call.keys() - call.inherited_keys
            } else {
                call.partition_keys
            },
            result: ty.arrow(),
        };
        let any = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
        let function = Function(Arc::new(own), Signature::one_of(any, Volatility::Stable));
        let function = Arc::new(WindowUDF::new_from_impl(function));
        let mut expr = expr::WindowFunction::new(function, self.scalars(all)?);
        expr.params.partition_by = self.scalars(partition)?;
        let keys =
            order.iter().zip(&call.order).map(|(key, direction)| self.sort_key(key, *direction));
        expr.params.order_by = keys.collect::<Result<_>>()?;
        Ok(expr.into())
    }

    fn reading(
        &self,
        aggregator: Aggregator,
        arguments: &[Scalar],
        ty: &PgType,
    ) -> Result<Reading> {
        let fields = arguments.iter().map(|it| Field::new("", it.ty.arrow(), true));
        let columns = (0..arguments.len()).map(|at| Arc::new(Column::new("", at)) as _);
        let function = self.aggregator(aggregator, arguments, ty)?;
        let call = AggregateExprBuilder::new(function, columns.collect())
            .schema(Arc::new(Schema::new(fields.collect::<Vec<_>>())))
            .alias("framed");
        Ok(Reading::Aggregate(call.build()?.into()))
    }
}

/// For an aggregate to which rows can be added, and from which they can be taken, one by one.
fn running_total(aggregator: Aggregator, argument: &PgType, result: &PgType) -> Option<Total> {
    let is_short =
        argument.decimal().is_some_and(|(digits, _)| digits <= DecimalSum::INPUT_DIGITS_MAX);
    let is_number = result.decimal().is_some() || result.arrow().is_signed_integer();
    match aggregator {
        Aggregator::Count => Some(Total::Count),
        Aggregator::Sum => Some(Total::Sum),
        Aggregator::Min if is_number => Some(Total::Min),
        Aggregator::Max if is_number => Some(Total::Max),
        Aggregator::Fold(fold) if fold == AnyFold::of::<DecimalSum>() && is_short => {
            result.decimal().map(|_| Total::Sum)
        }
        _ => None,
    }
}

/// The call that a planned expression was made from.
pub fn window_call(expr: &dyn WindowExpr) -> Option<Arc<Call>> {
    let function = expr.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    let function = function.as_any().downcast_ref::<WindowUDFExpr>()?.fun();
    Some(function.inner().downcast_ref::<Function>()?.0.clone())
}

#[derive(Clone, Debug)]
struct Function(Arc<Call>, Signature);

/// Planning asks for one. Left as it is, it fails if it is given rows.
impl PartitionEvaluator for Function {}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.result.hash(state)
    }
}

impl WindowUDFImpl for Function {
    fn name(&self) -> &str {
        "framed"
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn partition_evaluator(
        &self,
        _: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }

    fn field(&self, given: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(given.name(), self.0.result.clone(), true).into())
    }
}
