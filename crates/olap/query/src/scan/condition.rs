//! The part of a filter that statistics can rule out. Whatever is not understood rules out nothing.
//!
//! Only DataFusion's own comparisons count. Those go by Arrow's order, as the bounds do.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use lake::{Bound, Condition, Test};
use rows::Column;

pub fn of(filter: &Expr, columns: &[&Column]) -> Condition {
    let test = |operand, test| Some(Condition::Column(column(operand, columns)?.number, test));
    let understood = match filter {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::And => Some(Condition::All(vec![of(left, columns), of(right, columns)])),
            Operator::Or => Some(Condition::Any(vec![of(left, columns), of(right, columns)])),
            _ => comparison(left, *op, right, columns)
                .or_else(|| comparison(right, op.swap()?, left, columns)),
        },
        Expr::InList(list) if !list.negated => {
            let equal = |item| comparison(&list.expr, Operator::Eq, item, columns);
            list.list.iter().map(equal).collect::<Option<_>>().map(Condition::Any)
        }
        Expr::IsNull(operand) => test(operand, Test::IsNull),
        Expr::IsNotNull(operand) => test(operand, Test::IsNotNull),
        _ => None,
    };
    understood.unwrap_or(Condition::ALWAYS)
}

fn comparison(left: &Expr, op: Operator, right: &Expr, columns: &[&Column]) -> Option<Condition> {
    let accepted: &[Ordering] = match op {
        Operator::Eq => &[Equal],
        Operator::NotEq => &[Less, Greater],
        Operator::Lt => &[Less],
        Operator::LtEq => &[Less, Equal],
        Operator::Gt => &[Greater],
        Operator::GtEq => &[Greater, Equal],
        _ => return None,
    };
    let column = column(left, columns)?;
    let literal =
        right.as_literal().filter(|it| counts_alike(&it.data_type(), &column.pg_type.arrow()))?;
    let (bound, _) = Bound::of(&literal.to_array().ok()?, &column.pg_type)?;
    let test = |order: &Ordering| Condition::Column(column.number, Test::Is(*order, bound.clone()));
    Some(Condition::Any(accepted.iter().map(test).collect()))
}

/// The column whose very numbers or bytes the operand has.
fn column<'a>(operand: &Expr, columns: &[&'a Column]) -> Option<&'a Column> {
    match operand {
        Expr::Column(named) => columns.iter().find(|column| column.name == named.name).copied(),
        Expr::Cast(cast) => column(&cast.expr, columns)
            .filter(|column| counts_alike(&column.pg_type.arrow(), cast.field.data_type())),
        _ => None,
    }
}

/// Whether equal values of the two types have equal bounds.
fn counts_alike(a: &DataType, b: &DataType) -> bool {
    match (a, b) {
        (DataType::Decimal128(_, a), DataType::Decimal128(_, b)) => a == b,
        _ => a == b || (a.is_signed_integer() && b.is_signed_integer()),
    }
}

#[cfg(test)]
mod tests {
    use datafusion::common::ScalarValue;
    use datafusion::logical_expr::{cast, col, lit};
    use types::{NumericShape, PgType};

    use super::*;

    fn condition(filter: Expr) -> Condition {
        let shape = NumericShape { precision: 12, scale: 2, declared: true };
        let amount = Column::new(2, "amount", PgType::Numeric(Some(shape)));
        of(&filter, &[&Column::new(1, "n", PgType::Int4), &amount])
    }

    fn is(number: i16, order: Ordering, value: i128) -> Condition {
        Condition::Any(vec![Condition::Column(number, Test::Is(order, Bound::Integer(value)))])
    }

    #[test]
    fn a_comparison_is_understood_from_either_side_and_through_a_widening() {
        assert_eq!(condition(lit(5).lt(col("n"))), is(1, Greater, 5));
        assert_eq!(condition(cast(col("n"), DataType::Int64).eq(lit(5i64))), is(1, Equal, 5));
        let price = lit(ScalarValue::Decimal128(Some(150), 20, 2));
        assert_eq!(condition(col("amount").lt(price)), is(2, Less, 150));
    }

    #[test]
    fn what_changes_the_numbers_rules_out_nothing() {
        let finer = lit(ScalarValue::Decimal128(Some(150), 20, 4));
        for filter in [
            cast(col("amount"), DataType::Decimal128(20, 4)).lt(finer),
            cast(col("amount"), DataType::Int32).eq(lit(2)),
            cast(col("n"), DataType::Float32).eq(lit(16_777_216f32)),
            (col("n") + lit(1)).eq(lit(2)),
            col("n").in_list(vec![lit(1)], true),
            col("n").in_list(vec![lit(1), col("n")], false),
            !col("n").eq(lit(1)),
        ] {
            assert_eq!(condition(filter.clone()), Condition::ALWAYS, "{filter}");
        }
    }
}
