//! Percentiles of many numbers, with no sort of them all.
//!
//! A first reading counts the rows in each narrow band of values. That tells in which bands the percentiles lie, and how
//! many rows come before those. A second reading sorts only their rows. Neither holds anything that cannot spill.

use types::PgType;

use super::*;
use crate::functions::aggregate::{Aggregator, Input};
use crate::functions::compare::float_key;
use crate::functions::{cast, kernel, statistics};

/// Fewer are sorted as quickly.
const ROWS_MIN: f64 = 100_000.0;
/// With fewer, most of a group's rows have a band to themselves.
const ROWS_FOR_EACH_GROUP_MIN: f64 = 5000.0;
/// It leaves 128 bands between a number and its double.
const DROPPED_BITS: u32 = 45;

pub fn is_worthwhile(input: &Rel, keys: &[Named]) -> bool {
    estimate_rows(input) >= ROWS_MIN.max(ROWS_FOR_EACH_GROUP_MIN * least_groups(input, keys))
}

pub fn is_of_numbers(aggregate: &Scalar) -> bool {
    use PgType::{Float4, Float8, Int2, Int4, Int8};
    matches!(aggregate.op, Op::Aggregate(Aggregator::Percentiles(_)))
        && !aggregate.is_volatile()
        && (matches!(aggregate.args[0].ty, Int2 | Int4 | Int8 | Float4 | Float8)
            || aggregate.args[0].ty.decimal().is_some())
}

/// Whether two such differ only in their fractions.
pub fn are_alike(a: &Scalar, b: &Scalar) -> bool {
    a.op == b.op && a.args[..2] == b.args[..2]
}

/// An aggregate of percentiles that [`are_alike`], but without the groups that have only nulls.
pub fn by_bands(input: Rel, keys: &[Named], aggregates: &[Named]) -> Rel {
    let Scalar { op: Op::Aggregate(Aggregator::Percentiles(direction)), args, .. } =
        &aggregates[0].value
    else {
        unreachable!("only percentiles are alike");
    };
    let float = cast::convert(args[0].clone(), &PgType::Float8).expect("it is a number");
    let band = kernel!(|call| (n: Float8) float_key(n) >> DROPPED_BITS);
    let band = Named::fresh(Scalar::total("band", band, vec![float], PgType::Int8));
    let [value, key] = [0, 1].map(|at| Named::fresh(args[at].clone()));
    let parts =
        Vec::from_iter(keys.iter().map(|key| Named::fresh(key.value.clone())).chain([band]));
    let rows = input.project([&parts[..], &[value.clone(), key.clone()]].concat());
    let own = Vec::from_iter(parts.iter().map(|it| it.column.scalar()));
    let fractions = Vec::from_iter(aggregates.iter().map(|it| it.value.args[2].clone()));
    let (bands, [before, total]) = wanted_bands(rows.clone(), &own, *direction, &fractions);

    let same = |(a, b): (&Scalar, Column)| a.clone().compare(Comparison::NotDistinct, b.scalar());
    let conditions = own.iter().zip(bands.columns()).map(same).collect();
    let mut within =
        Over::row_number(own.clone(), vec![SortKey::new(key.column.scalar(), *direction)]);
    let rows = rows.join(JoinKind::Inner, bands, conditions).windows([&mut within]);
    let sum = kernel!(|call| (before: Int8, within: Int8) before + within);
    let number = Scalar::total("place", sum, vec![before, within], PgType::Int8);
    let collected = |(aggregate, fractions): (&Named, Scalar)| {
        let filter = Some(statistics::is_at_fraction(fractions, number.clone(), total.clone()));
        let order = vec![SortKey::ascending(number.clone())];
        let value = Input { filter, order, arguments: vec![] }.collect(value.column.scalar());
        Named { column: aggregate.column.clone(), value }
    };
    let keys = keys.iter().zip(own).map(|(key, value)| Named { column: key.column.clone(), value });
    rows.aggregate(keys.collect(), aggregates.iter().zip(fractions).map(collected).collect())
}

/// `parts` are a group's keys and then the band. Gives those of the bands that a percentile may read. Two more
/// columns say how many of the group's values come before the band, and how many it has.
fn wanted_bands(
    rows: Rel,
    parts: &[Scalar],
    direction: Direction,
    fractions: &[Scalar],
) -> (Rel, [Scalar; 2]) {
    let keys = Vec::from_iter(parts.iter().cloned().map(Named::fresh));
    let count = Named::fresh(Input::default().count_rows());
    let mut group = Vec::from_iter(keys.iter().map(|it| it.column.scalar()));
    let band = group.remove(group.len() - 1);
    let has_value = band.clone().null_test().negated();
    let counts = rows.aggregate(keys.clone(), vec![count.clone()]).filter(vec![has_value]);

    let whole = Over::whole(group, vec![SortKey::new(band, direction)]);
    let so_far = Frame { edges: [Edge::Unbounded, Edge::Steps(0)], ..Frame::WHOLE };
    let mut sums = [so_far, Frame::WHOLE].map(|frame| {
        let sum = WindowFunction::Aggregate(Aggregator::Sum);
        Over { frame, ..whole.clone() }.apply(sum, vec![count.column.scalar()], PgType::Int8)
    });
    let counts = counts.windows(&mut sums);
    let [through, total] = sums;
    let less = kernel!(|call| (through: Int8, own: Int8) through - own);
    let before =
        Scalar::total("before", less, vec![through.clone(), count.column.scalar()], PgType::Int8);
    let is_read = |fractions: &Scalar| {
        statistics::has_fraction(
            fractions.clone(),
            [before.clone(), through.clone()],
            total.clone(),
        )
    };
    let wanted = counts.filter(vec![Scalar::or(fractions.iter().map(is_read).collect())]);
    let more = [before, total].map(Named::fresh);
    let outputs = keys.iter().map(|it| Named::kept(&it.column)).chain(more.clone()).collect();
    (wanted.project(outputs), more.map(|it| it.column.scalar()))
}
