//! Many sums of one integer plus constants, from its one sum and count.
//!
//! The addition overflows in some row exactly if it does for the least value or the greatest, so those are tried.

use types::PgType;

use super::{Named, Node, Op, Rel, Scalar};
use crate::functions::aggregate::{Aggregator, Input};
use crate::functions::arithmetic::fits;
use crate::functions::{cast, kernel};

/// It takes four aggregates in their place.
const SUMS_MIN: usize = 3;

/// Changes the aggregates of `rel`, and gives what makes its former columns from them.
pub fn split(rel: &mut Rel) -> Option<Vec<Named>> {
    let Node::Aggregate { keys, aggregates } = &mut rel.node else { return None };
    let columns =
        Vec::from_iter(aggregates.iter().filter_map(|it| Some(addition(&it.value)?.1.clone())));
    let is_common =
        |column: &Scalar| columns.iter().filter(|it| *it == column).nth(SUMS_MIN - 1).is_some();
    if !columns.iter().any(is_common) {
        return None;
    }
    let mut outputs = Vec::from_iter(keys.iter().map(|key| Named::kept(&key.column)));
    for Named { column, value } in std::mem::take(aggregates) {
        let mut computed = |it: &Scalar| Named::intern(aggregates, it).columns()[0].scalar();
        let from_parts = addition(&value).filter(|(_, own)| is_common(own));
        let from_parts = from_parts.and_then(|(sum, own)| from_sum(sum, own, &mut computed));
        outputs.push(Named { column, value: from_parts.unwrap_or_else(|| computed(&value)) });
    }
    Some(outputs)
}

/// Of `sum(column + constant)` or its like: the addition, and the column.
fn addition(aggregate: &Scalar) -> Option<(&Scalar, &Scalar)> {
    let (Op::Aggregate(Aggregator::Sum), [argument]) = (&aggregate.op, &aggregate.args[..]) else {
        return None;
    };
    let sum = cast::unwidened(argument);
    let (Op::Call(callee), [a, b]) = (&sum.op, &sum.args[..]) else { return None };
    let is_short = |it: &Scalar| matches!(it.ty, PgType::Int2 | PgType::Int4);
    let is_shift = matches!((&a.op, &b.op), (Op::Column(_), Op::Constant(_)));
    (["+", "-"].contains(&callee.name) && is_shift && [sum, a, b].into_iter().all(is_short))
        .then_some((sum, a))
}

fn from_sum(
    addition: &Scalar,
    column: &Scalar,
    computed: &mut impl FnMut(&Scalar) -> Scalar,
) -> Option<Scalar> {
    let (all, wide) = (Input::default(), |it| cast::convert(it, &PgType::Int8).ok());
    let [least, greatest] = [Aggregator::Min, Aggregator::Max]
        .map(|it| computed(&it.of(vec![column.clone()], column.ty.clone())));
    let shifted = |end: &Scalar| {
        wide(Scalar { args: vec![end.clone(), addition.args[1].clone()], ..addition.clone() })
    };
    let arguments = vec![
        computed(&all.sum(column.clone()).ok()?),
        computed(&all.count(column.clone())),
        wide(least.clone())?,
        shifted(&least)?,
        shifted(&greatest)?,
    ];
    let kernel = kernel!(|call| (sum: Int8, count: Int8, least: Int8, shifted: Int8) {
        let total = i128::from(sum) + i128::from(count) * i128::from(shifted - least);
        fits(i64::try_from(total).ok(), "bigint")?
    });
    Some(Scalar::call("shifted_sum", kernel, arguments, PgType::Int8))
}
