//! The least or greatest value of a column is a sort's first row, for which a scan skips most row groups.

use super::{Direction, JoinKind, Named, Node, Op, Rel, Scalar, SortKey};
use crate::functions::aggregate::Aggregator;

/// Each gets a scan of its own.
const SPLIT_MAX: usize = 4;

/// The order in whose first row this aggregate's value is.
pub fn order_of(aggregate: &Scalar) -> Option<SortKey> {
    let descending = match aggregate.op {
        Op::Aggregate(Aggregator::Min) => false,
        Op::Aggregate(Aggregator::Max) => true,
        _ => return None,
    };
    let key = &aggregate.args[0];
    (matches!(key.op, Op::Column(_)) && key.ty.arrow().is_signed_integer())
        .then(|| SortKey::new(key.clone(), Direction { descending, nulls_first: false }))
}

/// Whether it only gives all the rows of stored tables.
pub fn is_unfiltered(rel: &Rel) -> bool {
    !rel.any(&|node| match node {
        Node::Scan(scan) => scan.storage.is_none() || !scan.hints.is_empty(),
        Node::Project(outputs) => outputs.iter().any(|it| !it.value.args.is_empty()),
        Node::Union(_) => false,
        _ => true,
    })
}

/// Finds each of a table's extremes by itself, since they lie in different row groups.
pub fn split(rel: &mut Rel) {
    let Node::Aggregate { keys, aggregates } = &rel.node else { return };
    if keys.is_empty()
        && (2..=SPLIT_MAX).contains(&aggregates.len())
        && aggregates.iter().all(|it| order_of(&it.value).is_some())
        && is_unfiltered(&rel.inputs[0])
    {
        let alone = |it: &Named| rel.inputs[0].clone().aggregate(vec![], vec![it.clone()]);
        let beside = |all: Rel, next| all.join(JoinKind::Inner, alone(next), vec![]);
        let all = aggregates[1..].iter().fold(alone(&aggregates[0]), beside);
        *rel = all.project(aggregates.iter().map(|it| Named::kept(&it.column)).collect());
    }
}
