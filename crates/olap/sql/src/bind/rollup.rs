//! Grouping sets. Where the aggregates allow it, a set is made from the groups of a finer one.

use std::cmp::Reverse;

use types::Result;

use super::group::group;
use crate::functions::aggregate::Aggregator;
use crate::plan::{Named, Op, Rel, Scalar};

/// The groups of each set, in the columns of its keys and of the aggregates.
pub fn group_by_each(
    input: Rel,
    sets: impl Iterator<Item = Vec<Named>>,
    aggregates: &[Named],
) -> Result<Vec<Rel>> {
    let mut sets = Vec::from_iter(sets.enumerate());
    sets.sort_by_key(|(_, keys)| Reverse(keys.len()));
    let is_within =
        |a: &[Named], b: &[Named]| a.iter().all(|a| b.iter().any(|b| a.column == b.column));
    let combined: Option<Vec<_>> = aggregates.iter().map(combination).collect();
    let mut grouped: Vec<(usize, Rel)> = vec![];
    for (turn, (place, keys)) in sets.iter().enumerate() {
        let finer = sets[..turn].iter().rposition(|(_, finer)| is_within(keys, finer));
        let mut groups = match finer.zip(combined.as_ref()) {
            None => group(input.clone(), keys.clone(), aggregates.to_vec(), &[])?,
            Some((finer, combined)) => {
                let own = Vec::from_iter(keys.iter().map(|key| Named::fresh(key.reference())));
                let back = |(key, own): (&Named, &Named)| Named {
                    column: key.column.clone(),
                    value: own.column.scalar(),
                };
                let (parts, results): (_, Vec<_>) = combined.iter().cloned().unzip();
                let outputs = keys.iter().zip(&own).map(back).chain(results).collect();
                group(grouped[finer].1.clone(), own, parts, &[])?.project(outputs)
            }
        };
        if combined.is_some() && sets[turn + 1..].iter().any(|(_, later)| is_within(later, keys)) {
            groups = groups.shared();
        }
        grouped.push((*place, groups));
    }
    grouped.sort_by_key(|(place, _)| *place);
    Ok(grouped.into_iter().map(|(_, groups)| groups).collect())
}

/// The aggregate of an aggregate's results for parts of the rows, and from that its result for all.
pub fn combination(Named { column, value }: &Named) -> Option<(Named, Named)> {
    let Op::Aggregate(aggregator) = value.op else { return None };
    if value.has(|op| *op == Op::FirstOccurrence) {
        return None;
    }
    let parts = Named::fresh(aggregator.of_parts()?.of(vec![column.scalar()], column.ty.clone()));
    let value = match aggregator {
        Aggregator::Count => parts.column.scalar().or_else(Scalar::int8(0)),
        _ => parts.column.scalar(),
    };
    Some((parts, Named { column: column.clone(), value }))
}
