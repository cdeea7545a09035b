//! Our expressions as DataFusion's, with our kernels as its user-defined functions.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt16Array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::{count, min_max, sum};
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::{
    AggregateUDF, ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, SortExpr, Volatility, binary_expr, lit,
};
use types::{ColumnBuilder, Error, PgType};

use super::{Lowering, choice};
use crate::Session;
use crate::error::external;
use crate::functions::aggregate::Aggregator;
use crate::functions::{Call, Traits, form};
use crate::plan::{Callee, Comparison, Direction, Op, Scalar};
use crate::repeats::{BATCHES_SKIPPED, ROWS_MIN, Repeats};

/// A guard repeats its condition, so nested guards would double in size without a bound.
const GUARD_PARTS_MAX: usize = 100;

impl Lowering {
    pub(super) fn scalar(&mut self, scalar: &Scalar) -> Result<Expr> {
        let args = &scalar.args[..];
        Ok(match &scalar.op {
            Op::Column(id) => self.column(*id),
            Op::Constant(value) => {
                let column = ColumnBuilder::collect(&scalar.ty, [value]).map_err(external)?;
                lit(ScalarValue::try_from_array(&column, 0)?)
            }
            Op::Call(callee) => self.call(*callee, args, &scalar.ty, scalar.ty.arrow())?,
            Op::Relabel => self.scalar(&args[0])?,
            Op::Compare(comparison) => {
                binary_expr(self.scalar(&args[0])?, operator(*comparison), self.scalar(&args[1])?)
            }
            Op::In => self.scalar(&args[0])?.in_list(self.scalars(&args[1..])?, false),
            Op::And => self.junction(args, false)?,
            Op::Or => self.junction(args, true)?,
            Op::Not if args[0].op == Op::IsNull => self.scalar(&args[0].args[0])?.is_not_null(),
            Op::Not => Expr::Not(Box::new(self.scalar(&args[0])?)),
            Op::IsNull => self.scalar(&args[0])?.is_null(),
            Op::Case if choice::suits(scalar) => {
                let callee = Callee::new("case", choice::choose, Traits::default());
                self.call(callee, args, &scalar.ty, scalar.ty.arrow())?
            }
            Op::Case => {
                let mut parts = self.scalars(args)?.into_iter().map(Box::new);
                let default = parts.next_back();
                let branches = std::iter::from_fn(|| parts.next().zip(parts.next())).collect();
                Expr::Case(Case::new(None, branches, default))
            }
            Op::Aggregate(aggregator) => Expr::AggregateFunction(AggregateFunction::new_udf(
                self.aggregator(*aggregator, args, &scalar.ty)?,
                self.scalars(args)?,
                false,
                None,
                vec![],
                None,
            )),
            Op::Window(call) => self.window(call, args, &scalar.ty)?,
            other => return internal_err!("{other:?} was left in a plan"),
        })
    }

    pub(super) fn scalars(&mut self, scalars: &[Scalar]) -> Result<Vec<Expr>> {
        scalars.iter().map(|scalar| self.scalar(scalar)).collect()
    }

    pub(super) fn sort_key(&mut self, key: &Scalar, direction: Direction) -> Result<SortExpr> {
        Ok(self.scalar(key)?.sort(!direction.descending, direction.nulls_first))
    }

    /// Whether all conditions hold. DataFusion's `AND` would try `b / a` where `a <> 0` is false.
    pub(super) fn predicate(&mut self, conditions: &[Scalar]) -> Result<Expr> {
        let (risky, safe): (Vec<_>, Vec<_>) =
            conditions.iter().cloned().partition(Scalar::may_fail);
        let mut guards = self.scalars(&risky)?;
        if !safe.is_empty() || guards.is_empty() {
            guards.insert(0, self.junction(&safe, false)?);
        }
        let last = guards.pop().unwrap_or(lit(true));
        if guards.is_empty() {
            return Ok(last);
        }
        let rejections =
            guards.into_iter().map(|guard| (guard.is_not_true().into(), lit(false).into()));
        Ok(Expr::Case(Case::new(None, rejections.collect(), Some(last.into()))))
    }

    /// `OR` if `decisive`, else `AND`, as a balanced tree that skips what may fail once it is decided.
    fn junction(&mut self, operands: &[Scalar], decisive: bool) -> Result<Expr> {
        let (first, second) = match operands {
            [] => return Ok(lit(!decisive)),
            [only] => return self.scalar(only),
            _ => operands.split_at(operands.len() / 2),
        };
        let (a, mut b) = (self.junction(first, decisive)?, self.junction(second, decisive)?);
        let can_repeat = !first.iter().any(Scalar::is_volatile)
            && first.iter().map(Scalar::size).sum::<usize>() <= GUARD_PARTS_MAX;
        if can_repeat && second.iter().any(Scalar::may_fail) {
            let open = if decisive { a.clone().is_not_true() } else { a.clone().is_not_false() };
            b = Expr::Case(Case::new(
                None,
                vec![(open.into(), b.into())],
                Some(lit(decisive).into()),
            ));
        }
        Ok(if decisive { a.or(b) } else { a.and(b) })
    }

    fn call(
        &mut self,
        callee: Callee,
        args: &[Scalar],
        result: &PgType,
        arrow: DataType,
    ) -> Result<Expr> {
        let volatility =
            if callee.traits.volatile { Volatility::Volatile } else { Volatility::Stable };
        let is_average = |callee: &Callee| callee.name == "avg";
        let function = KernelFunction {
            callee,
            signature: Signature::exact(
                args.iter().map(|arg| arg.ty.arrow()).collect(),
                volatility,
            ),
            types: args.iter().map(|arg| arg.ty.clone()).collect(),
            result: result.clone(),
            arrow,
            session: self.session.clone(),
            is_of_days: args.iter().any(|it| it.any(&mut |part| part.ty == PgType::Date)),
            is_of_averages: is_average(&callee)
                || args.iter().any(|it| it.has(|op| matches!(op, Op::Call(it) if is_average(it)))),
            batches_to_skip: 0.into(),
        };
        Ok(ScalarUDF::new_from_impl(function).call(self.scalars(args)?))
    }

    /// An array as one of Arrow's lists, which is what DataFusion can unnest.
    pub(super) fn list(&mut self, array: &Scalar, element: &PgType) -> Result<Expr> {
        let callee = Callee::new("list", to_list, Traits::default());
        self.call(
            callee,
            std::slice::from_ref(array),
            element,
            DataType::new_list(element.arrow(), true),
        )
    }

    pub(super) fn aggregator(
        &self,
        aggregator: Aggregator,
        args: &[Scalar],
        ty: &PgType,
    ) -> Result<Arc<AggregateUDF>> {
        Ok(match aggregator {
            Aggregator::Count => count::count_udaf(),
            Aggregator::Sum => sum::sum_udaf(),
            Aggregator::Min => min_max::min_udaf(),
            Aggregator::Max => min_max::max_udaf(),
            Aggregator::Fold(fold) => {
                let types = args.iter().map(|arg| arg.ty.clone()).collect();
                Arc::new((fold.function)(types, ty.clone(), fold.phase, self.session.clone()))
            }
            other => return internal_err!("{other:?} was left in a plan"),
        })
    }
}

fn operator(comparison: Comparison) -> Operator {
    match comparison {
        Comparison::Equal => Operator::Eq,
        Comparison::NotEqual => Operator::NotEq,
        Comparison::Less => Operator::Lt,
        Comparison::LessOrEqual => Operator::LtEq,
        Comparison::Greater => Operator::Gt,
        Comparison::GreaterOrEqual => Operator::GtEq,
        Comparison::NotDistinct => Operator::IsNotDistinctFrom,
    }
}

fn to_list(call: &Call) -> types::Result<ArrayRef> {
    let (arrays, nulls) = (call.argument::<form::AnyArray>(0), call.nulls());
    let mut elements = ColumnBuilder::new(call.result, call.rows);
    let mut lengths = vec![0; call.rows];
    for row in (0..call.rows).filter(|row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row)))
    {
        let array = arrays.get(row)?;
        lengths[row] = array.elements.len();
        array.elements.iter().try_for_each(|element| elements.push(element))?;
    }
    let field = Arc::new(Field::new_list_field(call.result.arrow(), true));
    let list =
        ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), elements.finish(), None);
    Ok(Arc::new(list.map_err(Error::internal)?))
}

#[derive(Debug)]
struct KernelFunction {
    callee: Callee,
    signature: Signature,
    types: Vec<PgType>,
    result: PgType,
    arrow: DataType,
    session: Arc<Session>,
    /// Whether an argument is a date or is made from one, and so likely to repeat.
    is_of_days: bool,
    /// The same of an average, which a subquery's join gives to many rows.
    is_of_averages: bool,
    /// So many more are not searched for values that repeat.
    batches_to_skip: AtomicU32,
}

impl KernelFunction {
    /// Computes a slow function once for each set of arguments. `None` if that would not pay.
    fn once_for_repeats(&self, call: &Call) -> Result<Option<ArrayRef>> {
        /// A kernel bounds what it makes by the number of its rows, so for longer results it must see them all.
        const VALUE_BYTES_MAX: u32 = 64 << 10;
        const ROWS_FOR_EACH_KIND_MIN: usize = 4;
        const OF_CALENDARS: [&str; 4] = ["extract", "date_part", "date_trunc", "age"];
        let varies = |it: &&ArrayRef| it.len() == call.rows;
        let varying = Vec::from_iter(call.arguments.iter().filter(varies).cloned());
        let is_slow = varying.iter().all(|it| *it.data_type() == DataType::Utf8View)
            || self.arrow == DataType::Utf8View && self.callee.name != "case"
            || OF_CALENDARS.contains(&self.callee.name) && self.is_of_days
            || self.is_of_averages;
        if call.rows < ROWS_MIN
            || self.callee.traits.volatile
            || !is_slow
            || self.batches_to_skip.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
        {
            return Ok(None);
        }
        if let Some(Repeats { firsts, kinds }) =
            Repeats::of(&varying, call.rows / ROWS_FOR_EACH_KIND_MIN)
        {
            let own = |it| if varies(&it) { take(it, &firsts, None) } else { Ok(it.clone()) };
            let arguments = &call.arguments.iter().map(own).collect::<Result<Vec<_>, _>>()?;
            let few = Call { arguments, rows: firsts.len(), ..*call };
            let results = few.run(self.callee.kernel).map_err(external)?;
            let texts = results.as_string_view_opt().map(|it| it.lengths().max());
            let longest = texts.or(results.as_binary_view_opt().map(|it| it.lengths().max()));
            if longest.flatten() <= Some(VALUE_BYTES_MAX) {
                return Ok(Some(take(&results, &UInt16Array::from(kinds), None)?));
            }
        }
        self.batches_to_skip.store(BATCHES_SKIPPED, Relaxed);
        Ok(None)
    }
}

impl PartialEq for KernelFunction {
    fn eq(&self, other: &Self) -> bool {
        (self.callee, &self.types, &self.result) == (other.callee, &other.types, &other.result)
    }
}

impl Eq for KernelFunction {}

impl Hash for KernelFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.callee.name.hash(state)
    }
}

impl ScalarUDFImpl for KernelFunction {
    fn name(&self) -> &str {
        self.callee.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.arrow.clone())
    }

    fn invoke_with_args(&self, given: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column = |value: ColumnarValue| match value {
            ColumnarValue::Array(array) => Ok(array),
            ColumnarValue::Scalar(constant) => constant.to_array(),
        };
        let arguments = &given.args.into_iter().map(column).collect::<Result<Vec<_>>>()?;
        let (types, result, session) = (&self.types[..], &self.result, (&*self.session).into());
        let call = Call { arguments, types, result, rows: given.number_rows, session };
        let each = || call.run(self.callee.kernel).map_err(external);
        self.once_for_repeats(&call)?.map_or_else(each, Ok).map(ColumnarValue::Array)
    }
}
